//! Traversals that see all of a tree: subqueries, common tables, and the functions in `FROM`.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    AggregateFunction, Expr, Field, FromItem, Query, QueryBody, Select, SourceId, Statement, Step,
};
use crate::catalog::{ColumnId, Oid};
use crate::routine::Callee;

/// What a query reads from the queries around it.
#[derive(Default)]
pub(crate) struct OuterReferences {
    /// Distinct column references.
    pub columns: Vec<Expr>,
    pub common_table_ids: BTreeSet<SourceId>,
}

impl Expr {
    /// Returns whether `predicate` holds for any callee, those of subqueries included.
    pub fn has_callee(&self, predicate: &dyn Fn(&Callee) -> bool) -> bool {
        self.contains(&|node| {
            node.get_callee().is_some_and(predicate)
                || node.get_query().is_some_and(|query| query.has_callee(predicate))
        })
    }
}

impl Query {
    /// Calls `visitor` with the query and those that it contains outside expressions.
    pub(super) fn visit_blocks<'a>(&'a self, visitor: &mut dyn FnMut(&'a Query)) {
        visitor(self);
        self.common_tables.iter().for_each(|table| table.query.visit_blocks(visitor));
        if let QueryBody::SetOperation { operands, .. } = &self.body {
            operands.iter().for_each(|operand| operand.visit_blocks(visitor));
        }
        for item in self.get_leaves() {
            if let FromItem::Subquery { query, .. } = item {
                query.visit_blocks(visitor);
            }
        }
    }

    /// Returns the query and all queries that it contains.
    pub fn list_queries(&self) -> Vec<&Query> {
        let mut queries = Vec::new();
        self.visit_blocks(&mut |query| queries.push(query));
        self.visit(&mut |node| {
            if let Some(subquery) = node.get_query() {
                subquery.visit_blocks(&mut |query| queries.push(query));
            }
        });
        queries
    }

    pub fn as_select(&self) -> Option<&Select> {
        if let QueryBody::Select(select) = &self.body { Some(select) } else { None }
    }

    /// Returns the operands of the joins in the query's own `FROM`.
    pub fn get_leaves(&self) -> impl Iterator<Item = &FromItem> {
        self.as_select().into_iter().flat_map(|select| &select.from).flat_map(FromItem::get_leaves)
    }

    /// Returns whether `predicate` holds for the callee of any call or `FROM` item.
    pub fn has_callee(&self, predicate: &dyn Fn(&Callee) -> bool) -> bool {
        let mut is_found = false;
        self.visit_blocks(&mut |query| {
            is_found |= query.get_leaves().filter_map(FromItem::get_callee).any(predicate)
        });
        is_found || self.get_expressions().iter().any(|expr| expr.has_callee(predicate))
    }

    pub fn find_outer_references(&self) -> OuterReferences {
        let (mut references, mut own_ids) = (OuterReferences::default(), BTreeSet::new());
        for query in self.list_queries() {
            own_ids.extend(query.common_tables.iter().map(|table| table.id));
            for item in query.get_leaves() {
                own_ids.extend(item.get_id());
                if let FromItem::CommonTable { common_table_id, .. } = item {
                    references.common_table_ids.insert(*common_table_id);
                }
            }
        }
        references.common_table_ids.retain(|id| !own_ids.contains(id));
        self.visit(&mut |node| {
            if node.as_column().is_some_and(|column| !own_ids.contains(&column.source))
                && !references.columns.contains(node)
            {
                references.columns.push(node.clone());
            }
        });
        references
    }
}

impl Statement {
    /// Returns the columns that the statement reads outside its modifications, by their tables.
    pub fn find_query_columns(&self) -> BTreeMap<Oid, BTreeSet<ColumnId>> {
        let steps = self.stored_tables.iter().map(|table| &table.step).chain([&self.main]);
        let queries = steps
            .filter_map(|step| if let Step::Query(query) = step { Some(query) } else { None })
            .chain(self.common_tables.iter().map(|table| &table.query))
            .chain(self.subplans.iter().map(|subplan| &subplan.query));
        let (mut sources, mut column_ids) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for query in queries {
            for item in query.list_queries().into_iter().flat_map(Query::get_leaves) {
                if let FromItem::Table { id, table_id } = item {
                    sources.push((*id, *table_id));
                }
            }
            query.visit(&mut |node| {
                if let Some(column) = node.as_column()
                    && let Field::Table { id, .. } = column.field
                {
                    column_ids.entry(column.source).or_default().insert(id);
                }
            });
        }
        let mut columns = BTreeMap::<_, BTreeSet<_>>::new();
        for (source, table_id) in sources {
            columns
                .entry(table_id)
                .or_default()
                .extend(column_ids.get(&source).into_iter().flatten());
        }
        columns
    }
}

impl AggregateFunction {
    pub fn get_name(&self) -> &str {
        match self {
            Self::Native { name, .. } => name,
            Self::Custom(callee) => callee.get_name(),
        }
    }
}

impl FromItem {
    pub fn get_callee(&self) -> Option<&Callee> {
        match self {
            Self::Function { call, .. } => Some(&call.callee),
            Self::Computed { callee, .. } => Some(callee),
            _ => None,
        }
    }
}
