//! Opens the files of releases, and compares their trees with each other and with SQLite's reading.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_btree::MemoryPages;
use celldb_sql_catalog::physical::{Directory, TreeSnapshot, TreeWriter};
use celldb_sql_catalog::{Catalog, CatalogCache, Index, IndexKey, Table};
use celldb_sql_types::*;
use celldb_transaction::*;
use rusqlite::types::ValueRef;

pub const RELEASES: [&str; 3] = ["130ce47", "4ea0cca", "e20f9aff"];

pub struct TestContext(Arc<Catalog>);

impl TimeContext for TestContext {
    fn get_time_zone(&self) -> TimeZone {
        TimeZone::default()
    }

    fn get_transaction_time(&self) -> Timestamp {
        Timestamp(0)
    }
}

impl Context for TestContext {
    fn get_statement_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn get_clock_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn fill_random_bytes(&self, _: &mut [u8]) {}

    fn get_case_mapping(&self) -> CaseMapping {
        CaseMapping::default()
    }

    fn find_enum(&self, oid: u32) -> Option<&EnumType> {
        self.0.find_enum(oid)
    }

    fn create_snapshot(&self) -> ContextSnapshot {
        unreachable!("the tests have no worker threads")
    }
}

/// The parts of `CREATE INDEX ON typed (upper(t)) WHERE s > 0`, the only such index of the fixtures.
#[derive(Debug)]
enum FixtureExpression {
    Key,
    Predicate,
}

impl RowExpression for FixtureExpression {
    fn evaluate(&self, row: &[Value], _: &dyn Context) -> SqlResult<Value> {
        Ok(match self {
            Self::Key => {
                row[6].as_str().map_or(Value::Null, |text| Value::Text(text.to_uppercase()))
            }
            Self::Predicate => Value::Bool(row[2].as_int() > Some(0)),
        })
    }
}

fn describe_index(table: &Table, index: &Index) -> IndexSchema {
    let describe_key = |key: &IndexKey| {
        let (source, data_type) = match key.get_column_id() {
            Some(id) => (
                KeySource::Column(table.get_column_index(id).unwrap()),
                table.get_column(id).unwrap().data_type,
            ),
            None => (KeySource::Expression(Arc::new(FixtureExpression::Key)), Type::Text),
        };
        KeySchema { source, data_type, is_descending: key.is_descending }
    };
    IndexSchema {
        id: index.id,
        keys: index.keys.iter().map(describe_key).collect(),
        uniqueness: match (index.is_unique, index.options.are_nulls_equal) {
            (false, _) => Uniqueness::NotUnique,
            (true, false) => Uniqueness::NullsDistinct,
            (true, true) => Uniqueness::NullsNotDistinct,
        },
        predicate: index.predicate.as_ref().map(|_| Arc::new(FixtureExpression::Predicate) as _),
        used_columns: ColumnSet::ALL,
    }
}

pub fn describe_table(table: &Table) -> Arc<TableSchema> {
    let columns = table.columns.iter();
    let indexes = table.indexes.iter().filter(|index| !table.is_rowid_index(index));
    Arc::new(TableSchema {
        composite_columns: Vec::new(),
        id: table.id,
        columns: columns
            .map(|column| ColumnSchema { id: column.id as u32, data_type: column.data_type })
            .collect(),
        row_id_column: table.rowid_column_id.map(|id| table.get_column_index(id).unwrap()),
        indexes: indexes.map(|index| describe_index(table, index)).collect(),
        is_temporary: false,
        published: None,
    })
}

/// Unlike `==`, this tells 1.0 from 1.00 and 0 from -0, and equates NaNs.
pub fn format_row(row: &[Value]) -> String {
    format!("{row:?}")
}

pub struct Database {
    pub writer: TreeWriter<MemoryPages>,
    pub catalog: Arc<Catalog>,
    pub context: TestContext,
}

