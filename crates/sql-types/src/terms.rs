//! The terms of an inverted index: hashes of the parts of a value. They are stored, so never change them.
//!
//! A value that satisfies a condition has the terms that the condition requires. The converse need not
//! hold, so a scan tests the condition again.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    CaseMapping, Collation, Context, Jsonb, SqlResult, StoredValue, Type, Value, count_steps,
    encode_storage,
};

pub type Term = i64;

/// How one key of an index is split into terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TermClass {
    /// Each scalar of a `jsonb` value, with the keys that lead to it.
    JsonPaths,
    /// Also the strings that the operator `?` finds.
    JsonPathsAndKeys,
    Elements,
    /// Each three consecutive characters, in lowercase.
    Trigrams,
    WholeValue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermKey {
    /// The index of the key in its index. It keeps the terms of several keys apart.
    pub key_index: usize,
    pub class: TermClass,
    pub data_type: Type,
}

/// Distinguishes the kinds of bytes that are hashed.
#[derive(Clone, Copy)]
enum Tag {
    Scalar,
    JsonKey,
    JsonString,
    JsonLiteral,
    TopLevelString,
}

fn hash_bytes(seed: Term, tag: Tag, bytes: &[u8]) -> Term {
    xxh3_64_with_seed(bytes, xxh3_64_with_seed(&[tag as u8], seed as u64)) as Term
}

/// Removes the digits in which equal numbers can differ.
fn trim_fraction(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}

fn add_json_paths(json: &Jsonb, path: Term, terms: &mut Vec<Term>) -> SqlResult<()> {
    count_steps(1)?;
    match json {
        Jsonb::Array(elements) => {
            elements.iter().try_for_each(|element| add_json_paths(element, path, terms))?
        }
        Jsonb::Object(members) => members.iter().try_for_each(|(key, value)| {
            add_json_paths(value, hash_bytes(path, Tag::JsonKey, key.as_bytes()), terms)
        })?,
        Jsonb::String(text) => terms.push(hash_bytes(path, Tag::JsonString, text.as_bytes())),
        literal => {
            let text = literal.to_string();
            terms.push(hash_bytes(path, Tag::JsonLiteral, trim_fraction(&text).as_bytes()));
        }
    }
    Ok(())
}

fn list_top_level_strings(json: &Jsonb) -> Vec<&str> {
    match json {
        Jsonb::Object(members) => members.iter().map(|(key, _)| key.as_str()).collect(),
        Jsonb::Array(elements) => elements
            .iter()
            .filter(|element| matches!(element, Jsonb::String(_)))
            .flat_map(list_top_level_strings)
            .collect(),
        Jsonb::String(text) => vec![text],
        _ => Vec::new(),
    }
}

/// Returns the runs of literal characters in a `LIKE` pattern.
fn split_pattern(pattern: &str) -> Vec<String> {
    let (mut runs, mut run, mut characters) = (Vec::new(), String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        match character {
            '%' | '_' => runs.push(std::mem::take(&mut run)),
            '\\' => run.extend(characters.next()),
            _ => run.push(character),
        }
    }
    runs.push(run);
    runs
}

impl TermClass {
    /// Returns whether the index can serve `key <symbol> operand`.
    pub fn supports_operator(self, symbol: &str) -> bool {
        match self {
            Self::JsonPaths => symbol == "@>",
            Self::JsonPathsAndKeys => matches!(symbol, "@>" | "?" | "?|" | "?&"),
            Self::Elements => matches!(symbol, "@>" | "&&"),
            Self::Trigrams => matches!(symbol, "~~" | "~~*" | "="),
            Self::WholeValue => symbol == "=",
        }
    }
}

impl TermKey {
    /// Appends the terms of a stored `value`. Some may be equal.
    pub fn add_terms(
        self,
        value: &Value,
        terms: &mut Vec<Term>,
        context: &dyn Context,
    ) -> SqlResult<()> {
        if let (TermClass::JsonPathsAndKeys, Value::Jsonb(json)) = (self.class, value) {
            let strings = list_top_level_strings(json.get_root()?);
            terms.extend(strings.into_iter().map(|text| self.hash_top_level_string(text)));
        }
        self.add_content_terms(value, terms, context)
    }

