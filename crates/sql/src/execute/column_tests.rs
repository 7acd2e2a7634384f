//! Reports the values that a look-up or `ON CONFLICT` compares with a bound, as in `last_id < $1`.
//!
//! The statement alone does not tell such a bound from an amount, as in `balance >= $1`. The host
//! therefore compares the values with those that the sources have issued.

use std::cell::OnceCell;
use std::rc::Rc;

use celldb_sql_types::{SqlResult, Type, Value, Volatility};

use super::Executor;
use super::access_analysis::{is_inequality, is_order_independent, list_sources};
use super::evaluate::Inputs;
use super::stored_columns::is_increment;
use super::table_access::{ColumnMask, Restriction, is_repeatable, read_probe_rows};
use crate::RowId;
use crate::catalog::{ColumnId, Oid};
use crate::lower::SqliteQuery;
use crate::routine::{compare, internal};
use crate::tree::{Assignment, ColumnRef, Comparison, Expr, ExprKind, Field, SourceId};

/// The values of further rows in one range of rowids are reported as unknown.
const MAX_PROBED_ROW_COUNT: usize = 256;
const TRANSACTION_TIME_FUNCTION_NAMES: [&str; 7] = [
    "current_date",
    "date_trunc",
    "localtime",
    "localtimestamp",
    "now",
    "timezone",
    "transaction_timestamp",
];

/// A comparison of a column of one row with a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TestedRow {
    pub row: RowId,
    pub column: ColumnMask,
    /// `None` unless the bound may be the unchanged value of a source.
    pub operands: Option<TestOperands>,
    /// Whether the statement assigns the bound to the column, which may have a higher value.
    pub may_exceed_new_value: bool,
    /// `None` if the bound is unknown or has another type. It may then be derived from any value.
    pub known_bound: Option<KnownBound>,
}

/// A bound whose value shows whether a client may have derived it from the value of a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum KnownBound {
    /// The bound and the value of the column, in millionths.
    Number { bound: i128, value: i128 },
    /// Microseconds since 2000.
    Time(i64),
    /// Days since 2000.
    Date(i32),
}

impl KnownBound {
    fn new(bound: &Value, value: &Value) -> Option<Self> {
        Some(match bound {
            Value::Timestamp(time) | Value::Timestamptz(time) => Self::Time(time.0),
            Value::Date(date) => Self::Date(date.0),
            _ => Self::Number { bound: get_millionths(bound)?, value: get_millionths(value)? },
        })
    }
}

/// Integers, or times in microseconds. `None` is an unknown value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TestOperands {
    pub is_time: bool,
    pub value: Option<i64>,
    pub bound: Option<i64>,
}

#[derive(Clone, Debug)]
pub(super) struct ColumnTest {
    pub source: SourceId,
    column_id: ColumnId,
    /// An expression of only that column. See [`find_column`].
    operand: Expr,
    bound: Expr,
    /// Whether the test is true for the values below `bound`.
    is_upper_bound: bool,
    /// The values that the statement may assign to the column if it is below `bound`.
    new_values: Vec<Expr>,
}

impl ColumnTest {
    /// Returns the tests that the node `test` makes: one for each operand that is a column of a table.
    pub fn from_comparison(test: &Expr) -> Vec<Self> {
        let (operator, left, right) = match &test.kind {
            _ if !is_inequality(test) || is_order_independent(test) => return Vec::new(),
            ExprKind::Compare { operator, left, right } => (operator, &**left, &**right),
            ExprKind::CompareRows { operator, left, right } if !left.is_empty() => {
                (operator, &left[0], &right[0])
            }
            _ => return Vec::new(),
        };
        let is_less = matches!(operator, Comparison::Less | Comparison::LessOrEqual);
        let create_test = |(operand, bound, is_upper_bound): (&Expr, &Expr, bool)| {
            let ColumnRef { source, field: Field::Table { id, .. }, .. } = find_column(operand)?
            else {
                return None;
            };
            (!list_sources(bound).contains(&source)).then(|| Self {
                source,
                column_id: id,
                operand: operand.clone(),
                bound: bound.clone(),
                is_upper_bound,
                new_values: Vec::new(),
            })
        };
        [(left, right, is_less), (right, left, !is_less)]
            .into_iter()
            .filter_map(create_test)
            .collect()
    }

