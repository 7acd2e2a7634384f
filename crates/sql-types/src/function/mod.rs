//! The table of operators, functions and aggregates.

pub(crate) mod marker;
mod native;
pub(crate) mod registry;
pub(crate) mod resolve;
mod unsupported;

use serde::{Deserialize, Serialize};

use crate::{
    AccumulatorFactory, Context, Cost, SqlError, SqlResult, Type, Value, count_steps,
    drop_in_background, offload_call, should_offload,
};

pub type ScalarFunction = fn(&[Value], &dyn Context) -> SqlResult<Value>;
pub type RowIterator = Box<dyn Iterator<Item = SqlResult<Vec<Value>>>>;
type SendableRows = Box<dyn Iterator<Item = SqlResult<Vec<Value>>> + Send>;
pub type SetFunction = fn(&[Value], &dyn Context) -> SqlResult<SendableRows>;

/// Stored in the catalog, so the order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug)]
pub enum Implementation {
    Scalar(ScalarFunction),
    Aggregate(AccumulatorFactory),
    /// Returns rows. `columns` is empty if a row is one unnamed value of the result type.
    Set {
        function: SetFunction,
        columns: &'static [(&'static str, Type)],
    },
    /// The executor implements it for every type: `= <> < <= > >=`, `count`, `min` and `max`.
    Native,
    /// A window function, which the executor implements: `row_number`, `rank`, `lag` and so on.
    Window,
}

/// One overload of a function or an operator. An operator's name is its symbol.
#[derive(Clone, Debug)]
pub struct Function {
    pub name: &'static str,
    pub parameter_types: &'static [Type],
    /// The last parameter occurs one or more times.
    pub is_variadic: bool,
    pub result_type: Type,
    pub volatility: Volatility,
    /// A null argument gives null (or no rows) without a call.
    pub is_strict: bool,
    pub implementation: Implementation,
    /// All parameters have a fixed size, so no call needs an estimate.
    has_fixed_cost: bool,
}

impl Function {
    /// Calls a scalar function.
    #[inline(always)]
    pub fn call(&self, arguments: &[Value], context: &dyn Context) -> SqlResult<Value> {
        match self.implementation {
            Implementation::Scalar(function)
                if self.has_fixed_cost || arguments.iter().all(Value::is_small) =>
            {
                function(arguments, context)
            }
            Implementation::Scalar(function) => self.dispatch(function, arguments, context),
            _ => Err(SqlError::internal(format_args!("{} is not a scalar function", self.name))),
        }
    }

    /// Calls a set-returning function.
    pub fn open_rows(&self, arguments: &[Value], context: &dyn Context) -> SqlResult<RowIterator> {
        match self.implementation {
            Implementation::Set { function, .. } => {
                let rows = self.dispatch(function, arguments, context)?;
                Ok(if Cost::of_row(arguments).is_high() { Box::new(LargeSet(rows)) } else { rows })
            }
            _ => Err(SqlError::internal(format_args!("{} does not return a set", self.name))),
        }
    }

    /// Calls `function` on this thread, or on a worker if the `arguments` are large.
    #[inline(never)]
    fn dispatch<T: Send + 'static>(
        &self,
        function: fn(&[Value], &dyn Context) -> SqlResult<T>,
        arguments: &[Value],
        context: &dyn Context,
    ) -> SqlResult<T> {
        let cost = Cost::of_call(arguments);
        count_steps(cost.get_step_count())?;
        if should_offload(cost) && self.volatility != Volatility::Volatile {
            return offload_call(arguments, context, function);
        }
        function(arguments, context)
    }
}

/// Rows that may all be in memory, and of which the statement may read only a few.
struct LargeSet(SendableRows);

impl Iterator for LargeSet {
    type Item = SqlResult<Vec<Value>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next()
    }
}

impl Drop for LargeSet {
    fn drop(&mut self) {
        drop_in_background(std::mem::replace(&mut self.0, Box::new(std::iter::empty())));
    }
}

