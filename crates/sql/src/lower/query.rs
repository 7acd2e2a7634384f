//! Lowering of queries.

use celldb_sql_parser::ast::SetOperator;
use celldb_sql_types::SqlResult;

use super::Writer;
use super::flattening::as_view;
use super::index_layout::format_short_value;
use super::source_order::MAX_SORTED_VIEW_COUNT;
use crate::routine::subplan;
use crate::tree::{
    CommonTable, Expr, ExprKind, FromItem, Grouping, Query, QueryBody, Select, SortKey,
};

/// What happens to the rows of a query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Result,
    /// They may be joined, for which SQLite can index only integers that have an affinity.
    Joined,
    /// A set operation compares them, so the outputs need collations.
    Compared,
}

impl Writer<'_> {
    pub(super) fn write_query(&mut self, query: &Query) -> SqlResult<()> {
        self.subquery_depth += 1;
        self.write_query_as(query, Role::Result)?;
        self.subquery_depth -= 1;
        Ok(())
    }

    pub(super) fn write_query_as(&mut self, query: &Query, role: Role) -> SqlResult<()> {
        self.write_common_tables(&query.common_tables)?;
        self.write_body(query, role)
    }

    /// SQLite recognizes recursion without the keyword.
    pub(super) fn write_common_tables<'a>(
        &mut self,
        tables: impl IntoIterator<Item = &'a CommonTable>,
    ) -> SqlResult<()> {
        self.write_list("WITH ", tables, |writer, CommonTable { id, query, is_materialized }| {
            let hint = match is_materialized {
                Some(true) => "MATERIALIZED ",
                Some(false) => "NOT MATERIALIZED ",
                None => "",
            };
            // The subqueries of one select list reuse their ids.
            writer.subplan_tables.remove(id);
            writer.reader_tables.remove(id);
            writer.views.remove(id);
            writer.sorted_views.remove(id);
            writer.transitively_sorted_tables.retain(|other| other != id);
            let flags = writer.find_unindexed_outputs(query);
            writer.unindexed_outputs.insert(*id, flags);
            write!(writer, "w{} AS {hint}", id.0)?;
            writer.open_common_tables.push(*id);
            if query.has_callee(&subplan::may_have_effects) || writer.reads_volatile_table(query) {
                writer.volatile_tables.push(*id);
            }
            if writer.has_sort(query) {
                writer.tables_with_sort.push(*id);
            }
            writer.sorted_tables.extend(
                query.as_select().filter(|select| !select.order_by.is_empty()).map(|_| *id),
            );
            if writer.is_sorted_query(query, &[]) {
                writer.transitively_sorted_tables.push(*id);
                if *is_materialized != Some(true)
                    && writer.sorted_views.len() < MAX_SORTED_VIEW_COUNT
                    && writer.accepts_conditions(query)
                {
                    writer.sorted_views.insert(*id, query.clone());
                }
            }
            writer.write_between("(", |writer| writer.write_query_as(query, Role::Joined), ") ")?;
            writer.open_common_tables.pop();
            if let Some(item @ FromItem::Computed { id: item_id, callee }) =
                query.as_select().and_then(Select::find_only_item)
                && callee.result_types.len() == query.columns.len()
                && query.body == query.create_reader(*item_id, item.clone()).body
            {
                writer.reader_tables.insert(*id, (**callee).clone());
                if *is_materialized == Some(false) {
                    writer.subplan_tables.insert(*id, (**callee).clone());
                }
            }
            let view = as_view(query).filter(|_| *is_materialized != Some(true));
            writer.views.extend(view.map(|view| (*id, view.clone())));
            Ok(())
        })
    }

    pub(super) fn write_body(&mut self, query: &Query, role: Role) -> SqlResult<()> {
        match &query.body {
            QueryBody::Select(select) => self.write_select(select, role),
            QueryBody::Values(rows) => self.write_list("VALUES ", rows, |writer, row| {
                // SQLite would name a column after a plain column reference.
                writer.write_list("(", row, |writer, value| {
                    let is_column = value.skip_relabeling().as_column().is_some();
                    writer.write_wrapped(if is_column { "+" } else { "" }, value, "")
                })?;
                writer.push(")")
            }),
            QueryBody::SetOperation { operator, is_all, operands } => {
                let keyword = match operator {
                    SetOperator::Union if *is_all => " UNION ALL ",
                    SetOperator::Union => " UNION ",
                    SetOperator::Intersect => " INTERSECT ",
                    SetOperator::Except => " EXCEPT ",
                };
                for (index, operand) in operands.iter().enumerate() {
                    self.push(if index == 0 { "" } else { keyword })?;
                    self.write_set_operand(operand, if *is_all { role } else { Role::Compared })?;
                }
                Ok(())
            }
        }
    }

    /// SQLite has no parentheses around operands, so all but a plain `SELECT` become subqueries.
    fn write_set_operand(&mut self, operand: &Query, role: Role) -> SqlResult<()> {
        let is_plain =
            matches!(&operand.body, QueryBody::Select(select) if !select.has_trailing_clause());
        let is_recursive = operand.get_leaves().any(|item| {
            matches!(item, FromItem::CommonTable { common_table_id, .. } if self.open_common_tables.contains(common_table_id))
        });
        // SQLite would compute the outputs again as the keys by which it merges the operands. It
        // does not merge a recursive term.
        let is_stored =
            role == Role::Compared && !is_recursive && operand.has_volatile_expression();
        if is_plain && !is_stored && operand.common_tables.is_empty() {
            return self.write_body(operand, role);
        }
        self.write_list("SELECT ", (1..).zip(&operand.columns), |writer, (number, column)| {
            write!(writer, "column{number}")?;
            writer.write_collation(column.data_type)?;
            write!(writer, " AS column{number}")
        })?;
        self.push(if operand.columns.is_empty() { "SELECT NULL" } else { "" })?;
        let (prefix, suffix) = match is_stored {
            true => (" FROM (WITH operand AS MATERIALIZED (", ") SELECT * FROM operand)"),
            false => (" FROM (", ")"),
        };
        self.set_operand_depth += 1;
        self.write_between(prefix, |writer| writer.write_query(operand), suffix)?;
        self.set_operand_depth -= 1;
        Ok(())
    }

    pub(super) fn register_tables(&mut self, select: &Select) -> SqlResult<()> {
        for item in select.from.iter().flat_map(FromItem::get_leaves) {
            match *item {
                FromItem::Table { id, table_id } => {
                    self.tables.insert(id, self.catalog.get_table(table_id)?)
                }
                // The subqueries of one select list reuse their ids.
                _ => item.get_id().and_then(|id| self.tables.remove(&id)),
            };
        }
        Ok(())
    }

    fn write_select(&mut self, select: &Select, role: Role) -> SqlResult<()> {
        self.register_tables(select)?;
        let rewritten = (self.separate_extremes(select))
            .or_else(|| self.flatten_correlated_views(select))
            .or_else(|| self.store_sources(select))
            .or_else(|| self.move_equalities_into_source(select))
            .or_else(|| self.prevent_temporary_index(select));
        if let Some(rewritten) = rewritten {
            return self.write_select(&rewritten, role);
        }
        let guarded = (role != Role::Result).then(|| self.guard_view_outputs(select)).flatten();
        let select = guarded.as_ref().unwrap_or(select);
        let numbered = self.stream_row_numbers(select, role);
        let select = numbered.as_ref().map_or(select, |(numbered, _)| numbered);
        self.push(if select.is_distinct { "SELECT DISTINCT " } else { "SELECT " })?;
        self.write_outputs(self.repeat_setting_reads(select).as_ref().unwrap_or(select), role)?;
        self.write_from_and_filter(select, role, numbered.as_ref().map(|&(_, id)| id))?;
        if let Some(Grouping { keys, having }) = &select.grouping {
            // SQLite would take an integer constant as the number of an output.
            self.write_list(" GROUP BY ", keys, |writer, key| {
                if key.is_row_dependent() { writer.write_key(key) } else { writer.push("NULL") }
            })?;
            self.write_list(" HAVING ", having, Self::write_condition)?;
        }
        self.write_order_by(select)?;
        self.write_limits(select)
    }

    fn write_outputs(&mut self, select: &Select, role: Role) -> SqlResult<()> {
        // Without GROUP BY, SQLite aggregates only if an output has an aggregate.
        let lacks_aggregate =
            select.grouping.as_ref().is_some_and(|grouping| grouping.keys.is_empty())
                && !select.outputs.iter().any(|output| output.contains(&Expr::is_aggregate));
        if select.outputs.is_empty() {
            return self.push(if lacks_aggregate { "count(*)" } else { "NULL" });
        }
        self.write_list("", (1..).zip(&select.outputs), |writer, (number, output)| {
            if number == 1 && lacks_aggregate {
                writer.write_wrapped("(CASE WHEN count(*) >= 0 THEN ", output, " END)")?;
            } else if role == Role::Joined {
                writer.write_joined_value(output)?;
            } else if let Some(column) = writer.find_carried_column(output, select) {
                // SQLite takes the first operand from the index, and reads the table only for the second.
                write!(writer, "coalesce({}, {column})", format_short_value(&column))?;
            } else {
                writer.write_expr(output)?;
            }
            if role == Role::Compared || select.is_distinct {
                writer.write_collation(output.data_type)?;
            }
            write!(writer, " AS column{number}")
        })
    }

    /// Writes an output of a query in [`Role::Joined`].
    pub(super) fn write_joined_value(&mut self, output: &Expr) -> SqlResult<()> {
        if output.data_type.is_integer() && output.skip_relabeling().as_column().is_none() {
            return self.write_wrapped("CAST(", output, " AS INT)");
        }
        self.write_expr(output)
    }

    fn write_order_by(&mut self, select: &Select) -> SqlResult<()> {
        let keys = select.order_by.iter().filter(|key| key.expr.is_row_dependent());
        self.write_list(" ORDER BY ", keys, |writer, key| {
            // The number of an output makes SQLite compute the value once.
            match select.outputs.iter().position(|output| *output == key.expr) {
                Some(index) => write!(writer, "{}", index + 1)?,
                None => writer.write_expr(&key.expr)?,
            }
            writer.write_collation(key.expr.data_type)?;
            let mut conjuncts = select.filter.iter().flat_map(Expr::get_conjuncts);
            let is_nullable = key.expr.is_nullable()
                && !conjuncts.any(|conjunct| rejects_null(conjunct, &key.expr));
            writer.write_direction(key, is_nullable)
        })
    }

    /// A `NULLS` clause that is not SQLite's default can prevent the use of an index, so it is
    /// written only if the key `is_nullable`.
    pub(super) fn write_direction(&mut self, key: &SortKey, is_nullable: bool) -> SqlResult<()> {
        self.push(
            match (key.is_descending, is_nullable && key.is_nulls_first == key.is_descending) {
                (false, false) => "",
                (false, true) => " NULLS LAST",
                (true, false) => " DESC",
                (true, true) => " DESC NULLS FIRST",
            },
        )
    }

    /// SQLite never flattens a subquery that has an `OFFSET`.
    fn write_limits(&mut self, select: &Select) -> SqlResult<()> {
        let is_barrier = is_barrier(select);
        match &select.limit {
            Some(limit) => self.write_wrapped(" LIMIT ", limit, "")?,
            None if select.offset.is_some() || is_barrier => self.push(" LIMIT -1")?,
            None => {}
        }
        match &select.offset {
            Some(offset) => self.write_wrapped(" OFFSET ", offset, ""),
            None => self.push(if is_barrier { " OFFSET 0" } else { "" }),
        }
    }
}

/// Flattening would compute an output again as a sort key, or apply an outer sort before `LIMIT`.
pub(super) fn is_barrier(select: &Select) -> bool {
    select.is_barrier
        || select.order_by.iter().any(|key| key.expr.is_volatile())
        || (select.limit.is_some() && select.order_by.is_empty())
}

/// Returns whether `condition` is not true when `expr` is null.
pub(super) fn rejects_null(condition: &Expr, expr: &Expr) -> bool {
    let is_expr = |operand: &Expr| operand.skip_relabeling() == expr.skip_relabeling();
    match &condition.kind {
        ExprKind::Compare { left, right, .. } => is_expr(left) || is_expr(right),
        ExprKind::CompareRows { left, .. } => is_expr(&left[0]),
        ExprKind::InList { operand, .. } => is_expr(operand),
        ExprKind::InQuery { operands, .. } => operands.iter().any(is_expr),
        ExprKind::Not(negated) => {
            matches!(&negated.kind, ExprKind::IsNull(operand) if is_expr(operand))
        }
        _ => false,
    }
}
