//! One version of a database in memory. Copies share their structure.

use std::any::Any;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlError, SqlResult, Value};
use rpds::{HashTrieMap, HashTrieSet, RedBlackTreeSet};

use crate::key::IndexEntry;
use crate::{
    AccessPath, Direction, Key, KeyOrder, KeyRange, RangeEstimate, Row, RowChange, RowId, ScanSpec,
    SchemaChange, Snapshot, StoredCursor, TableId, TableSchema, Version,
};

/// The assumed capacity of a leaf, for estimates.
const ENTRIES_PER_LEAF: f64 = 50.0;

type Tree = RedBlackTreeSet<IndexEntry>;

#[derive(Clone)]
struct MemoryTable {
    /// The schema of the last `CreateTable` or `CreateIndex`.
    schema: Arc<TableSchema>,
    rows: HashTrieMap<RowId, Row>,
    /// By index id, or `None` for the order of row ids.
    trees: HashTrieMap<Option<u32>, Tree>,
}

#[derive(Clone, Default)]
pub(super) struct MemoryState {
    pub version: Version,
    tables: HashTrieMap<TableId, MemoryTable>,
    changed_table_ids: HashTrieSet<TableId>,
}

fn create_missing_error(table_id: TableId) -> SqlError {
    SqlError::internal(format_args!("table {table_id} or one of its indexes is not stored"))
}

impl MemoryState {
    pub fn from_snapshot(snapshot: &Rc<dyn Snapshot>) -> &Self {
        (&**snapshot as &dyn Any).downcast_ref().expect("the snapshot is of a memory database")
    }

    pub fn get_schema(&self, table_id: TableId) -> SqlResult<Arc<TableSchema>> {
        Ok(self.get_table(table_id)?.schema.clone())
    }

    fn get_table(&self, table_id: TableId) -> SqlResult<&MemoryTable> {
        self.tables.get(&table_id).ok_or_else(|| create_missing_error(table_id))
    }

    fn get_tree(&self, table: &TableSchema, path: AccessPath) -> SqlResult<&Tree> {
        let tree = self.get_table(table.id)?.trees.get(&table.get_index_id(path));
        tree.ok_or_else(|| create_missing_error(table.id))
    }

    fn modify_table(&mut self, table_id: TableId) -> SqlResult<&mut MemoryTable> {
        self.changed_table_ids.insert_mut(table_id);
        self.tables.get_mut(&table_id).ok_or_else(|| create_missing_error(table_id))
    }

    fn modify_tree(&mut self, table: &TableSchema, path: AccessPath) -> SqlResult<&mut Tree> {
        let tree = self.modify_table(table.id)?.trees.get_mut(&table.get_index_id(path));
        tree.ok_or_else(|| create_missing_error(table.id))
    }

    /// Applies the uncommitted changes of `draft`.
    pub fn copy_changed_tables(&mut self, draft: &Self) {
        for table_id in &draft.changed_table_ids {
            match draft.tables.get(table_id) {
                Some(table) => self.tables.insert_mut(*table_id, table.clone()),
                None => _ = self.tables.remove_mut(table_id),
            }
        }
        self.changed_table_ids = draft.changed_table_ids.clone();
    }

    pub fn finish_commit(&mut self) {
        self.version += 1;
        self.changed_table_ids = HashTrieSet::new();
    }

    pub fn write_row(
        &mut self,
        table: &TableSchema,
        change: &RowChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let RowChange { row_id, old_row, new_row } = change;
        let stored = self.modify_table(table.id)?;
        assert_eq!(stored.rows.get(row_id), old_row.as_ref(), "TXN-2 violated: row_id={row_id}");
        assert_eq!(stored.trees.size(), table.indexes.len() + 1, "a write has an outdated schema");
        match new_row {
            Some(row) => stored.rows.insert_mut(*row_id, row.clone()),
            None => _ = stored.rows.remove_mut(row_id),
        }
        for path in (0..table.indexes.len()).map(AccessPath::Index).chain([AccessPath::Table]) {
            let (order, tree) = (KeyOrder::new(table, path), self.modify_tree(table, path)?);
            for (row, is_new) in [(old_row, false), (new_row, true)] {
                let Some(row) = row else { continue };
                let Some(key) = table.compute_key(path, *row_id, row, context)? else { continue };
                let entry = IndexEntry::new(&order, key, *row_id);
                match is_new {
                    true => tree.insert_mut(entry),
                    false => assert!(tree.remove_mut(&entry), "{path:?} lacks {entry:?}"),
                }
            }
        }
        Ok(())
    }

