//! Lowering of `FROM` and `WHERE`.

use std::collections::BTreeSet;

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{SqlResult, Type};

use super::Writer;
use super::outer_loop::OuterLoop;
use super::query::{Role, is_barrier};
use super::stored_join::depends_only_on;
use crate::routine::Callee;
use crate::tree::{ColumnRef, Expr, Field, FromItem, Join, Query, QueryBody, Select, SourceId};

impl Writer<'_> {
    /// `counter_id` is the source that [`Writer::stream_row_numbers`] has added.
    pub(super) fn write_from_and_filter(
        &mut self,
        select: &Select,
        role: Role,
        counter_id: Option<SourceId>,
    ) -> SqlResult<()> {
        let outer_loop = self.plan_outer_loop(select, role);
        let correlation = self.plan_correlated_probe(select);
        for (index, item) in select.from.iter().enumerate() {
            self.push(match item {
                _ if index == 0 => " FROM ",
                FromItem::Function { call, .. } if call.is_inner_loop => " CROSS JOIN ",
                _ => " JOIN ",
            })?;
            if let (0, Some(correlation)) = (index, &correlation) {
                self.write_between("", |writer| writer.write_probe(correlation), " CROSS JOIN ")?;
            }
            // In SQLite a comma binds as tightly as a join, which matters only to these kinds.
            self.write_from_item(
                item,
                index > 0 && has_right_join(item),
                select,
                outer_loop.as_ref(),
            )?;
        }
        if let Some(id) = counter_id {
            write!(self, " CROSS JOIN scan_number('', '') AS s{}", id.0)?;
        }
        self.write_filter(select)?;
        correlation.map_or(Ok(()), |correlation| self.write_rowid_test(" AND ", &correlation))
    }

    fn write_from_item(
        &mut self,
        item: &FromItem,
        encloses_join: bool,
        select: &Select,
        outer_loop: Option<&OuterLoop>,
    ) -> SqlResult<()> {
        match item {
            _ if let Some(outer_loop) =
                outer_loop.filter(|outer| item.get_id() == Some(outer.id)) =>
            {
                self.write_outer_loop(outer_loop)
            }
            FromItem::Table { id, table_id } => write!(self, "t{table_id} AS s{}", id.0),
            FromItem::CommonTable { id, common_table_id }
                if let Some(callee) = self.subplan_tables.get(common_table_id).cloned() =>
            {
                self.write_materialized_call(*id, &callee, None)
            }
            FromItem::CommonTable { id, common_table_id } => {
                let keeps_order = self.subquery_depth > 0
                    && self.sorted_tables.contains(common_table_id)
                    && select.find_only_item().is_some()
                    && select.filter.as_ref().is_some_and(|filter| depends_only_on(filter, &[*id]));
                write!(
                    self,
                    "w{} AS s{}{}",
                    common_table_id.0,
                    id.0,
                    if keeps_order { " NOT INDEXED" } else { "" }
                )
            }
            FromItem::Subquery { id, query } => {
                // Flattening would evaluate a volatile output once for each reference to it.
                if query.has_volatile_expression() {
                    let is_repeated =
                        self.subquery_depth > 0 && reads_random_output(&select.outputs, *id, query);
                    if select.find_only_item().is_some()
                        && (is_repeated || !matches!(query.body, QueryBody::Values(_)))
                    {
                        return self.write_coroutine(*id, query, is_repeated);
                    }
                    return self.write_materialized(*id, |writer| {
                        writer.write_query_as(query, Role::Joined)
                    });
                }
                if self.subquery_depth > 0 && shows_order(select, *id, query) {
                    // A temporary index would return the rows in its own order.
                    write!(self, "(WITH w{} AS NOT MATERIALIZED (", id.0)?;
                    self.write_query_as(query, Role::Joined)?;
                    return write!(self, ") SELECT * FROM w{0} NOT INDEXED) AS s{0}", id.0);
                }
                self.write_between("(", |writer| writer.write_query_as(query, Role::Joined), ")")?;
                write!(self, " AS s{}", id.0)
            }
            FromItem::Function { id, call } => {
                self.write_table_call(&call.callee, Some(&call.arguments))?;
                write!(self, " AS s{}", id.0)
            }
            FromItem::Computed { id, callee } => self.write_materialized_call(*id, callee, None),
            FromItem::Join(join) if encloses_join => {
                self.write_between("(", |writer| writer.write_join(join, select, None), ")")
            }
            FromItem::Join(join) => self.write_join(join, select, outer_loop),
        }
    }

    fn write_table_call(&mut self, callee: &Callee, arguments: Option<&Expr>) -> SqlResult<()> {
        write!(self, "call_rows('{callee}', ")?;
        match arguments {
            Some(arguments) => self.write_wrapped("", arguments, ")"),
            None => self.push("'')"),
        }
    }

    /// SQLite can build a temporary index on stored rows, but not on a virtual table.
    fn write_materialized_call(
        &mut self,
        id: SourceId,
        callee: &Callee,
        arguments: Option<&Expr>,
    ) -> SqlResult<()> {
        self.write_materialized(id, |writer| writer.write_call_query(callee, arguments))
    }

    pub(super) fn write_call_query(
        &mut self,
        callee: &Callee,
        arguments: Option<&Expr>,
    ) -> SqlResult<()> {
        let row_number_type = Type::Int8;
        let columns = (1..).zip(callee.result_types.iter().chain([&row_number_type]));
        self.write_list("SELECT ", columns, |writer, (number, data_type)| {
            if data_type.is_integer() {
                write!(writer, "CAST(column{number} AS INT) AS ")?;
            }
            write!(writer, "column{number}")
        })?;
        self.write_between(" FROM ", |writer| writer.write_table_call(callee, arguments), "")
    }

    /// Writes `query` so that SQLite computes each row once, when it is needed. It omits no unused
    /// output of a common table, and flattens no query that has an `OFFSET`. If it `is_repeated`, no
    /// temporary index keeps its rows for the next scan.
    pub(super) fn write_coroutine(
        &mut self,
        id: SourceId,
        query: &Query,
        is_repeated: bool,
    ) -> SqlResult<()> {
        write!(self, "(WITH w{} AS NOT MATERIALIZED (", id.0)?;
        // `VALUES` takes no `LIMIT`.
        let (prefix, suffix) = match query.body {
            QueryBody::Values(_) => ("SELECT * FROM (", ")"),
            _ => ("", ""),
        };
        self.write_between(prefix, |writer| writer.write_query_as(query, Role::Joined), suffix)?;
        match query.as_select() {
            Some(select) if select.offset.is_some() || is_barrier(select) => {}
            Some(Select { limit: Some(_), .. }) => self.push(" OFFSET 0")?,
            _ => self.push(" LIMIT -1 OFFSET 0")?,
        }
        let hint = if is_repeated { " NOT INDEXED" } else { "" };
        write!(self, ") SELECT * FROM w{0}{hint}) AS s{0}", id.0)
    }

    fn write_materialized(
        &mut self,
        id: SourceId,
        write_query: impl FnOnce(&mut Self) -> SqlResult<()>,
    ) -> SqlResult<()> {
        write!(self, "(WITH w{} AS MATERIALIZED (", id.0)?;
        write_query(self)?;
        write!(self, ") SELECT * FROM w{0}) AS s{0}", id.0)
    }

    fn write_join(
        &mut self,
        join: &Join,
        select: &Select,
        outer_loop: Option<&OuterLoop>,
    ) -> SqlResult<()> {
        if let Some(swapped) = swap_operands(join) {
            return self.write_join(&swapped, select, None);
        }
        self.write_from_item(&join.left, false, select, outer_loop)?;
        if let Some(hash_join) = self.plan_hash_join(join, select) {
            return self.write_hash_join(join, &hash_join);
        }
        self.push(get_keyword(join.kind))?;
        match &join.right {
            // The join cannot be reordered, so the function would run once for each row on the left.
            FromItem::Function { id, call }
                if join.kind == JoinKind::Left && !call.arguments.is_row_dependent() =>
            {
                self.write_materialized_call(*id, &call.callee, Some(&call.arguments))?;
            }
            right => self.write_from_item(right, true, select, None)?,
        }
        self.write_list(" ON ", &join.condition, Self::write_condition)
    }
}

