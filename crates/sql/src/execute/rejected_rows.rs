//! Reports the rows that a guard of any form has rejected because of an early value, as in
//! `SET paid_at = now() WHERE id = $1 AND now() - paid_at > $2`.
//!
//! In a serial execution, the value of the row would precede the assigned one. The guard is therefore
//! evaluated again with the two in the reverse order. A row that it still rejects is not reported.

use std::cell::OnceCell;

use celldb_sql_types::{SqlResult, Type, Value};

use super::Executor;
use super::access_analysis::{is_order_independent, list_sources, list_subqueries};
use super::column_tests::{TestOperands, TestedRow, get_integer, report_in_time_zones, skip_casts};
use super::evaluate::Inputs;
use super::search::{ColumnSet, find_target_columns};
use super::table_access::{ColumnMask, ignore_data_error, is_repeatable};
use crate::RowId;
use crate::catalog::{ColumnId, Oid, Table};
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::{Callee, subplan};
use crate::tree::{Assignment, Expr, ExprKind, Field, FromItem, Query, Select, SourceId, Subplan};

#[derive(Clone, Copy, PartialEq)]
enum SourceCall {
    Time,
    TransactionId,
    SequenceValue,
}

/// A column that a condition reads, and to which the statement may assign an unchanged early value.
#[derive(Debug)]
struct GuardedColumn {
    index: usize,
    id: ColumnId,
    new_value: Expr,
}

/// The condition of an `UPDATE` or of `ON CONFLICT DO UPDATE`.
#[derive(Debug)]
pub(super) struct UpdateGuard {
    columns: Vec<GuardedColumn>,
    /// The conjuncts that may compare one of `columns` with its new value.
    tests: Vec<Expr>,
    /// The other conjuncts, as far as they are [repeatable](is_repeatable).
    other_conditions: Vec<Expr>,
}

impl UpdateGuard {
    pub fn new(
        table: &Table,
        filter: Option<&Expr>,
        assignments: &[Assignment],
        subplans: &[Subplan],
    ) -> Option<Self> {
        let conjuncts = filter?.get_conjuncts();
        let mut is_test = vec![false; conjuncts.len()];
        let mut columns = Vec::new();
        for Assignment { column_index: index, value } in assignments {
            if !(value.data_type.is_integer() || is_timestamp(value)) || !may_be_early(value) {
                continue;
            }
            let id = table.columns[*index].id;
            let column = GuardedColumn { index: *index, id, new_value: value.clone() };
            let mut is_guarded = false;
            for (conjunct, is_test) in conjuncts.iter().zip(&mut is_test) {
                if column.is_tested_by(conjunct, table.id, subplans) {
                    (*is_test, is_guarded) = (true, true);
                }
            }
            columns.extend(is_guarded.then_some(column));
        }
        if columns.is_empty() {
            return None;
        }
        let mut guard = Self { columns, tests: Vec::new(), other_conditions: Vec::new() };
        for (conjunct, is_test) in conjuncts.into_iter().zip(is_test) {
            if is_test {
                guard.tests.push(conjunct.clone());
            } else if is_repeatable(conjunct) {
                guard.other_conditions.push(conjunct.clone());
            }
        }
        Some(guard)
    }

    /// Returns the assigned columns that the guard reads, also those that only its subqueries read.
    pub fn list_column_indexes(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().map(|column| column.index)
    }

    /// Returns the conditions other than `tests` that read no `FROM` item but the target.
    pub fn list_target_conditions(&self) -> impl Iterator<Item = Expr> {
        let conditions = self.other_conditions.iter();
        conditions.filter(|condition| list_sources(condition) == [SourceId::TARGET]).cloned()
    }

