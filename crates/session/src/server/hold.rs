//! Holds the requests that would begin a transaction, so that the open ones can finish.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{HoldScope, SessionServer};

/// The longest that new transactions are held while the open ones finish.
const IDLE_WAIT_TIMEOUT: Duration = Duration::from_millis(100);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Dropping it ends the hold. The held requests begin with the next message from any gateway.
#[must_use]
pub struct RequestHold<'a> {
    server: &'a SessionServer,
    scope: HoldScope,
}

impl SessionServer {
    pub fn hold_requests(&self, scope: HoldScope) -> RequestHold<'_> {
        self.queue.borrow_mut().hold_requests(scope);
        RequestHold { server: self, scope }
    }
}

impl RequestHold<'_> {
    /// Returns whether the open transactions have finished in time.
    pub async fn wait_until_idle(&self) -> bool {
        let deadline = Instant::now() + IDLE_WAIT_TIMEOUT;
        let is_idle = || self.server.count_open_transactions(self.scope) == 0;
        while !is_idle() && Instant::now() < deadline {
            sleep(IDLE_POLL_INTERVAL).await;
        }
        is_idle()
    }

    /// Leaves the end of a group's hold to [`SessionServer::drop_group`].
    pub fn keep_until_group_drop(self) {
        std::mem::forget(self);
    }
}

impl Drop for RequestHold<'_> {
    fn drop(&mut self) {
        self.server.queue.borrow_mut().release_requests(self.scope);
    }
}
