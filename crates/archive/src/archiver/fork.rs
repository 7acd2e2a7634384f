//! Notices that the cell's log does not continue the archived one.
//!
//! That happens when all log nodes are rolled back to snapshots, or another cell is started from
//! copies of their disks. Such a cell has the archive's `history_id`, but reuses its LSNs and database
//! identifiers. It is given a new `history_id`, which makes it a new incarnation to the archive.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::bail;
use celldb_protocol::history::EpochSpan;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, GroupId, RecordKind};
use tokio::time::Instant;

use super::cell_view::{CellView, MIN_REPLICA_COUNT, Replicas};
use super::{Archiver, report_damage};
use crate::HistoryId;
use crate::format::History;
use crate::format::state::GroupState;

/// After this time, a group that has no owner no longer holds back the backups of the others.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);

/// How a group's log relates to its head, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lineage {
    Continued,
    /// The replicas that have answered may only be lagging.
    Unknown,
    Forked,
}

/// `view` must have been started after `state` was read, or a newer `state` would look like a fork.
pub(super) fn compare_lineage(group: GroupId, state: &GroupState, view: &CellView) -> Lineage {
    let replicas = view.get_replicas(group);
    let spans = || replicas.iter().filter_map(|(_, replica)| replica.committed_span);
    let conflict_count = spans().filter(|span| span.conflicts_with(&state.committed_span)).count();
    if conflict_count >= MIN_REPLICA_COUNT
        || has_forgotten_epoch(replicas, state.committed_span)
        || has_reused_database_id(state, &view.map)
    {
        Lineage::Forked
    } else if conflict_count == 0
        && spans()
            .any(|span| span.last_lsn >= state.committed_span.last_lsn.max(state.cursor.last_lsn))
    {
        Lineage::Continued
    } else {
        Lineage::Unknown
    }
}

/// Four replicas had promised the epoch of `span`, so no earlier epoch can have four followers.
fn has_forgotten_epoch(replicas: &Replicas, span: EpochSpan) -> bool {
    replicas.iter().all(|(_, replica)| replica.promised < span.epoch)
        && replicas.iter().filter(|(_, replica)| replica.is_owner_live).count() > MIN_REPLICA_COUNT
}

fn has_reused_database_id(state: &GroupState, map: &CellMap) -> bool {
    let mut databases = state.databases.iter();
    databases.any(|(id, old)| map.databases.get(id).is_some_and(|new| new.name != old.name))
}

impl Archiver {
    /// Like [`compare_lineage`], but also compares the last archived records, because the log's
    /// epochs show no conflict once it has passed the head and has had a further takeover.
    pub(super) async fn compare_records(
        &self,
        group: GroupId,
        state: &GroupState,
        view: &CellView,
    ) -> Lineage {
        let lineage = compare_lineage(group, state, view);
        let (Lineage::Continued, Some((record_lsn, checksum))) = (lineage, state.last_record)
        else {
            return lineage;
        };
        let (replicas, mut lsn) = (view.get_replicas(group), record_lsn);
        while lsn <= state.cursor.last_lsn {
            let read = self.reader.read_records(group, replicas, lsn, state.cursor.last_lsn);
            let Ok(records) = read.await else { return Lineage::Unknown };
            // Either the archiver of this log has confirmed the records, or a gap follows.
            let Some(last_record) = records.last() else { break };
            if !records.iter().all(|record| match record.lsn == record_lsn {
                true => record.checksum == checksum,
                false => record.kind == RecordKind::Marker,
            }) {
                return Lineage::Forked;
            }
            lsn = last_record.lsn.next();
        }
        Lineage::Continued
    }

    /// Compares all groups before this process writes to any. A group that has had no commit since
    /// the fork does not show it.
    pub(super) async fn verify_lineage(&self, history: &History) -> anyhow::Result<()> {
        let mut states = BTreeMap::new();
        for group in history.list_groups().await? {
            states.extend(history.load_head(group).await?.state.map(|state| (group, state)));
        }
        // The groups are listed again, because the heads may be newer than the first listing.
        let group_count = states.values().map(|state| state.group_count).max().unwrap_or_default();
        if history.list_groups().await?.len() < group_count {
            report_damage("it has lost the heads of a group");
        }
        let (start_time, mut views) = (Instant::now(), self.observer.subscribe());
        while !states.is_empty() {
            let view = views.wait_for_view().await;
            let mut worst_lineage = Lineage::Continued;
            for (group, state) in std::mem::take(&mut states) {
                let lineage = self.compare_records(group, &state, &view).await;
                worst_lineage = worst_lineage.max(lineage);
                states.extend((lineage == Lineage::Unknown).then_some((group, state)));
            }
            match worst_lineage {
                Lineage::Forked => return self.leave_history(history.id).await,
                Lineage::Unknown if start_time.elapsed() < VERIFICATION_TIMEOUT => {}
                _ => break,
            }
        }
        Ok(())
    }

    /// Gives the cell another history than `id`. It always fails, to end the caller's work on that.
    pub(super) async fn leave_history<T>(&self, id: HistoryId) -> anyhow::Result<T> {
        let change =
            MapChange::RenameHistory { previous_id: id.0, id: id.derive_fork(rand::random()).0 };
        self.reader.change_map(change).await?;
        bail!(
            "history {id} has commits that this cell lacks, so the cell was rolled back or cloned; \
             it now counts as a new incarnation"
        )
    }
}