    pub fn change_schema(&mut self, change: SchemaChange) -> SqlResult<()> {
        let table_id = change.get_table_id();
        if let SchemaChange::CreateTable(table) = change {
            let (schema, rows) = (Arc::new(table.clone()), HashTrieMap::new());
            let trees = HashTrieMap::new().insert(None, Tree::new());
            self.tables.insert_mut(table_id, MemoryTable { schema, rows, trees });
        }
        let MemoryTable { schema, rows, trees } = self.modify_table(table_id)?;
        let mut edit_rows = |edit: &dyn Fn(&mut Vec<Value>)| {
            let edit_row = |(&row_id, row): (&RowId, &Row)| {
                let mut values = row.to_vec();
                edit(&mut values);
                (row_id, values.into())
            };
            *rows = rows.iter().map(edit_row).collect();
        };
        match change {
            SchemaChange::CreateTable(_) | SchemaChange::ShrinkTable { .. } => {}
            SchemaChange::DropTable(_) => _ = self.tables.remove_mut(&table_id),
            SchemaChange::TruncateTable(_) => {
                *rows = HashTrieMap::new();
                *trees = trees.keys().map(|&index_id| (index_id, Tree::new())).collect();
            }
            SchemaChange::AddColumn { value, .. } => edit_rows(&|row| row.push(value.clone())),
            SchemaChange::DropColumn { column_index, .. } => {
                edit_rows(&|row| _ = row.remove(column_index))
            }
            SchemaChange::CreateIndex { table, index_number, .. } => {
                *schema = Arc::new(table.clone());
                trees.insert_mut(Some(table.indexes[index_number].id), Tree::new());
            }
            SchemaChange::UnloadIndexEntry { table, index_number, row_id, .. } => {
                let tree = self.modify_tree(table, AccessPath::Index(index_number))?;
                *tree = tree.iter().filter(|entry| entry.get_row_id() != row_id).cloned().collect();
            }
            SchemaChange::DropIndex { index_id, .. } => _ = trees.remove_mut(&Some(index_id)),
        }
        Ok(())
    }

    pub fn load_index_entry(
        &mut self,
        table: &TableSchema,
        index_number: usize,
        row_id: RowId,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let (index, path) = (&table.indexes[index_number], AccessPath::Index(index_number));
        let Some(key) = index.compute_key(row, context)? else { return Ok(true) };
        if index.requires_uniqueness(&key) && self.find_key(table, path, &key)?.is_some() {
            return Ok(false);
        }
        let entry = IndexEntry::new(&KeyOrder::new(table, path), key, row_id);
        self.modify_tree(table, path)?.insert_mut(entry);
        Ok(true)
    }
}

fn list_entries<'a>(
    tree: &'a Tree,
    [start, end]: &'a [IndexEntry; 2],
) -> impl DoubleEndedIterator<Item = &'a IndexEntry> {
    let bounds = (Bound::Excluded(start), Bound::Excluded(end));
    (start < end).then(|| tree.range::<IndexEntry, _>(bounds)).into_iter().flatten()
}

impl Snapshot for MemoryState {
    fn get_version(&self) -> Version {
        self.version
    }

    fn open_cursor(self: Rc<Self>, scan: &Arc<ScanSpec>) -> SqlResult<Box<dyn StoredCursor>> {
        let order = KeyOrder::new(&scan.table, scan.path);
        Ok(Box::new(MemoryCursor {
            rows: self.get_table(scan.table.id)?.rows.clone(),
            tree: self.get_tree(&scan.table, scan.path)?.clone(),
            scan: scan.clone(),
            remaining: IndexEntry::from_range(&order, &KeyRange::ALL),
            order,
            direction: Direction::Forward,
        }))
    }

