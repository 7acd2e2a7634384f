//! Reads rows, estimates and the catalog from one version of a database's pages.

use std::rc::Rc;
use std::sync::Arc;

use celldb_btree::{
    Cursor, Direction, Field, Key as TreeKey, PageId, PageSource, Position, RecordReader,
    compare_record, count_tree_pages, estimate_range, prefetch_positions, read_last_integer,
};
use celldb_sql_types::{Context, SqlResult, StoredValue, sql_error};
use celldb_transaction::{
    AccessPath, Key, KeyRange, RangeEstimate, Row, RowChange, RowId, ScanSpec, Snapshot,
    StoredCursor, TableSchema, Version,
};

use super::cursor::TreeCursor;
use super::index_entry::{RangeEnd, list_key_orders};
use super::row_codec::{Fields, SlotReader, borrow_fields, decode_row};
use super::{Directory, SystemTree};
use crate::{CatalogReader, Oid};

/// A table with at most this multiple of a sample's rows is scanned, so that no row is sampled twice.
const MAX_SCANNED_SAMPLE_RATIO: usize = 4;

pub struct TreeSnapshot<P> {
    pub pages: P,
    /// The one that `pages` store.
    pub directory: Arc<Directory>,
    pub version: Version,
}

impl<P: PageSource> TreeSnapshot<P> {
    /// Returns the pages of a table without its indexes, or those of an index.
    pub fn count_relation_pages(&self, relation_id: Oid) -> SqlResult<usize> {
        let roots = self.directory.list_relation_roots(relation_id);
        roots.into_iter().map(|root| count_tree_pages(&self.pages, root)).sum()
    }

    pub(super) fn get_root(&self, table: &TableSchema, path: AccessPath) -> SqlResult<PageId> {
        let layout = self.directory.get_table(table.id)?;
        Ok(self.directory.get_root(match path {
            AccessPath::Table => layout.tree,
            AccessPath::Index(number) => layout.get_index(table.indexes[number].id)?.tree,
        }))
    }

    /// Returns the ids of up to `row_count` rows from all over the table at `root`, in ascending order.
    fn sample_row_ids(&self, root: PageId, row_count: usize) -> SqlResult<Vec<RowId>> {
        let (pages, mut cursor, mut row_ids) = (&self.pages, Cursor::new(root), Vec::new());
        let max_scanned_count = row_count * MAX_SCANNED_SAMPLE_RATIO;
        let estimate = estimate_range(pages, root, Position::Start, Position::End)?;
        if estimate.entry_count <= max_scanned_count as f64 {
            cursor.seek(pages, Position::Start, Direction::Forward)?;
            while row_ids.len() <= max_scanned_count && cursor.advance(pages)? {
                row_ids.push(cursor.get_rowid());
            }
            let count = row_count.min(row_ids.len());
            return Ok((0..count).map(|index| row_ids[index * row_ids.len() / count]).collect());
        }
        // Equal distances would hide the values of a column that repeats with the same period.
        const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
        let targets = Vec::from_iter((0..row_count).map(|index| {
            let offset = (index as f64 * GOLDEN_RATIO).fract();
            (root, Position::Fraction((index as f64 + offset) / row_count as f64))
        }));
        prefetch_positions(pages, &targets)?;
        for (_, position) in targets {
            cursor.seek(pages, position, Direction::Forward)?;
            if cursor.advance(pages)? {
                row_ids.push(cursor.get_rowid());
            }
        }
        row_ids.dedup();
        Ok(row_ids)
    }
}

