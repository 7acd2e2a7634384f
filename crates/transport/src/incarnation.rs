//! Keeps the processes of different incarnations of a cell apart (invariant I9).
//!
//! A log node takes its incarnation from its data directory. Every other [`Network`] takes that of
//! the first log node that it connects to, and keeps it for life.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::identity::{DirectoryOrigin, IncarnationChange};
use celldb_protocol::{CellIncarnation, NodeId};
use tokio::sync::{Notify, watch};

use crate::Network;
use crate::endpoint::Endpoint;

static RESTART_REQUEST: Notify = Notify::const_new();

#[derive(Default)]
pub(crate) struct IncarnationState {
    incarnation: watch::Sender<Option<CellIncarnation>>,
    /// The log nodes whose last handshake showed another incarnation, with their zones.
    foreign_log_nodes: watch::Sender<BTreeMap<NodeId, String>>,
    /// Only log nodes have one.
    pub directory_origin: watch::Sender<Option<DirectoryOrigin>>,
    pub map_members: watch::Sender<BTreeSet<NodeId>>,
    pub requested_change: watch::Sender<Option<IncarnationChange>>,
}

impl IncarnationState {
    pub fn get_incarnation(&self) -> Option<CellIncarnation> {
        *self.incarnation.borrow()
    }

    pub async fn wait_for_incarnation(&self) {
        drop(self.incarnation.subscribe().wait_for(Option::is_some).await);
    }

    /// Records the `incarnation` that the authenticated `log_node` has presented.
    pub fn record_log_node(&self, log_node: NodeId, zone: &str, incarnation: CellIncarnation) {
        self.set_if_unknown(incarnation);
        let is_foreign = self.get_incarnation() != Some(incarnation);
        self.foreign_log_nodes.send_if_modified(|nodes| match is_foreign {
            true => nodes.insert(log_node, zone.to_owned()).is_none(),
            false => nodes.remove(&log_node).is_some(),
        });
    }

    pub async fn wait_for_rebuild(&self) {
        let mut nodes = self.foreign_log_nodes.subscribe();
        let is_cell = |nodes: &BTreeMap<_, _>| {
            nodes.len() >= CellIncarnation::QUORUM
                && CellIncarnation::exceeds_fault_budget(&Vec::from_iter(nodes.values()))
        };
        drop(nodes.wait_for(is_cell).await);
    }

    /// Restarts the process if its directory has been given another incarnation.
    pub fn restart_if_changed(&self) {
        let stored = self.directory_origin.borrow().as_ref().and_then(|origin| origin.incarnation);
        if stored.is_some() && stored != self.get_incarnation() {
            RESTART_REQUEST.notify_one();
        }
    }

    fn set_if_unknown(&self, incarnation: CellIncarnation) {
        self.incarnation.send_modify(|own| *own = own.or(Some(incarnation)));
    }
}

impl Network {
    /// Returns `None` until the network has connected to a log node. A map implies that it has.
    pub fn get_cell_incarnation(&self) -> Option<CellIncarnation> {
        self.endpoint.incarnation.get_incarnation()
    }

    /// Sets the incarnation of a log node. Until then, only its `Admin` channel has connections.
    pub fn set_cell_incarnation(&self, incarnation: CellIncarnation) {
        self.endpoint.incarnation.set_if_unknown(incarnation);
        assert_eq!(
            self.get_cell_incarnation(),
            Some(incarnation),
            "the incarnation is already set"
        );
    }

    /// Sets what the `Admin` channel of a log node reports about its data directory.
    pub fn publish_directory_origin(&self, origin: DirectoryOrigin) {
        self.endpoint.incarnation.directory_origin.send_replace(Some(origin));
    }

    /// Follows the changes of incarnation that the `Admin` channel of a log node receives.
    pub fn subscribe_to_incarnation_changes(&self) -> watch::Receiver<Option<IncarnationChange>> {
        self.endpoint.incarnation.requested_change.subscribe()
    }

    /// Sets the members of the cell map that the `Admin` channel of a log node reports.
    pub fn publish_map_members(&self, members: BTreeSet<NodeId>) {
        self.endpoint.incarnation.map_members.send_replace(members);
    }

    /// Returns once the cell has another incarnation than this network, which is then useless.
    pub async fn wait_for_rebuild(&self) {
        self.endpoint.incarnation.wait_for_rebuild().await;
    }

    /// Ends [`wait_for_restart_request`] once the cell has been rebuilt. [`Network::bind`] does
    /// this by itself.
    pub async fn request_restart_after_rebuild(self) {
        request_restart_after_rebuild(&self.endpoint).await;
    }
}

pub(crate) async fn request_restart_after_rebuild(endpoint: &Endpoint) {
    endpoint.incarnation.wait_for_rebuild().await;
    tracing::warn!("restarting: the log nodes of {} have another incarnation", endpoint.realm.name);
    RESTART_REQUEST.notify_one();
}

/// Returns once this process holds maps, pages or sessions of a cell that no longer exists.
pub async fn wait_for_restart_request() {
    RESTART_REQUEST.notified().await;
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn one_zone_and_one_node_of_another_incarnation_are_no_rebuild() {
        let state = IncarnationState::default();
        state.record_log_node(NodeId(0), "c", CellIncarnation(1));
        for (index, zone) in (1..).zip(["a", "a", "a", "a", "a", "b", "b"]) {
            assert_eq!(state.wait_for_rebuild().now_or_never(), None, "index={index}");
            state.record_log_node(NodeId(index), zone, CellIncarnation(2));
        }
        assert_eq!(state.wait_for_rebuild().now_or_never(), Some(()));
    }
}
