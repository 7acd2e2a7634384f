//! Typed queries.

use std::rc::Rc;

use celldb_sql_parser::ast::{JoinKind, SetOperator};
use celldb_sql_types::{Type, Value};

use super::{Expr, Field, SortKey, SourceId};
use crate::ResultColumn;
use crate::catalog::Oid;
use crate::routine::{Callee, subplan};

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Query {
    pub common_tables: Vec<CommonTable>,
    pub body: QueryBody,
    pub columns: Vec<ResultColumn>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CommonTable {
    pub id: SourceId,
    pub query: Query,
    /// `None` leaves the choice to SQLite.
    pub is_materialized: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum QueryBody {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Applies the operator from left to right. Only a union may have `is_all`.
    SetOperation {
        operator: SetOperator,
        is_all: bool,
        operands: Vec<Query>,
    },
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Select {
    pub is_distinct: bool,
    pub outputs: Vec<Expr>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    /// Present in every aggregate query, even one without `GROUP BY`.
    pub grouping: Option<Grouping>,
    pub order_by: Vec<SortKey>,
    /// Not null, and negative for no limit.
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    /// SQLite must not merge the query with the one around it, nor move conditions into it.
    pub is_barrier: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Grouping {
    pub keys: Vec<Expr>,
    pub having: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum FromItem {
    Table {
        id: SourceId,
        table_id: Oid,
    },
    CommonTable {
        id: SourceId,
        common_table_id: SourceId,
    },
    Subquery {
        id: SourceId,
        query: Box<Query>,
    },
    Function {
        id: SourceId,
        call: TableCall,
    },
    /// Rows that are computed once for the statement, so that SQLite can index them for joins.
    Computed {
        id: SourceId,
        callee: Rc<Callee>,
    },
    Join(Box<Join>),
}

/// A call of a set-returning function. Its row number follows its result columns.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TableCall {
    pub callee: Rc<Callee>,
    /// A record that holds all arguments.
    pub arguments: Expr,
    /// The function must be scanned inside the loops over the items that precede it.
    pub is_inner_loop: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: Option<Expr>,
}

impl Query {
    /// Returns a query whose columns have no names.
    pub fn from_select(select: Select) -> Self {
        let columns = select.outputs.iter().map(|output| ResultColumn::new("", output)).collect();
        Self { common_tables: Vec::new(), body: QueryBody::Select(Box::new(select)), columns }
    }

    /// Returns a query that passes on the rows of `item`, which has the columns of `self`.
    pub fn create_reader(&self, id: SourceId, item: FromItem) -> Self {
        let select = Select {
            outputs: self.get_column_references(id),
            from: vec![item],
            ..Select::default()
        };
        Self { columns: self.columns.clone(), ..Self::from_select(select) }
    }

    /// Returns the expressions that give the column `index` its values.
    pub fn list_outputs(&self, index: usize) -> Vec<&Expr> {
        match &self.body {
            QueryBody::Select(select) => Vec::from_iter(select.outputs.get(index)),
            QueryBody::Values(rows) => rows.iter().filter_map(|row| row.get(index)).collect(),
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().flat_map(|operand| operand.list_outputs(index)).collect()
            }
        }
    }

    pub fn get_column_types(&self) -> Vec<Type> {
        self.columns.iter().map(|column| column.data_type).collect()
    }

    /// Returns references to the query's columns, for the `FROM` item `source`.
    pub fn get_column_references(&self, source: SourceId) -> Vec<Expr> {
        let get_reference = |(index, column): (usize, &ResultColumn)| {
            let is_nullable = match &self.body {
                QueryBody::Select(select) => select.outputs[index].is_nullable(),
                _ => true,
            };
            Expr::from_column(source, Field::Output(index), column.data_type, is_nullable)
                .with_type(column.get_type())
        };
        self.columns.iter().enumerate().map(get_reference).collect()
    }

    /// Returns the top-level expressions of every clause, those of subqueries in `FROM` included.
    pub fn get_expressions(&self) -> Vec<&Expr> {
        let common_queries = self.common_tables.iter().map(|table| &table.query);
        let mut expressions: Vec<_> = common_queries.flat_map(Query::get_expressions).collect();
        match &self.body {
            QueryBody::Select(select) => expressions.extend(select.get_expressions()),
            QueryBody::Values(rows) => expressions.extend(rows.iter().flatten()),
            QueryBody::SetOperation { operands, .. } => {
                expressions.extend(operands.iter().flat_map(Query::get_expressions));
            }
        }
        expressions
    }

    /// Calls `visitor` with every expression node.
    pub fn visit<'a>(&'a self, visitor: &mut dyn FnMut(&'a Expr)) {
        self.get_expressions().into_iter().for_each(|expr| expr.visit(visitor));
    }

    pub fn is_volatile(&self) -> bool {
        self.has_callee(&Callee::is_volatile)
    }

    /// Returns whether SQLite must compute each output exactly once for each row. A volatile function
    /// that is an item of `FROM` does not require that.
    pub fn has_volatile_expression(&self) -> bool {
        let reads_subplan =
            |output: &Expr| output.has_callee(&|callee| callee.get_name() == subplan::ROWS.name);
        let mut is_found = self.get_expressions().into_iter().any(Expr::is_volatile);
        self.visit_blocks(&mut |query| {
            is_found |=
                query.as_select().is_some_and(|select| select.outputs.iter().any(reads_subplan))
                || matches!(&query.body, QueryBody::Values(rows) if rows.iter().flatten().any(reads_subplan))
|| query.get_leaves().any(|item| matches!(item, FromItem::Function { call, .. } if call.is_inner_loop && call.callee.is_volatile()))
        });
        is_found
    }

    /// Returns false only if the query never returns two rows.
    pub fn may_return_many_rows(&self) -> bool {
        let QueryBody::Select(select) = &self.body else { return true };
        let limit = select.limit.as_ref().and_then(Expr::as_constant);
        !(select.from.is_empty()
            || select.grouping.as_ref().is_some_and(|grouping| grouping.keys.is_empty())
            || matches!(limit, Some(Value::Int(0 | 1))))
    }
}

impl Select {
    /// Returns `SELECT * FROM (query)`, where the subquery is `id`.
    pub fn from_subquery(id: SourceId, query: Query) -> Self {
        let outputs = query.get_column_references(id);
        let from = vec![FromItem::Subquery { id, query: Box::new(query) }];
        Self { outputs, from, ..Self::default() }
    }

    fn get_expressions(&self) -> Vec<&Expr> {
        let grouping = self.grouping.iter();
        self.get_projection()
            .chain(self.from.iter().flat_map(FromItem::get_expressions))
            .chain(&self.filter)
            .chain(grouping.flat_map(|grouping| grouping.keys.iter().chain(&grouping.having)))
            .chain(&self.limit)
            .chain(&self.offset)
            .collect()
    }

    /// Returns the `FROM` item if there is exactly one.
    pub fn find_only_item(&self) -> Option<&FromItem> {
        if let [item] = &self.from[..] { item.get_id().map(|_| item) } else { None }
    }

    /// Returns the expressions that are computed for each result row: outputs and sort keys.
    pub fn get_projection(&self) -> impl Iterator<Item = &Expr> {
        self.outputs.iter().chain(self.order_by.iter().map(|key| &key.expr))
    }

    pub fn get_projection_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.outputs.iter_mut().chain(self.order_by.iter_mut().map(|key| &mut key.expr))
    }

    /// Returns whether the query has `ORDER BY`, `LIMIT` or `OFFSET` in SQLite.
    pub fn has_trailing_clause(&self) -> bool {
        self.is_barrier
            || !self.order_by.is_empty()
            || self.limit.is_some()
            || self.offset.is_some()
    }
}

impl FromItem {
    fn get_expressions(&self) -> Vec<&Expr> {
        match self {
            Self::Table { .. } | Self::CommonTable { .. } | Self::Computed { .. } => Vec::new(),
            Self::Subquery { query, .. } => query.get_expressions(),
            Self::Function { call, .. } => vec![&call.arguments],
            Self::Join(join) => {
                let operands = [&join.left, &join.right].into_iter();
                operands.flat_map(Self::get_expressions).chain(&join.condition).collect()
            }
        }
    }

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
            | Self::Subquery { id, .. }
            | Self::Function { id, .. }
            | Self::Computed { id, .. } => Some(*id),
            Self::Join(_) => None,
        }
    }
}
