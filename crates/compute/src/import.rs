//! Commits the pages of a database that is being restored, or that arrives from another cell.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use celldb_engine::{DatabaseLog, LogError};
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::import::{ImportMessage, ImportOutcome, ImportPages};
use celldb_protocol::page::stamp_page;
use celldb_protocol::{DatabaseId, Epoch, GroupId, Lsn, Page, Round};
use celldb_transport::{Channel, Event, Network};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;

use crate::database_log::DatabaseLogHandle;
use crate::directory::Directory;

/// Bounds the share of a group's log that imports take. A stalled group delays no other.
const MAX_REQUESTS_PER_GROUP: usize = 2;

/// The last request that was appended for a database.
#[derive(Clone)]
struct LastImport {
    /// It has the budgets to which the earlier requests were charged.
    log: Rc<DatabaseLogHandle>,
    group: GroupId,
    epoch: Epoch,
    source_epoch: Option<Epoch>,
    sequence: u64,
    content_hash: u64,
    lsn: Lsn,
}

struct Importer {
    directory: Rc<Directory>,
    last_imports: RefCell<FxHashMap<DatabaseId, LastImport>>,
}

pub(crate) async fn run_imports(network: Network, directory: Rc<Directory>) {
    let (sender, mut receiver) = network.open_channel(Channel::Control);
    let importer = Rc::new(Importer { directory, last_imports: RefCell::default() });
    let mut permits = FxHashMap::<GroupId, Arc<Semaphore>>::default();
    loop {
        let Event::Message(peer, ImportMessage::Write(request)) = receiver.recv().await else {
            continue;
        };
        let permits = permits
            .entry(request.group)
            .or_insert_with(|| Semaphore::new(MAX_REQUESTS_PER_GROUP).into());
        let permit = Arc::clone(permits).try_acquire_owned();
        let (importer, sender) = (Rc::clone(&importer), sender.clone());
        spawn_local(async move {
            let outcome = match &permit {
                Ok(_) => {
                    importer.import_pages(&request).await.unwrap_or_else(|error| match error {
                        LogError::Fenced => ImportOutcome::Unavailable,
                        LogError::DiskFull => ImportOutcome::DiskFull,
                    })
                }
                Err(_) => ImportOutcome::Unavailable,
            };
            let ImportPages { epoch, sequence, .. } = request;
            sender.send(peer, &ImportMessage::Reply { epoch, sequence, outcome });
        });
    }
}

impl Importer {
    async fn import_pages(&self, request: &ImportPages) -> Result<ImportOutcome, LogError> {
        let &ImportPages { group, epoch, database, source_epoch, sequence, .. } = request;
        let group_log = self.directory.find_log(group).filter(|log| log.get_epoch() == epoch);
        let group_log = group_log.ok_or(LogError::Fenced)?;
        let log = (self.find_last_import(request))
            .map_or_else(|| Rc::new(DatabaseLogHandle::new(group_log, database)), |last| last.log);
        // The map must name a new copy, each source whose pages an earlier owner has committed, and
        // each database that such an owner has deleted.
        let is_new_copy = source_epoch.is_some() && self.find_last_import(request).is_none();
        let map_time = if is_new_copy { Instant::now() } else { log.group_log.start_time };
        log.group_log.wait_for_map(map_time).await?;
        log.group_log.wait_for_replica_pages().await?;
        log.wait_for_capacity().await?;
        // The engine caches what it has read of an open database, and would not see these pages.
        if !self.directory.is_unopened(group, database) || self.is_source_fenced(request, &log) {
            return Ok(ImportOutcome::NotNew);
        }
        let last_import = self.find_last_import(request);
        let lsn = match last_import
            .filter(|last| last.source_epoch == source_epoch && last.sequence >= sequence)
        {
            // No sender awaits an earlier request or changes one. This is another sender with the
            // same epoch, from a source that was rolled back, so the copy has none of its pages.
            Some(last)
                if source_epoch.is_some()
                    && (last.sequence, last.content_hash) != (sequence, hash_content(request)) =>
            {
                return Ok(ImportOutcome::NotNew);
            }
            Some(last) => last.lsn,
            None => match encode_pages(request, log.get_next_lsn()) {
                Ok(encoder) => {
                    log.acquire_append_right();
                    let lsn = log.append(encoder.finish())?;
                    log.group_log.set_min_fetch_lsn(database, lsn);
                    self.record_import(request, Rc::clone(&log), lsn);
                    lsn
                }
                Err(outcome) => return Ok(outcome),
            },
        };

        log.wait_for_quorum(lsn, Round(0)).await?;
        Ok(ImportOutcome::Committed)
    }

    fn find_last_import(&self, request: &ImportPages) -> Option<LastImport> {
        self.last_imports
            .borrow()
            .get(&request.database)
            .filter(|last| (last.group, last.epoch) == (request.group, request.epoch))
            .cloned()
    }

    /// A former owner of the source must not overwrite the pages of the one that resumed its copy.
    fn is_source_fenced(&self, request: &ImportPages, log: &DatabaseLogHandle) -> bool {
        request.source_epoch.is_some_and(|epoch| {
            let map = log.group_log.client.get_map();
            map.moves.incoming.get(&request.database).is_none_or(|copy| copy.attempt.epoch > epoch)
                || self
                    .find_last_import(request)
                    .is_some_and(|last| last.source_epoch > Some(epoch))
        })
    }

    /// Also forgets the databases for which no request can apply any more.
    fn record_import(&self, request: &ImportPages, log: Rc<DatabaseLogHandle>, lsn: Lsn) {
        let &ImportPages { group, epoch, database, source_epoch, sequence, .. } = request;
        let content_hash = hash_content(request);
        let mut last_imports = self.last_imports.borrow_mut();
        if last_imports
            .insert(
                database,
                LastImport { log, group, epoch, source_epoch, sequence, content_hash, lsn },
            )
            .is_none()
        {
            last_imports.retain(|database, last| {
                self.directory.find_log(last.group).is_some_and(|log| log.get_epoch() == last.epoch)
                    && !self.directory.is_removed(*database)
            });
        }
    }
}

fn hash_content(request: &ImportPages) -> u64 {
    FxBuildHasher.hash_one((request.page_count, &request.pages))
}

fn encode_pages(request: &ImportPages, lsn: Lsn) -> Result<CommitEncoder, ImportOutcome> {
    let mut encoder = CommitEncoder::new(request.database, request.page_count);
    for &(page_number, ref bytes) in &request.pages {
        let mut page = Page::try_from(&bytes[..])
            .map_err(|_| ImportOutcome::InvalidPageSize { page_number, length: bytes.len() })?;
        stamp_page(&mut page, request.database, page_number, lsn);
        encoder.add_page(page_number, None, &page);
    }
    Ok(encoder)
}
