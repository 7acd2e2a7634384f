//! Routines that stand for syntax. No statement can call them by name.

use std::cmp::Ordering;

use celldb_sql_catalog::{Catalog, Domain, Object};
use celldb_sql_types::Volatility::{self, Immutable, Stable, Volatile};
use celldb_sql_types::{
    Category, Context, NO_TYPMOD, RowIterator, SqlError, SqlResult, Type, Value, apply_typmod,
    assign_json_subscripts, build_record, cast_value, check_value_size, compare_values,
    count_steps, sql_error,
};

use super::{Body, Builtin, Callee, CatalogBody, PureBody, ScalarBody, is_distinct, is_null};
use crate::environment::Environment;
use crate::system_catalog::{self, CatalogQuery};

/// Resolving the name of a function searches all functions.
const STEPS_PER_OBJECT_NAME: usize = 128;

type SetBody = fn(&Callee, Vec<Value>, &dyn Environment) -> SqlResult<RowIterator>;

const fn define_scalar(name: &'static str, volatility: Volatility, body: PureBody) -> Builtin {
    Builtin { name, volatility, is_strict: false, body: Body::Pure(body) }
}

const fn define_strict(name: &'static str, volatility: Volatility, body: PureBody) -> Builtin {
    Builtin { is_strict: true, ..define_scalar(name, volatility, body) }
}

const fn define_local(name: &'static str, volatility: Volatility, body: CatalogBody) -> Builtin {
    Builtin { name, volatility, is_strict: false, body: Body::Catalog(body) }
}

/// Defines a routine that needs the session.
const fn define_hosted(name: &'static str, volatility: Volatility, body: ScalarBody) -> Builtin {
    Builtin { name, volatility, is_strict: false, body: Body::Scalar(body) }
}

const fn define_set(name: &'static str, body: SetBody) -> Builtin {
    Builtin { name, volatility: Immutable, is_strict: false, body: Body::Set(body) }
}

/// Options: the type modifier, and whether the cast is explicit.
pub static CAST: Builtin = Builtin { is_strict: true, ..define_local("cast", Immutable, cast) };
/// Like [`CAST`], from or to a type for which [`is_object_name`] holds.
pub static CAST_OBJECT_NAME: Builtin =
    Builtin { is_strict: true, ..define_hosted("cast_object_name", Immutable, cast_object_name) };
/// Arguments: a value and the result of each check of a domain. Options: the id of the domain.
pub static CHECK_DOMAIN: Builtin = define_local("check_domain", Stable, check_domain);
/// `IS NULL` of a record.
pub static HAS_ONLY_NULL_FIELDS: Builtin = define_scalar(
    "has_only_null_fields",
    Immutable,
    |_, arguments, _| {
        Ok(Value::Bool(
            !matches!(arguments, [Value::Record(fields)] if fields.iter().any(|(_, value)| !is_null(value))),
        ))
    },
);
/// `IS NOT NULL` of a record.
pub static HAS_NO_NULL_FIELD: Builtin = define_scalar(
    "has_no_null_field",
    Immutable,
    |_, arguments, _| {
        Ok(Value::Bool(
            matches!(arguments, [Value::Record(fields)] if !fields.iter().any(|(_, value)| is_null(value))),
        ))
    },
);
pub static NULLIF: Builtin = define_scalar("nullif", Immutable, nullif);
pub static GREATEST: Builtin = define_scalar("greatest", Immutable, |callee, values, context| {
    find_extreme(Ordering::Greater, callee, values, context)
});
pub static LEAST: Builtin = define_scalar("least", Immutable, |callee, values, context| {
    find_extreme(Ordering::Less, callee, values, context)
});
pub static ARRAY: Builtin =
    define_scalar("array", Immutable, |_, elements, _| Ok(Value::Array(elements.to_vec())));
