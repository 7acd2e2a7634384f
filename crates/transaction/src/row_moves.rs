//! Updates that have changed a row's id, which is its primary key if that is one integer column.
//!
//! A `READ COMMITTED` statement that cannot restart follows them, as PostgreSQL follows a row's versions.
//! With the latest deletions, they also tell a pending increment that its id now belongs to another row.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::{RowId, TableId};

/// A statement that may need an older move of its row fails with 40001.
const MAX_MOVE_COUNT: usize = 16_384;
/// The number of discarded ids that each table keeps individually.
const MAX_DISCARDED_ID_COUNT: usize = 1_024;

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

#[derive(Default)]
struct DiscardedIds {
    table_id: TableId,
    /// The highest position in `latest_ids` and `older_ids`.
    last_position: u64,
    /// Each with its position. They keep a purge of another table from widening `older_ids`.
    latest_ids: VecDeque<(u64, RowId)>,
    /// A range that covers all other ids, with their highest position.
    older_ids: Option<(u64, RangeInclusive<RowId>)>,
}

impl DiscardedIds {
    fn add_id(&mut self, position: u64, row_id: RowId) {
        if self.latest_ids.len() == MAX_DISCARDED_ID_COUNT
            && let Some((position, row_id)) = self.latest_ids.pop_front()
        {
            self.add_range(position, row_id..=row_id);
        }
        self.last_position = self.last_position.max(position);
        self.latest_ids.push_back((position, row_id));
    }

    fn add_range(&mut self, position: u64, row_ids: RangeInclusive<RowId>) {
        self.last_position = self.last_position.max(position);
        let (last_position, range) = self.older_ids.get_or_insert((position, row_ids.clone()));
        *last_position = position.max(*last_position);
        *range = *range.start().min(row_ids.start())..=*range.end().max(row_ids.end());
    }

    /// Returns whether `row_id` may have been freed after `position`.
    fn may_contain_id(&self, row_id: RowId, position: u64) -> bool {
        self.last_position > position
            && (self.latest_ids.iter().any(|entry| entry.0 > position && entry.1 == row_id)
                || self.older_ids.iter().any(|ids| ids.0 > position && ids.1.contains(&row_id)))
    }
}

impl RowMoves {
    pub fn add_move(&mut self, position: u64, row_move: RowMove) {
        self.moves.push_back((position, row_move));
        if self.moves.len() > MAX_MOVE_COUNT
            && let Some((position, oldest)) = self.moves.pop_front()
        {
            self.mark_discarded(oldest.table_id, position);
            self.find_or_add_discarded_ids(oldest.table_id).add_id(position, oldest.old_row_id);
        }
    }

    pub fn add_deletion(&mut self, position: u64, table_id: TableId, row_id: RowId) {
        if self.deletions.len() == MAX_MOVE_COUNT
            && let Some((position, table_id, row_id)) = self.deletions.pop_front()
        {
            self.find_or_add_discarded_ids(table_id).add_id(position, row_id);
        }
        self.deletions.push_back((position, table_id, row_id));
    }

    /// Returns whether a deletion or move after `position` has freed the id `row_id`, or whether a
    /// discarded one may have.
    pub fn has_removed_row(&self, table_id: TableId, row_id: RowId, position: u64) -> bool {
        let discarded_ids = self.discarded_ids.iter().find(|ids| ids.table_id == table_id);
        if discarded_ids.is_some_and(|ids| ids.may_contain_id(row_id, position)) {
            return true;
        }
        let deletions = self.deletions.iter().rev().copied().take_while(|entry| entry.0 > position);
        let moves = self.moves.iter().rev().take_while(|entry| entry.0 > position);
        (deletions.map(|(_, table_id, row_id)| (table_id, row_id)))
            .chain(moves.map(|(_, row_move)| (row_move.table_id, row_move.old_row_id)))
            .any(|row| row == (table_id, row_id))
    }

    fn find_or_add_discarded_ids(&mut self, table_id: TableId) -> &mut DiscardedIds {
        let index = self.discarded_ids.iter().position(|ids| ids.table_id == table_id);
        let index = index.unwrap_or_else(|| {
            self.discarded_ids.push(DiscardedIds { table_id, ..DiscardedIds::default() });
            self.discarded_ids.len() - 1
        });
        &mut self.discarded_ids[index]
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
            let merged_ids = self.find_or_add_discarded_ids(ids.table_id);
            ids.latest_ids.into_iter().for_each(|(_, row_id)| merged_ids.add_id(version, row_id));
            if let Some((_, row_ids)) = ids.older_ids {
                merged_ids.add_range(version, row_ids);
            }
        }
    }

    /// Returns the id after the moves that follow `position`, or `None` if one of the row's may have
    /// been discarded, or leads to another table.
    pub fn follow_row(&self, table_id: TableId, row_id: RowId, position: u64) -> Option<RowId> {
        let has_discarded_move =
            self.discarded.iter().any(|&(id, last)| id == table_id && last > position);
        let discarded_ids =
            self.discarded_ids.iter().find(|ids| has_discarded_move && ids.table_id == table_id);
        let check_id = |row_id| {
            discarded_ids.is_none_or(|ids| !ids.may_contain_id(row_id, position)).then_some(row_id)
        };
        let mut moves = self.moves.range(self.moves.partition_point(|entry| entry.0 <= position)..);
        moves.try_fold(check_id(row_id)?, |row_id, (_, row_move)| {
            let is_moved = (row_move.table_id, row_move.old_row_id) == (table_id, row_id);
            if is_moved { check_id(row_move.new_row_id?) } else { Some(row_id) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discarded_moves_hide_only_the_rows_that_they_may_have_moved() {
        let mut moves = RowMoves::default();
        let end_id = 10 + (MAX_MOVE_COUNT + 2 * MAX_DISCARDED_ID_COUNT) as RowId;
        for old_row_id in 10..end_id {
            moves.add_move(1, RowMove { table_id: 1, old_row_id, new_row_id: Some(-old_row_id) });
        }
        let last_discarded_id = end_id - 1 - MAX_MOVE_COUNT as RowId;
        let ids = [2, 10, last_discarded_id, end_id - 1, end_id];
        let expected = [Some(2), None, None, Some(1 - end_id), Some(end_id)];
        assert_eq!(ids.map(|row_id| moves.follow_row(1, row_id, 0)), expected);
    }
}
