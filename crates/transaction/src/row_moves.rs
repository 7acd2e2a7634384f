//! Updates that have changed a row's id, which is its primary key if that is one integer column.
//!
//! A `READ COMMITTED` statement that cannot restart follows them, as PostgreSQL follows a row's versions.
//! With the latest deletions, they also tell a pending increment that its id now belongs to another row.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::{RowId, TableId};

/// A statement that would need an older move fails with 40001.
const MAX_MOVE_COUNT: usize = 16_384;

#[derive(Clone, Copy)]
pub(crate) struct RowMove {
    pub table_id: TableId,
    pub old_row_id: RowId,
    /// `None` if the row has moved to another partition.
    pub new_row_id: Option<RowId>,
}

/// The latest moves in order, each with the version of its commit or the number of its write.
#[derive(Default)]
pub(crate) struct RowMoves {
    moves: VecDeque<(u64, RowMove)>,
    /// For each table with a discarded move, the position of the last one.
    discarded: Vec<(TableId, u64)>,
    /// The latest deletions of rows whose id is their primary key, ordered like `moves`.
    deletions: VecDeque<(u64, TableId, RowId)>,
    /// Covers the ids that the discarded moves and deletions have freed. A table has one entry at most.
    discarded_ids: Vec<DiscardedIds>,
}

struct DiscardedIds {
    table_id: TableId,
    last_position: u64,
    row_ids: RangeInclusive<RowId>,
}

impl RowMoves {
    pub fn add_move(&mut self, position: u64, row_move: RowMove) {
        self.moves.push_back((position, row_move));
        if self.moves.len() > MAX_MOVE_COUNT
            && let Some((position, oldest)) = self.moves.pop_front()
        {
            self.mark_discarded(oldest.table_id, position);
            self.add_discarded_ids(
                position,
                oldest.table_id,
                oldest.old_row_id..=oldest.old_row_id,
            );
        }
    }

    pub fn add_deletion(&mut self, position: u64, table_id: TableId, row_id: RowId) {
        if self.deletions.len() == MAX_MOVE_COUNT
            && let Some((position, table_id, row_id)) = self.deletions.pop_front()
        {
            self.add_discarded_ids(position, table_id, row_id..=row_id);
        }
        self.deletions.push_back((position, table_id, row_id));
    }

    /// Returns whether a deletion or move after `position` has freed the id `row_id`, or whether a
    /// discarded one may have.
    pub fn has_removed_row(&self, table_id: TableId, row_id: RowId, position: u64) -> bool {
        if self.discarded_ids.iter().any(|ids| {
            ids.table_id == table_id
                && ids.last_position > position
                && ids.row_ids.contains(&row_id)
        }) {
            return true;
        }
        let deletions = self.deletions.iter().rev().copied().take_while(|entry| entry.0 > position);
        let moves = self.moves.iter().rev().take_while(|entry| entry.0 > position);
        (deletions.map(|(_, table_id, row_id)| (table_id, row_id)))
            .chain(moves.map(|(_, row_move)| (row_move.table_id, row_move.old_row_id)))
            .any(|row| row == (table_id, row_id))
    }

    fn add_discarded_ids(
        &mut self,
        position: u64,
        table_id: TableId,
        row_ids: RangeInclusive<RowId>,
    ) {
        match self.discarded_ids.iter_mut().find(|ids| ids.table_id == table_id) {
            Some(ids) => {
                ids.last_position = ids.last_position.max(position);
                ids.row_ids = *ids.row_ids.start().min(row_ids.start())
                    ..=*ids.row_ids.end().max(row_ids.end());
            }
            None => {
                self.discarded_ids.push(DiscardedIds {
                    table_id,
                    last_position: position,
                    row_ids,
                });
            }
        }
    }

    fn mark_discarded(&mut self, table_id: TableId, position: u64) {
        self.discarded.retain(|(id, _)| *id != table_id);
        self.discarded.push((table_id, position));
    }

    /// Removes the moves from `first_position` on.
    pub fn undo_moves(&mut self, first_position: u64) {
        while self.moves.pop_back_if(|(position, _)| *position >= first_position).is_some() {}
        while self.deletions.pop_back_if(|entry| entry.0 >= first_position).is_some() {}
    }

    /// Adds the moves of a transaction that has committed as `version`.
    pub fn append_commit(&mut self, version: u64, commit: Self) {
        commit.moves.into_iter().for_each(|(_, row_move)| self.add_move(version, row_move));
        for (_, table_id, row_id) in commit.deletions {
            self.add_deletion(version, table_id, row_id);
        }
        commit.discarded.into_iter().for_each(|(id, _)| self.mark_discarded(id, version));
        for ids in commit.discarded_ids {
            self.add_discarded_ids(version, ids.table_id, ids.row_ids);
        }
    }

    /// Returns the id after the moves that follow `position`, or `None` if some of them are unknown
    /// or lead to another table.
    pub fn follow_row(&self, table_id: TableId, row_id: RowId, position: u64) -> Option<RowId> {
        if self.discarded.iter().any(|&(id, last)| id == table_id && last > position) {
            return None;
        }
        let mut moves = self.moves.range(self.moves.partition_point(|entry| entry.0 <= position)..);
        moves.try_fold(row_id, |row_id, (_, row_move)| {
            let is_moved = (row_move.table_id, row_move.old_row_id) == (table_id, row_id);
            if is_moved { row_move.new_row_id } else { Some(row_id) }
        })
    }
}