/// A `name` is an array of 64 bytes that is numbered from 0.
pub static NAME_SUBSCRIPT: Builtin =
    define_strict("name_subscript", Immutable, |_, arguments, _| {
        let [Value::Text(name), Value::Int(index @ 0..64)] = arguments else {
            return Ok(Value::Null);
        };
        Ok(Value::Text(match name.as_bytes().get(*index as usize) {
            None => String::new(),
            Some(&byte) if byte.is_ascii() => char::from(byte).into(),
            Some(byte) => format!("\\{byte:o}"),
        }))
    });
/// It takes constant time, so it is never worth a copy of the array to a worker thread.
pub static SUBSCRIPT: Builtin =
    Builtin { is_strict: true, ..define_local("subscript", Immutable, get_element) };
/// Arguments: an array, the new element and its subscript.
pub static ASSIGN_ELEMENT: Builtin = define_scalar("assign_element", Immutable, assign_element);
/// Arguments: a `jsonb` document, the new value and its subscripts.
pub static ASSIGN_JSON_ELEMENT: Builtin =
    define_scalar("assign_json_element", Immutable, |callee, arguments, _| {
        let [document, value, subscripts @ ..] = arguments else {
            return Err(callee.create_misuse_error());
        };
        assign_json_subscripts(document, subscripts, value)
    });
pub static SLICE: Builtin = define_strict("slice", Immutable, get_slice);
/// Arguments: the values of the fields, which are called `f1`, `f2` and so on. With an option, the
/// fields get no types, so strings and enum labels compare by their bytes.
pub static ROW: Builtin = define_scalar("row", Immutable, create_row);
/// Argument: the text of a row or of an array of rows. Option: the object that defines their type.
pub static PARSE_ROWS: Builtin =
    define_hosted("parse_rows", Stable, |callee, arguments, environment| {
        let [Value::Text(text)] = arguments else { return Ok(Value::Null) };
        super::row_input::parse_rows(
            text,
            callee.options[0] as u32,
            callee.get_result_type(),
            environment,
        )
    });
/// Arguments: the name and the value of each field. Option: as for [`ROW`].
pub static RECORD: Builtin = define_scalar("record", Immutable, create_record);
/// Option: the OID of the argument's domain or row type, if it has one.
pub static TYPE_OF: Builtin = define_scalar("pg_typeof", Stable, |callee, _, _| {
    Ok(Value::Int(
        callee.options.first().copied().unwrap_or(callee.argument_types[0].get_oid().into()),
    ))
});
/// Pads a `char(n)` value to the length of the type modifier in its option, unless it is longer.
pub static PAD: Builtin = define_strict("pad", Immutable, |callee, arguments, _| {
    let padded = apply_typmod(arguments[0].clone(), Type::Bpchar, callee.options[0] as i32, false);
    Ok(padded.unwrap_or_else(|_| arguments[0].clone()))
});
/// Argument: a record or an array of records. Options: the OIDs of the types that its fields keep.
pub static REPLACE_FIELD_TYPES: Builtin =
    define_strict("replace_field_types", Immutable, |callee, arguments, _| {
        let types = callee.options.iter().filter_map(|&oid| Type::from_oid(oid as u32));
        let mut value = arguments[0].clone();
        value.replace_field_types(&Vec::from_iter(types));
        Ok(value)
    });
/// Argument: a record or an array of records.
pub static ERASE_FIELD_TYPES: Builtin =
    define_strict("erase_field_types", Immutable, |_, arguments, _| {
        let mut value = arguments[0].clone();
        value.erase_field_types();
        Ok(value)
    });
/// Options: the index of the field.
pub static FIELD: Builtin = define_strict("field", Immutable, get_field);
/// The lowest string that a `LIKE` pattern can match.
pub static LIKE_START: Builtin = define_strict("like_start", Immutable, get_like_start);
/// A string above all that a `LIKE` pattern can match, or null if there is none.
pub static LIKE_END: Builtin = define_strict("like_end", Immutable, get_like_end);
/// The only row of a sequence. Options: its id.
pub static SEQUENCE_STATE: Builtin =
    Builtin { volatility: Stable, ..define_set("sequence_state", get_sequence_state) };

