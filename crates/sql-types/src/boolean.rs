//! The `bool` type.

use crate::codec::text::trim_spaces;
use crate::{SqlError, SqlResult, Type};

/// Each spelling, the length of its shortest unambiguous prefix, and its value.
const SPELLINGS: [(&str, usize, bool); 8] = [
    ("true", 1, true),
    ("false", 1, false),
    ("yes", 1, true),
    ("no", 1, false),
    ("on", 2, true),
    ("off", 2, false),
    ("1", 1, true),
    ("0", 1, false),
];

pub(crate) fn parse(input: &str) -> SqlResult<bool> {
    let word = trim_spaces(input);
    let is_prefix_of = |spelling: &str| {
        spelling.get(..word.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(word))
    };
    SPELLINGS
        .iter()
        .find(|(spelling, min_length, _)| word.len() >= *min_length && is_prefix_of(spelling))
        .map(|(_, _, value)| *value)
        .ok_or_else(|| SqlError::invalid_input(Type::Bool, input))
}
