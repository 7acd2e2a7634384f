//! Runs statements.

use std::sync::Arc;

use celldb_sql_binder::SessionHost;
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::{
    CommandTag, Continuation, Plan, RowSink, Segment, create_context, execute, execute_segment,
    explain,
};
use celldb_sql_parser::ast::Explain;
use celldb_sql_planner::Explanation;
use celldb_sql_types::{SqlResult, SqlState, Value, sql_error};
use celldb_transaction::{CommandKind, RowStore, UsedCode};

use super::output::StatementOutput;
use super::{Transaction, TransactionContext, check_writable, read_clock};
use crate::preemption::run_preemptible;

impl TransactionContext {
    /// Calls `attempt` until it needs no restart. An error undoes its writes.
    pub(super) fn run_statement<T>(&self, attempt: impl FnMut() -> SqlResult<T>) -> SqlResult<T> {
        let result = self.run_attempts(attempt);
        self.effects.take().keep(&self.session);
        result
    }

    /// Like [`run_statement`](Self::run_statement), but leaves the effects of the last attempt pending.
    pub(super) fn run_attempts<T>(
        &self,
        mut attempt: impl FnMut() -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.prepare_access()?;
        let (catalog, executor_state) = (self.read_catalog()?, &self.session.executor_state);
        let (state, id) = (executor_state.get_transaction_state(), self.id.get());
        let (transaction_time, mut is_restart) = (self.times.transaction_time.get(), false);
        let result = run_preemptible(&self.session.interrupt, || {
            self.rows.run_statement(&create_context(&catalog, self), || {
                if std::mem::replace(&mut is_restart, true) {
                    self.check_effects_reversible()?;
                    metrics::counter!("celldb_compute_discarded_runs_total").increment(1);
                    executor_state.restore_transaction_state(&state);
                    self.set_id(id);
                    self.times.transaction_time.set(transaction_time);
                    self.effects.take().discard(&self.session)?;
                }
                attempt()
            })
        });
        result.and_then(|output| self.stall_limit.check_pages_held().map(|()| output))
    }

    /// Fails if another session has seen a `setval` of the attempt that a restart is about to discard.
    fn check_effects_reversible(&self) -> SqlResult<()> {
        let (effects, session) = (self.effects.borrow(), &*self.session);
        // An earlier statement's call on the same sequence has the flag of this one too.
        let is_reversible = effects.session_changes.is_reversible(session)
            && !(effects.has_setval
                && session.changes.borrow().setval_flags.iter().any(|flag| flag.get()));
        is_reversible.then_some(()).ok_or_else(|| self.rows.create_conflict_error())
    }

    /// Fails if the session has lost the role of `plan`, or the privilege for its `LOCK TABLE`, since
    /// the transaction's catalog. The executor checks the privileges of queries and modifications.
    fn check_newest_role(&self, plan: &Plan) -> SqlResult<()> {
        let newest = self.rows.find_newest_definitions()?;
        let Some(newest) = newest.and_then(|newest| newest.downcast::<Catalog>().ok()) else {
            return Ok(());
        };
        let (old, path) = (plan.get_catalog(), self.get_search_path());
        let [old_role_id, new_role_id] =
            [old, &newest].map(|catalog| catalog.clone().with_search_path(&path).get_role_id());
        if old_role_id != new_role_id {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied because the current role has been dropped or revoked"
            ));
        }
        if plan.get_command() == "LOCK TABLE"
            && let Err(error) = plan.recompile(&newest)
            && error.state == SqlState::INSUFFICIENT_PRIVILEGE
        {
            return Err(error);
        }
        Ok(())
    }

    fn check_plan_writable(&self, plan: &Plan) -> SqlResult<()> {
        let is_read_only = self.options.get().is_read_only
            && !(self.session.context.is_owner() && plan.changes_only_temporary_tables());
        match (plan.always_writes(), plan.locks_rows()) {
            (true, _) => check_writable(is_read_only, plan.get_command()),
            (false, true) => check_writable(is_read_only, "SELECT FOR UPDATE"),
            (false, false) => Ok(()),
        }
    }
}

