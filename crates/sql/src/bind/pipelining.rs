//! Finds the calls that PostgreSQL may alternate with a statement's writes, although SQLite makes
//! them all before the first row. The executor refuses the statement if their effects conflict.

use std::collections::BTreeSet;

use celldb_sql_parser::ast::Language;
use celldb_sql_types::Volatility;

use super::Binder;
use super::rewrite::is_volatile_call;
use crate::catalog::Oid;
use crate::routine::{Callee, has_side_effect, internal, is_random_name, subplan};
use crate::tree::{
    Action, CommonTable, Expr, ExprKind, Field, FromItem, InsertSource, Query, QueryBody, Select,
    Statement, Step,
};

/// Stands for the built-in `current_setting` among the ids of functions.
pub(crate) const CURRENT_SETTING_ID: Oid = 0;

/// With one of these words, a function may have an effect that a repeated call cannot suppress.
const UNREPEATABLE_WORDS: &[&str] =
    &["alter", "create", "drop", "execute", "notify", "pg_sleep", "truncate"];

/// A volatile function below a join or a sort, which SQLite may buffer and PostgreSQL may stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BufferedCheck {
    /// Whether an additional call has no effect, apart from locking the same rows.
    pub is_repeatable: bool,
    /// Its result is in a numeric output of a subquery, but is neither returned nor stored. A condition
    /// on that output cannot be repeated, so only a change of the sign counts.
    pub is_intermediate_column: bool,
}

/// The stored rows of a `WITH` query, by their index in the statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SharedSource {
    Subplan(usize),
    StoredTable(usize),
}

/// Returns the first partition or sort key of each window of `select` that has one.
fn list_window_keys(select: &Select) -> Vec<&Expr> {
    let (mut keys, mut pending) = (Vec::new(), Vec::from_iter(select.get_projection()));
    while let Some(expr) = pending.pop() {
        if let ExprKind::Aggregate(call) = &expr.kind
            && let Some(window) = &call.window
        {
            let sort_key = window.order_by.first().map(|key| &key.expr);
            keys.extend(window.partition_by.first().or(sort_key));
        }
        pending.extend(expr.get_operands());
    }
    keys
}

fn has_semi_join(select: &Select) -> bool {
    list_semi_joins(select).next().is_some()
}

/// Returns the subqueries of the `IN` conditions that each row of `select` must meet.
fn list_semi_joins(select: &Select) -> impl Iterator<Item = &Query> {
    let conjuncts = select.filter.iter().flat_map(Expr::get_conjuncts);
    conjuncts
        .filter(|conjunct| matches!(conjunct.kind, ExprKind::InQuery { .. }))
        .filter_map(Expr::get_query)
}

