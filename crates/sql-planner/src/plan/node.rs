//! Operators.

use std::sync::Arc;

use celldb_sql_catalog::Oid;
pub use celldb_sql_parser::ast::{FrameExclusion, FrameUnit, LockStrength, WaitPolicy};

use super::{Callee, Conditions, Modification, Projection, Scalar, Slot, TableScan};

#[derive(Clone, Debug)]
pub struct PlanNode {
    pub kind: NodeKind,
    /// The slots that this subtree writes and its ancestors read, in ascending order. An operator
    /// that stores the rows of an input stores the `output` of that input.
    pub output: Vec<Slot>,
    pub estimate: Estimate,
}

/// The estimates for one start of an operator, its inputs included.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Estimate {
    pub row_count: f64,
    /// The cost before the first row. A sequential scan costs 1 for each row.
    pub startup_cost: f64,
    pub total_cost: f64,
}

#[derive(Clone, Debug)]
pub enum NodeKind {
    Scan(Box<TableScan>),
    PartitionScan(Box<super::PartitionScan>),
    /// Evaluates each row when it is fetched. There may be no rows, or no columns.
    Values {
        columns: Vec<Slot>,
        rows: Vec<Vec<Scalar>>,
    },
    /// Returns the rows of all `calls` side by side, with nulls for those that have ended.
    FunctionScan {
        calls: Vec<SetCall>,
        ordinality: Option<Slot>,
    },
    Filter {
        input: Box<PlanNode>,
        conditions: Conditions,
    },
    /// Tests `conditions` at each start, and starts `input` only if they hold.
    OneTimeFilter {
        input: Box<PlanNode>,
        conditions: Conditions,
    },
    Project {
        input: Box<PlanNode>,
        projection: Projection,
    },
    /// Like a `FunctionScan` for each row of `input`.
    ProjectSet {
        input: Box<PlanNode>,
        calls: Vec<SetCall>,
    },
    Join(Box<Join>),
    /// Returns, in their order, the rows of `input` whose `keys` equal `values`. `input` reads no outer
    /// slot and has no side effect, so one hash table of its rows serves all starts of an execution.
    HashLookup {
        input: Box<PlanNode>,
        keys: Vec<Slot>,
        values: Vec<Scalar>,
    },
    Sort {
        input: Box<PlanNode>,
        keys: Vec<SortKey>,
        /// The input is already sorted by this many keys, so each of its groups is sorted separately.
        presorted_key_count: usize,
        /// If not empty, no more rows are fetched than the sum of these constants and parameters.
        /// A null or negative term means that there is no bound.
        limit_terms: Vec<Scalar>,
    },
    /// `limit` and `offset` are `bigint`, and are evaluated at each start. Null is like `None`.
    Limit {
        input: Box<PlanNode>,
        limit: Option<Scalar>,
        offset: Option<Scalar>,
        ties: Ties,
    },
    Aggregate(Box<Aggregate>),
    /// Returns the first row with each value of `keys`. With `is_sorted`, equal keys are adjacent.
    Distinct {
        input: Box<PlanNode>,
        keys: Vec<Slot>,
        is_sorted: bool,
    },
    /// `input` is sorted by `partition_keys` and then `order_keys`.
    Window {
        input: Box<PlanNode>,
        partition_keys: Vec<Slot>,
        order_keys: Vec<SortKey>,
        calls: Vec<WindowCall>,
    },
    /// Copies the rows of each input in turn to `columns`. An input may already use those slots.
    Append {
        inputs: Vec<RowSource>,
        columns: Vec<Slot>,
        /// If not empty, the inputs are sorted by these of `columns`, share no slot, and are merged.
        merge_keys: Vec<SortKey>,
    },
    /// `INTERSECT` or `EXCEPT`.
    SetOperation {
        is_intersection: bool,
        is_all: bool,
        left: Box<RowSource>,
        right: Box<RowSource>,
        columns: Vec<Slot>,
    },
    /// Reads the element `index` of [`Definitions::common_tables`](super::Definitions::common_tables).
    CommonTableScan {
        index: usize,
        columns: Vec<Slot>,
    },
    /// At each start, discards the rows of common tables, because they depend on outer slots.
    ResetCommonTables {
        input: Box<PlanNode>,
        indexes: Vec<usize>,
    },
    /// Returns the rows of `initial`, and then starts `recursive` until it adds no row.
    RecursiveUnion {
        work_table_id: usize,
        is_all: bool,
        initial: Box<RowSource>,
        recursive: Box<RowSource>,
        columns: Vec<Slot>,
    },
    /// Reads the rows of the previous iteration of the enclosing `RecursiveUnion` with this id.
    WorkTableScan {
        work_table_id: usize,
        columns: Vec<Slot>,
    },
    /// If a locked row has changed, its new values replace [`RowLock::columns`], and `recheck` runs.
    LockRows {
        input: Box<PlanNode>,
        locks: Vec<RowLock>,
        recheck: Vec<RecheckStep>,
    },
    Modify(Box<Modification>),
}

