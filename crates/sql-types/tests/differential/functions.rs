//! Overload resolution, and the results of every entry of the function table.

use celldb_sql_types::{
    Function, Implementation, ResolvedCall, SqlResult, Type, Value, Volatility, compare_values,
    list_functions, resolve_function, resolve_operator,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::oracle::{Oracle, format_constant};
use crate::support::literals::{SCALAR_TYPES, choose_sample, choose_type, generate_array};
use crate::support::scale_count;
use crate::values::describe_type;

const MAX_ROW_COUNT: usize = 20;
/// These depend on the current time, or stand for syntax and have no such name in PostgreSQL.
const CLOCK_FUNCTIONS: [&str; 6] = [
    "now",
    "transaction_timestamp",
    "statement_timestamp",
    "current_date",
    "localtime",
    "localtimestamp",
];
const RANGE_TYPES: [Type; 6] = [
    Type::Int4Range,
    Type::Int8Range,
    Type::NumRange,
    Type::DateRange,
    Type::TsRange,
    Type::TstzRange,
];
const ORDERED_SET_AGGREGATES: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];

fn is_operator(name: &str) -> bool {
    !name.starts_with(char::is_alphabetic)
}

fn resolve_call(name: &str, types: &[Type]) -> SqlResult<ResolvedCall> {
    if is_operator(name) { resolve_operator(name, types) } else { resolve_function(name, types) }
}

fn format_call(function: &Function, arguments: &[String]) -> String {
    let name = function.name;
    match (arguments, function.implementation) {
        ([left, right], _) if is_operator(name) => format!("({left}) {name} ({right})"),
        ([operand], _) if is_operator(name) => format!("{name} ({operand})"),
        ([direct @ .., sorted], _) if ORDERED_SET_AGGREGATES.contains(&name) => {
            format!("{name}({}) WITHIN GROUP (ORDER BY {sorted})", direct.join(", "))
        }
        ([], _) if name == "count" => "count(*)".to_owned(),
        (_, Implementation::Window) => format!("{name}({}) OVER ()", arguments.join(", ")),
        _ => format!("pg_catalog.{name}({})", arguments.join(", ")),
    }
}

/// Returns the list of samples that suits a text parameter.
fn select_sample_list(function: &Function, index: usize) -> &'static str {
    let first_type = function.parameter_types[0];
    match (function.name, index) {
        ("extract" | "date_part" | "date_trunc", 0) => "field",
        ("timezone" | "date_trunc" | "date_add" | "date_subtract" | "make_timestamptz", _) => {
            "zone"
        }
        ("to_char", _) if first_type.get_category() == Type::Int4.get_category() => {
            "number_template"
        }
        ("to_char", _) => "time_template",
        ("to_number", _) => ["formatted_number", "number_template"][index],
        ("to_date" | "to_timestamp", _) => ["formatted_time", "input_template"][index],
        ("~~" | "!~~" | "~~*" | "!~~*", 1) | ("like_escape" | "similar_to_escape", 0) => "like",
        ("like_escape" | "similar_to_escape", _) => "escape",
        ("regexp_replace", 2) => "replacement",
        ("~" | "!~" | "~*" | "!~*" | "substring", 1) => "regex",
        (name, 1..) if name.starts_with("regexp") => {
            if index == 1 {
                "regex"
            } else {
                "regex_flags"
            }
        }
        (name, 2) if name.ends_with("range") => "range_bounds",
        ("format", 0) => "format",
        ("decode", 0) => "encoded",
        ("encode" | "decode" | "convert_to" | "convert_from", 1) => "encoding",
        _ if matches!(first_type, Type::Json | Type::Jsonb) => "json_key",
        _ => "text",
    }
}

