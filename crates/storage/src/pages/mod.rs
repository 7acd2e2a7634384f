//! The page files of a page replica: applying commits, serving fetches, copying and repairing.
//!
//! Commands never wait for the disk. Whatever does is a task on a single-threaded executor, and
//! awaits [`PageJob`]s. The order of commands and of job completions determines everything.
//!
//! - **PAGE-1** Every byte of a page either has its value at `applied_lsn`, or is overwritten by a
//!   later committed record. Pages may thus be ahead of `applied_lsn`, as after a copy: replaying
//!   every later record makes them current.
//! - **PAGE-2** A page is served only if its checksum is valid and its LSN is at most
//!   `applied_lsn`. By PAGE-1 it is then the version at `applied_lsn`.
//! - **PAGE-3** An extent is reused only once neither a manifest nor a read refers to it.

mod apply;
mod buffer;
mod cache;
mod change;
mod checkpoint;
mod command;
mod compaction;
mod compression;
mod context;
mod copy;
mod deletion;
mod device;
mod files;
mod flush;
mod free_space;
mod group;
mod inspection;
mod message;
mod pacer;
mod read;
mod repair;
mod request;
mod salvage;
mod scrub;
mod state;
mod store;

use std::cell::Ref;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::encoding::decode;
use celldb_protocol::{GroupId, NodeId};
use futures_executor::LocalPool;

pub use self::command::{
    CopyProgress, FetchToken, PageCommand, PageEvent, PageOptions, PageProgress,
};
use self::context::Context;
pub use self::device::{Direction, PageJob, Transfer};
pub use self::free_space::PageSpace;
use self::group::{GroupPages, SharedGroup};
pub use self::inspection::PageInspection;
use self::message::{PageBody, PageMessage};
pub use self::pacer::ForegroundWork;
use self::request::Request;
use crate::{Disk, StorageError};

pub struct PageService {
    disk: Arc<dyn Disk>,
    groups: BTreeMap<GroupId, SharedGroup>,
    context: Rc<Context>,
    executor: LocalPool,
    next_checkpoint_tick: u64,
    next_scrub_tick: u64,
    copy_count: u64,
    merge_step_count: u64,
    has_failed: bool,
}

impl PageService {
    /// Starts without groups. `disk` must not be the directory of a [`LogStore`](crate::LogStore).
    pub fn open(disk: Arc<dyn Disk>, options: PageOptions) -> Result<PageService, StorageError> {
        // The previous process may have stopped before it synced its new files.
        disk.sync_directory()?;
        let executor = LocalPool::new();
        Ok(PageService {
            disk,
            groups: BTreeMap::new(),
            context: Rc::new(Context::new(options, executor.spawner())),
            executor,
            next_checkpoint_tick: 0,
            next_scrub_tick: 0,
            copy_count: 0,
            merge_step_count: 0,
            has_failed: false,
        })
    }

    /// Executes `command`, whose results come from [`Self::poll`]. After an error, every call fails.
    pub fn handle(&mut self, command: PageCommand) -> Result<(), StorageError> {
        if !matches!(command, PageCommand::Fetch { .. } | PageCommand::ReportLatency(..)) {
            self.context.is_scheduling_due.set(true);
        }
        self.run_unless_failed(|service| service.execute_command(command))
    }

    /// Runs tasks until all wait, and appends the results to `events` and the new work to `jobs`.
    /// Call it after commands and after jobs have ended.
    pub fn poll(
        &mut self,
        events: &mut Vec<PageEvent>,
        jobs: &mut Vec<PageJob>,
    ) -> Result<(), StorageError> {
        self.run_unless_failed(|service| {
            service.run_tasks()?;
            if service.context.is_scheduling_due.take() {
                service.groups.values().for_each(|group| group.borrow_mut().advance_checkpoint());
                service.start_merge_step();
                service.balance_memory();
            }
            Ok(service.run_tasks()?)
        })?;
        events.append(&mut self.context.events.borrow_mut());
        jobs.extend(self.context.device.take_jobs());
        Ok(())
    }

    fn run_unless_failed(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        if self.has_failed {
            return Err(io::Error::other("an earlier page file operation failed").into());
        }
        operation(self).inspect_err(|_| self.has_failed = true)
    }

    fn run_tasks(&mut self) -> io::Result<()> {
        self.executor.run_until_stalled();
        self.context.failure.take().map_or(Ok(()), Err)
    }

