//! Binding of `SELECT`. Clauses are bound in PostgreSQL's order, which decides the types of
//! parameters and which error is reported.

use celldb_sql_catalog::ResultColumn;
use celldb_sql_parser::ast::{self, ExprKind as Syntax, SelectItem};
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::grouping::check_distinct_set_keys;
use super::limits::check_list_length;
use super::naming::get_column_name;
use super::scope::{NamedColumn, RangeKind};
use super::table::check_copied_column;
use super::{Binder, Clause, Locate};
use crate::tree::{Expr, ExprKind, Grouping, Query, QueryBody, Select};

impl Binder<'_> {
    /// Binds `syntax` with the trailing clauses of `query`, in a scope that the caller has entered.
    pub(super) fn bind_select(
        &mut self,
        syntax: &ast::Select,
        query: &ast::Query,
    ) -> SqlResult<Query> {
        let mut select = Select { from: self.bind_from(&syntax.from)?, ..Select::default() };
        self.define_windows(&syntax.windows)?;
        self.get_scope_mut().has_grouping_sets = syntax.grouping_sets.len() > 1;
        let mut columns;
        (select.outputs, columns) = self.bind_outputs(&syntax.items, Clause::Projection)?;
        if syntax.is_table_copy {
            (select.outputs, columns) =
                self.select_copied_columns(select.outputs, columns, &syntax.items)?;
        }

        select.filter = self.bind_filter(syntax.filter.as_ref(), Clause::Where)?;
        let having = self.bind_filter(syntax.having.as_ref(), Clause::Having)?;
        select.order_by = self.bind_order_by(&query.order_by, &mut select.outputs, &columns)?;
        let keys = self.bind_group_keys(&syntax.group_by, &mut select.outputs, &columns)?;
        check_distinct_set_keys(syntax, &keys, &select.outputs)?;
        select.distinct = self.bind_distinct(&syntax.distinct, &mut select, &columns)?;
        self.bind_limits(&mut select, query)?;
        select.from.iter_mut().for_each(|item| self.add_row_markers(item));
        select.grouping = self.bind_grouping(&select, keys, &syntax.grouping_sets, having)?;
        self.restrict_select(&mut select)?;
        // As in PostgreSQL, the only group of a query without aggregates needs no row.
        if let Some(Grouping { keys, having, .. }) = &select.grouping
            && keys.is_empty()
            && !select.outputs.iter().chain(having).any(|expr| expr.contains(&Expr::is_aggregate))
        {
            select.filter = Some(Expr::from_constant(Value::Bool(false), Type::Bool));
        }
        self.bind_locking(&query.locking, &mut select)?;
        for (column, output) in columns.iter_mut().zip(&select.outputs) {
            column.data_type = output.data_type;
        }
        Ok(Query { common_tables: Vec::new(), body: QueryBody::Select(Box::new(select)), columns })
    }

    /// Leaves the generated columns out of `COPY table TO`.
    fn select_copied_columns(
        &self,
        outputs: Vec<Expr>,
        columns: Vec<ResultColumn>,
        items: &[SelectItem],
    ) -> SqlResult<(Vec<Expr>, Vec<ResultColumn>)> {
        let table =
            match self.get_scope().get_ranges().next().map(|range| (range.kind, &range.name)) {
                Some((RangeKind::Table(table_id), _)) => self.catalog.get_table(table_id)?,
                Some((RangeKind::Subquery, name)) => {
                    return Err(sql_error!(WRONG_OBJECT_TYPE, "cannot copy from view \"{name}\""));
                }
                _ => return Ok((outputs, columns)),
            };
        if table.is_partitioned() {
            let error = sql_error!(
                WRONG_OBJECT_TYPE,
                "cannot copy from partitioned table \"{}\"",
                table.name
            );
            return Err(error.with_hint("Try the COPY (SELECT ...) TO variant."));
        }
        if let [SelectItem::Expr { .. }, ..] = items {
            columns.iter().try_for_each(|column| check_copied_column(table, &column.name))?;
        }
        Ok(outputs
            .into_iter()
            .zip(columns)
            .filter(|(_, column)| check_copied_column(table, &column.name).is_ok())
            .unzip())
    }

    pub(super) fn bind_filter(
        &mut self,
        filter: Option<&ast::Expr>,
        clause: Clause,
    ) -> SqlResult<Option<Expr>> {
        self.set_clause(clause);
        filter.map(|filter| self.bind_condition(filter, clause.get_name())).transpose()
    }

    /// Binds a select list or `RETURNING`.
    pub(super) fn bind_outputs(
        &mut self,
        items: &[SelectItem],
        clause: Clause,
    ) -> SqlResult<(Vec<Expr>, Vec<ResultColumn>)> {
        self.set_clause(clause);
        let mut outputs = Vec::new();
        for item in items {
            match item {
                SelectItem::Star { table, position } => {
                    let is_unused =
                        self.unused_star_address == Some(std::ptr::from_ref(item).addr());
                    let row_type_oids = is_unused.then(|| self.findings.row_type_oids.clone());
                    outputs.extend(self.expand_star(table.as_ref(), *position).locate(*position)?);
                    if let Some(row_type_oids) = row_type_oids {
                        self.findings.row_type_oids = row_type_oids;
                    }
                }
                SelectItem::Expr { expr, alias, end } => match self.expand_fields(expr)? {
                    Some(columns) => outputs.extend(columns),
                    None => outputs.push(self.bind_output(expr, alias.as_deref(), *end)?),
                },
            }
            check_list_length(outputs.len(), "a target list")?;
        }
        let describe = |NamedColumn { name, expr, origin }| {
            let (table_oid, column_number) = origin.unwrap_or_default();
            let column = ResultColumn { table_oid, column_number, ..expr.describe_column(&name) };
            (expr, column)
        };
        Ok(outputs.into_iter().map(describe).unzip())
    }

    /// Returns whether the outputs of the current level may go to the client.
    fn is_result_level(&self) -> bool {
        self.scopes.len() == 1
    }

    fn bind_output(
        &mut self,
        syntax: &ast::Expr,
        alias: Option<&str>,
        end: ast::Position,
    ) -> SqlResult<NamedColumn> {
        let reference_count = self.findings.usage.relation_references.len();
        let (expr, origin) = match &syntax.kind {
            Syntax::Column { table, name } => {
                let column = self
                    .bind_column(table.as_ref(), name, syntax.position)
                    .locate(syntax.position)?;
                (column.expr, column.origin)
            }
            _ => (self.bind_expr(syntax)?, None),
        };
        let name = match (alias, &expr.kind) {
            (Some(alias), _) => alias,
            (None, ExprKind::Subquery(query)) if matches!(syntax.kind, Syntax::Subquery(_)) => {
                &query.columns[0].name
            }
            _ => get_column_name(syntax),
        };
        let name = name.to_owned();
        if alias.is_none() {
            self.record_implicit_name(&name, reference_count, end);
            if let Some(uses) = &mut self.findings.usage.citext_uses {
                uses.joins.record_output(syntax, end);
            }
        }
        let expr = if self.is_result_level() { self.name_fields(expr)? } else { expr };
        Ok(NamedColumn { name, expr, origin })
    }
}
