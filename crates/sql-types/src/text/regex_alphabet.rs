//! The part of Unicode that the classes of a regular expression must cover to match one text.
//!
//! An automaton for all letters is so large that `\w{1,30}` would exceed the limit on its size. A
//! class is therefore restricted to the blocks of code points that occur in the text.

use std::collections::BTreeSet;

use super::{CaseMapping, unicode};

const BLOCK_SIZE: u32 = 1024;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Alphabet {
    pub case_mapping: CaseMapping,
    /// The indexes of the blocks with characters outside ASCII that may have a class.
    blocks: BTreeSet<u32>,
    /// The engine's word boundaries and PostgreSQL's disagree on whether a character is a letter.
    has_ambiguous_letter: bool,
}

impl Alphabet {
    pub fn from_text(text: &str, case_mapping: CaseMapping) -> Self {
        let mut alphabet = Self { case_mapping, ..Self::default() };
        if case_mapping == CaseMapping::Unicode && !text.is_ascii() {
            for character in text.chars().filter(|character| !character.is_ascii()) {
                alphabet.blocks.insert(get_block(character));
                alphabet.has_ambiguous_letter |=
                    regex_syntax::is_word_character(character) != unicode::is_letter(character);
            }
        }
        alphabet
    }

    /// Returns the ranges of the POSIX class `name` outside ASCII.
    pub fn get_class_ranges(&self, name: &str) -> impl Iterator<Item = (char, char)> {
        unicode::get_class_ranges(name).iter().copied().filter(|&(first, last)| {
            self.blocks.range(get_block(first)..=get_block(last)).next().is_some()
        })
    }

    /// Returns the flag with which the engine finds PostgreSQL's word boundaries, if there is one.
    pub fn find_word_boundary_flag(&self) -> Option<&'static str> {
        (!self.has_ambiguous_letter).then_some(if self.blocks.is_empty() { "-u" } else { "u" })
    }
}

fn get_block(character: char) -> u32 {
    u32::from(character) / BLOCK_SIZE
}
