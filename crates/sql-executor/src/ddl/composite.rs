//! `CREATE TYPE ... AS (...)`.

use celldb_sql_binder::routine::internal::is_object_name;
use celldb_sql_catalog::{Composite, Object, Table, TypeDescriptor};
use celldb_sql_parser::ast::{QualifiedName, TypeName};
use celldb_sql_types::{SqlError, SqlResult};

use super::SchemaEditor;
use super::column::append_column;

impl SchemaEditor<'_> {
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
            let (data_type, type_modifier) = self.catalog.resolve_type(type_name)?;
            if is_object_name(data_type) {
                return Err(SqlError::unsupported(format!("a field of type {data_type}")));
            }
            let field_type = TypeDescriptor { type_modifier, ..data_type.into() };
            append_column(&mut table, field_name, field_type)?;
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
