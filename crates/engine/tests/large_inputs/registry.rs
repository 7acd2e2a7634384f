//! Cases that are generated from the registry, so that they cover a new function too.

use celldb_sql_types::{Function, Implementation, Type, find_cast, list_functions};

use crate::harness::{AllowedErrors, run_test};
use crate::samples::{
    create_samples, get_row_value, get_small_value, get_type_name, list_large_arguments,
    list_large_values,
};

const MANY_ROWS: &str = "generate_series(1, 100000) g";
const FEW_ROWS: &str = "generate_series(1, 3) g";

#[derive(Clone, Copy, PartialEq)]
enum Syntax {
    Operator,
    Scalar,
    Set,
    Aggregate,
    OrderedSet,
    Window,
}

/// No literal has the type `tid`, and the executor evaluates its operators itself.
fn list_callable_functions() -> impl Iterator<Item = &'static Function> {
    list_functions().iter().filter(|function| !function.parameter_types.contains(&Type::Tid))
}

fn get_syntax(function: &Function) -> Syntax {
    match function.implementation {
        _ if !function.name.starts_with(char::is_alphabetic) => Syntax::Operator,
        Implementation::Scalar(_) => Syntax::Scalar,
        Implementation::Set { .. } => Syntax::Set,
        Implementation::Window => Syntax::Window,
        _ if function.name == "mode" || function.name.starts_with("percentile") => {
            Syntax::OrderedSet
        }
        Implementation::Aggregate(_) | Implementation::Native => Syntax::Aggregate,
    }
}

/// Returns a statement for each way to call `function`. Aggregates and window functions read `rows`.
fn list_statements(function: &Function, arguments: &[String], rows: &str) -> Vec<String> {
    let (name, list) = (function.name, arguments.join(", "));
    let select = |call: String| format!("SELECT {call} IS NULL FROM {rows}");
    match (get_syntax(function), arguments) {
        (Syntax::Operator, [left, right]) => vec![format!("SELECT {left} {name} {right}")],
        (Syntax::Operator, _) => vec![format!("SELECT {name} {list}")],
        (Syntax::Scalar, _) => vec![format!("SELECT \"{name}\"({list})")],
        (Syntax::Set, _) => vec![format!("SELECT * FROM {name}({list}) LIMIT 1000")],
        (Syntax::Window, _) => vec![select(format!("{name}({list}) OVER (ORDER BY -g)"))],
        (Syntax::OrderedSet, _) => {
            let direct_types = &function.parameter_types[..arguments.len() - 1];
            let direct: String = direct_types.iter().copied().map(get_small_value).collect();
            let key = &arguments[direct_types.len()];
            vec![select(format!("{name}({direct}) WITHIN GROUP (ORDER BY {key})"))]
        }
        (Syntax::Aggregate, []) => vec![select(format!("{name}(*)"))],
        (Syntax::Aggregate, _) => vec![
            select(format!("{name}({list})")),
            select(format!("{name}({list} ORDER BY {})", get_row_value(Type::Int4))),
            select(format!("{name}(DISTINCT {list})")),
            select(format!(
                "{name}({list}) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
            )) + " LIMIT 3",
        ],
    }
}

fn check_statements(statements: impl Iterator<Item = String> + 'static) {
    run_test(|fixture| {
        create_samples(fixture);
        fixture.check_statements(statements, AllowedErrors::InvalidArguments);
    });
}

#[test]
fn every_function_yields_on_large_arguments() {
    check_statements(list_callable_functions().flat_map(|function| {
        let lists = list_large_arguments(function.parameter_types).into_iter();
        lists.flat_map(|arguments| list_statements(function, &arguments, FEW_ROWS))
    }));
}

#[test]
fn every_aggregate_and_window_function_yields_on_many_rows() {
    let reads_rows = |function: &&Function| {
        matches!(get_syntax(function), Syntax::Aggregate | Syntax::OrderedSet | Syntax::Window)
    };
    check_statements(list_callable_functions().filter(reads_rows).flat_map(|function| {
        let arguments: Vec<_> =
            function.parameter_types.iter().copied().map(get_row_value).collect();
        list_statements(function, &arguments, MANY_ROWS)
    }));
}

#[test]
fn every_cast_yields_on_large_values() {
    let is_concrete =
        |data_type: &Type| data_type.get_array_type().is_some() && *data_type != Type::Record;
    let scalars = Type::BUILT_IN.iter().copied().filter(is_concrete);
    let targets = scalars.clone().chain(scalars.clone().filter_map(Type::get_array_type));
    check_statements(scalars.chain([Type::TEXT_ARRAY, Type::Record]).flat_map(move |source| {
        let targets = targets.clone().filter(move |&target| find_cast(source, target).is_some());
        targets.flat_map(move |target| {
            let values = list_large_values(source).into_iter();
            values.map(move |value| format!("SELECT {value}::{}", get_type_name(target)))
        })
    }));
}
