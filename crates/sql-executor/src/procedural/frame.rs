//! The variables of a call.

use std::sync::Arc;

use celldb_sql_parser::ast::procedural::Target;
use celldb_sql_types::{SqlError, SqlResult, Type, Value, build_record, sql_error};

use crate::ResultColumn;
use celldb_sql_binder::bind::{Shape, Variable};
use celldb_sql_catalog::TypeDescriptor;

pub(super) type Columns = Arc<[ResultColumn]>;

#[derive(Clone, Default)]
pub(super) struct Frame {
    /// Innermost last.
    pub variables: Vec<Variable>,
    /// The parameters of every statement.
    pub values: Vec<Value>,
    /// The number of variables that `$n` can refer to.
    pub numbered_count: usize,
    /// Qualifies the variables that are declared next.
    pub qualifier: Option<Arc<str>>,
    /// The index in `variables` of `FOUND`.
    found_index: Option<usize>,
    /// While this is unchanged, each statement of the body sees variables of the same shapes.
    pub shape_version: u64,
}

impl Frame {
    /// Adds a variable that is null, and returns its index.
    pub fn declare(&mut self, name: &str, shape: Shape) -> usize {
        let first_index = self.values.len();
        self.values.resize(first_index + shape.get_parameter_count(), Value::Null);
        if let Shape::Row { relation_id, .. } = shape {
            self.shape_version += u64::from(relation_id.is_none());
            self.values[first_index] = Value::Bool(true);
        }
        self.variables.push(Variable {
            name: name.to_owned(),
            qualifier: self.qualifier.clone(),
            shape,
            first_index,
            is_constant: false,
            is_not_null: false,
        });
        self.variables.len() - 1
    }

    pub fn declare_value(
        &mut self,
        name: &str,
        descriptor: impl Into<TypeDescriptor>,
        value: Value,
    ) -> usize {
        let index = self.declare(name, Shape::Scalar(descriptor.into()));
        self.set_value(index, value);
        index
    }

    pub fn declare_found(&mut self) {
        self.found_index = Some(self.declare_value("found", Type::Bool, Value::Bool(false)));
    }

    pub fn set_found(&mut self, is_found: bool) {
        if let Some(index) = self.found_index {
            self.set_value(index, Value::Bool(is_found));
        }
    }

    /// Removes the variables from the index `variable_count` on.
    pub fn truncate(&mut self, variable_count: usize) {
        if let Some(first) = self.variables.get(variable_count) {
            self.values.drain(first.first_index..).for_each(|mut value| value.discard_long_array());
        }
        self.variables.truncate(variable_count);
    }

    /// Makes all variables null.
    pub fn clear_values(&mut self) {
        for value in &mut self.values {
            value.discard_long_array();
            *value = Value::Null;
        }
    }

    /// Returns the values from the first field of the row variable at `index` on.
    pub fn get_fields_mut(&mut self, index: usize) -> &mut [Value] {
        &mut self.values[self.variables[index].first_index + 1..]
    }

    /// Returns the types of the variables that have a number.
    pub fn list_input_types(&self) -> Vec<Type> {
        let get_type = |input: &Variable| match input.shape {
            Shape::Scalar(descriptor) => descriptor.data_type,
            Shape::Row { .. } => Type::Record,
        };
        self.variables[..self.numbered_count].iter().map(get_type).collect()
    }

    pub fn find_variable(&self, name: &str) -> Option<usize> {
        self.variables.iter().rposition(|variable| variable.name == name)
    }

    pub fn get_value(&self, index: usize) -> &Value {
        &self.values[self.variables[index].first_index]
    }

    /// Returns the value of a variable of any shape.
    pub fn copy_value(&self, index: usize) -> SqlResult<Value> {
        match self.get_row(index) {
            None => Ok(self.get_value(index).clone()),
            Some((_, None)) => Ok(Value::Null),
            Some((columns, Some(fields))) => build_row(columns, fields.iter().cloned()),
        }
    }

    pub fn set_value(&mut self, index: usize, value: Value) {
        self.values[self.variables[index].first_index] = value;
    }

    /// Returns the columns of a row variable, and its fields unless it is null.
    pub fn get_row(&self, index: usize) -> Option<(&Columns, Option<&[Value]>)> {
        let Variable { shape: Shape::Row { columns, .. }, first_index, .. } =
            &self.variables[index]
        else {
            return None;
        };
        let fields = &self.values[first_index + 1..][..columns.len()];
        Some((columns, (self.values[*first_index] == Value::Bool(false)).then_some(fields)))
    }

    /// Gives a row variable `new_columns`, and a value for each unless it becomes null.
    pub fn set_row(&mut self, index: usize, new_columns: &Columns, fields: Option<Vec<Value>>) {
        let Variable { shape: Shape::Row { columns, .. }, first_index, .. } =
            &mut self.variables[index]
        else {
            return;
        };
        self.shape_version += u64::from(!Arc::ptr_eq(columns, new_columns));
        let old_count = std::mem::replace(columns, Arc::clone(new_columns)).len();
        self.values[*first_index] = Value::Bool(fields.is_none());
        let fields = fields.unwrap_or_else(|| vec![Value::Null; new_columns.len()]);
        self.values.splice(*first_index + 1..*first_index + 1 + old_count, fields);
        for later in &mut self.variables[index + 1..] {
            later.first_index = later.first_index + new_columns.len() - old_count;
        }
    }

    /// Returns the index of the variable that `target` changes, and the name of the field.
    pub fn resolve_target<'t>(&self, target: &'t Target) -> SqlResult<(usize, Option<&'t str>)> {
        let Target { variable: name, field } = target;
        let is_qualified = |variable: &Variable| {
            variable.qualifier.as_deref() == Some(name) && Some(&variable.name) == field.as_ref()
        };
        let found = self.find_variable(name).map(|index| (index, field.as_deref()));
        match found.or_else(|| Some((self.variables.iter().rposition(is_qualified)?, None))) {
            Some((index, _)) if self.variables[index].is_constant => {
                Err(sql_error!(ERROR_IN_ASSIGNMENT, "variable \"{name}\" is declared CONSTANT"))
            }
            found => found.ok_or_else(|| create_unknown_variable_error(name)),
        }
    }
}

/// Returns the record that has `values` for `columns`.
pub(super) fn build_row(
    columns: &[ResultColumn],
    values: impl IntoIterator<Item = Value>,
) -> SqlResult<Value> {
    let fields = columns.iter().zip(values);
    build_record(fields.map(|(column, value)| (column.name.clone(), column.data_type, value)))
}

pub(super) fn create_unknown_variable_error(name: &str) -> SqlError {
    sql_error!(SYNTAX_ERROR, "\"{name}\" is not a known variable")
}
