//! The replica set of the cell map itself.
//!
//! It changes by one member per generation, so that the majorities of consecutive generations
//! overlap. See `journal/map-membership.md`.

use std::collections::BTreeSet;

use celldb_protocol::map::{MAP_MEMBERS_PER_ZONE, Member};
use celldb_protocol::{CellMap, GroupId, NodeId, ZONE_COUNT, ZoneId};

use crate::change::{ChangeResult, require, require_log_node};

/// What the owner of the map knows about the log nodes.
#[derive(Clone, Debug, Default)]
pub struct MapGroupHealth {
    /// The members that vote.
    pub voters: BTreeSet<NodeId>,
    /// The members that nobody hears.
    pub absent_members: BTreeSet<NodeId>,
    /// Those of `absent_members` that are no longer expected back.
    pub expired_members: BTreeSet<NodeId>,
    /// The healthy log nodes that are not members.
    pub candidates: BTreeSet<NodeId>,
}

/// Returns the map's next replica set, or `None` if it should stay as it is.
///
/// A zone that has fewer than three members gets a candidate. An absent member is removed if a
/// restart of one more would leave no majority, or to make room for a candidate. A drained member
/// makes room too, while every other member votes.
pub fn plan_map_members(map: &CellMap, health: &MapGroupHealth) -> Option<Vec<Member>> {
    let members = &map.groups[&GroupId::MAP].members;
    let is_drained = |node| map.nodes.get(&node).is_some_and(|entry| entry.is_drained);
    let candidates =
        health.candidates.iter().filter(|node| !is_drained(**node)).filter_map(|&node| {
            Some(Member { node, zone: map.nodes.get(&node)?.zone, keeps_pages: true })
        });

    // A new member votes only after it has recovered from a majority of the new set.
    if health.voters.len() >= get_majority(members.len() + 1)
        && let Some(candidate) = candidates
            .clone()
            .find(|candidate| count_members(members, candidate.zone) < MAP_MEMBERS_PER_ZONE)
    {
        return Some([&members[..], &[candidate]].concat());
    }

    // Without a majority, the removal would commit only when the absent members are back.
    if health.voters.len() < get_majority(members.len()) {
        return None;
    }
    let present_members =
        members.iter().filter(|member| !health.absent_members.contains(&member.node));
    let has_spare_voter = present_members.count() > get_majority(members.len());
    let candidate_zones: BTreeSet<_> = candidates.map(|candidate| candidate.zone).collect();
    let is_replaceable = |member: &Member| {
        health.expired_members.contains(&member.node) && candidate_zones.contains(&member.zone)
    };
    let is_leaving = |member: &Member| {
        is_drained(member.node)
            && candidate_zones.contains(&member.zone)
            && members.len() == ZONE_COUNT * MAP_MEMBERS_PER_ZONE
            && members.iter().all(|other| other == member || health.voters.contains(&other.node))
    };
    let removed = (members.iter())
        .filter(|member| {
            is_leaving(member)
                || (health.absent_members.contains(&member.node)
                    && (!has_spare_voter || is_replaceable(member)))
        })
        .max_by_key(|member| count_members(members, member.zone))?;
    let remaining: Vec<_> = members.iter().copied().filter(|member| member != removed).collect();
    spans_zones(&remaining).then_some(remaining)
}

/// Checks that `members` may follow the current replica set of the map.
pub(crate) fn validate_map_members(map: &CellMap, members: &[Member]) -> ChangeResult {
    for &Member { node, zone, keeps_pages } in members {
        require_log_node(map, node, zone)?;
        require(keeps_pages, || format!("member {node} of the cell map must be a page replica"))?;
    }
    let [old_nodes, new_nodes] = [&map.groups[&GroupId::MAP].members[..], members]
        .map(|members| BTreeSet::from_iter(members.iter().map(|member| member.node)));
    require(
        new_nodes.len() == members.len() && old_nodes.symmetric_difference(&new_nodes).count() == 1,
        || "the cell map must gain or lose exactly one member".to_owned(),
    )?;
    require(spans_zones(members), || {
        format!(
            "the cell map must have 1 to {MAP_MEMBERS_PER_ZONE} members per zone, \
             and no majority in one zone"
        )
    })
}

fn spans_zones(members: &[Member]) -> bool {
    let max_count = MAP_MEMBERS_PER_ZONE.min(get_majority(members.len()) - 1);
    (0..ZONE_COUNT as u8)
        .all(|zone| (1..=max_count).contains(&count_members(members, ZoneId(zone))))
}

fn count_members(members: &[Member], zone: ZoneId) -> usize {
    members.iter().filter(|member| member.zone == zone).count()
}

fn get_majority(member_count: usize) -> usize {
    member_count / 2 + 1
}
