//! Placement of a full cell whose skewed tenants grow to 20 TB, on the pool that is planned for it.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::capacity::plan_pool;
use celldb_placement::utilization::{CellUtilization, Utilization, is_primary_page_replica};
use celldb_placement::{
    apply_change, count_unbalanced_groups, create_map, is_group_oversized,
    plan_automatic_rebalance, plan_evacuation, plan_rebalance, select_database_to_regroup,
};
use celldb_protocol::map::{CapacityPlan, GroupUsage, NodeEntry, Role};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, DatabaseId, GroupId, NodeId, ZoneId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

const GROUP_COUNT: u16 = 64;
const TENANT_COUNT: usize = 4000;
const CELL_BYTES: f64 = 20e12;
const MAX_TENANT_BYTES: f64 = 1e12;
const REQUESTS_PER_SECOND: f64 = 40_000.0;
const GROWTH_STEP_COUNT: u32 = 25;
const PLAN: CapacityPlan = CapacityPlan {
    table_count: 0,
    log_cache_mib: None,
    disk_iops: 20_000,
    compute_cache_mib: 16 << 10,
    requests_per_second: 10_000_000,
    connection_count: 2_000_000,
    size_mib: 4_768_371_582,
    max_client_connections: 20_000,
    session_memory_mib: 1024,
    page_disk_mib: 2 << 20,
};

struct Tenant {
    group: GroupId,
    final_bytes: f64,
    requests_per_second: f64,
}

struct Cell {
    map: CellMap,
    tenants: Vec<Tenant>,
    copied_bytes: u64,
}

fn build_nodes(log_node_count: usize) -> BTreeMap<NodeId, NodeEntry> {
    let pool = plan_pool(TENANT_COUNT, &(&PLAN).into(), &(&PLAN).into()).unwrap();
    let counts = [
        (Role::Log, log_node_count),
        (Role::Compute, pool.compute_nodes[0]),
        (Role::Gateway, pool.gateways[0]),
    ];
    let mut nodes = BTreeMap::new();
    for (role, count) in counts {
        for index in 0..3 * count as u32 {
            let (name, zone) = (role.to_string(), ZoneId((index % 3) as u8));
            let entry = NodeEntry { name, role, zone, is_drained: false };
            nodes.insert(NodeId(role as u32 * 1000 + index), entry);
        }
    }
    nodes
}

fn count_planned_log_nodes() -> usize {
    plan_pool(TENANT_COUNT, &(&PLAN).into(), &(&PLAN).into()).unwrap().log_nodes[0]
}

/// Returns Zipf-distributed values with the sum `total`, of which none exceeds `max_value`.
fn distribute_total(total: f64, max_value: f64) -> Vec<f64> {
    let build =
        |scale: f64| (1..=TENANT_COUNT).map(move |rank| (scale / rank as f64).min(max_value));
    build((0..50).fold(total / 10.0, |scale, _| scale * total / build(scale).sum::<f64>()))
        .collect()
}

impl Cell {
    /// With an even `seed`, the largest tenants are also the busiest.
    fn grow_from_seed(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut groups: Vec<_> =
            (1..=GROUP_COUNT).map(GroupId).cycle().take(TENANT_COUNT).collect();
        groups.shuffle(&mut random);
        let mut rates = distribute_total(REQUESTS_PER_SECOND, f64::INFINITY);
        if seed % 2 == 1 {
            rates.shuffle(&mut random);
        }
        let tenants =
            (groups.into_iter().zip(distribute_total(CELL_BYTES, MAX_TENANT_BYTES)).zip(rates))
                .map(|((group, final_bytes), requests_per_second)| Tenant {
                    group,
                    final_bytes,
                    requests_per_second,
                })
                .collect();
        let mut map = create_map(build_nodes(count_planned_log_nodes()), GROUP_COUNT);
        map.capacity_plan = Some(PLAN);
        let mut cell = Self { map, tenants, copied_bytes: 0 };
        for step in 1..=GROWTH_STEP_COUNT {
            let share = f64::from(step) / f64::from(GROWTH_STEP_COUNT);
            cell.record_usage(share);
            let peak = cell.find_peak(|node| node.page_space);
            assert!(peak <= 1.0, "seed={seed}, step={step}, peak={peak}");
            while cell.regroup_tenant() {
                cell.record_usage(share);
            }
            cell.rebalance_automatically(&BTreeSet::new());
        }
        cell
    }