    fn read_row(
        &self,
        table: &TableSchema,
        row_id: RowId,
        _: &dyn Context,
    ) -> SqlResult<Option<Row>> {
        Ok(self.get_table(table.id)?.rows.get(&row_id).cloned())
    }

    fn find_key(
        &self,
        table: &TableSchema,
        path: AccessPath,
        key: &Key,
    ) -> SqlResult<Option<RowId>> {
        let range = KeyRange::from_prefix(key.clone());
        let range = IndexEntry::from_range(&KeyOrder::new(table, path), &range);
        Ok(list_entries(self.get_tree(table, path)?, &range).next().map(IndexEntry::get_row_id))
    }

    fn sample_rows(
        &self,
        table: &TableSchema,
        row_count: usize,
        _: &dyn Context,
    ) -> SqlResult<Vec<Row>> {
        let rows = &self.get_table(table.id)?.rows;
        let entries = Vec::from_iter(self.get_tree(table, AccessPath::Table)?);
        let row_count = row_count.min(entries.len());
        let get_row =
            |index: usize| rows[&entries[index * entries.len() / row_count].get_row_id()].clone();
        Ok((0..row_count).map(get_row).collect())
    }

    fn find_max_row_id(&self, table: &TableSchema) -> SqlResult<Option<RowId>> {
        Ok(self.get_tree(table, AccessPath::Table)?.last().map(IndexEntry::get_row_id))
    }

    fn estimate_range(
        &self,
        table: &TableSchema,
        path: AccessPath,
        range: &KeyRange<Key>,
    ) -> SqlResult<RangeEstimate> {
        let tree = self.get_tree(table, path)?;
        let mut entry_count = tree.size() as f64;
        if *range != KeyRange::ALL {
            let range = IndexEntry::from_range(&KeyOrder::new(table, path), range);
            entry_count = list_entries(tree, &range).count() as f64;
        }
        Ok(RangeEstimate { entry_count, leaf_count: (entry_count / ENTRIES_PER_LEAF).max(1.0) })
    }
}

struct MemoryCursor {
    rows: HashTrieMap<RowId, Row>,
    tree: Tree,
    scan: Arc<ScanSpec>,
    order: KeyOrder,
    /// The current entry is the first of these in `direction`.
    remaining: [IndexEntry; 2],
    direction: Direction,
}

impl MemoryCursor {
    fn get_current_entry(&mut self) -> &mut IndexEntry {
        &mut self.remaining[usize::from(self.direction == Direction::Backward)]
    }
}

impl StoredCursor for MemoryCursor {
    fn seek(&mut self, range: &KeyRange<Key>, direction: Direction) -> SqlResult<Option<RowId>> {
        (self.remaining, self.direction) = (IndexEntry::from_range(&self.order, range), direction);
        self.advance(range)
    }

    fn advance(&mut self, _: &KeyRange<Key>) -> SqlResult<Option<RowId>> {
        let entry = match self.direction {
            Direction::Forward => list_entries(&self.tree, &self.remaining).next().cloned(),
            Direction::Backward => list_entries(&self.tree, &self.remaining).next_back().cloned(),
        };
        Ok(entry.map(|entry| {
            *self.get_current_entry() = entry;
            self.get_current_entry().get_row_id()
        }))
    }

    fn read_key(&mut self) -> SqlResult<Key> {
        Ok(self.get_current_entry().key.clone())
    }

    fn read_columns(&mut self, output: &mut [Value], _: &dyn Context) -> SqlResult<()> {
        let row_id = self.get_current_entry().get_row_id();
        let row = &self.rows[&row_id];
        for column in &self.scan.columns {
            output[column.output_index].clone_from(&row[column.column_index]);
        }
        Ok(())
    }

    fn has_row_id_order(&self) -> bool {
        true
    }
}