/// Returns whether `select` filters the sorted rows of `source`, the item `id`, and passes them on in
/// their order. A correlated filter keeps its index unless `source` is limited.
fn shows_order(select: &Select, id: SourceId, source: &Query) -> bool {
    let Some(sorted) = source.as_select().filter(|inner| !inner.order_by.is_empty()) else {
        return false;
    };
    select.find_only_item().is_some()
        && select.order_by.is_empty()
        && select
            .filter
            .as_ref()
            .is_some_and(|filter| sorted.limit.is_some() || depends_only_on(filter, &[id]))
}

/// Returns whether one of `outputs` reads a random output of `source`, the item `id`.
fn reads_random_output<'e>(
    outputs: impl IntoIterator<Item = &'e Expr>,
    id: SourceId,
    source: &Query,
) -> bool {
    let mut indexes = BTreeSet::new();
    for output in outputs {
        output.visit(&mut |node| {
            if let Some(ColumnRef { source, field: Field::Output(index), .. }) = node.as_column()
                && source == id
            {
                indexes.insert(index);
            }
        });
    }
    has_random_output(source, &indexes)
}

/// Returns whether an output of `query` at one of `indexes` has a random value, also from a subquery in `FROM`.
fn has_random_output(query: &Query, indexes: &BTreeSet<usize>) -> bool {
    if let QueryBody::SetOperation { operands, .. } = &query.body {
        return operands.iter().any(|operand| has_random_output(operand, indexes));
    }
    let outputs = Vec::from_iter(indexes.iter().flat_map(|&index| query.list_outputs(index)));
    outputs.iter().any(|output| output.has_callee(&Callee::is_random))
        || query.get_leaves().any(|item| {
            matches!(item, FromItem::Subquery { id, query } if reads_random_output(outputs.iter().copied(), *id, query))
        })
}

pub(super) fn has_right_join(item: &FromItem) -> bool {
    let FromItem::Join(join) = item else { return false };
    matches!(join.kind, JoinKind::Right | JoinKind::Full) || has_right_join(&join.left)
}

pub(super) fn get_keyword(kind: JoinKind) -> &'static str {
    match kind {
        JoinKind::Inner => " JOIN ",
        JoinKind::Left => " LEFT JOIN ",
        JoinKind::Right => " RIGHT JOIN ",
        JoinKind::Full => " FULL JOIN ",
    }
}

/// Returns the equivalent of `join` with its table on the right, if it has one only on the left.
/// Only a table on the right can be hashed, and SQLite would scan anything else there repeatedly.
fn swap_operands(join: &Join) -> Option<Join> {
    let kind = match (join.kind, &join.left, &join.right) {
        (_, _, FromItem::Table { .. }) => return None,
        (JoinKind::Right, FromItem::Table { .. }, _) => JoinKind::Left,
        (JoinKind::Full, FromItem::Table { .. }, _) => JoinKind::Full,
        _ => return None,
    };
    let (left, right) = (join.right.clone(), join.left.clone());
    Some(Join { kind, left, right, condition: join.condition.clone() })
}
