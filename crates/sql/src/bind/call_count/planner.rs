//! What PostgreSQL's planner may do with a query.

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{Type, Value, Volatility};

use super::conditions::may_become_constant;
use super::{Checker, OuterCondition};
use crate::catalog::{Index, Table};
use crate::routine::{Callee, internal, subplan};
use crate::tree::{
    Action, ColumnRef, Comparison, Expr, ExprKind, Field, FromItem, InsertSource, Query, QueryBody,
    Select, SourceId, Step,
};

/// The `FROM` items of one query, and the conditions on their rows.
pub(super) struct Scan<'q, 't> {
    pub leaves: Vec<&'t FromItem>,
    pub source_ids: Vec<SourceId>,
    pub filter: Vec<&'q Expr>,
    join_conditions: Vec<&'q Expr>,
    has_outer_join: bool,
    /// The columns of each condition that PostgreSQL moves here from `HAVING` or an outer query,
    /// and whether SQLite does not.
    pub moved_conditions: Vec<(Vec<ColumnRef>, bool)>,
    /// The expressions that PostgreSQL computes from the rows.
    pub readers: Vec<&'q Expr>,
    pub is_distinct: bool,
    /// PostgreSQL may merge the query into an outer join tree.
    pub is_joined: bool,
}

impl<'q: 't, 't> Scan<'q, 't> {
    pub fn new(
        items: &'q [FromItem],
        target: Option<&'t FromItem>,
        filter: &'q Option<Expr>,
    ) -> Self {
        let leaves: Vec<_> =
            target.into_iter().chain(items.iter().flat_map(FromItem::get_leaves)).collect();
        let (mut pending, mut join_conditions) = (Vec::from_iter(items), Vec::new());
        let mut has_outer_join = false;
        while let Some(item) = pending.pop() {
            if let FromItem::Join(join) = item {
                has_outer_join |= list_nullable_sides(join.kind).contains(&true);
                pending.extend([&join.left, &join.right]);
                join_conditions.extend(join.condition.iter().flat_map(Expr::get_conjuncts));
            }
        }
        Self {
            source_ids: leaves.iter().filter_map(|item| item.get_id()).collect(),
            leaves,
            filter: filter
                .iter()
                .flat_map(Expr::get_conjuncts)
                .filter(|conjunct| !is_row_lock(conjunct))
                .collect(),
            join_conditions,
            has_outer_join,
            moved_conditions: Vec::new(),
            readers: Vec::new(),
            is_distinct: false,
            is_joined: false,
        }
    }

    pub fn is_cross_product(&self) -> bool {
        self.join_conditions.is_empty() && !self.has_outer_join
    }

    pub fn list_conditions(&self) -> impl Iterator<Item = &'q Expr> {
        self.filter.iter().chain(&self.join_conditions).copied()
    }

    pub fn list_columns(&self, expr: &Expr) -> Vec<ColumnRef> {
        let mut columns = Vec::new();
        expr.visit(&mut |node| {
            columns
                .extend(node.as_column().filter(|column| self.source_ids.contains(&column.source)))
        });
        columns
    }

    pub fn is_guard(&self, condition: &Expr) -> bool {
        self.list_columns(condition).is_empty() && !condition.is_volatile() && !is_true(condition)
    }

    /// Returns whether PostgreSQL turns a condition into a join.
    pub fn has_semi_join(&self) -> bool {
        self.list_conditions().any(|condition| {
            let test = if let ExprKind::Not(test) = &condition.kind { test } else { condition };
            let is_subquery_test = match &condition.kind {
                ExprKind::InQuery { query, .. } => !is_array_scan(query),
                _ => matches!(test.kind, ExprKind::Exists(_)),
            };
            is_subquery_test && !condition.is_volatile() && !self.list_columns(condition).is_empty()
        })
    }

    /// Returns the conditions that PostgreSQL may apply to the item `id` alone.
    pub fn list_item_conditions(&self, id: SourceId) -> Vec<OuterCondition> {
        let own = self.list_conditions().map(|condition| (self.list_columns(condition), false));
        let implied = self.list_fixed_columns().into_iter().map(|column| (vec![column], false));
        let create_condition = |(columns, is_blocked): (Vec<ColumnRef>, bool)| {
            let indexes = columns.iter().map(|column| match column.field {
                Field::Output(index) if column.source == id => Some(index),
                _ => None,
            });
            let output_indexes: Vec<_> = indexes.collect::<Option<_>>()?;
            (!output_indexes.is_empty()).then_some(OuterCondition { output_indexes, is_blocked })
        };
        // PostgreSQL also moves a volatile condition without columns into the only item.
        let is_moved = |test: &&&Expr| {
            self.leaves.len() == 1 && test.is_volatile() && self.list_columns(test).is_empty()
        };
        let without_columns = (self.filter.iter().find(is_moved))
            .map(|_| OuterCondition { output_indexes: Vec::new(), is_blocked: false });
        own.chain(implied)
            .chain(self.moved_conditions.clone())
            .filter_map(create_condition)
            .chain(without_columns)
            .collect()
    }

    /// Returns the columns that a chain of equalities may compare with a constant.
    fn list_fixed_columns(&self) -> Vec<ColumnRef> {
        let (mut fixed, mut pairs) = (Vec::new(), Vec::new());
        fixed.extend(self.moved_conditions.iter().flat_map(|(columns, _)| columns));
        for condition in self.list_conditions() {
            if let ExprKind::Compare { operator: Comparison::Equal, left, right } = &condition.kind
            {
                match (&self.list_columns(left)[..], &self.list_columns(right)[..]) {
                    (&[left], &[right]) => pairs.extend([(left, right), (right, left)]),
                    (&[column], []) | ([], &[column]) => fixed.push(column),
                    _ => {}
                }
            }
        }
        let is_same = |left: &ColumnRef, right: &ColumnRef| {
            (left.source, left.field) == (right.source, right.field)
        };
        let may_be_fixed_inside = |column: &ColumnRef| {
            matches!(self.find_leaf(column.source), Some(FromItem::Subquery { query, .. })
                if is_merged(query) && query.list_queries().into_iter().filter_map(Query::as_select)
                    .any(|select| select.filter.is_some() || select.from.is_empty()))
        };
        let mut implied: Vec<ColumnRef> = Vec::new();
        while let Some(index) = pairs.iter().position(|(from, _)| {
            fixed.iter().chain(&implied).any(|column| is_same(column, from))
                || may_be_fixed_inside(from)
        }) {
            let (from, to) = pairs.swap_remove(index);
            pairs.retain(|pair| *pair != (to, from));
            implied.push(to);
        }
        implied
    }

    /// See [`Position::unread_outputs`](super::Position::unread_outputs).
    pub fn find_unread_outputs(&self, id: SourceId) -> u64 {
        let arguments = self.leaves.iter().filter_map(|item| {
            if let FromItem::Function { call, .. } = item { Some(&call.arguments) } else { None }
        });
        let mut unread_outputs = u64::MAX;
        for reader in arguments.chain(
            self.readers
                .iter()
                .copied()
                .chain(self.list_conditions())
                .map(|reader| -> &Expr { reader }),
        ) {
            for column in self.list_columns(reader) {
                if let (true, Field::Output(index @ ..64)) = (column.source == id, column.field) {
                    unread_outputs &= !(1 << index);
                }
            }
        }
        unread_outputs
    }

    pub fn is_read(&self, item: &FromItem) -> bool {
        self.readers
            .iter()
            .any(|reader| reader.references(|column| Some(column.source) == item.get_id()))
    }

    pub fn find_leaf(&self, id: SourceId) -> Option<&'t FromItem> {
        self.leaves.iter().copied().find(|item| item.get_id() == Some(id))
    }

    /// Returns whether a planner may remove the nullable operand `item`, which nothing but its
    /// `condition` reads, because it cannot change the result.
    pub fn may_remove(&self, item: &FromItem, is_unique: bool, condition: Option<&Expr>) -> bool {
        let Some(id) = &item.get_id() else { return false };
        let own = condition.map(Expr::get_conjuncts).unwrap_or_default();
        let others = self
            .list_conditions()
            .filter(|other| !own.iter().any(|conjunct| std::ptr::eq(*conjunct, *other)));
        let mut readers = others.chain(self.readers.iter().copied());
        (self.is_distinct || is_unique)
            && !readers.any(|reader| reader.references(|column| column.source == *id))
    }
}

