//! A list of the events of triggers and foreign keys, which continues in a temporary file.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{SqlError, SqlResult, Value, count_steps};
use celldb_transaction::RowId;

use crate::registers::count_list_steps;
use crate::rows::{RowSpool, SpoolReader, WorkSpace};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EventKind {
    /// The values are whole rows.
    RowTrigger,
    StatementTrigger,
    /// A row has gained the key in the new values, which must exist in the referenced table. If the
    /// constraint is `NOT VALID`, the old value is the position in the log of row moves.
    ReferencingKey,
    /// A referenced row has lost the key in the old values. After an update, it has the new ones.
    ReferencedKey,
    /// A row has gained the key in the new values of a deferrable key or exclusion constraint.
    ExclusionKey,
    /// Occurs only in [`RowMoves`](super::foreign_key::RowMoves).
    RowMove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct EventHeader {
    pub kind: EventKind,
    pub operation: TriggerOperation,
    pub deferral: Deferral,
    /// The trigger or the foreign key.
    pub owner_id: Oid,
    /// The table to which `owner_id` belongs.
    pub table_id: Oid,
    /// The written row, for [`EventKind::ReferencingKey`]. For a trigger with transition tables, their
    /// index in the statement's list.
    pub row_id: RowId,
}

pub(super) struct Event<'a> {
    pub header: EventHeader,
    /// Identifies the event within its log.
    pub position: usize,
    pub old_values: &'a [Value],
    pub new_values: &'a [Value],
}

/// A clone takes constant time, and serves as a savepoint: appending to it invalidates the clones
/// that are longer.
#[derive(Clone, Default)]
pub(super) struct EventLog {
    values: Option<Rc<RefCell<SharedValues>>>,
    end: usize,
}

struct SharedValues {
    /// Each row is one value. An event is the index of its description, its row id and its values.
    spool: RowSpool,
    descriptions: Vec<Description>,
    /// The end of each range of `spool` that a rollback has discarded, by its start.
    gaps: BTreeMap<usize, usize>,
}

/// What the events of one trigger or foreign key have in common. The row id of `header` is 0.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Description {
    header: EventHeader,
    old_count: usize,
    new_count: usize,
}

#[derive(Default)]
pub(super) struct EventReader {
    pub position: usize,
    spool_reader: SpoolReader,
    values: Vec<Value>,
}

impl EventLog {
    /// Returns the position of the next event to be appended.
    pub fn get_end(&self) -> usize {
        self.end
    }

    pub fn push<'a>(
        &mut self,
        header: EventHeader,
        old_values: impl ExactSizeIterator<Item = &'a Value>,
        new_values: impl ExactSizeIterator<Item = &'a Value>,
        space: &Rc<WorkSpace>,
    ) -> SqlResult<()> {
        let create_values = || SharedValues {
            spool: RowSpool::new(1, space),
            descriptions: Vec::new(),
            gaps: BTreeMap::new(),
        };
        let values = self.values.get_or_insert_with(|| Rc::new(RefCell::new(create_values())));
        let SharedValues { spool, descriptions, gaps } = &mut *values.borrow_mut();
        if self.end < spool.len() {
            gaps.split_off(&self.end);
            gaps.insert(self.end, spool.len());
        }
        let description = Description {
            header: EventHeader { row_id: 0, ..header },
            old_count: old_values.len(),
            new_count: new_values.len(),
        };
        let index =
            descriptions.iter().rposition(|known| *known == description).unwrap_or_else(|| {
                descriptions.push(description);
                descriptions.len() - 1
            });
        count_list_steps(descriptions.len())?;
        spool.push([&Value::Int(index as i64)])?;
        spool.push([&Value::Int(header.row_id)])?;
        old_values.chain(new_values).try_for_each(|value| spool.push([value]))?;
        self.end = spool.len();
        Ok(())
    }
}

impl EventReader {
    /// Returns the next event of `log`, unless its position is `end`. A reader serves only one log.
    pub fn read_event(&mut self, log: &EventLog, end: usize) -> SqlResult<Option<Event<'_>>> {
        let position = self.position;
        let Some(values) = log.values.as_ref().filter(|_| position < end) else { return Ok(None) };
        count_steps(1)?;
        let SharedValues { spool, descriptions, gaps } = &*values.borrow();
        let start = gaps.get(&position).copied().unwrap_or(position);
        let mut read_integer =
            |index| SqlResult::Ok(spool.get_row(index, &mut self.spool_reader)?[0].as_int());
        let description = read_integer(start)?.and_then(|index| descriptions.get(index as usize));
        let Some((&Description { header, old_count, new_count }, row_id)) =
            description.zip(read_integer(start + 1)?)
        else {
            return Err(SqlError::internal(format_args!(
                "the trigger event at position {start} is corrupt"
            )));
        };
        self.position = start + 2 + old_count + new_count;
        self.values.resize_with(old_count + new_count, || Value::Null);
        for (value, index) in self.values.iter_mut().zip(start + 2..) {
            value.assign(&spool.get_row(index, &mut self.spool_reader)?[0]);
        }
        let (old_values, new_values) = self.values.split_at(old_count);
        Ok(Some(Event {
            header: EventHeader { row_id, ..header },
            position,
            old_values,
            new_values,
        }))
    }
}
