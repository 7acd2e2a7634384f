//! Runs a statement until it has seen the newest version of all that it locks, and records it.

use std::rc::Rc;

use celldb_sql::{CommandTag, Plan, RowSink};
use celldb_sql_types::{SqlResult, Timestamp, Value};

use super::attempts::Attempts;
use super::history::{Outcome, RecordedStatement, SavepointCommand, Step};
use super::host::read_clock;
use super::inputs::Inputs;
use super::lock_set::LockingMode;
use super::run::{FinishedRun, Run, RunKind};
use super::workspace::StatementTrace;
use super::{Isolation, Transaction, TransactionContext, check_writable, is_transient};
use crate::preemption::run_preemptible;

/// The assumed size of a row image, for the decision whether to capture a statement's rows.
const ROW_CHANGE_SIZE: usize = 200;

impl Transaction {
    /// Runs `plan`. After an error, only [`rollback_to_savepoint`](Self::rollback_to_savepoint)
    /// makes the transaction usable again.
    pub fn execute(
        &mut self,
        plan: &Rc<Plan>,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        self.check_not_failed()?;
        let result = self.execute_statement(plan.clone(), parameters, sink);
        self.context.locks.release_retained_locks();
        self.is_failed = result.is_err();
        result
    }

    /// Implements `EXPLAIN`.
    pub fn explain(&mut self, plan: &Rc<Plan>) -> SqlResult<celldb_sql::Explanation> {
        let mut plan = plan.clone();
        self.update_workspace()?;
        let (context, workspace) = self.split_workspace();
        context.plan_updater.update_plan(&mut plan, &workspace.connection.catalog)?;
        let explain = |run: &Run| plan.explain(&workspace.connection.sql, run);
        let inputs = context.create_inputs();
        workspace.run_function(context, RunKind::Streamed, None, &inputs, explain).keep(context)?.0
    }

    fn execute_statement(
        &mut self,
        mut plan: Rc<Plan>,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        let is_first = !std::mem::replace(&mut self.has_run_statement, true);
        let copy_time = self.copy_time.take().filter(|_| plan.is_row_insert());
        let statement_time = copy_time.unwrap_or_else(|| {
            if is_first {
                self.context.ordered_values.borrow().get_transaction_time()
            } else {
                read_clock()
            }
        });
        self.context.session.interrupt.check_cancellation()?;
        self.context.locks.check_pages_held()?;
        self.prefetch_pages(&plan, parameters)?;
        self.acquire_statement_locks(&plan)?;

        let mut attempts = Attempts::default();
        let (run, trace, inputs) = loop {
            if plan.is_ddl() || self.context.needs_pinning.take() {
                self.pin_for_definition(plan.get_table_locks())?;
            }
            self.context.may_reader_continue.set(attempts.may_reader_continue());
            self.update_workspace_for(Some(&plan))?;
            let (context, workspace) = self.split_workspace();
            context.plan_updater.update_plan(&mut plan, &workspace.connection.catalog)?;
            let inputs = self.create_statement_inputs(&plan, statement_time, sink);
            inputs.is_statement_time_fixed.set(copy_time.is_some());
            let is_guarded = self.prepare_prefix(&plan)? || plan.only_validates_rows();
            let kind = if is_guarded { RunKind::Guarded } else { select_run_kind(&plan) };
            let depth = self.savepoints.len();
            let (context, workspace) = self.split_workspace();
            if is_guarded {
                workspace.apply_savepoint_command(&SavepointCommand::Create)?;
            }
            workspace.connection.get_view().begin_statement(plan.find_row_limit(parameters));
            let (run, trace) =
                workspace.run_statement(context, kind, (&plan, parameters), &inputs, Some(sink));
            if !run.is_stale(context) {
                if is_guarded {
                    workspace.apply_savepoint_command(&SavepointCommand::Release { depth })?;
                }
                break (run, trace, inputs);
            }
            match is_guarded {
                true => self.discard_guarded_run(run, depth)?,
                false => attempts.add_attempt(context, run.discard(context, workspace)?)?,
            }
        };
        drop(attempts);
        self.copy_time = plan.is_row_insert().then(|| inputs.statement_time.get());

        let (context, workspace) = self.split_workspace();
        let has_run_definition = workspace.runs_definition.take();
        if has_run_definition {
            workspace.connection.schema = None;
        }
        let (result, rows) = run.keep(context)?;
        workspace.is_outdated = false;
        workspace.has_changes |= trace.has_changes;
        context.ordered_values.borrow_mut().finish_statement();
        if has_run_definition && result.is_ok() {
            context.session.database.engine.pool.load_catalog(&mut workspace.connection)?;
        }
        if trace.has_changes && result.is_ok() {
            self.notify_table_watches(&trace.findings.written_table_ids);
        }
        if !result.as_ref().is_err_and(is_transient) {
            self.record_statement(plan, parameters, inputs, &result, trace)?;
        }
        let tag = result?;
        self.context.locks.check_pages_held()?;
        self.context.locks.release_retained_locks();
        run_preemptible(&self.context.session.interrupt, || rows.send_rows(sink)).map(|()| tag)
    }

