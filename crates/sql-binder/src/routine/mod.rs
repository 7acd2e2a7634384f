//! Everything that a statement can call, behind one type: [`Callee`].

pub mod access;
mod administration;
pub mod enumeration;
pub mod extension;
pub mod internal;
mod json_record;
mod replication;
mod result_fields;
pub mod row_input;
mod session;
mod unaccent;
mod user_function;
mod uuid_generation;

use celldb_sql_types::{
    AccumulatorFactory, Context, Cost, Function, Implementation, MAX_VALUE_BYTES, ResolvedCall,
    RowIterator, SqlError, SqlResult, Type, Value, Volatility, compare_values, count_steps,
    drop_in_background, find_cast, offload_call, run_with_cost, should_offload, sql_error,
};

use celldb_sql_catalog::Catalog;
pub(crate) use result_fields::get_built_in_columns;
pub use session::{SessionFunction, list_session_functions};
pub use user_function::{USER_AGGREGATE, UserAggregate};

use crate::environment::{CompileContext, Environment};
use crate::system_catalog::{CatalogFunction, CatalogQuery, RowUsage, SystemRelation};
use crate::tree::Comparison;

/// A routine together with the concrete types of one call.
#[derive(Clone, Debug)]
pub struct Callee {
    pub routine: Routine,
    pub argument_types: Vec<Type>,
    /// One type, or one for each column of a set-returning routine.
    pub result_types: Vec<Type>,
    /// Compile-time arguments, whose meaning the routine defines.
    pub options: Vec<i64>,
    pub volatility: Volatility,
}

#[derive(Clone, Copy, Debug)]
pub enum Routine {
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
pub struct Builtin {
    pub name: &'static str,
    pub volatility: Volatility,
    /// A null argument gives null without a call.
    pub is_strict: bool,
    pub body: Body,
}

pub type ScalarBody = fn(&Callee, &[Value], &dyn Environment) -> SqlResult<Value>;
pub type CatalogBody = fn(&Callee, &[Value], &Catalog, &dyn Context) -> SqlResult<Value>;
pub type PureBody = fn(&Callee, &[Value], &dyn Context) -> SqlResult<Value>;

#[derive(Clone, Copy, Debug)]
pub enum Body {
    /// Reads neither the clock nor random bytes, and runs on a worker if its arguments are large.
    Pure(PureBody),
    /// Needs no session, and stays on the calling thread.
    Catalog(CatalogBody),
    Scalar(ScalarBody),
    Set(fn(&Callee, Vec<Value>, &dyn Environment) -> SqlResult<RowIterator>),
}

impl Routine {
    /// Returns the kind and the name.
    fn get_identity(self) -> (&'static str, &'static str) {
        match self {
            Self::Function(function) => ("function", function.name),
            Self::Operator(function) => ("operator", function.name),
            Self::Any(function) => ("any", function.name),
            Self::All(function) => ("all", function.name),
            Self::Builtin(builtin) => ("builtin", builtin.name),
            Self::Catalog(function) => ("catalog", function.name),
            Self::SystemRelation(relation) => ("relation", relation.name),
        }
    }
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

    /// Returns the name of the function, or the symbol of the operator.
    pub fn get_name(&self) -> &'static str {
        match self.routine {
            // A rule about an operator does not hold for its application to an array.
            Routine::Any(_) => "ANY",
            Routine::All(_) => "ALL",
            _ => self.get_unquantified_name(),
        }
    }

