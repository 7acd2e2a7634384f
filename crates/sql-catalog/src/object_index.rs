//! Finds the objects of a catalog by a name or an id that they contain, without a scan.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use celldb_sql_types::count_infallible_steps;
use rpds::RedBlackTreeSetSync;

use super::{Catalog, Object, Oid, PublicationTarget, Relation, Sequence};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ObjectKey {
    /// The hash of the name of a relation, a type, a function or a constraint. An index belongs to its table.
    Name(u64),
    /// The id of an index or a constraint.
    Member(Oid),
    /// The table of a trigger or a policy.
    Table(Oid),
    /// Another object on which a part of this one depends. Membership in a schema does not count.
    Referenced(Oid),
    /// The table to which a foreign key refers.
    KeyTarget(Oid),
    /// The publication, the table or the schema to which a member of a publication refers.
    MemberOf(Oid),
    /// The publication of a member, and its table or schema.
    Membership(Oid, PublicationTarget),
    /// The other keys stand for the kinds of which most catalogs have few objects.
    Composite,
    Domain,
    Enum,
    Extension,
    Function,
    Policy,
    Publication,
    Role,
    Schema,
    Security,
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
pub(crate) struct ObjectIndex(RedBlackTreeSetSync<(ObjectKey, Oid)>);

impl ObjectIndex {
    /// Replaces one version of the object `id` with another. It may yield.
    pub fn replace(&mut self, id: Oid, versions: [Option<&Object>; 2]) {
        const STEPS_PER_CHANGE: usize = 128;
        count_infallible_steps(STEPS_PER_CHANGE);
        let [old_keys, new_keys] = versions.map(|object| object.map(list_keys).unwrap_or_default());
        for &key in old_keys.difference(&new_keys) {
            self.0.remove_mut(&(key, id));
        }
        new_keys.difference(&old_keys).for_each(|&key| self.0.insert_mut((key, id)));
    }
}

fn list_keys(object: &Object) -> BTreeSet<ObjectKey> {
    let names = object.get_relations().map(Relation::get_name).chain(object.get_type_name());
    let mut keys = BTreeSet::from_iter(names.map(ObjectKey::from_name));
    if object.as_schema().is_none() {
        let ids =
            object.list_dependencies().into_iter().map(|edge| edge.referenced.get_object_id());
        keys.extend(ids.filter(|&id| id != object.get_id()).map(ObjectKey::Referenced));
    }
    match object {
        Object::Table(table) => {
            keys.extend(
                table.foreign_keys.iter().map(|key| ObjectKey::KeyTarget(key.referenced_table_id)),
            );
            keys.extend(table.indexes.iter().map(|index| ObjectKey::Member(index.id)));
            keys.extend(table.get_constraints().map(|member| ObjectKey::Member(member.get_id())));
            keys.extend(
                table.get_constraints().map(|member| ObjectKey::from_name(member.get_name())),
            );
        }
        Object::Domain(domain) => {
            keys.extend([ObjectKey::Domain]);
            keys.extend(domain.checks.iter().map(|check| ObjectKey::Member(check.id)))
        }
        Object::Function(function) => {
            keys.extend([ObjectKey::Function, ObjectKey::from_name(&function.name)])
        }
        Object::Trigger(trigger) => {
            keys.extend([ObjectKey::Trigger, ObjectKey::Table(trigger.table_id)])
        }
        Object::Composite(_) => keys.extend([ObjectKey::Composite]),
        Object::Policy(policy) => {
            keys.extend([ObjectKey::Policy, ObjectKey::Table(policy.table_id)])
        }
        Object::Role(role) => keys.extend([ObjectKey::Role, ObjectKey::from_name(&role.name)]),
        Object::Security(_) => keys.extend([ObjectKey::Security]),
        Object::Publication(_) => keys.extend([ObjectKey::Publication]),
        Object::PublicationMember(member) => {
            let (id, target) = (member.publication_id, member.target);
            keys.extend([ObjectKey::MemberOf(id), ObjectKey::Membership(id, target)]);
            if let PublicationTarget::Table(id) | PublicationTarget::Schema(Some(id)) = target {
                keys.insert(ObjectKey::MemberOf(id));
            }
        }
        Object::Schema(_) => keys.extend([ObjectKey::Schema]),
        Object::Enum(_) => keys.extend([ObjectKey::Enum]),
        Object::Extension(_) => keys.extend([ObjectKey::Extension]),
        _ => {}
    }
    keys
}

/// Makes each loop over many objects of a catalog yield, whatever it does with them.
pub(crate) fn count_object_steps<T>(objects: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    /// A look-up by name or id never yields.
    const UNCOUNTED_OBJECT_COUNT: usize = 16;
    const STEPS_PER_OBJECT: usize = 16;
    objects.enumerate().map(|(index, object)| {
        if index >= UNCOUNTED_OBJECT_COUNT {
            count_infallible_steps(STEPS_PER_OBJECT);
        }
        object
    })
}

impl Catalog {
    /// Returns the objects that have `key`, in creation order. A long list may yield.
    pub(crate) fn find_objects(&self, key: ObjectKey) -> impl Iterator<Item = &Object> + use<'_> {
        let entries = self.index.0.range((key, 0)..=(key, Oid::MAX));
        count_object_steps(entries.filter_map(|&(_, id)| self.get_object(id)))
    }

    /// Like [`Catalog::get_sequences`], for a caller that must not yield.
    pub fn get_sequences_atomically(&self) -> impl Iterator<Item = &Sequence> {
        self.objects.iter_atomically().filter_map(|(_, entry)| entry.object.as_sequence())
    }

    /// Returns at least the objects that define a relation, a type, a function or a constraint called `name`.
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
        for id in ids {
            subset.replace_entry(id, self.objects.get(id).map(Arc::clone));
        }
        subset
    }
}
