//! The plans of `COPY FROM`, which inserts one row at a time.

use std::sync::Arc;

use celldb_sql_parser::ast::{self, ColumnName, CopyTarget, Statement};
use celldb_sql_types::{SqlResult, Type};

use super::{Plan, PlanKind, PlanSource, ResultColumn};
use celldb_sql_binder::bind::{Binder, Parameters, check_copied_column};
use celldb_sql_catalog::Catalog;

/// Compiles the insert of one row, with a parameter for each listed column, or for every column that
/// is not generated if there are none. [`Plan::get_columns`] lists them.
///
/// A row may refer to a later one, so the last must be followed by
/// [`compile_row_insert_completion`].
pub fn compile_row_insert(copy: &CopyTarget, catalog: &Arc<Catalog>) -> SqlResult<Arc<Plan>> {
    let CopyTarget { table, columns, filter } = copy;
    let target = Binder::new(catalog, Parameters::default()).resolve_target(table)?;
    columns.iter().try_for_each(|column| check_copied_column(target, &column.name))?;
    let mut columns = columns.to_vec();
    if columns.is_empty() {
        let stored_columns = target.columns.iter().filter(|column| !column.is_generated());
        columns.extend(
            stored_columns
                .map(|column| ColumnName { name: column.name.clone(), position: table.position }),
        );
    }
    let copy = CopyTarget { table: table.clone(), columns, filter: filter.clone() };
    let mut plan = Plan::new(Arc::new(create_insert(&copy)), &[], catalog)?;
    let describe = |(column, &data_type): (&ColumnName, &Type)| {
        ResultColumn::from_type(&column.name, data_type)
    };
    plan.columns = copy.columns.iter().zip(&plan.parameter_types).map(describe).collect();
    plan.source = PlanSource::RowInsert(copy);
    Ok(Arc::new(plan))
}

/// Compiles the check of the foreign keys from the inserted rows to their own table.
pub fn compile_row_insert_completion(catalog: &Arc<Catalog>) -> SqlResult<Arc<Plan>> {
    // Making no constraint immediate runs the pending checks of those that already are.
    let statement = Statement::SetConstraints { names: Vec::new(), is_deferred: false };
    let kind = PlanKind::SetConstraints { constraint_ids: Some(Vec::new()), is_deferred: false };
    let plan = Plan::new(Arc::new(statement), &[], catalog)?;
    Ok(Arc::new(Plan { source: PlanSource::RowInsertCompletion, kind, ..plan }))
}

fn create_insert(CopyTarget { table, columns, filter }: &CopyTarget) -> Statement {
    let parameters = (1..=u16::MAX).zip(columns).map(|(number, column)| ast::Expr {
        kind: ast::ExprKind::Parameter(number),
        position: column.position,
    });
    Statement::Insert(Box::new(ast::Insert {
        with: None,
        table: table.clone(),
        alias: None,
        columns: columns.to_vec(),
        overriding: Some(ast::Overriding::SystemValue),
        source: Some(ast::QueryBody::Values(vec![parameters.collect()]).into()),
        copy_filter: filter.clone(),
        on_conflict: None,
        returning: Vec::new(),
    }))
}
