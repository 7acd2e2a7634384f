//! Records the schemas and relations in which a new object or column would change the meaning of a name.

use celldb_sql_catalog::{
    Oid, Relation, SYSTEM_SCHEMA, get_column_lookup_id, get_lookup_id, get_row_type_oid,
    parse_temporary_schema,
};
use celldb_sql_parser::ast::QualifiedName;

use super::Binder;
use super::scope::Range;

/// Each execution copies the ids. Beyond this count, a look-up conflicts with any new column.
const MAX_LOOKUP_ID_COUNT: usize = 64;

/// Returns the relations of those `ranges` that have no column `name`.
pub(super) fn list_relations_without_column<'r>(
    ranges: impl IntoIterator<Item = &'r Range>,
    name: &str,
) -> Vec<Oid> {
    // An alias list can give `name` to a column that has another name in its relation.
    let lacks_column =
        |range: &&Range| range.get_row_fields().iter().all(|field| field.name != name);
    let ranges = ranges.into_iter().filter(lacks_column);
    ranges.filter_map(|range| range.relation_id).collect()
}

impl Binder<'_> {
    /// Follows the look-up of the unqualified `name`. A new column would capture it from an outer
    /// query, a variable, a whole row or an output, or make it ambiguous.
    pub(super) fn record_column_lookup(&mut self, name: &str) {
        let mut ids = Vec::new();
        for scope in self.list_query_scopes() {
            ids.extend(list_relations_without_column(scope.get_ranges(), name));
            if scope.get_columns().any(|column| column.name == name) {
                break;
            }
        }
        self.record_missing_column(ids, name);
    }

    /// Records that the statement depends on the absence of the column `name` from `relation_ids`.
    pub(super) fn record_missing_column(&mut self, relation_ids: Vec<Oid>, name: &str) {
        for relation_id in relation_ids {
            if self.findings.lookup_ids.len() < MAX_LOOKUP_ID_COUNT {
                self.findings.lookup_ids.insert(get_column_lookup_id(relation_id, name));
            } else {
                self.findings.row_type_oids.insert(get_row_type_oid(relation_id));
            }
        }
    }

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
