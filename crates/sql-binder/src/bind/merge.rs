//! Binding of `MERGE`.

use celldb_sql_catalog::Table;
use celldb_sql_parser::ast;
use celldb_sql_types::{SqlError, SqlResult};

use super::scope::{Namespace, Range};
use super::{Binder, Clause};
use crate::tree::{Action, InsertSource, MergeAction, MergeClause, Modification, SourceId};

impl Binder<'_> {
    pub(super) fn bind_merge(&mut self, merge: &ast::Merge) -> SqlResult<Modification> {
        let table = self.resolve_target(&merge.table)?;
        self.record_table_scan(table);
        let (source, source_names) = self.bind_from_item(&merge.source)?;
        let mut target_names =
            Namespace::from(Range::from_table(table, merge.alias.as_deref(), SourceId::TARGET));
        target_names.mark_nullable();
        self.add_namespace(source_names.clone())?;
        self.add_namespace(target_names)?;
        self.set_clause(Clause::JoinCondition);
        let condition = self.bind_condition(&merge.condition, Clause::JoinCondition.get_name())?;
        let bind_clause = |clause: &ast::MergeClause| match clause.is_matched {
            true => self.bind_merge_clause(table, clause),
            false => self.restrict_scope(vec![source_names.clone()], |binder| {
                binder.bind_merge_clause(table, clause)
            }),
        };
        let clauses = merge.clauses.iter().map(bind_clause).collect::<SqlResult<_>>()?;
        self.finish_modification(
            table,
            Action::Merge { source, condition, clauses },
            Default::default(),
        )
    }

    fn bind_merge_clause(
        &mut self,
        table: &Table,
        clause: &ast::MergeClause,
    ) -> SqlResult<MergeClause> {
        self.bind_conditionally(|binder| {
            binder.conditional_depth += 1;
            let condition = binder.bind_filter(clause.condition.as_ref(), Clause::Where)?;
            binder.set_clause(Clause::Values);
            let action = match &clause.action {
                ast::MergeAction::Nothing => MergeAction::Nothing,
                ast::MergeAction::Delete => MergeAction::Delete,
                ast::MergeAction::Update(assignments) => {
                    MergeAction::Update(binder.bind_set_clause(table, assignments)?)
                }
                ast::MergeAction::Insert(insert) => {
                    match binder.bind_insert_source(table, insert)? {
                        InsertSource::Values(mut rows) if rows.len() == 1 => {
                            MergeAction::Insert(rows.swap_remove(0))
                        }
                        _ => return Err(SqlError::internal("INSERT in MERGE must have one row")),
                    }
                }
            };
            Ok(MergeClause { is_matched: clause.is_matched, condition, action })
        })
    }
}
