//! The case pairs and the character classes outside ASCII, as in PostgreSQL with glibc's `C.UTF-8`.
//!
//! Stored index keys depend on these tables, so they are part of the disk format and must never
//! change. That rules out the standard library, whose tables follow new versions of Unicode.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

/// Made by `scripts/generate_unicode_tables.sql`. A line has a name and sorted pairs of code points.
const TABLE_TEXT: &str = include_str!("unicode_tables.txt");

static TABLES: LazyLock<FxHashMap<&str, Vec<(char, char)>>> = LazyLock::new(|| {
    TABLE_TEXT.lines().map(parse_table).collect::<Option<_>>().expect("the tables are valid")
});

fn parse_table(line: &str) -> Option<(&str, Vec<(char, char)>)> {
    let parse_code = |code| char::from_u32(u32::from_str_radix(code, 16).ok()?);
    let (name, pairs) = line.split_once(' ')?;
    let pairs = pairs.split(' ').map(|pair| {
        let (first, second) = pair.split_once('-')?;
        parse_code(first).zip(parse_code(second))
    });
    Some((name, pairs.collect::<Option<_>>()?))
}

/// Returns the first and the last character of each range of the POSIX class `name`.
pub(super) fn get_class_ranges(name: &str) -> &'static [(char, char)] {
    // glibc counts digits outside ASCII as letters.
    let name = if matches!(name, "alnum" | "word") { "alpha" } else { name };
    TABLES.get(name).map_or(&[], Vec::as_slice)
}

pub(super) fn is_letter(character: char) -> bool {
    let ranges = get_class_ranges("alpha");
    let index = ranges.partition_point(|&(_, last)| last < character);
    ranges.get(index).is_some_and(|&(first, _)| first <= character)
}

#[derive(Clone, Copy)]
pub(super) enum Case {
    Lower,
    Upper,
}

/// Returns each character from `first` to `last` that has another form in `case`, and that form.
pub(super) fn get_case_pairs(case: Case, first: char, last: char) -> &'static [(char, char)] {
    let pairs = match case {
        Case::Lower => &TABLES["tolower"],
        Case::Upper => &TABLES["toupper"],
    };
    let pairs = &pairs[pairs.partition_point(|&(character, _)| character < first)..];
    &pairs[..pairs.partition_point(|&(character, _)| character <= last)]
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    #[test]
    fn the_tables_never_change() {
        let hash = Sha256::digest(super::TABLE_TEXT);
        assert_eq!(hash[..8], 0xeb75ea67d544fd2b_u64.to_be_bytes());
    }
}
