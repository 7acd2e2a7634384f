//! Merges views into a correlated subquery, so that a [hash join](super::hash_join) can search
//! their tables. SQLite merges them too, but then scans a table for each outer row.

use celldb_sql_parser::ast::JoinKind;

use super::Writer;
use super::hash_join::list_inner_sources;
use super::index_use::{get_equal_operands, list_sources};
use crate::tree::{ColumnRef, Expr, Field, FromItem, Query, QueryBody, Select, SourceId};

const MAX_VIEW_COUNT: usize = 8;
/// Each reference to an output gets a copy of it, so nested views could grow exponentially.
const MAX_COPIED_NODE_COUNT: usize = 4096;

impl Writer<'_> {
    /// Returns the equivalent of `select` without its views, if that has a hash join.
    pub(super) fn flatten_correlated_views(&mut self, select: &Select) -> Option<Select> {
        let mut flattened = None;
        for _ in 0..MAX_VIEW_COUNT {
            let current = flattened.as_ref().unwrap_or(select);
            let (id, view) = self.find_correlated_view(current)?;
            let next = merge_view(current.clone(), id, view)?;
            self.register_tables(&next).ok()?;
            if self.find_correlated_view(&next).is_none() {
                return self.plan_correlated_probe(&next).is_some().then_some(next);
            }
            flattened = Some(next);
        }
        None
    }

    /// Finds a view of `select` that an equality relates to an enclosing query.
    fn find_correlated_view<'q>(&'q self, select: &'q Select) -> Option<(SourceId, &'q Select)> {
        if matches!(select.from[..], [] | [FromItem::Table { .. }]) {
            return None;
        }
        let sources = list_sources(&select.from);
        let mut correlations = select.filter.as_ref()?.get_conjuncts();
        correlations.retain(|condition| {
            get_equal_operands(condition).is_some()
                && !condition.has_subquery()
                && self.uses_source(condition, &|column| !sources.contains(&column.source))
        });
        let is_correlated = |id: &SourceId| {
            correlations.iter().any(|condition| condition.references(|column| column.source == *id))
        };
        let mut candidates = list_inner_sources(select).into_iter().filter(is_correlated);
        candidates.find_map(|id| Some((id, self.find_view(select, id)?)))
    }

    /// Returns the query of the source `id` of `select`, if it only joins, filters and projects.
    pub(super) fn find_view<'q>(&'q self, select: &'q Select, id: SourceId) -> Option<&'q Select> {
        let mut leaves = select.from.iter().flat_map(FromItem::get_leaves);
        match leaves.find(|item| item.get_id() == Some(id))? {
            FromItem::Subquery { query, .. } => as_view(query),
            FromItem::CommonTable { common_table_id, .. } => self.views.get(common_table_id),
            _ => None,
        }
    }
}

pub(super) fn as_view(query: &Query) -> Option<&Select> {
    let QueryBody::Select(select) = &query.body else { return None };
    let mut leaves = select.from.iter().flat_map(FromItem::get_leaves);
    let is_view = query.common_tables.is_empty()
        && select.grouping.is_none()
        && !select.is_distinct
        && !select.has_trailing_clause()
        && !leaves.any(|item| matches!(item, FromItem::Function { .. }))
        && !select.outputs.iter().any(|output| output.contains(&Expr::is_window_call))
        && !query.has_volatile_expression();
    is_view.then_some(select)
}

/// Replaces the source `id` of `select`, which no outer join extends with nulls, by those of `view`.
fn merge_view(mut select: Select, id: SourceId, view: &Select) -> Option<Select> {
    let view_sources = list_sources(&view.from);
    let is_from_view = |column: ColumnRef| view_sources.contains(&column.source);
    // Another reference to the same common table may have been merged already.
    let mut is_valid = !list_sources(&select.from).iter().any(|id| view_sources.contains(id));
    // The columns inside the view must not be visited.
    *select.find_item_mut(|item| item.get_id() == Some(id))? =
        FromItem::CommonTable { id, common_table_id: id };
    // SQLite may not pass a rowid out of a parenthesized join.
    let reads_rowid = |expr: &Expr| expr.references(|column| column.field == Field::Rowid);
    is_valid &= !view.outputs.iter().chain(&view.filter).any(reads_rowid);
    let (is_grouped, mut node_count) = (select.grouping.is_some(), 0);
    select.replace_columns(&mut |expr| match expr.as_column() {
        Some(ColumnRef { source, field: Field::Output(index), .. }) if source == id && is_valid => {
            let output = &view.outputs[index];
            output.visit(&mut |_| node_count += 1);
            // SQLite would assign an aggregate without a column of its query to an enclosing one.
            is_valid = node_count <= MAX_COPIED_NODE_COUNT
                && output.data_type == expr.data_type
                && !output.references(|column| !is_from_view(column))
                && (!is_grouped || output.references(is_from_view));
            *expr = output.clone();
        }
        column => is_valid &= !column.is_some_and(is_from_view),
    });
    let join = |left, right| FromItem::from_join(JoinKind::Inner, left, right, None);
    *select.find_item_mut(|item| item.get_id() == Some(id))? =
        view.from.iter().cloned().reduce(join)?;
    select.filter =
        Expr::from_conjuncts(view.filter.iter().cloned().chain(select.filter).collect());
    is_valid.then_some(select)
}
