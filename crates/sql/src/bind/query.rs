//! Binding of whole queries: `VALUES`, set operations, and the clauses that follow them.

use celldb_sql_parser::ast::{self, SetOperator};
use celldb_sql_types::{
    NO_TYPMOD, SqlError, SqlResult, Type, Value, select_common_type, sql_error,
};

use super::call::create_internal_call;
use super::coercion::check_comparable;
use super::common_table::Recursion;
use super::from::create_range;
use super::object_name::has_records;
use super::scope::RangeKind;
use super::{Binder, Clause, Locate};
use crate::ResultColumn;
use crate::catalog::TypeDescriptor;
use crate::routine::internal;
use crate::tree::{Expr, Query, QueryBody, Select};

impl Binder<'_> {
    /// Binds a query whose untyped columns become `text`.
    pub fn bind_typed_query(&mut self, query: &ast::Query) -> SqlResult<Query> {
        let query = self.bind_query(query, None)?;
        self.resolve_unknown_columns(query)
    }

    /// Binds a query. Its columns may be untyped literals or parameters, for the caller to cast.
    pub(super) fn bind_query(
        &mut self,
        query: &ast::Query,
        recursion: Option<Recursion>,
    ) -> SqlResult<Query> {
        self.descend(|binder| {
            let Some(with) = &query.with else { return binder.bind_query_body(query, recursion) };
            let with = binder.bind_with(with, false)?;
            let body = binder.bind_query_body(query, recursion)?;
            let mut common_tables = binder.finish_with(with, Some(&body))?;
            common_tables.extend(body.common_tables);
            Ok(Query { common_tables, ..body })
        })
    }

    /// Binds everything but the `WITH` clause.
    pub(super) fn bind_query_body(
        &mut self,
        query: &ast::Query,
        recursion: Option<Recursion>,
    ) -> SqlResult<Query> {
        let body = match &query.body {
            ast::QueryBody::Select(select) => {
                return self
                    .enter_scope(Clause::Projection, |binder| binder.bind_select(select, query));
            }
            _ if !query.locking.is_empty() => {
                return Err(SqlError::unsupported("FOR UPDATE with VALUES or a set operation"));
            }
            ast::QueryBody::Values(rows) => {
                self.enter_scope(Clause::Values, |binder| binder.bind_values(rows))?
            }
            ast::QueryBody::SetOperation { operator, is_all, left, right } => {
                let combined =
                    self.bind_set_operation(*operator, *is_all, [left, right], recursion)?;
                if recursion.is_some() { combined } else { self.keep_first_duplicates(combined) }
            }
        };
        if !query.order_by.is_empty()
            || !matches!(body.body, QueryBody::SetOperation { is_all: true, .. })
        {
            self.late_reader_ids.clear();
        }
        if query.order_by.is_empty() && query.limit.is_none() && query.offset.is_none() {
            return Ok(body);
        }
        self.enter_scope(Clause::Projection, |binder| binder.bind_trailing_clauses(body, query))
    }

    /// Applies the `ORDER BY`, `LIMIT` and `OFFSET` of `query` to `body`, which is not a `SELECT`.
    fn bind_trailing_clauses(&mut self, body: Query, query: &ast::Query) -> SqlResult<Query> {
        let (id, columns) = (self.allocate_source_id(), body.columns.clone());
        self.add_namespace(create_range("", id, RangeKind::Subquery, &columns).into())?;
        let mut select = Select::from_subquery(id, body);
        select.order_by = self.bind_order_by(&query.order_by, &mut select.outputs, &columns)?;
        let is_set_operation = matches!(query.body, ast::QueryBody::SetOperation { .. });
        if is_set_operation && select.order_by.iter().any(|key| !select.outputs.contains(&key.expr))
        {
            return Err(SqlError::unsupported("an expression in the ORDER BY of a set operation"));
        }
        for key in &mut select.order_by {
            key.expr = self.create_sort_value(key.expr.take())?;
        }
        self.bind_limits(&mut select, query)?;
        let select = if query.has_ties { self.rewrite_ties(select)? } else { select };
        Ok(Query { columns, ..Query::from_select(select) })
    }

    fn bind_values(&mut self, rows: &[Vec<ast::Expr>]) -> SqlResult<Query> {
        let mut rows =
            rows.iter().map(|row| self.bind_fields(row)).collect::<SqlResult<Vec<_>>>()?;
        check_row_lengths(&rows)?;
        let mut columns = Vec::new();
        for index in 0..rows.first().map_or(0, Vec::len) {
            let mut values: Vec<_> = rows.iter_mut().map(|row| &mut row[index]).collect();
            let column_type = self.unify(&mut values, "VALUES")?;
            columns.push(ResultColumn::from_type(&format!("column{}", index + 1), column_type));
        }
        Ok(Query { common_tables: Vec::new(), body: QueryBody::Values(rows), columns })
    }

    fn bind_set_operation(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        [left, right]: [&ast::Query; 2],
        recursion: Option<Recursion>,
    ) -> SqlResult<Query> {
        if !left.locking.is_empty() || !right.locking.is_empty() {
            return Err(SqlError::unsupported("FOR UPDATE with a set operation"));
        }
        let left = self.bind_query(left, None)?;
        let left_reader_ids = std::mem::take(&mut self.late_reader_ids);
        if let Some(recursion) = recursion {
            self.start_recursive_term(recursion, &left)?;
        }
        let right = self.bind_query(right, None)?;
        // A reader counts as called for the last row, which only one in all operands is.
        self.late_reader_ids.retain(|id| left_reader_ids.contains(id));
        self.combine_queries(operator, is_all, left, right)
    }

    fn combine_queries(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        left: Query,
        right: Query,
    ) -> SqlResult<Query> {
        let keyword = match operator {
            SetOperator::Union => "UNION",
            SetOperator::Intersect => "INTERSECT",
            SetOperator::Except => "EXCEPT",
        };
        if left.columns.len() != right.columns.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "each {keyword} query must have the same number of columns"
            ));
        }
        let select_type = |(left, right): (&ResultColumn, &ResultColumn)| {
            select_common_type(&[left.data_type, right.data_type], keyword)
        };
        let types = left
            .columns
            .iter()
            .zip(&right.columns)
            .map(select_type)
            .collect::<SqlResult<Vec<_>>>()?;
        let is_compared = (operator, is_all) != (SetOperator::Union, true);
        if is_compared {
            types.iter().copied().try_for_each(check_comparable)?;
        }
        for index in (0..types.len()).filter(|&index| has_records(types[index])) {
            let outputs = [left.list_outputs(index), right.list_outputs(index)].concat();
            self.check_row_types(&outputs, keyword)?;
            if is_compared {
                outputs
                    .windows(2)
                    .try_for_each(|pair| self.check_similar_fields(pair[0], pair[1]))?;
                self.check_equal_padding(outputs)?;
            }
        }
        let (left, right) =
            (self.coerce_columns(left, &types)?, self.coerce_columns(right, &types)?);
        let columns = left.columns.iter().zip(&right.columns).map(|(left, right)| {
            let types = [left.get_type(), right.get_type()].into_iter();
            ResultColumn::from_type(
                &left.name,
                TypeDescriptor::select_common(left.data_type, types),
            )
        });
        let columns = columns.collect();
        let mut operands = [left, right];
        let start = (operator != SetOperator::Union)
            .then(|| self.share_set_operands(operator, &mut operands))
            .flatten();
        let combined = Query { columns, ..self.apply_set_operator(operator, is_all, operands) };
        let Some(limit) = start else { return Ok(combined) };
        let columns = combined.columns.clone();
        let select = Select::from_subquery(self.allocate_source_id(), combined);
        Ok(Query { columns, ..Query::from_select(Select { limit: Some(limit), ..select }) })
    }

    /// Returns a query whose columns the caller must describe.
    fn apply_set_operator(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        [left, right]: [Query; 2],
    ) -> Query {
        if is_all && operator != SetOperator::Union {
            return self.combine_multisets(operator, left, right);
        }
        let mut operands = match left.body {
            QueryBody::SetOperation { operator: left_operator, is_all: is_left_all, operands }
                if (left_operator, is_left_all) == (operator, is_all)
                    && left.common_tables.is_empty() =>
            {
                operands
            }
            _ => vec![left],
        };
        operands.push(right);
        let body = QueryBody::SetOperation { operator, is_all, operands };
        Query { common_tables: Vec::new(), body, columns: Vec::new() }
    }

    pub(super) fn resolve_unknown_columns(&mut self, query: Query) -> SqlResult<Query> {
        let resolve = |data_type| if data_type == Type::Unknown { Type::Text } else { data_type };
        let types: Vec<_> = query.get_column_types().into_iter().map(resolve).collect();
        self.coerce_columns(query, &types)
    }

    /// Casts the columns of `query` to `types`.
    pub(super) fn coerce_columns(&mut self, mut query: Query, types: &[Type]) -> SqlResult<Query> {
        if query.get_column_types() == types {
            return Ok(query);
        }
        let mut columns = query.columns.clone();
        for (column, &data_type) in columns
            .iter_mut()
            .zip(types)
            .filter(|(column, data_type)| column.data_type != **data_type)
        {
            (column.data_type, column.type_modifier, column.nominal_oid) =
                (data_type, NO_TYPMOD, None);
        }
        // A cast must follow the removal of duplicates, and must not repeat a volatile sort key.
        match &mut query.body {
            QueryBody::Select(select)
                if !select.is_distinct
                    && !select.order_by.iter().any(|key| key.expr.is_volatile()) =>
            {
                select.outputs = self.coerce_all(std::mem::take(&mut select.outputs), types)?;
                Ok(Query { columns, ..query })
            }
            _ => {
                let mut select = Select::from_subquery(self.allocate_source_id(), query);
                select.outputs = self.coerce_all(select.outputs, types)?;
                Ok(Query { columns, ..Query::from_select(select) })
            }
        }
    }

    pub(super) fn bind_limits(&mut self, select: &mut Select, query: &ast::Query) -> SqlResult<()> {
        select.offset = query
            .offset
            .as_ref()
            .map(|offset| self.bind_row_limit(offset, Clause::Offset))
            .transpose()?;
        select.limit = query
            .limit
            .as_ref()
            .map(|limit| self.bind_row_limit(limit, Clause::Limit))
            .transpose()?;
        Ok(())
    }

    fn bind_row_limit(&mut self, syntax: &ast::Expr, clause: Clause) -> SqlResult<Expr> {
        self.set_clause(clause);
        let (keyword, row_count) = (clause.get_name(), self.bind_expr(syntax)?);
        let row_count =
            self.coerce_argument(row_count, Type::Int8, keyword).locate(syntax.position)?;
        if row_count.references(|column| self.get_scope().source_ids.contains(&column.source)) {
            return Err(sql_error!(
                INVALID_COLUMN_REFERENCE,
                "argument of {keyword} must not contain variables"
            ));
        }
        if let Some(Value::Int(0..)) = row_count.as_constant() {
            return Ok(row_count);
        }
        let check = if clause == Clause::Limit { &internal::LIMIT } else { &internal::OFFSET };
        Ok(create_internal_call(check, vec![row_count], Type::Int8))
    }
}

pub(super) fn check_row_lengths<T>(rows: &[Vec<T>]) -> SqlResult<()> {
    if rows.iter().any(|row| row.len() != rows[0].len()) {
        return Err(sql_error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
    }
    Ok(())
}