/// `unnest` of several arrays side by side.
pub static UNNEST_ARRAYS: Builtin = define_set("unnest_arrays", unnest_arrays);
/// Returns a row for each record of an array.
pub static UNNEST_RECORDS: Builtin = define_set("unnest_records", unnest_records);
/// Returns each element of an array as `x`, and its position as `n`.
pub static NUMBER_ELEMENTS: Builtin = define_set("number_elements", |_, arrays, _| {
    Ok(Box::new(
        arrays
            .into_iter()
            .flat_map(into_elements)
            .zip(1..)
            .map(|(element, number)| Ok(vec![element, Value::Int(number)])),
    ))
});
pub static JSON_RECORDS: Builtin = define_set("json_records", super::json_record::read_records);

/// A user's function that returns one value. Options: its id.
pub static USER_VALUE: Builtin =
    define_hosted("user_value", Volatile, |callee, arguments, environment| {
        environment.call_user_function(callee, arguments)
    });
/// A user's function that is used as a table. Options: its id.
pub static USER_ROWS: Builtin = define_set("user_rows", |callee, arguments, environment| {
    environment.open_user_function(callee, arguments)
});

pub fn create_too_many_rows_error() -> SqlError {
    sql_error!(
        CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression"
    )
}

fn cast(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    context: &dyn Context,
) -> SqlResult<Value> {
    let (value, source, target) =
        (arguments[0].copy(), callee.argument_types[0], callee.get_result_type());
    apply_cast_modifier(
        callee,
        if source == target { value } else { cast_value(value, source, target, context)? },
    )
}

fn cast_object_name(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let (source, target) = (callee.argument_types[0], callee.get_result_type());
    apply_cast_modifier(callee, convert_value(arguments[0].copy(), source, target, environment)?)
}

/// Applies the type modifier of a call of [`CAST`] to `value`, which has the target type.
pub fn apply_cast_modifier(callee: &Callee, value: Value) -> SqlResult<Value> {
    match callee.options[..] {
        [type_modifier, is_explicit] if type_modifier != i64::from(NO_TYPMOD) => {
            apply_typmod(value, callee.get_result_type(), type_modifier as i32, is_explicit != 0)
        }
        _ => Ok(value),
    }
}

/// Returns whether values of `data_type` are OIDs that are read and written as names.
pub fn is_object_name(data_type: Type) -> bool {
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    element_type.is_object_id() && element_type != Type::Oid
}

/// Casts `value`, also between strings and the types that name catalog objects.
pub fn convert_value(
    value: Value,
    source: Type,
    target: Type,
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let is_string = |data_type: Type| data_type.get_category() == Category::String;
    match (value, source.get_element_type(), target.get_element_type()) {
        (value, ..) if source == target || is_null(&value) => Ok(value),
        (Value::Array(elements), Some(source), Some(target))
            if is_object_name(source) || is_object_name(target) =>
        {
            let convert = |element| {
                count_steps(STEPS_PER_OBJECT_NAME)?;
                convert_value(element, source, target, environment)
            };
            elements.into_iter().map(convert).collect::<SqlResult<_>>().map(Value::Array)
        }
        (array @ Value::Array(_), _, None) if is_object_name(source) && is_string(target) => {
            let names = convert_value(array, source, Type::TEXT_ARRAY, environment)?;
            cast_value(names, Type::TEXT_ARRAY, target, environment)
        }
        (Value::Text(text), _, Some(_)) if is_object_name(target) => {
            let names = cast_value(Value::Text(text), source, Type::TEXT_ARRAY, environment)?;
            convert_value(names, Type::TEXT_ARRAY, target, environment)
        }
        (Value::Text(name), _, None) if is_object_name(target) => {
            environment.record_catalog_query(&|| CatalogQuery::ObjectId(name.clone(), target));
            let oid = system_catalog::resolve_object_name(
                &name,
                target,
                environment.get_catalog(),
                environment.get_host(),
            )?;
            Ok(Value::Int(oid.into()))
        }
        (oid @ Value::Int(_), ..) if is_string(source) => Ok(oid),
        (Value::Int(oid), ..) if is_object_name(source) && is_string(target) => {
            count_steps(STEPS_PER_OBJECT_NAME)?;
            environment.record_catalog_query(&|| CatalogQuery::ObjectName(oid as u32, source));
            let name =
                system_catalog::format_object_name(oid as u32, source, environment.get_catalog());
            Ok(Value::Text(name))
        }
        (value, ..) => cast_value(value, source, target, environment),
    }
}

