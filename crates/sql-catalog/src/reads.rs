//! Records the look-ups by name and the row types that a compilation reads from a catalog.
//!
//! The catalog's own methods record them, so no caller can omit one. A serializable transaction
//! keeps the ids, and conflicts with DDL that changes what they stand for.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Mutex};

use celldb_sql_parser::ast::QualifiedName;
use rustc_hash::FxBuildHasher;

use super::{Catalog, Object, Oid};
use crate::storage::{FIRST_PASSWORD_ROW_ID, OBJECT_ID_LIMIT};

pub(crate) type ReadLog = Arc<Mutex<BTreeSet<Oid>>>;

#[derive(Clone, Copy, Hash)]
pub(crate) enum Namespace {
    Relation,
    Type,
    Function,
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

    /// Returns whether `read_ids` has a look-up of a name of `object` that finds something in this
    /// catalog which it does not find in `old`.
    pub fn has_rebound_name(&self, old: &Self, object: &Object, read_ids: &BTreeSet<Oid>) -> bool {
        let is_rebound = |namespace, name: &QualifiedName| {
            read_ids.contains(&get_lookup_id(namespace, name)) && {
                let old_ids = old.list_matches(namespace, name);
                self.list_matches(namespace, name).iter().any(|id| !old_ids.contains(id))
            }
        };
        (object.get_relations().map(|relation| (Namespace::Relation, relation.get_name())))
            .chain(object.get_type_name().map(|name| (Namespace::Type, name)))
            .chain(object.as_function().map(|function| (Namespace::Function, &*function.name)))
            .any(|(namespace, name)| {
                is_rebound(namespace, &QualifiedName::new(name))
                    || is_rebound(namespace, &self.qualify_name(object.get_id(), name))
            })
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