    /// Like [`Self::get_name`], but returns the symbol of the operator that `ANY` or `ALL` applies.
    pub fn get_unquantified_name(&self) -> &'static str {
        self.routine.get_identity().1
    }

    /// Returns the id of the user's function that this calls.
    pub fn get_user_function_id(&self) -> Option<u32> {
        let is_user_call = [&internal::USER_VALUE, &internal::USER_ROWS, &USER_AGGREGATE]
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

    /// Returns whether a null argument is known to give null, or no rows.
    pub fn is_strict(&self) -> bool {
        match self.routine {
            Routine::Function(function) | Routine::Operator(function) => function.is_strict,
            Routine::Builtin(builtin) => builtin.is_strict,
            Routine::Catalog(function) => function.is_strict,
            Routine::Any(_) | Routine::All(_) | Routine::SystemRelation(_) => false,
        }
    }

    /// Returns `None` unless this is an aggregate that the type library implements.
    pub fn find_accumulator(&self) -> Option<AccumulatorFactory> {
        let Routine::Function(function) = self.routine else { return None };
        let Implementation::Aggregate(create) = function.implementation else { return None };
        Some(create)
    }

    /// Returns the columns by which the rows of a system relation can be looked up.
    pub fn list_key_columns(&self) -> Vec<usize> {
        let Routine::SystemRelation(relation) = self.routine else { return Vec::new() };
        relation.list_key_columns()
    }

    /// Returns a callee whose argument is a value of `column`, one of [`Callee::list_key_columns`].
    /// Its rows include all that have this value, and may include others.
    pub fn with_key_column(&self, column: usize) -> Self {
        Self {
            argument_types: vec![self.result_types[column]],
            options: vec![self.options[0], column as i64],
            ..self.clone()
        }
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

    /// Calls a scalar routine.
    #[inline]
    pub fn call(&self, arguments: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
        let catalog = environment.get_catalog();
        self.call_without_host(arguments, catalog, environment).unwrap_or_else(|| {
            match self.routine {
                Routine::Builtin(Builtin { body: Body::Scalar(body), .. }) => {
                    self.check_result_size(body(self, arguments, environment)?)
                }
                Routine::Catalog(function) => {
                    environment.record_catalog_query(&|| {
                        CatalogQuery::Function(function, arguments.to_vec())
                    });
                    (function.implementation)(catalog, environment.get_host(), arguments)
                }
                _ => Err(self.create_misuse_error()),
            }
        })
    }

    /// Like [`Callee::call`], but returns `None` if the routine needs an [`Environment`].
    #[inline]
    pub fn call_without_host(
        &self,
        arguments: &[Value],
        catalog: &Catalog,
        context: &dyn Context,
    ) -> Option<SqlResult<Value>> {
        let result = match self.routine {
            _ if self.returns_set() => return None,
            Routine::Function(function) | Routine::Operator(function) => {
                function.call(arguments, context)
            }
            Routine::Any(_) | Routine::All(_) => self.call_pure(Self::quantify, arguments, context),
            _ if self.is_strict() && has_null(arguments) => Ok(Value::Null),
            Routine::Builtin(Builtin { body: Body::Pure(body), .. }) => {
                self.call_pure(*body, arguments, context)
            }
            Routine::Builtin(Builtin { body: Body::Catalog(body), .. }) => {
                body(self, arguments, catalog, context)
            }
            _ => return None,
        };
        Some(result.and_then(|value| self.check_result_size(value)))
    }

    /// Computes a call at compile time. Returns `None` if the result may depend on the session.
    pub fn fold(&self, arguments: &[Value], catalog: &Catalog) -> Option<SqlResult<Value>> {
        let context = CompileContext::new(catalog);
        self.call_without_host(arguments, catalog, &context)
            .filter(|_| !context.is_session_dependent())
    }

    #[inline]
    fn check_result_size(&self, result: Value) -> SqlResult<Value> {
        if self.result_types.first() == Some(&Type::RECORD_ARRAY) {
            return check_row_array_size(result);
        }
        Ok(result)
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
        environment: &dyn Environment,
    ) -> SqlResult<RowIterator> {
        match self.routine {
            Routine::Function(Function { is_strict: true, .. }) if has_null(&arguments) => {
                Ok(Box::new(std::iter::empty()))
            }
            Routine::Function(function) => {
                let rows = function.open_rows(&arguments, environment);
                if Cost::of_row(&arguments).is_high() {
                    drop_in_background(arguments);
                }
                rows
            }
            Routine::Builtin(Builtin { body: Body::Set(body), .. }) => {
                body(self, arguments, environment)
            }
            Routine::SystemRelation(relation) => {
                let get_usage = || RowUsage::from_whole_relation(relation);
                relation.open_rows(arguments.first(), &get_usage, environment)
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

    pub fn create_misuse_error(&self) -> SqlError {
        SqlError::internal(format!("invalid call of the routine \"{}\"", self.get_name()))
    }
}

pub fn is_null(value: &Value) -> bool {
    matches!(value, Value::Null)
}

/// Returns `value`, unless it is an array of rows whose text would exceed the size limit of a value.
pub fn check_row_array_size(value: Value) -> SqlResult<Value> {
    if let Value::Array(elements) = &value
        && let Some(Value::Record(_)) = elements.iter().find(|element| !element.is_null())
    {
        run_with_cost(Cost::of_value(&value), || value.check_text_size())?;
    }
    Ok(value)
}

pub fn has_null(values: &[Value]) -> bool {
    values.iter().any(is_null)
}

/// Applies a comparison operator to two values of `data_type`, either of which may be null.
pub fn compare(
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
pub fn is_distinct(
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
pub fn collect_arguments(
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