    fn create_statement_inputs(
        &self,
        plan: &Plan,
        statement_time: Timestamp,
        sink: &dyn RowSink,
    ) -> Inputs {
        let mut inputs = self.context.create_inputs();
        inputs.statement_time.set(statement_time);
        inputs.is_behind_head =
            inputs.snapshot_lsn < self.context.session.database.store.get_head().lsn;
        inputs.cursor_position = sink.get_cursor_position();
        // Without a cursor, nobody can fetch the rows beyond the limit.
        if plan.has_effects_per_row() || inputs.cursor_position.is_none() {
            inputs.fetch_limit = sink.get_fetch_limit();
        }
        inputs
    }

    /// Undoes `run`, which began at the savepoint `depth`, and prepares a run that cannot become stale.
    fn discard_guarded_run(&mut self, run: FinishedRun<CommandTag>, depth: usize) -> SqlResult<()> {
        let (context, workspace) = self.split_workspace();
        if workspace.runs_definition.take() {
            workspace.connection.schema = None;
        }
        workspace.apply_savepoint_command(&SavepointCommand::RollBack { depth })?;
        workspace.apply_savepoint_command(&SavepointCommand::Release { depth })?;
        let result = run.discard(context, workspace);
        workspace.is_valid = true;
        result?;
        if self.has_pending_prefix() { self.lock_and_apply_prefix() } else { Ok(()) }
    }

    /// Takes the table locks with which `plan` begins, after which no other transaction can change
    /// those tables, unless this one only reads. Returns whether the catalog is still the one of
    /// `plan`. The caller otherwise compiles the statement again before it describes it, as
    /// PostgreSQL binds a table only once it is locked.
    pub fn lock_schema(&mut self, plan: &Plan) -> SqlResult<bool> {
        let TransactionContext { options, locks, .. } = &self.context;
        if !options.is_read_only {
            self.acquire_database_lock(plan)?;
        }
        if plan.is_data_statement() && !locks.is_pinned() {
            locks.tables.borrow_mut().step_index = self.history.steps.len();
            for &table in plan.get_table_locks() {
                locks.open_table(table, true)?;
            }
        }
        Ok(self.get_catalog()?.get_hash() == plan.get_catalog().get_hash())
    }

    fn acquire_database_lock(&self, plan: &Plan) -> SqlResult<()> {
        let locks = &self.context.locks;
        if locks.is_exclusive() && self.context.may_write() {
            locks.lock_database_exclusively(true)?;
        } else if plan.is_data_statement() && (plan.always_writes() || plan.locks_rows()) {
            locks.begin_writing(true)?;
        }
        Ok(())
    }