    fn record_usage(&mut self, share: f64) {
        let mut usage = BTreeMap::<_, GroupUsage>::new();
        for Tenant { group, final_bytes, requests_per_second } in &self.tenants {
            let usage = usage.entry(*group).or_default();
            usage.page_bytes += (final_bytes * share) as u64;
            usage.page_operations_per_second += (requests_per_second * share * 2.5).round() as u32;
            usage.log_bytes_per_second += (requests_per_second * share * 800.0) as u32;
        }
        self.apply_change(&MapChange::RecordUsage(usage));
    }

    fn regroup_tenant(&mut self) -> bool {
        let groups = (1..=GROUP_COUNT).map(GroupId);
        let smallest_group =
            groups.clone().min_by_key(|group| self.map.get_usage(*group).page_bytes);
        let database =
            groups.filter(|group| is_group_oversized(&self.map, *group)).find_map(|group| {
                let tenants = (0..)
                    .map(DatabaseId)
                    .zip(&self.tenants)
                    .filter(|(_, tenant)| tenant.group == group);
                let page_counts =
                    tenants.map(|(id, tenant)| (id, (tenant.final_bytes / 4096.0) as u32));
                select_database_to_regroup(&self.map, group, page_counts.collect())
            });
        database.map(|id| self.tenants[id.0 as usize].group = smallest_group.unwrap()).is_some()
    }

    fn rebalance_automatically(&mut self, failed_nodes: &BTreeSet<NodeId>) {
        self.run_plan(|map| {
            plan_automatic_rebalance(map, failed_nodes, &BTreeSet::new(), BTreeSet::new())
        });
    }

    /// Carries out the steps of `plan` until it has none, and returns the number of rounds.
    fn run_plan(&mut self, plan: impl Fn(&CellMap) -> Vec<MapChange>) -> usize {
        (0..).find(|_| plan(&self.map).iter().map(|step| self.run_step(step)).count() == 0).unwrap()
    }

    fn run_step(&mut self, step: &MapChange) {
        let &MapChange::BeginRepair { group, generation, ref target } = step else {
            panic!("{step:?} is not a repair");
        };
        let members = &self.map.groups[&group].members;
        let new_members =
            target.iter().filter(|new| members.iter().all(|old| old.node != new.node));
        assert!(new_members.count() <= 1, "{step:?} enlists several nodes");
        if target.iter().any(|member| member.keeps_pages && !members.contains(member)) {
            self.copied_bytes += self.map.get_usage(group).page_bytes;
        }
        self.apply_change(step);
        self.apply_change(&MapChange::FinishRepair { group, generation: generation + 1 });
        let primaries = target.iter().filter(|member| is_primary_page_replica(member, target));
        let nodes = primaries.map(|member| member.node).collect();
        self.apply_change(&MapChange::SetPageReplicas { group, generation: generation + 2, nodes });
    }

    fn apply_change(&mut self, change: &MapChange) {
        self.map = apply_change(&self.map, change).unwrap();
    }

    fn find_peak(&self, get_share: fn(&Utilization) -> f64) -> f64 {
        CellUtilization::new(&self.map).nodes.values().map(get_share).fold(0.0, f64::max)
    }
}

#[test]
fn growing_tenants_overflow_no_node_of_planned_pool() {
    for seed in 0..40 {
        let cell = Cell::grow_from_seed(seed);
        let peak = cell.find_peak(|node| node.page_space.max(node.page_operations));
        assert!(peak <= 1.0, "seed={seed}, peak={peak}");
        // The log is planned for 24 hours and a copy of 8 hours.
        let log_hours = 32.0 / cell.find_peak(|node| node.log_rate);
        assert!(log_hours >= 24.0, "seed={seed}, log_hours={log_hours}");
    }
}

