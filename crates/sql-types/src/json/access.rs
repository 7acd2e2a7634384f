//! Reading parts of `json` and `jsonb` values.

use std::collections::HashSet;

use super::node::{JsonbNode, find_member_text};
use super::parser::{Child, split_children, trim_whitespace};
use super::{Jsonb, create_kind_error, find_member, parse_index, resolve_index};
use crate::function::registry::Registry;
use crate::{SqlResult, Value, count_steps};

const MAX_SEARCHED_KEY_COUNT: usize = 8;

/// A JSON value in either representation.
trait Node: Copy {
    fn get_kind(self) -> &'static str;
    fn list_children(self) -> SqlResult<Vec<Child<Self>>>;
    fn to_value(self) -> SqlResult<Value>;
    /// Returns the result of `->>`: a string without its quotes, and SQL null for JSON null.
    fn to_text(self) -> SqlResult<Option<String>>;

    fn get_member(self, key: &str) -> SqlResult<Option<Self>> {
        let mut children = self.list_children()?.into_iter();
        Ok(children.rfind(|(candidate, _)| candidate.as_deref() == Some(key)).map(|child| child.1))
    }

    fn get_element(self, index: i64) -> SqlResult<Option<Self>> {
        let children = if self.get_kind() == "array" { self.list_children()? } else { Vec::new() };
        Ok(resolve_index(index, children.len()).map(|index| children[index].1))
    }

    fn follow_path(self, path: &[Value]) -> SqlResult<Option<Self>> {
        self.follow_last_members(path)
    }

    fn follow_last_members(self, path: &[Value]) -> SqlResult<Option<Self>> {
        path.iter().try_fold(Some(self), |node, step| match (node, step.as_str()) {
            (Some(node), Some(step)) if node.get_kind() == "array" => {
                parse_index(step).map_or(Ok(None), |index| node.get_element(index))
            }
            (Some(node), Some(key)) => node.get_member(key),
            _ => Ok(None),
        })
    }

    /// Returns the children of a node that must be of `kind`.
    fn expand(self, kind: &str) -> SqlResult<Vec<Child<Self>>> {
        if self.get_kind() != kind {
            return Err(create_kind_error(&format!("read an {kind} from"), self.get_kind()));
        }
        self.list_children()
    }
}

impl Node for &str {
    fn get_kind(self) -> &'static str {
        match trim_whitespace(self).bytes().next() {
            Some(b'{') => "object",
            Some(b'[') => "array",
            Some(b'"') => "string",
            Some(b't' | b'f') => "boolean",
            Some(b'n') => "null",
            _ => "number",
        }
    }

    fn list_children(self) -> SqlResult<Vec<Child<Self>>> {
        split_children(self)
    }

    /// An object can have a key several times. The result is the last value at the end of the path.
    fn follow_path(self, path: &[Value]) -> SqlResult<Option<Self>> {
        let mut candidates = vec![(self, path)];
        while let Some((node, path)) = candidates.pop() {
            count_steps(1)?;
            let Some((step, rest)) = path.split_first() else { return Ok(Some(node)) };
            let Some(step) = step.as_str() else { return Ok(None) };
            if node.get_kind() == "array" {
                let element =
                    parse_index(step).map_or(Ok(None), |index| node.get_element(index))?;
                candidates.extend(element.map(|element| (element, rest)));
            } else {
                let children = node.list_children()?.into_iter();
                let members = children.filter(|(key, _)| key.as_deref() == Some(step));
                candidates.extend(members.map(|(_, member)| (member, rest)));
            }
        }
        Ok(None)
    }

    fn to_value(self) -> SqlResult<Value> {
        Ok(Value::Json(trim_whitespace(self).to_owned()))
    }

    fn to_text(self) -> SqlResult<Option<String>> {
        match self.get_kind() {
            "string"
                if let Some(text) =
                    self.strip_prefix('"').and_then(|text| text.strip_suffix('"'))
                    && !text.contains('\\') =>
            {
                Ok(Some(text.to_owned()))
            }
            "string" | "null" => match Jsonb::parse(self)? {
                Jsonb::String(text) => Ok(Some(text)),
                _ => Ok(None),
            },
            _ => Ok(Some(trim_whitespace(self).to_owned())),
        }
    }
}

