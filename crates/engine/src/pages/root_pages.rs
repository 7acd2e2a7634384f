//! The pages at which the tables and indexes of one schema start.

use celldb_protocol::PageNumber;
use celldb_sql::catalog::Oid;
use rustc_hash::FxHashMap;

use super::HEADER_PAGE_COUNT;

#[derive(Default)]
pub(crate) struct RootPages {
    by_id: FxHashMap<Oid, PageNumber>,
    /// Those of the receipts and of their index, which every commit reads.
    pub(super) receipt_roots: Vec<PageNumber>,
}

impl RootPages {
    pub fn load(sqlite: &rusqlite::Connection) -> rusqlite::Result<Self> {
        let mut roots = Self::default();
        // SQLite numbers its pages from 1.
        let mut statement = sqlite.prepare("SELECT name, rootpage - 1 + ?1 FROM sqlite_schema")?;
        for row in statement.query_map([HEADER_PAGE_COUNT], |row| row.try_into())? {
            let (name, root): (String, PageNumber) = row?;
            if let Some(Ok(id)) = name.strip_prefix(['t', 'i']).map(str::parse) {
                roots.by_id.insert(id, root);
            } else if name.contains("celldb_receipts") {
                roots.receipt_roots.push(root);
            }
        }
        Ok(roots)
    }

    pub fn find_root(&self, btree_id: Oid) -> Option<PageNumber> {
        self.by_id.get(&btree_id).copied()
    }

    /// Returns the number of SQLite's pages up to the last root.
    pub fn count_leading_pages(&self) -> u32 {
        let last_root = self.by_id.values().chain(&self.receipt_roots).max();
        last_root.map_or(0, |root| root + 1 - HEADER_PAGE_COUNT)
    }
}
