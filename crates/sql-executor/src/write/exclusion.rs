//! Enforcement of exclusion constraints, and of the unique indexes whose entries can differ for equal
//! keys. Earlier releases have built those on records with a `citext` or `char` field.

use std::cell::Cell;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::{Binder, Parameters};
use celldb_sql_catalog::{Catalog, Index, Object, Table};
use celldb_sql_parser::ast::{Deferral, TriggerOperation};
use celldb_sql_types::{
    Context, Function, SqlError, SqlResult, Type, Value, are_equal, count_steps, resolve_operator,
    sql_error,
};
use celldb_transaction::{
    AccessPath, Command, CommandKind, ConflictingRows, Direction, ExclusionCheck, IndexSchema,
    KeyRange, KeySchema, LockedRow, RowFilter, RowId, ScanColumn, ScanSpec, TableSchema,
};

use super::event_log::{Event, EventHeader, EventKind};
use super::violation::{complete_violation, format_key_names, format_values};
use crate::environment::Environment;
use crate::execution::Execution;
use crate::table_schema::create_table_schema;

/// One constraint of one table.
pub(crate) struct ExclusionRule {
    index: Index,
    index_number: usize,
    scan: Arc<ScanSpec>,
    /// The number of leading keys that are compared with `=`, and whose equal values have equal entries.
    prefix_length: usize,
    /// For each later key, its operator, or `None` for `<>`. A unique index has none.
    operators: Vec<Option<&'static Function>>,
}

/// Matches the rows that conflict with `key`.
struct ConflictFilter {
    rule: Arc<ExclusionRule>,
    key: Vec<Value>,
}

/// Another row, and the keys of the checked row and of that one.
pub(crate) struct Conflict {
    row_id: RowId,
    keys: [Vec<Value>; 2],
}

/// Handles the events of deferrable constraints in one queue.
#[derive(Default)]
pub(super) struct ExclusionChecker {
    rules: Vec<Arc<ExclusionRule>>,
}

impl ExclusionChecker {
    /// Returns a key that must be checked again. See [`ExclusionRule::check_written_key`].
    pub fn handle_event(
        &mut self,
        event: &Event,
        environment: &Environment,
    ) -> SqlResult<Option<Vec<Value>>> {
        let EventHeader { owner_id, table_id, .. } = event.header;
        let is_owner = |index: &Index| {
            index.constraint.as_ref().is_some_and(|constraint| constraint.id == owner_id)
        };
        if !self.rules.iter().any(|rule| is_owner(&rule.index))
            && let Some(table) = environment.catalog.get_object(table_id).and_then(Object::as_table)
            && let Some(index) = table.indexes.iter().find(|index| is_owner(index))
        {
            self.rules.extend(ExclusionRule::new(
                table,
                index,
                &create_table_schema(table, environment.catalog)?,
                environment.catalog,
            )?);
        }
        let rule = self.rules.iter().find(|rule| is_owner(&rule.index));
        rule.map_or(Ok(None), |rule| rule.check_written_key(event.new_values, environment))
    }
}

impl RowFilter for ConflictFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        let Some(other_key) = self.rule.compute_key(row, context)? else { return Ok(false) };
        self.rule.have_conflict(&self.key, &other_key, context)
    }
}

/// If `index` is unique and equal values of a key can have different entries, returns the number of
/// leading keys by which a search can be narrowed.
fn count_exact_keys(
    table: &Table,
    index: &Index,
    schema: &IndexSchema,
    catalog: &Catalog,
) -> SqlResult<Option<usize>> {
    let has_records = |key: &KeySchema| matches!(key.data_type, Type::Record | Type::RECORD_ARRAY);
    if !index.is_unique || !schema.keys.iter().any(has_records) {
        return Ok(None);
    }
    let bound = Binder::new(catalog, Parameters::default()).bind_index(table, index)?;
    let count = bound.keys.iter().position(|key| !catalog.has_stored_equality(key.get_type()));
    // A null can be neither the bound of a search nor the key of a lock.
    Ok(count.map(|count| if index.options.are_nulls_equal { 0 } else { count }))
}