    /// Reports `row`, which has the values `inputs.target` and which the statement has not updated,
    /// if the reverse order of the values may have passed the guard.
    pub fn report_rejected_row(&self, executor: Executor, inputs: &Inputs, row: RowId) {
        if !executor.environment.host.has_later_rows(row.table_id) {
            return;
        }
        let evaluate = |expr: &Expr, inputs: &Inputs| {
            is_evaluable(expr).then(|| Some(executor.evaluate(expr, inputs).ok()?.into_owned()))?
        };
        let evaluate_integer = |expr: &Expr| get_integer(&evaluate(expr, inputs)?);
        let mut reversed_row = inputs.target.to_vec();
        let mut reports = Vec::new();
        for GuardedColumn { index, id, new_value } in &self.columns {
            let old_value = &inputs.target[*index];
            let Some(value) = get_integer(old_value) else { continue };
            let bound = evaluate_integer(new_value);
            let is_new_value = |operand: &Value| {
                get_integer(operand).is_some_and(|operand| {
                    [bound, evaluate_integer(skip_casts(new_value))].contains(&Some(operand))
                })
            };
            let may_be_new_value = |node: &Expr| {
                may_be_early(node)
                    && match evaluate(node, inputs) {
                        Some(Value::Array(elements)) => elements.iter().any(is_new_value),
                        Some(operand) => is_new_value(&operand),
                        None => find_source_call(node) == Some(SourceCall::SequenceValue),
                    }
            };
            let is_compared = find_source_call(new_value).is_some()
                || self.tests.iter().any(|test| has_node(test, may_be_new_value));
            if !is_compared {
                continue;
            }
            if let Some(bound) = bound {
                let reversed_value = bound.saturating_sub(value.saturating_sub(bound));
                match &mut reversed_row[*index] {
                    Value::Int(integer) => *integer = reversed_value,
                    Value::Timestamp(time) | Value::Timestamptz(time) if value > bound => {
                        time.0 = reversed_value.max(0)
                    }
                    _ => continue,
                }
            }
            let is_time = is_timestamp(new_value);
            let tested_row = TestedRow {
                row,
                column: ColumnMask::from_iter([*id]),
                operands: Some(TestOperands { is_time, value: Some(value), bound }),
                may_exceed_new_value: false,
                known_bound: None,
            };
            reports.push((tested_row, old_value));
        }
        let is_true =
            |test: &Expr, inputs: &Inputs| Some(evaluate(test, inputs)? == Value::Bool(true));
        let may_pass = |test: &Expr, inputs: &Inputs| is_true(test, inputs) != Some(false);
        let reversed_inputs = &Inputs { target: &reversed_row, ..*inputs };
        if !reports.is_empty()
            && self.other_conditions.iter().all(|condition| may_pass(condition, inputs))
            && self.tests.iter().any(|test| is_true(test, inputs) != Some(true))
            && (self.tests.iter())
                .all(|test| may_pass(test, inputs) || may_pass(test, reversed_inputs))
        {
            for (tested_row, value) in reports {
                report_in_time_zones(executor, tested_row, Some(value));
            }
        }
    }
}

impl GuardedColumn {
    /// Returns whether `condition` may compare this column of the table `table_id` with `new_value`.
    fn is_tested_by(&self, condition: &Expr, table_id: Oid, subplans: &[Subplan]) -> bool {
        if is_order_independent(condition) && !condition.has_subquery() {
            return false;
        }
        let field = Field::Table { index: self.index, id: self.id };
        let reads_column = |query: &Query| {
            let items = query.list_queries().into_iter().flat_map(Query::get_leaves);
            let sources = Vec::from_iter(items.filter_map(|item| match item {
                FromItem::Table { id, table_id: other } if *other == table_id => Some(*id),
                _ => None,
            }));
            let mut is_found = false;
            query.visit(&mut |node| {
                is_found |= (node.as_column())
                    .is_some_and(|column| column.field == field && sources.contains(&column.source))
            });
            is_found
        };
        let is_reading_subplan = |callee: &Callee| {
            callee.get_name() == subplan::ROWS.name
                && (callee.options.first().and_then(|&index| subplans.get(index as usize)))
                    .is_some_and(|subplan| reads_column(&subplan.query))
        };
        (condition.references(|column| column.field == field && column.source == SourceId::TARGET)
            || list_subqueries(condition).into_iter().any(reads_column)
            || condition.has_callee(&is_reading_subplan))
            && find_source_call(&self.new_value)
                .is_none_or(|call| has_node(condition, |node| find_source_call(node) == Some(call)))
    }
}

/// The guard of an `UPDATE` whose other conditions list the keys of its rows.
#[derive(Debug)]
pub(super) struct GuardedLookup {
    guard: UpdateGuard,
    table_id: Oid,
    column_count: usize,
    /// The columns that `guard` reads.
    column_indexes: ColumnSet,
    /// Returns the rowid and these columns of the rows that meet the other conditions.
    query: Query,
    probe: OnceCell<Option<SqliteQuery>>,
}

/// A rowid, and a value for each column of the table, which is null unless the guard reads it.
type ProbedRow = (i64, Vec<Value>);

