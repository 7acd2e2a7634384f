//! The shared form of a `jsonb` value.

use std::fmt::{self, Display, Formatter};
use std::iter::zip;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use super::Jsonb;
use super::limits::JsonbSize;
use super::node::JsonbNode;
use crate::{Cost, SqlError, SqlResult, drop_in_background, fail_statement};

/// The memory of a typical tree, for each byte of its text.
const BYTES_PER_TEXT_BYTE: usize = 4;

/// A tree can have millions of nodes, and values are copied, measured and dropped in code that cannot
/// wait for a worker. For a document, none of those takes long.
///
/// A small stored document stays text until something needs its tree. Output and the accessors do not.
#[derive(Clone, Debug)]
pub struct JsonbDocument(Arc<Content>);

#[derive(Debug)]
struct Content {
    /// Holds `None` if `text` is corrupt.
    root: OnceLock<Option<Jsonb>>,
    text: Option<Box<str>>,
    cost: Cost,
    /// The size, if it is expensive to measure.
    size: Option<usize>,
}

impl JsonbDocument {
    pub(crate) fn parse(text: &str) -> SqlResult<Self> {
        Jsonb::parse(text).map(Self::from_checked_tree)
    }

    /// `root` must come from the parser, or be a part of a document.
    pub(super) fn from_checked_tree(root: Jsonb) -> Self {
        let cost = Cost::of_json(&root);
        let size = cost.is_high().then(|| root.get_size());
        Self(Arc::new(Content { root: OnceLock::from(Some(root)), text: None, cost, size }))
    }

    /// `text` must be the output of a [`Jsonb`].
    pub(crate) fn from_canonical(text: &str) -> SqlResult<Self> {
        let cost = Cost::of_stored_parts(text.as_bytes());
        if cost.is_high() {
            return Self::parse(text);
        }
        let size = Some(size_of::<Jsonb>() + BYTES_PER_TEXT_BYTE * text.len());
        Ok(Self(Arc::new(Content { root: OnceLock::new(), text: Some(text.into()), cost, size })))
    }

    pub(crate) fn get_cost(&self) -> Cost {
        self.0.cost
    }

    pub(crate) fn get_size(&self) -> usize {
        self.0.size.unwrap_or_else(|| Jsonb::get_size(self))
    }

    pub(crate) fn get_root(&self) -> SqlResult<&Jsonb> {
        let root =
            self.0.root.get_or_init(|| Jsonb::parse_without_yield(self.0.text.as_ref()?).ok());
        root.as_ref()
            .ok_or_else(|| sql_error!(DATA_CORRUPTED, "a stored jsonb value is not valid JSON"))
    }

    /// Returns whether both documents print alike. It neither yields nor allocates their text.
    pub(crate) fn is_identical(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || match (&self.0.text, &other.0.text) {
                (Some(left), Some(right)) => left == right,
                _ => are_trees_identical(self, other),
            }
    }

    pub(crate) fn get_node(&self) -> JsonbNode<'_> {
        self.0.text.as_deref().map_or_else(|| JsonbNode::Tree(self), JsonbNode::Text)
    }
}

fn are_trees_identical(left: &Jsonb, right: &Jsonb) -> bool {
    match (left, right) {
        (Jsonb::Number(left), Jsonb::Number(right)) => {
            left.get_scale() == right.get_scale() && left == right
        }
        (Jsonb::Array(left), Jsonb::Array(right)) => {
            left.len() == right.len()
                && zip(left, right).all(|(left, right)| are_trees_identical(left, right))
        }
        (Jsonb::Object(left), Jsonb::Object(right)) => {
            left.len() == right.len()
                && zip(left, right).all(|(left, right)| {
                    left.0 == right.0 && are_trees_identical(&left.1, &right.1)
                })
        }
        _ => left == right,
    }
}

/// Fails if `root` exceeds the limits of depth or size.
impl TryFrom<Jsonb> for JsonbDocument {
    type Error = SqlError;

    fn try_from(root: Jsonb) -> SqlResult<Self> {
        let result = JsonbSize::default().add_tree(&root);
        let document = Self::from_checked_tree(root);
        result.map(|()| document)
    }
}

/// For hashing and printing, which cannot return an error. A corrupt text fails the statement.
impl Deref for JsonbDocument {
    type Target = Jsonb;

    fn deref(&self) -> &Jsonb {
        self.get_root().inspect_err(fail_statement).unwrap_or(&Jsonb::Null)
    }
}

impl Display for JsonbDocument {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match &self.0.text {
            Some(text) if !formatter.alternate() => formatter.write_str(text),
            _ => Jsonb::fmt(self, formatter),
        }
    }
}

impl Content {
    /// The time depends on the number of nodes. `cost` is also high for one long number.
    fn is_slow_to_drop(&self) -> bool {
        let max_node_count = self.size.unwrap_or_default() / size_of::<Jsonb>();
        self.cost.is_high() && Cost::of_elements(max_node_count).is_high()
    }
}

impl Drop for Content {
    fn drop(&mut self) {
        if self.is_slow_to_drop() {
            drop_in_background(self.root.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_tree_needs_a_thread_for_its_drop() {
        let is_slow = |text: &str| JsonbDocument::parse(text).unwrap().0.is_slow_to_drop();
        assert!(!is_slow("[1e2000]"));
        assert!(is_slow(&format!("[{}0]", "0,".repeat(20_000))));
    }
}
