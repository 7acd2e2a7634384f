//! The string types, in UTF-8 under the C collation.

mod case;
mod comparison;
mod format;
mod functions;
mod hash;
pub(crate) mod keyword;
mod like;
pub(crate) mod quote;
pub(crate) mod regex;
mod regex_alphabet;
mod regex_ambiguity;
mod regex_search;
mod regex_syntax;
pub(crate) mod template;
pub(crate) mod trigram;
mod unicode;

use std::ops::Range;

pub use self::case::CaseMapping;
use crate::function::registry::Registry;
use crate::value::check_value_size;
use crate::{BYTES_PER_STEP, SqlResult, Type, count_steps};

/// The length limit of identifiers and enum labels.
pub(crate) const MAX_NAME_BYTES: usize = 63;

pub(crate) fn register_functions(registry: &mut Registry) {
    case::register_functions(registry);
    format::register_functions(registry);
    functions::register_functions(registry);
    like::register_functions(registry);
    regex::register_functions(registry);
}

/// Converts to `varchar(length)` or `char(length)`. Excess spaces are always dropped.
pub(crate) fn fit_length(
    text: &mut String,
    data_type: Type,
    length: usize,
    may_truncate: bool,
) -> SqlResult<()> {
    if text.len() > length {
        let end = find_character_offset(text, length);
        if !may_truncate && text[end..].bytes().any(|byte| byte != b' ') {
            return Err(sql_error!(
                STRING_DATA_RIGHT_TRUNCATION,
                "value too long for type {data_type}({length})"
            ));
        }
        text.truncate(end);
    }
    if data_type == Type::Bpchar {
        text.push_str(&" ".repeat(length - text.chars().count()));
    }
    Ok(())
}

/// Returns the byte offset of the character at `index`, or the length of `text`.
fn find_character_offset(text: &str, index: usize) -> usize {
    text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset)
}

/// Converts the one-based `start`, which may precede the string, to a zero-based range.
pub(crate) fn get_substring_range(start: i64, length: Option<i64>) -> SqlResult<Range<usize>> {
    let to_index = |position: i64| (position - 1).max(0) as usize;
    match length {
        Some(..0) => Err(sql_error!(SUBSTRING_ERROR, "negative substring length not allowed")),
        Some(length) => Ok(to_index(start)..to_index(start + length)),
        None => Ok(to_index(start)..usize::MAX),
    }
}

/// Joins `parts`, observing the limit on the size of a value.
pub(crate) fn join_strings(
    parts: impl IntoIterator<Item = impl AsRef<str>>,
    separator: &str,
) -> SqlResult<String> {
    let mut output = String::new();
    for (index, part) in parts.into_iter().enumerate() {
        check_value_size(output.len() + separator.len() + part.as_ref().len())?;
        count_steps(1 + separator.len() / BYTES_PER_STEP)?;
        output += if index > 0 { separator } else { "" };
        output += part.as_ref();
    }
    Ok(output)
}
