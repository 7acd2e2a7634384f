//! Binding of `MERGE`, as a statement with several steps.
//!
//! The first step joins the source to the target, and stores for each row the rowid, the number of
//! the clause that applies, and that clause's values. Each clause is then an `INSERT`, `UPDATE` or
//! `DELETE` that reads its stored rows.

use std::collections::BTreeSet;
use std::rc::Rc;

use celldb_sql_parser::ast::{self, JoinKind, MergeAction};
use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::call::{create_internal_call, get_types};
use super::rewrite::{check_function_width, get_function_columns};
use super::scope::{Namespace, Range, check_distinct_names};
use super::{Binder, Clause};
use crate::catalog::Table;
use crate::routine::{Callee, internal};
use crate::tree::{
    Action, Aggregate, AggregateFunction, Assignment, Comparison, Expr, ExprKind, Field, FromItem,
    Grouping, InsertSource, Join, MERGE_CLAUSE_INDEX, MERGE_ROWID_INDEX, Query, Search, Select,
    SourceId, Step, StoredTable,
};

/// The values that a clause writes.
enum Write {
    Insert(Vec<Expr>),
    Update(Vec<Assignment>),
    Delete,
}

impl Write {
    fn get_values_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Insert(row) => row.iter_mut().collect(),
            Self::Update(assignments) => {
                assignments.iter_mut().map(|assignment| &mut assignment.value).collect()
            }
            Self::Delete => Vec::new(),
        }
    }
}

fn create_case(branches: Vec<(Expr, Expr)>, data_type: Type) -> Expr {
    let otherwise = Box::new(Expr::from_constant(Value::Null, data_type));
    Expr::new(ExprKind::Case { operand: None, branches, otherwise }, data_type)
}

fn create_equality(left: Expr, right: Expr) -> Expr {
    Expr::from_comparison(Comparison::Equal, left, right)
}

fn get_stored_integer(id: SourceId, index: usize) -> Expr {
    Expr::from_column(id, Field::Output(index), Type::Int8, true)
}

impl Binder<'_> {
    /// Adds the steps to `stored_tables`, and returns the main one, which only checks their rows.
    pub(super) fn bind_merge(&mut self, merge: &ast::Merge) -> SqlResult<Query> {
        let table = self.resolve_target(&merge.table)?;
        self.record_table_scan(table);
        let (source, source_names) = self.bind_from_item(&merge.source)?;
        let (target_id, stored_id) = (self.allocate_source_id(), self.allocate_source_id());
        let mut target_names =
            Namespace::from(Range::from_table(table, merge.alias.as_deref(), target_id));
        target_names.mark_nullable();
        check_distinct_names(source_names.ranges.iter(), &target_names, self.catalog)?;
        let rowid = target_names.ranges[0].get_rowid();
        self.add_namespace(source_names.clone())?;
        self.add_namespace(target_names)?;
        let condition = self.bind_filter(Some(&merge.condition), Clause::JoinCondition)?;

        let (mut branches, mut writes) = (Vec::new(), Vec::new());
        for clause in &merge.clauses {
            let number = writes.len() as i64;
            let (condition, write) = match clause.is_matched {
                true => self.bind_merge_clause(table, clause)?,
                false => self.restrict_scope(vec![source_names.clone()], |binder| {
                    binder.bind_merge_clause(table, clause)
                })?,
            };
            let match_test = Expr::from_condition(ExprKind::IsNull(Box::new(rowid.clone())))
                .negate_if(clause.is_matched);
            let test = match condition {
                Some(condition) => Expr::from_condition(ExprKind::And(vec![match_test, condition])),
                None => match_test,
            };
            branches.push((
                test,
                Expr::from_constant(
                    if write.is_some() { Value::Int(number) } else { Value::Null },
                    Type::Int8,
                ),
            ));
            writes.extend(write.map(|write| (number, write)));
        }
        let clause_number = create_case(branches, Type::Int8);
        if clause_number.is_volatile() || self.has_effectful_call(&clause_number) {
            return Err(SqlError::unsupported("a volatile function in a WHEN condition of MERGE"));
        }

        let mut outputs = vec![rowid, clause_number];
        for (number, write) in &mut writes {
            // Any other value, such as a default, is computed as its row is written.
            for value in write
                .get_values_mut()
                .into_iter()
                .filter(|value| value.has_subquery() || value.references(|_| true))
            {
                let stored_value = Expr::from_column(
                    stored_id,
                    Field::Output(outputs.len()),
                    value.data_type,
                    true,
                );
                let applies = create_equality(
                    self.copy_expr(&outputs[MERGE_CLAUSE_INDEX])?,
                    Expr::from_integer(*number),
                );
                outputs.push(create_case(
                    vec![(applies, std::mem::replace(value, stored_value))],
                    value.data_type,
                ));
            }
        }
        let callee = Callee::from_builtin(&internal::STORED_ROWS, Vec::new(), get_types(&outputs))
            .with_options(vec![self.stored_tables.len() as i64]);
        check_function_width(&callee)?;
        let kind = if merge.clauses.iter().all(|clause| clause.is_matched) {
            JoinKind::Inner
        } else {
            JoinKind::Left
        };
        let join = Join {
            kind,
            left: source,
            right: FromItem::Table { id: target_id, table_id: table.id },
            condition,
        };
        let select =
            Select { outputs, from: vec![FromItem::Join(Box::new(join))], ..Select::default() };
        self.record_input_checks(&select);
        self.stored_tables.push(StoredTable {
            step: Step::Query(Query::from_select(select)),
            is_referenced: true,
        });

        let callee = Rc::new(callee);
        self.share_assigned_columns(table, &mut writes);
        for (number, write) in writes {
            let action = create_action(write, number, stored_id, &callee);
            let modification = self.finish_modification(table, action, Default::default())?;
            self.stored_tables.push(StoredTable {
                step: Step::Modification(Box::new(modification)),
                is_referenced: false,
            });
        }
        Ok(create_cardinality_check(stored_id, callee))
    }

    /// `UPDATE OF` applies to the columns of all clauses, so each clause assigns them all.
    fn share_assigned_columns(&self, table: &Table, writes: &mut [(i64, Write)]) {
        let triggers =
            || self.catalog.get_triggers().filter(|trigger| trigger.table_id == table.id);
        if triggers().all(|trigger| trigger.column_ids.is_empty()) {
            return;
        }
        let mut updates: Vec<_> = writes
            .iter_mut()
            .filter_map(|(_, write)| {
                if let Write::Update(assignments) = write { Some(assignments) } else { None }
            })
            .collect();
        let list_indexes = |assignments: &[Assignment]| -> BTreeSet<_> {
            assignments.iter().map(|assignment| assignment.column_index).collect()
        };
        let all_indexes: BTreeSet<_> =
            updates.iter().flat_map(|assignments| list_indexes(assignments)).collect();
        for assignments in &mut updates {
            for column_index in &all_indexes - &list_indexes(assignments) {
                let value = Expr::from_table_column(SourceId::TARGET, table, column_index);
                assignments.push(Assignment { column_index, value });
            }
        }
    }

    /// Returns the condition of `clause`, and what it writes.
    fn bind_merge_clause(
        &mut self,
        table: &Table,
        clause: &ast::MergeClause,
    ) -> SqlResult<(Option<Expr>, Option<Write>)> {
        self.bind_conditionally(|binder| {
            binder.conditional_depth += 1;
            let condition = binder.bind_filter(clause.condition.as_ref(), Clause::Where)?;
            binder.set_clause(Clause::Values);
            let write = match &clause.action {
                MergeAction::Nothing => None,
                MergeAction::Delete => Some(Write::Delete),
                MergeAction::Update(assignments)
                    if assignments.iter().any(|assignment| {
                        matches!(assignment, ast::Assignment::Element { .. })
                    }) =>
                {
                    return Err(SqlError::unsupported("assignment to a subscript in MERGE"));
                }
                MergeAction::Update(assignments) => {
                    Some(Write::Update(binder.bind_assignments(table, assignments)?))
                }
                MergeAction::Insert(insert) => match binder.bind_insert_source(table, insert)? {
                    InsertSource::Values(mut rows) => rows.pop().map(Write::Insert),
                    InsertSource::Query { .. } => None,
                },
            };
            Ok((condition, write))
        })
    }
}

