//! Binding of `UPDATE` and `DELETE`, and of what they share with `INSERT`.

use celldb_sql_catalog::{Column, ColumnDefault, Relation, ResultColumn, Table};
use celldb_sql_parser::ast::{self, ColumnName, ExprKind as Syntax, QualifiedName, SelectItem};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::access::ColumnReads;
use super::call::create_internal_call;
use super::expression::create_scalar_subquery;
use super::record::select_field;
use super::scope::Range;
use super::{Binder, Clause, Locate};
use crate::routine::internal;
use crate::system_catalog;
use crate::tree::{
    Action, Assignment, Expr, Field, Modification, Query, Search, Select, SetClause, SourceId,
};

pub(super) type Returning = (Vec<Expr>, Vec<ResultColumn>);

impl<'a> Binder<'a> {
    /// Binds everything but the `WITH` clause of an `INSERT`, `UPDATE` or `DELETE`.
    pub(super) fn bind_modification(
        &mut self,
        statement: &ast::Statement,
    ) -> SqlResult<Modification> {
        let mut modification = self.enter_scope(Clause::Values, |binder| match statement {
            ast::Statement::Insert(insert) => binder.bind_insert(insert),
            ast::Statement::Update(update) => binder.bind_update(update),
            ast::Statement::Delete(delete) => binder.bind_delete(delete),
            ast::Statement::Merge(merge) => binder.bind_merge(merge),
            _ => Err(SqlError::internal("the session must execute this statement itself")),
        })?;
        self.restrict_modification(&mut modification)?;
        self.restrict_target(statement, modification)
    }

    pub fn resolve_target(&mut self, name: &QualifiedName) -> SqlResult<&'a Table> {
        if system_catalog::find_relation(name)?.is_some() {
            return Err(SqlError::unsupported("modifying a system catalog"));
        }
        let relation = self.catalog.resolve_relation(name)?;
        self.check_name_use(relation.get_object_id())?;
        match relation {
            Relation::Table(Table { materialization: Some(_), .. }) => {
                Err(sql_error!(WRONG_OBJECT_TYPE, "cannot change materialized view \"{name}\""))
            }
            Relation::Table(table) => Ok(table),
            Relation::View(_) => Err(SqlError::unsupported("modifying a view")),
            _ => Err(sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table")),
        }
    }

    pub(super) fn add_target(&mut self, table: &Table, alias: Option<&str>) -> SqlResult<()> {
        self.add_namespace(Range::from_table(table, alias, SourceId::TARGET).into())
    }

    fn bind_update(&mut self, update: &ast::Update) -> SqlResult<Modification> {
        let table = self.resolve_target(&update.table)?;
        let search =
            self.bind_search(table, update.alias.as_deref(), &update.from, update.filter.as_ref())?;
        let returning = self.bind_returning(&update.returning, Clause::Returning)?;
        let set = self.bind_set_clause(table, &update.assignments)?;
        self.finish_modification(table, Action::Update { search, set }, returning)
    }

    fn bind_delete(&mut self, delete: &ast::Delete) -> SqlResult<Modification> {
        let table = self.resolve_target(&delete.table)?;
        let search = self.bind_search(
            table,
            delete.alias.as_deref(),
            &delete.using,
            delete.filter.as_ref(),
        )?;
        let returning = self.bind_returning(&delete.returning, Clause::Returning)?;
        self.finish_modification(table, Action::Delete { search }, returning)
    }

    pub(super) fn finish_modification(
        &mut self,
        table: &Table,
        mut action: Action,
        returning: Returning,
    ) -> SqlResult<Modification> {
        if let Action::Update { search, .. } | Action::Delete { search } = &mut action {
            search.joined.iter_mut().for_each(|item| self.add_row_markers(item));
        } else if let Action::Merge { source, .. } = &mut action {
            self.add_row_markers(source);
        }
        self.findings.tables.written.insert(table.id);
        let rules = if matches!(action, Action::Delete { .. }) {
            Default::default()
        } else {
            self.bind_table_rules(table)?
        };
        let mut partition_rules = Vec::new();
        if table.is_partitioned() && !matches!(action, Action::Delete { .. }) {
            for leaf in self.catalog.list_leaves(table.id) {
                partition_rules.push(self.bind_table_rules(leaf)?);
            }
        }
        let (returning, returning_columns) = returning;
        Ok(Modification {
            leading_columns: Vec::new(),
            table_id: table.id,
            action,
            copy_filter: None,
            rules,
            partition_rules,
            returning,
            returning_columns,
        })
    }

    fn bind_search(
        &mut self,
        table: &Table,
        alias: Option<&str>,
        from: &[ast::FromItem],
        filter: Option<&ast::Expr>,
    ) -> SqlResult<Search> {
        self.record_table_scan(table);
        // The joined items cannot see the target, but `*` lists the target first.
        let joined = self.bind_from(from)?;
        self.add_target(table, alias)?;
        self.get_scope_mut().namespaces.rotate_right(1);
        Ok(Search { joined, filter: self.bind_filter(filter, Clause::Where)? })
    }

    pub(super) fn bind_returning(
        &mut self,
        items: &[SelectItem],
        clause: Clause,
    ) -> SqlResult<Returning> {
        let (mut outputs, mut columns) = self.bind_outputs(items, clause)?;
        for (output, column) in outputs.iter_mut().zip(&mut columns) {
            *output = self.resolve_unknown(output.take())?;
            column.data_type = output.data_type;
        }
        Ok((outputs, columns))
    }

