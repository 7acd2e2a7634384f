//! Updates that add to columns without reading them. `docs/transactions.md` defines which qualify.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_catalog::Catalog;
use celldb_sql_planner::plan::{
    self, NodeKind, PlanNode, RowSearch, Scalar, SetClause, WriteAction,
};
use celldb_sql_types::{Context, SqlResult, Value};
use celldb_transaction::{ColumnSet, Increment, LockedRow, Row};

use super::row_rules::RowRules;
use super::row_search::SearchedChange;
use super::target::TargetCompiler;
use super::update::{Assignments, take_register};
use super::{RowAction, WriteResult};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::{DetachedHost, Program};
use crate::registers::{Register, RegisterFile, RegisterLayout, to_registers};

/// Decides, before the command begins, whether no constraint can fail for any version of the row.
pub(crate) struct SharingTest {
    program: Program,
    has_overwrite: bool,
}

struct IncrementUpdate {
    operands: Program,
    has_overwrite: bool,
    formula: Arc<Formula>,
    /// Runs instead if the isolation level permits no increment.
    ordinary_update: SearchedChange,
}

/// The part of an increment that can run after its statement, on registers of its own.
struct Formula {
    catalog: Arc<Catalog>,
    layout: RegisterLayout,
    /// They are slots, so they have the same numbers as in the statement.
    operand_registers: Box<[Register]>,
    assignments: Assignments,
    rules: RowRules,
    key_columns: ColumnSet,
    used_columns: ColumnSet,
}

struct BoundIncrement {
    formula: Arc<Formula>,
    /// Each call copies them, because it may yield, and other transactions reach it through the history.
    registers: RegisterFile,
}

impl TargetCompiler<'_, '_> {
    pub fn compile_increment(
        &mut self,
        search: &RowSearch,
        set: &SetClause,
        increment: &plan::Increment,
    ) -> SqlResult<Box<dyn RowAction>> {
        let whole_set = SetClause {
            row_values: increment.operands.clone(),
            assignments: set.assignments.clone(),
        };
        let ordinary_update = self.compile_searched_change(search, Some(&whole_set))?;
        let formula = self.compile_formula(set, increment)?;
        if !formula.rules.is_self_contained {
            self.compiler.has_ordinary_increment = true;
            return Ok(Box::new(ordinary_update));
        }
        Ok(Box::new(IncrementUpdate {
            operands: self.compiler.compile_projection(&increment.operands),
            has_overwrite: increment.has_overwrite,
            formula: Arc::new(formula),
            ordinary_update,
        }))
    }

    fn compile_formula(&self, set: &SetClause, increment: &plan::Increment) -> SqlResult<Formula> {
        let catalog = self.compiler.catalog;
        let mut compiler = Compiler::new(self.compiler.definitions, catalog);
        let mut target_compiler = TargetCompiler::new(&mut compiler, self.target)?;
        let written_columns =
            set.assignments.iter().map(|assignment| assignment.column_index).collect();
        let assignments = target_compiler.compile_assignments(set);
        let rules = target_compiler.compile_rules(&written_columns);
        Ok(Formula {
            catalog: Arc::clone(catalog),
            operand_registers: to_registers(increment.operands.iter().map(|(slot, _)| slot)),
            assignments,
            used_columns: rules.list_used_columns().collect(),
            rules,
            key_columns: increment.key_column_indexes.iter().copied().collect(),
            layout: compiler.layout,
        })
    }
}

impl Compiler<'_> {
    /// Returns `None` unless `root` is an increment whose lock may be shared. It must have been compiled.
    pub fn compile_sharing_test(&mut self, root: &PlanNode) -> Option<SharingTest> {
        if self.has_ordinary_increment {
            return None;
        }
        let NodeKind::Modify(modification) = &root.kind else { return None };
        let WriteAction::Update { increment: Some(increment), .. } = &modification.target.action
        else {
            return None;
        };
        let plan::Increment { operands, sharing_conditions, has_overwrite, .. } = increment;
        let mut builder = self.create_builder();
        for (slot, operand) in operands {
            let is_operand = |node: &Scalar| node.as_slot() == Some(*slot);
            if sharing_conditions.iter().any(|condition| condition.contains(&is_operand)) {
                // It must be computed only once, and only if the row exists.
                if operand.is_volatile() {
                    return None;
                }
                builder.add_assignment(operand, slot.get_index());
            }
        }
        sharing_conditions.iter().for_each(|condition| builder.add_condition(condition));
        Some(SharingTest { program: builder.finish(), has_overwrite: *has_overwrite })
    }
}

/// Returns whether the isolation level lets the update be an increment.
fn is_permitted(has_overwrite: bool, execution: &Execution) -> bool {
    !(has_overwrite && execution.store.records_reads())
}

impl SharingTest {
    /// The error of an operand is ignored here. The update computes it again if the row exists.
    pub fn allows_sharing(&self, registers: &mut [Value], execution: &Execution) -> bool {
        is_permitted(self.has_overwrite, execution)
            && self.program.test(registers, execution).unwrap_or(false)
    }
}

impl RowAction for IncrementUpdate {
    fn write_row(&self, registers: &mut [Value], execution: &Execution) -> WriteResult {
        let Self { formula, ordinary_update, .. } = self;
        if !is_permitted(self.has_overwrite, execution) {
            return ordinary_update.write_row(registers, execution);
        }
        let Some(row_id) = registers[ordinary_update.row_id].as_int() else { return Ok(None) };
        self.operands.run(registers, execution)?;
        let mut file = formula.layout.create_file(&[]);
        for &register in &formula.operand_registers {
            file.0[register] = take_register(registers, register);
        }
        let increment = Rc::new(BoundIncrement { formula: Arc::clone(formula), registers: file });
        let (command, table) = (execution.get_command()?, &ordinary_update.change.writer.schema);
        let has_key = execution.store.increment_row(
            command,
            table,
            row_id,
            increment,
            &execution.environment,
        )?;
        // `RETURNING` reads only the output of the scan.
        Ok(has_key.then(|| LockedRow { row_id, values: Row::default() }))
    }
}

impl Increment for BoundIncrement {
    fn get_key_columns(&self) -> ColumnSet {
        self.formula.key_columns.clone()
    }

    fn get_used_columns(&self) -> ColumnSet {
        self.formula.used_columns.clone()
    }

    fn apply_to_row(&self, row: &mut [Value], context: &dyn Context) -> SqlResult<()> {
        let Formula { catalog, assignments, rules, .. } = &*self.formula;
        let mut file = RegisterFile(self.registers.0.iter().map(Value::copy).collect());
        let (registers, host) = (&mut file.0, &DetachedHost { catalog, context });
        assignments.overwrite_row(row, registers, host)?;
        rules.check_domains(row, |_| true, registers, host)?;
        rules.complete_row(row, registers, host)
    }
}
