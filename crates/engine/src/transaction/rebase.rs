//! Moves a transaction to the newest version of its database.

use std::rc::Rc;

use celldb_sql::catalog::Catalog;
use celldb_sql::{Plan, SqlConnection, TransactionState};
use celldb_sql_types::{SqlResult, sql_error};

use super::history::{RecordedStatement, SavepointCommand, Step};
use super::host::RunMode;
use super::workspace::Workspace;
use super::{Isolation, Transaction, TransactionContext, create_serialization_error, is_transient};

/// A transaction that has replayed this much history, about 50,000 small steps, queues for the
/// database lock. Otherwise a long one would do quadratic work on a busy database.
const ESCALATION_REPLAY_BYTES: usize = 16 << 20;
/// A transaction that is overtaken this often in one statement or commit queues for that lock too.
const ESCALATION_ATTEMPT_COUNT: u32 = 4;

impl Transaction {
    /// Returns the workspace for the next statement, after a rebase if that statement needs one.
    pub(super) fn update_workspace(&mut self) -> SqlResult<&mut Workspace> {
        let TransactionContext { session, options, locks, should_refresh, .. } = &self.context;
        let database = &session.database;
        let needs_rebase = match &self.workspace {
            None => {
                self.workspace = Some(Workspace::open(session)?);
                !self.history.steps.is_empty()
            }
            Some(workspace) if !workspace.is_valid => true,
            Some(workspace) if workspace.snapshot_lsn == database.store.get_head().lsn => false,
            Some(workspace) => {
                options.isolation == Isolation::ReadCommitted
                    || !self.history.has_statements()
                    || (should_refresh.get() && !self.history.is_discarded())
                    || locks.is_exclusive()
                    || (locks.is_writer()
                        && workspace.connection.schema != Some(database.header.borrow().schema))
            }
        };
        if needs_rebase {
            self.rebase()?;
        }
        self.context.should_refresh.set(false);
        Ok(self.get_workspace())
    }

    pub(super) fn get_workspace(&mut self) -> &mut Workspace {
        self.workspace.as_mut().expect("update_workspace has opened the workspace")
    }

    /// Counts a repeated attempt, and stops new writers if there are too many.
    pub(super) fn count_attempt(&self, attempt_count: &mut u32) {
        *attempt_count += 1;
        if *attempt_count >= ESCALATION_ATTEMPT_COUNT {
            self.context.locks.request_exclusive_access();
        }
    }

    fn rebase(&mut self) -> SqlResult<()> {
        if self.history.is_discarded() {
            return Err(sql_error!(
                SERIALIZATION_FAILURE,
                "the transaction cannot be moved to a new snapshot"
            )
            .with_detail("It is too large to replay."));
        }
        let mut attempt_count = 0;
        while !self.replay_history()? {
            self.count_attempt(&mut attempt_count);
        }
        self.get_workspace().is_valid = true;
        Ok(())
    }

    /// Returns `false` if the replay has locked something that changed while it ran.
    fn replay_history(&mut self) -> SqlResult<bool> {
        let Self { context, workspace: Some(workspace), history, savepoints, .. } = self else {
            return Ok(true);
        };
        workspace.reset(&context.session)?;
        if history.steps.is_empty() {
            return Ok(true);
        }
        context.session.database.engine.replay_count.update(|count| count + 1);
        self.has_replayed = true;
        self.replayed_bytes += history.get_size();
        if self.replayed_bytes > ESCALATION_REPLAY_BYTES {
            context.locks.request_exclusive_access();
        }
        // Replayed statements rebuild the state of deferred constraints, and row changes do not.
        let is_serializable = context.options.isolation == Isolation::Serializable;
        if is_serializable {
            workspace.connection.sql.reset_transaction_state();
        }
        let mut savepoint_states = Vec::new();
        for step in &mut history.steps {
            match step {
                Step::Statement(statement) => {
                    if !replay_statement(context, workspace, statement)? {
                        return Ok(false);
                    }
                }
                Step::RowChanges(changes) => workspace.apply_changes(context, changes)?,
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
        Ok(true)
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
) -> SqlResult<bool> {
    let RecordedStatement { plan, parameters, inputs, outcome, is_rolled_back } = statement;
    update_plan(plan, &workspace.connection.catalog).map_err(|_| create_serialization_error())?;
    let mode = if *is_rolled_back { RunMode::ReplayWithoutLocks } else { RunMode::Replay };
    let run = workspace.run_statement(context, mode, (plan, parameters), inputs, None)?;
    match run.outcome.result {
        Err(error) if is_transient(&error) => Err(error),
        _ if run.is_stale => Ok(false),
        _ if run.outcome != *outcome || !inputs.is_exact() => Err(create_serialization_error()),
        _ => {
            workspace.inserted_rows.add_inserts(&run.writes);
            Ok(true)
        }
    }
}

/// Compiles `plan` again if the schema has changed. The client must not notice the difference.
pub(super) fn update_plan(plan: &mut Rc<Plan>, catalog: &Rc<Catalog>) -> SqlResult<()> {
    if plan.get_catalog().get_hash() != catalog.get_hash() {
        let new_plan = plan.recompile(catalog)?;
        if new_plan.get_columns() != plan.get_columns()
            || new_plan.get_parameter_types() != plan.get_parameter_types()
        {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "cached plan must not change result type"
            ));
        }
        *plan = new_plan;
    }
    Ok(())
}
