//! A physical plan in executable form, and one execution of it.

use std::sync::Arc;

use celldb_quota::WorkingMemory;
use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_planner::plan::{NodeKind, PhysicalPlan, PlanNode, Scalar, ScalarKind, WriteAction};
use celldb_sql_types::{SqlResult, Value, Volatility};
use celldb_transaction::{Command, CommandKind};

use super::DataStatement;
use crate::RowSink;
use crate::compiler::Compiler;
use crate::environment::Environment;
use crate::execution::{Execution, SharedNodes, SharedState};
use crate::operator::{BoxedNode, BoxedOperator, Profile};
use crate::registers::{Register, RegisterFile, copy_registers};
use crate::write::{EventQueue, SharingTest, StatementRole};

/// A smaller plan is shared through a cache, which bounds its memory.
const MIN_CHARGED_PLAN_BYTES: usize = 1 << 20;

pub(crate) struct CompiledPlan {
    root: BoxedNode,
    shared: SharedNodes,
    result: ResultRow,
    command_kind: CommandKind,
    sharing_test: Option<SharingTest>,
    /// The [reads](Catalog::list_read_ids) of binding and planning, which binds inlined functions.
    read_ids: Vec<Oid>,
}

/// Gathers the result columns in consecutive registers.
struct ResultRow {
    first_register: Register,
    /// The source and the target of each column that repeats an earlier one.
    copies: Vec<(Register, Register)>,
    /// The other columns are exchanged with their targets, and afterwards back.
    swaps: Vec<(Register, Register)>,
}

/// An execution between two rows. It borrows nothing but its plan.
pub(crate) struct PlanRun<'p> {
    plan: &'p CompiledPlan,
    /// Absent after the last row or an error.
    root: Option<BoxedOperator<'p>>,
    shared: SharedState<'p>,
    registers: RegisterFile,
    command: Option<Command>,
    /// The catalog of the rows that `command` sees, if functions may share that command.
    catalog: Option<Arc<Catalog>>,
    _plan_memory: WorkingMemory,
}

impl CompiledPlan {
    pub fn new(
        plan: &PhysicalPlan,
        statement: &DataStatement,
        profile: Option<&mut Profile>,
    ) -> SqlResult<Self> {
        let (mut locks_rows, mut changes_settings) = (false, statement.may_run_functions);
        for root in plan.definitions.list_roots().chain([&plan.root]) {
            root.visit_nodes(&mut |node| {
                locks_rows |= may_lock_rows(node);
                node.kind.visit_scalars(&mut |scalar| {
                    changes_settings |= scalar.contains(&is_set_config)
                });
            });
        }
        let mut compiler = Compiler::new(&plan.definitions, &statement.catalog);
        compiler
            .schemas
            .extend(statement.schemas.iter().map(|schema| (schema.id, Arc::clone(schema))));
        compiler.table_locks = &statement.table_locks;
        compiler.has_fixed_environment = !changes_settings;
        compiler.profile = profile;
        if !changes_settings {
            compiler.hoisted_volatility = Some(Volatility::Stable);
        }
        let first_register = compiler.layout.allocate(plan.columns.len());
        let mut result = ResultRow { first_register, copies: Vec::new(), swaps: Vec::new() };
        for (index, slot) in plan.columns.iter().enumerate() {
            let moves = if plan.columns[..index].contains(slot) {
                &mut result.copies
            } else {
                &mut result.swaps
            };
            moves.push((slot.get_index(), first_register + index));
        }
        let command_kind = match statement.role {
            StatementRole::Constraint => CommandKind::Constraint,
            _ if locks_rows => CommandKind::Locking,
            _ if is_append(plan, statement) => CommandKind::Append,
            _ => CommandKind::Plain,
        };
        Ok(Self {
            root: compiler.compile_node(&plan.root)?,
            sharing_test: compiler.compile_sharing_test(&plan.root),
            shared: compiler.finish()?,
            result,
            command_kind,
            read_ids: statement.list_further_read_ids(),
        })
    }
}

fn may_lock_rows(node: &PlanNode) -> bool {
    match &node.kind {
        NodeKind::Modify(modification) => {
            !matches!(modification.target.action, WriteAction::Insert { on_conflict: None, .. })
        }
        kind => matches!(kind, NodeKind::LockRows { .. }),
    }
}

/// See [`CommandKind::Append`].
fn is_append(plan: &PhysicalPlan, statement: &DataStatement) -> bool {
    let (NodeKind::Modify(modification), [schema]) = (&plan.root.kind, &statement.schemas[..])
    else {
        return false;
    };
    let mut has_only_values = plan.definitions.list_roots().next().is_none();
    modification.input.visit_nodes(&mut |node| {
        has_only_values &= matches!(node.kind, NodeKind::Values { .. } | NodeKind::Project { .. });
    });
    has_only_values
        && !statement.may_run_functions
        && schema.list_unique_paths().next().is_none()
        && statement.catalog.get_table(schema.id).is_ok_and(|table| {
            table.foreign_keys.is_empty() && !table.indexes.iter().any(|index| index.is_exclusion())
        })
}

