//! Enforcement of foreign keys.
//!
//! As in PostgreSQL, writes queue events, and each event runs statements on the two tables. These see
//! the newest commit, and lock the rows that they rely on `FOR KEY SHARE`.

mod prefetch;
mod row_moves;
mod statement;
mod watcher;

use celldb_sql_binder::routine::has_null;
use celldb_sql_catalog::{Catalog, ColumnId, ForeignKey, Oid, Table};
use celldb_sql_parser::ast::{ReferentialAction, TriggerOperation};
use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};
use celldb_transaction::CommandKind;

pub(super) use self::prefetch::KeyPrefetcher;
pub(super) use self::row_moves::RowMoves;
pub(crate) use self::statement::KeyStatementCache;
use self::statement::Purpose;
pub(super) use self::watcher::KeyWatcher;
use super::deferral::borrow_constraints;
use super::event_log::{Event, EventHeader, EventKind};
use super::event_queue::EventQueue;
use super::row_search::RowReader;
use super::violation::format_values;
use crate::environment::Environment;
use crate::table_schema::create_table_schema;

/// One of the two tables of a foreign key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Side {
    Referencing,
    Referenced,
}

/// A foreign key with its two tables.
#[derive(Clone, Copy)]
struct Reference<'a> {
    statements: &'a KeyStatementCache,
    environment: &'a Environment<'a>,
    table: &'a Table,
    referenced_table: &'a Table,
    constraint: &'a ForeignKey,
}

const OWN_CACHE_BYTES: usize = 16 << 20;

/// Handles the events of foreign keys in one queue.
#[derive(Default)]
pub(super) struct KeyChecker {
    locked_keys: LockedKeys,
    /// Replaces the node's cache if the catalog is private.
    own_statements: Option<KeyStatementCache>,
}

/// For each constraint, the last key that it has found and locked. Rows that are written together often
/// have the same. If the transaction removes the key again, the event of that write checks it.
#[derive(Default)]
struct LockedKeys(Vec<(Oid, Vec<Value>)>);

/// Returns the foreign key of an event and its table, unless the transaction has dropped it since.
pub(super) fn find_constraint<'a>(
    header: &EventHeader,
    catalog: &'a Catalog,
) -> Option<(&'a Table, &'a ForeignKey)> {
    let table = catalog.get_object(header.table_id)?.as_table()?;
    Some((table, table.foreign_keys.iter().find(|key| key.id == header.owner_id)?))
}

fn get_action(constraint: &ForeignKey, operation: TriggerOperation) -> ReferentialAction {
    if operation == TriggerOperation::Delete { constraint.on_delete } else { constraint.on_update }
}

impl KeyChecker {
    pub fn handle_event(
        &mut self,
        event: &Event,
        events: &mut EventQueue,
        environment: &Environment,
    ) -> SqlResult<()> {
        let catalog = environment.catalog;
        let Some((table, constraint)) = find_constraint(&event.header, catalog) else {
            return Ok(());
        };
        let statements = match catalog.is_edited() {
            true => {
                self.own_statements.get_or_insert_with(|| KeyStatementCache::new(OWN_CACHE_BYTES))
            }
            false => &environment.host.get_plan_cache().key_statements,
        };
        let referenced_table = catalog.get_table(constraint.referenced_table_id)?;
        let environment = &Environment { command: None, ..*environment };
        let reference = Reference { statements, environment, table, referenced_table, constraint };
        match event.header.kind {
            EventKind::ReferencingKey => self.locked_keys.check_new_key(reference, event),
            _ => {
                // The action can write a key that has been removed since its lock.
                self.locked_keys.0.clear();
                reference.handle_lost_key(event, events)
            }
        }
    }
}

impl LockedKeys {
    fn check_new_key(&mut self, reference: Reference, event: &Event) -> SqlResult<()> {
        let (id, key) = (reference.constraint.id, event.new_values);
        let last_key = self.0.iter_mut().find(|(other, _)| *other == id).map(|(_, key)| key);
        if last_key.as_ref().is_some_and(|last_key| *last_key == key) {
            return Ok(());
        }
        if !has_null(key) && reference.finds_row(Purpose::LockNewKey, key)? {
            match last_key {
                Some(last_key) => key.clone_into(last_key),
                None => self.0.push((id, key.to_vec())),
            }
        } else if reference.still_has_key(event)? {
            return Err(reference.create_violation(Side::Referencing, key)?);
        }
        Ok(())
    }
}

