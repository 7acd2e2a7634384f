//! Finds the [`TableAccess`] of a statement.
//!
//! Every occurrence of a table is a search of all its rows, which may order them by each column that it
//! reads. The rules here only narrow that, so a form that they do not know costs precision and no correctness.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{Category, Type, Value};

use super::column_tests::{ColumnTest, LookupTest};
use super::column_uses::{
    ColumnUses, Equalities, Usage, get_column_number, list_identifying_columns,
};
use super::key_lookup::KeyAnalysis;
use super::rejected_rows::{GuardedLookup, UpdateGuard};
use super::stored_columns::TableWrite;
use super::table_access::{
    ColumnMask, Condition, Restriction, ScanKind, ScanPlan, TableAccess, TableScan, is_repeatable,
};
use crate::catalog::{Catalog, Oid, Table};
use crate::routine::internal;
use crate::tree::{
    Action, AggregateFunction, Assignment, Comparison, Expr, ExprKind, Field, FromItem,
    InsertSource, Modification, Query, QueryBody, Select, SourceId, Statement, Step, Subplan,
    push_down,
};

/// Each subquery gets a copy of the conditions around it. Beyond this total, it gets none, so that the
/// work and the memory stay linear in the size of the statement.
const MAX_COPIED_NODE_COUNT: usize = 20_000;

/// Each pass carries the uses of columns across one equality. The last one assumes all possible uses.
const MAX_PASS_COUNT: usize = 6;

/// Who reads the outputs of a query.
#[derive(Clone, Copy)]
enum Consumer {
    Unknown,
    /// The query around the `FROM` item with this id.
    Item(SourceId),
}

struct Analysis<'a> {
    catalog: &'a Catalog,
    subplans: &'a [Subplan],
    keys: KeyAnalysis<'a>,
    access: TableAccess,
    column_uses: ColumnUses,
    equalities: Equalities,
    /// Those of the tables that `add_table` has not reached.
    column_tests: Vec<ColumnTest>,
    /// The uses that `equalities` imply, and that this pass has lacked.
    missing_uses: ColumnUses,
    copied_node_count: usize,
    test_node_count: usize,
    /// Whether the steps are the clauses of `MERGE`, which write the rows that its join has found.
    is_merge_clause: bool,
    /// The target in that join, which cannot order its rows.
    merge_target_id: Option<SourceId>,
    /// See [`list_fully_returned_items`].
    fully_returned_ids: Vec<SourceId>,
}

impl TableAccess {
    pub fn new(statement: &Statement, catalog: &Catalog) -> Self {
        let mut implied_uses = ColumnUses::new();
        let mut analysis = Analysis::run_pass(statement, catalog, &implied_uses);
        for pass_number in 2..=MAX_PASS_COUNT {
            if analysis.missing_uses.is_subset(&implied_uses) {
                break;
            }
            if pass_number == MAX_PASS_COUNT {
                implied_uses.extend(analysis.equalities.list_possible_uses());
            }
            implied_uses.append(&mut analysis.missing_uses);
            analysis = Analysis::run_pass(statement, catalog, &implied_uses);
        }
        analysis.access.mark_inserted_reads(statement, catalog);
        analysis.access
    }
}

impl<'a> Analysis<'a> {
    fn run_pass(statement: &'a Statement, catalog: &'a Catalog, implied_uses: &ColumnUses) -> Self {
        let mut analysis = Analysis {
            catalog,
            subplans: &statement.subplans,
            keys: KeyAnalysis::new(statement, catalog),
            access: TableAccess::default(),
            column_uses: implied_uses.clone(),
            equalities: Equalities::default(),
            column_tests: Vec::new(),
            missing_uses: ColumnUses::new(),
            copied_node_count: 0,
            test_node_count: 0,
            is_merge_clause: false,
            merge_target_id: find_merge_target(statement),
            fully_returned_ids: list_fully_returned_items(statement),
        };
        let stored_steps = statement.stored_tables.iter().map(|table| &table.step);
        for (index, step) in stored_steps.chain([&statement.main]).enumerate() {
            analysis.is_merge_clause = statement.merge_table_index.is_some_and(|join| index > join);
            match step {
                Step::Query(query) => analysis.add_independent_query(query),
                Step::Modification(modification) => {
                    analysis.column_uses.extend(implied_uses);
                    analysis.add_modification(modification)
                }
            }
        }
        let subplans = statement.subplans.iter().map(|subplan| &subplan.query);
        for query in subplans.chain(statement.common_tables.iter().map(|table| &table.query)) {
            analysis.add_independent_query(query);
        }
        analysis.collect_missing_uses();
        analysis
    }

