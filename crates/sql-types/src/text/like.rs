//! `LIKE`, `ILIKE`, and the translation of `SIMILAR TO` into a regular expression.

use super::unicode::Case;
use crate::function::registry::Registry;
use crate::{CaseMapping, Context, SqlError, SqlResult, count_steps};

/// Matches without recursion: after a mismatch, the last `%` absorbs more characters.
fn match_like(mut text: &str, mut pattern: &str, ignores_case: bool) -> SqlResult<bool> {
    let mut retry: Option<(&str, &str)> = None;
    loop {
        let (mut pattern_characters, mut text_characters) = (pattern.chars(), text.chars());
        let is_equal = |expected: char, actual: char| {
            expected == actual || ignores_case && expected.eq_ignore_ascii_case(&actual)
        };
        let is_match = match (pattern_characters.next(), text_characters.next()) {
            (None, None) => return Ok(true),
            (Some('%'), _) => {
                pattern = pattern_characters.as_str();
                retry = Some((text, pattern));
                continue;
            }
            (Some(_), None) => return Ok(false),
            (None, Some(_)) => false,
            (Some('_'), Some(_)) => true,
            (Some('\\'), Some(actual)) => is_equal(
                pattern_characters.next().ok_or_else(|| {
                    sql_error!(
                        INVALID_ESCAPE_SEQUENCE,
                        "LIKE pattern must not end with escape character"
                    )
                })?,
                actual,
            ),
            (Some(expected), Some(actual)) => is_equal(expected, actual),
        };
        (text, pattern) = match retry {
            _ if is_match => (text_characters.as_str(), pattern_characters.as_str()),
            Some((retry_text, retry_pattern)) => {
                let next_text = find_candidate(retry_text, retry_pattern, ignores_case);
                count_steps(2 * retry_text.len() - text.len() - next_text.len())?;
                *retry.insert((next_text, retry_pattern))
            }
            None => return Ok(false),
        };
    }
}

fn match_ilike(text: &str, pattern: &str, context: &dyn Context) -> SqlResult<bool> {
    let mapping = context.get_case_mapping();
    if mapping == CaseMapping::Ascii || text.is_ascii() && pattern.is_ascii() {
        return match_like(text, pattern, true);
    }
    let convert = |text| mapping.convert_text(text, Case::Lower);
    match_like(&convert(text)?, &convert(pattern)?, false)
}

/// Skips the first character of `text`, and those with which a match of `pattern` cannot start.
fn find_candidate<'a>(text: &'a str, pattern: &str, ignores_case: bool) -> &'a str {
    let text = &text[text.ceil_char_boundary(1)..];
    match pattern.as_bytes().first() {
        None => "",
        Some(b'_' | b'\\') => text,
        // The first byte of a character never occurs inside another.
        Some(first) => {
            let is_first =
                |byte: u8| byte == *first || ignores_case && byte.eq_ignore_ascii_case(first);
            &text[text.bytes().position(is_first).unwrap_or(text.len())..]
        }
    }
}

fn parse_escape(escape: &str) -> SqlResult<Option<char>> {
    let mut characters = escape.chars();
    match (characters.next(), characters.next()) {
        (character, None) => Ok(character),
        _ => Err(sql_error!(INVALID_ESCAPE_SEQUENCE, "invalid escape string \"{escape}\"")),
    }
}

/// Rewrites `pattern` to use a backslash in place of `escape`.
fn convert_like_escape(pattern: &str, escape: &str) -> SqlResult<String> {
    let escape = parse_escape(escape)?;
    let mut output = String::new();
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        count_steps(1)?;
        if Some(character) == escape {
            output.push('\\');
            output.extend(characters.next());
        } else {
            output.extend((character == '\\').then_some('\\'));
            output.push(character);
        }
    }
    Ok(output)
}

fn convert_similar_pattern(pattern: &str, escape: &str) -> SqlResult<String> {
    let escape = parse_escape(escape)?;
    let mut output = String::from("^(?:");
    let mut bracket_depth = 0u32;
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        count_steps(1)?;
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') => return Err(SqlError::unsupported("a capture marker in SIMILAR TO")),
                Some(escaped) => output.extend(['\\', escaped]),
                None => {}
            },
            '\\' => output += "\\\\",
            '[' | ']' => {
                bracket_depth = if character == '[' {
                    bracket_depth + 1
                } else {
                    bracket_depth.saturating_sub(1)
                };
                output.push(character);
            }
            _ if bracket_depth > 0 => output.push(character),
            '%' => output += ".*",
            '_' => output.push('.'),
            '(' => output += "(?:",
            '.' | '^' | '$' => output.extend(['\\', character]),
            _ => output.push(character),
        }
    }
    Ok(output + ")$")
}

pub(super) fn register_functions(registry: &mut Registry) {
    // The padding of char(n) takes part in the match.
    macro_rules! define_operators {
        ($($type:ident),+) => {$(define_functions! { registry, context;
            "~~"(text: $type, pattern: Text) -> Bool = match_like(text, pattern, false)?;
            "!~~"(text: $type, pattern: Text) -> Bool = !match_like(text, pattern, false)?;
            "~~*"(text: $type, pattern: Text) -> Bool = match_ilike(text, pattern, context)?;
            "!~~*"(text: $type, pattern: Text) -> Bool = !match_ilike(text, pattern, context)?;
        })+};
    }
    define_operators!(Text, Bpchar, Name);
    macro_rules! define_citext_operators {
        ($($type:ident),+) => {$(define_functions! { registry, context;
            "~~ ~~*"(text: $type, pattern: Text) -> Bool = match_ilike(text, pattern, context)?;
            "!~~ !~~*"(text: $type, pattern: Text) -> Bool = !match_ilike(text, pattern, context)?;
        })+};
    }
    define_citext_operators!(Citext, AsciiCitext);
    define_functions! { registry;
        "like_escape"(pattern: Text, escape: Text) -> Text = convert_like_escape(pattern, escape)?;
        "similar_to_escape"(pattern: Text) -> Text = convert_similar_pattern(pattern, "\\")?;
        "similar_to_escape"(pattern: Text, escape: Text) -> Text =
            convert_similar_pattern(pattern, escape)?;
    }
}
