//! The evidence of its origin in a directory of release 0.1.0, which stored no identity.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::ensure;
use celldb_protocol::encoding::decode;
use celldb_protocol::identity::{DirectoryOrigin, LegacyFingerprint};
use celldb_protocol::log::{Incarnation, Incarnations};
use celldb_protocol::map::ScramVerifier;
use celldb_protocol::page::{PAGE_CONTENT_SIZE, verify_page};
use celldb_protocol::{DatabaseId, Epoch, GroupId, Lsn, NodeId};
use celldb_storage::{FileDisk, PageInspection, inspect_log};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use super::page_sample::sample_pages;

/// The metadata of this group and the later ones does not describe a replica.
const FIRST_RESERVED_GROUP: GroupId = GroupId(u16::MAX - 1);
const MAP_SAMPLE_SIZE: usize = 32;

/// The format version and the first field of a cell map in release 0.1.0.
type MapPrefix = (u8, Vec<(DatabaseId, (String, GroupId, String, ScramVerifier))>);

/// The first fields of a replica's metadata in release 0.1.0.
#[derive(Deserialize)]
enum ReplicaMetadata {
    Version0 {
        promised: Epoch,
        history: Vec<(Epoch, Lsn)>,
        voters: Incarnations,
        truncate_lsn: Lsn,
    },
}

/// Derives the origin of the log in `log_directory` without changing it. Fails if the log shows
/// that it is not that of `node`.
///
/// The proposal is the oldest remembered writer of the cell map, on which the replicas of the map
/// differ only if some have missed a truncation.
pub(super) fn read_origin(
    log_directory: &Path,
    page_directory: &Path,
    node: NodeId,
) -> anyhow::Result<DirectoryOrigin> {
    let log = inspect_log(&FileDisk::open(log_directory)?)?;
    let mut fingerprint = LegacyFingerprint {
        writers: [].into(),
        salts: log.salts,
        map_sample: [].into(),
        page_sample: sample_pages(page_directory, &log.lsn_bounds)?,
        last_lsns: [].into(),
    };
    let mut proposal = fingerprint.salts.first().copied().unwrap_or_default();
    for (&group, bytes) in log.metadata.range(..FIRST_RESERVED_GROUP) {
        let ReplicaMetadata::Version0 { promised, history, voters, truncate_lsn } = decode(bytes)?;
        let Some((oldest_epoch, _)) = history.first() else { continue };
        // In a group that was never repaired, each replica has announced itself before its first record.
        ensure!(
            promised.generation > 0 || voters.get(node) != Incarnation::default(),
            "it has no identity, and holds group {group}, of which node id {node} was never a member"
        );
        fingerprint.writers.extend(history.iter().map(|(epoch, _)| epoch.boot));
        let last_lsn = log.lsn_bounds.get(&group).map_or(Lsn::ZERO, |(_, last)| *last);
        fingerprint.last_lsns.insert(group, last_lsn.max(truncate_lsn));
        if group == GroupId::MAP {
            proposal = oldest_epoch.boot.0;
            let is_change = |lsn: &Lsn| history.iter().all(|(_, marker_lsn)| marker_lsn != lsn);
            let bounds = log.lsn_bounds.get(&group);
            let last_change =
                bounds.and_then(|(first, last)| (first.0..=last.0).map(Lsn).rfind(is_change));
            fingerprint.map_sample = sample_map(page_directory, last_change.unwrap_or_default())?;
        }
    }
    Ok(DirectoryOrigin {
        incarnation: None,
        proposal,
        legacy: Some(fingerprint),
        last_change: None,
    })
}

pub(super) fn decode_truncate_lsn(metadata: &[u8]) -> anyhow::Result<Lsn> {
    let ReplicaMetadata::Version0 { truncate_lsn, .. } = decode(metadata)?;
    Ok(truncate_lsn)
}

/// Returns the lowest hashes of the password salts in the cell map of `page_directory`. A map that is
/// absent, damaged or older than `min_lsn` yields none: its passwords may all have changed since.
fn sample_map(page_directory: &Path, min_lsn: Lsn) -> anyhow::Result<BTreeSet<u64>> {
    let checkpoint = PageInspection::open(&FileDisk::open(page_directory)?, GroupId::MAP)?;
    let Some(checkpoint) = checkpoint.filter(|checkpoint| checkpoint.get_lsn() >= min_lsn) else {
        return Ok(BTreeSet::new());
    };
    let pages = (0..).map_while(|number| checkpoint.read_page(DatabaseId::MAP, number).transpose());
    let pages = pages.collect::<Result<Vec<_>, _>>()?;
    let is_intact =
        (0..).zip(&pages).all(|(number, page)| verify_page(page, DatabaseId::MAP, number));
    let content: Vec<_> =
        pages.iter().flat_map(|page| &page[..PAGE_CONTENT_SIZE]).copied().collect();
    let map = decode::<MapPrefix>(&content).ok().filter(|_| is_intact);
    let (_, databases) = map.unwrap_or_default();
    let hashes: BTreeSet<_> =
        databases.iter().map(|(_, (.., verifier))| xxh3_64(&verifier.salt)).collect();
    Ok(hashes.into_iter().take(MAP_SAMPLE_SIZE).collect())
}
