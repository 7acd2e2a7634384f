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
use celldb_protocol::{CellMap, GroupId};
use tokio::time::Instant;

use super::Archiver;
use super::cell_view::{CellView, Replicas};
use super::timeline::MIN_REPLICA_COUNT;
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
    /// Compares all groups before this process writes to any. A group that has had no commit since
    /// the fork does not show it.
    pub(super) async fn verify_lineage(&self, history: &History) -> anyhow::Result<()> {
        let mut states = BTreeMap::new();
        for group in history.list_groups().await? {
            states.extend(history.load_head(group).await?.state.map(|state| (group, state)));
        }
        let (start_time, mut views) = (Instant::now(), self.observer.subscribe());
        while !states.is_empty() {
            let view = views.wait_for_view().await;
            let compare = |(&group, state)| compare_lineage(group, state, &view);
            match states.iter().map(compare).max() {
                Some(Lineage::Forked) => return self.leave_history(history.id).await,
                Some(Lineage::Unknown) if start_time.elapsed() < VERIFICATION_TIMEOUT => {}
                _ => break,
            }
        }
        Ok(())
    }

    /// Gives the cell another history than `id`. It always fails, to end the caller's work on that.
    pub(super) async fn leave_history<T>(&self, id: HistoryId) -> anyhow::Result<T> {
        let change = MapChange::RenameHistory { previous_id: id.0, id: rand::random() };
        self.reader.change_map(change).await?;
        bail!(
            "history {id} has commits that this cell lacks, so the cell was rolled back or cloned; \
             it now counts as a new incarnation"
        )
    }
}
