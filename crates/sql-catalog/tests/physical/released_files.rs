use celldb_sql_types::{Value, format_text};
use celldb_transaction::{AccessPath, Row, RowChange, RowId, RowWriter, Snapshot, TableSchema};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::database::*;

#[test]
fn reads_every_row_and_index_entry() {
    let row_counts = [
        ("typed", 303),
        ("ledger", 360),
        ("grown", 31),
        ("pairs", 100),
        ("rewritten", 50),
        ("bare", 1),
    ];
    for database in RELEASES.map(Database::open) {
        for (name, row_count) in row_counts {
            let table = describe_table(database.get_table(name));
            let rows = database.read_rows(&table);
            assert_eq!(rows.len(), row_count, "{name}");
            database.check_table(&table, &rows);
        }
    }
}

#[test]
fn short_records_have_the_defaults_of_later_columns() {
    for database in RELEASES.map(Database::open) {
        let table = describe_table(database.get_table("grown"));
        let row = &database.read_rows(&table)[&7];
        let texts = row.iter().map(|value| match value {
            Value::Null => "null".to_owned(),
            _ => format_text(value, &Default::default()),
        });
        assert_eq!(
            Vec::from_iter(texts).join("|"),
            r"7|-9223372036854775808|it's, (odd DEFAULT |1|-0|-Infinity|NaN|\x00ff|1.50|null|t|0.1|"
        );
    }
}

fn is_duplicate(database: &Database, table: &TableSchema, row_id: RowId, row: &Row) -> bool {
    table.indexes.iter().enumerate().any(|(number, index)| {
        let key = index.compute_key(row, &database.context).unwrap();
        let find_row = |key| {
            database.open_snapshot().find_key(table, AccessPath::Index(number), &key).unwrap()
        };
        key.filter(|key| index.requires_uniqueness(key))
            .and_then(find_row)
            .is_some_and(|id| id != row_id)
    })
}

#[test]
fn tables_and_indexes_agree_after_generated_writes() {
    for (seed, mut database) in (0..).zip(RELEASES.map(Database::open)) {
        let random = &mut StdRng::seed_from_u64(seed);
        for table in database.catalog.clone().get_tables().map(describe_table) {
            let mut rows = database.read_rows(&table);
            let samples = Vec::from_iter(rows.values().cloned());
            for new_row_id in 2000..2000 + samples.len() as i64 {
                let existing_id =
                    rows.keys().copied().choose(random).filter(|_| random.random_ratio(2, 3));
                let row_id = existing_id.unwrap_or(new_row_id);
                let old_row = rows.remove(&row_id);
                let is_deleted = old_row.is_some() && random.random_ratio(1, 3);
                let values = (0..table.columns.len()).map(|index| {
                    match (&old_row, random.random_range(0..8)) {
                        _ if table.row_id_column == Some(index) => Value::Int(row_id),
                        (_, 0) => Value::Null,
                        (Some(row), 1..6) => row[index].clone(),
                        _ => samples.choose(random).unwrap()[index].clone(),
                    }
                });
                let new_row = Some(Row::from_iter(values))
                    .filter(|row| !is_deleted && !is_duplicate(&database, &table, row_id, row));
                rows.extend(new_row.clone().map(|row| (row_id, row)));
                let change = RowChange { row_id, old_row, new_row };
                database.writer.write_row(&table, &change, &database.context).unwrap();
            }
            database.check_table(&table, &rows);
        }
    }
}

#[test]
fn samples_rows_from_all_over_a_table() {
    let database = Database::open(RELEASES[2]);
    let table = describe_table(database.get_table("ledger"));
    for (row_count, expected_count) in [(20, 20), (100, 100), (1000, 360)] {
        let rows =
            database.open_snapshot().sample_rows(&table, row_count, &database.context).unwrap();
        let ids = Vec::from_iter(rows.iter().filter_map(|row| row[0].as_int()));
        assert_eq!(ids.len(), expected_count);
        assert!(ids.is_sorted_by(i64::lt) && ids[0] < 40 && ids[ids.len() - 1] > 380, "{ids:?}");
    }
}
