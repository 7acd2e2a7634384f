//! Filling the holes of a log from other log nodes, lowest hole first.

use std::ops::RangeInclusive;

use celldb_protocol::history::EpochHistory;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{GroupId, Lsn, NodeId};

use crate::log_server::environment::Environment;
use crate::time::{TICKS_PER_SECOND, Tick};

const REQUEST_TIMEOUT_TICKS: Tick = TICKS_PER_SECOND;
const EXPECTED_REPLY_TICKS: Tick = TICKS_PER_SECOND / 5;
/// The pause after every source has failed to supply a record.
const EXHAUSTED_DELAY_TICKS: Tick = TICKS_PER_SECOND / 5;

#[derive(Debug, Default)]
pub(super) struct Backfill {
    /// The source and first LSN of the request in flight.
    request: Option<(NodeId, Lsn)>,
    /// The sources that did not supply the first missing record.
    failed_sources: Vec<NodeId>,
    next_request_at: Tick,
}

pub(super) enum BackfillStep {
    Requested,
    /// No reachable node has the first missing record.
    Exhausted,
}

impl Backfill {
    pub fn is_ready(&self, now: Tick) -> bool {
        now >= self.next_request_at
    }

    /// Returns the source of the request in flight, unless that is overdue and may be lost.
    pub fn get_active_source(&self, now: Tick) -> Option<NodeId> {
        let is_recent = now + REQUEST_TIMEOUT_TICKS < self.next_request_at + EXPECTED_REPLY_TICKS;
        self.request.filter(|_| is_recent).map(|(source, _)| source)
    }

    pub fn request_records(
        &mut self,
        group: GroupId,
        hole: RangeInclusive<Lsn>,
        history: &EpochHistory,
        mut sources: impl Iterator<Item = NodeId>,
        environment: &mut Environment,
    ) -> BackfillStep {
        self.failed_sources
            .extend(self.request.take().map(|(timed_out_source, _)| timed_out_source));
        let Some(source) = sources.find(|source| !self.failed_sources.contains(source)) else {
            self.failed_sources.clear();
            self.next_request_at = environment.now + EXHAUSTED_DELAY_TICKS;
            return BackfillStep::Exhausted;
        };
        let (first_lsn, last_lsn) = hole.into_inner();
        environment.outbox.send_transfer(
            source,
            TransferMessage::ReadRecords { group, first_lsn, last_lsn, history: history.clone() },
        );
        self.request = Some((source, first_lsn));
        self.next_request_at = environment.now + REQUEST_TIMEOUT_TICKS;
        BackfillStep::Requested
    }

    pub fn handle_reply(&mut self, source: NodeId, first_lsn: Lsn, has_records: bool) {
        if self.request.take_if(|request| *request == (source, first_lsn)).is_none() {
            return;
        }
        self.next_request_at = 0;
        if has_records {
            self.failed_sources.clear();
        } else {
            self.failed_sources.push(source);
        }
    }
}

/// Returns the parts of `range` that the ascending `held_ranges` do not cover.
pub(super) fn list_holes(
    range: RangeInclusive<Lsn>,
    held_ranges: &[RangeInclusive<Lsn>],
) -> Vec<RangeInclusive<Lsn>> {
    let (mut first_lsn, last_lsn) = range.into_inner();
    let mut holes = Vec::new();
    for held_range in held_ranges {
        holes.push(first_lsn..=held_range.start().previous().min(last_lsn));
        first_lsn = first_lsn.max(held_range.end().next());
    }
    holes.push(first_lsn..=last_lsn);
    holes.retain(|hole| !hole.is_empty());
    holes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_only_holes_inside_range() {
        let held_ranges = [Lsn(1)..=Lsn(3), Lsn(7)..=Lsn(8), Lsn(20)..=Lsn(30)];
        assert_eq!(list_holes(Lsn(5)..=Lsn(10), &held_ranges), [Lsn(5)..=Lsn(6), Lsn(9)..=Lsn(10)]);
        assert_eq!(list_holes(Lsn(21)..=Lsn(25), &held_ranges), []);
        assert_eq!(list_holes(Lsn(2)..=Lsn(4), &[]), [Lsn(2)..=Lsn(4)]);
    }
}