fn check_domain(
    callee: &Callee,
    arguments: &[Value],
    catalog: &Catalog,
    _: &dyn Context,
) -> SqlResult<Value> {
    let domain = catalog.get_object(callee.options[0] as u32).and_then(Object::as_domain);
    let (Some(Domain { id, name, is_not_null, checks, .. }), [value, results @ ..]) =
        (domain, arguments)
    else {
        return Err(callee.create_misuse_error());
    };
    if *is_not_null && is_null(value) {
        let error = sql_error!(NOT_NULL_VIOLATION, "domain {name} does not allow null values");
        return Err(error.with_data_type(catalog.get_schema_name(*id), name));
    }
    match checks.iter().zip(results).find(|(_, result)| **result == Value::Bool(false)) {
        Some((check, _)) => Err(sql_error!(
            CHECK_VIOLATION,
            "value for domain {name} violates check constraint \"{}\"",
            check.name
        )
        .with_data_type(catalog.get_schema_name(*id), name)
        .with_constraint(&check.name)),
        None => Ok(value.copy()),
    }
}

fn nullif(callee: &Callee, arguments: &[Value], context: &dyn Context) -> SqlResult<Value> {
    let [left, right] = arguments else { return Err(callee.create_misuse_error()) };
    let is_different = is_distinct(left, right, callee.argument_types[1], context)?;
    Ok(if is_different { left.clone() } else { Value::Null })
}

pub(super) fn find_extreme<'a>(
    direction: Ordering,
    callee: &Callee,
    values: impl IntoIterator<Item = &'a Value>,
    context: &dyn Context,
) -> SqlResult<Value> {
    let mut extreme = &Value::Null;
    for value in values.into_iter().filter(|value| !is_null(value)) {
        if is_null(extreme)
            || compare_values(value, extreme, callee.get_result_type(), context)? == direction
        {
            extreme = value;
        }
    }
    Ok(extreme.clone())
}

fn get_element(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    _: &dyn Context,
) -> SqlResult<Value> {
    let [Value::Array(elements), Value::Int(subscript)] = arguments else {
        return Err(callee.create_misuse_error());
    };
    let element = usize::try_from(subscript - 1).ok().and_then(|index| elements.get(index));
    Ok(element.cloned().unwrap_or(Value::Null))
}

