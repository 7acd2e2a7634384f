//! The output gate (I2), as a state machine without I/O or clocks.
//!
//! Output that depends on database state may leave the node only when
//! 1. that state is durable on a write quorum, so that no takeover can lose it; and
//! 2. a quorum has confirmed the epoch in a round sent after the request arrived, so that no other
//!    owner had acknowledged a write before the request began.
//!
//! Within a transaction, one round covers all reads of the same snapshot.

use celldb_protocol::{Lsn, Round};
use celldb_sql_executor::Plan;

/// What the log must confirm before pending output leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GateCondition {
    pub lsn: Lsn,
    pub round: Round,
}

/// The snapshot of the current transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Snapshot {
    #[default]
    Unused,
    Unconfirmed,
    Confirmed,
}

#[derive(Debug, Default)]
pub struct OutputGate {
    arrival_round: Round,
    confirmed_lsn: Lsn,
    /// The end of the log at the last read that was no part of the session's transactions.
    detached_lsn: Lsn,
    snapshot: Snapshot,
    /// Pending output depends on an unconfirmed snapshot, perhaps of a finished transaction.
    needs_round: bool,
    /// The open transaction has called [`record_live_read`](Self::record_live_read).
    has_live_read: bool,
    /// Pending output may depend on any commit in the session's snapshots. Otherwise the engine reports
    /// the commits on which it depends.
    has_untracked_read: bool,
}

impl OutputGate {
    /// `arrival_round` is the first round that had not been sent when the request arrived.
    pub fn begin_request(&mut self, arrival_round: Round) {
        self.arrival_round = arrival_round;
    }

    /// Declares that the next access reads a new snapshot.
    pub fn begin_snapshot(&mut self) {
        self.snapshot = Snapshot::Unused;
    }

    /// Call this before anything reads the database, even if it may fail.
    pub fn record_access(&mut self) {
        if self.snapshot != Snapshot::Confirmed {
            self.snapshot = Snapshot::Unconfirmed;
            self.needs_round = true;
        }
    }

    /// Records a read whose dependencies the engine does not report one by one.
    pub fn record_untracked_read(&mut self) {
        self.has_untracked_read = true;
    }

    /// Follows a write. A rollback to a savepoint may leave the commit without a record, and that
    /// commit must still confirm the epoch.
    pub fn record_write(&mut self) {
        self.has_live_read = true;
    }

    /// Precedes each reply. Returns whether it may depend on any commit in the session's snapshots.
    pub fn finish_content(&mut self) -> bool {
        std::mem::take(&mut self.has_untracked_read)
    }

    /// Records the use of state that is outside the snapshot, such as a lock or a sequence. A later
    /// owner has its own, so the confirmation of the snapshot does not cover it.
    pub fn record_live_read(&mut self) {
        (self.needs_round, self.has_live_read) = (true, true);
    }

    pub fn has_live_read(&self) -> bool {
        self.has_live_read
    }

    /// Call this before `plan` runs. It may lock rows or tables without writing any.
    pub fn record_plan(&mut self, plan: &Plan) {
        if !plan.is_data_statement() {
            self.record_untracked_read();
        }
        let is_plain_query = plan.is_read_only() && plan.is_data_statement();
        if !plan.always_writes() && !is_plain_query {
            self.record_live_read();
        }
    }

    /// A commit tells the client that the transaction has held its locks until now.
    pub fn finish_transaction(&mut self, is_committed: bool) {
        self.needs_round |= std::mem::take(&mut self.has_live_read) && is_committed;
        if self.snapshot == Snapshot::Unconfirmed {
            self.snapshot = Snapshot::Unused;
        }
    }

    /// Records that the session has read the log up to `last_lsn` outside its transactions: it
    /// has looked for a receipt, or the reader has answered it.
    pub fn record_detached_read(&mut self, last_lsn: Lsn) {
        self.detached_lsn = last_lsn;
        self.needs_round = true;
    }

    pub fn create_condition(&self, visible_lsn: Lsn) -> GateCondition {
        GateCondition { lsn: visible_lsn.max(self.detached_lsn), round: self.arrival_round }
    }

    /// Returns `None` if output may leave now. `visible_lsn` covers all that the session has seen.
    pub fn get_condition(&self, visible_lsn: Lsn) -> Option<GateCondition> {
        let condition = self.create_condition(visible_lsn);
        (self.needs_round || visible_lsn > self.confirmed_lsn).then_some(condition)
    }

    /// Records that the log has confirmed `condition`.
    pub fn confirm(&mut self, condition: GateCondition) {
        self.confirmed_lsn = self.confirmed_lsn.max(condition.lsn);
        self.needs_round = false;
        if self.snapshot == Snapshot::Unconfirmed {
            self.snapshot = Snapshot::Confirmed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pass_gate(gate: &mut OutputGate, visible_lsn: u64) -> Option<(u64, u64)> {
        let condition = gate.get_condition(Lsn(visible_lsn))?;
        gate.confirm(condition);
        Some((condition.lsn.0, condition.round.0))
    }

    #[test]
    fn needs_one_round_per_snapshot() {
        let mut gate = OutputGate::default();
        gate.begin_request(Round(1));
        gate.begin_snapshot();
        assert_eq!(pass_gate(&mut gate, 0), None, "BEGIN alone");
        gate.begin_request(Round(2));
        gate.record_access();
        assert_eq!(pass_gate(&mut gate, 5), Some((5, 2)), "first statement");
        gate.begin_request(Round(3));
        gate.record_access();
        assert_eq!(pass_gate(&mut gate, 5), None, "second statement");
        gate.begin_request(Round(4));
        assert_eq!(pass_gate(&mut gate, 6), Some((6, 4)), "commit");
    }

    #[test]
    fn confirmation_does_not_cover_an_unused_snapshot() {
        let mut gate = OutputGate::default();
        gate.begin_request(Round(1));
        gate.record_access();
        gate.begin_snapshot();
        assert_eq!(pass_gate(&mut gate, 5), Some((5, 1)));
        gate.begin_request(Round(2));
        gate.record_access();
        assert_eq!(pass_gate(&mut gate, 5), Some((5, 2)));
    }
}
