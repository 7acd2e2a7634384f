//! Checks the expressions of a table definition, and converts them to their stored form.

use std::sync::Arc;

use celldb_sql_binder::deparse::{Canonicalizer, expand_enum_calls, qualify_names};
use celldb_sql_binder::schema_support::{
    bind_column_value, bind_table_condition, bind_table_expression, record_expression,
};
use celldb_sql_binder::tree;
use celldb_sql_catalog::{Column, ColumnDefault, StoredExpr, Table};
use celldb_sql_parser::ast::{Expr, ExprKind, Literal};
use celldb_sql_types::{NO_TYPMOD, SqlError, SqlResult, Type, Volatility, sql_error};

use super::SchemaEditor;
use crate::environment::Environment;

impl SchemaEditor<'_> {
    /// `literal_type` is the type of `expr` if that is a string literal.
    pub(super) fn store_expression(
        &self,
        expr: &Expr,
        table: &Table,
        literal_type: Type,
    ) -> SqlResult<StoredExpr> {
        let catalog = &Arc::new(self.catalog.with_default_search_path());
        let mut expr = expr.clone();
        expand_enum_calls(&mut expr, &self.catalog);
        let bindings = record_expression(&expr, table, &self.catalog)?.bindings;
        qualify_names(&mut expr, &bindings, catalog);
        let environment = &Environment { catalog, ..self.create_environment() };
        Canonicalizer { table, environment }.create_stored(&expr, literal_type)
    }

    pub(super) fn store_condition(&self, expr: &Expr, table: &Table) -> SqlResult<StoredExpr> {
        bind_table_condition(expr, table, &self.catalog)?;
        self.store_expression(expr, table, Type::Bool)
    }

    /// Returns `None` for `DEFAULT NULL`, which PostgreSQL stores only with a type modifier.
    pub(super) fn store_default(
        &self,
        expr: &Expr,
        table: &Table,
        column: &Column,
    ) -> SqlResult<Option<ColumnDefault>> {
        let mut has_column = false;
        expr.clone()
            .visit_mut(&mut |node| has_column |= matches!(node.kind, ExprKind::Column { .. }));
        if has_column {
            return Err(SqlError::unsupported("a column reference in a DEFAULT expression"));
        }
        if expr.kind == ExprKind::Literal(Literal::Null)
            && column.type_modifier == NO_TYPMOD
            && self.catalog.get_column_domain(column).is_none()
        {
            return Ok(None);
        }
        Ok(Some(ColumnDefault::Expression(self.store_column_value(expr, table, column)?)))
    }

    pub(super) fn store_generation(
        &self,
        expr: &Expr,
        table: &Table,
        column: &Column,
    ) -> SqlResult<ColumnDefault> {
        let stored = self.store_column_value(expr, table, column)?;
        self.check_immutable(&stored, table, "a generation expression")?;
        Ok(ColumnDefault::Generated(stored))
    }

    pub(super) fn store_column_value(
        &self,
        expr: &Expr,
        table: &Table,
        column: &Column,
    ) -> SqlResult<StoredExpr> {
        bind_column_value(expr, table, column, &self.catalog)?;
        self.store_expression(expr, table, column.data_type)
    }

    pub(super) fn check_immutable(
        &self,
        stored: &StoredExpr,
        table: &Table,
        context: &str,
    ) -> SqlResult<()> {
        let bound = bind_table_expression(stored, table, &self.catalog)?;
        // Replacing the function would silently invalidate the stored values.
        if calls_user_function(&bound) {
            return Err(SqlError::unsupported(format!("a user's function in {context}")));
        }
        match bound.get_volatility() {
            Volatility::Immutable => Ok(()),
            _ => Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "functions in {context} must be marked IMMUTABLE"
            )),
        }
    }
}

pub(super) fn calls_user_function(expression: &tree::Expr) -> bool {
    expression.contains(&|node| {
        node.get_callee().is_some_and(|callee| callee.get_user_function_id().is_some())
    })
}

pub(super) fn create_column_reference(name: &str) -> Expr {
    ExprKind::Column { table: None, name: name.to_owned() }.into()
}