    /// Returns groups of terms. A value for which `key <symbol> operand` holds has one of each group.
    pub fn list_required_terms(
        self,
        symbol: &str,
        operand: &Value,
        context: &dyn Context,
    ) -> SqlResult<Vec<Vec<Term>>> {
        let mut terms = Vec::new();
        match (symbol, operand) {
            (_, Value::Null) => return Ok(vec![Vec::new()]),
            ("?", Value::Text(text)) => terms.push(self.hash_top_level_string(text)),
            ("?|" | "?&", Value::Array(texts)) => {
                terms.extend(
                    texts
                        .iter()
                        .filter_map(Value::as_str)
                        .map(|text| self.hash_top_level_string(text)),
                );
            }
            ("~~" | "~~*", Value::Text(pattern)) => {
                split_pattern(pattern)
                    .iter()
                    .try_for_each(|run| self.add_trigrams(run, &mut terms))?;
            }
            _ => self.add_content_terms(operand, &mut terms, context)?,
        }
        terms.sort_unstable();
        terms.dedup();
        Ok(match symbol {
            "?|" | "&&" => vec![terms],
            _ => terms.into_iter().map(|term| vec![term]).collect(),
        })
    }

    fn hash_top_level_string(self, text: &str) -> Term {
        hash_bytes(self.key_index as Term, Tag::TopLevelString, text.as_bytes())
    }

    fn add_content_terms(
        self,
        value: &Value,
        terms: &mut Vec<Term>,
        context: &dyn Context,
    ) -> SqlResult<()> {
        match (self.class, value) {
            (_, Value::Null) => {}
            (TermClass::WholeValue, _) => terms.push(self.hash_scalar(value, context)?),
            (_, Value::Jsonb(json)) => {
                add_json_paths(json.get_root()?, self.key_index as Term, terms)?
            }
            (_, Value::Text(text)) => self.add_trigrams(text, terms)?,
            (_, Value::Array(elements)) => {
                for element in elements.iter().filter(|element| !element.is_null()) {
                    count_steps(1)?;
                    terms.push(self.hash_scalar(element, context)?);
                }
            }
            _ => return Err(value.create_mismatch_error()),
        }
        Ok(())
    }

    /// Texts that are equal under either case mapping are equal under that of Unicode.
    fn add_trigrams(self, text: &str, terms: &mut Vec<Term>) -> SqlResult<()> {
        let text = CaseMapping::Unicode.fold_case(text);
        let offsets = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
        for (start, end) in offsets.clone().zip(offsets.skip(3)) {
            count_steps(1)?;
            terms.push(hash_bytes(
                self.key_index as Term,
                Tag::Scalar,
                text[start..end].as_bytes(),
            ));
        }
        Ok(())
    }

    /// All values of a type without a canonical form, such as `interval`, have one term.
    fn hash_scalar(self, value: &Value, context: &dyn Context) -> SqlResult<Term> {
        let data_type = self.data_type.get_element_type().unwrap_or(self.data_type);
        let hash = |bytes: &[u8]| hash_bytes(self.key_index as Term, Tag::Scalar, bytes);
        Ok(match (encode_storage(value, data_type, context)?, data_type.get_collation()) {
            (StoredValue::Integer(integer), _) => hash(&integer.to_le_bytes()),
            (StoredValue::Real(float), _) => hash(&(float + 0.0).to_le_bytes()),
            (StoredValue::Blob(bytes), _) => hash(&bytes),
            (StoredValue::Text(text), Collation::Numeric) => hash(trim_fraction(&text).as_bytes()),
            (StoredValue::Null, _)
            | (_, Collation::Interval | Collation::Jsonb | Collation::Composite) => hash(&[]),
            (StoredValue::Text(text), _) => hash(data_type.get_comparison_key(&text).as_bytes()),
        })
    }
}
