//! One simulation, derived entirely from a seed.

use celldb_protocol::log::ReplicaState;
use celldb_protocol::{GroupId, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::cell::Process;
use crate::schedule::{FaultBudget, FaultSchedule};
use crate::time::SECOND;
use crate::{Cell, CellOptions, Crash, Fault, NetworkConditions, Statistics, Violation};

/// Runs a cell under random faults and load. Then ends the faults, except that a zone, or a zone
/// and one more log node, may be lost for good, and checks that the cell becomes whole again.
pub fn run_seed(seed: u64) -> Result<Statistics, Violation> {
    let mut random = SmallRng::seed_from_u64(seed);
    let options = choose_options(&mut random);
    run_cell(options, random)
}

/// Like [`run_seed`], with `read_leases` on some or all compute nodes.
pub fn run_seed_with_leases(seed: u64) -> Result<Statistics, Violation> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut options = choose_options(&mut random);
    let first_node = 3 * options.log_nodes_per_zone;
    let node_count = [1, 2, 3, 3][random.random_range(0..4)];
    options.lease_nodes = (first_node..first_node + node_count).map(NodeId).collect();
    run_cell(options, random)
}

/// A cell with the network conditions, the faults and the load that a seed determines.
pub struct RandomRun {
    pub cell: Cell,
    budget: FaultBudget,
    conditions: NetworkConditions,
    schedule: Option<FaultSchedule>,
    random: SmallRng,
}

impl RandomRun {
    /// Returns a cell that has started and has no faults yet.
    pub fn from_seed(seed: u64, options: CellOptions) -> Result<RandomRun, Violation> {
        RandomRun::start(options, SmallRng::seed_from_u64(seed))
    }

    pub fn start_faults(&mut self) {
        self.cell.set_network_conditions(self.conditions);
        let random = SmallRng::from_rng(&mut self.random);
        self.schedule = Some(FaultSchedule::new(&self.cell, &self.budget, random));
    }

    pub fn end_faults(&mut self) {
        if let Some(schedule) = self.schedule.take() {
            schedule.end_faults(&mut self.cell);
        }
        self.cell.set_network_conditions(NetworkConditions::default());
    }

    pub fn run_step(&mut self) -> Result<(), Violation> {
        match &mut self.schedule {
            Some(schedule) => schedule.run_step(&mut self.cell),
            None => self.cell.run_step(),
        }
    }

    fn start(options: CellOptions, mut random: SmallRng) -> Result<RandomRun, Violation> {
        let mut cell = Cell::new(random.random(), options.clone());
        let budget = FaultBudget::choose(&cell, &mut random);
        let conditions = choose_conditions(&mut random);
        tracing::info!(?options, ?budget, ?conditions);

        // A new cell needs all of its log nodes once, to learn that their disks are rightly empty.
        cell.wait_for_recovery(&cell.list_nodes())?;
        cell.run_for(SECOND / 5)?;
        Ok(RandomRun { cell, budget, conditions, schedule: None, random })
    }
}

fn run_cell(options: CellOptions, random: SmallRng) -> Result<Statistics, Violation> {
    let mut run = RandomRun::start(options, random)?;
    run.start_faults();
    let duration = [2, 3, 3, 4, 6, 12][run.random.random_range(0..6)] * SECOND;
    (0..duration).try_for_each(|_| run.run_step())?;
    run.end_faults();

    let RandomRun { mut cell, budget, mut random, .. } = run;
    let lost_nodes = match random.random_range(0..4) {
        0 => budget.zone_nodes.clone(),
        1 => lose_zone_and_node(&mut cell, &budget)?,
        _ => Vec::new(),
    };
    let is_zone_loss = lost_nodes == budget.zone_nodes;
    let loss = Fault::Stop { nodes: lost_nodes, crash: Crash::PowerLoss };
    cell.start_fault(&loss);
    let verify_service = |cell: &mut Cell| cell.verify_databases().and_then(|()| cell.verify_map());
    match verify_service(&mut cell) {
        Err(Violation::Timeout { .. }) if is_zone_loss && needs_another_map_member(&cell) => {
            cell.environment.checker.count_event("cold starts that wait for a zone");
            cell.end_fault(&loss);
            verify_service(&mut cell)?;
        }
        result => result?,
    }
    cell.verify_replicas()?;
    Ok(cell.summarize_run())
}

/// Returns whether a replica of the map has to recover while only a bare majority of its members
/// runs. That takes a map of fewer than nine, and no recovery is safe then.
fn needs_another_map_member(cell: &Cell) -> bool {
    cell.list_nodes().into_iter().any(|node| {
        let Process::Log(process) = &cell.nodes[node.0 as usize].process else { return false };
        let members = Vec::from_iter(process.server.list_map_members());
        let running_members = members.iter().filter(|member| cell.get_status(**member).is_some());
        running_members.count() <= members.len() / 2 + 1
            && cell.get_replica_status(node, GroupId::MAP).is_some_and(|replica| {
                matches!(replica.state, ReplicaState::Recovering | ReplicaState::Incomplete)
            })
    })
}

/// A node that restarts counts against the budget, so the survivors recover first.
fn lose_zone_and_node(cell: &mut Cell, budget: &FaultBudget) -> Result<Vec<NodeId>, Violation> {
    // A failed flush may not have reached its node yet.
    cell.run_for(SECOND / 4)?;
    cell.wait_for_recovery(&budget.list_survivors(cell))?;
    Ok(budget.list_nodes())
}

fn choose_options(random: &mut SmallRng) -> CellOptions {
    let defaults = CellOptions::default();
    CellOptions {
        log_nodes_per_zone: if random.random_bool(0.1) { 4 } else { 3 },
        group_count: if random.random_bool(0.25) { 2 } else { 1 },
        failure_timeout_ticks: random.random_range(25..=60),
        replace_delay_ticks: if random.random() { 100 } else { defaults.replace_delay_ticks },
        checkpoint_interval_ticks: [10, 30, 100][random.random_range(0..3)],
        log_limit_bytes: if random.random_bool(0.2) { 2 << 20 } else { defaults.log_limit_bytes },
        job_probability: [1.0, 0.8, 0.5][random.random_range(0..3)],
        ..defaults
    }
}

fn choose_conditions(random: &mut SmallRng) -> NetworkConditions {
    let mut choose_probability = || [0.0, 0.0, 0.01, 0.1][random.random_range(0..4)];
    NetworkConditions {
        loss_probability: choose_probability(),
        duplication_probability: choose_probability(),
        delay_probability: choose_probability(),
        jitter: [0, 1, 4][random.random_range(0..3)],
    }
}
