//! A log node: the real [`LogServer`] and [`PageService`], with their threads' work interleaved at random.

use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{BootId, DatabaseId, Lsn, NodeId};
use celldb_replication::{
    FlushProof, LogRead, LogReadResult, LogServer, LogServerError, LogServerOptions,
    LogServerOutput, Message, Tick,
};
use celldb_storage::{
    DiskSnapshot, FlushJob, FlushResult, LogOptions, LogStore, MaintenanceJob, PageCommand,
    PageEvent, PageJob, PageOptions, PageService, SimulatedDisk,
};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::cell::Environment;
use crate::database::get_group;
use crate::recovery_check::RecoveryCheck;
use crate::time::{STEPS_PER_TICK, Step};

/// The sender of the fetches with which the simulator inspects a replica.
const INSPECTOR: NodeId = NodeId(u32::MAX);
/// Four large writes.
const MAX_PAGE_LAG_BYTES: usize = 1 << 20;

/// What outlives a node's process.
#[derive(Default)]
pub(crate) struct Machine {
    /// The log's directory, then the pages' directory.
    pub disks: [SimulatedDisk; 2],
    pub backup: [DiskSnapshot; 2],
    /// The number of active faults under which no job completes.
    pub stall_count: i32,
    /// Unless it is 0, jobs complete only once in this many steps.
    pub job_duration: Step,
    /// Unless it is 0, the page service has a backlog except for one tick in this many steps.
    pub page_period: Step,
    pub has_injected_error: bool,
    /// It is in memory, so only a power loss removes it.
    pub flush_proof: Option<FlushProof>,
    /// Whether the log's disk has been replaced by one that lacks the flush of `flush_proof`.
    pub is_log_disk_replaced: bool,
    /// Whether `backup` has that flush.
    pub is_backup_current: bool,
    /// What a compute node has stored.
    pub witnessed_clocks: DiskClocks,
}

impl Machine {
    pub fn is_disk_stalled(&self, now: Step) -> bool {
        self.stall_count > 0 || !now.is_multiple_of(self.job_duration.max(1))
    }
}

pub(crate) struct LogProcess {
    pub server: LogServer,
    pub output: LogServerOutput,
    pub map_version: u64,
    pub recovery_check: RecoveryCheck,
    pub new_flush_proof: Option<FlushProof>,
    pages: PageService,
    page_events: Vec<PageEvent>,
    flush_job: Option<FlushJob>,
    flush_result: Option<FlushResult>,
    read_results: Vec<LogReadResult>,
    maintenance_job: Option<MaintenanceJob>,
    page_jobs: Vec<PageJob>,
}

impl LogProcess {
    /// The limits are small enough for a few seconds of load to use every storage mechanism.
    pub fn start(
        node: NodeId,
        machine: &Machine,
        environment: &mut Environment,
    ) -> Result<LogProcess, LogServerError> {
        let log_options = LogOptions {
            salt: environment.random.random(),
            min_segment_bytes: 64 << 10,
            max_segment_bytes: 64 << 10,
            max_recent_bytes: 16 << 10,
            max_chunk_bytes: 4 << 10,
            max_unindexed_segment_count: 1,
            copy_forward_delay: Duration::from_secs(1),
            scrub_interval: Duration::from_millis(500),
            ..LogOptions::from_limit(environment.options.log_limit_bytes)
        };
        let page_options = PageOptions {
            checkpoint_interval_ticks: environment.options.checkpoint_interval_ticks,
            table_bytes: 2 << 10,
            background_pages_per_tick: 8,
            scrub_pages_per_tick: 4,
            scrub_pause_ticks: 100,
            ..PageOptions::from_limits(128 << 10, environment.options.log_limit_bytes)
        };
        let options = LogServerOptions {
            node,
            boot: BootId(environment.random.random()),
            failure_timeout: environment.options.failure_timeout_ticks,
            replace_delay: environment.options.replace_delay_ticks,
            log_limit_bytes: environment.options.log_limit_bytes,
            max_page_lag_bytes: MAX_PAGE_LAG_BYTES,
            archive_retention: 0,
            min_archive_retention: 0,
        };
        let [log_disk, page_disk] = machine.disks.clone().map(Arc::new);
        let (store, report) = LogStore::open(log_disk, log_options)?;
        if report.is_damaged {
            environment.checker.count_event("damaged logs");
        }
        let mut server = LogServer::open(options, store, &report, environment.initial_map.clone())?;
        machine.flush_proof.iter().for_each(|proof| server.accept_flush_proof(proof));
        Ok(LogProcess {
            server,
            new_flush_proof: None,
            output: LogServerOutput::default(),
            map_version: 0,
            recovery_check: RecoveryCheck::new(
                environment.checker.list_commit_lsns(),
                machine.flush_proof.is_some() && !machine.is_log_disk_replaced,
            ),
            pages: PageService::open(page_disk, page_options)?,
            page_events: Vec::new(),
            flush_job: None,
            flush_result: None,
            read_results: Vec::new(),
            maintenance_job: None,
            page_jobs: Vec::new(),
        })
    }

