//! Rewrites `EXISTS` as `IN` where SQLite would otherwise scan a table once for each outer row.

use celldb_sql_types::{Type, Value};

use super::Binder;
use crate::catalog::Table;
use crate::tree::{
    Comparison, Expr, ExprKind, Field, FromItem, Query, QueryBody, Select, SourceId,
};

/// The conditions of a subquery on one table.
#[derive(Default)]
struct Correlation {
    /// Each of `outer_keys` equals the element of `inner_keys` with the same index.
    outer_keys: Vec<Expr>,
    inner_keys: Vec<Expr>,
    local_conditions: Vec<Expr>,
}

impl Correlation {
    /// Returns `None` if `filter` refers to outer columns in any other way than by equality.
    fn new(filter: &Expr, inner: SourceId) -> Option<Self> {
        let is_local = |expr: &Expr| !expr.references(|column| column.source != inner);
        let mut correlation = Self::default();
        for condition in filter.get_conjuncts() {
            if is_local(condition) {
                correlation.local_conditions.push(condition.clone());
                continue;
            }
            let ExprKind::Compare { operator: Comparison::Equal, left, right } = &condition.kind
            else {
                return None;
            };
            let (inner_key, outer_key) = if is_local(left) { (left, right) } else { (right, left) };
            // Only plain columns are safe to compute for rows that the subquery would not reach.
            let is_column = |key: &Expr| key.skip_relabeling().as_column().is_some();
            if !is_local(inner_key) || !is_column(inner_key) || !is_column(outer_key) {
                return None;
            }
            correlation.inner_keys.push(Expr::clone(inner_key));
            correlation.outer_keys.push(Expr::clone(outer_key));
        }
        Some(correlation).filter(|correlation| !correlation.inner_keys.is_empty())
    }

    fn is_indexed(&self, table: &Table) -> bool {
        let is_key = |column_id| {
            let mut columns =
                self.inner_keys.iter().filter_map(|key| key.skip_relabeling().as_column());
            columns.any(|column| matches!(column.field, Field::Table { id, .. } if id == column_id))
        };
        table
            .indexes
            .iter()
            .flat_map(|index| &index.keys)
            .filter_map(|key| key.get_column_id())
            .any(is_key)
    }
}

impl Binder<'_> {
    /// Returns the test whether `query` has a row.
    pub(super) fn create_exists(&self, query: Query) -> Expr {
        self.find_semi_join(&query)
            .unwrap_or_else(|| Expr::from_condition(ExprKind::Exists(Box::new(query))))
    }

    /// SQLite runs an uncorrelated `IN` subquery once, into a temporary index.
    fn find_semi_join(&self, query: &Query) -> Option<Expr> {
        let QueryBody::Select(select) = &query.body else { return None };
        let (&[FromItem::Table { id, table_id }], Some(filter)) =
            (&select.from[..], &select.filter)
        else {
            return None;
        };
        let has_other_clause = select.grouping.is_some() || select.has_trailing_clause();
        let may_fail = filter.contains(&|node| node.get_callee().is_some());
        if has_other_clause || may_fail || filter.has_subquery() {
            return None;
        }
        let correlation = Correlation::new(filter, id)?;
        if correlation.is_indexed(self.catalog.get_table(table_id).ok()?) {
            return None;
        }
        let Correlation { outer_keys, inner_keys, local_conditions } = correlation;
        let filter = Expr::from_conjuncts(local_conditions);
        let keys =
            Select { outputs: inner_keys, from: select.from.clone(), filter, ..Select::default() };
        let test =
            ExprKind::InQuery { operands: outer_keys, query: Box::new(Query::from_select(keys)) };
        // In a condition SQLite stops at a miss. For a value it would go on to look for nulls.
        let create_boolean = |value| Expr::from_constant(Value::Bool(value), Type::Bool);
        let branches = vec![(Expr::from_condition(test), create_boolean(true))];
        Some(Expr::from_condition(ExprKind::Case {
            operand: None,
            branches,
            otherwise: Box::new(create_boolean(false)),
        }))
    }
}
