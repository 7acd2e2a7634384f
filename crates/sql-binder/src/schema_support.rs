//! What data definition statements need from the binder.

use std::sync::Arc;

use celldb_sql_catalog::ResultColumn;
use celldb_sql_catalog::{Bindings, Catalog, Column, StoredBody, StoredExpr, Table, Trigger};
use celldb_sql_parser::ast::{self, TriggerOperation};
use celldb_sql_parser::{parse_expression, parse_query};
use celldb_sql_types::{SqlError, SqlResult};

use crate::bind::{Binder, Clause, Parameters, Recording};
use crate::deparse::{Style, add_conversions, format_expression};
use crate::environment::Environment;
use crate::tree::Expr;

/// What the query of a view or of `CREATE TABLE AS` returns.
pub struct QueryDescription {
    pub columns: Vec<ResultColumn>,
    /// A column may be an array of a domain, which is described as one of the base type.
    pub has_nominal_array: bool,
}

/// An expression over the columns of a table, from a statement or from the catalog.
pub trait TableExpr {
    fn get_parts(&self) -> (&ast::Expr, Arc<Bindings>);

    fn bind(&self, table: &Table, clause: Clause, catalog: &Catalog) -> SqlResult<Expr> {
        let (expr, bindings) = self.get_parts();
        let mut binder = create_binder(catalog);
        binder.bindings = bindings;
        binder.bind_table_expression(expr, Some(table), clause)
    }
}

impl TableExpr for ast::Expr {
    fn get_parts(&self) -> (&ast::Expr, Arc<Bindings>) {
        (self, Arc::default())
    }
}

impl TableExpr for StoredExpr {
    fn get_parts(&self) -> (&ast::Expr, Arc<Bindings>) {
        (&self.expr, Arc::clone(&self.bindings))
    }
}

fn create_binder(catalog: &Catalog) -> Binder<'_> {
    Binder::new(catalog, Parameters::default())
}

/// Binds an expression over the columns of `table`. A bare literal stays untyped.
pub fn bind_table_expression(
    expr: &impl TableExpr,
    table: &Table,
    catalog: &Catalog,
) -> SqlResult<Expr> {
    expr.bind(table, Clause::Definition, catalog)
}

/// Binds a check or an index predicate.
pub fn bind_table_condition(
    expr: &impl TableExpr,
    table: &Table,
    catalog: &Catalog,
) -> SqlResult<Expr> {
    expr.bind(table, Clause::Check, catalog)
}

/// Binds an expression over the columns of `table`, and casts it for storage in `column`.
pub fn bind_column_value(
    expr: &impl TableExpr,
    table: &Table,
    column: &Column,
    catalog: &Catalog,
) -> SqlResult<Expr> {
    create_binder(catalog).coerce_to_column(bind_table_expression(expr, table, catalog)?, column)
}

/// Fails if a call in `expr` has a constant argument that is not supported.
pub fn probe_expression(expr: &StoredExpr, table: &Table, catalog: &Catalog) -> SqlResult<()> {
    probe_calls(catalog, |binder| {
        binder.bindings = Arc::clone(&expr.bindings);
        binder.bind_table_expression(&expr.expr, Some(table), Clause::Definition)
    })
}

/// Like [`probe_expression`].
pub fn probe_query(query: &ast::Query, catalog: &Catalog) -> SqlResult<()> {
    probe_calls(catalog, |binder| binder.bind_typed_query(query))
}

fn probe_calls<T>(
    catalog: &Catalog,
    bind: impl FnOnce(&mut Binder) -> SqlResult<T>,
) -> SqlResult<()> {
    let mut binder = create_binder(catalog);
    binder.probes_calls = true;
    bind(&mut binder)?;
    binder.findings.refused_call.map_or(Ok(()), Err)
}

fn record<T>(
    catalog: &Catalog,
    bind: impl FnOnce(&mut Binder) -> SqlResult<T>,
) -> SqlResult<Recording> {
    Recording::create(catalog, Parameters::default(), bind)
}

pub fn record_expression(
    expr: &ast::Expr,
    table: &Table,
    catalog: &Catalog,
) -> SqlResult<Recording> {
    record(catalog, |binder| {
        // The release that has stored it may have accepted what a new definition must not contain.
        if catalog.is_upgrading() {
            Arc::make_mut(&mut binder.bindings).has_legacy_comparisons = true;
        }
        let bound = binder.bind_table_expression(expr, Some(table), Clause::Definition)?;
        bound.visit(&mut |node| binder.record_comparison(node));
        Ok(())
    })
}

pub fn record_query(query: &ast::Query, catalog: &Catalog) -> SqlResult<Recording> {
    record(catalog, |binder| {
        binder.get_recording().into_iter().for_each(|recording| recording.is_view = true);
        binder.bind_typed_query(query)?.visit(&mut |node| binder.record_comparison(node));
        Ok(())
    })
}

/// Also checks that `condition` uses only the rows that the events of `trigger` have.
pub fn record_trigger_condition(
    trigger: &Trigger,
    condition: &StoredBody,
    catalog: &Catalog,
) -> SqlResult<Recording> {
    let has_row = |missing_in| trigger.is_per_row && !trigger.operations.contains(&missing_in);
    let rows =
        [("old", has_row(TriggerOperation::Insert)), ("new", has_row(TriggerOperation::Delete))];
    let table = catalog.get_table(trigger.table_id)?;
    if let ast::QueryBody::Select(select) = parse_query(&condition.text)?.body
        && let [ast::SelectItem::Expr { expr, .. }] = &select.items[..]
    {
        return record(catalog, |binder| {
            binder.check_trigger_condition(expr, table, rows, trigger.is_before)
        });
    }
    Err(SqlError::unsupported("this condition of a trigger"))
}

/// Returns the stored form of `expr`, which is canonical but for its calls of the user's functions.
/// Without an `environment`, its time literals get no values.
pub fn create_stored_expression(
    expr: &ast::Expr,
    table: &Table,
    catalog: &Catalog,
    environment: Option<&dyn Environment>,
) -> SqlResult<StoredExpr> {
    let store = |expr: &ast::Expr| -> SqlResult<_> {
        let stored = StoredExpr::try_from(format_expression(expr, Style::Full)?)?;
        let recording = record_expression(&stored.expr, table, catalog)?;
        let bindings = match environment {
            Some(environment) => recording.finish(environment)?,
            None => Arc::new(recording.finish_legacy()),
        };
        Ok(StoredExpr { bindings, ..stored })
    };
    let stored = store(expr)?;
    let text = add_conversions(&stored.text, &stored.bindings, catalog)?;
    if text == stored.text { Ok(stored) } else { store(&parse_expression(&text)?) }
}

pub fn describe_query(query: &ast::Query, catalog: &Catalog) -> SqlResult<QueryDescription> {
    let mut binder = create_binder(catalog);
    let columns = binder.bind_typed_query(query)?.columns;
    let has_nominal_array =
        columns.iter().any(|column| binder.may_be_nominal_array(column.get_type()));
    Ok(QueryDescription { columns, has_nominal_array })
}
