//! The updates that have given a referencing row another id, by changing its integer primary key.

use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{SqlResult, Value};
use celldb_transaction::RowId;

use crate::rows::WorkSpace;
use crate::write::event_log::{EventHeader, EventKind, EventLog, EventReader};

/// Lets a pending check find its row again.
#[derive(Clone, Default)]
pub(in crate::write) struct RowMoves {
    table_ids: BTreeSet<Oid>,
    /// Each event has the old id in its header, and the new one as its value.
    log: EventLog,
}

impl RowMoves {
    pub fn has_table(&self, table_id: Oid) -> bool {
        self.table_ids.contains(&table_id)
    }

    /// Returns the position of the next move.
    pub fn get_position(&self) -> usize {
        self.log.get_end()
    }

    pub fn record_move(
        &mut self,
        table_id: Oid,
        [old_id, new_id]: [RowId; 2],
        space: &Rc<WorkSpace>,
    ) -> SqlResult<()> {
        let header = EventHeader {
            kind: EventKind::RowMove,
            operation: TriggerOperation::Update,
            deferral: Deferral::NotDeferrable,
            owner_id: table_id,
            table_id,
            row_id: old_id,
        };
        self.table_ids.insert(table_id);
        self.log.push(header, std::iter::empty(), [Value::Int(new_id)].iter(), space)
    }

    /// Returns the current id of the row that had `row_id` at `position`.
    pub fn follow_row(
        &self,
        table_id: Oid,
        mut row_id: RowId,
        position: usize,
    ) -> SqlResult<RowId> {
        let mut reader = EventReader::default();
        reader.position = position;
        while let Some(event) = reader.read_event(&self.log, self.log.get_end())? {
            if (event.header.table_id, event.header.row_id) == (table_id, row_id)
                && let &[Value::Int(new_id)] = event.new_values
            {
                row_id = new_id;
            }
        }
        Ok(row_id)
    }
}
