//! Typed queries.

use std::sync::Arc;

use celldb_sql_catalog::{Oid, ResultColumn};
use celldb_sql_types::Type;

use super::{Expr, Field, JoinKind, LockStrength, SetOperator, SourceId, WaitPolicy};
use crate::routine::Callee;

/// Two queries are equal if they differ only in the ids of the sources that they define.
#[derive(Clone, Debug)]
pub struct Query {
    /// Each may read those before it.
    pub common_tables: Vec<CommonTable>,
    pub body: QueryBody,
    pub columns: Vec<ResultColumn>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CommonTable {
    pub id: SourceId,
    pub name: String,
    pub query: Query,
    /// `[NOT] MATERIALIZED` as written.
    pub is_materialized: Option<bool>,
    /// The number of [`FromItem::CommonTable`] that the text has for it.
    pub reference_count: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum QueryBody {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Applies the operator from left to right. All operands have the types of the result.
    SetOperation {
        operator: SetOperator,
        is_all: bool,
        operands: Vec<Query>,
    },
    /// The body of the common table `table_id`. `recursive` has one [`FromItem::WorkingTable`].
    RecursiveUnion {
        table_id: SourceId,
        is_all: bool,
        initial: Box<Query>,
        recursive: Box<Query>,
    },
}

/// The clauses apply in this order: `from`, `filter`, `grouping`, windows, `outputs`, `order_by`,
/// `distinct`, `locks`, `offset` and `limit`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    /// One for each of [`Query::columns`], followed by the keys that the result does not show.
    /// They may contain aggregate, window and set-returning calls.
    pub outputs: Vec<Expr>,
    /// An item may read the columns of the items to its left.
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    /// Present in every aggregate query, even one without `GROUP BY`.
    pub grouping: Option<Grouping>,
    pub order_by: Vec<OutputKey>,
    /// Indexes into `outputs`: all visible ones for `DISTINCT`, or the keys of `DISTINCT ON`. Of
    /// the rows that are equal in them, the first in the order of `order_by` remains.
    pub distinct: Option<Vec<usize>>,
    pub locks: Vec<RowLock>,
    /// A `bigint`, as is `offset`. Null stands for no clause, and a negative value is an error.
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    /// `FETCH FIRST ... WITH TIES`.
    pub has_ties: bool,
}

/// A sort key of a [`Select`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutputKey {
    pub output_index: usize,
    pub is_descending: bool,
    pub is_nulls_first: bool,
}

/// Outside aggregates, `having` and the outputs read the input only in expressions that equal a
/// key, and in the columns of a table whose primary key is among the keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grouping {
    /// No two are equal. They may contain set-returning calls.
    pub keys: Vec<Expr>,
    /// At least one grouping set, each as ascending indexes into `keys`. An only set has all keys.
    pub sets: Vec<Vec<usize>>,
    pub having: Option<Expr>,
}

/// `FOR UPDATE` or a weaker form, for one table.
#[derive(Clone, Debug, PartialEq)]
pub struct RowLock {
    /// The [`FromItem::Table`], which may be inside a subquery in `FROM`.
    pub source: SourceId,
    pub table_id: Oid,
    /// The [`Field::Rowid`] of `source`, or the column of the subquery that passes it on.
    pub rowid: Expr,
    pub strength: LockStrength,
    pub wait_policy: WaitPolicy,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FromItem {
    Table {
        id: SourceId,
        table_id: Oid,
    },
    /// Reads a [`CommonTable`] or a [`ModifyingTable`](super::ModifyingTable).
    CommonTable {
        id: SourceId,
        common_table_id: SourceId,
    },
    /// Reads the rows of the previous iteration of a [`QueryBody::RecursiveUnion`].
    WorkingTable {
        id: SourceId,
        common_table_id: SourceId,
    },
    Subquery {
        id: SourceId,
        query: Box<Query>,
    },
    /// A set-returning function, a system relation or a sequence. The column after its result
    /// columns is the row number, a `bigint` that starts at 1.
    Function {
        id: SourceId,
        callee: Arc<Callee>,
        arguments: Vec<Expr>,
    },
    Join(Box<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: Option<Expr>,
}

impl Query {
    /// Returns a query that shows all outputs, in columns without names.
    pub fn from_select(select: Select) -> Self {
        let columns = select.outputs.iter().map(|output| output.describe_column("")).collect();
        Self { common_tables: Vec::new(), body: QueryBody::Select(Box::new(select)), columns }
    }

    pub fn as_select(&self) -> Option<&Select> {
        if let QueryBody::Select(select) = &self.body { Some(select) } else { None }
    }

    /// Returns the expressions that give the column `index` its values.
    pub fn list_outputs(&self, index: usize) -> Vec<&Expr> {
        match &self.body {
            QueryBody::Select(select) => Vec::from_iter(select.outputs.get(index)),
            QueryBody::Values(rows) => rows.iter().filter_map(|row| row.get(index)).collect(),
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().flat_map(|operand| operand.list_outputs(index)).collect()
            }
            QueryBody::RecursiveUnion { initial, recursive, .. } => {
                [initial.list_outputs(index), recursive.list_outputs(index)].concat()
            }
        }
    }

    pub fn get_column_types(&self) -> Vec<Type> {
        self.columns.iter().map(|column| column.data_type).collect()
    }

    /// Returns references to the query's columns, for the `FROM` item `source`.
    pub fn get_column_references(&self, source: SourceId) -> Vec<Expr> {
        // A grouping set has nulls for the keys that it lacks.
        let has_one_set = |select: &&Select| {
            select.grouping.as_ref().is_none_or(|grouping| grouping.sets.len() == 1)
        };
        let select = self.as_select().filter(has_one_set);
        let get_reference = |(index, column): (usize, &ResultColumn)| {
            let is_nullable = select.is_none_or(|select| select.outputs[index].is_nullable());
            Expr::from_column(source, Field::Output(index), column.data_type, is_nullable)
                .with_type(column.get_type())
        };
        self.columns.iter().enumerate().map(get_reference).collect()
    }
}

impl Select {
    /// Returns `SELECT * FROM (query)`, where the subquery is `id`.
    pub fn from_subquery(id: SourceId, query: Query) -> Self {
        let outputs = query.get_column_references(id);
        let from = vec![FromItem::Subquery { id, query: Box::new(query) }];
        Self { outputs, from, ..Self::default() }
    }
}

impl FromItem {
    /// Returns the operands of all joins, from left to right.
    pub fn get_leaves(&self) -> Vec<&FromItem> {
        match self {
            Self::Join(join) => [join.left.get_leaves(), join.right.get_leaves()].concat(),
            _ => vec![self],
        }
    }

    /// Returns `None` for a join.
    pub fn get_id(&self) -> Option<SourceId> {
        match self {
            Self::Table { id, .. }
            | Self::CommonTable { id, .. }
            | Self::WorkingTable { id, .. }
            | Self::Subquery { id, .. }
            | Self::Function { id, .. } => Some(*id),
            Self::Join(_) => None,
        }
    }
}
