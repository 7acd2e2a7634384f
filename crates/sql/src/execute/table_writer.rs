//! Writing single rows to a table, and the table's own constraints on them.

use std::hash::Hasher;

use celldb_sql_types::{
    SqlError, SqlResult, SqlState, Type, Value, Volatility, format_text, hash_value, sql_error,
};
use xxhash_rust::xxh3::Xxh3Default;

use super::Executor;
use super::evaluate::Inputs;
use super::procedural::RowOperation;
use super::search::{ColumnSet, FoundRow, RowSearch, find_target_columns};
use crate::catalog::{IndexKeyValue, Oid, Table};
use crate::lower::Lowering;
use crate::routine::{has_null, is_distinct, is_null};
use crate::sqlite::{Cursor, StatementText};
use crate::tree::{
    Assignment, Comparison, Expr, ExprKind, Select, SourceId, TableRules, UniqueKey,
};
use crate::{ColumnMask, KeyId, LockMode, RowId, WaitPolicy};

/// Writes rows in which `written_columns` are new: all of them for an insert.
#[derive(Debug)]
pub(super) struct TableWriter {
    pub written_columns: ColumnSet,
    written_mask: ColumnMask,
    pub generated_columns: Vec<Assignment>,
    /// The checks that the write can violate, with their indexes in [`Table::checks`].
    pub checks: Vec<(usize, Expr)>,
    /// See [`TableRules::domain_checks`].
    pub domain_checks: Vec<(usize, Expr)>,
    /// The unique indexes whose entries the write can change.
    pub unique_indexes: Vec<UniqueIndex>,
    /// The index of the column that is the rowid, if it is written.
    rowid_column: Option<usize>,
    insert_text: StatementText,
    update_text: StatementText,
    delete_text: StatementText,
}

#[derive(Debug)]
pub(super) struct UniqueIndex {
    pub definition: UniqueKey,
    /// Finds the existing row that has the key of the target row.
    search: RowSearch,
    /// The columns in the keys and in the predicate.
    pub columns: ColumnSet,
}

pub(super) enum Change {
    Insert { row: Vec<Value> },
    Update { rowid: i64, row: Vec<Value> },
    Delete { rowid: i64 },
}

impl UniqueKey {
    fn get_expressions(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().chain(&self.predicate)
    }
}

impl UniqueIndex {
    /// A conflicting row is read with `columns`.
    fn new(
        table: &Table,
        definition: &UniqueKey,
        columns: &ColumnSet,
        lowering: Lowering,
    ) -> SqlResult<Self> {
        const EXISTING: SourceId = SourceId::EXCLUDED;
        fn refer_to_existing(expr: &mut Expr) {
            if let ExprKind::Column(column) = &mut expr.kind {
                column.source = EXISTING;
            }
            expr.get_operands_mut().into_iter().for_each(refer_to_existing);
        }
        let over_existing = |expr: &Expr| {
            let mut expr = expr.clone();
            refer_to_existing(&mut expr);
            expr
        };
        let key_tests = definition.keys.iter().map(|key| match definition.are_nulls_equal {
            true => Expr::from_condition(ExprKind::IsDistinct {
                left: Box::new(over_existing(key)),
                right: Box::new(key.clone()),
            })
            .negate_if(true),
            false => Expr::from_comparison(Comparison::Equal, over_existing(key), key.clone()),
        });
        let filter = Expr::from_conjuncts(
            key_tests.chain(definition.predicate.iter().map(over_existing)).collect(),
        );
        let lowering = Lowering { common_tables: &[], ..lowering };
        let search = RowSearch::new(
            table,
            EXISTING,
            columns,
            Select { filter, ..Select::default() },
            lowering,
        )?;
        let columns = find_target_columns(definition.get_expressions());
        Ok(Self { definition: definition.clone(), search, columns })
    }

    /// Returns the key of `row`, or `None` if the row cannot conflict in this index.
    pub fn compute_key(&self, executor: Executor, row: &[Value]) -> SqlResult<Option<Vec<Value>>> {
        let inputs = &Inputs { target: row, ..Inputs::default() };
        if let Some(predicate) = &self.definition.predicate
            && executor.test(predicate, inputs)? != Some(true)
        {
            return Ok(None);
        }
        let values =
            self.definition.keys.iter().map(|key| Ok(executor.evaluate(key, inputs)?.into_owned()));
        Ok(Some(values.collect::<SqlResult<Vec<_>>>()?)
            .filter(|key| self.definition.are_nulls_equal || !has_null(key)))
    }

