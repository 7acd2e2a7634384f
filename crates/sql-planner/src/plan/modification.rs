//! `INSERT`, `UPDATE`, `DELETE` and `MERGE`. Columns are identified by their index in the table.

use std::ops::Range;

use celldb_sql_catalog::Oid;

use super::{Conditions, PlanNode, Projection, Scalar, Slot};

/// Writes a row for each row of `input`, and returns a row for each that it has written.
#[derive(Clone, Debug)]
pub struct Modification {
    pub input: PlanNode,
    pub target: WriteTarget,
}

#[derive(Clone, Debug)]
pub struct WriteTarget {
    pub table_id: Oid,
    /// The slots through which expressions read the target row. The operator stores the locked row
    /// there for conditions and assignments, and the new row for `rules` and `returning`.
    pub row: RowSlots,
    /// Receives the id of the row in `row`, if an expression reads it.
    pub row_id: Option<Slot>,
    pub action: WriteAction,
    pub rules: TableRules,
    /// Those of each leaf of a partitioned table, unless the statement only deletes.
    pub partition_rules: Vec<TableRules>,
    pub returning: Projection,
}

/// Consecutive slots, one for each column of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowSlots {
    pub first: Slot,
    pub column_count: usize,
}

impl RowSlots {
    pub fn get_slot(self, column_index: usize) -> Slot {
        Slot(self.first.0 + column_index as u32)
    }

    pub fn get_range(self) -> Range<usize> {
        self.first.get_index()..self.first.get_index() + self.column_count
    }

    pub fn find_column_index(self, slot: Slot) -> Option<usize> {
        slot.get_index()
            .checked_sub(self.first.get_index())
            .filter(|&index| index < self.column_count)
    }
}

/// All expressions may also read the `output` of the input.
#[derive(Clone, Debug)]
pub enum WriteAction {
    Insert {
        /// One for each column, in the order of evaluation.
        values: Vec<Assignment>,
        /// `COPY ... WHERE`: a new row is skipped unless this is true.
        copy_filter: Option<Scalar>,
        on_conflict: Option<OnConflict>,
    },
    Update {
        search: RowSearch,
        set: SetClause,
        increment: Option<Increment>,
    },
    Delete {
        search: RowSearch,
    },
    /// Applies the first clause that fits. The row id is null if the source row has no match.
    Merge {
        search: RowSearch,
        clauses: Vec<MergeClause>,
    },
}

impl WriteAction {
    pub fn get_search(&self) -> Option<&RowSearch> {
        match self {
            Self::Insert { .. } => None,
            Self::Update { search, .. } | Self::Delete { search } | Self::Merge { search, .. } => {
                Some(search)
            }
        }
    }
}

#[derive(Clone, Debug)]
pub struct RowSearch {
    /// The slot in which the input returns the id of the row to lock.
    pub row_id: Slot,
    /// The statement's conditions over [`WriteTarget::row`], for a row that has changed.
    pub recheck: Conditions,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub column_index: usize,
    pub value: Scalar,
}

#[derive(Clone, Debug)]
pub struct SetClause {
    /// The right side of each `(a, b) = (query)`, which is evaluated before the assignments.
    pub row_values: Projection,
    pub assignments: Vec<Assignment>,
}

/// Marks an update that commutes with others of its kind. Its input is one unique `Scan`, which
/// decodes only key columns, and `returning` reads only the `output` of that scan.
///
/// The assignments read only their own column of [`WriteTarget::row`] and the slots of `operands`.
#[derive(Clone, Debug)]
pub struct Increment {
    pub key_column_indexes: Vec<usize>,
    /// Evaluated once, if the row exists. They depend on no stored row.
    pub operands: Projection,
    /// If these hold for the operands, no constraint can fail for any valid row, so the lock may be
    /// shared. They have no subplan.
    pub sharing_conditions: Conditions,
    /// Some assignment is only an operand, as in `updated_at = now()`. The update is then an
    /// increment only at `READ COMMITTED`. At other levels, evaluate `operands` after the lock.
    pub has_overwrite: bool,
}

#[derive(Clone, Debug)]
pub struct OnConflict {
    /// If false, every unique index is an arbiter, also those of a partition.
    pub has_target: bool,
    pub arbiters: Vec<Arbiter>,
    /// Receives the row that was proposed for insertion.
    pub excluded: RowSlots,
    /// Receives whether the row had a conflict, if `returning` reads that.
    pub has_conflict: Option<Slot>,
    /// `None` for `DO NOTHING`.
    pub update: Option<ConflictUpdate>,
}

/// A unique index on which a duplicate key is a conflict instead of an error.
#[derive(Clone, Debug)]
pub struct Arbiter {
    pub index_id: Oid,
    /// A partial index is an arbiter only if this is true. It reads no slot.
    pub condition: Option<Scalar>,
}

#[derive(Clone, Debug)]
pub struct ConflictUpdate {
    pub set: SetClause,
    pub filter: Option<Scalar>,
}

#[derive(Clone, Debug)]
pub struct MergeClause {
    pub is_matched: bool,
    pub condition: Option<Scalar>,
    pub action: MergeAction,
}

#[derive(Clone, Debug)]
pub enum MergeAction {
    /// One assignment for each column, in the order of evaluation.
    Insert(Vec<Assignment>),
    Update(SetClause),
    Delete,
    Nothing,
}

/// The expressions of a table's definition that apply to every row written.
#[derive(Clone, Debug, Default)]
pub struct TableRules {
    pub generated_columns: Vec<Assignment>,
    /// Parallel to the checks of the table.
    pub checks: Vec<Scalar>,
    /// For each column of a domain, its index and a call that fails unless its value is valid.
    pub domain_checks: Vec<(usize, Scalar)>,
    /// See [`celldb_sql_binder::tree::TableRules::policy_checks`].
    pub policy_checks: Vec<(Option<celldb_sql_parser::ast::TriggerOperation>, Scalar)>,
}
