//! Collects the rows of one table that commits change, for a concurrent index build.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql::RowId;
use celldb_sql::catalog::Oid;
use celldb_sql_types::SqlResult;

use crate::database::DatabaseState;
use crate::memory::MemoryCharge;

/// The memory of a rowid in a tree whose nodes are half full.
const ROWID_BYTES: usize = 24;

pub(crate) struct RowWatch {
    table_id: Oid,
    /// An error once the rows have exceeded the database's memory limit.
    rowids: RefCell<SqlResult<BTreeSet<i64>>>,
    charge: MemoryCharge,
}

impl RowWatch {
    /// Watches for as long as the result exists, during which the caller must hold the maintenance
    /// lock.
    pub fn start(database: &DatabaseState, table_id: Oid) -> Rc<Self> {
        let (rowids, charge) =
            (RefCell::new(Ok(BTreeSet::new())), MemoryCharge::new(&database.memory));
        let watch = Rc::new(Self { table_id, rowids, charge });
        database.row_watch.replace(Rc::downgrade(&watch));
        watch
    }

    /// `rows` may include rows that have not changed, and those of other tables.
    pub fn add_rows(&self, rows: impl Iterator<Item = RowId>) {
        let state = &mut *self.rowids.borrow_mut();
        let Ok(rowids) = state else { return };
        rowids.extend(rows.filter(|row| row.table_id == self.table_id).map(|row| row.rowid));
        if let Err(error) = self.charge.resize(rowids.len() * ROWID_BYTES) {
            *state = Err(error);
        }
    }

    pub fn count_rows(&self) -> usize {
        self.rowids.borrow().as_ref().map_or(0, BTreeSet::len)
    }

    /// Returns the rows since the last call.
    pub fn take_rowids(&self) -> SqlResult<BTreeSet<i64>> {
        self.rowids.replace(Ok(BTreeSet::new()))
    }
}
