//! The plans of `COPY FROM`, which inserts one row at a time.

use std::sync::Arc;

use celldb_sql_parser::ast::{self, ColumnName, CopyTarget, Privileges, Statement};
use celldb_sql_parser::parse_query;
use celldb_sql_types::{SqlError, SqlResult, Type};

use super::{Plan, PlanKind, PlanSource, ResultColumn};
use crate::write::StatementRole;
use celldb_sql_binder::bind::{Binder, Parameters, check_copied_column};
use celldb_sql_catalog::Catalog;

/// Compiles the insert of one row, with a parameter for each listed column, or for every column that
/// is not generated if there are none. [`Plan::get_columns`] lists them. The parameter for a column
/// with fields is the text of its value.
///
/// The last row must be followed by [`compile_row_insert_completion`].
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
    let mut plan = compile_insert(create_insert(&copy), StatementRole::CopiedRow, catalog)?;
    let describe = |(column, &data_type): (&ColumnName, &Type)| {
        let descriptor = target.find_column(&column.name).map(|column| column.get_type());
        let row_type = descriptor.filter(|&found| catalog.find_stored_composite(found).is_some());
        ResultColumn::from_type(&column.name, row_type.unwrap_or(data_type.into()))
    };
    plan.columns = copy.columns.iter().zip(&plan.parameter_types).map(describe).collect();
    catalog.describe_fields(&mut plan.columns);
    plan.source = PlanSource::RowInsert(copy);
    Ok(Arc::new(plan))
}

/// Compiles the end of the `COPY` whose rows `row_insert` inserts. It checks their foreign keys, and
/// fires their `AFTER` triggers.
pub fn compile_row_insert_completion(row_insert: &Plan) -> SqlResult<Arc<Plan>> {
    match &row_insert.source {
        PlanSource::RowInsert(copy) => compile_completion(copy, &row_insert.catalog),
        _ => Err(SqlError::internal("row_insert is not a plan of compile_row_insert")),
    }
}

/// It is an insert of no rows, so that the statement triggers fire even if the `COPY` had none.
pub(super) fn compile_completion(
    copy: &CopyTarget,
    catalog: &Arc<Catalog>,
) -> SqlResult<Arc<Plan>> {
    // The insert lists no column, so its own check would accept the privilege on any.
    let table = Binder::new(catalog, Parameters::default()).resolve_target(&copy.table)?;
    let columns = copy.columns.iter().filter_map(|column| table.find_column(&column.name));
    let column_ids = Vec::from_iter(columns.map(|column| column.id));
    if !catalog.has_column_privilege(
        catalog.get_role_id(),
        table.id,
        Privileges::INSERT,
        &column_ids,
    ) {
        return Err(catalog.create_privilege_error(table.id));
    }
    let source = Some(parse_query("SELECT WHERE false")?);
    let insert =
        ast::Insert { columns: Vec::new(), source, copy_filter: None, ..create_insert(copy) };
    let plan = compile_insert(insert, StatementRole::CopyCompletion, catalog)?;
    Ok(Arc::new(Plan { source: PlanSource::RowInsertCompletion(copy.clone()), ..plan }))
}

fn compile_insert(
    insert: ast::Insert,
    role: StatementRole,
    catalog: &Arc<Catalog>,
) -> SqlResult<Plan> {
    let mut plan = Plan::new(Arc::new(Statement::Insert(Box::new(insert))), &[], catalog)?;
    if let PlanKind::Data(statement) = &mut plan.kind {
        statement.role = role;
    }
    Ok(plan)
}

fn create_insert(CopyTarget { table, columns, filter }: &CopyTarget) -> ast::Insert {
    let parameters = (1..=u16::MAX).zip(columns).map(|(number, column)| ast::Expr {
        kind: ast::ExprKind::Parameter(number),
        position: column.position,
    });
    ast::Insert {
        with: None,
        table: table.clone(),
        alias: None,
        columns: columns.to_vec(),
        overriding: Some(ast::Overriding::SystemValue),
        source: Some(ast::QueryBody::Values(vec![parameters.collect()]).into()),
        copy_filter: filter.clone(),
        on_conflict: None,
        returning: Vec::new(),
    }
}