/// An output of a merged subquery that reads none of its rows.
pub(super) struct ConstantColumn {
    source: SourceId,
    output_index: usize,
    pub has_many_rows: bool,
}

impl ConstantColumn {
    fn is_column(&self, column: ColumnRef) -> bool {
        (self.source, Field::Output(self.output_index)) == (column.source, column.field)
    }
}

/// Returns whether `condition` is `true`, or a true comparison of integer constants such as `1 = 1`.
fn is_true(condition: &Expr) -> bool {
    match &condition.kind {
        ExprKind::Compare { operator, left, right } => {
            matches!((left.as_constant(), right.as_constant()),
                (Some(Value::Int(left)), Some(Value::Int(right))) if operator.is_satisfied_by(left.cmp(right)))
        }
        _ => condition.as_constant() == Some(&Value::Bool(true)),
    }
}

/// Returns whether `expr` is a `CASE`, `AND` or `OR` with a condition that PostgreSQL evaluates
/// while it plans.
pub(super) fn has_constant_test(expr: &Expr) -> bool {
    let is_constant = |test: &Expr| {
        test.data_type == Type::Bool
            && !test.is_row_dependent()
            && matches!(test.kind, ExprKind::Constant(_) | ExprKind::Compare { .. })
            && test.get_volatility() == Volatility::Immutable
    };
    match &expr.kind {
        ExprKind::Case { branches, .. } => branches.iter().any(|(test, _)| is_constant(test)),
        ExprKind::And(operands) | ExprKind::Or(operands) => operands.iter().any(is_constant),
        _ => false,
    }
}

