//! Renewing and releasing the read leases of a node's writers.

use std::time::Duration;

use super::Owner;
use crate::Outbox;
use crate::time::RETRY_TICKS;

impl Owner {
    /// Call this after each tick to use read leases. The requests share the keepalives' packets.
    pub fn renew_leases(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.now.is_multiple_of(RETRY_TICKS) {
            self.writers.values_mut().for_each(|writer| writer.request_lease(now, outbox));
        }
        self.send_lease_releases(outbox);
    }

    pub(super) fn send_lease_releases(&mut self, outbox: &mut Outbox) {
        outbox.messages.append(&mut self.lease_releases.messages);
    }
}
