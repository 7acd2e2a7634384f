//! The state of one group's pages.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_protocol::encoding::encode;
use celldb_protocol::{DatabaseId, GroupId, NodeId};

use super::apply::UnappliedRecords;
use super::buffer::WriteBuffer;
use super::change::PageKey;
use super::checkpoint::CheckpointState;
use super::compaction::CompactionState;
use super::copy::PageCopy;
use super::files::{Manifest, ManifestWriter, load_group_files};
use super::message::{PageBody, PageMessage};
use super::repair::PageRepair;
use super::request::WaitingRequest;
use super::scrub::ScrubState;
use super::state::GroupState;
use super::store::Store;
use super::{Context, PageEvent, PageProgress};
use crate::{Disk, StorageError};

/// A task borrows the group only between two waits.
pub type SharedGroup = Rc<RefCell<GroupPages>>;

pub struct GroupPages {
    pub id: GroupId,
    shared: Weak<RefCell<GroupPages>>,
    pub context: Rc<Context>,
    pub peers: Vec<NodeId>,

    pub unapplied: UnappliedRecords,
    /// Describes `store` with `buffer` on top.
    pub state: GroupState,
    pub buffer: WriteBuffer,
    /// Of `buffer` or of `state`.
    pub has_unflushed_changes: bool,
    /// The tables of the running flush that wait for free disk space.
    pub waiting_table_count: usize,
    pub store: Store,
    /// The newest durable one.
    pub manifest: Manifest,
    pub manifest_writer: Arc<ManifestWriter>,
    pub checkpoint: CheckpointState,
    pub compaction: CompactionState,

    pub waiting_requests: Vec<WaitingRequest>,
    pub waiting_databases: BTreeSet<DatabaseId>,
    pub repairs: BTreeMap<PageKey, PageRepair>,
    pub copy: Option<PageCopy>,
    pub scrub: ScrubState,

    /// Set by a commit that cannot be decoded. It stops this group only.
    pub is_halted: bool,
    pub is_removed: bool,
    pub reported_progress: Option<PageProgress>,
}

impl GroupPages {
    pub fn load(
        context: Rc<Context>,
        disk: &Arc<dyn Disk>,
        id: GroupId,
    ) -> Result<SharedGroup, StorageError> {
        let (manifest, files, manifest_writer) = load_group_files(disk, id)?;
        context.device.read_alignment.set(files.tables.get_read_alignment());
        let store = Store::open(&manifest.store, files)?;
        let state = GroupState::clone(&store.state);
        Ok(Rc::new_cyclic(|shared| {
            RefCell::new(GroupPages {
                id,
                shared: shared.clone(),
                context,
                peers: Vec::new(),
                unapplied: UnappliedRecords::default(),
                scrub: ScrubState::new(state.scrub_key),
                state,
                buffer: WriteBuffer::default(),
                has_unflushed_changes: false,
                waiting_table_count: 0,
                store,
                manifest,
                manifest_writer: manifest_writer.into(),
                checkpoint: CheckpointState::default(),
                compaction: CompactionState::default(),
                waiting_requests: Vec::new(),
                waiting_databases: BTreeSet::new(),
                repairs: BTreeMap::new(),
                copy: None,
                is_halted: false,
                is_removed: false,
                reported_progress: None,
            })
        }))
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
            group.context.is_scheduling_due.set(true);
            match result {
                Ok(()) => group.report_progress(),
                Err(error) => drop(group.context.failure.borrow_mut().get_or_insert(error)),
            }
        });
    }

    /// Like [`Self::spawn_task`], for a task that cannot fail and makes no background work due.
    pub fn spawn_read(&self, task: impl AsyncFnOnce(&SharedGroup) + 'static) {
        let group = self.share();
        self.context.spawn_task(async move {
            task(&group).await;
            group.borrow_mut().report_progress();
        });
    }

    pub fn is_readable(&self) -> bool {
        self.copy.is_none() && !self.is_halted && !self.is_removed && self.state.is_complete()
    }

    pub fn is_out_of_space(&self) -> bool {
        self.waiting_table_count > 0
    }

    /// Returns whether something waits for memory, for the pacer or for a timeout.
    pub fn needs_tick(&self) -> bool {
        self.unapplied.has_queued_records()
            || self.copy.is_some()
            || !self.repairs.is_empty()
            || !self.waiting_requests.is_empty()
            || !self.waiting_databases.is_empty()
    }

    pub fn report_progress(&mut self) {
        let copy_progress = self.state.copy_plan.as_ref().map(|plan| plan.progress);
        let progress = PageProgress {
            applied_lsn: self.state.applied_lsn,
            max_lsn: self.state.get_max_lsn(),
            partial_record_count: self.unapplied.count_partial_records(),
            checkpoint_lsn: self.get_checkpoint_lsn(),
            is_readable: self.is_readable(),
            page_count: self.state.catalog.get_total_page_count(),
            stored_bytes: self.store.count_stored_bytes(),
            copy: self.copy.is_some().then(|| copy_progress.unwrap_or_default()),
            damaged_page_count: self.repairs.len(),
            is_scrubbed: self.scrub.has_finished_first_pass(),
            is_out_of_space: self.is_out_of_space(),
        };
        if self.reported_progress.replace(progress) != Some(progress) && !self.is_removed {
            self.context.emit_event(PageEvent::Progress { group: self.id, progress });
        }
    }

    pub fn send_message(&self, to: NodeId, body: PageBody) {
        let message = encode(&PageMessage { group: self.id, body }).into();
        self.context.emit_event(PageEvent::Send { to, message });
    }

    /// Returns the peer to ask after `previous` has not answered.
    pub fn find_next_peer(&self, previous: Option<NodeId>) -> Option<NodeId> {
        let peers = self.peers.iter().copied();
        peers.clone().filter(|peer| Some(*peer) > previous).min().or(peers.min()).or(previous)
    }
}
