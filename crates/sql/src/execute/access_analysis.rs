//! Finds the [`TableAccess`] of a statement.
//!
//! Every occurrence of a table is a scan of all its rows, ordered by all columns that it reads. The
//! rules here only narrow that, so a form that they do not know costs precision and no correctness.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql_parser::ast::{JoinKind, TriggerOperation};
use celldb_sql_types::Category;

use super::key_lookup::KeyAnalysis;
use super::table_access::{
    ColumnMask, Condition, Restriction, ScanPlan, TableAccess, TableScan, TableWrite, ValueSource,
    is_repeatable, is_variable_bound,
};
use crate::catalog::{Catalog, Column, Oid, Table};
use crate::routine::internal;
use crate::tree::{
    Action, AggregateFunction, Assignment, ColumnRef, Comparison, Expr, ExprKind, Field, FromItem,
    InsertSource, Modification, Query, QueryBody, Select, SourceId, Statement, Step, push_down,
};

/// The aggregates whose result tells nothing about the order of their arguments.
const ADDITIVE_AGGREGATES: [&str; 3] = ["avg", "count", "sum"];

/// Each subquery gets a copy of the conditions around it. Beyond this total, it gets none, so that the
/// work and the memory stay linear in the size of the statement.
const MAX_COPIED_NODE_COUNT: usize = 20_000;

/// What a value may be used for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Usage {
    /// It is tested alone, matched for equality, added up, or returned from a row already chosen.
    Neutral,
    Ordering,
    /// It is a rowid, whose row is locked.
    Locking,
}

/// Who reads the outputs of a query.
#[derive(Clone, Copy)]
enum Consumer {
    Unknown,
    /// The query around the `FROM` item with this id.
    Item(SourceId),
}

struct Analysis<'a> {
    catalog: &'a Catalog,
    keys: KeyAnalysis<'a>,
    access: TableAccess,
    /// Each with a column id for a table, and with an index for a subquery.
    column_uses: BTreeSet<(SourceId, Usage, i32)>,
    copied_node_count: usize,
    /// Whether the steps are the clauses of `MERGE`, which write the rows that its join has found.
    is_merge_clause: bool,
    /// The target in that join, which cannot order its rows.
    merge_target_id: Option<SourceId>,
}

impl TableAccess {
    pub fn new(statement: &Statement, catalog: &Catalog) -> Self {
        let mut analysis = Analysis {
            catalog,
            keys: KeyAnalysis::new(statement, catalog),
            access: Self::default(),
            column_uses: BTreeSet::new(),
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
        let Modification { table_id, action, returning, .. } = modification;
        let mut expressions = Vec::from_iter(returning);
        let (search, assignments) = match action {
            Action::Insert { source, on_conflict } => {
                self.access.writes.push(TableWrite { table_id: *table_id, updated_columns: None });
                self.access.looked_up_table_ids.extend(on_conflict.as_ref().map(|_| *table_id));
                match source {
                    InsertSource::Values(rows) => expressions.extend(rows.iter().flatten()),
                    InsertSource::Query { query, row, .. } => {
                        self.add_independent_query(query);
                        expressions.extend(row);
                    }
                }
                for update in on_conflict.iter().flat_map(|conflict| &conflict.update) {
                    expressions.extend(update.assignments.iter().map(|item| &item.value));
                    expressions.extend(&update.filter);
                }
                (None, &[][..])
            }
            Action::Update { search, assignments } => {
                let updated_columns = Some(self.find_updated_columns(modification, assignments));
                self.access.writes.push(TableWrite { table_id: *table_id, updated_columns });
                (Some(search), &assignments[..])
            }
            Action::Delete { search } => (Some(search), &[][..]),
        };
        expressions.extend(assignments.iter().map(|assignment| &assignment.value));
        let target = FromItem::Table { id: SourceId::TARGET, table_id: *table_id };
        let items = Vec::from_iter(
            search.into_iter().flat_map(|search| [&target].into_iter().chain(&search.joined)),
        );
        let filter = search.and_then(|search| search.filter.as_ref());
        self.column_uses.insert((SourceId::TARGET, Usage::Locking, 0));
        let uses = expressions.into_iter().map(|expr| (expr, Usage::Neutral));
        let keyed_ids = Vec::from_iter(self.is_merge_clause.then_some(SourceId::TARGET));
        self.add_block(&items, filter, uses, Restriction { keyed_ids, ..Restriction::default() });
        self.column_uses.retain(|(source, ..)| *source != SourceId::TARGET);
    }

    fn find_updated_columns(
        &self,
        Modification { table_id, rules, .. }: &Modification,
        assignments: &[Assignment],
    ) -> ColumnMask {
        let has_trigger = (self.catalog.get_triggers()).any(|trigger| {
            trigger.table_id == *table_id
                && trigger.is_before
                && trigger.operations.contains(&TriggerOperation::Update)
        });
        match self.catalog.get_table(*table_id) {
            Ok(table) if !has_trigger => (assignments.iter().chain(&rules.generated_columns))
                .filter(|assignment| !is_increment(assignment))
                .map(|assignment| table.columns[assignment.column_index].id)
                .collect(),
            _ => ColumnMask::ALL,
        }
    }

    fn add_independent_query(&mut self, query: &Query) {
        self.add_query(query, Consumer::Unknown, &Restriction::default());
    }

    fn add_query(&mut self, query: &Query, consumer: Consumer, outer: &Restriction) {
        query.common_tables.iter().for_each(|table| self.add_independent_query(&table.query));
        match &query.body {
            QueryBody::Select(select) => {
                if let Some(limit) = find_claim_limit(query, select) {
                    self.access.claim_limit = Some(Box::new(limit.clone()));
                }
                self.add_select(select, consumer, outer)
            }
            QueryBody::Values(rows) => {
                rows.iter().flatten().for_each(|expr| self.add_expr(expr, Usage::Ordering, outer))
            }
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().for_each(|operand| self.add_query(operand, consumer, outer))
            }
        }
    }

