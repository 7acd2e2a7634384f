//! Divides a grouped query into the part before the grouping and the part after it.

use std::ops::Range;
use std::rc::Rc;

use celldb_sql_types::{Collation, Type, Value, count_steps};

use super::Fold;
use crate::routine::{Callee, internal};
use crate::sqlite::MAX_FUNCTION_COLUMN_COUNT;
use crate::tree::{
    Aggregate, AggregateFunction, Expr, ExprKind, Field, FromItem, Grouping, Select, SourceId,
};

/// The only source of the query that reads the groups.
const GROUPS: SourceId = SourceId(0);
/// The aggregates of this crate whose state does not grow with the number of rows.
const FIXED_SIZE_AGGREGATES: [&str; 7] =
    ["sum", "avg", "min", "max", "bool_and", "bool_or", "every"];

pub(super) struct Split {
    /// Passes the ungrouped rows, with the keys first, to the [`GroupTable`](super::GroupTable).
    pub input: Select,
    pub input_types: Vec<Type>,
    pub key_count: usize,
    /// Starts with one column for each key.
    pub columns: Vec<GroupColumn>,
}

/// A value that is computed for each group, from the columns of [`Split::input`].
#[derive(Debug)]
pub(super) struct GroupColumn {
    pub fold: Fold,
    pub arguments: Range<usize>,
    pub filter: Option<usize>,
}

/// Returns the grouping, and the query that computes the result from its groups in the stored table
/// `table_index`. Returns `None` if SQLite must do the grouping, or does it as well.
pub(super) fn split_select(select: &Select, table_index: usize) -> Option<(Split, Select)> {
    let Grouping { keys, having } = select.grouping.as_ref()?;
    if keys.is_empty() && !repeats_argument(select)
        || may_skip_groups(select, keys, having.as_ref())
    {
        return None;
    }
    let mut splitter = Splitter::default();
    for key in keys {
        is_comparable(key.data_type).then_some(())?;
        splitter.inputs.push(key.clone());
        splitter.add_column(key, Fold::First, std::slice::from_ref(key), None);
    }
    let mut output = Select {
        is_distinct: select.is_distinct,
        outputs: select.outputs.clone(),
        filter: having.clone(),
        order_by: select.order_by.clone(),
        limit: select.limit.clone(),
        offset: select.offset.clone(),
        is_barrier: select.is_barrier,
        ..Select::default()
    };
    output.get_projection_mut().try_for_each(|expr| splitter.replace_grouped_values(expr))?;
    let mut others = output.filter.iter_mut().chain(&mut output.limit).chain(&mut output.offset);
    others.try_for_each(|expr| splitter.replace_grouped_values(expr))?;

    let Splitter { inputs, columns, values } = splitter;
    let types = values.iter().map(|value| value.data_type).collect();
    let callee = Callee::from_builtin(&internal::STORED_ROWS, Vec::new(), types);
    let callee = Rc::new(callee.with_options(vec![table_index as i64]));
    output.from = vec![FromItem::Computed { id: GROUPS, callee }];
    let (from, filter) = (select.from.clone(), select.filter.clone());
    let input_types: Vec<_> = inputs.iter().map(|input| input.data_type).collect();
    let function = AggregateFunction::Native { name: "add_to_group", is_distinct: false };
    let call = Aggregate { function, arguments: inputs, filter: None, window: None };
    let outputs = vec![Expr::new(ExprKind::Aggregate(Box::new(call)), Type::Void)];
    let input =
        Select { outputs, from, filter, grouping: Some(Grouping::default()), ..Select::default() };
    (columns.len().max(input_types.len() / 2) <= MAX_FUNCTION_COLUMN_COUNT)
        .then_some((Split { input, input_types, key_count: keys.len(), columns }, output))
}

/// Returns whether three or more aggregates, such as `sum`, `avg` and `max`, have one argument.
/// SQLite would compute and decode it for each, but may find `min` and `max` alone in an index.
fn repeats_argument(select: &Select) -> bool {
    let mut calls = Vec::new();
    for output in &select.outputs {
        output.visit(&mut |node| {
            if let ExprKind::Aggregate(call) = &node.kind {
                calls.push(call);
            }
        });
    }
    calls.truncate(MAX_FUNCTION_COLUMN_COUNT);
    calls.iter().any(|call| {
// An error recurs in the next count.
count_steps(calls.len()).ok();
        matches!(&call.function, AggregateFunction::Custom(callee) if matches!(callee.get_name(), "sum" | "avg"))
            && calls.iter().filter(|other| other.arguments == call.arguments).count() >= 3
    })
}

