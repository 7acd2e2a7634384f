//! Finds the objects of a catalog by a name or an id that they contain, without a scan.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use super::{Catalog, Object, Oid, Relation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ObjectKey {
    /// The hash of the name of a relation, a type or a function. An index belongs to its table.
    Name(u64),
    /// The id of an index or a constraint.
    Member(Oid),
    /// The table of a trigger, or the one that a foreign key refers to.
    Table(Oid),
    /// The other keys stand for the kinds of which most catalogs have few objects.
    Composite,
    Domain,
    Enum,
    Extension,
    Function,
    Schema,
    Trigger,
}

impl ObjectKey {
    fn from_name(name: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self::Name(hasher.finish())
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ObjectIndex(BTreeSet<(ObjectKey, Oid)>);

impl ObjectIndex {
    pub fn insert(&mut self, object: &Object) {
        self.0.extend(list_keys(object).into_iter().map(|key| (key, object.get_id())));
    }

    pub fn remove(&mut self, object: &Object) {
        for key in list_keys(object) {
            self.0.remove(&(key, object.get_id()));
        }
    }
}

fn list_keys(object: &Object) -> Vec<ObjectKey> {
    let names = object.get_relations().map(Relation::get_name).chain(object.get_type_name());
    let mut keys = Vec::from_iter(names.map(ObjectKey::from_name));
    match object {
        Object::Table(table) => {
            keys.extend(table.indexes.iter().map(|index| ObjectKey::Member(index.id)));
            keys.extend(table.get_constraints().map(|member| ObjectKey::Member(member.get_id())));
            keys.extend(
                table.foreign_keys.iter().map(|key| ObjectKey::Table(key.referenced_table_id)),
            );
        }
        Object::Domain(domain) => {
            keys.push(ObjectKey::Domain);
            keys.extend(domain.checks.iter().map(|check| ObjectKey::Member(check.id)))
        }
        Object::Function(function) => {
            keys.extend([ObjectKey::Function, ObjectKey::from_name(&function.name)])
        }
        Object::Trigger(trigger) => {
            keys.extend([ObjectKey::Trigger, ObjectKey::Table(trigger.table_id)])
        }
        Object::Composite(_) => keys.push(ObjectKey::Composite),
        Object::Schema(_) => keys.push(ObjectKey::Schema),
        Object::Enum(_) => keys.push(ObjectKey::Enum),
        Object::Extension(_) => keys.push(ObjectKey::Extension),
        _ => {}
    }
    keys
}

impl Catalog {
    /// Returns the objects that have `key`, in creation order.
    pub(crate) fn find_objects(&self, key: ObjectKey) -> impl Iterator<Item = &Object> + use<'_> {
        self.index.0.range((key, 0)..=(key, Oid::MAX)).filter_map(|&(_, id)| self.get_object(id))
    }

    /// Returns at least the objects that define a relation, a type or a function called `name`.
    pub fn find_named_objects<'a>(
        &'a self,
        name: &str,
    ) -> impl Iterator<Item = &'a Object> + use<'a> {
        self.find_objects(ObjectKey::from_name(name))
    }

    /// Returns the object `id`, or the one that has the index or the constraint `id`.
    pub fn find_owner(&self, id: Oid) -> Option<&Object> {
        self.get_object(id).or_else(|| self.find_objects(ObjectKey::Member(id)).next())
    }

    /// Returns a catalog with only the objects `ids`, whose references need not resolve.
    pub fn extract_objects(&self, ids: impl IntoIterator<Item = Oid>) -> Self {
        let mut subset = Self { is_edited: true, ..Self::default() };
        for entry in ids.into_iter().filter_map(|id| self.objects.get(&id)) {
            subset.put_entry(Arc::clone(entry));
        }
        subset
    }
}
