//! Expressions outside a query, such as a default or a check over an existing row.

use std::ops::Range;
use std::sync::Arc;

use celldb_sql_binder::routine::{Callee, Routine};
use celldb_sql_binder::tree::Expr;
use celldb_sql_catalog::{Catalog, Table};
use celldb_sql_planner::plan::{Scalar, ScalarKind};
use celldb_sql_types::{Context, SqlError, SqlResult, Value};

use crate::compiler::Compiler;
use crate::compiler::plan_expressions;
use crate::environment::Environment;
use crate::execution::{Execution, SharedNodes};
use crate::expression::{Program, ProgramHost};
use crate::registers::{Register, RegisterFile, RegisterMemory};

pub(crate) struct CompiledExpressions {
    program: Program,
    results: Range<Register>,
    append: Option<ArrayAppend>,
    shared: SharedNodes,
}

/// The parts of a first expression that appends an element to an array parameter.
struct ArrayAppend {
    callee: Arc<Callee>,
    parameter_index: usize,
    element: Program,
    result: Register,
}

impl ArrayAppend {
    fn new(scalar: &Scalar, compiler: &mut Compiler) -> Option<Self> {
        let ScalarKind::Call { callee, arguments } = &scalar.kind else { return None };
        let (Routine::Function(function) | Routine::Operator(function)) = callee.routine else {
            return None;
        };
        let [array, element] = &arguments[..] else { return None };
        let ScalarKind::Parameter(parameter_index) = array.kind else { return None };
        let is_append = ["||", "array_append"].contains(&function.name)
            && array.data_type == scalar.data_type
            && array.data_type.get_element_type() == Some(element.data_type);
        is_append.then(|| {
            let mut builder = compiler.create_builder();
            let result = builder.add_value(element);
            Self { callee: Arc::clone(callee), parameter_index, element: builder.finish(), result }
        })
    }
}

impl CompiledExpressions {
    /// The `expressions` may read the columns of `table`.
    pub fn new(
        expressions: &[Expr],
        table: Option<&Table>,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Self> {
        let plan = plan_expressions(expressions, table, catalog)?;
        let mut compiler = Compiler::new(&plan.definitions, catalog);
        compiler.hoisted_volatility = None;
        let mut builder = compiler.create_builder();
        let results = builder.add_values(&plan.expressions);
        let program = builder.finish();
        let append =
            plan.expressions.first().and_then(|first| ArrayAppend::new(first, &mut compiler));
        Ok(Self { program, results, append, shared: compiler.finish()? })
    }

    /// `row` is a row of the table, or empty.
    pub fn evaluate(
        &self,
        row: &[Value],
        parameters: &[Value],
        environment: &Environment,
    ) -> SqlResult<Vec<Value>> {
        Ok(self.run_program(row, parameters, environment)?.0.drain(self.results.clone()).collect())
    }

    /// Evaluates expressions that read no row, and returns the first.
    pub fn evaluate_first(
        &self,
        parameters: &[Value],
        environment: &Environment,
    ) -> SqlResult<Value> {
        Ok(self.run_program(&[], parameters, environment)?.0.swap_remove(self.results.start))
    }

    /// Like [`evaluate_first`](Self::evaluate_first) for expressions without a subquery. It copies no
    /// parameter, and keeps its registers in `saved_file` for the next call.
    #[inline]
    pub fn evaluate_in_place(
        &self,
        saved_file: &mut Option<RegisterFile>,
        parameters: &mut [Value],
        environment: &Environment,
    ) -> SqlResult<Value> {
        self.run_in_place((&self.program, self.results.start), saved_file, parameters, environment)
    }

    /// Returns the function and the index of the parameter, if the first expression appends an element
    /// to that array.
    #[inline]
    pub fn find_append(&self) -> Option<(&Arc<Callee>, usize)> {
        self.append.as_ref().map(|append| (&append.callee, append.parameter_index))
    }

    /// Like [`evaluate_in_place`](Self::evaluate_in_place), for the element of [`Self::find_append`].
    pub fn evaluate_appended_element(
        &self,
        saved_file: &mut Option<RegisterFile>,
        parameters: &mut [Value],
        environment: &Environment,
    ) -> SqlResult<Value> {
        let append = self.append.as_ref().expect("the expression appends an element");
        self.run_in_place((&append.element, append.result), saved_file, parameters, environment)
    }

    #[inline]
    fn run_in_place(
        &self,
        (program, result): (&Program, Register),
        saved_file: &mut Option<RegisterFile>,
        parameters: &mut [Value],
        environment: &Environment,
    ) -> SqlResult<Value> {
        let (layout, host) =
            (&self.shared.layout, &CallHost { environment, memory: Default::default() });
        let registers = &mut saved_file.get_or_insert_with(|| layout.create_constant_file()).0[..];
        layout.swap_parameters(registers, parameters);
        let result = program.run(registers, host).map(|()| match &registers[result] {
            &Value::Int(integer) => Value::Int(integer),
            &Value::Bool(is_true) => Value::Bool(is_true),
            value => value.copy(),
        });
        layout.swap_parameters(registers, parameters);
        if host.memory.has_large_values() {
            *saved_file = None;
        }
        result
    }

    fn run_program(
        &self,
        row: &[Value],
        parameters: &[Value],
        environment: &Environment,
    ) -> SqlResult<RegisterFile> {
        let mut file = self.shared.layout.create_file(parameters);
        file.0.iter_mut().zip(row).for_each(|(register, value)| register.assign(value));
        let execution =
            Execution { environment: *environment, shared: &self.shared.create_state() };
        self.program.run(&mut file.0, &execution)?;
        Ok(file)
    }
}

/// Runs a program without the state of an [`Execution`], which takes longer to create than a short
/// expression takes to run.
struct CallHost<'e> {
    environment: &'e Environment<'e>,
    memory: RegisterMemory,
}

impl ProgramHost for CallHost<'_> {
    fn get_context(&self) -> &dyn Context {
        self.environment
    }

    #[inline]
    fn call_routine(&self, callee: &Callee, arguments: &[Value]) -> SqlResult<Value> {
        callee.call(arguments, self.environment)
    }

    fn record_large_value(&self, byte_count: usize, registers: &[Value]) -> SqlResult<()> {
        self.memory.record_large_value(byte_count, registers)
    }

    fn call_subplan(&self, index: usize, _: &mut [Value]) -> SqlResult<Value> {
        Err(SqlError::internal(format!("a simple expression has the subplan {index}")))
    }
}
