//! `CREATE TYPE ... AS (...)`.

use celldb_sql_binder::routine::internal::is_object_name;
use celldb_sql_catalog::{Column, Composite, Object, Table, TypeDescriptor};
use celldb_sql_parser::ast::{AlterAction, ColumnChange, QualifiedName, TypeName};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::SchemaEditor;
use super::column::append_column;

const MAX_NESTING_DEPTH: usize = 8;
const MAX_NESTED_FIELD_COUNT: usize = 1600;

impl SchemaEditor<'_> {
    /// Returns the type that `type_name` refers to, if that is a composite type or an array of one.
    pub(super) fn find_composite_type(&self, type_name: &TypeName) -> Option<TypeDescriptor> {
        let descriptor = self.catalog.resolve_value_type(type_name).ok()?.0.describe(&self.catalog);
        self.catalog.find_stored_composite(descriptor).map(|_| descriptor)
    }

    /// Fails if a column of `descriptor` would have the row type of a table or a view, which can change.
    pub(super) fn check_storable_rows(&self, descriptor: TypeDescriptor) -> SqlResult<()> {
        let is_row = descriptor.data_type == Type::Record && descriptor.nominal_oid.is_some();
        if is_row && self.catalog.find_composite(descriptor).is_none() {
            return Err(SqlError::unsupported("a column of the row type of a table or a view"));
        }
        Ok(())
    }

    /// Bounds the recursion over the fields of a type that has a field of `field_type`.
    fn check_nesting_depth(&self, field_type: TypeDescriptor) -> SqlResult<()> {
        let mut level = vec![field_type];
        for _ in 0..MAX_NESTING_DEPTH {
            let composites =
                level.iter().filter_map(|&outer| self.catalog.find_stored_composite(outer));
            level =
                composites.flat_map(|composite| &composite.fields).map(Column::get_type).collect();
            if level.len() > MAX_NESTED_FIELD_COUNT {
                break;
            }
        }
        if level.is_empty() {
            return Ok(());
        }
        Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "composite types can nest {MAX_NESTING_DEPTH} levels, with {MAX_NESTED_FIELD_COUNT} fields at each"
        ))
    }

    fn resolve_field_type(&self, type_name: &TypeName) -> SqlResult<TypeDescriptor> {
        if let Some(field_type) = self.find_composite_type(type_name) {
            return self.check_nesting_depth(field_type).map(|()| field_type);
        }
        let (data_type, type_modifier) = self.catalog.resolve_type(type_name)?;
        if is_object_name(data_type) {
            return Err(SqlError::unsupported(format!("a field of type {data_type}")));
        }
        Ok(TypeDescriptor { type_modifier, ..data_type.into() })
    }

    /// Changes a field. No stored value and no stored expression may have the type.
    pub(super) fn alter_composite(
        &mut self,
        name: &QualifiedName,
        action: &AlterAction,
    ) -> SqlResult<()> {
        let object =
            self.catalog.find_type(name).ok_or_else(|| self.create_missing_error("type", name))?;
        let mut composite = object
            .as_composite()
            .ok_or_else(|| sql_error!(WRONG_OBJECT_TYPE, "{name} is not a composite type"))?
            .clone();
        let is_text_function = |id| {
            self.catalog.get_function(id).is_ok_and(|function| {
                function.aggregate.is_none()
                    && function.body.bindings.is_none()
                    && self.catalog.list_dependencies_on(id).is_empty()
            })
        };
        let dependencies = self.catalog.list_dependencies_on(composite.id);
        if !dependencies.iter().all(|edge| is_text_function(edge.dependent.get_object_id())) {
            return Err(SqlError::unsupported(
                "changing a composite type that a column, a view or another type uses",
            ));
        }
        let mut fields: Vec<_> =
            composite.fields.iter().map(|field| (&field.name, field.get_type())).collect();
        let find_index = |field_name: &String| {
            composite.fields.iter().position(|field| field.name == *field_name).ok_or_else(|| {
                sql_error!(
                    UNDEFINED_COLUMN,
                    "column \"{field_name}\" of relation \"{}\" does not exist",
                    name.name
                )
            })
        };
        match action {
            AlterAction::AddField { name, type_name } => {
                fields.push((name, self.resolve_field_type(type_name)?))
            }
            AlterAction::AlterColumn { name, change: ColumnChange::Rename(new_name) } => {
                fields[find_index(name)?].0 = new_name
            }
            AlterAction::AlterColumn { name, change: ColumnChange::SetType { type_name, .. } } => {
                fields[find_index(name)?].1 = self.resolve_field_type(type_name)?;
            }
            AlterAction::DropColumn { name, if_exists, .. } => match find_index(name) {
                Ok(index) => drop(fields.remove(index)),
                Err(error) => return self.skip_or_fail(*if_exists, error),
            },
            _ => return Err(SqlError::internal("the action does not change a field")),
        }
        let mut table = Table { name: composite.name.clone(), ..Table::default() };
        for (field_name, field_type) in fields {
            if self
                .catalog
                .find_stored_composite(field_type)
                .is_some_and(|other| other.id == composite.id)
            {
                return Err(sql_error!(
                    INVALID_TABLE_DEFINITION,
                    "composite type {name} cannot be made a member of itself"
                ));
            }
            append_column(&mut table, field_name, field_type)?;
        }
        composite.fields = table.columns;
        self.edit_catalog().put_object(Object::Composite(composite));
        Ok(())
    }

    pub(super) fn create_composite(
        &mut self,
        name: &QualifiedName,
        fields: &[(String, TypeName)],
    ) -> SqlResult<()> {
        let name = self.qualify_new_name(name)?;
        self.check_user_type_name(&name)?;
        self.check_relation_name(&name)?;
        let mut table = Table { name: name.name.clone(), ..Table::default() };
        for (field_name, type_name) in fields {
            append_column(&mut table, field_name, self.resolve_field_type(type_name)?)?;
        }
        let id = self.edit_catalog().allocate_member_id(&name)?;
        assert_eq!(self.edit_catalog().allocate_id()?, id + Composite::ARRAY_OID_OFFSET);
        self.edit_catalog().put_object(Object::Composite(Composite {
            id,
            name: name.name,
            fields: table.columns,
        }));
        Ok(())
    }
}
