//! Applies changes of rows to a table and its indexes.

use std::sync::Arc;

use celldb_btree::{
    Appender, Cursor, Direction, Field, FieldOrder, Key as TreeKey, PageId, PageSink, Position,
    compare_record, delete_entry, encode_record, put_entry,
};
use celldb_sql_types::{Context, SqlError, SqlResult, Value, count_steps, sql_error};
use celldb_transaction::{Key, RowChange, RowId, RowWriter, TableSchema, Uniqueness};

use super::index_entry::{IndexCodec, RowImage};
use super::row_codec::{Fields, borrow_fields, encode_row, encode_slots, read_slots};
use super::term_entries::list_changed_terms;
use super::{Directory, SystemTree};
use crate::Oid;

/// The cost of changing one entry of an inverted index, in the steps of [`count_steps`].
pub(super) const STEPS_PER_TERM: usize = 16;

/// After an error, the caller must discard the pages that the call has changed.
pub struct TreeWriter<P> {
    pub(super) pages: P,
    pub(super) directory: Arc<Directory>,
    /// The record that was written last.
    record: Vec<u8>,
    /// Present while the last change has appended `record` to the index with this root.
    pub(super) appender: Option<(PageId, Appender)>,
}

impl<P: PageSink> TreeWriter<P> {
    /// `directory` is the one that `pages` store.
    pub fn new(pages: P, directory: Arc<Directory>) -> Self {
        Self { pages, directory, record: Vec::new(), appender: None }
    }

    pub fn get_pages(&self) -> &P {
        &self.pages
    }

    /// After a change of a table or an index, the caller must call [`set_directory`](Self::set_directory).
    pub fn get_pages_mut(&mut self) -> &mut P {
        &mut self.pages
    }

    pub fn into_pages(self) -> P {
        self.pages
    }

    pub fn get_directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// Continues on another version of the pages, which stores `directory`.
    pub fn set_directory(&mut self, directory: Arc<Directory>) {
        (self.directory, self.appender) = (directory, None);
    }

    /// Inserts, replaces or, without a `definition`, deletes a row of the catalog.
    pub fn write_catalog_row(&mut self, id: Oid, definition: Option<&[u8]>) -> SqlResult<()> {
        let (root, key) = (self.open_system_tree(SystemTree::Catalog)?, TreeKey::Rowid(id.into()));
        let Some(definition) = definition else {
            return delete_entry(&mut self.pages, root, key).map(drop);
        };
        let mut record = Vec::new();
        encode_record(&[Field::Null, Field::Blob(definition)], &mut record);
        put_entry(&mut self.pages, root, key, &record).map(drop)
    }

    pub(super) fn unload_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<()> {
        let layout = self.directory.get_table(table.id)?;
        let codec = IndexCodec::new(table, layout, index_number)?;
        if codec.index.get_term_source().is_some() {
            let root = self.directory.get_root(codec.layout.tree);
            return replace_terms(
                &mut self.pages,
                root,
                &codec,
                row_id,
                [Some(row), None],
                context,
            );
        }
        let values = encode_slots(table, layout, row, context)?;
        let (slots, mut computed_key) = (borrow_fields(&values), Key::new());
        let (row, mut entry) = (RowImage { row_id, values: row, slots: &slots }, Fields::new());
        codec.compute_entry(Some(row), &mut computed_key, &mut entry, context)?;
        replace_entry(
            &mut self.pages,
            self.directory.get_root(codec.layout.tree),
            &codec.orders,
            [&entry, &[]],
            &mut self.record,
        )
    }

