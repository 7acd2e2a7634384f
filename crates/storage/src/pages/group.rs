//! One group's pages, and how committed records change them.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use celldb_protocol::commit::{Commit, CommitError};
use celldb_protocol::encoding::encode;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::{DatabaseId, Lsn, NodeId, PageNumber, Record, RecordKind};

use super::copy::PageCopy;
use super::files::Manifest;
use super::layout::Extent;
use super::message::{PageBody, PageMessage};
use super::read::WaitingRequest;
use super::repair::PageRepair;
use super::scrub::ScrubState;
use super::{Context, PageEvent, PageProgress};

pub struct GroupPages {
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
    pub waiting_databases: Vec<DatabaseId>,
    pub repairs: BTreeMap<(DatabaseId, PageNumber), PageRepair>,
    pub copy: Option<PageCopy>,
    pub scrub: ScrubState,
    /// Set by a commit that cannot be decoded. It stops this group only.
    is_halted: bool,
    pub reported_progress: Option<PageProgress>,
}

enum ApplyError {
    Commit(CommitError),
    Io(io::Error),
}

impl GroupPages {
    pub fn new(manifest: Manifest) -> GroupPages {
        let databases = manifest.layout.databases.values();
        GroupPages {
            page_count: databases.map(|layout| u64::from(layout.page_count)).sum(),
            checkpoint_lsn: manifest.get_checkpoint_lsn(),
            state: manifest,
            peers: Vec::new(),
            next_checkpoint_tick: 0,
            has_unsynced_changes: false,
            applied_bytes: 0,
            removed_extents: Vec::new(),
            partial_payloads: Vec::new(),
            waiting_requests: Vec::new(),
            waiting_databases: Vec::new(),
            repairs: BTreeMap::new(),
            copy: None,
            scrub: ScrubState::default(),
            is_halted: false,
            reported_progress: None,
        }
    }

    pub fn is_readable(&self) -> bool {
        self.copy.is_none() && !self.is_halted && self.state.is_complete()
    }

    /// During a copy and after a halt, the layout is not that of `applied_lsn`.
    pub fn can_checkpoint(&self) -> bool {
        self.has_unsynced_changes && self.copy.is_none() && !self.is_halted
    }

    pub fn report_progress(&mut self, context: &mut Context) {
        let progress = PageProgress {
            applied_lsn: self.state.applied_lsn,
            checkpoint_lsn: self.checkpoint_lsn,
            is_readable: self.is_readable(),
            page_count: self.page_count,
            copy: self.copy.as_ref().map(|copy| copy.progress),
            damaged_page_count: self.repairs.len(),
            is_scrubbed: self.scrub.has_finished_first_pass(),
        };
        if self.reported_progress.replace(progress) != Some(progress) {
            context.events.push(PageEvent::Progress { group: self.state.group, progress });
        }
    }

    pub fn send_message(&self, context: &mut Context, to: NodeId, body: PageBody) {
        let message = encode(&PageMessage { group: self.state.group, body }).into();
        context.events.push(PageEvent::Send { to, message });
    }

    /// Returns the peer to ask after `previous` has not answered.
    pub fn find_next_peer(&self, previous: Option<NodeId>) -> Option<NodeId> {
        let peers = self.peers.iter().copied();
        peers.clone().filter(|peer| Some(*peer) > previous).min().or(peers.min()).or(previous)
    }

    pub fn apply_records(&mut self, context: &mut Context, records: Vec<Record>) -> io::Result<()> {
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
                    self.apply_commit(context, record.lsn, &record.payload)
                }
                RecordKind::Final => {
                    self.partial_payloads.push(record.payload);
                    let payload = std::mem::take(&mut self.partial_payloads).concat();
                    self.apply_commit(context, record.lsn, &payload)
                }
            };
            self.partial_payloads.clear();
            match result {
                Ok(()) => (self.state.applied_lsn, self.has_unsynced_changes) = (record.lsn, true),
                Err(ApplyError::Io(error)) => return Err(error),
                Err(ApplyError::Commit(error)) => {
                    let group = self.state.group;
                    tracing::error!(%group, lsn = %record.lsn, %error, "cannot apply a commit");
                    self.is_halted = true;
                }
            }
        }
        Ok(())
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

    fn apply_commit(
        &mut self,
        context: &mut Context,
        lsn: Lsn,
        payload: &[u8],
    ) -> Result<(), ApplyError> {
        let commit = Commit::decode(payload).map_err(ApplyError::Commit)?;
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
        let layout = &self.state.layout.databases[&database];
        for delta in commit {
            let delta = delta.map_err(ApplyError::Commit)?;
            let Some(slot) = layout.find_slot(delta.page_number) else { continue };
            let page =
                context.cache.get_page_mut(group, slot, delta.is_reset).map_err(ApplyError::Io)?;
            delta.apply(page).map_err(ApplyError::Commit)?;
            if let Some(repair) = self.repairs.get_mut(&(database, delta.page_number)) {
                repair.record_delta(&delta).map_err(ApplyError::Commit)?;
            }
        }
        Ok(())
    }
}
