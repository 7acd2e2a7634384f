//! Typed `INSERT`, `UPDATE` and `DELETE` statements.
//!
//! Expressions refer to the modified row as [`SourceId::TARGET`](super::SourceId::TARGET), and
//! columns are identified by their index in the table.

use celldb_sql_types::{SqlError, sql_error};

use super::{ColumnRef, CommonTable, Expr, FromItem, Query, SourceId};
use crate::catalog::Oid;
use crate::{ResultColumn, TableLock};

#[derive(Debug)]
pub(crate) struct Modification {
    pub table_id: Oid,
    pub action: Action,
    /// `COPY ... WHERE`: a new row is skipped unless this is true.
    pub copy_filter: Option<Expr>,
    /// The indexes of the columns whose values an insert computes first, in that order. The others
    /// follow in the order of the table.
    pub leading_columns: Vec<usize>,
    pub rules: TableRules,
    pub returning: Vec<Expr>,
    pub returning_columns: Vec<ResultColumn>,
}

#[derive(Debug)]
pub(crate) enum Action {
    Insert { source: InsertSource, on_conflict: Option<OnConflict> },
    Update { search: Search, assignments: Vec<Assignment> },
    Delete { search: Search },
}

#[derive(Debug)]
pub(crate) enum InsertSource {
    /// Each row has an expression for every column of the table.
    Values(Vec<Vec<Expr>>),
    /// `row` has an expression for every column of the table, over the columns of `query`.
    Query { id: SourceId, query: Query, row: Vec<Expr> },
}

/// Finds the rows to update or delete.
#[derive(Debug)]
pub(crate) struct Search {
    /// The items of `FROM` or `USING`.
    pub joined: Vec<FromItem>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug)]
pub(crate) struct Assignment {
    pub column_index: usize,
    pub value: Expr,
}

#[derive(Debug, Default)]
pub(crate) struct OnConflict {
    pub arbiters: Vec<Arbiter>,
    /// `None` for `DO NOTHING`.
    pub update: Option<ConflictUpdate>,
}

/// A unique index on which a duplicate key is a conflict instead of an error.
#[derive(Debug)]
pub(crate) struct Arbiter {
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

#[derive(Debug)]
pub(crate) struct ConflictUpdate {
    pub assignments: Vec<Assignment>,
    pub filter: Option<Expr>,
}

/// The expressions of a table's definition that apply to every row written.
#[derive(Debug, Default)]
pub(crate) struct TableRules {
    pub generated_columns: Vec<Assignment>,
    /// Parallel to [`Table::checks`](crate::catalog::Table::checks).
    pub checks: Vec<Expr>,
    /// For each column of a domain, its index and a call that fails unless its value is valid.
    pub domain_checks: Vec<(usize, Expr)>,
    pub unique_keys: Vec<UniqueKey>,
}

#[derive(Clone, Debug)]
pub(crate) struct UniqueKey {
    pub index_id: Oid,
    pub are_nulls_equal: bool,
    pub keys: Vec<Expr>,
    pub predicate: Option<Expr>,
}

/// A whole statement.
#[derive(Debug)]
pub(crate) struct Statement {
    /// The top-level `WITH` queries that are not in `stored_tables`. Every step may read them.
    pub common_tables: Vec<CommonTable>,
    /// In order of appearance.
    pub stored_tables: Vec<StoredTable>,
    pub main: Step,
    pub subplans: Vec<Subplan>,
    pub call_restrictions: CallRestrictions,
    /// A `FROM` item, other than the target of a write, is a table that the statement writes.
    pub queries_written_table: bool,
    /// For `MERGE`, the index in `stored_tables` of the joined rows. Each later table is the write of
    /// the clause whose number, from 0, a row has in the column [`MERGE_CLAUSE_INDEX`].
    pub merge_table_index: Option<usize>,
    pub table_locks: Vec<TableLock>,
    pub calls_user_function: bool,
}

pub(crate) const MERGE_ROWID_INDEX: usize = 0;
pub(crate) const MERGE_CLAUSE_INDEX: usize = 1;

/// A query that is a SQLite statement of its own, so that the executor decides how often it runs.
/// The routines of [`subplan`](crate::routine::subplan) run it when a value is first needed.
#[derive(Debug)]
pub(crate) struct Subplan {
    /// Has a copy of each outer common table that it reads.
    pub query: Query,
    /// The outer columns, which are the first arguments of the routine.
    pub inputs: Vec<ColumnRef>,
    /// The index of a [`StoredTable`] before which it runs, even if nothing has needed it yet.
    pub next_table_index: Option<usize>,
    /// The query is written where it is read, unlike a `WITH` query.
    pub is_subquery: bool,
}

/// A data-modifying `WITH` statement, or a part of `MERGE`.
#[derive(Debug)]
pub(crate) struct StoredTable {
    pub step: Step,
    pub is_referenced: bool,
}

#[derive(Debug)]
pub(crate) enum Step {
    Query(Query),
    Modification(Box<Modification>),
}

impl Step {
    /// Returns the query, or that of `INSERT ... SELECT`.
    pub fn find_source_query(&self) -> Option<&Query> {
        match self {
            Self::Query(query) => Some(query),
            Self::Modification(modification) => match &modification.action {
                Action::Insert { source: InsertSource::Query { query, .. }, .. } => Some(query),
                _ => None,
            },
        }
    }

    pub fn get_columns(&self) -> &[ResultColumn] {
        match self {
            Self::Query(query) => &query.columns,
            Self::Modification(modification) => &modification.returning_columns,
        }
    }
}

/// What must hold while a statement runs, for its calls to have PostgreSQL's side effects.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct CallRestrictions {
    /// Present if the main query has side effects for all its rows before it returns the first.
    pub early_effects: Option<EarlyEffects>,
    /// The functions with `EXECUTE` that must not write or lock rows, and the position of each.
    pub read_only_calls: Vec<(Oid, &'static str)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum EarlyEffects {
    /// The reader must fetch all rows.
    InOutputs,
    /// The reader must also ask for one more, because a rejected row can follow the last one.
    InCondition,
}