    /// Implements [`Draft::load_index_entry`](celldb_transaction::Draft::load_index_entry).
    pub fn load_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let Self { pages, directory, record, appender } = self;
        let layout = directory.get_table(table.id)?;
        let codec = IndexCodec::new(table, layout, index_number)?;
        if codec.index.get_term_source().is_some() {
            let root = directory.get_root(codec.layout.tree);
            return replace_terms(pages, root, &codec, row_id, [None, Some(row)], context)
                .map(|()| true);
        }
        let values = encode_slots(table, layout, row, context)?;
        let (slots, mut computed_key) = (borrow_fields(&values), Key::new());
        let (row, mut entry) = (RowImage { row_id, values: row, slots: &slots }, Fields::new());
        codec.compute_entry(Some(row), &mut computed_key, &mut entry, context)?;
        let Some(key) = entry.get(..codec.index.keys.len()) else { return Ok(true) };
        let must_be_unique = match codec.index.uniqueness {
            Uniqueness::NotUnique => false,
            Uniqueness::NullsDistinct => !key.contains(&Field::Null),
            Uniqueness::NullsNotDistinct => true,
        };
        let (root, orders) = (directory.get_root(codec.layout.tree), &codec.orders[..]);
        let compare = |record: &[u8], fields: &[Field]| {
            compare_record(record, fields.iter().copied(), orders)
        };
        let mut cursor = Cursor::new(root);
        if appender.as_ref().is_none_or(|(appended_root, _)| *appended_root != root) {
            *appender = None;
            record.clear();
            cursor.seek(pages, Position::End, Direction::Backward)?;
            if cursor.advance(pages)? {
                record.extend_from_slice(cursor.read_payload(pages)?);
            }
        }
        if record.is_empty() || compare(record, if must_be_unique { key } else { &entry })?.is_lt()
        {
            drop(cursor);
            record.clear();
            encode_record(&entry, record);
            let (_, appender) = appender.get_or_insert_with(|| (root, Appender::new(root)));
            return appender.append_entry(pages, None, record).map(|()| true);
        }
        *appender = None;
        if must_be_unique {
            cursor.seek(
                pages,
                Position::Before(TreeKey::Prefix(key, orders)),
                Direction::Forward,
            )?;
            if cursor.advance(pages)? && compare(cursor.read_payload(pages)?, key)?.is_eq() {
                return Ok(false);
            }
        }
        drop(cursor);
        replace_entry(pages, root, orders, [&[], &entry], record).map(|()| true)
    }
}

impl<P: PageSink> RowWriter for TreeWriter<P> {
    fn write_row(
        &mut self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let Self { pages, directory, record, appender } = self;
        let RowChange { row_id, ref old_row, ref new_row } = *change;
        let layout = directory.get_table(table.id)?;
        let (root, key) = (directory.get_root(layout.tree), TreeKey::Rowid(row_id));
        *appender = None;
        if table.indexes.len() != layout.indexes.len() {
            let message = format!("a write would not reach all indexes of table {}", table.id);
            return Err(SqlError::internal(message));
        }

        // By LAYOUT-2, only the stored row determines its entries: they may carry a dropped column.
        let mut old_record = Vec::new();
        let mut old_slots = Fields::new();
        if old_row.is_some() && !table.indexes.is_empty() {
            let mut cursor = Cursor::new(root);
            if !cursor.find_row(pages, row_id)? {
                return Err(create_mismatch_error(root));
            }
            old_record.extend_from_slice(cursor.read_payload(pages)?);
            old_slots = read_slots(layout, row_id, &old_record)?;
        }
        let values = encode_slots(table, layout, new_row.as_deref().unwrap_or_default(), context)?;
        let new_slots = borrow_fields(&values);
        let had_row = if new_row.is_some() {
            encode_row(layout, &new_slots, record);
            put_entry(pages, root, key, record)?
        } else {
            delete_entry(pages, root, key)?
        };
        if had_row != old_row.is_some() {
            return Err(create_mismatch_error(root));
        }

        let old_row =
            old_row.as_deref().map(|values| RowImage { row_id, values, slots: &old_slots });
        let new_row =
            new_row.as_deref().map(|values| RowImage { row_id, values, slots: &new_slots });
        count_index_steps(table)?;
        for index_number in 0..table.indexes.len() {
            let codec = IndexCodec::new(table, layout, index_number)?;
            if codec.index.get_term_source().is_some() {
                let rows = [old_row, new_row].map(|row| row.map(|row| row.values));
                replace_terms(
                    pages,
                    directory.get_root(codec.layout.tree),
                    &codec,
                    row_id,
                    rows,
                    context,
                )?;
                continue;
            }
            let (mut old_key, mut new_key) = (Key::new(), Key::new());
            let (mut old_entry, mut new_entry) = (Fields::new(), Fields::new());
            codec.compute_entry(old_row, &mut old_key, &mut old_entry, context)?;
            codec.compute_entry(new_row, &mut new_key, &mut new_entry, context)?;
            let entries = [&old_entry[..], &new_entry];
            replace_entry(
                pages,
                directory.get_root(codec.layout.tree),
                &codec.orders,
                entries,
                record,
            )?;
            if let Some(tree) = codec.layout.null_tree {
                let [old, new] = entries.map(|entry| codec.convert_to_null_tree_entry(entry));
                replace_entry(
                    pages,
                    directory.get_root(tree),
                    &codec.list_null_tree_orders(),
                    [&old, &new],
                    record,
                )?;
            }
        }
        Ok(())
    }
}

