//! What data definition statements need from the binder.

use celldb_sql_parser::ast;
use celldb_sql_types::SqlResult;

use crate::ResultColumn;
use crate::bind::{Binder, Clause, Parameters, Usage};
use crate::catalog::{Catalog, Column, ColumnId, Oid, Table};
use crate::lower;
use crate::tree::Expr;

/// What a view's query returns and uses.
pub(crate) struct QueryDescription {
    pub columns: Vec<ResultColumn>,
    /// The relations and enums that the query names itself.
    pub object_ids: Vec<Oid>,
    pub table_columns: Vec<(Oid, ColumnId)>,
    pub uses_search_path: bool,
    /// A column may be an array of a domain, which is described as one of the base type.
    pub has_nominal_array: bool,
}

fn create_binder(catalog: &Catalog) -> Binder<'_> {
    Binder::new(catalog, Parameters::default())
}

/// Binds an expression over the columns of `table`. A bare literal stays untyped.
pub(crate) fn bind_table_expression(
    expr: &ast::Expr,
    table: &Table,
    catalog: &Catalog,
) -> SqlResult<Expr> {
    create_binder(catalog).bind_table_expression(expr, Some(table), Clause::Definition)
}

/// Binds an expression over the columns of `table`, and returns what it names.
pub(crate) fn find_usage(expr: &ast::Expr, table: &Table, catalog: &Catalog) -> SqlResult<Usage> {
    let mut binder = create_binder(catalog);
    binder.bind_table_expression(expr, Some(table), Clause::Definition)?;
    Ok(binder.findings.usage)
}

/// Returns the objects that a stored expression over the columns of `table` names.
pub(crate) fn find_used_objects(expr: &ast::Expr, table: &Table, catalog: &Catalog) -> Vec<Oid> {
    let mut binder = create_binder(catalog);
    // An expression that no longer binds still depends on what it named before the error.
    binder.bind_table_expression(expr, Some(table), Clause::Definition).ok();
    Vec::from_iter(binder.findings.usage.object_ids)
}

/// Binds a check or an index predicate.
pub(crate) fn bind_table_condition(
    expr: &ast::Expr,
    table: &Table,
    catalog: &Catalog,
) -> SqlResult<Expr> {
    create_binder(catalog).bind_table_expression(expr, Some(table), Clause::Check)
}

/// Binds an expression over the columns of `table`, and casts it for storage in `column`.
pub(crate) fn bind_column_value(
    expr: &ast::Expr,
    table: &Table,
    column: &Column,
    catalog: &Catalog,
) -> SqlResult<Expr> {
    create_binder(catalog).coerce_to_column(bind_table_expression(expr, table, catalog)?, column)
}

/// Returns the SQLite text of an expression from this module, with unqualified column names.
pub(crate) fn lower_table_expression(expr: &Expr, catalog: &Catalog) -> SqlResult<String> {
    lower::lower_table_expression(expr, false, catalog)
}

/// Returns the SQLite text of an index predicate, in the form that it has in a query's `WHERE`.
pub(crate) fn lower_table_condition(expr: &Expr, catalog: &Catalog) -> SqlResult<String> {
    lower::lower_table_expression(expr, true, catalog)
}

pub(crate) fn describe_query(query: &ast::Query, catalog: &Catalog) -> SqlResult<QueryDescription> {
    let mut binder = create_binder(catalog);
    let columns = binder.bind_typed_query(query)?.columns;
    let has_nominal_array =
        columns.iter().any(|column| binder.may_be_nominal_array(column.get_type()));
    let usage = binder.findings.usage;
    Ok(QueryDescription {
        has_nominal_array,
        columns,
        object_ids: Vec::from_iter(usage.object_ids),
        table_columns: Vec::from_iter(usage.table_columns),
        uses_search_path: usage.uses_search_path,
    })
}
