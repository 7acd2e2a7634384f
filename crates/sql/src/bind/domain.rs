//! Binding of the constraints of a domain, as a call that returns the value or fails.

use celldb_sql_parser::ast::{self, ExprKind as Syntax};
use celldb_sql_types::{SqlError, SqlResult};

use super::call::get_types;
use super::scope::{NamedColumn, Namespace};
use super::{Binder, Clause};
use crate::catalog::Domain;
use crate::routine::{Callee, internal};
use crate::tree::Expr;

impl Binder<'_> {
    /// Returns whether `expr` is a column of a domain or a cast to one.
    pub(super) fn has_domain_type(&mut self, expr: &ast::Expr) -> bool {
        match &expr.kind {
            Syntax::Cast { type_name, .. } => self.catalog.find_domain(type_name).is_some(),
            Syntax::Column { table, name } => {
                let origin =
                    self.bind_column(table.as_ref(), name).ok().and_then(|column| column.origin);
                origin.is_some_and(|(table_id, column_id)| {
                    self.catalog
                        .find_domain_by_column(table_id, |column| column.id == column_id)
                        .is_some()
                })
            }
            _ => false,
        }
    }

    /// `value` must have the base type. Each check computes it again.
    pub(super) fn check_domain_value(&mut self, value: Expr, domain: &Domain) -> SqlResult<Expr> {
        if !domain.checks.is_empty() && value.is_volatile() {
            return Err(SqlError::unsupported("casting a volatile expression to a domain"));
        }
        let (data_type, type_modifier) = (value.data_type, value.type_modifier);
        let mut arguments = vec![value];
        for check in &domain.checks {
            let column = NamedColumn {
                name: Domain::VALUE_NAME.to_owned(),
                expr: self.copy_expr(&arguments[0])?,
                origin: None,
            };
            let (condition, size) = self.measure(|binder| {
                binder.bind_definition(|binder| {
                    binder.enter_scope(Clause::Check, |binder| {
                        binder.add_namespace(Namespace {
                            ranges: Vec::new(),
                            columns: vec![column],
                        })?;
                        binder.bind_condition(&check.condition.expr, "CHECK")
                    })
                })
            })?;
            // The condition holds a copy of the value for each mention of it.
            self.count_subtree(size)?;
            arguments.push(self.copy_expr(&condition)?);
        }
        let callee =
            Callee::from_builtin(&internal::CHECK_DOMAIN, get_types(&arguments), vec![data_type]);
        Ok(Expr::from_call(callee.with_options(vec![domain.id.into()]), arguments)
            .with_type_modifier(type_modifier))
    }
}