impl<P: PageSource + 'static> Snapshot for TreeSnapshot<P> {
    fn get_version(&self) -> Version {
        self.version
    }

    fn open_cursor(self: Rc<Self>, scan: &Arc<ScanSpec>) -> SqlResult<Box<dyn StoredCursor>> {
        Ok(TreeCursor::open(self, scan)?)
    }

    fn read_row(
        &self,
        table: &TableSchema,
        row_id: RowId,
        context: &dyn Context,
    ) -> SqlResult<Option<Row>> {
        let layout = self.directory.get_table(table.id)?;
        let mut cursor = Cursor::new(self.directory.get_root(layout.tree));
        if !cursor.find_row(&self.pages, row_id)? {
            return Ok(None);
        }
        let reader = SlotReader::new(layout, row_id, cursor.read_payload(&self.pages)?)?;
        decode_row(table, reader, context).map(Some)
    }

    fn find_key(
        &self,
        table: &TableSchema,
        path: AccessPath,
        key: &Key,
    ) -> SqlResult<Option<RowId>> {
        let (pages, mut cursor) = (&self.pages, Cursor::new(self.get_root(table, path)?));
        if path == AccessPath::Table {
            let [StoredValue::Integer(row_id)] = key[..] else { return Ok(None) };
            return Ok(cursor.find_row(pages, row_id)?.then_some(row_id));
        }
        let (fields, orders) = (borrow_fields(key), list_key_orders(table, path));
        cursor.seek(
            pages,
            Position::Before(TreeKey::Prefix(&fields, &orders)),
            Direction::Forward,
        )?;
        if !cursor.advance(pages)? {
            return Ok(None);
        }
        let entry = cursor.read_payload(pages)?;
        compare_record(entry, fields, &orders)?
            .is_eq()
            .then(|| read_last_integer(entry))
            .transpose()
    }

    fn find_max_row_id(&self, table: &TableSchema) -> SqlResult<Option<RowId>> {
        let mut cursor = Cursor::new(self.get_root(table, AccessPath::Table)?);
        cursor.seek(&self.pages, Position::End, Direction::Backward)?;
        Ok(cursor.advance(&self.pages)?.then(|| cursor.get_rowid()))
    }

    fn estimate_range(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: &KeyRange<Key>,
    ) -> SqlResult<RangeEstimate> {
        let orders = list_key_orders(table, path);
        let [start, end] = [Direction::Forward, Direction::Backward]
            .map(|direction| RangeEnd::from_origin(range, direction));
        let (start, end) = (start.get_position(&orders)?, end.get_position(&orders)?);
        let estimate = estimate_range(&self.pages, self.get_root(table, path)?, start, end)?;
        Ok(RangeEstimate { entry_count: estimate.entry_count, leaf_count: estimate.leaf_count })
    }

    fn sample_rows(
        &self,
        table: &TableSchema,
        row_count: usize,
        context: &dyn Context,
    ) -> SqlResult<Vec<Row>> {
        let row_ids = self.sample_row_ids(self.get_root(table, AccessPath::Table)?, row_count)?;
        row_ids.into_iter().filter_map(|id| self.read_row(table, id, context).transpose()).collect()
    }

    fn prefetch_write(&self, table: &TableSchema, change: &RowChange, context: &dyn Context) {
        // The write itself reports an error.
        if self.pages.get_prefetch_limit() > 0
            && let Ok(page_ids) = self.list_unread_pages(table, change, context)
        {
            self.pages.announce_pages(&page_ids);
        }
    }
}

impl<P: PageSource> CatalogReader for TreeSnapshot<P> {
    fn read_catalog_row(&self, id: Oid) -> SqlResult<Option<Vec<u8>>> {
        let Some(root) = self.directory.find_system_root(SystemTree::Catalog) else {
            return Ok(None);
        };
        let mut cursor = Cursor::new(root);
        let has_row = cursor.find_row(&self.pages, id.into())?;
        has_row.then(|| read_definition(&self.pages, &mut cursor)).transpose()
    }

    fn read_catalog_rows(&self) -> SqlResult<Vec<(Oid, Vec<u8>)>> {
        let Some(root) = self.directory.find_system_root(SystemTree::Catalog) else {
            return Ok(Vec::new());
        };
        let (mut cursor, mut rows) = (Cursor::new(root), Vec::new());
        cursor.seek(&self.pages, Position::Start, Direction::Forward)?;
        while cursor.advance(&self.pages)? {
            rows.push((cursor.get_rowid() as Oid, read_definition(&self.pages, &mut cursor)?));
        }
        Ok(rows)
    }
}

fn read_definition(pages: &dyn PageSource, cursor: &mut Cursor) -> SqlResult<Vec<u8>> {
    let id = cursor.get_rowid();
    match RecordReader::new(cursor.read_payload(pages)?)?.read_fields::<Fields>()?[..] {
        [_, Field::Blob(definition)] => Ok(definition.to_vec()),
        _ => Err(sql_error!(DATA_CORRUPTED, "catalog row {id} has no definition")),
    }
}