impl Binder<'_> {
    /// Returns whether PostgreSQL may produce the rows of `from` in the order of `key` without a sort.
    fn may_be_presorted(&self, key: &Expr, from: &[FromItem]) -> bool {
        let Some(column) = key.skip_relabeling().as_column() else {
            return !key.is_row_dependent();
        };
        let mut leaves = from.iter().flat_map(FromItem::get_leaves);
        match (leaves.find(|item| item.get_id() == Some(column.source)), column.field) {
            (Some(FromItem::Table { table_id, .. }), Field::Table { id, .. }) => {
                self.catalog.get_table(*table_id).is_ok_and(|table| {
                    let mut keys = table.indexes.iter().flat_map(|index| &index.keys);
                    keys.any(|key| key.get_column_id() == Some(id))
                })
            }
            (Some(FromItem::Subquery { query, .. }), Field::Output(index)) => {
                query.as_select().is_some_and(|select| {
                    select.outputs.get(index).is_some_and(|output| match select.order_by.first() {
                        Some(key) => key.expr == *output,
                        None => self.may_be_presorted(output, &select.from),
                    })
                })
            }
            _ => false,
        }
    }

    /// Returns whether PostgreSQL must sort all rows for the `ORDER BY` of `select`. A sort for
    /// `group_keys` or for a window may have put them in that order.
    fn needs_final_sort(&self, select: &Select, group_keys: &[Expr]) -> bool {
        select.order_by.first().is_some_and(|key| match &list_window_keys(select)[..] {
            [] => {
                !group_keys.contains(&key.expr) && !self.may_be_presorted(&key.expr, &select.from)
            }
            window_keys => !window_keys.contains(&&key.expr),
        })
    }

    /// Returns whether PostgreSQL must sort or hash all rows for the `DISTINCT` of `select`.
    fn is_distinct_blocking(&self, select: &Select, distinct_keys: &[Expr]) -> bool {
        let keys = if select.is_distinct { &select.outputs } else { distinct_keys };
        !keys.iter().all(|key| self.may_be_presorted(key, &select.from))
    }

    /// Returns whether every plan of PostgreSQL reads all input of `select` before it returns a row.
    fn is_input_blocking(&self, select: &Select, distinct_keys: &[Expr]) -> bool {
        let is_unsorted = |key: &Expr| !self.may_be_presorted(key, &select.from);
        (select.grouping.as_ref()).is_some_and(|grouping| grouping.keys.iter().all(is_unsorted))
            || select.order_by.first().is_some_and(|key| is_unsorted(&key.expr))
            || list_window_keys(select).into_iter().any(is_unsorted)
            || self.is_distinct_blocking(select, distinct_keys)
    }

    /// Records the volatile functions in the input of `select` as [`BufferedCheck`]s, if it has a
    /// join, `DISTINCT`, `ORDER BY`, `GROUP BY` or an ordered window that PostgreSQL may stream.
    pub(super) fn record_buffered_checks(&mut self, select: &Select, distinct_keys: &[Expr]) {
        if !self.findings.calls_user_function {
            return;
        }
        let may_buffer_input = select.is_distinct
            || !distinct_keys.is_empty()
            || !select.order_by.is_empty()
            || select.grouping.is_some()
            || !list_window_keys(select).is_empty()
            || self.is_join(&select.from)
            || has_semi_join(select);
        if may_buffer_input && !self.is_input_blocking(select, distinct_keys) {
            self.record_input_checks(select);
        }
    }

    /// Records the volatile functions in the `FROM` and `WHERE` of `select` as [`BufferedCheck`]s.
    pub(super) fn record_input_checks(&mut self, select: &Select) {
        if !self.findings.calls_user_function || (select.from.is_empty() && !has_semi_join(select))
        {
            return;
        }
        let (from, filter) = (select.from.clone(), select.filter.clone());
        let input = Query::from_select(Select { from, filter, ..Select::default() });
        let mut function_ids = self.list_volatile_function_ids(&input);
        // An uncorrelated, volatile subquery of `IN` has become a subplan.
        let items = list_semi_joins(select).flat_map(Query::get_leaves);
        for index in items.filter_map(FromItem::get_callee).filter_map(subplan::find_index) {
            function_ids
                .extend(self.list_volatile_function_ids(&self.subplans[index].subplan.query));
        }
        for id in function_ids {
            let Ok(function) = self.catalog.get_function(id) else { continue };
            let is_repeatable = !self.catalog.may_reach_word(function, |word| {
                UNREPEATABLE_WORDS.contains(&word)
                    || (has_side_effect(word) && word != "nextval")
                    || is_random_name(word)
            });
            let check = BufferedCheck { is_repeatable, is_intermediate_column: false };
            self.findings.tables.buffered_checks.insert(id, check);
        }
    }

    /// Returns the id of `callee`, if it is `STABLE` and reads a setting, `currval` or `lastval`.
    fn find_session_reader(&self, callee: &Callee) -> Option<Oid> {
        match self.find_user_function(callee) {
            Some(function) => (function.volatility == Volatility::Stable
                && (self.catalog.has_setting_read(function)
                    || self.catalog.has_sequence_read(function)))
            .then_some(function.id),
            None => (callee.get_name() == "current_setting").then_some(CURRENT_SETTING_ID),
        }
    }

    /// Returns the [session readers](Binder::find_session_reader) that PostgreSQL may call for each
    /// row as it is fetched from `select`. `input_ids` are those of the subqueries in its `FROM`.
    pub(super) fn list_late_readers(
        &self,
        select: &Select,
        distinct_keys: &[Expr],
        input_ids: BTreeSet<Oid>,
    ) -> BTreeSet<Oid> {
        let group_keys = select.grouping.as_ref().map_or(&[][..], |grouping| &grouping.keys);
        let is_reader = |callee: &Callee| self.find_session_reader(callee).is_some();
        let mut pending =
            Vec::from_iter(select.outputs.iter().filter(|output| output.has_callee(&is_reader)));
        let mut ids = BTreeSet::new();
        while let Some(expr) = pending.pop() {
            let sort_keys = select.order_by.iter().map(|key| &key.expr);
            let mut keys = group_keys.iter().chain(distinct_keys).chain(sort_keys);
            if keys.any(|key| key == expr) {
                continue;
            }
            ids.extend(expr.get_callee().and_then(|callee| self.find_session_reader(callee)));
            // The other operands are not evaluated for each result row.
            let operand_count = match expr.kind {
                ExprKind::Aggregate(_) => 0,
                ExprKind::Case { .. }
                | ExprKind::Coalesce(_)
                | ExprKind::And(_)
                | ExprKind::Or(_) => 1,
                _ => usize::MAX,
            };
            pending.extend(expr.get_operands().into_iter().take(operand_count));
        }
        if ids.is_empty() && input_ids.is_empty() {
            return ids;
        }
        let has_output = |is_match: fn(&Expr) -> bool| {
            let is_key = |output: &Expr| select.order_by.iter().any(|key| key.expr == *output);
            select.outputs.iter().any(|output| output.contains(&is_match) && !is_key(output))
        };
        if self.is_distinct_blocking(select, distinct_keys)
            || select.grouping.as_ref().is_some_and(|grouping| grouping.keys.is_empty())
            || (select.from.is_empty() && !has_output(Expr::is_set_call))
        {
            ids.clear();
        } else if self.needs_final_sort(select, group_keys) {
            // In these cases PostgreSQL computes the costly outputs after the sort. It may inline an SQL
            // function, unless that calls the volatile `currval` or `lastval`.
            let postpones_outputs = select.limit.is_some()
                || has_output(|node| is_volatile_call(node) || node.is_set_call());
            ids.retain(|&id| {
                postpones_outputs
                    && (self.catalog.get_function(id)).is_ok_and(|function| {
                        function.body.language == Language::PlPgSql
                            || self.catalog.has_sequence_read(function)
                    })
            });
        }
        if matches!(select.from[..], [FromItem::Subquery { .. }])
            && !self.is_input_blocking(select, distinct_keys)
        {
            ids.extend(input_ids);
        }
        ids
    }

    /// Records `reader_ids`, the [late readers](Binder::list_late_readers) of `source`, for an `INSERT`
    /// into `table_id`. The executor cannot tell their calls from those in a subquery, which may run once.
    pub(super) fn record_late_readers(
        &mut self,
        table_id: Oid,
        source: &Query,
        reader_ids: BTreeSet<Oid>,
    ) {
        for id in reader_ids {
            let is_reader = |callee: &Callee| self.find_session_reader(callee) == Some(id);
            let is_reading_subquery =
                |node: &Expr| node.get_query().is_some_and(|query| query.has_callee(&is_reader));
            if !source.get_expressions().iter().any(|expr| expr.contains(&is_reading_subquery)) {
                self.findings.tables.late_readers.insert((table_id, id));
            }
        }
    }

    /// Returns whether a written table has a `BEFORE` row trigger that may write rows.
    pub(super) fn has_writing_trigger(&self) -> bool {
        self.catalog.get_triggers().any(|trigger| {
            trigger.is_before
                && trigger.is_per_row
                && self.findings.tables.written.contains(&trigger.table_id)
                && (self.catalog.get_function(trigger.function_id))
                    .is_ok_and(|function| self.catalog.may_write_rows(function))
        })
    }

    /// Completes the findings of this module, once all of `statement` is bound.
    pub(super) fn record_pipelining(&mut self, statement: &Statement) {
        let tables = &self.findings.tables;
        let has_trigger = (!tables.locked.is_empty() || !tables.buffered_checks.is_empty())
            && self.has_writing_trigger();
        let stored_steps = statement.stored_tables.iter().map(|table| &table.step);
        let steps = stored_steps.chain([&statement.main]);
        let tables = &mut self.findings.tables;
        // SQLite streams a `DISTINCT`, for which PostgreSQL sorts or hashes the locked rows.
        let mut queries =
            steps.clone().filter_map(Step::find_source_query).filter_map(Query::as_select);
        tables.has_late_locks = has_trigger && !queries.any(|select| select.is_distinct);
        if !has_trigger && !self.findings.calls_writing_function {
            tables.buffered_checks.clear();
        }
        for step in steps {
            let Step::Modification(modification) = step else { continue };
            let (sources, subqueries) = list_pipelined_sources(step, statement);
            let sources = sources.into_iter().map(|source| (modification.table_id, source));
            self.findings.tables.pipelined_sources.extend(sources);
            if subqueries.into_iter().any(|query| self.has_late_session_write(query)) {
                self.findings.tables.late_writer_targets.insert(modification.table_id);
            }
        }
    }

    /// Returns whether an output of `query` may change a setting or a sequence as each row is fetched.
    fn has_late_session_write(&self, query: &Query) -> bool {
        let is_write = |node: &Expr| {
            node.get_callee().is_some_and(|callee| match self.find_user_function(callee) {
                Some(function) => self.may_have_side_effects(function),
                None => callee.is_session_write(),
            })
        };
        query.may_return_many_rows()
            && !list_query_inputs(query, &mut Vec::new()).is_empty()
            && (0..query.columns.len())
                .flat_map(|index| query.list_outputs(index))
                .any(|output| output.contains(&is_write))
    }
}

