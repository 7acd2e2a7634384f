//! The interpreter for functions, triggers and `DO`.
//!
//! A call runs inside the statement that makes it. Each embedded statement is compiled when it is
//! first reached, with the variables as its parameters. In a volatile function it is a new command, and
//! in any other it shares the command of the caller.

mod activation;
mod assignment;
mod call;
mod check;
mod compilation;
mod control;
mod definer;
mod diagnostics;
mod enum_labels;
mod frame;
mod loops;
mod schema_change;
mod settings;
mod statement;
mod subtransaction;
mod trigger_call;
mod utility;

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use celldb_sql_binder::bind::{Recording, Shape};
use celldb_sql_binder::routine::{Callee, has_null};
use celldb_sql_catalog::{
    Catalog, Function, FunctionResult, Oid, Parameter, TypeDescriptor, ValueType,
};
use celldb_sql_parser::ast::Language;
use celldb_sql_parser::ast::procedural::Body;
use celldb_sql_types::{RowIterator, SqlError, SqlResult, Type, Value, Volatility, sql_error};

use self::activation::{Activation, CallKey, IdleActivations, run_call};
pub use self::call::Continuation;
pub(crate) use self::call::{
    CallMode, CallOutcome, is_nested_call, run_anonymous_block, run_procedure,
};
pub(crate) use self::check::{check_function_support, check_trigger_condition};
pub(crate) use self::compilation::FunctionStatementCache;
use self::control::Flow;
use self::frame::Frame;
pub(crate) use self::schema_change::{CatalogVersion, RunningStatement, run_definition};
use self::settings::SettingState;
pub(crate) use self::trigger_call::{TriggerEvent, fire_trigger, test_trigger_condition};
use crate::environment::Environment;
use crate::rows::RowBuffer;
use crate::write::TransitionRows;

/// The stack that nested calls may use. The rest of a coroutine's 8 MiB is left for compiling and
/// running the innermost statement.
const MAX_STACK_BYTES: usize = 1536 << 10;

/// The state of the interpreter in one session.
#[derive(Default)]
pub(crate) struct ProceduralState {
    /// An address in the stack frame of the outermost running call.
    stack_base: Cell<Option<usize>>,
    pub settings: SettingState,
    pub catalog_version: Cell<CatalogVersion>,
    /// See [`ExecutorState::take_nested_schema_change`](crate::ExecutorState::take_nested_schema_change).
    pub has_changed_schema: Cell<bool>,
    /// Names the running code, if that cannot run DDL.
    definition_refusal: Cell<Option<&'static str>>,
    idle_activations: IdleActivations,
    /// The tables of the queries of the running loops.
    loop_table_ids: RefCell<Vec<Oid>>,
    /// The last error from `RAISE` with an SQLSTATE that would be uncatchable if the server raised it.
    raised_error: RefCell<Option<SqlError>>,
    /// The value of `pg_trigger_depth`.
    trigger_depth: Cell<u32>,
    /// Those of the innermost running trigger that has transition tables.
    transition_rows: RefCell<Option<TransitionRows>>,
}

impl ProceduralState {
    pub(crate) fn run_with_transition_rows<T>(
        &self,
        rows: Option<TransitionRows>,
        run: impl FnOnce() -> T,
    ) -> T {
        let outer_rows = self.transition_rows.replace(rows);
        let result = run();
        self.transition_rows.replace(outer_rows);
        result
    }

    pub(crate) fn open_transition_table(&self, is_new: bool) -> SqlResult<RowIterator> {
        let rows = self.transition_rows.borrow().as_ref().map(|rows| rows.read_rows(is_new));
        rows.ok_or_else(|| SqlError::internal("no running trigger has transition tables"))
    }

    pub(crate) fn get_trigger_depth(&self) -> u32 {
        self.trigger_depth.get()
    }

