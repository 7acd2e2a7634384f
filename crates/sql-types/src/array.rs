//! One-dimensional arrays whose first index is 1.

use std::iter::Peekable;
use std::str::Chars;

use crate::codec::text::{is_space, trim_spaces};
use crate::function::into_rows;
use crate::function::registry::Registry;
use crate::text::join_strings;
use crate::value::{check_element_count, check_value_size};
use crate::{
    Context, SqlError, SqlResult, TimeContext, TimeZone, Type, Value, compare_values, count_steps,
    format_text, parse_text, test_equality,
};

pub(crate) fn parse(
    input: &str,
    element_type: Type,
    context: &dyn TimeContext,
) -> SqlResult<Vec<Value>> {
    let create_error =
        || sql_error!(INVALID_TEXT_REPRESENTATION, "malformed array literal: \"{input}\"");
    let text = trim_spaces(input);
    if text.starts_with('[') && text.contains("]=") {
        return Err(SqlError::unsupported("an array literal with explicit bounds"));
    }
    let body = text.strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    let body = body.ok_or_else(create_error)?.trim_start_matches(is_space);
    if body.starts_with('{') {
        return Err(SqlError::unsupported("a multidimensional array"));
    }
    let mut elements = Vec::new();
    let mut characters = body.chars().peekable();
    let mut has_element = !body.is_empty();
    while has_element {
        elements.push(read_element(&mut characters).ok_or_else(create_error)?);
        check_element_count(elements.len())?;
        count_steps(1)?;
        has_element = characters.next().is_some();
    }
    let parse_element = |element| match element {
        Element::Null => Ok(Value::Null),
        Element::Text(text) => parse_text(&text, element_type, context),
    };
    elements.into_iter().map(parse_element).collect()
}

enum Element {
    Null,
    Text(String),
}

/// Reads up to the next separator. Returns `None` if the element is malformed.
fn read_element(characters: &mut Peekable<Chars>) -> Option<Element> {
    let skip_spaces = |characters: &mut Peekable<Chars>| {
        while characters.next_if(|character| is_space(*character)).is_some() {}
    };
    skip_spaces(characters);
    let mut text = String::new();
    if characters.next_if_eq(&'"').is_some() {
        loop {
            match characters.next()? {
                '"' => break,
                '\\' => text.push(characters.next()?),
                character => text.push(character),
            }
        }
        skip_spaces(characters);
        return matches!(characters.peek(), None | Some(',')).then_some(Element::Text(text));
    }
    let (mut trimmed_length, mut has_escape) = (0, false);
    while let Some(character) = characters.next_if(|character| *character != ',') {
        match character {
            '"' | '{' | '}' => return None,
            '\\' => text.push(characters.next()?),
            _ => text.push(character),
        }
        has_escape |= character == '\\';
        if !is_space(character) {
            trimmed_length = text.len();
        }
    }
    text.truncate(trimmed_length);
    if !has_escape && text.eq_ignore_ascii_case("null") {
        return Some(Element::Null);
    }
    (!text.is_empty()).then_some(Element::Text(text))
}

pub(crate) fn write(elements: &[Value], time_zone: &TimeZone, output: &mut Vec<u8>) {
    output.push(b'{');
    for (index, element) in elements.iter().enumerate() {
        if index > 0 {
            output.push(b',');
        }
        let text = format_text(element, time_zone);
        let is_special = |character| is_space(character) || "\"\\{},".contains(character);
        if element.is_null() {
            output.extend(b"NULL");
        } else if text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special)
        {
            let escaped = text.replace('\\', "\\\\").replace('"', "\\\"");
            output.extend(format!("\"{escaped}\"").as_bytes());
        } else {
            output.extend(text.as_bytes());
        }
    }
    output.push(b'}');
}

fn is_same(element: &Value, target: Option<&Value>) -> SqlResult<bool> {
    test_equality(element, target.unwrap_or(&Value::Null), Type::Unknown)
}

fn contains_element(array: &[Value], target: &Value) -> SqlResult<bool> {
    Ok(!target.is_null() && find_indexes(array, Some(target)).next().transpose()?.is_some())
}

