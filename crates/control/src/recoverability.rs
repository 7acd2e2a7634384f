//! Proves that the running log nodes can continue a group without the absent ones.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use celldb_protocol::inventory::{PageInventory, ReplicaInventory, find_reachable_lsn};
use celldb_protocol::log::{MIN_ACCEPTED_COPY_COUNT, ReplicaState};
use celldb_protocol::map_service::{LogNodeStatus, ReplicaStatus};
use celldb_protocol::{GroupId, Lsn};

const REMEDY: &str = "start others with their disks, or rebuild the cell";

/// Fails unless `statuses` have the log and the pages of every group.
pub(crate) fn check_groups<'a>(
    statuses: impl Iterator<Item = &'a LogNodeStatus>,
    group_count: u16,
    has_absent_nodes: bool,
) -> anyhow::Result<()> {
    // Each replica, and whether its node has read the cell map.
    let mut groups = BTreeMap::<GroupId, Vec<(&ReplicaStatus, bool)>>::new();
    for status in statuses {
        for replica in &status.replicas {
            groups.entry(replica.group).or_default().push((replica, status.map_version > 0));
        }
    }
    // In a cell that has just been founded, the data groups may have no replicas yet.
    let mut data_replicas = groups.range(GroupId(1)..).flat_map(|(_, replicas)| replicas);
    if has_absent_nodes && data_replicas.any(|(replica, _)| replica.last_lsn > Lsn::ZERO) {
        for group in (1..=group_count).map(GroupId) {
            ensure!(groups.contains_key(&group), "no running log node has group {group}; {REMEDY}");
        }
    }
    groups.iter().try_for_each(|(group, replicas)| check_group(*group, replicas, has_absent_nodes))
}

fn check_group(
    group: GroupId,
    replicas: &[(&ReplicaStatus, bool)],
    has_absent_nodes: bool,
) -> anyhow::Result<()> {
    let last_lsn = replicas.iter().map(|(replica, _)| replica.last_lsn).max().unwrap_or_default();
    if last_lsn == Lsn::ZERO {
        return Ok(());
    }
    let inventories = replicas.iter().map(|&(replica, has_map)| find_inventory(replica, has_map));
    let reachable_lsn = match inventories.collect::<Option<Vec<_>>>() {
        Some(inventories) => find_reachable_lsn(&Vec::from_iter(&inventories), last_lsn)
            .with_context(|| describe_missing_pages(group, &inventories))?,
        None => last_lsn,
    };
    let generation = replicas.iter().map(|(replica, _)| replica.promised.generation).max();
    let usable_replicas = replicas.iter().filter(|&&(replica, has_map)| {
        // Without the map, only its promise shows that a node has not been replaced by an absent one.
        let may_be_replaced = has_absent_nodes
            && !has_map
            && group != GroupId::MAP
            && Some(replica.promised.generation) != generation;
        replica.last_lsn > Lsn::ZERO
            && replica.commit_lsn <= reachable_lsn
            && replica.state != ReplicaState::Retired
            && !may_be_replaced
    });
    let copy_count = usable_replicas.count();
    ensure!(
        copy_count >= MIN_ACCEPTED_COPY_COUNT,
        "only {copy_count} running members have a usable log of group {group}, and \
         {MIN_ACCEPTED_COPY_COUNT} are needed; {REMEDY}"
    );
    Ok(())
}

fn describe_missing_pages(group: GroupId, inventories: &[ReplicaInventory]) -> String {
    match inventories.iter().any(|inventory| inventory.pages == PageInventory::Loading) {
        true => format!("a log node is loading the pages of group {group}; run the command again"),
        false => {
            format!(
                "no running log node has pages of group {group} that its log continues; {REMEDY}"
            )
        }
    }
}

/// A node of format version 7 or earlier reports no inventory. Its status gives one only if it has no
/// holes, and has read the cell map, without which it loads no pages.
fn find_inventory(replica: &ReplicaStatus, has_map: bool) -> Option<ReplicaInventory> {
    let estimate = || ReplicaInventory {
        record_ranges: vec![(replica.truncate_lsn.next(), replica.last_lsn)],
        pages: match replica.applied_lsn {
            Some(applied_lsn) => PageInventory::Loaded { applied_lsn, max_lsn: applied_lsn },
            None if replica.has_unverified_pages && replica.copy_progress.is_none() => {
                PageInventory::Loading
            }
            None => PageInventory::Absent,
        },
    };
    let is_status_complete = has_map && replica.missing_record_count == 0;
    replica.inventory.clone().or_else(|| is_status_complete.then(estimate))
}

#[cfg(test)]
mod tests {
    use celldb_protocol::Epoch;

    use super::*;

    /// A generation, the first and the last record, and the LSNs of the pages.
    type ReplicaCase = (u32, [u64; 2], Option<[u64; 2]>);

    fn build_statuses(replicas: &[ReplicaCase]) -> Vec<LogNodeStatus> {
        let build_status = |&(generation, [first, last], pages): &ReplicaCase| {
            let replica = ReplicaStatus {
                group: GroupId(1),
                state: ReplicaState::Recovering,
                promised: Epoch::from_generation(generation),
                is_owner_live: false,
                owner_progress: None,
                commit_lsn: Lsn(last),
                last_lsn: Lsn(last),
                committed_span: None,
                truncate_lsn: Lsn(first).previous(),
                missing_record_count: 0,
                applied_lsn: None,
                has_current_pages: false,
                page_bytes: 0,
                copy_progress: None,
                damaged_page_count: 0,
                has_unverified_pages: false,
                inventory: Some(ReplicaInventory {
                    record_ranges: vec![(Lsn(first), Lsn(last))],
                    pages: pages.map_or(PageInventory::Absent, |[applied, max]| {
                        PageInventory::Loaded { applied_lsn: Lsn(applied), max_lsn: Lsn(max) }
                    }),
                }),
            };
            LogNodeStatus { replicas: vec![replica], ..LogNodeStatus::default() }
        };
        replicas.iter().map(build_status).collect()
    }

    fn check_replicas(replicas: &[ReplicaCase]) -> Result<(), String> {
        check_groups(build_statuses(replicas).iter(), 1, true).map_err(|error| error.to_string())
    }

    #[test]
    fn node_of_earlier_release_lacks_pages_only_if_it_has_the_map() {
        for map_version in [0, 1] {
            let mut statuses = build_statuses(&[(2, [11, 20], None); 3]);
            for status in &mut statuses {
                (status.map_version, status.replicas[0].inventory) = (map_version, None);
            }
            assert_eq!(check_groups(statuses.iter(), 1, true).is_ok(), map_version == 0);
        }
    }

    #[test]
    fn requires_three_members_and_pages_that_their_logs_continue() {
        let check = |pages, last_replica| {
            check_replicas(&[(2, [11, 20], Some(pages)), (2, [11, 20], None), last_replica])
        };
        assert_eq!(check([10, 10], (2, [18, 30], None)), Ok(()));
        assert_eq!(check([0, 0], (2, [1, 12], None)), Ok(()));
        for (pages, last_replica, expected_error) in [
            ([10, 10], (1, [11, 15], None), "only 2 running members"),
            ([0, 0], (2, [11, 20], None), "no running log node has pages"),
            ([25, 25], (2, [11, 20], None), "no running log node has pages"),
            ([5, 15], (2, [11, 20], None), "no running log node has pages"),
            ([10, 10], (2, [25, 30], None), "only 2 running members"),
        ] {
            let error = check(pages, last_replica).unwrap_err();
            assert!(error.contains(expected_error), "{pages:?}: {error}");
        }
    }
}
