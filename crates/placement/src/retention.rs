//! The retention policy: how much log a cell provisions, and what it does as that space fills.
//!
//! A log cannot be truncated while a zone lacks its pages, so it grows through an outage and through
//! the replacement of a disk. See `journal/retention.md`.
//!
//! | Share of the log's capacity | Reaction |
//! |---|---|
//! | 1/8 | Only that much of the newest records is kept for the archiver. |
//! | 1/4 | The other zones make second copies of the pages, if those fit. |
//! | 5/16 | Without a zone and without second copies, bulk loads stop, and no database writes much faster than the plan. |
//! | 3/4 | The plan is used up. The heaviest writers are slowed. |
//! | All | Writes are refused. |

use std::collections::VecDeque;
use std::time::Duration;

use celldb_protocol::LogSpace;

/// The share of the log's capacity that the planned outage fills.
const PLANNED_SHARE: f64 = 0.75;
/// Bulk loads may fill the share that the plan leaves, and what they write until second copies begin.
const LOAD_SHARE: f64 = 5.0 / 16.0;
/// Beyond that, one database may load a 40th of the capacity per day.
const HOURLY_LOAD_DIVISOR: u64 = 1024;
/// And it may write this multiple of a log node's planned rate, which its groups do not share evenly.
const OUTAGE_RATE_FACTOR: f64 = 2.0;
/// The rate at which a log node with an empty disk copies its pages.
const PAGE_COPY_BYTES_PER_SECOND: f64 = (50 << 20) as f64;
/// Past the plan, one database may write at the rate that would fill the log in this time.
const THROTTLE_HORIZON: Duration = Duration::from_hours(6);
/// About eight payments a second. A database below this rate is never slowed.
pub const MIN_WRITE_BYTES_PER_SECOND: u64 = 16 << 10;
/// Spans three checkpoint intervals, over which a log that is truncated does not grow.
const FORECAST_SECONDS: usize = 60;
const MIN_FORECAST_SECONDS: usize = 5;

/// What one log node receives and stores at the planned peak.
#[derive(Clone, Copy, Debug)]
pub struct LogNodeLoad {
    pub log_bytes_per_second: f64,
    pub page_bytes: f64,
}

impl LogNodeLoad {
    /// Returns the log limit for `outage_hours` without a zone that then returns with empty disks.
    pub fn compute_log_limit_bytes(self, outage_hours: f64) -> u64 {
        let seconds = outage_hours * 3600.0 + self.page_bytes / PAGE_COPY_BYTES_PER_SECOND;
        (self.log_bytes_per_second * seconds / PLANNED_SHARE).ceil() as u64
    }
}

/// Returns how much log is kept for the archiver alone. That is well below a long log, so an archive
/// outage has no other effect.
pub fn compute_archive_limit_bytes(space: LogSpace, is_space_scarce: bool) -> u64 {
    let free_bytes = if is_space_scarce { space.free_bytes } else { u64::MAX };
    space.get_capacity_bytes().min(free_bytes) / 8
}

/// Returns whether second copies are due. The rest of the capacity lasts while they are made.
pub fn is_log_long(space: LogSpace) -> bool {
    space.log_bytes >= space.get_capacity_bytes() / 4
}

/// Returns whether a node should store `copy_bytes` of second copies to have its log truncated.
///
/// They must either take no space that is planned for the log, or be smaller than the log that they
/// free. They get at most half of the space, because the loss of one more node requires copies too.
pub fn can_afford_second_copies(space: LogSpace, copy_bytes: u64) -> bool {
    let surplus_bytes = space.free_bytes - space.get_remaining_bytes();
    copy_bytes <= surplus_bytes / 2 || copy_bytes <= space.log_bytes.min(space.free_bytes / 2)
}

/// Returns the bytes per second that each database may write, or `None` within the plan.
///
/// The limit is the same for all databases and falls with the space, so it reaches the heaviest
/// writer first, and owners need no coordination.
pub fn find_write_rate_limit(space: LogSpace) -> Option<u64> {
    let rate = space.get_remaining_bytes() / THROTTLE_HORIZON.as_secs();
    (space.log_bytes as f64 > PLANNED_SHARE * space.get_capacity_bytes() as f64)
        .then_some(rate.max(MIN_WRITE_BYTES_PER_SECOND))
}

/// Returns the capacity of a log that cannot be truncated, or `None` while loads leave the space of
/// the planned outage.
pub fn find_scarce_capacity(space: LogSpace) -> Option<u64> {
    let capacity_bytes = space.get_capacity_bytes();
    (space.log_bytes as f64 > LOAD_SHARE * capacity_bytes as f64).then_some(capacity_bytes)
}

/// What each database may write into a log whose remaining space is planned for an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutageLimits {
    pub load_bytes_per_hour: u64,
    /// For commits of any size.
    pub bytes_per_second: u64,
    /// What a database may write before that rate applies, so that no ordinary peak reaches it.
    pub burst_bytes: u64,
}

