//! Binding of `SET column[subscript] = value` and `SET column.field = value`, as a call that returns
//! the changed array, document or record.

use celldb_sql_catalog::{Column, Table};
use celldb_sql_parser::ast;
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::access::ColumnReads;
use super::call::{create_internal_call, create_record};
use super::modification::resolve_target_column;
use super::record::select_field;
use super::{Binder, Locate};
use crate::routine::internal;
use crate::tree::{Assignment, Expr, SourceId};

/// Each assignment to the same column nests the expression one level deeper.
const MAX_ASSIGNMENT_COUNT: usize = 100;

impl Binder<'_> {
    /// Returns one assignment for each column of which `syntax` assigns elements. Adds the
    /// columns that the subscripts and the values use to `reads`.
    pub(super) fn bind_element_assignments(
        &mut self,
        table: &Table,
        syntax: &[ast::Assignment],
        reads: &mut ColumnReads,
    ) -> SqlResult<Vec<Assignment>> {
        let (mut assignments, mut assignment_count) = (Vec::<Assignment>::new(), 0);
        for assignment in syntax {
            let (ast::Assignment::Element { column: name, value, .. }
            | ast::Assignment::Field { column: name, value, .. }) = assignment
            else {
                continue;
            };
            assignment_count += 1;
            if assignment_count > MAX_ASSIGNMENT_COUNT {
                return Err(sql_error!(
                    STATEMENT_TOO_COMPLEX,
                    "a statement can assign at most {MAX_ASSIGNMENT_COUNT} elements"
                ));
            }
            let column_index = resolve_target_column(table, name)?;
            let container =
                match assignments.iter().position(|earlier| earlier.column_index == column_index) {
                    Some(index) => assignments.swap_remove(index).value,
                    None => Expr::from_table_column(SourceId::TARGET, table, column_index),
                };
            let column = &table.columns[column_index];
            let changed = match assignment {
                ast::Assignment::Element { subscripts, .. } => {
                    self.bind_changed_container(column, container, subscripts, value, reads)
                }
                ast::Assignment::Field { field, .. } => {
                    self.bind_changed_record(column, container, field, value, reads)
                }
                _ => continue,
            };
            let changed = changed.locate(name.position)?;
            assignments.push(Assignment {
                column_index,
                value: self.bind_new_value(column, Some(changed))?,
            });
        }
        Ok(assignments)
    }

    fn bind_changed_record(
        &mut self,
        column: &Column,
        record: Expr,
        field_name: &str,
        value: &ast::Expr,
        reads: &mut ColumnReads,
    ) -> SqlResult<Expr> {
        let name = &column.name;
        let composite = self.catalog.find_composite(column.get_type()).ok_or_else(|| {
            sql_error!(
                DATATYPE_MISMATCH,
                "column \"{name}\" has no fields because its type is not composite"
            )
        })?;
        if composite.fields.iter().all(|field| field.name != field_name) {
            return Err(sql_error!(
                UNDEFINED_COLUMN,
                "column \"{name}\" has no field \"{field_name}\""
            ));
        }
        let mut fields = Vec::new();
        for (index, field) in composite.fields.iter().enumerate() {
            let field_value = if field.name == field_name {
                let value = self.bind_value_or_default(value)?;
                let value =
                    value.ok_or_else(|| SqlError::unsupported("setting a field to DEFAULT"))?;
                reads.add_exprs([&value]);
                self.coerce_to_column(value, field)?
            } else {
                select_field(self.copy_expr(&record)?, index, field.get_type())
            };
            fields.push((field.name.as_str(), field_value));
        }
        Ok(create_record(fields.into_iter()).with_type(column.get_type()))
    }

    fn bind_changed_container(
        &mut self,
        column: &Column,
        container: Expr,
        subscripts: &[ast::Expr],
        value: &ast::Expr,
        reads: &mut ColumnReads,
    ) -> SqlResult<Expr> {
        let data_type = column.data_type;
        let (builtin, element_type, subscripts) = match (data_type.get_element_type(), subscripts) {
            (Some(element_type), [index]) => {
                (&internal::ASSIGN_ELEMENT, element_type, vec![self.bind_array_index(index)?])
            }
            (Some(_), _) => return Err(SqlError::unsupported("a multidimensional array")),
            (None, keys) if data_type == Type::Jsonb => {
                let keys =
                    keys.iter().map(|key| self.bind_json_key(key)).collect::<SqlResult<_>>()?;
                (&internal::ASSIGN_JSON_ELEMENT, data_type, keys)
            }
            (None, _) => {
                return Err(sql_error!(
                    DATATYPE_MISMATCH,
                    "cannot subscript type {data_type} because it does not support subscripting"
                ));
            }
        };
        let value = self.bind_value_or_default(value)?;
        let value = value.ok_or_else(|| SqlError::unsupported("setting an element to DEFAULT"))?;
        reads.add_exprs(subscripts.iter().chain([&value]));
        let element = Column::new(column.id, &column.name, element_type, column.type_modifier);
        let mut arguments = vec![container, self.coerce_to_column(value, &element)?];
        arguments.extend(subscripts);
        Ok(create_internal_call(builtin, arguments, data_type)
            .with_type_modifier(column.type_modifier))
    }
}
