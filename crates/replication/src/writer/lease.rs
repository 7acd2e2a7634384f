//! The writer's side of read leases. A writer that never asks for one needs no clock.
//!
//! While a write quorum holds a lease for this epoch, no higher epoch can collect its promises,
//! not even a repair's. A request that arrives in that time needs no round to confirm the epoch.
//!
//! Times come from the owner's clock, which must keep running while the owner does not.

use std::time::Duration;

use celldb_protocol::log::{LEASE_DURATION, LogBody};
use celldb_protocol::{NodeId, Round};

use super::Writer;
use crate::Outbox;
use crate::quorum::find_quorum_value;

/// The owner uses a lease for this long after its request, so a replica's clock may run a quarter
/// faster than the owner's.
const USABLE_DURATION: Duration = LEASE_DURATION.saturating_sub(CLOCK_MARGIN);
const CLOCK_MARGIN: Duration = Duration::from_millis(80);

impl Writer {
    /// Asks every replica for a lease that starts at `now`.
    pub fn request_lease(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.is_serving() {
            self.lease_expires_at.get_or_insert_default();
            let expires_at = now + USABLE_DURATION;
            self.send_to_followers(LogBody::LeaseRequest { epoch: self.epoch, expires_at }, outbox);
        }
    }

    /// Returns the round that must be confirmed for a request that arrived before `now`: one that
    /// is confirmed already if the lease holds, and otherwise [`Self::get_next_round`].
    pub fn get_leased_round(&self, now: Duration) -> Round {
        match self.lease_expires_at {
            Some(expires_at) if now < expires_at => Round(0),
            _ => self.get_next_round(),
        }
    }

    /// Ends this writer, and tells the replicas that a successor need not wait for its lease.
    pub fn release_lease(self, outbox: &mut Outbox) {
        if self.lease_expires_at.is_some() {
            self.send_to_followers(LogBody::LeaseRelease { epoch: self.epoch }, outbox);
        }
    }

    pub(super) fn handle_lease_grant(&mut self, replica: NodeId, expires_at: Duration) {
        let Some(index) = self.find_follower(replica) else { return };
        let follower = &mut self.followers[index];
        follower.lease_expires_at = follower.lease_expires_at.max(expires_at);
        let expiries = self.followers.iter().map(|follower| follower.lease_expires_at);
        self.lease_expires_at = Some(find_quorum_value(expiries, self.get_quorum()));
    }

    fn send_to_followers(&self, body: LogBody, outbox: &mut Outbox) {
        for follower in &self.followers {
            outbox.send_log(follower.member.node, self.group, body.clone());
        }
    }
}
