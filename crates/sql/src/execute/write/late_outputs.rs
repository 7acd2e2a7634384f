//! Computes the volatile outputs of the source of an `INSERT` just before each row is inserted.
//!
//! The source may be buffered, whereas in PostgreSQL its calls alternate with defaults and triggers.

use celldb_sql_types::{SqlResult, Value, Volatility};

use crate::ResultColumn;
use crate::execute::Executor;
use crate::execute::evaluate::{Inputs, RowExpr};
use crate::lower::Lowering;
use crate::routine::{Callee, internal, subplan};
use crate::tree::{ColumnRef, Expr, ExprKind, Query, QueryBody};

/// SQLite's limit on the result columns of a query.
const MAX_COLUMN_COUNT: usize = 2000;

#[derive(Debug)]
pub(super) struct LateOutputs {
    /// With their indexes in the select list.
    outputs: Vec<(usize, RowExpr)>,
    /// The columns that `outputs` read. The query returns them after its original outputs.
    input_columns: Vec<ColumnRef>,
}

fn may_change_state(callee: &Callee) -> bool {
    callee.is_volatile_user_function() || callee.is_session_write()
}

fn may_observe_state(callee: &Callee) -> bool {
    (subplan::may_have_effects(callee)
        && !callee.is_random()
        && callee.get_name() != internal::LOCK_ROW.name)
        || callee.get_user_function_id().is_some()
        || callee.get_name() == "current_setting"
}

/// A function that is not volatile must not see the rows that the statement has written.
fn is_movable(output: &Expr) -> bool {
    output.get_volatility() != Volatility::Immutable
        && !output.has_subquery()
        && !output.contains(&|node| matches!(node.kind, ExprKind::Aggregate(_)))
        && !output
            .has_callee(&|callee| callee.get_user_function_id().is_some() && !callee.is_volatile())
}

impl LateOutputs {
    /// Moves the outputs out of `query`, if nothing that remains in it can observe their order.
    pub fn extract(query: &mut Query, lowering: Lowering) -> SqlResult<Option<Self>> {
        let is_applicable = query.as_select().is_some_and(|select| {
            !select.is_distinct
                && !select.from.is_empty()
                && select.grouping.is_none()
                && select.order_by.is_empty()
                && select.offset.is_none()
                && select.outputs.iter().any(|output| output.has_callee(&may_change_state))
        });
        let Some(mut rest) = is_applicable.then(|| query.clone()) else { return Ok(None) };
        let QueryBody::Select(select) = &mut rest.body else { return Ok(None) };
        let (mut outputs, mut inputs) = (Vec::new(), Vec::new());
        for (index, output) in select.outputs.iter_mut().enumerate() {
            if is_movable(output) {
                output.visit(&mut |node| {
                    if node.as_column().is_some() && !inputs.contains(node) {
                        inputs.push(node.clone());
                    }
                });
                let null = Expr::from_constant(Value::Null, output.data_type);
                outputs.push((index, std::mem::replace(output, null)));
            }
        }
        let input_columns = Vec::from_iter(inputs.iter().filter_map(Expr::as_column));
        rest.columns.extend(inputs.iter().map(|input| ResultColumn::new("", input)));
        select.outputs.extend(inputs);
        if rest.columns.len() > MAX_COLUMN_COUNT
            || rest.has_callee(&may_observe_state)
            || lowering.common_tables.iter().any(|table| table.query.has_callee(&may_observe_state))
        {
            return Ok(None);
        }
        *query = rest;
        let outputs = (outputs.into_iter())
            .map(|(index, output)| Ok((index, RowExpr::new(output, &input_columns, lowering)?)))
            .collect::<SqlResult<_>>()?;
        Ok(Some(Self { outputs, input_columns }))
    }

    /// Returns the row of the original query for `row` of the remaining one.
    pub fn complete_row(
        &self,
        executor: Executor,
        row: &[Value],
        inputs: &Inputs,
    ) -> SqlResult<Vec<Value>> {
        let (values, joined) = row.split_at(row.len() - self.input_columns.len());
        let inputs = &Inputs { joined, joined_columns: &self.input_columns, ..*inputs };
        let mut values = values.to_vec();
        for (index, output) in &self.outputs {
            values[*index] = executor.compute(output, inputs)?;
        }
        Ok(values)
    }
}
