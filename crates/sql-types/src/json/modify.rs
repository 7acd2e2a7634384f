//! The operators and functions that return a changed copy of a JSON value.

use std::collections::HashSet;

use super::output::Quoted;
use super::parser::{split_children, trim_whitespace};
use super::{
    Jsonb, copy_elements, copy_members, create_kind_error, find_member, parse_index, resolve_index,
};
use crate::function::registry::Registry;
use crate::interrupt::count_steps;
use crate::{SqlResult, Value};

fn concatenate(left: &Jsonb, right: &Jsonb) -> SqlResult<Jsonb> {
    if let (Jsonb::Object(left), Jsonb::Object(right)) = (left, right) {
        return copy_members(left.iter().chain(right)).map(Jsonb::from_members);
    }
    let elements = [left, right].into_iter().flat_map(|json| match json {
        Jsonb::Array(elements) => elements,
        _ => std::slice::from_ref(json),
    });
    copy_elements(elements).map(Jsonb::Array)
}

fn delete_keys(json: &Jsonb, keys: &[Value]) -> SqlResult<Jsonb> {
    let keys: HashSet<_> = keys.iter().filter_map(Value::as_str).collect();
    let is_deleted = |key: &str| keys.contains(key);
    let mut json = json.copy()?;
    match &mut json {
        Jsonb::Object(members) => members.retain(|(key, _)| !is_deleted(key)),
        Jsonb::Array(elements) => {
            elements.retain(|element| !matches!(element, Jsonb::String(text) if is_deleted(text)));
        }
        scalar => return Err(create_kind_error("delete from", scalar.get_type_name())),
    }
    Ok(json)
}

fn delete_element(json: &Jsonb, index: i64) -> SqlResult<Jsonb> {
    let Jsonb::Array(mut elements) = json.copy()? else {
        return Err(create_kind_error("delete an index from", json.get_type_name()));
    };
    if let Some(index) = resolve_index(index, elements.len()) {
        elements.remove(index);
    }
    Ok(Jsonb::Array(elements))
}

fn strip_nulls(json: &Jsonb) -> SqlResult<Jsonb> {
    count_steps(1)?;
    match json {
        Jsonb::Array(elements) => {
            elements.iter().map(strip_nulls).collect::<SqlResult<_>>().map(Jsonb::Array)
        }
        Jsonb::Object(members) => (members.iter())
            .filter(|(_, value)| *value != Jsonb::Null)
            .map(|(key, value)| Ok((key.clone(), strip_nulls(value)?)))
            .collect::<SqlResult<_>>()
            .map(Jsonb::Object),
        _ => Ok(json.clone()),
    }
}

/// Removes the null members of `json` text, and its whitespace.
fn strip_nulls_from_text(text: &str) -> SqlResult<String> {
    let text = trim_whitespace(text);
    let (opening, closing) = match text.bytes().next() {
        Some(b'{') => ('{', '}'),
        Some(b'[') => ('[', ']'),
        Some(b'"') => return Ok(Jsonb::parse(text)?.to_string()),
        _ => return Ok(text.to_owned()),
    };
    let mut children = Vec::new();
    for (key, value) in split_children(text)? {
        match key {
            Some(_) if value == "null" => {}
            Some(key) => {
                children.push(format!("{}:{}", Quoted(&key), strip_nulls_from_text(value)?))
            }
            None => children.push(strip_nulls_from_text(value)?),
        }
    }
    Ok(format!("{opening}{}{closing}", children.join(",")))
}

/// What happens at the end of a path.
#[derive(Clone, Copy)]
enum Edit<'a> {
    Delete,
    Set { value: &'a Jsonb, may_create: bool },
    Insert { value: &'a Jsonb, is_after: bool },
}

impl<'a> Edit<'a> {
    /// Returns the value to add where the path names nothing.
    fn get_created_value(self) -> Option<&'a Jsonb> {
        match self {
            Self::Set { value, may_create: true } | Self::Insert { value, .. } => Some(value),
            _ => None,
        }
    }
}

