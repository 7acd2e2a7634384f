//! The list of a database's trees.
//!
//! It is the table in the first page, whose rows are `(kind, name, table name, root, declaration)`. A
//! table is named `t<id>`, an index `i<id>`, and the null tree of an index `n<id>`.

use std::sync::Arc;

use celldb_btree::{
    Cursor, Direction, FIRST_PAGE, Field, Key, PageId, PageSink, PageSource, Position,
    RecordReader, TreeKind, encode_record, put_entry,
};
use celldb_sql_types::{SqlError, SqlResult, count_steps, sql_error};
use celldb_transaction::TableId;
use rustc_hash::FxHashMap;
use sha2::{Digest, Sha256};

use super::declaration::{parse_carried_slots, parse_table};
use super::layout::{IndexLayout, TableLayout, Tree};

/// A tree that belongs to no table of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemTree {
    Catalog,
    Receipts,
    ReceiptsBySession,
}

impl SystemTree {
    pub const ALL: [Self; 3] = [Self::Catalog, Self::Receipts, Self::ReceiptsBySession];

    pub(super) fn describe_tree(self) -> TreeDescription<'static> {
        const RECEIPTS: &str = "celldb_receipts";
        let (name, table_name, declaration) = match self {
            Self::Catalog => {
                let declaration = "CREATE TABLE catalog (id INTEGER PRIMARY KEY, definition BLOB)";
                ("catalog", "catalog", Some(declaration))
            }
            Self::Receipts => {
                let declaration = "CREATE TABLE celldb_receipts \
                    (session BLOB PRIMARY KEY, sequence, lsn, unix_time, result)";
                (RECEIPTS, RECEIPTS, Some(declaration))
            }
            Self::ReceiptsBySession => ("sqlite_autoindex_celldb_receipts_1", RECEIPTS, None),
        };
        TreeDescription { name, table_name, declaration }
    }
}

/// A row of the directory, without its root.
#[derive(Clone, Copy)]
pub(super) struct TreeDescription<'a> {
    pub name: &'a str,
    pub table_name: &'a str,
    pub declaration: Option<&'a str>,
}

impl<'a> TreeDescription<'a> {
    pub fn get_kind(self) -> TreeKind {
        if self.name == self.table_name { TreeKind::Table } else { TreeKind::Index }
    }

    fn decode_row(record: &'a [u8]) -> Option<(Self, PageId)> {
        let mut reader = RecordReader::new(record).ok()?;
        let [_, name, table_name, root, declaration] = [(); 5].map(|()| reader.read_field().ok());
        let get_text = |field| match field {
            Some(Field::Text(bytes)) => str::from_utf8(bytes).ok(),
            _ => None,
        };
        let Field::Integer(root) = root? else { return None };
        let (name, table_name) = (get_text(name)?, get_text(table_name)?);
        Some((Self { name, table_name, declaration: get_text(declaration) }, root.try_into().ok()?))
    }

    pub fn write_row(self, pages: &mut dyn PageSink, tree: Tree) -> SqlResult<()> {
        let kind = if self.get_kind() == TreeKind::Table { "table" } else { "index" };
        let to_field = |text: &'a str| Field::Text(text.as_bytes());
        let [kind, name, table_name] = [kind, self.name, self.table_name].map(to_field);
        let declaration = self.declaration.map_or(Field::Null, to_field);
        let (root, mut record) = (Field::Integer(tree.root.into()), Vec::new());
        encode_record(&[kind, name, table_name, root, declaration], &mut record);
        put_entry(pages, FIRST_PAGE, Key::Rowid(tree.directory_row_id), &record).map(drop)
    }
}

/// The roots and layouts of one version of a database.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    pub(super) tables: FxHashMap<TableId, Arc<TableLayout>>,
    pub(super) system_roots: [Option<PageId>; SystemTree::ALL.len()],
}

impl Directory {
    pub fn load(pages: &dyn PageSource) -> SqlResult<Self> {
        let mut directory = Self::default();
        // A new row gets the highest key, so each index follows its table.
        visit_rows(pages, |row_id, record| {
            directory.add_row(row_id, record).ok_or_else(|| {
                sql_error!(DATA_CORRUPTED, "row {row_id} of the list of trees is malformed")
            })
        })?;
        Ok(directory)
    }

