//! Random partial failures, under which the cell must keep committing.
//!
//! A run divides the cell into the nodes of one fault budget and the *survivors*. Any link with a
//! faulty end may be cut, one-way, slow or lossy, and faulty nodes may stop, restart or have slow
//! disks. Links between survivors are intact, so a connected, healthy majority always exists.

use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::schedule::FaultBudget;
use crate::time::{SECOND, Step};
use crate::{COMMIT_TIMEOUT, Cell, CellOptions, Crash, Fault, Impairment, Statistics, Violation};

const MAX_LINK_DELAY: Step = 2 * SECOND;
/// Most round trips then exceed the sum of the timeouts after which a takeover is interrupted.
const MAX_ZONE_DELAY: Step = 8 * SECOND;
/// The messages in sequence that a commit can need: takeovers of the map and of the group, a repair
/// between them, the heartbeats that trigger each, and the fetch of the first pages.
const MAX_SEQUENTIAL_MESSAGE_COUNT: Step = 32;

/// Runs one to three fault patterns in turn. After the last, survivors may restart or become slow,
/// or the faulty zone may come and go.
pub fn run_seed_with_partial_failures(seed: u64) -> Result<Statistics, Violation> {
    let mut run = PartialFailureRun::start(SmallRng::seed_from_u64(seed))?;
    for _ in 0..[1, 1, 1, 2, 2, 3][run.random.random_range(0..6)] {
        run.end_faults();
        run.start_faults();
        let max_duration = [1, 1, 2, 2, 4, 12][run.random.random_range(0..6)] * SECOND;
        let duration = run.random.random_range(0..max_duration);
        run.verify_availability(duration)?;
    }
    match run.random.random_range(0..8) {
        0 => run.restart_survivors()?,
        1 => run.delay_survivors()?,
        2 => run.interrupt_zone()?,
        _ => {}
    }
    run.end_faults();
    run.verify_availability(0)?;
    Ok(run.cell.summarize_run())
}

struct PartialFailureRun {
    cell: Cell,
    budget: FaultBudget,
    active_faults: Vec<Fault>,

    random: SmallRng,
}

impl PartialFailureRun {
    fn start(mut random: SmallRng) -> Result<PartialFailureRun, Violation> {
        let options = CellOptions {
            log_nodes_per_zone: if random.random_bool(0.1) { 4 } else { 3 },
            compute_nodes_per_zone: if random.random_bool(0.25) { 2 } else { 1 },
            has_gateways: true,
            group_count: [1, 2, 3, 3][random.random_range(0..4)],
            replace_delay_ticks: if random.random_bool(0.2) { 300 } else { 60_000 },
            checkpoint_interval_ticks: 200,
            ..CellOptions::default()
        };
        let mut cell = Cell::new(random.random(), options.clone());
        let budget = FaultBudget::choose(&cell, &mut random);
        tracing::info!(?options, ?budget);
        cell.wait_for_recovery(&cell.list_nodes())?;
        cell.start_clients();
        cell.verify_availability(0, COMMIT_TIMEOUT)?;
        Ok(PartialFailureRun { cell, budget, active_faults: Vec::new(), random })
    }

    fn verify_availability(&mut self, duration: Step) -> Result<(), Violation> {
        let event = match self.cell.verify_availability(duration, COMMIT_TIMEOUT)? / SECOND {
            0..2 => "phases with a stall under 2 s",
            2..4 => "phases with a stall of 2-4 s",
            4..6 => "phases with a stall of 4-6 s",
            6..8 => "phases with a stall of 6-8 s",
            _ => "phases with a stall of 8-10 s",
        };
        self.cell.environment.checker.count_event(event);
        Ok(())
    }

    /// Loses the faulty nodes for good, and restarts any or all survivors once they have had the time
    /// to repair the cell. Before that, a restart would exceed the fault budget.
    fn restart_survivors(&mut self) -> Result<(), Violation> {
        self.start_fault(Fault::Isolate { nodes: self.budget.list_nodes() });
        self.verify_availability(COMMIT_TIMEOUT)?;
        let probability = [0.2, 0.5, 1.0][self.random.random_range(0..3)];
        let mut nodes = self.budget.list_survivors(&self.cell);
        nodes.retain(|_| self.random.random_bool(probability));
        let crash = self.choose_crash();
        self.cell.restart_nodes(&nodes, crash);
        self.cell.environment.checker.count_event("restarts of survivors");
        self.verify_availability(0)
    }

    /// Silences the faulty zone for moments that are around the zone timeout.
    fn interrupt_zone(&mut self) -> Result<(), Violation> {
        for _ in 0..self.random.random_range(1..8) {
            self.end_faults();
            self.cell.run_for(self.random.random_range(0..SECOND / 2))?;
            let nodes = self.budget.zone_nodes.clone();
            let is_paused = self.random.random();
            self.start_fault(if is_paused {
                Fault::Pause { nodes }
            } else {
                Fault::Isolate { nodes }
            });
            self.cell.run_for(self.random.random_range(0..SECOND / 2))?;
        }
        self.end_faults();
        self.cell.environment.checker.count_event("interrupted zones");
        self.verify_availability(0)
    }

