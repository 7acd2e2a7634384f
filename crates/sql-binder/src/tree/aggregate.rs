//! Aggregate calls, window function calls and windows.

use std::sync::Arc;

use super::{Expr, FrameExclusion, FrameUnit};
use crate::routine::Callee;

/// An aggregate call, or a window function call if it has a `window`.
#[derive(Clone, Debug, PartialEq)]
pub struct Aggregate {
    /// A [`Routine::Function`](crate::routine::Routine::Function). If it has no accumulator, the
    /// executor implements it by its name: `count`, `min`, `max` and the window functions.
    pub callee: Arc<Callee>,
    /// Empty for `count(*)`.
    pub arguments: Vec<Expr>,
    pub is_distinct: bool,
    pub order_by: Vec<SortKey>,
    /// With `WITHIN GROUP`. The last argument is then the only key of `order_by`, and the others
    /// have one value in each group.
    pub is_ordered_set: bool,
    pub filter: Option<Expr>,
    pub window: Option<Window>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    /// `None` is `RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW`.
    pub frame: Option<Frame>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    UnboundedPreceding,
    Preceding(FrameOffset),
    CurrentRow,
    Following(FrameOffset),
    UnboundedFollowing,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FrameOffset {
    /// Reads no row of its query. It is an error if this is null, negative or NaN.
    pub value: Expr,
    /// For a `RANGE` whose sort key is not an integer: the key of the current row, plus or minus
    /// `value` as the bound and the sort direction require. Without it, `value` is a `bigint`.
    pub boundary_key: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortKey {
    pub expr: Expr,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}
