//! Ends a running request whose group has no quorum, whatever the request waits for.
//!
//! The output gate has a deadline of its own, but room in the log, pages and locks have none.

use std::cell::Cell;
use std::task::{Context, Waker};

use celldb_engine::DatabaseLog;
use celldb_protocol::session::{HOLD_TIMEOUT, count_ticks};
use celldb_protocol::{Lsn, Round};

/// A request asks for a round, and looks for its answer, once in this many ticks.
const PROBE_TICK_COUNT: u32 = 10;

#[derive(Default)]
pub struct QuorumWatch {
    /// Since the start of the request, or since the last confirmed probe.
    tick_count: Cell<u32>,
    probe_round: Cell<Option<Round>>,
}

impl QuorumWatch {
    pub fn restart(&self) {
        self.tick_count.set(0);
        self.probe_round.set(None);
    }

    /// Returns whether the request has run for [`HOLD_TIMEOUT`] without a confirmed round.
    pub fn handle_tick(&self, log: &dyn DatabaseLog) -> bool {
        self.tick_count.update(|count| count + 1);
        if !self.tick_count.get().is_multiple_of(PROBE_TICK_COUNT) {
            return false;
        }
        let round = self.probe_round.get().unwrap_or_else(|| log.get_round());
        self.probe_round.set(Some(round));
        // The end of the epoch counts as an answer, because it detaches the session.
        let mut probe = log.wait_for_quorum(Lsn::ZERO, round);
        if probe.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            self.restart();
        }
        self.tick_count.get() >= count_ticks(HOLD_TIMEOUT)
    }
}