impl Oracle {
    /// Replaces the pseudo-types of `function`, and repeats its variadic parameter.
    fn choose_argument_types(&mut self, function: &Function) -> Vec<Type> {
        let range = function
            .parameter_types
            .contains(&Type::AnyRange)
            .then(|| *RANGE_TYPES.choose(&mut self.random).unwrap());
        let element = range
            .and_then(Type::get_subtype)
            .unwrap_or_else(|| *SCALAR_TYPES.choose(&mut self.random).unwrap());
        let extra_count = if function.is_variadic { self.random.random_range(0..4) } else { 0 };
        let parameters = function.parameter_types;
        let extra_parameters = parameters.last().into_iter().cycle().take(extra_count);
        let choose = |parameter: &Type| match parameter {
            Type::Any => choose_type(&mut self.random),
            Type::AnyElement | Type::AnyNonArray | Type::AnyCompatible => element,
            Type::AnyArray | Type::AnyCompatibleArray => element.get_array_type().unwrap(),
            Type::AnyRange => range.unwrap(),
            Type::AnyEnum => Type::Enum(crate::support::ENUM_OID),
            _ => *parameter,
        };
        parameters.iter().chain(extra_parameters).map(choose).collect()
    }

    fn generate_arguments(
        &mut self,
        function: &Function,
        types: &[Type],
    ) -> (Vec<Value>, Vec<String>) {
        let generate_argument = |(index, &data_type): (usize, &Type)| {
            let list_name = select_sample_list(function, index);
            let text = match data_type {
                _ if self.random.random_ratio(1, 20) => {
                    return (Value::Null, format_constant(None, data_type));
                }
                Type::Text | Type::Name => choose_sample(list_name, &mut self.random),
                Type::TEXT_ARRAY => {
                    generate_array(&mut self.random, |random| choose_sample(list_name, random))
                }
                // The largest count overflows in PostgreSQL 15, which returns a negative bucket.
                Type::Int4 if function.name == "width_bucket" => {
                    choose_sample("integer", &mut self.random)
                }
                // Large counts only reach the size limit, or an overflow in PostgreSQL's `right`.
                Type::Int4 if ["repeat", "lpad", "rpad", "right"].contains(&function.name) => {
                    choose_sample("integer", &mut self.random)
                }
                _ => return self.generate_value(data_type),
            };
            (
                self.context.parse_literal(&text, data_type).unwrap(),
                format_constant(Some(&text), data_type),
            )
        };
        types.iter().enumerate().map(generate_argument).unzip()
    }

    fn check_call(&mut self, call: &ResolvedCall) {
        let (function, types) = (call.function, &call.argument_types);
        let (values, constants) = self.generate_arguments(function, types);
        let sql = format_call(function, &constants);
        match function.implementation {
            Implementation::Scalar(_) => {
                let actual = function.call(&values, &self.context);
                // PostgreSQL 15 lets these intervals wrap around, and later versions fail as well.
                let may_wrap = function.result_type == Type::Interval
                    && ["-", "make_interval"].contains(&function.name);
                if may_wrap && actual.is_err() {
                    return;
                }
                self.check(&format!("SELECT {sql}"), actual.map(|value| vec![value]));
            }
            Implementation::Set { function: generate_rows, columns } => {
                let rows = generate_rows(&values, &self.context)
                    .and_then(|rows| rows.take(MAX_ROW_COUNT).collect::<SqlResult<Vec<_>>>());
                let prefix = if columns.len() > 1 { "SELECT * FROM" } else { "SELECT" };
                self.check(
                    &format!("{prefix} {sql} LIMIT {MAX_ROW_COUNT}"),
                    rows.map(|rows| rows.concat()),
                );
            }
            Implementation::Aggregate(_) => self.check_aggregate(function, types),
            Implementation::Native | Implementation::Window => {}
        }
    }

