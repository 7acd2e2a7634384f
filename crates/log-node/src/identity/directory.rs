//! The `identity` files of a data directory.
//!
//! `log/` and `pages/` each have one, because they can be separate mounts. A file repeats one line,
//! `CHECKSUM VERSION JSON`, so that the damage which a node repairs elsewhere does not stop it here.

use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use anyhow::{Context, bail, ensure};
use celldb_config::{NodeConfig, write_private_file};
use celldb_protocol::identity::{DirectoryOrigin, IncarnationChange};
use celldb_protocol::{CellIncarnation, NodeId};
use celldb_storage::FileDisk;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::admission::Survey;
use super::legacy;
use super::pending_acceptance::PendingAcceptance;
use super::unverified_pages::remove_unverified_pages;
use crate::{LOG_DIRECTORY, PAGE_DIRECTORY, emergency_space};

const FILE_NAME: &str = "identity";
const FORMAT_VERSION: &str = "1";
/// The copies of the line span at least two blocks.
const MIN_FILE_BYTES: usize = 8 << 10;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Identity {
    cell: String,
    node_id: NodeId,
    /// Only for messages: a node can be renamed.
    node_name: String,
    origin: DirectoryOrigin,
}

/// What a subdirectory says about its owner.
#[derive(PartialEq)]
enum Label {
    Intact(Box<Identity>),
    Damaged,
    Missing,
}

/// A data directory that belongs to no other cell or node. Its incarnation is yet to be confirmed.
pub(super) struct DataDirectory {
    subdirectories: [PathBuf; 2],
    identity: Identity,
}

impl DataDirectory {
    /// Opens the directory of `node`. It changes nothing in a directory that has data.
    pub fn open(cell_name: &str, node: &NodeConfig) -> anyhow::Result<Self> {
        let subdirectories = [LOG_DIRECTORY, PAGE_DIRECTORY].map(|name| node.data_dir.join(name));
        if let Some(identity) = read_assigned_identity(&subdirectories)? {
            ensure!(
                (identity.cell.as_str(), identity.node_id) == (cell_name, node.id),
                "it belongs to {identity}, but this is {} (id {}) of cell {cell_name}",
                node.name,
                node.id
            );
            return Ok(Self { subdirectories, identity });
        }
        let identity = Identity {
            cell: cell_name.to_owned(),
            node_id: node.id,
            node_name: node.name.clone(),
            origin: read_unassigned_origin(&subdirectories, node.id)?,
        };
        let directory = Self { subdirectories, identity };
        if directory.get_origin().legacy.is_none() {
            // A random proposal must be durable before another node sees it.
            directory.store_identity()?;
        }
        Ok(directory)
    }

    pub fn get_origin(&self) -> &DirectoryOrigin {
        &self.identity.origin
    }

    pub fn find_pending_acceptance(&self) -> Option<PendingAcceptance> {
        PendingAcceptance::load(&self.subdirectories[0], self.get_origin())
    }

    /// Labels both subdirectories before it assigns either, so that a crash in between does not
    /// leave one that looks foreign.
    pub fn assign_incarnation(
        &mut self,
        incarnation: CellIncarnation,
        survey: &Survey,
    ) -> anyhow::Result<()> {
        if let Some(legacy) = &self.get_origin().legacy {
            let directories = self.subdirectories.each_ref().map(PathBuf::as_path);
            let peer_samples = survey.list_peer_samples(legacy);
            remove_unverified_pages(
                directories,
                &legacy.page_sample,
                &peer_samples,
                survey.is_complete(),
            )?;
        }
        self.store_identity()?;
        self.identity.origin.incarnation = Some(incarnation);
        self.store_identity()
    }

    /// Applies `change` if it concerns this directory, whose stores may be open. As in an assignment,
    /// both subdirectories are labelled first.
    pub fn change_incarnation(&mut self, change: &IncarnationChange) -> anyhow::Result<()> {
        if self.get_origin().incarnation != Some(change.previous)
            || !change.nodes.contains(&self.identity.node_id)
        {
            return Ok(());
        }
        tracing::warn!(%change.previous, %change.next, "an operator changes the incarnation");
        PendingAcceptance::create_file(&self.subdirectories[0])?;
        self.identity.origin.last_change = Some(change.clone());
        self.write_files(|_| Ok(()))?;
        self.identity.origin.incarnation = Some(change.next);
        self.write_files(|_| Ok(()))
    }

    /// Writes each file that is missing, outdated or damaged.
    pub fn store_identity(&self) -> anyhow::Result<()> {
        self.write_files(|subdirectory| Ok(FileDisk::open(subdirectory)?))
    }

