//! Runs a statement until it has seen the newest version of all that it locks, and records it.

use std::rc::Rc;

use celldb_sql::{CommandTag, Plan, RowSink};
use celldb_sql_types::{SqlResult, Value, sql_error};

use super::history::{RecordedStatement, Step, estimate_size};
use super::host::{RunMode, read_clock};
use super::inputs::Inputs;
use super::rebase::update_plan;
use super::workspace::Run;
use super::{Isolation, Transaction, is_transient};
use crate::memory::MemoryCharge;

/// A writer whose history is this large queues for the database lock, which ends the recording.
const ESCALATION_HISTORY_BYTES: usize = 4 << 20;
/// The assumed size of a row image, for the decision whether to capture a statement's rows.
const ROW_CHANGE_SIZE: usize = 200;

/// Holds the rows of a statement that may run again.
struct RowBuffer {
    rows: Vec<Vec<Value>>,
    size: usize,
    max_size: usize,
    charge: MemoryCharge,
}

impl RowSink for RowBuffer {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.size += estimate_size(row);
        if self.size > self.max_size {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the result of a statement that writes or locks rows exceeds {} bytes",
                self.max_size
            ));
        }
        self.charge.resize(self.size)?;
        self.rows.write_row(row)
    }
}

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
        self.context.locks.restore_retained_locks();
        self.is_failed = result.is_err();
        result
    }

    fn execute_statement(
        &mut self,
        mut plan: Rc<Plan>,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        let mut inputs = self.context.create_inputs();
        if std::mem::replace(&mut self.has_run_statement, true) {
            inputs.statement_time = read_clock();
        }
        if plan.has_effects_per_row() {
            inputs.fetch_limit = sink.get_fetch_limit();
        }
        self.context.session.interrupt.check()?;
        self.acquire_statement_locks(&plan)?;

        let max_size = self.context.session.database.engine.options.max_transaction_bytes;
        let mut attempt_count = 0;
        let (run, buffer) = loop {
            update_plan(&mut plan, &self.update_workspace()?.connection.catalog)?;
            let charge = MemoryCharge::new(&self.context.session.database.memory);
            let mut buffer = RowBuffer { rows: Vec::new(), size: 0, max_size, charge };
            inputs.is_streamed =
                (plan.is_read_only() && !plan.calls_locking_function()) || self.is_pinned();
            let output: &mut dyn RowSink = if inputs.is_streamed { sink } else { &mut buffer };
            let lock_count = self.context.locks.get_lock_count();
            let run = self.run_original(&plan, parameters, &mut inputs, output)?;
            if !run.is_stale || run.outcome.result.as_ref().is_err_and(is_transient) {
                break (run, buffer);
            }
            self.context.locks.retain_later_locks(lock_count);
            self.get_workspace().is_valid = false;
            self.count_attempt(&mut attempt_count);
        };

        inputs.send_notices(&*self.context.session.context);
        let result = run.outcome.result.clone();
        self.record_statement(plan, parameters, inputs, run)?;
        let tag = result?;
        buffer.rows.iter().try_for_each(|row| sink.write_row(row)).map(|()| tag)
    }

    fn acquire_statement_locks(&mut self, plan: &Plan) -> SqlResult<()> {
        let locks = &self.context.locks;
        if plan.always_writes() {
            self.context.check_writable(plan.get_command())?;
        } else if plan.locks_rows() {
            self.context.check_writable("SELECT FOR UPDATE")?;
        }
        if plan.is_ddl() || self.context.options.is_exclusive {
            locks.lock_database_exclusively(true)?;
        } else if !plan.is_read_only() {
            locks.lock_database_shared()?;
        }
        if !plan.writes_rows()
            && locks.has_blind_locks()
            && let Some(workspace) = &mut self.workspace
        {
            workspace.is_valid &= !locks.upgrade_blind_locks(workspace.snapshot_lsn)?;
        }
        Ok(())
    }

    fn run_original(
        &mut self,
        plan: &Plan,
        parameters: &[Value],
        inputs: &mut Inputs,
        output: &mut dyn RowSink,
    ) -> SqlResult<Run> {
        let workspace = self.workspace.as_mut().expect("update_workspace has opened the workspace");
        inputs.unskipped_rows.clear();
        let trigger_count = workspace.connection.sql.get_deferred_trigger_count();
        let run = workspace.run_statement(
            &self.context,
            RunMode::Original,
            (plan, parameters),
            inputs,
            Some(output),
        )?;
        inputs.discard_unused_calls();
        if run.is_stale {
            workspace.connection.sql.discard_deferred_triggers(trigger_count);
        }
        if plan.is_ddl() && run.outcome.result.is_ok() {
            self.context.session.database.engine.pool.load_catalog(&mut workspace.connection)?;
        }
        Ok(run)
    }

    fn is_pinned(&self) -> bool {
        self.workspace
            .as_ref()
            .is_some_and(|workspace| self.context.is_pinned_at(workspace.snapshot_lsn))
    }

    fn record_statement(
        &mut self,
        plan: Rc<Plan>,
        parameters: &[Value],
        inputs: Inputs,
        run: Run,
    ) -> SqlResult<()> {
        if run.outcome.result.as_ref().is_err_and(is_transient) {
            return Ok(());
        }
        let size = self.history.get_size() + run.writes.len() * ROW_CHANGE_SIZE;
        if size > ESCALATION_HISTORY_BYTES {
            self.context.locks.request_exclusive_access();
        }
        if self.is_pinned() {
            self.history.discard();
            return Ok(());
        }
        match self.context.options.isolation {
            Isolation::Serializable if !inputs.is_exact() => self.history.discard(),
            Isolation::Serializable => {
                self.get_workspace().inserted_rows.add_inserts(&run.writes);
                self.history.add_step(Step::Statement(RecordedStatement {
                    plan,
                    parameters: parameters.to_vec(),
                    inputs,
                    outcome: run.outcome,
                    is_rolled_back: false,
                }));
            }
            Isolation::ReadCommitted if run.outcome.result.is_err() || run.writes.is_empty() => {}
            Isolation::ReadCommitted => {
                let changes = self.get_workspace().capture_changes(&run.writes)?;
                self.history.add_step(Step::RowChanges(changes));
            }
        }
        self.limit_history()
    }

    /// Bounds the history. A writer waits until it needs none, and a reader gives up on rebasing.
    pub(super) fn limit_history(&mut self) -> SqlResult<()> {
        let max_size = self.context.session.database.engine.options.max_transaction_bytes / 4;
        if self.history.get_size() > max_size.max(ESCALATION_HISTORY_BYTES) {
            if self.context.locks.is_writer()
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
