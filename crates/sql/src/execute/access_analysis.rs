//! Finds the [`TableAccess`] of a statement.
//!
//! Every occurrence of a table is a search of all its rows. The rules here only narrow that, so a form
//! that they do not know costs precision and no correctness.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{Type, Value};

use super::key_lookup::KeyAnalysis;
use super::table_access::{
    ColumnMask, Condition, Restriction, ScanKind, ScanPlan, TableAccess, TableScan, TableWrite,
    is_repeatable,
};
use super::write::update::is_increment;
use crate::catalog::{Catalog, Oid, Table};
use crate::routine::internal;
use crate::tree::{
    Action, Assignment, Comparison, Expr, ExprKind, Field, FromItem, InsertSource, Modification,
    Query, QueryBody, Select, SourceId, Statement, Step, push_down,
};

/// Each subquery gets a copy of the conditions around it. Beyond this total, it gets none, so that the
/// work and the memory stay linear in the size of the statement.
const MAX_COPIED_NODE_COUNT: usize = 20_000;

struct Analysis<'a> {
    catalog: &'a Catalog,
    keys: KeyAnalysis<'a>,
    access: TableAccess,
    /// What the expressions so far do with each `FROM` item.
    uses: BTreeMap<SourceId, SourceUse>,
    locked_outputs: BTreeSet<(SourceId, usize)>,
    copied_node_count: usize,
    /// Whether the steps are the clauses of `MERGE`, which write the rows that its join has found.
    is_merge_clause: bool,
    /// The target in that join.
    merge_target_id: Option<SourceId>,
}

#[derive(Clone, Copy, Default)]
struct SourceUse {
    used_columns: ColumnMask,
    /// The columns that are tested for more than equality.
    tested_columns: ColumnMask,
    is_locking: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Usage {
    Value,
    Test,
    Lock,
}

impl TableAccess {
    pub fn new(statement: &Statement, catalog: &Catalog) -> Self {
        let mut analysis = Analysis {
            catalog,
            keys: KeyAnalysis::new(statement, catalog),
            access: TableAccess::default(),
            uses: BTreeMap::new(),
            locked_outputs: BTreeSet::new(),
            copied_node_count: 0,
            is_merge_clause: false,
            merge_target_id: find_merge_target(statement),
        };
        let stored_steps = statement.stored_tables.iter().map(|table| &table.step);
        for (index, step) in stored_steps.chain([&statement.main]).enumerate() {
            analysis.is_merge_clause = statement.merge_table_index.is_some_and(|join| index > join);
            match step {
                Step::Query(query) => analysis.add_independent_query(query),
                Step::Modification(modification) => analysis.add_modification(modification),
            }
        }
        let subplans = statement.subplans.iter().map(|subplan| &subplan.query);
        for query in subplans.chain(statement.common_tables.iter().map(|table| &table.query)) {
            analysis.add_independent_query(query);
        }
        analysis.access
    }
}

impl Analysis<'_> {
    fn add_modification(&mut self, modification: &Modification) {
        let &Modification { table_id, ref action, ref returning, ref rules, .. } = modification;
        let Ok(table) = self.catalog.get_table(table_id) else { return };
        let mut expressions = Vec::from_iter(returning);
        let (mut search, mut assignments, mut has_arbiter) = (None, &[][..], false);
        match action {
            Action::Insert { source, on_conflict } => {
                match source {
                    InsertSource::Values(rows) => expressions.extend(rows.iter().flatten()),
                    InsertSource::Query { query, row, .. } => {
                        self.add_independent_query(query);
                        expressions.extend(row);
                    }
                }
                has_arbiter = on_conflict.is_some();
                for update in on_conflict.iter().flat_map(|conflict| &conflict.update) {
                    assignments = &update.assignments;
                    expressions.extend(&update.filter);
                }
            }
            Action::Update { search: rows, assignments: values } => {
                (search, assignments) = (Some(rows), values)
            }
            Action::Delete { search: rows } => search = Some(rows),
        }
        let has_trigger = self.catalog.get_triggers().any(|trigger| trigger.table_id == table_id);
        let get_id = |assignment: &Assignment| table.columns[assignment.column_index].id;
        let assigned_columns = match assignments {
            [] => ColumnMask::default(),
            _ if has_trigger => ColumnMask::ALL,
            _ => assignments.iter().chain(&rules.generated_columns).map(get_id).collect(),
        };
        let is_delete = matches!(action, Action::Delete { .. });
        self.access.writes.push(TableWrite {
            table_id,
            inserts_rows: search.is_none(),
            changed_columns: if is_delete { ColumnMask::ALL } else { assigned_columns },
        });

        // Assigning a column counts as reading it, except in an increment.
        let mut used_columns = ColumnMask::default();
        if has_trigger && search.is_some() {
            used_columns = ColumnMask::ALL;
        }
        let filter = search.and_then(|search| search.filter.as_ref());
        let has_only_keys = filter.is_some_and(|filter| {
            !filter.has_subquery() && is_key_condition(filter, table, SourceId::TARGET)
        });
        if !has_only_keys || !assignments.iter().all(is_increment) {
            used_columns |= assigned_columns;
            expressions.extend(assignments.iter().map(|assignment| &assignment.value));
        }
        let target_use = SourceUse { used_columns, is_locking: true, ..SourceUse::default() };
        self.uses.insert(SourceId::TARGET, target_use);
        let target = FromItem::Table { id: SourceId::TARGET, table_id };
        let items = Vec::from_iter(
            search.into_iter().flat_map(|search| [&target].into_iter().chain(&search.joined)),
        );
        let keyed_ids = Vec::from_iter(self.is_merge_clause.then_some(SourceId::TARGET));
        self.add_block(
            &items,
            filter,
            expressions,
            Restriction { keyed_ids, ..Restriction::default() },
        );
        if has_arbiter {
            let used_columns = self.uses[&SourceId::TARGET].used_columns;
            self.add_conflict_lookup(
                table_id,
                if assignments.is_empty() { ColumnMask::default() } else { used_columns },
            );
        }
    }

