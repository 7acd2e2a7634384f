//! Quorum arithmetic.

use celldb_protocol::log::LogSummary;
use celldb_protocol::map::Member;
use celldb_protocol::{NodeId, ZONE_COUNT, ZoneId};
use smallvec::SmallVec;

/// The nine replicas of the cell map form the largest replica set.
const MAX_MEMBER_COUNT: usize = 9;

/// A majority: 4 of 6 and 5 of 9. It outnumbers one zone plus one node.
pub(crate) const fn get_write_quorum(member_count: usize) -> usize {
    member_count / 2 + 1
}

/// The fewest members that intersect every write quorum: 3 of 6 and 5 of 9.
pub(crate) const fn get_read_quorum(member_count: usize) -> usize {
    member_count + 1 - get_write_quorum(member_count)
}

/// Returns whether a write quorum of `members` is `is_counted`.
pub(crate) fn has_write_quorum(members: &[Member], is_counted: impl Fn(NodeId) -> bool) -> bool {
    has_quorum(members, get_write_quorum(members.len()), is_counted)
}

/// Returns whether a read quorum of `members` is `is_counted`.
pub(crate) fn has_read_quorum(members: &[Member], is_counted: impl Fn(NodeId) -> bool) -> bool {
    has_quorum(members, get_read_quorum(members.len()), is_counted)
}

/// Returns whether all of `lost_members`, or all but one, are in one zone.
pub(crate) fn is_within_fault_budget<'a>(
    lost_members: impl Iterator<Item = &'a Member> + Clone,
) -> bool {
    (0..ZONE_COUNT as u8)
        .any(|zone| lost_members.clone().filter(|member| member.zone != ZoneId(zone)).count() <= 1)
}

/// This runs for every group on every tick, so it stops as soon as no quorum is left.
fn has_quorum(members: &[Member], quorum: usize, is_counted: impl Fn(NodeId) -> bool) -> bool {
    members.iter().filter(|member| !is_counted(member.node)).nth(members.len() - quorum).is_none()
}

/// Returns the highest value that at least `count` of `values` have reached, or the default value.
pub(crate) fn find_quorum_value<T: Copy + Default + Ord>(
    values: impl Iterator<Item = T>,
    count: usize,
) -> T {
    let mut sorted = SmallVec::<[T; MAX_MEMBER_COUNT]>::from_iter(values);
    sorted.sort_unstable();
    sorted.len().checked_sub(count).map_or_else(T::default, |index| sorted[index])
}

/// Returns the log that a takeover or a recovery continues: the one with the highest rank,
/// committed and truncated as far as any of `logs` knows.
///
/// That log has the committed records of all others, unless a rollback has forked them (LOG-7). If
/// it excludes most of them, the highest of those is continued instead.
pub(crate) fn select_log<'a>(logs: impl Iterator<Item = &'a LogSummary> + Clone) -> LogSummary {
    let is_excluded = |log: &LogSummary, selected: &LogSummary| {
        selected.history.differs_at(&log.history, log.commit_lsn)
    };
    let Some(mut best) = logs.clone().max_by_key(|log| log.get_rank()) else {
        return LogSummary::default();
    };
    let excluded_logs = Vec::from_iter(logs.clone().filter(|log| is_excluded(log, best)));
    if 2 * excluded_logs.len() > logs.clone().count() {
        best = excluded_logs.into_iter().max_by_key(|log| log.get_rank()).unwrap_or(best);
    }
    let mut selected = best.clone();
    for log in logs.filter(|log| !is_excluded(log, best)) {
        selected.commit_lsn = selected.commit_lsn.max(log.commit_lsn);
        selected.truncate_lsn = selected.truncate_lsn.max(log.truncate_lsn);
        selected.max_unix_micros = selected.max_unix_micros.max(log.max_unix_micros);
    }
    selected.tail.retain(|record| record.lsn > selected.commit_lsn);
    selected
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_quorum_value_of_any_number_of_nodes() {
        assert_eq!(find_quorum_value(1..=30, 20), 11);
        assert_eq!(find_quorum_value(1..=3, 4), 0);
    }
}
