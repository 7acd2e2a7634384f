//! Decides whether the cell was rolled back, and whether that stops it.
//!
//! The evidence comes from the archive, from control, or from log nodes whose counters have gone back.
//! During a cold start it makes the cell refuse clients. Later it only raises an alert.

use celldb_placement::allocates_database_ids;
use celldb_protocol::heartbeat::LogHeartbeat;
use celldb_protocol::map::{Role, Rollback};
use celldb_protocol::map_service::{MapChange, MapChangeError};
use celldb_protocol::{CellMap, DatabaseId, GroupId};

use crate::owner::HealthView;
use crate::quorum::has_write_quorum;
use crate::time::{TICKS_PER_SECOND, Tick};

/// A cold start ends this long after the first takeover of a data group.
const COLD_START_TICKS: Tick = 10 * TICKS_PER_SECOND;
/// Gateways wait for the evidence until this long after that takeover at most.
const MAX_HOLD_TICKS: Tick = 3 * TICKS_PER_SECOND;
/// `min_unused_version` is a time in milliseconds, and no cell creates a database per microsecond.
const MAX_IDS_PER_VERSION: u64 = 1000;

#[derive(Debug, Default)]
pub struct StartCheck {
    /// The version from which the map reflects the comparison with the archive.
    pub verified_version: u64,
    /// Exceeds every version that a rollback may have lost.
    pub min_unused_version: u64,
    /// Whether an operator has accepted the state with which this process has started.
    pub is_accepted: bool,
    /// Whether this process is the first in an incarnation that an operator has begun.
    pub has_new_incarnation: bool,
    /// The time since this process has first seen a data group with an owner.
    serving_ticks: Tick,
}

impl StartCheck {
    pub(super) fn tick(&mut self, map: &CellMap, health: &HealthView) {
        let mut reports = list_heartbeats(map, health).flat_map(|heartbeat| &heartbeat.replicas);
        if self.serving_ticks > 0
            || reports.any(|report| report.group != GroupId::MAP && report.owner_progress.is_some())
        {
            self.serving_ticks += 1;
        }
    }

    pub fn is_established(&self) -> bool {
        self.serving_ticks >= COLD_START_TICKS
    }

    /// Returns whether gateways may act on `map`.
    pub(super) fn is_verified(&self, map: &CellMap, health: &HealthView) -> bool {
        self.serving_ticks >= MAX_HOLD_TICKS
            || map.refuses_clients()
            || !is_cold_start(map, health)
            || (self.serving_ticks > 0
                && map.version >= self.verified_version
                && !list_heartbeats(map, health).any(|heartbeat| heartbeat.is_rolled_back))
    }

    /// Returns the change that records a rollback, if a write quorum of some group reports one.
    pub(super) fn check_heartbeats(&self, map: &CellMap, health: &HealthView) -> Option<MapChange> {
        let is_rolled_back =
            |node| health.get_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_rolled_back);
        let mut placements = map.groups.values();
        let is_new = placements
            .any(|placement| has_write_quorum(&placement.members, is_rolled_back))
            && map.rollback < Some(classify_rollback(map, health));
        is_new.then(|| self.plan_record(map, health))?
    }

    /// Returns the change that records a rollback, if `change` is evidence of one.
    pub(super) fn check_change(
        &self,
        change: &MapChange,
        map: &CellMap,
        health: &HealthView,
    ) -> Option<MapChange> {
        let is_evidence = match *change {
            MapChange::RenameHistory { previous_id, .. } => map.history_id == Some(previous_id),
            _ => *change == MapChange::ReportRollback,
        };
        is_evidence.then(|| self.plan_record(map, health))?
    }

    /// Rejects a `change` that would let a stopped cell serve in its old incarnation, to which absent
    /// log nodes could return with the lost commits.
    pub(super) fn check_acceptance(
        &self,
        change: &MapChange,
        map: &CellMap,
    ) -> Result<(), MapChangeError> {
        let needs_new_incarnation =
            map.refuses_clients() && !self.has_new_incarnation && !self.is_accepted;
        if needs_new_incarnation && matches!(change, MapChange::AcceptState { .. }) {
            let reason = "the cell has stopped, and needs a new incarnation; run the command again";
            return Err(MapChangeError::Invalid { reason: reason.to_owned() });
        }
        Ok(())
    }

    /// Returns a bound of the database ids that a rollback may have lost, if `change` must not
    /// leave them to be allocated again. Their groups may still have their pages.
    pub(super) fn find_max_lost_id(&self, change: &MapChange, map: &CellMap) -> Option<DatabaseId> {
        let may_have_lost_ids = self.has_new_incarnation || map.rollback.is_some();
        // A skipped id counts as deleted, so the pages are kept until an operator has decided.
        let is_due = matches!(change, MapChange::AcceptState { .. })
            || (may_have_lost_ids && allocates_database_ids(change) && !map.refuses_clients());
        is_due.then(|| DatabaseId(self.min_unused_version * MAX_IDS_PER_VERSION))
    }

    fn plan_record(&self, map: &CellMap, health: &HealthView) -> Option<MapChange> {
        let rollback = classify_rollback(map, health);
        if self.is_accepted && rollback == Rollback::FoundAtStart {
            return None;
        }
        tracing::error!(?rollback, "the cell was rolled back or cloned; see `celldb accept-state`");
        Some(MapChange::RecordRollback { rollback, min_version: self.min_unused_version })
    }
}

fn classify_rollback(map: &CellMap, health: &HealthView) -> Rollback {
    if is_cold_start(map, health) { Rollback::FoundAtStart } else { Rollback::FoundWhileServing }
}

fn is_cold_start(map: &CellMap, health: &HealthView) -> bool {
    !list_heartbeats(map, health).any(|heartbeat| heartbeat.is_established)
}

fn list_heartbeats<'a>(
    map: &'a CellMap,
    health: &'a HealthView,
) -> impl Iterator<Item = &'a LogHeartbeat> {
    map.list_nodes(Role::Log).filter_map(|node| health.get_heartbeat(node))
}
