//! The tokenizer of the templates of `to_char`, `to_number`, `to_date` and `to_timestamp`.

use crate::SqlResult;

const MAX_TEMPLATE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LetterCase {
    Upper,
    Lower,
    Capitalized,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Token {
    /// `name` is in upper case, and `case` is how the template spells it.
    Pattern {
        name: &'static str,
        case: LetterCase,
    },
    Literal(char),
}

/// The only patterns that are recognized in mixed case.
const CAPITALIZED_PATTERNS: [&str; 4] = ["Month", "Mon", "Day", "Dy"];

impl LetterCase {
    pub(crate) fn apply(self, capitalized: &str) -> String {
        match self {
            Self::Upper => capitalized.to_ascii_uppercase(),
            Self::Lower => capitalized.to_ascii_lowercase(),
            Self::Capitalized => capitalized.to_owned(),
        }
    }
}

/// Splits `template` into the first matching `patterns` and literal characters. Text in double
/// quotes is literal.
pub(crate) fn split_template(
    mut template: &str,
    patterns: &[&'static str],
) -> SqlResult<Vec<Token>> {
    if template.len() > MAX_TEMPLATE_BYTES {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "the template exceeds the limit of {MAX_TEMPLATE_BYTES} bytes"
        ));
    }
    let mut tokens = Vec::new();
    let mut is_quoted = false;
    loop {
        let initial = template.bytes().next().map(|byte| byte.to_ascii_uppercase());
        let mut candidates = patterns.iter().filter(|name| name.bytes().next() == initial);
        let pattern = candidates.find_map(|name| Some((*name, match_pattern(template, name)?)));
        if let Some((name, case)) = pattern.filter(|_| !is_quoted) {
            tokens.push(Token::Pattern { name, case });
            template = &template[name.len()..];
            continue;
        }
        let mut characters = template.chars();
        match characters.next() {
            None => return Ok(tokens),
            Some('"') => is_quoted = !is_quoted,
            Some('\\') if is_quoted || characters.as_str().starts_with('"') => {
                tokens.push(Token::Literal(characters.next().unwrap_or('\\')));
            }
            Some(character) => tokens.push(Token::Literal(character)),
        }
        template = characters.as_str();
    }
}

fn match_pattern(template: &str, name: &str) -> Option<LetterCase> {
    let prefix = template.get(..name.len()).filter(|prefix| prefix.eq_ignore_ascii_case(name))?;
    if prefix == name {
        Some(LetterCase::Upper)
    } else if !prefix.bytes().any(|byte| byte.is_ascii_uppercase()) {
        Some(LetterCase::Lower)
    } else {
        CAPITALIZED_PATTERNS.contains(&prefix).then_some(LetterCase::Capitalized)
    }
}
