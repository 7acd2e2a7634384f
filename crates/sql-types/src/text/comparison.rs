//! The string types that do not compare by bytes: `char(n)` and `citext`.

use std::borrow::Cow;

use super::CaseMapping;
use super::unicode::Case;
use crate::Type;

impl CaseMapping {
    /// Stored keys are compared without their database, so each mapping has its own type.
    pub fn get_citext_type(self) -> Type {
        match self {
            Self::Ascii => Type::AsciiCitext,
            Self::Unicode => Type::Citext,
        }
    }

    pub(crate) fn fold_case(self, text: &str) -> Cow<'_, str> {
        if self == Self::Ascii || text.is_ascii() {
            // Unlike `any`, this loop is vectorized.
            let has_uppercase =
                text.bytes().fold(false, |found, byte| found | byte.is_ascii_uppercase());
            return if has_uppercase { text.to_ascii_lowercase().into() } else { text.into() };
        }
        text.chars().map(|character| self.convert_character(character, Case::Lower)).collect()
    }
}

impl Type {
    pub const fn is_citext(self) -> bool {
        matches!(self, Type::Citext | Type::AsciiCitext)
    }

    /// Returns whether strings of this type can be equal although their bytes differ.
    #[inline]
    pub const fn has_comparison_key(self) -> bool {
        matches!(self, Type::Bpchar) || self.is_citext()
    }

    /// Returns the string whose bytes determine the order and the equality of `text`.
    #[inline]
    pub fn get_comparison_key(self, text: &str) -> Cow<'_, str> {
        match self {
            Type::Bpchar => text.trim_end_matches(' ').into(),
            Type::Citext => CaseMapping::Unicode.fold_case(text),
            Type::AsciiCitext => CaseMapping::Ascii.fold_case(text),
            _ => text.into(),
        }
    }
}
