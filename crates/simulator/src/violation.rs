//! The properties that a simulation can find broken.

use celldb_protocol::{DatabaseId, Epoch, GroupId, Lsn, NodeId, PageNumber};

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Violation {
    #[error("epoch {epoch} of group {group} sent two different records with LSN {lsn}")]
    ReusedLsn { group: GroupId, epoch: Epoch, lsn: Lsn },
    #[error("epoch {epoch} of group {group} committed a second record with LSN {lsn}")]
    ConflictingCommit { group: GroupId, epoch: Epoch, lsn: Lsn },
    #[error("node {node} takes another record {lsn} of group {group} for the committed one")]
    WrongRecord { node: NodeId, group: GroupId, lsn: Lsn },
    #[error(
        "epoch {epoch} of group {group} confirmed a round sent after a later epoch had committed"
    )]
    StaleRound { group: GroupId, epoch: Epoch },
    #[error("database {database} returned a state that lacks a write seen before the request")]
    StaleResult { database: DatabaseId },
    #[error("database {database} returned two states of which neither follows the other")]
    ForkedHistory { database: DatabaseId },
    #[error("node {node} has a wrong version of page {page_number} of database {database}")]
    WrongPage { node: NodeId, database: DatabaseId, page_number: PageNumber },
    #[error(
        "node {node} recovered group {group} up to LSN {last_lsn}, but {commit_lsn} had committed"
    )]
    IncompleteRecovery { node: NodeId, group: GroupId, last_lsn: Lsn, commit_lsn: Lsn },
    #[error("two different cell maps have version {version}")]
    ConflictingMap { version: u64 },
    #[error("map version {actual} was returned after version {expected} had been seen")]
    StaleMap { expected: u64, actual: u64 },
    #[error("node {node} stopped without an injected disk error: {reason}")]
    UnexpectedStop { node: NodeId, reason: String },
    #[error("database {database} had no commit for {seconds} s; its client uses gateway {gateway}")]
    Unavailable { database: DatabaseId, gateway: NodeId, seconds: u64 },
    #[error("timed out waiting until {condition}")]
    Timeout { condition: String },
}
