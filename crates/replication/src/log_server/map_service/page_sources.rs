//! Keeps a page replica in each replica set that can answer fetches without a page copy.
//!
//! A copy can take hours. A repair that left only such members would restore the quorum, and yet
//! stop the group's databases for that long.

use std::collections::BTreeSet;

use celldb_protocol::map::{Member, Role};
use celldb_protocol::{CellMap, GroupId, Lsn, NodeId};

use crate::owner::HealthView;

/// A source that is this many records ahead of all members is worth a repair.
const MAX_SOURCE_LAG: u64 = 10_000;

/// The log nodes that are heard and have the pages of one group, whether or not they are members.
pub(super) struct PageSources {
    /// Each node as a page replica, with the LSN of its pages.
    sources: Vec<(Member, Lsn)>,
}

impl PageSources {
    pub fn collect(group: GroupId, map: &CellMap, health: &HealthView) -> Self {
        let members = &map.groups[&group].members;
        let sources = map.list_nodes(Role::Log).filter_map(|node| {
            let lsn = *health.get_heartbeat(node)?.page_lsns.get(&group)?;
            // A node that has just been enlisted does not know yet that the log is truncated.
            let is_known = lsn > Lsn::ZERO || members.iter().any(|member| member.node == node);
            is_known.then(|| (Member { node, zone: map.nodes[&node].zone, keeps_pages: true }, lsn))
        });
        Self { sources: sources.collect() }
    }

    /// Returns `target` if it has a source, and otherwise `target` with a source that is not in
    /// `avoided_nodes`. Every planned repair passes through this.
    pub fn ensure_source(
        &self,
        target: Vec<Member>,
        avoided_nodes: &BTreeSet<NodeId>,
    ) -> Option<Vec<Member>> {
        match self.find_best_lsn(&target) {
            Some(_) => Some(target),
            None => self.enlist_better_source(&target, avoided_nodes),
        }
    }

    /// Returns `members` with a source that is not in `avoided_nodes`, if they have none, or only
    /// ones that lag far behind it.
    pub fn enlist_better_source(
        &self,
        members: &[Member],
        avoided_nodes: &BTreeSet<NodeId>,
    ) -> Option<Vec<Member>> {
        let candidates =
            self.sources.iter().filter(|(source, _)| !avoided_nodes.contains(&source.node));
        let &(source, lsn) = candidates.max_by_key(|(_, lsn)| *lsn)?;
        if self.find_best_lsn(members).is_some_and(|best| lsn.0 <= best.0 + MAX_SOURCE_LAG) {
            return None;
        }
        let mut target = members.to_vec();
        let zone_members = target.iter_mut().filter(|member| member.zone == source.zone);
        *zone_members.max_by_key(|member| {
            (member.node == source.node, avoided_nodes.contains(&member.node), member.keeps_pages)
        })? = source;
        Some(target)
    }

    fn find_best_lsn(&self, members: &[Member]) -> Option<Lsn> {
        let sources = self.sources.iter().filter(|(source, _)| members.contains(source));
        sources.map(|(_, lsn)| *lsn).max()
    }
}
