//! Binding of `FOR UPDATE` and its weaker forms, as one lock call for each table.

use celldb_sql_parser::ast::{self, JoinKind, LockStrength, WaitPolicy};
use celldb_sql_types::{SqlError, SqlResult, Type, count_steps, sql_error};

use super::scope::{Range, RangeKind};
use super::{Binder, Locate, ReferenceKind};
use crate::catalog::Oid;
use crate::routine::{Callee, internal};
use crate::tree::{
    Comparison, Expr, ExprKind, Field, FromItem, Query, QueryBody, Select, SourceId, push_down,
};
use crate::{LockMode, ResultColumn};

/// A table whose rows are locked, and the expression for their rowids.
type LockedTable = (Oid, Expr);

impl Binder<'_> {
    /// Returns one call for each table whose rows are locked. It is false for a row to skip.
    pub(super) fn bind_locking(
        &mut self,
        clauses: &[ast::Locking],
        select: &mut Select,
        merges_rows: bool,
    ) -> SqlResult<Vec<Expr>> {
        if clauses.is_empty() {
            return Ok(Vec::new());
        }
        check_lockable(select, merges_rows)?;
        let scope = self.get_scope();
        for name in clauses.iter().flat_map(|clause| &clause.tables) {
            if !scope.get_ranges().any(|range| range.name == name.name) {
                let error = sql_error!(
                    UNDEFINED_TABLE,
                    "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
                );
                return Err(error).locate(name.position);
            }
        }
        let (mut locks, mut table_ids) = (Vec::new(), Vec::new());
        for range in scope.get_ranges() {
            let Some((mode, policy)) = select_lock(range, clauses)? else { continue };
            for item in &mut select.from {
                for (table_id, rowid) in find_locked_tables(item, Some(range.source), false)? {
                    let callee = Callee::from_builtin(
                        &internal::LOCK_ROW,
                        vec![Type::Int8],
                        vec![Type::Bool],
                    );
                    let options = internal::get_lock_options(table_id, mode, policy);
                    locks.push(Expr::from_call(callee.with_options(options), vec![rowid]));
                    table_ids.push(table_id);
                }
            }
        }
        for name in clauses.iter().flat_map(|clause| &clause.tables) {
            let name = ast::QualifiedName { schema: None, ..name.clone() };
            self.record_relation_reference(&name, ReferenceKind::LockTarget);
        }
        self.findings.locks_rows |= !locks.is_empty();
        self.findings.tables.locked.extend(table_ids);
        Ok(locks)
    }

    /// Copies the conditions of `select` into its locking subqueries, below their locks. As in
    /// PostgreSQL, the rows that they reject are then not locked, except by a comparison with other rows.
    pub(super) fn restrict_inner_locks(&mut self, select: &mut Select) -> SqlResult<()> {
        let has_lock = |item: &FromItem| matches!(item, FromItem::Subquery { query, .. } if query.has_callee(&is_lock));
        if !self.findings.locks_rows
            || !select.from.iter().flat_map(FromItem::get_leaves).any(has_lock)
        {
            return Ok(());
        }
        let mut conditions = list_copyable_conjuncts(select.filter.as_ref());
        for item in &mut select.from {
            conditions.extend(restrict_join(item)?);
        }
        let implied_conditions = list_implied_equalities(&conditions)?;
        copy_conditions(conditions.iter().chain(&implied_conditions), &mut select.from)
    }
}

fn list_copyable_conjuncts(condition: Option<&Expr>) -> Vec<Expr> {
    let conjuncts = condition.into_iter().flat_map(Expr::get_conjuncts);
    conjuncts.filter(|test| !test.is_volatile() && !test.has_subquery()).cloned().collect()
}

fn copy_conditions<'a>(
    conditions: impl IntoIterator<Item = &'a Expr>,
    items: &mut [FromItem],
) -> SqlResult<()> {
    conditions.into_iter().try_for_each(|condition| {
        copy_below_locks(condition, items, false);
        count_steps(1)
    })
}

