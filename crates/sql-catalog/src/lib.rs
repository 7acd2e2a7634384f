//! The schema of one database: its tables, views, sequences, enums, functions and triggers.
//!
//! A [`Catalog`] is an immutable value. It is stored in the database that it describes, so it
//! commits, rolls back and replicates with the data. It also has a search path and a current role,
//! which are not stored.

mod acl;
mod bindings;
mod cache;
mod composite;
mod current_role;
mod dependency;
mod domain;
mod extension_types;
mod id_map;
mod index_method;
mod legacy;
mod materialized_view;
mod object;
mod object_index;
mod partition;
pub mod physical;
mod policy;
mod polymorphism;
mod publication;
mod reads;
mod result_column;
mod role;
mod role_settings;
mod routine;
mod schema;
mod search_path;
mod security;
mod settings;
mod storage;
mod stored_text;
mod table;
mod type_descriptor;

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_parser::ast::{QualifiedName, TypeName};
use celldb_sql_types::{EnumType, FIRST_USER_OID, NO_TYPMOD, SqlError, SqlResult, Type, sql_error};

pub use acl::{Acl, AclItem};
pub use bindings::{ArgumentCasts, Bindings, BoundCall, BoundFields, BoundLiteral, BoundRange};
pub use cache::CatalogCache;
pub use composite::Composite;
use current_role::CurrentRole;
pub use current_role::{
    Definer, PolicyMode, REPLICATION_ROLE_SETTING, ROLE_ID_SETTINGS, SessionRoles,
    find_role_id_setting,
};
pub use dependency::{Dependency, Item};
pub use domain::Domain;
use id_map::IdMap;
pub use index_method::{Exclusion, ExclusionElement};
pub use legacy::{DefinitionBinder, LegacyConditionUsage, LegacyViewUsage};
pub use materialized_view::Materialization;
pub use object::{Enum, Object, Relation, Sequence, SequenceOwner, View, ViewColumn};
use object_index::{ObjectIndex, ObjectKey};
pub use partition::{BoundValue, PartitionBound, PartitionKey, PartitionParent, Partitioning};
pub use policy::Policy;
pub use polymorphism::TypeArguments;
pub use publication::{
    Publication, PublicationMember, PublicationTarget, PublishedRelation, ReplicaIdentity,
    TableFill,
};
pub use reads::get_column_lookup_id;
use reads::{Namespace, ReadLog};
pub use result_column::ResultColumn;
pub use role::{
    DATABASE_OWNER_ROLE_ID, INVALID_ROLE_ID, Membership, OWNER_ROLE_ID, PUBLIC_ROLE_ID,
    READ_ALL_DATA_ROLE_ID, READ_ALL_STATS_ROLE_ID, READER_ROLE_ID, Role, SIGNAL_BACKEND_ROLE_ID,
    WRITE_ALL_DATA_ROLE_ID,
};
pub use routine::{
    Aggregate, AggregateStep, Extension, Function, FunctionResult, Parameter, StoredBody, Trigger,
    ValueType,
};
use schema::SchemaIndex;
pub use schema::{
    BUILT_IN_SCHEMAS, PUBLIC_SCHEMA, SYSTEM_SCHEMA, Schema, TEMPORARY_SCHEMA,
    format_temporary_schema, parse_temporary_schema,
};
pub use search_path::{SearchPath, split_schemas};
pub use security::{
    DATABASE_ID, INFORMATION_SCHEMA_ID, PUBLIC_SCHEMA_ID, SYSTEM_SCHEMA_ID, Security,
};
pub use settings::{
    CASE_MAPPING_SETTING, CONNECTION_LIMIT_SETTING, DatabaseSettings, MAX_SLOT_LAG_SETTING,
    USER_SCHEMA_SETTING,
};
use storage::Entry;
pub use storage::{CatalogReader, CatalogWriter, get_password_row_id};
pub use stored_text::{StoredExpr, StoredQuery};
pub use table::{Check, Column, ColumnDefault, ForeignKey, Index, IndexKey, IndexKeyValue};
pub use table::{Constraint, KeyConstraint, Table};
pub use type_descriptor::{TypeDescriptor, get_row_type_oid, get_row_type_owner};

/// Identifies an object, index or constraint within its database. Clients see it as the OID.
pub type Oid = u32;

/// Identifies a column within its table. Clients see it as `attnum`. It is never reused.
pub type ColumnId = i16;

