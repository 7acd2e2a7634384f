//! Hash joins, for equalities that no index serves.
//!
//! SQLite would scan the table once for each outer row, or at best build a temporary B-tree. Here an
//! uncorrelated subquery, which runs once, builds a [`HashTable`](crate::hash_table::HashTable).
//! Each outer row probes it for rowids, and the original condition decides about those rows:
//!
//! ```sql
//! a JOIN probe_hash_table((SELECT build_hash_table(s1.x, s1.rowid) FROM t AS s1), a.x) AS m1
//!   CROSS JOIN t AS s1 ON s1.rowid = m1.rowid AND a.x = s1.x
//! ```
//!
//! The outer rows are the left side of a join, or those of the query around a correlated subquery.

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{Collation, SqlResult};

use super::Writer;
use super::from::{get_keyword, has_right_join};
use super::index_use::{get_equal_operands, is_column, list_sources, may_fail};
use crate::catalog::Table;
use crate::tree::{ColumnRef, Expr, ExprKind, FromItem, Join, Select, SourceId};

/// Further keys would hardly narrow a search, and SQLite limits the depth of expressions.
const MAX_KEY_COUNT: usize = 8;

pub(super) struct HashJoin<'a> {
    source: SourceId,
    table: &'a Table,
    /// Expressions over the table alone. Each equals the element of `probes` with the same index.
    keys: Vec<&'a Expr>,
    probes: Vec<&'a Expr>,
    /// The conditions on the table alone that select the rows to hash.
    filter: Option<Expr>,
}

impl<'a: 'q, 'q> Writer<'a> {
    /// Returns a hash join for the table on the right of `join`, unless SQLite may do better.
    pub(super) fn plan_hash_join(
        &self,
        join: &'q Join,
        select: &'q Select,
    ) -> Option<HashJoin<'q>> {
        let (&FromItem::Table { id, .. }, Some(condition)) = (&join.right, &join.condition) else {
            return None;
        };
        let uses_table = |expr: &&Expr| expr.references(|column| column.source == id);
        let mut conditions = condition.get_conjuncts();
        let mut filters = select.filter.iter().flat_map(Expr::get_conjuncts).filter(uses_table);
        match join.kind {
            JoinKind::Inner if list_inner_sources(select).contains(&id) => {
                conditions.extend(filters)
            }
            // Any other filter can make it an inner join, which SQLite may reverse.
            JoinKind::Left if !filters.all(|filter| matches!(filter.kind, ExprKind::IsNull(_))) => {
                return None;
            }
            _ => {}
        }
        let left_sources = list_sources(std::slice::from_ref(&join.left));
        let hash_join =
            self.find_keys(id, &conditions, &|column| left_sources.contains(&column.source))?;
        if self.plan_correlated_probe(select).is_some_and(|correlation| correlation.source == id) {
            return None;
        }
        let uses_others = |expr: &&Expr| self.uses_source(expr, &|column| column.source != id);
        let shared_conditions = conditions.iter().copied().filter(uses_table).filter(uses_others);
        let is_searched = |source| source == id || join.kind == JoinKind::Inner;
        let has_index = self.has_selective_index(shared_conditions, &conditions, &is_searched);
        let is_useful = join.kind != JoinKind::Inner || is_order_irrelevant(&hash_join, select);
        (is_useful && !has_index).then_some(hash_join)
    }

    /// Returns a hash join between one table of `select` and the enclosing queries, unless an index
    /// serves the correlation or the order.
    pub(super) fn plan_correlated_probe(&self, select: &'q Select) -> Option<HashJoin<'q>> {
        let conditions = select.filter.as_ref()?.get_conjuncts();
        let sources = list_sources(&select.from);
        let is_outer = |column: ColumnRef| !sources.contains(&column.source);
        let mut tables = list_inner_sources(select).into_iter();
        let hash_join = tables.find_map(|id| self.find_keys(id, &conditions, &is_outer))?;
        if select.from.iter().any(|item| get_nesting_depth(item, hash_join.source) > Some(1)) {
            return None;
        }
        let correlations =
            conditions.iter().copied().filter(|condition| self.uses_source(condition, &is_outer));
        let limited_order = select.limit.as_ref().and(select.order_by.first()).map(|key| &key.expr);
        let is_searched = |source| sources.contains(&source);
        let has_index =
            self.has_selective_index(correlations.chain(limited_order), &conditions, &is_searched);
        (!has_index && !select.from.iter().any(has_right_join)).then_some(hash_join)
    }

    /// Finds the equalities between the table `source` and columns that satisfy `is_outer`.
    fn find_keys(
        &self,
        source: SourceId,
        conditions: &[&'q Expr],
        is_outer: &dyn Fn(ColumnRef) -> bool,
    ) -> Option<HashJoin<'q>> {
        let is_local = |expr: &Expr| {
            expr.references(|column| column.source == source)
                && !self.uses_source(expr, &|column| column.source != source)
        };
        let is_probe = |expr: &Expr| {
            self.uses_source(expr, is_outer) && !self.uses_source(expr, &|column| !is_outer(column))
        };
        let conditions = conditions
            .iter()
            .copied()
            .filter(|condition| !condition.has_subquery() && !condition.is_volatile());
        let find_pair = |condition: &'q Expr| {
            let (left, right) = get_hashable_operands(condition)?;
            [(left, right), (right, left)]
                .into_iter()
                .find(|(key, probe)| is_local(key) && is_probe(probe))
        };
        let mut pairs: Vec<_> = conditions.clone().filter_map(find_pair).collect();
        // A call may fail for rows that an equality of columns would have rejected before it.
        let has_column_pair = pairs.iter().any(|(key, probe)| is_column(key) && is_column(probe));
        pairs.retain(|(key, probe)| !(has_column_pair && (may_fail(key) || may_fail(probe))));
        let (keys, probes): (Vec<_>, _) = pairs.into_iter().unzip();
        if keys.is_empty() {
            return None;
        }
        let needs_guards = keys.iter().any(|key| may_fail(key));
        let filters = conditions
            .filter(|condition| is_local(condition) && (needs_guards || !may_fail(condition)));
        let filter = Expr::from_conjuncts(filters.cloned().collect());
        Some(HashJoin { source, table: self.tables.get(&source)?, keys, probes, filter })
    }

    /// Writes the join keyword, the right table and the condition of `join`.
    pub(super) fn write_hash_join(&mut self, join: &Join, hash_join: &HashJoin) -> SqlResult<()> {
        let table = format!("t{} AS s{}", hash_join.table.id, hash_join.source.0);
        let write_condition =
            |writer: &mut Self| writer.write_list(" AND ", &join.condition, Self::write_condition);
        if join.kind == JoinKind::Inner {
            self.write_between(" JOIN ", |writer| writer.write_probe(hash_join), " CROSS JOIN ")?;
            self.write_rowid_test(&format!("{table} ON "), hash_join)?;
            return write_condition(self);
        }
        // An outer join adds nulls only if no row matches, so the probe must return exact matches.
        self.write_between(" LEFT JOIN ", |writer| writer.write_probe(hash_join), " ON ")?;
        self.write_rowid_test(&format!("(SELECT 1 FROM {table} WHERE "), hash_join)?;
        write_condition(self)?;
        self.write_rowid_test(&format!("){}{table} ON ", get_keyword(join.kind)), hash_join)
    }

    /// Writes the `FROM` item that returns the rowids of the possible matches.
    pub(super) fn write_probe(&mut self, hash_join: &HashJoin) -> SqlResult<()> {
        let HashJoin { source: SourceId(id), table, keys, probes, filter } = hash_join;
        self.push("probe_hash_table((SELECT build_hash_table(")?;
        self.write_hash_key(keys)?;
        write!(self, ", s{id}.rowid) FROM t{} AS s{id}", table.id)?;
        self.write_list(" WHERE ", filter, Self::write_condition)?;
        self.write_between("), ", |writer| writer.write_hash_key(probes), ")")?;
        write!(self, " AS m{id}")
    }

    pub(super) fn write_rowid_test(&mut self, prefix: &str, hash_join: &HashJoin) -> SqlResult<()> {
        write!(self, "{prefix}s{0}.rowid = m{0}.rowid", hash_join.source.0)
    }

    /// Writes one value whose stored form is the same for equal `keys`. It is null if any key is
    /// null, as their equality would be.
    fn write_hash_key(&mut self, keys: &[&Expr]) -> SqlResult<()> {
        if let [key] = keys
            && key.data_type.get_collation() == Collation::Binary
        {
            return self.write_expr(key);
        }
        for (index, key) in keys.iter().take(MAX_KEY_COUNT).enumerate() {
            self.write_wrapped(if index == 0 { "hash_key(" } else { " + hash_key(" }, key, "")?;
            match key.data_type.get_collation() {
                Collation::Binary => self.push(")")?,
                _ => write!(self, ", {})", key.data_type.get_oid())?,
            }
        }
        Ok(())
    }
}