    /// Delays a log node that every quorum may need, or all of its zone so that no repair helps, and
    /// restarts a compute node. No timeout of the protocol may keep the takeover from completing.
    fn delay_survivors(&mut self) -> Result<(), Violation> {
        let survivors = self.budget.list_survivors(&self.cell);
        let [log_node, compute_node] = [Role::Log, Role::Compute].map(|role| {
            let nodes =
                self.cell.get_map().list_nodes(role).filter(|node| survivors.contains(node));
            nodes.choose(&mut self.random).expect("two zones survive")
        });
        let (map, is_whole_zone) = (self.cell.get_map(), self.random.random::<bool>());
        let slow_nodes = Vec::from_iter(map.list_nodes(Role::Log).filter(|node| {
            *node == log_node
                || (is_whole_zone
                    && survivors.contains(node)
                    && map.nodes[node].zone == map.nodes[&log_node].zone)
        }));
        if is_whole_zone || self.random.random() {
            self.start_fault(Fault::Isolate { nodes: self.budget.list_nodes() });
        }
        let max_delay = if is_whole_zone { MAX_ZONE_DELAY } else { MAX_LINK_DELAY };
        let delay = self.random.random_range(0..=max_delay);
        if self.random.random() {
            self.start_fault(Fault::Delay { nodes: slow_nodes, delay });
        } else {
            // Every round trip takes `2 * delay`. Between two slow nodes, both directions have a backlog.
            let other_nodes = survivors.into_iter().filter(|node| !slow_nodes.contains(node));
            for (recipients, backlog) in
                [(other_nodes.collect(), 2 * delay), (slow_nodes.clone(), delay)]
            {
                let (senders, impairment) = (slow_nodes.clone(), Impairment::Backlog(backlog));
                self.start_fault(Fault::Impair { senders, recipients, impairment });
            }
        }
        self.cell.restart_nodes(&[compute_node], Crash::Kill);
        self.cell.environment.checker.count_event("slow survivors");
        let timeout = COMMIT_TIMEOUT + MAX_SEQUENTIAL_MESSAGE_COUNT * delay;
        self.cell.verify_availability(0, timeout).map(drop)
    }

    fn start_faults(&mut self) {
        for nodes in [self.budget.zone_nodes.clone(), vec![self.budget.extra_node]] {
            let mut peers = self.cell.list_nodes();
            peers.retain(|peer| !nodes.contains(peer));
            match self.random.random_range(0..8) {
                0 | 1 => self.start_fault(Fault::Stop { nodes, crash: Crash::PowerLoss }),
                2 => self.start_link_fault(&nodes, &peers),
                3 => {
                    let peers = self.choose_peers(peers);
                    self.start_link_fault(&nodes, &peers);
                }
                4 => nodes.iter().for_each(|node| self.start_node_fault(*node)),
                _ => self.start_link_matrix(&nodes),
            }
        }
    }

    /// Draws each link of `nodes` by itself.
    fn start_link_matrix(&mut self, nodes: &[NodeId]) {
        let probability = self.random.random_range(0.1..1.0);
        for &node in nodes {
            for peer in self.cell.list_nodes() {
                let is_drawn = nodes.contains(&peer) && peer <= node;
                if !is_drawn && self.random.random_bool(probability) {
                    self.start_link_fault(&[node], &[peer]);
                }
            }
            if self.random.random_bool(0.15) {
                self.start_node_fault(node);
            }
        }
    }

    /// Returns those of `peers` that have the role, or the zone, of a random one.
    fn choose_peers(&mut self, mut peers: Vec<NodeId>) -> Vec<NodeId> {
        let entries = &self.cell.get_map().nodes;
        let chosen = &entries[&peers[self.random.random_range(0..peers.len())]];
        match self.random.random() {
            true => peers.retain(|peer| entries[peer].role == chosen.role),
            false => peers.retain(|peer| entries[peer].zone == chosen.zone),
        }
        peers
    }

    fn start_link_fault(&mut self, nodes: &[NodeId], peers: &[NodeId]) {
        let random = &mut self.random;
        let impairment = match random.random_range(0..8) {
            0 => Some(Impairment::Delay(random.random_range(1..=MAX_LINK_DELAY))),
            1 => Some(Impairment::Delay(random.random_range(1..=MAX_LINK_DELAY / 4))),
            2 => Some(Impairment::MessageLoss { percent: random.random_range(1..100) }),
            3 => Some(Impairment::PacketLoss { percent: random.random_range(1..50) }),
            _ => None,
        };
        let directions = [(nodes, peers), (peers, nodes)];
        for (senders, recipients) in
            &directions[[0..1, 1..2, 0..2, 0..2][random.random_range(0..4)].clone()]
        {
            let (senders, recipients) = (senders.to_vec(), recipients.to_vec());
            self.start_fault(match impairment {
                Some(impairment) => Fault::Impair { senders, recipients, impairment },
                None => Fault::Cut { senders, recipients },
            });
        }
    }

    fn start_node_fault(&mut self, node: NodeId) {
        let crash = self.choose_crash();
        let has_disk = self.cell.get_map().nodes[&node].role == Role::Log;
        match self.random.random_range(0..if has_disk { 5 } else { 2 }) {
            0 => self.start_fault(Fault::Stop { nodes: vec![node], crash }),
            1 => self.cell.restart_nodes(&[node], crash),
            2 => self.start_fault(Fault::StallDisk { node }),
            _ => {
                let job_duration = self.random.random_range(SECOND / 20..3 * SECOND);
                self.start_fault(Fault::SlowDisk { node, job_duration });
            }
        }
    }

    fn choose_crash(&mut self) -> Crash {
        if self.random.random() { Crash::Kill } else { Crash::PowerLoss }
    }

    fn start_fault(&mut self, fault: Fault) {
        self.cell.start_fault(&fault);
        self.active_faults.push(fault);
    }

    fn end_faults(&mut self) {
        self.active_faults.drain(..).for_each(|fault| self.cell.end_fault(&fault));
    }
}