/// Returns the `WITH` queries and the subqueries of `statement` that `step` reads through only joins,
/// filters and `UNION ALL`.
fn list_pipelined_sources<'s>(
    step: &'s Step,
    statement: &'s Statement,
) -> (BTreeSet<SharedSource>, Vec<&'s Query>) {
    let mut subqueries = Vec::new();
    let mut tables = Vec::from_iter(&statement.common_tables);
    let mut pending = list_step_inputs(step, &mut tables);
    let (mut sources, mut visited_ids) = (BTreeSet::new(), BTreeSet::new());
    while let Some(item) = pending.pop() {
        let query = match item {
            FromItem::Subquery { query, .. } => {
                subqueries.push(&**query);
                Some(&**query)
            }
            FromItem::CommonTable { common_table_id: id, .. } if visited_ids.insert(*id) => {
                tables.iter().rfind(|table| table.id == *id).map(|table| &table.query)
            }
            FromItem::Computed { callee, .. }
                if callee.get_name() == internal::STORED_ROWS.name =>
            {
                let index = callee.options[0] as usize;
                if sources.insert(SharedSource::StoredTable(index)) {
                    pending.extend(list_step_inputs(
                        &statement.stored_tables[index].step,
                        &mut tables,
                    ));
                }
                None
            }
            FromItem::Computed { callee, .. } => subplan::find_index(callee)
                .filter(|&index| sources.insert(SharedSource::Subplan(index)))
                .map(|index| &statement.subplans[index].query),
            _ => None,
        };
        pending.extend(query.into_iter().flat_map(|query| list_query_inputs(query, &mut tables)));
    }
    (sources, subqueries)
}

