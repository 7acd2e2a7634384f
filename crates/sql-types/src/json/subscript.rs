//! Assignment to a subscript of `jsonb`. Unlike `jsonb_set`, it creates every missing level.

use super::{Jsonb, MAX_DEPTH, create_depth_error, find_member, parse_index};
use crate::{SqlResult, Value, check_value_size};

/// Returns `document` with `value` at `subscripts`, each of which is an integer or text.
pub fn assign_json_subscripts(
    document: &Value,
    subscripts: &[Value],
    value: &Value,
) -> SqlResult<Value> {
    if subscripts.len() > MAX_DEPTH {
        return Err(create_depth_error());
    }
    let to_step = |subscript: &Value| match subscript {
        Value::Int(index) => Ok(index.to_string()),
        Value::Text(key) => Ok(key.clone()),
        _ => Err(sql_error!(
            NULL_VALUE_NOT_ALLOWED,
            "jsonb subscript in assignment must not be null"
        )),
    };
    let path = subscripts.iter().map(to_step).collect::<SqlResult<Vec<_>>>()?;
    let mut document = match (document, subscripts) {
        (Value::Jsonb(document), _) => document.get_root()?.copy()?,
        (_, [Value::Int(_), ..]) => Jsonb::Array(Vec::new()),
        _ => Jsonb::Object(Vec::new()),
    };
    let (mut node, mut added_count, mut is_new_node) = (&mut document, 0, false);
    for (index, step) in path.iter().enumerate() {
        let missing_child = match path.get(index + 1).and_then(|next_step| parse_index(next_step)) {
            Some(_) => Jsonb::Array(Vec::new()),
            None => Jsonb::Object(Vec::new()),
        };
        // In an array that this assignment has created, a negative index selects the first element.
        let is_negative = parse_index(step).is_some_and(|position| position < 0);
        let step = if is_new_node && is_negative { "0" } else { step };
        (node, is_new_node) = find_or_add_child(node, step, missing_child, &mut added_count)?;
    }
    *node = if let Value::Jsonb(value) = value { value.get_root()?.copy()? } else { Jsonb::Null };
    document.try_into().map(Value::Jsonb)
}

/// Also returns whether the child has been added.
fn find_or_add_child<'a>(
    node: &'a mut Jsonb,
    step: &str,
    missing_child: Jsonb,
    added_count: &mut usize,
) -> SqlResult<(&'a mut Jsonb, bool)> {
    match node {
        Jsonb::Object(members) => {
            let search_result = find_member(members, step);
            let index = search_result.unwrap_or_else(|index| {
                members.insert(index, (step.to_owned(), missing_child));
                index
            });
            Ok((&mut members[index].1, search_result.is_err()))
        }
        Jsonb::Array(elements) => {
            let position = parse_index(step).ok_or_else(|| {
                sql_error!(INVALID_TEXT_REPRESENTATION, "path element \"{step}\" is not an integer")
            })?;
            let index = usize::try_from(if position < 0 {
                position + elements.len() as i64
            } else {
                position
            })
            .map_err(|_| {
                sql_error!(INVALID_PARAMETER_VALUE, "path element {position} is out of range")
            })?;
            let is_missing = index >= elements.len();
            if is_missing {
                *added_count += index - elements.len();
                check_value_size(*added_count * size_of::<Jsonb>())?;
                elements.resize(index, Jsonb::Null);
                elements.push(missing_child);
            }
            Ok((&mut elements[index], is_missing))
        }
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "cannot replace existing key")),
    }
}