/// Returns whether one of `targets` is in `array`, or is not if `is_present` is false.
fn has_target(array: &[Value], targets: &[Value], is_present: bool) -> SqlResult<bool> {
    for target in targets {
        count_steps(array.len())?;
        if contains_element(array, target)? == is_present {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the one-based indexes of the elements that are not distinct from `target`.
fn find_indexes(array: &[Value], target: Option<&Value>) -> impl Iterator<Item = SqlResult<i64>> {
    (1..).zip(array).filter_map(move |(index, element)| {
        is_same(element, target).map(|is_match| is_match.then_some(index)).transpose()
    })
}

fn find_index_from(
    array: &[Value],
    target: Option<&Value>,
    start: Option<i64>,
) -> SqlResult<Option<i64>> {
    if array.is_empty() || target.is_none() && !array.contains(&Value::Null) {
        return Ok(None);
    }
    let start = start
        .ok_or_else(|| sql_error!(NULL_VALUE_NOT_ALLOWED, "initial position must not be null"))?;
    find_indexes(array, target)
        .find(|index| !matches!(index, Ok(index) if *index < start))
        .transpose()
}

/// Returns the length of `dimension`. An empty array has no dimensions.
fn get_length(array: &[Value], dimension: i64) -> Option<usize> {
    (dimension == 1 && !array.is_empty()).then_some(array.len())
}

fn concatenate(left: Option<&[Value]>, right: Option<&[Value]>) -> SqlResult<Option<Vec<Value>>> {
    let parts = [left.unwrap_or_default(), right.unwrap_or_default()];
    check_element_count(parts[0].len() + parts[1].len())?;
    let elements = parts.into_iter().flatten();
    check_value_size(elements.map(|element| element.get_size() - size_of::<Value>()).sum())?;
    Ok(left.or(right).map(|_| parts.concat()))
}

fn wrap_element(element: Option<&Value>) -> Option<&[Value]> {
    Some(std::slice::from_ref(element.unwrap_or(&Value::Null)))
}

/// Removes the elements that are not distinct from `old` if `new` is `None`.
fn replace_elements(
    array: &[Value],
    element_type: Type,
    old: Option<&Value>,
    new: Option<&Value>,
) -> SqlResult<Vec<Value>> {
    let (mut elements, mut added_bytes) = (Vec::with_capacity(array.len()), 0);
    for element in array {
        if !test_equality(element, old.unwrap_or(&Value::Null), element_type)? {
            elements.push(element.clone());
        } else if let Some(new) = new {
            added_bytes += new.get_size().saturating_sub(element.get_size());
            check_value_size(added_bytes)?;
            elements.push(new.clone());
        }
    }
    Ok(elements)
}

fn trim_elements(array: &[Value], count: i64) -> SqlResult<&[Value]> {
    let length = usize::try_from(count).ok().and_then(|count| array.len().checked_sub(count));
    length.map(|length| &array[..length]).ok_or_else(|| {
        sql_error!(ARRAY_SUBSCRIPT_ERROR, "cannot trim {count} of {} elements", array.len())
    })
}

/// Searches as PostgreSQL does, so that unsorted `thresholds` give the same answer too.
fn find_bucket(value: &Value, thresholds: &[Value], context: &dyn Context) -> SqlResult<usize> {
    if thresholds.iter().any(Value::is_null) {
        return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs"));
    }
    // The order of an enum's labels depends on the type, which a value does not carry.
    if matches!(value, Value::Text(_)) {
        return Err(SqlError::unsupported("width_bucket of a string or an enum"));
    }
    let (mut low, mut high) = (0, thresholds.len());
    while low < high {
        let middle = low.midpoint(high);
        if compare_values(value, &thresholds[middle], Type::Unknown, context)?.is_lt() {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    Ok(low)
}

fn join_elements(
    array: &[Value],
    separator: &str,
    null_text: Option<&str>,
    context: &dyn Context,
) -> SqlResult<String> {
    let time_zone = context.get_time_zone();
    let format_element = |element: &Value| match element {
        Value::Null => null_text.map(str::to_owned),
        _ => Some(format_text(element, &time_zone)),
    };
    join_strings(array.iter().filter_map(format_element), separator)
}

/// Splits `name=value`.
fn split_option(option: Value) -> SqlResult<Vec<Value>> {
    let Some(text) = option.as_str() else {
        return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "an element of options is null"));
    };
    Ok(match text.split_once('=') {
        Some((name, value)) => vec![name.into(), value.into()],
        None => vec![option, Value::Null],
    })
}

/// The binder trims the `char(n)` arguments of the other searches, which return no elements.
pub(crate) fn register_replacements<const IGNORES_PADDING: bool>(registry: &mut Registry) {
    const fn get_type(ignores_padding: bool) -> Type {
        if ignores_padding { Type::Bpchar } else { Type::Unknown }
    }
    define_functions! { registry;
        "array_remove"(array: AnyCompatibleArray, target: Nullable<AnyCompatible>)
            -> AnyCompatibleArray =
            replace_elements(array, get_type(IGNORES_PADDING), target, None)?;
        "array_replace"(
            array: AnyCompatibleArray, old: Nullable<AnyCompatible>, new: Nullable<AnyCompatible>
        ) -> AnyCompatibleArray =
            replace_elements(array, get_type(IGNORES_PADDING), old, new.or(Some(&Value::Null)))?;
    }
}

pub(crate) fn register_functions(registry: &mut Registry) {
    register_replacements::<false>(registry);
    define_functions! { registry, context;
        "@>"(left: AnyArray, right: AnyArray) -> Bool = !has_target(left, right, false)?;
        "<@"(left: AnyArray, right: AnyArray) -> Bool = !has_target(right, left, false)?;
        "&&"(left: AnyArray, right: AnyArray) -> Bool = has_target(right, left, true)?;
        "|| array_cat"(left: Nullable<AnyCompatibleArray>, right: Nullable<AnyCompatibleArray>)
            -> Nullable<AnyCompatibleArray> = concatenate(left, right)?;
        "|| array_append"(array: Nullable<AnyCompatibleArray>, element: Nullable<AnyCompatible>)
            -> Nullable<AnyCompatibleArray> = concatenate(array, wrap_element(element))?;
        "|| array_prepend"(element: Nullable<AnyCompatible>, array: Nullable<AnyCompatibleArray>)
            -> Nullable<AnyCompatibleArray> = concatenate(wrap_element(element), array)?;
        "cardinality"(array: AnyArray) -> Int4 = array.len();
        "array_length array_upper"(array: AnyArray, dimension: Int4) -> Nullable<Int4> =
            get_length(array, dimension);
        "array_lower"(array: AnyArray, dimension: Int4) -> Nullable<Int4> =
            get_length(array, dimension).map(|_| 1);
        "array_ndims"(array: AnyArray) -> Nullable<Int4> = get_length(array, 1).map(|_| 1);
        "array_dims"(array: AnyArray) -> Nullable<Text> =
            get_length(array, 1).map(|length| format!("[1:{length}]"));
        "array_position"(array: AnyCompatibleArray, target: Nullable<AnyCompatible>)
            -> Nullable<Int4> = find_indexes(array, target).next().transpose()?;
        "array_position"(
            array: AnyCompatibleArray, target: Nullable<AnyCompatible>, start: Nullable<Int4>
        ) -> Nullable<Int4> = find_index_from(array, target, start)?;
        "array_positions"(array: AnyCompatibleArray, target: Nullable<AnyCompatible>)
            -> Int4Array = find_indexes(array, target)
                .map(|index| index.map(Value::Int)).collect::<SqlResult<Vec<_>>>()?;
        "width_bucket"(value: AnyCompatible, thresholds: AnyCompatibleArray) -> Int4 =
            find_bucket(value, thresholds, context)?;
        "trim_array"(array: AnyArray, count: Int4) -> AnyArray = trim_elements(array, count)?;
        #[Stable] "array_to_string"(array: AnyArray, separator: Text) -> Text =
            join_elements(array, separator, None, context)?;
        #[Stable] "array_to_string"(array: AnyArray, separator: Text, null_text: Nullable<Text>)
            -> Text = join_elements(array, separator, null_text, context)?;
    }
    define_set_functions! { registry, context;
        "pg_options_to_table"(options: TextArray) -> Record [option_name: Text, option_value: Text] =
            Box::new(Vec::from(options).into_iter().map(split_option));
        "unnest"(array: AnyArray) -> AnyElement = into_rows(array.to_vec());
        "generate_subscripts"(array: AnyArray, dimension: Int4) -> Int4 =
            into_rows((1..=get_length(array, dimension).unwrap_or(0) as i64).map(Value::Int));
    }
}