/// Copies the conditions of the outer joins in `item` into their nullable operands. Returns those of
/// the inner joins, which each row of `item` meets.
fn restrict_join(item: &mut FromItem) -> SqlResult<Vec<Expr>> {
    let FromItem::Join(join) = item else { return Ok(Vec::new()) };
    let own = list_copyable_conjuncts(join.condition.as_ref());
    let (left, right) = (restrict_join(&mut join.left)?, restrict_join(&mut join.right)?);
    let (required, optional, operand) = match join.kind {
        JoinKind::Inner => return Ok([own, left, right].concat()),
        JoinKind::Left => (left, right, &mut join.right),
        JoinKind::Right => (right, left, &mut join.left),
        JoinKind::Full => return Ok(Vec::new()),
    };
    copy_conditions(own.iter().chain(&optional), std::slice::from_mut(operand))?;
    Ok(required)
}

/// Returns `b = $1` for each `a = $1` and `a = b` that `conditions` have or imply.
fn list_implied_equalities(conditions: &[Expr]) -> SqlResult<Vec<Expr>> {
    let pairs = Vec::from_iter(conditions.iter().flat_map(|condition| match &condition.kind {
        ExprKind::Compare { operator: Comparison::Equal, left, right } => {
            vec![(&**left, &**right), (&**right, &**left)]
        }
        _ => Vec::new(),
    }));
    let is_given =
        |(operand, value): &(&Expr, &Expr)| operand.is_row_dependent() && !value.is_row_dependent();
    let mut known = Vec::from_iter(pairs.iter().copied().filter(is_given));
    let given_count = known.len();
    let mut index = 0;
    while let Some(&(operand, value)) = known.get(index) {
        for &(left, right) in &pairs {
            count_steps(1)?;
            if left == operand
                && right.is_row_dependent()
                && right.data_type == left.data_type
                && !known.iter().any(|&(other, _)| other == right)
            {
                known.push((right, value));
            }
        }
        index += 1;
    }
    let compare = |&(operand, value): &(&Expr, &Expr)| {
        Expr::from_comparison(Comparison::Equal, operand.clone(), value.clone())
    };
    Ok(known[given_count..].iter().map(compare).collect())
}

fn is_lock(callee: &Callee) -> bool {
    callee.get_name() == internal::LOCK_ROW.name
}

/// Adds `condition` to the subquery in `items` to which it refers, if that or the query of `items`
/// locks rows. Returns whether it has done so.
fn copy_below_locks(condition: &Expr, items: &mut [FromItem], is_locked: bool) -> bool {
    items.iter_mut().any(|item| match item {
        FromItem::Join(join) => {
            let is_left_required = matches!(join.kind, JoinKind::Inner | JoinKind::Left);
            let is_right_required = matches!(join.kind, JoinKind::Inner | JoinKind::Right);
            [(&mut join.left, is_left_required), (&mut join.right, is_right_required)]
                .into_iter()
                .any(|(operand, is_required)| {
                    is_required
                        && copy_below_locks(condition, std::slice::from_mut(operand), is_locked)
                })
        }
        FromItem::Subquery { id, query }
            if condition.references(|column| column.source == *id)
                && !condition.references(|column| column.source != *id)
                && (is_locked || query.has_callee(&is_lock)) =>
        {
            let QueryBody::Select(select) = &mut query.body else { return false };
            let Some(condition) = push_down(condition, *id, select) else { return false };
            let is_locked = is_locked
                || select.filter.as_ref().is_some_and(|filter| filter.has_callee(&is_lock));
            if !copy_below_locks(&condition, &mut select.from, is_locked) {
                let filter = select.filter.take();
                let conjuncts = filter.iter().flat_map(Expr::get_conjuncts).cloned();
                select.filter = Expr::from_conjuncts(conjuncts.chain([condition]).collect());
            }
            true
        }
        _ => false,
    })
}

pub(super) fn is_lateral_subquery(item: &FromItem) -> bool {
    matches!(item, FromItem::Function { call, .. } if call.callee.get_name() == internal::UNNEST_RECORDS.name)
}

fn check_lockable(select: &Select, merges_rows: bool) -> SqlResult<()> {
    let combines_rows =
        |expr: &Expr| expr.contains(&|node| node.is_window_call() || node.is_set_call());
    if merges_rows || select.get_projection().any(combines_rows) {
        return Err(SqlError::unsupported(
            "FOR UPDATE with DISTINCT, aggregates, window functions or set-returning functions",
        ));
    }
    Ok(())
}