    fn write_files<T>(&self, lock: impl Fn(&Path) -> anyhow::Result<T>) -> anyhow::Result<()> {
        let body = format!("{FORMAT_VERSION} {}", serde_json::to_string(&self.identity)?);
        // With an empty line in between, one damaged separator affects only one line.
        let line = format!("{:016x} {body}\n\n", xxh3_64(body.as_bytes()));
        let content = line.repeat(2 + MIN_FILE_BYTES / line.len());
        for subdirectory in &self.subdirectories {
            let path = subdirectory.join(FILE_NAME);
            if !fs::read(&path).is_ok_and(|stored| stored == content.as_bytes()) {
                let _lock = lock(subdirectory)?;
                write_private_file(&path, content.as_bytes())?;
            }
        }
        Ok(())
    }
}

/// Returns the identity that has an incarnation, if there is one. Fails if `subdirectories` differ.
fn read_assigned_identity(subdirectories: &[PathBuf; 2]) -> anyhow::Result<Option<Identity>> {
    let labels = [read_label(&subdirectories[0])?, read_label(&subdirectories[1])?];
    let assigned = labels.iter().find_map(|label| match label {
        Label::Intact(identity) if identity.origin.incarnation.is_some() => Some(identity),
        _ => None,
    });
    let Some(identity) = assigned else { return Ok(None) };
    for (label, path) in labels.iter().zip(subdirectories) {
        match label {
            Label::Intact(other) if !other.has_same_owner(identity) => {
                bail!("it belongs to {identity}, but {} belongs to {other}", path.display())
            }
            Label::Missing if has_data(path)? => {
                bail!("it belongs to {identity}, but {} has data and no identity", path.display())
            }
            _ => {}
        }
    }
    Ok(Some(Identity::clone(identity)))
}

fn read_unassigned_origin(
    [log_directory, page_directory]: &[PathBuf; 2],
    node: NodeId,
) -> anyhow::Result<DirectoryOrigin> {
    if has_data(log_directory)? {
        let origin = legacy::read_origin(log_directory, page_directory, node)?;
        if origin.legacy.as_ref().is_some_and(|legacy| !legacy.writers.is_empty()) {
            return Ok(origin);
        }
    }
    ensure!(!has_data(page_directory)?, "it has page files, but neither an identity nor a log");
    let proposal = match read_label(log_directory)? {
        Label::Intact(identity) => identity.origin.proposal,
        Label::Damaged | Label::Missing => rand::random(),
    };
    Ok(DirectoryOrigin { incarnation: None, proposal, legacy: None, last_change: None })
}

fn read_label(subdirectory: &Path) -> anyhow::Result<Label> {
    let path = subdirectory.join(FILE_NAME);
    let content = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Label::Missing),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let text = String::from_utf8_lossy(&content);
    let intact_line = text.lines().find_map(|line| {
        let (checksum, body) = line.split_once(' ')?;
        body.split_once(' ')
            .filter(|_| u64::from_str_radix(checksum, 16) == Ok(xxh3_64(body.as_bytes())))
    });
    let Some((version, json)) = intact_line else { return Ok(Label::Damaged) };
    ensure!(
        version == FORMAT_VERSION,
        "{} has format version {version}; this build supports version {FORMAT_VERSION}",
        path.display()
    );
    Ok(Label::Intact(serde_json::from_str(json)?))
}

/// Returns whether `subdirectory` has a file besides the identity and the emergency space. A mount
/// point has `lost+found`.
fn has_data(subdirectory: &Path) -> io::Result<bool> {
    if !subdirectory.try_exists()? {
        return Ok(false);
    }
    for entry in fs::read_dir(subdirectory)? {
        let path = entry?.path();
        if path.is_file()
            && path
                .file_stem()
                .is_some_and(|stem| stem != FILE_NAME && stem != emergency_space::FILE_NAME)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Identity {
    /// Also accepts the state that a crash leaves before `self` has become `assigned`.
    fn has_same_owner(&self, assigned: &Self) -> bool {
        (&self.cell, self.node_id) == (&assigned.cell, assigned.node_id)
            && match self.origin.incarnation {
                None => self.origin.proposal == assigned.origin.proposal,
                incarnation => {
                    incarnation == assigned.origin.incarnation
                        || (self.origin.last_change.is_some()
                            && self.origin.last_change == assigned.origin.last_change)
                }
            }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (id {}) of cell {}", self.node_name, self.node_id, self.cell)?;
        self.origin.incarnation.map_or(Ok(()), |id| write!(formatter, " (incarnation {id})"))
    }
}
