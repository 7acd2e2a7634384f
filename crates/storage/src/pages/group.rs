//! One group's pages, and how committed records change them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::commit::{Commit, CommitError};
use celldb_protocol::encoding::encode;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::{DatabaseId, Lsn, NodeId, Record, RecordKind};

use super::buffer::WriteBuffer;
use super::change::{Change, PageKey};
use super::checkpoint::CheckpointStage;
use super::copy::PageCopy;
use super::files::Manifest;
use super::layout::Extent;
use super::message::{PageBody, PageMessage};
use super::repair::PageRepair;
use super::request::WaitingRequest;
use super::scrub::ScrubState;
use super::{Context, PageEvent, PageProgress};
use crate::DiskFile;

/// A task borrows the group only between two waits.
pub type SharedGroup = Rc<RefCell<GroupPages>>;

pub struct GroupPages {
    shared: Weak<RefCell<GroupPages>>,
    pub context: Rc<Context>,
    pub file: Arc<dyn DiskFile>,
    pub buffer: WriteBuffer,
    pub checkpoint_stage: CheckpointStage,
    pub is_removed: bool,
    /// The manifest that a checkpoint would write now.
    pub state: Manifest,
    /// The sum over the databases of `state`.
    page_count: u64,
    pub peers: Vec<NodeId>,
    pub checkpoint_lsn: Lsn,
    pub next_checkpoint_tick: u64,
    pub has_unsynced_changes: bool,
    /// The size of the records applied since the last checkpoint started.
    pub applied_bytes: u64,
    /// Extents of deleted databases, which the newest checkpoint still refers to.
    pub removed_extents: Vec<Extent>,
    /// The payloads of the `Partial` records after `state.applied_lsn`.
    pub partial_payloads: Vec<Bytes>,
    pub waiting_requests: Vec<WaitingRequest>,
    pub waiting_databases: BTreeSet<DatabaseId>,
    pub repairs: BTreeMap<PageKey, PageRepair>,
    pub copy: Option<PageCopy>,
    pub scrub: ScrubState,
    /// Set by a commit that cannot be decoded. It stops this group only.
    is_halted: bool,
    pub reported_progress: Option<PageProgress>,
}

impl GroupPages {
    pub fn create_shared(
        context: Rc<Context>,
        manifest: Manifest,
        file: Arc<dyn DiskFile>,
    ) -> SharedGroup {
        let databases = manifest.layout.databases.values();
        let page_count = databases.map(|layout| u64::from(layout.page_count)).sum();
        Rc::new_cyclic(|shared| {
            RefCell::new(GroupPages {
                shared: shared.clone(),
                context,
                file,
                buffer: WriteBuffer::default(),
                checkpoint_stage: CheckpointStage::Idle,
                is_removed: false,
                page_count,
                checkpoint_lsn: manifest.get_checkpoint_lsn(),
                state: manifest,
                peers: Vec::new(),
                next_checkpoint_tick: 0,
                has_unsynced_changes: false,
                applied_bytes: 0,
                removed_extents: Vec::new(),
                partial_payloads: Vec::new(),
                waiting_requests: Vec::new(),
                waiting_databases: BTreeSet::new(),
                repairs: BTreeMap::new(),
                copy: None,
                scrub: ScrubState::default(),
                is_halted: false,
                reported_progress: None,
            })
        })
    }

    pub fn share(&self) -> SharedGroup {
        self.shared.upgrade().expect("a borrowed group has an owner")
    }

    /// Runs `task`, and then reports the group's progress. An error stops the page service.
    pub fn spawn_task(&self, task: impl AsyncFnOnce(&SharedGroup) -> io::Result<()> + 'static) {
        let group = self.share();
        self.context.spawn_task(async move {
            let result = task(&group).await;
            let mut group = group.borrow_mut();
            match result {
                Ok(()) => group.report_progress(),
                Err(error) => drop(group.context.failure.borrow_mut().get_or_insert(error)),
            }
        });
    }

    /// Like [`Self::spawn_task`], for a task that cannot fail.
    pub fn spawn_read(&self, task: impl AsyncFnOnce(&SharedGroup) + 'static) {
        self.spawn_task(async |group| {
            task(group).await;
            Ok(())
        });
    }

    pub fn is_readable(&self) -> bool {
        self.copy.is_none() && !self.is_halted && !self.is_removed && self.state.is_complete()
    }

