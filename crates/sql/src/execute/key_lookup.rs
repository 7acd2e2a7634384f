//! Finds the `FROM` items whose rows a statement names by the values of a unique key.
//!
//! A value counts if it is computed from constants, parameters, scalar subqueries and the rows of other
//! such items. The keys that a search returns do not: their rows could be ordered by any column.

use std::cell::Cell;
use std::collections::BTreeSet;

use celldb_sql_types::{Type, Value, Volatility};

use super::access_analysis::{Block, create_condition, list_sources};
use super::table_access::{Restriction, is_repeatable};
use crate::bind::{Binder, Parameters};
use crate::catalog::{Catalog, Index, Table};
use crate::routine::{Callee, internal, subplan};
use crate::tree::{
    Action, Comparison, Expr, ExprKind, Field, FromItem, InsertSource, Modification, Query,
    QueryBody, SourceId, Statement, Step,
};

/// These bound the work for long chains of joins and for nested subqueries, which then count as scans.
const MAX_PASS_COUNT: usize = 8;
const MAX_QUERY_DEPTH: usize = 4;

pub(super) struct KeyAnalysis<'a> {
    catalog: &'a Catalog,
    /// The top-level `WITH` queries that have only given rows.
    common_table_ids: BTreeSet<SourceId>,
    stored_table_indexes: BTreeSet<usize>,
    subplan_indexes: BTreeSet<usize>,
    query_depth: Cell<usize>,
}

impl<'a> KeyAnalysis<'a> {
    pub fn new(statement: &Statement, catalog: &'a Catalog) -> Self {
        let mut analysis = Self {
            catalog,
            common_table_ids: BTreeSet::new(),
            stored_table_indexes: BTreeSet::new(),
            subplan_indexes: BTreeSet::new(),
            query_depth: Cell::new(0),
        };
        for _ in 0..MAX_PASS_COUNT {
            let mut has_changed = false;
            for (index, subplan) in statement.subplans.iter().enumerate() {
                if analysis.is_keyed_query(&subplan.query, &[]) {
                    has_changed |= analysis.subplan_indexes.insert(index);
                }
            }
            for table in &statement.common_tables {
                if analysis.is_keyed_query(&table.query, &[]) {
                    has_changed |= analysis.common_table_ids.insert(table.id);
                }
            }
            for (index, table) in statement.stored_tables.iter().enumerate() {
                if table.is_referenced && analysis.is_keyed_step(&table.step) {
                    has_changed |= analysis.stored_table_indexes.insert(index);
                }
            }
            if !has_changed {
                break;
            }
        }
        analysis
    }

    /// Adds those of `items` that `restriction` limits to given rows to its `keyed_ids`.
    pub fn add_keyed_items(&self, items: &[&FromItem], restriction: &mut Restriction) {
        let mut items = items.to_vec();
        for _ in 0..MAX_PASS_COUNT {
            let item_count = items.len();
            items.retain(|item| {
                let is_keyed = self.is_keyed_item(item, restriction);
                restriction.keyed_ids.extend(item.get_id().filter(|_| is_keyed));
                !is_keyed
            });
            if items.len() == item_count {
                break;
            }
        }
    }

    fn is_keyed_item(&self, item: &FromItem, restriction: &Restriction) -> bool {
        match item {
            FromItem::Table { id, table_id } => (self.catalog.get_table(*table_id).ok())
                .and_then(|table| self.prove_lookup(table, *id, restriction))
                .is_some_and(|proof| proof.as_constant() == Some(&Value::Bool(true))),
            FromItem::Subquery { query, .. } => self.is_keyed_query(query, &restriction.keyed_ids),
            FromItem::CommonTable { common_table_id, .. } => {
                self.common_table_ids.contains(common_table_id)
            }
            FromItem::Computed { callee, .. } => {
                subplan::find_index(callee)
                    .is_some_and(|index| self.subplan_indexes.contains(&index))
                    || (callee.get_name() == internal::STORED_ROWS.name
                        && self.stored_table_indexes.contains(&(callee.options[0] as usize)))
            }
            FromItem::Function { call, .. } => {
                let may_search = |callee: &Callee| {
                    callee.volatility == Volatility::Volatile
                        || callee.get_user_function_id().is_some()
                        || subplan::find_index(callee).is_some()
                };
                let name = call.callee.get_name();
                (name.starts_with("unnest") || name.starts_with("json"))
                    && !may_search(&call.callee)
                    && !call.arguments.has_subquery()
                    && !call.arguments.has_callee(&may_search)
                    && is_given(&call.arguments, &restriction.keyed_ids)
            }
            FromItem::Join(_) => false,
        }
    }

    fn is_keyed_step(&self, step: &Step) -> bool {
        let Modification { table_id, action, .. } = match step {
            Step::Query(query) => return self.is_keyed_query(query, &[]),
            Step::Modification(modification) => &**modification,
        };
        match action {
            Action::Insert { source: InsertSource::Values(_), .. } => true,
            Action::Insert { source: InsertSource::Query { query, .. }, .. } => {
                self.is_keyed_query(query, &[])
            }
            Action::Update { search, .. } | Action::Delete { search } => {
                let target = FromItem::Table { id: SourceId::TARGET, table_id: *table_id };
                let items = Vec::from_iter([&target].into_iter().chain(&search.joined));
                self.is_keyed_block(Block::new(&items, search.filter.as_ref()), &[])
            }
        }
    }

