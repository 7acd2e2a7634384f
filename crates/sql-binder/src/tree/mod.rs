//! The logical plan: what the binder produces and the planner consumes.
//!
//! Names are resolved, every expression has a type, every implicit cast is a node, and views are
//! expanded. The tree says what a statement means, and nothing about the order of evaluation.

mod aggregate;
mod expression;
mod inspection;
mod modification;
mod query;
mod traversal;

pub use aggregate::*;
pub use celldb_sql_parser::ast::{
    FrameExclusion, FrameUnit, JoinKind, LockMode as TableLockMode, LockStrength, SetOperator,
    WaitPolicy,
};
pub use expression::*;
pub use modification::*;
pub use query::*;

/// Identifies a `FROM` item or a common table within one statement. Only the copies of one
/// expression, such as a group key and the output that it names, define the same id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SourceId(pub u32);

impl SourceId {
    /// The table that a [`Modification`] writes, or that a constraint or an index belongs to.
    pub const TARGET: Self = Self(0);
    /// The row that `ON CONFLICT DO UPDATE` calls `excluded`.
    pub const EXCLUDED: Self = Self(1);
    pub const FIRST_ALLOCATED: Self = Self(2);
}
