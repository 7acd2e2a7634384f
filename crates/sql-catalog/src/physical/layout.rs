//! Where a table and its indexes store each column.

use celldb_btree::{Field, encode_record};
use celldb_sql_types::{Collation, SqlResult, StoredValue, sql_error};

use crate::id_map::Summary;

/// The key of a tree's row in the directory. Unlike its root, it depends only on the history of DDL.
pub(super) type Tree = u32;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct TableLayout {
    pub tree: Tree,
    /// In ascending order of `column_id`. A dropped column keeps its slot.
    pub slots: Vec<Slot>,
    pub row_id_slot: Option<usize>,
    pub indexes: Vec<IndexLayout>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Slot {
    pub column_id: u32,
    pub collation: Collation,
    /// The value in the rows that precede the column.
    pub default: StoredValue<'static>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct IndexLayout {
    pub id: u32,
    pub tree: Tree,
    pub carried_slots: Vec<CarriedSlot>,
    /// The second tree with which SQLite enforced `NULLS NOT DISTINCT`. Its entries have
    /// `key IS NULL` and `coalesce(key, 0)` for each key. No new index has one.
    pub null_tree: Option<Tree>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CarriedSlot {
    pub slot_index: usize,
    /// Whether the entry has null in place of a value of more than [`MAX_CARRIED_BYTES`].
    pub may_be_long: bool,
}

/// This fits a UUID as text, with a prefix. Stored entries depend on it.
pub(super) const MAX_CARRIED_BYTES: usize = 48;

impl IndexLayout {
    pub fn list_trees(&self) -> impl Iterator<Item = Tree> + use<> {
        std::iter::once(self.tree).chain(self.null_tree)
    }
}

impl TableLayout {
    /// Returns the trees of the table and of its indexes.
    pub fn list_trees(&self) -> impl Iterator<Item = Tree> {
        self.indexes.iter().flat_map(IndexLayout::list_trees).chain([self.tree])
    }

    pub fn summarize(&self) -> Summary {
        let to_field = |number: usize| Field::Integer(number as i64);
        let to_optional = |number: Option<usize>| number.map_or(Field::Null, to_field);
        let mut fields = vec![
            to_field(self.tree as usize),
            to_optional(self.row_id_slot),
            to_field(self.slots.len()),
        ];
        for Slot { column_id, collation, default } in &self.slots {
            let collation = Field::Text(collation.get_name().as_bytes());
            fields.extend([to_field(*column_id as usize), collation, default.into()]);
        }
        for IndexLayout { id, tree, carried_slots, null_tree } in &self.indexes {
            fields.extend([*id as usize, *tree as usize, carried_slots.len()].map(to_field));
            fields.push(to_optional(null_tree.map(|tree| tree as usize)));
            for &CarriedSlot { slot_index, may_be_long } in carried_slots {
                fields.extend([slot_index, may_be_long.into()].map(to_field));
            }
        }
        let mut record = Vec::new();
        encode_record(&fields, &mut record);
        Summary::from_bytes(&record)
    }

    #[inline]
    pub fn get_slot_index(&self, column_id: u32) -> SqlResult<usize> {
        let usual_index = (column_id as usize).wrapping_sub(1);
        if self.slots.get(usual_index).is_some_and(|slot| slot.column_id == column_id) {
            return Ok(usual_index);
        }
        self.slots.binary_search_by_key(&column_id, |slot| slot.column_id).map_err(|_| {
            let tree = self.tree;
            sql_error!(DATA_CORRUPTED, "tree {tree} does not store column {column_id}")
        })
    }

    #[inline]
    pub fn get_index_number(&self, index_id: u32) -> SqlResult<usize> {
        (self.indexes.iter().position(|index| index.id == index_id))
            .ok_or_else(|| sql_error!(DATA_CORRUPTED, "index {index_id} has no tree"))
    }

    #[inline]
    pub fn get_index(&self, index_id: u32) -> SqlResult<&IndexLayout> {
        Ok(&self.indexes[self.get_index_number(index_id)?])
    }
}
