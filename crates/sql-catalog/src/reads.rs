//! Records the look-ups by name and the row types that a compilation reads from a catalog.
//!
//! The catalog's own methods record them, so no caller can omit one. A serializable transaction
//! keeps the ids, and conflicts with DDL that changes what they stand for.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Mutex};

use celldb_sql_parser::ast::QualifiedName;
use rustc_hash::FxBuildHasher;

use super::{Catalog, Object, Oid, SearchPath};
use crate::storage::{FIRST_PASSWORD_ROW_ID, OBJECT_ID_LIMIT};

pub(crate) type ReadLog = Arc<Mutex<BTreeSet<Oid>>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Namespace {
    Relation,
    Type,
    Function,
}

type Name<'a> = (Namespace, &'a str);

/// Returns each name by which a look-up can find a part of `object`, with the id of that part.
fn list_names(object: &Object) -> impl Iterator<Item = (Oid, Name<'_>)> {
    let relations = object.get_relations();
    relations
        .map(|relation| (relation.get_id(), (Namespace::Relation, relation.get_name())))
        .chain(object.get_type_name().map(|name| (object.get_id(), (Namespace::Type, name))))
        .chain(
            object
                .as_function()
                .map(|function| (function.id, (Namespace::Function, &*function.name))),
        )
}

/// Returns an id that stands for a look-up of the column `name` in the relation `relation_id`, and
/// that no object has. Other look-ups can have the same id.
pub fn get_column_lookup_id(relation_id: Oid, name: &str) -> Oid {
    hash_lookup((relation_id, name))
}

fn get_lookup_id(namespace: Namespace, name: &QualifiedName) -> Oid {
    hash_lookup((namespace, &name.schema, &name.name))
}

fn hash_lookup(key: impl Hash) -> Oid {
    FIRST_PASSWORD_ROW_ID + FxBuildHasher.hash_one(key) as Oid % OBJECT_ID_LIMIT
}

impl Catalog {
    /// Returns a copy that records its reads, and those of the catalogs that are derived from it.
    pub fn track_reads(&self) -> Self {
        Self { read_log: Some(ReadLog::default()), ..self.clone() }
    }

    /// Returns the ids of the look-ups, of the relations and types that they have found, and of the row
    /// types whose fields have been read.
    ///
    /// # Panics
    /// Panics unless the catalog is derived from a result of [`Catalog::track_reads`].
    pub fn list_read_ids(&self) -> Vec<Oid> {
        let log = self.read_log.as_ref().expect("the catalog must track its reads");
        log.lock().expect("no holder panics").iter().copied().collect()
    }

    pub(crate) fn record_read(&self, id: Oid) {
        if let Some(log) = &self.read_log {
            log.lock().expect("no holder panics").insert(id);
        }
    }

    pub(crate) fn record_lookup(&self, namespace: Namespace, name: &QualifiedName) {
        if self.read_log.is_some() {
            self.record_read(get_lookup_id(namespace, name));
        }
    }

    /// Returns whether `read_ids` has a look-up, qualified or through one of `paths`, that finds
    /// something in this catalog which it does not find in `old`. `changed_objects` must include those
    /// with a new name or schema.
    ///
    /// A look-up visits its namesakes in all schemas, so it is repeated only if a schema that it
    /// searches may supply a new match.
    pub fn has_rebound_name<'a>(
        &'a self,
        old: &Self,
        changed_objects: impl Iterator<Item = &'a Object>,
        paths: &[SearchPath],
        read_ids: &BTreeSet<Oid>,
    ) -> bool {
        let is_read =
            |namespace, name: &QualifiedName| read_ids.contains(&get_lookup_id(namespace, name));
        let group_by_schema = |names: &mut dyn Iterator<Item = (Oid, Name<'a>)>| {
            let mut groups = BTreeMap::<&str, BTreeSet<Name>>::new();
            for (id, name) in names.filter(|(_, name)| is_read(name.0, &QualifiedName::new(name.1)))
            {
                groups.entry(self.get_schema_name(id)).or_default().insert(name);
            }
            groups
        };
        let mut new_names = Vec::new();
        for object in changed_objects {
            let id = object.get_id();
            let old_object =
                old.get_object(id).filter(|_| old.get_schema_name(id) == self.get_schema_name(id));
            let old_names = BTreeSet::from_iter(old_object.into_iter().flat_map(list_names));
            let names = list_names(object).filter(|name| !old_names.contains(name));
            new_names.extend(names.map(|(_, name)| (id, name)));
        }
        if new_names.iter().any(|&(id, (namespace, name))| {
            let name = self.qualify_name(id, name);
            is_read(namespace, &name) && self.has_new_match(old, namespace, &name)
        }) {
            return true;
        }

        let new_names = group_by_schema(&mut new_names.into_iter());
        let all_names = LazyCell::new(|| {
            group_by_schema(
                &mut self
                    .get_objects()
                    .flat_map(|object| list_names(object).map(|(_, name)| (object.get_id(), name))),
            )
        });
        let catalogs = [old, self].map(|catalog| Arc::new(catalog.clone()));
        paths.iter().any(|path| {
            // A path omits the schemas that do not exist, or that its role may not use.
            let [old, new] =
                catalogs.each_ref().map(|catalog| Arc::clone(catalog).with_search_path(path));
            let [old_path, new_path] = [&old, &new].map(|catalog| catalog.get_search_path());
            let keeps_order =
                new_path.iter().filter(|schema| old_path.contains(schema)).eq(old_path.iter());
            new_path.iter().any(|schema| {
                let groups =
                    if keeps_order && old_path.contains(schema) { &new_names } else { &*all_names };
                groups.get(schema.as_str()).into_iter().flatten().any(|&(namespace, name)| {
                    new.has_new_match(&old, namespace, &QualifiedName::new(name))
                })
            })
        })
    }

    fn has_new_match(&self, old: &Self, namespace: Namespace, name: &QualifiedName) -> bool {
        let old_ids = old.list_matches(namespace, name);
        self.list_matches(namespace, name).iter().any(|id| !old_ids.contains(id))
    }

    fn list_matches(&self, namespace: Namespace, name: &QualifiedName) -> Vec<Oid> {
        match namespace {
            Namespace::Relation => {
                Vec::from_iter(self.find_relation(name).map(|relation| relation.get_id()))
            }
            Namespace::Type => Vec::from_iter(self.find_type(name).map(Object::get_id)),
            Namespace::Function => {
                Vec::from_iter(self.find_functions(name).iter().map(|function| function.id))
            }
        }
    }
}
