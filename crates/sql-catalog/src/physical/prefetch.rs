//! Predicts the pages that statements and writes need, so that those of all trees arrive together.

use std::sync::Arc;

use celldb_btree::{
    Cursor, Direction, Field, Key as TreeKey, PageId, PageSource, Position, compare_record,
    find_missing_page, read_last_integer,
};
use celldb_sql_types::{Context, SqlResult, StoredValue, Type, Value, count_steps, encode_storage};
use celldb_transaction::{AccessPath, Key, RowChange, TableSchema, Uniqueness};

use super::index_entry::{IndexCodec, RowImage, list_key_orders};
use super::row_codec::{Fields, borrow_fields, encode_slots};
use super::term_entries::list_changed_terms;
use super::writer::{STEPS_PER_TERM, count_index_steps};
use super::{Directory, TreeSnapshot, TreeWriter};

/// A descent that a statement is likely to make. No answer depends on it.
#[derive(Clone, Debug)]
pub struct KeySearch {
    pub table: Arc<TableSchema>,
    pub path: AccessPath,
    pub prefix: Key,
    /// The search is for the first entry with `prefix` in this direction.
    pub direction: Direction,
    /// Whether the row of that index entry is read from the table.
    pub needs_row: bool,
}

impl KeySearch {
    /// Returns a field of `prefix`, or `None` if the statement will fail on `value`.
    pub fn encode_field(
        value: &Value,
        data_type: Type,
        context: &dyn Context,
    ) -> Option<StoredValue<'static>> {
        Field::from(&encode_storage(value, data_type, context).ok()?).to_owned_value().ok()
    }
}

impl<P: PageSource> TreeSnapshot<P> {
    /// Returns the first page for which `search` would block.
    pub fn find_missing_page(&self, search: &KeySearch) -> Option<PageId> {
        let KeySearch { table, path, prefix, direction, needs_row } = search;
        let (prefix, orders) = (borrow_fields(prefix), list_key_orders(table, *path));
        let key = match (path, &prefix[..]) {
            (AccessPath::Table, [Field::Integer(row_id)]) => Some(TreeKey::Rowid(*row_id)),
            (AccessPath::Table, _) => None,
            (AccessPath::Index(_), prefix) => Some(TreeKey::Prefix(prefix, &orders)),
        };
        let position = match direction {
            Direction::Forward => key.map_or(Position::Start, Position::Before),
            Direction::Backward => key.map_or(Position::End, Position::After),
        };
        find_missing_page(&self.pages, |pages| {
            let mut cursor = Cursor::new(self.get_root(table, *path)?);
            cursor.seek(pages, position, *direction)?;
            if *needs_row && *path != AccessPath::Table && cursor.advance(pages)? {
                let entry = cursor.read_payload(pages)?;
                if compare_record(entry, prefix.iter().copied(), &orders)?.is_eq() {
                    let root = self.get_root(table, AccessPath::Table)?;
                    Cursor::new(root).find_row(pages, read_last_integer(entry)?)?;
                }
            }
            Ok(())
        })
    }

