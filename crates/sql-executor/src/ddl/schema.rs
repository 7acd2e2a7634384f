//! `CREATE SCHEMA`, and the choice of the schema of a new object.

use std::collections::BTreeSet;

use celldb_sql_catalog::{
    BUILT_IN_SCHEMAS, Catalog, Dependency, Item, Object, PUBLIC_SCHEMA, Schema, TEMPORARY_SCHEMA,
    format_temporary_schema, parse_temporary_schema,
};
use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;

impl SchemaEditor<'_> {
    pub(super) fn create_schema(&mut self, name: &str, if_not_exists: bool) -> SqlResult<()> {
        if name.starts_with("pg_") {
            return Err(sql_error!(RESERVED_NAME, "unacceptable schema name \"{name}\""));
        }
        if self.catalog.has_schema(name) {
            let error = sql_error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists");
            return self.skip_or_fail(if_not_exists, error);
        }
        let id = self.add_schema(name.to_owned())?;
        self.edit_catalog().assign_current_owner(id);
        Ok(())
    }

    fn add_schema(&mut self, name: String) -> SqlResult<celldb_sql_catalog::Oid> {
        let (id, member_ids) = (self.edit_catalog().allocate_id()?, Default::default());
        self.edit_catalog().put_object(Object::Schema(Schema {
            id,
            name,
            member_ids,
            comment: None,
        }));
        Ok(id)
    }

    /// Returns the schema that a statement changes or drops.
    pub(super) fn find_schema(&self, name: &QualifiedName) -> SqlResult<Option<&Schema>> {
        if BUILT_IN_SCHEMAS.contains(&&*name.name) {
            return Err(SqlError::unsupported(format!("changing the schema {name}")));
        }
        Ok(self.catalog.find_schema(&name.name))
    }

    /// Fails if `name` is the temporary schema of another session.
    pub(super) fn check_schema_owner(&self, name: &QualifiedName) -> SqlResult<()> {
        let owner = self.find_schema(name)?.and_then(|schema| parse_temporary_schema(&schema.name));
        if owner.is_some_and(|session_key| session_key != self.host.get_session_key()) {
            return Err(sql_error!(INSUFFICIENT_PRIVILEGE, "must be owner of schema {name}"));
        }
        Ok(())
    }

    /// Returns `name` with the schema in which its object is to be created. The first temporary
    /// object of a session creates that schema.
    pub(super) fn qualify_new_name(&mut self, name: &QualifiedName) -> SqlResult<QualifiedName> {
        self.catalog.check_schema_exists(name)?;
        let default_schema = self
            .catalog
            .get_search_path()
            .iter()
            .find(|name| parse_temporary_schema(name).is_none());
        let mut schema = name.schema.as_ref().or(default_schema).cloned().ok_or_else(|| {
            sql_error!(INVALID_SCHEMA_NAME, "no schema has been selected to create in")
        })?;
        self.check_creation(&schema)?;
        let temporary_schema = format_temporary_schema(self.host.get_session_key());
        if schema == TEMPORARY_SCHEMA || schema == temporary_schema {
            schema = temporary_schema;
            if !self.catalog.has_schema(&schema) {
                self.add_schema(schema.clone())?;
            }
            let search_path = self.state.procedural.settings.get_search_path(self.host);
            if let Some(catalog) = self.catalog.apply_search_path(&search_path) {
                self.catalog = catalog.into();
            }
        } else if schema != PUBLIC_SCHEMA
            && (schema.starts_with("pg_") || BUILT_IN_SCHEMAS.contains(&&*schema))
        {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to create \"{name}\""
            ));
        }
        Ok(QualifiedName { schema: Some(schema), ..name.clone() })
    }

    /// Checks that the end of the session can change no permanent object. `previous` has passed this check.
    pub(super) fn check_temporary_dependencies(&self, previous: &Catalog) -> SqlResult<()> {
        let catalog = &*self.catalog;
        let schema = catalog.find_temporary_schema().and_then(|name| catalog.find_schema(name));
        let Some(Schema { name, member_ids, .. }) = schema else { return Ok(()) };
        let mut ids = BTreeSet::from_iter(catalog.list_changed_ids(previous));
        if let Some(old_schema) = previous.find_schema(name) {
            ids.extend(member_ids.symmetric_difference(&old_schema.member_ids));
        } else {
            ids.extend(member_ids);
        }
        let objects = ids.into_iter().filter_map(|id| catalog.get_object(id));
        let dependencies =
            objects.filter(|object| object.as_schema().is_none()).flat_map(|object| {
                [object.list_dependencies(), catalog.list_dependencies_on(object.get_id())].concat()
            });
        let is_member = |item: Item| member_ids.contains(&item.get_object_id());
        let dependencies =
            dependencies.filter(|edge| is_member(edge.dependent) || is_member(edge.referenced));
        let is_temporary = |item: Item| self.catalog.is_temporary(item.get_object_id());
        for Dependency { dependent, referenced, .. } in dependencies {
            match (dependent, is_temporary(dependent), is_temporary(referenced)) {
                (Item::ForeignKey(..), true, false) | (Item::ForeignKey(..), false, true) => {
                    return Err(sql_error!(
                        INVALID_TABLE_DEFINITION,
                        "a foreign key cannot connect a temporary and a permanent table"
                    ));
                }
                (_, false, true) => {
                    return Err(SqlError::unsupported(
                        "a permanent object that uses a temporary one",
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
