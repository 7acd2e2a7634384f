//! `CALL` and `DO`, which can end their transaction. See `journal/procedure-commits.md`.
//!
//! `COMMIT` unwinds the interpreter. Each enclosing construct adds a [`ResumePoint`], and the result is
//! a [`Continuation`] that borrows nothing of the transaction. Resuming descends along those points.

use std::sync::Arc;

use celldb_quota::WorkingMemory;
use celldb_sql_catalog::{Catalog, Function, Oid};
use celldb_sql_parser::ast::procedural::{Body, Embedded, Target, TransactionEnd};
use celldb_sql_parser::ast::{Definition, ExprKind, FunctionCall, Statement};
use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};

use super::Interpreter;
use super::activation::{CallKey, run_call};
use super::control::Flow;
use super::enum_labels::list_label_renames;
use super::frame::Frame;
use super::loops::LoopPosition;
use super::statement::{Outcome, RowLimit};
use super::utility::create_non_volatile_error;
use crate::environment::Environment;

/// A call that waits for the end of its transaction. It can be resumed any number of times.
#[derive(Clone)]
pub struct Continuation {
    pub end: TransactionEnd,
    /// The definition with which the call began. Absent for `DO`.
    procedure: Option<Arc<Function>>,
    /// Has the labels of the enum values in `frame`.
    catalog: Arc<Catalog>,
    frame: Frame,
    row_count: u64,
    /// Innermost first.
    resume_points: Vec<ResumePoint>,
}

#[derive(Clone)]
pub(super) enum ResumePoint {
    /// The number of variables outside a block or a loop.
    Scope(usize),
    Instruction(usize),
    /// The index of a branch. `ELSE` follows the others.
    Branch(usize),
    Handler(usize, Box<SqlError>),
    /// With the catalog that has the labels of the enum values in the position.
    Loop(LoopPosition, Arc<Catalog>),
    Call(Box<Continuation>),
    TransactionEnd,
}

#[derive(Clone, Copy)]
pub(crate) enum CallMode<'a> {
    /// The call cannot end the transaction.
    Atomic,
    NonAtomic,
    Resumed(&'a Continuation),
}

pub(crate) enum CallOutcome {
    /// With the values of the output parameters.
    Finished(Vec<Value>),
    Suspended(Box<Continuation>),
}

pub(crate) fn run_anonymous_block(
    body: &Body,
    mode: CallMode,
    environment: &Environment,
) -> SqlResult<CallOutcome> {
    body.check_assignments()?;
    let mut memory = WorkingMemory::default();
    memory.resize(body.byte_count)?;
    let mut interpreter = Interpreter::new(environment, body, None);
    interpreter.frame.declare_found();
    interpreter.enter_mode(mode)?;
    environment.state.procedural.enter_call(|| interpreter.run_body(body))?;
    Ok(interpreter.finish_call(|| None))
}

/// `compute_inputs` returns the procedure and its inputs. A resumed call has them already.
pub(crate) fn run_procedure(
    compute_inputs: impl FnOnce() -> SqlResult<(Oid, Vec<Value>)>,
    mode: CallMode,
    environment: &Environment,
) -> SqlResult<CallOutcome> {
    if let CallMode::Resumed(Continuation { procedure: Some(procedure), .. }) = mode {
        let mut interpreter = Interpreter::for_function(environment, procedure);
        if environment.catalog.get_function(procedure.id).ok() != Some(procedure) {
            interpreter.cache_key = None;
        }
        interpreter.enter_mode(mode)?;
        environment.state.procedural.enter_call(|| interpreter.run_function(procedure))?;
        return Ok(interpreter.finish_call(|| Some(Arc::clone(procedure))));
    }
    let (id, inputs) = compute_inputs()?;
    let procedure = environment.catalog.get_function(id)?;
    let create = || Interpreter::for_function(environment, procedure);
    run_call(CallKey::Function(id, Default::default()), environment, create, |interpreter| {
        let variable_count = interpreter.frame.variables.len();
        interpreter.assign_arguments(&inputs)?;
        interpreter.enter_mode(
            if procedure.settings.is_empty() && !interpreter.is_definer(procedure) {
                mode
            } else {
                CallMode::Atomic
            },
        )?;
        interpreter.run_function(procedure)?;
        let outcome = interpreter.finish_call(|| Some(Arc::new(procedure.clone())));
        interpreter.frame.truncate(variable_count);
        Ok(outcome)
    })
}

