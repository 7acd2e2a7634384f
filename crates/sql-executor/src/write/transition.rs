//! The rows of transition tables, which a statement collects for its `AFTER` triggers.

use std::rc::Rc;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{RowIterator, SqlResult};

use super::event_log::{EventHeader, EventKind, EventLog, EventReader};
use crate::procedural::TriggerEvent;
use crate::rows::WorkSpace;

/// The rows that one operation has changed in one table. A clone takes constant time.
#[derive(Clone)]
pub(crate) struct TransitionRows {
    table_id: Oid,
    operation: TriggerOperation,
    log: EventLog,
    /// A trigger has seen the rows. As in PostgreSQL, later referential actions start new tables.
    is_closed: bool,
}

/// The transition tables of one statement.
#[derive(Clone, Default)]
pub(super) struct TransitionList {
    tables: Vec<TransitionRows>,
    /// A row is moving to another partition, which counts as neither a deletion nor an insertion.
    pub is_suspended: bool,
}

impl TransitionList {
    /// Returns the index of the rows to which `operation` on `table_id` adds.
    pub fn open_rows(&mut self, table_id: Oid, operation: TriggerOperation) -> usize {
        let is_open = |rows: &TransitionRows| {
            (rows.table_id, rows.operation, rows.is_closed) == (table_id, operation, false)
        };
        self.tables.iter().rposition(is_open).unwrap_or_else(|| {
            let log = EventLog::default();
            self.tables.push(TransitionRows { table_id, operation, log, is_closed: false });
            self.tables.len() - 1
        })
    }

    pub fn count_closed_tables(&self, table_id: Oid, operation: TriggerOperation) -> usize {
        let is_closed = |rows: &&TransitionRows| {
            (rows.table_id, rows.operation, rows.is_closed) == (table_id, operation, true)
        };
        self.tables.iter().filter(is_closed).count()
    }

    pub fn add_row(
        &mut self,
        table_id: Oid,
        event: &TriggerEvent,
        space: &Rc<WorkSpace>,
    ) -> SqlResult<()> {
        if self.is_suspended {
            return Ok(());
        }
        let header = EventHeader {
            kind: EventKind::RowTrigger,
            operation: event.operation,
            deferral: Deferral::NotDeferrable,
            owner_id: table_id,
            table_id,
            row_id: 0,
        };
        let [old_values, new_values] =
            [event.old_row, event.new_row].map(|row| row.unwrap_or_default().iter());
        let index = self.open_rows(table_id, event.operation);
        self.tables[index].log.push(header, old_values, new_values, space)
    }

    pub fn close_rows(&mut self, index: usize) -> Option<TransitionRows> {
        let rows = self.tables.get_mut(index)?;
        rows.is_closed = true;
        Some(rows.clone())
    }
}

impl TransitionRows {
    /// Returns the new or the old version of each row.
    pub fn read_rows(&self, is_new: bool) -> RowIterator {
        let (log, mut reader) = (self.log.clone(), EventReader::default());
        Box::new(std::iter::from_fn(move || {
            let event = reader.read_event(&log, log.get_end()).transpose()?;
            Some(
                event
                    .map(|event| if is_new { event.new_values } else { event.old_values }.to_vec()),
            )
        }))
    }
}
