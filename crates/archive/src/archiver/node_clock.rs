//! The wall clock of one log node, checked against its uptime and against the store's clock.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use celldb_event_loop::{read_unix_time, read_uptime};
use celldb_protocol::NodeId;
use celldb_protocol::clock::{ClockReport, ClockTrust, MAX_CLOCK_ERROR};
use tracing::{info, warn};

use crate::format::History;
use crate::store::StoreResult;

/// A slower write dates the store's clock too vaguely to confirm another.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(2);

/// Shared by a log node's event loop, which reports it to the owners, and its archiver.
#[derive(Clone)]
pub struct NodeClock(Arc<Mutex<ClockState>>);

/// An offset is the difference between a clock and the uptime. Only a step changes that of the node's
/// own clock, because a time daemon slews both alike.
struct ClockState {
    /// The offset that `trust` refers to. `None` if no store could confirm a step.
    accepted_offset: Option<Duration>,
    trust: ClockTrust,
    /// The highest offset that the store's clock may have had, if it contradicted the last comparison.
    max_store_offset: Option<Duration>,
}

impl NodeClock {
    pub(super) fn new(has_archive: bool) -> Self {
        let (accepted_offset, trust) = (has_archive.then(read_offset), ClockTrust::Unconfirmed);
        Self(Arc::new(ClockState { accepted_offset, trust, max_store_offset: None }.into()))
    }

    /// After a step, the time continues from before it until the store confirms the new one.
    pub fn read_report(&self) -> ClockReport {
        self.lock_state().build_report(read_uptime(), read_unix_time())
    }

    /// Returns the time of the store's clock, if that contradicts the node's.
    pub(super) fn find_conflicting_store_time(&self) -> Option<Duration> {
        self.lock_state().max_store_offset.map(|offset| offset + read_uptime())
    }

    /// Compares the clock with that of the store of `history`, unless it is confirmed.
    pub(super) async fn compare_with_store(
        &self,
        history: &History,
        node: NodeId,
        tolerance: Duration,
    ) -> StoreResult {
        if self.read_report().trust == ClockTrust::Confirmed {
            self.lock_state().max_store_offset = None;
            return Ok(());
        }
        let start_uptime = read_uptime();
        history.write_clock_probe(node).await?;
        let uptimes = start_uptime..=read_uptime();
        let store_time = history.take_clock_probe(node).await?.as_duration().unsigned_abs();
        self.lock_state().record_probe(read_offset(), store_time, uptimes, tolerance);
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, ClockState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn read_offset() -> Duration {
    read_unix_time().saturating_sub(read_uptime())
}

impl ClockState {
    fn build_report(&self, uptime: Duration, unix_time: Duration) -> ClockReport {
        match self.accepted_offset.map(|offset| uptime + offset) {
            Some(expected_time) if expected_time.abs_diff(unix_time) > MAX_CLOCK_ERROR => {
                ClockReport { unix_time: expected_time, trust: ClockTrust::Doubtful }
            }
            _ => ClockReport { unix_time, trust: self.trust },
        }
    }

    /// The store's clock has shown `store_time` within `uptimes`, and the node's now has `offset`.
    fn record_probe(
        &mut self,
        offset: Duration,
        store_time: Duration,
        uptimes: RangeInclusive<Duration>,
        tolerance: Duration,
    ) {
        let (start_uptime, end_uptime) = uptimes.into_inner();
        // S3 reports whole seconds, and does not specify the direction of the rounding.
        let resolution = Duration::from_secs((store_time.subsec_nanos() == 0).into());
        let min_offset = store_time.saturating_sub(end_uptime + resolution);
        let max_offset = (store_time + resolution).saturating_sub(start_uptime);
        let difference = offset.clamp(min_offset, max_offset).abs_diff(offset);
        if difference > tolerance {
            if self.max_store_offset.replace(max_offset).is_none() {
                warn!(?difference, "the clocks of this node and of the archive's store disagree");
            }
            // A confirmed offset stays valid, in case the clock steps back to it.
            if self.trust == ClockTrust::Unconfirmed {
                self.trust = ClockTrust::Doubtful;
            }
        } else if end_uptime - start_uptime <= MAX_PROBE_DURATION {
            info!("the archive's store has confirmed the clock of this node");
            let (accepted_offset, trust) = (Some(offset), ClockTrust::Confirmed);
            *self = Self { accepted_offset, trust, max_store_offset: None };
        }
    }
}

#[cfg(test)]
mod tests {
    use ClockTrust::{Confirmed, Doubtful, Unconfirmed};

    use super::*;

    #[test]
    fn doubts_clock_from_step_or_contradiction_until_return_or_confirmation() {
        let seconds = Duration::from_secs;
        let accepted_offset = Some(seconds(700));
        let mut state = ClockState { accepted_offset, trust: Unconfirmed, max_store_offset: None };
        // A probe has the store's time and its own duration.
        for (node_time, probe, expected_time, trust) in [
            (700, None, 700, Unconfirmed),
            (700, Some((710, 30)), 700, Unconfirmed),
            (700, Some((100, 0)), 700, Doubtful),
            (100, None, 700, Doubtful),
            (100, Some((100, 0)), 100, Confirmed),
            (102, None, 100, Doubtful),
            (130, Some((100, 0)), 100, Doubtful),
            (100, None, 100, Confirmed),
            (130, Some((130, 0)), 130, Confirmed),
        ] {
            if let Some((store_time, duration)) = probe {
                let uptimes = Duration::ZERO..=seconds(duration);
                state.record_probe(seconds(node_time), seconds(store_time), uptimes, seconds(1));
            }
            assert_eq!(
                state.build_report(Duration::ZERO, seconds(node_time)),
                ClockReport { unix_time: seconds(expected_time), trust },
                "node_time={node_time}, probe={probe:?}"
            );
        }
    }
}
