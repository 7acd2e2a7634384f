//! The archiver's time: the median clock of the map's members. It dates bases, changes of names and
//! expiry, so a minority of wrong clocks affects none of them. Commits have times of their own.

use std::time::Duration;

use anyhow::Context;
use celldb_protocol::CellMap;
use celldb_protocol::clock::{ClockReport, ClockTrust, MAX_CLOCK_ERROR};
use celldb_transport::Network;
use jiff::Timestamp;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::NodeClock;
use super::peer_client::{PeerClient, PeerReply, compute_majority};

pub(super) struct CellClock {
    client: PeerClient,
    pub node_clock: NodeClock,
    /// When the last request began, and its result. The callers that wait meanwhile share the next.
    last_request: Mutex<Option<(Instant, Option<ClockReading>)>>,
}

/// The cell's time at one instant of the local monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockReading {
    time: Timestamp,
    instant: Instant,
}

impl CellClock {
    pub fn new(network: &Network, node_clock: NodeClock) -> Self {
        Self { client: PeerClient::new(network), node_clock, last_request: Mutex::default() }
    }

    /// Returns a reading that has begun after the call.
    pub async fn read_time(&self, map: &CellMap) -> anyhow::Result<ClockReading> {
        let call_time = Instant::now();
        let mut last_request = self.last_request.lock().await;
        let (_, reading) = match *last_request {
            Some(request @ (start_time, _)) if start_time > call_time => request,
            _ => *last_request.insert((Instant::now(), self.request_time(map).await)),
        };
        reading.context("no majority of the log nodes agrees on the time")
    }

    async fn request_time(&self, map: &CellMap) -> Option<ClockReading> {
        let is_sufficient = |replies: &[_]| is_median_certain(replies, compute_majority(map));
        let replies = self.client.collect_replies(map, is_sufficient).await?;
        let (local_clock, instant) = (self.node_clock.read_report(), Instant::now());
        let time = select_time(&replies, local_clock.unix_time, instant);
        let trusts = Vec::from_iter(replies.iter().map(|reply| reply.status.clock.trust));
        let store_time = self.node_clock.find_conflicting_store_time();
        let time = time.min(find_max_time(&trusts, local_clock, store_time).unwrap_or(time));
        Some(ClockReading { time: Timestamp::UNIX_EPOCH.checked_add(time).ok()?, instant })
    }
}

impl ClockReading {
    /// Returns the time at `instant`, rounded up to the milliseconds that keys hold.
    pub fn convert_instant(&self, instant: Instant) -> Timestamp {
        let time = self.time + (instant - self.instant) - (self.instant - instant);
        Timestamp::from_millisecond(time.as_millisecond() + 1).expect("the clock is in range")
    }

    pub fn get_current_time(&self) -> Timestamp {
        self.convert_instant(Instant::now())
    }
}

/// Returns a bound for the median of clocks with `trusts`, because no time up to an archived future time
/// can be restored. `store_time` is the store's time, if it contradicts `local_clock`.
fn find_max_time(
    trusts: &[ClockTrust],
    local_clock: ClockReport,
    store_time: Option<Duration>,
) -> Option<Duration> {
    let count_clocks = |trust| trusts.iter().filter(|&&other| other == trust).count();
    if count_clocks(ClockTrust::Confirmed) > trusts.len() / 2 {
        return None;
    }
    // After a correction, each peer reports the earlier offset until its own next comparison.
    let is_corrected =
        local_clock.trust == ClockTrust::Confirmed && count_clocks(ClockTrust::Doubtful) > 0;
    store_time.or(is_corrected.then_some(local_clock.unix_time + MAX_CLOCK_ERROR))
}

/// Returns whether the replies that are still missing could hardly change the median. The first ones
/// come from the node's own zone, whose clocks may share a wrong time server.
fn is_median_certain(replies: &[PeerReply], majority: usize) -> bool {
    let [lower_times, upper_times] = list_time_bounds(replies, Instant::now());
    replies
        .len()
        .checked_sub(majority)
        .is_some_and(|surplus| lower_times[majority - 1] <= upper_times[surplus] + MAX_CLOCK_ERROR)
}

/// Returns `local_time` if it is within the bounds of the median at `now`, and otherwise the upper
/// one, so that no base gets too early a time.
fn select_time(replies: &[PeerReply], local_time: Duration, now: Instant) -> Duration {
    let [lower, upper] = list_time_bounds(replies, now).map(|times| times[times.len() / 2]);
    if (lower..=upper).contains(&local_time) { local_time } else { upper }
}

/// Returns the lower and the upper bounds of the nodes' clocks at `now`, each sorted.
fn list_time_bounds(replies: &[PeerReply], now: Instant) -> [Vec<Duration>; 2] {
    let list_times = |get_instant: fn(&PeerReply) -> Instant| {
        let times =
            replies.iter().map(|reply| reply.status.clock.unix_time + (now - get_instant(reply)));
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        times
    };
    [list_times(|reply| reply.receive_time), list_times(|reply| reply.send_time)]
}

#[cfg(test)]
mod tests {
    use celldb_protocol::archive::ArchiverStatus;

    use super::*;

    fn build_status(unix_time: Duration) -> ArchiverStatus {
        let clock = ClockReport { unix_time, trust: ClockTrust::Confirmed };
        ArchiverStatus { clock, store_id: None }
    }

    #[test]
    fn outvotes_wrong_zone_that_replies_first() {
        let (now, seconds) = (Instant::now(), Duration::from_secs);
        for wrong_time in [5, 9000] {
            let replies = Vec::from_iter((0..9).map(|index| {
                let unix_time = seconds(if index < 3 { wrong_time } else { 1000 });
                let status = build_status(unix_time);
                PeerReply { status, send_time: now, receive_time: now }
            }));
            let count = (0..=9).find(|&count| is_median_certain(&replies[..count], 5));
            assert_eq!(count, Some(8));
            assert_eq!(select_time(&replies[..8], seconds(wrong_time), now), seconds(1000));
        }
    }

    #[test]
    fn outvotes_wrong_clocks_including_the_local_one() {
        let (send_time, seconds) = (Instant::now(), Duration::from_secs);
        let receive_time = send_time + seconds(2);
        let replies = [5, 1000, 1000, 1000, 9000].map(|time| PeerReply {
            status: build_status(seconds(time)),
            send_time,
            receive_time,
        });
        for (local_time, expected_time) in [(1001, 1001), (5, 1002), (9000, 1002)] {
            let time = select_time(&replies, seconds(local_time), receive_time);
            assert_eq!(time, seconds(expected_time));
        }
    }

    #[test]
    fn bounds_doubtful_majority_by_confirmed_local_clock() {
        use ClockTrust::{Confirmed, Doubtful};
        let clock = ClockReport { unix_time: Duration::from_secs(100), trust: Confirmed };
        let max_time = find_max_time(&[Confirmed, Doubtful, Doubtful], clock, None);
        assert_eq!(max_time, Some(Duration::from_secs(101)));
        assert_eq!(find_max_time(&[Confirmed, Confirmed, Doubtful], clock, None), None);
    }
}
