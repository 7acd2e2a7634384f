//! Moves a transaction to the newest version of its database.

use celldb_sql::catalog::Oid;
use celldb_sql::{Plan, SqlConnection, TableHost, TableLock, TableLockMode, TransactionState};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::attempts::Attempts;
use super::history::{Outcome, ReadSet, RecordedStatement, SavepointCommand, Step};
use super::lock_set::LockingMode;
use super::pinning::{Prefix, PrefixState};
use super::row_changes::InsertedRows;
use super::run::{FinishedRun, Progress, Run, RunKind};
use super::statement::select_run_kind;
use super::workspace::Workspace;
use super::{Isolation, Transaction, TransactionContext, create_serialization_error, is_transient};

/// A replay sees a fixed snapshot, so a loop that polls a table could run for ever. It fails once it
/// has done this multiple of the original work, and a fixed amount more.
const MAX_REPLAY_WORK_RATIO: u64 = 4;
const EXTRA_REPLAY_CHECK_COUNT: u64 = 2000;

/// Why a replay has ended early.
enum ReplayError {
    /// It has locked something that changed while it ran, and must start again.
    Stale(Progress),
    Failed(SqlError),
}

impl From<SqlError> for ReplayError {
    fn from(error: SqlError) -> Self {
        Self::Failed(error)
    }
}

impl Transaction {
    /// Returns the workspace for the next statement, after a rebase if that statement needs one.
    pub(super) fn update_workspace(&mut self) -> SqlResult<&mut Workspace> {
        self.update_workspace_for(None)
    }

    /// Like [`update_workspace`](Self::update_workspace), for a run of `plan` if there is one.
    pub(super) fn update_workspace_for(
        &mut self,
        plan: Option<&Plan>,
    ) -> SqlResult<&mut Workspace> {
        let mut is_outdated = false;
        let TransactionContext { session, options, locks, should_refresh, .. } = &self.context;
        let can_pin = !self.history.is_discarded() && locks.can_pin(options.isolation);
        let needs_rebase = match &self.workspace {
            None => {
                self.workspace = Some(Workspace::open(&self.context)?);
                can_pin || !self.history.steps.is_empty()
            }
            Some(workspace) if can_pin || !workspace.is_valid => true,
            Some(workspace) if locks.is_pinned() || workspace.is_on_head(session) => false,
            Some(workspace) if options.isolation == Isolation::ReadCommitted => {
                is_outdated =
                    plan.is_some_and(|plan| may_skip_rebase(&self.context, workspace, plan));
                !is_outdated
            }
            Some(workspace) => {
                !self.history.has_statements()
                    || (should_refresh.get() && !self.history.is_discarded())
                    || (locks.get_mode() != LockingMode::Reading
                        && !workspace.has_newest_schema(session))
            }
        };
        if needs_rebase {
            self.rebase()?;
        }
        self.context.should_refresh.set(false);
        self.context.locks.tables.borrow_mut().step_index = self.history.steps.len();
        let (_, workspace) = self.split_workspace();
        workspace.is_outdated = is_outdated;
        Ok(workspace)
    }

    /// Borrows the context together with the workspace, which must be open.
    pub(super) fn split_workspace(&mut self) -> (&TransactionContext, &mut Workspace) {
        (&self.context, self.workspace.as_mut().expect("update_workspace has opened the workspace"))
    }

    pub(super) fn check_replayable(&self) -> SqlResult<()> {
        if self.history.is_discarded() {
            return Err(sql_error!(
                SERIALIZATION_FAILURE,
                "the transaction cannot be moved to a new snapshot"
            )
            .with_detail("It is too large to replay."));
        }
        Ok(())
    }

    fn rebase(&mut self) -> SqlResult<()> {
        self.check_replayable()?;
        let mut attempts = Attempts::default();
        loop {
            match self.replay_history() {
                Ok(()) => break,
                Err(ReplayError::Stale(progress)) => {
                    attempts.add_attempt(&self.context, progress)?
                }
                Err(ReplayError::Failed(error)) => return Err(error),
            }
        }
        self.split_workspace().1.is_valid = true;
        if self.context.locks.is_pinned() {
            let mut steps = std::mem::take(&mut self.history.steps);
            steps.truncate(self.context.locks.tables.borrow().find_prefix_length());
            let catalog = self.split_workspace().1.connection.catalog.clone();
            let prefix = (!steps.is_empty()).then(|| Prefix { steps, catalog });
            self.context.prefix.replace(prefix.map(Box::new));
            self.history.discard();
        }
        Ok(())
    }

