//! Subqueries in conditions, where SQLite's own plan would repeat a scan or miss an index.

use celldb_sql_types::{SqlResult, Type, Value};

use super::Writer;
use super::index_use::{get_equal_operands, is_column, list_sources};
use super::stored_join::depends_only_on;
use crate::tree::{
    Comparison, Expr, ExprKind, Field, FromItem, Query, QueryBody, Select, SourceId,
};

/// Each guarded condition repeats this many at most.
pub(super) const MAX_GUARD_COUNT: usize = 8;

impl Writer<'_> {
    /// Writes the `WHERE` clause of `select`.
    pub(super) fn write_filter(&mut self, select: &Select) -> SqlResult<()> {
        let guarded_filter = self.guard_divisions(select);
        self.write_list(
            " WHERE ",
            guarded_filter.as_ref().or(select.filter.as_ref()),
            Self::write_condition,
        )?;
        let Some(search) = self.find_semi_join_search(select) else { return Ok(()) };
        self.write_wrapped(" AND ", &search, "")
    }

    /// SQLite copies conditions into a subquery in reverse order, so `n <> 0 AND 1 / n > 0` would
    /// fail. Returns the filter with each division inside a `CASE` on the conditions before it.
    fn guard_divisions(&self, select: &Select) -> Option<Expr> {
        let filter = select
            .filter
            .as_ref()
            .filter(|_| !matches!(select.from[..], [] | [FromItem::Table { .. }]))?;
        let conjuncts = filter.get_conjuncts();
        let mut guarded = None;
        for item in select.from.iter().flat_map(FromItem::get_leaves) {
            let (FromItem::Subquery { id, .. } | FromItem::CommonTable { id, .. }) = *item else {
                continue;
            };
            let mut guards = Vec::new();
            for (index, &conjunct) in conjuncts.iter().enumerate() {
                if !depends_only_on(conjunct, &[id]) || conjunct.has_subquery() {
                    continue;
                }
                // Behind `CASE`, a call could not use an index on its expression.
                if !guards.is_empty()
                    && (has_division(conjunct) || self.reads_quotient(conjunct, item))
                    && !self.must_stay(item)
                {
                    let branches = vec![(Expr::from_conjuncts(guards.clone())?, conjunct.clone())];
                    let otherwise = Box::new(Expr::from_constant(Value::Bool(false), Type::Bool));
                    let case =
                        Expr::from_condition(ExprKind::Case { operand: None, branches, otherwise });
                    let guarded = guarded
                        .get_or_insert_with(|| Vec::from_iter(conjuncts.iter().copied().cloned()));
                    guarded[index] = case;
                    guarded[..index]
                        .iter_mut()
                        .filter(|earlier| guards.contains(earlier))
                        .for_each(convert_to_range);
                }
                if guards.len() < MAX_GUARD_COUNT {
                    guards.push(conjunct.clone());
                }
            }
        }
        Expr::from_conjuncts(guarded?)
    }

    /// Returns whether `expr` reads an output of `item` that has a division.
    fn reads_quotient(&self, expr: &Expr, item: &FromItem) -> bool {
        expr.references(|column| match (item, column.field) {
            (FromItem::Subquery { id, query }, Field::Output(index)) if *id == column.source => {
                self.is_quotient(query, index)
            }
            _ => false,
        })
    }

    fn is_quotient(&self, query: &Query, index: usize) -> bool {
        match &query.body {
            QueryBody::Select(select) => select.outputs.get(index).is_some_and(|output| {
                has_division(output)
                    || query.get_leaves().any(|item| {
                        output.as_column().is_some() && self.reads_quotient(output, item)
                    })
            }),
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().any(|operand| self.is_quotient(operand, index))
            }
            QueryBody::Values(_) => false,
        }
    }

    /// SQLite tests `EXISTS` for each outer row. If it would scan the outer table, and an index finds
    /// the rows of the subquery, returns an implied `IN` through which it can start from those.
    fn find_semi_join_search(&mut self, select: &Select) -> Option<Expr> {
        let conditions = select.filter.as_ref()?.get_conjuncts();
        let search = conditions.iter().find_map(|condition| {
            let ExprKind::Exists(query) = &condition.kind else { return None };
            self.convert_exists(query, select)
        })?;
        let others = conditions
            .iter()
            .copied()
            .filter(|condition| !matches!(condition.kind, ExprKind::Exists(_)));
        let selective = others.filter(|condition| !self.selects_common_value(condition));
        (!self.has_selective_index(selective, &conditions, &|_| true)).then_some(search)
    }

    fn convert_exists(&mut self, query: &Query, outer: &Select) -> Option<Expr> {
        let (inner, source) = self.open_table_scan(query)?;
        let conditions = inner.filter.as_ref()?.get_conjuncts();
        let is_local = |expr: &Expr| !self.uses_source(expr, &|column| column.source != source);
        let searches: Vec<_> = (conditions.iter().copied())
            .filter(|condition| {
                is_local(condition)
                    && !condition.is_volatile()
                    && !self.selects_common_value(condition)
            })
            .filter(|condition| {
                get_equal_operands(condition).is_some_and(|(left, right)| {
                    !left.is_row_dependent() || !right.is_row_dependent()
                })
            })
            .collect();
        let outer_sources = list_sources(&outer.from);
        let is_outer_key = |key: &Expr| {
            is_column(key) && self.may_use_index(key, &[], &|other| outer_sources.contains(&other))
        };
        let (outer_key, inner_key) = conditions.iter().find_map(|condition| {
            let (left, right) = get_equal_operands(condition)?;
            [(left, right), (right, left)]
                .into_iter()
                .find(|(outer, inner)| is_outer_key(outer) && is_column(inner) && is_local(inner))
        })?;
        let search = searches
            .iter()
            .find(|condition| self.may_use_index(condition, &searches, &|other| other == source))?;
        let filters = searches.iter().filter(|condition| {
            *condition == search || condition.get_operands().into_iter().any(is_column)
        });
        let keys = Select {
            outputs: vec![inner_key.clone()],
            from: inner.from.clone(),
            filter: Expr::from_conjuncts(filters.map(|&filter| filter.clone()).collect()),
            ..Select::default()
        };
        let (operands, query) = (vec![outer_key.clone()], Box::new(Query::from_select(keys)));
        Some(Expr::from_condition(ExprKind::InQuery { operands, query }))
    }

    /// Returns the `SELECT` and its source if `query` only filters the rows of one table.
    fn open_table_scan<'q>(&mut self, query: &'q Query) -> Option<(&'q Select, SourceId)> {
        let QueryBody::Select(select) = &query.body else { return None };
        let ([FromItem::Table { id, table_id }], None, []) =
            (&select.from[..], &select.grouping, &query.common_tables[..])
        else {
            return None;
        };
        self.tables.insert(*id, self.catalog.get_table(*table_id).ok()?);
        Some((select, *id))
    }

    /// Returns for each output of `query` whether no index finds rows by it, if that is known.
    pub(super) fn find_unindexed_outputs(&mut self, query: &Query) -> Option<Vec<bool>> {
        if let QueryBody::SetOperation { is_all: true, operands, .. } = &query.body {
            return operands.iter().try_fold(vec![true; query.columns.len()], |flags, operand| {
                let pairs = flags.into_iter().zip(self.find_unindexed_outputs(operand)?);
                Some(pairs.map(|(left, right)| left && right).collect())
            });
        }
        if let QueryBody::Select(select) = &query.body
            && let ([FromItem::Subquery { id, query }], None) = (&select.from[..], &select.grouping)
        {
            let flags = self.find_unindexed_outputs(query)?;
            return Some(
                select.outputs.iter().map(|output| is_unindexed(output, *id, &flags)).collect(),
            );
        }
        let (select, source) = self.open_table_scan(query)?;
        let conditions: Vec<_> = select.filter.iter().flat_map(Expr::get_conjuncts).collect();
        let is_unindexed =
            |output| !self.may_use_index(output, &conditions, &|other| other == source);
        Some(select.outputs.iter().map(is_unindexed).collect())
    }

    /// After a miss, SQLite scans all rows of a subquery with several columns for nulls, unless it is
    /// in a condition, where null counts as false.
    pub(super) fn write_in_query(&mut self, operands: &[Expr], query: &Query) -> SqlResult<()> {
        let is_never_null = matches!(&query.body, QueryBody::Select(select) if !operands.iter().chain(&select.outputs).any(Expr::is_nullable));
        let is_repeatable = || {
            !operands
                .iter()
                .chain(query.get_expressions())
                .any(|expr| expr.is_volatile() || expr.has_subquery())
        };
        if operands.len() == 1 || !(is_never_null || is_repeatable()) {
            return self.write_membership_test(operands, query);
        }
        let write_test = |writer: &mut Self| writer.write_membership_test(operands, query);
        if is_never_null {
            return self.write_between("(CASE WHEN ", write_test, " THEN 1 ELSE 0 END)");
        }
        self.write_between("(CASE WHEN ", write_test, " THEN 1")?;
        for (index, operand) in operands.iter().enumerate() {
            self.write_wrapped(if index == 0 { " WHEN (" } else { " OR (" }, operand, ") IS NULL")?;
        }
        self.write_between(" THEN ", write_test, " ELSE ")?;
        // Without a null operand, only the rows that have a null can make the result null.
        let null_tests = (1..=operands.len()).map(|number| format!("column{number} IS NULL"));
        let suffix = format!(") WHERE {}) END)", null_tests.collect::<Vec<_>>().join(" OR "));
        self.write_list("(", operands, Self::write_key)?;
        self.write_between(") IN (SELECT * FROM (", |writer| writer.write_query(query), &suffix)
    }

    pub(super) fn write_membership_test(
        &mut self,
        operands: &[Expr],
        query: &Query,
    ) -> SqlResult<()> {
        self.write_list("((", operands, Self::write_key)?;
        self.write_between(") IN (", |writer| writer.write_query(query), "))")
    }
}

/// Returns whether `expr` reads only those outputs of `source` whose element in `flags` is true.
pub(super) fn is_unindexed(expr: &Expr, source: SourceId, flags: &[bool]) -> bool {
    !expr.references(|column| {
        column.source == source && !matches!(column.field, Field::Output(index) if flags[index])
    })
}

pub(super) fn has_division(condition: &Expr) -> bool {
    condition.contains(&|node| {
        node.get_callee()
            .is_some_and(|callee| matches!(callee.get_name(), "/" | "%" | "mod" | "div"))
            && node.get_operands().last().is_some_and(|divisor| divisor.is_row_dependent())
    })
}

/// Rewrites an equality as a range. SQLite would replace its column with its constant in a guard.
fn convert_to_range(condition: &mut Expr) {
    if let ExprKind::Compare { operator: Comparison::Equal, left, right } = &condition.kind
        && !condition.is_volatile()
    {
        let bounds = [Comparison::GreaterOrEqual, Comparison::LessOrEqual]
            .map(|operator| Expr::from_comparison(operator, Expr::clone(left), Expr::clone(right)));
        condition.kind = ExprKind::And(bounds.into());
    }
}