    fn list_groups(&self) -> impl Iterator<Item = Ref<'_, GroupPages>> + Clone {
        self.groups.values().map(|group| group.borrow())
    }

    fn execute_command(&mut self, command: PageCommand) -> Result<(), StorageError> {
        match command {
            PageCommand::AddGroup { group, peers } => self.add_group(group, peers)?,
            PageCommand::RemoveGroup { group } => self.remove_group(group)?,
            PageCommand::Apply { group, records } => {
                self.update_group(group, |pages| pages.apply_records(records));
            }
            PageCommand::StartCopy { group, source } => {
                self.copy_count += 1;
                self.update_group(group, |pages| {
                    pages.reported_progress = None;
                    pages.start_copy(source, self.copy_count);
                });
            }
            PageCommand::Fetch { token, group, database, pages, min_lsn } => {
                let request = Request::Fetch { token, database, pages };
                match self.groups.get(&group) {
                    Some(pages) => pages.borrow_mut().submit_request(request, min_lsn),
                    None => request.refuse(&self.context),
                }
            }
            PageCommand::ReadDatabase { group, database } => self.update_group(group, |pages| {
                pages.waiting_databases.insert(database);
            }),
            PageCommand::Peer { from, message } => match decode(&message) {
                Ok(message) => self.handle_peer_message(from, message),
                Err(error) => tracing::warn!(%from, %error, "ignored a page service message"),
            },
            PageCommand::ReportLatency(work, latency) => {
                self.context.pacer.borrow_mut().record_latency(work, latency)
            }
            PageCommand::ReportSpace(space) => self.context.space.set(space),
            PageCommand::DiscardDeletedDatabases(map) => {
                self.context.map.replace(Some(map));
                for mut group in self.groups.values().map(|group| group.borrow_mut()) {
                    group.discard_deleted_databases();
                }
            }
            PageCommand::Tick => self.handle_tick(),
        }
        Ok(())
    }

    fn add_group(&mut self, group: GroupId, peers: Vec<NodeId>) -> Result<(), StorageError> {
        if let Entry::Vacant(entry) = self.groups.entry(group) {
            entry.insert(GroupPages::load(self.context.clone(), &self.disk, group)?);
        }
        self.update_group(group, |pages| {
            (pages.peers, pages.reported_progress) = (peers, None);
            pages.schedule_early_checkpoint();
        });
        Ok(())
    }

    /// The group's tasks run to their end. They hold open files, not names, so they cannot affect
    /// the group if it is added again.
    fn remove_group(&mut self, group: GroupId) -> io::Result<()> {
        if let Some(pages) = self.groups.remove(&group) {
            let mut pages = pages.borrow_mut();
            pages.is_removed = true;
            for waiting in pages.waiting_requests.drain(..) {
                waiting.request.refuse(&self.context);
            }
        }
        self.context.cache.borrow_mut().remove_group(group);
        files::remove_group_files(&*self.disk, group)
    }

    /// Runs `update` if `group` exists, then serves what it made possible and reports the result.
    fn update_group(&self, group: GroupId, update: impl FnOnce(&mut GroupPages)) {
        if let Some(pages) = self.groups.get(&group) {
            let mut pages = pages.borrow_mut();
            update(&mut pages);
            pages.resume_requests();
            pages.report_progress();
        }
    }

    fn handle_peer_message(&mut self, from: NodeId, message: PageMessage) {
        self.update_group(message.group, |pages| match message.body {
            PageBody::ListDatabases { min_lsn } => {
                pages.submit_request(Request::ListDatabases { from }, min_lsn);
            }
            PageBody::ReadRange(request) => {
                pages.submit_request(Request::ReadRange { from, request }, request.min_lsn);
            }
            PageBody::Databases { lsn, databases } => pages.handle_databases(from, lsn, &databases),
            PageBody::Range { request, lsn, pages: range } => {
                pages.handle_repair_reply(request, &range);
                pages.handle_copy_reply(from, request, lsn, &range);
            }
        });
    }

    fn handle_tick(&mut self) {
        self.context.start_tick();
        let tick = self.context.tick.get();
        self.context.device.remove_expired_requests(tick);
        self.context.pacer.borrow_mut().start_tick(tick);
        // The budget goes to the peers' copies, in rotation, and then to this node's, in order.
        let waiting_groups = self.list_groups().filter(|group| group.needs_tick());
        let mut groups = Vec::from_iter(waiting_groups.map(|group| group.id));
        let rotation = tick as usize % groups.len().max(1);
        groups.rotate_left(rotation);
        groups.sort_by_cached_key(|group| {
            self.groups[group].borrow().copy.as_ref().map(|copy| copy.sequence)
        });
        for group in groups {
            self.update_group(group, |pages| {
                pages.apply_queued_records();
                pages.advance_repairs();
                pages.advance_copy();
            });
        }
        self.groups.values().for_each(|group| group.borrow_mut().report_progress());
        self.advance_scrub();
        self.plan_compaction();
        self.request_checkpoints();
    }
}
