//! Moves of databases between cells: their state in the cell map, and the record that decides them.
//!
//! See `docs/moves.md` for the steps and the reasons why each is safe.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::commit::{Commit, CommitEncoder};
use crate::encoding::{DecodeError, decode, encode};
use crate::map::DatabaseEntry;
use crate::page::{PAGE_CONTENT_SIZE, stamp_page};
use crate::{DatabaseId, Epoch, Lsn, PAGE_SIZE};

/// The first page of a database starts with a small length, and so never with these bytes.
const MOVED_TO_MAGIC: &[u8] = b"MovedTo1";

/// The part of the cell map that concerns moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moves {
    /// The latest move of databases that are still in `CellMap::databases`.
    pub outgoing: BTreeMap<DatabaseId, OutgoingMove>,
    /// Copies that are being loaded. No client can reach them.
    pub incoming: BTreeMap<DatabaseId, IncomingMove>,
    /// The databases that have left, under the identifiers that they had here.
    pub forwards: BTreeMap<DatabaseId, Forward>,
    /// [`MovedTo::lsn_offset`] of the databases that have arrived.
    pub lsn_offsets: BTreeMap<DatabaseId, u64>,
}

/// Identifies one placement of a database in one cell.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseAddress {
    pub cell: String,
    pub database: DatabaseId,
}

/// One owner's attempt at one move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveAttempt {
    /// The database's identifier in the source cell.
    pub database: DatabaseId,
    /// The version of the source's map that began the move.
    pub begin_version: u64,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutgoingMove {
    pub destination: String,
    /// The latest attempt, which is the only one that may abort the move.
    pub attempt: MoveAttempt,
    pub state: MoveState,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MoveState {
    Running,
    /// The owner aborts the move, unless it has written [`MovedTo`].
    Cancelling,
    Aborted {
        reason: String,
    },
    /// Like `Running`, but the next attempt continues the copy.
    Resumable(MoveCheckpoint),
}

/// The destination has committed the first `page_count` pages, as of `lsn` or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MoveCheckpoint {
    /// The identifier of the copy in the destination.
    pub copy: DatabaseId,
    pub page_count: u32,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IncomingMove {
    pub source_cell: String,
    pub attempt: MoveAttempt,
    pub entry: DatabaseEntry,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forward {
    /// Gateways authenticate the clients of old URLs with it.
    pub entry: DatabaseEntry,
    /// A later placement of the database, so a chain of forwards has no cycle.
    pub target: DatabaseAddress,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MoveChange {
    /// In the source, by control.
    Begin { database: DatabaseId, destination: String },
    /// In the source, by control.
    Cancel { database: DatabaseId },
    /// In the source, by an owner before anything else. It fences off earlier attempts.
    Claim(MoveAttempt),
    /// In the source, by an owner that has not written [`MovedTo`] and never will.
    Abort { attempt: MoveAttempt, reason: String },
    /// In the destination: adds an empty copy, and discards those of earlier attempts. The cell
    /// chooses the group.
    Prepare(IncomingMove),
    /// In the destination, after [`MovedTo`] has committed: makes the copy a database.
    Activate { database: DatabaseId, source_cell: String, attempt: MoveAttempt, lsn_offset: u64 },
    /// In the source, after `Activate`: replaces the database by a forward.
    Finish { database: DatabaseId, target: DatabaseAddress },
    /// In the destination, by control: deletes a copy whose move has ended without it.
    Discard { database: DatabaseId },
    /// By control: replaces an existing forward, or removes it with `None`.
    UpdateForward { database: DatabaseId, forward: Option<Forward> },
    /// In the source, by the owner that copies.
    Checkpoint { attempt: MoveAttempt, checkpoint: MoveCheckpoint },
    /// In the destination: gives a copy to a later attempt, and fences off the pages of earlier ones.
    Resume { database: DatabaseId, source_cell: String, attempt: MoveAttempt },
}

/// The record that decides a move. It replaces all pages of the database by one page with this
/// content, so no later owner can serve the database, whatever its copy of the map says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedTo {
    pub target: DatabaseAddress,
    /// The LSN of this record plus the database's previous offset. The destination adds it to the
    /// LSNs in commit receipts, which thus increase across moves.
    pub lsn_offset: u64,
}

/// The `Move` channel, on which compute nodes of a source cell report on their copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveMessage {
    GetProgress(DatabaseId),
    Progress(Option<MoveProgress>),
    /// Like `GetProgress`, and lets the running attempt end transactions and advisory locks.
    ForceCutover(DatabaseId),
}

/// How far the current pass of a copy is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveProgress {
    /// Pass 0 copies every page, and each later one the pages that have changed meanwhile.
    pub pass_index: u32,
    /// Whether the cutover waits for transactions.
    pub is_postponed: bool,
    pub copied_page_count: usize,
    pub total_page_count: usize,
}

