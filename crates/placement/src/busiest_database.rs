//! The part of the capacity check that no number of nodes satisfies: a database has one owner.

use crate::capacity::USABLE_SHARE;

/// What a cold request of the payment workload costs the event loop of an owner that serves one busy
/// database, whose batches are large. docs/capacity.md gives the method.
const OWNER_CPU_MICROSECONDS: f64 = 150.0;
/// The planned rate of one database, in requests per second, up to which its owner has room for the
/// backlog of a takeover. The data counts as cold, because a successor's cache is empty.
pub const MAX_DATABASE_RATE: f64 = USABLE_SHARE * 1e6 / OWNER_CPU_MICROSECONDS;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "the busiest database would get {0:.0} requests per second, but its one owner is planned for \
     {MAX_DATABASE_RATE:.0}, whatever the pool; divide that database"
)]
pub struct DatabaseTooBusy(f64);

/// Checks `busiest_rate`, which cannot be below the `mean_rate` of the databases.
pub fn check_busiest_rate(busiest_rate: f64, mean_rate: f64) -> Result<(), DatabaseTooBusy> {
    let rate = busiest_rate.max(mean_rate);
    if rate > MAX_DATABASE_RATE { Err(DatabaseTooBusy(rate)) } else { Ok(()) }
}

/// Returns the highest rate among `database_count` databases whose rates follow Zipf's law with
/// exponent 1.
pub fn estimate_busiest_rate(database_count: usize, mean_rate: f64) -> f64 {
    const EULER_GAMMA: f64 = 0.577_215_664_901_532_9;
    let count = database_count.max(1) as f64;
    // This expansion of the harmonic number is within 0.3% for every count.
    let harmonic_number = count.ln() + EULER_GAMMA + 0.5 / count - 1.0 / (12.0 * count * count);
    (count / harmonic_number).min(count) * mean_rate
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimates_share_of_first_rank() {
        for database_count in [1, 2, 10, 4000] {
            let weight_sum: f64 = (1..=database_count).map(|rank| 1.0 / rank as f64).sum();
            let expected = database_count as f64 * 10.0 / weight_sum;
            let ratio = estimate_busiest_rate(database_count, 10.0) / expected;
            assert!((0.997..1.003).contains(&ratio), "{database_count}: {ratio}");
        }
    }
}
