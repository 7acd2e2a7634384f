//! Records the schemas in which a new object would change the meaning of a name.

use celldb_sql_catalog::{Oid, Relation, SYSTEM_SCHEMA, get_lookup_id, parse_temporary_schema};
use celldb_sql_parser::ast::QualifiedName;

use super::Binder;

impl Binder<'_> {
    /// Follows the look-up of `name`, which has passed the schemas before that of `relation`.
    pub(super) fn record_relation_lookup(&mut self, name: &QualifiedName, relation: Relation) {
        let catalog = self.catalog;
        let found_schema = catalog.get_schema_name(relation.get_object_id());
        let schemas = catalog.get_search_path().iter().take_while(|schema| *schema != found_schema);
        self.record_lookups(name, schemas);
    }

    /// Follows the look-up of `name`, for which each schema can have a better overload than `function_id`.
    pub(super) fn record_function_lookup(&mut self, name: &QualifiedName, function_id: Oid) {
        let catalog = self.catalog;
        let found_schema = catalog.get_schema_name(function_id);
        let schemas = catalog.get_search_path().iter().filter(|schema| *schema != found_schema);
        self.record_lookups(name, schemas);
    }

    /// Follows a literal such as a `regclass`, which may have named the object `id` without its schema.
    pub(super) fn record_object_lookup(&mut self, id: Oid) {
        let catalog = self.catalog;
        if let Some(relation) = catalog.find_relation_by_id(id) {
            self.record_relation_lookup(&QualifiedName::new(relation.get_name()), relation);
        } else if let Ok(function) = catalog.get_function(id) {
            self.record_function_lookup(&QualifiedName::new(&function.name), id);
        }
    }

    fn record_lookups<'s>(
        &mut self,
        name: &QualifiedName,
        schemas: impl Iterator<Item = &'s String>,
    ) {
        if name.schema.is_none() {
            let is_shared = |schema: &&String| {
                *schema != SYSTEM_SCHEMA && parse_temporary_schema(schema).is_none()
            };
            let ids = schemas.filter(is_shared).map(|schema| get_lookup_id(schema, &name.name));
            self.findings.lookup_ids.extend(ids);
        }
    }
}
