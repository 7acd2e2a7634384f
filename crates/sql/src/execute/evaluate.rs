//! Evaluation of expressions over rows that are in memory, such as defaults, checks and
//! `RETURNING`, and the running of SQLite queries whose parameters come from those rows.

use std::borrow::Cow;

use celldb_sql_types::{BYTES_PER_STEP, SqlError, SqlResult, Value, check_value_size, count_steps};

use super::Executor;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::{Callee, collect_arguments, compare, is_distinct, is_null};
use crate::sqlite::Cursor;
use crate::tree::{ColumnRef, Comparison, Expr, ExprKind, Field, Query, Select, SourceId};

/// The values that an expression can refer to.
#[derive(Clone, Copy, Default)]
pub(super) struct Inputs<'a> {
    pub parameters: &'a [Value],
    pub target: &'a [Value],
    pub excluded: &'a [Value],
    /// The values of `joined_columns`, which belong to the statement's other sources.
    pub joined: &'a [Value],
    pub joined_columns: &'a [ColumnRef],
}

impl<'a> Inputs<'a> {
    fn find_column(&self, column: ColumnRef) -> Option<&'a Value> {
        if let Some(index) = self.joined_columns.iter().position(|candidate| *candidate == column) {
            return self.joined.get(index);
        }
        match (column.source, column.field) {
            (SourceId::TARGET, Field::Table { index, .. }) => self.target.get(index),
            (SourceId::EXCLUDED, Field::Table { index, .. }) => self.excluded.get(index),
            (_, Field::HasConflict) => Some(if self.excluded.is_empty() {
                &Value::Bool(false)
            } else {
                &Value::Bool(true)
            }),
            _ => None,
        }
    }
}

/// An expression that is computed for each row of a modification.
#[derive(Debug)]
pub(super) enum RowExpr {
    Direct(Expr),
    /// An expression with a subquery, which SQLite computes.
    Query(SqliteQuery),
}

impl RowExpr {
    /// `joined_columns` must include every column of another source that `expr` refers to.
    pub fn new(
        mut expr: Expr,
        joined_columns: &[ColumnRef],
        lowering: Lowering,
    ) -> SqlResult<Self> {
        if !expr.has_subquery() {
            expr.fold_null_calls();
            return Ok(Self::Direct(expr));
        }
        let is_input = |column: ColumnRef| {
            column.source < SourceId::FIRST_ALLOCATED || joined_columns.contains(&column)
        };
        let query = Query::from_select(Select { outputs: vec![expr], ..Select::default() });
        lowering.lower_with_inputs(&query, &is_input).map(Self::Query)
    }

    pub fn reads_tables(&self) -> bool {
        matches!(self, Self::Query(_))
    }
}

