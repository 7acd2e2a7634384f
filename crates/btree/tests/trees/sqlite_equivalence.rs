//! Each of this crate and SQLite continues on the pages that the other has written.

use celldb_btree::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rusqlite::types::Value;

use crate::database::*;

/// Returns a rowid and its new row. `delete_percent` decides whether the table grows or shrinks.
fn generate_write(
    random: &mut StdRng,
    rows: &Rows,
    max_size: usize,
    delete_percent: u32,
) -> (i64, Option<Row>) {
    let random_rowid = generate_integer(random);
    let existing = rows.range(random_rowid..).chain(rows).next().map_or(0, |(rowid, _)| *rowid);
    if random.random_ratio(delete_percent, 100) {
        return (if random.random_ratio(1, 20) { random_rowid } else { existing }, None);
    }
    let next_rowid = rows.keys().next_back().map_or(0, |rowid| rowid.saturating_add(1));
    let rowid = [existing, random_rowid, next_rowid][random.random_range(0..3)];
    (rowid, Some(generate_row(random, max_size)))
}

fn check_database(pages: &mut MemoryPages, rows: &Rows, random: &mut StdRng) {
    let [table, index] = use_sqlite(&mut pages.clone(), |sqlite| {
        ["rowid", "a DESC, b COLLATE RTRIM, rowid"].map(|order| {
            query_rows(sqlite, &format!("SELECT a, b, rowid FROM t NOT INDEXED ORDER BY {order}"))
        })
    });
    let expected = rows.iter().map(|(&rowid, [a, b])| vec![a.clone(), b.clone(), rowid.into()]);
    assert!(expected.eq(table.iter().cloned()), "SQLite reads other rows than were written");
    assert!(scan_tree(pages, TABLE_ROOT) == table, "the table differs from SQLite's");
    assert!(scan_tree(pages, INDEX_ROOT) == index, "the index differs from SQLite's");

    let mut cursor = Cursor::new(TABLE_ROOT);
    for rowid in rows.keys().flat_map(|&rowid| [rowid, rowid.wrapping_add(1)]) {
        let row = (cursor.find_row(pages, rowid).unwrap())
            .then(|| decode_values(cursor.read_payload(pages).unwrap()).unwrap());
        assert_eq!(row.as_deref(), rows.get(&rowid).map(|row| &row[..]));
    }
    for _ in 0..index.len().min(100) {
        let entry_index = random.random_range(0..index.len());
        let fields = Vec::from_iter(index[entry_index].iter().map(to_field));
        let key = Key::Prefix(&fields, &INDEX_ORDERS);
        check_seeks(pages, INDEX_ROOT, key, &index, entry_index);
        assert_eq!(read_last_integer(&create_record(&fields)).map(Field::Integer), Ok(fields[2]));
        assert_eq!(put_entry(pages, INDEX_ROOT, key, &create_record(&fields)), Ok(true));
        let Value::Integer(rowid) = table[entry_index][2] else { panic!("a rowid is an integer") };
        check_seeks(pages, TABLE_ROOT, Key::Rowid(rowid), &table, entry_index);
    }
}

/// Checks both directions from both sides of `entries[index]`, which has `key`.
fn check_seeks(pages: &MemoryPages, root: PageId, key: Key, entries: &[Vec<Value>], index: usize) {
    for (position, gap) in [(Position::Before(key), index), (Position::After(key), index + 1)] {
        let scan = |direction| scan_entries(pages, root, (position, direction), 3).unwrap();
        assert!(scan(Direction::Forward).iter().eq(entries[gap..].iter().take(3)));
        assert!(scan(Direction::Backward).iter().eq(entries[..gap].iter().rev().take(3)));
    }
}