    fn add_select(&mut self, select: &Select, consumer: Consumer, outer: &Restriction) {
        let mut restriction = self.copy_restriction(outer);
        if let Consumer::Item(id) = consumer {
            let move_inside = |condition: Rc<Condition>| match condition.sources.contains(&id) {
                true if !self.try_copy_nodes(condition.node_count) => None,
                true => push_down(&condition.expr, id, select).map(create_condition),
                false => Some(condition),
            };
            restriction.conditions =
                restriction.conditions.into_iter().filter_map(move_inside).collect();
        }
        let get_usage = |index: usize| match consumer {
            Consumer::Item(id) => [Usage::Locking, Usage::Ordering]
                .into_iter()
                .find(|&usage| self.column_uses.contains(&(id, usage, index as i32)))
                .unwrap_or(Usage::Neutral),
            Consumer::Unknown if select.limit.is_some() && is_sorted(select) => Usage::Neutral,
            Consumer::Unknown => Usage::Ordering,
        };
        let outputs = select.outputs.iter().enumerate();
        let mut uses = Vec::from_iter(outputs.map(|(index, expr)| (expr, get_usage(index))));
        uses.extend(select.order_by.iter().map(|key| (&key.expr, Usage::Ordering)));
        if let Some(grouping) = &select.grouping {
            uses.extend(grouping.keys.iter().map(|key| (key, Usage::Neutral)));
            uses.extend(grouping.having.iter().flat_map(list_condition_uses));
        }
        for count in select.limit.iter().chain(&select.offset) {
            self.add_expr(count, Usage::Ordering, &Restriction::default());
        }
        self.add_block(&Vec::from_iter(&select.from), select.filter.as_ref(), uses, restriction);
    }

