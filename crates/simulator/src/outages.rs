//! Random sequences of long outages: cold starts with late nodes, and short failures of one log
//! node after another while page copies are in progress.

use celldb_protocol::map::Role;
use celldb_protocol::{GroupId, NodeId};
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::database::get_group;
use crate::schedule::FaultBudget;
use crate::time::{SECOND, Step};
use crate::{
    Access, COMMIT_TIMEOUT, Cell, CellOptions, Crash, Fault, Impairment, Statistics, Violation,
};

/// Runs one sequence of outages, and checks that the cell is whole once all nodes are back.
pub fn run_seed_with_outages(seed: u64) -> Result<Statistics, Violation> {
    let mut random = SmallRng::seed_from_u64(seed);
    let (log_nodes_per_zone, run_outages): (_, fn(&mut OutageRun) -> _) =
        match random.random_range(0..6) {
            0 => (4, OutageRun::start_without_disks),
            1 | 2 => (3, OutageRun::start_with_late_nodes),
            5 => (3, OutageRun::restart_survivors_early),
            _ => (random.random_range(3..=4), OutageRun::stop_survivors_in_turn),
        };
    run_cell(log_nodes_per_zone, run_outages, random)
}

/// Like [`run_seed_with_outages`], for a cold start past the fault budget in a cell of any size.
pub fn run_seed_with_rollbacks(seed: u64) -> Result<Statistics, Violation> {
    let mut random = SmallRng::seed_from_u64(seed);
    run_cell(random.random_range(3..=6), OutageRun::start_with_old_disks, random)
}

fn run_cell(
    log_nodes_per_zone: u32,
    run_outages: fn(&mut OutageRun) -> Result<(), Violation>,
    mut random: SmallRng,
) -> Result<Statistics, Violation> {
    let options = CellOptions {
        log_nodes_per_zone,
        group_count: log_nodes_per_zone as u16,
        ..CellOptions::default()
    };
    let mut cell = Cell::new(random.random(), options);
    let budget = FaultBudget::choose(&cell, &mut random);
    tracing::info!(log_nodes_per_zone, ?budget);
    cell.verify_databases()?;
    let mut run = OutageRun { cell, budget, active_faults: Vec::new(), random };
    run.send_requests(2 * SECOND)?;
    run_outages(&mut run)?;
    run.end_faults();
    run.cell.verify_databases()?;
    run.cell.verify_map()?;
    run.cell.verify_replicas()?;
    Ok(run.cell.summarize_run())
}

struct OutageRun {
    cell: Cell,
    budget: FaultBudget,
    active_faults: Vec<Fault>,
    random: SmallRng,
}

impl OutageRun {
    /// Loses a zone and up to two more log nodes, with time for the repairs in between. After a power
    /// loss, one disk is old or empty, and some nodes start long after the grace period.
    fn start_with_late_nodes(&mut self) -> Result<(), Violation> {
        let mut stopped_nodes = self.budget.zone_nodes.clone();
        self.stop_nodes(stopped_nodes.clone());
        let mut survivors = self.list_log_nodes();
        survivors.retain(|node| !stopped_nodes.contains(node));
        let lossy_node = survivors.swap_remove(self.random.random_range(0..survivors.len()));
        self.cell.start_fault(&Fault::TakeBackup { node: lossy_node });
        for _ in 0..[0, 1, 2, 2][self.random.random_range(0..4)] {
            let node = survivors.swap_remove(self.random.random_range(0..survivors.len()));
            self.stop_nodes(vec![node]);
            stopped_nodes.push(node);
            if self.random.random_bool(0.8) {
                self.cell.start_fault(&Fault::TakeBackup { node: lossy_node });
            }
            self.send_requests(5 * SECOND)?;
        }
        self.send_requests(SECOND)?;

        self.stop_nodes(self.cell.list_nodes());
        let crash = if self.random.random_bool(0.8) { Crash::Rollback } else { Crash::EmptyDisk };
        self.cell.restart_nodes(&[lossy_node], crash);
        // One old disk must be tolerated without the evidence of compute nodes.
        let compute_nodes = Vec::from_iter(self.cell.get_map().list_nodes(Role::Compute));
        self.cell.restart_nodes(&compute_nodes, Crash::EmptyDisk);
        self.cell.run_for(SECOND / 10)?;
        self.end_faults();
        // The nodes that know the most are the likeliest to be late.
        survivors.retain(|_| self.random.random_bool(0.9));
        stopped_nodes.retain(|_| self.random.random_bool(0.1));
        self.stop_nodes([survivors, stopped_nodes].concat());
        self.cell.environment.checker.count_event("cold starts with late nodes");
        self.send_requests(12 * SECOND)
    }

