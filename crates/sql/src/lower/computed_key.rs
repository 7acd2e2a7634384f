//! Joins on an expression, such as `created_at::date = day`.
//!
//! SQLite builds temporary indexes only on columns, so it would scan the right table once for each
//! row on the left. A subquery makes the expression a column.

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::SqlResult;

use super::Writer;
use crate::catalog::Table;
use crate::tree::{Comparison, Expr, ExprKind, Field, FromItem, Join, SourceId};

/// A join with a table whose condition no index of the table can serve.
pub(super) struct ComputedKeyJoin<'a> {
    id: SourceId,
    table: &'a Table,
    /// Over the table's columns alone.
    key: &'a Expr,
    /// The conditions on the table alone.
    local_conditions: Vec<Expr>,
    /// The other conditions, with the subquery's column in place of `key`.
    join_conditions: Vec<Expr>,
}

fn is_column(expr: &Expr) -> bool {
    expr.skip_relabeling().as_column().is_some()
}

impl<'a> Writer<'a> {
    /// `filter` is the `WHERE` clause, through which SQLite may find a better plan.
    pub(super) fn find_computed_key<'j>(
        &self,
        join: &'j Join,
        filter: Option<&Expr>,
    ) -> Option<ComputedKeyJoin<'j>>
    where
        'a: 'j,
    {
        let (&FromItem::Table { id, .. }, Some(condition)) = (&join.right, &join.condition) else {
            return None;
        };
        let table = *self.tables.get(&id)?;
        let uses_table = |expr: &Expr| expr.references(|column| column.source == id);
        let is_local =
            |expr: &Expr| uses_table(expr) && !expr.references(|column| column.source != id);
        let has_expression_index =
            table.indexes.iter().any(|index| index.get_column_ids().is_none());
        if has_expression_index || filter.is_some_and(uses_table) || condition.is_volatile() {
            return None;
        }
        let (local_conditions, others): (Vec<_>, Vec<_>) =
            condition.get_conjuncts().into_iter().partition(|conjunct| is_local(conjunct));
        let (mut shared, mut join_conditions): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|conjunct| uses_table(conjunct));
        let (Some(equality), []) = (shared.pop(), &shared[..]) else { return None };
        let ExprKind::Compare { operator: Comparison::Equal, left, right } = &equality.kind else {
            return None;
        };
        let (key, probe) = if is_local(left) { (left, right) } else { (right, left) };
        // SQLite can reverse an inner join, and then index a column on the left.
        let is_ordered =
            join.kind == JoinKind::Left || (join.kind == JoinKind::Inner && !is_column(probe));
        if !is_ordered || !is_local(key) || is_column(key) || uses_table(probe) {
            return None;
        }
        let key_column = Expr::from_column(id, Field::Output(0), key.data_type, true);
        let key_test = Expr::from_comparison(Comparison::Equal, key_column, Expr::clone(probe));
        join_conditions.push(&key_test);
        let copy = |conditions: Vec<&Expr>| conditions.into_iter().cloned().collect();
        Some(ComputedKeyJoin {
            id,
            table,
            key,
            local_conditions: copy(local_conditions),
            join_conditions: copy(join_conditions),
        })
    }

    /// Writes the right operand and the condition of the join.
    pub(super) fn write_computed_key_join(&mut self, join: ComputedKeyJoin) -> SqlResult<()> {
        let ComputedKeyJoin { id: SourceId(id), table, key, local_conditions, join_conditions } =
            join;
        self.push("(SELECT *, rowid AS rowid, ")?;
        self.write_joined_value(key)?;
        write!(self, " AS column1 FROM t{} AS s{id}", table.id)?;
        self.write_list(" WHERE ", &Expr::from_conjuncts(local_conditions), Self::write_condition)?;
        write!(self, " LIMIT -1 OFFSET 0) AS s{id}")?;
        self.write_list(" ON ", &Expr::from_conjuncts(join_conditions), Self::write_condition)
    }
}
