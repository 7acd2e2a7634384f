//! Compares random statements, savepoints and suspended cursors with a list of rows (TXN-1).

use celldb_transaction::CommandKind::{Locking, Plain};
use celldb_transaction::{Direction, Isolation, Limits, RowStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::client::*;
use crate::explorer::read_state;

fn is_selected(search: Search, row: &TestRow) -> bool {
    (search.bounds[0]..=search.bounds[1]).contains(&row[search.key_column])
}

fn is_valid(rows: &[TestRow]) -> bool {
    let is_unique = |row: &TestRow, column: usize| {
        rows.iter().filter(|other| other[column] == row[column]).count() == 1
    };
    rows.iter().all(|row| row[BALANCE] >= 0 && is_unique(row, ID) && is_unique(row, CODE))
}

#[test]
fn cursors_and_savepoints_survive_the_move_of_writes_to_the_draft() {
    for seed in 0..600 {
        let mut random = StdRng::seed_from_u64(seed);
        let buffered_bytes = [1, 2000, usize::MAX][seed as usize % 3];
        let database = create_database(Limits { buffered_bytes, ..Limits::default() }, &[]);
        let mut rows = Vec::<TestRow>::new();
        for isolation in
            [Isolation::Serializable, Isolation::ReadCommitted, Isolation::Serializable]
        {
            let store = database.begin(isolation);
            let (mut cursors, mut savepoints) = (Vec::new(), Vec::new());
            for _ in 0..80 {
                let row: TestRow = std::array::from_fn(|_| random.random_range(0..24));
                let search = Search::new(
                    ACCOUNTS,
                    random.random_range(0..3),
                    [row[ID], row[ID] + row[GROUP] / 6],
                );
                let mut expected = rows.clone();
                let selected = expected.iter_mut().filter(|row| is_selected(search, row));
                let result = match random.random_range(0..12) {
                    0..4 => {
                        expected.push(row);
                        store.run_statement(&*CONTEXT, || insert_row(&store, ACCOUNTS, row))
                    }
                    4..7 => {
                        let column = random.random_range(0..4);
                        selected.for_each(|selected| selected[column] = row[CODE]);
                        store.run_statement(&*CONTEXT, || {
                            modify_rows(&store, Locking, search, Action::Assign(column, row[CODE]))
                        })
                    }
                    7 => {
                        expected.retain(|row| !is_selected(search, row));
                        store.run_statement(&*CONTEXT, || {
                            modify_rows(&store, Locking, search, Action::Delete)
                        })
                    }
                    8 => {
                        let amount = row[BALANCE] - 10;
                        expected
                            .iter_mut()
                            .filter(|other| other[ID] == row[ID])
                            .for_each(|row| row[BALANCE] += amount);
                        store
                            .run_statement(&*CONTEXT, || increment_balance(&store, row[ID], amount))
                    }
                    9 => {
                        let mut search = Search { bounds: [row[ID] - 12, row[ID] + 6], ..search };
                        expected.retain(|row| is_selected(search, row));
                        expected.sort_by_key(|row| (row[search.key_column], row[ID]));
                        if random.random() {
                            search.direction = Direction::Backward;
                            expected.reverse();
                        }
                        let open_cursor =
                            || search.open_cursor(&store, &begin_query(&store, Plain, ACCOUNTS)?);
                        cursors.push((
                            store.run_statement(&*CONTEXT, open_cursor).unwrap(),
                            expected.into_iter(),
                        ));
                        continue;
                    }
                    10 => {
                        savepoints.push((
                            store.create_savepoint().unwrap(),
                            expected,
                            cursors.len(),
                        ));
                        continue;
                    }
                    _ => {
                        if let Some((savepoint, saved_rows, cursor_count)) = savepoints.pop() {
                            cursors.truncate(cursor_count);
                            store.roll_back_to(&savepoint).unwrap();
                            rows = saved_rows;
                        }
                        continue;
                    }
                };
                assert_eq!(result.is_ok(), is_valid(&expected), "seed={seed}, result={result:?}");
                if result.is_ok() {
                    rows = expected;
                }
                for (cursor, expected) in &mut cursors {
                    assert_eq!(
                        fetch_row(cursor).unwrap().map(|(_, row)| row),
                        expected.next(),
                        "seed={seed}"
                    );
                }
            }
            drop((cursors, savepoints));
            database.commit(store, &*CONTEXT).unwrap();
            rows.sort_unstable();
            assert_eq!(read_state(&database)[0], rows, "seed={seed}");
        }
    }
}
