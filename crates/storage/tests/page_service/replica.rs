//! A [`PageService`] with the plumbing that a log node gives it.

use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{BootId, DatabaseId, Lsn, NodeId};
use celldb_storage::{
    Direction, PageCommand, PageEvent, PageJob, PageOptions, PageProgress, PageService, PageSpace,
    SimulatedDisk, StorageError,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::history::{GROUP, History};

const JOBS_PER_TICK: usize = 24;

/// Limits so small that evictions, checkpoints and copies overlap with applying.
pub fn build_small_options() -> PageOptions {
    PageOptions {
        memory_bytes: 128 << 10,
        table_bytes: 16 << 10,
        checkpoint_interval_ticks: 6,
        checkpoint_bytes: 20_000,
        request_timeout_ticks: 5,
        peer_timeout_ticks: 3,
        background_pages_per_tick: 5,
        scrub_pages_per_tick: 4,
        scrub_pause_ticks: 5,
    }
}

pub struct Replica {
    pub node: NodeId,
    pub disk: SimulatedDisk,
    pub progress: PageProgress,
    pub fetch_results: Vec<Option<FetchedPages>>,
    pub databases: Vec<(Lsn, Vec<Bytes>)>,
    pub outbox: Vec<(NodeId, Bytes)>,
    /// Jobs end in random order, and only when a test waits for a result or a tick passes.
    pub jobs: Vec<PageJob>,
    random: SmallRng,
    /// A write of a table that would take the disk past this size waits.
    pub max_disk_bytes: u64,
    /// If set, each tick reports it to the service, with the free space.
    pub reserve_bytes: Option<u64>,
    pub service: PageService,
}

impl Replica {
    /// Opens node 0 or 1, which are each other's peers.
    pub fn open(node: u32, disk: &SimulatedDisk) -> Result<Replica, StorageError> {
        Replica::open_with_options(node, disk, build_small_options())
    }

    pub fn open_with_options(
        node: u32,
        disk: &SimulatedDisk,
        options: PageOptions,
    ) -> Result<Replica, StorageError> {
        let mut replica = Replica {
            node: NodeId(node),
            disk: disk.clone(),
            progress: PageProgress::default(),
            fetch_results: Vec::new(),
            databases: Vec::new(),
            outbox: Vec::new(),
            jobs: Vec::new(),
            max_disk_bytes: u64::MAX,
            reserve_bytes: None,
            random: SmallRng::seed_from_u64(node.into()),
            service: PageService::open(Arc::new(disk.clone()), options)?,
        };
        // A log node ticks before it has read the cell map.
        replica.handle(PageCommand::Tick)?;
        replica.handle(PageCommand::AddGroup { group: GROUP, peers: vec![NodeId(node ^ 1)] })?;
        Ok(replica)
    }

    /// Returns a replica that has applied and checkpointed all of `history`.
    pub fn from_history(node: u32, history: &History) -> Replica {
        let mut replica = Replica::open(node, &SimulatedDisk::new()).unwrap();
        replica.apply(history, usize::MAX).unwrap();
        replica.wait_for_checkpoint();
        replica
    }

    pub fn handle(&mut self, command: PageCommand) -> Result<(), StorageError> {
        self.service.handle(command)?;
        self.poll_service()
    }

    /// Runs up to `job_count` jobs, including those that they cause.
    pub fn run_jobs(&mut self, job_count: usize) -> Result<(), StorageError> {
        for _ in 0..job_count {
            let indexes =
                (0..self.jobs.len()).filter(|index| !self.needs_space(&self.jobs[*index]));
            let Some(&index) = Vec::from_iter(indexes).choose(&mut self.random) else { break };
            self.jobs.swap_remove(index).run();
            self.poll_service()?;
        }
        Ok(())
    }

    fn needs_space(&self, job: &PageJob) -> bool {
        matches!(job, PageJob::Transfer(transfer) if transfer.direction == Direction::Write
            && self.disk.get_allocated_bytes() + transfer.buffer.len() as u64 > self.max_disk_bytes)
    }

    pub fn poll_service(&mut self) -> Result<(), StorageError> {
        let mut events = Vec::new();
        self.service.poll(&mut events, &mut self.jobs)?;
        for event in events {
            match event {
                PageEvent::Progress { group: GROUP, progress } => self.progress = progress,
                PageEvent::Progress { .. } => {}
                PageEvent::Fetched { pages, .. } => self.fetch_results.push(pages),
                PageEvent::Database { lsn, pages, .. } => self.databases.push((lsn, pages)),
                PageEvent::Send { to, message } => self.outbox.push((to, message)),
            }
        }
        Ok(())
    }

    /// Applies up to `record_count` records after `applied_lsn`.
    pub fn apply(&mut self, history: &History, record_count: usize) -> Result<(), StorageError> {
        let records = history.records.iter().skip(self.progress.applied_lsn.0 as usize);
        let records = records.take(record_count).cloned().collect();
        self.handle(PageCommand::Apply { group: GROUP, records })
    }

    /// Runs some jobs, and starts the next tick.
    pub fn run_tick(&mut self) -> Result<(), StorageError> {
        self.run_jobs(JOBS_PER_TICK)?;
        if let Some(reserve_bytes) = self.reserve_bytes {
            let space = PageSpace { free_bytes: self.get_free_bytes(), reserve_bytes };
            self.handle(PageCommand::ReportSpace(space))?;
        }
        self.handle(PageCommand::Tick)
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.max_disk_bytes.saturating_sub(self.disk.get_allocated_bytes())
    }

    pub fn wait_for_checkpoint(&mut self) {
        self.run_jobs(usize::MAX).unwrap();
        (0..20).for_each(|_| self.run_tick().unwrap());
        assert_eq!(self.progress.checkpoint_lsn, self.progress.applied_lsn);
    }

    /// Delivers this replica's messages to `peer`, and returns their total size.
    pub fn deliver_messages(&mut self, peer: &mut Replica) -> Result<usize, StorageError> {
        self.run_jobs(JOBS_PER_TICK)?;
        let mut byte_count = 0;
        for (_, message) in self.outbox.drain(..) {
            byte_count += message.len();
            peer.handle(PageCommand::Peer { from: self.node, message })?;
        }
        Ok(byte_count)
    }

    pub fn start_fetch(&mut self, database: DatabaseId, pages: Vec<u32>, min_lsn: Lsn) {
        let token = (NodeId(9), FetchId { boot: BootId(0), sequence: 0 });
        self.handle(PageCommand::Fetch { token, group: GROUP, database, pages, min_lsn }).unwrap();
    }

    pub fn fetch_page(&mut self, database: DatabaseId, page_number: u32) -> Option<FetchedPages> {
        self.start_fetch(database, vec![page_number], Lsn::ZERO);
        while self.fetch_results.is_empty() && !self.jobs.is_empty() {
            self.run_jobs(1).unwrap();
        }
        self.fetch_results.pop().unwrap()
    }

    /// Asserts that every page that is served is the one at `applied_lsn`, and returns the number
    /// of refused fetches.
    pub fn verify_pages(&mut self, history: &History) -> usize {
        let state = &history.states[&self.progress.applied_lsn];
        let mut refusal_count = 0;
        for database in (0..history.database_count).map(DatabaseId) {
            let pages = state.get(&database).map_or(&[][..], Vec::as_slice);
            let page_count = pages.len() as u32;
            for page_number in 0..=page_count {
                let expected = vec![pages.get(page_number as usize).cloned()];
                match self.fetch_page(database, page_number) {
                    Some(actual) => assert!(actual == FetchedPages { page_count, pages: expected }),
                    None => refusal_count += 1,
                }
            }
        }
        refusal_count
    }

    /// Applies the rest of `history` without a peer, and asserts that all pages are then served.
    pub fn verify_replay(&mut self, history: &History) {
        while self.progress.applied_lsn < history.get_last_lsn() {
            self.verify_pages(history);
            self.apply(history, 15).unwrap();
        }
        assert_eq!(self.verify_pages(history), 0);
    }
}
