//! Checks that a parsed configuration describes a region that can keep its promises.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;

use celldb_protocol::map::Role;
use celldb_protocol::{NodeId, ZONE_COUNT};

use crate::settings::RESTORE_WINDOW_DAYS;
use crate::{
    Address, ArchiveLocation, CellConfig, NodeConfig, Process, RegionConfig, RouterConfig, Secret,
};

/// Node identifiers from this one up are assigned to the connections of clients, such as control.
pub const FIRST_TEMPORARY_NODE_ID: NodeId = NodeId(1 << 31);

const MAX_NAME_LENGTH: usize = 63;

/// The cell map needs three log nodes per zone, and any zone must be able to serve.
const MIN_NODES_PER_ZONE: [(Role, usize); 3] =
    [(Role::Log, 3), (Role::Compute, 1), (Role::Gateway, 1)];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidationError {
    #[error("zones must list exactly {ZONE_COUNT} different names, but lists {0:?}")]
    Zones(Vec<String>),
    #[error("cells must list at least one cell")]
    NoCells,
    #[error(
        "name {0:?} must be a DNS label: 1 to {MAX_NAME_LENGTH} letters, digits and inner hyphens"
    )]
    Name(String),
    #[error("{field} {value} is used by both {first_user} and {second_user}")]
    Duplicate { field: &'static str, value: String, first_user: String, second_user: String },
    #[error("{node} is in zone {zone:?}, which is not listed in zones")]
    UnknownZone { node: String, zone: String },
    #[error("{key} of {node} names {cell:?}, which is not a cell")]
    UnknownCell { key: &'static str, node: String, cell: String },
    #[error("cell_addresses of {node} names {cell:?}, but the router serves only another cell")]
    UnservedCell { node: String, cell: String },
    #[error("the secret of {0} must have at least {length} characters", length = Secret::MIN_LENGTH)]
    ShortSecret(String),
    #[error("{0} and {1} must not have the same secret")]
    SharedSecret(String, String),
    #[error("the id of {0} must be less than {limit}", limit = FIRST_TEMPORARY_NODE_ID)]
    NodeId(String),
    #[error("the role of {0} must be \"log\", \"compute\" or \"gateway\"")]
    Role(String),
    #[error(
        "{user} listens on {address}, which is not a loopback address: set security.tls_dir, \
         or set security.allow_plaintext = true to run without TLS"
    )]
    Plaintext { user: String, address: Address },
    #[error("{0} must have a client_address if and only if its role is \"gateway\"")]
    ClientAddress(String),
    #[error("{cell} has {count} {role} nodes in zone {zone:?}, but needs at least {min_count}")]
    TooFewNodes { cell: String, zone: String, role: Role, count: usize, min_count: usize },
    #[error("{setting} of {cell} is {value}, but must be from {min} to {max}")]
    Setting { cell: String, setting: &'static str, value: u64, min: u64, max: u64 },
    #[error("{setting} of {cell} must be a finite number that is not negative")]
    Average { cell: String, setting: &'static str },
    #[error("restore_window_days of {0} must be from {min} to {max}", min = RESTORE_WINDOW_DAYS.start(), max = RESTORE_WINDOW_DAYS.end())]
    RestoreWindow(String),
    #[error("path {0:?} must not be empty or start with ~, which only a shell expands")]
    Path(PathBuf),
    /// Does not repeat the URL, which may hold credentials.
    #[error(
        "archive.s3 of {0} must have the form s3://BUCKET/PREFIX; the credentials and the endpoint belong in AWS_* variables"
    )]
    S3Url(String),
    #[error(
        "{0} has no archive, so nothing can bring back a deleted database or a lost cell; set `archive`, or `allow_no_archive = true` in its settings"
    )]
    NoArchive(String),
    #[error("{0} and {1} have the same archive, but each cell needs one of its own")]
    SharedArchive(String, String),
    #[error("{user} has the address {address}, but needs one that its peers and clients can dial")]
    UnspecifiedAddress { user: String, address: Address },
}