    pub fn run_step(
        &mut self,
        inbox: &mut Vec<(NodeId, Message)>,
        tick_count: Tick,
        machine: &Machine,
        environment: &mut Environment,
    ) -> Result<(), LogServerError> {
        let is_disk_stalled = machine.is_disk_stalled(environment.now);
        let are_pages_slow = environment.now % machine.page_period.max(1) >= STEPS_PER_TICK;
        for (sender, message) in inbox.drain(..) {
            self.server.handle_message(sender, message);
        }
        for event in self.page_events.drain(..) {
            self.server.handle_page_event(event)?;
        }
        if !is_disk_stalled {
            self.run_jobs(environment)?;
        }
        self.server.set_page_backlog(is_disk_stalled || are_pages_slow || self.pages.has_backlog());
        for _ in 0..tick_count {
            self.server.tick();
            self.maintenance_job =
                self.maintenance_job.take().or_else(|| self.server.start_maintenance());
            self.output.page_commands.extend((!is_disk_stalled).then_some(PageCommand::Tick));
        }
        self.server.poll(&mut self.output);
        self.flush_job = self.flush_job.take().or_else(|| self.server.start_flush());
        if !is_disk_stalled && environment.complete_job() {
            self.run_page_commands(environment)?;
        }
        Ok(())
    }

    /// Reads pages past the protocol. It starts the repair of damaged ones, like any fetch.
    pub fn inspect_pages(&mut self, database: DatabaseId, page_count: u32) -> Option<FetchedPages> {
        let command = PageCommand::Fetch {
            token: (INSPECTOR, FetchId { boot: BootId(0), sequence: 0 }),
            group: get_group(database),
            database,
            pages: (0..page_count).collect(),
            min_lsn: Lsn::ZERO,
        };
        self.pages.handle(command).ok()?;
        let is_reply = |event: &mut PageEvent| {
            matches!(event, PageEvent::Fetched { token: (INSPECTOR, _), .. })
        };
        loop {
            self.pages.poll(&mut self.page_events, &mut self.page_jobs).ok()?;
            if let Some(PageEvent::Fetched { pages, .. }) =
                self.page_events.extract_if(.., is_reply).next()
            {
                return pages;
            }
            self.page_jobs.pop()?.run();
        }
    }

    /// A flush reaches the disk before the server learns of it, so a crash can fall in between.
    fn run_jobs(&mut self, environment: &mut Environment) -> Result<(), LogServerError> {
        if let Some(job) = self.flush_job.take_if(|_| environment.complete_job()) {
            self.flush_result = Some(job.run());
        }
        if let Some(result) = self.flush_result.take_if(|_| environment.complete_job()) {
            self.new_flush_proof = Some(self.server.finish_flush(result)?);
        }
        let reads = self.output.log_reads.extract_if(.., |_| environment.complete_job());
        self.read_results.extend(reads.map(LogRead::run));
        for result in self.read_results.extract_if(.., |_| environment.complete_job()) {
            self.server.finish_read(result);
        }
        if let Some(job) = self.maintenance_job.take_if(|_| environment.complete_job()) {
            self.server.finish_maintenance(job.run())?;
        }
        Ok(())
    }

    fn run_page_commands(&mut self, environment: &mut Environment) -> Result<(), LogServerError> {
        for command in self.output.page_commands.drain(..) {
            match command {
                PageCommand::StartCopy { .. } => environment.checker.count_event("page copies"),
                PageCommand::RemoveGroup { .. } => environment.checker.count_event("page removals"),
                _ => {}
            }
            self.pages.handle(command)?;
        }
        self.run_page_jobs(environment)
    }

    /// Jobs end in any order. One that starts in this step may end in it, or in any later one.
    fn run_page_jobs(&mut self, environment: &mut Environment) -> Result<(), LogServerError> {
        let mut jobs = std::mem::take(&mut self.page_jobs);
        loop {
            self.pages.poll(&mut self.page_events, &mut jobs)?;
            jobs.shuffle(&mut environment.random);
            match jobs.pop() {
                Some(job) if environment.complete_job() => job.run(),
                Some(job) => self.page_jobs.push(job),
                None => return Ok(()),
            }
        }
    }
}
