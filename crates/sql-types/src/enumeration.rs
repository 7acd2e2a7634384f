//! Enum types.
//!
//! A label is stored as its rank, an integer that never changes, so enum columns are sorted and
//! indexed as integers. Ranks leave gaps, so `ADD VALUE ... BEFORE` rewrites no row.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::text::MAX_NAME_BYTES;
use crate::{SqlError, SqlResult, SqlState, Type, Value, count_steps};

const UNKNOWN_LABEL_PREFIX: &str = "invalid input value for enum ";

/// Returns whether `error` shows that an enum lacks a label, which a later `ADD VALUE` can change.
pub fn is_unknown_label_error(error: &SqlError) -> bool {
    error.state == SqlState::INVALID_TEXT_REPRESENTATION
        && error.message.starts_with(UNKNOWN_LABEL_PREFIX)
}

/// The distance between the ranks of appended labels. It allows 24 nested insertions into one gap,
/// and the first 127 ranks take four bytes in a row.
const RANK_GAP: i64 = 1 << 24;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub name: String,
    labels: LabelList,
    /// The ranks of the labels that the current transaction has added, and therefore must not use.
    #[serde(skip)]
    pub uncommitted_ranks: Vec<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumLabel {
    pub text: String,
    pub rank: i64,
}

/// It is stored as `by_rank` alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<EnumLabel>", into = "Vec<EnumLabel>")]
struct LabelList {
    by_rank: Vec<EnumLabel>,
    /// The indexes of `by_rank`, in the order of their texts.
    text_order: Vec<usize>,
}

impl From<Vec<EnumLabel>> for LabelList {
    fn from(by_rank: Vec<EnumLabel>) -> Self {
        let mut text_order = Vec::from_iter(0..by_rank.len());
        text_order.sort_by_key(|&index| &by_rank[index].text);
        Self { by_rank, text_order }
    }
}

impl From<LabelList> for Vec<EnumLabel> {
    fn from(labels: LabelList) -> Self {
        labels.by_rank
    }
}

impl LabelList {
    fn search_text(&self, text: &str) -> Result<usize, usize> {
        self.text_order.binary_search_by_key(&text, |&index| &self.by_rank[index].text)
    }

    fn insert_label(&mut self, index: usize, label: EnumLabel) {
        let (Ok(position) | Err(position)) = self.search_text(&label.text);
        if index < self.by_rank.len() {
            self.text_order.iter_mut().for_each(|other| *other += usize::from(*other >= index));
        }
        self.text_order.insert(position, index);
        self.by_rank.insert(index, label);
    }
}

impl EnumLabel {
    /// Returns `pg_enum.enumsortorder`, which PostgreSQL also assigns by halving gaps.
    pub fn get_sort_order(&self) -> f32 {
        (self.rank as f64 / RANK_GAP as f64 + 1.0) as f32
    }
}