/// The positions of all sequences must fit into the header of a database.
pub const MAX_SEQUENCE_COUNT: usize = 500_000;

/// PostgreSQL's remaining pseudo-types and internal types. A user's type can have such a name.
const INTERNAL_TYPE_NAMES: &str = "any anycompatiblemultirange anycompatiblenonarray \
    anycompatiblerange anyenum anymultirange anynonarray anyrange cstring event_trigger fdw_handler \
    gtsvector index_am_handler internal language_handler pg_brin_bloom_summary \
    pg_brin_minmax_multi_summary pg_ddl_command pg_dependencies pg_mcv_list pg_ndistinct \
    table_am_handler trigger tsm_handler";

const INFORMATION_SCHEMA_DOMAINS: [&str; 5] =
    ["cardinal_number", "character_data", "sql_identifier", "time_stamp", "yes_or_no"];

#[derive(Clone, Debug)]
pub struct Catalog {
    objects: Arc<IdMap<Entry>>,
    schemas: Arc<SchemaIndex>,
    index: Arc<ObjectIndex>,
    sequence_count: usize,
    /// The existing schemas in which a name without one is looked up.
    search_path: Arc<[String]>,
    role: CurrentRole,
    /// See [`Catalog::restrict_enum_labels`].
    restricted_enums: BTreeMap<Oid, EnumType>,
    /// See [`Catalog::track_reads`].
    read_log: Option<ReadLog>,
    next_id: Oid,
    hash: u128,
    /// The content is no longer what `hash` stands for.
    is_edited: bool,
    /// See [`Catalog::is_upgrading`].
    is_upgrading: bool,
}

impl Default for Catalog {
    fn default() -> Self {
        let (objects, schemas, index, restricted_enums) = Default::default();
        Self {
            objects,
            schemas,
            index,
            sequence_count: 0,
            search_path: [PUBLIC_SCHEMA.to_owned()].into(),
            role: CurrentRole::default(),
            restricted_enums,
            read_log: None,
            next_id: FIRST_USER_OID,
            hash: 0,
            is_edited: false,
            is_upgrading: false,
        }
    }
}

impl Catalog {
    /// Returns a cryptographic hash of the content, so that a tenant cannot construct a schema
    /// that receives the cached catalog or plans of another.
    pub fn get_hash(&self) -> u128 {
        self.hash
    }

    pub fn is_edited(&self) -> bool {
        self.is_edited
    }

