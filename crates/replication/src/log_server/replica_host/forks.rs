//! Discards the data of forked replicas (LOG-7), once the other members can replace it.

use celldb_protocol::inventory::PageInventory;
use celldb_protocol::{GroupId, Lsn, NodeId};

use super::inventory::{is_inventory_complete, set_inventory_complete};
use super::{HostedReplica, ReplicaHost};
use crate::Replica;
use crate::log_server::environment::Environment;
use crate::log_server::page_feed::{GroupFeed, PageFeed};
use crate::owner::HealthView;
use crate::replica::Fork;

impl ReplicaHost {
    /// Call it periodically. `list_peers` returns the page sources of a group.
    pub fn remove_forks(
        &mut self,
        pages: &mut PageFeed,
        health: &HealthView,
        list_peers: impl Fn(GroupId) -> Vec<NodeId>,
        environment: &mut Environment,
    ) {
        let node = environment.options.node;
        for (&group, hosted) in &mut self.replicas {
            let Some(fork) = hosted.replica.get_fork() else { continue };
            let is_voting = |peer| peer != node && health.get_report(peer, group).is_some();
            let peers = list_peers(group);
            if !hosted.replica.has_recovery_peers(is_voting)
                || !peers.iter().any(|peer| health.has_current_pages(*peer, group))
            {
                continue;
            }
            // The log keeps the evidence of the fork until the removal of the pages is durable.
            match pages.get_feed(group).map_or(PageInventory::Absent, GroupFeed::describe_pages) {
                PageInventory::Absent | PageInventory::Loaded { max_lsn: Lsn::ZERO, .. } => {}
                PageInventory::Loading => continue,
                PageInventory::Loaded { .. } => {
                    pages.remove_group(group);
                    pages.add_group(group, peers);
                    continue;
                }
            }
            tracing::warn!(%group, ?fork, "discarded commits that the group has lost");
            let was_inventory_complete = is_inventory_complete(&self.disk.store);
            if fork == Fork::LogAndPages {
                // A crash before the new metadata must not make the replica look as if it had never voted.
                set_inventory_complete(false, &mut self.disk.store);
                self.disk.store.remove_group(group);
                *hosted = HostedReplica::new(group, hosted.replica.clone(), environment.now);
            }
            hosted.drive_replica(&mut self.disk, pages, environment, Replica::finish_fork_removal);
            set_inventory_complete(was_inventory_complete, &mut self.disk.store);
        }
    }
}
