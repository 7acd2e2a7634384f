//! Everything that a statement can call, behind one type: [`Callee`].
//!
//! A connection registers a few dispatching functions with SQLite instead of one per overload.
//! Their first argument is a callee's descriptor (see [`descriptor`]).

mod administration;
mod aggregate;
mod descriptor;
pub(crate) mod enumeration;
pub(crate) mod extension;
pub(crate) mod internal;
mod json_record;
mod range_frame;
pub(crate) mod row_input;
mod session;
mod sorted_rows;
pub(crate) mod subplan;

use celldb_sql_types::{
    Context, Cost, Function, Implementation, MAX_VALUE_BYTES, ResolvedCall, RowIterator, SqlError,
    SqlResult, Type, Value, Volatility, compare_values, count_steps, find_cast, offload_call,
    run_with_cost, should_offload, sql_error,
};

pub(crate) use aggregate::{AggregateMode, AggregateState, SortDirection};
pub(crate) use descriptor::{
    ARGUMENT_STEP, CallStep, STEP_SEPARATOR, find_callee, find_nested_call,
};
pub(crate) use range_frame::{RangeBound, RangeFrame};
pub(crate) use session::{has_side_effect, is_advisory_function, list_session_functions};

use crate::environment::Environment;
use crate::row_buffer::OwnedValues;
use crate::system_catalog::{CatalogFunction, SystemRelation};
use crate::tree::Comparison;

/// Returns whether `name` may be that of a built-in function that returns a random value.
pub(crate) fn is_random_name(name: &str) -> bool {
    name.contains("random") || name.starts_with("uuid_generate")
}

