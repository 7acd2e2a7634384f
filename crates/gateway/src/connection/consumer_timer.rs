//! Ends the replication stream of a consumer that hangs, so that another can use its slot.

use std::time::Duration;

use celldb_sql_types::{SqlResult, sql_error};
use tokio::time::Instant;

/// Like PostgreSQL, it asks for a reply after half of the timeout. The other half begins only then, so
/// that a pause of the gateway or a takeover ends no stream.
pub struct ConsumerTimer {
    timeout: Duration,
    activity_count: u64,
    deadline: Instant,
    has_requested_reply: bool,
}

impl ConsumerTimer {
    pub fn start(timeout: Duration, activity_count: u64, now: Instant) -> Self {
        Self { timeout, activity_count, deadline: now + timeout / 2, has_requested_reply: false }
    }

    /// Returns whether the caller must ask the consumer for a reply. Any change of `activity_count`
    /// restarts the timer.
    pub fn check_consumer(&mut self, activity_count: u64, now: Instant) -> SqlResult<bool> {
        if activity_count != self.activity_count {
            *self = Self::start(self.timeout, activity_count, now);
        }
        if now < self.deadline {
            return Ok(false);
        } else if std::mem::replace(&mut self.has_requested_reply, true) {
            let timeout = self.timeout;
            return Err(sql_error!(
                CONNECTION_FAILURE,
                "the consumer of the replication stream has not replied within {timeout:?}"
            ));
        }
        self.deadline = now + self.timeout / 2;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fails_only_after_an_unanswered_request() {
        let mut now = Instant::now();
        let mut timer = ConsumerTimer::start(Duration::from_secs(60), 0, now);
        for (seconds, activity_count, expected) in [
            (29, 0, Some(false)),
            (100, 0, Some(true)),
            (100, 1, Some(false)),
            (30, 1, Some(true)),
            (29, 1, Some(false)),
            (1, 1, None),
        ] {
            now += Duration::from_secs(seconds);
            assert_eq!(timer.check_consumer(activity_count, now).ok(), expected);
        }
    }
}