/// Returns the write of the clause `number`, for the stored rows that `callee` reads as `id`.
fn create_action(write: Write, number: i64, id: SourceId, callee: &Rc<Callee>) -> Action {
    let applies =
        create_equality(get_stored_integer(id, MERGE_CLAUSE_INDEX), Expr::from_integer(number));
    let is_target = create_equality(
        Expr::from_column(SourceId::TARGET, Field::Rowid, Type::Int8, false),
        get_stored_integer(id, MERGE_ROWID_INDEX),
    );
    let search = Search {
        joined: vec![FromItem::Computed { id, callee: Rc::clone(callee) }],
        filter: Expr::from_conjuncts(vec![applies.clone(), is_target]),
    };
    match write {
        Write::Insert(row) => {
            let outputs = get_function_columns(id, callee);
            let query = Query::from_select(Select {
                outputs,
                from: search.joined,
                filter: Some(applies),
                ..Select::default()
            });
            Action::Insert { source: InsertSource::Query { id, query, row }, on_conflict: None }
        }
        Write::Update(assignments) => Action::Update { search, assignments },
        Write::Delete => Action::Delete { search },
    }
}

/// Returns a query that has no rows, and fails if two stored rows change one row of the target.
fn create_cardinality_check(id: SourceId, callee: Rc<Callee>) -> Query {
    let [rowid, clause_number] =
        [MERGE_ROWID_INDEX, MERGE_CLAUSE_INDEX].map(|index| get_stored_integer(id, index));
    let function = AggregateFunction::Native { name: "count", is_distinct: false };
    let count = Aggregate { function, arguments: vec![clause_number], filter: None, window: None };
    let count = Expr::new(ExprKind::Aggregate(Box::new(count)), Type::Int8);
    let is_valid = create_internal_call(&internal::CHECK_MERGE_COUNT, vec![count], Type::Bool);
    Query::from_select(Select {
        from: vec![FromItem::Computed { id, callee }],
        filter: Some(
            Expr::from_condition(ExprKind::IsNull(Box::new(rowid.clone()))).negate_if(true),
        ),
        grouping: Some(Grouping { keys: vec![rowid], having: Some(is_valid.negate_if(true)) }),
        ..Select::default()
    })
}
