//! Overload resolution, by the rules of the chapter "Type Conversion" of PostgreSQL's manual.

use super::registry::find_overloads;
use super::unsupported::{
    find_unsupported_overloads, ignores_case_in_postgres, is_unsupported_name,
};
use crate::cast::is_implicit_cast;
use crate::{Category, Function, Implementation, SqlError, SqlResult, Type, select_common_type};

/// An overload with its pseudo-types resolved. Each argument must be cast to its
/// `argument_types` entry; resolving those types again gives the same overload.
#[derive(Clone, Debug)]
pub struct ResolvedCall {
    pub function: &'static Function,
    pub argument_types: Vec<Type>,
    pub result_type: Type,
}

enum Failure {
    NoMatch,
    Ambiguous,
    Unsupported,
}

/// Fails with 42883, 42725, or 0A000 for a PostgreSQL function that is not implemented.
pub fn resolve_function(name: &str, argument_types: &[Type]) -> SqlResult<ResolvedCall> {
    let describe_call = || {
        let type_names: Vec<_> = argument_types.iter().map(Type::to_string).collect();
        format!("function {name}({})", type_names.join(", "))
    };
    if ignores_case_in_postgres(name, argument_types) {
        return Err(SqlError::unsupported(describe_call()).with_hint("Cast its arguments to text."));
    }
    match select_function(name, argument_types) {
        Ok(function) => bind_call(function, argument_types),
        Err(Failure::Unsupported) => Err(SqlError::unsupported(describe_call())),
        Err(Failure::NoMatch) => {
            Err(sql_error!(UNDEFINED_FUNCTION, "{} does not exist", describe_call())
                .with_hint("You might need to add explicit type casts."))
        }
        Err(Failure::Ambiguous) => {
            Err(sql_error!(AMBIGUOUS_FUNCTION, "{} is not unique", describe_call()))
        }
    }
}

/// Resolves a prefix operator (one operand) or an infix operator (two operands).
pub fn resolve_operator(symbol: &str, operand_types: &[Type]) -> SqlResult<ResolvedCall> {
    // An unknown operand is first assumed to have the type of the other operand.
    if let [Type::Unknown, known] | [known, Type::Unknown] = *operand_types {
        let is_exact = |function: &&&Function| {
            function.parameter_types == [known, known]
                || function.parameter_types == [Type::AnyRange; 2] && known.get_subtype().is_some()
        };
        if let Some(function) = find_overloads(symbol).iter().find(is_exact) {
            return bind_call(function, operand_types);
        }
    }
    // PostgreSQL also has each pattern operator of `citext` with a pattern of that type.
    if let [Type::Unknown, pattern_type] = *operand_types
        && pattern_type.is_citext()
        && let Some(function) = (find_overloads(symbol).iter())
            .find(|function| function.parameter_types == [pattern_type, Type::Text])
    {
        return bind_call(function, operand_types);
    }
    let describe_call = || match operand_types {
        [left, right] => format!("{left} {symbol} {right}"),
        _ => operand_types.iter().map(|operand| format!("{symbol} {operand}")).collect(),
    };
    match select_function(symbol, operand_types) {
        Ok(function) => bind_call(function, operand_types),
        Err(Failure::Unsupported) => {
            Err(SqlError::unsupported(format_args!("operator {}", describe_call())))
        }
        Err(Failure::NoMatch) => {
            Err(sql_error!(UNDEFINED_FUNCTION, "operator does not exist: {}", describe_call())
                .with_hint("You might need to add explicit type casts."))
        }
        Err(Failure::Ambiguous) => {
            Err(sql_error!(AMBIGUOUS_FUNCTION, "operator is not unique: {}", describe_call()))
        }
    }
}

/// Returns the index of the best of `signatures`, for functions that are defined elsewhere.
pub fn select_overload(signatures: &[&[Type]], argument_types: &[Type]) -> Option<usize> {
    let candidates = signatures.iter().map(|types| Signature::from_types(types));
    select_signature(candidates, argument_types).ok()
}

fn select_function(name: &str, argument_types: &[Type]) -> Result<&'static Function, Failure> {
    let overloads = find_overloads(name);
    if overloads.is_empty() && is_unsupported_name(name) {
        return Err(Failure::Unsupported);
    }
    let signatures = overloads.iter().map(|function| Signature::of(function));
    let unsupported = find_unsupported_overloads(name).map(Signature::from_types);
    let index = select_signature(signatures.chain(unsupported), argument_types)?;
    overloads.get(index).copied().ok_or(Failure::Unsupported)
}