    /// Returns the tests of the existing row in `ON CONFLICT DO UPDATE`.
    pub fn from_conflict_update(filter: Option<&Expr>, assignments: &[Assignment]) -> Vec<Self> {
        let mut tests = Vec::new();
        for expr in assignments.iter().map(|assignment| &assignment.value).chain(filter) {
            expr.visit(&mut |node| tests.extend(Self::from_comparison(node)));
        }
        tests
            .retain_mut(|test| test.source == SourceId::TARGET && test.add_new_values(assignments));
        tests
    }

    /// Returns `false` if `assignments` increment the column, which is then an amount.
    fn add_new_values(&mut self, assignments: &[Assignment]) -> bool {
        let is_assigned = |assignment: &&Assignment| {
            matches!(
                find_column(&self.operand).map(|column| column.field),
                Some(Field::Table { index, .. }) if index == assignment.column_index
            )
        };
        let Some(assignment) = assignments.iter().find(is_assigned) else { return true };
        self.new_values =
            list_new_values(&assignment.value, self.is_upper_bound).into_iter().cloned().collect();
        !is_increment(assignment)
    }

    /// Reports the row `inputs.target`, which `ON CONFLICT` has found.
    pub fn report_conflicting_row(&self, executor: Executor, inputs: &Inputs, row: RowId) {
        if executor.environment.host.has_later_rows(row.table_id) {
            let value = executor.evaluate(&self.operand, inputs).ok();
            self.report_row(executor, inputs, row, value.as_deref(), true);
        }
    }

    /// `value` is that of `operand`, if it is known. Unless `is_exact`, the statement may not test `row`.
    fn report_row(
        &self,
        executor: Executor,
        inputs: &Inputs,
        row: RowId,
        value: Option<&Value>,
        is_exact: bool,
    ) {
        let evaluate = |expr: &Expr| {
            let has_no_effect = is_repeatable(expr) && !expr.has_subquery();
            has_no_effect.then(|| executor.evaluate(expr, inputs).ok())?.map(|v| v.into_owned())
        };
        let bound = evaluate(&self.bound);
        if value.is_some_and(Value::is_null) || bound.as_ref().is_some_and(Value::is_null) {
            return;
        }
        let data_type = self.operand.data_type;
        let is_time = matches!(data_type, Type::Timestamp | Type::Timestamptz);
        let is_source_type = is_time || matches!(data_type, Type::Int2 | Type::Int4 | Type::Int8);
        let assigns_successor =
            self.new_values.iter().any(|new_value| is_successor(new_value, &self.bound, &evaluate));
        let operands =
            (is_source_type && (bound.is_some() || !is_computed(&self.bound))).then(|| {
                let (value, bound) =
                    (value.and_then(get_integer), bound.as_ref().and_then(get_integer));
                let value = value.map(|value| value.saturating_sub(assigns_successor.into()));
                TestOperands { is_time, value, bound }
            });
        let assigns_bound = self
            .new_values
            .iter()
            .any(|new_value| is_same_value(new_value, &self.bound, &evaluate));
        // Reading the clock registers it as a source, so only a write of the bound evaluates it.
        let evaluate_time_bound = || {
            (operands.is_none() && is_transaction_time(&self.bound))
                .then(|| executor.evaluate(&self.bound, inputs).ok())?
                .map(|time| time.into_owned())
                .filter(|time| !time.is_null())
        };
        let may_exceed_bound = || match (value, &bound.clone().or_else(evaluate_time_bound)) {
            (Some(value), Some(bound)) => {
                compare(Comparison::Greater, value, bound, data_type, executor.environment)
                    .is_ok_and(|result| result == Value::Bool(true))
            }
            _ => operands.is_none(),
        };
        let tested_row = TestedRow {
            row,
            column: ColumnMask::from_iter([self.column_id]),
            operands,
            may_exceed_new_value: is_exact
                && (assigns_bound || assigns_successor)
                && may_exceed_bound(),
            known_bound: bound
                .as_ref()
                .zip(value)
                .and_then(|(bound, value)| KnownBound::new(bound, value)),
        };
        report_in_time_zones(executor, tested_row, value);
    }
}

