//! `INSERT`, `UPDATE`, `DELETE` and `MERGE`, with their constraints and triggers.
//!
//! A modification is an operator that handles one input row at a time, in PostgreSQL's order:
//!
//! 1. It locks the existing row, and computes the new values from its newest version.
//! 2. It fires the `BEFORE` triggers, computes the generated columns and checks the constraints.
//! 3. It writes the row, which only later commands see, and computes `RETURNING`.
//!
//! Foreign keys and `AFTER` triggers wait in the statement's [`EventQueue`], and deferred ones then in
//! the transaction's [`ConstraintState`].

mod deferral;
mod event_log;
mod event_queue;
pub(crate) mod exclusion;
mod foreign_key;
mod increment;
mod insert;
mod key_prefetch;
mod merge;
mod partition;
mod replica_identity;
mod row_rules;
mod row_search;
mod table_writer;
mod target;
mod transition;
mod trigger;
mod update;
mod violation;

use std::sync::Arc;

use celldb_sql_planner::plan::{Modification, WriteAction};
use celldb_sql_types::{SqlResult, Value, count_steps};
use celldb_transaction::LockedRow;

pub(crate) use self::deferral::{ConstraintState, fire_deferred_events, set_constraints};
pub(crate) use self::event_queue::{EventQueue, StatementRole};
pub(crate) use self::foreign_key::KeyStatementCache;
pub(crate) use self::increment::SharingTest;
use self::key_prefetch::{KeyPredictor, PrefetchingInput};
use self::target::{TargetCompiler, TargetProgram};
pub(crate) use self::transition::TransitionRows;
use self::trigger::TriggerSet;
pub(crate) use self::trigger::fire_truncate_triggers;
pub(crate) use self::violation::complete_violation;

use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::operator::{BoxedNode, BoxedOperator, Node, Operator};

/// The cost of handling one row, in the steps of [`count_steps`].
const STEPS_PER_ROW: usize = 16;

/// What a modification does with each row of its input.
trait RowAction: Send + Sync {
    /// Precedes the statement triggers and the first input row.
    fn prepare_run(&self, _registers: &mut [Value], _execution: &Execution) -> SqlResult<()> {
        Ok(())
    }

    /// Returns the row that `RETURNING` reads, or `None` if nothing was written.
    fn write_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult;
}

type WriteResult = SqlResult<Option<LockedRow>>;

struct ModifyNode {
    input: BoxedNode,
    key_predictor: Option<KeyPredictor>,
    constant_checks: Program,
    action: Box<dyn RowAction>,
    /// Those with statement triggers, in the order in which the `BEFORE` ones fire.
    trigger_sets: Vec<Arc<TriggerSet>>,
    returning: TargetProgram,
}

struct Modify<'p> {
    node: &'p ModifyNode,
    input: BoxedOperator<'p>,
    has_started: bool,
}

impl Compiler<'_> {
    pub fn compile_modification(&mut self, modification: &Modification) -> SqlResult<BoxedNode> {
        let Modification { input, target } = modification;
        let input = self.compile_node(input)?;
        let mut compiler = TargetCompiler::new(self, target)?;
        let action = match compiler.table.is_partitioned() {
            true => compiler.compile_partitioned_action()?,
            false => compiler.compile_action()?,
        };
        let returning = compiler.compile_projection(&target.returning);
        Ok(Box::new(ModifyNode {
            input,
            key_predictor: compiler.compile_key_predictor(&modification.input),
            constant_checks: compiler.compile_constant_checks(&modification.input),
            action,
            trigger_sets: compiler.into_trigger_sets(),
            returning,
        }))
    }
}

impl TargetCompiler<'_, '_> {
    fn compile_action(&mut self) -> SqlResult<Box<dyn RowAction>> {
        Ok(match &self.target.action {
            WriteAction::Insert { values, copy_filter, on_conflict } => {
                Box::new(self.compile_insert(values, copy_filter.as_ref(), on_conflict.as_ref())?)
            }
            WriteAction::Update { search, set, increment: Some(increment) } => {
                self.compile_increment(search, set, increment)?
            }
            WriteAction::Update { search, set, increment: None } => {
                Box::new(self.compile_searched_change(search, Some(set))?)
            }
            WriteAction::Delete { search } => Box::new(self.compile_searched_change(search, None)?),
            WriteAction::Merge { search, clauses } => {
                Box::new(self.compile_merge(search, clauses)?)
            }
        })
    }
}

impl Node for ModifyNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let mut input = self.input.create_operator();
        if let Some(predictor) = &self.key_predictor {
            input = Box::new(PrefetchingInput::new(predictor, input));
        }
        Box::new(Modify { node: self, input, has_started: false })
    }
}

impl Operator for Modify<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let ModifyNode { action, trigger_sets, returning, .. } = self.node;
        if !std::mem::replace(&mut self.has_started, true) {
            self.node.constant_checks.run(registers, execution)?;
            action.prepare_run(registers, execution)?;

            for triggers in trigger_sets {
                triggers.fire_before_statement(&execution.shared.events, &execution.environment)?;
            }
        }
        while self.input.fetch_row(registers, execution)? {
            count_steps(STEPS_PER_ROW)?;
            if let Some(row) = action.write_row(registers, execution)? {
                returning.test_stored_row(&row, registers, execution)?;
                return Ok(true);
            }
        }
        for triggers in trigger_sets.iter().rev() {
            triggers.queue_statement_events(&execution.shared.events, &execution.environment)?;
        }
        Ok(false)
    }

    /// A modification runs once in each execution.
    fn reset(&mut self) {}
}
