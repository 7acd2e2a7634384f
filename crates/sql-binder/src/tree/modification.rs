//! Typed `INSERT`, `UPDATE`, `DELETE` and `MERGE` statements.
//!
//! Expressions refer to the modified row as [`SourceId::TARGET`](super::SourceId::TARGET), and
//! columns are identified by their index in the table.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_catalog::{Oid, ResultColumn};
use celldb_sql_types::{SqlError, sql_error};

use super::{ColumnRef, CommonTable, Expr, FromItem, Query, SourceId, TableLockMode};

#[derive(Clone, Debug)]
pub struct Modification {
    pub table_id: Oid,
    pub action: Action,
    /// `COPY ... WHERE`: a new row is skipped unless this is true.
    pub copy_filter: Option<Expr>,
    /// The indexes of the columns whose values an insert computes first, in that order. The others
    /// follow in the order of the table.
    pub leading_columns: Vec<usize>,
    pub rules: TableRules,
    /// Those of each leaf of a partitioned table, unless the statement only deletes.
    pub partition_rules: Vec<TableRules>,
    pub returning: Vec<Expr>,
    pub returning_columns: Vec<ResultColumn>,
}

#[derive(Clone, Debug)]
pub enum Action {
    Insert {
        source: InsertSource,
        on_conflict: Option<OnConflict>,
    },
    Update {
        search: Search,
        set: SetClause,
    },
    Delete {
        search: Search,
    },
    /// Each row of `source`, joined to the target by `condition`, takes the first clause that applies.
    Merge {
        source: FromItem,
        condition: Expr,
        clauses: Vec<MergeClause>,
    },
}

#[derive(Clone, Debug)]
pub struct MergeClause {
    /// If false, the clause reads only the source.
    pub is_matched: bool,
    pub condition: Option<Expr>,
    pub action: MergeAction,
}

#[derive(Clone, Debug)]
pub enum MergeAction {
    Nothing,
    /// Has an expression for every column of the table.
    Insert(Vec<Expr>),
    Update(SetClause),
    Delete,
}

#[derive(Clone, Debug, Default)]
pub struct SetClause {
    /// The right side of each `(a, b) = (query)`, as a record. It is computed once for each row,
    /// before the `assignments`, which read it as column 0 of the source.
    pub row_values: Vec<(SourceId, Expr)>,
    /// In the order of the columns.
    pub assignments: Vec<Assignment>,
    /// The columns that the text of the clause reads. The assignment of an element or a field also
    /// reads its own column, which needs no privilege.
    pub explicit_reads: Vec<ColumnRef>,
}

#[derive(Clone, Debug)]
pub enum InsertSource {
    /// Each row has an expression for every column of the table.
    Values(Vec<Vec<Expr>>),
    /// `row` has an expression for every column of the table, over the columns of `query`.
    Query { id: SourceId, query: Query, row: Vec<Expr> },
}

/// Finds the rows to update or delete.
#[derive(Clone, Debug)]
pub struct Search {
    /// The items of `FROM` or `USING`.
    pub joined: Vec<FromItem>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug)]
pub struct Assignment {
    pub column_index: usize,
    pub value: Expr,
}

#[derive(Clone, Debug, Default)]
pub struct OnConflict {
    /// If false, every unique index is an arbiter, also those of a partition.
    pub has_target: bool,
    pub arbiters: Vec<Arbiter>,
    /// `None` for `DO NOTHING`.
    pub update: Option<ConflictUpdate>,
}

/// A unique index on which a duplicate key is a conflict instead of an error.
#[derive(Clone, Debug)]
pub struct Arbiter {
    pub index_id: Oid,
    /// A partial index is an arbiter only if this is true. It has no columns.
    pub condition: Option<Expr>,
}

impl Arbiter {
    pub fn create_missing_error() -> SqlError {
        sql_error!(
            INVALID_COLUMN_REFERENCE,
            "there is no unique or exclusion constraint matching the ON CONFLICT specification"
        )
    }
}

#[derive(Clone, Debug)]
pub struct ConflictUpdate {
    pub set: SetClause,
    pub filter: Option<Expr>,
}

/// The expressions of a table's definition that apply to every row written.
#[derive(Clone, Debug, Default)]
pub struct TableRules {
    pub generated_columns: Vec<Assignment>,
    /// Parallel to [`Table::checks`](celldb_sql_catalog::Table::checks).
    pub checks: Vec<Expr>,
    /// For each column of a domain, its index and a call that fails unless its value is valid.
    pub domain_checks: Vec<(usize, Expr)>,
    pub unique_keys: Vec<BoundIndex>,
    /// Calls that fail unless a new row passes the policies. One with an operation applies only to its rows.
    pub policy_checks: Vec<(Option<celldb_sql_parser::ast::TriggerOperation>, Expr)>,
}

/// The keys and the predicate of an index.
#[derive(Clone, Debug)]
pub struct BoundIndex {
    pub index_id: Oid,
    pub are_nulls_equal: bool,
    pub keys: Vec<Expr>,
    pub predicate: Option<Expr>,
}

/// A whole statement.
#[derive(Clone, Debug)]
pub struct Statement {
    /// The top-level `WITH` queries. Every step may read them, and they may read `modifying_tables`.
    pub common_tables: Vec<CommonTable>,
    /// In order of appearance. A table of either list reads only tables with lower ids.
    pub modifying_tables: Vec<ModifyingTable>,
    pub main: Step,
    /// The aliases of the tables in `FROM`, for `EXPLAIN`.
    pub aliases: BTreeMap<SourceId, Arc<str>>,
    /// The queries that can replace calls of the user's functions in `FROM`. Their parameters are the
    /// arguments of the call.
    pub function_queries: BTreeMap<SourceId, Query>,
    /// One for each table that the statement uses, the strongest first.
    pub table_locks: Vec<TableLock>,
}

/// A data-modifying `WITH` statement. It runs to completion, whether or not its rows are read.
#[derive(Clone, Debug)]
pub struct ModifyingTable {
    pub id: SourceId,
    pub name: String,
    pub modification: Modification,
    pub reference_count: usize,
}

/// A lock on a table, a view or a sequence. The modes conflict as they do in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableLock {
    pub table_id: Oid,
    pub mode: TableLockMode,
}

#[derive(Clone, Debug)]
pub enum Step {
    Query(Query),
    Modification(Box<Modification>),
}

impl Step {
    pub fn get_columns(&self) -> &[ResultColumn] {
        match self {
            Self::Query(query) => &query.columns,
            Self::Modification(modification) => &modification.returning_columns,
        }
    }
}
