//! The rate of backfill. It grows until foreground operations slow down, here or on a source, but
//! never falls below a multiple of the rate at which the missed records were written.

use celldb_protocol::Record;

use super::congestion::WINDOW_TICKS;
use crate::time::{TICKS_PER_SECOND, Tick};

/// The unit of cost is one disk operation: a record, or this many bytes.
const BYTES_PER_OPERATION: f64 = (32 << 10) as f64;
const MIN_OPERATIONS_PER_SECOND: f64 = 1000.0;
const MAX_OPERATIONS_PER_SECOND: f64 = 100_000.0;
/// At an unchanged load, the records of an outage arrive in a third of its length at most.
const MIN_WRITE_RATE_FACTOR: f64 = 3.0;
/// The weight of one window in the average rate of writes.
const WRITE_RATE_WEIGHT: f64 = 0.2;
const INCREASE_FACTOR: f64 = 1.25;
const DECREASE_FACTOR: f64 = 0.5;
/// Unused budget is kept for this long.
const BURST_SECONDS: f64 = 0.1;

#[derive(Debug)]
pub struct BackfillPacer {
    operations_per_second: f64,
    /// Negative after a reply that cost more than was left.
    budget: f64,
    write_operations_per_second: f64,
    window: Window,
}

#[derive(Debug, Default)]
struct Window {
    write_operation_count: f64,
    was_exhausted: bool,
    was_congested: bool,
}

impl Default for BackfillPacer {
    fn default() -> Self {
        Self {
            operations_per_second: MIN_OPERATIONS_PER_SECOND,
            budget: 0.0,
            write_operations_per_second: 0.0,
            window: Window::default(),
        }
    }
}

impl BackfillPacer {
    /// Takes note of `records` that an owner has sent.
    pub fn record_writes(&mut self, records: &[Record]) {
        self.window.write_operation_count += count_operations(records);
    }

    pub fn record_backfill(&mut self, records: &[Record]) {
        self.budget -= count_operations(records);
        self.window.was_exhausted |= !self.has_budget();
    }

    pub fn record_congestion(&mut self) {
        self.window.was_congested = true;
    }

    pub fn has_budget(&self) -> bool {
        self.budget > 0.0
    }

    pub fn tick(&mut self, now: Tick) {
        if now.is_multiple_of(WINDOW_TICKS) {
            self.adjust_rate();
        }
        let rate = self.operations_per_second;
        self.budget = (self.budget + rate / TICKS_PER_SECOND as f64).min(rate * BURST_SECONDS);
    }

    fn adjust_rate(&mut self) {
        let window = std::mem::take(&mut self.window);
        let write_rate = window.write_operation_count * (TICKS_PER_SECOND / WINDOW_TICKS) as f64;
        self.write_operations_per_second +=
            (write_rate - self.write_operations_per_second) * WRITE_RATE_WEIGHT;
        let factor = match window {
            Window { was_congested: true, .. } => DECREASE_FACTOR,
            Window { was_exhausted: true, .. } => INCREASE_FACTOR,
            Window { .. } => 1.0 / INCREASE_FACTOR,
        };
        self.operations_per_second = (self.operations_per_second * factor)
            .max(self.write_operations_per_second * MIN_WRITE_RATE_FACTOR)
            .clamp(MIN_OPERATIONS_PER_SECOND, MAX_OPERATIONS_PER_SECOND);
    }
}

fn count_operations(records: &[Record]) -> f64 {
    records.iter().map(|record| 1.0 + record.payload.len() as f64 / BYTES_PER_OPERATION).sum()
}

#[cfg(test)]
mod tests {
    use celldb_protocol::{GroupId, Lsn, RecordKind};

    use super::*;

    /// Returns the records that are backfilled in the last of 20 seconds.
    fn measure_rate(
        pacer: &mut BackfillPacer,
        writes_per_tick: usize,
        is_congested: bool,
    ) -> usize {
        let records = [Record::new(GroupId(1), Lsn(1), RecordKind::Final, Default::default())];
        let mut record_count = 0;
        for now in 0..20 * TICKS_PER_SECOND {
            (0..writes_per_tick).for_each(|_| pacer.record_writes(&records));
            if is_congested {
                pacer.record_congestion();
            }
            pacer.tick(now);
            while pacer.has_budget() {
                pacer.record_backfill(&records);
                record_count += usize::from(now >= 19 * TICKS_PER_SECOND);
            }
        }
        record_count
    }

    #[test]
    fn yields_to_foreground_down_to_three_times_write_rate() {
        let mut pacer = BackfillPacer::default();
        assert_eq!(measure_rate(&mut pacer, 20, false), 100_000);
        assert!((5900..=6000).contains(&measure_rate(&mut pacer, 20, true)));
        assert_eq!(measure_rate(&mut pacer, 0, true), 1000);
    }
}