    fn is_keyed_query(&self, query: &Query, keyed_ids: &[SourceId]) -> bool {
        let depth = self.query_depth.get();
        let outer_columns = query.find_outer_references().columns;
        if depth == MAX_QUERY_DEPTH
            || !outer_columns.iter().all(|column| is_given(column, keyed_ids))
        {
            return false;
        }
        self.query_depth.set(depth + 1);
        let is_keyed = match &query.body {
            QueryBody::Values(_) => true,
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().all(|operand| self.is_keyed_query(operand, keyed_ids))
            }
            QueryBody::Select(select) => {
                let block = Block::new(&Vec::from_iter(&select.from), select.filter.as_ref());
                self.is_keyed_block(block, keyed_ids)
            }
        };
        self.query_depth.set(depth);
        is_keyed
    }

    fn is_keyed_block(&self, block: Block, keyed_ids: &[SourceId]) -> bool {
        let conjuncts = block.conditions.iter().flat_map(|expr| expr.get_conjuncts());
        let mut restriction = Restriction {
            tables: Vec::new(),
            conditions: conjuncts.cloned().map(create_condition).collect(),
            keyed_ids: keyed_ids.to_vec(),
        };
        self.add_keyed_items(&block.required_items, &mut restriction);
        block.optional_items.is_empty()
            && restriction.keyed_ids.len() == keyed_ids.len() + block.required_items.len()
    }

    /// Returns a condition on the parameters under which `restriction` lists the values of a unique key
    /// of `table`, which is the item `source`.
    pub fn prove_lookup(
        &self,
        table: &Table,
        source: SourceId,
        restriction: &Restriction,
    ) -> Option<Expr> {
        let conditions = (restriction.conditions.iter())
            .filter(|condition| condition.sources.contains(&source))
            .collect::<Vec<_>>();
        if conditions.is_empty() {
            return None;
        }
        let conjuncts = Vec::from_iter(conditions.iter().map(|condition| &condition.expr));
        let matcher =
            KeyMatcher { analysis: self, table, source, keyed_ids: &restriction.keyed_ids };
        let create_binder = || Binder::new(self.catalog, Parameters::new(&[]));
        let bind_key = |index: &Index| create_binder().bind_unique_key(table, index).ok();
        let (total_indexes, partial_indexes): (Vec<_>, Vec<_>) = (table.indexes.iter())
            .filter(|index| index.is_unique && index.is_built())
            .partition(|index| index.predicate.is_none());

        let total_keys = Vec::from_iter(total_indexes.into_iter().filter_map(bind_key));
        let has_key = |conjuncts: &[&Expr]| {
            total_keys.iter().any(|key| matcher.matches_key(conjuncts, &key.keys))
        };
        let has_key_in_each_branch = |conjunct: &&Expr| match &conjunct.kind {
            ExprKind::Or(branches) => {
                branches.iter().all(|branch| has_key(&branch.get_conjuncts()))
            }
            _ => false,
        };
        if has_key(&conjuncts) || conjuncts.iter().any(has_key_in_each_branch) {
            return Some(Expr::from_constant(Value::Bool(true), Type::Bool));
        }

        partial_indexes.into_iter().filter_map(bind_key).find_map(|key| {
            if !matcher.matches_key(&conjuncts, &key.keys) {
                return None;
            }
            let premises = conditions.iter().filter(|condition| {
                condition.sources == [source]
                    && !condition.has_subquery
                    && is_repeatable(&condition.expr)
            });
            let premises = premises.map(|condition| matcher.convert_to_target(&condition.expr));
            let premise = Expr::from_conjuncts(premises.collect())?;
            create_binder().prove_implication(&premise, &key.predicate?).ok()?
        })
    }
}

/// Compares the conditions on the item `source` with the keys of its `table`.
struct KeyMatcher<'a> {
    analysis: &'a KeyAnalysis<'a>,
    table: &'a Table,
    source: SourceId,
    keyed_ids: &'a [SourceId],
}

impl KeyMatcher<'_> {
    fn matches_key(&self, conjuncts: &[&Expr], key_parts: &[Expr]) -> bool {
        (key_parts.iter())
            .all(|part| conjuncts.iter().any(|conjunct| self.lists_values(conjunct, part)))
    }

    /// Returns whether `condition` holds only for given values of `key_part`.
    fn lists_values(&self, condition: &Expr, key_part: &Expr) -> bool {
        let is_key = |expr: &Expr| {
            list_sources(expr) == [self.source]
                && self.convert_to_target(expr.skip_relabeling()) == *key_part.skip_relabeling()
        };
        let is_given = |expr: &Expr| is_given(expr, self.keyed_ids);
        match &condition.kind {
            ExprKind::Compare { operator: Comparison::Equal, left, right } => {
                (is_key(left) && is_given(right)) || (is_key(right) && is_given(left))
            }
            ExprKind::InList { operand, list } => is_key(operand) && list.iter().all(is_given),
            ExprKind::InQuery { operands, query } => {
                operands.iter().any(is_key) && self.analysis.is_keyed_query(query, self.keyed_ids)
            }
            ExprKind::And(tests) => tests.iter().any(|test| self.lists_values(test, key_part)),
            ExprKind::Or(tests) => tests.iter().all(|test| self.lists_values(test, key_part)),
            _ => false,
        }
    }

    /// Returns `expr` with the column references that the expressions of an index have.
    fn convert_to_target(&self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        expr.replace_columns(&mut |node| {
            if let Some(column) = node.as_column().filter(|column| column.source == self.source)
                && let Field::Table { index, .. } = column.field
            {
                *node = Expr::from_table_column(SourceId::TARGET, self.table, index);
            }
        });
        expr
    }
}

fn is_given(expr: &Expr, keyed_ids: &[SourceId]) -> bool {
    list_sources(expr).iter().all(|id| keyed_ids.contains(id))
}