    fn check_aggregate(&mut self, function: &Function, types: &[Type]) {
        let Implementation::Aggregate(create_accumulator) = function.implementation else { return };
        let row_count = self.random.random_range(1..6);
        let mut rows: Vec<_> =
            (0..row_count).map(|_| self.generate_arguments(function, types)).collect();
        let mut arguments: Vec<_> =
            (1..=types.len()).map(|number| format!("column{number}")).collect();
        if ORDERED_SET_AGGREGATES.contains(&function.name) {
            let (last, sorted_type) = (types.len() - 1, types[types.len() - 1]);
            let compare_rows = |left: &[Value], right: &[Value]| {
                compare_values(&left[last], &right[last], sorted_type, &self.context).unwrap()
            };
            rows.sort_by(|left, right| compare_rows(&left.0, &right.0));
            // PostgreSQL's sort is not stable, so it may return either of two equal values.
            rows.dedup_by(|left, right| {
                compare_rows(&left.0, &right.0).is_eq() && left.0[last] != right.0[last]
            });
            if last == 1 {
                let generate_fraction =
                    |random: &mut StdRng| format!("{}e-1", random.random_range(0..12));
                let text = match types[0] {
                    Type::Float8 => generate_fraction(&mut self.random),
                    _ => generate_array(&mut self.random, generate_fraction),
                };
                arguments[0] = format_constant(Some(&text), types[0]);
                let fraction = self.context.parse_literal(&text, types[0]).unwrap();
                rows.iter_mut().for_each(|row| row.0[0] = fraction.clone());
            }
        }
        let mut accumulator = create_accumulator();
        let actual = (rows.iter().try_for_each(|row| accumulator.add_row(&row.0, &self.context)))
            .and_then(|()| accumulator.get_result(&self.context));
        let tuples: Vec<_> = rows.iter().map(|row| format!("({})", row.1.join(", "))).collect();
        let sql = format!(
            "SELECT {} FROM (VALUES {}) AS input",
            format_call(function, &arguments),
            tuples.join(", ")
        );
        self.check(&sql, actual.map(|value| vec![value]));
    }
}

/// The functions of `citext` need its extension, so the conformance tests cover them.
fn list_testable_functions() -> impl Iterator<Item = &'static Function> {
    list_functions().iter().filter(|function| {
        !CLOCK_FUNCTIONS.contains(&function.name)
            && !function.parameter_types.iter().any(|t| {
                t.is_citext()
                    || matches!(t, Type::Record | Type::Int2Vector | Type::OidVector | Type::Tid)
            })
    })
}

#[test]
fn results_match() {
    Oracle::run_test(|oracle| {
        let is_deterministic = |function: &&Function| {
            let is_age_today = function.name == "age" && function.parameter_types.len() == 1;
            function.volatility != Volatility::Volatile && !is_age_today
        };
        for _ in 0..scale_count(30) {
            oracle.change_time_zone();
            for function in list_testable_functions().filter(is_deterministic) {
                let types = oracle.choose_argument_types(function);
                // PostgreSQL compares json only when it meets two elements, and then fails.
                let has_json = types.iter().any(|data_type| !data_type.is_comparable());
                if has_json
                    && function.parameter_types.iter().any(|t| {
                        t.get_name().contains("array")
                            || function.name.contains("_disc")
                            || function.name == "mode"
                    })
                {
                    continue;
                }
                let call = resolve_call(function.name, &types)
                    .unwrap_or_else(|error| panic!("{function:?}: {error}"));
                if call.argument_types == types {
                    oracle.check_call(&call);
                }
            }
        }
    });
}

#[test]
fn overload_resolution_matches() {
    Oracle::run_test(|oracle| {
        for _ in 0..scale_count(20) {
            for function in list_testable_functions() {
                let mut types = oracle.choose_argument_types(function);
                for data_type in &mut types {
                    match oracle.random.random_range(0..4) {
                        0 => *data_type = Type::Unknown,
                        1 => *data_type = choose_type(&mut oracle.random),
                        _ => {}
                    }
                }
                // PostgreSQL rejects these only at run time, and this crate at once.
                if types.contains(&Type::Json.get_array_type().unwrap()) {
                    continue;
                }
                let actual = resolve_call(function.name, &types).inspect(|call| {
                    let repeated = resolve_call(function.name, &call.argument_types).unwrap();
                    assert!(
                        std::ptr::eq(repeated.function, call.function),
                        "{function:?} {types:?}"
                    );
                });
                // PostgreSQL evaluates a range's constructor while it plans, and rejects null flags.
                let get_literal = |index| {
                    (index == 2 && function.name.ends_with("range")).then_some("[)").filter(|_| {
                        matches!(
                            types[index],
                            Type::Unknown | Type::Text | Type::Varchar | Type::Bpchar | Type::Name
                        )
                    })
                };
                let arguments: Vec<_> = (0..types.len())
                    .map(|index| format_constant(get_literal(index), types[index]))
                    .collect();
                let sql = format!(
                    "SELECT pg_typeof((SELECT {} LIMIT 0))",
                    format_call(function, &arguments)
                );
                oracle.check(&sql, actual.map(|call| vec![describe_type(call.result_type)]));
            }
        }
    });
}