    pub fn get_key_id(&self, key: &[Value]) -> KeyId {
        let mut hasher = Xxh3Default::new();
        for (value, expr) in key.iter().zip(&self.definition.keys) {
            hash_value(value, expr.data_type, &mut hasher);
        }
        KeyId { index_id: self.definition.index_id, key_hash: hasher.finish() }
    }

    pub fn is_same_key(
        &self,
        executor: Executor,
        left: &[Value],
        right: &[Value],
    ) -> SqlResult<bool> {
        for ((left, right), expr) in left.iter().zip(right).zip(&self.definition.keys) {
            if is_distinct(left, right, expr.data_type, executor.environment)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the existing row that has the key of `row`, for which the index must have a key.
    pub fn find_conflict(&self, executor: Executor, row: &[Value]) -> SqlResult<Option<FoundRow>> {
        self.search.find_row(executor, &Inputs { target: row, ..Inputs::default() })
    }
}

impl TableWriter {
    /// `conflict_columns` are those that `ON CONFLICT DO UPDATE` needs from a conflicting row.
    pub fn new(
        table: &Table,
        rules: &TableRules,
        mut written_columns: ColumnSet,
        conflict_columns: &ColumnSet,
        lowering: Lowering,
    ) -> SqlResult<Self> {
        let is_insert = written_columns.len() == table.columns.len();
        let is_affected = |columns: &ColumnSet, exprs: &mut dyn Iterator<Item = &Expr>| {
            is_insert || !find_target_columns(exprs).is_disjoint(columns)
        };
        let generated_columns: Vec<_> = (rules.generated_columns.iter())
            .filter(|generated| {
                written_columns.contains(&generated.column_index)
                    || is_affected(&written_columns, &mut [&generated.value].into_iter())
            })
            .cloned()
            .collect();
        written_columns.extend(generated_columns.iter().map(|generated| generated.column_index));
        // An unchanged row can violate a check that is not validated, or that depends on the time.
        let checks = rules.checks.iter().cloned().enumerate().filter(|(index, check)| {
            let is_settled = table.checks[*index].is_validated
                && check.get_volatility() == Volatility::Immutable;
            !is_settled || is_affected(&written_columns, &mut [check].into_iter())
        });
        let unique_indexes = (rules.unique_keys.iter())
            .filter(|key| is_affected(&written_columns, &mut key.get_expressions()))
            .map(|key| UniqueIndex::new(table, key, conflict_columns, lowering));
        let rowid_column =
            table.rowid_column_id.map(|id| table.get_column_index(id)).transpose()?;
        Ok(Self {
            generated_columns,
            checks: checks.collect(),
            domain_checks: rules
                .domain_checks
                .iter()
                .filter(|(index, _)| written_columns.contains(index))
                .cloned()
                .collect(),
            unique_indexes: unique_indexes.collect::<SqlResult<_>>()?,
            rowid_column: rowid_column.filter(|index| written_columns.contains(index)),
            insert_text: StatementText::new(format_insert(table)),
            update_text: StatementText::new(format_update(table, &written_columns)),
            delete_text: StatementText::new(format!("DELETE FROM t{} WHERE rowid = ?", table.id)),
            written_mask: written_columns.iter().map(|&index| table.columns[index].id).collect(),
            written_columns,
        })
    }

    /// Returns the columns that must be read from a row for this writer to update it.
    pub fn get_required_columns(&self, table: &Table) -> ColumnSet {
        if self.rowid_column.is_some() {
            return (0..table.columns.len()).collect();
        }
        let generated_values = self.generated_columns.iter().map(|generated| &generated.value);
        let checks = self.checks.iter().map(|(_, check)| check);
        let keys = self.unique_indexes.iter().flat_map(|index| index.definition.get_expressions());
        find_target_columns(generated_values.chain(checks).chain(keys))
    }

    pub fn compute_generated_columns(
        &self,
        executor: Executor,
        row: &mut [Value],
    ) -> SqlResult<()> {
        for Assignment { column_index, value } in &self.generated_columns {
            row[*column_index] = executor
                .evaluate(value, &Inputs { target: row, ..Inputs::default() })?
                .into_owned();
        }
        Ok(())
    }

    /// Checks the values of domains as a `BEFORE` trigger receives them, without generated columns.
    pub fn check_assigned_domains(
        &self,
        executor: Executor,
        table: &Table,
        row: &[Value],
    ) -> SqlResult<()> {
        let mut checks =
            self.domain_checks.iter().filter(|(index, _)| !table.columns[*index].is_generated());
        checks.try_for_each(|(_, check)| {
            executor.evaluate(check, &Inputs { target: row, ..Inputs::default() }).map(drop)
        })
    }

    /// Enforces `NOT NULL` and `CHECK`.
    pub fn check_row(&self, executor: Executor, table: &Table, row: &[Value]) -> SqlResult<()> {
        let describe = |error: SqlError| {
            let error = error.with_table(&table.name);
            if self.written_columns.len() < table.columns.len() {
                return error;
            }
            error.with_detail(format!("Failing row contains ({}).", format_values(executor, row)))
        };
        for (_, check) in &self.domain_checks {
            executor.evaluate(check, &Inputs { target: row, ..Inputs::default() })?;
        }
        let is_violated =
            |&&index: &&usize| table.columns[index].is_not_null && is_null(&row[index]);
        if let Some(&index) = self.written_columns.iter().find(is_violated) {
            let (name, table_name) = (&table.columns[index].name, &table.name);
            let error = sql_error!(
                NOT_NULL_VIOLATION,
                "null value in column \"{name}\" of relation \"{table_name}\" violates not-null constraint"
            );
            return Err(describe(error.with_column(name)));
        }
        for (index, check) in &self.checks {
            if executor.test(check, &Inputs { target: row, ..Inputs::default() })? == Some(false) {
                let (name, table_name) = (&table.checks[*index].name, &table.name);
                let error = sql_error!(
                    CHECK_VIOLATION,
                    "new row for relation \"{table_name}\" violates check constraint \"{name}\""
                );
                return Err(describe(error.with_constraint(name)));
            }
        }
        Ok(())
    }

    /// Locks the unique keys that `row` has and `old_row` has not. A key that another row has is
    /// left alone: the statement will wait for that row, whose holder may itself need the key.
    pub fn lock_new_keys(
        &self,
        executor: Executor,
        row: &[Value],
        old_row: Option<&[Value]>,
    ) -> SqlResult<()> {
        let host = executor.environment.host;
        if !host.needs_locks() {
            return Ok(());
        }
        for index in &self.unique_indexes {
            let Some(key) = index.compute_key(executor, row)? else { continue };
            let old_key =
                old_row.map(|old_row| index.compute_key(executor, old_row)).transpose()?;
            if old_key.flatten().as_ref() != Some(&key)
                && index.find_conflict(executor, row)?.is_none()
            {
                host.lock_key(index.get_key_id(&key))?;
            }
        }
        Ok(())
    }

    /// Writes `change`, and returns the rowid that the row then has.
    pub fn apply(&self, executor: Executor, table: &Table, change: &Change) -> SqlResult<i64> {
        let (result, row, rowid) = match *change {
            Change::Delete { rowid } => return self.delete(executor, table, rowid).map(|()| rowid),
            Change::Insert { ref row } => (self.insert(executor, table, row), row, None),
            // The engine tracks changes by rowid, so a row that gets another one is a new row.
            Change::Update { rowid, ref row }
                if self.rowid_column.is_some_and(|index| row[index] != Value::Int(rowid)) =>
            {
                self.delete(executor, table, rowid)?;
                (self.insert(executor, table, row), row, None)
            }
            Change::Update { rowid, ref row } => {
                (self.update(executor, table, rowid, row).map(|()| rowid), row, Some(rowid))
            }
        };
        match result {
            Err(error) if error.state == SqlState::UNIQUE_VIOLATION => {
                Err(self.find_violation(executor, table, row, rowid)?.unwrap_or(error))
            }
            result => result,
        }
    }

    fn insert(&self, executor: Executor, table: &Table, row: &[Value]) -> SqlResult<i64> {
        run_statement(
            executor,
            table,
            RowOperation::Insert,
            ColumnMask::ALL,
            &self.insert_text,
            row.iter().zip(table.columns.iter().map(|column| column.data_type)),
        )?;
        Ok(executor.connection.get_sqlite().last_insert_rowid())
    }

    fn update(
        &self,
        executor: Executor,
        table: &Table,
        rowid: i64,
        row: &[Value],
    ) -> SqlResult<()> {
        let values =
            self.written_columns.iter().map(|&index| (&row[index], table.columns[index].data_type));
        run_statement(
            executor,
            table,
            RowOperation::Update(rowid),
            self.written_mask,
            &self.update_text,
            values.chain([(&Value::Int(rowid), Type::Int8)]),
        )
    }

    fn delete(&self, executor: Executor, table: &Table, rowid: i64) -> SqlResult<()> {
        run_statement(
            executor,
            table,
            RowOperation::Delete(rowid),
            ColumnMask::ALL,
            &self.delete_text,
            [(&Value::Int(rowid), Type::Int8)].into_iter(),
        )
    }

    /// Returns the error for the oldest index in which another row has the key of `row`. SQLite
    /// reports the newest.
    #[cold]
    fn find_violation(
        &self,
        executor: Executor,
        table: &Table,
        row: &[Value],
        rowid: Option<i64>,
    ) -> SqlResult<Option<SqlError>> {
        for index in &self.unique_indexes {
            if let Some(key) = index.compute_key(executor, row)?
                && let Some(other) = index.find_conflict(executor, row)?
                && Some(other.rowid) != rowid
            {
                executor.log_key_read(table, other.rowid, &index.columns)?;
                let host = executor.environment.host;
                if host.needs_locks() {
                    host.lock_row(
                        RowId { table_id: table.id, rowid: other.rowid },
                        LockMode::KeyProbe,
                        WaitPolicy::Wait,
                    )?;
                }
                return Ok(create_unique_violation(
                    executor,
                    table,
                    index.definition.index_id,
                    &key,
                ));
            }
        }
        Ok(None)
    }
}

fn run_statement<'v>(
    executor: Executor,
    table: &Table,
    operation: RowOperation,
    columns: ColumnMask,
    text: &StatementText,
    values: impl Iterator<Item = (&'v Value, Type)>,
) -> SqlResult<()> {
    let mut cursor = Cursor::open(text, executor.connection, executor.environment)?;
    for (value, data_type) in values {
        if !value.has_type(data_type) {
            return Err(SqlError::internal(format_args!(
                "a value for a column of type {data_type} in table \"{}\" has another type",
                table.name
            )));
        }
        cursor.bind(value, data_type)?;
    }
    let connection = executor.connection;
    executor.environment.record_written_row();
    if let RowOperation::Update(rowid) | RowOperation::Delete(rowid) = operation {
        connection
            .transaction_state
            .borrow_mut()
            .record_row_change(RowId { table_id: table.id, rowid });
        executor.log_write(table, rowid, columns)?;
    }
    connection
        .procedural
        .track_write(connection, table.id, operation, columns, || cursor.advance().map(drop))?;
    match operation {
        RowOperation::Insert => {
            executor.log_write(table, connection.get_sqlite().last_insert_rowid(), columns)
        }
        RowOperation::Update(rowid) => executor.log_updated_row(table, rowid, columns),
        RowOperation::Delete(_) => Ok(()),
    }
}

/// `OR FAIL` spares SQLite a statement journal. It checks uniqueness before it writes anything.
fn format_insert(table: &Table) -> String {
    if table.columns.is_empty() {
        return format!("INSERT INTO t{} DEFAULT VALUES", table.id);
    }
    let names: Vec<_> = table.columns.iter().map(|column| format!("c{}", column.id)).collect();
    format!(
        "INSERT OR FAIL INTO t{} ({}) VALUES ({})",
        table.id,
        names.join(", "),
        vec!["?"; names.len()].join(", ")
    )
}

fn format_update(table: &Table, columns: &ColumnSet) -> String {
    let assignments: Vec<_> =
        columns.iter().map(|&index| format!("c{} = ?", table.columns[index].id)).collect();
    format!("UPDATE OR FAIL t{} SET {} WHERE rowid = ?", table.id, assignments.join(", "))
}

fn create_unique_violation(
    executor: Executor,
    table: &Table,
    index_id: Oid,
    key: &[Value],
) -> Option<SqlError> {
    let index = table.indexes.iter().find(|index| index.id == index_id)?;
    let names = index.keys.iter().map(|key| match &key.value {
        IndexKeyValue::Column(id) => table.get_column(*id).map_or("", |column| &column.name),
        IndexKeyValue::Expression(stored) => &stored.text,
    });
    let error = sql_error!(
        UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"{}\"",
        index.name
    );
    let detail = format!(
        "Key ({})=({}) already exists.",
        names.collect::<Vec<_>>().join(", "),
        format_values(executor, key)
    );
    Some(error.with_detail(detail).with_constraint(&index.name).with_table(&table.name))
}

/// Formats `values` for the detail of an error, with long ones cut short.
pub(super) fn format_values(executor: Executor, values: &[Value]) -> String {
    const MAX_VALUE_BYTES: usize = 256;
    let time_zone = executor.environment.host.get_time_zone();
    let format_value = |value: &Value| match value {
        Value::Null => "null".to_owned(),
        _ => match format_text(value, &time_zone) {
            text if text.len() <= MAX_VALUE_BYTES => text,
            text => format!("{}...", &text[..text.floor_char_boundary(MAX_VALUE_BYTES)]),
        },
    };
    values.iter().map(format_value).collect::<Vec<_>>().join(", ")
}
