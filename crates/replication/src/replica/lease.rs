//! The replica's side of read leases.
//!
//! - **LEASE-1** A replica sends no promise for an epoch while it holds a lease for a lower one.
//!   It stores the promise at once, so the holder of the lease can neither renew it nor commit.
//! - **LEASE-2** Leases are not stored. A node that has just started assumes that it holds one.
//!
//! A replica grants a lease whenever the highest epoch asks for one. It has no setting of its own,
//! so nodes that disagree on `read_leases` are safe. Its ticks skip the time for which the node is
//! paused or suspended, which only lengthens a lease.

use std::time::Duration;

use celldb_protocol::log::{LEASE_DURATION, LogBody};
use celldb_protocol::{Epoch, NodeId};

use super::{Replica, ReplicaContext};
use crate::time::{Tick, count_ticks};

/// The first tick can follow a grant at once, and the second if the first was late.
const LEASE_TICKS: Tick = count_ticks(LEASE_DURATION) + 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Lease {
    /// Lower than every writer's epoch for the lease that LEASE-2 assumes.
    epoch: Epoch,
    remaining_ticks: Tick,
    /// The latest `Prepare` that waits for the end of the lease, with its sender.
    deferred_prepare: Option<(NodeId, Epoch)>,
}

impl Lease {
    pub fn is_held(&self) -> bool {
        self.remaining_ticks > 0
    }

    /// Returns whether the promise for `epoch` has to wait (LEASE-1), and if so remembers it.
    pub fn defer_promise(&mut self, writer: NodeId, epoch: Epoch) -> bool {
        let is_deferred = self.is_held() && epoch > self.epoch;
        if is_deferred {
            self.deferred_prepare = Some((writer, epoch));
        }
        is_deferred
    }
}

impl Replica {
    /// Applies LEASE-2 on a node that started `uptime` ago.
    pub(crate) fn assume_lease(&mut self, uptime: Tick) {
        self.lease.remaining_ticks = LEASE_TICKS.saturating_sub(uptime);
    }

    pub(super) fn grant_lease(
        &mut self,
        writer: NodeId,
        epoch: Epoch,
        expires_at: Duration,
        context: &mut ReplicaContext,
    ) {
        // Only a serving epoch asks, so the leases of lower epochs have lost their quorum.
        if self.admit_epoch(writer, epoch, context) && epoch >= self.lease.epoch {
            self.lease = Lease { epoch, remaining_ticks: LEASE_TICKS, deferred_prepare: None };
            context.outbox.send_log(writer, self.group, LogBody::LeaseGrant { epoch, expires_at });
        }
    }

    pub(super) fn release_lease(&mut self, epoch: Epoch, context: &mut ReplicaContext) {
        if epoch == self.lease.epoch {
            self.end_lease(context);
        }
    }

    pub(super) fn tick_lease(&mut self, context: &mut ReplicaContext) {
        match self.lease.remaining_ticks {
            0 => {}
            1 => self.end_lease(context),
            _ => self.lease.remaining_ticks -= 1,
        }
    }

    pub(super) fn end_lease(&mut self, context: &mut ReplicaContext) {
        self.lease.remaining_ticks = 0;
        if let Some((writer, epoch)) = self.lease.deferred_prepare.take() {
            self.send_promise(writer, epoch, context);
        }
    }
}
