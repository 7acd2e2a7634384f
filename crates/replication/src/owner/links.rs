//! An owner's own measurement of the path that its commits take to each log node.
//!
//! A probe shares the connection of the appends, and its reply states how long the log node's group
//! commits take. Every log node is probed, so the result does not depend on the groups that the
//! node owns. See `journal/partial-failures.md`.

use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::log::LogBody;
use celldb_protocol::{GroupId, NodeId};

use super::FailureDetector;
use crate::Outbox;
use crate::lateness::{LatenessScore, find_late_threshold};
use crate::time::Tick;

#[derive(Debug, Default)]
struct Link {
    replied_at: Tick,
    /// The round trip of the last probe, plus the duration of a group commit.
    latency: Tick,
    has_new_reply: bool,
    /// Counts late and lost probes.
    score: LatenessScore,
    /// Counts lost probes only.
    loss_score: LatenessScore,
}

#[derive(Debug)]
pub(super) struct LinkMonitor {
    failure_timeout: Tick,
    links: BTreeMap<NodeId, Link>,
    impaired_nodes: BTreeSet<NodeId>,
}

impl LinkMonitor {
    pub fn new(failure_timeout: Tick) -> Self {
        Self { failure_timeout, links: BTreeMap::new(), impaired_nodes: BTreeSet::new() }
    }

    pub fn set_log_nodes(&mut self, log_nodes: impl Iterator<Item = NodeId>, now: Tick) {
        let mut links = std::mem::take(&mut self.links);
        let mut take_link =
            |node| links.remove(&node).unwrap_or(Link { replied_at: now, ..Link::default() });
        self.links = log_nodes.map(|node| (node, take_link(node))).collect();
    }

    pub fn send_probes(&self, now: Tick, outbox: &mut Outbox) {
        for log_node in self.links.keys() {
            outbox.send_log(*log_node, GroupId::MAP, LogBody::Probe { sent_at: now });
        }
    }

    pub fn record_reply(&mut self, log_node: NodeId, sent_at: Tick, flush_ticks: Tick, now: Tick) {
        if let Some((link, round_trip)) =
            self.links.get_mut(&log_node).zip(now.checked_sub(sent_at))
        {
            link.latency = round_trip + flush_ticks;
            (link.replied_at, link.has_new_reply) = (now, true);
        }
    }

    /// Scores one probe interval. A lost probe counts as late, and a silent node is impaired at once.
    pub fn update_scores(&mut self, now: Tick) {
        let answered_links = self.links.values().filter(|link| link.has_new_reply);
        let threshold =
            find_late_threshold(answered_links.map(|link| link.latency)).min(self.failure_timeout);
        for link in self.links.values_mut() {
            let is_lost = !std::mem::take(&mut link.has_new_reply);
            link.score.record_sample(is_lost || link.latency >= threshold);
            link.loss_score.record_sample(is_lost);
            if now - link.replied_at > self.failure_timeout {
                (link.score, link.loss_score) = (LatenessScore::MAX, LatenessScore::MAX);
            }
        }
        let impaired_links = self.links.iter().filter(|(_, link)| link.score.is_slow());
        let impaired_nodes = impaired_links.map(|(node, _)| *node).collect();
        if impaired_nodes != self.impaired_nodes {
            tracing::info!(?impaired_nodes, "the set of silent or slow log nodes has changed");
            self.impaired_nodes = impaired_nodes;
        }
    }

    /// Returns the log nodes that are silent, lose most probes, or are much slower than the others.
    pub fn get_impaired_nodes(&self) -> &BTreeSet<NodeId> {
        &self.impaired_nodes
    }

    /// Iterates over the log nodes that fell silent together with their zone.
    pub fn list_dark_nodes(&self, detector: &FailureDetector) -> impl Iterator<Item = NodeId> {
        let links =
            self.links.iter().filter(|(node, link)| detector.is_dark(**node, link.replied_at));
        links.map(|(node, _)| *node)
    }

    /// Returns the log nodes that are silent or lose most probes.
    pub fn list_unreachable_nodes(&self) -> BTreeSet<NodeId> {
        self.links
            .iter()
            .filter(|(_, link)| link.loss_score.is_slow())
            .map(|(node, _)| *node)
            .collect()
    }

    /// Returns the latency of `log_node` if its replies keep arriving, however late. It has no
    /// bound if most are lost.
    pub fn get_latency(&self, log_node: NodeId, now: Tick) -> Option<Tick> {
        let link = self.links.get(&log_node)?;
        let latency = if link.loss_score.is_slow() { Tick::MAX } else { link.latency };
        (now - link.replied_at <= self.failure_timeout).then_some(latency)
    }
}
