//! The functions that list an enum's labels. They read the type of their argument, which is
//! usually a null.

use celldb_sql_types::{SqlResult, Type, Value, Volatility, encode_storage};

use super::{Body, Builtin, Callee, ScalarBody};
use crate::environment::Environment;
use crate::system_catalog::CatalogQuery;

const fn define(name: &'static str, body: ScalarBody) -> Builtin {
    Builtin { name, volatility: Volatility::Stable, is_strict: false, body: Body::Scalar(body) }
}

pub(super) static FIRST: Builtin = define("enum_first", |callee, _, environment| {
    check_labels(
        list_labels(callee, environment)?.into_iter().next().unwrap_or(Value::Null),
        callee,
        environment,
    )
});
pub(super) static LAST: Builtin = define("enum_last", |callee, _, environment| {
    check_labels(
        list_labels(callee, environment)?.pop().unwrap_or(Value::Null),
        callee,
        environment,
    )
});
pub(super) static RANGE: Builtin = define("enum_range", |callee, arguments, environment| {
    let labels = list_labels(callee, environment)?;
    let find_index = |bound| labels.iter().position(|label| label == bound);
    let (first, last) = match arguments {
        [first, last] => (find_index(first), find_index(last)),
        _ => (None, None),
    };
    let range = first.unwrap_or(0)..last.map_or(labels.len(), |index| index + 1);
    check_labels(Value::Array(labels.get(range).unwrap_or_default().to_vec()), callee, environment)
});

/// Returns the function `name` if it is one of these and accepts arguments of `types`.
pub fn resolve_enum_function(name: &str, types: &[Type]) -> Option<Callee> {
    let enum_type = *types.iter().find(|data_type| matches!(data_type, Type::Enum(_)))?;
    let (builtin, result_type) = match (name, types.len()) {
        ("enum_first", 1) => (&FIRST, enum_type),
        ("enum_last", 1) => (&LAST, enum_type),
        ("enum_range", 1 | 2) => (&RANGE, enum_type.get_array_type()?),
        _ => return None,
    };
    let is_match = types.iter().all(|data_type| [enum_type, Type::Unknown].contains(data_type));
    is_match.then(|| Callee::from_builtin(builtin, vec![enum_type; types.len()], vec![result_type]))
}

fn list_labels(callee: &Callee, environment: &dyn Environment) -> SqlResult<Vec<Value>> {
    let enum_id = callee.argument_types[0].get_oid();
    environment.record_catalog_query(&|| CatalogQuery::EnumLabels(enum_id));
    let enum_type = environment.find_enum(enum_id);
    let labels = enum_type.ok_or_else(|| callee.create_misuse_error())?.get_labels();
    Ok(labels.iter().map(|label| Value::Text(label.text.clone())).collect())
}

/// Fails with 55P04 if `result` has a label that the transaction has added.
fn check_labels(result: Value, callee: &Callee, environment: &dyn Environment) -> SqlResult<Value> {
    encode_storage(&result, callee.get_result_type(), environment)?;
    Ok(result)
}