    /// Runs a trigger, or a referential action, which is one in PostgreSQL.
    pub(crate) fn enter_trigger<T>(&self, run: impl FnOnce() -> T) -> T {
        self.trigger_depth.update(|depth| depth + 1);
        let result = run();
        self.trigger_depth.update(|depth| depth - 1);
        result
    }

    fn enter_call<T>(&self, call: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
        let outer_base = self.stack_base.get();
        let address = std::ptr::from_ref(&outer_base).addr();
        if address.abs_diff(outer_base.unwrap_or(address)) > MAX_STACK_BYTES {
            return Err(sql_error!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded"));
        }
        self.stack_base.set(outer_base.or(Some(address)));
        let result = call();
        self.stack_base.set(outer_base);
        result
    }
}

/// A function or a trigger, and the table for which it runs, the trigger whose transition tables it
/// reads, or 0.
type BodyKey = (Oid, Oid);

/// What `RETURN` accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ResultKind {
    Nothing,
    Value,
    Row,
    /// No expression: the result is the values of the output parameters.
    Outputs,
}

/// One running call.
struct Interpreter<'a> {
    caller: &'a Environment<'a>,
    activation: Box<Activation>,
}

impl<'a> Interpreter<'a> {
    fn new(caller: &'a Environment<'a>, body: &Body, cache_key: Option<BodyKey>) -> Self {
        let activation = Activation {
            prepared: Vec::new(),
            declared_shapes: Default::default(),
            new_catalog: None,
            catalog_version: caller.catalog_version,
            search_path: None,
            parsed_search_path: None,
            read_ids: Vec::new(),
            trigger_id: None,
            is_atomic: true,
            is_in_subtransaction: false,
            transaction_end: None,
            resume_points: Vec::new(),
            cache_key,
            name_priority: body.name_priority,
            bindings: None,
            is_volatile: true,
            frame: Frame::default(),
            variable_memory: Default::default(),
            result_kind: ResultKind::Nothing,
            result_columns: Arc::default(),
            input_indexes: Vec::new(),
            row_parameters: Vec::new(),
            output_indexes: Vec::new(),
            returns_set: false,
            returns_row: false,
            result_type: None,
            is_sql: false,
            result_rows: RowBuffer::default(),
            returned_value: None,
            row_count: 0,
            caught_error: None,
        };
        Self { caller, activation: Box::new(activation) }
    }

    /// Applies the attributes of `function`. `context_id` completes its [`BodyKey`].
    fn from_attributes(caller: &'a Environment<'a>, function: &Function, context_id: Oid) -> Self {
        let definer = caller.state.procedural.settings.definer.get();
        let search_path =
            function.find_search_path().map(|text| caller.host.parse_search_path(text, definer));
        let mut interpreter =
            Self::new(caller, &function.body.tree, Some((function.id, context_id)));
        interpreter.search_path = function.find_search_path().map(Into::into);
        interpreter.new_catalog = search_path
            .as_ref()
            .and_then(|path| caller.catalog.apply_search_path(path))
            .map(Arc::new);
        interpreter.parsed_search_path = search_path;
        interpreter.is_volatile = function.volatility == Volatility::Volatile;
        interpreter.bindings = function.body.bindings.clone();
        interpreter.returns_set = function.returns_set;
        interpreter.is_sql = function.body.language == Language::Sql;
        interpreter
    }

    fn for_function(caller: &'a Environment<'a>, function: &Function) -> Self {
        let mut interpreter = Self::from_attributes(caller, function, 0);
        interpreter.result_kind = match function.result {
            FunctionResult::Value(ValueType::Scalar(Type::Void)) => ResultKind::Nothing,
            FunctionResult::Value(
                ValueType::Scalar(_) | ValueType::Domain(..) | ValueType::CompositeArray(_),
            ) => ResultKind::Value,
            FunctionResult::Value(ValueType::Row(_)) | FunctionResult::Trigger => ResultKind::Row,
            FunctionResult::Outputs => ResultKind::Outputs,
        };
        interpreter.result_columns = function.get_columns(caller.catalog).into();
        interpreter.returns_row = function.returns_row();
        interpreter.result_type = function.get_result_type();
        interpreter.declare_parameters(function);
        if !interpreter.is_sql {
            interpreter.frame.declare_found();
        }
        interpreter
    }

