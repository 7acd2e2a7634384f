//! The log nodes for which a cold start need not wait.
//!
//! A recovery has a grace period for missing members, in case they are only slower to start. No
//! node is waited for twice: neither for the map and then for the other groups, nor before a restart
//! and then after it. See `journal/map-membership.md`.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_storage::LogStore;

use crate::owner::HealthView;
use crate::replica::{GRACE_TICKS, decode_metadata, encode_metadata};
use crate::time::Tick;

/// This group has no log. Its metadata is the set of absent nodes.
pub const ABSENT_NODES_KEY: GroupId = GroupId(u16::MAX - 3);

#[derive(Debug, Default)]
pub struct AbsenceTracker {
    heard_at: BTreeMap<NodeId, Tick>,
    /// When the last of `heard_at` was first heard.
    last_addition_at: Tick,
    /// The nodes that have been silent for a grace period, in this process or an earlier one.
    absent_nodes: BTreeSet<NodeId>,
    /// Those that all other log nodes, who are a majority, call absent too. This node's own set may
    /// come from a rolled-back disk.
    confirmed_nodes: BTreeSet<NodeId>,
}

impl AbsenceTracker {
    pub fn load(store: &LogStore) -> Result<Self, DecodeError> {
        let stored = store.get_metadata(ABSENT_NODES_KEY).map(|bytes| decode_metadata(&bytes));
        Ok(Self { absent_nodes: stored.transpose()?.unwrap_or_default(), ..Self::default() })
    }

    pub fn record_heartbeat(&mut self, peer: NodeId, now: Tick) {
        self.confirmed_nodes.remove(&peer);
        if self.heard_at.insert(peer, now).is_none() {
            self.last_addition_at = now;
        }
    }

    pub fn update(&mut self, map: &CellMap, health: &HealthView, store: &mut LogStore, now: Tick) {
        let is_absent = |node: &NodeId| match self.heard_at.get(node) {
            Some(heard_at) => now - heard_at >= GRACE_TICKS,
            None => self.absent_nodes.contains(node) || self.has_missed_start(*node, now),
        };
        let (absent_nodes, present_nodes): (BTreeSet<_>, BTreeSet<_>) =
            map.list_nodes(Role::Log).partition(is_absent);
        let is_confirmed = |node: &NodeId| {
            present_nodes.len() > absent_nodes.len()
                && present_nodes.iter().all(|peer| {
                    health
                        .get_heartbeat(*peer)
                        .is_some_and(|heartbeat| heartbeat.absent_nodes.contains(node))
                })
        };
        self.confirmed_nodes = absent_nodes.iter().copied().filter(is_confirmed).collect();
        if absent_nodes != self.absent_nodes {
            store.put_metadata(ABSENT_NODES_KEY, encode_metadata(&absent_nodes));
            self.absent_nodes = absent_nodes;
        }
    }

    pub fn get_absent_nodes(&self) -> &BTreeSet<NodeId> {
        &self.absent_nodes
    }

    /// Returns whether recoveries should stop waiting for `peer`.
    pub fn is_absent(&self, peer: NodeId, now: Tick) -> bool {
        self.confirmed_nodes.contains(&peer) || self.has_missed_start(peer, now)
    }

    /// Returns whether `peer` has never been heard, although a whole grace period has passed since
    /// any other log node appeared.
    fn has_missed_start(&self, peer: NodeId, now: Tick) -> bool {
        !self.heard_at.contains_key(&peer) && now - self.last_addition_at >= GRACE_TICKS
    }
}