    pub(super) fn bind_set_clause(
        &mut self,
        table: &Table,
        syntax: &[ast::Assignment],
    ) -> SqlResult<SetClause> {
        let mut row_values = Vec::new();
        self.set_clause(Clause::Update);
        // `None` is DEFAULT. All values are bound before any is cast, as in PostgreSQL.
        let mut values: Vec<(&ColumnName, Option<Expr>)> = Vec::new();
        for assignment in syntax {
            match assignment {
                ast::Assignment::Column { column, value } => {
                    values.push((column, self.bind_value_or_default(value)?))
                }
                ast::Assignment::Element { .. } | ast::Assignment::Field { .. } => {}
                ast::Assignment::Row { columns, values: row } => {
                    let fields = self.bind_row_values(row)?;
                    check_column_count(fields.len(), columns.len())?;
                    values.extend(columns.iter().zip(fields));
                }
                ast::Assignment::Subquery { columns, query } => {
                    let (record, field_columns) =
                        self.bind_record_subquery(query, columns.len())?;
                    let id = self.allocate_source_id();
                    row_values.push((id, record));
                    let record = Expr::from_column(id, Field::Output(0), Type::Record, true);
                    let fields = self.select_fields(&record, &field_columns)?;
                    values.extend(columns.iter().zip(fields.into_iter().map(Some)));
                }
            }
        }
        let mut reads = ColumnReads::default();
        reads.add_exprs(row_values.iter().map(|(_, value)| value));
        let mut assignments = self.bind_element_assignments(table, syntax, &mut reads)?;
        for (name, value) in values {
            let column_index = resolve_target_column(table, name)?;
            if assignments.iter().any(|assignment| assignment.column_index == column_index) {
                return Err(sql_error!(
                    SYNTAX_ERROR,
                    "multiple assignments to same column \"{}\"",
                    name.name
                ));
            }
            let value =
                self.bind_new_value(&table.columns[column_index], value).locate(name.position)?;
            reads.add_exprs([&value]);
            assignments.push(Assignment { column_index, value });
        }
        // Volatile values are computed in the order of the columns.
        assignments.sort_by_key(|assignment| assignment.column_index);
        Ok(SetClause { row_values, assignments, explicit_reads: reads.0 })
    }

    pub(super) fn bind_value_or_default(&mut self, value: &ast::Expr) -> SqlResult<Option<Expr>> {
        (value.kind != Syntax::Default).then(|| self.bind_expr(value)).transpose()
    }

    /// Expands each `.*` in `row`. `None` is `DEFAULT`.
    pub(super) fn bind_row_values(&mut self, row: &[ast::Expr]) -> SqlResult<Vec<Option<Expr>>> {
        let mut values = Vec::with_capacity(row.len());
        for value in row {
            match self.expand_fields(value)? {
                Some(columns) => values.extend(columns.into_iter().map(|column| Some(column.expr))),
                None => values.push(self.bind_value_or_default(value)?),
            }
        }
        Ok(values)
    }

    pub(super) fn bind_new_value(
        &mut self,
        column: &Column,
        value: Option<Expr>,
    ) -> SqlResult<Expr> {
        let Some(value) = value else { return self.bind_default(column) };
        let value = self.coerce_to_column(value, column)?;
        if is_generated_always(column) {
            return Err(sql_error!(
                GENERATED_ALWAYS,
                "column \"{}\" can only be updated to DEFAULT",
                column.name
            ));
        }
        Ok(value)
    }

    /// Binds a subquery that returns at most one row, as a record. Also returns its columns.
    pub(super) fn bind_record_subquery(
        &mut self,
        syntax: &ast::Query,
        column_count: usize,
    ) -> SqlResult<(Expr, Vec<ResultColumn>)> {
        let query = self.bind_subquery(syntax)?;
        check_column_count(query.columns.len(), column_count)?;
        let columns = query.columns.clone();
        let mut select = Select::from_subquery(self.allocate_source_id(), query);
        select.outputs = vec![create_internal_call(&internal::ROW, select.outputs, Type::Record)];
        Ok((create_scalar_subquery(Query::from_select(select)), columns))
    }

    pub(super) fn select_fields(
        &mut self,
        record: &Expr,
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<Expr>> {
        let select = |(index, column): (_, &ResultColumn)| {
            Ok(select_field(self.copy_expr(record)?, index, column.get_type()))
        };
        columns.iter().enumerate().map(select).collect()
    }
}

fn check_column_count(value_count: usize, column_count: usize) -> SqlResult<()> {
    if value_count != column_count {
        return Err(sql_error!(SYNTAX_ERROR, "number of columns does not match number of values"));
    }
    Ok(())
}

pub(super) fn is_generated_always(column: &Column) -> bool {
    matches!(
        column.default,
        Some(ColumnDefault::Generated(_) | ColumnDefault::Identity { is_always: true, .. })
    )
}

/// Returns the index in `table` of a column that a statement writes.
pub(super) fn resolve_target_column(table: &Table, column: &ColumnName) -> SqlResult<usize> {
    let ColumnName { name, position } = column;
    let index = table.columns.iter().position(|candidate| candidate.name == *name);
    index
        .ok_or_else(|| {
            sql_error!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                table.name
            )
        })
        .locate(*position)
}
