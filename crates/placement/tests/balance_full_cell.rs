//! A model of a full cell's compute nodes, with real estimators and balancers, and open-loop clients.
//!
//! Demand is in cores of a node at full speed. Measurements are noisy, and reports are late or lost.
//! A handoff can fail, pauses its group, and makes it more expensive until its cache is warm.

use std::collections::VecDeque;
use std::rc::Rc;

use celldb_placement::balance::{Balancer, GroupSample, LoadEstimator, NodeSample, estimate_load};
use celldb_placement::create_map;
use celldb_protocol::load::LoadReport;
use celldb_protocol::map::{NodeEntry, Role};
use celldb_protocol::{CellMap, Epoch, GroupId, NodeId, ZoneId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const COMPUTE_NODE_COUNT: usize = 21;
const GROUP_COUNT: usize = 64;
const DATABASE_COUNT: usize = 4000;
/// The hot spot moves among this many databases.
const LARGE_DATABASE_COUNT: usize = 8;
/// The busiest group then needs about 0.9 of a node, and 14 nodes are 85-90% busy.
const PEAK_DEMAND: f32 = 7.2;
/// The environment variable `SEED_COUNT` overrides it.
const DEFAULT_SEED_COUNT: u64 = 9;

const TICKS_PER_SECOND: u32 = 10;
const TICKS_PER_HANDOFF: u32 = 3;
const HANDOFF_PAUSE_TICKS: u32 = 2;
const TAKEOVER_PAUSE_TICKS: u32 = 4;
const HANDOFF_FAILURE_PROBABILITY: f64 = 0.25;
/// For this long after a change of owner, a group's requests cost [`COLD_COST_FACTOR`] times as much.
const COLD_TICKS: u32 = 10;
const COLD_COST_FACTOR: f32 = 1.3;
/// A node that has returned gets no group for this long.
const PROBATION_TICKS: u32 = 50;
const REPORT_LOSS_PROBABILITY: f64 = 0.05;
const MAX_REPORT_DELAY_TICKS: u32 = 3;

struct Node {
    balancer: Balancer,
    estimator: LoadEstimator,
    speed: f32,
    /// `None` while it is down.
    started_at: Option<u32>,
    /// Each with its delivery time and its sender.
    reports: VecDeque<(u32, NodeId, Rc<LoadReport>)>,
}

#[derive(Default)]
struct Group {
    epoch: Epoch,
    demand: f32,
    /// In cores times ticks.
    backlog: f32,
    /// The work that has arrived in each of the last ticks, newest first.
    arrivals: VecDeque<f32>,
    paused_until: u32,
    retry_at: u32,
    is_pinned: bool,
    handoff_count: u32,
}

impl Group {
    /// Returns the age of the oldest request that waits.
    fn update_delay_ticks(&mut self) -> usize {
        let mut remaining_work = self.backlog;
        let is_waiting = |work: &&f32| {
            remaining_work -= **work;
            remaining_work + **work > 1e-4
        };
        let tick_count = self.arrivals.iter().take_while(is_waiting).count();
        self.arrivals.truncate(tick_count);
        tick_count
    }
}

/// The results of one run, or the worst of several.
#[derive(Clone, Copy, Debug, Default)]
struct Outcome {
    /// The longest that a request has waited.
    max_delay_seconds: f32,
    final_delay_seconds: f32,
    handoff_count: u32,
    /// The handoffs of the busiest group.
    hot_handoff_count: u32,
}

struct Cell {
    map: CellMap,
    nodes: Vec<Node>,
    groups: Vec<Group>,
    /// The index of each database's group, by the database's rank.
    group_indexes: Vec<usize>,
    /// The exponent of the load in the busy time: 0.5 with batching, and 1 without.
    busy_exponent: f32,
    /// The most sessions that a group has.
    client_count: usize,
    /// Starts as [`COLD_TICKS`].
    cold_tick_count: u32,
    random: StdRng,
    outcome: Outcome,
    now: u32,
}

fn get_group_id(index: usize) -> GroupId {
    GroupId(index as u16 + 1)
}

fn create_balancer(index: usize) -> Balancer {
    Balancer::new(NodeId(index as u32), estimate_load(0.95))
}

impl Cell {
    /// Returns a cell that has run at `total_demand` for 10 s.
    fn start(seed: u64, total_demand: f32) -> Self {
        let create_entry = |id: u32| {
            let role = if (id as usize) < COMPUTE_NODE_COUNT { Role::Compute } else { Role::Log };
            let zone = ZoneId((id % 3) as u8);
            (NodeId(id), NodeEntry { name: id.to_string(), role, zone, is_drained: false })
        };
        let map = create_map((0..39).map(create_entry).collect(), GROUP_COUNT as u16);
        let create_node = |index| Node {
            balancer: create_balancer(index),
            estimator: LoadEstimator::default(),
            speed: 1.0,
            started_at: Some(0),
            reports: VecDeque::new(),
        };
        let create_group = |index| {
            let node = map.groups[&get_group_id(index)].succession[0];
            Group { epoch: Epoch { node, ..Epoch::default() }, ..Group::default() }
        };
        let mut random = StdRng::seed_from_u64(seed);
        // The large databases are in different groups, or one group would exceed every node.
        let mut group_indexes =
            rand::seq::index::sample(&mut random, GROUP_COUNT, LARGE_DATABASE_COUNT).into_vec();
        group_indexes.extend((LARGE_DATABASE_COUNT..DATABASE_COUNT).map(|rank| rank % GROUP_COUNT));
        let mut cell = Self {
            nodes: (0..COMPUTE_NODE_COUNT).map(create_node).collect(),
            groups: (0..GROUP_COUNT).map(create_group).collect(),
            map,
            group_indexes,
            busy_exponent: if seed.is_multiple_of(3) { 1.0 } else { 0.5 },
            client_count: 300,
            cold_tick_count: COLD_TICKS,
            random,
            outcome: Outcome::default(),
            now: PROBATION_TICKS,
        };
        cell.set_demand(total_demand);
        cell.run(10);
        cell.outcome = Outcome::default();
        cell
    }

    fn set_demand(&mut self, total_demand: f32) {
        let get_weight = |rank: usize| 1.0 / (rank + 1) as f32;
        let scale = total_demand / (0..DATABASE_COUNT).map(get_weight).sum::<f32>();
        self.groups.iter_mut().for_each(|group| group.demand = 0.0);
        for (rank, index) in self.group_indexes.iter().enumerate() {
            self.groups[*index].demand += scale * get_weight(rank);
        }
    }

    fn move_hot_spot(&mut self) {
        self.group_indexes[..LARGE_DATABASE_COUNT].rotate_left(1);
        self.set_demand(self.groups.iter().map(|group| group.demand).sum());
    }

    fn get_owner(&self, group_index: usize) -> usize {
        self.groups[group_index].epoch.node.0 as usize
    }

    fn get_hot_owner(&self) -> usize {
        self.get_owner(self.group_indexes[0])
    }

    fn list_groups(&self, node: usize) -> Vec<usize> {
        (0..GROUP_COUNT).filter(|index| self.get_owner(*index) == node).collect()
    }

    fn is_eligible(&self, node: usize) -> bool {
        self.nodes[node].started_at.is_some_and(|time| self.now >= time + PROBATION_TICKS)
    }

    /// Returns the owner and the successor of a group, as `node` knows them.
    fn get_preferred_owners(&self, node: usize, group_index: usize) -> [usize; 2] {
        let mut owners = self.nodes[node].balancer.list_preferred_owners();
        let (_, nodes) = owners.find(|(group, _)| *group == get_group_id(group_index)).unwrap();
        nodes.map(|node| node.0 as usize)
    }

    fn stop_zone(&mut self, zone: usize) {
        (zone..COMPUTE_NODE_COUNT).step_by(3).for_each(|node| self.nodes[node].started_at = None);
        for index in 0..GROUP_COUNT {
            let order = &self.map.groups[&get_group_id(index)].succession;
            let preferred_owners = self.get_preferred_owners((zone + 1) % 3, index);
            let mut candidates =
                preferred_owners.into_iter().chain(order.iter().map(|node| node.0 as usize));
            if self.get_owner(index) % 3 == zone {
                let successor = candidates.find(|node| node % 3 != zone).unwrap();
                self.set_owner(index, successor, TAKEOVER_PAUSE_TICKS);
            }
        }
    }

    fn start_zone(&mut self, zone: usize) {
        for index in (zone..COMPUTE_NODE_COUNT).step_by(3) {
            let node = &mut self.nodes[index];
            (node.balancer, node.estimator) = (create_balancer(index), LoadEstimator::default());
            node.started_at = Some(self.now);
            node.reports.clear();
        }
    }

    fn set_owner(&mut self, group_index: usize, node: usize, pause_ticks: u32) {
        let group = &mut self.groups[group_index];
        (group.epoch.counter, group.epoch.node) = (group.epoch.counter + 1, NodeId(node as u32));
        group.paused_until = self.now + pause_ticks;
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * TICKS_PER_SECOND {
            self.now += 1;
            for node in 0..COMPUTE_NODE_COUNT {
                if self.nodes[node].started_at.is_some() {
                    let sample = self.serve_requests(node);
                    self.exchange_reports(node, &sample);
                    if (self.now + node as u32).is_multiple_of(TICKS_PER_HANDOFF) {
                        self.hand_off_group(node);
                    }
                }
            }
            let delay_ticks = self.groups.iter_mut().map(Group::update_delay_ticks).max().unwrap();
            let delay = delay_ticks as f32 / TICKS_PER_SECOND as f32;
            self.outcome.final_delay_seconds = delay;
            self.outcome.max_delay_seconds = self.outcome.max_delay_seconds.max(delay);
        }
    }

    /// Gives each group an equal part of the node, and what it does not use to the others.
    fn serve_requests(&mut self, node: usize) -> NodeSample {
        let mut indexes = self.list_groups(node);
        for &index in &indexes {
            let group = &mut self.groups[index];
            group.arrivals.push_front(group.demand * self.random.random_range(0.8..1.2));
            group.backlog += group.arrivals[0];
        }
        indexes.retain(|index| self.groups[*index].paused_until <= self.now);
        indexes.sort_by(|left, right| {
            self.groups[*left].backlog.total_cmp(&self.groups[*right].backlog)
        });
        let speed = self.nodes[node].speed * self.random.random_range(0.9..1.1);
        let (mut capacity, mut groups) = (speed, Vec::new());
        for (position, &index) in indexes.iter().enumerate() {
            let group = &mut self.groups[index];
            let is_cold = self.now < group.paused_until + self.cold_tick_count;
            let cost = if is_cold { COLD_COST_FACTOR } else { 1.0 };
            let time = (group.backlog * cost).min(capacity / (indexes.len() - position) as f32);
            capacity -= time;
            group.backlog = (group.backlog - time / cost).max(0.0);
            let session_count = 100.0 * time / speed + 600.0 * group.backlog;
            groups.push(GroupSample {
                group: get_group_id(index),
                epoch: group.epoch,
                running_time: time,
                active_session_count: self.client_count.min(session_count as usize),
            });
        }
        let load = (1.0 - capacity / speed).clamp(0.001, 1.0);
        let busy_share = load.powf(self.busy_exponent);
        // A short burst is rarely interrupted, so a node with little load looks fast.
        let apparent_speed = speed + (1.0 - speed) * (1.0 - 2.0 * busy_share).max(0.0);
        NodeSample { busy_share, cpu_share: busy_share * apparent_speed, stolen_share: 0.0, groups }
    }

    fn exchange_reports(&mut self, index: usize, sample: &NodeSample) {
        let peers =
            (0..COMPUTE_NODE_COUNT).filter(|peer| *peer != index && self.is_eligible(*peer));
        let peers = peers.map(|peer| NodeId(peer as u32)).collect();
        let node = &mut self.nodes[index];
        while let Some((_, sender, report)) = node.reports.pop_front_if(|it| it.0 <= self.now) {
            node.balancer.handle_report(sender, &report);
        }
        let usage = node.estimator.estimate_usage(sample);
        let report = Rc::new(node.balancer.handle_tick(&usage, peers, &self.map));
        for (peer, node) in self.nodes.iter_mut().enumerate() {
            let is_lost = self.random.random_bool(REPORT_LOSS_PROBABILITY);
            if peer != index && node.started_at.is_some() && !is_lost {
                let time = self.now + self.random.random_range(0..=MAX_REPORT_DELAY_TICKS);
                node.reports.push_back((time, NodeId(index as u32), Rc::clone(&report)));
            }
        }
    }

    fn hand_off_group(&mut self, node: usize) {
        let balancer = &self.nodes[node].balancer;
        let get_home = |group| (group, self.map.groups[&group].succession[0]);
        let homes = self.list_groups(node).into_iter().map(get_group_id).map(get_home);
        let returns = homes.filter(|&(group, home)| {
            home.0 as usize != node
                && self.is_eligible(home.0 as usize)
                && balancer.can_return_group(group, home)
        });
        let handoff = returns.chain(balancer.plan_shedding()).find(|(group, _)| {
            let group = &self.groups[usize::from(group.0) - 1];
            self.now >= group.retry_at.max(group.paused_until + 1)
        });
        let Some((group, target)) = handoff else { return };
        let index = usize::from(group.0) - 1;
        if self.groups[index].is_pinned || self.random.random_bool(HANDOFF_FAILURE_PROBABILITY) {
            self.groups[index].retry_at = self.now + 2 * TICKS_PER_HANDOFF;
            self.nodes[node].balancer.record_failed_handoff(group);
        } else {
            self.nodes[node].balancer.record_handoff(group, target);
            self.set_owner(index, target.0 as usize, HANDOFF_PAUSE_TICKS);
            self.outcome.handoff_count += 1;
            self.groups[index].handoff_count += 1;
            self.outcome.hot_handoff_count += u32::from(index == self.group_indexes[0]);
        }
    }
}

/// Runs `scenario` with every seed, and checks the worst value of each result against `limit`.
fn check_scenario(total_demand: f32, limit: Outcome, scenario: impl Fn(&mut Cell)) {
    type Getter = fn(&Outcome) -> f32;
    let run_seed = |seed| {
        let mut cell = Cell::start(seed, total_demand);
        scenario(&mut cell);
        cell.outcome
    };
    let seed_count =
        std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let outcomes = Vec::from_iter((0..seed_count).map(run_seed));
    let results: [(&str, Getter); 4] = [
        ("max_delay_seconds", |outcome| outcome.max_delay_seconds),
        ("final_delay_seconds", |outcome| outcome.final_delay_seconds),
        ("handoff_count", |outcome| outcome.handoff_count as f32),
        ("hot_handoff_count", |outcome| outcome.hot_handoff_count as f32),
    ];
    let mut violations = Vec::new();
    for (name, get_value) in results {
        let mut values = Vec::from_iter(outcomes.iter().map(get_value).zip(0..));
        values.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (median, (worst, seed)) = (values[values.len() / 2].0, values[values.len() - 1]);
        println!("{name}: median {median:.1}, worst {worst:.1} with seed {seed}");
        violations.extend((worst > get_value(&limit)).then_some((name, worst, seed)));
    }
    assert!(violations.is_empty(), "{violations:?} exceed {limit:?}");
}

fn create_limit(max_delay_seconds: f32, handoff_count: u32, hot_handoff_count: u32) -> Outcome {
    Outcome { max_delay_seconds, final_delay_seconds: 1.0, handoff_count, hot_handoff_count }
}

#[test]
fn steady_peak_needs_no_more_handoffs() {
    check_scenario(PEAK_DEMAND, create_limit(1.0, 2, 0), |cell| cell.run(120));
}

#[test]
fn moving_hot_spot_loses_its_neighbors_and_stays() {
    check_scenario(PEAK_DEMAND, create_limit(2.0, 40, 0), |cell| {
        for _ in 0..6 {
            cell.move_hot_spot();
            cell.run(20);
        }
    });
}

#[test]
fn busy_tenant_leaves_slow_node_once() {
    for speed in [0.15, 0.5, 0.7] {
        check_scenario(PEAK_DEMAND, create_limit(4.0, 20, 1), |cell| {
            let owner = cell.get_hot_owner();
            cell.nodes[owner].speed = speed;
            cell.run(70);
        });
    }
}

#[test]
fn single_client_stays_on_slow_node() {
    let limit = Outcome { final_delay_seconds: f32::MAX, ..create_limit(f32::MAX, 10, 0) };
    check_scenario(PEAK_DEMAND, limit, |cell| {
        let owner = cell.get_hot_owner();
        (cell.client_count, cell.nodes[owner].speed) = (1, 0.3);
        cell.run(20);
    });
}

#[test]
fn busy_tenant_leaves_slow_successor() {
    check_scenario(PEAK_DEMAND, create_limit(5.0, 30, 2), |cell| {
        let owner = cell.get_hot_owner();
        let [_, successor] = cell.get_preferred_owners(owner, cell.group_indexes[0]);
        cell.nodes[successor].speed = 0.3;
        cell.stop_zone(owner % 3);
        cell.run(60);
    });
}

#[test]
fn no_busy_tenant_fails_over_to_node_that_is_known_to_be_slow() {
    check_scenario(PEAK_DEMAND, create_limit(2.0, 30, 0), |cell| {
        let owner = cell.get_hot_owner();
        let [_, successor] = cell.get_preferred_owners(owner, cell.group_indexes[0]);
        cell.nodes[successor].speed = 0.3;
        cell.run(15);
        cell.outcome = Outcome::default();
        cell.stop_zone(owner % 3);
        assert_ne!(cell.get_hot_owner(), successor);
        cell.run(30);
    });
}

#[test]
fn busy_tenant_leaves_heavy_neighbor_that_cannot_move() {
    check_scenario(PEAK_DEMAND, create_limit(4.0, 20, 1), |cell| {
        let (owner, neighbor) = (cell.get_hot_owner(), cell.group_indexes[1]);
        cell.set_owner(neighbor, owner, 0);
        cell.groups[neighbor].is_pinned = true;
        cell.run(60);
    });
}

#[test]
fn recovered_node_gets_groups_again() {
    check_scenario(PEAK_DEMAND, create_limit(4.0, 30, 1), |cell| {
        let owner = cell.get_hot_owner();
        cell.nodes[owner].speed = 0.15;
        cell.run(20);
        cell.nodes[owner].speed = 1.0;
        cell.run(100);
        assert!(!cell.list_groups(owner).is_empty());
    });
}

/// Every 10 s, a fifth of the nodes get a new speed. Every 20 s the hot spot moves.
fn run_on_uneven_machines(cell: &mut Cell, seconds: u32) {
    for _ in 0..seconds / 10 {
        for node in &mut cell.nodes {
            if cell.random.random_bool(0.2) {
                node.speed = cell.random.random_range(0.5..1.5_f32).min(1.0);
            }
        }
        if cell.random.random_bool(0.5) {
            cell.move_hot_spot();
        }
        cell.run(10);
    }
}

#[test]
fn survives_loss_and_return_of_zone_on_uneven_machines() {
    // With the higher demand, the busiest tenant exceeds even a fast node of its own.
    for (total_demand, max_delay) in [(PEAK_DEMAND, 4.0), (1.15 * PEAK_DEMAND, 15.0)] {
        let limit = Outcome { final_delay_seconds: max_delay, ..create_limit(max_delay, 120, 5) };
        check_scenario(total_demand, limit, |cell| {
            run_on_uneven_machines(cell, 30);
            let zone = cell.random.random_range(0..3);
            cell.stop_zone(zone);
            run_on_uneven_machines(cell, 60);
            cell.start_zone(zone);
            run_on_uneven_machines(cell, 30);
        });
    }
}

/// Each node's speed has a level that lasts 10 s or more, and noise that changes every second.
#[test]
fn survivors_near_capacity_do_not_pass_groups_in_circles() {
    let limit = Outcome { final_delay_seconds: 12.0, ..create_limit(12.0, 100, 4) };
    check_scenario(1.04 * PEAK_DEMAND, limit, |cell| {
        cell.cold_tick_count = 4 * TICKS_PER_SECOND;
        cell.groups.iter_mut().for_each(|group| group.handoff_count = 0);
        let zone = cell.random.random_range(0..3);
        cell.stop_zone(zone);
        let mut levels = [1.0; COMPUTE_NODE_COUNT];
        for second in 0..30 {
            if second % 10 == 5 {
                cell.move_hot_spot();
            }
            for (node, level) in cell.nodes.iter_mut().zip(&mut levels) {
                if second == 0 || (second % 10 == 0 && cell.random.random_bool(0.3)) {
                    *level = cell.random.random_range(0.5..1.3_f32).min(1.0);
                }
                node.speed = *level * cell.random.random_range(0.7..1.1_f32).min(1.0);
            }
            cell.run(1);
        }
        let max_handoff_count = cell.groups.iter().map(|group| group.handoff_count).max().unwrap();
        assert!(max_handoff_count <= 5, "one group has moved {max_handoff_count} times");
    });
}

#[test]
fn moves_nothing_at_three_times_the_capacity() {
    for has_lost_zone in [false, true] {
        let limit = Outcome { final_delay_seconds: f32::MAX, ..create_limit(f32::MAX, 0, 0) };
        check_scenario(PEAK_DEMAND / 2.0, limit, |cell| {
            if has_lost_zone {
                cell.stop_zone(0);
                cell.run(2);
            }
            cell.nodes.iter_mut().step_by(4).for_each(|node| node.speed = 0.6);
            cell.set_demand(3.0 * COMPUTE_NODE_COUNT as f32);
            cell.run(30);
            // Admission has refused all but the last requests.
            cell.groups.iter_mut().for_each(|group| group.backlog = 5.0 * group.demand);
            cell.set_demand(PEAK_DEMAND / 2.0);
            cell.run(8);
        });
    }
}
