//! Finds the grouped queries of a statement that it reads in full, and takes them out of it.

use super::split::{Split, split_select};
use crate::tree::{CommonTable, Expr, FromItem, Query, QueryBody, Select, SourceId};

/// A grouped query that has been replaced by a scan of the stored table with its index.
pub(super) struct Extracted {
    pub split: Split,
    /// The common tables that `split.input` can read.
    pub common_tables: Vec<CommonTable>,
}

#[derive(Default)]
struct Extractor {
    extracted: Vec<Extracted>,
    /// The common tables of the enclosing queries, before any replacement.
    scope: Vec<CommonTable>,
    /// The common tables that some query reads without a filter.
    scanned_tables: Vec<SourceId>,
}

/// Replaces the grouped queries in `query`, and returns them.
pub(super) fn extract_groupings(query: &mut Query) -> Vec<Extracted> {
    let mut extractor = Extractor::default();
    extractor.search_query(query);
    extractor.extracted
}

impl Extractor {
    fn search_query(&mut self, query: &mut Query) {
        let outer_table_count = self.scope.len();
        self.scope.extend_from_slice(&query.common_tables);
        match &mut query.body {
            QueryBody::Select(select) => self.search_select(select),
            QueryBody::SetOperation { operands, .. } => {
                operands.iter_mut().for_each(|operand| self.search_query(operand));
            }
            QueryBody::Values(_) => {}
        }
        for table in query.common_tables.iter_mut().rev() {
            if self.scanned_tables.contains(&table.id) {
                self.search_query(&mut table.query);
            }
        }
        self.scope.truncate(outer_table_count);
    }

    /// SQLite can move a filter into a subquery, which then reads only some of its groups.
    fn search_select(&mut self, select: &mut Select) {
        if let Some((split, output)) = split_select(select, self.extracted.len()) {
            *select = output;
            self.extracted.push(Extracted { split, common_tables: self.scope.clone() });
        } else if select.filter.is_none() && !select.from.iter().any(has_constant_condition) {
            select.from.iter_mut().for_each(|item| self.search_from_item(item));
        }
    }

    fn search_from_item(&mut self, item: &mut FromItem) {
        match item {
            FromItem::Subquery { query, .. } => self.search_query(query),
            FromItem::CommonTable { common_table_id, .. } => {
                self.scanned_tables.push(*common_table_id)
            }
            FromItem::Join(join) => {
                self.search_from_item(&mut join.left);
                self.search_from_item(&mut join.right);
            }
            FromItem::Table { .. } | FromItem::Function { .. } | FromItem::Computed { .. } => {}
        }
    }
}

/// Returns whether a join condition in `item` has an operand that is the same for all rows.
fn has_constant_condition(item: &FromItem) -> bool {
    let FromItem::Join(join) = item else { return false };
    let is_constant = |node: &Expr| !node.is_row_dependent();
    join.condition.iter().any(|condition| condition.contains(&is_constant))
        || has_constant_condition(&join.left)
        || has_constant_condition(&join.right)
}