    /// Returns a cryptographic hash of `catalog_hash` and of the directory that `pages` store.
    pub fn compute_fingerprint(pages: &dyn PageSource, catalog_hash: u128) -> SqlResult<[u8; 32]> {
        let mut hasher = Sha256::new_with_prefix(catalog_hash.to_le_bytes());
        visit_rows(pages, |row_id, record| {
            hasher.update(row_id.to_le_bytes());
            hasher.update(record);
            Ok(())
        })?;
        Ok(hasher.finalize().into())
    }

    fn add_row(&mut self, directory_row_id: i64, record: &[u8]) -> Option<()> {
        let (TreeDescription { name, table_name, declaration }, root) =
            TreeDescription::decode_row(record)?;
        let has_name = |tree: &SystemTree| tree.describe_tree().name == name;
        if let Some(tree) = SystemTree::ALL.into_iter().find(has_name) {
            self.system_roots[tree as usize] = Some(root);
            return Some(());
        }
        let (tree, declaration) = (Tree { root, directory_row_id }, declaration?);
        let table_id = table_name.strip_prefix('t')?.parse().ok()?;
        if name == table_name {
            self.tables.insert(table_id, Arc::new(parse_table(tree, declaration)?));
            return Some(());
        }
        let table = self.get_table_mut(table_id).ok()?;
        if let Some(id) = name.strip_prefix('n') {
            let number = table.get_index_number(id.parse().ok()?).ok()?;
            table.indexes[number].null_tree = Some(tree);
        } else {
            let id = name.strip_prefix('i')?.parse().ok()?;
            let carried_slots = parse_carried_slots(table, declaration)?;
            table.indexes.push(IndexLayout { id, tree, carried_slots, null_tree: None });
        }
        Some(())
    }

    pub fn find_system_root(&self, tree: SystemTree) -> Option<PageId> {
        self.system_roots[tree as usize]
    }

    /// Returns the roots of a table without its indexes, or those of an index.
    pub fn list_relation_roots(&self, relation_id: u32) -> Vec<PageId> {
        if let Some(table) = self.tables.get(&relation_id) {
            return vec![table.tree.root];
        }
        let mut indexes = self.tables.values().flat_map(|table| &table.indexes);
        let index = indexes.find(|index| index.id == relation_id);
        index.into_iter().flat_map(IndexLayout::list_trees).map(|tree| tree.root).collect()
    }

    /// Returns the highest root, or 0 if there is no tree.
    pub fn get_last_root(&self) -> PageId {
        let trees = self.tables.values().flat_map(|table| table.list_trees());
        trees
            .map(|tree| tree.root)
            .chain(self.system_roots.into_iter().flatten())
            .max()
            .unwrap_or(0)
    }

    #[inline]
    pub(super) fn get_table(&self, table_id: TableId) -> SqlResult<&Arc<TableLayout>> {
        self.tables.get(&table_id).ok_or_else(|| create_missing_table_error(table_id))
    }

    pub(super) fn get_table_mut(&mut self, table_id: TableId) -> SqlResult<&mut TableLayout> {
        let table = self.tables.get_mut(&table_id);
        table.map(Arc::make_mut).ok_or_else(|| create_missing_table_error(table_id))
    }
}

fn visit_rows(
    pages: &dyn PageSource,
    mut visit: impl FnMut(i64, &[u8]) -> SqlResult<()>,
) -> SqlResult<()> {
    let mut cursor = Cursor::new(FIRST_PAGE);
    if pages.get_page_count() > 0 {
        cursor.seek(pages, Position::Start, Direction::Forward)?;
    }
    while cursor.advance(pages)? {
        count_steps(1)?;
        visit(cursor.get_rowid(), cursor.read_payload(pages)?)?;
    }
    Ok(())
}

#[cold]
fn create_missing_table_error(table_id: TableId) -> SqlError {
    sql_error!(DATA_CORRUPTED, "table {table_id} has no tree")
}
