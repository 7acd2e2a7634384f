//! The steps of `CREATE INDEX CONCURRENTLY`.
//!
//! SQLite builds the index on a snapshot. The host then brings it up to date row by row, for which
//! the index is written as a table of its own.

use celldb_sql_types::{SqlError, SqlResult};
use rusqlite::types::Value;
use rusqlite::{OptionalExtension, params_from_iter};

use super::SchemaEditor;
use super::physical::{SqliteIndex, create_duplicates_error};
use crate::IndexBuild;
use crate::catalog::{Index, Table};

/// The SQLite statements on the entries of one [`SqliteIndex`]. An entry is its terms and the rowid.
struct EntryStatements {
    /// Computes the entry of a rowid.
    compute: String,
    /// Finds a given entry. In a unique index, it takes only the terms.
    find: String,
    delete: String,
    insert: String,
}

struct ConcurrentBuild<'a> {
    editor: &'a SchemaEditor<'a>,
    table: &'a Table,
    index: &'a Index,
    statements: Vec<EntryStatements>,
}

impl SchemaEditor<'_> {
    pub(super) fn create_sqlite_index_concurrently(
        &self,
        table: &Table,
        index: &Index,
    ) -> SqlResult<()> {
        let mut build = ConcurrentBuild { editor: self, table, index, statements: Vec::new() };
        self.host.build_concurrently(table.id, &mut build)
    }
}

impl ConcurrentBuild<'_> {
    fn open_entries(&self, index: &SqliteIndex) -> rusqlite::Result<EntryStatements> {
        let (connection, name) = (self.editor.connection, &index.name);
        let sqlite = connection.get_sqlite();
        let query = "SELECT rootpage FROM sqlite_schema WHERE name = ?";
        let root_page = sqlite.query_row(query, [name], |row| row.get(0))?;
        let (mut columns, mut keys, mut tests) = (Vec::new(), Vec::new(), Vec::new());
        sqlite.pragma(None, "index_xinfo", name, |row| {
            let column = format!("k{}", columns.len());
            columns.push(format!("{column} COLLATE {}", row.get::<_, String>("coll")?));
            keys.push(format!("{column} {}", if row.get("desc")? { "DESC" } else { "ASC" }));
            tests.push(format!("{column} IS ?"));
            Ok(())
        })?;
        let (entries, columns, keys) =
            (format!("entries_{name}"), columns.join(", "), keys.join(", "));
        connection.create_imposter(
            root_page,
            &format!("CREATE TABLE {entries} ({columns}, PRIMARY KEY ({keys})) WITHOUT ROWID"),
        )?;
        let terms: Vec<_> = index.terms.iter().map(|term| term.expression.as_str()).collect();
        let filter = index.filter.as_deref().unwrap_or("1");
        let (terms, table_id) = (terms.join(", "), self.table.id);
        Ok(EntryStatements {
            compute: format!(
                "SELECT {terms}, rowid FROM t{table_id} WHERE rowid = ? AND ({filter})"
            ),
            find: format!("SELECT 1 FROM {entries} WHERE {}", self.get_key(&tests).join(" AND ")),
            delete: format!("DELETE FROM {entries} WHERE {}", tests.join(" AND ")),
            insert: format!(
                "INSERT OR FAIL INTO {entries} VALUES ({})",
                vec!["?"; tests.len()].join(", ")
            ),
        })
    }

    /// Returns the part of `entry` that identifies it.
    fn get_key<'e, T>(&self, entry: &'e [T]) -> &'e [T] {
        &entry[..entry.len() - usize::from(self.index.is_unique)]
    }

    fn has_key(&self, statements: &EntryStatements, entry: &[Value]) -> SqlResult<bool> {
        self.editor.use_sqlite(|sqlite| {
            sqlite.prepare_cached(&statements.find)?.exists(params_from_iter(self.get_key(entry)))
        })
    }

    /// Runs `statement`, which must change exactly `entry`.
    fn write_entry(&self, statement: &str, entry: &[Value]) -> SqlResult<()> {
        let write = |sqlite: &rusqlite::Connection| {
            sqlite.prepare_cached(statement)?.execute(params_from_iter(entry))
        };
        match self.editor.use_sqlite(write)? {
            1 => Ok(()),
            count => {
                Err(SqlError::internal(format!("\"{statement}\" has changed {count} entries")))
            }
        }
    }

    fn visit_entries(
        &self,
        rowid: i64,
        visit: impl Fn(&EntryStatements, &[Value]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let read_entry = |row: &rusqlite::Row| {
            (0..row.as_ref().column_count()).map(|index| row.get(index)).collect()
        };
        for statements in &self.statements {
            let entry: Option<Vec<_>> = self.editor.use_sqlite(|sqlite| {
                sqlite
                    .prepare_cached(&statements.compute)?
                    .query_row([rowid], read_entry)
                    .optional()
            })?;
            entry.map_or(Ok(()), |entry| visit(statements, &entry))?;
        }
        Ok(())
    }
}

impl IndexBuild for ConcurrentBuild<'_> {
    fn create_index(&mut self) -> SqlResult<()> {
        let Self { editor, table, index, .. } = *self;
        editor.create_sqlite_index(table, index)?;
        for index in editor.describe_sqlite_indexes(table, index)? {
            self.statements.push(editor.use_sqlite(|_| self.open_entries(&index))?);
        }
        Ok(())
    }

    fn visit_row(&self, rowid: i64) -> SqlResult<()> {
        self.visit_entries(rowid, |statements, entry| self.has_key(statements, entry).map(drop))
    }

    fn remove_row(&self, rowid: i64) -> SqlResult<()> {
        self.visit_entries(rowid, |statements, entry| self.write_entry(&statements.delete, entry))
    }

    fn add_row(&self, rowid: i64) -> SqlResult<()> {
        self.visit_entries(rowid, |statements, entry| {
            let must_be_unique = self.index.is_unique && !entry.contains(&Value::Null);
            if must_be_unique && self.has_key(statements, entry)? {
                return Err(create_duplicates_error(self.table, self.index));
            }
            self.write_entry(&statements.insert, entry)
        })
    }
}
