//! `INSERT`, `UPDATE`, `DELETE` and `MERGE`.
//!
//! The target has two sets of slots: those of the scan that finds a row, and those of the locked row.

use celldb_sql_binder::tree::{self, Action, Expr, InsertSource, SourceId};
use celldb_sql_catalog::Table;
use celldb_sql_types::{SqlResult, Type};

use super::{Relation, Translator};
use crate::logical::{Logical, Member, Operator};
use crate::plan::{
    Arbiter, Assignment, ConflictUpdate, JoinKind, MergeAction, MergeClause, OnConflict, RowSearch,
    Scalar, SetClause, Slot, TableRules, WriteAction, WriteTarget,
};
use crate::scalar_analysis::SlotSet;

impl<'a> Translator<'a, '_> {
    pub(super) fn translate_modification(
        &mut self,
        modification: &'a tree::Modification,
    ) -> SqlResult<Relation> {
        self.planner.modifies_rows = true;
        let table = self.planner.request.catalog.get_table(modification.table_id)?;
        let (mut tree, scanned_row_id) = self.translate_search(modification)?;
        let (row, row_id) = self.define_row(SourceId::TARGET, table);
        let mut create_search = |conditions: Option<&'a Expr>| -> SqlResult<RowSearch> {
            Ok(RowSearch {
                row_id: scanned_row_id.unwrap_or(row_id),
                recheck: self.translate_recheck(conditions, &mut tree)?,
            })
        };
        let action = match &modification.action {
            Action::Insert { source, on_conflict } => WriteAction::Insert {
                values: self.translate_inserted_rows(
                    source,
                    &modification.leading_columns,
                    &mut tree,
                )?,
                copy_filter: self.translate_optional(&modification.copy_filter)?,
                on_conflict: on_conflict
                    .as_ref()
                    .map(|clause| self.translate_on_conflict(clause, table))
                    .transpose()?,
            },
            Action::Update { search, set } => WriteAction::Update {
                search: create_search(search.filter.as_ref())?,
                set: self.translate_set(set)?,
                increment: None,
            },
            Action::Delete { search } => {
                WriteAction::Delete { search: create_search(search.filter.as_ref())? }
            }
            Action::Merge { condition, clauses, .. } => WriteAction::Merge {
                search: create_search(Some(condition))?,
                clauses: clauses
                    .iter()
                    .map(|clause| self.translate_merge_clause(clause))
                    .collect::<SqlResult<_>>()?,
            },
        };
        let rules = self.translate_rules(&modification.rules)?;
        let partition_rules =
            modification.partition_rules.iter().map(|rules| self.translate_rules(rules));
        let partition_rules = partition_rules.collect::<SqlResult<_>>()?;
        let values = self.translate_list(&modification.returning)?;
        let columns = self.create_slots(values.iter().map(|value| value.data_type));
        let returning = columns.iter().copied().zip(values).collect();
        let mut target = WriteTarget {
            table_id: table.id,
            row,
            row_id: Some(row_id),
            action,
            rules,
            partition_rules,
            returning,
        };
        remove_unread_slots(&mut target);
        tree.add_operator(Operator::Modify(Box::new(target)));
        Ok((tree, columns))
    }

    /// Returns the input of the modification, and the slot of the id of an existing row.
    fn translate_search(
        &mut self,
        modification: &'a tree::Modification,
    ) -> SqlResult<(Logical, Option<Slot>)> {
        match &modification.action {
            Action::Insert { source: InsertSource::Values(_), .. } => {
                Ok((Logical::create_single_row(), None))
            }
            Action::Insert { source: InsertSource::Query { id, query, .. }, .. } => {
                let (tree, columns) = self.translate_query(query)?;
                self.define_source(*id, columns);
                Ok((tree, None))
            }
            Action::Update { search, .. } | Action::Delete { search } => {
                let scan = self.create_scan(SourceId::TARGET, modification.table_id)?;
                let mut tree = self.translate_from(
                    Some(Logical::from_leaf(Operator::Scan(scan))),
                    &search.joined,
                )?;
                tree.add_filter(self.translate_conditions(&search.filter)?);
                Ok((tree, Some(scan.row_id)))
            }
            Action::Merge { source, condition, clauses } => {
                let source = self.translate_item(source)?;
                let scan = self.create_scan(SourceId::TARGET, modification.table_id)?;
                let kind = if clauses.iter().all(|clause| clause.is_matched) {
                    JoinKind::Inner
                } else {
                    JoinKind::Left
                };
                let member = Member { kind, conditions: self.translate_conditions([condition])? };
                Ok((
                    Logical::from_join(source, Logical::from_leaf(Operator::Scan(scan)), member),
                    Some(scan.row_id),
                ))
            }
        }
    }

    /// Replaces `input` if there are several rows of values.
    fn translate_inserted_rows(
        &mut self,
        source: &'a InsertSource,
        leading_columns: &[usize],
        input: &mut Logical,
    ) -> SqlResult<Vec<Assignment>> {
        let rows = match source {
            InsertSource::Query { row, .. } => std::slice::from_ref(row),
            InsertSource::Values(rows) => rows,
        };
        let mut rows = rows
            .iter()
            .map(|row| self.translate_row(row, leading_columns))
            .collect::<SqlResult<Vec<_>>>()?;
        if rows.len() == 1 {
            return Ok(rows.remove(0));
        }
        let first_row = rows.first().map_or(&[][..], Vec::as_slice);
        let columns =
            self.create_slots(first_row.iter().map(|assignment| assignment.value.data_type));
        let read_column = |(assignment, &slot): (&Assignment, _)| Assignment {
            value: self.planner.read_slot(slot),
            ..*assignment
        };
        let values = first_row.iter().zip(&columns).map(read_column).collect();
        let list_values = |row: Vec<Assignment>| {
            row.into_iter().map(|assignment| assignment.value).collect::<Vec<Scalar>>()
        };
        *input = Logical::from_leaf(Operator::Values {
            columns,
            rows: rows.into_iter().map(list_values).collect(),
        });
        Ok(values)
    }

    fn translate_row(
        &mut self,
        row: &'a [Expr],
        leading_columns: &[usize],
    ) -> SqlResult<Vec<Assignment>> {
        let other_columns = (0..row.len()).filter(|index| !leading_columns.contains(index));
        let columns = leading_columns.iter().copied().chain(other_columns);
        columns
            .map(|column_index| {
                Ok(Assignment {
                    column_index,
                    value: self.translate_expression(&row[column_index])?,
                })
            })
            .collect()
    }

    fn translate_assignments(
        &mut self,
        assignments: &'a [tree::Assignment],
    ) -> SqlResult<Vec<Assignment>> {
        let translate = |tree::Assignment { column_index, value }: &'a tree::Assignment| {
            Ok(Assignment { column_index: *column_index, value: self.translate_expression(value)? })
        };
        assignments.iter().map(translate).collect()
    }

    fn translate_set(&mut self, set: &'a tree::SetClause) -> SqlResult<SetClause> {
        let mut row_values = Vec::new();
        for (id, value) in &set.row_values {
            let slot = self.planner.create_slot(value.data_type);
            row_values.push((slot, self.translate_expression(value)?));
            self.define_source(*id, vec![slot]);
        }
        Ok(SetClause { row_values, assignments: self.translate_assignments(&set.assignments)? })
    }

    fn translate_on_conflict(
        &mut self,
        clause: &'a tree::OnConflict,
        table: &Table,
    ) -> SqlResult<OnConflict> {
        let (excluded, _) = self.define_row(SourceId::EXCLUDED, table);
        let has_conflict = Some(self.planner.create_slot(Type::Bool));
        self.sources.entry(SourceId::EXCLUDED).or_default().has_conflict = has_conflict;
        let mut arbiters = Vec::new();
        for tree::Arbiter { index_id, condition } in &clause.arbiters {
            arbiters.push(Arbiter {
                index_id: *index_id,
                condition: self.translate_optional(condition)?,
            });
        }
        let update = match &clause.update {
            Some(update) => Some(ConflictUpdate {
                set: self.translate_set(&update.set)?,
                filter: self.translate_optional(&update.filter)?,
            }),
            None => None,
        };
        Ok(OnConflict { has_target: clause.has_target, arbiters, excluded, has_conflict, update })
    }

    fn translate_merge_clause(&mut self, clause: &'a tree::MergeClause) -> SqlResult<MergeClause> {
        let action = match &clause.action {
            tree::MergeAction::Nothing => MergeAction::Nothing,
            tree::MergeAction::Insert(row) => MergeAction::Insert(self.translate_row(row, &[])?),
            tree::MergeAction::Update(set) => MergeAction::Update(self.translate_set(set)?),
            tree::MergeAction::Delete => MergeAction::Delete,
        };
        Ok(MergeClause {
            is_matched: clause.is_matched,
            condition: self.translate_optional(&clause.condition)?,
            action,
        })
    }

    fn translate_rules(&mut self, rules: &'a tree::TableRules) -> SqlResult<TableRules> {
        let domain_checks = rules
            .domain_checks
            .iter()
            .map(|(index, check)| Ok((*index, self.translate_expression(check)?)));
        Ok(TableRules {
            domain_checks: domain_checks.collect::<SqlResult<_>>()?,
            generated_columns: self.translate_assignments(&rules.generated_columns)?,
            checks: self.translate_list(&rules.checks)?,
            policy_checks: (rules.policy_checks.iter())
                .map(|(operation, check)| Ok((*operation, self.translate_expression(check)?)))
                .collect::<SqlResult<_>>()?,
        })
    }
}

fn remove_unread_slots(target: &mut WriteTarget) {
    let mut read_slots = SlotSet::default();
    target.visit_scalars(&mut |scalar| scalar.collect_slots(&mut read_slots));
    target.row_id.take_if(|slot| !read_slots.contains(slot));
    if let WriteAction::Insert { on_conflict: Some(on_conflict), .. } = &mut target.action {
        on_conflict.has_conflict.take_if(|slot| !read_slots.contains(slot));
    }
}
