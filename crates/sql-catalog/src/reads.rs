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

use super::{Catalog, Object, Oid, Parameter, SearchPath};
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

/// Returns what decides, apart from its name and schema, whether a call matches `object`.
fn describe_signature(object: &Object) -> Option<Vec<impl PartialEq>> {
    let parameters = object.as_function()?.parameters.iter();
    Some(Vec::from_iter(parameters.map(|Parameter { name, mode, value_type, default }| {
        (name, mode, value_type, default.is_some())
    })))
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
    /// a relation or a type in this catalog which it does not find in `old`, or other overloads of a
    /// function. `changed_ids` must include the objects that are new or dropped, or that have another
    /// name, schema or signature.
    ///
    /// A look-up visits its namesakes in all schemas, so it is repeated only if a schema that it
    /// searches may supply a new match.
    pub fn has_rebound_name<'a>(
        &'a self,
        old: &'a Self,
        changed_ids: impl Iterator<Item = Oid>,
        paths: &[SearchPath],
        read_ids: &BTreeSet<Oid>,
    ) -> bool {
        let is_read =
            |namespace, name: &QualifiedName| read_ids.contains(&get_lookup_id(namespace, name));
        let group_by_schema = |names: &mut dyn Iterator<Item = (&'a str, Name<'a>)>| {
            let mut groups = BTreeMap::<&str, BTreeSet<Name>>::new();
            for (schema, name) in
                names.filter(|(_, name)| is_read(name.0, &QualifiedName::new(name.1)))
            {
                groups.entry(schema).or_default().insert(name);
            }
            groups
        };
        let changed_names = Vec::from_iter(changed_ids.flat_map(|id| self.diff_names(old, id)));
        if changed_names.iter().any(|&(schema, (namespace, name))| {
            let name =
                QualifiedName { schema: Some(schema.to_owned()), ..QualifiedName::new(name) };
            is_read(namespace, &name) && self.has_new_match(old, namespace, &name)
        }) {
            return true;
        }

        let changed_names = group_by_schema(&mut changed_names.into_iter());
        let all_names = LazyCell::new(|| {
            group_by_schema(&mut self.get_objects().flat_map(|object| {
                let schema = self.get_schema_name(object.get_id());
                list_names(object).map(move |(_, name)| (schema, name))
            }))
        });
        let catalogs = [old, self].map(|catalog| Arc::new(catalog.clone()));
        paths.iter().any(|path| {
            // A path omits the schemas that do not exist, or that its role may not use.
            let [old, new] =
                catalogs.each_ref().map(|catalog| Arc::clone(catalog).with_search_path(path));
            let [old_path, new_path] = [&old, &new].map(|catalog| catalog.get_search_path());
            let keeps_order =
                new_path.iter().filter(|schema| old_path.contains(schema)).eq(old_path.iter());
            let has_new_match = |names: &BTreeSet<Name>| {
                names.iter().any(|&(namespace, name)| {
                    new.has_new_match(&old, namespace, &QualifiedName::new(name))
                })
            };
            new_path.iter().any(|schema| {
                let is_kept = keeps_order && old_path.contains(schema);
                let groups = if is_kept { &changed_names } else { &*all_names };
                groups.get(schema.as_str()).is_some_and(has_new_match)
                    || (!is_kept && changed_names.get(schema.as_str()).is_some_and(has_new_match))
            })
        })
    }

    /// Returns the names, each with its schema, that the object `id` has gained since `old`. A function
    /// also counts with the name that it has lost, or under which other calls match it.
    fn diff_names<'a>(&'a self, old: &'a Self, id: Oid) -> Vec<(&'a str, Name<'a>)> {
        let [old_object, new_object] = [old, self].map(|catalog| catalog.get_object(id));
        let [old_schema, new_schema] = [old, self].map(|catalog| catalog.get_schema_name(id));
        let [old_names, new_names] = [old_object, new_object]
            .map(|object| BTreeSet::from_iter(object.into_iter().flat_map(list_names)));
        let is_comparable = old_schema == new_schema
            && old_object.and_then(describe_signature) == new_object.and_then(describe_signature);
        let is_changed = |name: &&(Oid, Name)| {
            !is_comparable || old_names.contains(name) != new_names.contains(name)
        };
        let lost_names = old_names.iter().filter(|(_, name)| name.0 == Namespace::Function);
        let lost_names = lost_names.filter(is_changed).map(|&(_, name)| (old_schema, name));
        let gained_names = new_names.iter().filter(is_changed).map(|&(_, name)| (new_schema, name));
        lost_names.chain(gained_names).collect()
    }

    fn has_new_match(&self, old: &Self, namespace: Namespace, name: &QualifiedName) -> bool {
        let [old_matches, new_matches] = [old, self].map(|catalog| {
            let describe_match = |id| (id, catalog.get_object(id).and_then(describe_signature));
            Vec::from_iter(catalog.list_matches(namespace, name).into_iter().map(describe_match))
        });
        // An overload that a call has not chosen can still have decided between the others.
        (namespace == Namespace::Function && old_matches.len() != new_matches.len())
            || new_matches.iter().any(|found| !old_matches.contains(found))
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