fn assign_element(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let [array, element, subscript] = arguments else { return Err(callee.create_misuse_error()) };
    let subscript = subscript.as_int().ok_or_else(|| {
        sql_error!(NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null")
    })?;
    let mut elements = into_elements(array.clone());
    if subscript < 1 || (elements.is_empty() && subscript > 1) {
        return Err(SqlError::unsupported(format!("array lower bound {subscript}")));
    }
    let length = elements.len().max(subscript as usize);
    check_value_size(length * size_of::<Value>())?;
    elements.resize(length, Value::Null);
    elements[subscript as usize - 1] = element.clone();
    Ok(Value::Array(elements))
}

fn get_slice(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let [Value::Array(elements), Value::Int(lower), Value::Int(upper)] = arguments else {
        return Err(callee.create_misuse_error());
    };
    let clamp = |index: i64| index.clamp(0, elements.len() as i64) as usize;
    Ok(Value::Array(elements.get(clamp(lower - 1)..clamp(*upper)).unwrap_or_default().to_vec()))
}

fn get_field_type(callee: &Callee, argument_index: usize) -> Type {
    if callee.options.is_empty() { callee.argument_types[argument_index] } else { Type::Unknown }
}

fn create_row(callee: &Callee, values: &[Value], _: &dyn Context) -> SqlResult<Value> {
    build_record(values.iter().enumerate().map(|(index, value)| {
        (format!("f{}", index + 1), get_field_type(callee, index), value.clone())
    }))
}

fn get_field(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let [Value::Record(fields)] = arguments else { return Err(callee.create_misuse_error()) };
    let (index, data_type) = (callee.options[0] as usize, callee.get_result_type());
    match fields.get(index) {
        Some((_, value)) if value.has_type(data_type) => Ok(value.clone()),
        _ => Err(sql_error!(
            DATATYPE_MISMATCH,
            "the row has no field number {} of type {data_type}",
            index + 1
        )),
    }
}

fn create_record(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let create_field = |(index, field): (usize, &[Value])| match field {
        [Value::Text(name), value] => {
            Ok((name.clone(), get_field_type(callee, 2 * index + 1), value.clone()))
        }
        _ => Err(callee.create_misuse_error()),
    };
    build_record(arguments.chunks(2).enumerate().map(create_field).collect::<SqlResult<Vec<_>>>()?)
}

/// Returns the literal text before the first wildcard of a `LIKE` pattern.
pub fn get_like_prefix(pattern: &Value) -> String {
    let Value::Text(pattern) = pattern else { return String::new() };
    let mut characters = pattern.chars();
    let get_next_literal = || match characters.next()? {
        '%' | '_' => None,
        '\\' => characters.next(),
        character => Some(character),
    };
    std::iter::from_fn(get_next_literal).collect()
}

fn get_like_start(_: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    Ok(Value::Text(get_like_prefix(&arguments[0])))
}

fn get_like_end(_: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let mut prefix = get_like_prefix(&arguments[0]);
    while let Some(last) = prefix.pop() {
        if let Some(successor) = (last..=char::MAX).nth(1) {
            prefix.push(successor);
            return Ok(Value::Text(prefix));
        }
    }
    Ok(Value::Null)
}

fn into_elements(array: Value) -> Vec<Value> {
    if let Value::Array(elements) = array { elements } else { Vec::new() }
}

fn unnest_arrays(_: &Callee, arrays: Vec<Value>, _: &dyn Environment) -> SqlResult<RowIterator> {
    let mut columns: Vec<_> =
        arrays.into_iter().map(|array| into_elements(array).into_iter()).collect();
    let row_count = columns.iter().map(ExactSizeIterator::len).max().unwrap_or(0);
    Ok(Box::new((0..row_count).map(move |_| {
        Ok(columns.iter_mut().map(|column| column.next().unwrap_or(Value::Null)).collect())
    })))
}

/// Returns the values of the fields of `record`.
pub fn into_field_values(record: Value) -> Vec<Value> {
    let Value::Record(fields) = record else { return Vec::new() };
    fields.into_values()
}

fn unnest_records(
    callee: &Callee,
    arguments: Vec<Value>,
    _: &dyn Environment,
) -> SqlResult<RowIterator> {
    let field_count = callee.result_types.len();
    Ok(Box::new(arguments.into_iter().flat_map(into_elements).map(move |record| {
        Ok(if record.is_null() {
            vec![Value::Null; field_count]
        } else {
            into_field_values(record)
        })
    })))
}

fn get_sequence_state(
    callee: &Callee,
    _: Vec<Value>,
    environment: &dyn Environment,
) -> SqlResult<RowIterator> {
    let sequence = environment.get_catalog().find_sequence(callee.options[0] as u32);
    let (last_value, is_called) = environment
        .get_host()
        .get_sequence_state(sequence.ok_or_else(|| callee.create_misuse_error())?)?;
    Ok(Box::new(std::iter::once(Ok(vec![
        Value::Int(last_value),
        Value::Int(0),
        Value::Bool(is_called),
    ]))))
}
