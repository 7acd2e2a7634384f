//! Turns the queries whose number of evaluations matters into [subplans](Subplan).
//!
//! SQLite copies, flattens and restarts subqueries freely. What remains in their place only reads
//! the subplan's result, which is safe to repeat.

use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql_parser::ast::SetOperator;
use celldb_sql_types::{SqlResult, Type, Value, Volatility, count_steps};

use super::Binder;
use super::call::{create_internal_call, get_types};
use super::expression::create_scalar_subquery;
use super::rewrite::get_function_columns;
use crate::routine::{Builtin, Callee, internal, subplan};
use crate::sqlite::MAX_FUNCTION_COLUMN_COUNT;
use crate::tree::{
    CommonTable, Expr, FromItem, Grouping, OuterReferences, Query, Select, SourceId, Subplan,
};

pub(super) struct BoundSubplan {
    pub subplan: Subplan,
    /// The outer common tables of which it has no copy yet.
    missing_table_ids: BTreeSet<SourceId>,
    pub has_effects: bool,
    /// See [`Binder::has_effects_per_row`].
    pub has_effects_per_row: bool,
}

/// Returns whether SQLite must not copy a query that has `callee`. Taking a row lock again changes
/// nothing. In a copy, SQLite would fill materialized tables before it tests a guard.
pub(super) fn is_unrepeatable(callee: &Callee) -> bool {
    is_volatile_function(callee) || is_guard(callee)
}

pub(super) fn is_volatile_function(callee: &Callee) -> bool {
    callee.is_volatile() && callee.get_name() != internal::LOCK_ROW.name
}

fn is_guard(callee: &Callee) -> bool {
    callee.get_name() == subplan::FIELD.name && !callee.is_volatile()
}

/// Returns `SELECT * FROM item`, for a function `item`.
pub(super) fn select_function_columns(item: &FromItem) -> Option<Query> {
    let FromItem::Function { id, call } = item else { return None };
    let outputs = get_function_columns(*id, &call.callee);
    Some(Query::from_select(Select { outputs, from: vec![item.clone()], ..Select::default() }))
}

pub(super) fn create_subplan_callee(
    builtin: &'static Builtin,
    index: usize,
    arguments: &[Expr],
    result_types: Vec<Type>,
) -> Callee {
    Callee::from_builtin(builtin, get_types(arguments), result_types)
        .with_options(vec![index as i64])
}

