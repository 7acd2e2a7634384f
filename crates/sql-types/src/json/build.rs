//! Conversion of SQL values to JSON. A `jsonb` result is the parsed `json` result.

use super::Jsonb;
use super::output::Quoted;
use crate::datetime::LocalTime;
use crate::function::registry::Registry;
use crate::text::join_strings;
use crate::vector::parse_elements;
use crate::{FieldHeader, SqlResult, TimeZone, Type, Value, format_text};

pub(crate) fn format_json(value: &Value, time_zone: &TimeZone) -> SqlResult<String> {
    let quote = |text: String| Quoted(&text).to_string();
    Ok(match value {
        Value::Null => "null".to_owned(),
        Value::Bool(boolean) => boolean.to_string(),
        Value::Int(_) | Value::Numeric(_) | Value::Float4(_) | Value::Float8(_) => {
            // JSON has no number for NaN or an infinity.
            let text = format_text(value, time_zone);
            if text.ends_with(|c: char| c.is_ascii_digit()) { text } else { quote(text) }
        }
        Value::Json(_) | Value::Jsonb(_) => format_text(value, time_zone),
        Value::Timestamp(local) => quote(LocalTime::from_timestamp(*local).format_for_json()),
        Value::Timestamptz(instant) => quote(time_zone.localize(*instant).format_for_json()),
        Value::Array(elements) => format_array(elements, ",", time_zone)?,
        Value::Record(fields) => {
            let format_field = |(header, value): &(FieldHeader, Value)| {
                let converted = convert_catalog_value(value, header.data_type)?;
                let text = format_json(converted.as_ref().unwrap_or(value), time_zone)?;
                Ok(format!("{}:{text}", Quoted(&header.name)))
            };
            format!("{{{}}}", join_results(fields.iter().map(format_field), ",")?)
        }
        _ => quote(format_text(value, time_zone)),
    })
}

/// In JSON, `oid` and `xid8` are strings, and `oidvector` and `int2vector` are arrays. Returns `None`
/// if `value` needs no such conversion.
fn convert_catalog_value(value: &Value, data_type: Type) -> SqlResult<Option<Value>> {
    let element_type = data_type.get_element_type().or(data_type.get_vector_element_type());
    let is_identifier = matches!(element_type.unwrap_or(data_type), Type::Oid | Type::Xid8);
    let convert_element = |element: &Value| match element {
        Value::Int(id) if is_identifier => Value::Text(id.to_string()),
        _ => element.clone(),
    };
    Ok(match (value, data_type.get_vector_element_type()) {
        (Value::Text(text), Some(element_type)) => {
            let elements = parse_elements(text, element_type)?.into_iter().map(Value::Int);
            Some(Value::Array(elements.map(|element| convert_element(&element)).collect()))
        }
        _ if !is_identifier => None,
        (Value::Array(elements), _) => {
            Some(Value::Array(elements.iter().map(convert_element).collect()))
        }
        _ => Some(convert_element(value)),
    })
}

fn join_results(
    parts: impl Iterator<Item = SqlResult<String>>,
    separator: &str,
) -> SqlResult<String> {
    join_strings(parts.collect::<SqlResult<Vec<_>>>()?, separator)
}

fn format_array(elements: &[Value], separator: &str, time_zone: &TimeZone) -> SqlResult<String> {
    let elements = elements.iter().map(|element| format_json(element, time_zone));
    Ok(format!("[{}]", join_results(elements, separator)?))
}

/// Returns `"key" : value`.
pub(crate) fn format_member(key: &Value, value: &Value, time_zone: &TimeZone) -> SqlResult<String> {
    if matches!(
        key,
        Value::Null | Value::Json(_) | Value::Jsonb(_) | Value::Array(_) | Value::Record(_)
    ) {
        return Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "key value must be scalar, not null, array, composite, or json"
        ));
    }
    let key = format_json(key, time_zone)?;
    let quote = if key.starts_with('"') { "" } else { "\"" };
    Ok(format!("{quote}{key}{quote} : {}", format_json(value, time_zone)?))
}

fn build_object(arguments: &[Value], time_zone: &TimeZone) -> SqlResult<String> {
    let (pairs, []) = arguments.as_chunks() else {
        return Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "argument list must have even number of elements"
        ));
    };
    let format_pair = |[key, value]: &[Value; 2]| format_member(key, value, time_zone);
    Ok(format!("{{{}}}", join_results(pairs.iter().map(format_pair), ", ")?))
}

/// Builds an object from an array of alternating keys and values, or from one array of each.
fn zip_object(keys: &[Value], values: Option<&[Value]>) -> SqlResult<String> {
    let arguments = match values {
        None if keys.len().is_multiple_of(2) => keys.to_vec(),
        Some(values) if values.len() == keys.len() => {
            keys.iter().zip(values).flat_map(|(key, value)| [key, value]).cloned().collect()
        }
        _ => {
            return Err(sql_error!(ARRAY_SUBSCRIPT_ERROR, "the numbers of keys and values differ"));
        }
    };
    if arguments.iter().step_by(2).any(Value::is_null) {
        return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key"));
    }
    build_object(&arguments, &TimeZone::default())
}

pub(super) fn register_functions(registry: &mut Registry) {
    define_functions! { registry, context;
        #[Stable] "to_json"(value: AnyElement) -> Json =
            format_json(value, &context.get_time_zone())?;
        #[Stable] "to_jsonb"(value: AnyElement) -> Jsonb =
            Jsonb::parse(&format_json(value, &context.get_time_zone())?)?;
        #[Stable] "row_to_json"(row: Record) -> Json = format_json(row, &context.get_time_zone())?;
        #[Stable] "array_to_json"(array: AnyArray) -> Json =
            format_array(array, ",", &context.get_time_zone())?;
        #[Stable] "json_build_array"() -> Json = "[]";
        #[Stable] "jsonb_build_array"() -> Jsonb = Jsonb::Array(Vec::new());
        #[Stable] "json_build_array"(values: Variadic<Any>) -> Json =
            format_array(values, ", ", &context.get_time_zone())?;
        #[Stable] "jsonb_build_array"(values: Variadic<Any>) -> Jsonb =
            Jsonb::parse(&format_array(values, ",", &context.get_time_zone())?)?;
        "json_object"(pairs: TextArray) -> Json = zip_object(pairs, None)?;
        "jsonb_object"(pairs: TextArray) -> Jsonb = Jsonb::parse(&zip_object(pairs, None)?)?;
        "json_object"(keys: TextArray, values: TextArray) -> Json = zip_object(keys, Some(values))?;
        "jsonb_object"(keys: TextArray, values: TextArray) -> Jsonb =
            Jsonb::parse(&zip_object(keys, Some(values))?)?;
        #[Stable] "json_build_object"() -> Json = "{}";
        #[Stable] "jsonb_build_object"() -> Jsonb = Jsonb::Object(Vec::new());
        #[Stable] "json_build_object"(arguments: Variadic<Any>) -> Json =
            build_object(arguments, &context.get_time_zone())?;
        #[Stable] "jsonb_build_object"(arguments: Variadic<Any>) -> Jsonb =
            Jsonb::parse(&build_object(arguments, &context.get_time_zone())?)?;
    }
}