    /// Adds the prefix to the overlay. The caller must have made sure that its tables cannot change.
    pub(super) fn replay_prefix(&mut self) -> SqlResult<()> {
        let (context, workspace) = self.split_workspace();
        let prefix = &mut *context.prefix.borrow_mut();
        prefix.as_mut().map_or(Ok(()), |prefix| prefix.replay(context, workspace))
    }

    fn replay_history(&mut self) -> Result<(), ReplayError> {
        let Self { context, workspace: Some(workspace), history, savepoints, .. } = self else {
            return Ok(());
        };
        let is_pinned = context.locks.try_pin(context.options.isolation);
        workspace.reset(&context.session)?;
        let mut prefix_length = 0;
        if is_pinned {
            workspace.connection.get_view().begin_private_allocation()?;
            let tables = context.locks.tables.borrow();
            let [prefix_locks, _] = tables.list_pinning_locks(context.options.isolation);
            context.prefix_locks.replace(prefix_locks);
            prefix_length = tables.find_prefix_length();
        }
        if history.steps.is_empty() {
            return Ok(());
        }
        let engine = &context.session.database.engine;
        engine.replay_count.update(|count| count + 1);
        self.replayed_bytes += history.get_size();
        if self.replayed_bytes > engine.options.escalation.replay_bytes {
            context.locks.queue_for_pinning();
        }
        // Replayed statements rebuild the state of deferred constraints, and row changes do not.
        let is_serializable = context.options.isolation == Isolation::Serializable;
        if is_serializable {
            workspace.connection.sql.reset_transaction_state();
            self.has_reordered_locks |=
                history.has_statements() && context.locks.get_mode() != LockingMode::Reading;
        }
        let mut savepoint_states = Vec::new();
        for (index, step) in history.steps.iter_mut().enumerate() {
            if index < prefix_length {
                if let Step::RowChanges(changes) = step {
                    workspace.inserted_rows.skip_inserts(changes);
                }
                continue;
            }
            context.locks.tables.borrow_mut().step_index = index;
            replay_step(context, workspace, step)?;
            if is_serializable && let Step::Savepoint(command) = step {
                replay_savepoint_state(command, &workspace.connection.sql, &mut savepoint_states);
            }
        }
        savepoints.iter_mut().zip(savepoint_states).for_each(|(mark, state)| mark.state = state);
        Ok(())
    }
}

/// Returns whether a READ COMMITTED writer should try `plan` on its old snapshot. A rebase before each
/// of many statements would take quadratic time.
fn may_skip_rebase(context: &TransactionContext, workspace: &Workspace, plan: &Plan) -> bool {
    workspace.has_changes
        && plan.is_data_statement()
        && !context.should_refresh.get()
        && workspace.has_newest_schema(&context.session)
        // Such a run may be final before its function opens a table.
        && !(plan.may_run_functions() && select_run_kind(plan) == RunKind::Streamed)
        && (plan.find_self_locking_row_count().is_some()
            || !workspace.has_stale_table(&context.locks, plan.get_table_locks()))
}

impl Prefix {
    fn replay(&mut self, context: &TransactionContext, workspace: &mut Workspace) -> SqlResult<()> {
        context.prefix_state.set(PrefixState::Replaying);
        workspace.inserted_rows = InsertedRows::default();
        let catalog = std::mem::replace(&mut workspace.connection.catalog, self.catalog.clone());
        let result =
            self.steps.iter_mut().try_for_each(|step| replay_step(context, workspace, step));
        workspace.connection.catalog = catalog;
        context.prefix_state.set(PrefixState::Applied);
        result.map_err(|error| match error {
            ReplayError::Stale(_) => create_serialization_error(),
            ReplayError::Failed(error) => error,
        })
    }
}

