//! When to send the next quorum round.
//!
//! A round costs the cell a dozen packets and six `fdatasync` calls, whatever it carries, so rounds
//! are spaced by the batch period that the load allows. See `docs/scheduling.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

use celldb_event_loop::{Load, MAX_BATCH_PERIOD, Schedule};
use celldb_protocol::{GroupId, Round};

/// Replaces the longest batch period while most rounds take at least this long. Further rounds in
/// flight would save little latency, and load the network and the log nodes that delay them.
const SLOW_ROUND_PERIOD: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoundKind {
    Regular,
    Expedited,
}

#[derive(Clone, Copy)]
struct TimedRound {
    group: GroupId,
    round: Round,
    sent_at: Instant,
}

#[derive(Default)]
pub(crate) struct RoundPacer {
    timed_round: Cell<Option<TimedRound>>,
    /// The slow timed rounds of the current measurement interval, minus the others.
    slow_round_surplus: Cell<i32>,
    period: Cell<Option<Duration>>,
    is_round_deferred: Cell<bool>,
    is_round_expedited: Cell<bool>,
}

impl RoundPacer {
    /// Ends a measurement interval.
    pub fn set_load(&self, load: Load) {
        // A group without a quorum says nothing about the others.
        self.timed_round.take();
        let are_rounds_slow = self.slow_round_surplus.take() > 0;
        self.period.set(match load.choose_batch_period() {
            Some(MAX_BATCH_PERIOD) if are_rounds_slow => SLOW_ROUND_PERIOD.into(),
            period => period,
        });
    }

    /// Times `round` of `group`, unless another round is being timed.
    pub fn record_sent_round(&self, group: GroupId, round: Round, sent_at: Instant) {
        self.timed_round.update(|timed| timed.or(Some(TimedRound { group, round, sent_at })));
    }

    /// Ends the timing of a round that `is_confirmed`.
    pub fn record_confirmation(&self, is_confirmed: impl FnOnce(GroupId, Round) -> bool) {
        let Some(TimedRound { group, round, sent_at }) = self.timed_round.get() else { return };
        if is_confirmed(group, round) {
            self.timed_round.take();
            let change = if sent_at.elapsed() >= SLOW_ROUND_PERIOD { 1 } else { -1 };
            self.slow_round_surplus.update(|surplus| surplus + change);
        }
    }

    /// Returns whether rounds wait for their period.
    pub fn is_batching(&self) -> bool {
        self.period.get().is_some()
    }

    /// Returns whether the schedule will wake the driver for a round.
    pub fn is_round_deferred(&self) -> bool {
        self.is_round_deferred.get()
    }

    /// Makes the next round leave at once, in addition to that of its period.
    pub fn expedite_round(&self) {
        self.is_round_expedited.set(true);
    }

    /// Returns `None` unless a round `is_needed` and may leave now.
    pub fn try_start_round(
        &self,
        is_needed: bool,
        is_saturated: impl FnOnce() -> bool,
        schedule: &mut Schedule,
    ) -> Option<RoundKind> {
        let kind = match (is_needed, self.is_round_expedited.take()) {
            (false, _) => None,
            (true, true) => Some(RoundKind::Expedited),
            (true, false) => {
                // An early round would take time from a saturated node's backlog, and shorten nothing.
                let period =
                    self.period.get().or_else(|| is_saturated().then_some(MAX_BATCH_PERIOD));
                schedule.try_start_batch(period).then_some(RoundKind::Regular)
            }
        };
        self.is_round_deferred.set(is_needed && kind.is_none());
        kind
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Returns the period in ms after an interval with these rounds, and one that is never confirmed.
    fn choose_period(pacer: &RoundPacer, think_millis: u64, are_slow: &[bool]) -> Option<u128> {
        for (number, is_slow) in (1..).zip(are_slow) {
            let now = Instant::now();
            let sent_at = if *is_slow { now - SLOW_ROUND_PERIOD } else { now + HOUR };
            pacer.record_sent_round(GroupId(1), Round(number), sent_at);
            pacer.record_confirmation(|_, _| false);
            pacer.record_sent_round(GroupId(2), Round(number), now + HOUR);
            pacer.record_confirmation(|group, round| (group, round) == (GroupId(1), Round(number)));
        }
        pacer.record_sent_round(GroupId(3), Round(1), Instant::now() - SLOW_ROUND_PERIOD);
        let think_time = Duration::from_millis(think_millis);
        pacer.set_load(Load { think_time, arrival_interval: Duration::from_micros(100) });
        pacer.period.get().map(|period| period.as_millis())
    }

    #[test]
    fn sends_fewer_rounds_while_most_are_slow_and_the_clients_think() {
        let pacer = RoundPacer::default();
        assert_eq!(choose_period(&pacer, 30, &[]), Some(2));
        assert_eq!(choose_period(&pacer, 30, &[true, false, true]), Some(4));
        assert_eq!(choose_period(&pacer, 30, &[false, true, false]), Some(2));
        assert_eq!(choose_period(&pacer, 5, &[true]), Some(1), "a pool with few idle connections");
        assert_eq!(choose_period(&pacer, 0, &[true]), None, "closed-loop clients");
    }
}