    fn acquire_statement_locks(&mut self, plan: &Plan) -> SqlResult<()> {
        let is_read_only = self.context.options.is_read_only
            && !(self.context.session.context.is_owner() && plan.changes_only_temporary_tables());
        if plan.always_writes() {
            check_writable(is_read_only, plan.get_command())?;
        } else if plan.locks_rows() {
            check_writable(is_read_only, "SELECT FOR UPDATE")?;
        }
        self.acquire_database_lock(plan)?;
        let TransactionContext { session, locks, .. } = &self.context;
        if plan.always_writes() {
            session.database.store.free_abandoned_pages(&session.interrupt)?;
        }
        if !plan.observes_only_keys()
            && let Some(workspace) = &mut self.workspace
        {
            locks.upgrade_blind_locks(|lock| {
                locks.hold_lock(lock, true)?;
                workspace.is_valid &= !locks.is_stale(lock, workspace.get_snapshot_lsn());
                Ok(())
            })?;
        }
        Ok(())
    }

    /// A pinned transaction has mostly its own versions of the pages that it searches.
    fn prefetch_pages(&self, plan: &Plan, parameters: &[Value]) -> SqlResult<()> {
        let session = &self.context.session;
        if session.database.store.is_cold()
            && plan.count_key_searches() > 1
            && !self.context.locks.is_pinned()
        {
            session.prefetch_pages(plan.list_key_searches(parameters))?;
        }
        Ok(())
    }

    fn record_statement(
        &mut self,
        plan: Rc<Plan>,
        parameters: &[Value],
        inputs: Inputs,
        result: &SqlResult<CommandTag>,
        trace: StatementTrace,
    ) -> SqlResult<()> {
        let StatementTrace { output_hash, ref writes, .. } = trace;
        let size = self.history.get_size() + writes.len() * ROW_CHANGE_SIZE;
        let step_index = self.history.steps.len();
        let (context, workspace) = self.split_workspace();
        if context.options.isolation == Isolation::Serializable {
            context.locks.tables.borrow_mut().limit_prefix(0);
        } else if !plan.is_data_statement() || workspace.connection.sql.has_pending_rows() {
            // Later steps may depend on such a step even if they share no table with it.
            context.locks.tables.borrow_mut().limit_prefix(step_index);
        }
        if size > context.session.database.engine.options.escalation.history_bytes {
            context.locks.queue_for_pinning();
        }
        match context.options.isolation {
            _ if context.locks.is_pinned() => {}
            Isolation::Serializable if !inputs.is_exact() => {
                workspace.inserted_rows.add_inserts(writes);
                self.history.discard();
            }
            Isolation::Serializable => {
                let write_hash =
                    if result.is_ok() { workspace.hash_hidden_writes(&trace)? } else { None };
                workspace.inserted_rows.add_inserts(writes);
                let read_set = trace.find_read_set(workspace.get_snapshot_lsn());
                self.history.add_step(Step::Statement(Box::new(RecordedStatement {
                    plan,
                    parameters: parameters.to_vec(),
                    inputs,
                    outcome: Outcome { result: result.clone(), output_hash },
                    write_hash,
                    check_count: trace.check_count,
                    read_set,
                    is_rolled_back: false,
                })));
            }
            Isolation::ReadCommitted if result.is_err() || writes.is_empty() => {}
            Isolation::ReadCommitted => {
                let changes = workspace.capture_changes(&trace)?;
                self.history.add_step(Step::RowChanges(changes));
            }
        }
        self.limit_history()
    }

    /// Bounds the history. A writer waits until it needs none, and a reader gives up on rebasing.
    pub(super) fn limit_history(&mut self) -> SqlResult<()> {
        let options = &self.context.session.database.engine.options;
        let max_size = (options.max_transaction_bytes / 4).max(options.escalation.history_bytes);
        if self.history.get_size() > max_size {
            match (self.context.locks.get_mode(), self.context.options.isolation) {
                (LockingMode::Reading, Isolation::Serializable) => self.history.discard(),
                (LockingMode::Reading, Isolation::ReadCommitted) => {
                    self.keep_only_open_savepoints()
                }
                _ => self.pin().map(|()| self.history.discard())?,
            }
        }
        let later_commit_bytes = self.context.ordered_values.borrow().get_size();
        self.history_charge.resize(self.history.get_size() + later_commit_bytes)
    }
}

pub(super) fn select_run_kind(plan: &Plan) -> RunKind {
    match plan.returns_rows() && plan.is_read_only() && !plan.calls_locking_function() {
        true => RunKind::Streamed,
        false => RunKind::Original,
    }
}
