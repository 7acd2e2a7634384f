//! Changes to the cell map, on the log node that owns the map's log.

use std::sync::Arc;

use celldb_placement::apply_change;
use celldb_protocol::map_service::{ChangeOutcome, MapChange, MapChangeError, MapMessage};
use celldb_protocol::{CellMap, DatabaseId, GroupId, Lsn, NodeId, Round};

use super::pages::{MapPages, reduce_to_active_format};
use crate::log_server::LogServerError;
use crate::{Outbox, Writer};

/// Requests past this bound are dropped. Their clients send them again.
const MAX_WAITING_REPLY_COUNT: usize = 1024;

/// Changes that are committed together, with the replies that wait for them.
#[derive(Debug)]
struct Batch {
    lsn: Lsn,
    round: Round,
    map: Arc<CellMap>,
    replies: Vec<(NodeId, MapMessage)>,
}

#[derive(Debug)]
pub(super) struct MapEditor {
    /// The generation of the epoch in which this node owns the map.
    generation: u32,
    pages: MapPages,
    stored_version: u64,
    /// The map with every accepted change, committed or not.
    map: Arc<CellMap>,
    replies: Vec<(NodeId, MapMessage)>,
    /// At most one batch is in flight, so the map is encoded once per quorum round at most.
    batch: Option<Batch>,
}

impl MapEditor {
    /// Starts from `pages`, read at or after this epoch's marker, or in a new cell from `initial_map`.
    pub fn new(
        generation: u32,
        pages: MapPages,
        initial_map: &Arc<CellMap>,
    ) -> Result<Self, LogServerError> {
        let stored_map = pages.decode_map()?;
        let stored_version = stored_map.as_ref().map_or(0, |map| map.version);
        let map = (stored_map.or_else(|| reduce_to_active_format(initial_map)))
            .map_or_else(|| initial_map.clone(), Arc::new);
        // The previous owner may have stopped before it published its last change.
        let batch = (stored_version > 0).then(|| Batch {
            lsn: Lsn::ZERO,
            round: Round(0),
            map: map.clone(),
            replies: Vec::new(),
        });
        Ok(Self { generation, pages, stored_version, map, replies: Vec::new(), batch })
    }

    pub fn get_uncommitted_map(&self) -> &Arc<CellMap> {
        &self.map
    }

    /// Only the map's members of one generation may choose those of the next, since majorities that
    /// are two generations apart need not overlap.
    pub fn apply_change(&mut self, change: &MapChange) -> ChangeOutcome {
        if let MapChange::SetMapMembers { generation, .. } = *change
            && generation != self.generation
        {
            return ChangeOutcome::Rejected(MapChangeError::GenerationMismatch {
                group: GroupId::MAP,
                expected_generation: generation,
                actual_generation: self.generation,
            });
        }
        if *change != MapChange::ReadVersion {
            match apply_change(&self.map, change) {
                Ok(map) if reduce_to_active_format(&map).is_some_and(|stored| stored != map) => {
                    let reason = format!(
                        "format version {} cannot store this change; run `celldb finish-upgrade`",
                        map.format_version
                    );
                    return ChangeOutcome::Rejected(MapChangeError::Invalid { reason });
                }
                Ok(map) => self.map = Arc::new(map),
                Err(error) => return ChangeOutcome::Rejected(error),
            }
        }
        ChangeOutcome::Applied { version: self.map.version }
    }

    /// Makes all later databases get ids above `last_id`.
    pub fn skip_database_ids(&mut self, last_id: DatabaseId) {
        if last_id > self.map.last_database_id {
            let map = Arc::make_mut(&mut self.map);
            (map.last_database_id, map.version) = (last_id, map.version + 1);
        }
    }

    /// Applies a step of a repair that this node has decided on.
    pub fn change_replica_set(&mut self, change: &MapChange) {
        let outcome = self.apply_change(change);
        tracing::info!(?change, ?outcome, "changing a replica set");
    }

    /// Returns whether `group` has changes that `committed_map` lacks.
    pub fn has_pending_change(&self, group: GroupId, committed_map: &CellMap) -> bool {
        self.map.groups.get(&group) != committed_map.groups.get(&group)
    }

    pub fn handle_request(&mut self, client: NodeId, request_id: u64, change: &MapChange) {
        if self.replies.len() < MAX_WAITING_REPLY_COUNT {
            let outcome = self.apply_change(change);
            self.replies.push((client, MapMessage::ChangeReply { request_id, outcome }));
        }
    }

    /// Completes the batch in flight and starts the next. Returns the map that has committed.
    ///
    /// Every reply, even a rejection, waits for a round that was sent after its request arrived.
    pub fn poll(&mut self, writer: &mut Writer, outbox: &mut Outbox) -> Option<Arc<CellMap>> {
        let committed = self.batch.take_if(|batch| writer.has_confirmed(batch.lsn, batch.round));
        if self.batch.is_none()
            && (self.map.version > self.stored_version || !self.replies.is_empty())
        {
            self.start_batch(writer);
        }
        committed.map(|batch| {
            batch.replies.into_iter().for_each(|(client, reply)| outbox.send_map(client, reply));
            batch.map
        })
    }

    fn start_batch(&mut self, writer: &mut Writer) {
        if self.map.version > self.stored_version {
            writer.append(self.pages.store_map(&self.map, writer.get_next_lsn()));
            self.stored_version = self.map.version;
        }
        let (lsn, round) = (writer.get_next_lsn().previous(), writer.get_next_round());
        writer.request_round(round);
        self.batch = Some(Batch {
            lsn,
            round,
            map: self.map.clone(),
            replies: std::mem::take(&mut self.replies),
        });
    }
}