/// Returns whether `statement` is `CALL` or `DO`.
pub(crate) fn is_nested_call(statement: &Statement) -> bool {
    match statement {
        Statement::Definition(definition) => matches!(**definition, Definition::Do(_)),
        _ => matches!(statement, Statement::Call(_)),
    }
}

impl Interpreter<'_> {
    fn enter_mode(&mut self, mode: CallMode) -> SqlResult<()> {
        self.is_atomic = matches!(mode, CallMode::Atomic);
        let CallMode::Resumed(continuation) = mode else { return Ok(()) };
        let Continuation { catalog, mut frame, row_count, resume_points, .. } =
            continuation.clone();
        frame.update_labels(&list_label_renames(&catalog, self.get_catalog()));
        (self.frame, self.row_count, self.resume_points) = (frame, row_count, resume_points);
        self.check_row_shapes()
    }

    fn finish_call(
        &mut self,
        get_procedure: impl FnOnce() -> Option<Arc<Function>>,
    ) -> CallOutcome {
        let Some(end) = self.transaction_end.take() else {
            let outputs = std::mem::take(&mut self.result_rows).into_rows().pop();
            let create_nulls = || vec![Value::Null; self.result_columns.len()];
            return CallOutcome::Finished(outputs.unwrap_or_else(create_nulls));
        };
        CallOutcome::Suspended(Box::new(Continuation {
            end,
            procedure: get_procedure(),
            catalog: Arc::clone(self.get_catalog()),
            frame: self.frame.clone(),
            row_count: self.row_count,
            resume_points: std::mem::take(&mut self.resume_points),
        }))
    }

    pub(super) fn is_resuming(&self) -> bool {
        !self.resume_points.is_empty()
    }

    /// Returns `flow`. If that is a suspension, it will resume through `create_point`.
    pub(super) fn pass_flow<'b>(
        &mut self,
        flow: Flow<'b>,
        create_point: impl FnOnce() -> ResumePoint,
    ) -> Flow<'b> {
        if matches!(flow, Flow::Suspend) {
            self.resume_points.push(create_point());
        }
        flow
    }

    fn suspend(&mut self, end: TransactionEnd, point: ResumePoint) -> Flow<'static> {
        self.transaction_end = Some(end);
        self.pass_flow(Flow::Suspend, || point)
    }

    pub(super) fn run_transaction_end(&mut self, end: TransactionEnd) -> SqlResult<Flow<'static>> {
        if self.resume_points.pop().is_some() {
            return Ok(Flow::Next);
        }
        if self.is_atomic {
            return Err(sql_error!(
                INVALID_TRANSACTION_TERMINATION,
                "invalid transaction termination"
            ));
        }
        if self.is_in_subtransaction {
            let command = if end.is_commit { "commit" } else { "roll back" };
            return Err(sql_error!(
                INVALID_TRANSACTION_TERMINATION,
                "cannot {command} while a subtransaction is active"
            ));
        }
        Ok(self.suspend(end, ResumePoint::TransactionEnd))
    }

    /// Runs a static `CALL` or `DO` of PL/pgSQL.
    pub(super) fn run_nested_call(&mut self, embedded: &Embedded) -> SqlResult<Flow<'static>> {
        if !self.is_volatile {
            return Err(create_non_volatile_error());
        }
        let point = self.resume_points.pop();
        let mode = match &point {
            Some(ResumePoint::Call(continuation)) => CallMode::Resumed(continuation),
            _ if self.is_atomic || self.is_in_subtransaction => CallMode::Atomic,
            _ => CallMode::NonAtomic,
        };
        self.refresh_catalog()?;
        let outcome = match &embedded.statement {
            Statement::Definition(definition) if let Definition::Do(body) = &**definition => {
                run_anonymous_block(body, mode, &self.create_environment())?
            }
            Statement::Call(call) => self.call_with_targets(embedded, call, mode)?,
            _ => return Err(SqlError::internal("the statement is neither CALL nor DO")),
        };
        Ok(match outcome {
            CallOutcome::Finished(_) => Flow::Next,
            CallOutcome::Suspended(continuation) => {
                self.suspend(continuation.end, ResumePoint::Call(continuation))
            }
        })
    }

    /// Assigns the outputs of the procedure to the variables that are its arguments.
    fn call_with_targets(
        &mut self,
        embedded: &Embedded,
        call: &FunctionCall,
        mode: CallMode,
    ) -> SqlResult<CallOutcome> {
        let catalog = Arc::clone(self.get_catalog());
        let (procedure, inputs) = match mode {
            CallMode::Resumed(Continuation { procedure: Some(procedure), .. }) => {
                (&**procedure, Vec::new())
            }
            _ => {
                let compiled = Arc::clone(&self.prepare_statement(embedded)?.compiled);
                let mut outcome =
                    self.run_compiled(&compiled, &self.frame.values, RowLimit::Keep(1))?;
                let procedure = catalog.get_function(compiled.procedure_id.unwrap_or_default())?;
                (procedure, outcome.rows.pop().unwrap_or_default())
            }
        };
        let targets = list_output_targets(procedure, call)?;
        let outcome =
            run_procedure(|| Ok((procedure.id, inputs)), mode, &self.create_environment())?;
        if let CallOutcome::Finished(outputs) = &outcome {
            let columns = procedure.get_columns(&catalog);
            for (target, (value, column)) in targets.iter().zip(outputs.iter().zip(columns)) {
                self.assign_target(target, value.clone(), column.get_type())?;
            }
        }
        Ok(outcome)
    }

    /// Runs a procedure for `EXECUTE` or for the language `sql`. Its outputs are the only row.
    pub(super) fn call_for_row(
        &self,
        procedure_id: Oid,
        mut inputs: Outcome,
    ) -> SqlResult<Outcome> {
        if !self.is_volatile {
            return Err(create_non_volatile_error());
        }
        let (environment, inputs) =
            (&self.create_environment(), inputs.rows.pop().unwrap_or_default());
        let procedure = environment.catalog.get_function(procedure_id)?;
        Ok(match run_procedure(|| Ok((procedure_id, inputs)), CallMode::Atomic, environment)? {
            CallOutcome::Finished(outputs) if procedure.get_outputs().next().is_some() => {
                Outcome::from_row(procedure.get_columns(environment.catalog).into(), outputs)
            }
            _ => Outcome::default(),
        })
    }
}

fn list_output_targets(procedure: &Function, call: &FunctionCall) -> SqlResult<Vec<Target>> {
    let outputs =
        procedure.parameters.iter().enumerate().filter(|(_, output)| output.mode.is_output());
    let find_target = |(index, output): (usize, &celldb_sql_catalog::Parameter)| {
        let named = call.named_arguments.iter().find(|(name, _)| *name == output.name);
        match call.arguments.get(index).or(named.map(|(_, value)| value)).map(|value| &value.kind) {
            Some(ExprKind::Column { table: None, name }) => {
                Ok(Target { variable: name.clone(), field: None })
            }
            Some(ExprKind::Column { table: Some(table), name }) => {
                Ok(Target { variable: table.name.clone(), field: Some(name.clone()) })
            }
            Some(ExprKind::Parameter(_)) => {
                Err(SqlError::unsupported("assignment to a parameter by its number"))
            }
            _ => Err(sql_error!(
                SYNTAX_ERROR,
                "procedure parameter \"{}\" is an output parameter but corresponding argument is not writable",
                output.name
            )),
        }
    };
    outputs.map(find_target).collect()
}
