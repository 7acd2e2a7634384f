//! A model of a cell's compute nodes, each with a real balancer, under scripted demand.

use std::collections::BTreeMap;

use celldb_placement::balance::{Balancer, GroupUsage, NodeUsage};
use celldb_placement::create_map;
use celldb_protocol::map::{NodeEntry, Role};
use celldb_protocol::{CellMap, Epoch, GroupId, NodeId, ZoneId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const GROUP_COUNT: u16 = 64;
const DATABASE_COUNT: u16 = 4000;
const BUSY_LOAD: f32 = 0.8;
/// A group keeps its successor unless another one is better by this much.
const MAX_EXCESS_LOAD: f32 = 0.05;
const SEED_COUNT: u16 = 512;
const TICKS_PER_SECOND: u32 = 10;
const TICKS_PER_HANDOFF: u32 = 3;

struct Cell {
    map: CellMap,
    balancers: BTreeMap<NodeId, Balancer>,
    epochs: BTreeMap<GroupId, Epoch>,
    demands: BTreeMap<GroupId, f32>,
    handoff_count: u32,
}

impl Cell {
    /// Returns a cell with two compute nodes per zone.
    fn new() -> Self {
        let create_node = |id: u32| {
            let role = if id < 6 { Role::Compute } else { Role::Log };
            let zone = ZoneId((id % 3) as u8);
            (NodeId(id), NodeEntry { name: id.to_string(), role, zone, is_drained: false })
        };
        let map = create_map((0..15).map(create_node).collect(), GROUP_COUNT);
        let balancers =
            map.list_nodes(Role::Compute).map(|node| (node, Balancer::new(node, BUSY_LOAD)));
        let epochs = map.groups.range(GroupId(1)..).map(|(group, placement)| {
            (*group, Epoch { node: placement.succession[0], ..Epoch::default() })
        });
        let (balancers, epochs) = (balancers.collect(), epochs.collect());
        Self { map, balancers, epochs, demands: BTreeMap::new(), handoff_count: 0 }
    }

    /// Spreads `total_load` over the databases by Zipf's law, with the busiest in group `seed`,
    /// modulo the number of groups.
    fn set_demand(&mut self, total_load: f32, seed: u16) {
        let hot_group = (seed - 1) % GROUP_COUNT + 1;
        let get_weight = |rank: u16| 1.0 / f32::from(rank + 1);
        let scale = total_load / (0..DATABASE_COUNT).map(get_weight).sum::<f32>();
        let mut random = StdRng::seed_from_u64(seed.into());
        self.demands.clear();
        for rank in 0..DATABASE_COUNT {
            let group = if rank == 0 { hot_group } else { random.random_range(1..=GROUP_COUNT) };
            *self.demands.entry(GroupId(group)).or_default() += scale * get_weight(rank);
        }
    }

    fn get_demand(&self, node: NodeId) -> f32 {
        self.list_groups(node).map(|group| self.demands[&group]).sum()
    }

    fn get_max_demand(&self) -> f32 {
        self.balancers.keys().map(|node| self.get_demand(*node)).fold(0.0, f32::max)
    }

    /// Returns a load that some survivor of `zone` reaches with any choice of successors.
    fn compute_load_bound(&self, zone: ZoneId) -> f32 {
        let (lost_nodes, survivors): (Vec<_>, Vec<_>) =
            self.balancers.keys().copied().partition(|node| self.map.nodes[node].zone == zone);
        let lost_groups = lost_nodes.iter().flat_map(|node| self.list_groups(*node));
        let max_lost_demand = lost_groups.map(|group| self.demands[&group]).fold(0.0, f32::max);
        let demands = survivors.iter().map(|node| self.get_demand(*node));
        let mean_demand = self.demands.values().sum::<f32>() / survivors.len() as f32;
        let min_demand = demands.clone().fold(f32::MAX, f32::min);
        demands.fold(mean_demand.max(min_demand + max_lost_demand), f32::max)
    }

    fn list_groups(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.epochs.iter().filter(move |(_, epoch)| epoch.node == node).map(|(group, _)| *group)
    }

    fn is_at_home(&self, group: GroupId) -> bool {
        self.epochs[&group].node == self.map.groups[&group].succession[0]
    }

    fn run(&mut self, seconds: u32) {
        let nodes: Vec<_> = self.balancers.keys().copied().collect();
        for tick in 0..seconds * TICKS_PER_SECOND {
            for &node in &nodes {
                self.report_load(node);
                if tick % TICKS_PER_HANDOFF == 0 {
                    self.hand_off_group(node);
                }
            }
        }
    }

    /// A saturated node uses one core, whatever the demand.
    fn report_load(&mut self, node: NodeId) {
        let saturation = self.get_demand(node).max(1.0);
        let measure = |group| GroupUsage {
            group,
            epoch: self.epochs[&group],
            load: self.demands[&group] / saturation,
            is_concurrent: true,
        };
        let groups = self.list_groups(node).map(measure).collect();
        let usage = NodeUsage { groups, speed: 1.0, has_queue: saturation > 1.0 };
        let peers = self.balancers.keys().copied().filter(|peer| *peer != node).collect();
        let report = self.balancers.get_mut(&node).unwrap().handle_tick(&usage, peers, &self.map);
        for (_, balancer) in self.balancers.iter_mut().filter(|(peer, _)| **peer != node) {
            balancer.handle_report(node, &report);
        }
    }

    fn hand_off_group(&mut self, node: NodeId) {
        let balancer = &self.balancers[&node];
        let homes =
            self.list_groups(node).map(|group| (group, self.map.groups[&group].succession[0]));
        let returns = homes.filter(|&(group, home)| {
            home != node
                && self.balancers.contains_key(&home)
                && balancer.can_return_group(group, home)
        });
        let Some((group, target)) = returns.chain(balancer.plan_shedding()).next() else { return };
        self.balancers.get_mut(&node).unwrap().record_handoff(group, target);
        self.set_owner(group, target);
        self.handoff_count += 1;
    }

    fn set_owner(&mut self, group: GroupId, node: NodeId) {
        let epoch = self.epochs.get_mut(&group).unwrap();
        (epoch.counter, epoch.node) = (epoch.counter + 1, node);
    }

    /// Removes the nodes of `zone`, after checking that the survivors agree on each successor.
    fn remove_zone(&mut self, zone: ZoneId) {
        self.balancers.retain(|node, _| self.map.nodes[node].zone != zone);
        let views =
            self.balancers.values().map(|balancer| balancer.list_preferred_owners().collect());
        let views: Vec<Vec<_>> = views.collect();
        assert!(views.iter().all(|view| *view == views[0]));
        for &(group, [owner, successor]) in &views[0] {
            if !self.balancers.contains_key(&owner) {
                assert!(self.balancers.contains_key(&successor));
                self.set_owner(group, successor);
            }
        }
    }
}

fn start_cell(total_load: f32, seed: u16) -> Cell {
    let mut cell = Cell::new();
    cell.set_demand(total_load, seed);
    cell.run(5);
    cell
}

#[test]
fn moves_nothing_while_no_node_is_busy() {
    let mut cell = Cell::new();
    for seed in 1..=SEED_COUNT {
        cell.set_demand(1.0, seed);
        cell.set_demand((BUSY_LOAD - 0.01) / cell.get_max_demand(), seed);
        cell.run(10);
    }
    assert_eq!(cell.handoff_count, 0);
}

#[test]
fn busy_node_keeps_its_hot_group_and_gets_the_others_back() {
    let mut cell = start_cell(3.6, 1);
    let handoff_count = cell.handoff_count;
    assert!(handoff_count > 0 && cell.is_at_home(GroupId(1)));
    assert!(cell.get_max_demand() < BUSY_LOAD);
    cell.run(120);
    assert_eq!(cell.handoff_count, handoff_count);
    cell.set_demand(1.0, 1);
    cell.run(5);
    assert_eq!(cell.handoff_count, 2 * handoff_count);
    assert!(cell.epochs.keys().all(|group| cell.is_at_home(*group)));
}

#[test]
fn shed_tenant_does_not_return_although_the_hold_lowered_its_load() {
    let mut cell = start_cell(0.1, 1);
    let group = GroupId(1);
    let (owner, target) = (cell.epochs[&group].node, cell.map.groups[&group].succession[1]);
    cell.demands.insert(group, 1.0);
    cell.run(2);
    cell.demands.insert(group, 0.0);
    [owner, target].repeat(5).into_iter().for_each(|node| cell.report_load(node));
    cell.balancers.get_mut(&owner).unwrap().record_handoff(group, target);
    cell.set_owner(group, target);
    cell.demands.insert(group, 0.3);
    cell.run(2);
    assert!(!cell.is_at_home(group));
}

#[test]
fn group_with_backlog_does_not_return_while_shedding_is_disabled() {
    let (map, group) = (Cell::new().map, GroupId(1));
    let (home, node) = (map.groups[&group].succession[0], map.groups[&group].succession[1]);
    let can_return = |load| {
        let mut balancer = Balancer::new(node, 100.0);
        let epoch = Epoch { node, ..Epoch::default() };
        let groups = vec![GroupUsage { group, epoch, load, is_concurrent: true }];
        let usage = NodeUsage { groups, speed: 1.0, has_queue: load > 1.0 };
        balancer.handle_tick(&usage, vec![home], &map);
        balancer.can_return_group(group, home)
    };
    assert_eq!([0.9, 1.5].map(can_return), [true, false]);
}

#[test]
fn moves_nothing_during_or_after_overload() {
    let mut cell = start_cell(2.4, 1);
    cell.set_demand(18.0, 1);
    cell.run(30);
    // The hot group's clients have the longest backlog.
    cell.set_demand(2.4, 1);
    cell.demands.insert(GroupId(1), 1.0);
    cell.run(5);
    cell.set_demand(2.4, 1);
    cell.run(60);
    assert_eq!(cell.handoff_count, 0);
}

#[test]
fn spreads_lost_zone_evenly_wherever_the_hot_group_is() {
    let (mut worst_planned_load, mut worst_static_load) = (0.0, 0.0);
    for (seed, zone) in
        (1..=SEED_COUNT).flat_map(|seed| (0..3).map(move |zone| (seed, ZoneId(zone))))
    {
        let mut cell = start_cell(2.8, seed);
        let load_bound = cell.compute_load_bound(zone);
        cell.remove_zone(zone);
        let excess_load = cell.get_max_demand() - load_bound;
        assert!(
            excess_load < MAX_EXCESS_LOAD,
            "seed={seed} zone={zone:?} excess_load={excess_load}"
        );
        worst_planned_load = cell.get_max_demand().max(worst_planned_load);
        for (group, placement) in cell.map.groups.clone().range(GroupId(1)..) {
            let survivor =
                placement.succession.iter().find(|node| cell.balancers.contains_key(node));
            cell.set_owner(*group, *survivor.unwrap());
        }
        worst_static_load = cell.get_max_demand().max(worst_static_load);
    }
    println!("busiest survivor: {worst_planned_load} by load, {worst_static_load} by the map");
    assert!(worst_planned_load < 1.0 && worst_static_load > 1.0);
}