#[test]
fn generated_writes_leave_the_same_entries_as_in_sqlite() {
    let seed_count = std::env::var("CELLDB_SEED_COUNT").map_or(15, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (max_size, write_count) =
            [(4, 6000), (60, 4000), (700, 1500), (2500, 600), (12_000, 200)][seed as usize % 5];
        let (mut pages, mut rows) = (create_database(), Rows::new());
        for delete_percent in [0, 10, 40, 40, 70, 10, 100, 100, 100, 20] {
            let is_native = random.random_ratio(3, 4);
            let writes = (0..write_count).map(|_| {
                let (rowid, new_row) = generate_write(random, &rows, max_size, delete_percent);
                let old_row = rows.remove(&rowid);
                rows.extend(new_row.clone().map(|row| (rowid, row)));
                (rowid, old_row, new_row)
            });
            if is_native {
                for (rowid, old, new) in writes {
                    assert_eq!(write_row(&mut pages, rowid, old.as_ref(), new.as_ref()), Ok(true));
                }
            } else {
                use_sqlite(&mut pages, |sqlite| {
                    for (rowid, _, new_row) in writes {
                        sqlite.execute("DELETE FROM t WHERE rowid = ?", [rowid]).unwrap();
                        let Some([a, b]) = new_row else { continue };
                        let insert = "INSERT INTO t (rowid, a, b) VALUES (?, ?, ?)";
                        sqlite.execute(insert, (rowid, a, b)).unwrap();
                    }
                });
            }
            check_database(&mut pages, &rows, random);
            if rows.is_empty() {
                assert_eq!(count_tree_pages(&pages, TABLE_ROOT), Ok(1));
                assert_eq!(count_tree_pages(&pages, INDEX_ROOT), Ok(1));
            }
        }
    }
}

#[test]
fn stores_payloads_at_each_overflow_boundary() {
    let (mut pages, mut rows) = (create_database(), Rows::new());
    for size in [998, 4045, 4563, 5074, 8121].into_iter().flat_map(|size| size - 12..size + 4) {
        let row = [Value::Null, Value::Blob(vec![size as u8; size])];
        assert_eq!(write_row(&mut pages, size as i64, None, Some(&row)), Ok(true));
        rows.insert(size as i64, row);
    }
    check_database(&mut pages, &rows, &mut StdRng::seed_from_u64(0));
}

#[test]
fn encodes_records_with_the_same_bytes_as_sqlite() {
    let random = &mut StdRng::seed_from_u64(0);
    for column_count in (1..4).chain(120..132) {
        let values = Vec::from_iter((0..column_count).map(|_| generate_row(random, 30)[0].clone()));
        let mut pages = MemoryPages::default();
        use_sqlite(&mut pages, |sqlite| {
            let columns = Vec::from_iter((0..column_count).map(|index| format!("? AS c{index}")));
            let sql = format!("CREATE TABLE t AS SELECT {}", columns.join(", "));
            sqlite.execute(&sql, rusqlite::params_from_iter(&values)).unwrap();
        });
        let mut cursor = Cursor::new(TABLE_ROOT);
        assert_eq!(cursor.find_row(&pages, 1), Ok(true));
        let record = create_record(&Vec::from_iter(values.iter().map(to_field)));
        assert_eq!(cursor.read_payload(&pages).unwrap(), record);
    }
}

#[test]
fn the_tree_in_the_first_page_grows_and_shrinks() {
    for seed in 0..20 {
        let (random, mut pages) = (&mut StdRng::seed_from_u64(seed), MemoryPages::default());
        let mut tables = Vec::new();
        for rowid in 1..60 {
            // Some rows fit in any page but the first.
            let size = [random.random_range(0..2000), random.random_range(3900..4020)];
            let padding = " ".repeat(size[random.random_range(0..2)]);
            let (name, sql) = (format!("t{rowid}"), format!("CREATE TABLE t{rowid} (a{padding})"));
            tables.push((rowid, add_tree(&mut pages, rowid, TreeKind::Table, &name, &sql)));
            tables.shuffle(random);
            while random.random_ratio(1, 2)
                && let Some((rowid, root)) = tables.pop()
            {
                assert_eq!(delete_entry(&mut pages, FIRST_PAGE, Key::Rowid(rowid)), Ok(true));
                drop_tree(&mut pages, root).unwrap();
            }
            let list_names = |sqlite: &_| query_rows(sqlite, "SELECT name FROM sqlite_schema");
            assert_eq!(use_sqlite(&mut pages, list_names).len(), tables.len());
            assert_eq!(scan_tree(&pages, FIRST_PAGE).len(), tables.len());
        }
    }
}

