//! Modifications.

use std::ops::Range;
use std::sync::Arc;

use celldb_sql_catalog::Oid;
use celldb_sql_planner::plan::{Modification, WriteAction};
use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};
use celldb_transaction::{Row, TableSchema, WriteOutcome};

use crate::compiler::Compiler;
use crate::environment::Environment;
use crate::execution::Execution;
use crate::expression::{Evaluation, Program};
use crate::operator::{BoxedNode, BoxedOperator, Node, Operator};
use crate::registers::Register;

/// The work that a statement's writes leave for its end.
#[derive(Default)]
pub(crate) struct StatementEvents {}

impl StatementEvents {
    /// Runs after all modifications of the statement. None that can be compiled has an event.
    pub fn process_events(&self, _: &Environment) -> SqlResult<()> {
        Ok(())
    }
}

/// No modification that can be compiled defers an event.
pub(crate) fn process_deferred_events(_: &Environment) -> SqlResult<()> {
    Ok(())
}

/// `constraint_ids` is `None` for `ALL`.
pub(crate) fn set_constraints(
    _constraint_ids: Option<&[Oid]>,
    _is_deferred: bool,
    _: &Environment,
) -> SqlResult<()> {
    Err(SqlError::unsupported("SET CONSTRAINTS"))
}

struct InsertNode {
    input: BoxedNode,
    table: Arc<TableSchema>,
    row: Range<Register>,
    values: Program,
    checks: Vec<Evaluation>,
    returning: Program,
}

struct Insert<'p> {
    node: &'p InsertNode,
    input: BoxedOperator<'p>,
}

impl Compiler<'_> {
    pub fn compile_modification(&mut self, plan: &Modification) -> SqlResult<BoxedNode> {
        let Modification { input, target } = plan;
        let WriteAction::Insert { values, copy_filter: None, on_conflict: None } = &target.action
        else {
            return Err(SqlError::unsupported("a modification other than a plain INSERT"));
        };
        if !self.catalog.get_table(target.table_id)?.foreign_keys.is_empty()
            || self.catalog.get_triggers().any(|trigger| trigger.table_id == target.table_id)
        {
            return Err(SqlError::unsupported("writing a table with a foreign key or a trigger"));
        }
        let mut builder = self.create_builder();
        for assignment in values.iter().chain(&target.rules.generated_columns) {
            builder.add_assignment(
                &assignment.value,
                target.row.get_slot(assignment.column_index).get_index(),
            );
        }
        for (_, check) in &target.rules.domain_checks {
            builder.add_value(check);
        }
        Ok(Box::new(InsertNode {
            values: builder.finish(),
            input: self.compile_node(input)?,
            table: self.get_table_schema(target.table_id)?,
            row: target.row.get_range(),
            checks: target.rules.checks.iter().map(|check| self.compile_value(check)).collect(),
            returning: self.compile_projection(&target.returning),
        }))
    }
}

impl Node for InsertNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(Insert { node: self, input: self.input.create_operator() })
    }
}

impl Operator for Insert<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        if !self.input.fetch_row(registers, execution)? {
            return Ok(false);
        }
        let (node, table) = (self.node, execution.catalog.get_table(self.node.table.id)?);
        node.values.run(registers, execution)?;
        let row: Row = registers[node.row.clone()].into();
        for (column, value) in table.columns.iter().zip(&*row) {
            if column.is_not_null && value.is_null() {
                return Err(sql_error!(
                    NOT_NULL_VIOLATION,
                    "null value in column \"{}\"",
                    column.name
                ));
            }
        }
        for (condition, check) in node.checks.iter().zip(&table.checks) {
            if matches!(condition.evaluate(registers, execution)?, Value::Bool(false)) {
                return Err(sql_error!(CHECK_VIOLATION, "new row violates a check constraint")
                    .with_constraint(&check.name));
            }
        }
        match execution.store.insert_row(
            execution.get_command()?,
            &node.table,
            &row,
            &execution.environment,
        )? {
            WriteOutcome::Written(_) => node.returning.test(registers, execution),
            WriteOutcome::Duplicate(_) => {
                Err(sql_error!(UNIQUE_VIOLATION, "duplicate key value in table \"{}\"", table.name))
            }
        }
    }

    fn reset(&mut self) {
        self.input.reset();
    }
}