/// Reports `tested_row`, whose column has `value`.
pub(super) fn report_in_time_zones(
    executor: Executor,
    tested_row: TestedRow,
    value: Option<&Value>,
) {
    let host = executor.environment.host;
    host.record_tested_row(&tested_row);
    // A time without a zone may be in UTC, as above, or in the zone of the session.
    if let (Some(operands), Some(Value::Timestamp(local_time))) = (tested_row.operands, value) {
        for offset in host.get_time_zone().list_nearby_offsets(*local_time) {
            let convert = |time: Option<i64>| time.map(|time| time.saturating_sub(offset));
            let (value, bound) = (convert(operands.value), convert(operands.bound));
            let operands = Some(TestOperands { value, bound, ..operands });
            host.record_tested_row(&TestedRow { operands, ..tested_row });
        }
    }
}

/// A test of the rows that a look-up finds.
#[derive(Debug)]
pub(super) struct LookupTest {
    pub test: ColumnTest,
    pub table_id: Oid,
    /// It has no condition with an inequality.
    pub restriction: Rc<Restriction>,
    /// Whether the probe finds only the rows whose keys the statement lists.
    pub is_exact: bool,
    /// Whether it belongs to the search of an `UPDATE` instead, and counts only if that assigns the column.
    pub is_search: bool,
    /// See [`ScanPlan::lookup_condition`](super::table_access::ScanPlan::lookup_condition).
    pub lookup_condition: Option<Rc<Expr>>,
    pub probe: OnceCell<Option<Box<SqliteQuery>>>,
}

impl LookupTest {
    /// Applies the `assignments` of the statement's target. Returns whether the test still counts.
    pub fn apply_assignments(&mut self, assignments: &[Assignment]) -> bool {
        self.test.source != SourceId::TARGET
            || (self.test.add_new_values(assignments)
                && !(self.is_search && self.test.new_values.is_empty()))
    }

    pub fn report_rows(&self, executor: Executor, inputs: &Inputs) -> SqlResult<()> {
        let Self { test, table_id, is_exact, .. } = self;
        let host = executor.environment.host;
        if !host.has_later_rows(*table_id) {
            return Ok(());
        }
        let probe = self.probe.get_or_init(|| {
            let catalog = executor.environment.catalog;
            self.restriction.create_probe(test.source, Some(&test.operand), catalog)
        });
        let Some(probe) = probe else { return Ok(()) };
        let ranges =
            if *is_exact { vec![i64::MIN..=i64::MAX] } else { host.list_later_rowids(*table_id) };
        let max_row_count = if *is_exact { usize::MAX } else { MAX_PROBED_ROW_COUNT + 1 };
        for rowids in ranges {
            let rows = read_probe_rows(probe, executor, inputs.parameters, rowids, max_row_count)?;
            for (index, (rowid, value)) in rows.into_iter().flatten().enumerate() {
                let value = (index + 1 < max_row_count).then_some(&value);
                let row = RowId { table_id: *table_id, rowid };
                test.report_row(executor, inputs, row, value, *is_exact);
            }
        }
        Ok(())
    }
}

/// Returns the column from which `operand` is computed by casts and by immutable calls with constants.
fn find_column(operand: &Expr) -> Option<ColumnRef> {
    match &operand.kind {
        ExprKind::Column(column) => Some(*column),
        ExprKind::Cast { operand: inner, callee } => {
            let is_immutable =
                callee.as_ref().is_none_or(|callee| callee.volatility == Volatility::Immutable);
            find_column(inner)
                .filter(|_| is_immutable || matches!(inner.data_type, Type::Timestamp | Type::Text))
        }
        ExprKind::Call { arguments, .. } if is_repeatable(operand) && !operand.is_set_call() => {
            let mut variables = arguments.iter().filter(|argument| argument.is_row_dependent());
            find_column(variables.next().filter(|_| variables.next().is_none())?)
        }
        ExprKind::Coalesce(operands) => {
            let (first, others) = operands.split_first()?;
            let is_constant = |other: &Expr| is_repeatable(other) && !other.is_row_dependent();
            find_column(first).filter(|_| others.iter().all(is_constant))
        }
        _ => None,
    }
}

pub(super) fn skip_casts(expr: &Expr) -> &Expr {
    match &expr.kind {
        ExprKind::Cast { operand, .. } => skip_casts(operand),
        _ => expr,
    }
}