    /// Declares first the parameters that have a number: the inputs in the language `sql`, and all in
    /// PL/pgSQL. A row is also a variable with fields, which follows them.
    fn declare_parameters(&mut self, function: &Function) {
        let (catalog, is_sql) = (self.caller.catalog, self.is_sql);
        let parameters =
            function.parameters.iter().filter(|parameter| !is_sql || parameter.mode.is_input());
        self.frame.qualifier = Some(function.name.as_str().into());

        for Parameter { name, mode, value_type, .. } in parameters.clone() {
            let name = if matches!(value_type, ValueType::Row(_)) { "" } else { name };
            let index = self.frame.declare_value(name, value_type.describe(catalog), Value::Null);
            self.input_indexes.extend(mode.is_input().then_some(index));
            self.output_indexes.extend(mode.is_output().then_some(index));
        }
        self.frame.numbered_count = self.frame.variables.len();
        for (numbered_index, Parameter { name, value_type, .. }) in parameters.enumerate() {
            if let ValueType::Row(id) = *value_type {
                let index = self.frame.declare(name, Shape::from_relation(id, catalog));
                self.row_parameters.push((numbered_index, index, id));
                if let Some(output) =
                    self.output_indexes.iter_mut().find(|output| **output == numbered_index)
                {
                    *output = index;
                }
            }
        }
    }

    fn assign_arguments(&mut self, arguments: &[Value]) -> SqlResult<()> {
        let Activation { frame, input_indexes, .. } = &mut *self.activation;
        input_indexes
            .iter()
            .zip(arguments)
            .for_each(|(&index, value)| frame.set_value(index, value.copy()));
        for position in 0..self.row_parameters.len() {
            let (numbered_index, index, relation_id) = self.row_parameters[position];
            let value = self.frame.get_value(numbered_index).clone();
            self.assign_variable(index, value, TypeDescriptor::from_relation(relation_id))?;
        }
        Ok(())
    }

    fn get_catalog(&self) -> &Arc<Catalog> {
        self.new_catalog.as_ref().unwrap_or(self.caller.catalog)
    }

    fn get_state(&self) -> &'a ProceduralState {
        &self.caller.state.procedural
    }

    fn compute_value(&mut self, function: &Function) -> SqlResult<Value> {
        if self.is_sql
            && self.result_kind == ResultKind::Value
            && function.settings.is_empty()
            && !self.is_definer(function)
            && let Some(query) = function.body.find_query()
            && let Some((value, source)) = self.evaluate_directly(query)?
        {
            let target = self.result_columns[0].get_type();
            if source.data_type != target.data_type {
                self.check_result_columns(&self.describe_embedded(query)?)?;
            }
            return self.convert(value, source, target);
        }
        if let Some(value) = self.run_function(function)? {
            return Ok(value);
        }
        Ok(match std::mem::take(&mut self.result_rows).into_rows().pop() {
            Some(row) if self.returns_row => frame::build_row(&self.result_columns, row)?,
            row => row.and_then(|mut row| row.pop()).unwrap_or(Value::Null),
        })
    }

    fn compute_rows(&mut self, function: &Function) -> SqlResult<RowBuffer> {
        if let Some(value) = self.run_function(function)? {
            self.result_rows.push(vec![value])?;
        }
        Ok(std::mem::take(&mut self.result_rows))
    }

    fn run_function(&mut self, function: &Function) -> SqlResult<Option<Value>> {
        self.run_with_role(function, |interpreter| interpreter.run_with_settings(function))
    }

    fn run_with_settings(&mut self, function: &Function) -> SqlResult<Option<Value>> {
        if function.settings.is_empty() {
            return self.run_body(&function.body.tree);
        }
        let (search_path, host) = (self.search_path.clone(), self.caller.host);
        self.get_state().settings.run_with_clauses(&function.settings, search_path, host, || {
            self.run_body(&function.body.tree)
        })
    }

    /// Returns the scalar value of `RETURN`. Any other result is in `result_rows`, where a null row is
    /// no row.
    fn run_body(&mut self, body: &Body) -> SqlResult<Option<Value>> {
        if !self.is_resuming() {
            self.frame.set_found(false);
        }
        let flow = self.run_block(&body.block)?;
        if let Some((value, source)) = self.returned_value.take() {
            return self.convert(value, source, self.result_columns[0].get_type()).map(Some);
        }
        if !self.is_sql && !self.returns_set {
            match (self.result_kind, flow) {
                (_, Flow::Suspend) => {}
                (ResultKind::Outputs, _) => self.add_result(None)?,
                (ResultKind::Nothing, _) => {
                    self.result_rows.push(vec![Value::Text(String::new())])?
                }
                (_, Flow::Return) => {}
                _ => {
                    return Err(sql_error!(
                        FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                        "control reached end of function without RETURN"
                    ));
                }
            }
        }
        Ok(None)
    }
}

