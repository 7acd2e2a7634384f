//! The shared form of a `jsonb` value.

use std::fmt::{self, Display, Formatter};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use super::Jsonb;
use super::limits::JsonbSize;
use super::node::JsonbNode;
use crate::{Cost, SqlError, SqlResult, Type, drop_in_background, fail_statement};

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
        let cost = Cost::of_parsing(text.len(), Type::Jsonb);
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

    pub(crate) fn get_node(&self) -> JsonbNode<'_> {
        self.0.text.as_deref().map_or_else(|| JsonbNode::Tree(self), JsonbNode::Text)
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

impl Drop for Content {
    fn drop(&mut self) {
        if self.cost.is_high() {
            drop_in_background(self.root.take());
        }
    }
}