impl<'a> Reference<'a> {
    fn get_side(self, side: Side) -> (&'a Table, &'a [ColumnId]) {
        match side {
            Side::Referencing => (self.table, &self.constraint.column_ids),
            Side::Referenced => (self.referenced_table, &self.constraint.referenced_column_ids),
        }
    }

    /// Returns whether the referencing row of `event` still has the key that it gained.
    fn still_has_key(self, event: &Event) -> SqlResult<bool> {
        let Self { environment, table, constraint, .. } = self;
        let (moves, mut row_id) =
            (borrow_constraints(environment).row_moves.clone(), event.header.row_id);
        if moves.has_table(table.id) {
            match event.old_values {
                &[Value::Int(position)] => {
                    row_id = moves.follow_row(table.id, row_id, position as usize)?
                }
                // Any row with the key violates a validated constraint.
                _ => return self.finds_row(Purpose::FindNewKey, event.new_values),
            }
        }
        let columns = watcher::locate_referencing_columns(table, constraint, environment.catalog)?;
        let schema = create_table_schema(table, environment.catalog)?;
        let reader = RowReader::new(&schema, &columns.iter().map(|&(index, _)| index).collect());
        let command = environment.store.begin_command(CommandKind::Constraint, &[], environment)?;
        let Some(row) = reader.read_row(row_id, environment.store, &command, environment)? else {
            return Ok(false);
        };
        watcher::has_key(&row.values, &columns, event.new_values.iter(), environment)
    }

    /// Runs the referential action for a key that a referenced row has lost.
    fn handle_lost_key(self, event: &Event, events: &mut EventQueue) -> SqlResult<()> {
        let Event { header, old_values: key, new_values: replacement, .. } = *event;
        match get_action(self.constraint, header.operation) {
            ReferentialAction::NoAction => self.check_replaced_or_unreferenced(key),
            ReferentialAction::Restrict => self.check_unreferenced(key),
            ReferentialAction::Cascade if header.operation == TriggerOperation::Delete => {
                self.modify_rows(Purpose::Delete, key, events)
            }
            ReferentialAction::Cascade => {
                self.modify_rows(Purpose::Replace, &[key, replacement].concat(), events)
            }
            ReferentialAction::SetNull => self.modify_rows(Purpose::SetNull, key, events),
            ReferentialAction::SetDefault => {
                self.modify_rows(Purpose::SetDefault, key, events)?;
                // The default may be the very key that was removed.
                self.check_replaced_or_unreferenced(key)
            }
        }
    }

    fn check_replaced_or_unreferenced(self, key: &[Value]) -> SqlResult<()> {
        if self.finds_row(Purpose::LockLostKey, key)? {
            Ok(())
        } else {
            self.check_unreferenced(key)
        }
    }

    fn check_unreferenced(self, key: &[Value]) -> SqlResult<()> {
        match self.finds_row(Purpose::FindLostKey, key)? {
            true => Err(self.create_violation(Side::Referenced, key)?),
            false => Ok(()),
        }
    }

    /// `side` is the table whose write has violated the constraint.
    #[cold]
    fn create_violation(self, side: Side, key: &[Value]) -> SqlResult<SqlError> {
        let (name, table, referenced) =
            (&self.constraint.name, &self.table.name, &self.referenced_table.name);
        let (written_table, column_ids) = self.get_side(side);
        let columns = written_table.get_column_names(column_ids)?.join(", ");
        let subject = match self.environment.catalog.can_show_values(written_table.id, column_ids) {
            true => format!("Key ({columns})=({})", format_values(key, self.environment)),
            false => "Key".to_owned(),
        };
        let error = match side {
            Side::Referencing => sql_error!(
                FOREIGN_KEY_VIOLATION,
                "insert or update on table \"{table}\" violates foreign key constraint \"{name}\""
            ),
            Side::Referenced => sql_error!(
                FOREIGN_KEY_VIOLATION,
                "update or delete on table \"{referenced}\" violates foreign key constraint \
                 \"{name}\" on table \"{table}\""
            ),
        };
        let detail = match side {
            Side::Referencing if has_null(key) => {
                "MATCH FULL does not allow mixing of null and nonnull key values.".to_owned()
            }
            Side::Referencing => format!("{subject} is not present in table \"{referenced}\"."),
            Side::Referenced => format!("{subject} is still referenced from table \"{table}\"."),
        };
        let schema = self.environment.catalog.get_schema_name(self.table.id);
        Ok(error.with_detail(detail).with_constraint(name).with_table(schema, table))
    }
}
