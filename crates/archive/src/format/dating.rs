//! Decides which record times the archive accepts, and records the times that are doubtful.
//!
//! A doubtful range begins after the last confirmed time and ends at the next one. Every commit in
//! between belongs to it, so a restore of an earlier time has none of them, and one of a later time all.

use std::time::Duration;

use celldb_protocol::clock::{ClockTrust, MAX_CLOCK_ERROR};
use celldb_protocol::{Record, RecordKind};
use jiff::Timestamp;

use super::batch::BatchKind;
use super::state::GroupState;

/// The times of the round that reads a record, by the archiver's clock.
#[derive(Clone, Copy)]
pub(crate) struct RoundTimes {
    /// The round knows every change of the cell map before this time.
    pub start_time: Timestamp,
    /// Its records were committed before this time.
    pub end_time: Timestamp,
    /// How much earlier than a requested time a restored state may be.
    pub tolerance: Duration,
}

/// Returns when `record` was appended by its replicas' clocks, unless that is unknown or doubtful.
pub(crate) fn find_record_time(record: &Record) -> Option<Timestamp> {
    Timestamp::from_microsecond(record.time?.find_clock_micros()?.try_into().ok()?).ok()
}

impl GroupState {
    /// Advances `time` to `record`, the next one of the log. Returns the kind of its batch, and the
    /// time from which on a restore includes it.
    pub fn date_record(&mut self, record: &Record, round: RoundTimes) -> (BatchKind, Timestamp) {
        let trust = match record.time {
            _ if record.kind == RecordKind::Marker => return (BatchKind::Timed, self.time),
            None => return (BatchKind::Untimed, round.end_time.max(self.time)),
            Some(time) => time.trust,
        };
        let is_plausible = |time: Timestamp| {
            self.find_doubt_start().is_none()
                && (self.time - MAX_CLOCK_ERROR..=round.end_time + MAX_CLOCK_ERROR).contains(&time)
        };
        let Some(time) = find_record_time(record)
            .filter(|&time| trust == ClockTrust::Confirmed || is_plausible(time))
        else {
            self.start_doubt(round.tolerance);
            return (BatchKind::Untimed, self.get_min_event_time());
        };
        if trust == ClockTrust::Confirmed {
            self.confirm_time(time, round.tolerance);
        } else {
            self.unconfirmed_since.get_or_insert(self.time);
        }
        self.time = self.time.max(time.min(round.start_time));
        (BatchKind::Timed, time.max(self.time))
    }

    /// Returns the first doubtful time, if no confirmed one has followed it yet.
    pub fn find_doubt_start(&self) -> Option<Timestamp> {
        let times = self.doubtful_times.last()?;
        (*times.end() == Timestamp::MAX).then_some(*times.start())
    }

    /// Returns the earliest time that the archive may record for something that happens now.
    pub fn get_min_event_time(&self) -> Timestamp {
        self.find_doubt_start().map_or(self.time, |time| time.max(self.time))
    }

    fn start_doubt(&mut self, tolerance: Duration) {
        if self.find_doubt_start().is_none() {
            // Unconfirmed clocks may have been wrong from their start.
            let start_time = self.unconfirmed_since.take().unwrap_or(self.time + tolerance);
            self.doubtful_times.push(start_time..=Timestamp::MAX);
        }
    }

    fn confirm_time(&mut self, time: Timestamp, tolerance: Duration) {
        let mut start_time = self.find_doubt_start();
        self.doubtful_times.pop_if(|_| start_time.is_some());
        let (unconfirmed_since, end_time) = (self.unconfirmed_since.take(), time.max(self.time));
        // The clocks are about to repeat times that the archive has used.
        if time < self.time - MAX_CLOCK_ERROR {
            let start_times = [start_time, unconfirmed_since, Some(time - tolerance)];
            (start_time, self.time) = (start_times.into_iter().flatten().min(), time);
        }
        let times = start_time.map(|start_time| start_time..=end_time);
        self.doubtful_times.extend(times.filter(|times| !times.is_empty()));
    }
}

#[cfg(test)]
mod tests {
    use ClockTrust::{Confirmed, Doubtful, Unconfirmed};
    use celldb_protocol::clock::{ClockReport, RecordTime};
    use celldb_protocol::{GroupId, Lsn};

    use super::*;

    /// Returns the archive's time and its doubtful ranges after a round at 1,000 s, whose records
    /// were appended at the seconds in `clocks`.
    fn date_records(clocks: &[(u64, ClockTrust)]) -> (i64, Vec<[i64; 2]>) {
        let (now, tolerance) = (Timestamp::from_second(1000).unwrap(), Duration::from_secs(8));
        let (mut state, mut previous_micros) = (GroupState::default(), 0);
        for &(seconds, trust) in clocks {
            let clock = ClockReport { unix_time: Duration::from_secs(seconds), trust };
            let time = RecordTime::new(previous_micros, clock);
            assert!(time.unix_micros >= previous_micros);
            previous_micros = time.unix_micros;
            let record = Record::with_time(
                GroupId(1),
                Lsn(1),
                RecordKind::TimeMarker,
                Some(time),
                "".into(),
            );
            state.date_record(&record, RoundTimes { start_time: now, end_time: now, tolerance });
        }
        let ranges = state.doubtful_times.iter();
        let ranges = ranges.map(|times| [times.start(), times.end()].map(|time| time.as_second()));
        (state.time.as_second(), ranges.collect())
    }

    #[test]
    fn accepts_stop_and_doubt_within_tolerance() {
        let stop = [(100, Confirmed), (500, Unconfirmed), (501, Confirmed)];
        assert_eq!(date_records(&stop), (501, vec![]));
        let short_step = [(100, Confirmed), (131, Doubtful), (105, Confirmed)];
        assert_eq!(date_records(&short_step), (105, vec![]));
    }

    #[test]
    fn doubts_times_until_confirmation() {
        for wrong_clock in [(130, Doubtful), (9000, Unconfirmed), (50, Unconfirmed)] {
            let clocks = [(100, Confirmed), wrong_clock, (150, Unconfirmed), (200, Confirmed)];
            let open_range = [108, Timestamp::MAX.as_second()];
            assert_eq!(date_records(&clocks[..3]), (100, vec![open_range]), "{wrong_clock:?}");
            assert_eq!(date_records(&clocks), (200, vec![[108, 200]]), "{wrong_clock:?}");
        }
    }

    #[test]
    fn withdraws_unconfirmed_times_that_turn_out_wrong() {
        let step = [(100, Confirmed), (150, Unconfirmed), (121, Doubtful), (200, Confirmed)];
        assert_eq!(date_records(&step), (200, vec![[100, 200]]));
        let restart = [(100, Confirmed), (700, Unconfirmed), (200, Confirmed)];
        assert_eq!(date_records(&restart), (200, vec![[100, 700]]));
    }

    #[test]
    fn doubts_times_that_store_has_confirmed_twice() {
        assert_eq!(date_records(&[(700, Confirmed), (200, Confirmed)]), (200, vec![[192, 700]]));
    }
}