    fn add_conflict_lookup(&mut self, table_id: Oid, used_columns: ColumnMask) {
        let scan = TableScan {
            table_id,
            kind: ScanKind::Lookup,
            columns: used_columns | ColumnMask::EXISTENCE,
            is_locking: true,
            needs_probe: false,
        };
        let tables = vec![(SourceId::TARGET, table_id)];
        let restriction = Rc::new(Restriction { tables, ..Restriction::default() });
        self.add_scan(scan, SourceId::TARGET, restriction, None);
    }

    fn add_independent_query(&mut self, query: &Query) {
        self.add_query(query, None, &Restriction::default());
    }

    /// `item_id` is that of the `FROM` item whose rows `query` computes.
    fn add_query(&mut self, query: &Query, item_id: Option<SourceId>, outer: &Restriction) {
        query.common_tables.iter().for_each(|table| self.add_independent_query(&table.query));
        match &query.body {
            QueryBody::Select(select) => {
                if let Some(limit) = find_claim_limit(query, select) {
                    self.access.claim_limit = Some(Box::new(limit.clone()));
                }
                self.add_select(select, item_id, outer)
            }
            QueryBody::Values(rows) => {
                rows.iter().flatten().for_each(|expr| self.add_expr(expr, outer))
            }
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().for_each(|operand| self.add_query(operand, item_id, outer))
            }
        }
    }

    fn add_select(&mut self, select: &Select, item_id: Option<SourceId>, outer: &Restriction) {
        let mut restriction = self.copy_restriction(outer);
        if let Some(id) = item_id {
            let move_inside = |condition: Rc<Condition>| match condition.sources.contains(&id) {
                true if !self.try_copy_nodes(condition.node_count) => None,
                true => push_down(&condition.expr, id, select).map(create_condition),
                false => Some(condition),
            };
            restriction.conditions =
                restriction.conditions.into_iter().filter_map(move_inside).collect();
        }
        // The binder locks the rows of a subquery through the rowids among its outputs.
        for (index, output) in select.outputs.iter().enumerate() {
            if item_id.is_some_and(|id| self.locked_outputs.contains(&(id, index))) {
                self.add_columns(output, Usage::Lock);
            }
        }
        let mut uses = Vec::from_iter(&select.outputs);
        uses.extend(select.order_by.iter().map(|key| &key.expr));
        if let Some(grouping) = &select.grouping {
            uses.extend(grouping.keys.iter().chain(&grouping.having));
        }
        for count in select.limit.iter().chain(&select.offset) {
            self.add_expr(count, &Restriction::default());
        }
        self.add_block(&Vec::from_iter(&select.from), select.filter.as_ref(), uses, restriction);
    }

    /// Adds the join of `items`, and the expressions `uses` that are computed from its rows.
    fn add_block<'e>(
        &mut self,
        items: &[&'e FromItem],
        filter: Option<&'e Expr>,
        uses: impl IntoIterator<Item = &'e Expr>,
        mut restriction: Restriction,
    ) {
        let block = Block::new(items, filter);
        let optional_ids = Vec::from_iter(
            (block.optional_items.iter())
                .flat_map(|(item, _)| item.get_leaves())
                .filter_map(FromItem::get_id),
        );
        for item in &block.required_items {
            if let FromItem::Table { id, table_id } = item {
                restriction.tables.push((*id, *table_id));
            }
        }
        let conjuncts = block.conditions.iter().flat_map(|condition| condition.get_conjuncts());
        let conjuncts = conjuncts.filter(|conjunct| {
            !conjunct.has_subquery()
                || (self.try_copy_nodes(0) && self.try_copy_nodes(count_nodes(conjunct)))
        });
        restriction.conditions.extend(conjuncts.cloned().map(create_condition));
        // A condition can hold just because an outer join has found no row.
        (restriction.conditions)
            .retain(|condition| !condition.sources.iter().any(|id| optional_ids.contains(id)));
        self.keys.add_keyed_items(&block.required_items, &mut restriction);

        let conditions = block.conditions.iter().chain(&block.full_join_conditions).copied();
        let arguments = block.required_items.iter().filter_map(|item| match item {
            FromItem::Function { call, .. } => Some(&call.arguments),
            _ => None,
        });
        // A row of a subquery also matters if it makes the condition around that query false.
        let mut subquery_restriction = restriction.clone();
        subquery_restriction.conditions.retain(|condition| !condition.has_subquery);
        for expr in uses.into_iter().chain(conditions).chain(arguments) {
            self.add_expr(expr, &subquery_restriction);
        }
        // The condition of an outer join may use the columns of any other item.
        for condition in block.optional_items.iter().filter_map(|(_, condition)| *condition) {
            self.add_columns(condition, Usage::Value);
        }
        for &(item, condition) in block.optional_items.iter().rev() {
            let restriction = self.copy_restriction(&restriction);
            self.add_block(&[item], condition, [], restriction);
        }
        let restriction = Rc::new(restriction);
        for item in block.required_items {
            match item {
                FromItem::Table { id, table_id } => self.add_table(*id, *table_id, &restriction),
                FromItem::Subquery { id, query } => self.add_query(query, Some(*id), &restriction),
                FromItem::CommonTable { .. }
                | FromItem::Function { .. }
                | FromItem::Computed { .. }
                | FromItem::Join(_) => {}
            }
        }
    }

    fn add_expr(&mut self, expr: &Expr, restriction: &Restriction) {
        self.add_columns(expr, Usage::Value);
        for query in list_subqueries(expr) {
            self.add_query(query, None, restriction);
        }
    }

    /// Returns whether the budget permits a copy of `node_count` nodes.
    fn try_copy_nodes(&mut self, node_count: usize) -> bool {
        self.copied_node_count += node_count;
        self.copied_node_count <= MAX_COPIED_NODE_COUNT
    }

    fn copy_restriction(&mut self, restriction: &Restriction) -> Restriction {
        match self.try_copy_nodes(restriction.tables.len() + restriction.conditions.len()) {
            true => restriction.clone(),
            false => Restriction::default(),
        }
    }

    /// Adds the columns of `expr` outside its subqueries.
    fn add_columns(&mut self, expr: &Expr, usage: Usage) {
        let operand_usage = match &expr.kind {
            ExprKind::Column(column) => {
                let source_use = self.uses.entry(column.source).or_default();
                match (column.field, usage) {
                    (Field::Table { id, .. }, _) => {
                        source_use.used_columns |= ColumnMask::from_iter([id]);
                        source_use.tested_columns |=
                            (usage == Usage::Test).then_some(id).into_iter().collect();
                    }
                    (Field::Rowid, Usage::Lock) => source_use.is_locking = true,
                    (Field::Output(index), Usage::Lock) => {
                        _ = self.locked_outputs.insert((column.source, index))
                    }
                    _ => {}
                }
                return;
            }
            ExprKind::Call { callee, .. } if callee.get_name() == internal::LOCK_ROW.name => {
                self.access.skipping_lock_count += usize::from(internal::skips_locked_rows(callee));
                Usage::Lock
            }
            _ if expr.data_type == Type::Bool && is_order_independent(expr) => Usage::Value,
            _ if expr.data_type == Type::Bool => Usage::Test,
            _ => usage,
        };
        expr.get_operands()
            .into_iter()
            .for_each(|operand| self.add_columns(operand, operand_usage));
    }

    fn add_table(&mut self, source: SourceId, table_id: Oid, restriction: &Rc<Restriction>) {
        let Ok(table) = self.catalog.get_table(table_id) else { return };
        // These include the conditions of the enclosing queries.
        let is_own = |condition: &&Rc<Condition>| {
            condition.sources.contains(&source)
                && !condition.expr.has_callee(&internal::skips_locked_rows)
        };
        for condition in restriction.conditions.iter().filter(is_own) {
            self.add_columns(&condition.expr, Usage::Value);
        }
        let SourceUse { used_columns, tested_columns, is_locking } =
            self.uses.get(&source).copied().unwrap_or_default();
        let search = TableScan {
            table_id,
            kind: ScanKind::Search,
            columns: used_columns | ColumnMask::EXISTENCE,
            is_locking,
            needs_probe: !is_locking,
        };
        let select_conditions = |is_kept: &dyn Fn(&Expr) -> bool| {
            let mut restriction = Restriction::clone(restriction);
            (restriction.conditions).retain(|condition| {
                !condition.sources.contains(&source) || is_kept(&condition.expr)
            });
            Rc::new(restriction)
        };
        let is_keyed = restriction.keyed_ids.contains(&source);
        let lookup_condition =
            self.keys.prove_lookup(table, source, restriction).filter(|_| !is_keyed).map(Rc::new);
        if is_keyed || lookup_condition.is_some() {
            // The statement also depends on a row that has the key and fails another condition.
            let keys = select_conditions(&|condition| is_key_condition(condition, table, source));
            let may_reject_rows = keys.conditions.len() < restriction.conditions.len();
            // The clauses of `MERGE` lock the rows that they use.
            let is_locking = is_locking || self.merge_target_id == Some(source);
            let needs_probe =
                !is_locking || may_reject_rows || self.merge_target_id == Some(source);
            let scan = TableScan { kind: ScanKind::Lookup, is_locking, needs_probe, ..search };
            self.add_scan(scan, source, keys, lookup_condition.clone());
        }
        if is_keyed {
            return;
        }
        self.add_scan(search, source, restriction.clone(), lookup_condition.clone());
        // A bound may be an early value, which hides exactly the later rows. A claim may skip any row.
        let is_claim = is_locking && self.access.skipping_lock_count > 0;
        if !tested_columns.is_empty() && !is_claim {
            let scan = TableScan {
                kind: ScanKind::Candidates,
                columns: tested_columns,
                needs_probe: true,
                ..search
            };
            self.add_scan(scan, source, select_conditions(&is_order_independent), lookup_condition);
        }
    }

    fn add_scan(
        &mut self,
        scan: TableScan,
        source: SourceId,
        restriction: Rc<Restriction>,
        lookup_condition: Option<Rc<Expr>>,
    ) {
        let probe = OnceCell::new();
        self.access.scans.push(ScanPlan { scan, source, restriction, lookup_condition, probe });
    }
}