#[derive(Clone, Copy)]
struct Signature<'a> {
    types: &'a [Type],
    is_variadic: bool,
}

/// The types that a call gives to the two families of polymorphic pseudo-types.
#[derive(Default)]
struct PolymorphicTypes {
    element: Option<Type>,
    compatible: Option<Type>,
}

impl<'a> Signature<'a> {
    fn of(function: &'a Function) -> Self {
        Self { types: function.parameter_types, is_variadic: function.is_variadic }
    }

    fn from_types(types: &'a [Type]) -> Self {
        Self { types, is_variadic: false }
    }

    fn get_type(self, index: usize) -> Type {
        self.types[index.min(self.types.len() - 1)]
    }

    /// Returns `None` if the arguments cannot be converted implicitly to the parameters.
    fn match_arguments(self, arguments: &[Type]) -> Option<PolymorphicTypes> {
        let has_extra_arguments = self.is_variadic && arguments.len() > self.types.len();
        if arguments.len() != self.types.len() && !has_extra_arguments {
            return None;
        }
        let mut bound = PolymorphicTypes::default();
        let mut compatible_types = Vec::new();
        for (index, &argument) in arguments.iter().enumerate() {
            let mut bind_element = |element| *bound.element.get_or_insert(element) == element;
            let is_match = match self.get_type(index) {
                // PostgreSQL has no such overloads: it treats the vector types as arrays.
                Type::Int2Vector | Type::OidVector
                    if argument == Type::Unknown
                        && self.types.iter().any(|type_| *type_ != self.types[0]) =>
                {
                    false
                }
                _ if argument == Type::Unknown => true,
                Type::Any => true,
                Type::AnyElement => bind_element(argument),
                Type::AnyNonArray => !matches!(argument, Type::Array(_)) && bind_element(argument),
                Type::AnyEnum => matches!(argument, Type::Enum(_)) && bind_element(argument),
                Type::AnyArray => bind_element(argument.get_element_type()?),
                Type::AnyRange => bind_element(argument.get_subtype()?),
                Type::AnyCompatible => {
                    compatible_types.push(argument);
                    true
                }
                Type::AnyCompatibleArray => {
                    compatible_types.push(argument.get_element_type()?);
                    true
                }
                parameter => is_implicit_cast(argument, parameter),
            };
            if !is_match {
                return None;
            }
        }
        if !compatible_types.is_empty() {
            bound.compatible = Some(select_common_type(&compatible_types, "argument").ok()?);
        }
        // Only a range determines a range type.
        let is_range = |(index, argument): (usize, &Type)| {
            self.get_type(index) == Type::AnyRange && *argument != Type::Unknown
        };
        if self.types.contains(&Type::AnyRange) && !arguments.iter().enumerate().any(is_range) {
            bound.element = None;
        }
        (bound.element.is_some() || !self.types.contains(&Type::AnyEnum)).then_some(bound)
    }
}

type Candidates<'a> = Vec<(usize, Signature<'a>)>;

fn select_signature<'a>(
    signatures: impl Iterator<Item = Signature<'a>>,
    arguments: &[Type],
) -> Result<usize, Failure> {
    let mut candidates: Candidates = signatures
        .enumerate()
        .filter(|(_, signature)| signature.match_arguments(arguments).is_some())
        .collect();
    retain_most_matches(&mut candidates, arguments, |argument, parameter| argument == parameter);
    retain_most_matches(&mut candidates, arguments, |argument, parameter| {
        argument == parameter
            || parameter.is_preferred() && parameter.get_category() == argument.get_category()
    });
    if candidates.len() > 1 {
        retain_unknown_categories(&mut candidates, arguments);
    }
    match candidates[..] {
        [] => Err(Failure::NoMatch),
        [(index, _)] => Ok(index),
        _ => select_by_known_type(&candidates, arguments).ok_or(Failure::Ambiguous),
    }
}

