//! `SELECT`, `VALUES` and set operations.

use super::{Expr, FunctionCall, Position, QualifiedName, Statement, TypeName, Window};

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub with: Option<With>,
    pub body: QueryBody,
    pub order_by: Vec<OrderKey>,
    /// `LIMIT` or `FETCH FIRST`. `LIMIT ALL` is a NULL literal.
    pub limit: Option<Expr>,
    /// `WITH TIES`.
    pub has_ties: bool,
    pub offset: Option<Expr>,
    pub locking: Vec<Locking>,
}

impl From<QueryBody> for Query {
    fn from(body: QueryBody) -> Self {
        let (order_by, locking) = (Vec::new(), Vec::new());
        Self { with: None, body, order_by, limit: None, has_ties: false, offset: None, locking }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum QueryBody {
    /// `TABLE name` is `SELECT * FROM name`.
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    SetOperation {
        operator: SetOperator,
        is_all: bool,
        left: Box<Query>,
        right: Box<Query>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, PartialEq)]
pub struct With {
    pub is_recursive: bool,
    pub tables: Vec<CommonTable>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CommonTable {
    pub name: String,
    pub column_names: Vec<String>,
    /// `[NOT] MATERIALIZED`.
    pub is_materialized: Option<bool>,
    /// A query, `INSERT`, `UPDATE` or `DELETE`.
    pub statement: Statement,
    pub position: Position,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    pub distinct: Distinct,
    pub items: Vec<SelectItem>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    /// The keys of all grouping sets.
    pub group_by: Vec<Expr>,
    /// Indexes into `group_by`. A plain `GROUP BY` has one set, and a query without it has none.
    pub grouping_sets: Vec<Vec<usize>>,
    pub having: Option<Expr>,
    pub windows: Vec<(String, Window)>,
    /// The query stands for `COPY table TO`, which leaves out generated columns.
    pub is_table_copy: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Distinct {
    #[default]
    All,
    Rows,
    On(Vec<Expr>),
}

/// An element of a select list or of `RETURNING`.
#[derive(Clone, Debug, PartialEq)]
pub enum SelectItem {
    /// `*` or `table.*`.
    Star { table: Option<QualifiedName>, position: Position },
    Expr {
        expr: Expr,
        alias: Option<String>,
        /// The last token of `expr`.
        end: Position,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum FromItem {
    Table {
        name: QualifiedName,
        alias: Option<Alias>,
    },
    Subquery {
        query: Box<Query>,
        alias: Option<Alias>,
        is_lateral: bool,
    },
    /// A function is lateral with or without the keyword.
    Function {
        call: Box<FunctionCall>,
        alias: Option<Alias>,
        has_ordinality: bool,
        /// From a column definition list, whose names are in `alias`.
        column_types: Vec<TypeName>,
    },
    Join(Box<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Alias {
    pub name: String,
    pub column_names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: JoinCondition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinCondition {
    /// `CROSS JOIN`.
    None,
    On(Expr),
    /// With the position of the keyword.
    Using(Vec<String>, Position),
    /// The positions of the keyword `NATURAL` and of the last token of the right operand.
    Natural {
        keyword: Position,
        end: Position,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct OrderKey {
    pub expr: Expr,
    pub is_descending: bool,
    /// Equals `is_descending` unless the key has `NULLS FIRST` or `NULLS LAST`.
    pub is_nulls_first: bool,
}

/// A `FOR UPDATE` clause or one of its weaker forms.
#[derive(Clone, Debug, PartialEq)]
pub struct Locking {
    pub strength: LockStrength,
    /// `OF ...`; empty for all tables.
    pub tables: Vec<QualifiedName>,
    pub wait_policy: WaitPolicy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockStrength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitPolicy {
    Wait,
    SkipLocked,
    NoWait,
}