impl Database {
    pub fn open(release: &str) -> Self {
        let path = format!("tests/physical/fixtures/{release}.sqlite.zst");
        let file = zstd::decode_all(std::fs::File::open(path).unwrap()).unwrap();
        let pages = MemoryPages::from_bytes(&file);
        let directory = Arc::new(Directory::load(&pages).unwrap());
        let snapshot = TreeSnapshot { pages, directory, version: 0 };
        let catalog = CatalogCache::new(|_| Ok(())).load(&snapshot).unwrap();
        let context = TestContext(catalog.clone());
        Self { writer: TreeWriter::new(snapshot.pages, snapshot.directory), catalog, context }
    }

    pub fn get_table(&self, name: &str) -> &Table {
        self.catalog.get_tables().find(|table| table.name == name).unwrap()
    }

    pub fn open_snapshot(&self) -> Rc<TreeSnapshot<MemoryPages>> {
        let (pages, directory) =
            (self.writer.get_pages().clone(), self.writer.get_directory().clone());
        Rc::new(TreeSnapshot { pages, directory, version: 0 })
    }

    pub fn scan_rows(
        &self,
        table: &Arc<TableSchema>,
        path: AccessPath,
        column_indexes: &[usize],
        range: &KeyRange<Key>,
    ) -> Vec<(RowId, Row)> {
        let columns = column_indexes
            .iter()
            .map(|&index| ScanColumn { column_index: index, output_index: index });
        let scan = Arc::new(ScanSpec { table: table.clone(), path, columns: columns.collect() });
        let mut cursor = self.open_snapshot().open_cursor(&scan).unwrap();
        let mut output = vec![Value::Null; table.columns.len()];
        let [forward, backward] = [Direction::Forward, Direction::Backward].map(|direction| {
            let (mut rows, mut next_row_id) = (Vec::new(), cursor.seek(range, direction).unwrap());
            while let Some(row_id) = next_row_id {
                cursor.read_columns(&mut output, &self.context).unwrap();
                rows.push((row_id, Row::from(output.clone())));
                next_row_id = cursor.advance(range).unwrap();
            }
            rows
        });
        assert!(forward.iter().map(|row| row.0).eq(backward.iter().rev().map(|row| row.0)));
        forward
    }

    pub fn read_rows(&self, table: &Arc<TableSchema>) -> BTreeMap<RowId, Row> {
        let column_indexes = Vec::from_iter(0..table.columns.len());
        self.scan_rows(table, AccessPath::Table, &column_indexes, &KeyRange::ALL)
            .into_iter()
            .collect()
    }

    /// Asserts that the table has exactly `rows` for both readers, and that each index has their entries.
    pub fn check_table(&self, table: &Arc<TableSchema>, rows: &BTreeMap<RowId, Row>) {
        let snapshot = self.open_snapshot();
        assert_eq!(Directory::load(&snapshot.pages).unwrap(), *snapshot.directory);
        for actual_rows in [self.read_rows(table), self.read_rows_with_sqlite(table)] {
            assert!(actual_rows.keys().eq(rows.keys()));
            for (actual, expected) in actual_rows.values().zip(rows.values()) {
                assert_eq!(format_row(actual), format_row(expected));
            }
        }
        for (&row_id, row) in rows {
            let actual = snapshot.read_row(table, row_id, &self.context).unwrap().unwrap();
            assert_eq!(format_row(&actual), format_row(row));
        }
        assert_eq!(snapshot.find_max_row_id(table).unwrap(), rows.keys().last().copied());
        self.check_tree(table, AccessPath::Table, rows);
        (0..table.indexes.len())
            .for_each(|number| self.check_tree(table, AccessPath::Index(number), rows));
    }

