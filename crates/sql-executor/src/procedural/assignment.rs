//! Declarations of variables, and assignments to them.

use std::sync::Arc;

use celldb_sql_parser::ast::TypeName;
use celldb_sql_parser::ast::procedural::{Declaration, DeclaredType, Target};
use celldb_sql_types::{
    CastContext, Category, SqlError, SqlResult, Type, Value, apply_typmod, find_cast, format_text,
    sql_error,
};

use super::Interpreter;
use super::frame::{Columns, create_unknown_variable_error};
use crate::ResultColumn;
use celldb_sql_binder::bind::{Shape, Variable};
use celldb_sql_binder::routine::internal::{convert_value, into_field_values, is_object_name};
use celldb_sql_binder::routine::row_input::parse_rows;
use celldb_sql_catalog::{Catalog, TypeDescriptor, ValueType, get_row_type_oid};

impl Interpreter<'_> {
    pub(super) fn declare_variable(&mut self, declaration: &Declaration) -> SqlResult<()> {
        let Declaration { name, declared_type, is_constant, is_not_null, default } = declaration;
        self.refresh_catalog()?;
        // The default cannot see its own variable.
        let result = default.as_ref().map(|default| self.evaluate(default)).transpose()?;
        let (value, value_type) = result.unwrap_or((Value::Null, Type::Unknown.into()));
        let fields = match (default, &value) {
            (Some(default), Value::Record(_)) => {
                Some(Arc::clone(&self.prepare_statement(default)?.compiled.fields))
            }
            _ => None,
        };
        let shape = match declared_type {
            DeclaredType::Inferred | DeclaredType::Copied { table: None, .. } => {
                self.resolve_shape(declared_type, value_type)?
            }
            _ => self.find_declared_shape(declaration)?,
        };
        let index = self.frame.declare(name, shape);
        self.frame.variables[index].is_not_null = *is_not_null;
        match fields {
            Some(fields) => {
                let target = &Target { variable: name.clone(), field: None };
                self.assign_result(target, (value, value_type, fields))?;
            }
            None => self.assign_variable(index, value, value_type)?,
        }
        self.frame.variables[index].is_constant = *is_constant;
        Ok(())
    }

    fn find_declared_shape(&mut self, declaration: &Declaration) -> SqlResult<Shape> {
        let address = std::ptr::from_ref(declaration).addr();
        if let Some(shape) = self.declared_shapes.get(&address) {
            return Ok(shape.clone());
        }
        let shape = self.resolve_shape(&declaration.declared_type, Type::Unknown.into())?;
        self.declared_shapes.insert(address, shape.clone());
        Ok(shape)
    }

    pub(super) fn resolve_shape(
        &mut self,
        declared_type: &DeclaredType,
        default_type: TypeDescriptor,
    ) -> SqlResult<Shape> {
        let catalog = self.get_catalog().track_reads();
        let shape = self.resolve_shape_in_catalog(declared_type, default_type, &catalog);
        self.record_read_ids(&catalog.list_read_ids());
        shape
    }

    fn resolve_shape_in_catalog(
        &self,
        declared_type: &DeclaredType,
        default_type: TypeDescriptor,
        catalog: &Catalog,
    ) -> SqlResult<Shape> {
        if let DeclaredType::Named(TypeName { name, .. })
        | DeclaredType::Row(name)
        | DeclaredType::Copied { table: Some(name), .. } = declared_type
        {
            catalog.check_qualifier(name)?;
        }
        Ok(match declared_type {
            DeclaredType::Inferred => Shape::Scalar(default_type.data_type.into()),
            DeclaredType::Named(type_name) => match catalog.resolve_value_type(type_name)? {
                (ValueType::Scalar(Type::Record), _) => {
                    Shape::Row { columns: Arc::default(), relation_id: None }
                }
                (ValueType::Row(id), _) => Shape::from_relation(id, catalog),
                (value_type, type_modifier) => {
                    Shape::Scalar(TypeDescriptor { type_modifier, ..value_type.describe(catalog) })
                }
            },
            DeclaredType::Row(table) => {
                Shape::from_relation(catalog.resolve_relation(table)?.get_id(), catalog)
            }
            DeclaredType::Copied { table: Some(table), name } => {
                let relation_id = catalog.resolve_relation(table)?.get_id();
                let column = catalog.find_row_column(relation_id, name).ok_or_else(|| {
                    sql_error!(UNDEFINED_COLUMN, "column {table}.{name} does not exist")
                })?;
                match catalog.find_composite(column.get_type()) {
                    Some(composite) => Shape::from_relation(composite.id, catalog),
                    None => Shape::Scalar(column.get_type()),
                }
            }
            DeclaredType::Copied { table: None, name } => {
                let index = self
                    .frame
                    .find_variable(name)
                    .ok_or_else(|| create_unknown_variable_error(name))?;
                self.frame.variables[index].shape.clone()
            }
        })
    }

    /// Fails if DDL has changed the row type of a variable.
    pub(super) fn check_row_shapes(&self) -> SqlResult<()> {
        let is_changed = |variable: &&Variable| matches!(variable.shape, Shape::Row { relation_id: Some(id), .. } if variable.shape != Shape::from_relation(id, self.get_catalog()));
        self.frame.variables.iter().find(is_changed).map_or(Ok(()), |Variable { name, .. }| {
            Err(SqlError::unsupported(format!("changing the row type of the variable \"{name}\"")))
        })
    }

    /// Applies the assignment cast from `source`, or else converts `value` through its text. Then
    /// checks the domain of `target`.
    #[inline]
    pub(super) fn convert(
        &self,
        value: Value,
        source: TypeDescriptor,
        target: TypeDescriptor,
    ) -> SqlResult<Value> {
        let is_unchanged = match (source.data_type, target.data_type) {
            _ if value.is_null() => target.nominal_oid.is_none(),
            (Type::Unknown, _) => false,
            (Type::Int2 | Type::Int4, Type::Int8) => target.nominal_oid.is_none(),
            _ => source == target || target == source.data_type.into(),
        };
        if is_unchanged { Ok(value) } else { self.apply_conversion(value, source, target) }
    }

    fn apply_conversion(
        &self,
        value: Value,
        source: TypeDescriptor,
        target: TypeDescriptor,
    ) -> SqlResult<Value> {
        let environment = &self.create_environment();
        let has_cast = (is_object_name(source.data_type)
            && target.data_type.get_category() == Category::String)
            || source.data_type != Type::Unknown
                && find_cast(source.data_type, target.data_type)
                    .is_some_and(|cast| cast.context <= CastContext::Assignment);
        let value = match value {
            Value::Null => Value::Null,
            value
                if source != target
                    && let ValueType::Row(id) | ValueType::CompositeArray(id) =
                        ValueType::from_descriptor(target) =>
            {
                parse_rows(&self.format_value(&value), id, target.data_type, environment)?
            }
            value => {
                let (value, value_type) = if has_cast {
                    (value, source.data_type)
                } else {
                    (Value::Text(self.format_value(&value)), Type::Text)
                };
                let value = convert_value(value, value_type, target.data_type, environment)?;
                apply_typmod(value, target.data_type, target.type_modifier, false)?
            }
        };
        if source.nominal_oid != target.nominal_oid
            && let Some(domain) = environment.catalog.find_type_domain(target)
            && domain.has_constraints()
        {
            self.check_domain(&value, domain)?;
        }
        Ok(value)
    }

    pub(super) fn format_value(&self, value: &Value) -> String {
        format_text(value, &self.caller.host.get_time_zone())
    }

    /// Converts `row` by position. `sources` may be empty if the types of its values are unknown.
    pub(super) fn convert_row(
        &self,
        row: Vec<Value>,
        sources: &[ResultColumn],
        targets: &[ResultColumn],
    ) -> SqlResult<Vec<Value>> {
        // A query without rows leaves nulls even in the fields of a `NOT NULL` domain.
        if row.is_empty() {
            return Ok(vec![Value::Null; targets.len()]);
        }
        let values = row.into_iter().chain(std::iter::repeat(Value::Null));
        let convert = |(index, (value, target)): (usize, (Value, &ResultColumn))| {
            let source = sources.get(index).map_or(Type::Unknown.into(), ResultColumn::get_type);
            self.convert(value, source, target.get_type())
        };
        values.zip(targets).enumerate().map(convert).collect()
    }

    pub(super) fn assign_variable(
        &mut self,
        index: usize,
        value: Value,
        source: TypeDescriptor,
    ) -> SqlResult<()> {
        let Variable { name, shape, is_not_null, .. } = &self.frame.variables[index];
        match (shape, value) {
            (_, Value::Null) if *is_not_null => {
                return Err(sql_error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "variable \"{name}\" declared NOT NULL cannot be null"
                ));
            }
            (&Shape::Scalar(target), value) => {
                let value = self.convert(value, source, target)?;
                self.charge_values(std::slice::from_ref(&value))?;
                self.frame.set_value(index, value);
            }
            (Shape::Row { relation_id: None, .. }, Value::Null) => {
                self.frame.set_row(index, &Arc::default(), None)
            }
            (Shape::Row { columns, .. }, Value::Null) => {
                let columns = Arc::clone(columns);
                self.frame.set_row(index, &columns, None)
            }
            (&Shape::Row { ref columns, relation_id: Some(id) }, record @ Value::Record(_)) => {
                let columns = Arc::clone(columns);
                let sources =
                    if source.nominal_oid == Some(get_row_type_oid(id)) { &*columns } else { &[] };
                let fields = self.convert_row(into_field_values(record), sources, &columns)?;
                self.charge_values(&fields)?;
                self.frame.set_row(index, &columns, Some(fields));
            }
            (Shape::Row { .. }, _) => {
                return Err(SqlError::unsupported(format!(
                    "assigning this expression to the row \"{name}\""
                )));
            }
        }
        Ok(())
    }

    /// Precedes the assignment of `values` to a variable. The charge follows one assignment behind.
    #[inline]
    fn charge_values(&self, values: &[Value]) -> SqlResult<()> {
        if !celldb_sql_types::Cost::of_row(values).is_high() {
            return Ok(());
        }
        let byte_count = values.iter().map(Value::get_size).sum();
        self.variable_memory.record_large_value(byte_count, &self.frame.values)
    }

    pub(super) fn assign_target(
        &mut self,
        target: &Target,
        value: Value,
        source: TypeDescriptor,
    ) -> SqlResult<()> {
        let (index, field) = self.frame.resolve_target(target)?;
        let Some(field) = field else { return self.assign_variable(index, value, source) };
        let columns = self.frame.get_row(index).map_or(&[][..], |(columns, _)| columns);
        let (field_index, column) =
            columns.iter().enumerate().find(|(_, column)| column.name == field).ok_or_else(
                || {
                    sql_error!(
                        UNDEFINED_COLUMN,
                        "record \"{}\" has no field \"{field}\"",
                        target.variable
                    )
                },
            )?;
        let value = self.convert(value, source, column.get_type())?;
        self.charge_values(std::slice::from_ref(&value))?;
        self.frame.set_value(index, Value::Bool(false));
        self.frame.get_fields_mut(index)[field_index] = value;
        Ok(())
    }

    /// Assigns the result of [`Interpreter::evaluate_with_fields`].
    pub(super) fn assign_result(
        &mut self,
        target: &Target,
        (value, source, fields): (Value, TypeDescriptor, Columns),
    ) -> SqlResult<()> {
        let is_row = matches!(self.frame.resolve_target(target)?, (index, None) if self.frame.get_row(index).is_some());
        match value {
            Value::Record(_) if is_row && !fields.is_empty() => {
                self.assign_row(std::slice::from_ref(target), &fields, into_field_values(value))
            }
            value => self.assign_target(target, value, source),
        }
    }

    /// Returns the index of the value, and the type, of the scalar variable or the field `target`.
    pub(super) fn locate_target(&self, target: &Target) -> SqlResult<(usize, TypeDescriptor)> {
        let (index, field) = self.frame.resolve_target(target)?;
        let Variable { shape, first_index, .. } = &self.frame.variables[index];
        let found = match (shape, field) {
            (Shape::Scalar(descriptor), None) => Some((*first_index, *descriptor)),
            (Shape::Row { columns, .. }, Some(field)) => (first_index + 1..)
                .zip(columns.iter())
                .find(|(_, column)| column.name == field)
                .map(|(index, column)| (index, column.get_type())),
            _ => None,
        };
        found.ok_or_else(|| {
            SqlError::unsupported(format!("this subscript of \"{}\"", target.variable))
        })
    }

    /// Assigns a row to one row variable, or its values to a list of targets.
    pub(super) fn assign_row(
        &mut self,
        targets: &[Target],
        columns: &Columns,
        row: Vec<Value>,
    ) -> SqlResult<()> {
        if let [target] = targets
            && let (index, None) = self.frame.resolve_target(target)?
            && let Shape::Row { columns: declared_columns, relation_id } =
                self.frame.variables[index].shape.clone()
        {
            let new_columns = if relation_id.is_none() { columns } else { &declared_columns };
            let fields = self.convert_row(row, columns, new_columns)?;
            self.charge_values(&fields)?;
            self.frame.set_row(index, new_columns, Some(fields));
            return Ok(());
        }
        let mut values = row.into_iter().zip(columns.iter().map(ResultColumn::get_type));
        targets.iter().try_for_each(|target| {
            let (value, source) = values.next().unwrap_or((Value::Null, Type::Unknown.into()));
            self.assign_target(target, value, source)
        })
    }
}