/// Registers scalar functions, one overload per entry:
///
/// ```text
/// #[Stable] "name alias"(first: Text, second: Nullable<Int4>) -> Nullable<Text> = expression;
/// ```
///
/// The types are those of [`marker`], which bind each parameter to its Rust representation and
/// convert the result. A null argument gives null unless its parameter is `Nullable`. The
/// expression may use `?` and the context, if the header names it.
macro_rules! define_functions {
    ($registry:ident; $($entries:tt)+) => {
        define_functions! { $registry, _context; $($entries)+ }
    };
    ($registry:ident, $context:ident; $(
        $(#[$volatility:ident])? $names:literal
        ($($parameter:ident: $type:ident $(<$inner:ident>)?),*)
        -> $result:ident $(<$result_inner:ident>)? = $body:expr;
    )+) => {$({
        #[allow(unused_imports)]
        use $crate::function::marker::{self, Output, Parameter, SqlType};
        type ResultType = marker::$result $(<marker::$result_inner>)?;
        let function: $crate::ScalarFunction = |arguments, $context| {
            let _ = $context;
            bind_parameters!(arguments, $crate::Value::Null; $($parameter: $type $(<$inner>)?),*);
            ResultType::into_value($body)
        };
        let function = $registry.add(
            $names,
            &[$(<marker::$type $(<marker::$inner>)?>::TYPE),*],
            ResultType::TYPE,
            $crate::Implementation::Scalar(function),
        );
        function.is_strict = true $(&& <marker::$type $(<marker::$inner>)?>::IS_STRICT)*;
        function.is_variadic = false $(|| <marker::$type $(<marker::$inner>)?>::IS_VARIADIC)*;
        $(function.volatility = $crate::Volatility::$volatility;)?
    })+};
}

/// Registers set-returning functions like [`define_functions`]. The expression is an iterator
/// over `SqlResult<Vec<Value>>`, and the optional list after the result type names the columns.
macro_rules! define_set_functions {
    ($registry:ident, $context:ident; $(
        $(#[$volatility:ident])? $names:literal
        ($($parameter:ident: $type:ident $(<$inner:ident>)?),*)
        -> $result:ident $(<$result_inner:ident>)? $([$($column:ident: $column_type:ident),+])?
        = $body:expr;
    )+) => {$({
        use $crate::function::marker::{self, Parameter, SqlType};
        let function: $crate::SetFunction = |arguments, $context| {
            let _ = $context;
            bind_parameters!(
                arguments, Box::new(std::iter::empty()); $($parameter: $type $(<$inner>)?),*
            );
            Ok(Box::new($body))
        };
        let columns = &[$($((stringify!($column), $crate::Type::$column_type)),+)?];
        let function = $registry.add(
            $names,
            &[$(<marker::$type $(<marker::$inner>)?>::TYPE),*],
            <marker::$result $(<marker::$result_inner>)?>::TYPE,
            $crate::Implementation::Set { function, columns },
        );
        function.is_strict = true $(&& <marker::$type $(<marker::$inner>)?>::IS_STRICT)*;
        function.is_variadic = false $(|| <marker::$type $(<marker::$inner>)?>::IS_VARIADIC)*;
        $(function.volatility = $crate::Volatility::$volatility;)?
    })+};
}

/// Declares one variable per parameter, or returns `$null_result` for a null argument.
macro_rules! bind_parameters {
    (
        $arguments:ident, $null_result:expr; $($parameter:ident: $type:ident $(<$inner:ident>)?),*
    ) => {
        let _remaining = &mut &*$arguments;
        $(let Some($parameter) = <marker::$type $(<marker::$inner>)?>::take_argument(_remaining)?
        else {
            return Ok($null_result);
        };)*
    };
}

/// Adapts `values` to the rows of a set-returning function with one column.
pub(crate) fn into_rows(
    values: impl IntoIterator<Item = Value>,
) -> impl Iterator<Item = SqlResult<Vec<Value>>> {
    values.into_iter().map(|value| Ok(vec![value]))
}