impl Node for JsonbNode<'_> {
    fn get_kind(self) -> &'static str {
        match self {
            Self::Tree(json) => json.get_type_name(),
            Self::Text(text) => text.get_kind(),
        }
    }

    fn list_children(self) -> SqlResult<Vec<Child<Self>>> {
        Ok(match self {
            Self::Tree(Jsonb::Array(elements)) => {
                elements.iter().map(|value| (None, Self::Tree(value))).collect()
            }
            Self::Tree(Jsonb::Object(members)) => {
                members.iter().map(|(key, value)| (Some(key.clone()), Self::Tree(value))).collect()
            }
            Self::Tree(_) => Vec::new(),
            Self::Text(text) => split_children(text)?
                .into_iter()
                .map(|(key, value)| (key, Self::Text(value)))
                .collect(),
        })
    }

    fn to_value(self) -> SqlResult<Value> {
        self.to_document().map(Value::Jsonb)
    }

    fn to_text(self) -> SqlResult<Option<String>> {
        Ok(match self {
            Self::Tree(Jsonb::Null) => None,
            Self::Tree(Jsonb::String(text)) => Some(text.clone()),
            Self::Tree(json) => Some(json.to_string()),
            Self::Text(text) => text.to_text()?,
        })
    }

    fn get_member(self, key: &str) -> SqlResult<Option<Self>> {
        Ok(match self {
            Self::Tree(Jsonb::Object(members)) => {
                find_member(members, key).ok().map(|index| Self::Tree(&members[index].1))
            }
            Self::Tree(_) => None,
            Self::Text(text) => find_member_text(text, key)?.map(Self::Text),
        })
    }

    /// PostgreSQL stores a scalar as an array of one element, and `->` exposes that.
    fn get_element(self, index: i64) -> SqlResult<Option<Self>> {
        Ok(match (self, self.get_kind()) {
            (Self::Tree(Jsonb::Array(elements)), _) => {
                resolve_index(index, elements.len()).map(|index| Self::Tree(&elements[index]))
            }
            (Self::Text(text), "array") => text.get_element(index)?.map(Self::Text),
            (_, "object") => None,
            _ => resolve_index(index, 1).map(|_| self),
        })
    }
}

fn extract_text(node: Option<impl Node>) -> SqlResult<Option<String>> {
    node.map_or(Ok(None), Node::to_text)
}

fn to_text_value(node: impl Node) -> SqlResult<Value> {
    Ok(node.to_text()?.map_or(Value::Null, Value::Text))
}

/// Returns a row for each child of `node`: its key, if it has one, and its converted value.
fn expand_to_rows<N: Node>(
    node: N,
    kind: &str,
    convert: impl Fn(N) -> SqlResult<Value>,
) -> SqlResult<std::vec::IntoIter<SqlResult<Vec<Value>>>> {
    let to_row = |(key, child): Child<N>| {
        Ok(key.map(Value::Text).into_iter().chain([convert(child)?]).collect())
    };
    Ok(node.expand(kind)?.into_iter().map(to_row).collect::<Vec<_>>().into_iter())
}

fn list_keys(node: impl Node) -> SqlResult<Vec<Value>> {
    Ok(node.expand("object")?.into_iter().filter_map(|(key, _)| key).map(Value::Text).collect())
}

/// Implements `@>`. Only at the top level does an array contain a bare scalar.
fn contains(outer: JsonbNode, inner: &Jsonb) -> SqlResult<bool> {
    match (outer, inner) {
        (JsonbNode::Tree(Jsonb::Array(elements)), _) if inner.is_scalar() => {
            Ok(elements.contains(inner))
        }
        (JsonbNode::Tree(outer), _) => contains_nested(outer, inner),
        // Each search passes over the text.
        (JsonbNode::Text(text), Jsonb::Object(members))
            if (1..=MAX_SEARCHED_KEY_COUNT).contains(&members.len()) =>
        {
            try_all(members, |(key, value)| {
                find_member_text(text, key)?
                    .map_or(Ok(false), |member| contains_nested(&Jsonb::parse(member)?, value))
            })
        }
        (JsonbNode::Text(text), _) => contains(JsonbNode::Tree(&Jsonb::parse(text)?), inner),
    }
}

fn contains_nested(outer: &Jsonb, inner: &Jsonb) -> SqlResult<bool> {
    count_steps(1)?;
    match (outer, inner) {
        (Jsonb::Object(outer), Jsonb::Object(inner)) => try_all(inner, |(key, value)| {
            find_member(outer, key)
                .map_or(Ok(false), |index| contains_nested(&outer[index].1, value))
        }),
        (Jsonb::Array(outer), Jsonb::Array(inner)) => try_all(inner, |value| {
            let is_missing = try_all(outer, |element| Ok(!contains_nested(element, value)?))?;
            Ok(!is_missing)
        }),
        _ => Ok(outer == inner),
    }
}

fn try_all<T>(items: &[T], predicate: impl Fn(&T) -> SqlResult<bool>) -> SqlResult<bool> {
    items.iter().map(predicate).find(|result| !matches!(result, Ok(true))).unwrap_or(Ok(true))
}

/// Implements `?`: `key` is a key of the object, an element of the array, or the string itself.
fn has_key(json: &Jsonb, key: &str) -> bool {
    match json {
        Jsonb::Object(members) => find_member(members, key).is_ok(),
        Jsonb::Array(elements) => elements.contains(&Jsonb::String(key.to_owned())),
        _ => *json == Jsonb::String(key.to_owned()),
    }
}

/// Applies `?` to each of `keys` that is not null, with one pass over an array.
fn find_keys<'a>(json: &'a Jsonb, keys: &'a [Value]) -> impl Iterator<Item = bool> {
    let get_string = |element: &'a Jsonb| match element {
        Jsonb::String(text) => Some(text.as_str()),
        _ => None,
    };
    let strings: Option<HashSet<_>> = match json {
        Jsonb::Array(elements) => Some(elements.iter().filter_map(get_string).collect()),
        _ => None,
    };
    keys.iter().filter_map(Value::as_str).map(move |key| match &strings {
        Some(strings) => strings.contains(key),
        None => has_key(json, key),
    })
}

