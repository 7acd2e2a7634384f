//! Whether this node's pages, and no others, keep a group's log from being truncated (I12).
//! See `journal/slow-page-replicas.md`.

use std::collections::BTreeMap;

use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{GroupId, ZONE_COUNT};

use super::LogServer;
use super::page_feed::GroupFeed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PageSpeed {
    /// The pages keep up, or those of another zone are late too, as in a saturated cell.
    #[default]
    Normal,
    /// They are overdue while a zone is down, so the node must keep its replicas.
    SlowDuringOutage,
    /// They are overdue, and both other zones keep up. The node counts as failed.
    Slow,
}

impl LogServer {
    pub(super) fn assess_page_speed(&self) -> PageSpeed {
        // A full disk is a problem of its own.
        let map = self.get_map().filter(|_| !self.lacks_page_space());
        let groups = map.into_iter().flat_map(|map| map.groups.range(GroupId(1)..));
        let speeds = groups.map(|(group, placement)| self.assess_group_speed(*group, placement));
        speeds.max().unwrap_or_default()
    }

    pub(super) fn lacks_page_space(&self) -> bool {
        self.pages.list_feeds().any(|feed| feed.is_out_of_space() || feed.get_deferred_bytes() > 0)
    }

    fn assess_group_speed(&self, group: GroupId, placement: &GroupPlacement) -> PageSpeed {
        let is_overdue = self.pages.get_feed(group).is_some_and(GroupFeed::is_checkpoint_overdue);
        let page_replicas = placement.members.iter().filter(|member| member.keeps_pages);
        let own_member =
            page_replicas.clone().find(|member| member.node == self.environment.options.node);
        let Some(own_member) = own_member.filter(|_| is_overdue) else { return PageSpeed::Normal };
        let mut timely_zones = BTreeMap::<_, bool>::new();
        for member in page_replicas.filter(|member| member.zone != own_member.zone) {
            if let Some(report) = self.map_service.get_health().get_report(member.node, group) {
                *timely_zones.entry(member.zone).or_default() |= report.has_timely_checkpoints;
            }
        }
        if timely_zones.is_empty() || timely_zones.values().any(|is_timely| !is_timely) {
            PageSpeed::Normal
        } else if timely_zones.len() < ZONE_COUNT - 1 {
            PageSpeed::SlowDuringOutage
        } else {
            PageSpeed::Slow
        }
    }
}
