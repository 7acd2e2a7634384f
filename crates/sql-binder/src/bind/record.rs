//! Binding of row constructors, and of the fields of records.

use celldb_sql_catalog::{Oid, ResultColumn, TypeDescriptor, get_row_type_owner};
use celldb_sql_parser::ast::{self, ExprKind as Syntax};
use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Binder;
use super::call::create_internal_call;
use super::object_name::has_records;
use super::scope::{NamedColumn, Range, RangeKind};
use crate::routine::{Callee, internal};
use crate::tree::{ColumnRef, Expr, ExprKind, Query, Step};

/// The routines whose resulting array has only the rows of their arguments.
const ARRAY_BUILDERS: [&str; 13] = [
    "array",
    "array_fill",
    "trim_array",
    "nullif",
    "greatest",
    "least",
    "slice",
    "||",
    "array_append",
    "array_prepend",
    "array_cat",
    "array_remove",
    "array_replace",
];

impl Binder<'_> {
    pub(super) fn bind_row(
        &mut self,
        fields: &[ast::Expr],
        position: ast::Position,
    ) -> SqlResult<Expr> {
        let has_star = fields
            .iter()
            .any(|field| matches!(field.kind, Syntax::WholeRow(_) | Syntax::AllFields(_)));
        if has_star && let Some(recording) = self.get_recording() {
            recording.expanding_rows.push(position.0);
        }
        let fields = self.bind_constructor_fields(fields)?;
        Ok(self.track_record(Expr {
            position,
            ..create_internal_call(&internal::ROW, fields, Type::Record)
        }))
    }

    /// Binds the fields of `expr` if that is a row constructor, a row variable or a `FROM` item.
    pub(super) fn bind_row_fields(&mut self, expr: &ast::Expr) -> SqlResult<Option<Vec<Expr>>> {
        let name = match &expr.kind {
            Syntax::Row(fields) => return self.bind_constructor_fields(fields).map(Some),
            Syntax::WholeRow(name) => name.clone(),
            Syntax::Column { table: None, name } if self.find_visible_column(name)?.is_none() => {
                self.record_column_lookup(name);
                ast::QualifiedName { position: expr.position, ..ast::QualifiedName::new(name) }
            }
            _ => return Ok(None),
        };
        if self.find_range(&name).is_none_or(|range| {
            range.kind == RangeKind::ScalarFunction || self.is_under_grouping_sets(range)
        }) {
            return Ok(None);
        }
        let range = self.use_whole_range(&name)?;
        if matches!(range.kind, RangeKind::Variable(_)) && range.columns.is_empty() {
            // A record variable to which nothing is assigned is null.
            return Ok(Some(vec![Expr::from_constant(Value::Null, Type::Text)]));
        }
        Ok(Some(range.columns.into_iter().map(|column| column.expr).collect()))
    }

    fn bind_constructor_fields(&mut self, fields: &[ast::Expr]) -> SqlResult<Vec<Expr>> {
        // A literal keeps its position, by which a cast to a row type records its value.
        let resolve = |binder: &mut Self, value: Expr| match value.as_constant() {
            Some(Value::Text(_)) if value.data_type == Type::Unknown => {
                Ok(Expr { data_type: Type::Text, ..value })
            }
            _ => binder.resolve_unknown(Expr { position: ast::Position::default(), ..value }),
        };
        self.bind_fields(fields)?.into_iter().map(|value| resolve(self, value)).collect()
    }

    pub(super) fn bind_field(
        &mut self,
        operand: &ast::Expr,
        name: &str,
        position: ast::Position,
    ) -> SqlResult<Expr> {
        match &operand.kind {
            Syntax::WholeRow(table) => {
                return Ok(self.bind_column(Some(table), name, position)?.expr);
            }
            Syntax::Column { table: None, name: table }
                if self.find_visible_column(table)?.is_none() =>
            {
                self.record_column_lookup(table);
                let table = ast::QualifiedName {
                    position: operand.position,
                    ..ast::QualifiedName::new(table)
                };
                return Ok(self.bind_column(Some(&table), name, position)?.expr);
            }
            _ => {}
        }
        let record = self.bind_expr(operand)?;
        let row_type_oid = record.nominal_oid.filter(|_| record.data_type == Type::Record);
        let name = self.bind_field_name(row_type_oid.map(get_row_type_owner), name, position);
        let columns = self.find_record_fields(&record);
        let index = columns.iter().position(|(column_name, _)| column_name == name);
        let index = index.filter(|_| record.data_type == Type::Record);
        let index =
            index.ok_or_else(|| SqlError::unsupported("selecting a field of this expression"))?;
        Ok(select_field(record, index, columns[index].1))
    }

    /// Returns the fields that `name.*` or `(record).*` stands for, or `None` for any other `expr`.
    /// As in PostgreSQL, each field computes the record again.
    pub(super) fn expand_fields(
        &mut self,
        expr: &ast::Expr,
    ) -> SqlResult<Option<Vec<NamedColumn>>> {
        let operand = match &expr.kind {
            Syntax::WholeRow(table) => {
                return self.expand_star(Some(table), expr.position).map(Some);
            }
            Syntax::AllFields(operand) => operand,
            _ => return Ok(None),
        };
        let record = self.bind_expr(operand)?;
        let fields = self.find_record_fields(&record);
        if record.data_type != Type::Record || fields.is_empty() {
            return Err(SqlError::unsupported("expanding this row value with .*"));
        }
        if let Some(recording) = self.get_recording() {
            recording.expands_row_value = true;
        }
        let create_column = |(index, (name, descriptor))| {
            Ok(NamedColumn {
                name,
                expr: select_field(self.copy_expr(&record)?, index, descriptor),
                origin: None,
            })
        };
        fields.into_iter().enumerate().map(create_column).collect::<SqlResult<_>>().map(Some)
    }

    /// Binds the fields of a row constructor.
    pub(super) fn bind_fields(&mut self, fields: &[ast::Expr]) -> SqlResult<Vec<Expr>> {
        let mut values = Vec::new();
        for field in fields {
            match self.expand_fields(field)? {
                Some(columns) => values.extend(columns.into_iter().map(|column| column.expr)),
                None => values.push(self.bind_expr(field)?),
            }
        }
        Ok(values)
    }

    /// Returns the relation or the composite type that defines the elements of `array`. An array of
    /// a table's rows has no type of its own, so the expression that builds it determines this.
    pub(super) fn find_element_relation(&self, array: &Expr) -> Option<Oid> {
        if array.data_type != Type::RECORD_ARRAY {
            return None;
        }
        if let Some(composite) = self.catalog.find_element_composite(array.get_type()) {
            return Some(composite.id);
        }
        let name = array.get_callee().map(Callee::get_name);
        let parts = match &array.kind {
            ExprKind::Column(_) | ExprKind::Parameter(_) => {
                return self.find_recorded_element_id(array);
            }
            ExprKind::ArrayQuery(query) => {
                return query.columns[0].nominal_oid.map(get_row_type_owner);
            }
            ExprKind::Subquery(query) => query.list_outputs(0),
            ExprKind::Aggregate(call) if call.callee.get_name() == "array_agg" => {
                call.arguments.iter().collect()
            }
            ExprKind::Case { branches, otherwise, .. } => {
                branches.iter().map(|(_, result)| result).chain([&**otherwise]).collect()
            }
            ExprKind::Coalesce(operands) => operands.iter().collect(),
            _ if let Some(callee) = array.get_callee()
                && let Some(id) = callee.get_user_function_id() =>
            {
                let result_type = self.catalog.get_function(id).ok()?.get_result_type()?;
                return callee.get_type_arguments().find_row_relation(result_type, self.catalog);
            }
            _ if name.is_some_and(|name| ARRAY_BUILDERS.contains(&name)) => array.get_operands(),
            _ => return None,
        };
        self.find_common_relation(parts)
    }

    /// Returns the entry of [`Self::list_element_relations`] for the column or the variable `array`.
    pub(super) fn find_recorded_element_id(&self, array: &Expr) -> Option<Oid> {
        match &array.kind {
            ExprKind::Column(column) => {
                let is_same = |other: &ColumnRef| {
                    (other.source, other.field) == (column.source, column.field)
                };
                self.row_arrays.iter().find(|(other, _)| is_same(other)).map(|&(_, id)| id)
            }
            ExprKind::Parameter(index) => self.row_array_parameters.get(index).copied(),
            _ => None,
        }
    }

    /// Returns the relation that defines all rows, and the elements of all arrays, among `values`.
    pub(super) fn find_common_relation(&self, values: Vec<&Expr>) -> Option<Oid> {
        let has_rows = |value: &&Expr| {
            has_records(value.data_type) && value.as_constant() != Some(&Value::Null)
        };
        let mut ids = values.into_iter().filter(has_rows).map(|value| match value.data_type {
            Type::Record => value.nominal_oid.map(get_row_type_owner),
            _ => self.find_element_relation(value),
        });
        let first_id = ids.next()??;
        ids.all(|id| id == Some(first_id)).then_some(first_id)
    }

    /// Returns the result of [`Self::find_element_relation`] for each column of `query`, or that of
    /// [`Self::find_rounding_domain_id`] for an array of scalars.
    pub(super) fn list_element_relations(&self, query: &Query) -> Vec<Option<Oid>> {
        let find_relation = |(index, column): (usize, &ResultColumn)| match column.data_type {
            Type::RECORD_ARRAY => self.find_common_relation(query.list_outputs(index)),
            Type::Array(_) => self.find_rounding_domain_id(query.list_outputs(index)),
            _ => None,
        };
        query.columns.iter().enumerate().map(find_relation).collect()
    }

    /// Returns the columns of `step`, with [`ResultColumn::element_relation_id`].
    pub fn describe_outputs(&self, step: &Step) -> Vec<ResultColumn> {
        let mut columns = step.get_columns().to_vec();
        if let Step::Query(query) = step {
            for (column, id) in columns.iter_mut().zip(self.list_element_relations(query)) {
                column.element_relation_id = id;
            }
        }
        columns
    }

    /// `relation_ids` has an entry of [`Self::list_element_relations`] for each column of `range`.
    pub(super) fn record_row_arrays(&mut self, range: &Range, relation_ids: &[Option<Oid>]) {
        let columns = range.columns.iter().zip(relation_ids);
        let arrays = columns.filter_map(|(column, id)| column.expr.as_column().zip(*id));
        self.row_arrays.extend(arrays);
    }

    /// Returns the names and types of the fields of `record`, or none if they are unknown.
    pub fn find_record_fields(&self, record: &Expr) -> Vec<(String, TypeDescriptor)> {
        if let Some(oid) = record.nominal_oid.filter(|_| record.data_type == Type::Record) {
            let columns = self.catalog.get_row_columns(get_row_type_owner(oid)).into_iter();
            return columns.map(|column| (column.name.clone(), column.get_type())).collect();
        }
        if let ExprKind::Case { otherwise, branches, .. } = &record.kind
            && branches.iter().all(|(_, result)| result.as_constant().is_some())
        {
            return self.find_record_fields(otherwise);
        }
        if let ExprKind::Subquery(query) = &record.kind
            && let Some(select) = query.as_select()
        {
            return self.find_record_fields(&select.outputs[0]);
        }
        let known_output = record.as_column().and_then(|column| {
            self.record_outputs
                .iter()
                .rfind(|(output, _)| (output.source, output.field) == (column.source, column.field))
        });
        match (known_output, record.get_callee()) {
            (Some((_, fields)), _) => fields.clone(),
            (None, Some(callee)) if callee.get_name() == internal::RECORD.name => {
                let operands = record.get_operands();
                operands
                    .chunks(2)
                    .filter_map(|field| {
                        Some((field[0].as_constant()?.as_str()?.to_owned(), field[1].get_type()))
                    })
                    .collect()
            }
            (None, Some(callee)) if callee.get_name() == internal::ROW.name => (1..)
                .zip(record.get_operands())
                .map(|(number, field)| (format!("f{number}"), field.get_type()))
                .collect(),
            (None, callee) => {
                callee.map(|callee| callee.get_result_fields(self.catalog)).unwrap_or_default()
            }
        }
    }
}

pub(super) fn select_field(record: Expr, index: usize, descriptor: TypeDescriptor) -> Expr {
    let callee =
        Callee::from_builtin(&internal::FIELD, vec![Type::Record], vec![descriptor.data_type]);
    Expr::from_call(callee.with_options(vec![index as i64]), vec![record]).with_type(descriptor)
}
