//! The decisions of `SKIP LOCKED` in one statement, recorded so that a replay makes the same.
//!
//! A replay skips a row as often as the original run did, even if it is free by then. For a row that is
//! new to it, see [`claims`](super::claims).

use std::cell::RefCell;

use celldb_sql::RowId;
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Decisions {
    skip_count: u64,
    /// The calls for the row in the current run.
    call_count: u64,
}

#[derive(Default)]
pub(super) struct SkippedRows {
    rows: RefCell<FxHashMap<RowId, Decisions>>,
}

impl SkippedRows {
    /// Prepares for a run.
    pub fn rewind(&self) {
        let rows = &mut *self.rows.borrow_mut();
        rows.values_mut().for_each(|decisions| decisions.call_count = 0);
    }

    /// Returns whether `row` is locked, which only `try_lock` can make it.
    pub fn lock_or_skip(
        &self,
        row: RowId,
        try_lock: impl FnOnce() -> SqlResult<bool>,
    ) -> SqlResult<bool> {
        let must_skip = (self.rows.borrow().get(&row))
            .is_some_and(|decisions| decisions.call_count < decisions.skip_count);
        let is_locked = !must_skip && try_lock()?;
        let rows = &mut *self.rows.borrow_mut();
        let decisions = rows.entry(row).or_default();
        decisions.call_count += 1;
        if !is_locked {
            decisions.skip_count = decisions.skip_count.max(decisions.call_count);
        }
        Ok(is_locked)
    }

    /// Lets the next call try the lock, because another row may now have the rowid of `row`.
    pub fn forget_skips(&self, row: RowId) {
        let rows = &mut *self.rows.borrow_mut();
        if rows.get(&row).is_some_and(|decisions| decisions.skip_count > 0) {
            rows.remove(&row);
        }
    }

    /// Returns whether a run has locked `row`, and none has skipped it.
    pub fn has_locked_row(&self, row: RowId) -> bool {
        self.rows.borrow().get(&row).is_some_and(|decisions| decisions.skip_count == 0)
    }

    pub fn get_size(&self) -> usize {
        self.rows.borrow().len() * size_of::<(RowId, Decisions)>()
    }
}
