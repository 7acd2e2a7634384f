//! Joins and correlations with subqueries, for which SQLite would compare every pair of rows.
//!
//! It builds a temporary index only on columns, and never for a `RIGHT JOIN` or `FULL JOIN`. Here
//! an operand becomes a materialized common table with a column for each key, and the join becomes
//! one or two `LEFT JOIN`s.

use celldb_sql_parser::ast::{JoinKind, SetOperator};
use celldb_sql_types::Type;

use super::hash_join::list_inner_sources;
use super::index_use::{get_equal_operands, has_expression_index, is_column, list_sources};
use super::query::rejects_null;
use super::{Writer, subquery};
use crate::tree::{
    Aggregate, AggregateFunction, CommonTable, Comparison, Expr, ExprKind, Field, FromItem, Join,
    Query, QueryBody, Select, SourceId, Window,
};

/// SQLite copies a common table for each reference, so each of these doubles a chain of joins.
const MAX_FULL_JOIN_COUNT: usize = 8;

/// An operand of a join that is being moved into a common table.
struct StoredOperand {
    /// The source that replaces `sources`.
    id: SourceId,
    table_id: SourceId,
    sources: Vec<SourceId>,
    select: Select,
}

impl Writer<'_> {
    /// Returns the equivalent of `select` after one step of rewriting, if it needs a stored copy.
    pub(super) fn store_sources(&mut self, select: &Select) -> Option<Select> {
        let full_join_count = self.full_join_count;
        let stored =
            self.store_correlated_source(select).or_else(|| self.store_join_operands(select))?;
        let Some(hoisted) = self.hoist_view_outputs(select) else { return Some(stored) };
        // The next step stores the operands of `hoisted` instead.
        self.full_join_count = full_join_count;
        Some(hoisted)
    }

    /// Returns the equivalent of `select` with one join rewritten, if one needs that.
    fn store_join_operands(&mut self, select: &Select) -> Option<Select> {
        let join = select.from.iter().find_map(|item| self.find_slow_join(item, select))?;
        let mut rewritten = select.clone();
        let (left, right) = match join.kind {
            JoinKind::Inner | JoinKind::Left => return self.store_right_operand(rewritten, join),
            JoinKind::Full if is_required(&join.left, select) => (&join.left, &join.right),
            JoinKind::Full if !is_required(&join.right, select) => {
                return self.split_full_join(rewritten, join);
            }
            JoinKind::Full | JoinKind::Right => (&join.right, &join.left),
        };
        let (left, right, condition) = (left.clone(), right.clone(), join.condition.clone());
        let left_join = Join { kind: JoinKind::Left, left, right, condition };
        *rewritten.find_item_mut(|item| is_join(item, join))? =
            FromItem::Join(Box::new(left_join.clone()));
        // SQLite would store a join on the right as well, but may not pass its rowids on.
        match left_join.right {
            FromItem::Join(_) => self.store_right_operand(rewritten, &left_join),
            _ => Some(rewritten),
        }
    }

    fn find_slow_join<'q>(&self, item: &'q FromItem, select: &Select) -> Option<&'q Join> {
        let FromItem::Join(join) = item else { return None };
        if self.is_slow(join, select) {
            return Some(join);
        }
        [&join.left, &join.right].into_iter().find_map(|item| self.find_slow_join(item, select))
    }

    fn is_slow(&self, join: &Join, select: &Select) -> bool {
        let is_table = |item: &FromItem| matches!(item, FromItem::Table { .. });
        if is_table(&join.right) || list_keys(join, &join.condition).is_empty() {
            return false;
        }
        let keys = || {
            [&join.condition, &select.filter]
                .into_iter()
                .flat_map(|condition| list_keys(join, condition))
        };
        let is_unindexed = |item, side: usize| {
            keys().all(|pair| self.is_computed(pair[side], select)) && !self.must_stay(item)
        };
        let is_slow = match join.kind {
            JoinKind::Full if self.full_join_count >= MAX_FULL_JOIN_COUNT => false,
            JoinKind::Right | JoinKind::Full => !is_table(&join.left) && is_movable(&join.left),
            JoinKind::Left => is_unindexed(&join.right, 1),
            // SQLite can also reverse it.
            JoinKind::Inner => is_unindexed(&join.right, 1) && is_unindexed(&join.left, 0),
        };
        is_slow && is_movable(&join.right) && !join.condition.iter().any(Expr::is_volatile)
    }

    /// Returns whether `key` is no column once SQLite has merged the views of `select` into it.
    fn is_computed(&self, key: &Expr, select: &Select) -> bool {
        let Some(column) = key.skip_relabeling().as_column() else { return true };
        match (column.field, self.find_view(select, column.source)) {
            (Field::Output(index), Some(view)) => self.is_computed(&view.outputs[index], view),
            _ => false,
        }
    }

    /// Returns whether `item` must stay in its query: it may have an index on an expression, or be
    /// the reference of a recursive common table to itself.
    pub(super) fn must_stay(&self, item: &FromItem) -> bool {
        let search_select = |select: &Select| select.from.iter().any(|item| self.must_stay(item));
        match item {
            FromItem::Table { table_id, .. } => {
                self.catalog.get_table(*table_id).is_ok_and(has_expression_index)
            }
            FromItem::CommonTable { common_table_id: id, .. } => {
                self.open_common_tables.contains(id)
                    || self.views.get(id).is_some_and(search_select)
            }
            FromItem::Subquery { query, .. } => match &query.body {
                QueryBody::Select(select) => select.grouping.is_none() && search_select(select),
                QueryBody::SetOperation { operands, .. } => operands.iter().any(
                    |operand| matches!(&operand.body, QueryBody::Select(select) if search_select(select)),
                ),
                QueryBody::Values(_) => false,
            },
            FromItem::Join(join) => self.must_stay(&join.left) || self.must_stay(&join.right),
            FromItem::Function { .. } | FromItem::Computed { .. } => false,
        }
    }

    fn store_right_operand(&mut self, mut select: Select, join: &Join) -> Option<Select> {
        let mut right = self.create_stored_operand(&join.right);
        let inner_sources = list_inner_sources(&select);
        let is_inner = right.sources.iter().all(|source| inner_sources.contains(source));
        right.copy_filters(join.condition.iter().chain(select.filter.iter().filter(|_| is_inner)));

        let condition = replace_keys(join, |[_, key]| right.move_inside(key));
        *select.find_item_mut(|item| is_join(item, join))? =
            FromItem::from_join(join.kind, join.left.clone(), right.create_scan(), condition);
        right.finish(select)
    }

    /// Returns the equivalent of `select` with its only source stored, if equalities relate that
    /// source to an enclosing query and SQLite would scan it for each outer row.
    fn store_correlated_source(&mut self, select: &Select) -> Option<Select> {
        let (
            [item @ (FromItem::Subquery { id, .. } | FromItem::CommonTable { id, .. })],
            Some(filter),
        ) = (&select.from[..], &select.filter)
        else {
            return None;
        };
        let is_outer = |expr: &Expr| {
            self.uses_source(expr, &|column| column.source != *id)
                && !expr.references(|column| column.source == *id)
        };
        let find_key = |conjunct| {
            let (left, right) = get_equal_operands(conjunct)?;
            let mut pairs = [(left, right), (right, left)].into_iter();
            pairs.find(|(key, probe)| depends_only_on(key, &[*id]) && is_outer(probe))
        };
        let conjuncts = filter.get_conjuncts();
        let pairs: Vec<_> = conjuncts.iter().map(|&conjunct| find_key(conjunct)).collect();
        let keys: Vec<_> = pairs.iter().flatten().map(|&(key, _)| key).collect();
        // SQLite would store these rows itself, but pass them to the aggregate in another order.
        let is_order_visible = is_sorted(item)
            && select.outputs.iter().any(|output| output.contains(&is_custom_aggregate));
        // A correlated source gets no temporary index.
        let needs_row_number = !keys.is_empty()
            && self.find_sorted_source(select).is_some()
            && self.move_equalities_into_source(select).is_none();
        let needs_keys =
            !keys.is_empty() && (is_order_visible || self.lacks_index(item, &keys, filter));
        if !(needs_keys || needs_row_number) || !is_movable(item) {
            return None;
        }
        // A computed key may fail for the rows that an equality on a column rejects.
        let has_column_key = keys.iter().any(|key| is_column(key));
        let pairs = pairs
            .into_iter()
            .map(|pair| pair.filter(|(key, _)| needs_keys || !has_column_key || is_column(key)));
        let mut source = self.create_stored_operand(item);
        source.copy_filters(&select.filter);
        let mut conditions = Vec::from_iter(self.may_be_sorted(item).then(|| source.keep_order()));
        for (conjunct, pair) in conjuncts.into_iter().zip(pairs) {
            conditions.push(pair.map_or_else(
                || conjunct.clone(),
                |(key, probe)| {
                    let mut key = key.clone();
                    source.move_inside(&mut key);
                    Expr::from_comparison(Comparison::Equal, key, probe.clone())
                },
            ));
        }
        let (from, filter) = (vec![source.create_scan()], Expr::from_conjuncts(conditions));
        source.finish(Select { from, filter, ..select.clone() })
    }

    /// Returns whether no index of `item`, not even a temporary one, serves `filter` with its `keys`.
    fn lacks_index(&mut self, item: &FromItem, keys: &[&Expr], filter: &Expr) -> bool {
        let flags = match item {
            FromItem::Subquery { query, .. } => self.find_unindexed_outputs(query),
            FromItem::CommonTable { common_table_id: id, .. }
                if !self.open_common_tables.contains(id) =>
            {
                self.unindexed_outputs.get(id).cloned().flatten()
            }
            _ => return false,
        };
        let has_column_key = keys.iter().any(|key| is_column(key));
        let Some(flags) = flags else { return !has_column_key && !self.must_stay(item) };
        item.get_id().is_some_and(|id| subquery::is_unindexed(filter, id, &flags))
            && (has_column_key || !self.must_stay(item))
    }

    fn may_be_sorted(&self, item: &FromItem) -> bool {
        match item {
            FromItem::CommonTable { common_table_id, .. } => {
                !self.views.contains_key(common_table_id) || self.is_sorted_item(item, &[])
            }
            _ => self.is_sorted_item(item, &[]),
        }
    }

    /// Replaces `join` with `l LEFT JOIN r UNION ALL r LEFT JOIN l WHERE l.key IS NULL`.
    fn split_full_join(&mut self, mut select: Select, join: &Join) -> Option<Select> {
        self.full_join_count += 1;
        let mut operands = [&join.left, &join.right].map(|item| self.create_stored_operand(item));
        let mut condition = replace_keys(join, |keys| {
            operands.iter_mut().zip(keys).for_each(|(operand, key)| operand.move_inside(key))
        });
        let id = self.allocate_source_id();
        *select.find_item_mut(|item| is_join(item, join))? =
            FromItem::CommonTable { id, common_table_id: id };
        for operand in &mut operands {
            condition.as_mut()?.replace_columns(&mut |column| operand.move_column_inside(column));
            select.replace_columns(&mut |column| operand.move_column_inside(column));
        }
        let [left, right] = &operands;
        let outputs = [left, right].map(|operand| operand.select_all(Vec::new()).outputs).concat();
        select.replace_columns(&mut |expr| {
            if let ExprKind::Column(column) = &mut expr.kind
                && let Field::Output(index) = &mut column.field
                && [left.id, right.id].contains(&column.source)
            {
                *index += if column.source == left.id { 0 } else { left.select.outputs.len() };
                column.source = id;
            }
        });

        let is_unmatched = Expr::from_condition(ExprKind::IsNull(Box::new(outputs[0].clone())));
        let parts = [(left, right, None), (right, left, Some(is_unmatched))];
        let parts = parts.map(|(outer, inner, filter)| {
            let (outer, inner) = (outer.create_scan(), inner.create_scan());
            let from = vec![FromItem::from_join(JoinKind::Left, outer, inner, condition.clone())];
            Query::from_select(Select {
                outputs: outputs.clone(),
                from,
                filter,
                ..Select::default()
            })
        });
        let query = Query {
            common_tables: operands.map(StoredOperand::into_table).into(),
            columns: parts[0].columns.clone(),
            body: QueryBody::SetOperation {
                operator: SetOperator::Union,
                is_all: true,
                operands: parts.into(),
            },
        };
        *select.find_item_mut(|item| item.get_id() == Some(id))? =
            FromItem::Subquery { id, query: Box::new(query) };
        Some(select)
    }

    fn create_stored_operand(&mut self, item: &FromItem) -> StoredOperand {
        let select = Select { from: vec![item.clone()], ..Select::default() };
        let (id, table_id) = (self.allocate_source_id(), self.allocate_source_id());
        StoredOperand { id, table_id, sources: list_sources(&select.from), select }
    }

    /// Counts down from the largest id, because the binder counts up.
    pub(super) fn allocate_source_id(&mut self) -> SourceId {
        self.added_source_count += 1;
        SourceId(u32::MAX - self.added_source_count)
    }
}

