//! Reads the first item of a `FROM` row by row, if the order of function calls can show.
//!
//! Such an item is otherwise materialized, whereas PostgreSQL processes each row before the next.

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::SqlResult;

use super::Writer;
use super::query::Role;
use crate::routine::{Callee, internal, subplan};
use crate::tree::{Expr, FromItem, Query, Select, SourceId};

pub(super) struct OuterLoop<'q> {
    pub id: SourceId,
    source: Source<'q>,
}

enum Source<'q> {
    Rows(Callee),
    Subquery(&'q Query),
}

impl Writer<'_> {
    pub(super) fn plan_outer_loop<'q>(
        &self,
        select: &'q Select,
        role: Role,
    ) -> Option<OuterLoop<'q>> {
        let (mut item, later_items) = select.from.split_first()?;
        let (mut inner_items, mut nullable_items) = (Vec::from_iter(later_items), Vec::new());
        while let FromItem::Join(join) = item {
            match join.kind {
                JoinKind::Inner => inner_items.push(&join.right),
                JoinKind::Left => nullable_items.push(&join.right),
                JoinKind::Right | JoinKind::Full => return None,
            }
            item = &join.left;
        }
        let id = item.get_id()?;
        let is_lateral = |item: &&FromItem| {
            matches!(item, FromItem::Function { call, .. }
                if call.is_inner_loop || call.arguments.references(|column| column.source == id))
        };
        // SQLite would repeat a coroutine that it makes an inner loop.
        let is_outermost = inner_items.iter().all(is_lateral);
        // Another condition may turn a left join into an inner one. No outer query adds one, because
        // a query that contains a volatile subquery is never flattened.
        let may_be_reordered = !nullable_items.iter().all(is_lateral)
            && (select.filter.is_some() || select.grouping.is_some() || !inner_items.is_empty());
        // A sort reads all rows, whatever reads its own.
        let is_sorted = select.order_by.iter().any(|key| key.expr.is_row_dependent());
        // A correlated query repeats a coroutine, so it gets one only for a later call.
        let has_lateral_call = inner_items.iter().chain(&nullable_items).any(|item| {
            item.get_callee().is_some_and(|callee| {
                callee.is_volatile_user_function() || subplan::find_index(callee).is_some()
            })
        });
        if self.subquery_depth > 0
            && !(has_lateral_call && matches!(item, FromItem::Subquery { .. }))
        {
            return None;
        }
        let callee = match item {
            FromItem::Subquery { query, .. }
                if is_outermost
                    && !may_be_reordered
                    && query.has_volatile_expression()
                    && query.has_callee(&Callee::is_volatile_user_function) =>
            {
                return Some(OuterLoop { id, source: Source::Subquery(query) });
            }
            FromItem::CommonTable { common_table_id, .. } => {
                self.reader_tables.get(common_table_id)?
            }
            FromItem::Computed { callee, .. } => callee,
            _ => return None,
        };
        let has_option = |option| {
            callee.get_name() == subplan::ROWS.name && callee.options.get(1) == Some(&option)
        };
        // The position of the reader decides which locks precede a trigger.
        if has_option(subplan::HAS_ROW_LOCK) {
            return Some(OuterLoop { id, source: Source::Rows(callee.clone()) });
        }
        if role != Role::Result && !is_sorted {
            return None;
        }
        let has_user_call = has_option(subplan::HAS_USER_CALL);
        // SQLite buffers the input of a window function.
        let is_streamed = is_outermost
            && (has_user_call
                || has_option(subplan::HAS_SESSION_WRITE)
                || callee.get_name() == internal::STORED_ROWS.name)
            && !select.outputs.iter().any(|output| output.contains(&Expr::is_window_call));
        let callee = match is_streamed {
            true => callee.clone().with_options(vec![callee.options[0], subplan::IS_STREAMED]),
            false => has_user_call.then(|| callee.clone())?,
        };
        Some(OuterLoop { id, source: Source::Rows(callee) })
    }

    pub(super) fn write_outer_loop(
        &mut self,
        OuterLoop { id, source }: &OuterLoop,
    ) -> SqlResult<()> {
        match source {
            Source::Subquery(query) => self.write_coroutine(*id, query, false),
            Source::Rows(callee) => {
                self.write_between("(", |writer| writer.write_call_query(callee, None), "")?;
                write!(self, " LIMIT -1 OFFSET 0) AS s{}", id.0)
            }
        }
    }
}