    fn check_tree(&self, table: &Arc<TableSchema>, path: AccessPath, rows: &BTreeMap<RowId, Row>) {
        let compute_entry = |(&row_id, row): (&RowId, &Row)| match path {
            AccessPath::Table => Some((Key::from_iter([StoredValue::Integer(row_id)]), row_id)),
            AccessPath::Index(number) => {
                Some((table.indexes[number].compute_key(row, &self.context).unwrap()?, row_id))
            }
        };
        let (order, snapshot) = (KeyOrder::new(table, path), self.open_snapshot());
        let entries = Vec::from_iter(rows.iter().filter_map(compute_entry));
        let mut ranges = vec![KeyRange::ALL];
        for pair in entries.windows(2).step_by(41) {
            let (start, end) = (pair[0].0.clone(), pair[1].0.clone());
            let row_id = snapshot.find_key(table, path, &start).unwrap().unwrap();
            assert!(
                order
                    .compare_keys(&compute_entry((&row_id, &rows[&row_id])).unwrap().0, &start)
                    .is_eq()
            );
            ranges.push(KeyRange::from_prefix(start[..1].iter().cloned().collect()));
            ranges.push(KeyRange { start: Bound::Excluded(start), end: Bound::Excluded(end) });
        }
        for (range_index, range) in ranges.iter().enumerate() {
            let is_in_range = |entry: &&(Key, RowId)| order.locate_key(&entry.0, range).is_eq();
            let expected_ids =
                Vec::from_iter(entries.iter().filter(is_in_range).map(|entry| entry.1));
            let mut row_ids =
                Vec::from_iter(self.scan_rows(table, path, &[], range).iter().map(|row| row.0));
            let keys = row_ids.iter().map(|id| compute_entry((id, &rows[id])).unwrap().0);
            assert!(keys.is_sorted_by(|left, right| order.compare_keys(left, right).is_le()));
            row_ids.sort();
            assert_eq!(row_ids, expected_ids, "{path:?}, range {range_index}");
            let estimate = snapshot.estimate_range(table, path, range).unwrap();
            assert_eq!(estimate.entry_count == 0.0, row_ids.is_empty());
        }
        // A single column is the most likely to come from the index.
        let all_columns = Vec::from_iter(0..table.columns.len());
        for columns in all_columns.chunks(1).chain([&all_columns[..]]) {
            for (row_id, row) in self.scan_rows(table, path, columns, &KeyRange::ALL) {
                for &index in columns {
                    assert_eq!(
                        format_row(&row[index..=index]),
                        format_row(&rows[&row_id][index..=index])
                    );
                }
            }
        }
    }

    /// Also runs SQLite's integrity check, which recomputes each entry of each index.
    fn read_rows_with_sqlite(&self, table: &TableSchema) -> BTreeMap<RowId, Row> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, self.writer.get_pages().to_bytes()).unwrap();
        let sqlite = rusqlite::Connection::open(&file).unwrap();
        for collation in Collation::CUSTOM {
            let compare =
                move |left: &str, right: &str| collation.compare(left.as_bytes(), right.as_bytes());
            sqlite.create_collation(collation.get_name(), compare).unwrap();
        }
        let query_text = |sql| sqlite.query_row(sql, [], |row| row.get::<_, String>(0));
        // SQLite cannot evaluate the expression index.
        if let Ok(name) = query_text("SELECT name FROM sqlite_schema WHERE sql LIKE '% WHERE %'") {
            sqlite.execute_batch(&format!("PRAGMA synchronous = OFF; DROP INDEX {name}")).unwrap();
        }
        assert_eq!(query_text("PRAGMA integrity_check").unwrap(), "ok");
        let columns =
            String::from_iter(table.columns.iter().map(|column| format!(", c{}", column.id)));
        let mut statement = sqlite
            .prepare(&format!("SELECT rowid{columns} FROM t{} NOT INDEXED", table.id))
            .unwrap();
        let rows = statement.query_map([], |row| {
            let values = (1..).zip(&table.columns).map(|(index, column)| {
                let stored = match row.get_ref_unwrap::<usize>(index) {
                    ValueRef::Null => StoredValue::Null,
                    ValueRef::Integer(integer) => StoredValue::Integer(integer),
                    ValueRef::Real(real) => StoredValue::Real(real),
                    ValueRef::Text(bytes) => StoredValue::Text(String::from_utf8_lossy(bytes)),
                    ValueRef::Blob(bytes) => StoredValue::Blob(bytes.into()),
                };
                decode_storage(stored, column.data_type, &self.context).unwrap()
            });
            Ok((row.get(0)?, values.collect()))
        });
        rows.unwrap().collect::<Result<_, _>>().unwrap()
    }
}