    /// During a copy and after a halt, the layout is not that of `applied_lsn`.
    pub fn can_checkpoint(&self) -> bool {
        self.has_unsynced_changes && self.copy.is_none() && !self.is_halted
    }

    pub fn report_progress(&mut self) {
        let progress = PageProgress {
            applied_lsn: self.state.applied_lsn,
            checkpoint_lsn: self.checkpoint_lsn,
            is_readable: self.is_readable(),
            page_count: self.page_count,
            copy: self.copy.as_ref().map(|copy| copy.progress),
            damaged_page_count: self.repairs.len(),
            is_scrubbed: self.scrub.has_finished_first_pass(),
        };
        if self.reported_progress.replace(progress) != Some(progress) && !self.is_removed {
            self.context.emit_event(PageEvent::Progress { group: self.state.group, progress });
        }
    }

    pub fn send_message(&self, to: NodeId, body: PageBody) {
        let message = encode(&PageMessage { group: self.state.group, body }).into();
        self.context.emit_event(PageEvent::Send { to, message });
    }

    /// Returns the peer to ask after `previous` has not answered.
    pub fn find_next_peer(&self, previous: Option<NodeId>) -> Option<NodeId> {
        let peers = self.peers.iter().copied();
        peers.clone().filter(|peer| Some(*peer) > previous).min().or(peers.min()).or(previous)
    }

    pub fn apply_records(&mut self, records: Vec<Record>) {
        for record in records {
            let first_lsn = self.state.applied_lsn.next();
            let expected_lsn = Lsn(first_lsn.0 + self.partial_payloads.len() as u64);
            if record.lsn != expected_lsn || self.copy.is_some() || self.is_halted {
                continue;
            }
            self.applied_bytes += record.payload.len() as u64;
            let result = match record.kind {
                RecordKind::Partial => {
                    self.partial_payloads.push(record.payload);
                    continue;
                }
                RecordKind::Marker => Ok(()),
                RecordKind::Final if self.partial_payloads.is_empty() => {
                    self.apply_commit(record.lsn, &record.payload)
                }
                RecordKind::Final => {
                    self.partial_payloads.push(record.payload);
                    let payload = std::mem::take(&mut self.partial_payloads).concat();
                    self.apply_commit(record.lsn, &payload)
                }
            };
            self.partial_payloads.clear();
            match result {
                Ok(()) => (self.state.applied_lsn, self.has_unsynced_changes) = (record.lsn, true),
                Err(error) => {
                    let group = self.state.group;
                    tracing::error!(%group, lsn = %record.lsn, %error, "cannot apply a commit");
                    self.is_halted = true;
                }
            }
        }
    }

    /// Stores a page that came from a peer.
    pub fn replace_page(&mut self, key: PageKey, image: Change) {
        self.context.cache.borrow_mut().remove_page(self.state.group, key);
        self.buffer.update_change(key, |change| *change = image);
        self.has_unsynced_changes = true;
    }

    pub fn resize_database(&mut self, database: DatabaseId, page_count: u32, changed_lsn: Lsn) {
        self.page_count -= u64::from(self.state.layout.get_page_count(database));
        self.page_count += u64::from(page_count);
        self.state.layout.resize_database(database, page_count, changed_lsn);
    }

    pub fn remove_database(&mut self, database: DatabaseId) {
        self.page_count -= u64::from(self.state.layout.get_page_count(database));
        self.removed_extents.extend(self.state.layout.remove_database(database));
    }

    fn apply_commit(&mut self, lsn: Lsn, payload: &[u8]) -> Result<(), CommitError> {
        let commit = Commit::decode(payload)?;
        let (group, database) = (self.state.group, commit.database);
        if commit.page_count == 0 {
            self.remove_database(database);
            return Ok(());
        }
        if MovedTo::from_commit(&commit).is_some() {
            // Its only page replaces all others, whose extents become free.
            self.remove_database(database);
        }
        self.resize_database(database, commit.page_count, lsn);
        let mut cache = self.context.cache.borrow_mut();
        for delta in commit {
            let delta = delta?;
            let key = (database, delta.page_number);
            self.buffer.update_change(key, |change| {
                if let Some(page) = cache.remove_page(group, key) {
                    *change = Change::from_page(&page);
                }
                change.add_delta(&delta)
            })?;
            if let Some(repair) = self.repairs.get_mut(&key) {
                repair.change.add_delta(&delta)?;
            }
        }
        Ok(())
    }
}