impl OutageLimits {
    /// `outage_hours` must be positive.
    pub fn new(capacity_bytes: u64, outage_hours: f64) -> Self {
        let bytes_per_hour =
            (OUTAGE_RATE_FACTOR * PLANNED_SHARE * capacity_bytes as f64 / outage_hours) as u64;
        Self {
            load_bytes_per_hour: capacity_bytes / HOURLY_LOAD_DIVISOR,
            bytes_per_second: MIN_WRITE_BYTES_PER_SECOND.max(bytes_per_hour / 3600),
            burst_bytes: bytes_per_hour,
        }
    }
}

pub fn is_out_of_space(space: LogSpace) -> bool {
    space.get_remaining_bytes() == 0
}

/// Extrapolates the last minute's use of space.
#[derive(Debug, Default)]
pub struct SpaceForecast {
    remaining_bytes: VecDeque<u64>,
}

impl SpaceForecast {
    /// Call it once per second.
    pub fn record_sample(&mut self, space: LogSpace) {
        if self.remaining_bytes.len() > FORECAST_SECONDS {
            self.remaining_bytes.pop_front();
        }
        self.remaining_bytes.push_back(space.get_remaining_bytes());
    }

    /// Returns the seconds until the node is out of space, or `None` if its space is not shrinking.
    pub fn estimate_remaining_seconds(&self) -> Option<u64> {
        let (oldest, newest) = (*self.remaining_bytes.front()?, *self.remaining_bytes.back()?);
        let seconds = self.remaining_bytes.len() - 1;
        if newest == 0 {
            return Some(0);
        }
        (seconds >= MIN_FORECAST_SECONDS && newest < oldest)
            .then(|| newest.saturating_mul(seconds as u64) / (oldest - newest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn build_space(log_gb: u64, free_gb: u64) -> LogSpace {
        LogSpace { log_bytes: log_gb * GB, limit_bytes: 500 * GB, free_bytes: free_gb * GB }
    }

    #[test]
    fn planned_limit_slows_no_writer_during_outage_and_page_copy() {
        let load = LogNodeLoad { log_bytes_per_second: 3.2e6, page_bytes: 1.54e12 };
        let limit_bytes = load.compute_log_limit_bytes(24.0);
        let find_limit = |hours: u64| {
            let log_bytes = 3_200_000 * 3600 * hours;
            find_write_rate_limit(LogSpace { log_bytes, limit_bytes, free_bytes: u64::MAX })
        };
        // The copy takes 8.2 hours.
        assert_eq!(find_limit(32), None);
        assert!(find_limit(33).is_some());
    }

    #[test]
    fn write_rate_limit_falls_with_space_of_log_or_disk() {
        let find_limit = |log_gb, free_gb| find_write_rate_limit(build_space(log_gb, free_gb));
        assert_eq!(find_limit(375, 1000), None);
        assert_eq!(find_limit(392, 1000), Some(5_000_000));
        assert_eq!(find_limit(200, 54), Some(2_500_000));
        assert_eq!(find_limit(501, 1000), Some(MIN_WRITE_BYTES_PER_SECOND));
    }

    #[test]
    fn outage_limits_one_database_to_twice_the_planned_rate() {
        let load = LogNodeLoad { log_bytes_per_second: 3.2e6, page_bytes: 0.0 };
        let limits = OutageLimits::new(load.compute_log_limit_bytes(24.0), 24.0);
        assert_eq!((limits.bytes_per_second, limits.burst_bytes), (6_400_000, 6_400_000 * 3600));
        assert_eq!(OutageLimits::new(1 << 20, 24.0).bytes_per_second, MIN_WRITE_BYTES_PER_SECOND);
    }

    #[test]
    fn second_copies_never_shorten_planned_outage() {
        let can_afford =
            |free_gb, copy_gb| can_afford_second_copies(build_space(125, free_gb), copy_gb * GB);
        assert!(!can_afford(1600, 1540));
        assert!(can_afford(3500, 1540));
        assert!(can_afford(375, 100));
        assert!(!can_afford(150, 100));
    }

    #[test]
    fn forecast_follows_recent_growth() {
        let mut forecast = SpaceForecast::default();
        let mut estimate_after = |log_sizes: &[u64]| {
            log_sizes.iter().for_each(|size| forecast.record_sample(build_space(*size, 1000)));
            forecast.estimate_remaining_seconds()
        };
        assert_eq!(estimate_after(&[0, 2]), None);
        assert_eq!(estimate_after(&[4, 6, 8, 10]), Some(245));
        assert_eq!(estimate_after(&[10; 60]), None);
        assert_eq!(estimate_after(&[500; 100]), Some(0));
        assert_eq!(estimate_after(&[1]), None);
    }
}