fn replay_step(
    context: &TransactionContext,
    workspace: &mut Workspace,
    step: &mut Step,
) -> Result<(), ReplayError> {
    match step {
        Step::Statement(statement) => replay_statement(context, workspace, statement),
        Step::RowChanges(changes) => {
            let run = workspace.apply_changes(context, changes)?;
            Ok(finish_replay(run, context, workspace)??)
        }
        Step::Savepoint(command) => Ok(workspace.apply_savepoint_command(command)?),
    }
}

/// Applies `command` to `states`, which has the state at each open savepoint. The states of the
/// original run are of no use, because its deferred triggers hold rows of another snapshot.
fn replay_savepoint_state(
    command: &SavepointCommand,
    sql: &SqlConnection,
    states: &mut Vec<TransactionState>,
) {
    match *command {
        SavepointCommand::Create => states.push(sql.get_transaction_state()),
        SavepointCommand::Release { depth } => states.truncate(depth),
        SavepointCommand::RollBack { depth } => {
            states.truncate(depth + 1);
            sql.restore_transaction_state(&states[depth]);
        }
    }
}

fn replay_statement(
    context: &TransactionContext,
    workspace: &mut Workspace,
    statement: &mut RecordedStatement,
) -> Result<(), ReplayError> {
    let RecordedStatement {
        plan,
        parameters,
        inputs,
        outcome,
        write_hash,
        check_count,
        read_set,
        is_rolled_back,
    } = statement;
    if plan.get_catalog().get_hash() != workspace.connection.catalog.get_hash() {
        *read_set = None;
    }
    context
        .plan_updater
        .update_plan(plan, &workspace.connection.catalog)
        .map_err(|_| create_serialization_error())?;
    let kind = if *is_rolled_back { RunKind::ReplayWithoutLocks } else { RunKind::Replay };
    if let Some(ReadSet { table_ids, lsn }) =
        read_set.as_ref().filter(|_| !context.locks.is_pinned())
    {
        let open_table = |run: &Run, &table_id| {
            run.open_tables(&[TableLock { table_id, mode: TableLockMode::AccessShare }], true)
        };
        let run = workspace.run_function(context, kind, Some(plan), inputs, |run| {
            table_ids.iter().try_for_each(|table_id| open_table(run, table_id))
        });
        finish_replay(run, context, workspace)??;
        let is_changed = |&table_id: &Oid| {
            context.locks.is_table_stale(table_id, *lsn)
                || context.locks.tables.borrow_mut().has_earlier_write(table_id)
        };
        if !table_ids.iter().any(is_changed) {
            return Ok(());
        }
    }
    let max_check_count = match context.locks_its_reads() && !plan.may_run_functions() {
        true => u64::MAX / 2,
        false => *check_count * MAX_REPLAY_WORK_RATIO + EXTRA_REPLAY_CHECK_COUNT,
    };
    let (run, trace) = context.session.interrupt.limit_replay(max_check_count, || {
        workspace.run_statement(context, kind, (plan, parameters), inputs, None)
    });
    let result = match finish_replay(run, context, workspace)? {
        Err(error) if is_transient(&error) => return Err(error.into()),
        result => result,
    };
    if *outcome != (Outcome { result, output_hash: trace.output_hash }) || !inputs.is_exact() {
        return Err(create_serialization_error().into());
    }
    workspace.has_changes |= trace.has_changes;
    if !*is_rolled_back && outcome.result.is_ok() {
        let new_hash = workspace.hash_hidden_writes(&trace)?;
        if *write_hash != new_hash && context.ordered_values.borrow().has_ordered_input {
            return Err(create_serialization_error()
                .with_detail(
                    "Another transaction has changed rows from which this transaction has computed \
                     a write, after it had obtained a sequence value, a time or its id.",
                )
                .into());
        }
        *write_hash = new_hash;
    }
    workspace.inserted_rows.add_inserts(&trace.writes);
    *read_set = trace.find_read_set(workspace.get_snapshot_lsn());
    Ok(())
}

/// Keeps or discards `run`, and returns its result.
fn finish_replay<T>(
    run: FinishedRun<T>,
    context: &TransactionContext,
    workspace: &mut Workspace,
) -> Result<SqlResult<T>, ReplayError> {
    match run.is_stale(context) {
        true => Err(ReplayError::Stale(run.discard(context, workspace)?)),
        false => Ok(run.keep(context)?.0),
    }
}
