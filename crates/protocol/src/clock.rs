//! Wall clock times, and how far they can be trusted. Only the archive depends on them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Two clocks agree if they differ by no more than this. A larger change of one clock is a step.
pub const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);

/// From worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ClockTrust {
    /// The clock has stepped, or other clocks contradict it.
    Doubtful,
    /// It has not been compared with the clock of the archive's store yet.
    Unconfirmed,
    /// It has agreed with the store's clock, and has not stepped since.
    Confirmed,
}

/// The time of one log node, or the median of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockReport {
    pub unix_time: Duration,
    pub trust: ClockTrust,
}

/// When a record was appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordTime {
    /// Never decreases along a log.
    pub unix_micros: u64,
    /// How far the replicas' clocks were behind `unix_micros`, after they have stepped back. It lets
    /// the archive date later records if the times before the step were the wrong ones.
    pub clock_lag_micros: u64,
    pub trust: ClockTrust,
}

impl RecordTime {
    /// Returns the time of a record that follows one with `previous_micros`.
    pub fn new(previous_micros: u64, ClockReport { unix_time, trust }: ClockReport) -> Self {
        let clock_micros = unix_time.as_micros() as u64;
        let (unix_micros, clock_lag_micros) = if trust == ClockTrust::Doubtful {
            (previous_micros, 0)
        } else if unix_time + MAX_CLOCK_ERROR < Duration::from_micros(previous_micros) {
            (previous_micros, previous_micros - clock_micros)
        } else {
            (previous_micros.max(clock_micros), 0)
        };
        Self { unix_micros, clock_lag_micros, trust }
    }

    /// Returns the time of the replicas' clocks in microseconds since 1970, unless it is doubtful.
    pub fn find_clock_micros(&self) -> Option<u64> {
        let clock_micros = self.unix_micros.checked_sub(self.clock_lag_micros);
        clock_micros.filter(|_| self.trust != ClockTrust::Doubtful)
    }
}