/// Returns whether `left` and `right` differ only in their casts and in the form of their constants.
fn is_same_value(left: &Expr, right: &Expr, evaluate: &impl Fn(&Expr) -> Option<Value>) -> bool {
    if let Some(left_value) = evaluate(left)
        && let Some(right_value) = evaluate(right)
        && (left_value == right_value
            || get_millionths(&left_value)
                .is_some_and(|number| get_millionths(&right_value) == Some(number)))
    {
        return true;
    }
    let (left, right) = (skip_casts(left), skip_casts(right));
    match (&left.kind, &right.kind) {
        (
            ExprKind::Call { callee, arguments },
            ExprKind::Call { callee: other_callee, arguments: other_arguments },
        ) => {
            callee == other_callee
                && arguments.len() == other_arguments.len()
                && (arguments.iter().zip(other_arguments))
                    .all(|(left, right)| is_same_value(left, right, evaluate))
        }
        _ => left == right,
    }
}

/// Returns whether `value` is the number `bound + 1`, as in `SET next_id = $1 + 1 WHERE next_id <= $1`.
fn is_successor(value: &Expr, bound: &Expr, evaluate: &impl Fn(&Expr) -> Option<Value>) -> bool {
    let get_number = |expr| evaluate(expr)?.as_int();
    if let ExprKind::Call { callee, arguments } = &value.kind
        && let ("+", [left, right]) = (callee.get_name(), &arguments[..])
    {
        return get_number(right) == Some(1) && is_same_value(left, bound, evaluate);
    }
    get_number(bound).is_some_and(|bound| {
        get_number(value).is_some_and(|value| value.checked_sub(1) == Some(bound))
    })
}

/// Returns the values, without their casts, that `value` may have if the column is below the bound.
/// `is_upper_bound` says that the test is true then.
fn list_new_values(value: &Expr, is_upper_bound: bool) -> Vec<&Expr> {
    let value = skip_casts(value);
    let values = match &value.kind {
        ExprKind::Call { callee, arguments } if callee.get_name() == internal::GREATEST.name => {
            Vec::from_iter(arguments)
        }
        ExprKind::Case { branches, .. } if is_upper_bound => {
            branches.iter().map(|(_, result)| result).collect()
        }
        ExprKind::Case { otherwise, .. } => vec![&**otherwise],
        _ => Vec::from_iter(is_upper_bound.then_some(value)),
    };
    values.into_iter().map(skip_casts).collect()
}

/// Returns whether `expr` is the time of the transaction, with at most casts, truncations and zone conversions.
fn is_transaction_time(expr: &Expr) -> bool {
    let ExprKind::Call { callee, arguments } = &skip_casts(expr).kind else { return false };
    let is_constant = |argument: &Expr| {
        is_repeatable(argument) && !argument.has_subquery() && !argument.is_row_dependent()
    };
    TRANSACTION_TIME_FUNCTION_NAMES.contains(&callee.get_name())
        && !expr.has_callee(&|callee| callee.get_user_function_id().is_some())
        && arguments.iter().all(|argument| is_constant(argument) || is_transaction_time(argument))
}

/// Returns whether `bound` changes the result of a call that is not immutable, as `now() - $1` does.
fn is_computed(bound: &Expr) -> bool {
    matches!(
        &skip_casts(bound).kind,
        ExprKind::Call { callee, arguments }
            if callee.get_name() != "currval" && !arguments.iter().all(is_repeatable)
    )
}

/// Returns `None` unless `value` is a number. One that is too large or not finite gives `i128::MAX`.
fn get_millionths(value: &Value) -> Option<i128> {
    let text = match value {
        Value::Int(integer) => return Some(i128::from(*integer) * 1_000_000),
        Value::Numeric(number) => number.to_string(),
        Value::Float4(number) => number.to_string(),
        Value::Float8(number) => number.to_string(),
        _ => return None,
    };
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    Some(format!("{whole}{fraction:0<6.6}").parse().unwrap_or(i128::MAX))
}

pub(super) fn get_integer(value: &Value) -> Option<i64> {
    match value {
        Value::Timestamp(time) | Value::Timestamptz(time) => Some(time.0),
        _ => value.as_int(),
    }
}