/// Returns whether `expr` still reads a column for which `is_row_column` holds, once PostgreSQL has
/// removed the operands that constant conditions leave unevaluated.
pub(super) fn depends_on_row(expr: &Expr, is_row_column: &dyn Fn(ColumnRef) -> bool) -> bool {
    if let Some(column) = expr.as_column() {
        return is_row_column(column);
    }
    let is_folded = has_constant_test(expr) || expr.is_folded_to_null();
    let mut operands = expr
        .get_operands()
        .into_iter()
        .chain(expr.get_query().into_iter().flat_map(Query::get_expressions));
    !is_folded && operands.any(|operand| depends_on_row(operand, is_row_column))
}

fn is_row_lock(condition: &Expr) -> bool {
    condition.get_callee().is_some_and(|callee| callee.get_name() == internal::LOCK_ROW.name)
}

fn is_array_scan(query: &Query) -> bool {
    let name = internal::UNNEST_OPERAND.name;
    query.get_leaves().filter_map(FromItem::get_callee).any(|callee| callee.get_name() == name)
}

fn may_be_unique(query: &Query) -> bool {
    match &query.body {
        QueryBody::Select(select) => {
            select.is_distinct
                || select.grouping.is_some()
                || query.get_leaves().any(
                    |item| matches!(item, FromItem::Subquery { query, .. } if may_be_unique(query)),
                )
        }
        QueryBody::SetOperation { is_all, .. } => !is_all,
        QueryBody::Values(_) => false,
    }
}

pub(super) fn has_window(select: &Select) -> bool {
    select.get_projection().any(|expr| expr.contains(&Expr::is_window_call))
}

pub(super) fn is_limited(select: &Select) -> bool {
    select.limit.is_some() || select.offset.is_some()
}

/// Returns whether PostgreSQL merges `query` into the query that reads it.
pub(super) fn is_merged(query: &Query) -> bool {
    query.as_select().is_none_or(|select| {
        !(select.has_trailing_clause()
            || select.is_distinct
            || select.grouping.is_some()
            || has_window(select)
            || select.outputs.iter().any(Expr::is_volatile))
    })
}

/// Returns whether PostgreSQL applies a volatile condition on `item` to exactly the rows of `item`.
pub(super) fn is_filtered_last(item: &FromItem, is_cheap: &dyn Fn(&Expr) -> bool) -> bool {
    let FromItem::Subquery { query, .. } = item else { return true };
    is_query_filtered_last(query, is_cheap)
}

fn is_query_filtered_last(query: &Query, is_cheap: &dyn Fn(&Expr) -> bool) -> bool {
    match &query.body {
        QueryBody::Select(select) => {
            is_limited(select)
                || select.is_distinct
                || has_window(select)
                || match &select.grouping {
                    Some(grouping) => grouping.having.iter().all(is_cheap),
                    None => {
                        query.get_leaves().nth(1).is_none()
                            && select.filter.iter().all(is_cheap)
                            && query.get_leaves().all(|item| is_filtered_last(item, is_cheap))
                    }
                }
        }
        QueryBody::SetOperation { is_all, operands, .. } => {
            *is_all && operands.iter().all(|operand| is_query_filtered_last(operand, is_cheap))
        }
        QueryBody::Values(_) => true,
    }
}

