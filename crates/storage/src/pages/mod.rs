//! The page files of a page replica: applying commits, serving fetches, copying and repairing.
//!
//! - **PAGE-1** Every byte of a page either has its value at `applied_lsn`, or is overwritten by a
//!   later committed record. Pages may thus be written in place, torn, and ahead of the checkpoint:
//!   replaying every record after the checkpoint mends them.
//! - **PAGE-2** A page is served only if its checksum is valid and its LSN is at most
//!   `applied_lsn`. By PAGE-1 it is then the version at `applied_lsn`.
//! - **PAGE-3** An extent is reused only after a checkpoint that does not refer to it.

mod cache;
mod checkpoint;
mod command;
mod copy;
mod files;
mod group;
mod layout;
mod message;
mod read;
mod repair;
mod scrub;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;

use celldb_protocol::encoding::decode;
use celldb_protocol::{GroupId, NodeId};

use self::cache::PageCache;
use self::checkpoint::CheckpointSchedule;
pub use self::checkpoint::{CheckpointJob, CheckpointResult};
pub use self::command::{
    CopyProgress, FetchToken, PageCommand, PageEvent, PageOptions, PageProgress,
};
pub use self::files::PageInspection;
use self::group::GroupPages;
use self::message::{PageBody, PageMessage};
use self::read::Request;

use crate::{Disk, StorageError};

/// What all groups share.
struct Context {
    options: PageOptions,
    cache: PageCache,
    tick: u64,
    events: Vec<PageEvent>,
}

pub struct PageService {
    disk: Arc<dyn Disk>,
    groups: BTreeMap<GroupId, GroupPages>,
    context: Context,
    checkpoints: CheckpointSchedule,

    has_failed: bool,
}

impl PageService {
    /// Starts without groups. `disk` must not be the directory of a [`LogStore`](crate::LogStore).
    pub fn open(disk: Arc<dyn Disk>, options: PageOptions) -> Result<PageService, StorageError> {
        // The previous process may have stopped before it synced its new files.
        disk.sync_directory()?;
        let cache = PageCache::new(options.cache_page_count);
        Ok(PageService {
            disk,
            groups: BTreeMap::new(),
            context: Context { options, cache, tick: 0, events: Vec::new() },
            checkpoints: CheckpointSchedule::default(),

            has_failed: false,
        })
    }

    /// Executes `command` and appends its results to `events`. After an error, every call fails.
    pub fn handle(
        &mut self,
        command: PageCommand,
        events: &mut Vec<PageEvent>,
    ) -> Result<(), StorageError> {
        if self.has_failed {
            return Err(io::Error::other("an earlier page file operation failed").into());
        }
        self.execute_command(command).inspect_err(|_| self.has_failed = true)?;
        events.append(&mut self.context.events);
        Ok(())
    }

    fn execute_command(&mut self, command: PageCommand) -> Result<(), StorageError> {
        match command {
            PageCommand::AddGroup { group, peers } => self.add_group(group, peers)?,
            PageCommand::RemoveGroup { group } => self.remove_group(group)?,
            PageCommand::Apply { group, records } => {
                self.update_group(group, |pages, context| pages.apply_records(context, records))?;
            }
            PageCommand::StartCopy { group, source } => self.update_group(group, |pages, _| {
                pages.reported_progress = None;
                pages.start_copy(source);
                Ok(())
            })?,
            PageCommand::Fetch { token, group, database, pages, min_lsn } => {
                let request = Request::Fetch { token, database, pages };
                match self.groups.get_mut(&group) {
                    Some(pages) => pages.submit_request(&mut self.context, request, min_lsn),
                    None => request.refuse(&mut self.context),
                }
            }
            PageCommand::ReadDatabase { group, database } => {
                self.update_group(group, |pages, _| {
                    pages.waiting_databases.retain(|waiting| *waiting != database);
                    pages.waiting_databases.push(database);
                    Ok(())
                })?
            }
            PageCommand::Peer { from, message } => match decode(&message) {
                Ok(message) => self.handle_peer_message(from, message)?,
                Err(error) => tracing::warn!(%from, %error, "ignored a page service message"),
            },
            PageCommand::Tick => self.handle_tick()?,
            PageCommand::CheckpointDone(result) => self.finish_checkpoint(result)?,
        }
        Ok(())
    }

    fn add_group(&mut self, group: GroupId, peers: Vec<NodeId>) -> Result<(), StorageError> {
        if let Entry::Vacant(entry) = self.groups.entry(group) {
            let (manifest, file) = files::load_group_files(&*self.disk, group)?;
            self.context.cache.add_file(group, file);
            entry.insert(GroupPages::new(manifest));
        }
        Ok(self.update_group(group, |pages, _| {
            (pages.peers, pages.reported_progress) = (peers, None);
            Ok(())
        })?)
    }

    fn remove_group(&mut self, group: GroupId) -> io::Result<()> {
        for waiting in
            self.groups.remove(&group).into_iter().flat_map(|state| state.waiting_requests)
        {
            waiting.request.refuse(&mut self.context);
        }
        self.checkpoints.cancel_checkpoint(group);
        self.context.cache.remove_file(group);
        files::remove_group_files(&*self.disk, group)
    }

    /// Runs `update` if `group` exists, then serves what it made possible and reports the result.
    fn update_group(
        &mut self,
        group: GroupId,
        update: impl FnOnce(&mut GroupPages, &mut Context) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(pages) = self.groups.get_mut(&group) else { return Ok(()) };
        update(pages, &mut self.context)?;
        pages.resume_requests(&mut self.context);
        pages.report_progress(&mut self.context);
        Ok(())
    }

    fn handle_peer_message(&mut self, from: NodeId, message: PageMessage) -> io::Result<()> {
        self.update_group(message.group, |pages, context| {
            match message.body {
                PageBody::ListDatabases { min_lsn } => {
                    pages.submit_request(context, Request::ListDatabases { from }, min_lsn);
                }
                PageBody::ReadRange(request) => {
                    let min_lsn = request.min_lsn;
                    pages.submit_request(context, Request::ReadRange { from, request }, min_lsn);
                }
                PageBody::Databases { lsn, databases } => pages.handle_databases(lsn, &databases),
                PageBody::Range { request, lsn, pages: range } => {
                    pages.handle_repair_reply(request, &range);
                    pages.handle_copy_reply(context, request, lsn, &range)?;
                }
            }
            Ok(())
        })
    }

    fn handle_tick(&mut self) -> io::Result<()> {
        self.context.tick += 1;
        self.advance_scrub();
        let mut copy_page_budget = self.context.options.copy_pages_per_tick;
        for pages in self.groups.values_mut() {
            pages.advance_repairs(&mut self.context)?;
            pages.advance_copy(&mut self.context, &mut copy_page_budget);
            pages.resume_requests(&mut self.context);
            pages.report_progress(&mut self.context);
        }
        self.advance_checkpoint()
    }
}
