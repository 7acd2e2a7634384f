//! Detection of the row changes that concern a foreign key.

use std::rc::Rc;

use celldb_sql_parser::ast::Deferral;
use celldb_sql_types::{SqlResult, Type, Value};

use super::{KeyEvent, KeyEvents, ReferencingWrite, Side, create_missing_key_error};
use crate::catalog::{Catalog, ForeignKey, Oid, Table};
use crate::execute::Executor;
use crate::execute::search::ColumnSet;
use crate::routine::{has_null, is_distinct, is_null};

/// The foreign keys that one kind of write to one table can affect, in the order of their events.
#[derive(Debug)]
pub(in crate::execute) struct KeyWatcher(Vec<WatchedKey>);

#[derive(Debug)]
struct WatchedKey {
    table_id: Oid,
    constraint_id: Oid,
    side: Side,
    is_match_full: bool,
    /// The index and the type of each key column in the written table.
    columns: Vec<(usize, Type)>,
    deferral: Deferral,
    /// The table's column count if each write is a [`ReferencingWrite`], which needs the whole row.
    tracked_column_count: Option<usize>,
}

impl KeyWatcher {
    pub fn for_insert(table: &Table) -> SqlResult<Self> {
        let keys = table
            .foreign_keys
            .iter()
            .map(|key| WatchedKey::new(table, table.id, key, Side::Referencing));
        keys.collect::<SqlResult<_>>().map(Self)
    }

    pub fn for_delete(table: &Table, catalog: &Catalog) -> SqlResult<Self> {
        let mut keys = Self::list_keys(table, catalog)?;
        keys.retain(|key| key.side == Side::Referenced || key.tracked_column_count.is_some());
        Ok(Self(keys))
    }

    fn list_keys(table: &Table, catalog: &Catalog) -> SqlResult<Vec<WatchedKey>> {
        let keys = catalog.get_referencing_keys(table.id).into_iter();
        let keys = keys.map(|(referencing, key)| {
            WatchedKey::new(table, referencing.id, key, Side::Referenced)
        });
        let own_keys = Self::for_insert(table)?.0.into_iter();
        keys.chain(own_keys.map(Ok)).collect()
    }

    pub fn for_update(
        table: &Table,
        written_columns: &ColumnSet,
        catalog: &Catalog,
    ) -> SqlResult<Self> {
        let mut keys = Self::list_keys(table, catalog)?;
        keys.retain(|key| key.get_columns().any(|index| written_columns.contains(&index)));
        Ok(Self(keys))
    }

    pub fn get_columns(&self) -> impl Iterator<Item = usize> {
        self.0.iter().flat_map(WatchedKey::get_columns)
    }

    /// Queues the events of a change from `old_row` to `new_row`.
    pub fn record(
        &self,
        executor: Executor,
        old_row: Option<&[Value]>,
        new_row: Option<&[Value]>,
        events: &mut KeyEvents,
    ) -> SqlResult<()> {
        for watched in &self.0 {
            let is_changed = match (old_row, new_row) {
                (Some(old_row), Some(new_row)) => watched.is_changed(executor, old_row, new_row)?,
                _ => true,
            };
            let (connection, id) = (executor.connection, watched.constraint_id);
            if watched.tracked_column_count.is_some()
                && connection.is_deferred(id, watched.deferral)
            {
                let new_key = new_row.filter(|_| is_changed).map(|row| watched.get_key(row));
                let write = ReferencingWrite::new(id, [old_row, new_row], new_key);
                connection
                    .transaction_state
                    .borrow_mut()
                    .referencing_writes
                    .push(Rc::new(write))?;
            }
            if !is_changed {
                continue;
            }
            let (row, replacing_row) = match watched.side {
                Side::Referencing => (new_row, None),
                Side::Referenced => (old_row, new_row),
            };
            let Some(key) = row.map(|row| watched.get_key(row)) else { continue };
            let WatchedKey { table_id, constraint_id, side, .. } = *watched;
            if !has_null(&key) {
                let replacement = replacing_row.map(|row| watched.get_key(row));
                events.push(KeyEvent { table_id, constraint_id, side, key, replacement })?;
            } else if side == Side::Referencing && watched.is_match_full && !key.iter().all(is_null)
            {
                let table = executor.environment.catalog.get_table(table_id)?;
                if let Some(constraint) =
                    table.foreign_keys.iter().find(|key| key.id == constraint_id)
                {
                    return Err(create_missing_key_error(table, constraint).with_detail(
                        "MATCH FULL does not allow mixing of null and nonnull key values.",
                    ));
                }
            }
        }
        Ok(())
    }
}

impl WatchedKey {
    fn new(
        written_table: &Table,
        table_id: Oid,
        constraint: &ForeignKey,
        side: Side,
    ) -> SqlResult<Self> {
        let column_ids = match side {
            Side::Referencing => &constraint.column_ids,
            Side::Referenced => &constraint.referenced_column_ids,
        };
        let locate = |&id| {
            written_table
                .get_column_index(id)
                .map(|index| (index, written_table.columns[index].data_type))
        };
        let columns = column_ids.iter().map(locate).collect::<SqlResult<_>>()?;
        let is_tracked = side == Side::Referencing
            && !constraint.is_validated
            && constraint.deferral != Deferral::NotDeferrable;
        Ok(Self {
            table_id,
            constraint_id: constraint.id,
            side,
            is_match_full: constraint.is_match_full,
            columns,
            deferral: constraint.deferral,
            tracked_column_count: is_tracked.then_some(written_table.columns.len()),
        })
    }

    fn get_columns(&self) -> impl Iterator<Item = usize> {
        let key_columns = self.columns.iter().map(|&(index, _)| index);
        key_columns.chain(0..self.tracked_column_count.unwrap_or(0))
    }

    fn get_key(&self, row: &[Value]) -> Vec<Value> {
        self.columns.iter().map(|&(index, _)| row[index].clone()).collect()
    }

    fn is_changed(
        &self,
        executor: Executor,
        old_row: &[Value],
        new_row: &[Value],
    ) -> SqlResult<bool> {
        for &(index, data_type) in &self.columns {
            let (old, new) = (&old_row[index], &new_row[index]);
            // A cascade must also carry a change from 1.0 to 1.00.
            let is_rewritten = self.side == Side::Referenced && old != new;
            if is_rewritten || is_distinct(old, new, data_type, executor.environment)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