impl StoredOperand {
    /// An output may fail for the rows that `conditions` reject.
    fn copy_filters<'e>(&mut self, conditions: impl IntoIterator<Item = &'e Expr>) {
        let conjuncts = conditions.into_iter().flat_map(Expr::get_conjuncts);
        let filters = conjuncts.filter(|conjunct| depends_only_on(conjunct, &self.sources));
        self.select.filter = Expr::from_conjuncts(filters.cloned().collect());
    }

    /// A temporary index sorts equal keys by the other columns in use. This makes the row number
    /// the first of those, and returns a true condition that uses it.
    fn keep_order(&mut self) -> Expr {
        let function = AggregateFunction::Native { name: "row_number", is_distinct: false };
        let call = Aggregate {
            function,
            arguments: Vec::new(),
            filter: None,
            window: Some(Window::default()),
        };
        let mut row_number = Expr::new(ExprKind::Aggregate(Box::new(call)), Type::Int8);
        self.move_inside(&mut row_number);
        Expr::from_comparison(Comparison::Greater, row_number, Expr::from_integer(0))
    }

    /// Completes `select`, which has [`StoredOperand::create_scan`] in place of the operand.
    fn finish(mut self, mut select: Select) -> Option<Select> {
        select.replace_columns(&mut |column| self.move_column_inside(column));
        let (id, scan) = (self.id, self.select_all(vec![self.create_scan()]));
        let query = Query { common_tables: vec![self.into_table()], ..Query::from_select(scan) };
        *select.find_item_mut(|item| item.get_id() == Some(id))? =
            FromItem::Subquery { id, query: Box::new(query) };
        Some(select)
    }

    /// Replaces `expr` with a column of the common table.
    fn move_inside(&mut self, expr: &mut Expr) {
        let outputs = &mut self.select.outputs;
        let index = outputs.iter().position(|output| output == expr).unwrap_or_else(|| {
            outputs.push(expr.clone());
            outputs.len() - 1
        });
        *expr = Expr::from_column(self.id, Field::Output(index), expr.data_type, true);
    }

    fn move_column_inside(&mut self, expr: &mut Expr) {
        if expr.as_column().is_some_and(|column| self.sources.contains(&column.source)) {
            self.move_inside(expr);
        }
    }

    fn create_scan(&self) -> FromItem {
        FromItem::CommonTable { id: self.id, common_table_id: self.table_id }
    }

    fn select_all(&self, from: Vec<FromItem>) -> Select {
        let create_column = |(index, output): (usize, &Expr)| {
            Expr::from_column(self.id, Field::Output(index), output.data_type, true)
        };
        let outputs = self.select.outputs.iter().enumerate().map(create_column).collect();
        Select { outputs, from, ..Select::default() }
    }

    fn into_table(self) -> CommonTable {
        let query = Query::from_select(self.select);
        CommonTable { id: self.table_id, query, is_materialized: Some(true) }
    }
}

