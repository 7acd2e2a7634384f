//! The typed tree: what the binder produces, and what lowering and evaluation consume.
//!
//! Names are resolved, every expression has a type, and every implicit cast is a node. Features
//! that SQLite lacks are already rewritten in terms of those that it has.

mod expression;
mod modification;
mod query;
mod substitution;
mod traversal;
mod unique_key;

pub(crate) use expression::*;
pub(crate) use modification::*;
pub(crate) use query::*;
pub(crate) use substitution::push_down;
pub(crate) use traversal::OuterReferences;

/// Identifies a `FROM` item or a common table within one statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SourceId(pub u32);

impl SourceId {
    /// The table that a statement modifies, or that a constraint or an index belongs to.
    pub const TARGET: Self = Self(0);
    /// The row that `ON CONFLICT DO UPDATE` calls `excluded`.
    pub const EXCLUDED: Self = Self(1);
    pub const FIRST_ALLOCATED: Self = Self(2);
}
