//! Quoting of identifiers and literals for use in SQL text.

use std::borrow::Cow;

use super::keyword::{KeywordCategory, get_keyword_category};

/// Returns `name` as a SQL identifier, in double quotes only if it needs them.
pub fn quote_identifier(name: &str) -> Cow<'_, str> {
    let is_initial = |character: char| character.is_ascii_lowercase() || character == '_';
    let is_plain = name.starts_with(is_initial)
        && name.chars().all(|character| is_initial(character) || character.is_ascii_digit())
        && get_keyword_category(name) == KeywordCategory::Unreserved;
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

pub fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}
