//! Decides when to ask the owner for more of a replication stream.
//!
//! A request that waited on the owner would delay each handoff. A consumer that does not read gets no
//! poll, because its connection's task is then still writing.

use std::time::Duration;

use tokio::time::Instant;

/// The delays after a reply without data, and after one that has reached the end of the feed.
const IDLE_DELAY: Duration = Duration::from_millis(100);
const BUSY_DELAY: Duration = Duration::from_millis(10);
/// The owner may have more than a reply of this size.
const FULL_REPLY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct StreamPoller {
    /// Present while the session is streaming.
    next_time: Option<Instant>,
    has_pending_poll: bool,
}

impl StreamPoller {
    /// Follows the last reply to each request.
    pub fn record_reply(&mut self, is_streaming: bool, byte_count: usize) {
        let delay = match byte_count {
            0 => IDLE_DELAY,
            1..FULL_REPLY_BYTES => BUSY_DELAY,
            _ => Duration::ZERO,
        };
        let is_poll_reply = std::mem::take(&mut self.has_pending_poll);
        let kept_time = self.next_time.filter(|_| !is_poll_reply);
        self.next_time = is_streaming.then(|| kept_time.unwrap_or_else(|| Instant::now() + delay));
    }

    /// The timer is boxed, so that it does not enlarge the task of an idle connection.
    pub async fn wait_until_due(&self) {
        match self.next_time {
            Some(time) => Box::pin(tokio::time::sleep_until(time)).await,
            None => std::future::pending().await,
        }
    }

    /// Returns whether a poll is due, which the caller must then submit.
    pub fn take_due_poll(&mut self) -> bool {
        self.has_pending_poll = self.next_time.is_some_and(|time| time <= Instant::now());
        self.has_pending_poll
    }
}