/// An operator whose consumer identifies columns by position. A slot may occur several times.
#[derive(Clone, Debug)]
pub struct RowSource {
    pub node: PlanNode,
    pub columns: Vec<Slot>,
}

/// A call that returns rows. A scalar function returns one.
#[derive(Clone, Debug, PartialEq)]
pub struct SetCall {
    pub callee: Arc<Callee>,
    pub arguments: Vec<Scalar>,
    /// One slot for each of the callee's result types.
    pub columns: Vec<Slot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SortKey {
    pub slot: Slot,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub method: JoinMethod,
    pub outer: PlanNode,
    pub inner: PlanNode,
    /// Two rows match if their keys are equal and these hold. A row without a match is extended by
    /// setting the `output` of the other input to null.
    pub conditions: Conditions,
}

/// The outer input is the left one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    /// Only with [`JoinMethod::Hash`].
    Right,
    /// Only with [`JoinMethod::Hash`] and [`JoinMethod::Materialized`].
    Full,
    /// Returns each outer row that has a match, once.
    Semi,
    /// Returns each outer row that has no match.
    Anti,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinMethod {
    /// Starts the inner input, which may read the slots of the outer, for each outer row.
    NestedLoop,
    /// A nested loop that starts the inner input once, and stores its rows as they are fetched.
    Materialized,
    /// Builds a table of the inner rows. The result has no order.
    Hash { keys: Vec<JoinKey> },
    /// Both inputs are in ascending order of `keys`, apart from rows with a null key. The result has
    /// the order of the outer input.
    Merge { keys: Vec<JoinKey> },
}

/// Two slots that are compared in the type of `outer`. Null matches nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JoinKey {
    pub outer: Slot,
    pub inner: Slot,
}

#[derive(Clone, Debug)]
pub struct Aggregate {
    pub input: PlanNode,
    /// Without keys and grouping sets, there is exactly one group.
    pub keys: Vec<GroupKey>,
    /// The rows of a group are adjacent, and groups are returned in that order. Otherwise they are hashed.
    pub is_sorted: bool,
    /// Excludes `is_sorted`.
    pub grouping_sets: Option<GroupingSets>,
    pub calls: Vec<AggregateCall>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupKey {
    pub input: Slot,
    /// Null in the groups of a set that lacks the key.
    pub output: Slot,
    /// The preceding keys determine this one. Such keys come last.
    pub is_dependent: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct GroupingSets {
    /// Each set lists indexes into the keys. An empty set has one group even without input rows.
    pub sets: Vec<Vec<usize>>,
    /// Receives the index of the group's set.
    pub set_index: Slot,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateCall {
    pub callee: Arc<Callee>,
    /// Evaluated only for the rows that pass `filter`.
    pub arguments: Vec<Scalar>,
    pub filter: Option<Scalar>,
    pub is_distinct: bool,
    pub order_by: Vec<OrderedScalar>,
    /// With `WITHIN GROUP`. The last argument is then the only key of `order_by`.
    pub is_ordered_set: bool,
    pub output: Slot,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OrderedScalar {
    pub value: Scalar,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub callee: Arc<Callee>,
    pub arguments: Vec<Scalar>,
    pub filter: Option<Scalar>,
    pub frame: Frame,
    pub output: Slot,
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
    /// The same for all rows. It is an error if it is null or negative.
    pub distance: Scalar,
    /// For a `RANGE` whose order key is not an integer: the key at this bound, from the current row.
    pub boundary: Option<Scalar>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RowLock {
    pub table_id: Oid,
    /// Nothing is locked if it is null.
    pub row_id: Slot,
    pub strength: LockStrength,
    pub wait_policy: WaitPolicy,
    /// The columns of the row that the query uses, by their index in the table.
    pub columns: Vec<(usize, Slot)>,
}

/// Repeats a part of a query, after a locked row has changed.
#[derive(Clone, Debug, PartialEq)]
pub enum RecheckStep {
    /// Skips the row unless the condition holds.
    Test(Scalar),
    /// Computes a slot of the input again.
    Assign(Slot, Scalar),
    /// Sets the slots of an outer join's nullable side to null, unless its condition holds.
    Match(Vec<Slot>, Scalar),
}

impl RecheckStep {
    pub fn get_scalar(&self) -> &Scalar {
        let (Self::Test(scalar) | Self::Assign(_, scalar) | Self::Match(_, scalar)) = self;
        scalar
    }
}

/// How a limit treats adjacent rows with equal keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ties {
    /// The keys of `WITH TIES`, or none.
    pub keys: Vec<Slot>,
    /// The limit counts groups of such rows. There is no offset.
    pub counts_groups: bool,
}
