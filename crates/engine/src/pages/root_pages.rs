//! The pages at which the tables and indexes of one schema start.

use celldb_protocol::PageNumber;
use celldb_sql::catalog::Oid;
use rustc_hash::FxHashMap;

use super::HEADER_PAGE_COUNT;

#[derive(Default)]
pub(crate) struct RootPages(FxHashMap<Oid, PageNumber>);

impl RootPages {
    pub fn load(sqlite: &rusqlite::Connection) -> rusqlite::Result<Self> {
        // SQLite numbers its pages from 1.
        let mut statement = sqlite.prepare(
            "SELECT CAST(substr(name, 2) AS INT), rootpage - 1 + ?1 FROM sqlite_schema
             WHERE name GLOB '[ti][0-9]*'",
        )?;
        let roots = statement.query_map([HEADER_PAGE_COUNT], |row| row.try_into())?;
        roots.collect::<Result<_, _>>().map(Self)
    }

    pub fn find_root(&self, btree_id: Oid) -> Option<PageNumber> {
        self.0.get(&btree_id).copied()
    }
}