impl GuardedLookup {
    pub fn new(table: &Table, mut guard: UpdateGuard) -> Self {
        let source = SourceId::TARGET;
        let mut column_indexes =
            find_target_columns(guard.tests.iter().chain(&guard.other_conditions));
        column_indexes.extend(guard.list_column_indexes());
        let rowid = Expr::from_column(source, Field::Rowid, Type::Int8, false);
        let columns =
            column_indexes.iter().map(|&index| Expr::from_table_column(source, table, index));
        let query = Query::from_select(Select {
            outputs: std::iter::once(rowid).chain(columns).collect(),
            from: vec![FromItem::Table { id: source, table_id: table.id }],
            filter: Expr::from_conjuncts(guard.list_target_conditions().collect()),
            ..Select::default()
        });
        // `query` applies these. Evaluating a list of keys for each row would take quadratic time.
        guard.other_conditions.retain(|condition| list_sources(condition) != [source]);
        let (table_id, column_count) = (table.id, table.columns.len());
        Self { guard, table_id, column_count, column_indexes, query, probe: OnceCell::new() }
    }

    /// Returns the rows in the order of their rowids, or none unless a later commit has written the table.
    pub fn read_rows(&self, executor: Executor, inputs: &Inputs) -> SqlResult<Vec<ProbedRow>> {
        if !executor.environment.host.has_later_rows(self.table_id) {
            return Ok(Vec::new());
        }
        let probe = self.probe.get_or_init(|| {
            let lowering = Lowering { catalog: executor.environment.catalog, common_tables: &[] };
            lowering.lower_with_inputs(&self.query, &|_| false).ok()
        });
        let Some(probe) = probe else { return Ok(Vec::new()) };
        let result = executor.open_query(probe, inputs).and_then(|mut cursor| {
            let mut rows = Vec::new();
            while cursor.advance()? {
                let mut values = vec![Value::Null; self.column_count];
                for (output_index, &index) in (1..).zip(&self.column_indexes) {
                    values[index] = cursor.read(output_index, probe.column_types[output_index])?;
                }
                rows.extend(cursor.read(0, Type::Int8)?.as_int().map(|rowid| (rowid, values)));
            }
            rows.sort_unstable_by_key(|&(rowid, _)| rowid);
            Ok(rows)
        });
        ignore_data_error(result).map(Option::unwrap_or_default)
    }

    /// Follows the statement, before which [`read_rows`](Self::read_rows) has returned `old_rows`.
    pub fn report_unchanged_rows(
        &self,
        executor: Executor,
        inputs: &Inputs,
        old_rows: &[ProbedRow],
    ) -> SqlResult<()> {
        if old_rows.is_empty() {
            return Ok(());
        }
        for (rowid, values) in self.read_rows(executor, inputs)? {
            let old_index = old_rows.binary_search_by_key(&rowid, |&(rowid, _)| rowid);
            if old_index.is_ok_and(|index| old_rows[index].1 == values) {
                let row = RowId { table_id: self.table_id, rowid };
                let inputs = &Inputs { target: &values, ..*inputs };
                self.guard.report_rejected_row(executor, inputs, row);
            }
        }
        Ok(())
    }
}

fn is_timestamp(expr: &Expr) -> bool {
    matches!(expr.data_type, Type::Timestamp | Type::Timestamptz)
}

/// Returns whether `predicate` holds for any node of `expr`, those of subqueries included.
fn has_node(expr: &Expr, predicate: impl Fn(&Expr) -> bool) -> bool {
    let mut is_found = false;
    expr.visit(&mut |node| is_found = is_found || predicate(node));
    is_found
}

/// Returns the call that `expr` is without its casts, if that repeats a value of the transaction.
fn find_source_call(expr: &Expr) -> Option<SourceCall> {
    let callee = skip_casts(expr).get_callee()?;
    match callee.get_name() {
        _ if callee.get_user_function_id().is_some() => None,
        "localtimestamp" | "now" | "statement_timestamp" | "transaction_timestamp" => {
            Some(SourceCall::Time)
        }
        "txid_current" => Some(SourceCall::TransactionId),
        "currval" | "lastval" => Some(SourceCall::SequenceValue),
        _ => None,
    }
}

/// Returns whether `expr`, without its casts, may be an unchanged value of a source.
fn may_be_early(expr: &Expr) -> bool {
    match &skip_casts(expr).kind {
        ExprKind::Constant(_) | ExprKind::Parameter(_) => true,
        ExprKind::Column(column) => column.source == SourceId::EXCLUDED,
        _ => find_source_call(expr).is_some(),
    }
}

/// Returns whether `expr` reads no table, and calls only built-in functions that are not volatile.
fn is_evaluable(expr: &Expr) -> bool {
    let needs_statement = |callee: &Callee| {
        callee.is_volatile()
            || callee.get_user_function_id().is_some()
            || [subplan::FIELD.name, subplan::RESET.name].contains(&callee.get_name())
    };
    !expr.has_subquery() && !expr.has_callee(&needs_statement)
}
