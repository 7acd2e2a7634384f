//! The cell-wide schedule of ticks, polls, quorum rounds and group commits.
//!
//! Nodes derive it from the wall clock, so all compute nodes send their rounds together, and each
//! log node then stores them with one `fdatasync`. Clocks that disagree cost some latency and
//! nothing else. See `journal/batching.md`.

use std::io;
use std::time::{Duration, Instant, SystemTime};

use crate::{MAX_BATCH_PERIOD, PreciseTimer};

/// The usual bound on the time between a reading of the wall clock and one of [`Instant`].
const MAX_CLOCK_JITTER: Duration = Duration::from_micros(100);
/// A tick that is later than this is logged.
const MAX_TICK_DELAY: Duration = Duration::from_millis(100);

/// When a role acts within each period: once the messages of the role before it have arrived.
#[derive(Clone, Copy, Debug, Default)]
pub struct Phase {
    offset: Duration,
    /// Whether half of the period is added to `offset`.
    is_halfway: bool,
}

impl Phase {
    pub const COMPUTE: Self = Self { offset: Duration::ZERO, is_halfway: false };
    /// Halfway between two polls of the compute nodes.
    pub const GATEWAY: Self = Self { offset: Duration::ZERO, is_halfway: true };
    /// Halfway between two polls of the gateways.
    pub const PROXY: Self = Self::COMPUTE;
    /// Late enough for a round to arrive, and early enough for a reply to reach the next poll of the
    /// compute nodes.
    pub const LOG: Self = Self { offset: Duration::from_micros(375), is_halfway: false };

    /// Returns the first time with this phase in `period` that is more than `min_delay` away.
    pub(crate) fn find_next_time(self, period: Duration, min_delay: Duration) -> Instant {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let offset = self.offset + if self.is_halfway { period / 2 } else { Duration::ZERO };
        Instant::now() + compute_delay(unix_time.saturating_sub(offset), period, min_delay)
    }
}

/// Wakes an event loop for its ticks and for its next batch, with one timer.
pub struct Schedule {
    timer: PreciseTimer,
    tick_interval: Duration,
    phase: Phase,
    tick_count: u64,
    next_tick_at: Instant,
    next_batch_at: Instant,
    /// Whether [`Self::try_start_batch`] has refused a batch.
    is_batch_waiting: bool,
}

impl Schedule {
    /// `tick_interval` should be a multiple of 2 ms, so that a tick shares a batch's wake-up.
    pub fn new(tick_interval: Duration, phase: Phase) -> io::Result<Self> {
        let (timer, now) = (PreciseTimer::new()?, Instant::now());
        Ok(Self {
            timer,
            tick_interval,
            phase,
            tick_count: 0,
            next_tick_at: now,
            next_batch_at: now,
            is_batch_waiting: false,
        })
    }

    /// Waits until a tick or a refused batch is due. At a tick it returns the number of ticks so
    /// far, without the missed ones, which are skipped. It is cancel safe.
    pub async fn wait_for_deadline(&mut self) -> io::Result<Option<u64>> {
        let batch_deadline = Some(self.next_batch_at).filter(|_| self.is_batch_waiting);
        let deadline = batch_deadline.unwrap_or(self.next_tick_at).min(self.next_tick_at);
        self.timer.sleep_until(deadline).await?;
        self.is_batch_waiting = false;
        // Both deadlines are computed from separate clock readings, and may differ by their jitter.
        let tick_time = Instant::now() + MAX_BATCH_PERIOD / 4;
        let Some(delay) = tick_time.checked_duration_since(self.next_tick_at) else {
            return Ok(None);
        };
        if delay > MAX_TICK_DELAY {
            tracing::warn!(?delay, "the event loop was blocked");
        }
        self.next_batch_at = self.next_batch_at.min(Instant::now());
        // A step of the wall clock may lengthen an interval but not shorten one, since leases count ticks.
        let earliest_time = self.next_tick_at + self.tick_interval - MAX_CLOCK_JITTER;
        let min_delay = earliest_time.saturating_duration_since(Instant::now());
        self.next_tick_at =
            self.phase.find_next_time(self.tick_interval, min_delay.max(MAX_BATCH_PERIOD / 2));
        self.tick_count += 1;
        Ok(Some(self.tick_count))
    }

    /// Returns whether a batch may start now: once per `period`, or always if that is `None`.
    /// After a refusal, [`Self::wait_for_deadline`] returns when the next period begins.
    pub fn try_start_batch(&mut self, period: Option<Duration>) -> bool {
        self.is_batch_waiting = period.is_some() && Instant::now() < self.next_batch_at;
        if !self.is_batch_waiting {
            let period = period.unwrap_or(MAX_BATCH_PERIOD);
            self.next_batch_at = self.phase.find_next_time(period, period / 8);
        }
        !self.is_batch_waiting
    }
}

/// Returns the time from `now` to the first multiple of `period` that is more than `min_delay` away.
pub fn compute_delay(now: Duration, period: Duration, min_delay: Duration) -> Duration {
    let phase = Duration::from_nanos_u128((now + min_delay).as_nanos() % period.as_nanos());
    min_delay + period - phase
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn computes_delay_to_next_multiple() {
        let compute_micros = |now| {
            let [now, period, min_delay] = [now, 2000, 250].map(Duration::from_micros);
            compute_delay(now, period, min_delay).as_micros()
        };
        assert_eq!([6000, 6300, 7749, 7750].map(compute_micros), [2000, 1700, 251, 2250]);
    }
}
