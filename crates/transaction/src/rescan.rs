//! Validates a read without the history, by repeating its scan in two committed states.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, Value, count_steps};

use crate::read_set::Read;
use crate::{
    ColumnSet, Direction, RowId, ScanColumn, ScanSpec, Snapshot, StoredCursor, TableSchema,
};

/// An earlier and a later state.
pub(crate) type StatePair = [Rc<dyn Snapshot>; 2];

struct Rescan<'a> {
    read: &'a Read,
    cursor: Box<dyn StoredCursor>,
    has_started: bool,
    row: Vec<Value>,
}

impl Rescan<'_> {
    /// Moves to the next row that can affect the reader.
    fn fetch_row(&mut self, context: &dyn Context) -> SqlResult<Option<RowId>> {
        let Read { range, filter, claim, .. } = self.read;
        loop {
            count_steps(self.row.len() + 1)?;
            let next = match std::mem::replace(&mut self.has_started, true) {
                true => self.cursor.advance(range)?,
                false => self.cursor.seek(range, Direction::Forward)?,
            };
            let Some(row_id) = next else { return Ok(None) };
            if claim.as_ref().is_some_and(|claim| claim.skipped_rows.borrow().contains(&row_id)) {
                continue;
            }
            self.cursor.read_columns(&mut self.row, context)?;
            let filter = filter.as_ref();
            if filter.is_none_or(|filter| filter.matches_row(&self.row, context).unwrap_or(true)) {
                return Ok(next);
            }
        }
    }
}

/// Returns whether `read` finds the same rows, with the same used columns, in both states.
pub(crate) fn has_equal_results(
    table: &Arc<TableSchema>,
    read: &Read,
    states: StatePair,
    context: &dyn Context,
) -> SqlResult<bool> {
    let columns = (0..table.columns.len())
        .map(|column_index| ScanColumn { column_index, output_index: column_index })
        .collect();
    let scan = Arc::new(ScanSpec { table: table.clone(), path: read.path, columns });
    let [old, new] = states.map(|state| {
        let row = vec![Value::Null; table.columns.len()];
        state.open_cursor(&scan).map(|cursor| Rescan { read, cursor, has_started: false, row })
    });
    let (mut old, mut new) = (old?, new?);
    loop {
        let row_id = old.fetch_row(context)?;
        if row_id != new.fetch_row(context)? {
            return Ok(false);
        }
        if row_id.is_none() {
            return Ok(true);
        }
        if ColumnSet::from_difference(&old.row, &new.row).intersects(&read.columns) {
            return Ok(false);
        }
    }
}
