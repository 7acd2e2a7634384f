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

use super::TreeRoots;
use super::declaration::{parse_carried_slots, parse_table};
use super::layout::{IndexLayout, TableLayout, Tree};
use crate::id_map::{IdMap, Summary};

/// A tree that belongs to no table of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemTree {
    Catalog,
    Receipts,
    ReceiptsBySession,
    /// Only a database that has had a replication slot has it.
    ChangeFeed,
}

impl SystemTree {
    /// The trees of every database.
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
            Self::ChangeFeed => {
                let declaration =
                    "CREATE TABLE celldb_feed (lsn INTEGER PRIMARY KEY, version, entry)";
                ("celldb_feed", "celldb_feed", Some(declaration))
            }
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

    pub fn write_row(self, pages: &mut dyn PageSink, tree: Tree, root: PageId) -> SqlResult<()> {
        let kind = if self.get_kind() == TreeKind::Table { "table" } else { "index" };
        let to_field = |text: &'a str| Field::Text(text.as_bytes());
        let [kind, name, table_name] = [kind, self.name, self.table_name].map(to_field);
        let declaration = self.declaration.map_or(Field::Null, to_field);
        let (root, mut record) = (Field::Integer(root.into()), Vec::new());
        encode_record(&[kind, name, table_name, root, declaration], &mut record);
        put_entry(pages, FIRST_PAGE, Key::Rowid(tree.into()), &record).map(drop)
    }
}

/// All of a directory but its roots. Databases with the same history of DDL share it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layouts {
    tables: IdMap<TableLayout>,
    system_trees: [Option<Tree>; SystemTree::ALL.len() + 1],
}

/// The roots and layouts of one version of a database.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Directory {
    pub layouts: Arc<Layouts>,
    pub roots: Arc<TreeRoots>,
}

impl Directory {
    pub fn load(pages: &dyn PageSource) -> SqlResult<Self> {
        let (mut directory, mut cursor) = (Self::default(), Cursor::new(FIRST_PAGE));
        if pages.get_page_count() > 0 {
            cursor.seek(pages, Position::Start, Direction::Forward)?;
        }
        // A new row gets the highest key, so each index follows its table.
        while cursor.advance(pages)? {
            count_steps(1)?;
            let row_id = cursor.get_rowid();
            directory.add_row(row_id, cursor.read_payload(pages)?).ok_or_else(|| {
                sql_error!(DATA_CORRUPTED, "row {row_id} of the list of trees is malformed")
            })?;
        }
        Arc::make_mut(&mut directory.roots).shrink_to_fit();
        Ok(directory)
    }

    /// Returns a cryptographic hash of `catalog_hash` and the layouts, and one of the roots.
    pub fn compute_hashes(&self, catalog_hash: u128) -> [u128; 2] {
        let Layouts { tables, system_trees } = &*self.layouts;
        let hashes = [catalog_hash, tables.summarize(TableLayout::summarize).hash];
        let mut content = hashes.map(u128::to_le_bytes).concat();
        let [common_trees @ .., feed_tree] = system_trees;
        let trees = common_trees.iter().map(|tree| tree.unwrap_or(0)).chain(*feed_tree);
        content.extend(trees.flat_map(Tree::to_le_bytes));
        [content, self.roots.encode_plainly()].map(|bytes| Summary::from_bytes(&bytes).hash)
    }

    fn add_row(&mut self, row_id: i64, record: &[u8]) -> Option<()> {
        let (TreeDescription { name, table_name, declaration }, root) =
            TreeDescription::decode_row(record)?;
        let tree = row_id.try_into().ok()?;
        Arc::make_mut(&mut self.roots).add_root(tree, root);
        let has_name = |tree: &SystemTree| tree.describe_tree().name == name;
        let mut system_trees = SystemTree::ALL.into_iter().chain([SystemTree::ChangeFeed]);
        if let Some(system_tree) = system_trees.find(has_name) {
            self.set_system_tree(system_tree, tree);
            return Some(());
        }
        let (table_id, declaration) = (table_name.strip_prefix('t')?.parse().ok()?, declaration?);
        if name == table_name {
            self.replace_table(table_id, Some(parse_table(tree, declaration)?));
            return Some(());
        }
        let mut table = Arc::unwrap_or_clone(self.replace_table(table_id, None)?);
        if let Some(id) = name.strip_prefix('n') {
            let number = table.get_index_number(id.parse().ok()?).ok()?;
            table.indexes[number].null_tree = Some(tree);
        } else {
            let id = name.strip_prefix('i')?.parse().ok()?;
            let carried_slots = parse_carried_slots(&table, declaration)?;
            table.indexes.push(IndexLayout { id, tree, carried_slots, null_tree: None });
        }
        self.replace_table(table_id, Some(table));
        Some(())
    }

    pub fn find_system_root(&self, tree: SystemTree) -> Option<PageId> {
        self.layouts.system_trees[tree as usize].map(|tree| self.get_root(tree))
    }

    /// Returns the roots of a table without its indexes, or those of an index.
    pub fn list_relation_roots(&self, relation_id: u32) -> Vec<PageId> {
        if let Some(table) = self.layouts.tables.get(relation_id) {
            return vec![self.get_root(table.tree)];
        }
        let mut indexes = self.layouts.tables.iter().flat_map(|(_, table)| &table.indexes);
        let index = indexes.find(|index| index.id == relation_id);
        index
            .into_iter()
            .flat_map(IndexLayout::list_trees)
            .map(|tree| self.get_root(tree))
            .collect()
    }

    #[inline]
    pub(super) fn get_root(&self, tree: Tree) -> PageId {
        self.roots.get_root(tree)
    }

    #[inline]
    pub(super) fn get_table(&self, table_id: TableId) -> SqlResult<&Arc<TableLayout>> {
        self.layouts.tables.get(table_id).ok_or_else(|| create_missing_table_error(table_id))
    }

    /// Inserts, replaces or, without a `layout`, removes a table. Returns its old layout.
    pub(super) fn replace_table(
        &mut self,
        table_id: TableId,
        layout: Option<TableLayout>,
    ) -> Option<Arc<TableLayout>> {
        Arc::make_mut(&mut self.layouts).tables.replace(table_id, layout.map(Arc::new))
    }

    pub(super) fn set_system_tree(&mut self, system_tree: SystemTree, tree: Tree) {
        Arc::make_mut(&mut self.layouts).system_trees[system_tree as usize] = Some(tree);
    }
}

#[cold]
fn create_missing_table_error(table_id: TableId) -> SqlError {
    sql_error!(DATA_CORRUPTED, "table {table_id} has no tree")
}
