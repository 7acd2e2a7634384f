//! `INSERT`, `UPDATE`, `DELETE` and `MERGE`.

use super::{Expr, FromItem, Position, QualifiedName, Query, SelectItem, With};

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub with: Option<With>,
    pub table: QualifiedName,
    pub alias: Option<String>,
    pub columns: Vec<ColumnName>,
    pub overriding: Option<Overriding>,
    /// `None` for `DEFAULT VALUES`.
    pub source: Option<Query>,
    /// The `WHERE` clause of the `COPY` that the statement stands for.
    pub copy_filter: Option<Expr>,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<SelectItem>,
}

/// A column that a statement writes.
#[derive(Clone, Debug, PartialEq)]
pub struct ColumnName {
    pub name: String,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overriding {
    SystemValue,
    UserValue,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OnConflict {
    /// Always present with [`ConflictAction::Update`].
    pub target: Option<ConflictTarget>,
    pub action: ConflictAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConflictTarget {
    /// Columns or expressions, and the predicate of a partial index.
    Index {
        keys: Vec<Expr>,
        predicate: Option<Expr>,
    },
    Constraint(String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConflictAction {
    Nothing,
    Update { assignments: Vec<Assignment>, filter: Option<Expr> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Assignment {
    /// `a = 1`. `(a, b) = (1, 2)` is two of these.
    Column { column: ColumnName, value: Expr },
    /// `a[1] = 1` or `a['key'][0] = '1'`.
    Element { column: ColumnName, subscripts: Vec<Expr>, value: Expr },
    /// `a.field = 1`.
    Field { column: ColumnName, field: String, value: Expr },
    /// `(a, b) = ROW(other.*)`, whose number of values the parser cannot know.
    Row { columns: Vec<ColumnName>, values: Vec<Expr> },
    /// `(a, b) = (query)`.
    Subquery { columns: Vec<ColumnName>, query: Box<Query> },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub with: Option<With>,
    pub table: QualifiedName,
    pub alias: Option<String>,
    pub assignments: Vec<Assignment>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub returning: Vec<SelectItem>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Delete {
    pub with: Option<With>,
    pub table: QualifiedName,
    pub alias: Option<String>,
    pub using: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub returning: Vec<SelectItem>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Merge {
    pub with: Option<With>,
    pub table: QualifiedName,
    pub alias: Option<String>,
    pub source: FromItem,
    pub condition: Expr,
    /// The first one whose condition holds applies to a row.
    pub clauses: Vec<MergeClause>,
}

/// `WHEN [NOT] MATCHED [AND condition] THEN action`.
#[derive(Clone, Debug, PartialEq)]
pub struct MergeClause {
    pub is_matched: bool,
    pub condition: Option<Expr>,
    pub action: MergeAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum MergeAction {
    Nothing,
    Update(Vec<Assignment>),
    Delete,
    /// An insert of one row into the table of the statement.
    Insert(Box<Insert>),
}

impl Insert {
    /// Returns `INSERT INTO table query`.
    pub fn from_query(table: QualifiedName, query: Query) -> Self {
        Self {
            with: None,
            table,
            alias: None,
            columns: Vec::new(),
            overriding: None,
            source: Some(query),
            copy_filter: None,
            on_conflict: None,
            returning: Vec::new(),
        }
    }
}
