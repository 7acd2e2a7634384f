//! The time of the cell: the median of its log nodes' clocks. Every time in the archive derives from
//! it, so one wrong clock neither misdates a commit nor expires a backup.

use std::time::{Duration, SystemTime};

use anyhow::Context;
use celldb_protocol::CellMap;
use celldb_transport::Network;
use jiff::Timestamp;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::peer_client::{PeerClient, PeerReply, compute_majority};

pub(super) struct CellClock {
    client: PeerClient,
    /// When the last request began, and its result. The callers that wait meanwhile share the next.
    last_request: Mutex<Option<(Instant, Option<ClockReading>)>>,
}

/// The cell's time at one instant of the local monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockReading {
    time: Timestamp,
    instant: Instant,
}

/// Returns the time of this node's own clock.
pub(super) fn read_local_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl CellClock {
    pub fn new(network: &Network) -> Self {
        Self { client: PeerClient::new(network), last_request: Mutex::default() }
    }

    /// Returns a reading that has begun after the call.
    pub async fn read_time(&self, map: &CellMap) -> anyhow::Result<ClockReading> {
        let call_time = Instant::now();
        let mut last_request = self.last_request.lock().await;
        let (_, reading) = match *last_request {
            Some(request @ (start_time, _)) if start_time > call_time => request,
            _ => *last_request.insert((Instant::now(), self.request_time(map).await)),
        };
        reading.context("too few log nodes report their time")
    }

    async fn request_time(&self, map: &CellMap) -> Option<ClockReading> {
        let replies = self.client.collect_replies(compute_majority(map), |_| true).await?;
        let (local_time, instant) = (read_local_clock(), Instant::now());
        let time = Timestamp::UNIX_EPOCH.checked_add(select_time(&replies, local_time, instant));
        Some(ClockReading { time: time.ok()?, instant })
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

/// The delays of `replies` bound the median at `now`. Returns `local_time` if it is within those
/// bounds, and otherwise the upper one, so that no commit gets too early a time.
fn select_time(replies: &[PeerReply], local_time: Duration, now: Instant) -> Duration {
    let find_median = |get_instant: fn(&PeerReply) -> Instant| {
        let times = replies.iter().map(|reply| reply.status.unix_time + (now - get_instant(reply)));
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        times[times.len() / 2]
    };
    let bounds = find_median(|reply| reply.receive_time)..=find_median(|reply| reply.send_time);
    if bounds.contains(&local_time) { local_time } else { *bounds.end() }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::archive::ArchiverStatus;

    use super::*;

    #[test]
    fn outvotes_wrong_clocks_including_the_local_one() {
        let (send_time, seconds) = (Instant::now(), Duration::from_secs);
        let receive_time = send_time + seconds(2);
        let replies = [5, 1000, 1000, 1000, 9000].map(|time| PeerReply {
            status: ArchiverStatus { unix_time: seconds(time), store_id: None },
            send_time,
            receive_time,
        });
        for (local_time, expected_time) in [(1001, 1001), (5, 1002), (9000, 1002)] {
            let time = select_time(&replies, seconds(local_time), receive_time);
            assert_eq!(time, seconds(expected_time));
        }
    }
}