fn edit_path(json: &Jsonb, path: &[Value], edit: Edit) -> SqlResult<Jsonb> {
    if json.is_scalar() {
        return Err(create_kind_error("change a path in", json.get_type_name()));
    }
    let mut json = json.copy()?;
    let is_empty = json == Jsonb::Array(Vec::new()) || json == Jsonb::Object(Vec::new());
    if !is_empty || edit.get_created_value().is_some() {
        edit_node(&mut json, path, edit)?;
    }
    Ok(json)
}

fn edit_node(node: &mut Jsonb, path: &[Value], edit: Edit) -> SqlResult<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let step = step
        .as_str()
        .ok_or_else(|| sql_error!(NULL_VALUE_NOT_ALLOWED, "a path element is null"))?;
    match node {
        Jsonb::Object(members) => match (find_member(members, step), edit) {
            (Ok(index), _) if !rest.is_empty() => edit_node(&mut members[index].1, rest, edit)?,
            (Ok(index), Edit::Delete) => drop(members.remove(index)),
            (Ok(index), Edit::Set { value, .. }) => members[index].1 = value.clone(),
            (Ok(_), Edit::Insert { .. }) => {
                return Err(sql_error!(
                    INVALID_PARAMETER_VALUE,
                    "cannot replace existing key \"{step}\""
                ));
            }
            (Err(index), _) => {
                if let Some(value) = edit.get_created_value().filter(|_| rest.is_empty()) {
                    members.insert(index, (step.to_owned(), value.clone()));
                }
            }
        },
        Jsonb::Array(elements) => {
            let position = parse_index(step).ok_or_else(|| {
                sql_error!(INVALID_TEXT_REPRESENTATION, "path element \"{step}\" is not an integer")
            })?;
            match (resolve_index(position, elements.len()), edit) {
                (Some(index), _) if !rest.is_empty() => {
                    edit_node(&mut elements[index], rest, edit)?
                }
                (Some(index), Edit::Delete) => drop(elements.remove(index)),
                (Some(index), Edit::Set { value, .. }) => elements[index] = value.clone(),
                (Some(index), Edit::Insert { value, is_after }) => {
                    elements.insert(index + usize::from(is_after), value.clone());
                }
                (None, _) => {
                    if let Some(value) = edit.get_created_value().filter(|_| rest.is_empty()) {
                        elements
                            .insert(if position < 0 { 0 } else { elements.len() }, value.clone());
                    }
                }
            }
        }
        _ => {}
    }
    Ok(())
}

pub(super) fn register_functions(registry: &mut Registry) {
    define_functions! { registry;
        "|| jsonb_concat"(left: Jsonb, right: Jsonb) -> Jsonb = concatenate(left, right)?;
        "-"(json: Jsonb, key: Text) -> Jsonb = delete_keys(json, &[key.into()])?;
        "-"(json: Jsonb, keys: TextArray) -> Jsonb = delete_keys(json, keys)?;
        "-"(json: Jsonb, index: Int4) -> Jsonb = delete_element(json, index)?;
        "#-"(json: Jsonb, path: TextArray) -> Jsonb = edit_path(json, path, Edit::Delete)?;
        "jsonb_set"(json: Jsonb, path: TextArray, value: Jsonb) -> Jsonb =
            edit_path(json, path, Edit::Set { value, may_create: true })?;
        "jsonb_set"(json: Jsonb, path: TextArray, value: Jsonb, may_create: Bool) -> Jsonb =
            edit_path(json, path, Edit::Set { value, may_create })?;
        "jsonb_insert"(json: Jsonb, path: TextArray, value: Jsonb) -> Jsonb =
            edit_path(json, path, Edit::Insert { value, is_after: false })?;
        "jsonb_insert"(json: Jsonb, path: TextArray, value: Jsonb, is_after: Bool) -> Jsonb =
            edit_path(json, path, Edit::Insert { value, is_after })?;
        "json_strip_nulls"(json: Json) -> Json = strip_nulls_from_text(json)?;
        "jsonb_strip_nulls"(json: Jsonb) -> Jsonb = strip_nulls(json)?;
    }
}