impl ExclusionRule {
    /// Returns `None` if the entries of `index` enforce it.
    pub fn new(
        table: &Table,
        index: &Index,
        schema: &Arc<TableSchema>,
        catalog: &Catalog,
    ) -> SqlResult<Option<Arc<Self>>> {
        let index_number = schema.indexes.iter().position(|stored| stored.id == index.id);
        let Some(index_number) = index_number else { return Ok(None) };
        let mut elements = index.get_exclusion_elements().to_vec();
        elements.sort_by_key(|element| element.key_index);
        let prefix_length =
            match count_exact_keys(table, index, &schema.indexes[index_number], catalog)? {
                Some(count) => count,
                None if elements.is_empty() => return Ok(None),
                None => elements.iter().take_while(|element| element.operator == "=").count(),
            };
        let mut operators = Vec::new();
        for (element, key) in
            elements.iter().zip(&schema.indexes[index_number].keys).skip(prefix_length)
        {
            let call = resolve_operator(&element.operator, &[key.data_type; 2])?;
            operators.push((element.operator != "<>").then_some(call.function));
        }
        let used_ids = table.get_index_column_ids(index);
        let columns =
            (0..table.columns.len()).filter(|&index| used_ids.contains(&table.columns[index].id));
        let scan = Arc::new(ScanSpec {
            table: Arc::clone(schema),
            path: AccessPath::Index(index_number),
            columns: columns
                .map(|index| ScanColumn { column_index: index, output_index: index })
                .collect(),
        });
        Ok(Some(Arc::new(Self {
            index: index.clone(),
            index_number,
            scan,
            prefix_length,
            operators,
        })))
    }

    pub fn get_path(&self) -> AccessPath {
        self.scan.path
    }

    /// Returns whether the rule only adds to a unique index.
    pub fn is_unique(&self) -> bool {
        self.index.is_unique
    }

    pub fn list_used_columns(&self) -> impl Iterator<Item = usize> {
        self.scan.columns.iter().map(|column| column.column_index)
    }

    fn get_schema(&self) -> &IndexSchema {
        &self.scan.table.indexes[self.index_number]
    }

    /// Returns `None` if `row` can conflict with no other.
    fn compute_key(&self, row: &[Value], context: &dyn Context) -> SqlResult<Option<Vec<Value>>> {
        if !self.get_schema().includes_row(row, context)? {
            return Ok(None);
        }
        let key = self.get_schema().keys.iter().map(|key| key.evaluate(row, context));
        let are_nulls_equal = self.is_unique() && self.index.options.are_nulls_equal;
        Ok(Some(key.collect::<SqlResult<Vec<_>>>()?)
            .filter(|key| are_nulls_equal || !key.iter().any(Value::is_null)))
    }

