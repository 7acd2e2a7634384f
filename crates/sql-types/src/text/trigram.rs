//! The trigrams of the extension `pg_trgm`.

use std::collections::BTreeSet;

use super::{CaseMapping, unicode};
use crate::{SqlResult, count_steps};

/// Returns the distinct trigrams of the words of `text`, each padded as by `pg_trgm`.
fn list_word_trigrams(text: &str, mapping: CaseMapping) -> SqlResult<BTreeSet<[char; 3]>> {
    let is_in_word = |character: char| {
        character.is_ascii_alphanumeric()
            || mapping == CaseMapping::Unicode && unicode::is_letter(character)
    };
    let mut trigrams = BTreeSet::new();
    for word in mapping.fold_case(text).split(|character| !is_in_word(character)) {
        let mut trigram = [' '; 3];
        for character in word.chars().chain((!word.is_empty()).then_some(' ')) {
            count_steps(1)?;
            trigram = [trigram[1], trigram[2], character];
            trigrams.insert(trigram);
        }
    }
    Ok(trigrams)
}

/// Returns the share of trigrams that both texts have, among those that either has.
pub fn compute_similarity(left: &str, right: &str, mapping: CaseMapping) -> SqlResult<f32> {
    let (left, right) = (list_word_trigrams(left, mapping)?, list_word_trigrams(right, mapping)?);
    let common_count = left.intersection(&right).count();
    Ok(common_count as f32 / (left.len() + right.len() - common_count).max(1) as f32)
}