impl Moves {
    pub fn list_active_moves(&self) -> impl Iterator<Item = (DatabaseId, &OutgoingMove)> {
        self.outgoing
            .iter()
            .filter(|(_, outgoing)| outgoing.is_active())
            .map(|(id, outgoing)| (*id, outgoing))
    }

    /// Returns the move of `database`, unless it has ended.
    pub fn find_active_move(&self, database: DatabaseId) -> Option<&OutgoingMove> {
        self.outgoing.get(&database).filter(|outgoing| outgoing.is_active())
    }

    pub fn get_lsn_offset(&self, database: DatabaseId) -> u64 {
        self.lsn_offsets.get(&database).copied().unwrap_or(0)
    }
}

impl OutgoingMove {
    pub fn is_active(&self) -> bool {
        !matches!(self.state, MoveState::Aborted { .. })
    }
}

impl IncomingMove {
    /// The passwords cannot change during a move, and their random salts tell namesakes apart.
    pub fn is_copy_of(&self, entry: &DatabaseEntry) -> bool {
        (&self.entry.name, &self.entry.credentials) == (&entry.name, &entry.credentials)
    }
}

impl MoveAttempt {
    pub fn is_same_move(&self, other: &Self) -> bool {
        (self.database, self.begin_version) == (other.database, other.begin_version)
    }
}

impl MovedTo {
    /// Returns the payload of the record, which must be appended at `lsn`, or `None` if the name of
    /// the cell does not fit into a page.
    pub fn encode_commit(&self, database: DatabaseId, lsn: Lsn) -> Option<Bytes> {
        let (mut page, content) = ([0; PAGE_SIZE], [MOVED_TO_MAGIC, &encode(self)].concat());
        page[..PAGE_CONTENT_SIZE].get_mut(..content.len())?.copy_from_slice(&content);
        stamp_page(&mut page, database, 0, lsn);
        let mut encoder = CommitEncoder::new(database, 1);
        encoder.add_page(0, None, &page);
        Some(encoder.finish())
    }

    /// Returns `None` if `first_page` belongs to a database that has not moved.
    pub fn from_page(first_page: &[u8]) -> Option<Result<Self, DecodeError>> {
        first_page.strip_prefix(MOVED_TO_MAGIC).map(decode)
    }

    /// Returns `None` for an ordinary commit.
    pub fn from_commit(commit: &Commit) -> Option<Result<Self, DecodeError>> {
        let delta = (commit.page_count == 1).then(|| commit.clone().next())??.ok()?;
        let mut page = [0; PAGE_SIZE];
        delta.apply(&mut page).ok()?;
        Self::from_page(&page).filter(|_| delta.is_reset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguishes_moved_to_from_ordinary_commit() {
        let target = DatabaseAddress { cell: "cell2".into(), database: DatabaseId(9) };
        let record = MovedTo { target, lsn_offset: 41 };
        let payload = record.encode_commit(DatabaseId(3), Lsn(41)).unwrap();
        assert_eq!(MovedTo::from_commit(&Commit::decode(&payload).unwrap()), Some(Ok(record)));
        let damaged_page = [MOVED_TO_MAGIC, &[0xff; 16]].concat();
        assert!(matches!(MovedTo::from_page(&damaged_page), Some(Err(_))));

        let mut encoder = CommitEncoder::new(DatabaseId(3), 1);
        encoder.add_page(0, None, &[1; PAGE_SIZE]);
        assert_eq!(MovedTo::from_commit(&Commit::decode(&encoder.finish()).unwrap()), None);
    }
}
