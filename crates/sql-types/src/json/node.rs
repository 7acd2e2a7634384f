//! A part of a `jsonb` value, which may not have been parsed.

use super::{Jsonb, JsonbDocument};
use crate::SqlResult;

#[derive(Clone, Copy)]
pub enum JsonbNode<'a> {
    Tree(&'a Jsonb),
    /// The output of a [`Jsonb`].
    Text(&'a str),
}

impl JsonbNode<'_> {
    pub(super) fn to_document(self) -> SqlResult<JsonbDocument> {
        match self {
            Self::Tree(json) => Ok(JsonbDocument::from_checked_tree(json.clone())),
            Self::Text(text) => JsonbDocument::from_canonical(text),
        }
    }
}

/// Returns the text of a member, if `text` is the output of an object that has `key`.
pub(super) fn find_member_text<'a>(text: &'a str, key: &str) -> SqlResult<Option<&'a str>> {
    let create_error = || sql_error!(DATA_CORRUPTED, "a stored jsonb object is not valid JSON");
    let mut rest = text.strip_prefix('{').unwrap_or("}");
    while rest != "}" {
        let (name, after_name) = split_value(rest).ok_or_else(create_error)?;
        let (value, after_value) =
            after_name.strip_prefix(": ").and_then(split_value).ok_or_else(create_error)?;
        let name = name
            .strip_prefix('"')
            .and_then(|name| name.strip_suffix('"'))
            .ok_or_else(create_error)?;
        // An escape is longer than its character.
        let is_match = match name.len() >= key.len() && name.contains('\\') {
            true => Jsonb::parse(&rest[..name.len() + 2])? == Jsonb::String(key.to_owned()),
            false => name == key,
        };
        if is_match {
            return Ok(Some(value));
        }
        rest = after_value.strip_prefix(", ").unwrap_or(after_value);
    }
    Ok(None)
}

/// Splits `text` after its first key or member.
fn split_value(text: &str) -> Option<(&str, &str)> {
    let (bytes, mut index, mut depth) = (text.as_bytes(), 0, 0);
    loop {
        match bytes.get(index)? {
            b',' | b':' | b'}' if depth == 0 => return text.split_at_checked(index),
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            b'"' => loop {
                index += 1 + memchr::memchr2(b'"', b'\\', bytes.get(index + 1..)?)?;
                if bytes[index] == b'"' {
                    break;
                }
                index += 1;
            },
            _ => {}
        }
        index += 1;
    }
}