/// Counts the work for one row of a table with many indexes. The row's own steps cover a few.
pub(super) fn count_index_steps(table: &TableSchema) -> SqlResult<()> {
    const UNCOUNTED_INDEX_COUNT: usize = 16;
    count_steps(STEPS_PER_TERM * table.indexes.len().saturating_sub(UNCOUNTED_INDEX_COUNT))
}

/// Replaces the entries that the old one of `rows` has in an inverted index with those of the new one.
fn replace_terms(
    pages: &mut dyn PageSink,
    root: PageId,
    codec: &IndexCodec,
    row_id: RowId,
    rows: [Option<&[Value]>; 2],
    context: &dyn Context,
) -> SqlResult<()> {
    let mut record = Vec::new();
    let [removed_terms, added_terms] = list_changed_terms(codec.index, rows, context)?;
    let create_entry = |term| [Field::Integer(term), Field::Integer(row_id)];
    for entry in removed_terms.into_iter().map(create_entry) {
        count_steps(STEPS_PER_TERM)?;
        replace_entry(pages, root, &codec.orders, [&entry, &[]], &mut record)?;
    }
    for entry in added_terms.into_iter().map(create_entry) {
        count_steps(STEPS_PER_TERM)?;
        replace_entry(pages, root, &codec.orders, [&[], &entry], &mut record)?;
    }
    Ok(())
}

/// Replaces one entry of an index with another. Either may be empty. `record` is a buffer.
fn replace_entry(
    pages: &mut dyn PageSink,
    root: PageId,
    orders: &[FieldOrder],
    [old_entry, new_entry]: [&[Field]; 2],
    record: &mut Vec<u8>,
) -> SqlResult<()> {
    let is_identical = |fields| match fields {
        (&Field::Real(old), &Field::Real(new)) => old.to_bits() == new.to_bits(),
        (old, new) => old == new,
    };
    if old_entry.len() == new_entry.len() && old_entry.iter().zip(new_entry).all(is_identical) {
        return Ok(());
    }
    if !old_entry.is_empty() && !delete_entry(pages, root, TreeKey::Prefix(old_entry, orders))? {
        return Err(create_mismatch_error(root));
    }
    if !new_entry.is_empty() {
        record.clear();
        encode_record(new_entry, record);
        if put_entry(pages, root, TreeKey::Prefix(new_entry, orders), record)? {
            return Err(create_mismatch_error(root));
        }
    }
    Ok(())
}

#[cold]
fn create_mismatch_error(root: PageId) -> SqlError {
    sql_error!(DATA_CORRUPTED, "the tree at page {root} does not match the old version of a row")
}
