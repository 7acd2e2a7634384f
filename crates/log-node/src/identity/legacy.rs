//! The evidence of its origin in a directory of release 0.1.0, which stored no identity.

use std::path::Path;

use anyhow::ensure;
use celldb_protocol::encoding::decode;
use celldb_protocol::identity::{DirectoryOrigin, LegacyFingerprint};
use celldb_protocol::log::{Incarnation, Incarnations};
use celldb_protocol::{Epoch, GroupId, Lsn, NodeId};
use celldb_storage::{FileDisk, inspect_log};
use serde::Deserialize;

/// The metadata of this group and the later ones does not describe a replica.
const FIRST_RESERVED_GROUP: GroupId = GroupId(u16::MAX - 1);

/// The first fields of a replica's metadata in release 0.1.0.
#[derive(Deserialize)]
enum ReplicaMetadata {
    Version0 { promised: Epoch, history: Vec<(Epoch, Lsn)>, voters: Incarnations },
}

/// Derives the origin of the log in `log_directory` without changing it. Fails if the log shows
/// that it is not that of `node`.
///
/// The proposal is the oldest remembered writer of the cell map, on which the replicas of the map
/// differ only if some have missed a truncation.
pub(super) fn read_origin(log_directory: &Path, node: NodeId) -> anyhow::Result<DirectoryOrigin> {
    let log = inspect_log(&FileDisk::open(log_directory)?)?;
    let mut fingerprint = LegacyFingerprint { writers: [].into(), salts: log.salts };
    let mut proposal = fingerprint.salts.first().copied().unwrap_or_default();
    for (&group, bytes) in log.metadata.range(..FIRST_RESERVED_GROUP) {
        let ReplicaMetadata::Version0 { promised, history, voters } = decode(bytes)?;
        let Some((oldest_epoch, _)) = history.first() else { continue };
        // In a group that was never repaired, each replica has announced itself before its first record.
        ensure!(
            promised.generation > 0 || voters.get(node) != Incarnation::default(),
            "it has no identity, and holds group {group}, of which node id {node} was never a member"
        );
        fingerprint.writers.extend(history.iter().map(|(epoch, _)| epoch.boot));
        if group == GroupId::MAP {
            proposal = oldest_epoch.boot.0;
        }
    }
    Ok(DirectoryOrigin { incarnation: None, proposal, legacy: Some(fingerprint) })
}
