//! The structure of the configuration file, and look-ups in it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use celldb_protocol::map::{NodeEntry, Role};
use celldb_protocol::{NodeId, ZoneId};
use serde::{Deserialize, Serialize};

use crate::{Address, CellSettings, IsolationConfig, Secret, SecurityConfig, ValidationError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionConfig {
    /// The names of the three zones. A zone's index is its [`ZoneId`], so the order is permanent.
    pub zones: Vec<String>,
    #[serde(default)]
    pub security: SecurityConfig,
    #[serde(default, skip_serializing_if = "IsolationConfig::is_default")]
    pub isolation: IsolationConfig,
    pub control: ControlConfig,
    #[serde(default)]
    pub routers: Vec<RouterConfig>,
    pub cells: Vec<CellConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControlConfig {
    pub name: String,
    pub zone: String,
    pub address: Address,
    /// Where control serves the HTTP API.
    pub api_address: Option<Address>,
    /// Locked, so that one control process runs per directory. It holds only a cache.
    pub data_dir: PathBuf,
    /// Authenticates callers of the admin API, and is the key from which passwords are derived.
    pub secret: Secret,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterConfig {
    pub name: String,
    pub zone: String,
    /// The only cell that the router serves. Without it, the router is shared by all cells.
    pub cell: Option<String>,
    /// Where the router accepts its routing table from control.
    pub address: Address,
    /// Where the router accepts PostgreSQL clients of any cell that it serves.
    pub client_address: Address,
    /// By cell name: where the router accepts PostgreSQL clients of only that cell.
    #[serde(default)]
    pub cell_addresses: BTreeMap<String, Address>,
    /// By cell name: the CPUs of that cell's relay thread. The router's other threads avoid them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cell_cpus: BTreeMap<String, Vec<usize>>,
    /// Authenticates routing updates. By default it is derived from the control secret.
    pub secret: Option<Secret>,
    pub data_dir: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellConfig {
    pub name: String,
    /// Authenticates every connection to a node of this cell.
    pub secret: Secret,
    /// Where the log nodes keep the cell's backups.
    pub archive: Option<ArchiveLocation>,
    #[serde(default)]
    pub settings: CellSettings,
    pub nodes: Vec<NodeConfig>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Unique in the cell and stored in the cell map. A replacement machine keeps the id.
    pub id: NodeId,
    /// Unique in the region.
    pub name: String,
    pub role: Role,
    pub zone: String,
    /// Where the node accepts connections from other nodes.
    pub address: Address,
    /// Where a gateway accepts PostgreSQL clients. Present exactly on gateways.
    pub client_address: Option<Address>,
    /// A relative path is resolved against the directory of the configuration file.
    pub data_dir: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArchiveLocation {
    Directory(PathBuf),
    /// `s3://BUCKET/PREFIX`. The credentials and the endpoint come from `AWS_*` variables.
    S3(String),
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path}: {error}")]
    Read { path: PathBuf, error: io::Error },
    /// Carries no excerpt of the file, because the offending line may hold a secret.
    #[error("invalid configuration file {path}: {position}: {message}")]
    Syntax { path: PathBuf, position: String, message: String },
    #[error("invalid configuration file {path}: {error}")]
    Invalid { path: PathBuf, error: ValidationError },
    #[error("cannot encode the configuration as TOML: {0}")]
    Encode(toml::ser::Error),
    #[error("the configuration has no node named {0:?}")]
    UnknownNode(String),
    #[error("the configuration has no cell named {0:?}")]
    UnknownCell(String),
}

impl RegionConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = fs::read_to_string(path)
            .map_err(|error| ConfigError::Read { path: path.to_owned(), error })?;
        Self::parse(&text, path)
    }

    /// Parses and validates `text`, and resolves relative paths against the directory of `path`.
    pub fn parse(text: &str, path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            ConfigError::Syntax {
                path: path.to_owned(),
                position: describe_position(text, offset),
                message: error.message().to_owned(),
            }
        })?;
        let add_path = |error| ConfigError::Invalid { path: path.to_owned(), error };
        for entry in config.list_paths_mut() {
            if entry.as_os_str().is_empty() || entry.starts_with("~") {
                return Err(add_path(ValidationError::Path(entry.clone())));
            }
            *entry = path.with_file_name("").join(&entry);
        }
        config.validate().map_err(add_path)?;
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String, ConfigError> {
        toml::to_string(self).map_err(ConfigError::Encode)
    }

    pub fn get_cell(&self, cell_name: &str) -> Result<&CellConfig, ConfigError> {
        let cell = self.cells.iter().find(|cell| cell.name == cell_name);
        cell.ok_or_else(|| ConfigError::UnknownCell(cell_name.to_owned()))
    }

    /// Returns the log node, compute node or gateway named `node_name`, with its cell.
    pub fn get_node(&self, node_name: &str) -> Result<(&CellConfig, &NodeConfig), ConfigError> {
        let node = self.list_nodes().find(|(_, node)| node.name == node_name);
        node.ok_or_else(|| ConfigError::UnknownNode(node_name.to_owned()))
    }

    pub fn find_router(&self, name: &str) -> Option<&RouterConfig> {
        self.routers.iter().find(|router| router.name == name)
    }

    /// Returns the cells that `router` serves.
    pub fn list_router_cells(&self, router: &RouterConfig) -> impl Iterator<Item = &CellConfig> {
        self.cells.iter().filter(|cell| router.cell.as_ref().is_none_or(|name| *name == cell.name))
    }

    /// Returns every log node, compute node and gateway, with its cell.
    pub fn list_nodes(&self) -> impl Iterator<Item = (&CellConfig, &NodeConfig)> {
        self.cells.iter().flat_map(|cell| cell.nodes.iter().map(move |node| (cell, node)))
    }

    /// # Panics
    /// Panics if `node.zone` is not in `zones`, which validation excludes.
    pub fn get_zone_id(&self, node: &NodeConfig) -> ZoneId {
        let index = self.zones.iter().position(|zone| *zone == node.zone);
        ZoneId(index.expect("validation checks the zone of every node") as u8)
    }

    /// Returns the nodes of `cell` as the cell map describes them.
    pub fn build_node_entries(&self, cell: &CellConfig) -> BTreeMap<NodeId, NodeEntry> {
        let build_entry = |node: &NodeConfig| NodeEntry {
            name: node.name.clone(),
            role: node.role,
            zone: self.get_zone_id(node),
            is_drained: false,
        };
        cell.nodes.iter().map(|node| (node.id, build_entry(node))).collect()
    }
}

/// Also names a character at `offset` that is not ASCII, since it may look like a space or a quote.
fn describe_position(text: &str, offset: usize) -> String {
    let (before, after) = text.split_at_checked(offset).unwrap_or((text, ""));
    let line_number = before.matches('\n').count() + 1;
    let column = before.chars().rev().take_while(|&character| character != '\n').count() + 1;
    let character = after.chars().next().filter(|character| !character.is_ascii());
    let suffix = character.map(|character| format!(" (U+{:04X})", u32::from(character)));
    format!("line {line_number}, column {column}{}", suffix.unwrap_or_default())
}

impl ArchiveLocation {
    /// Splits `s3://BUCKET/PREFIX` into its bucket and prefix.
    pub fn parse_s3_url(url: &str) -> Option<(&str, &str)> {
        let location = url.strip_prefix("s3://")?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_valid = !bucket.is_empty()
            && !location.contains('@')
            && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        is_valid.then_some((bucket, prefix))
    }
}

impl CellConfig {
    pub fn find_node(&self, id: NodeId) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.id == id)
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}
