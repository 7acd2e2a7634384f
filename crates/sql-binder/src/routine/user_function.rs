//! The callees of the user's functions and aggregates.

use std::borrow::Cow;

use celldb_sql_catalog::{AggregateStep, Catalog, Function, TypeArguments, ValueType};
use celldb_sql_types::{
    Implementation, SqlError, SqlResult, Type, Value, Volatility, find_cast, resolve_function,
    resolve_operator, sql_error,
};

use super::internal::convert_value;
use super::row_input::parse_rows;
use super::{Body, Builtin, Callee, Routine, has_null, internal};
use crate::Environment;

/// Like [`internal::USER_VALUE`], for an aggregate. The executor runs it as a [`UserAggregate`].
pub static USER_AGGREGATE: Builtin = Builtin {
    name: "user_aggregate",
    volatility: Volatility::Volatile,
    is_strict: false,
    body: Body::Scalar(|callee, _, _| Err(callee.create_misuse_error())),
};

/// The functions behind operators that aggregates commonly name.
#[rustfmt::skip]
const OPERATOR_FUNCTIONS: &[(&str, &str, Type)] = &[
    ("int4pl", "+", Type::Int4), ("int8pl", "+", Type::Int8), ("float8pl", "+", Type::Float8),
    ("numeric_add", "+", Type::Numeric), ("int4mul", "*", Type::Int4), ("int8mul", "*", Type::Int8),
    ("float8mul", "*", Type::Float8), ("numeric_mul", "*", Type::Numeric), ("textcat", "||", Type::Text),
];

impl Callee {
    /// Returns a callee that gives one value, or rows if `is_table` is set. `function` is the instance
    /// for `type_arguments`.
    pub fn from_user_function(
        function: &Function,
        type_arguments: TypeArguments,
        is_table: bool,
        catalog: &Catalog,
    ) -> Self {
        let mut result_types =
            Vec::from_iter(function.get_columns(catalog).iter().map(|column| column.data_type));
        if !is_table && function.returns_row() {
            result_types = vec![Type::Record];
        }
        let builtin = match function.aggregate {
            Some(_) => &USER_AGGREGATE,
            None if is_table => &internal::USER_ROWS,
            None => &internal::USER_VALUE,
        };
        let parameters = function.get_call_parameters();
        let argument_types = parameters.map(|parameter| parameter.value_type.get_type()).collect();
        let [element, compatible] = type_arguments.0;
        Self {
            volatility: function.volatility,
            options: [function.id, element, compatible].map(i64::from).into(),
            ..Self::from_builtin(builtin, argument_types, result_types)
        }
    }

    /// Returns the types that the call of a user's function gives to its polymorphic parameters.
    pub fn get_type_arguments(&self) -> TypeArguments {
        TypeArguments([1, 2].map(|index| self.options.get(index).map_or(0, |&oid| oid as u32)))
    }