    /// Returns all objects in creation order, as do the other `get_` iterators.
    pub fn get_objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.iter().map(|(_, entry)| &entry.object)
    }

    pub fn count_objects(&self) -> usize {
        self.objects.count_values()
    }

    pub fn get_sequence_count(&self) -> usize {
        self.sequence_count
    }

    /// Returns at least the ids of the objects that differ in `other`, in ascending order.
    pub fn list_changed_ids(&self, other: &Self) -> Vec<Oid> {
        self.objects.list_changed_ids(&other.objects)
    }

    /// Returns the sequences that belong to a column of the table `table_id`.
    pub fn get_owned_sequences(&self, table_id: Oid) -> impl Iterator<Item = &Sequence> {
        self.find_objects(ObjectKey::Referenced(table_id)).filter_map(Object::as_sequence)
    }

    pub fn get_object(&self, id: Oid) -> Option<&Object> {
        self.objects.get(id).map(|entry| &entry.object)
    }

    pub fn get_tables(&self) -> impl Iterator<Item = &Table> {
        self.get_objects().filter_map(Object::as_table)
    }

    pub fn get_views(&self) -> impl Iterator<Item = &View> {
        self.get_objects().filter_map(Object::as_view)
    }

    pub fn get_sequences(&self) -> impl Iterator<Item = &Sequence> {
        self.get_objects().filter_map(Object::as_sequence)
    }

    pub fn get_enums(&self) -> impl Iterator<Item = &Enum> {
        self.find_objects(ObjectKey::Enum).filter_map(Object::as_enum)
    }

    pub fn get_relations(&self) -> impl Iterator<Item = Relation<'_>> {
        self.get_objects().flat_map(Object::get_relations)
    }

    pub fn get_indexes(&self) -> impl Iterator<Item = (&Table, &Index)> {
        self.get_tables().flat_map(|table| table.indexes.iter().map(move |index| (table, index)))
    }

    pub fn get_constraints(&self) -> impl Iterator<Item = (&Table, Constraint<'_>)> {
        self.get_tables().flat_map(|table| table.get_constraints().map(move |found| (table, found)))
    }

    /// Returns the table that another catalog entry or a plan refers to by `id`.
    pub fn get_table(&self, id: Oid) -> SqlResult<&Table> {
        let table = self.get_object(id).and_then(Object::as_table);
        table.ok_or_else(|| SqlError::internal(format!("the catalog has no table with id {id}")))
    }

    pub fn find_sequence(&self, id: Oid) -> Option<&Sequence> {
        self.get_object(id)?.as_sequence()
    }

    pub fn find_enum(&self, id: Oid) -> Option<&EnumType> {
        self.restricted_enums.get(&id).or_else(|| Some(&self.get_object(id)?.as_enum()?.definition))
    }

    /// Returns a private copy in which the use of any of `labels`, each an enum and a rank, is 55P04.
    pub fn restrict_enum_labels(&self, labels: &[(Oid, i64)]) -> Self {
        let mut catalog = Self { is_edited: true, ..self.clone() };
        for &(id, rank) in labels {
            if let Some(definition) = self.find_enum(id) {
                let restricted =
                    catalog.restricted_enums.entry(id).or_insert_with(|| definition.clone());
                restricted.uncommitted_ranks.push(rank);
            }
        }
        catalog
    }

    pub fn find_relation_by_id(&self, id: Oid) -> Option<Relation<'_>> {
        self.find_owner(id)?.get_relations().find(|relation| relation.get_id() == id)
    }

    /// Returns the user's relation that `name` refers to, or 42P01.
    pub fn resolve_relation(&self, name: &QualifiedName) -> SqlResult<Relation<'_>> {
        self.find_relation(name).ok_or_else(|| {
            sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
                .with_position(name.position.0)
        })
    }

    /// Returns the type and the type modifier that `type_name` refers to.
    pub fn resolve_type(&self, type_name: &TypeName) -> SqlResult<(Type, i32)> {
        let resolve = || {
            let named_type = self.resolve_type_name(&type_name.name)?;
            let modifier = match type_name.modifiers.as_slice() {
                [] => NO_TYPMOD,
                modifiers => named_type.encode_typmod(modifiers)?,
            };
            if !type_name.is_array {
                return Ok((named_type, modifier));
            }
            let array_type = named_type.get_array_type().ok_or_else(|| match named_type {
                Type::Tid | Type::Int2Vector | Type::OidVector => {
                    SqlError::unsupported(format!("an array of {named_type}"))
                }
                _ => sql_error!(UNDEFINED_OBJECT, "type \"{}[]\" does not exist", type_name.name),
            })?;
            Ok((array_type, modifier))
        };
        resolve().map_err(|error: SqlError| error.with_position(type_name.name.position.0))
    }

    /// Like [`Catalog::resolve_type`], but also accepts a domain, a row type, and an array of a
    /// composite type.
    pub fn resolve_value_type(&self, type_name: &TypeName) -> SqlResult<(ValueType, i32)> {
        match (self.resolve_type(type_name), self.find_type(&type_name.name)) {
            (Err(_), Some(Object::Composite(composite))) if type_name.is_array => {
                Ok((ValueType::CompositeArray(composite.id), NO_TYPMOD))
            }
            (
                Err(_),
                Some(object @ (Object::Table(_) | Object::View(_) | Object::Composite(_))),
            ) if !type_name.is_array => Ok((ValueType::Row(object.get_id()), NO_TYPMOD)),
            (Err(_), _) if let Some(domain) = self.find_domain(type_name) => {
                Ok((ValueType::Domain(domain.id, domain.data_type), domain.type_modifier))
            }
            (result, _) => {
                result.map(|(data_type, modifier)| (ValueType::Scalar(data_type), modifier))
            }
        }
    }

    fn resolve_type_name(&self, name: &QualifiedName) -> SqlResult<Type> {
        if matches!(name.schema.as_deref(), None | Some("pg_catalog")) {
            if let Some(built_in_type) = Type::from_name(&name.name) {
                return Ok(built_in_type);
            }
            if Type::is_unsupported_name(&name.name) {
                return Err(SqlError::unsupported(format!("type {}", name.name)));
            }
        }
        if name.schema.as_deref() == Some("information_schema")
            && INFORMATION_SCHEMA_DOMAINS.contains(&name.name.as_str())
        {
            return Err(SqlError::unsupported(format!("type {name}")));
        }
        self.check_schema_exists(name)?;
        match self.find_type(name) {
            Some(Object::Enum(user_enum)) => Ok(Type::Enum(user_enum.id)),
            Some(Object::Domain(_)) => Err(SqlError::unsupported(
                "a domain in an array, in another domain, in a field or in ALTER COLUMN",
            )),
            Some(_) => Err(SqlError::unsupported("this use of a row type")),
            None if INTERNAL_TYPE_NAMES.split(' ').any(|other| other == name.name) => {
                Err(SqlError::unsupported(format!("type {}", name.name)))
            }
            None => self
                .find_extension_type(name)
                .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")),
        }
    }

    /// Returns the result of `format_type`: the name of a type as SQL writes it.
    pub fn format_type(&self, data_type: Type, type_modifier: i32) -> String {
        let suffix = if matches!(data_type, Type::Array(_)) { "[]" } else { "" };
        match self.find_type_name(data_type.get_element_type().unwrap_or(data_type).get_oid()) {
            Some(name) => name.quote() + suffix,
            None => {
                self.get_type_qualifier(data_type).to_owned()
                    + &data_type.format_with_typmod(type_modifier)
            }
        }
    }

    /// Returns the foreign keys that can refer to a row of the table `table_id`, with the tables that
    /// have them: those that name it, in creation order, and then those that name an ancestor.
    pub fn get_referencing_keys(&self, table_id: Oid) -> Vec<(&Table, &ForeignKey)> {
        let table = self.get_object(table_id).and_then(Object::as_table);
        let ancestors = table.into_iter().flat_map(|table| self.list_ancestors(table));
        ancestors.flat_map(|table| self.list_direct_referencing_keys(table.id)).collect()
    }

    fn list_direct_referencing_keys(&self, table_id: Oid) -> Vec<(&Table, &ForeignKey)> {
        let mut keys: Vec<_> = self
            .find_objects(ObjectKey::KeyTarget(table_id))
            .filter_map(Object::as_table)
            .flat_map(|table| table.foreign_keys.iter().map(move |key| (table, key)))
            .filter(|(_, key)| key.referenced_table_id == table_id)
            .collect();
        keys.sort_by_key(|(_, key)| key.id);
        keys
    }

    /// Returns an unused even id. The odd id after it is the array type of an enum.
    pub fn allocate_id(&mut self) -> SqlResult<Oid> {
        let id = self.next_id;
        self.next_id =
            id.checked_add(2).filter(|&id| id < storage::OBJECT_ID_LIMIT).ok_or_else(|| {
                sql_error!(PROGRAM_LIMIT_EXCEEDED, "the database has used all object identifiers")
            })?;
        Ok(id)
    }

    /// Adds `object`, or replaces the object with the same id.
    pub fn put_object(&mut self, object: Object) {
        self.is_edited = true;
        self.replace_entry(object.get_id(), Some(Arc::new(object.into())));
    }

    /// Inserts, replaces or, without an `entry`, removes the object `id`.
    fn replace_entry(&mut self, id: Oid, entry: Option<Arc<Entry>>) {
        let old_entry = Arc::make_mut(&mut self.objects).replace(id, entry.clone());
        let objects = [&old_entry, &entry].map(|entry| entry.as_ref().map(|entry| &entry.object));
        if let schemas @ ([Some(_), _] | [_, Some(_)]) = objects.map(|object| object?.as_schema()) {
            Arc::make_mut(&mut self.schemas).replace(id, schemas);
        }
        Arc::make_mut(&mut self.index).replace(id, objects);
        let [old_count, new_count] =
            objects.map(|object| usize::from(matches!(object, Some(Object::Sequence(_)))));
        self.sequence_count = self.sequence_count + new_count - old_count;
    }

    /// Applies `change` to a copy of the table `id`, which then replaces the table.
    pub fn update_table(
        &mut self,
        id: Oid,
        change: impl FnOnce(&mut Table) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let mut table = self.get_table(id)?.clone();
        change(&mut table)?;
        table.checks.sort_by(|left, right| left.name.cmp(&right.name));
        self.put_object(Object::Table(table));
        Ok(())
    }
}