/// A routine together with the concrete types of one call.
#[derive(Clone, Debug)]
pub(crate) struct Callee {
    pub routine: Routine,
    pub argument_types: Vec<Type>,
    /// One type, or one for each column of a set-returning routine.
    pub result_types: Vec<Type>,
    /// Compile-time arguments, whose meaning the routine defines.
    pub options: Vec<i64>,
    pub volatility: Volatility,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Routine {
    Function(&'static Function),
    Operator(&'static Function),
    /// `value operator ANY (array)`.
    Any(&'static Function),
    /// `value operator ALL (array)`.
    All(&'static Function),
    Builtin(&'static Builtin),
    Catalog(&'static CatalogFunction),
    SystemRelation(&'static SystemRelation),
}

/// A routine that this crate implements, because it needs the host or stands for syntax.
#[derive(Debug)]
pub(crate) struct Builtin {
    pub name: &'static str,
    pub volatility: Volatility,
    /// A null argument gives null without a call.
    pub is_strict: bool,
    pub body: Body,
}

pub(crate) type ScalarBody = fn(&Callee, &[Value], &Environment) -> SqlResult<Value>;
pub(crate) type PureBody = fn(&Callee, &[Value], &dyn Context) -> SqlResult<Value>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Body {
    /// Reads neither the clock nor random bytes, and runs on a worker if its arguments are large.
    Pure(PureBody),
    Scalar(ScalarBody),
    Set(fn(&Callee, Vec<Value>, &Environment) -> SqlResult<RowIterator>),
}

impl PartialEq for Callee {
    fn eq(&self, other: &Self) -> bool {
        self.routine.get_identity() == other.routine.get_identity()
            && self.argument_types == other.argument_types
            && self.result_types == other.result_types
            && self.options == other.options
    }
}

impl Callee {
    /// Returns a call of `resolved` in the role that `create_routine` gives it.
    pub fn from_resolved(
        create_routine: fn(&'static Function) -> Routine,
        resolved: ResolvedCall,
    ) -> Self {
        let ResolvedCall { function, argument_types, result_type } = resolved;
        let result_types = match function.implementation {
            Implementation::Set { columns, .. } if !columns.is_empty() => {
                columns.iter().map(|&(_, column_type)| column_type).collect()
            }
            _ => vec![result_type],
        };
        let (routine, volatility) =
            (create_routine(function), get_call_volatility(function, &argument_types));
        Self { routine, argument_types, result_types, options: Vec::new(), volatility }
    }

    pub fn from_builtin(
        builtin: &'static Builtin,
        argument_types: Vec<Type>,
        result_types: Vec<Type>,
    ) -> Self {
        let (routine, volatility) = (Routine::Builtin(builtin), builtin.volatility);
        Self { routine, argument_types, result_types, options: Vec::new(), volatility }
    }

    pub fn with_options(self, options: Vec<i64>) -> Self {
        Self { options, ..self }
    }

    pub fn is_random(&self) -> bool {
        self.is_volatile() && is_random_name(self.get_name())
    }

    /// Returns whether this is a built-in function that changes a sequence or a setting.
    pub fn is_session_write(&self) -> bool {
        ["nextval", "set_config", "setval"].contains(&self.get_name())
    }

    pub fn is_volatile_user_function(&self) -> bool {
        self.is_volatile() && self.get_user_function_id().is_some()
    }

    /// Returns the name of the function, or the symbol of the operator.
    pub fn get_name(&self) -> &'static str {
        self.routine.get_identity().1
    }

    /// Returns the id of the user's function that this calls.
    pub fn get_user_function_id(&self) -> Option<u32> {
        let is_user_call = [&internal::USER_VALUE, &internal::USER_ROWS]
            .iter()
            .any(|builtin| builtin.name == self.get_name());
        self.options.first().filter(|_| is_user_call).map(|&id| id as u32)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility == Volatility::Volatile
    }

    pub fn get_result_type(&self) -> Type {
        match self.result_types[..] {
            [result_type] => result_type,
            _ => Type::Record,
        }
    }

    /// Returns whether this is a scalar library function or operator that maps any null argument to null.
    pub fn is_strict_scalar(&self) -> bool {
        matches!(self.routine, Routine::Function(function) | Routine::Operator(function) if function.is_strict)
            && !self.returns_set()
    }

    pub fn returns_set(&self) -> bool {
        match self.routine {
            Routine::Function(function) => {
                matches!(function.implementation, Implementation::Set { .. })
            }
            Routine::Builtin(builtin) => matches!(builtin.body, Body::Set(_)),
            Routine::SystemRelation(_) => true,
            _ => false,
        }
    }

    #[inline]
    pub fn call(&self, arguments: &[Value], environment: &Environment) -> SqlResult<Value> {
        if self.result_types.first() != Some(&Type::RECORD_ARRAY) {
            return self.call_routine(arguments, environment);
        }
        let rows = self.call_routine(arguments, environment)?;
        run_with_cost(Cost::of_value(&rows), || rows.check_text_size())?;
        Ok(rows)
    }

    #[inline]
    fn call_routine(&self, arguments: &[Value], environment: &Environment) -> SqlResult<Value> {
        match self.routine {
            Routine::Function(function) | Routine::Operator(function) => {
                function.call(arguments, environment)
            }
            Routine::Any(_) | Routine::All(_) => {
                self.call_pure(Self::quantify, arguments, environment)
            }
            Routine::Builtin(Builtin { is_strict: true, .. })
            | Routine::Catalog(CatalogFunction { is_strict: true, .. })
                if has_null(arguments) =>
            {
                Ok(Value::Null)
            }
            Routine::Builtin(Builtin { body: Body::Pure(body), .. }) => {
                self.call_pure(*body, arguments, environment)
            }
            Routine::Builtin(Builtin { body: Body::Scalar(body), .. }) => {
                body(self, arguments, environment)
            }
            Routine::Catalog(function) => {
                (function.implementation)(environment.catalog, environment.host, arguments)
            }
            _ => Err(self.create_misuse_error()),
        }
    }

    fn call_pure(
        &self,
        body: PureBody,
        arguments: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Value> {
        if !should_offload(Cost::of_call(arguments)) {
            return body(self, arguments, context);
        }
        let callee = self.clone();
        offload_call(arguments, context, move |arguments, context| {
            body(&callee, arguments, context)
        })
    }

    /// Calls a set-returning routine.
    pub fn open_rows(
        &self,
        arguments: Vec<Value>,
        environment: &Environment,
    ) -> SqlResult<RowIterator> {
        match self.routine {
            Routine::Function(Function { is_strict: true, .. }) if has_null(&arguments) => {
                Ok(Box::new(std::iter::empty()))
            }
            Routine::Function(function) => {
                function.open_rows(&OwnedValues(arguments).0, environment)
            }
            Routine::Builtin(Builtin { body: Body::Set(body), .. }) => {
                body(self, arguments, environment)
            }
            Routine::SystemRelation(relation) => {
                let rows = (relation.get_rows)(environment.catalog, environment.host)?;
                Ok(Box::new(rows.into_iter().map(Ok)))
            }
            _ => Err(self.create_misuse_error()),
        }
    }

    /// Applies the operator of `ANY` or `ALL` to each element, until one decides the result.
    fn quantify(&self, arguments: &[Value], context: &dyn Context) -> SqlResult<Value> {
        let (operator, decisive_result) = match self.routine {
            Routine::Any(operator) => (operator, true),
            Routine::All(operator) => (operator, false),
            _ => return Err(self.create_misuse_error()),
        };
        let [left, Value::Array(elements)] = arguments else { return Ok(Value::Null) };
        let comparison = Comparison::from_symbol(operator.name)
            .filter(|_| matches!(operator.implementation, Implementation::Native));
        let mut result = Value::Bool(!decisive_result);
        for element in elements {
            count_steps(1)?;
            let element_result = match comparison {
                Some(comparison) => {
                    compare(comparison, left, element, self.argument_types[0], context)?
                }
                None => operator.call(&[left.clone(), element.clone()], context)?,
            };
            match element_result {
                Value::Bool(value) if value == decisive_result => return Ok(element_result),
                Value::Null => result = Value::Null,
                _ => {}
            }
        }
        Ok(result)
    }

    fn create_misuse_error(&self) -> SqlError {
        SqlError::internal(format!("invalid call of the routine \"{self}\""))
    }
}

pub(crate) fn is_null(value: &Value) -> bool {
    matches!(value, Value::Null)
}

pub(crate) fn has_null(values: &[Value]) -> bool {
    values.iter().any(is_null)
}

/// Applies a comparison operator to two values of `data_type`, either of which may be null.
pub(crate) fn compare(
    comparison: Comparison,
    left: &Value,
    right: &Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<Value> {
    if is_null(left) || is_null(right) {
        return Ok(Value::Null);
    }
    let ordering = compare_values(left, right, data_type, context)?;
    Ok(Value::Bool(comparison.is_satisfied_by(ordering)))
}

/// Returns whether two values of `data_type` differ, where null equals null.
pub(crate) fn is_distinct(
    left: &Value,
    right: &Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<bool> {
    if is_null(left) || is_null(right) {
        return Ok(is_null(left) != is_null(right));
    }
    Ok(compare_values(left, right, data_type, context)?.is_ne())
}

/// Collects the arguments of a call. Each is a copy, even if all refer to one column, so their
/// total size is limited.
pub(crate) fn collect_arguments(
    arguments: impl Iterator<Item = SqlResult<Value>>,
) -> SqlResult<Vec<Value>> {
    const MAX_TOTAL_BYTES: usize = 4 * MAX_VALUE_BYTES;
    let (mut values, mut total_bytes) = (Vec::with_capacity(arguments.size_hint().0), 0);
    for argument in arguments {
        let value = argument?;
        total_bytes += value.get_size();
        if total_bytes > MAX_TOTAL_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the arguments of a call exceed the limit of {MAX_TOTAL_BYTES} bytes"
            ));
        }
        values.push(value);
    }
    Ok(values)
}

/// PostgreSQL inlines the functions that only cast their arguments to `text`, so a call is as
/// stable as those casts.
fn get_call_volatility(function: &Function, argument_types: &[Type]) -> Volatility {
    if !matches!(function.name, "||" | "quote_literal" | "quote_nullable") {
        return function.volatility;
    }
    let casts = argument_types.iter().filter_map(|&source| find_cast(source, Type::Text));
    function.volatility.min(casts.map(|cast| cast.volatility).max().unwrap_or(function.volatility))
}