    /// Returns the user's function that this calls, with the types of the call.
    pub fn find_user_function<'a>(&self, catalog: &'a Catalog) -> Option<Cow<'a, Function>> {
        let function = catalog.get_object(self.get_user_function_id()?)?.as_function()?;
        function.instantiate(self.get_type_arguments(), catalog).ok()
    }

    /// Returns the call of `step` with arguments of `types`, its result type, and whether it is strict.
    /// As in PostgreSQL, no argument may need a conversion.
    pub fn from_aggregate_step(
        step: &AggregateStep,
        types: &[ValueType],
        catalog: &Catalog,
    ) -> SqlResult<(Self, ValueType, bool)> {
        let data_types = Vec::from_iter(types.iter().map(|value_type| value_type.get_type()));
        let (callee, result_type, is_strict) = match step {
            AggregateStep::User(id) => {
                let declared = catalog.get_function(*id)?;
                let pairs = declared.get_input_types().into_iter().zip(types.iter().copied());
                let type_arguments = TypeArguments::infer(pairs, catalog)?;
                let function = declared.instantiate(type_arguments, catalog)?;
                let result_type = function.get_result_type().filter(|_| !function.returns_set);
                let result_type = result_type.ok_or_else(|| create_step_error(&function.name))?;
                (
                    Self::from_user_function(&function, type_arguments, false, catalog),
                    result_type,
                    function.is_strict,
                )
            }
            AggregateStep::BuiltIn(name) => {
                let resolved = match OPERATOR_FUNCTIONS.iter().find(|(other, ..)| other == name) {
                    Some(&(_, symbol, data_type)) => resolve_operator(symbol, &[data_type; 2])?,
                    None => resolve_function(name, &data_types)?,
                };
                if !matches!(resolved.function.implementation, Implementation::Scalar(_)) {
                    return Err(create_step_error(name));
                }
                // Only the first argument can give a built-in function's result a row type.
                let result_type = match data_types.first() == Some(&resolved.result_type) {
                    true => types[0],
                    false => ValueType::Scalar(resolved.result_type),
                };
                let is_strict = resolved.function.is_strict;
                (Self::from_resolved(Routine::Function, resolved), result_type, is_strict)
            }
        };
        let is_passed = |(&source, &target): (&Type, &Type)| {
            source == target || find_cast(source, target).is_some_and(|cast| cast.is_relabel)
        };
        if data_types.len() != callee.argument_types.len()
            || !data_types.iter().zip(&callee.argument_types).all(is_passed)
        {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "a function of the aggregate requires run-time type coercion"
            ));
        }
        Ok((callee, result_type, is_strict))
    }
}

fn create_step_error(name: &str) -> SqlError {
    SqlError::unsupported(format!("the function {name} in an aggregate"))
}

/// The state of a user's aggregate for one group.
pub struct UserAggregate {
    transition: Callee,
    is_strict: bool,
    finish: Option<Callee>,
    /// The state, followed by the arguments of the current row.
    arguments: Vec<Value>,
    /// The first row without nulls becomes the state, because the transition function is strict.
    needs_first_row: bool,
}

impl UserAggregate {
    /// `function` is an instance of an aggregate.
    pub fn new(function: &Function, environment: &dyn Environment) -> SqlResult<Self> {
        let catalog = environment.get_catalog();
        let aggregate = (function.aggregate.as_ref())
            .ok_or_else(|| SqlError::internal(format!("{} is not an aggregate", function.name)))?;
        let types = [vec![aggregate.state_type], function.get_input_types()].concat();
        let (transition, _, is_strict) =
            Callee::from_aggregate_step(&aggregate.transition_function, &types, catalog)?;
        let finish = aggregate.final_function.as_ref();
        let finish = finish
            .map(|step| Callee::from_aggregate_step(step, &types[..1], catalog))
            .transpose()?;
        let state = match (&aggregate.initial_state, aggregate.state_type) {
            (None, _) => Value::Null,
            (Some(text), state_type @ (ValueType::Row(id) | ValueType::CompositeArray(id))) => {
                parse_rows(text, id, state_type.get_type(), environment)?
            }
            (Some(text), state_type) => {
                convert_value(text.as_str().into(), Type::Text, state_type.get_type(), environment)?
            }
        };
        Ok(Self {
            transition,
            is_strict,
            finish: finish.map(|(callee, ..)| callee),
            needs_first_row: is_strict && state.is_null(),
            arguments: vec![state],
        })
    }

    pub fn add_row(&mut self, row: &[Value], environment: &dyn Environment) -> SqlResult<()> {
        if self.is_strict && has_null(row) {
            return Ok(());
        }
        self.arguments.extend(row.iter().map(Value::copy));
        self.arguments[0] = match std::mem::take(&mut self.needs_first_row) {
            true => self.arguments.swap_remove(1),
            false => self.transition.call(&self.arguments, environment)?,
        };
        self.arguments.truncate(1);
        Ok(())
    }

    pub fn get_result(&self, environment: &dyn Environment) -> SqlResult<Value> {
        match &self.finish {
            Some(finish) => finish.call(&self.arguments[..1], environment),
            None => Ok(self.arguments[0].copy()),
        }
    }

    pub fn get_size(&self) -> usize {
        size_of::<Self>() + self.arguments[0].get_size()
    }
}
