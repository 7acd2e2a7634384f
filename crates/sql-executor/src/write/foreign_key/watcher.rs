//! Detection of the row changes that concern a foreign key.

use celldb_sql_binder::routine::is_distinct;
use celldb_sql_catalog::{Catalog, ColumnId, ForeignKey, Item, Oid, Table};
use celldb_sql_parser::ast::{Deferral, ReferentialAction, TriggerOperation};
use celldb_sql_types::{Context, SqlResult, Type, Value};

use super::get_action;
use crate::environment::Environment;
use crate::write::EventQueue;
use crate::write::deferral::borrow_constraints;
use crate::write::event_log::{EventHeader, EventKind};
use crate::write::table_writer::RowVersions;
use crate::write::target::ColumnIndexes;

/// The index and the type of each column of a key.
type KeyColumns = Vec<(usize, Type)>;

/// The foreign keys that one kind of write to one table can affect.
pub(in crate::write) struct KeyWatcher {
    /// The written table, if it has foreign keys of its own.
    referencing_table_id: Option<Oid>,
    /// In the order of their events.
    keys: Vec<WatchedKey>,
}

struct WatchedKey {
    header: EventHeader,
    referenced_table_id: Oid,
    is_match_full: bool,
    is_validated: bool,
    columns: KeyColumns,
}

impl KeyWatcher {
    pub fn new(
        catalog: &Catalog,
        table: &Table,
        operation: TriggerOperation,
        written_columns: &ColumnIndexes,
    ) -> SqlResult<Self> {
        let watch_key = |kind, table_id, key: &ForeignKey, columns, deferral| WatchedKey {
            header: EventHeader {
                kind,
                operation,
                deferral,
                owner_id: key.id,
                table_id,
                row_id: 0,
            },
            referenced_table_id: key.referenced_table_id,
            is_match_full: key.is_match_full && kind == EventKind::ReferencingKey,
            is_validated: key.is_validated,
            columns,
        };
        let mut keys = Vec::new();
        if operation != TriggerOperation::Insert {
            for (referencing, key) in catalog.get_referencing_keys(table.id) {
                // The key of a partitioned table also acts on its partitions.
                if referencing.find_parent_item(Item::ForeignKey(referencing.id, key.id)).is_some()
                {
                    continue;
                }
                let deferral = match get_action(key, operation) {
                    ReferentialAction::NoAction => key.deferral,
                    _ => Deferral::NotDeferrable,
                };
                keys.push(watch_key(
                    EventKind::ReferencedKey,
                    referencing.id,
                    key,
                    locate_referenced_columns(key, catalog)?,
                    deferral,
                ));
            }
        }
        for key in table.foreign_keys.iter().filter(|_| operation != TriggerOperation::Delete) {
            keys.push(watch_key(
                EventKind::ReferencingKey,
                table.id,
                key,
                locate_referencing_columns(table, key, catalog)?,
                key.deferral,
            ));
        }
        if operation == TriggerOperation::Update {
            keys.retain(|key| key.columns.iter().any(|(index, _)| written_columns.contains(index)));
        }
        Ok(Self {
            referencing_table_id: (!table.foreign_keys.is_empty()).then_some(table.id),
            keys,
        })
    }

    /// Keeps only the keys that refer to this table or to an ancestor whose id `is_kept` accepts.
    pub fn retain_referenced_keys(&mut self, is_kept: impl Fn(Oid) -> bool) {
        self.referencing_table_id = None;
        self.keys.retain(|key| {
            key.header.kind == EventKind::ReferencedKey && is_kept(key.referenced_table_id)
        });
    }

    pub fn list_referenced_table_ids(&self) -> impl Iterator<Item = Oid> {
        self.keys.iter().map(|key| key.referenced_table_id)
    }

    pub fn list_columns(&self) -> impl Iterator<Item = usize> {
        self.keys.iter().flat_map(|key| &key.columns).map(|&(index, _)| index)
    }