impl Transaction {
    /// Runs `plan`. After an error, only [`rollback_to_savepoint`](Self::rollback_to_savepoint)
    /// makes the transaction usable again.
    pub fn execute(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<CommandTag> {
        self.run_plan(plan, parameters, |context, plan| {
            let mut output = StatementOutput::new(context, sink, may_lock_rows(plan));
            let tag = execute(plan, parameters, context, &mut output)?;
            output.flush_rows().map(|()| tag)
        })
    }

    /// Runs `CALL` or `DO` from `continuation` to its next `COMMIT` or `ROLLBACK`, or to its end. Also
    /// returns the row of its output parameters, if it has ended and has any.
    pub fn execute_segment(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        continuation: Option<&Continuation>,
    ) -> SqlResult<(Segment, Option<Vec<Value>>)> {
        // A resumed call has its procedure and its arguments, so its text is not bound again.
        self.run_checked_plan(plan, parameters, continuation.is_none(), |context, plan| {
            let mut rows = Vec::new();
            Ok((execute_segment(plan, parameters, continuation, context, &mut rows)?, rows.pop()))
        })
    }

    /// Returns whether a function or a block has changed the schema since the last call.
    pub fn take_nested_schema_change(&self) -> bool {
        self.context.session.executor_state.take_nested_schema_change()
    }

    /// Implements `EXPLAIN`.
    pub fn explain(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        request: &Explain,
    ) -> SqlResult<Explanation> {
        if request.is_analyzed {
            return self.run_plan(plan, parameters, |context, plan| {
                explain(plan, parameters, request, context)
            });
        }
        let (context, mut plan) = (&*self.context, plan.clone());
        context.run_statement(|| {
            context.plan_updater.update_plan(&mut plan, &context.read_catalog()?)?;
            explain(&plan, parameters, request, context)
        })
    }

    /// Takes the table locks with which `plan` begins, after which no other transaction can change
    /// those tables, unless this one only reads. Returns whether the catalog is still the one of
    /// `plan`. The caller otherwise compiles the statement again before it describes it, as
    /// PostgreSQL binds a table only once it is locked.
    pub fn lock_schema(&mut self, plan: &Plan) -> SqlResult<bool> {
        let context = &*self.context;
        let is_current = || Ok(context.read_catalog()?.get_hash() == plan.get_catalog().get_hash());
        context.run_statement(|| {
            if plan.is_data_statement()
                && context.check_plan_writable(plan).is_ok()
                && is_current()?
            {
                // This kind of command leaves the shared increments as they are.
                let (kind, locks) = (CommandKind::SharedIncrement, plan.get_table_locks());
                context.rows.begin_command(
                    kind,
                    locks,
                    &create_context(plan.get_catalog(), context),
                )?;
            }
            is_current()
        })
    }

    /// Calls `attempt` with `plan`, or with its replacement for a newer catalog.
    pub(super) fn run_plan<T>(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        attempt: impl FnMut(&TransactionContext, &Arc<Plan>) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.run_checked_plan(plan, parameters, true, attempt)
    }

    fn run_checked_plan<T>(
        &mut self,
        plan: &Arc<Plan>,
        parameters: &[Value],
        should_update_plan: bool,
        mut attempt: impl FnMut(&TransactionContext, &Arc<Plan>) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.run_top_level(plan.is_row_insert(), |context| {
            let (store, mut plan) = (&context.session.database.store, plan.clone());
            context.check_plan_writable(&plan)?;
            context.prepare_access()?;
            if plan.always_writes() {
                store.free_abandoned_pages(&context.session.interrupt)?;
            }
            if plan.is_ddl() {
                context.start_stall_limit();
            }
            let prefetched_count = context.session.prefetched_statement_count.get();
            context.session.prefetched_statement_count.set(prefetched_count.saturating_sub(1));
            if store.is_cold()
                && prefetched_count == 0
                && !plan.is_row_insert()
                && let searches @ [_, _, ..] = &plan.list_key_searches(parameters)[..]
            {
                context.storage.prefetch_searches(searches, plan.always_writes())?;
            }
            context.run_statement(|| {
                if should_update_plan {
                    context.check_newest_role(&plan)?;
                    context.plan_updater.update_plan(&mut plan, &context.read_catalog()?)?;
                }
                context.may_run_functions.set(plan.may_run_functions());
                context.rows.record_used_code(match plan.may_run_functions() {
                    true => UsedCode::ViewsAndFunctions,
                    false if plan.reads_view() => UsedCode::Views,
                    false => UsedCode::None,
                });
                if plan.only_validates_rows() {
                    context.rows.declare_constraint_validation();
                }
                let result = attempt(context, &plan);
                if plan.is_data_statement() || plan.is_block() {
                    context.rows.fix_snapshot();
                }
                result
            })
        })
    }

    pub(super) fn run_top_level<T>(
        &mut self,
        is_copy: bool,
        run: impl FnOnce(&TransactionContext) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.check_not_failed()?;
        let is_first = !std::mem::replace(&mut self.has_run_statement, true);
        let continues_copy = std::mem::replace(&mut self.is_in_copy, is_copy) && is_copy;
        if !is_first && !continues_copy {
            self.context.times.statement_start_time.set(read_clock());
        }
        let result =
            self.context.session.interrupt.check_cancellation().and_then(|()| run(&self.context));
        self.is_failed = result.is_err();
        result
    }
}

pub(super) fn may_lock_rows(plan: &Plan) -> bool {
    !plan.is_read_only() || plan.may_run_functions()
}
