//! Binding of whole queries: `VALUES`, set operations, and the clauses that follow them.

use celldb_sql_catalog::ResultColumn;
use celldb_sql_catalog::TypeDescriptor;
use celldb_sql_parser::ast::{self, SetOperator};
use celldb_sql_types::{NO_TYPMOD, SqlError, SqlResult, Type, select_common_type, sql_error};

use super::coercion::check_comparable;
use super::common_table::Recursion;
use super::from::create_range;
use super::object_name::has_records;
use super::scope::RangeKind;
use super::{Binder, Clause, Locate};
use crate::tree::{Expr, ExprKind, Query, QueryBody, Select};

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
            let mut common_tables = binder.finish_with(with);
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
                self.bind_set_operation(*operator, *is_all, [left, right], recursion)?
            }
        };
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
        if is_set_operation && select.outputs.len() > columns.len() {
            return Err(SqlError::unsupported("an expression in the ORDER BY of a set operation"));
        }
        self.bind_limits(&mut select, query)?;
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
        if let Some(recursion) = recursion {
            self.start_recursive_term(recursion, &left)?;
        }
        let right = self.bind_query(right, None)?;
        let (operands, columns) = self.unify_operands(operator, is_all, left, right)?;
        let body = match recursion.filter(|&recursion| self.is_self_referencing(recursion)) {
            Some(Recursion { id: table_id, .. }) => {
                let [initial, recursive] = operands.map(Box::new);
                QueryBody::RecursiveUnion { table_id, is_all, initial, recursive }
            }
            None => apply_set_operator(operator, is_all, operands),
        };
        Ok(Query { common_tables: Vec::new(), body, columns })
    }

    /// Casts both operands to common types. Also returns the columns of the result.
    fn unify_operands(
        &mut self,
        operator: SetOperator,
        is_all: bool,
        left: Query,
        right: Query,
    ) -> SqlResult<([Query; 2], Vec<ResultColumn>)> {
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
                outputs.iter().for_each(|output| self.record_set_member(output));
                outputs
                    .windows(2)
                    .try_for_each(|pair| self.check_similar_fields(pair[0], pair[1]))?;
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
        Ok(([left, right], columns))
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
        // The cast of a key must follow the sort and the removal of duplicates.
        let changes_key = |select: &Select| {
            (0..types.len()).any(|index| {
                let source = select.outputs[index].data_type;
                source != types[index]
                    && (is_key_output(select, index)
                        || source != Type::Unknown && has_optional_cast_key(select, types[index]))
            })
        };
        match &mut query.body {
            QueryBody::Select(select) if !changes_key(select) => {
                for (output, &data_type) in select.outputs.iter_mut().zip(types) {
                    *output = self.coerce(output.take(), data_type)?;
                }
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
        if query.has_ties && select.order_by.is_empty() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "WITH TIES cannot be specified without ORDER BY clause"
            ));
        }
        if query.has_ties {
            check_ties(query)?;
        }
        select.has_ties = query.has_ties;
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
        Ok(row_count)
    }
}

pub(super) fn check_row_lengths<T>(rows: &[Vec<T>]) -> SqlResult<()> {
    if rows.iter().any(|row| row.len() != rows[0].len()) {
        return Err(sql_error!(SYNTAX_ERROR, "VALUES lists must all be the same length"));
    }
    Ok(())
}

fn apply_set_operator(operator: SetOperator, is_all: bool, [left, right]: [Query; 2]) -> QueryBody {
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
    QueryBody::SetOperation { operator, is_all, operands }
}

/// Returns whether the values of the output `index` decide the order or the set of the rows.
fn is_key_output(select: &Select, index: usize) -> bool {
    select.order_by.iter().any(|key| key.output_index == index)
        || select.distinct.as_ref().is_some_and(|keys| keys.contains(&index))
}

/// Returns whether a cast of an output to `target` could equal a key that a grouping set omits.
fn has_optional_cast_key(select: &Select, target: Type) -> bool {
    let is_cast = |key: &Expr| key.data_type == target && matches!(key.kind, ExprKind::Cast { .. });
    (select.grouping.as_ref())
        .is_some_and(|grouping| grouping.sets.len() > 1 && grouping.keys.iter().any(is_cast))
}

fn check_ties(query: &ast::Query) -> SqlResult<()> {
    if query.locking.iter().any(|locking| locking.wait_policy == ast::WaitPolicy::SkipLocked) {
        return Err(sql_error!(
            SYNTAX_ERROR,
            "SKIP LOCKED and WITH TIES options cannot be used together"
        ));
    }
    if query.limit.iter().any(|limit| limit.kind == ast::ExprKind::Literal(ast::Literal::Null)) {
        return Err(sql_error!(
            INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
            "row count cannot be null in FETCH FIRST ... WITH TIES clause"
        ));
    }
    Ok(())
}