/// Returns the nullable operands of a join of `kind`.
pub(super) fn list_nullable_sides(kind: JoinKind) -> [bool; 2] {
    [JoinKind::Right, JoinKind::Left].map(|side| kind == side || kind == JoinKind::Full)
}

impl<'q, 'a> Checker<'q, 'a> {
    fn find_table(&self, item: &FromItem) -> Option<&'a Table> {
        let FromItem::Table { table_id, .. } = item else { return None };
        self.binder.catalog.get_table(*table_id).ok()
    }

    /// Returns whether `item` is a subquery, perhaps in a subplan, whose rows a planner may know
    /// to be distinct.
    pub(super) fn may_have_unique_rows(&self, item: &FromItem) -> bool {
        let FromItem::Subquery { query, .. } = item else { return false };
        let mut indexes =
            query.get_leaves().filter_map(FromItem::get_callee).filter_map(subplan::find_index);
        let is_table = query.get_leaves().all(|item| matches!(item, FromItem::Table { .. }));
        may_be_unique(query)
            || (is_table && !query.has_volatile_expression())
            || indexes.any(|index| may_be_unique(self.get_subplan_query(index)))
    }

    /// Replaces the [`Checker::constant_columns`] of `items`, which belong to `scan`.
    pub(super) fn register_constant_columns(&mut self, items: &[FromItem], scan: &Scan) {
        self.constant_columns.retain(|column| !scan.source_ids.contains(&column.source));
        let mut columns = self.list_constant_columns(items);
        columns.retain(|column| column.has_many_rows || scan.leaves.len() > 1);
        self.constant_columns.extend(columns);
    }

    fn list_constant_columns(&self, items: &[FromItem]) -> Vec<ConstantColumn> {
        let (mut pending, mut columns) = (Vec::from_iter(items), Vec::new());
        while let Some(item) = pending.pop() {
            let (source, query) = match item {
                // An output on a nullable side depends on the join.
                FromItem::Join(join) => {
                    let sides =
                        [&join.left, &join.right].into_iter().zip(list_nullable_sides(join.kind));
                    pending.extend(
                        sides.filter(|(_, is_nullable)| !is_nullable).map(|(side, _)| side),
                    );
                    continue;
                }
                FromItem::Subquery { id, query } => (*id, &**query),
                FromItem::CommonTable { id, common_table_id } => {
                    match self.tables.iter().rfind(|defined| defined.table.id == *common_table_id) {
                        Some(defined) if defined.table.is_materialized != Some(true) => {
                            (*id, &defined.table.query)
                        }
                        _ => continue,
                    }
                }
                _ => continue,
            };
            let (outputs, inner_columns) = match &query.body {
                QueryBody::Select(select) if is_merged(query) && !select.is_barrier => {
                    (&select.outputs, self.list_constant_columns(&select.from))
                }
                QueryBody::Values(rows) if rows.len() == 1 => (&rows[0], Vec::new()),
                _ => continue,
            };
            let has_many_rows = self.may_return_many_rows(query);
            let is_variable =
                |column: ColumnRef| !inner_columns.iter().any(|inner| inner.is_column(column));
            for (output_index, output) in outputs.iter().enumerate() {
                if !output.is_volatile() && !output.references(is_variable) {
                    columns.push(ConstantColumn { source, output_index, has_many_rows });
                }
            }
        }
        columns
    }

    pub(super) fn find_constant_column(&self, column: ColumnRef) -> Option<&ConstantColumn> {
        self.constant_columns.iter().find(|constant| constant.is_column(column))
    }

    /// Returns whether `query` calls a set-returning function for each row of a table.
    pub(super) fn expands_rows(&self, query: &Query) -> bool {
        query.list_queries().into_iter().any(|block| {
            block.get_leaves().any(|item| match item {
                FromItem::Function { call, .. } => {
                    call.is_inner_loop
                        || (block.get_leaves().nth(1).is_some()
                            && self.may_return_many_values(&call.callee))
                }
                _ => item
                    .get_callee()
                    .and_then(subplan::find_index)
                    .is_some_and(|index| self.expands_rows(self.get_subplan_query(index))),
            })
        })
    }

    /// Returns whether `query`, or the subquery whose subplan it reads, has an output that reads no row.
    pub(super) fn has_constant_output(&self, query: &Query) -> bool {
        let Some(select) = query.as_select() else { return false };
        let index =
            select.find_only_item().and_then(FromItem::get_callee).and_then(subplan::find_index);
        select.outputs.iter().any(|output| !output.is_row_dependent())
            || index.is_some_and(|index| self.has_constant_output(self.get_subplan_query(index)))
    }

    pub(super) fn has_in_subquery(&self, condition: &Expr) -> bool {
        condition.contains(&|node| {
            matches!(node.kind, ExprKind::InQuery { .. })
                || node.get_callee().and_then(subplan::find_index).is_some_and(|index| {
                    self.get_subplan_query(index)
                        .get_expressions()
                        .into_iter()
                        .any(|expr| self.has_in_subquery(expr))
                })
        })
    }

    fn may_return_many_values(&self, callee: &Callee) -> bool {
        match subplan::find_index(callee) {
            Some(index) => self.may_return_many_rows(self.get_subplan_query(index)),
            None if callee.get_name() == internal::STORED_ROWS.name => {
                let table = self.binder.stored_tables.get(callee.options[0] as usize);
                !matches!(table.map(|table| &table.step), Some(Step::Modification(modification))
                    if matches!(&modification.action,
                        Action::Insert { source: InsertSource::Values(rows), .. } if rows.len() == 1))
            }
            None => {
                self.binder.find_user_function(callee).is_none_or(|function| function.returns_set)
            }
        }
    }

    /// Returns whether a planner may read the extremes that `select` computes from an index, or scan nothing.
    pub(super) fn may_search_extremes(&self, select: &Select, scan: &Scan) -> bool {
        let needs_scan = |node: &Expr| {
            matches!(&node.kind, ExprKind::Aggregate(call)
    if !["min", "max"].contains(&call.function.get_name()) || call.filter.is_some() || !self.may_be_presorted(&call.arguments[0], scan))
        };
        let is_table = |item: &FromItem| match item {
            // SQLite also stops at the first row of a sorted subquery.
            FromItem::Subquery { query, .. } => {
                is_merged(query)
                    || query.as_select().is_some_and(|inner| !inner.order_by.is_empty())
            }
            _ => matches!(item, FromItem::Table { .. }),
        };
        select.find_only_item().is_some_and(is_table)
            && !scan.readers.iter().any(|reader| reader.contains(&needs_scan))
    }

    /// Returns false only if the `FROM` and `WHERE` of `select` never give two rows.
    pub(super) fn may_scan_many_rows(&self, select: &Select) -> bool {
        let Some(item) = select.find_only_item() else { return !select.from.is_empty() };
        match item {
            FromItem::Table { id, .. } => {
                let is_fixed = |value: &Expr| {
                    !value.is_volatile() && !value.references(|column| column.source == *id)
                };
                let table = self.find_table(item).zip(select.filter.as_ref());
                !table.is_some_and(|(table, filter)| filter.fixes_unique_key(*id, table, is_fixed))
            }
            FromItem::Subquery { query, .. } => self.may_return_many_rows(query),
            _ => item.get_callee().is_none_or(|callee| self.may_return_many_values(callee)),
        }
    }

    /// Returns whether `scan` is an inner join of one function and of tables of which it finds at
    /// most one row each.
    pub(super) fn joins_single_rows(&self, scan: &Scan) -> bool {
        let conditions = Expr::from_conjuncts(scan.list_conditions().cloned().collect());
        let Some(conditions) = conditions.filter(|_| !scan.has_outer_join) else { return false };
        let mut open_items = scan.leaves.clone();
        let is_keyed = |item: &FromItem, open_items: &[&FromItem]| {
            let is_fixed = |value: &Expr| {
                !value.is_volatile()
                    && !value.references(|column| {
                        open_items.iter().any(|item| item.get_id() == Some(column.source))
                    })
            };
            (item.get_id().zip(self.find_table(item)))
                .is_some_and(|(id, table)| conditions.fixes_unique_key(id, table, is_fixed))
        };
        while let Some(index) = open_items.iter().position(|item| is_keyed(item, &open_items)) {
            open_items.remove(index);
        }
        matches!(open_items[..], [FromItem::Function { .. }])
    }

    pub(super) fn may_return_many_rows(&self, query: &Query) -> bool {
        match &query.body {
            QueryBody::Select(select) => {
                query.may_return_many_rows() && self.may_scan_many_rows(select)
            }
            QueryBody::Values(rows) => rows.len() > 1,
            QueryBody::SetOperation { .. } => true,
        }
    }

    /// Returns false only if an executor must read all rows of `scan` to sort them by `key`.
    pub(super) fn may_be_presorted(&self, key: &Expr, scan: &Scan) -> bool {
        if may_become_constant(key) {
            return true;
        }
        if key.is_volatile() || key.contains(&|node| matches!(node.kind, ExprKind::Aggregate(_))) {
            return false;
        }
        let is_equated = |condition: &Expr| {
            matches!(&condition.kind, ExprKind::Compare { operator: Comparison::Equal, left, right }
                if [left, right].iter().any(|side| side.skip_relabeling() == key.skip_relabeling()))
        };
        let columns = scan.list_columns(key);
        let Some((column, item)) =
            columns.first().and_then(|c| Some(c).zip(scan.find_leaf(c.source)))
        else {
            return true;
        };
        if scan.list_conditions().any(is_equated) {
            return true;
        }
        let is_column = key.skip_relabeling().as_column().is_some();
        match (item, column.field) {
            (FromItem::Table { .. }, Field::Table { id, .. }) => {
                let has_key = |index: &Index| {
                    index.keys.iter().any(|key| key.get_column_id() == is_column.then_some(id))
                };
                self.find_table(item).is_none_or(|table| table.indexes.iter().any(has_key))
            }
            (FromItem::Subquery { query, .. }, Field::Output(index)) => {
                is_column && self.may_return_sorted(query, index)
            }
            (FromItem::CommonTable { common_table_id, .. }, _) => {
                let table = self.tables.iter().rfind(|other| other.table.id == *common_table_id);
                // PostgreSQL 15 knows no order of a query that it does not merge.
                table.is_none_or(|defined| {
                    !defined.table.query.has_callee(&subplan::may_have_effects)
                })
            }
            (FromItem::Function { .. } | FromItem::Computed { .. }, _) => false,
            _ => true,
        }
    }

    fn may_return_sorted(&self, query: &Query, output_index: usize) -> bool {
        match &query.body {
            QueryBody::Select(select) => {
                let Some(output) = select.outputs.get(output_index) else { return true };
                let scan = Scan::new(&select.from, None, &select.filter);
                let mut keys = (select.order_by.iter().map(|key| &key.expr))
                    .chain(select.grouping.iter().flat_map(|grouping| &grouping.keys));
                let has_sorted_input = query.get_leaves().any(
                    |item| matches!(item, FromItem::Subquery { query, .. } if !is_merged(query)),
                );
                !output.is_volatile()
                    && (keys.any(|key| key == output)
                        || select.is_distinct
                        || has_window(select)
                        || ((is_merged(query) || has_sorted_input)
                            && self.may_be_presorted(output, &scan)))
            }
            QueryBody::SetOperation { is_all, operands, .. } => {
                !is_all
                    || operands.iter().any(|operand| {
                        operand.has_callee(&subplan::may_have_effects)
                            && self.may_return_sorted(operand, output_index)
                    })
            }
            QueryBody::Values(_) => false,
        }
    }

    /// Returns whether both executors read the only table of `select` in the order of its primary
    /// key, because that is the sort key and all conditions but one bound of it are volatile.
    pub(super) fn scans_in_key_order(&self, select: &Select, scan: &Scan) -> bool {
        let ([key], [first, others @ ..]) = (&select.order_by[..], &scan.leaves[..]) else {
            return false;
        };
        let Some(ColumnRef { source, field: Field::Table { id, .. }, .. }) = key.expr.as_column()
        else {
            return false;
        };
        let is_key =
            |index: &Index| index.is_primary_key() && index.get_column_ids() == Some(vec![id]);
        let is_equated = |node: &Expr| matches!(&node.kind, ExprKind::Compare { operator: Comparison::Equal, left, right } if **left == key.expr || **right == key.expr);
        let is_bound = |condition: &Expr| {
            matches!(&condition.kind, ExprKind::Compare { operator, left, right }
                if *operator != Comparison::Equal && **left == key.expr && !right.is_row_dependent())
        };
        let conditions: Vec<_> = scan
            .list_conditions()
            .filter(|test| !test.is_volatile() && test.references(|column| column.source == source))
            .collect();
        first.get_id() == Some(source)
            && key.is_nulls_first == key.is_descending
            && self.find_table(first).is_some_and(|table| table.indexes.iter().any(is_key))
            && others.iter().all(|item| matches!(item, FromItem::Function { .. }))
            && !scan.list_conditions().any(|test| test.is_volatile() && test.contains(&is_equated))
            && conditions.len() <= 1
            && conditions.into_iter().all(is_bound)
    }
}
