//! Computes the entries of an index, and the positions of key ranges.

use std::ops::Bound;

use celldb_btree::{Direction, Field, FieldOrder, Key as TreeKey, Position};
use celldb_sql_types::{Context, SqlError, SqlResult, StoredValue, Value};
use celldb_transaction::{AccessPath, IndexSchema, Key, KeyRange, KeySource, RowId, TableSchema};
use smallvec::SmallVec;

use super::layout::{IndexLayout, MAX_CARRIED_BYTES, TableLayout};
use super::row_codec::Fields;

pub(super) type Orders = SmallVec<[FieldOrder; 16]>;

/// Returns the order of the keys of an index. That of a table is empty.
#[inline]
pub(super) fn list_key_orders(table: &TableSchema, path: AccessPath) -> Orders {
    let AccessPath::Index(number) = path else { return Orders::new() };
    let orders = table.indexes[number].keys.iter().map(|key| FieldOrder {
        collation: key.data_type.get_collation(),
        is_descending: key.is_descending,
    });
    orders.collect()
}

/// One version of a row, in both of its forms.
#[derive(Clone, Copy)]
pub(super) struct RowImage<'a> {
    pub row_id: RowId,
    pub values: &'a [Value],
    pub slots: &'a [Field<'a>],
}

/// The definition and the layout of one index.
pub(super) struct IndexCodec<'a> {
    table: &'a TableSchema,
    table_layout: &'a TableLayout,
    pub index: &'a IndexSchema,
    pub layout: &'a IndexLayout,
    /// Of the keys and the carried columns.
    pub orders: Orders,
}

impl<'a> IndexCodec<'a> {
    pub fn new(
        table: &'a TableSchema,
        table_layout: &'a TableLayout,
        index_number: usize,
    ) -> SqlResult<Self> {
        let index = &table.indexes[index_number];
        let layout = table_layout.get_index(index.id)?;
        let mut orders = list_key_orders(table, AccessPath::Index(index_number));
        orders.extend(layout.carried_slots.iter().map(|carried| match carried.may_be_long {
            true => FieldOrder::BINARY,
            false => FieldOrder {
                collation: table_layout.slots[carried.slot_index].collation,
                is_descending: false,
            },
        }));
        Ok(Self { table, table_layout, index, layout, orders })
    }

    /// Replaces `entry` with that of `row`, which is empty if there is no row or the predicate excludes
    /// it. `computed_key` keeps the values of expressions.
    pub fn compute_entry<'e>(
        &self,
        row: Option<RowImage<'e>>,
        computed_key: &'e mut Key,
        entry: &mut Fields<'e>,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let IndexSchema { keys, predicate, .. } = self.index;
        entry.clear();
        let Some(row) = row else { return Ok(()) };
        if predicate.is_some() || keys.iter().any(|key| !matches!(key.source, KeySource::Column(_)))
        {
            let Some(key) = self.index.compute_key(row.values, context)? else { return Ok(()) };
            *computed_key = key;
        }
        let computed_key: &'e Key = computed_key;
        for (key_index, key) in keys.iter().enumerate() {
            entry.push(match key.source {
                KeySource::Column(column_index) => {
                    row.slots
                        [self.table_layout.get_slot_index(self.table.columns[column_index].id)?]
                }
                KeySource::Expression(_) | KeySource::Terms(_) => (&computed_key[key_index]).into(),
            });
        }
        for carried in &self.layout.carried_slots {
            entry.push(match row.slots[carried.slot_index] {
                Field::Text(bytes) | Field::Blob(bytes)
                    if carried.may_be_long && bytes.len() > MAX_CARRIED_BYTES =>
                {
                    Field::Null
                }
                field => field,
            });
        }
        entry.push(Field::Integer(row.row_id));
        Ok(())
    }

    /// Returns the order of [`IndexLayout::null_tree`].
    pub fn list_null_tree_orders(&self) -> Orders {
        let orders = self.orders[..self.index.keys.len()].iter();
        orders.flat_map(|order| [FieldOrder { is_descending: false, ..*order }; 2]).collect()
    }

    /// Converts an entry of the index, which may be empty, to that of [`IndexLayout::null_tree`].
    pub fn convert_to_null_tree_entry<'e>(&self, entry: &[Field<'e>]) -> Fields<'e> {
        let keys = entry.iter().take(self.index.keys.len()).flat_map(|&key| match key {
            Field::Null => [Field::Integer(1), Field::Integer(0)],
            _ => [Field::Integer(0), key],
        });
        keys.chain(entry.last().copied()).collect()
    }
}

/// One end of a key range.
pub(super) struct RangeEnd<'a> {
    prefix: SmallVec<[Field<'a>; 4]>,
    /// Whether the end is after the keys that begin with `prefix`, instead of before them.
    is_after_prefix: bool,
}

impl<'a> RangeEnd<'a> {
    /// Returns the end at which a scan of `range` in `direction` starts.
    #[inline(always)]
    pub fn from_origin(range: &'a KeyRange<Key>, direction: Direction) -> Self {
        let is_upper = direction == Direction::Backward;
        let (prefix, is_after_prefix): (&[StoredValue], _) =
            match if is_upper { &range.end } else { &range.start } {
                Bound::Included(prefix) => (prefix, is_upper),
                Bound::Excluded(prefix) => (prefix, !is_upper),
                Bound::Unbounded => (&[], is_upper),
            };
        Self { prefix: prefix.iter().map(Field::from).collect(), is_after_prefix }
    }

    /// `orders` is the result of [`list_key_orders`].
    #[inline(always)]
    pub fn get_position<'p>(&'p self, orders: &'p [FieldOrder]) -> SqlResult<Position<'p>> {
        let key = match self.prefix[..] {
            [] => return Ok(if self.is_after_prefix { Position::End } else { Position::Start }),
            _ if !orders.is_empty() => TreeKey::Prefix(&self.prefix, orders),
            [Field::Integer(row_id)] => TreeKey::Rowid(row_id),
            // Null is the lowest value of a key.
            [Field::Null] => return Ok(Position::Start),
            _ => return Err(SqlError::internal(format!("{:?} is not a row id", self.prefix))),
        };
        Ok(if self.is_after_prefix { Position::After(key) } else { Position::Before(key) })
    }
}