fn is_set_config(scalar: &Scalar) -> bool {
    matches!(&scalar.kind, ScalarKind::Call { callee, .. } if callee.get_name() == "set_config")
}

impl ResultRow {
    fn write_row(&self, registers: &mut [Value], sink: &mut dyn RowSink) -> SqlResult<()> {
        copy_registers(registers, self.copies.iter().copied())?;
        self.swaps.iter().for_each(|&(source, target)| registers.swap(source, target));
        sink.write_row(&registers[self.first_register..][..self.copies.len() + self.swaps.len()])?;
        self.swaps.iter().for_each(|&(source, target)| registers.swap(source, target));
        Ok(())
    }
}

impl<'p> PlanRun<'p> {
    /// Begins a command, unless `environment` has one to share.
    pub fn start(
        plan: &'p CompiledPlan,
        statement: &DataStatement,
        parameters: &[Value],
        environment: &Environment,
    ) -> SqlResult<Self> {
        let mut plan_memory = WorkingMemory::default();
        if statement.plan_bytes >= MIN_CHARGED_PLAN_BYTES {
            plan_memory.resize(statement.plan_bytes)?;
        }
        let (mut registers, shared) =
            (plan.shared.layout.create_file(parameters), plan.shared.create_state());
        let execution = &Execution { environment: *environment, shared: &shared };
        let command_kind = match &plan.sharing_test {
            Some(test) if test.allows_sharing(&mut registers.0, execution) => {
                CommandKind::SharedIncrement
            }
            _ => plan.command_kind,
        };
        let begin_command =
            || environment.store.begin_command(command_kind, &statement.table_locks, environment);
        let command = match environment.command {
            Some(command) => {
                environment.store.join_command(command, &statement.table_locks)?;
                Some(command.clone())
            }
            None if statement.may_run_functions => {
                Some(statement.role.share_command(environment, begin_command)?)
            }
            None if statement.table_locks.is_empty() => None,
            None => Some(begin_command()?),
        };
        environment.store.record_used_objects(&statement.used_ids);
        environment.host.record_read_ids(&plan.read_ids);
        statement.check_newest_privileges(environment)?;
        Ok(Self {
            plan,
            root: Some(plan.root.create_operator()),
            shared,
            registers,
            command,
            catalog: statement.may_run_functions.then(|| Arc::clone(environment.catalog)),
            _plan_memory: plan_memory,
        })
    }

    /// See [`SharedState::has_outdated_row`].
    pub fn has_outdated_row(&self) -> bool {
        self.shared.has_outdated_row.get()
    }

    pub fn count_read_rows(&self) -> u64 {
        self.shared.read_row_count.get()
    }

    /// Passes up to `row_limit` more rows to `sink`, and returns their number.
    pub fn fetch_rows(
        &mut self,
        row_limit: u64,
        environment: &Environment,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let Some(mut root) = self.root.take() else { return Ok(0) };
        let mut environment = Environment { command: self.command.as_ref(), ..*environment };
        // After DDL between two fetches, only a function that begins its own commands loads the result.
        let own_catalog = (self.catalog.as_ref())
            .filter(|catalog| catalog.get_hash() != environment.catalog.get_hash())
            .map(|catalog| Arc::clone(catalog).with_scope_of(environment.catalog));
        if let Some(catalog) = &own_catalog {
            environment.catalog = catalog;
            environment.catalog_version = environment.catalog_version.outdate_schema();
        }
        let (registers, execution) =
            (&mut self.registers.0[..], &Execution { environment, shared: &self.shared });
        for row_count in 0..row_limit {
            if !root.fetch_row(registers, execution)? {
                return Ok(row_count);
            }
            self.plan.result.write_row(registers, sink)?;
        }
        self.root = Some(root);
        Ok(row_limit)
    }

    /// Completes the modifications in `WITH`, last first as in PostgreSQL, and then runs the foreign
    /// keys and `AFTER` triggers.
    pub fn finish_writes(
        &mut self,
        role: StatementRole,
        events: &mut EventQueue,
        environment: &Environment,
    ) -> SqlResult<()> {
        let environment = Environment { command: self.command.as_ref(), ..*environment };
        let execution = &Execution { environment, shared: &self.shared };
        for (index, table) in self.plan.shared.common_tables.iter().enumerate().rev() {
            if table.as_ref().is_some_and(|table| table.is_modification) {
                execution.get_common_table(index)?.run_to_end(&mut self.registers.0, execution)?;
            }
        }
        self.swap_events(events);
        events.finish_execution(role, &environment)
    }

    /// Exchanges `events` with the queue to which the modifications append.
    pub fn swap_events(&self, events: &mut EventQueue) {
        std::mem::swap(&mut *self.shared.events.borrow_mut(), events);
    }
}
