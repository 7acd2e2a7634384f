//! The decisions of `SKIP LOCKED` in one statement, recorded so that a replay makes the same.
//!
//! A replay skips a row as often as the original run did, even if it is free by then. Until it has
//! reached all rows that the original run has claimed, it also skips the rows that are new to it. A
//! concurrent transaction has written those under a lock, so the original run could have skipped them
//! too. It skips no later row: a statement that has run out of rows must notice a phantom.

use std::cell::{Cell, RefCell};

use celldb_sql::RowId;
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Decisions {
    skip_count: u64,
    /// Whether the original run has locked the row.
    is_claimed: bool,
    /// The calls for the row in the current run.
    call_count: u64,
}

#[derive(Default)]
pub(super) struct SkippedRows {
    rows: RefCell<FxHashMap<RowId, Decisions>>,
    /// The claimed rows that the current replay has not reached.
    pending_count: Cell<usize>,
}

impl SkippedRows {
    /// Prepares for a run.
    pub fn rewind(&self) {
        let rows = &mut *self.rows.borrow_mut();
        rows.values_mut().for_each(|decisions| decisions.call_count = 0);
        self.pending_count.set(rows.values().filter(|decisions| decisions.is_claimed).count());
    }

    /// Returns whether `row` is locked, which only `try_lock` can make it.
    pub fn lock_or_skip(
        &self,
        row: RowId,
        is_original: bool,
        try_lock: impl FnOnce() -> SqlResult<bool>,
    ) -> SqlResult<bool> {
        let must_skip = match self.rows.borrow().get(&row) {
            Some(decisions) => decisions.call_count < decisions.skip_count,
            None if self.pending_count.get() > 0 => return Ok(false),
            None => false,
        };
        let is_locked = !must_skip && try_lock()?;
        let rows = &mut *self.rows.borrow_mut();
        let decisions = rows.entry(row).or_default();
        if !is_original && decisions.is_claimed && decisions.call_count == decisions.skip_count {
            self.pending_count.update(|count| count.saturating_sub(1));
        }
        decisions.call_count += 1;
        decisions.is_claimed |= is_original && is_locked;
        if !is_locked {
            decisions.skip_count = decisions.skip_count.max(decisions.call_count);
        }
        Ok(is_locked)
    }

    pub fn get_size(&self) -> usize {
        self.rows.borrow().len() * size_of::<(RowId, Decisions)>()
    }
}