    /// Returns the first missing page on the path to each entry that `change` writes.
    pub fn list_missing_pages(
        &self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<Vec<PageId>> {
        list_missing_pages(&self.pages, &self.directory, table, change, |_| true, context)
    }

    /// Like [`list_missing_pages`](Self::list_missing_pages), without the trees that the statement has
    /// just searched for the old row or for a duplicate key.
    pub(super) fn list_unread_pages(
        &self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<Vec<PageId>> {
        let has_old_row = change.old_row.is_some();
        let is_unread = |path| match path {
            AccessPath::Table => !has_old_row && table.row_id_column.is_none(),
            AccessPath::Index(number) => {
                has_old_row || table.indexes[number].uniqueness == Uniqueness::NotUnique
            }
        };
        list_missing_pages(&self.pages, &self.directory, table, change, is_unread, context)
    }
}

impl<P: celldb_btree::PageSink> TreeWriter<P> {
    /// Fetches the paths to the entries of `changes`, with one round trip per level.
    pub fn prefetch_writes(
        &self,
        table: &TableSchema,
        changes: &[RowChange],
        context: &dyn Context,
    ) -> SqlResult<()> {
        /// Ends a prefetch whose pages are evicted as fast as they arrive.
        const MAX_ROUND_TRIP_COUNT: usize = 4;
        // The pages of old rows may have been evicted since a scan, although all recent reads were hits.
        let is_cold = self.pages.get_prefetch_limit() > 0;
        let mut changes =
            Vec::from_iter(changes.iter().filter(|change| is_cold || change.old_row.is_some()));
        for _ in 0..MAX_ROUND_TRIP_COUNT {
            let mut page_ids = Vec::new();
            changes.retain(|change| {
                // The write itself reports an error.
                let missing = list_missing_pages(
                    &self.pages,
                    &self.directory,
                    table,
                    change,
                    |_| true,
                    context,
                )
                .unwrap_or_default();
                page_ids.extend(&missing);
                !missing.is_empty()
            });
            page_ids.sort_unstable();
            page_ids.dedup();
            self.pages.announce_pages(&page_ids);
            page_ids.into_iter().try_for_each(|page_id| self.pages.read_page(page_id).map(drop))?;
        }
        Ok(())
    }
}

fn list_missing_pages(
    pages: &dyn PageSource,
    directory: &Directory,
    table: &TableSchema,
    change: &RowChange,
    is_selected: impl Fn(AccessPath) -> bool,
    context: &dyn Context,
) -> SqlResult<Vec<PageId>> {
    let (layout, row_id) = (directory.get_table(table.id)?, change.row_id);
    let find_page = |tree, key: TreeKey| {
        find_missing_page(pages, |pages| {
            Cursor::new(directory.get_root(tree)).seek(
                pages,
                Position::Before(key),
                Direction::Forward,
            )
        })
    };
    let mut page_ids = Vec::new();
    if is_selected(AccessPath::Table) {
        page_ids.extend(find_page(layout.tree, TreeKey::Rowid(row_id)));
    }
    let index_numbers = (0..table.indexes.len()).filter(|&it| is_selected(AccessPath::Index(it)));
    if index_numbers.clone().next().is_none() {
        return Ok(page_ids);
    }
    let rows = [change.old_row.as_deref(), change.new_row.as_deref()];
    let [old_values, new_values] =
        rows.map(|row| encode_slots(table, layout, row.unwrap_or_default(), context));
    let values = [old_values?, new_values?];
    let slots = values.each_ref().map(|values| borrow_fields(values));
    count_index_steps(table)?;
    for index_number in index_numbers {
        let codec = IndexCodec::new(table, layout, index_number)?;
        if codec.index.get_term_source().is_some() {
            for term in list_changed_terms(codec.index, rows, context)?.concat() {
                count_steps(STEPS_PER_TERM)?;
                let entry = [Field::Integer(term), Field::Integer(row_id)];
                page_ids
                    .extend(find_page(codec.layout.tree, TreeKey::Prefix(&entry, &codec.orders)));
            }
            continue;
        }
        let mut keys = [Key::new(), Key::new()];
        let mut entries = [Fields::new(), Fields::new()];
        for (index, (key, entry)) in keys.iter_mut().zip(&mut entries).enumerate() {
            let row = rows[index].map(|values| RowImage { row_id, values, slots: &slots[index] });
            codec.compute_entry(row, key, entry, context)?;
        }
        for entry in entries.iter().filter(|entry| !entry.is_empty() && entries[0] != entries[1]) {
            let key = TreeKey::Prefix(entry, &codec.orders);
            page_ids.extend(find_page(codec.layout.tree, key));
        }
    }
    Ok(page_ids)
}
