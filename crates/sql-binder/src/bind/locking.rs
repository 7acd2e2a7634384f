//! Binding of `FOR UPDATE` and its weaker forms.

use celldb_sql_catalog::Table;
use celldb_sql_parser::ast::{self, JoinKind, LockStrength, WaitPolicy};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::scope::{Range, RangeKind};
use super::{Binder, Locate, ReferenceKind};
use crate::tree::{Expr, Field, FromItem, Query, QueryBody, RowLock, Select, SourceId};

type LockRequest = (LockStrength, WaitPolicy);

impl Binder<'_> {
    /// Adds a lock to `select` for each table to which `clauses` apply.
    pub(super) fn bind_locking(
        &mut self,
        clauses: &[ast::Locking],
        select: &mut Select,
    ) -> SqlResult<()> {
        if clauses.is_empty() {
            return Ok(());
        }
        check_lockable(select)?;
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
        let mut requests = Vec::new();
        for range in scope.get_ranges() {
            requests.extend(select_lock(range, clauses)?.map(|request| (range.source, request)));
        }
        let find_request =
            |id| requests.iter().find(|(source, _)| *source == id).map(|&(_, request)| request);
        for item in &mut select.from {
            select.locks.extend(self.lock_item(item, &find_request, false)?);
        }
        for name in clauses.iter().flat_map(|clause| &clause.tables) {
            let name = ast::QualifiedName { schema: None, ..name.clone() };
            self.record_relation_reference(&name, ReferenceKind::LockTarget);
        }
        Ok(())
    }

    /// Returns the locks on the tables in `item` that the query around it must take.
    fn lock_item(
        &mut self,
        item: &mut FromItem,
        find_request: &dyn Fn(SourceId) -> Option<LockRequest>,
        is_nullable: bool,
    ) -> SqlResult<Vec<RowLock>> {
        let locks = self.list_item_locks(item, find_request, is_nullable)?;
        if item.get_id().and_then(find_request).is_some() {
            self.restrict_locked_item(item)?;
        }
        Ok(locks)
    }

    fn list_item_locks(
        &mut self,
        item: &mut FromItem,
        find_request: &dyn Fn(SourceId) -> Option<LockRequest>,
        is_nullable: bool,
    ) -> SqlResult<Vec<RowLock>> {
        match (item.get_id().and_then(find_request), item) {
            (_, FromItem::Join(join)) => {
                let is_left_nullable =
                    is_nullable || matches!(join.kind, JoinKind::Right | JoinKind::Full);
                let is_right_nullable =
                    is_nullable || matches!(join.kind, JoinKind::Left | JoinKind::Full);
                let mut locks = self.lock_item(&mut join.left, find_request, is_left_nullable)?;
                locks.extend(self.lock_item(&mut join.right, find_request, is_right_nullable)?);
                Ok(locks)
            }
            (Some(_), FromItem::Table { .. }) if is_nullable => {
                Err(SqlError::unsupported("FOR UPDATE on the nullable side of an outer join"))
            }
            (Some((strength, wait_policy)), &mut FromItem::Table { id: source, table_id }) => {
                if let Table { name, materialization: Some(_), .. } =
                    self.catalog.get_table(table_id)?
                {
                    return Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "cannot lock rows in materialized view \"{name}\""
                    ));
                }
                self.findings.locks_rows = true;
                self.findings.tables.locked.insert(table_id);
                let rowid = Expr::from_column(source, Field::Rowid, Type::Int8, false);
                Ok(vec![RowLock { source, table_id, rowid, strength, wait_policy }])
            }
            (Some(request), FromItem::Subquery { id, query }) => {
                self.lock_subquery(*id, query, request, is_nullable)
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Like [`Binder::lock_item`], for the subquery `id`, which gets a column for each rowid.
    fn lock_subquery(
        &mut self,
        id: SourceId,
        query: &mut Query,
        request: LockRequest,
        is_nullable: bool,
    ) -> SqlResult<Vec<RowLock>> {
        let select = match &mut query.body {
            QueryBody::Values(_) => return Ok(Vec::new()),
            QueryBody::Select(select) => select,
            _ => return Err(SqlError::unsupported("FOR UPDATE with a set operation")),
        };
        check_lockable(select)?;
        let mut locks = Vec::new();
        for item in &mut select.from {
            locks.extend(self.lock_item(item, &|_| Some(request), is_nullable)?);
        }
        // PostgreSQL locks the rows below a limit, even those that the outer query rejects.
        if select.limit.is_some() || select.offset.is_some() {
            locks.into_iter().for_each(|lock| add_lock(&mut select.locks, lock));
            return Ok(Vec::new());
        }
        let (column_count, lock_count) = (query.columns.len(), locks.len());
        let sort_keys = select.order_by.iter_mut().map(|key| &mut key.output_index);
        sort_keys.filter(|index| **index >= column_count).for_each(|index| *index += lock_count);
        for (index, lock) in (column_count..).zip(&mut locks) {
            let column = Expr::from_column(id, Field::Output(index), Type::Int8, false);
            query.columns.push(column.describe_column(""));
            select.outputs.insert(index, std::mem::replace(&mut lock.rowid, column));
        }
        Ok(locks)
    }
}

/// Adds `lock` to `locks`, or strengthens the one that they have for its source.
fn add_lock(locks: &mut Vec<RowLock>, lock: RowLock) {
    match locks.iter_mut().find(|other| other.source == lock.source) {
        Some(other) => {
            other.strength = other.strength.max(lock.strength);
            other.wait_policy = other.wait_policy.max(lock.wait_policy);
        }
        None => locks.push(lock),
    }
}

fn check_lockable(select: &Select) -> SqlResult<()> {
    let combines_rows =
        |expr: &Expr| expr.contains(&|node| node.is_window_call() || node.is_set_call());
    if select.distinct.is_some()
        || select.grouping.is_some()
        || select.outputs.iter().any(combines_rows)
    {
        return Err(SqlError::unsupported(
            "FOR UPDATE with DISTINCT, aggregates, window functions or set-returning functions",
        ));
    }
    Ok(())
}

/// Returns the strongest lock that `clauses` ask for on `range`.
fn select_lock(range: &Range, clauses: &[ast::Locking]) -> SqlResult<Option<LockRequest>> {
    let is_named =
        |clause: &ast::Locking| clause.tables.iter().any(|table| table.name == range.name);
    if !matches!(range.kind, RangeKind::Table(_) | RangeKind::Subquery) {
        return match clauses.iter().any(is_named) {
            true => Err(SqlError::unsupported("FOR UPDATE on a function or a WITH query")),
            false => Ok(None),
        };
    }
    let applicable = clauses.iter().filter(|clause| clause.tables.is_empty() || is_named(clause));
    let strength = applicable.clone().map(|clause| clause.strength).max();
    Ok(strength.zip(applicable.map(|clause| clause.wait_policy).max()))
}