/// Returns whether SQLite may avoid reading some groups: it moves a `HAVING` condition on the keys
/// to `WHERE`, and it stops at the limit if an index has the order of the keys.
fn may_skip_groups(select: &Select, keys: &[Expr], having: Option<&Expr>) -> bool {
    let has_aggregate = |expr: &Expr| expr.contains(&Expr::is_aggregate);
    let may_stop_early = select.limit.is_some()
        && keys.iter().all(|key| key.skip_relabeling().as_column().is_some())
        && !select.order_by.first().is_some_and(|key| has_aggregate(&key.expr));
    may_stop_early || !having.into_iter().flat_map(Expr::get_conjuncts).all(has_aggregate)
}

/// Only SQLite's collation knows the types of the fields of a record.
fn is_comparable(data_type: Type) -> bool {
    data_type.get_collation() != Collation::Composite
}

#[derive(Default)]
struct Splitter {
    inputs: Vec<Expr>,
    columns: Vec<GroupColumn>,
    /// The expression that each of `columns` computes.
    values: Vec<Expr>,
}

impl Splitter {
    /// Makes `expr` read its keys, columns and aggregates from [`GROUPS`].
    fn replace_grouped_values(&mut self, expr: &mut Expr) -> Option<()> {
        if self.columns.len() > MAX_FUNCTION_COLUMN_COUNT || expr.get_query().is_some() {
            return None;
        }
        count_steps(self.values.len() + self.inputs.len()).ok();
        let index = match (self.values.iter().position(|value| value == expr), &expr.kind) {
            // A constant key may also be an operand of `LIMIT`, which cannot read a column.
            (Some(_), _) if !expr.is_row_dependent() => return Some(()),
            (Some(index), _) => index,
            // The binder has checked that the keys determine the column.
            (None, ExprKind::Column(_)) => {
                self.add_column(expr, Fold::First, std::slice::from_ref(expr), None)
            }
            (None, ExprKind::Aggregate(call)) if call.window.is_none() => {
                let fold = select_fold(call, expr.data_type)?;
                self.add_column(expr, fold, &call.arguments, call.filter.as_ref())
            }
            (None, _) => {
                let mut operands = expr.get_operands_mut().into_iter();
                return operands.try_for_each(|operand| self.replace_grouped_values(operand));
            }
        };
        *expr = Expr::from_column(GROUPS, Field::Output(index), expr.data_type, true);
        Some(())
    }

    /// Adds the column that computes `value`, and returns its index.
    fn add_column(
        &mut self,
        value: &Expr,
        fold: Fold,
        arguments: &[Expr],
        filter: Option<&Expr>,
    ) -> usize {
        let arguments = self
            .add_inputs(arguments.iter().map(|argument| evaluate_if(filter, argument)).collect());
        let filter = filter.map(|filter| self.add_inputs(vec![filter.clone()]).start);
        self.columns.push(GroupColumn { fold, arguments, filter });
        self.values.push(value.clone());
        self.columns.len() - 1
    }

    /// Returns the positions of `inputs`, which it adds unless they are there already.
    fn add_inputs(&mut self, inputs: Vec<Expr>) -> Range<usize> {
        let (count, end) = (inputs.len(), self.inputs.len());
        let start =
            (0..end).find(|&start| self.inputs[start..].starts_with(&inputs)).unwrap_or(end);
        if start == end {
            self.inputs.extend(inputs);
        }
        start..start + count
    }
}

/// An argument may fail for the rows that `filter` rejects.
fn evaluate_if(filter: Option<&Expr>, argument: &Expr) -> Expr {
    let Some(filter) = filter else { return argument.clone() };
    let branches = vec![(filter.clone(), argument.clone())];
    let otherwise = Box::new(Expr::from_constant(Value::Null, argument.data_type));
    Expr::new(ExprKind::Case { operand: None, branches, otherwise }, argument.data_type)
}

fn select_fold(call: &Aggregate, result_type: Type) -> Option<Fold> {
    match &call.function {
        AggregateFunction::Native { name: "count", is_distinct: false } => Some(Fold::Count),
        AggregateFunction::Native { name: "min", .. } if is_comparable(result_type) => {
            Some(Fold::Min)
        }
        AggregateFunction::Native { name: "max", .. } if is_comparable(result_type) => {
            Some(Fold::Max)
        }
        // With `DISTINCT` or `ORDER BY`, a call has options and keeps its rows.
        AggregateFunction::Custom(callee)
            if callee.options.is_empty() && FIXED_SIZE_AGGREGATES.contains(&callee.get_name())
                || callee.get_name() == internal::FIRST.name =>
        {
            Some(Fold::Aggregate(Rc::clone(callee)))
        }
        _ => None,
    }
}