impl<'a> Executor<'a> {
    pub fn open_query(self, query: &SqliteQuery, inputs: &Inputs) -> SqlResult<Cursor<'a>> {
        let has_value =
            |index| inputs.parameters.get(index).is_some_and(|value: &Value| !value.is_null());
        let text = query.specialize_text(has_value);
        let mut cursor =
            Cursor::open(text.as_ref().unwrap_or(&query.text), self.connection, self.environment)?;
        for binding in &query.bindings {
            cursor.bind(&*self.evaluate(binding, inputs)?, binding.data_type)?;
        }
        Ok(cursor)
    }

    pub fn compute(self, expr: &RowExpr, inputs: &Inputs) -> SqlResult<Value> {
        match expr {
            RowExpr::Direct(expr) => self.evaluate(expr, inputs).map(into_owned),
            RowExpr::Query(query) => {
                let mut cursor = self.open_query(query, inputs)?;
                cursor.advance()?;
                cursor.read(0, query.column_types[0])
            }
        }
    }

    /// Evaluates an expression that has no subquery and no aggregate.
    pub fn evaluate<'v>(self, expr: &'v Expr, inputs: &Inputs<'v>) -> SqlResult<Cow<'v, Value>> {
        let borrow =
            |value: Option<&'v Value>| value.map(Cow::Borrowed).ok_or_else(create_misuse_error);
        match &expr.kind {
            ExprKind::Constant(value) => Ok(Cow::Borrowed(value)),
            ExprKind::Parameter(index) => borrow(inputs.parameters.get(*index)),
            ExprKind::Column(column) => borrow(inputs.find_column(*column)),
            ExprKind::Cast { operand, callee: None } => self.evaluate(operand, inputs),
            ExprKind::Cast { operand, callee: Some(callee) } => {
                self.call(callee, std::slice::from_ref(operand), inputs).map(Cow::Owned)
            }
            ExprKind::Call { callee, arguments } => {
                self.call(callee, arguments, inputs).map(Cow::Owned)
            }
            ExprKind::Case { operand, branches, otherwise } => self.evaluate(
                self.select_branch(operand.as_deref(), branches, inputs)?.unwrap_or(otherwise),
                inputs,
            ),
            ExprKind::Coalesce(operands) => {
                let mut values = operands.iter().map(|operand| self.evaluate(operand, inputs));
                values
                    .find(|value| !value.as_deref().is_ok_and(is_null))
                    .unwrap_or(Ok(Cow::Owned(Value::Null)))
            }
            _ => Ok(Cow::Owned(self.test(expr, inputs)?.map_or(Value::Null, Value::Bool))),
        }
    }

    fn call(self, callee: &Callee, arguments: &[Expr], inputs: &Inputs) -> SqlResult<Value> {
        let compute = |argument| self.evaluate(argument, inputs).map(into_owned);
        let result = match arguments {
            [only] => {
                callee.call(std::slice::from_ref(&*self.evaluate(only, inputs)?), self.environment)
            }
            [left, right] => callee.call(&[compute(left)?, compute(right)?], self.environment),
            _ => callee.call(&collect_arguments(arguments.iter().map(compute))?, self.environment),
        }?;
        let byte_count = match &result {
            Value::Text(text) | Value::Json(text) => text.len(),
            Value::Bytea(bytes) => bytes.len(),
            _ => 0,
        };
        check_value_size(byte_count)?;
        count_steps(byte_count / BYTES_PER_STEP)?;
        Ok(result)
    }

    /// Evaluates a boolean expression. `None` is null.
    pub fn test(self, expr: &Expr, inputs: &Inputs) -> SqlResult<Option<bool>> {
        let evaluate = |operand| self.evaluate(operand, inputs);
        let test = |operand| self.test(operand, inputs);
        match &expr.kind {
            ExprKind::Compare { operator, left, right } => {
                self.compare(*operator, &*evaluate(left)?, right, inputs)
            }
            ExprKind::CompareRows { operator, left, right } => {
                self.compare_rows(*operator, left, right, inputs)
            }
            ExprKind::IsDistinct { left, right } => {
                is_distinct(&*evaluate(left)?, &*evaluate(right)?, left.data_type, self.environment)
                    .map(Some)
            }
            ExprKind::And(operands) => find_decisive(false, operands.iter().map(test)),
            ExprKind::Or(operands) => find_decisive(true, operands.iter().map(test)),
            ExprKind::Not(operand) => Ok(test(operand)?.map(|value| !value)),
            ExprKind::IsNull(operand) => Ok(Some(is_null(&*evaluate(operand)?))),
            ExprKind::IsBoolean { operand, value } => Ok(Some(test(operand)? == Some(*value))),
            ExprKind::InList { operand, list } => {
                let operand = evaluate(operand)?;
                find_decisive(
                    true,
                    list.iter()
                        .map(|value| self.compare(Comparison::Equal, &operand, value, inputs)),
                )
            }
            ExprKind::InQuery { .. }
            | ExprKind::Exists(_)
            | ExprKind::Subquery(_)
            | ExprKind::Aggregate(_) => Err(create_misuse_error()),
            _ => Ok(to_boolean(&*evaluate(expr)?)),
        }
    }

    fn compare(
        self,
        operator: Comparison,
        left: &Value,
        right: &Expr,
        inputs: &Inputs,
    ) -> SqlResult<Option<bool>> {
        let result = compare(
            operator,
            left,
            &*self.evaluate(right, inputs)?,
            right.data_type,
            self.environment,
        )?;
        Ok(to_boolean(&result))
    }

    /// The first pair that is not equal decides.
    fn compare_rows(
        self,
        operator: Comparison,
        left: &[Expr],
        right: &[Expr],
        inputs: &Inputs,
    ) -> SqlResult<Option<bool>> {
        for (left, right) in left.iter().zip(right) {
            let (left_value, right_value) =
                (self.evaluate(left, inputs)?, self.evaluate(right, inputs)?);
            let apply = |operator| {
                compare(operator, &left_value, &right_value, left.data_type, self.environment)
            };
            if apply(Comparison::Equal)? != Value::Bool(true) {
                return Ok(to_boolean(&apply(operator)?));
            }
        }
        Ok(Some(operator.is_satisfied_by(std::cmp::Ordering::Equal)))
    }

    fn select_branch<'v>(
        self,
        operand: Option<&Expr>,
        branches: &'v [(Expr, Expr)],
        inputs: &Inputs,
    ) -> SqlResult<Option<&'v Expr>> {
        let operand = operand.map(|operand| self.evaluate(operand, inputs)).transpose()?;
        for (test, result) in branches {
            let is_selected = match &operand {
                Some(operand) => self.compare(Comparison::Equal, operand, test, inputs)?,
                None => self.test(test, inputs)?,
            };
            if is_selected == Some(true) {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }
}

fn into_owned(value: Cow<Value>) -> Value {
    match value {
        Cow::Borrowed(value) => value.copy(),
        Cow::Owned(value) => value,
    }
}

fn to_boolean(value: &Value) -> Option<bool> {
    if let Value::Bool(value) = *value { Some(value) } else { None }
}

/// Computes `OR` if `decisive_value` is true and `AND` otherwise, in three-valued logic.
fn find_decisive(
    decisive_value: bool,
    values: impl Iterator<Item = SqlResult<Option<bool>>>,
) -> SqlResult<Option<bool>> {
    let mut result = Some(!decisive_value);
    for value in values {
        match value? {
            Some(value) if value == decisive_value => return Ok(Some(value)),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result)
}

fn create_misuse_error() -> SqlError {
    SqlError::internal("an expression cannot be evaluated outside SQLite")
}