/// A lateral function reads other items of its query, and a volatile one must run as often as before.
fn is_movable(item: &FromItem) -> bool {
    let is_lateral = |leaf: &FromItem| matches!(leaf, FromItem::Function { call, .. } if call.arguments.is_row_dependent());
    let select = Select { from: vec![item.clone()], ..Select::default() };
    !item.get_leaves().into_iter().any(is_lateral) && !Query::from_select(select).is_volatile()
}

fn is_sorted(item: &FromItem) -> bool {
    matches!(item, FromItem::Subquery { query, .. }
        if matches!(&query.body, QueryBody::Select(select) if !select.order_by.is_empty()))
}

fn is_custom_aggregate(expr: &Expr) -> bool {
    matches!(&expr.kind, ExprKind::Aggregate(call) if matches!(call.function, AggregateFunction::Custom(_)))
}

fn is_join(item: &FromItem, join: &Join) -> bool {
    let FromItem::Join(other) = item else { return false };
    let [left, right] =
        [&other.right, &join.right].map(|item| list_sources(std::slice::from_ref(item)));
    left == right
}

pub(super) fn depends_only_on(expr: &Expr, sources: &[SourceId]) -> bool {
    expr.references(|column| sources.contains(&column.source))
        && !expr.references(|column| !sources.contains(&column.source))
        && !expr.is_volatile()
}

