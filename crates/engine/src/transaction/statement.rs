//! Runs a statement until it has seen the newest version of all that it locks, and records it.

use std::rc::Rc;

use celldb_sql::{CommandTag, Plan, RowSink};
use celldb_sql_types::{SqlResult, Value};

use super::attempts::Attempts;
use super::history::{Outcome, RecordedStatement, Step};
use super::host::read_clock;
use super::inputs::Inputs;
use super::lock_set::LockingMode;
use super::rebase::update_plan;
use super::run::RunKind;
use super::workspace::StatementTrace;
use super::{Isolation, Transaction, check_writable, is_transient};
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

    fn execute_statement(
        &mut self,
        mut plan: Rc<Plan>,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        let is_first = !std::mem::replace(&mut self.has_run_statement, true);
        let statement_time = if is_first { self.context.start_time } else { read_clock() };
        self.context.session.interrupt.check_cancellation()?;
        self.acquire_statement_locks(&plan)?;

        let mut attempts = Attempts::default();
        let (run, trace, inputs) = loop {
            update_plan(&mut plan, &self.update_workspace()?.connection.catalog)?;
            let (context, workspace) = self.split_workspace();
            let mut inputs = context.create_inputs();
            inputs.statement_time = statement_time;
            inputs.cursor_position = sink.get_cursor_position();
            if plan.has_effects_per_row() {
                inputs.fetch_limit = sink.get_fetch_limit();
            }
            if plan.is_ddl() {
                workspace.connection.schema = None;
            }
            let kind = select_run_kind(&plan);
            let (run, trace) =
                workspace.run_statement(context, kind, (&plan, parameters), &inputs, Some(sink));
            if !run.is_stale(context) {
                break (run, trace, inputs);
            }
            attempts.add_attempt(context, run.discard(context, workspace)?)?;
        };

        let (context, workspace) = self.split_workspace();
        let (result, rows) = run.keep(context)?;
        workspace.has_changes |= trace.has_changes;
        if plan.is_ddl() && result.is_ok() {
            context.session.database.engine.pool.load_catalog(&mut workspace.connection)?;
        }
        if !result.as_ref().is_err_and(is_transient) {
            self.record_statement(plan, parameters, inputs, &result, trace)?;
        }
        let tag = result?;
        run_preemptible(&self.context.session.interrupt, || rows.send_rows(sink)).map(|()| tag)
    }

    /// Takes the database lock that `plan` needs, after which no other transaction can change the
    /// schema. Returns whether the catalog is still the one of `plan`. The caller otherwise compiles
    /// the statement again before it describes it, as PostgreSQL binds a table only once it is locked.
    pub fn lock_schema(&mut self, plan: &Plan) -> SqlResult<bool> {
        if !self.context.options.is_read_only {
            self.acquire_database_lock(plan)?;
        }
        Ok(self.get_catalog()?.get_hash() == plan.get_catalog().get_hash())
    }

    fn acquire_database_lock(&self, plan: &Plan) -> SqlResult<()> {
        let locks = &self.context.locks;
        if plan.is_ddl() || self.context.options.is_exclusive {
            locks.lock_database_exclusively(true)?;
        } else if !plan.is_read_only() {
            locks.lock_database_shared(true)?;
        }
        Ok(())
    }

    fn acquire_statement_locks(&mut self, plan: &Plan) -> SqlResult<()> {
        let is_read_only = self.context.options.is_read_only;
        if plan.always_writes() {
            check_writable(is_read_only, plan.get_command())?;
        } else if plan.locks_rows() {
            check_writable(is_read_only, "SELECT FOR UPDATE")?;
        }
        self.acquire_database_lock(plan)?;
        let locks = &self.context.locks;
        if !plan.writes_rows()
            && locks.has_blind_locks()
            && let Some(workspace) = &mut self.workspace
        {
            workspace.is_valid &= !locks.upgrade_blind_locks(workspace.snapshot_lsn)?;
        }
        Ok(())
    }

    fn record_statement(
        &mut self,
        plan: Rc<Plan>,
        parameters: &[Value],
        inputs: Inputs,
        result: &SqlResult<CommandTag>,
        StatementTrace { output_hash, writes, .. }: StatementTrace,
    ) -> SqlResult<()> {
        let size = self.history.get_size() + writes.len() * ROW_CHANGE_SIZE;
        let (context, workspace) = self.split_workspace();
        if size > context.session.database.engine.options.escalation.history_bytes {
            context.locks.queue_for_database_lock();
        }
        match context.options.isolation {
            _ if context.locks.try_pin(workspace.snapshot_lsn) => self.history.discard(),
            Isolation::Serializable if !inputs.is_exact() => self.history.discard(),
            Isolation::Serializable => {
                workspace.inserted_rows.add_inserts(&writes);
                self.history.add_step(Step::Statement(Box::new(RecordedStatement {
                    plan,
                    parameters: parameters.to_vec(),
                    inputs,
                    outcome: Outcome { result: result.clone(), output_hash },
                    is_rolled_back: false,
                })));
            }
            Isolation::ReadCommitted if result.is_err() || writes.is_empty() => {}
            Isolation::ReadCommitted => {
                let changes = workspace.capture_changes(&writes)?;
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
            if self.context.locks.get_mode() != LockingMode::Reading
                || self.context.options.isolation == Isolation::ReadCommitted
            {
                self.context.locks.lock_database_exclusively(true)?;
                self.update_workspace()?;
            }
            self.history.discard();
        }
        self.history_charge.resize(self.history.get_size())
    }
}

fn select_run_kind(plan: &Plan) -> RunKind {
    match plan.returns_rows() && plan.is_read_only() && !plan.calls_locking_function() {
        true => RunKind::Streamed,
        false => RunKind::Original,
    }
}
