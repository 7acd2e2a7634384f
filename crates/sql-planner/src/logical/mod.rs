//! The relational algebra on which rewrites work.
//!
//! Exactly one operator defines each slot. An operator passes on the slots of its inputs, unless it
//! groups or combines rows. A reference to an outer slot is always a [`Scalar`], never a bare [`Slot`].

mod properties;
mod traversal;

use celldb_sql_catalog::Oid;

pub(crate) use properties::list_fixed_slots;

use crate::plan::{
    AggregateCall, Conditions, GroupKey, GroupingSets, JoinKind, Projection, RecheckStep, RowLock,
    RowSlots, Scalar, SetCall, Slot, SortKey, SubplanKind, Ties, WindowCall, WriteTarget,
};

#[derive(Clone, Debug)]
pub(crate) struct Logical {
    pub operator: Operator,
    pub inputs: Vec<Logical>,
}

/// See [`NodeKind`](crate::plan::NodeKind) for the operators that have no comment.
#[derive(Clone, Debug)]
pub(crate) enum Operator {
    Scan(Scan),
    Values {
        columns: Vec<Slot>,
        rows: Vec<Vec<Scalar>>,
    },
    FunctionScan {
        calls: Vec<SetCall>,
        ordinality: Option<Slot>,
    },
    Filter(Conditions),
    /// No expression reads another slot of the same projection.
    Project(Projection),
    ProjectSet(Vec<SetCall>),
    /// Joins the inputs from left to right, and then applies `conditions`. `members` is parallel to
    /// the inputs, and starts with an inner one. An input may read the slots of earlier ones.
    Join {
        members: Vec<Member>,
        conditions: Conditions,
    },
    FullJoin(Conditions),
    Sort(Vec<SortKey>),
    Limit {
        limit: Option<Scalar>,
        offset: Option<Scalar>,
        ties: Ties,
    },
    Aggregate(Grouping),
    /// With `is_sorted`, the order of the input selects the rows, as in `DISTINCT ON`.
    Distinct {
        keys: Vec<Slot>,
        is_sorted: bool,
    },
    Window {
        partition_keys: Vec<Slot>,
        order_keys: Vec<SortKey>,
        calls: Vec<WindowCall>,
    },
    /// `sources` has the columns of each input.
    Combine {
        kind: CombineKind,
        sources: Vec<Vec<Slot>>,
        columns: Vec<Slot>,
    },
    CommonTableScan {
        index: usize,
        columns: Vec<Slot>,
        is_correlated: bool,
    },
    /// `bindings` gives the common tables their parameters.
    ResetCommonTables {
        indexes: Vec<usize>,
        bindings: Projection,
    },
    WorkTableScan {
        work_table_id: usize,
        columns: Vec<Slot>,
    },
    LockRows {
        locks: Vec<RowLock>,
        recheck: Vec<RecheckStep>,
    },
    Modify(Box<WriteTarget>),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Scan {
    pub table_id: Oid,
    pub row: RowSlots,
    pub row_id: Slot,
}

/// How an input is joined to those before it.
#[derive(Clone, Debug)]
pub(crate) struct Member {
    /// Neither `Right` nor `Full`.
    pub kind: JoinKind,
    /// Empty for an inner member.
    pub conditions: Conditions,
}

impl Member {
    pub const INNER: Self = Self { kind: JoinKind::Inner, conditions: Vec::new() };

    pub fn is_inner(&self) -> bool {
        self.kind == JoinKind::Inner
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Grouping {
    pub keys: Vec<GroupKey>,
    pub grouping_sets: Option<GroupingSets>,
    pub calls: Vec<AggregateCall>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum CombineKind {
    Append,
    SetOperation { is_intersection: bool, is_all: bool },
    RecursiveUnion { work_table_id: usize, is_all: bool },
}

/// The logical form of a [`Subplan`](crate::plan::Subplan).
#[derive(Debug)]
pub(crate) struct Subquery {
    pub parameters: Vec<Slot>,
    pub root: Logical,
    pub kind: SubplanKind,
    pub is_correlated: bool,
    pub has_effects: bool,
    /// It has two calls from the start, so it cannot become a join.
    pub is_shared: bool,
    pub is_recheck: bool,
}

/// The logical form of a [`CommonTable`](crate::plan::CommonTable).
#[derive(Debug)]
pub(crate) struct StoredQuery {
    pub name: String,
    pub root: Logical,
    pub columns: Vec<Slot>,
}

impl Logical {
    pub fn from_leaf(operator: Operator) -> Self {
        Self { operator, inputs: Vec::new() }
    }

    /// Returns one row without columns.
    pub fn create_single_row() -> Self {
        Self::from_leaf(Operator::Values { columns: Vec::new(), rows: vec![Vec::new()] })
    }

    pub fn is_single_row(&self) -> bool {
        matches!(&self.operator, Operator::Values { columns, rows } if columns.is_empty() && rows.len() == 1)
    }

    pub fn from_join(left: Self, right: Self, member: Member) -> Self {
        let (member, conditions) = if member.is_inner() {
            (Member::INNER, member.conditions)
        } else {
            (member, Vec::new())
        };
        let operator = Operator::Join { members: vec![Member::INNER, member], conditions };
        Self { operator, inputs: vec![left, right] }
    }

    /// Moves the tree out, and leaves one without rows.
    pub fn take(&mut self) -> Self {
        let empty = Self::from_leaf(Operator::Values { columns: Vec::new(), rows: Vec::new() });
        std::mem::replace(self, empty)
    }

    /// Makes the tree the input of `operator`.
    pub fn add_operator(&mut self, operator: Operator) {
        *self = Self { operator, inputs: vec![self.take()] };
    }

    /// Replaces the tree with its first input.
    pub fn remove_operator(&mut self) -> Operator {
        let input = self.inputs.swap_remove(0);
        std::mem::replace(self, input).operator
    }

    /// Applies `conditions` after those that the tree already has.
    pub fn add_filter(&mut self, conditions: Conditions) {
        match &mut self.operator {
            _ if conditions.is_empty() => {}
            Operator::Filter(existing) | Operator::Join { conditions: existing, .. } => {
                existing.extend(conditions);
            }
            _ => self.add_operator(Operator::Filter(conditions)),
        }
    }

    pub fn add_projection(&mut self, projection: Projection) {
        if !projection.is_empty() {
            self.add_operator(Operator::Project(projection));
        }
    }

    /// Returns the input and the conditions of a filter, or else the tree itself.
    pub fn split_filter(&self) -> (&Self, &[Scalar]) {
        match &self.operator {
            Operator::Filter(conditions) => (&self.inputs[0], conditions),
            _ => (self, &[]),
        }
    }
}
