//! What all parts of one log node share.

use std::collections::BTreeSet;

use celldb_protocol::{BootId, NodeId};

use super::disk_space::DiskSpace;
use crate::Outbox;
use crate::time::Tick;

#[derive(Clone, Debug)]
pub struct LogServerOptions {
    pub node: NodeId,
    pub boot: BootId,
    pub failure_timeout: Tick,
    /// How long a log node may be down before it is replaced in groups that still have a quorum.
    pub replace_delay: Tick,
    /// Size of the log at which owners refuse writes.
    pub log_limit_bytes: u64,
    /// The unapplied records of all groups at which owners hold back commits.
    pub max_page_lag_bytes: usize,
    /// How long records that the cell no longer needs stay readable until they are archived.
    pub archive_retention: Tick,
    /// How long such records stay readable if the disk has no space for an outage of the archive.
    pub min_archive_retention: Tick,
}

pub struct Environment {
    pub options: LogServerOptions,
    pub outbox: Outbox,
    pub space: DiskSpace,
    pub now: Tick,
    /// The log nodes of a new cell incarnation, until this node has recovered in it.
    pub included_nodes: Option<BTreeSet<NodeId>>,
}

impl Environment {
    pub fn new(options: LogServerOptions, log_bytes: u64) -> Self {
        let space = DiskSpace::new(log_bytes, options.log_limit_bytes);
        Self { options, outbox: Outbox::default(), space, now: 0, included_nodes: None }
    }
}