#[test]
fn a_sorted_build_is_nearly_as_compact_as_a_vacuum() {
    // The last entry of a full index page moves to the parent. If only four fit, the index
    // therefore grows by a third, and the file by a sixth.
    for (row_count, text_size, max_percent) in
        [(60_000, 20, 101), (3000, 900, 117), (500, 9000, 103)]
    {
        let mut pages = build_sorted_database(row_count, text_size);
        let copy = tempfile::NamedTempFile::new().unwrap();
        use_sqlite(&mut pages, |sqlite| {
            assert_eq!(query_rows(sqlite, "SELECT count(*) FROM t"), [[row_count.into()]]);
            let path = copy.path().display();
            sqlite.execute_batch(&format!("COMMIT; VACUUM INTO '{path}'; BEGIN")).unwrap();
        });
        assert!(pages.to_bytes().len() * 100 <= std::fs::read(&copy).unwrap().len() * max_percent);
        let count_pages = |root| count_tree_pages(&pages, root).unwrap() as u32;
        assert_eq!(1 + count_pages(TABLE_ROOT) + count_pages(INDEX_ROOT), pages.get_page_count());
    }
}

#[test]
fn reuses_the_pages_of_cleared_trees() {
    let mut pages = build_sorted_database(1000, 9000);
    let page_count = pages.get_page_count();
    for root in [TABLE_ROOT, INDEX_ROOT] {
        clear_tree(&mut pages, root).unwrap();
    }
    let free_count = use_sqlite(&mut pages, |sqlite| query_rows(sqlite, "PRAGMA freelist_count"));
    assert_eq!(free_count, [[(page_count - 3).into()]]);
    let rows =
        Rows::from_iter((0..900).map(|rowid| (rowid, [Value::Null, "y".repeat(9000).into()])));
    for (&rowid, row) in &rows {
        write_row(&mut pages, rowid, None, Some(row)).unwrap();
    }
    check_database(&mut pages, &rows, &mut StdRng::seed_from_u64(0));
    assert_eq!(pages.get_page_count(), page_count);
}

#[test]
fn merges_pages_after_scattered_deletes() {
    let mut pages = build_sorted_database(20_000, 20);
    let count_pages = |pages: &MemoryPages| {
        [TABLE_ROOT, INDEX_ROOT].map(|root| count_tree_pages(pages, root).unwrap())
    };
    let full_counts = count_pages(&pages);
    let mut rowids = Vec::from_iter(0..20_000);
    rowids.shuffle(&mut StdRng::seed_from_u64(0));
    for &rowid in &rowids[2000..] {
        let row = [Value::Integer(-rowid / 10), "x".repeat(20).into()];
        assert_eq!(write_row(&mut pages, rowid, Some(&row), None), Ok(true));
    }
    for (count, full_count) in count_pages(&pages).into_iter().zip(full_counts) {
        assert!(count * 3 < full_count, "a tenth of the entries use {count} of {full_count} pages");
    }
}

#[test]
fn skips_the_page_at_one_gibibyte() {
    /// Has only the first page of a file that is 1 GiB long.
    struct LargeFile(MemoryPages);
    const PAGE_COUNT: u32 = 1 << 18;
    impl PageSource for LargeFile {
        fn get_page_count(&self) -> u32 {
            PAGE_COUNT
        }
        fn read_page(&self, page_id: PageId) -> celldb_sql_types::SqlResult<std::sync::Arc<Page>> {
            self.0.read_page(page_id)
        }
    }
    impl PageSink for LargeFile {
        fn modify_page(&mut self, page_id: PageId) -> celldb_sql_types::SqlResult<&mut Page> {
            self.0.modify_page(page_id)
        }
        fn reset_page(&mut self, page_id: PageId) -> celldb_sql_types::SqlResult<&mut Page> {
            self.0.reset_page(page_id)
        }
    }
    let mut file = LargeFile(MemoryPages::default());
    file.modify_page(FIRST_PAGE).unwrap()[28..32].copy_from_slice(&PAGE_COUNT.to_be_bytes());
    assert_eq!(file.allocate_page(), Ok(PAGE_COUNT + 2));
}