    fn collect_missing_uses(&mut self) {
        self.missing_uses.extend(self.equalities.find_implied_uses(&self.column_uses));
    }

    fn add_modification(&mut self, modification: &Modification) {
        let Modification { table_id, action, returning, .. } = modification;
        self.access.writes.extend(TableWrite::new(modification, self.catalog));
        let mut expressions = Vec::new();
        let (search, assignments) = match action {
            Action::Insert { source, on_conflict } => {
                if on_conflict.is_some() {
                    self.add_conflict_lookup(*table_id);
                }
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
            Action::Update { search, assignments } => (Some(search), &assignments[..]),
            Action::Delete { search } => (Some(search), &[][..]),
        };
        expressions.extend(assignments.iter().map(|assignment| &assignment.value));
        let target = FromItem::Table { id: SourceId::TARGET, table_id: *table_id };
        let items = Vec::from_iter(
            search.into_iter().flat_map(|search| [&target].into_iter().chain(&search.joined)),
        );
        let filter = search.and_then(|search| search.filter.as_ref());
        self.add_guarded_lookup(*table_id, filter, assignments);
        self.column_uses.insert((SourceId::TARGET, Usage::Locking, 0));
        let has_trigger = self.catalog.get_triggers().any(|trigger| trigger.table_id == *table_id);
        let returning =
            returning.iter().filter(|expr| has_trigger || !is_overwritten(expr, assignments));
        let uses = (expressions.into_iter().map(|expr| (expr, Usage::Neutral)))
            .chain(returning.map(|expr| (expr, Usage::Returned)));
        let keyed_ids = Vec::from_iter(self.is_merge_clause.then_some(SourceId::TARGET));
        let earlier_tests = std::mem::take(&mut self.access.lookup_tests);
        self.add_block(&items, filter, uses, Restriction { keyed_ids, ..Restriction::default() });
        self.access.lookup_tests.retain_mut(|test| test.apply_assignments(assignments));
        self.access.lookup_tests.extend(earlier_tests);
        self.column_tests.retain(|test| test.source != SourceId::TARGET);
        self.collect_missing_uses();
        self.equalities.remove_source(SourceId::TARGET);
        self.column_uses.retain(|(source, ..)| *source != SourceId::TARGET);
    }

    fn add_guarded_lookup(
        &mut self,
        table_id: Oid,
        filter: Option<&Expr>,
        assignments: &[Assignment],
    ) {
        let Ok(table) = self.catalog.get_table(table_id) else { return };
        let Some(guard) = UpdateGuard::new(table, filter, assignments, self.subplans) else {
            return;
        };
        let conditions = guard.list_target_conditions().map(create_condition).collect();
        let restriction = Restriction { conditions, ..Restriction::default() };
        if self.keys.has_listed_keys(table, SourceId::TARGET, &restriction) {
            self.access.guarded_lookups.push(GuardedLookup::new(table, guard));
        }
    }

    fn add_conflict_lookup(&mut self, table_id: Oid) {
        let scan = TableScan {
            table_id,
            kind: ScanKind::Lookup,
            sorted_columns: ColumnMask::default(),
            tested_columns: ColumnMask::default(),
            returned_columns: ColumnMask::default(),
            returns_single_row: true,
            is_locking: true,
            is_claim: false,
            needs_probe: false,
            is_only_inserted: false,
            position_source: None,
        };
        let tables = vec![(SourceId::TARGET, table_id)];
        let restriction = Rc::new(Restriction { tables, ..Restriction::default() });
        self.add_scan(scan, SourceId::TARGET, restriction, None);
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
                self.add_select(query, select, consumer, outer)
            }
            QueryBody::Values(rows) => {
                rows.iter().flatten().for_each(|expr| self.add_expr(expr, Usage::Returned, outer))
            }
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().for_each(|operand| self.add_query(operand, consumer, outer))
            }
        }
    }

    fn add_select(
        &mut self,
        query: &Query,
        select: &Select,
        consumer: Consumer,
        outer: &Restriction,
    ) {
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
        let has_single_row = select.limit.as_ref().and_then(Expr::as_constant)
            == Some(&Value::Int(1))
            && query.find_outer_references().columns.is_empty();
        let is_used = |usage, index: usize| match consumer {
            Consumer::Item(id) => self.column_uses.contains(&(id, usage, index as i32)),
            Consumer::Unknown => usage == Usage::Returned,
        };
        let outputs = select.outputs.iter().enumerate();
        let (mut uses, mut other_uses) = (Vec::new(), Vec::new());
        for (index, expr) in outputs {
            use Usage::{Grouped, Locking, Neutral, Returned, Selected, Sorted, Summed, Tested};
            // The subqueries of `expr` are added once, with the first usage.
            let mut usages = [Locking, Sorted, Tested, Returned, Selected, Summed, Grouped]
                .into_iter()
                .filter(|&usage| is_used(usage, index))
                .map(|usage| if usage == Returned && has_single_row { Selected } else { usage });
            uses.push((expr, usages.next().unwrap_or(Neutral)));
            other_uses.extend(usages.map(|usage| (expr, usage)));
        }
        other_uses.into_iter().for_each(|(expr, usage)| self.add_columns(expr, usage));
        uses.extend(select.order_by.iter().map(|key| (&key.expr, Usage::Sorted)));
        if let Some(grouping) = &select.grouping {
            uses.extend(grouping.keys.iter().map(|key| (key, Usage::Grouped)));
            uses.extend(grouping.having.iter().flat_map(list_condition_uses));
        }
        for count in select.limit.iter().chain(&select.offset) {
            self.add_expr(count, Usage::Sorted, &Restriction::default());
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
        self.equalities.keyed_ids.extend(&restriction.keyed_ids);

        let conditions = block.conditions.iter().chain(&block.full_join_conditions);
        let arguments = block.required_items.iter().filter_map(|item| match item {
            FromItem::Function { call, .. } => Some((&call.arguments, Usage::Returned)),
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

    /// Returns whether the separate budget of `column_tests` permits a copy of `test`.
    fn try_copy_test(&mut self, test: &Expr) -> bool {
        if self.test_node_count <= MAX_COPIED_NODE_COUNT {
            self.test_node_count += count_nodes(test);
        }
        self.test_node_count <= MAX_COPIED_NODE_COUNT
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
                let number = match get_column_number(*column) {
                    Some(number) => number,
                    None if column.field == Field::Rowid && usage == Usage::Locking => 0,
                    None => return,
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
                match name {
                    _ if aggregate.window.is_some() => Usage::Sorted,
                    "count" => Usage::Neutral,
                    "avg" | "sum" if usage != Usage::Sorted => Usage::Summed,
                    _ => Usage::Sorted,
                }
            }
            _ if expr.data_type == Type::Bool => {
                let test_usage = get_test_usage(expr);
                if test_usage == Usage::Neutral {
                    self.equalities.add_test(expr);
                }
                if is_inequality(expr) && self.try_copy_test(expr) {
                    self.column_tests.extend(ColumnTest::from_comparison(expr));
                }
                test_usage
            }
            _ => usage,
        };
        expr.get_operands()
            .into_iter()
            .for_each(|operand| self.add_columns(operand, operand_usage));
    }

    /// A sum returns the values of single rows if it adds up an identifying column or a group key, or if
    /// such a column is a group key.
    fn add_identifying_columns(&mut self, source: SourceId, table: &Table) {
        let identifying_ids = list_identifying_columns(table);
        self.equalities.identifying_columns.extend(identifying_ids.iter().map(|&id| (source, id)));
        let has_usage = |usage, id: i32| self.column_uses.contains(&(source, usage, id));
        let has_single_row_groups = identifying_ids.iter().any(|&id| has_usage(Usage::Grouped, id));
        let column_ids = table.columns.iter().map(|column| i32::from(column.id));
        let returned_ids = Vec::from_iter(column_ids.filter(|&id| {
            has_usage(Usage::Summed, id)
                && (has_single_row_groups
                    || identifying_ids.contains(&id)
                    || has_usage(Usage::Grouped, id))
        }));
        self.column_uses.extend(returned_ids.into_iter().map(|id| (source, Usage::Returned, id)));
    }

    fn add_table(&mut self, source: SourceId, table_id: Oid, restriction: &Rc<Restriction>) {
        let Ok(table) = self.catalog.get_table(table_id) else { return };
        self.add_identifying_columns(source, table);
        let column_uses = &self.column_uses;
        let list_columns = |usage| {
            table.columns.iter().enumerate().filter(move |(_, column)| {
                column_uses.contains(&(source, usage, column.id.into()))
                    && !matches!(
                        column.data_type.get_category(),
                        Category::Boolean | Category::Enum
                    )
            })
        };
        // Groups of listed values show no more than one query for each of these values does.
        let is_listed_group = |index: usize, id: i32| {
            column_uses.contains(&(source, Usage::Grouped, id))
                && !self.equalities.identifying_columns.contains(&(source, id))
                && self.keys.has_listed_values(table, index, source, restriction)
        };
        let find_columns = |usage| {
            let may_select_group = usage == Usage::Tested
                || (usage == Usage::Sorted && !self.fully_returned_ids.contains(&source));
            let columns = list_columns(usage).filter(|&(index, column)| {
                may_select_group || !is_listed_group(index, column.id.into())
            });
            columns.map(|(_, column)| column.id).collect::<ColumnMask>()
        };
        let is_locking = self.column_uses.contains(&(source, Usage::Locking, 0));
        let search = TableScan {
            table_id,
            kind: ScanKind::Search,
            sorted_columns: find_columns(Usage::Sorted),
            tested_columns: find_columns(Usage::Tested),
            returned_columns: find_columns(Usage::Returned) | find_columns(Usage::Selected),
            returns_single_row: find_columns(Usage::Returned).is_empty(),
            is_locking,
            is_claim: is_locking && self.access.skipping_lock_count > 0,
            needs_probe: !is_locking,
            is_only_inserted: false,
            position_source: None,
        };
        let select_conditions = |is_kept: fn(&Expr) -> bool| {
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
            self.equalities.keyed_ids.insert(source);
            let has_listed_keys = self.keys.has_listed_keys(table, source, restriction);
            let is_single_row = has_listed_keys
                && !restriction.conditions.iter().any(|condition| {
                    condition.sources.contains(&source) && condition.expr.contains(&is_alternative)
                });
            // The locks do not show the rows that a test rejects.
            let may_reject_rows =
                has_listed_keys && !is_single_row && !search.tested_columns.is_empty();
            // The clauses of `MERGE` lock the rows that they use.
            let is_locking = is_locking || self.merge_target_id == Some(source);
            // The order of the values that the statement lists reveals no more than returning them.
            let sorted_columns = list_columns(Usage::Sorted)
                .filter(|&(index, _)| {
                    !self.keys.has_listed_values(table, index, source, restriction)
                })
                .map(|(_, column)| column.id)
                .collect();
            let scan = TableScan {
                kind: ScanKind::Lookup,
                sorted_columns,
                returned_columns: search.returned_columns | search.sorted_columns,
                returns_single_row: is_single_row,
                is_locking,
                needs_probe: !is_locking || may_reject_rows,
                ..search
            };
            let restriction = match search.tested_columns.is_empty() {
                true => restriction.clone(),
                false => select_conditions(|condition| !condition.contains(&is_inequality)),
            };
            self.add_lookup_tests(table, source, &restriction, &lookup_condition, false);
            self.add_scan(scan, source, restriction, lookup_condition.clone());
        }
        if is_keyed {
            return;
        }
        self.add_scan(search, source, restriction.clone(), lookup_condition.clone());
        // A bound may be an early value, which hides exactly the later rows. A claim may skip any row.
        if !search.tested_columns.is_empty() && !search.is_claim {
            let scan = TableScan { kind: ScanKind::Candidates, needs_probe: true, ..search };
            let restriction = select_conditions(is_order_independent);
            // The host checks no scan of a transaction that has written nothing.
            if source == SourceId::TARGET {
                self.add_lookup_tests(table, source, &restriction, &None, true);
            }
            self.add_scan(scan, source, restriction, lookup_condition);
        }
    }

    /// `restriction` must have no inequality that tests the item `source`.
    fn add_lookup_tests(
        &mut self,
        table: &Table,
        source: SourceId,
        restriction: &Rc<Restriction>,
        lookup_condition: &Option<Rc<Expr>>,
        is_search: bool,
    ) {
        let tests = Vec::from_iter(self.column_tests.extract_if(.., |test| test.source == source));
        if tests.is_empty() {
            return;
        }
        let mut probed = Restriction::clone(restriction);
        probed.conditions.retain(|condition| is_repeatable(&condition.expr));
        let is_exact = self.keys.has_listed_keys(table, source, &probed);
        self.access.lookup_tests.extend(tests.into_iter().map(|test| LookupTest {
            test,
            table_id: table.id,
            restriction: restriction.clone(),
            is_exact,
            is_search,
            lookup_condition: lookup_condition.clone(),
            probe: OnceCell::new(),
        }));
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

/// Returns whether `output` is a column of the target that `assignments` compute without reading a row.
fn is_overwritten(output: &Expr, assignments: &[Assignment]) -> bool {
    let Some(column) = output.as_column().filter(|column| column.source == SourceId::TARGET) else {
        return false;
    };
    assignments.iter().any(|Assignment { column_index, value }| {
        matches!(column.field, Field::Table { index, .. } if index == *column_index)
            && !value.has_subquery()
            && !value.references(|_| true)
    })
}

/// Returns the `FROM` items of a query that returns all of its groups, in ascending order if in any.
/// A function that reads only the first row therefore does not find the newest one.
fn list_fully_returned_items(statement: &Statement) -> Vec<SourceId> {
    let Step::Query(query) = &statement.main else { return Vec::new() };
    let Some(select) = query.as_select().filter(|select| {
        select.limit.is_none()
            && select.offset.is_none()
            && select
                .order_by
                .iter()
                .all(|key| !key.is_descending && key.expr.as_column().is_some())
            && !select.outputs.iter().any(|output| output.contains(&Expr::is_window_call))
    }) else {
        return Vec::new();
    };
    let block = Block::new(&Vec::from_iter(&select.from), None);
    let items = block.optional_items.iter().map(|(item, _)| item).chain(&block.required_items);
    items.filter_map(|item| item.get_id()).collect()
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
pub(super) fn list_subqueries(expr: &Expr) -> Vec<&Query> {
    let inner_queries = expr.get_operands().into_iter().flat_map(list_subqueries);
    expr.get_query().into_iter().chain(inner_queries).collect()
}

fn list_condition_uses(condition: &Expr) -> impl Iterator<Item = (&Expr, Usage)> {
    condition.get_conjuncts().into_iter().map(|conjunct| (conjunct, get_test_usage(conjunct)))
}

fn get_test_usage(test: &Expr) -> Usage {
    if is_order_independent(test) { Usage::Neutral } else { Usage::Tested }
}

/// Returns whether `test` would have the same result if a source had issued its values in another order.
pub(super) fn is_order_independent(test: &Expr) -> bool {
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

pub(super) fn is_inequality(test: &Expr) -> bool {
    matches!(
        &test.kind,
        ExprKind::Compare { operator, .. } | ExprKind::CompareRows { operator, .. }
            if !matches!(operator, Comparison::Equal | Comparison::NotEqual)
    )
}

fn is_alternative(test: &Expr) -> bool {
    matches!(test.kind, ExprKind::Or(_) | ExprKind::InList { .. } | ExprKind::InQuery { .. })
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
