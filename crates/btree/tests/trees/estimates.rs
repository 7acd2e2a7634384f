use celldb_btree::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rusqlite::types::Value;

use crate::database::*;

#[test]
fn estimates_are_exact_for_short_ranges_and_close_for_long_ones() {
    const ROW_COUNT: i64 = 100_000;
    let (random, mut pages) = (&mut StdRng::seed_from_u64(0), create_database());
    let mut rowids = Vec::from_iter(0..ROW_COUNT);
    rowids.shuffle(random);
    for rowid in rowids {
        let row = [Value::Integer(-rowid), "x".repeat(30).into()];
        write_row(&mut pages, rowid, None, Some(&row)).unwrap();
    }
    for row_count in [0, 1, 30, 300, 3000, 30_000, ROW_COUNT].repeat(50) {
        let start = random.random_range(0..=ROW_COUNT - row_count);
        let rowids = [start, start + row_count];
        let prefixes = rowids.map(|rowid| [Field::Integer(-rowid)]);
        let index_keys = prefixes.each_ref().map(|prefix| Key::Prefix(prefix, &INDEX_ORDERS));
        for (root, keys) in [(TABLE_ROOT, rowids.map(Key::Rowid)), (INDEX_ROOT, index_keys)] {
            let [start, end] = keys.map(Position::Before);
            let estimate = estimate_range(&pages, root, start, end).unwrap().entry_count;
            let (expected, factor) = (row_count as f64, if row_count <= 30 { 1.0 } else { 2.5 });
            assert!(
                (expected / factor..=expected * factor).contains(&estimate),
                "tree {root} has {row_count} entries in the range, and the estimate is {estimate}"
            );
            assert_eq!(estimate_range(&pages, root, end, start).unwrap().entry_count, 0.0);
        }
    }
}