    /// Adds the join of `items`, and the expressions `uses` that are computed from its rows.
    fn add_block<'e>(
        &mut self,
        items: &[&'e FromItem],
        filter: Option<&'e Expr>,
        uses: impl IntoIterator<Item = (&'e Expr, Usage)>,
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

        let conditions = block.conditions.iter().chain(&block.full_join_conditions);
        let arguments = block.required_items.iter().filter_map(|item| match item {
            FromItem::Function { call, .. } => Some((&call.arguments, Usage::Ordering)),
            _ => None,
        });
        let conditions = conditions.flat_map(|condition| list_condition_uses(condition));
        // A row of a subquery also matters if it makes the condition around that query false.
        let mut subquery_restriction = restriction.clone();
        subquery_restriction.conditions.retain(|condition| !condition.has_subquery);
        for (expr, usage) in uses.into_iter().chain(conditions).chain(arguments) {
            self.add_expr(expr, usage, &subquery_restriction);
        }
        // The condition of an outer join may order the rows of any other item.
        for condition in block.optional_items.iter().filter_map(|(_, condition)| *condition) {
            list_condition_uses(condition).for_each(|(expr, usage)| self.add_columns(expr, usage));
        }
        for &(item, condition) in block.optional_items.iter().rev() {
            let restriction = self.copy_restriction(&restriction);
            self.add_block(&[item], condition, [], restriction);
        }
        let restriction = Rc::new(restriction);
        for item in block.required_items {
            match item {
                FromItem::Table { id, table_id } => self.add_table(*id, *table_id, &restriction),
                FromItem::Subquery { id, query } => {
                    self.add_query(query, Consumer::Item(*id), &restriction)
                }
                FromItem::CommonTable { .. }
                | FromItem::Function { .. }
                | FromItem::Computed { .. }
                | FromItem::Join(_) => {}
            }
        }
    }

    fn add_expr(&mut self, expr: &Expr, usage: Usage, restriction: &Restriction) {
        self.add_columns(expr, usage);
        for query in list_subqueries(expr) {
            self.add_query(query, Consumer::Unknown, restriction);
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
                let number = match column.field {
                    Field::Table { id, .. } => id.into(),
                    Field::Output(index) => index as i32,
                    Field::Rowid if usage == Usage::Locking => 0,
                    Field::Rowid | Field::HasConflict => return,
                };
                self.column_uses.insert((column.source, usage, number));
                return;
            }
            ExprKind::Call { callee, .. } if callee.get_name() == internal::LOCK_ROW.name => {
                self.access.skipping_lock_count += usize::from(internal::skips_locked_rows(callee));
                Usage::Locking
            }
            ExprKind::Aggregate(aggregate) => {
                let name = match &aggregate.function {
                    AggregateFunction::Native { name, .. } => name,
                    AggregateFunction::Custom(callee) => callee.get_name(),
                };
                let is_additive = aggregate.window.is_none() && ADDITIVE_AGGREGATES.contains(&name);
                if is_additive { Usage::Neutral } else { Usage::Ordering }
            }
            ExprKind::Compare { .. } | ExprKind::CompareRows { .. } => get_test_usage(expr),
            _ => usage,
        };
        expr.get_operands()
            .into_iter()
            .for_each(|operand| self.add_columns(operand, operand_usage));
    }

    fn add_table(&mut self, source: SourceId, table_id: Oid, restriction: &Rc<Restriction>) {
        let Ok(table) = self.catalog.get_table(table_id) else { return };
        let is_lookup = restriction.keyed_ids.contains(&source);
        self.access.looked_up_table_ids.extend(is_lookup.then_some(table_id));
        let is_locking = self.column_uses.contains(&(source, Usage::Locking, 0));
        // The locks do not show the rows beyond a bound, but a claim may skip any row.
        let is_claim = is_locking && self.access.skipping_lock_count > 0;
        let ordering_columns = Vec::from_iter(table.columns.iter().filter(|column| {
            self.column_uses.contains(&(source, Usage::Ordering, column.id.into()))
                && !matches!(column.data_type.get_category(), Category::Boolean | Category::Enum)
        }));
        if is_lookup
            && (ordering_columns.is_empty()
                || self.merge_target_id == Some(source)
                || self.keys.has_listed_keys(table, source, restriction))
        {
            return;
        }
        let find_source = |column: &&Column| self.find_value_source(table_id, column);
        let has_bound = (restriction.conditions.iter()).any(|condition| {
            condition.sources.contains(&source) && condition.expr.contains(&is_variable_bound)
        });
        let scan = TableScan {
            table_id,
            ordering_columns: ordering_columns.iter().map(|column| column.id).collect(),
            ordering_sources: ordering_columns.iter().map(find_source).collect(),
            required_source: None,
            is_lookup,
            is_locking,
            needs_probe: !is_locking || is_lookup || (has_bound && !is_claim),
        };
        let mut scans = vec![(scan, restriction.clone())];

        // A client may write its early value into the statement's text.
        let list_bounded = |condition: &Condition| match condition.sources.contains(&source) {
            true if !is_claim => list_bounded_columns(&condition.expr, source, table),
            _ => BTreeSet::new(),
        };
        let conditions = restriction.conditions.iter();
        for index in BTreeSet::from_iter(conditions.flat_map(|condition| list_bounded(condition))) {
            let column = &table.columns[index];
            let Some(value_source) = find_source(&column) else { continue };
            let mut restriction = Restriction::clone(restriction);
            restriction.conditions.retain(|condition| !list_bounded(condition).contains(&index));
            let scan = TableScan {
                table_id,
                ordering_columns: ColumnMask::from_iter([column.id]),
                ordering_sources: Some(vec![value_source]),
                required_source: Some(value_source),
                is_lookup,
                is_locking,
                needs_probe: true,
            };
            scans.push((scan, Rc::new(restriction)));
        }
        let lookup_condition =
            self.keys.prove_lookup(table, source, restriction).filter(|_| !is_lookup).map(Rc::new);
        self.access.scans.extend(scans.into_iter().map(|(scan, restriction)| ScanPlan {
            scan,
            source,
            restriction,
            lookup_condition: lookup_condition.clone(),
            probe: OnceCell::new(),
        }));
    }

