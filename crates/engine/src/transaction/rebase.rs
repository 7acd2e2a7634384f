//! Moves a transaction to the newest version of its database.

use std::rc::Rc;

use celldb_sql::catalog::Catalog;
use celldb_sql::{Plan, SqlConnection, TransactionState};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::attempts::Attempts;
use super::history::{Outcome, RecordedStatement, SavepointCommand, Step};
use super::lock_set::LockingMode;
use super::run::{FinishedRun, Progress, RunKind};
use super::workspace::Workspace;
use super::{Isolation, Transaction, TransactionContext, create_serialization_error, is_transient};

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
        let TransactionContext { session, options, locks, should_refresh, .. } = &self.context;
        let needs_rebase = match &self.workspace {
            None => {
                self.workspace = Some(Workspace::open(session)?);
                !self.history.steps.is_empty()
            }
            Some(workspace) if !workspace.is_valid => true,
            Some(workspace) if workspace.is_on_head(session) => false,
            Some(workspace) => {
                options.isolation == Isolation::ReadCommitted
                    || !self.history.has_statements()
                    || (should_refresh.get() && !self.history.is_discarded())
                    || locks.has_database_lock()
                    || (locks.get_mode() != LockingMode::Reading
                        && !workspace.has_newest_schema(session))
            }
        };
        if needs_rebase {
            self.rebase()?;
        }
        self.context.should_refresh.set(false);
        Ok(self.split_workspace().1)
    }

    /// Borrows the context together with the workspace, which must be open.
    pub(super) fn split_workspace(&mut self) -> (&TransactionContext, &mut Workspace) {
        (&self.context, self.workspace.as_mut().expect("update_workspace has opened the workspace"))
    }

    fn rebase(&mut self) -> SqlResult<()> {
        if self.history.is_discarded() {
            return Err(sql_error!(
                SERIALIZATION_FAILURE,
                "the transaction cannot be moved to a new snapshot"
            )
            .with_detail("It is too large to replay."));
        }
        let mut attempts = Attempts::default();
        while let Err(error) = self.replay_history() {
            match error {
                ReplayError::Stale(progress) => attempts.add_attempt(&self.context, progress)?,
                ReplayError::Failed(error) => return Err(error),
            }
        }
        self.split_workspace().1.is_valid = true;
        Ok(())
    }

    fn replay_history(&mut self) -> Result<(), ReplayError> {
        let Self { context, workspace: Some(workspace), history, savepoints, .. } = self else {
            return Ok(());
        };
        workspace.reset(&context.session)?;
        if history.steps.is_empty() {
            return Ok(());
        }
        let engine = &context.session.database.engine;
        engine.replay_count.update(|count| count + 1);
        self.replayed_bytes += history.get_size();
        if self.replayed_bytes > engine.options.escalation.replay_bytes {
            context.locks.queue_for_database_lock();
        }
        // Replayed statements rebuild the state of deferred constraints, and row changes do not.
        let is_serializable = context.options.isolation == Isolation::Serializable;
        if is_serializable {
            workspace.connection.sql.reset_transaction_state();
            self.has_reordered_locks |=
                history.has_statements() && context.locks.get_mode() != LockingMode::Reading;
        }
        let mut savepoint_states = Vec::new();
        for step in &mut history.steps {
            match step {
                Step::Statement(statement) => replay_statement(context, workspace, statement)?,
                Step::RowChanges(changes) => {
                    let run = workspace.apply_changes(context, changes)?;
                    finish_replay(run, context, workspace)??;
                }
                Step::Savepoint(command) => {
                    workspace.apply_savepoint_command(command)?;
                    if is_serializable {
                        replay_savepoint_state(
                            command,
                            &workspace.connection.sql,
                            &mut savepoint_states,
                        );
                    }
                }
            }
        }
        savepoints.iter_mut().zip(savepoint_states).for_each(|(mark, state)| mark.state = state);
        Ok(())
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
    let RecordedStatement { plan, parameters, inputs, outcome, is_rolled_back } = statement;
    update_plan(plan, &workspace.connection.catalog).map_err(|_| create_serialization_error())?;
    let kind = if *is_rolled_back { RunKind::ReplayWithoutLocks } else { RunKind::Replay };
    let (run, trace) = workspace.run_statement(context, kind, (plan, parameters), inputs, None);
    let result = match finish_replay(run, context, workspace)? {
        Err(error) if is_transient(&error) => return Err(error.into()),
        result => result,
    };
    if *outcome != (Outcome { result, output_hash: trace.output_hash }) || !inputs.is_exact() {
        return Err(create_serialization_error().into());
    }
    workspace.inserted_rows.add_inserts(&trace.writes);
    workspace.has_changes |= trace.has_changes;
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

/// Compiles `plan` again if the schema has changed. The client must not notice the difference.
pub(super) fn update_plan(plan: &mut Rc<Plan>, catalog: &Rc<Catalog>) -> SqlResult<()> {
    if plan.get_catalog().get_hash() != catalog.get_hash() {
        let new_plan = plan.recompile(catalog)?;
        if new_plan.get_columns() != plan.get_columns()
            || new_plan.get_parameter_types() != plan.get_parameter_types()
        {
            return Err(SqlError::changed_result_type());
        }
        *plan = new_plan;
    }
    Ok(())
}
