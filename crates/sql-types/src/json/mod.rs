//! The types `json`, which keeps its input text, and `jsonb`, which is canonical.

pub(crate) mod access;
pub(crate) mod build;
mod document;
mod limits;
mod modify;
mod node;
mod output;
mod parser;
mod path;
mod subscript;

use std::cmp::Ordering;

pub(crate) use limits::check_text_depth;
use limits::{MAX_DEPTH, create_depth_error};
pub use node::JsonbNode;
pub(crate) use parser::validate;
pub(crate) use path::normalize_path;

pub use self::document::JsonbDocument;
pub use self::subscript::assign_json_subscripts;
use crate::compare::compare_sequences;
use crate::function::registry::Registry;
use crate::interrupt::count_steps;
use crate::{Numeric, SqlError, SqlResult};

/// A `jsonb` value. Equality is SQL's: the number 1.0 equals 1.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Jsonb {
    Null,
    String(String),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Jsonb>),
    /// The keys are distinct, and sorted by length and then by bytes.
    Object(Vec<(String, Jsonb)>),
}

pub(crate) fn register_functions(registry: &mut Registry) {
    access::register_functions(registry);
    build::register_functions(registry);
    modify::register_functions(registry);
    path::register_functions(registry);
}

impl Jsonb {
    /// Builds an object in which the last of several members with one key wins.
    fn from_members(mut members: Vec<(String, Jsonb)>) -> Self {
        members.reverse();
        members.sort_by(|left, right| compare_keys(&left.0, &right.0));
        members.dedup_by(|left, right| left.0 == right.0);
        Self::Object(members)
    }

    pub(crate) fn get_type_name(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::String(_) => "string",
            Self::Number(_) => "number",
            Self::Bool(_) => "boolean",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }

    pub(crate) fn get_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::String(text) => text.len(),
                Self::Number(number) => number.get_heap_size(),
                Self::Array(elements) => elements.iter().map(Self::get_size).sum(),
                Self::Object(members) => {
                    members.iter().map(|(key, value)| key.len() + value.get_size()).sum()
                }
                Self::Null | Self::Bool(_) => 0,
            }
    }

    /// Clones a value of any size without blocking other statements.
    fn copy(&self) -> SqlResult<Self> {
        count_steps(1)?;
        Ok(match self {
            Self::Array(elements) => Self::Array(copy_elements(elements)?),
            Self::Object(members) => Self::Object(copy_members(members)?),
            scalar => scalar.clone(),
        })
    }

    fn is_scalar(&self) -> bool {
        !matches!(self, Self::Array(_) | Self::Object(_))
    }

    /// PostgreSQL's B-tree order, in which an empty array at the top level precedes all scalars.
    pub(crate) fn compare(&self, other: &Self) -> Ordering {
        let is_nonempty = |value: &Self| *value != Self::Array(Vec::new());
        is_nonempty(self).cmp(&is_nonempty(other)).then_with(|| self.compare_nested(other))
    }

    fn compare_nested(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::String(left), Self::String(right)) => left.cmp(right),
            (Self::Number(left), Self::Number(right)) => left.cmp(right),
            (Self::Bool(left), Self::Bool(right)) => left.cmp(right),
            (Self::Array(left), Self::Array(right)) => (left.len().cmp(&right.len()))
                .then_with(|| compare_sequences(left, right, Self::compare_nested)),
            (Self::Object(left), Self::Object(right)) => {
                left.len().cmp(&right.len()).then_with(|| {
                    compare_sequences(left, right, |left, right| {
                        left.0.cmp(&right.0).then_with(|| left.1.compare_nested(&right.1))
                    })
                })
            }
            _ => self.get_rank().cmp(&other.get_rank()),
        }
    }

    fn get_rank(&self) -> u8 {
        match self {
            Self::Null => 0,
            Self::String(_) => 1,
            Self::Number(_) => 2,
            Self::Bool(_) => 3,
            Self::Array(_) => 4,
            Self::Object(_) => 5,
        }
    }
}

fn copy_elements<'a>(elements: impl IntoIterator<Item = &'a Jsonb>) -> SqlResult<Vec<Jsonb>> {
    elements.into_iter().map(Jsonb::copy).collect()
}

fn copy_members<'a>(
    members: impl IntoIterator<Item = &'a (String, Jsonb)>,
) -> SqlResult<Vec<(String, Jsonb)>> {
    members.into_iter().map(|(key, value)| Ok((key.clone(), value.copy()?))).collect()
}

fn compare_keys(left: &str, right: &str) -> Ordering {
    (left.len(), left).cmp(&(right.len(), right))
}

/// Returns the index of `key`, or the index at which it would be inserted.
fn find_member(members: &[(String, Jsonb)], key: &str) -> Result<usize, usize> {
    members.binary_search_by(|(candidate, _)| compare_keys(candidate, key))
}

/// Resolves an array index, which counts from the end if it is negative.
fn resolve_index(index: i64, length: usize) -> Option<usize> {
    let index = if index < 0 { index + length as i64 } else { index };
    usize::try_from(index).ok().filter(|index| *index < length)
}

fn parse_index(path_element: &str) -> Option<i64> {
    path_element.trim_start().parse::<i32>().ok().map(i64::from)
}

/// Returns the error for an `operation` on a JSON value of the wrong kind.
fn create_kind_error(operation: &str, type_name: &str) -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "cannot {operation} a JSON {type_name}")
}