impl RegionConfig {
    /// Returns the first rule that the configuration violates.
    pub fn validate(&self) -> Result<(), ValidationError> {
        let has_repeats = (1..self.zones.len()).any(|i| self.zones[..i].contains(&self.zones[i]));
        if self.zones.len() != ZONE_COUNT || has_repeats {
            return Err(ValidationError::Zones(self.zones.clone()));
        }
        if self.cells.is_empty() {
            return Err(ValidationError::NoCells);
        }
        self.list_processes().try_for_each(|process| self.validate_process(&process))?;
        self.routers.iter().try_for_each(|router| self.validate_router(router))?;
        self.cells.iter().try_for_each(|cell| self.validate_cell(cell))?;
        self.validate_secrets()?;
        self.validate_uniqueness()?;
        self.validate_security()
    }

    fn validate_security(&self) -> Result<(), ValidationError> {
        let is_decided = self.security.tls_dir.is_some() || self.security.allow_plaintext;
        match self.list_addresses().find(|(address, _)| !address.is_loopback()) {
            Some((address, user)) if !is_decided => {
                Err(ValidationError::Plaintext { user: user.to_owned(), address: address.clone() })
            }
            _ => Ok(()),
        }
    }

    /// Checks that `cell` will have backups. A node starts without them, because a cell that stays
    /// down protects no data.
    pub fn validate_archive(&self, cell: &CellConfig) -> Result<(), ValidationError> {
        let mut others = self.cells.iter().filter(|other| other.name != cell.name);
        let is_local = cell.nodes.iter().all(|node| node.address.is_loopback());
        match (&cell.archive, others.find(|other| other.archive == cell.archive)) {
            (None, _) if !is_local && !cell.settings.allow_no_archive => {
                Err(ValidationError::NoArchive(cell.name.clone()))
            }
            (Some(_), Some(other)) => {
                Err(ValidationError::SharedArchive(cell.name.clone(), other.name.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Returns the first rule that `cell` violates by itself.
    pub fn validate_cell(&self, cell: &CellConfig) -> Result<(), ValidationError> {
        validate_name(&cell.name)?;
        if let Some(ArchiveLocation::S3(url)) = &cell.archive
            && ArchiveLocation::parse_s3_url(url).is_none()
        {
            return Err(ValidationError::S3Url(cell.name.clone()));
        }
        cell.nodes.iter().try_for_each(validate_node)?;
        require_unique("id", cell.nodes.iter().map(|node| (node.id.0, node.name.as_str())))?;
        for zone in &self.zones {
            for (role, min_count) in MIN_NODES_PER_ZONE {
                let count = cell.list_nodes(role).filter(|node| node.zone == *zone).count();
                if count < min_count {
                    let (cell, zone) = (cell.name.clone(), zone.clone());
                    return Err(ValidationError::TooFewNodes {
                        cell,
                        zone,
                        role,
                        count,
                        min_count,
                    });
                }
            }
        }
        for (setting, value, range) in cell.settings.list_ranges() {
            if !range.contains(&value) {
                let (cell, (min, max)) = (cell.name.clone(), range.into_inner());
                return Err(ValidationError::Setting { cell, setting, value, min, max });
            }
        }
        if !RESTORE_WINDOW_DAYS.contains(&cell.settings.restore_window_days) {
            return Err(ValidationError::RestoreWindow(cell.name.clone()));
        }
        for (setting, value) in cell.settings.list_averages() {
            if !value.is_finite() || value.is_sign_negative() {
                return Err(ValidationError::Average { cell: cell.name.clone(), setting });
            }
        }
        Ok(())
    }

    fn validate_process(&self, process: &Process) -> Result<(), ValidationError> {
        validate_name(process.name)?;
        let node = process.name.to_owned();
        if let Some(address) = process.list_addresses().find(|address| address.is_unspecified()) {
            return Err(ValidationError::UnspecifiedAddress {
                user: node,
                address: address.clone(),
            });
        }
        if self.zones.iter().all(|zone| zone != process.zone) {
            return Err(ValidationError::UnknownZone { node, zone: process.zone.to_owned() });
        }
        Ok(())
    }

    fn validate_router(&self, router: &RouterConfig) -> Result<(), ValidationError> {
        let port_cells = router.cell_addresses.keys().map(|cell| ("cell_addresses", cell));
        for (key, cell) in router.cell.iter().map(|cell| ("cell", cell)).chain(port_cells) {
            let (node, cell) = (router.name.clone(), cell.clone());
            if self.get_cell(&cell).is_err() {
                return Err(ValidationError::UnknownCell { key, node, cell });
            }
            if self.list_router_cells(router).all(|served| served.name != cell) {
                return Err(ValidationError::UnservedCell { node, cell });
            }
        }
        Ok(())
    }

    fn validate_secrets(&self) -> Result<(), ValidationError> {
        let cell_secrets = self.cells.iter().map(|cell| (&cell.name, &cell.secret));
        let router_secrets =
            self.routers.iter().filter_map(|router| Some((&router.name, router.secret.as_ref()?)));
        let mut users = BTreeMap::new();
        for (user, secret) in
            cell_secrets.chain(router_secrets).chain([(&self.control.name, &self.control.secret)])
        {
            if secret.as_bytes().len() < Secret::MIN_LENGTH {
                return Err(ValidationError::ShortSecret(user.clone()));
            }
            if let Some(first_user) = users.insert(secret.as_bytes(), user) {
                return Err(ValidationError::SharedSecret(first_user.clone(), user.clone()));
            }
        }
        Ok(())
    }

    fn validate_uniqueness(&self) -> Result<(), ValidationError> {
        require_unique("name", self.cells.iter().map(|cell| (&cell.name, "a cell")))?;
        require_unique(
            "name",
            self.list_processes().map(|process| (process.name.to_ascii_lowercase(), "a node")),
        )?;
        require_unique("address", self.list_addresses())?;
        let directories = self.list_processes().map(|process| {
            let data_dir = PathBuf::from_iter(process.data_dir.components());
            (format!("{}:{}", process.address.host, data_dir.display()), process.name)
        });
        require_unique("data_dir", directories)
    }
}

fn validate_node(node: &NodeConfig) -> Result<(), ValidationError> {
    if node.id >= FIRST_TEMPORARY_NODE_ID {
        return Err(ValidationError::NodeId(node.name.clone()));
    }
    if MIN_NODES_PER_ZONE.iter().all(|&(role, _)| role != node.role) {
        return Err(ValidationError::Role(node.name.clone()));
    }
    if node.client_address.is_some() != (node.role == Role::Gateway) {
        return Err(ValidationError::ClientAddress(node.name.clone()));
    }
    Ok(())
}

fn validate_name(name: &str) -> Result<(), ValidationError> {
    let is_valid = (1..=MAX_NAME_LENGTH).contains(&name.len())
        && name.trim_matches('-') == name
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
    if is_valid { Ok(()) } else { Err(ValidationError::Name(name.to_owned())) }
}

/// Checks that no value occurs twice in `values`, which pairs each value with its user.
fn require_unique<'a, Value: Ord + Display>(
    field: &'static str,
    values: impl Iterator<Item = (Value, &'a str)>,
) -> Result<(), ValidationError> {
    let mut users = BTreeMap::<Value, &str>::new();
    for (value, user) in values {
        if let Some(&first_user) = users.get(&value) {
            return Err(ValidationError::Duplicate {
                field,
                value: value.to_string(),
                first_user: first_user.to_owned(),
                second_user: user.to_owned(),
            });
        }
        users.insert(value, user);
    }
    Ok(())
}
