//! Partitioned tables and their partitions.
//!
//! - PARTITION-1: a partition has the columns of its parent, at the same indexes. Their ids may differ.
//! - PARTITION-2: a partitioned table has trees like any other table, and they stay empty.
//! - PARTITION-3: neither has a rowid column, so their row ids are small positive numbers.

use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_parser::ast::PartitionStrategy;
use celldb_sql_types::{
    Context, SqlResult, StoredValue, Type, Value, decode_storage, encode_storage,
};
use serde::{Deserialize, Serialize};

use super::object_index::count_object_steps;
use super::{Catalog, Constraint, Index, IndexKey, Item, Object, ObjectKey, Oid, Table};

/// This type and its parts are in the disk format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Partitioning {
    /// Present in a partitioned table.
    pub key: Option<PartitionKey>,
    /// Present in a partition.
    pub parent: Option<PartitionParent>,
    /// The indexes of a partitioned table that some partition lacks, after `ON ONLY`.
    pub invalid_index_ids: BTreeSet<Oid>,
    /// The table is a partition or has been one, so its trees are freed after its `DROP`.
    pub is_freed_later: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionKey {
    pub strategy: PartitionStrategy,
    pub keys: Vec<IndexKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionParent {
    pub table_id: Oid,
    pub bound: PartitionBound,
    /// Maps each inherited column, index, constraint and trigger to that of the parent.
    pub inherited_items: BTreeMap<Item, Item>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartitionBound {
    Default,
    /// Includes `lower` and excludes `upper`.
    Range {
        lower: Vec<BoundValue>,
        upper: Vec<BoundValue>,
    },
    List(Vec<BoundValue>),
    Hash {
        modulus: u32,
        remainder: u32,
    },
}

/// A value in its stored form, which depends on no setting and on no name of an enum label.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BoundValue {
    Minimum,
    Maximum,
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

impl BoundValue {
    pub fn encode(value: &Value, data_type: Type, context: &dyn Context) -> SqlResult<Self> {
        Ok(match encode_storage(value, data_type, context)? {
            StoredValue::Null => Self::Null,
            StoredValue::Integer(integer) => Self::Integer(integer),
            StoredValue::Real(float) => Self::Real(float),
            StoredValue::Text(text) => Self::Text(text.into_owned()),
            StoredValue::Blob(bytes) => Self::Blob(bytes.into_owned()),
        })
    }

    /// Returns null for `Minimum` and `Maximum`.
    pub fn decode(&self, data_type: Type, context: &dyn Context) -> SqlResult<Value> {
        let stored = match self {
            Self::Minimum | Self::Maximum | Self::Null => StoredValue::Null,
            Self::Integer(integer) => StoredValue::Integer(*integer),
            Self::Real(float) => StoredValue::Real(*float),
            Self::Text(text) => StoredValue::Text(text.into()),
            Self::Blob(bytes) => StoredValue::Blob(bytes.into()),
        };
        decode_storage(stored, data_type, context)
    }
}

impl PartitionKey {
    /// Returns an index with the same keys, for the code that binds, matches and prints those.
    pub fn to_index(&self) -> Index {
        Index { keys: self.keys.clone(), ..Index::default() }
    }
}

impl Table {
    pub fn is_partitioned(&self) -> bool {
        self.partitioning.key.is_some()
    }

    /// Returns the table of which this one is a partition.
    pub fn get_parent_id(&self) -> Option<Oid> {
        self.partitioning.parent.as_ref().map(|parent| parent.table_id)
    }

    /// Returns the item of the parent from which this partition has inherited `item`.
    pub fn find_parent_item(&self, item: Item) -> Option<Item> {
        self.partitioning.parent.as_ref()?.inherited_items.get(&item).copied()
    }

    /// The inverse of [`Table::find_parent_item`].
    pub fn find_inherited_item(&self, parent_item: Item) -> Option<Item> {
        let mut pairs = self.partitioning.parent.as_ref()?.inherited_items.iter();
        pairs.find(|(_, other)| **other == parent_item).map(|(item, _)| *item)
    }

    /// Returns whether `index` covers all rows, those of the partitions included.
    pub fn is_valid_index(&self, index: &Index) -> bool {
        !self.partitioning.invalid_index_ids.contains(&index.id)
    }
}

impl Catalog {
    /// Returns the direct partitions of the table `table_id`, in creation order.
    pub fn list_partitions(&self, table_id: Oid) -> impl Iterator<Item = &Table> + use<'_> {
        let tables =
            self.find_objects(ObjectKey::Referenced(table_id)).filter_map(Object::as_table);
        tables.filter(move |table| table.get_parent_id() == Some(table_id))
    }

    /// Returns the partitions of `table_id` at all levels, each after its parent.
    pub fn list_descendants(&self, table_id: Oid) -> Vec<&Table> {
        let (mut tables, mut index) = (Vec::from_iter(self.list_partitions(table_id)), 0);
        while let Some(table) = tables.get(index) {
            if table.is_partitioned() {
                tables.extend(self.list_partitions(table.id));
            }
            index += 1;
        }
        tables
    }

    /// Returns the partitions that store the rows of `table_id`. A plan numbers them in this order.
    pub fn list_leaves(&self, table_id: Oid) -> Vec<&Table> {
        let mut tables = self.list_descendants(table_id);
        tables.retain(|table| !table.is_partitioned());
        tables
    }

    /// Returns `table`, its parent, and so on up to the root. A long list may yield.
    pub fn list_ancestors<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Table> {
        count_object_steps(std::iter::successors(Some(table), |table| {
            self.get_object(table.get_parent_id()?)?.as_table()
        }))
    }

    /// Returns the root of the partition hierarchy of `id`, which is `id` unless that is a partition.
    pub fn get_root_id(&self, id: Oid) -> Oid {
        let table = self.get_object(id).and_then(Object::as_table);
        table.and_then(|table| self.list_ancestors(table).last()).map_or(id, |root| root.id)
    }

    /// Returns `table_id`, followed by the ids of [`Catalog::list_descendants`].
    pub fn list_subtree_ids(&self, table_id: Oid) -> Vec<Oid> {
        let descendants = self.list_descendants(table_id);
        [table_id].into_iter().chain(descendants.iter().map(|table| table.id)).collect()
    }

    /// Returns the copies of `item` of the table `table_id` in its descendants, with their tables.
    pub fn list_inherited_items(&self, table_id: Oid, item: Item) -> Vec<(&Table, Item)> {
        let (mut items, mut copies) = (BTreeMap::from([(table_id, item)]), Vec::new());
        for table in self.list_descendants(table_id) {
            let source = table.get_parent_id().and_then(|id| items.get(&id));
            if let Some(copy) = source.and_then(|&source| table.find_inherited_item(source)) {
                items.insert(table.id, copy);
                copies.push((table, copy));
            }
        }
        copies
    }

    /// Returns the ids of `constraint` of `table` and of its copies in the descendants.
    pub fn list_constraint_ids(&self, table: &Table, constraint: Constraint) -> Vec<Oid> {
        let get_item = |table: &Table, constraint: Constraint| match constraint {
            Constraint::Key(index, _) => Item::Index(table.id, index.id),
            Constraint::Check(check) => Item::Check(table.id, check.id),
            Constraint::ForeignKey(key) => Item::ForeignKey(table.id, key.id),
        };
        let copies = self.list_inherited_items(table.id, get_item(table, constraint)).into_iter();
        let copies = copies.filter_map(|(table, item)| {
            table.get_constraints().find(|&own| get_item(table, own) == item)
        });
        copies.map(|copy| copy.get_id()).chain([constraint.get_id()]).collect()
    }

    /// Returns the index that `table` has inherited from the index `index_id` of an ancestor.
    pub fn find_inherited_index(&self, table: &Table, index_id: Oid) -> Option<Oid> {
        if table.indexes.iter().any(|index| index.id == index_id) {
            return Some(index_id);
        }
        let parent = self.get_object(table.get_parent_id()?)?.as_table()?;
        let parent_item = Item::Index(parent.id, self.find_inherited_index(parent, index_id)?);
        match table.find_inherited_item(parent_item)? {
            Item::Index(_, id) => Some(id),
            _ => None,
        }
    }
}
