//! `tableoid` of a user's table, and `ONLY`.

use celldb_sql_parser::ast::{self, JoinKind, QualifiedName};
use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::scope::{Range, RangeKind};
use super::{Binder, Clause};
use crate::partition::TABLE_OID;
use crate::routine::Callee;
use crate::tree::{Action, Expr, FromItem, Join, Modification, Query, Select, SourceId};

fn create_false() -> Expr {
    Expr::from_constant(Value::Bool(false), Type::Bool)
}

impl Binder<'_> {
    /// Returns `tableoid` of the user's `table`, or else of the only table of the innermost query.
    pub(super) fn find_stored_table_oid(&self, table: Option<&QualifiedName>) -> Option<Expr> {
        let is_table = |range: &&Range| matches!(range.kind, RangeKind::Table(_));
        let mut ranges = self.get_scope().get_ranges().filter(is_table);
        let range = match table {
            Some(table) => self.find_range(table)?,
            None => ranges.next().filter(|_| ranges.next().is_none())?,
        };
        let RangeKind::Table(table_id) = range.kind else { return None };
        // A row that is being written has no id yet.
        let has_row_id = self.scopes.iter().all(|scope| {
            !scope.source_ids.contains(&range.source)
                || matches!(
                    scope.clause,
                    Clause::Where | Clause::Update | Clause::Returning | Clause::InsertReturning
                )
        });
        if range.source == SourceId::EXCLUDED || (range.source == SourceId::TARGET && !has_row_id) {
            return None;
        }
        let mut oids =
            Vec::from_iter(self.catalog.list_leaves(table_id).iter().map(|leaf| leaf.id));
        oids.extend(oids.is_empty().then_some(table_id));
        let callee = Callee::from_builtin(&TABLE_OID, vec![Type::Int8], vec![Type::Oid])
            .with_options(oids.into_iter().map(i64::from).collect());
        Some(Expr::from_call(callee, vec![range.get_rowid()]))
    }

    /// Returns `item` without its rows, which is the meaning of `ONLY` for a partitioned table.
    pub(super) fn exclude_partitions(&mut self, item: FromItem) -> FromItem {
        let query =
            Query::from_select(Select { filter: Some(create_false()), ..Select::default() });
        let right = FromItem::Subquery { id: self.allocate_source_id(), query: Box::new(query) };
        FromItem::Join(Box::new(Join { kind: JoinKind::Inner, left: item, right, condition: None }))
    }

    /// The foreign keys that refer to an ancestor of the target lock it at the end of the statement.
    /// By then, DDL could hold that ancestor and wait for the target.
    fn lock_referenced_ancestors(&mut self, modification: &Modification) -> SqlResult<()> {
        if !matches!(modification.action, Action::Insert { on_conflict: None, .. }) {
            let keys = self.catalog.get_referencing_keys(modification.table_id);
            let ids = keys.iter().map(|(_, key)| key.referenced_table_id);
            self.findings.tables.locked.extend(ids.filter(|&id| id != modification.table_id));
        }
        Ok(())
    }

    /// Applies `ONLY` before the target of `statement` to its bound form, and completes its locks.
    pub(super) fn restrict_target(
        &mut self,
        statement: &ast::Statement,
        mut modification: Modification,
    ) -> SqlResult<Modification> {
        self.lock_referenced_ancestors(&modification)?;
        let is_only = match statement {
            ast::Statement::Update(update) => update.table.is_only,
            ast::Statement::Delete(delete) => delete.table.is_only,
            ast::Statement::Merge(merge) => merge.table.is_only,
            _ => false,
        };
        if is_only && self.catalog.get_table(modification.table_id)?.is_partitioned() {
            let (Action::Update { search, .. } | Action::Delete { search }) =
                &mut modification.action
            else {
                return Err(SqlError::unsupported("MERGE INTO ONLY a partitioned table"));
            };
            search.filter = Some(create_false());
        }
        Ok(modification)
    }
}
