//! `RIGHT JOIN` and `FULL JOIN` without an index.
//!
//! SQLite builds no temporary index on the right side of such a join, and would scan it once for
//! each row on the left. It does build one for a `LEFT JOIN`, so that finds the matches in a second
//! reference to the table, and the original join only follows their rowids:
//!
//! `a LEFT JOIN t AS m1 ON a.x = m1.x FULL JOIN t AS s1 ON s1.rowid = m1.rowid`

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::SqlResult;

use super::Writer;
use crate::catalog::Table;
use crate::tree::{Comparison, Expr, ExprKind, Field, FromItem, Join, SourceId};

/// Returns the equivalent of `join` with its table on the right, if it has one only on the left.
pub(super) fn swap_operands(join: &Join) -> Option<Join> {
    let kind = match (join.kind, &join.left, &join.right) {
        (_, _, FromItem::Table { .. }) => return None,
        (JoinKind::Right, FromItem::Table { .. }, _) => JoinKind::Left,
        (JoinKind::Full, FromItem::Table { .. }, _) => JoinKind::Full,
        _ => return None,
    };
    let (left, right) = (join.right.clone(), join.left.clone());
    Some(Join { kind, left, right, condition: join.condition.clone() })
}

impl Writer<'_> {
    /// Writes the `LEFT JOIN` that finds the matches of `join`, if it needs one. Returns the source
    /// of the right table in that case.
    pub(super) fn write_matching_join(&mut self, join: &Join) -> SqlResult<Option<SourceId>> {
        let (JoinKind::Right | JoinKind::Full, &FromItem::Table { id, table_id }, Some(condition)) =
            (join.kind, &join.right, &join.condition)
        else {
            return Ok(None);
        };
        if has_index_for(self.catalog.get_table(table_id)?, id, condition) {
            return Ok(None);
        }
        write!(self, " LEFT JOIN t{table_id} AS m{} ON ", id.0)?;
        self.matching_sources.push(id);
        self.write_condition(condition)?;
        self.matching_sources.pop();
        Ok(Some(id))
    }
}

/// Returns whether `condition` has an equality on the first column of an index of `table`.
fn has_index_for(table: &Table, source: SourceId, condition: &Expr) -> bool {
    let is_indexed = |operand: &Expr| {
        operand.skip_relabeling().as_column().is_some_and(|column| {
            let Field::Table { id, .. } = column.field else { return false };
            let indexes = table.indexes.iter().filter(|index| index.predicate.is_none());
            let mut first_keys = indexes.filter_map(|index| index.keys.first());
            column.source == source && first_keys.any(|key| key.get_column_id() == Some(id))
        })
    };
    condition.get_conjuncts().into_iter().any(|conjunct| {
        matches!(&conjunct.kind, ExprKind::Compare { operator: Comparison::Equal, left, right }
            if is_indexed(left) || is_indexed(right))
    })
}
