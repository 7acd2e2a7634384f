//! Keeps groups small enough to balance, by moving a database out of a group in which several have
//! grown.

use std::cmp::Reverse;

use celldb_protocol::{CellMap, DatabaseId, GroupId};

use crate::utilization::{LARGE_GROUP_SHARE, NodeCapacity};

/// Returns whether `group` is so large that [`select_database_to_regroup`] should examine it.
pub fn is_group_oversized(map: &CellMap, group: GroupId) -> bool {
    let page_bytes = map.get_usage(group).page_bytes;
    page_bytes as f64 > NodeCapacity::from_map(map).page_bytes * LARGE_GROUP_SHARE
        && page_bytes > get_mean_group_bytes(map) * 3 / 2
}

/// Returns the second largest of the databases of an oversized `group`, whose `page_counts` are
/// given, if the group would be above average even without its largest.
pub fn select_database_to_regroup(
    map: &CellMap,
    group: GroupId,
    mut page_counts: Vec<(DatabaseId, u32)>,
) -> Option<DatabaseId> {
    page_counts.sort_by_key(|&(_, page_count)| Reverse(page_count));
    let &[(_, largest_count), (database, _), ..] = &page_counts[..] else { return None };
    let total_count: f64 = page_counts.iter().map(|(_, count)| f64::from(*count)).sum();
    let remaining_share = 1.0 - f64::from(largest_count) / total_count;
    let remaining_bytes = map.get_usage(group).page_bytes as f64 * remaining_share;
    (remaining_bytes > get_mean_group_bytes(map) as f64).then_some(database)
}

pub(crate) fn get_mean_group_bytes(map: &CellMap) -> u64 {
    let group_count = map.groups.range(GroupId(1)..).count().max(1);
    map.group_usage.values().map(|usage| usage.page_bytes).sum::<u64>() / group_count as u64
}