impl Binder<'_> {
    /// Returns the outer references of `query`, unless it is too wide for a subplan or reads a
    /// common table that only SQLite can provide.
    pub(super) fn find_subplan_references(&self, query: &Query) -> Option<OuterReferences> {
        let references = query.find_outer_references();
        let is_possible = query.columns.len().max(references.columns.len())
            <= MAX_FUNCTION_COLUMN_COUNT
            && !references.common_table_ids.iter().any(|&id| self.is_correlated_table(id));
        is_possible.then_some(references)
    }

    /// Returns the index of a subplan for `query`, which has `references`.
    pub(super) fn add_subplan(&mut self, query: Query, references: &OuterReferences) -> usize {
        if self.is_binding_key
            && let Some(index) = self.subplans.iter().position(|other| other.subplan.query == query)
        {
            return index;
        }
        let inputs = references.columns.iter().filter_map(Expr::as_column).collect();
        self.subplans.push(BoundSubplan {
            missing_table_ids: references.common_table_ids.clone(),
            has_effects: self.has_effects(&query),
            has_effects_per_row: self.has_effects_per_row(&query),
            subplan: Subplan { query, inputs, next_table_index: None, is_subquery: false },
        });
        self.subplans.len() - 1
    }

    /// Returns an item `id` with the rows of one evaluation of `query`, if that is uncorrelated.
    pub(super) fn evaluate_once(&mut self, id: SourceId, query: &Query) -> Option<FromItem> {
        let references = self
            .find_subplan_references(query)
            .filter(|references| references.columns.is_empty())?;
        let index = self.add_subplan(query.clone(), &references);
        let mut callee =
            create_subplan_callee(&subplan::ROWS, index, &[], query.get_column_types());
        if query.has_callee(&Callee::is_volatile_user_function) {
            callee.options.push(subplan::HAS_USER_CALL);
        } else if query.has_callee(&Callee::is_session_write) {
            callee.options.push(subplan::HAS_SESSION_WRITE);
        }
        Some(FromItem::Computed { id, callee: Rc::new(callee) })
    }

    /// Like [`Binder::evaluate_once`], for a `query` that is not in `WITH`.
    fn share_subquery(&mut self, id: SourceId, query: &Query) -> Option<FromItem> {
        let item = self.evaluate_once(id, query)?;
        self.subplans[subplan::find_index(item.get_callee()?)?].subplan.is_subquery = true;
        Some(item)
    }

    /// Returns whether a limit of 0 may skip a subplan of `query` that has side effects. In a copy of
    /// `query`, SQLite would read that subplan before it tests the limit.
    fn may_skip_effects(&self, query: &Query) -> bool {
        let may_be_zero = |limit: &Expr| !matches!(limit.as_constant(), Some(Value::Int(1..)));
        !self.subplans.is_empty()
            && query.list_queries().into_iter().any(|block| {
                block.as_select().is_some_and(|select| select.limit.iter().any(may_be_zero))
                    && block.has_callee(&|callee| self.is_effectful_callee(callee))
            })
    }

    /// Makes an uncorrelated, volatile `query` run once for the statement, as PostgreSQL does with a
    /// subquery in an expression.
    pub(super) fn share_volatile_query(&mut self, query: Query) -> Query {
        if !query.has_callee(&is_unrepeatable) && !self.may_skip_effects(&query) {
            return query;
        }
        let id = self.allocate_source_id();
        self.share_subquery(id, &query).map(|item| query.create_reader(id, item)).unwrap_or(query)
    }

    /// SQLite stops `INTERSECT` and `EXCEPT` at the last row that can be in the result, and PostgreSQL
    /// reads all rows. Moves the `operands` that have side effects to subplans, and returns a value for
    /// `LIMIT` that runs them and limits nothing.
    pub(super) fn share_set_operands(
        &mut self,
        operator: SetOperator,
        operands: &mut [Query; 2],
    ) -> Option<Expr> {
        // PostgreSQL runs both operands again if one is correlated.
        let is_correlated = |operand: &Query| !operand.find_outer_references().columns.is_empty();
        if !self.may_call_effects() || operands.iter().any(is_correlated) {
            return None;
        }
        let mut readers = Vec::new();
        for operand in operands {
            // PostgreSQL moves an outer condition into the operands of `INTERSECT`.
            if !self.has_effects(operand)
                || (operator == SetOperator::Intersect && self.has_effects_per_row(operand))
            {
                continue;
            }
            let id = self.allocate_source_id();
            let Some(item) = self.evaluate_once(id, operand) else { continue };
            *operand = operand.create_reader(id, item.clone());
            let output = Expr::from_integer(-1);
            let select = Select {
                outputs: vec![output],
                from: vec![item],
                grouping: Some(Grouping::default()),
                ..Select::default()
            };
            readers.push(create_scalar_subquery(Query::from_select(select)));
        }
        (!readers.is_empty()).then(|| create_internal_call(&internal::LEAST, readers, Type::Int8))
    }

    /// Keeps SQLite from merging a subquery in `FROM` that has a guard into an outer join. One with
    /// a table stays, because an outer filter or `FOR UPDATE` may apply to that table.
    pub(super) fn share_guarded_query(&mut self, query: Query) -> Query {
        let has_table = || {
            query
                .list_queries()
                .into_iter()
                .flat_map(Query::get_leaves)
                .any(|item| matches!(item, FromItem::Table { .. }))
        };
        if !self.subplans.is_empty()
            && query.has_callee(&is_guard)
            && !has_table()
            && !self.has_effects_per_row(&query)
        {
            self.share_volatile_query(query)
        } else {
            query
        }
    }

    /// Like [`Binder::share_volatile_query`], for `EXISTS`, which reads only one row.
    pub(super) fn share_volatile_test(&mut self, test: Expr) -> Expr {
        if !test.has_callee(&is_unrepeatable) {
            return test;
        }
        let query = Query::from_select(Select { outputs: vec![test.clone()], ..Select::default() });
        let id = self.allocate_source_id();
        self.share_subquery(id, &query)
            .map_or(test, |item| create_scalar_subquery(query.create_reader(id, item)))
    }

    /// Makes a volatile function in `FROM` run once for the statement, if its `item` is uncorrelated.
    pub(super) fn share_volatile_function(&mut self, mut item: FromItem) -> FromItem {
        let query = match &item {
            FromItem::Subquery { query, .. } => Some(Query::clone(query)),
            _ => select_function_columns(&item),
        };
        if let (Some(id), Some(query)) = (item.get_id(), query)
            && query.has_callee(&is_unrepeatable)
            && let Some(shared) = self.share_subquery(id, &query)
        {
            return shared;
        }
        // Functions are volatile by default. One that only reads may be repeated.
        if let FromItem::Function { call, .. } = &mut item
            && self
                .find_user_function(&call.callee)
                .is_some_and(|function| self.is_repeatable(function))
        {
            let callee = Rc::make_mut(&mut call.callee);
            callee.volatility = callee.volatility.min(Volatility::Stable);
        }
        item
    }

    /// Returns an expression for each column of the only row of `query`. Together they evaluate it once.
    pub(super) fn share_row(&mut self, query: &Query) -> Option<Vec<Expr>> {
        let references = self.find_subplan_references(query)?;
        let index = self.add_subplan(query.clone(), &references);
        let volatility = if query.has_callee(&is_volatile_function) {
            Volatility::Volatile
        } else {
            Volatility::Stable
        };
        let fields = (0..).zip(&query.columns).map(|(column_index, column)| {
            let mut callee = create_subplan_callee(
                &subplan::FIELD,
                index,
                &references.columns,
                vec![column.data_type],
            );
            callee.options.push(column_index);
            Expr::from_call(Callee { volatility, ..callee }, references.columns.clone())
                .with_type(column.get_type())
        });
        Some(fields.collect())
    }

    pub(super) fn is_read_by_subplan(&self, table_id: SourceId, first_index: usize) -> bool {
        self.subplans[first_index..]
            .iter()
            .any(|subplan| subplan.missing_table_ids.contains(&table_id))
    }

    /// Gives a copy of `table` to each subplan from `first_index` on that reads it.
    pub(super) fn copy_table_to_subplans(
        &mut self,
        table: &CommonTable,
        first_index: usize,
    ) -> SqlResult<()> {
        count_steps(self.subplans.len() - first_index)?;
        for index in first_index..self.subplans.len() {
            if self.subplans[index].missing_table_ids.contains(&table.id) {
                self.count_copy(&table.query)?;
                let reader = &mut self.subplans[index];
                reader
                    .missing_table_ids
                    .extend(table.query.find_outer_references().common_table_ids);
                reader.missing_table_ids.remove(&table.id);
                reader.subplan.query.common_tables.insert(0, table.clone());
            }
        }
        Ok(())
    }
}
