//! Conversion between uppercase and lowercase.

use super::unicode::{self, Case};
use crate::function::registry::Registry;
use crate::{SqlResult, check_value_size};

/// Which characters of a database's text have a case and a class, like PostgreSQL's `LC_CTYPE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CaseMapping {
    /// The locale `C`.
    #[default]
    Ascii,
    /// The locale `C.UTF-8`, which maps each character to one character.
    Unicode,
}

impl CaseMapping {
    pub(super) fn convert_character(self, character: char, case: Case) -> char {
        match case {
            _ if self == Self::Unicode && !character.is_ascii() => {
                let pair = unicode::get_case_pairs(case, character, character).first();
                pair.map_or(character, |&(_, converted)| converted)
            }
            Case::Lower => character.to_ascii_lowercase(),
            Case::Upper => character.to_ascii_uppercase(),
        }
    }

    pub(super) fn convert_text(self, text: &str, case: Case) -> SqlResult<String> {
        match case {
            _ if self == Self::Unicode && !text.is_ascii() => {
                map_characters(text, |character| self.convert_character(character, case))
            }
            Case::Lower => Ok(text.to_ascii_lowercase()),
            Case::Upper => Ok(text.to_ascii_uppercase()),
        }
    }

    fn capitalize_words(self, text: &str) -> SqlResult<String> {
        let mut case = Case::Upper;
        map_characters(text, |character| {
            let converted = self.convert_character(character, case);
            let is_in_word = converted.is_ascii_alphanumeric()
                || self == Self::Unicode && unicode::is_letter(converted);
            case = if is_in_word { Case::Lower } else { Case::Upper };
            converted
        })
    }
}

/// The other case of a letter may have a longer encoding.
fn map_characters(text: &str, convert: impl FnMut(char) -> char) -> SqlResult<String> {
    let converted: String = text.chars().map(convert).collect();
    check_value_size(converted.len())?;
    Ok(converted)
}

pub(super) fn register_functions(registry: &mut Registry) {
    define_functions! { registry, context;
        "lower"(text: Text) -> Text = context.get_case_mapping().convert_text(text, Case::Lower)?;
        "upper"(text: Text) -> Text = context.get_case_mapping().convert_text(text, Case::Upper)?;
        "initcap"(text: Text) -> Text = context.get_case_mapping().capitalize_words(text)?;
    }
}