#[derive(Clone, Copy, Debug)]
pub enum LabelPosition<'a> {
    Last,
    Before(&'a str),
    After(&'a str),
}

/// The labels that have changed between two versions of a schema. A value in memory is its label, so
/// one that outlives a rename must follow it.
#[derive(Default)]
pub struct LabelRenames(BTreeMap<u32, BTreeMap<String, String>>);

impl LabelRenames {
    /// Adds the differences between two versions of the enum `oid`.
    pub fn add_enum(&mut self, oid: u32, old: &EnumType, new: &EnumType) {
        for label in old.get_labels() {
            if let Ok(new_text) = new.get_text(label.rank)
                && new_text != label.text
            {
                self.0.entry(oid).or_default().insert(label.text.clone(), new_text.to_owned());
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_enum(&self, oid: u32) -> bool {
        self.0.contains_key(&oid)
    }

    pub fn update_value(&self, value: &mut Value, data_type: Type) {
        match (value, data_type) {
            _ if self.is_empty() => {}
            (Value::Text(label), Type::Enum(oid)) => {
                if let Some(new_label) = self.0.get(&oid).and_then(|labels| labels.get(label)) {
                    label.clone_from(new_label);
                }
            }
            (Value::Array(elements), Type::Array(element)) => {
                elements.iter_mut().for_each(|value| self.update_value(value, element.get_type()));
            }
            (Value::Record(record), _) => record
                .list_fields_mut()
                .for_each(|(field_type, field)| self.update_value(field, field_type)),
            _ => {}
        }
    }
}

impl EnumType {
    pub fn new(name: String, labels: &[String]) -> SqlResult<Self> {
        let mut enum_type =
            Self { name, labels: LabelList::default(), uncommitted_ranks: Vec::new() };
        for label in labels {
            count_steps(8)?;
            if enum_type.find_label(label).is_some() {
                // PostgreSQL leaves this check to an index of its catalog.
                return Err(sql_error!(UNIQUE_VIOLATION, "enum label \"{label}\" is repeated")
                    .with_constraint("pg_enum_typid_label_index"));
            }
            enum_type.add_label(label, LabelPosition::Last)?;
        }
        Ok(enum_type)
    }

    pub fn get_labels(&self) -> &[EnumLabel] {
        &self.labels.by_rank
    }

    /// Returns whether each label of `other` exists here with the same rank.
    pub fn has_labels_of(&self, other: &Self) -> bool {
        let mut labels = self.get_labels().iter();
        other.get_labels().iter().all(|label| labels.any(|own| own == label))
    }

    pub fn add_label(&mut self, text: &str, position: LabelPosition<'_>) -> SqlResult<()> {
        self.check_new_label(text)?;
        let index = match position {
            LabelPosition::Last => self.labels.by_rank.len(),
            LabelPosition::Before(neighbor) => self.get_label_index(neighbor)?,
            LabelPosition::After(neighbor) => self.get_label_index(neighbor)? + 1,
        };
        let (previous, next) = self.labels.by_rank.split_at(index);
        let rank = match (previous.last(), next.first()) {
            (None, None) => 0,
            (Some(previous), None) => previous.rank + RANK_GAP,
            (None, Some(next)) => next.rank - RANK_GAP,
            (Some(previous), Some(next)) if next.rank - previous.rank > 1 => {
                previous.rank.midpoint(next.rank)
            }
            (Some(previous), Some(next)) => {
                return Err(SqlError::unsupported(format_args!(
                    "another enum label between \"{}\" and \"{}\"",
                    previous.text, next.text
                )));
            }
        };
        self.labels.insert_label(index, EnumLabel { text: text.to_owned(), rank });
        Ok(())
    }

    pub fn rename_label(&mut self, old_text: &str, new_text: &str) -> SqlResult<()> {
        let index = self.get_label_index(old_text)?;
        self.check_new_label(new_text)?;
        let mut labels = std::mem::take(&mut self.labels.by_rank);
        labels[index].text = new_text.to_owned();
        self.labels = labels.into();
        Ok(())
    }

    pub(crate) fn get_rank(&self, text: &str) -> SqlResult<i64> {
        let index = self.find_label(text).ok_or_else(|| {
            let name = &self.name;
            sql_error!(INVALID_TEXT_REPRESENTATION, "{UNKNOWN_LABEL_PREFIX}{name}: \"{text}\"")
        })?;
        let rank = self.labels.by_rank[index].rank;
        if self.uncommitted_ranks.contains(&rank) {
            let error = sql_error!(
                UNSAFE_NEW_ENUM_VALUE_USAGE,
                "unsafe use of new value \"{text}\" of enum type {}",
                self.name
            );
            return Err(
                error.with_hint("New enum values must be committed before they can be used.")
            );
        }
        Ok(rank)
    }

    pub(crate) fn get_text(&self, rank: i64) -> SqlResult<&str> {
        match self.labels.by_rank.binary_search_by_key(&rank, |label| label.rank) {
            Ok(index) => Ok(&self.labels.by_rank[index].text),
            Err(_) => Err(sql_error!(DATA_CORRUPTED, "enum {} has no rank {rank}", self.name)),
        }
    }

    fn find_label(&self, text: &str) -> Option<usize> {
        self.labels.search_text(text).ok().map(|position| self.labels.text_order[position])
    }

    fn get_label_index(&self, text: &str) -> SqlResult<usize> {
        self.find_label(text).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "\"{text}\" is not an existing enum label")
        })
    }

    fn check_new_label(&self, text: &str) -> SqlResult<()> {
        if text.len() > MAX_NAME_BYTES {
            return Err(sql_error!(INVALID_NAME, "invalid enum label \"{text}\"")
                .with_detail(format!("Labels must be {MAX_NAME_BYTES} bytes or less.")));
        }
        match self.find_label(text) {
            Some(_) => Err(sql_error!(DUPLICATE_OBJECT, "enum label \"{text}\" already exists")),
            None => Ok(()),
        }
    }
}
