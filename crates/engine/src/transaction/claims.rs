//! Lets the replay of a *claim*, a query with `SKIP LOCKED` and `LIMIT`, keep the rows that it has locked.
//!
//! A row that a transaction had written and not yet committed at the claim was locked, so the claim may skip it.
//! The replay does so under two conditions, without which the skip could be write skew:
//!
//! - Every claim of the statement reaches its `LIMIT`. One that runs out of rows shows that none is left.
//! - The row's writer has read no table that this transaction writes, except to check a foreign key.

use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::RowId;
use celldb_sql::catalog::Oid;
use celldb_sql_types::SqlResult;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::create_serialization_error;
use super::inputs::Inputs;
use super::run::Run;
use crate::ordered_commits::{MAX_HISTORY_BYTES, OrderedCommit, WrittenRows};

type Writers = SmallVec<[Rc<OrderedCommit>; 1]>;

/// One running execution with `SKIP LOCKED`.
pub(super) struct OpenClaim {
    row_limit: Option<u64>,
    locked_rows: FxHashSet<RowId>,
    has_skipped_new_row: bool,
}

/// What the claims of one transaction know about other commits.
#[derive(Default)]
pub(super) struct Claims {
    table_ids: SmallVec<[Oid; 2]>,
    /// The commits that have written each row of those tables since the first claim.
    writers: FxHashMap<RowId, Writers>,
    /// The last commit that has inserted each of those rows. It may have reused the rowid of a deleted one.
    insert_lsns: FxHashMap<RowId, Lsn>,
    has_unknown_writer: bool,
    size: usize,
    /// The tables that the writers of the skipped rows have read.
    read_table_ids: FxHashSet<Oid>,
    /// Whether a claim has skipped a new row and then run out of rows.
    has_missed_row: bool,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.table_ids.is_empty()
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn add_commit(&mut self, commit: &Rc<OrderedCommit>) {
        let is_claimed = |table_id: &Oid| self.table_ids.contains(table_id);
        let rows = match &commit.rows {
            WrittenRows::Rows { rows, inserted_count } => {
                let rows =
                    rows.iter().rev().enumerate().filter(|(_, row)| is_claimed(&row.table_id));
                Vec::from_iter(rows.map(|(index, &row)| (row, index < *inserted_count)))
            }
            WrittenRows::Tables(ids) if ids.iter().any(is_claimed) => return self.stop_skipping(),
            WrittenRows::Tables(_) => return,
        };
        if rows.is_empty() || self.has_unknown_writer {
            return;
        }
        self.size += commit.get_size() + rows.len() * size_of::<(RowId, Writers)>();
        if self.size > MAX_HISTORY_BYTES {
            return self.stop_skipping();
        }
        for (row, is_new) in rows {
            let writers = self.writers.entry(row).or_default();
            if is_new {
                writers.clear();
                self.insert_lsns.insert(row, commit.lsn);
            }
            writers.push(commit.clone());
        }
    }

    /// Follows a commit whose rows are unknown.
    pub fn stop_skipping(&mut self) {
        (self.writers, self.size, self.has_unknown_writer) = (FxHashMap::default(), 0, true);
        self.insert_lsns = FxHashMap::default();
    }

    /// Returns whether `row` may be another one than it was in the original run of `inputs`.
    fn may_be_replaced(&self, row: RowId, inputs: &Inputs) -> bool {
        self.has_unknown_writer
            || self.insert_lsns.get(&row).is_some_and(|&lsn| lsn > inputs.snapshot_lsn)
    }

    /// Returns whether to skip `row`, because it had an uncommitted write when the run of `inputs` began.
    fn try_skip_row(&mut self, row: RowId, inputs: &Inputs) -> bool {
        let writers = self.writers.get(&row).into_iter().flatten();
        let writers = writers.filter(|writer| writer.lsn > inputs.snapshot_lsn);
        let is_earlier = |&(table_id, position): &(Oid, i64)| {
            table_id == row.table_id && position < inputs.start_position
        };
        let was_locked = writers.clone().any(|writer| {
            writer.position > inputs.start_position && writer.write_positions.iter().any(is_earlier)
        });
        if was_locked {
            self.read_table_ids.extend(writers.flat_map(|writer| &writer.read_table_ids));
        }
        was_locked
    }

    /// Precedes the commit of a transaction that has written the tables `written_ids`.
    pub fn check_skips(&self, mut written_ids: impl Iterator<Item = Oid>) -> SqlResult<()> {
        if self.has_missed_row || written_ids.any(|id| self.read_table_ids.contains(&id)) {
            return Err(create_serialization_error().with_detail(
                "Another transaction has written a row that SKIP LOCKED would return.",
            ));
        }
        Ok(())
    }
}

impl Run<'_> {
    pub(super) fn open_claim(&self, row_limit: Option<u64>) {
        let claim =
            OpenClaim { row_limit, locked_rows: FxHashSet::default(), has_skipped_new_row: false };
        self.open_claims.borrow_mut().push(claim);
    }

    pub(super) fn close_claim(&self) {
        let Some(claim) = self.open_claims.borrow_mut().pop() else { return };
        if claim.row_limit == Some(claim.locked_rows.len() as u64) {
            return;
        }
        if self.is_original() {
            self.inputs.has_exhausted_claim.set(true);
        } else if claim.has_skipped_new_row && !self.is_stale() {
            self.transaction.ordered_values.borrow_mut().claims.has_missed_row = true;
        }
    }

    /// Implements `SKIP LOCKED`. Returns whether `row` is locked, which only `try_lock` can make it.
    pub(super) fn claim_row(
        &self,
        row: RowId,
        try_lock: impl FnOnce() -> SqlResult<bool>,
    ) -> SqlResult<bool> {
        {
            let claims = &mut self.transaction.ordered_values.borrow_mut().claims;
            if !claims.table_ids.contains(&row.table_id) {
                claims.table_ids.push(row.table_id);
            }
            if !self.is_original() && claims.may_be_replaced(row, self.inputs) {
                self.inputs.skipped_rows.forget_skips(row);
            }
            if let Some(claim) = self.open_claims.borrow_mut().last_mut()
                && claim.row_limit.is_some()
                && !self.is_original()
                && !self.inputs.has_exhausted_claim.get()
                && !self.inputs.skipped_rows.has_locked_row(row)
                && claims.try_skip_row(row, self.inputs)
            {
                claim.has_skipped_new_row = true;
                return Ok(false);
            }
        }
        let is_locked = self.inputs.skipped_rows.lock_or_skip(row, try_lock)?;
        if let Some(claim) = self.open_claims.borrow_mut().last_mut() {
            claim.locked_rows.extend(is_locked.then_some(row));
        }
        // A replay could not skip the rows of the commits that precede the claim.
        if is_locked
            && self.is_original()
            && self.inputs.is_behind_head
            && self.is_behind_head()
            && self.transaction.locks.is_table_stale(row.table_id, self.inputs.snapshot_lsn)
        {
            self.mark_stale();
        }
        Ok(is_locked)
    }
}
