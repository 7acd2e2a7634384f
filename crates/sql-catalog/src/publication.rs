//! Publications and replica identities, which select what the change feed contains.

use celldb_sql_types::{FIRST_USER_OID, SqlResult, sql_error};
use celldb_transaction::{PublishedColumn, PublishedOperations, PublishedTable, TablePublication};
use serde::{Deserialize, Serialize};

use super::{
    Catalog, Column, ColumnId, Dependency, Index, Item, Object, ObjectKey, Oid, SYSTEM_SCHEMA,
    Table,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub id: Oid,
    pub name: String,
    pub has_all_tables: bool,
    pub operations: PublishedOperations,
    /// `publish_via_partition_root`.
    pub uses_partition_root: bool,
    pub comment: Option<String>,
}

/// A table or a schema of a publication. It is dropped with either.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicationMember {
    pub id: Oid,
    pub publication_id: Oid,
    pub target: PublicationTarget,
    /// In ascending order. It is empty without a column list.
    pub column_ids: Vec<ColumnId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PublicationTarget {
    Table(Oid),
    /// `None` for `public`.
    Schema(Option<Oid>),
}

impl PublicationMember {
    pub(crate) fn list_dependencies(&self) -> Vec<Dependency> {
        let (PublicationTarget::Table(id) | PublicationTarget::Schema(Some(id))) = self.target
        else {
            return vec![self.create_dependency(Item::Object(self.publication_id), true)];
        };
        let owners = [self.publication_id, id].map(Item::Object);
        let columns = self.column_ids.iter().map(|&column_id| Item::Column(id, column_id));
        (owners.into_iter().map(|owner| self.create_dependency(owner, true)))
            .chain(columns.map(|column| self.create_dependency(column, false)))
            .collect()
    }

    fn create_dependency(&self, referenced: Item, is_automatic: bool) -> Dependency {
        Dependency { dependent: Item::Object(self.id), referenced, is_automatic }
    }
}

/// The columns by which a consumer finds an updated or deleted row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaIdentity {
    /// The primary key.
    #[default]
    Default,
    Full,
    Nothing,
    /// It equals `Nothing` once the index has been dropped.
    Index(Oid),
}

impl ReplicaIdentity {
    /// Returns `pg_class.relreplident`.
    pub fn get_code(self) -> &'static str {
        match self {
            Self::Default => "d",
            Self::Full => "f",
            Self::Nothing => "n",
            Self::Index(_) => "i",
        }
    }
}

/// Why a table differs from its stored definition while DDL inserts its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TableFill {
    /// `CREATE TABLE AS` has removed this name.
    Creation(String),
    /// It is a materialized view.
    Refresh,
}

impl Table {
    pub fn find_identity_index(&self) -> Option<&Index> {
        match self.replica_identity {
            // Within a transaction, two rows may have the same deferrable key.
            ReplicaIdentity::Default => {
                self.find_primary_key().filter(|index| !index.is_deferrable_key())
            }
            ReplicaIdentity::Index(id) => self.indexes.iter().find(|index| index.id == id),
            ReplicaIdentity::Full | ReplicaIdentity::Nothing => None,
        }
    }

    pub fn is_identity_column(&self, id: ColumnId) -> bool {
        let has_column =
            |index: &Index| index.keys.iter().any(|key| key.get_column_id() == Some(id));
        self.replica_identity == ReplicaIdentity::Full
            || self.find_identity_index().is_some_and(has_column)
    }
}

/// The table under whose name a publication has the changes of a table.
pub struct PublishedRelation<'a> {
    pub table: &'a Table,
    /// It is empty without a column list.
    pub column_ids: &'a [ColumnId],
}

impl Catalog {
    pub fn get_publications(&self) -> impl Iterator<Item = &Publication> {
        self.find_objects(ObjectKey::Publication).filter_map(|object| match object {
            Object::Publication(publication) => Some(publication),
            _ => None,
        })
    }

    pub fn resolve_publication(&self, name: &str) -> SqlResult<&Publication> {
        let publication = self.get_publications().find(|publication| publication.name == name);
        publication
            .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist"))
    }

    /// Returns the members that refer to the publication, the table or the schema `id`.
    pub fn get_publication_members(&self, id: Oid) -> impl Iterator<Item = &PublicationMember> {
        self.find_members(ObjectKey::MemberOf(id))
    }

