//! `CREATE INDEX CONCURRENTLY` beside writers, on a table that is larger than the cache.

use std::cell::Cell;

use celldb_control::get_status;
use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{TestRegion, connect, get_sqlstate};

const ROW_COUNT: i64 = 60_000;
const WRITER_COUNT: i64 = 4;
/// The definition of each index, and a condition on all of its rows that it can answer.
const INDEXES: [(&str, &str); 3] = [
    ("UNIQUE INDEX CONCURRENTLY ON notes (code)", "code > ''"),
    ("INDEX CONCURRENTLY ON notes (rank DESC) INCLUDE (code)", "rank >= 0"),
    (
        "INDEX CONCURRENTLY ON notes (upper(code)) WHERE rank < 500",
        "upper(code) > '' AND rank < 500",
    ),
];

/// Changes the rows whose id is `number` modulo [`WRITER_COUNT`], in transactions of several round trips.
async fn write_rows(url: &str, number: i64, commit_count: &Cell<u32>, is_done: &Cell<bool>) {
    let (client, mut random) = (connect(url).await.unwrap(), StdRng::seed_from_u64(number as u64));
    let level = ["SERIALIZABLE", "READ COMMITTED"][number as usize % 2];
    while !is_done.get() {
        let [id, other_id] = [(); 2]
            .map(|()| random.random_range(0..ROW_COUNT / WRITER_COUNT) * WRITER_COUNT + number);
        let (code, rank) = (random.random::<u64>(), random.random_range(0..1000));
        let is_committed = random.random_bool(0.9);
        for sql in [
            format!("BEGIN ISOLATION LEVEL {level}"),
            format!("DELETE FROM notes WHERE id = {other_id}"),
            format!(
                "INSERT INTO notes VALUES ({id}, 'c{code}', {rank})
                 ON CONFLICT (id) DO UPDATE SET code = excluded.code, rank = excluded.rank"
            ),
            if is_committed { "COMMIT" } else { "ROLLBACK" }.to_owned(),
        ] {
            assert_eq!(client.batch_execute(&sql).await.map_err(get_sqlstate), Ok(()), "{sql}");
        }
        commit_count.update(|count| count + u32::from(is_committed));
    }
}

#[tokio::test]
async fn indexes_have_the_rows_of_concurrent_writers() {
    let test =
        TestRegion::start_with(1, |config, _| config.cells[0].settings.compute_cache_mib = 16)
            .await;
    let url = test.create_database("shop").await;
    let client = connect(&url).await.unwrap();
    let load = format!(
        "CREATE TABLE notes (id bigint PRIMARY KEY, code text, rank int, body text);
         INSERT INTO notes SELECT n, md5(n::text), n % 1000, repeat('x', 300)
         FROM generate_series(0, {ROW_COUNT} - 1) n"
    );
    client.batch_execute(&load).await.unwrap();
    let (commit_count, is_done) = (Cell::new(0), Cell::new(false));
    let writers = (0..WRITER_COUNT).map(|number| write_rows(&url, number, &commit_count, &is_done));
    let build_indexes = async {
        for (definition, _) in INDEXES {
            let first_count = commit_count.get();
            client.batch_execute(&format!("CREATE {definition}")).await.unwrap();
            assert!(commit_count.get() > first_count, "no commit during {definition}");
        }
        is_done.set(true);
    };
    tokio::join!(join_all(writers), build_indexes);

    let status = get_status(test.get_config()).await.unwrap();
    test.restart_node(status.find_database("shop").unwrap().owner.as_ref().unwrap());
    test.wait_until_healthy().await;
    let summary =
        "SELECT count(*) || ' ' || md5(string_agg(concat(id, code, rank), '' ORDER BY id))";
    let read_text =
        async |sql: String| client.query_one(&sql, &[]).await.unwrap().get::<_, String>(0);
    for (definition, condition) in INDEXES {
        let scan =
            format!("WITH n AS MATERIALIZED (TABLE notes) {summary} FROM n WHERE {condition}");
        let search = format!("{summary} FROM notes WHERE {condition}");
        assert_eq!(read_text(search).await, read_text(scan).await, "{definition}");
    }
    // A deletion fails if an entry is missing, and the last query finds any that is left.
    client.batch_execute("DELETE FROM notes").await.unwrap();
    let largest_index = "SELECT max(pg_relation_size(indexrelid))::text FROM pg_index
        WHERE indrelid = 'notes'::regclass";
    assert_eq!(read_text(largest_index.to_owned()).await, "4096");
    for (_, condition) in INDEXES {
        let count = format!("SELECT count(*)::text FROM notes WHERE {condition}");
        assert_eq!(read_text(count).await, "0", "{condition}");
    }
}