#[test]
fn replicas_of_lost_node_fit_on_several_others() {
    for seed in 0..20 {
        let mut cell = Cell::grow_from_seed(seed);
        let members = &cell.map.groups[&cell.tenants[0].group].members;
        let lost_node = members.iter().find(|member| member.keeps_pages).unwrap().node;
        let members = cell.map.groups.range(GroupId(1)..).flat_map(|(_, group)| &group.members);
        let replica_count = members.filter(|member| member.node == lost_node).count();
        let destination_count = plan_evacuation(&cell.map, lost_node).len();
        assert!(destination_count >= replica_count.min(3).max(replica_count / 2), "seed={seed}");
        cell.rebalance_automatically(&[lost_node].into());
        cell.run_plan(|map| plan_evacuation(map, lost_node));
        let peak = cell.find_peak(|node| node.page_space);
        assert!(peak <= 1.0, "seed={seed}, peak={peak}");
    }
}

#[test]
fn added_node_receives_only_its_share() {
    for seed in 0..20 {
        let mut cell = Cell::grow_from_seed(seed);
        cell.run_plan(plan_rebalance);
        cell.copied_bytes = 0;
        let node_count = count_planned_log_nodes() + 1;
        cell.apply_change(&MapChange::AddNodes(build_nodes(node_count)));
        cell.run_plan(plan_rebalance);
        let copied_shares = cell.copied_bytes as f64 / (3.0 * CELL_BYTES / node_count as f64);
        // Where size and load are unrelated, its share of the load takes further moves.
        let max_shares = if seed % 2 == 0 { 1.1 } else { 1.6 };
        assert!(
            (0.9..max_shares).contains(&copied_shares),
            "seed={seed}, copied_shares={copied_shares}"
        );
    }
}

#[test]
fn spreads_empty_groups_by_count() {
    let map = create_map(build_nodes(3), GROUP_COUNT);
    assert_eq!(plan_rebalance(&map), []);
    let mut cell = Cell { map, tenants: Vec::new(), copied_bytes: 0 };
    cell.apply_change(&MapChange::AddNodes(build_nodes(7)));
    assert!(count_unbalanced_groups(&cell.map) >= 36);
    cell.run_plan(plan_rebalance);
    for node in cell.map.list_nodes(Role::Log) {
        let members = cell.map.groups.range(GroupId(1)..).flat_map(|(_, group)| &group.members);
        let replicas: Vec<_> = members.filter(|member| member.node == node).collect();
        let page_replica_count = replicas.iter().filter(|member| member.keeps_pages).count();
        assert!((18..=19).contains(&replicas.len()), "node {node}: {}", replicas.len());
        assert!((9..=10).contains(&page_replica_count), "node {node}: {page_replica_count}");
    }
}

#[test]
fn removal_of_live_node_ends_beside_automatic_rebalancing_or_is_refused() {
    let mut refusal_count = 0;
    for (seed, page_disk_share) in (0..8).zip([0.6, 0.8, 0.9, 1.0].into_iter().cycle()) {
        let mut cell = Cell::grow_from_seed(seed);
        let plan = cell.map.capacity_plan.as_mut().unwrap();
        plan.page_disk_mib = (plan.page_disk_mib as f64 * page_disk_share) as u64;
        let node = cell.map.list_nodes(Role::Log).last().unwrap();
        let drain = MapChange::SetDrained { nodes: vec![node], is_drained: true };
        let Ok(map) = apply_change(&cell.map, &drain) else {
            refusal_count += 1;
            continue;
        };
        cell.map = map;
        cell.run_plan(|map| plan_evacuation(map, node));
        cell.rebalance_automatically(&BTreeSet::new());
        cell.run_plan(plan_rebalance);
        let mut members = cell.map.groups.values().flat_map(|placement| &placement.members);
        assert!(members.all(|member| member.node != node), "seed={seed}");
    }
    assert!((1..=6).contains(&refusal_count), "refusal_count={refusal_count}");
}