    fn have_conflict(
        &self,
        left: &[Value],
        right: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        for (index, key) in self.get_schema().keys.iter().enumerate() {
            let (left, right) = (&left[index], &right[index]);
            let is_true = match index
                .checked_sub(self.prefix_length)
                .and_then(|index| self.operators.get(index))
            {
                None if left.is_null() || right.is_null() => left.is_null() == right.is_null(),
                None => are_equal(left, right, key.data_type),
                Some(None) => !are_equal(left, right, key.data_type),
                Some(Some(operator)) => {
                    operator.call(&[left.copy(), right.copy()], context)? == Value::Bool(true)
                }
            };
            if !is_true {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the bound of the rows that equal `key` in the keys that are compared with `=`.
    fn get_group_bound<'k>(&self, key: &'k [Value]) -> Bound<&'k [Value]> {
        match &key[..self.prefix_length] {
            [] => Bound::Unbounded,
            prefix => Bound::Included(prefix),
        }
    }

    /// Returns whether the constraint keeps the ranges of a group disjoint. If any two overlap, then two
    /// neighbors in the index do, so a row is compared only with its neighbors.
    fn has_disjoint_ranges(&self) -> bool {
        matches!(self.operators[..], [Some(Function { name: "&&", .. })])
    }

    /// Returns a row of the newest state, other than `own_id`, that conflicts with `key`.
    fn search_conflict(
        self: &Arc<Self>,
        key: &[Value],
        own_id: Option<RowId>,
        kind: CommandKind,
        environment: &Environment,
    ) -> SqlResult<Option<Conflict>> {
        let command = environment.store.begin_command(kind, &[], environment)?;
        let filter = Rc::new(ConflictFilter { rule: Arc::clone(self), key: key.to_vec() });
        let mut cursor = environment.store.open_cursor(&command, &self.scan, Some(filter))?;
        let (group, is_disjoint) = (self.get_group_bound(key), self.has_disjoint_ranges());
        let searches = match is_disjoint {
            true => vec![
                (KeyRange { start: Bound::Included(key), end: group }, Direction::Forward),
                (KeyRange { start: group, end: Bound::Excluded(key) }, Direction::Backward),
            ],
            false => vec![(KeyRange { start: group, end: group }, Direction::Forward)],
        };
        let mut row = vec![Value::Null; self.scan.table.columns.len()];
        for (range, direction) in searches {
            cursor.seek(range, direction, environment)?;
            while let Some(row_id) = cursor.fetch_row(&mut row, environment)? {
                count_steps(1)?;
                match self.compute_key(&row, environment)? {
                    _ if Some(row_id) == own_id => {}
                    Some(other_key) if self.have_conflict(key, &other_key, environment)? => {
                        return Ok(Some(Conflict { row_id, keys: [key.to_vec(), other_key] }));
                    }
                    _ if is_disjoint => break,
                    _ => {}
                }
            }
        }
        Ok(None)
    }

    /// Tests `row`, which is about to be inserted or to replace `old_row`, or queues that test.
    pub(super) fn check_row(
        self: &Arc<Self>,
        old_row: Option<&LockedRow>,
        row: &[Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let (environment, command) = (&execution.environment, execution.get_command()?);
        let is_unchanged =
            |old: &LockedRow| self.list_used_columns().all(|index| old.values[index] == row[index]);
        let key = if old_row.is_some_and(is_unchanged) {
            None
        } else {
            self.compute_key(row, environment)?
        };
        let (Some(key), deferral) = (key, self.index.get_deferral()) else { return Ok(()) };
        let Some(constraint) =
            self.index.constraint.as_ref().filter(|_| deferral != Deferral::NotDeferrable)
        else {
            let own_id = &|| Ok(Some(old_row.map(|old| old.row_id)));
            return self.raise_violation(
                self.find_conflict(&key, own_id, false, command, environment)?,
                environment,
            );
        };
        let header = EventHeader {
            kind: EventKind::ExclusionKey,
            operation: TriggerOperation::Insert,
            deferral,
            owner_id: constraint.id,
            table_id: self.scan.table.id,
            row_id: 0,
        };
        execution.shared.events.borrow_mut().push(
            header,
            std::iter::empty(),
            key.iter(),
            &environment.state.space,
        )
    }

    /// Implements the test of `ON CONFLICT DO NOTHING`.
    pub(super) fn rejects_row(
        self: &Arc<Self>,
        row: &[Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        let (environment, command) = (&execution.environment, execution.get_command()?);
        let Some(key) = self.compute_key(row, environment)? else { return Ok(false) };
        Ok(self.find_conflict(&key, &|| Ok(Some(None)), true, command, environment)?.is_some())
    }

    /// Tests one of the rows that have `key`. If none has it any more, the removed row may have stood
    /// between its successor and a range that overlaps both, so this returns the successor's key.
    fn check_written_key(
        self: &Arc<Self>,
        key: &[Value],
        environment: &Environment,
    ) -> SqlResult<Option<Vec<Value>>> {
        let begin_command =
            || environment.store.begin_command(CommandKind::Constraint, &[], environment);
        let find_first_row = |range| {
            let mut cursor = environment.store.open_cursor(&begin_command()?, &self.scan, None)?;
            cursor.seek(range, Direction::Forward, environment)?;
            let mut row = vec![Value::Null; self.scan.table.columns.len()];
            Ok(cursor.fetch_row(&mut row, environment)?.map(|row_id| (row_id, row)))
        };
        let is_removed = Cell::new(false);
        let find_own_id = &|| {
            let row: SqlResult<_> = find_first_row(KeyRange::from_prefix(key));
            let row_id = row?.map(|(row_id, _)| Some(row_id));
            is_removed.set(row_id.is_none());
            Ok(row_id)
        };
        self.raise_violation(
            self.find_conflict(key, find_own_id, false, &begin_command()?, environment)?,
            environment,
        )?;
        if !is_removed.get() || !self.has_disjoint_ranges() {
            return Ok(None);
        }
        let later_keys = KeyRange { start: Bound::Excluded(key), end: self.get_group_bound(key) };
        find_first_row(later_keys)?.map_or(Ok(None), |(_, row)| self.compute_key(&row, environment))
    }

    /// `find_own_id` returns `None` if the row with `key` is gone, and otherwise its id if it has one.
    fn find_conflict(
        self: &Arc<Self>,
        key: &[Value],
        find_own_id: &dyn Fn() -> SqlResult<Option<Option<RowId>>>,
        is_arbiter: bool,
        command: &Command,
        environment: &Environment,
    ) -> SqlResult<Option<Conflict>> {
        let conflict = Cell::new(None);
        let search_row = &|| {
            let search =
                |own_id| self.search_conflict(key, own_id, CommandKind::Constraint, environment);
            let own_id = find_own_id()?;
            let found = own_id.map_or(Ok(None), search)?;
            let rows = (found.as_ref()).map(|found| ConflictingRows {
                row_id: found.row_id,
                tested_row_id: own_id.flatten(),
            });
            conflict.set(found);
            Ok(rows)
        };
        let (index_number, prefix) = (self.index_number, &key[..self.prefix_length]);
        let check = ExclusionCheck { index_number, prefix, search_row, is_arbiter };
        environment.store.check_exclusion(command, &self.scan.table, check, environment)?;
        Ok(conflict.take())
    }

    fn raise_violation(
        &self,
        conflict: Option<Conflict>,
        environment: &Environment,
    ) -> SqlResult<()> {
        let Some(conflict) = conflict else { return Ok(()) };
        let table = environment.catalog.get_table(self.scan.table.id)?;
        let error = self.create_violation(table, &conflict, false, environment);
        Err(complete_violation(error, environment.catalog, table.id, Some(&self.index)))
    }

    /// Tests a stored row of a table that DDL has locked.
    pub fn find_stored_conflict(
        self: &Arc<Self>,
        row_id: RowId,
        row: &[Value],
        environment: &Environment,
    ) -> SqlResult<Option<Conflict>> {
        let Some(key) = self.compute_key(row, environment)? else { return Ok(None) };
        self.search_conflict(&key, Some(row_id), CommandKind::Definition, environment)
    }

    #[cold]
    pub fn create_violation(
        &self,
        table: &Table,
        conflict: &Conflict,
        is_stored: bool,
        context: &dyn Context,
    ) -> SqlError {
        let names = format_key_names(table, &self.index);
        let [own_key, other_key] = conflict.keys.each_ref().map(|key| {
            let values = match self.index.get_exclusion_elements() {
                [] => key.clone(),
                elements => elements.iter().map(|element| key[element.key_index].copy()).collect(),
            };
            format!("({names})=({})", format_values(&values, context))
        });
        let name = &self.index.name;
        let error = match is_stored {
            _ if self.index.is_deferrable_key() || self.is_unique() => sql_error!(
                UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"{name}\""
            )
            .with_detail(format!("Key {own_key} already exists.")),
            true => {
                sql_error!(EXCLUSION_VIOLATION, "could not create exclusion constraint \"{name}\"")
                    .with_detail(format!("Key {own_key} conflicts with key {other_key}."))
            }
            false => sql_error!(
                EXCLUSION_VIOLATION,
                "conflicting key value violates exclusion constraint \"{name}\""
            )
            .with_detail(format!("Key {own_key} conflicts with existing key {other_key}.")),
        };
        error.with_constraint(name)
    }
}