    /// Returns `None` if `column` may hold the values of any source.
    fn find_value_source(&self, table_id: Oid, column: &Column) -> Option<ValueSource> {
        if column.data_type.get_category() == Category::DateTime {
            return Some(ValueSource::Clock);
        }
        let sequence = self.catalog.get_sequences().find(|sequence| {
            sequence
                .owner
                .is_some_and(|owner| (owner.table_id, owner.column_id) == (table_id, column.id))
        });
        sequence.map(|sequence| ValueSource::Sequence(sequence.id))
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

/// Returns whether `assignment` only adds a given amount to its column, or subtracts one.
fn is_increment(Assignment { column_index, value }: &Assignment) -> bool {
    let mut value = value;
    while let ExprKind::Cast { operand, .. } = &value.kind {
        value = operand;
    }
    let is_own_column = |column: ColumnRef| {
        column.source == SourceId::TARGET
            && matches!(column.field, Field::Table { index, .. } if index == *column_index)
    };
    value.get_callee().is_some_and(|callee| ["+", "-"].contains(&callee.get_name()))
        && value.references(is_own_column)
        && is_repeatable(value)
}

/// Returns the indexes of the columns of `table`, the item `source`, whose later values a constant in
/// `condition` can exclude. Those of a sequence may descend, and times do not.
fn list_bounded_columns(condition: &Expr, source: SourceId, table: &Table) -> BTreeSet<usize> {
    let mut indexes = BTreeSet::new();
    condition.visit(&mut |test| {
        let ExprKind::Compare { operator, left, right } = &test.kind else { return };
        let (lesser, greater) = match operator {
            Comparison::Less | Comparison::LessOrEqual => (left, right),
            Comparison::Greater | Comparison::GreaterOrEqual => (right, left),
            Comparison::Equal | Comparison::NotEqual => return,
        };
        let (operand, is_upper_bound) = match (lesser.as_constant(), greater.as_constant()) {
            (_, Some(_)) => (lesser, true),
            (Some(_), None) => (greater, false),
            (None, None) => return,
        };
        operand.visit(&mut |node| {
            if let Some(column) = node.as_column().filter(|column| column.source == source)
                && let Field::Table { index, .. } = column.field
                && (is_upper_bound
                    || table.columns[index].data_type.get_category() != Category::DateTime)
            {
                indexes.insert(index);
            }
        });
    });
    indexes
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

fn list_condition_uses(condition: &Expr) -> impl Iterator<Item = (&Expr, Usage)> {
    condition.get_conjuncts().into_iter().map(|conjunct| (conjunct, get_test_usage(conjunct)))
}

/// A test orders no rows if it has only one column and no variable bound, or matches columns for equality.
fn get_test_usage(test: &Expr) -> Usage {
    let is_column = |operand: &Expr| operand.skip_relabeling().as_column().is_some();
    let is_match = match &test.kind {
        ExprKind::Compare { operator: Comparison::Equal, left, right } => {
            is_column(left) && is_column(right)
        }
        ExprKind::InQuery { operands, .. } => operands.iter().all(is_column),
        _ => false,
    };
    let first_column = OnceCell::new();
    let has_second_operand = test.contains(&|node| {
        node.get_query().is_some()
            || node.as_column().is_some_and(|column| *first_column.get_or_init(|| column) != column)
    });
    if is_match || !(has_second_operand || test.contains(&is_variable_bound)) {
        Usage::Neutral
    } else {
        Usage::Ordering
    }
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

fn is_sorted(select: &Select) -> bool {
    !select.order_by.is_empty()
        || matches!(select.find_only_item(), Some(FromItem::Subquery { query, .. }) if query.as_select().is_some_and(is_sorted))
}
