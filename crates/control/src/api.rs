//! The messages of the admin API (the `Control` channel).

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use celldb_config::Secret;
use celldb_protocol::archive::Removals;
use celldb_protocol::credentials::Access;
use celldb_protocol::moves::DatabaseAddress;
use celldb_protocol::{DatabaseId, FormatVersion, GroupId, Since};
use serde::{Deserialize, Serialize};

use crate::{ControlError, DuplicateNames, StagedDatabase, StagingConflict};

/// Bounds the work of one request, and the size of one change to a cell map.
pub const MAX_NAMES_PER_REQUEST: usize = 1000;

#[derive(Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    Request(Request),
    Reply(Result<Reply, ControlError>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Apply {
        operation: Operation,
        names: Vec<String>,
    },
    List,
    BeginMove {
        name: String,
        cell: String,
    },
    /// Makes control read the current maps of `cells`, and update the routers.
    Refresh {
        cells: Vec<String>,
    },
    Stage {
        name: String,
        cell: Option<String>,
        conflict: StagingConflict,
        /// The cell's active version must be at least this.
        #[serde(with = "Since::<8>")]
        min_format_version: Option<FormatVersion>,
    },
    FindStaged {
        name: String,
    },
    Publish(DatabaseLocation),
    Discard(DatabaseLocation),
    CheckSuspension {
        name: String,
    },
}

/// What control does to each of a list of databases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Creates the database in `cell`, or else in the cell with the most room.
    Create {
        cell: Option<String>,
    },
    Delete,
    /// Deletes the database of `cell`, also if another cell holds the same name.
    DeleteInCell {
        cell: String,
    },
    GetUrl,
    /// Creates the read-only user if the database has none.
    GetReadOnlyUrl,
    /// The old password is accepted for `overlap`.
    RotatePassword {
        access: Access,
        overlap: Option<Duration>,
    },
    RevokeOldPasswords(Access),
    CancelMove,
    DropForwards,
    /// Like `RotatePassword`, if the password still has `fingerprint`. If an earlier attempt with the
    /// same `nonce` has replaced it, this returns that URL. Otherwise it is superseded.
    RotatePasswordOnce {
        access: Access,
        overlap: Option<Duration>,
        fingerprint: String,
        nonce: u64,
    },
}

impl Operation {
    /// Identifies the user and the password of `url`, and reveals neither. The hosts do not affect it.
    pub fn compute_fingerprint(secret: &Secret, url: &str) -> String {
        let credentials = url.split_once('@').map_or(url, |(credentials, _)| credentials);
        String::from_utf8_lossy(secret.derive(&format!("API request {credentials}")).as_bytes())
            .into()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// One connection URL per name, in request order. Empty for `Delete`.
    Urls(Vec<String>),
    Listing(DatabaseListing),
    /// `source.cell` is the destination if the database is already there.
    MoveBegun {
        source: DatabaseAddress,
        map_version: u64,
    },
    Staged(Option<StagedDatabase>),
    IsSuspended(bool),
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseListing {
    /// Sorted by name.
    pub databases: Vec<DatabaseLocation>,
    /// `databases` has one copy of each of them.
    pub duplicate_names: DuplicateNames,
    /// Cells whose map control has not been able to read since it started.
    pub unreachable_cells: Vec<String>,
    /// `CellMap::history_id` of every other cell, by name.
    pub history_ids: BTreeMap<String, Option<u64>>,
    /// `ArchiveEntry::removals` of the same cells.
    pub removals: BTreeMap<String, BTreeMap<GroupId, Removals>>,
}

impl DatabaseListing {
    pub fn require_complete(&self) -> anyhow::Result<()> {
        let cells = self.unreachable_cells.join(", ");
        ensure!(cells.is_empty(), "the list lacks the databases of unreachable cells: {cells}");
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatabaseLocation {
    pub name: String,
    pub cell: String,
    pub group: GroupId,
    pub id: DatabaseId,
}