/// Returns the strongest lock that `clauses` ask for on `range`.
fn select_lock(
    range: &Range,
    clauses: &[ast::Locking],
) -> SqlResult<Option<(LockMode, WaitPolicy)>> {
    let is_named =
        |clause: &ast::Locking| clause.tables.iter().any(|table| table.name == range.name);
    if !matches!(range.kind, RangeKind::Table(_) | RangeKind::Subquery) {
        return match clauses.iter().any(is_named) {
            true => Err(SqlError::unsupported("FOR UPDATE on a function or a WITH query")),
            false => Ok(None),
        };
    }
    let applicable = clauses.iter().filter(|clause| clause.tables.is_empty() || is_named(clause));
    let mode = applicable.clone().map(|clause| match clause.strength {
        LockStrength::KeyShare => LockMode::KeyShare,
        LockStrength::Share => LockMode::Share,
        LockStrength::NoKeyUpdate => LockMode::NoKeyLock,
        LockStrength::Update => LockMode::Update,
    });
    Ok(mode.max().zip(applicable.map(|clause| clause.wait_policy).max()))
}

/// Returns the tables in the operand `source` of `item`, or in all operands if that is `None`.
fn find_locked_tables(
    item: &mut FromItem,
    source: Option<SourceId>,
    is_nullable: bool,
) -> SqlResult<Vec<LockedTable>> {
    let tables = match item {
        FromItem::Join(join) => {
            let is_left_nullable =
                is_nullable || matches!(join.kind, JoinKind::Right | JoinKind::Full);
            let is_right_nullable =
                is_nullable || matches!(join.kind, JoinKind::Left | JoinKind::Full);
            let mut tables = find_locked_tables(&mut join.left, source, is_left_nullable)?;
            tables.extend(find_locked_tables(&mut join.right, source, is_right_nullable)?);
            return Ok(tables);
        }
        _ if source.is_some() && source != item.get_id() => Vec::new(),
        FromItem::Table { id, table_id } => {
            vec![(*table_id, Expr::from_column(*id, Field::Rowid, Type::Int8, false))]
        }
        FromItem::Subquery { id, query } => expose_rowids(*id, query)?,
        _ if is_lateral_subquery(item) => {
            return Err(SqlError::unsupported("FOR UPDATE on a LATERAL subquery"));
        }
        FromItem::Function { .. } | FromItem::CommonTable { .. } | FromItem::Computed { .. } => {
            Vec::new()
        }
    };
    if is_nullable && !tables.is_empty() {
        return Err(SqlError::unsupported("FOR UPDATE on the nullable side of an outer join"));
    }
    Ok(tables)
}

/// Adds the rowids of the tables in `query`, which is the `FROM` item `id`, to its outputs.
fn expose_rowids(id: SourceId, query: &mut Query) -> SqlResult<Vec<LockedTable>> {
    let select = match &mut query.body {
        QueryBody::Values(_) => return Ok(Vec::new()),
        QueryBody::SetOperation { .. } => {
            return Err(SqlError::unsupported("FOR UPDATE with a set operation"));
        }
        QueryBody::Select(select) => select,
    };
    check_lockable(select, select.is_distinct || select.grouping.is_some())?;
    // PostgreSQL would lock the rows below the limit, even those that the outer query rejects.
    if select.limit.is_some() || select.offset.is_some() {
        return Err(SqlError::unsupported("FOR UPDATE around a subquery that has LIMIT or OFFSET")
            .with_hint("Write FOR UPDATE inside the subquery."));
    }
    let mut tables = Vec::new();
    for item in &mut select.from {
        tables.extend(find_locked_tables(item, None, false)?);
    }
    for (_, rowid) in &mut tables {
        let output = Expr::from_column(id, Field::Output(select.outputs.len()), Type::Int8, false);
        query.columns.push(ResultColumn::new("", &output));
        select.outputs.push(std::mem::replace(rowid, output));
    }
    Ok(tables)
}