    /// Two members of a group miss some writes. After a power loss, two others start from snapshots
    /// that lack them too, and the last two are late.
    fn start_with_old_disks(&mut self) -> Result<(), Violation> {
        let mut members = self.choose_members();
        members.shuffle(&mut self.random);
        let (stopped_nodes, old_nodes, late_nodes) = (&members[..2], &members[2..4], &members[4..]);
        self.stop_nodes(stopped_nodes.to_vec());
        let mut other_nodes = self.list_log_nodes();
        other_nodes.retain(|node| !members.contains(node));
        old_nodes.iter().for_each(|&node| self.cell.start_fault(&Fault::TakeBackup { node }));
        // Either the other log nodes or the compute nodes keep the evidence.
        let loses_compute_disks: bool = self.random.random();
        if !loses_compute_disks {
            self.start_fault(Fault::Cut { senders: old_nodes.to_vec(), recipients: other_nodes });
        }
        self.send_requests(2 * SECOND)?;

        self.stop_nodes(self.cell.list_nodes());
        self.cell.restart_nodes(old_nodes, Crash::Rollback);
        if loses_compute_disks {
            let compute_nodes = Vec::from_iter(self.cell.get_map().list_nodes(Role::Compute));
            self.cell.restart_nodes(&compute_nodes, Crash::EmptyDisk);
        }
        self.cell.run_for(SECOND / 10)?;
        self.end_faults();
        self.stop_nodes(late_nodes.to_vec());
        self.cell.environment.checker.count_event("cold starts with two old disks");
        self.send_requests(12 * SECOND)
    }

    /// Starts three to six members of a group with empty disks, and later with their own.
    fn start_without_disks(&mut self) -> Result<(), Violation> {
        let members = self.choose_members().into_iter();
        let node_count = [3, 4, 5, 6, 6, 6, 6, 6][self.random.random_range(0..8)];
        let nodes = members.choose_multiple(&mut self.random, node_count);
        self.stop_nodes(self.cell.list_nodes());
        nodes.iter().for_each(|&node| self.cell.start_fault(&Fault::TakeBackup { node }));
        self.cell.restart_nodes(&nodes, Crash::EmptyDisk);
        self.end_faults();
        self.send_requests(8 * SECOND)?;
        self.cell.restart_nodes(&nodes, Crash::Rollback);
        self.cell.environment.checker.count_event("cold starts without disks");
        Ok(())
    }

    /// Loses a zone, and then one other log node at a time, of which the last may stay down. No page
    /// copy ends meanwhile, and no disk is lost.
    fn stop_survivors_in_turn(&mut self) -> Result<(), Violation> {
        let log_nodes = self.list_log_nodes();
        self.start_fault(Fault::Impair {
            senders: log_nodes.clone(),
            recipients: log_nodes,
            impairment: Impairment::StalledPageCopies,
        });
        self.stop_nodes(self.budget.zone_nodes.clone());
        let mut survivors = self.list_log_nodes();
        survivors.retain(|node| !self.budget.zone_nodes.contains(node));
        for remaining_count in (0..self.random.random_range(2..5)).rev() {
            self.send_requests(5 * SECOND)?;
            let node = survivors.swap_remove(self.random.random_range(0..survivors.len()));
            self.stop_nodes(vec![node]);
            let duration = self.random.random_range(0..4 * SECOND);
            self.send_requests(duration)?;
            if remaining_count > 0 || self.random.random() {
                self.active_faults.pop().inspect(|stop| self.cell.end_fault(stop));
            }
            self.verify_page_fetches()?;
        }
        self.cell.environment.checker.count_event("failures during page copies");
        Ok(())
    }

    /// Loses a zone and one more log node, and kills other log nodes before the repairs have ended.
    fn restart_survivors_early(&mut self) -> Result<(), Violation> {
        self.stop_nodes(self.budget.list_nodes());
        let duration = self.random.random_range(0..5 * SECOND / 2);
        self.cell.run_for(duration)?;
        let mut nodes = self.budget.list_survivors(&self.cell);
        nodes.retain(|_| self.random.random_bool(0.4));
        self.cell.restart_nodes(&nodes, Crash::Kill);
        self.cell.environment.checker.count_event("restarts during repairs");
        self.cell.verify_databases()
    }

    /// Restarts the compute nodes, so that every database needs a page replica for its next commit.
    fn verify_page_fetches(&mut self) -> Result<(), Violation> {
        let compute_nodes = Vec::from_iter(self.cell.get_map().list_nodes(Role::Compute));
        self.cell.restart_nodes(&compute_nodes, Crash::Kill);
        let start_time = self.cell.get_time();
        self.cell.verify_databases()?;
        if self.cell.get_time() - start_time > COMMIT_TIMEOUT {
            return Err(Violation::Timeout { condition: "every database commits".to_owned() });
        }
        Ok(())
    }

    /// Writes to every database that has an owner, five times a second.
    fn send_requests(&mut self, duration: Step) -> Result<(), Violation> {
        for _ in 0..duration / (SECOND / 5) {
            for database in self.cell.list_databases() {
                if let Some(owner) = self.cell.list_owners(get_group(database)).pop() {
                    self.cell.submit_request(owner, database, Access::Write(1));
                }
            }
            self.cell.run_for(SECOND / 5)?;
        }
        Ok(())
    }

    /// Returns the members of a random data group.
    fn choose_members(&mut self) -> Vec<NodeId> {
        let group =
            GroupId(self.random.random_range(1..=self.cell.environment.options.group_count));
        self.cell.get_placement(group).members.iter().map(|member| member.node).collect()
    }

    fn list_log_nodes(&self) -> Vec<NodeId> {
        self.cell.get_map().list_nodes(Role::Log).collect()
    }

    fn stop_nodes(&mut self, nodes: Vec<NodeId>) {
        self.start_fault(Fault::Stop { nodes, crash: Crash::PowerLoss });
    }

    fn start_fault(&mut self, fault: Fault) {
        self.cell.start_fault(&fault);
        self.active_faults.push(fault);
    }

    fn end_faults(&mut self) {
        self.active_faults.drain(..).for_each(|fault| self.cell.end_fault(&fault));
    }
}
