//! Binding of `SELECT`. Clauses are bound in PostgreSQL's order, which decides the types of
//! parameters and which error is reported.

use celldb_sql_parser::ast::{self, Distinct, ExprKind as Syntax, Literal, SelectItem};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::aggregate::create_sort_key;
use super::coercion::check_comparable;
use super::grouping_sets::check_distinct_set_keys;
use super::limits::check_list_length;
use super::locking::is_lateral_subquery;
use super::naming::get_column_name;
use super::scope::{NamedColumn, RangeKind, find_column};
use super::table::check_copied_column;

use super::{Binder, Clause, Locate};

use crate::ResultColumn;
use crate::tree::{Expr, ExprKind, FromItem, Grouping, Query, Select, SortKey};

impl Binder<'_> {
    /// Binds `syntax` with the trailing clauses of `query`, in a scope that the caller has entered.
    pub(super) fn bind_select(
        &mut self,
        syntax: &ast::Select,
        query: &ast::Query,
    ) -> SqlResult<Query> {
        self.late_reader_ids.clear();
        let mut select = Select { from: self.bind_from(&syntax.from)?, ..Select::default() };
        let input_reader_ids = std::mem::take(&mut self.late_reader_ids);
        self.define_windows(&syntax.windows)?;
        let mut columns;
        (select.outputs, columns) = self.bind_outputs(&syntax.items, Clause::Projection)?;
        if syntax.is_table_copy {
            (select.outputs, columns) =
                self.select_copied_columns(select.outputs, columns, &syntax.items)?;
        }

        let filter = self.bind_filter(syntax.filter.as_ref(), Clause::Where)?;
        select.filter = self
            .merge_join_condition(&mut select.from, filter)
            .map(|filter| self.postpone_effects(filter));
        self.restrict_inner_locks(&mut select)?;
        let having = self.bind_filter(syntax.having.as_ref(), Clause::Having)?;
        select.order_by = self.bind_order_by(&query.order_by, &mut select.outputs, &columns)?;
        self.check_volatile_calls(&select, having.as_ref())?;
        if self.findings.calls_user_function && syntax.group_by.is_empty() {
            self.record_window_input(&select);
        }
        let keys =
            self.bind_keys(&syntax.group_by, Clause::GroupBy, &mut select.outputs, &columns)?;
        keys.iter().try_for_each(|key| self.check_equal_padding([key]))?;
        check_distinct_set_keys(syntax, &keys, &select.outputs)?;
        let mut distinct_keys = self.bind_distinct(&syntax.distinct, &mut select, &columns)?;
        for key in &select.order_by {
            self.check_orderable(&key.expr)?;
            if key.expr.is_volatile()
                && self.find_ordering_types(&key.expr).is_some()
                && select.outputs.contains(&key.expr)
            {
                return Err(SqlError::unsupported(
                    "ordering a volatile record with an enum or a char(n) field",
                ));
            }
        }
        for key in select.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut distinct_keys) {
            *key = self.create_order_key(key.take());
            self.check_equal_padding([&*key])?;
        }
        self.bind_limits(&mut select, query)?;
        if let Some(having) = &having {
            self.copy_having_guards(&mut select, having);
        }
        if query.locking.is_empty()
            || !select.from.iter().flat_map(FromItem::get_leaves).any(is_lateral_subquery)
        {
            self.control_scan_effects(&mut select, false)?;
        }
        select.from.iter_mut().for_each(|item| self.add_row_markers(item));
        let has_grouping_clause = !syntax.grouping_sets.is_empty() || having.is_some();
        self.apply_grouping(
            &mut select,
            &mut distinct_keys,
            Grouping { keys, having },
            &syntax.grouping_sets,
        )?;
        if !distinct_keys.is_empty() {
            self.check_no_output_effects(&select, "DISTINCT ON")?;
        }
        self.record_buffered_checks(&select, &distinct_keys);
        self.late_reader_ids = self.list_late_readers(&select, &distinct_keys, input_reader_ids);
        let merges_rows =
            has_grouping_clause || select.grouping.is_some() || syntax.distinct != Distinct::All;
        let locks = self.bind_locking(&query.locking, &mut select, merges_rows)?;
        for (column, output) in columns.iter_mut().zip(&select.outputs) {
            column.data_type = output.data_type;
        }
        let select = match query.has_ties {
            true if distinct_keys.is_empty() && locks.is_empty() => self.rewrite_ties(select)?,
            true => {
                return Err(SqlError::unsupported(
                    "WITH TIES together with DISTINCT ON or FOR UPDATE",
                ));
            }
            false => self.rewrite_select(select, distinct_keys, locks)?,
        };
        Ok(Query { columns, ..Query::from_select(select) })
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
                    outputs.extend(self.expand_star(table.as_ref(), *position).locate(*position)?);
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
            let column =
                ResultColumn { table_oid, column_number, ..ResultColumn::new(&name, &expr) };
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
        }
        let expr = if self.is_result_level() { self.name_fields(expr)? } else { expr };
        Ok(NamedColumn { name, expr, origin })
    }

    pub(super) fn bind_order_by(
        &mut self,
        keys: &[ast::OrderKey],
        outputs: &mut [Expr],
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<SortKey>> {
        check_list_length(keys.len(), "ORDER BY")?;
        let bind_key = |key: &ast::OrderKey| {
            Ok(create_sort_key(
                self.bind_output_key(&key.expr, Clause::Projection, outputs, columns)?,
                key,
            ))
        };
        keys.iter().map(bind_key).collect()
    }

    fn bind_keys(
        &mut self,
        keys: &[ast::Expr],
        clause: Clause,
        outputs: &mut [Expr],
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<Expr>> {
        check_list_length(keys.len(), "a list of keys")?;
        keys.iter().map(|key| self.bind_output_key(key, clause, outputs, columns)).collect()
    }

    /// Binds a sort or group key, which may be the name or the number of an output.
    fn bind_output_key(
        &mut self,
        syntax: &ast::Expr,
        clause: Clause,
        outputs: &mut [Expr],
        columns: &[ResultColumn],
    ) -> SqlResult<Expr> {
        self.set_clause(clause);
        let key = match self.find_output(syntax, outputs, columns).locate(syntax.position)? {
            Some(index) => {
                outputs[index] = self.resolve_unknown(outputs[index].take())?;
                self.copy_expr(&outputs[index])?
            }
            None => {
                let was_binding_key = std::mem::replace(&mut self.is_binding_key, true);
                let key = self.bind_expr(syntax);
                self.is_binding_key = was_binding_key;
                let key = key?;
                // Such a key must be recognized in the outputs, or it would be computed twice.
                self.findings.needs_literals |=
                    key.is_volatile() || key.contains(&Expr::is_set_call);
                self.resolve_unknown(key)?
            }
        };
        check_comparable(key.data_type).locate(syntax.position)?;
        Ok(key)
    }

    fn find_output(
        &self,
        key: &ast::Expr,
        outputs: &[Expr],
        columns: &[ResultColumn],
    ) -> SqlResult<Option<usize>> {
        let scope = self.get_scope();
        let is_group_key = scope.clause == Clause::GroupBy;
        let keyword = if is_group_key { "GROUP BY" } else { "ORDER BY" };
        match &key.kind {
            Syntax::Column { table: None, name } => {
                if is_group_key && find_column(scope.get_columns(), name)?.is_some() {
                    return Ok(None);
                }
                let mut indexes = (0..columns.len()).filter(|&index| columns[index].name == *name);
                let first = indexes.next();
                if first.is_some_and(|first| indexes.any(|index| outputs[index] != outputs[first]))
                {
                    return Err(sql_error!(AMBIGUOUS_COLUMN, "{keyword} \"{name}\" is ambiguous"));
                }
                Ok(first)
            }
            Syntax::Literal(Literal::Integer(number)) => match usize::try_from(*number) {
                Ok(number) if (1..=outputs.len()).contains(&number) => Ok(Some(number - 1)),
                _ => Err(sql_error!(
                    INVALID_COLUMN_REFERENCE,
                    "{keyword} position {number} is not in select list"
                )),
            },
            Syntax::Literal(_) => {
                Err(sql_error!(SYNTAX_ERROR, "non-integer constant in {keyword}"))
            }
            _ => Ok(None),
        }
    }

    /// Applies `DISTINCT` to `select`, or returns the keys of `DISTINCT ON`.
    fn bind_distinct(
        &mut self,
        distinct: &Distinct,
        select: &mut Select,
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<Expr>> {
        match distinct {
            Distinct::All => Ok(Vec::new()),
            Distinct::Rows => {
                for output in &mut select.outputs {
                    check_comparable(output.data_type)?;
                    self.check_equal_padding([&*output])?;
                    *output = self.resolve_unknown(output.take())?;
                }
                if select.order_by.iter().any(|key| !select.outputs.contains(&key.expr)) {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                    ));
                }
                select.is_distinct = true;
                Ok(Vec::new())
            }
            Distinct::On(keys) => {
                let keys =
                    self.bind_keys(keys, Clause::Projection, &mut select.outputs, columns)?;
                let prefix_length =
                    select.order_by.iter().take_while(|key| keys.contains(&key.expr)).count();
                let (prefix, rest) = select.order_by.split_at(prefix_length);
                if !rest.is_empty()
                    && !keys.iter().all(|key| prefix.iter().any(|sort_key| sort_key.expr == *key))
                {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                    ));
                }
                Ok(keys)
            }
        }
    }
}