/// Returns the operands of `condition` if it equates the operands of `join`, the left one first.
fn find_keys<'q>(join: &Join, condition: &'q Expr) -> Option<[&'q Expr; 2]> {
    let [left, right] =
        [&join.left, &join.right].map(|item| list_sources(std::slice::from_ref(item)));
    let (first, second) = get_equal_operands(condition)?;
    [[first, second], [second, first]]
        .into_iter()
        .find(|keys| depends_only_on(keys[0], &left) && depends_only_on(keys[1], &right))
}

fn list_keys<'q>(join: &Join, condition: &'q Option<Expr>) -> Vec<[&'q Expr; 2]> {
    let conjuncts = condition.iter().flat_map(Expr::get_conjuncts);
    conjuncts.filter_map(|conjunct| find_keys(join, conjunct)).collect()
}

/// Returns the condition of `join` after `replace` has changed the keys of its equalities.
fn replace_keys(join: &Join, mut replace: impl FnMut([&mut Expr; 2])) -> Option<Expr> {
    let replace_in = |conjunct: &Expr| {
        let Some(keys) = find_keys(join, conjunct) else { return conjunct.clone() };
        let [mut left, mut right] = keys.map(Expr::clone);
        replace([&mut left, &mut right]);
        Expr::from_comparison(Comparison::Equal, left, right)
    };
    Expr::from_conjuncts(
        join.condition.iter().flat_map(Expr::get_conjuncts).map(replace_in).collect(),
    )
}

/// Returns whether `WHERE` rejects the rows in which the columns of `operand` are null.
fn is_required(operand: &FromItem, select: &Select) -> bool {
    let sources = list_sources(std::slice::from_ref(operand));
    select.filter.iter().flat_map(Expr::get_conjuncts).any(|conjunct| {
        conjunct.contains(&|node| {
            node.as_column().is_some_and(|column| sources.contains(&column.source))
                && rejects_null(conjunct, node)
        })
    })
}