/// A hash join fixes the order of the loops. That loses nothing between just two tables, or
/// between two expressions, on neither of which SQLite builds a temporary index.
fn is_order_irrelevant(hash_join: &HashJoin, select: &Select) -> bool {
    let leaves: Vec<_> = select.from.iter().flat_map(FromItem::get_leaves).collect();
    matches!(leaves[..], [FromItem::Table { .. }, FromItem::Table { .. }])
        || !hash_join.keys.iter().chain(&hash_join.probes).any(|key| is_column(key))
}

/// Returns the sources of `select` whose rows no outer join replaces with nulls.
pub(super) fn list_inner_sources(select: &Select) -> Vec<SourceId> {
    fn list_item(item: &FromItem) -> Vec<SourceId> {
        match item {
            FromItem::Join(join) => match join.kind {
                JoinKind::Inner => [list_item(&join.left), list_item(&join.right)].concat(),
                JoinKind::Left => list_item(&join.left),
                JoinKind::Right | JoinKind::Full => Vec::new(),
            },
            leaf => leaf.get_id().into_iter().collect(),
        }
    }
    select.from.iter().flat_map(list_item).collect()
}

/// Returns the number of parenthesized joins around `source`. SQLite passes a rowid through only one.
fn get_nesting_depth(item: &FromItem, source: SourceId) -> Option<usize> {
    let FromItem::Join(join) = item else { return (item.get_id() == Some(source)).then_some(0) };
    let right_depth = usize::from(matches!(join.right, FromItem::Join(_)));
    get_nesting_depth(&join.left, source)
        .or_else(|| Some(get_nesting_depth(&join.right, source)? + right_depth))
}

/// Only SQLite's collation knows the types of the fields of a record.
fn get_hashable_operands(condition: &Expr) -> Option<(&Expr, &Expr)> {
    let (left, right) = get_equal_operands(condition)?;
    let collation = left.data_type.get_collation();
    (collation == right.data_type.get_collation() && collation != Collation::Composite)
        .then_some((left, right))
}