/// The operands of the joins of one query.
#[derive(Default)]
pub(super) struct Block<'e> {
    /// Those that have a row in each row of the join. None is a join itself.
    pub required_items: Vec<&'e FromItem>,
    /// The nullable operands, each with the condition that its rows must meet to have an effect.
    pub optional_items: Vec<(&'e FromItem, Option<&'e Expr>)>,
    /// Each row of the join meets them.
    pub conditions: Vec<&'e Expr>,
    full_join_conditions: Vec<&'e Expr>,
}

impl<'e> Block<'e> {
    pub fn new(items: &[&'e FromItem], filter: Option<&'e Expr>) -> Self {
        let mut block = Self { conditions: Vec::from_iter(filter), ..Self::default() };
        items.iter().for_each(|item| block.add_item(item));
        block
    }

    fn add_item(&mut self, item: &'e FromItem) {
        let FromItem::Join(join) = item else { return self.required_items.push(item) };
        let (left, right, condition) = (&join.left, &join.right, join.condition.as_ref());
        match join.kind {
            JoinKind::Inner => {
                self.conditions.extend(condition);
                self.add_item(left);
                self.add_item(right);
            }
            JoinKind::Left => {
                self.add_item(left);
                self.optional_items.push((right, condition));
            }
            JoinKind::Right => {
                self.add_item(right);
                self.optional_items.push((left, condition));
            }
            JoinKind::Full => {
                self.optional_items.extend([(left, None), (right, None)]);
                self.full_join_conditions.extend(condition);
            }
        }
    }
}

fn find_merge_target(statement: &Statement) -> Option<SourceId> {
    let Step::Query(query) = &statement.stored_tables[statement.merge_table_index?].step else {
        return None;
    };
    let FromItem::Join(join) = query.as_select()?.from.first()? else { return None };
    join.right.get_id()
}

/// Returns the `FROM` items outside `expr` to which it refers.
pub(super) fn list_sources(expr: &Expr) -> Vec<SourceId> {
    fn add_sources(expr: &Expr, sources: &mut BTreeSet<SourceId>) {
        sources.extend(expr.as_column().map(|column| column.source));
        let outer_columns = expr.get_query().map(|query| query.find_outer_references().columns);
        let operands = expr.get_operands().into_iter().chain(outer_columns.iter().flatten());
        operands.for_each(|operand| add_sources(operand, sources));
    }
    let mut sources = BTreeSet::new();
    add_sources(expr, &mut sources);
    sources.into_iter().collect()
}

pub(super) fn create_condition(expr: Expr) -> Rc<Condition> {
    let sources = list_sources(&expr);
    let (node_count, has_subquery) = (count_nodes(&expr), expr.has_subquery());
    Rc::new(Condition { expr, sources, node_count, has_subquery })
}

fn count_nodes(expr: &Expr) -> usize {
    let mut node_count = 0;
    expr.visit(&mut |_| node_count += 1);
    node_count
}

/// Returns the subqueries of `expr` that no other one contains.
fn list_subqueries(expr: &Expr) -> Vec<&Query> {
    let inner_queries = expr.get_operands().into_iter().flat_map(list_subqueries);
    expr.get_query().into_iter().chain(inner_queries).collect()
}

/// Returns whether `test` would have the same result if a source had issued its values in another order.
fn is_order_independent(test: &Expr) -> bool {
    let is_column = |operand: &Expr| operand.skip_relabeling().as_column().is_some();
    let is_atom = |operand: &Expr| is_column(operand) || list_sources(operand).is_empty();
    let is_zero = |operand: &Expr| {
        let mut operand = operand;
        while let ExprKind::Cast { operand: inner, .. } = &operand.kind {
            operand = inner;
        }
        operand.as_constant().is_some_and(|value| match value {
            Value::Int(integer) => *integer == 0,
            Value::Numeric(number) => *number == 0.into(),
            _ => false,
        })
    };
    let is_uncorrelated = |query: &Query| query.find_outer_references().columns.is_empty();
    match &test.kind {
        ExprKind::And(tests) | ExprKind::Or(tests) => tests.iter().all(is_order_independent),
        ExprKind::Not(test) | ExprKind::IsBoolean { operand: test, .. } => {
            is_order_independent(test)
        }
        ExprKind::Compare { left, right, .. } if is_inequality(test) => {
            (is_zero(left) || is_zero(right)) && is_atom(left) && is_atom(right)
        }
        ExprKind::InQuery { operands, query } => {
            operands.iter().all(is_atom) && is_uncorrelated(query)
        }
        ExprKind::Compare { .. }
        | ExprKind::IsDistinct { .. }
        | ExprKind::IsNull(_)
        | ExprKind::InList { .. } => test.get_operands().into_iter().all(is_atom),
        _ => is_atom(test),
    }
}

fn is_inequality(test: &Expr) -> bool {
    matches!(
        &test.kind,
        ExprKind::Compare { operator, .. } | ExprKind::CompareRows { operator, .. }
            if !matches!(operator, Comparison::Equal | Comparison::NotEqual)
    )
}

/// Returns whether `condition` may give the values of a unique key of `table`, which is the item `source`.
fn is_key_condition(condition: &Expr, table: &Table, source: SourceId) -> bool {
    let is_key_column = |id| {
        let mut keys =
            table.indexes.iter().filter(|index| index.is_unique).flat_map(|index| &index.keys);
        keys.any(|key| key.get_column_id().is_none_or(|key_id| key_id == id))
    };
    let is_other_column = |node: &Expr| {
        node.as_column().is_some_and(|column| {
            column.source == source
                && matches!(column.field, Field::Table { id, .. } if !is_key_column(id))
        })
    };
    !condition.contains(&is_inequality) && !condition.contains(&is_other_column)
}

/// Returns the `LIMIT` of `select`, the body of `query`, if each row that it locks counts toward it.
fn find_claim_limit<'a>(query: &Query, select: &'a Select) -> Option<&'a Expr> {
    let lock = select.filter.as_ref()?.get_callee()?;
    select.limit.as_ref().filter(|limit| {
        internal::skips_locked_rows(lock)
            && select.offset.is_none()
            && !limit.is_row_dependent()
            && is_repeatable(limit)
            && query.find_outer_references().columns.is_empty()
    })
}
