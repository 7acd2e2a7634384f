//! Which life of a cell a data directory or a process belongs to.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BootId, DatabaseId, GroupId, Lsn, NodeId, PageNumber};

/// A random number that the log nodes agree on at a cell's first start. A cell that is rebuilt from
/// empty disks gets another one, even with the same configuration file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellIncarnation(pub u64);

impl CellIncarnation {
    /// A majority of the nine log nodes that found a cell.
    pub const QUORUM: usize = 5;

    /// Returns whether log nodes in `zones`, one for each node, are more than one zone plus one node.
    /// Fewer have no write quorum, and may be those that an [`IncarnationChange`] has excluded.
    pub fn exceeds_fault_budget<Zone: PartialEq>(zones: &[Zone]) -> bool {
        let count_others = |zone| zones.iter().filter(|other| *other != zone).count();
        zones.iter().map(count_others).min().is_some_and(|count| count > 1)
    }
}

impl fmt::Display for CellIncarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// What a log node tells the other log nodes about its data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryOrigin {
    /// `None` until the directory has joined a cell. Only `last_change` changes it afterwards.
    pub incarnation: Option<CellIncarnation>,
    /// The directory's input to the agreement on an incarnation. It is the same after a restart.
    pub proposal: u64,
    /// Present if release 0.1.0, which stored no identity, left data in the directory.
    pub legacy: Option<LegacyFingerprint>,
    #[serde(default)]
    pub last_change: Option<IncarnationChange>,
}

/// Continues a cell on the directories of `nodes` alone. The others may have commits that these lack,
/// and keep the incarnation `previous`, so that the two histories never mix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationChange {
    pub previous: CellIncarnation,
    pub next: CellIncarnation,
    pub nodes: BTreeSet<NodeId>,
}

/// The random numbers that a directory of release 0.1.0 held when it was adopted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegacyFingerprint {
    /// The processes that wrote its logs. Only directories of one incarnation have one in common.
    pub writers: BTreeSet<BootId>,
    /// The salts of its log segments. Only copies of one directory have one in common.
    pub salts: BTreeSet<u64>,
    /// Hashes of some password salts in the cell map of its page files, which can be another mount.
    pub map_sample: BTreeSet<u64>,
    pub page_sample: BTreeMap<GroupId, GroupSample>,
    /// The last LSN of each of its logs. It is empty if an earlier release adopted the directory.
    #[serde(default)]
    pub last_lsns: BTreeMap<GroupId, Lsn>,
}

/// Some pages of a group's checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSample {
    pub checkpoint_lsn: Lsn,
    /// Whether the log beside the page files reaches the checkpoint.
    pub is_in_log: bool,
    pub versions: Vec<PageVersion>,
    /// `versions` has every inspected page that is newer than this. `None` promises nothing.
    #[serde(default)]
    pub max_unlisted_lsn: Option<Lsn>,
    /// Of the databases whose pages are all intact, and none ahead of the checkpoint.
    #[serde(default)]
    pub digests: BTreeMap<DatabaseId, DatabaseDigest>,
}

/// Covers every page of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseDigest {
    pub max_lsn: Lsn,
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageVersion {
    pub page: (DatabaseId, PageNumber),
    pub lsn: Lsn,
    pub hash: u64,
}