fn list_step_inputs<'s>(step: &'s Step, tables: &mut Vec<&'s CommonTable>) -> Vec<&'s FromItem> {
    match step {
        Step::Query(query) => list_query_inputs(query, tables),
        Step::Modification(modification) => match &modification.action {
            Action::Insert { source: InsertSource::Query { query, .. }, .. } => {
                list_query_inputs(query, tables)
            }
            Action::Insert { .. } => Vec::new(),
            Action::Update { search, .. } | Action::Delete { search } => {
                search.joined.iter().flat_map(FromItem::get_leaves).collect()
            }
        },
    }
}

/// Returns the `FROM` items that `query` reads row by row, and adds its common tables to `tables`.
fn list_query_inputs<'s>(query: &'s Query, tables: &mut Vec<&'s CommonTable>) -> Vec<&'s FromItem> {
    tables.extend(&query.common_tables);
    match &query.body {
        QueryBody::SetOperation { is_all: true, operands, .. } => {
            operands.iter().flat_map(|operand| list_query_inputs(operand, tables)).collect()
        }
        QueryBody::Select(select)
            if !select.is_distinct
                && select.grouping.is_none()
                && select.order_by.is_empty()
                && !select.outputs.iter().any(|output| output.contains(&Expr::is_window_call)) =>
        {
            query.get_leaves().collect()
        }
        _ => Vec::new(),
    }
}