    #[inline]
    pub fn queue_events(
        &self,
        versions: RowVersions,
        events: &mut EventQueue,
        environment: &Environment,
    ) -> SqlResult<()> {
        if let (Some(table_id), Some(old_row), Some(new_row)) =
            (self.referencing_table_id, versions.old_row, versions.new_row)
            && old_row.row_id != new_row.row_id
        {
            borrow_constraints(environment).row_moves.record_move(
                table_id,
                [old_row.row_id, new_row.row_id],
                &environment.state.space,
            )?;
        }
        self.keys.iter().try_for_each(|key| key.queue_event(versions, events, environment))
    }
}

impl WatchedKey {
    fn queue_event(
        &self,
        versions: RowVersions,
        events: &mut EventQueue,
        environment: &Environment,
    ) -> SqlResult<()> {
        let RowVersions { old_row, new_row } = versions;
        let is_referenced = self.header.kind == EventKind::ReferencedKey;
        let [old_key, new_key] = [old_row.filter(|_| is_referenced), new_row].map(|row| {
            let (values, columns) =
                row.map_or((&[][..], &[][..]), |row| (&row.values[..], &self.columns[..]));
            columns.iter().map(move |&(index, _)| &values[index])
        });
        let is_unchanged = match old_row.filter(|_| new_row.is_some()) {
            // A cascade must also carry a change from 1.0 to 1.00.
            Some(_) if is_referenced => old_key.clone().eq(new_key.clone()),
            Some(old_row) => has_key(&old_row.values, &self.columns, new_key.clone(), environment)?,
            None => false,
        };
        let key = if is_referenced { &old_key } else { &new_key };
        let null_count = key.clone().filter(|value| value.is_null()).count();
        let is_exempt = if self.is_match_full { null_count == key.len() } else { null_count > 0 };
        if is_unchanged || is_exempt {
            return Ok(());
        }
        let header = EventHeader { row_id: new_row.map_or(0, |row| row.row_id), ..self.header };
        if !is_referenced && !self.is_validated {
            let position =
                Value::Int(borrow_constraints(environment).row_moves.get_position() as i64);
            return events.push(
                header,
                std::iter::once(&position),
                Vec::from_iter(new_key).into_iter(),
                &environment.state.space,
            );
        }
        events.push(header, old_key, new_key, &environment.state.space)
    }
}

fn locate_referenced_columns(key: &ForeignKey, catalog: &Catalog) -> SqlResult<KeyColumns> {
    locate_columns(catalog.get_table(key.referenced_table_id)?, &key.referenced_column_ids)
}

/// Values that are equal in the returned types refer to the same row. Two `citext` values that differ
/// in case are equal, but do not refer to the same `text`.
pub(super) fn locate_referencing_columns(
    table: &Table,
    key: &ForeignKey,
    catalog: &Catalog,
) -> SqlResult<KeyColumns> {
    let mut columns = locate_columns(table, &key.column_ids)?;
    for ((_, data_type), (_, referenced_type)) in
        columns.iter_mut().zip(locate_referenced_columns(key, catalog)?)
    {
        if data_type.has_comparison_key() && *data_type != referenced_type {
            *data_type = Type::Text;
        }
    }
    Ok(columns)
}

fn locate_columns(table: &Table, column_ids: &[ColumnId]) -> SqlResult<KeyColumns> {
    let locate_column =
        |&id| table.get_column_index(id).map(|index| (index, table.columns[index].data_type));
    column_ids.iter().map(locate_column).collect()
}

/// Returns whether the `columns` of `row` are not distinct from `key`.
pub(super) fn has_key<'a>(
    row: &[Value],
    columns: &KeyColumns,
    key: impl Iterator<Item = &'a Value>,
    context: &dyn Context,
) -> SqlResult<bool> {
    for (&(index, data_type), value) in columns.iter().zip(key) {
        if is_distinct(&row[index], value, data_type, context)? {
            return Ok(false);
        }
    }
    Ok(true)
}