/// Returns the function as it is declared, which may be polymorphic.
fn get_function<'a>(callee: &Callee, environment: &Environment<'a>) -> SqlResult<&'a Function> {
    environment.catalog.get_function(callee.get_user_function_id().unwrap_or_default())
}

/// Passes an interpreter that has the `arguments` to `run`, unless the call of a strict function is omitted.
fn call_function<T>(
    callee: &Callee,
    arguments: &[Value],
    environment: &Environment,
    run: impl FnOnce(&mut Interpreter, &Function) -> SqlResult<T>,
) -> SqlResult<Option<T>> {
    let function = get_function(callee, environment)?;
    if function.is_strict && has_null(arguments) {
        return Ok(None);
    }
    let create = || {
        let instance = callee.find_user_function(environment.catalog);
        Interpreter::for_function(environment, instance.as_deref().unwrap_or(function))
    };
    run_call(
        CallKey::Function(function.id, callee.get_type_arguments()),
        environment,
        create,
        |interpreter| {
            interpreter.assign_arguments(arguments)?;
            run(interpreter, function).map(Some)
        },
    )
}

pub(crate) fn call_for_value(
    callee: &Callee,
    arguments: &[Value],
    environment: &Environment,
) -> SqlResult<Value> {
    let value = call_function(callee, arguments, environment, |interpreter, function| {
        interpreter.compute_value(function)
    })?;
    Ok(value.unwrap_or(Value::Null))
}

pub(crate) fn call_for_rows(
    callee: &Callee,
    arguments: Vec<Value>,
    environment: &Environment,
) -> SqlResult<RowIterator> {
    let rows = call_function(callee, &arguments, environment, |interpreter, function| {
        interpreter.compute_rows(function)
    })?;
    let (mut rows, function) = (rows.unwrap_or_default(), get_function(callee, environment)?);
    if rows.get_rows().is_empty() && !function.returns_set {
        rows.push(vec![Value::Null; callee.result_types.len()])?;
    }
    Ok(rows.into_row_iterator())
}

/// Compiles the statements of a function in the language `sql`, to report their errors.
pub(crate) fn check_sql_function(function: &Function, environment: &Environment) -> SqlResult<()> {
    Interpreter::for_function(environment, function).check_sql_body(&function.body.tree)
}

/// Binds the expression of `CREATE FUNCTION ... RETURN`.
pub(crate) fn record_return_clause(
    function: &Function,
    environment: &Environment,
) -> SqlResult<Recording> {
    let query = function.body.find_query().ok_or_else(|| {
        sql_error!(INVALID_FUNCTION_DEFINITION, "RETURN is valid only in the language sql")
    })?;
    // The names are those of the creating session, even with `SET search_path`.
    let function = &Function { settings: Vec::new(), ..function.clone() };
    Interpreter::for_function(environment, function).record_bindings(query)
}