    fn find_members(&self, key: ObjectKey) -> impl Iterator<Item = &PublicationMember> {
        self.find_objects(key).filter_map(|object| match object {
            Object::PublicationMember(member) => Some(member),
            _ => None,
        })
    }

    /// Returns the column list with which `publication` names `table` itself, or its schema.
    fn find_membership(&self, publication: &Publication, table: &Table) -> Option<&[ColumnId]> {
        let find_member =
            |target| self.find_members(ObjectKey::Membership(publication.id, target)).next();
        if let Some(member) = find_member(PublicationTarget::Table(table.id)) {
            return Some(&member.column_ids);
        }
        let schema =
            PublicationTarget::Schema(self.find_object_schema(table.id).map(|found| found.id));
        (publication.has_all_tables || find_member(schema).is_some()).then_some(&[])
    }

    pub fn is_publishable(&self, table: &Table) -> bool {
        table.materialization.is_none()
            && table.fill != Some(TableFill::Refresh)
            && !self.is_temporary(table.id)
    }

    /// Returns `None` if `publication` has no changes of `table`.
    pub fn find_published_relation<'a>(
        &'a self,
        publication: &Publication,
        table: &'a Table,
    ) -> Option<PublishedRelation<'a>> {
        if !self.is_publishable(table) {
            return None;
        }
        let describe = |table| {
            Some(PublishedRelation { table, column_ids: self.find_membership(publication, table)? })
        };
        let highest = self.list_ancestors(table).filter_map(describe).last()?;
        match publication.uses_partition_root {
            true => Some(highest),
            false if table.is_partitioned() => None,
            false => describe(table).or(Some(PublishedRelation { table, column_ids: &[] })),
        }
    }

    /// Returns `None` if no publication has `table`.
    pub fn describe_published_table(&self, table: &Table) -> Option<PublishedTable> {
        let describe_publication = |publication: &Publication| {
            let PublishedRelation { table: relation, column_ids } =
                self.find_published_relation(publication, table)?;
            // A partition has the columns of its parent at the same indexes.
            let indexes = column_ids.iter().filter_map(|&id| relation.get_column_index(id).ok());
            Some(TablePublication {
                id: publication.id,
                name: publication.name.clone(),
                operations: publication.operations,
                relation_id: relation.id,
                schema_name: self.get_schema_name(relation.id).to_owned(),
                relation_name: match &relation.fill {
                    Some(TableFill::Creation(name)) => name.clone(),
                    _ => relation.name.clone(),
                },
                column_indexes: (!column_ids.is_empty()).then(|| indexes.collect()),
            })
        };
        let mut publications =
            Vec::from_iter(self.get_publications().filter_map(describe_publication));
        if publications.is_empty() {
            return None;
        }
        publications.sort_by_key(|publication| {
            let mut ancestors = self.list_ancestors(table);
            std::cmp::Reverse(ancestors.position(|ancestor| ancestor.id == publication.relation_id))
        });
        let columns = table.columns.iter().enumerate().filter(|(_, column)| !column.is_generated());
        let columns = columns.map(|(index, column)| {
            let base_type_oid = column.data_type.get_oid();
            let type_oid = column.domain_id.unwrap_or(base_type_oid);
            PublishedColumn {
                index,
                name: column.name.clone(),
                is_key: table.is_identity_column(column.id),
                type_oid,
                type_modifier: if column.domain_id.is_some() { -1 } else { column.type_modifier },
                base_type_oid,
                type_name: (type_oid >= FIRST_USER_OID).then(|| self.name_base_type(column)),
            }
        });
        let identity = table.replica_identity.get_code().as_bytes()[0];
        Some(PublishedTable { id: table.id, identity, columns: columns.collect(), publications })
    }

    fn name_base_type(&self, column: &Column) -> (String, String) {
        let element_type = column.data_type.get_element_type();
        let (data_type, prefix) =
            element_type.map_or((column.data_type, ""), |element| (element, "_"));
        let composite = self.find_stored_composite(column.get_type());
        let id = composite.map_or(data_type.get_oid(), |composite| composite.id);
        match self.get_object(id).and_then(Object::get_type_name) {
            Some(name) => (self.get_schema_name(id).to_owned(), format!("{prefix}{name}")),
            None => (SYSTEM_SCHEMA.to_owned(), format!("{prefix}{}", data_type.get_name())),
        }
    }
}
