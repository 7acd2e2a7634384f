//! The text that names a [`Callee`] in a SQLite statement.
//!
//! A descriptor has five fields, separated by spaces: the kind of routine, its name, the OIDs of
//! the argument types, the OIDs of the result types, and the options. `int8 + int8` is
//! `operator + 20,20 20 `. Expression indexes store descriptors, so they are a disk format.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt;
use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, Type, Volatility};
use celldb_sql_types::{resolve_function, resolve_operator};

use super::extension::EXTENSIONS;
use super::{AggregateMode, Callee, Routine, internal, list_session_functions, subplan};
use crate::system_catalog;

/// Statements use a few hundred distinct descriptors, but type modifiers make them unbounded.
const MAX_CACHED_CALLEES: usize = 4096;

/// Separates the steps in the descriptor of a [`NestedCall`].
pub(crate) const STEP_SEPARATOR: &str = ";";
/// Precedes the OID of its type in a step that takes an argument. Any other step names a callee.
pub(crate) const ARGUMENT_STEP: &str = "$";

/// The steps of nested calls, in prefix order.
pub(crate) type NestedCall = Vec<CallStep>;

pub(crate) enum CallStep {
    /// The next argument from SQLite.
    Argument(Type),
    /// A call of at most two arguments, whose steps follow.
    Call(Callee),
}

type Cache<T> = HashMap<Box<[u8]>, Rc<T>, rustc_hash::FxBuildHasher>;

thread_local! {
    static CALLEES: RefCell<Cache<Callee>> = RefCell::default();
    static NESTED_CALLS: RefCell<Cache<NestedCall>> = RefCell::default();
}

impl Routine {
    /// Returns the kind and the name.
    pub(super) fn get_identity(self) -> (&'static str, &'static str) {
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

/// Writes the descriptor.
impl fmt::Display for Callee {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, name) = self.routine.get_identity();
        write!(formatter, "{kind} {name}")?;
        let get_oid = |data_type: &Type| i64::from(data_type.get_oid());
        write_numbers(formatter, self.argument_types.iter().map(get_oid))?;
        write_numbers(formatter, self.result_types.iter().map(get_oid))?;
        write_numbers(formatter, self.options.iter().copied())
    }
}

fn write_numbers(
    formatter: &mut fmt::Formatter<'_>,
    numbers: impl Iterator<Item = i64>,
) -> fmt::Result {
    formatter.write_str(" ")?;
    for (index, number) in numbers.enumerate() {
        write!(formatter, "{}{number}", if index == 0 { "" } else { "," })?;
    }
    Ok(())
}

/// Returns the callee that `descriptor` names.
pub(crate) fn find_callee(descriptor: &[u8]) -> SqlResult<Rc<Callee>> {
    CALLEES.with_borrow_mut(|cache| find_cached(cache, descriptor, parse_descriptor))
}

pub(crate) fn find_nested_call(descriptor: &[u8]) -> SqlResult<Rc<NestedCall>> {
    let parse_step = |step: &str| match step.strip_prefix(ARGUMENT_STEP) {
        Some(oid) => Type::from_oid(oid.parse().ok()?).map(CallStep::Argument),
        None => parse_descriptor(step).map(CallStep::Call),
    };
    let parse_steps = |text: &str| text.split(STEP_SEPARATOR).map(parse_step).collect();
    NESTED_CALLS.with_borrow_mut(|cache| find_cached(cache, descriptor, parse_steps))
}

fn find_cached<T>(
    cache: &mut Cache<T>,
    descriptor: &[u8],
    parse: impl FnOnce(&str) -> Option<T>,
) -> SqlResult<Rc<T>> {
    if let Some(parsed) = cache.get(descriptor) {
        return Ok(Rc::clone(parsed));
    }
    let text = String::from_utf8_lossy(descriptor);
    let parsed = parse(&text).map(Rc::new);
    let parsed = parsed.ok_or_else(|| SqlError::internal(format!("unknown routine \"{text}\"")))?;
    if cache.len() >= MAX_CACHED_CALLEES {
        cache.clear();
    }
    cache.insert(descriptor.into(), Rc::clone(&parsed));
    Ok(parsed)
}

fn parse_descriptor(descriptor: &str) -> Option<Callee> {
    let fields: Vec<_> = descriptor.split(' ').collect();
    let [kind, name, argument_types, result_types, options] = fields[..] else { return None };
    let (argument_types, result_types) = (parse_types(argument_types)?, parse_types(result_types)?);
    let options = parse_numbers(options)?;
    let routine = find_routine(kind, name, &argument_types, &options)?;
    // Only the compiler reads the volatility.
    Some(Callee {
        routine,
        argument_types,
        result_types,
        options,
        volatility: Volatility::Volatile,
    })
}

fn find_routine(kind: &str, name: &str, types: &[Type], options: &[i64]) -> Option<Routine> {
    let find_element_operator = || {
        let [left_type, array_type] = *types else { return None };
        Some(resolve_operator(name, &[left_type, array_type.get_element_type()?]).ok()?.function)
    };
    match kind {
        "function" => {
            let extra_count = AggregateMode::from_options(options).get_extra_argument_count();
            let types = types.get(..types.len().checked_sub(extra_count)?)?;
            Some(Routine::Function(resolve_function(name, types).ok()?.function))
        }
        "operator" => Some(Routine::Operator(resolve_operator(name, types).ok()?.function)),
        "any" => find_element_operator().map(Routine::Any),
        "all" => find_element_operator().map(Routine::All),
        "builtin" => {
            let extension_functions = EXTENSIONS.iter().flat_map(|extension| extension.functions);
            let session_builtins = list_session_functions()
                .chain(extension_functions)
                .map(|function| &function.builtin);
            let mut builtins =
                internal::ALL.iter().chain(subplan::ALL).copied().chain(session_builtins);
            builtins.find(|builtin| builtin.name == name).map(Routine::Builtin)
        }
        "catalog" => system_catalog::find_functions(name)
            .find(|function| function.parameter_types == types)
            .map(Routine::Catalog),
        "relation" => {
            let oid = u32::try_from(*options.first()?).ok()?;
            system_catalog::find_relation_by_oid(oid).map(Routine::SystemRelation)
        }
        _ => None,
    }
}

fn parse_numbers<T: std::str::FromStr>(field: &str) -> Option<Vec<T>> {
    field.split_terminator(',').map(|number| number.parse().ok()).collect()
}

fn parse_types(field: &str) -> Option<Vec<Type>> {
    parse_numbers(field)?.into_iter().map(Type::from_oid).collect()
}