fn retain_most_matches(
    candidates: &mut Candidates,
    arguments: &[Type],
    is_match: impl Fn(Type, Type) -> bool,
) {
    let count_matches = |(_, signature): &(usize, Signature)| {
        let indexes = 0..arguments.len();
        indexes.filter(|&index| is_match(arguments[index], signature.get_type(index))).count()
    };
    let best_count = candidates.iter().map(count_matches).max();
    candidates.retain(|candidate| Some(count_matches(candidate)) == best_count);
}

/// Gives each unknown argument the string category if a candidate accepts it, or else the only
/// category that the candidates accept, and keeps the candidates with its preferred type.
fn retain_unknown_categories(candidates: &mut Candidates, arguments: &[Type]) {
    let mut remaining = candidates.clone();
    for index in (0..arguments.len()).filter(|&index| arguments[index] == Type::Unknown) {
        let parameters = || candidates.iter().map(|(_, signature)| signature.get_type(index));
        let first_category = candidates[0].1.get_type(index).get_category();
        let category = if parameters().any(|type_| type_.get_category() == Category::String) {
            Category::String
        } else if parameters().all(|type_| type_.get_category() == first_category) {
            first_category
        } else {
            return;
        };
        let has_preferred =
            parameters().any(|type_| type_.get_category() == category && type_.is_preferred());
        remaining.retain(|(_, signature)| {
            let parameter = signature.get_type(index);
            parameter.get_category() == category && (parameter.is_preferred() || !has_preferred)
        });
    }
    if !remaining.is_empty() {
        *candidates = remaining;
    }
}

/// If all known arguments have one type, assumes that the unknown ones have it too.
fn select_by_known_type(candidates: &Candidates, arguments: &[Type]) -> Option<usize> {
    let mut known_types = arguments.iter().filter(|argument| **argument != Type::Unknown);
    let known_type = *known_types.next()?;
    if known_types.any(|argument| *argument != known_type) {
        return None;
    }
    let assumed = vec![known_type; arguments.len()];
    let mut matches =
        candidates.iter().filter(|(_, signature)| signature.match_arguments(&assumed).is_some());
    matches.next().filter(|_| matches.next().is_none()).map(|(index, _)| *index)
}

fn bind_call(function: &'static Function, arguments: &[Type]) -> SqlResult<ResolvedCall> {
    let signature = Signature::of(function);
    let bound = signature.match_arguments(arguments).unwrap_or_default();
    let resolve_argument = |(index, &argument)| match signature.get_type(index) {
        Type::Any if argument == Type::Unknown => Ok(Type::Text),
        Type::Any => Ok(argument),
        parameter => bound.resolve_type(parameter),
    };
    let argument_types =
        arguments.iter().enumerate().map(resolve_argument).collect::<SqlResult<Vec<_>>>()?;
    let is_sorting = matches!(function.implementation, Implementation::Native)
        && function.name != "count"
        || matches!(function.name, "mode" | "percentile_disc");
    if is_sorting
        && let Some(data_type) = argument_types.iter().find(|type_| !type_.is_comparable())
    {
        return Err(sql_error!(
            UNDEFINED_FUNCTION,
            "could not identify a comparison function for type {data_type}"
        ));
    }
    let result_type = bound.resolve_type(function.result_type)?;
    Ok(ResolvedCall { function, argument_types, result_type })
}

impl PolymorphicTypes {
    fn resolve_type(&self, declared_type: Type) -> SqlResult<Type> {
        let get_element = || {
            self.element.ok_or_else(|| {
                sql_error!(
                    DATATYPE_MISMATCH,
                    "could not determine polymorphic type because input has type unknown"
                )
            })
        };
        let get_array = |element: Type| {
            let feature = format_args!("an array of {element}");
            element.get_array_type().ok_or_else(|| SqlError::unsupported(feature))
        };
        let compatible = self.compatible.unwrap_or(Type::Text);
        match declared_type {
            Type::AnyElement | Type::AnyNonArray | Type::AnyEnum => get_element(),
            Type::AnyArray => get_array(get_element()?),
            Type::AnyRange => {
                let element = get_element()?;
                let feature = format_args!("a range of {element}");
                element.get_range_type().ok_or_else(|| SqlError::unsupported(feature))
            }
            Type::AnyCompatible => Ok(compatible),
            Type::AnyCompatibleArray => get_array(compatible),
            _ => Ok(declared_type),
        }
    }
}
