//! What all operators and programs of one execution share.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_planner::plan::Callee;
use celldb_sql_types::{Context, SqlError, SqlResult, Value};
use celldb_transaction::{LockOutcome, RowId, RowLockRequest, TableSchema};

use crate::compiler::Compiler;
use crate::environment::Environment;
use crate::expression::ProgramHost;
use crate::operator::filter_arguments::ArgumentCopies;
use crate::operator::{
    CommonTableNode, CommonTableRows, NarrowingFilters, SubplanCall, SubplanNode, WorkTables,
};
use crate::registers::{RegisterLayout, RegisterMemory};
use crate::rows::WorkSpace;
use crate::write::EventQueue;

/// The parts of a compiled plan to which its nodes and programs refer by index.
pub(crate) struct SharedNodes {
    pub layout: RegisterLayout,
    subplans: Box<[Option<SubplanNode>]>,
    pub common_tables: Box<[Option<CommonTableNode>]>,
}

#[derive(Default)]
pub(crate) struct SharedState<'p> {
    subplans: Vec<Option<Box<dyn SubplanCall + 'p>>>,
    common_tables: Vec<Option<Box<dyn CommonTableRows + 'p>>>,
    work_tables: WorkTables,
    pub narrowing_filters: NarrowingFilters,
    pub argument_copies: ArgumentCopies,
    pub register_memory: RegisterMemory,
    pub events: RefCell<EventQueue>,
    /// The rows that all scans have read, before their filters.
    pub read_row_count: Cell<u64>,
    /// Another transaction has changed or deleted a row between its scan and its lock.
    pub has_outdated_row: Cell<bool>,
}

pub(crate) struct Execution<'e> {
    pub environment: Environment<'e>,
    pub shared: &'e SharedState<'e>,
}

impl Compiler<'_> {
    pub fn finish(mut self) -> SqlResult<SharedNodes> {
        let definitions = self.definitions;
        Ok(SharedNodes {
            subplans: (definitions.subplans.iter())
                .map(|plan| plan.as_ref().map(|plan| self.compile_subplan(plan)).transpose())
                .collect::<SqlResult<_>>()?,
            common_tables: (definitions.common_tables.iter())
                .map(|table| {
                    table.as_ref().map(|table| self.compile_common_table(table)).transpose()
                })
                .collect::<SqlResult<_>>()?,
            layout: self.layout,
        })
    }
}

impl SharedNodes {
    #[inline]
    pub fn create_state(&self) -> SharedState<'_> {
        let mut state = SharedState::default();
        for node in &self.subplans {
            state.subplans.push(node.as_ref().map(SubplanNode::create_state));
        }
        for node in &self.common_tables {
            state.common_tables.push(node.as_ref().map(CommonTableNode::create_state));
        }
        state
    }
}

impl<'e> Deref for Execution<'e> {
    type Target = Environment<'e>;

    fn deref(&self) -> &Environment<'e> {
        &self.environment
    }
}

impl Execution<'_> {
    pub fn get_space(&self) -> &Rc<WorkSpace> {
        &self.state.space
    }

    /// Locks a row that a scan of this execution has returned.
    pub fn lock_row(
        &self,
        table: &Arc<TableSchema>,
        row_id: RowId,
        request: RowLockRequest,
    ) -> SqlResult<LockOutcome> {
        let outcome =
            self.store.lock_row(self.get_command()?, table, row_id, request, &self.environment)?;
        if matches!(outcome, LockOutcome::Changed(_) | LockOutcome::Skipped) {
            self.shared.has_outdated_row.set(true);
        }
        Ok(outcome)
    }

    pub fn get_work_tables(&self) -> &WorkTables {
        &self.shared.work_tables
    }

    pub fn get_common_table(&self, index: usize) -> SqlResult<&dyn CommonTableRows> {
        let table = self.shared.common_tables[index].as_deref();
        table.ok_or_else(|| SqlError::internal(format!("the plan has no common table {index}")))
    }
}

impl ProgramHost for Execution<'_> {
    fn get_context(&self) -> &dyn Context {
        &self.environment
    }

    #[inline]
    fn call_routine(&self, callee: &Callee, arguments: &[Value]) -> SqlResult<Value> {
        callee.call(arguments, &self.environment)
    }

    fn record_large_value(&self, byte_count: usize, registers: &[Value]) -> SqlResult<()> {
        self.shared.register_memory.record_large_value(byte_count, registers)
    }

    fn call_subplan(&self, index: usize, registers: &mut [Value]) -> SqlResult<Value> {
        match &self.shared.subplans[index] {
            Some(subplan) => subplan.call(registers, self),
            None => Err(SqlError::internal(format!("the plan has no subplan {index}"))),
        }
    }
}

pub(crate) fn borrow_state<T>(state: &RefCell<T>) -> SqlResult<RefMut<'_, T>> {
    state
        .try_borrow_mut()
        .map_err(|_| SqlError::internal("a subplan or a common table depends on itself"))
}
