//! Schemas, and the look-up and printing of names through a catalog's search path.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::{SqlResult, sql_error};
use rpds::HashTrieMapSync;
use serde::{Deserialize, Serialize};

use super::{Catalog, Function, Namespace, Object, ObjectKey, Oid, Relation};
use crate::search_path::SearchPath;

pub const PUBLIC_SCHEMA: &str = "public";
pub const SYSTEM_SCHEMA: &str = "pg_catalog";
/// Stands for the session's own temporary schema.
pub const TEMPORARY_SCHEMA: &str = "pg_temp";
/// The schemas of every database. They are no objects of its catalog.
pub const BUILT_IN_SCHEMAS: [&str; 3] = [PUBLIC_SCHEMA, SYSTEM_SCHEMA, "information_schema"];

/// A relation, type or function that is a member of no schema belongs to `public`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub id: Oid,
    pub name: String,
    pub member_ids: BTreeSet<Oid>,
    pub comment: Option<String>,
}

pub fn format_temporary_schema(session_key: u128) -> String {
    format!("{TEMPORARY_SCHEMA}_{session_key}")
}

/// The inverse of [`format_temporary_schema`].
pub fn parse_temporary_schema(name: &str) -> Option<u128> {
    name.strip_prefix(TEMPORARY_SCHEMA)?.strip_prefix('_')?.parse().ok()
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SchemaIndex {
    ids_by_name: HashTrieMapSync<String, Oid>,
    ids_by_member: HashTrieMapSync<Oid, Oid>,
}

impl SchemaIndex {
    /// Replaces one version of the schema `id` with another. An entry may have moved to another schema.
    pub fn replace(&mut self, id: Oid, [old, new]: [Option<&Schema>; 2]) {
        if let Some(old) = old.filter(|old| self.ids_by_name.get(&old.name) == Some(&id)) {
            self.ids_by_name.remove_mut(&old.name);
        }
        if let Some(new) = new {
            self.ids_by_name.insert_mut(new.name.clone(), id);
        }
        let no_ids = BTreeSet::new();
        let [old_ids, new_ids] =
            [old, new].map(|schema| schema.map_or(&no_ids, |schema| &schema.member_ids));
        for member_id in old_ids.difference(new_ids) {
            if self.ids_by_member.get(member_id) == Some(&id) {
                self.ids_by_member.remove_mut(member_id);
            }
        }
        for &member_id in new_ids.difference(old_ids) {
            self.ids_by_member.insert_mut(member_id, id);
        }
    }
}

impl Catalog {
    /// Returns the same content, in which names are looked up through `path` and with its role.
    pub fn with_search_path(self: Arc<Self>, path: &SearchPath) -> Arc<Self> {
        let catalog = self.replace_role(path.1.as_deref()).map_or(self, Arc::new);
        catalog.apply_search_path(path).map_or(catalog, Arc::new)
    }

    /// Returns whether `other` has the same search path and role.
    pub fn has_scope_of(&self, other: &Self) -> bool {
        self.role == other.role && self.search_path == other.search_path
    }

    /// Returns the same content with the search path and the role of `other`.
    pub fn with_scope_of(self: Arc<Self>, other: &Self) -> Arc<Self> {
        let catalog = match self.role == other.role {
            true => self,
            false => Arc::new(Self { role: other.role, ..Self::clone(&self) }),
        };
        catalog.replace_search_path(&other.search_path).map_or(catalog, Arc::new)
    }

    /// Returns `None` if the search path already consists of those of `names` that exist, and that
    /// the current role may use.
    pub fn replace_search_path(&self, names: &[String]) -> Option<Self> {
        self.select_schemas(names.iter())
    }

    pub(crate) fn select_schemas<'n>(
        &self,
        names: impl Iterator<Item = &'n String> + Clone,
    ) -> Option<Self> {
        let existing_names =
            || names.clone().filter(|name| self.has_schema(name) && self.can_use_schema(name));
        existing_names()
            .ne(self.search_path.iter())
            .then(|| Self { search_path: existing_names().cloned().collect(), ..self.clone() })
    }

    /// Returns the catalog in which the text of a [`StoredExpr`](super::StoredExpr) is written.
    pub fn with_default_search_path(&self) -> Self {
        let names = [PUBLIC_SCHEMA].into_iter().chain(self.find_temporary_schema());
        Self { search_path: names.map(str::to_owned).collect(), ..self.clone() }
    }

    pub fn get_search_path(&self) -> &Arc<[String]> {
        &self.search_path
    }

    /// Returns whether every text has the same meaning in `other`.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.hash == other.hash && self.role == other.role && self.search_path == other.search_path
    }

    pub fn get_schemas(&self) -> impl Iterator<Item = &Schema> {
        self.find_objects(ObjectKey::Schema).filter_map(Object::as_schema)
    }

    pub fn find_schema(&self, name: &str) -> Option<&Schema> {
        self.get_object(*self.schemas.ids_by_name.get(name)?)?.as_schema()
    }

    pub fn has_schema(&self, name: &str) -> bool {
        BUILT_IN_SCHEMAS.contains(&name) || self.schemas.ids_by_name.contains_key(name)
    }

    /// Returns 3F000 if `name` is qualified with an unknown schema.
    pub fn check_schema_exists(&self, name: &QualifiedName) -> SqlResult<()> {
        match name.schema.as_deref() {
            Some(schema) if schema != TEMPORARY_SCHEMA && !self.has_schema(schema) => {
                Err(sql_error!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the name of the session's temporary schema, which exists while it has a member.
    pub fn find_temporary_schema(&self) -> Option<&str> {
        self.search_path
            .iter()
            .map(String::as_str)
            .find(|name| parse_temporary_schema(name).is_some())
    }

    /// Returns the schema of the object `id`, or `None` for `public`.
    pub fn find_object_schema(&self, id: Oid) -> Option<&Schema> {
        let member_id =
            self.get_object(id).and_then(Object::as_trigger).map_or(id, |trigger| trigger.table_id);
        self.get_object(*self.schemas.ids_by_member.get(&member_id)?)?.as_schema()
    }

    pub fn get_schema_name(&self, object_id: Oid) -> &str {
        self.find_object_schema(object_id).map_or(PUBLIC_SCHEMA, |schema| &schema.name)
    }

    pub fn is_temporary(&self, object_id: Oid) -> bool {
        parse_temporary_schema(self.get_schema_name(object_id)).is_some()
    }

    /// Returns `name` in the schema of the object `object_id`.
    pub fn qualify_name(&self, object_id: Oid, name: &str) -> QualifiedName {
        QualifiedName {
            schema: Some(self.get_schema_name(object_id).to_owned()),
            ..QualifiedName::new(name)
        }
    }

    /// Returns the index of the object's schema among those in which `name` is looked up.
    pub fn find_search_index(&self, object_id: Oid, name: &QualifiedName) -> Option<usize> {
        let schema = self.get_schema_name(object_id);
        let index = self.search_path.iter().position(|other| other == schema);
        match name.schema.as_deref() {
            None => index,
            Some(qualifier) if self.is_temporary(object_id) => {
                index.filter(|_| [TEMPORARY_SCHEMA, schema].contains(&qualifier))
            }
            Some(qualifier) => (qualifier == schema).then_some(0),
        }
    }

    /// Returns the object among `ids` that a look-up of `name` reaches first.
    fn select_object(
        &self,
        ids: impl Iterator<Item = Oid>,
        name: &QualifiedName,
    ) -> Option<&Object> {
        let (_, id) = ids.filter_map(|id| Some((self.find_search_index(id, name)?, id))).min()?;
        self.record_read(id);
        self.get_object(id)
    }

    pub fn find_relation(&self, name: &QualifiedName) -> Option<Relation<'_>> {
        self.record_lookup(Namespace::Relation, name);
        let has_relation = |object: &&Object| {
            object.get_relations().any(|relation| relation.get_name() == name.name)
        };
        let owners = self.find_named_objects(&name.name).filter(has_relation);
        let owner = self.select_object(owners.map(Object::get_id), name)?;
        owner.get_relations().find(|relation| relation.get_name() == name.name)
    }

    /// Returns the object that defines the user's type `name`.
    pub fn find_type(&self, name: &QualifiedName) -> Option<&Object> {
        self.record_lookup(Namespace::Type, name);
        let objects = self
            .find_named_objects(&name.name)
            .filter(|object| object.get_type_name() == Some(&name.name));
        self.select_object(objects.map(Object::get_id), name)
    }

    /// Returns the overloads of `name`, without those that one in an earlier schema hides.
    pub fn find_functions(&self, name: &QualifiedName) -> Vec<&Function> {
        self.record_lookup(Namespace::Function, name);
        let find_index = |function: &Function| {
            self.find_search_index(function.id, name)
                .filter(|_| name.schema.is_some() || !self.is_temporary(function.id))
        };
        let functions: Vec<_> = self
            .find_named_objects(&name.name)
            .filter_map(Object::as_function)
            .filter(|function| function.name == name.name)
            .filter_map(|function| Some((find_index(function)?, function)))
            .collect();
        let is_visible = |&&(index, function): &&(usize, &Function)| {
            !functions.iter().any(|&(other_index, other)| {
                other_index < index && other.get_input_types() == function.get_input_types()
            })
        };
        functions.iter().filter(is_visible).map(|&(_, function)| function).collect()
    }

    /// Returns `name`, with the schema of `object_id` unless `is_visible` holds without it.
    fn shorten_name(
        &self,
        object_id: Oid,
        name: &str,
        is_visible: impl FnOnce(&QualifiedName) -> bool,
    ) -> QualifiedName {
        Some(QualifiedName::new(name))
            .filter(is_visible)
            .unwrap_or_else(|| self.qualify_name(object_id, name))
    }

    /// Returns the shortest name that refers to `relation`.
    pub fn get_relation_name(&self, relation: Relation) -> QualifiedName {
        self.shorten_name(relation.get_object_id(), relation.get_name(), |name| {
            self.find_relation(name).is_some_and(|found| found.get_id() == relation.get_id())
        })
    }

    /// Returns the shortest name of the type that the object `id` defines.
    pub fn find_type_name(&self, id: Oid) -> Option<QualifiedName> {
        let is_visible = |name: &_| self.find_type(name).is_some_and(|found| found.get_id() == id);
        let Some(object) = self.get_object(id) else { return self.find_extension_type_name(id) };
        Some(self.shorten_name(id, object.get_type_name()?, is_visible))
    }

    pub fn get_function_name(&self, function: &Function) -> QualifiedName {
        self.shorten_name(function.id, &function.name, |name| {
            self.find_functions(name).iter().any(|found| found.id == function.id)
        })
    }

    /// Returns an id for a new object of the current role in the schema of `name`.
    pub fn allocate_member_id(&mut self, name: &QualifiedName) -> SqlResult<Oid> {
        let id = self.allocate_id()?;
        self.assign_current_owner(id);
        if let Some(mut schema) =
            name.schema.as_deref().and_then(|name| self.find_schema(name)).cloned()
        {
            schema.member_ids.insert(id);
            self.put_object(Object::Schema(schema));
        }
        Ok(id)
    }

    pub fn remove_object(&mut self, id: Oid) {
        self.is_edited = true;
        self.remove_security(id);
        if let Some(mut schema) = self.find_object_schema(id).cloned() {
            schema.member_ids.remove(&id);
            match schema.member_ids.is_empty() && self.is_temporary(id) {
                true => self.replace_entry(schema.id, None),
                false => self.put_object(Object::Schema(schema)),
            }
        }
        self.replace_entry(id, None);
    }
}
