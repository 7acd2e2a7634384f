//! The real replication and storage code in place of the model of the log.
//!
//! `celldb-simulator` runs the owners and the log nodes under its own faults and checks. The SQL
//! database is one more database in their group.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use celldb_engine::{DatabaseLog, LogError, async_trait};
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Epoch, Lsn, NodeId, PageNumber, Round};
use celldb_replication::{Capacity, Writer};
use celldb_simulator::{CellOptions, Crash, Fault, RandomRun, SECOND};
use tokio::sync::Notify;

use crate::cell::{COMPUTE_NODES, DATABASE, GROUP, Mutation, SimulatedCell, sleep_millis};

/// The simulator's ids of [`COMPUTE_NODES`]. Its third compute node stays down.
const OWNERS: [NodeId; 2] = [NodeId(9), NodeId(10)];
const UNUSED_OWNER: NodeId = NodeId(11);

pub struct ReplicatedLog {
    run: RefCell<RandomRun>,
    mutation: Option<Mutation>,
    step_finished: Notify,
}

impl ReplicatedLog {
    /// Takes the database from the model's first owner, and keeps the simulator running.
    pub fn start(cell: &Rc<SimulatedCell>, seed: u64, has_leases: bool) -> Rc<Self> {
        let lease_nodes = if has_leases { OWNERS.into() } else { Vec::new() };
        let options = CellOptions { lease_nodes, ..CellOptions::default() };
        let mut run = RandomRun::from_seed(seed, options).unwrap();
        run.cell.start_fault(&Fault::Stop { nodes: vec![UNUSED_OWNER], crash: Crash::Kill });
        let mutation = cell.environment.mutation;
        let log = Rc::new(Self { run: run.into(), mutation, step_finished: Notify::new() });
        cell.get_owner().stop_serving(|_| true);
        for (node, owner) in cell.compute_nodes.iter().zip(OWNERS) {
            let log = Rc::clone(&log);
            node.set_coverage_source(move || {
                log.run.borrow_mut().cell.is_group_covered(owner, GROUP)
            });
        }
        tokio::task::spawn_local(Rc::clone(&log).run_steps(Rc::clone(cell)));
        log
    }

    pub fn start_faults(&self) {
        self.run.borrow_mut().start_faults();
    }

    pub fn end_faults(&self) {
        self.run.borrow_mut().end_faults();
    }

    /// Returns whether the compute node with `index` considers itself the owner.
    pub fn is_owner(&self, index: usize) -> bool {
        self.run.borrow_mut().cell.get_writer(OWNERS[index], GROUP).is_some()
    }

    /// Cuts the compute node with `index` off from the log nodes, until the result is called.
    pub fn isolate_node(self: Rc<Self>, index: usize) -> impl FnOnce() {
        let fault = Fault::Isolate { nodes: vec![OWNERS[index]] };
        self.run.borrow_mut().cell.start_fault(&fault);
        move || self.run.borrow_mut().cell.end_fault(&fault)
    }

    async fn run_steps(self: Rc<Self>, cell: Rc<SimulatedCell>) {
        let mut served_epochs = [None; OWNERS.len()];
        loop {
            sleep_millis(1000 / SECOND).await;
            self.run.borrow_mut().run_step().expect("the simulator's properties hold");
            for (index, served_epoch) in served_epochs.iter_mut().enumerate() {
                let epoch = (self.run.borrow_mut().cell.get_writer(OWNERS[index], GROUP))
                    .map(|writer| writer.get_epoch());
                if std::mem::replace(served_epoch, epoch) != epoch {
                    self.change_epoch(&cell, index, epoch);
                }
            }
            self.step_finished.notify_waiters();
        }
    }

    /// Tells one gateway of a new epoch. The other learns of it from pings.
    fn change_epoch(self: &Rc<Self>, cell: &SimulatedCell, index: usize, epoch: Option<Epoch>) {
        let node = &cell.compute_nodes[index];
        node.stop_serving(|_| true);
        let Some(epoch) = epoch else { return };
        let log = WriterLog { log: Rc::clone(self), epoch, committed_lsn: Cell::default() };
        // The session servers outlive the simulator's processes, so their epochs keep one boot id.
        // Markers order the epochs that have served.
        let counter = log.use_writer(|writer| writer.get_marker_lsn().0 as u32).unwrap();
        let epoch = Epoch { counter, node: COMPUTE_NODES[index], ..Epoch::default() };
        node.serve_database(epoch, Rc::new(log));
        let gateway = &cell.gateways[cell.environment.choose(&[0, 1])];
        gateway.update(|multiplexer| multiplexer.handle_claims([(GROUP, epoch)]));
    }
}

/// The log in one epoch.
struct WriterLog {
    log: Rc<ReplicatedLog>,
    epoch: Epoch,
    committed_lsn: Cell<Lsn>,
}

impl WriterLog {
    fn use_writer<T>(&self, action: impl FnOnce(&mut Writer) -> T) -> Result<T, LogError> {
        let mut run = self.log.run.borrow_mut();
        let writer = run.cell.get_writer(self.epoch.node, GROUP);
        writer.filter(|writer| writer.get_epoch() == self.epoch).map(action).ok_or(LogError::Fenced)
    }

    async fn wait_until(&self, is_met: impl Fn(&mut Writer) -> bool) -> Result<(), LogError> {
        while !self.use_writer(&is_met)? {
            self.log.step_finished.notified().await;
        }
        Ok(())
    }
}

#[async_trait(?Send)]
impl DatabaseLog for WriterLog {
    fn get_next_lsn(&self) -> Lsn {
        self.use_writer(|writer| writer.get_next_lsn()).unwrap_or_default()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.use_writer(|writer| writer.append(payload))
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.use_writer(|writer| self.committed_lsn.set(writer.get_commit_lsn())).ok();
        self.committed_lsn.get()
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        self.wait_until(|writer| writer.get_capacity() == Capacity::Available).await
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        self.wait_until(|writer| writer.get_commit_lsn() >= min_lsn).await?;
        let (run, node) = (&self.log.run, self.epoch.node);
        let id = run.borrow_mut().cell.start_fetch(node, GROUP, DATABASE, pages, min_lsn);
        let id = id.ok_or(LogError::Fenced)?;
        loop {
            self.log.step_finished.notified().await;
            self.use_writer(|_| ())?;
            if let Some(pages) = run.borrow_mut().cell.take_fetched_pages(node, id) {
                return Ok(pages);
            }
        }
    }

    fn get_round(&self) -> Round {
        let now = self.log.run.borrow().cell.read_clock();
        let round = self.use_writer(|writer| writer.get_leased_round(now)).unwrap_or_default();
        if self.log.mutation == Some(Mutation::AcceptEarlierRound) { Round(0) } else { round }
    }

    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        let is_mutated = self.log.mutation == Some(Mutation::SkipDurabilityWait);
        let lsn = if is_mutated { Lsn::ZERO } else { lsn };
        self.use_writer(|writer| writer.request_round(round))?;
        self.wait_until(|writer| writer.has_confirmed(lsn, round)).await
    }
}
