//! When to start the next group commit.
//!
//! A log node sees no clients, so it counts each round and fetch with the think time that its sender
//! has reported. See `docs/scheduling.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_event_loop::{Phase, Schedule, adapt_to_load, record_request, stop_spinning};
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{NodeId, RecordKind};
use celldb_replication::Message;

/// The group commits that may start in one batch period while a log node is silent.
const DEGRADED_FLUSHES_PER_PERIOD: u32 = 4;

#[derive(Default)]
pub(crate) struct FlushPacer {
    think_times: BTreeMap<NodeId, Duration>,
    /// A round has a message per group, but counts once.
    last_round_sender: Option<NodeId>,
    period: Option<Duration>,
    is_flush_expedited: bool,
    /// Whether a commit has arrived since the last group commit started.
    has_commit: bool,
}

impl FlushPacer {
    pub fn record_message(&mut self, sender: NodeId, message: &Message) {
        match message {
            Message::Log(LogMessage { body, .. }) => match body {
                LogBody::ThinkTime(time) => _ = self.think_times.insert(sender, *time),
                LogBody::ExpediteFlush => self.is_flush_expedited = true,
                LogBody::Barrier { .. } => self.record_round(sender),
                LogBody::Append(append) if !append.records.is_empty() => {
                    self.record_round(sender);
                    self.has_commit |=
                        append.records.iter().any(|record| record.kind == RecordKind::Final);
                    // A commit waits far longer for the disk than for this thread's wake-up.
                    stop_spinning();
                }
                _ => {}
            },
            Message::Transfer(TransferMessage::Fetch(_)) => self.record_request(sender),
            _ => {}
        }
    }

    /// Call this once all received messages are recorded.
    pub fn end_turn(&mut self) {
        self.last_round_sender = None;
    }

    /// Ends a measurement interval. While a log node is silent, a commit may need every remaining
    /// replica, so a round that has missed its group commit must not wait for a whole period.
    pub fn update_period(&mut self, has_silent_peer: bool) {
        let flushes_per_period = if has_silent_peer { DEGRADED_FLUSHES_PER_PERIOD } else { 1 };
        let batch_period = adapt_to_load(Phase::LOG).choose_batch_period();
        self.period = batch_period.map(|period| period / flushes_per_period);
    }

    /// Returns whether a group commit may start now. If not, `schedule` wakes the caller for it.
    pub fn try_start_flush(&mut self, schedule: &mut Schedule) -> bool {
        std::mem::take(&mut self.is_flush_expedited) || schedule.try_start_batch(self.period)
    }

    /// Returns whether a client waits for the group commit that starts now.
    pub fn take_commit_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_commit)
    }

    fn record_round(&mut self, sender: NodeId) {
        if self.last_round_sender.replace(sender) != Some(sender) {
            self.record_request(sender);
        }
    }

    fn record_request(&self, sender: NodeId) {
        if let Some(think_time) = self.think_times.get(&sender) {
            record_request(*think_time);
        }
    }
}