/// Registers the paths into `json` that follow only the last member with a repeated key.
pub(crate) fn register_last_member_paths(registry: &mut Registry) {
    define_functions! { registry;
        "#>"(json: Json, path: TextArray) -> Nullable<Json> =
            json.follow_last_members(path)?.map(trim_whitespace);
        "json_extract_path"(json: Json, path: Variadic<Text>) -> Nullable<Json> =
            json.follow_last_members(path)?.map(trim_whitespace);
        "#>>"(json: Json, path: TextArray) -> Nullable<Text> =
            extract_text(json.follow_last_members(path)?)?;
        "json_extract_path_text"(json: Json, path: Variadic<Text>) -> Nullable<Text> =
            extract_text(json.follow_last_members(path)?)?;
    }
}

pub(super) fn register_functions(registry: &mut Registry) {
    macro_rules! define_accessors {
        ($type:ident, $input:ident, $to_owned:expr, [
            $typeof:literal, $array_length:literal, $extract_path:literal,
            $extract_path_text:literal, $elements:literal, $elements_text:literal, $each:literal,
            $each_text:literal, $keys:literal
        ]) => {
            define_functions! { registry;
                "->"(json: $input, key: Text) -> Nullable<$type> =
                    json.get_member(key)?.map($to_owned).transpose()?;
                "->"(json: $input, index: Int4) -> Nullable<$type> =
                    json.get_element(index)?.map($to_owned).transpose()?;
                "#>"(json: $input, path: TextArray) -> Nullable<$type> =
                    json.follow_path(path)?.map($to_owned).transpose()?;
                $extract_path(json: $input, path: Variadic<Text>) -> Nullable<$type> =
                    json.follow_path(path)?.map($to_owned).transpose()?;
                "->>"(json: $input, key: Text) -> Nullable<Text> =
                    extract_text(json.get_member(key)?)?;
                "->>"(json: $input, index: Int4) -> Nullable<Text> =
                    extract_text(json.get_element(index)?)?;
                "#>>"(json: $input, path: TextArray) -> Nullable<Text> =
                    extract_text(json.follow_path(path)?)?;
                $extract_path_text(json: $input, path: Variadic<Text>) -> Nullable<Text> =
                    extract_text(json.follow_path(path)?)?;
                $typeof(json: $input) -> Text = json.get_kind();
                $array_length(json: $input) -> Int4 = json.expand("array")?.len();
            }
            define_set_functions! { registry, context;
                $elements(json: $input) -> $type [value: $type] =
                    expand_to_rows(json, "array", Node::to_value)?;
                $elements_text(json: $input) -> Text [value: Text] =
                    expand_to_rows(json, "array", to_text_value)?;
                $each(json: $input) -> Record [key: Text, value: $type] =
                    expand_to_rows(json, "object", Node::to_value)?;
                $each_text(json: $input) -> Record [key: Text, value: Text] =
                    expand_to_rows(json, "object", to_text_value)?;
                $keys(json: $input) -> Text = crate::function::into_rows(list_keys(json)?);
            }
        };
    }
    define_accessors! { Json, Json, |text| SqlResult::Ok(trim_whitespace(text)), [
        "json_typeof", "json_array_length", "json_extract_path", "json_extract_path_text",
        "json_array_elements", "json_array_elements_text", "json_each", "json_each_text",
        "json_object_keys"
    ]}
    define_accessors! { Jsonb, JsonbNode, JsonbNode::to_document, [
        "jsonb_typeof", "jsonb_array_length", "jsonb_extract_path", "jsonb_extract_path_text",
        "jsonb_array_elements", "jsonb_array_elements_text", "jsonb_each", "jsonb_each_text",
        "jsonb_object_keys"
    ]}
    define_functions! { registry;
        "@> jsonb_contains"(outer: JsonbNode, inner: Jsonb) -> Bool = contains(outer, inner)?;
        "<@ jsonb_contained"(inner: Jsonb, outer: JsonbNode) -> Bool = contains(outer, inner)?;
        "? jsonb_exists"(json: JsonbNode, key: Text) -> Bool = match json {
            JsonbNode::Text(text) if !text.starts_with('{') => has_key(&Jsonb::parse(text)?, key),
            JsonbNode::Text(text) => find_member_text(text, key)?.is_some(),
            JsonbNode::Tree(json) => has_key(json, key),
        };
        "?| jsonb_exists_any"(json: Jsonb, keys: TextArray) -> Bool =
            find_keys(json, keys).any(|is_found| is_found);
        "?& jsonb_exists_all"(json: Jsonb, keys: TextArray) -> Bool =
            find_keys(json, keys).all(|is_found| is_found);
        "jsonb_pretty"(json: Jsonb) -> Text = json.format_indented()?;
    }
}
