//! Exclusion constraints and inverted indexes under concurrent transactions.

use futures_util::future::join_all;
use tokio_postgres::Client;

use crate::harness::{TestRegion, connect, get_sqlstate};

const SCHEMA: &str = "
    CREATE EXTENSION btree_gist;
    CREATE TABLE plans (customer_id integer, period int4range, tags integer[],
        EXCLUDE USING gist (customer_id WITH =, period WITH &&));
    CREATE INDEX ON plans USING gin (tags)";

async fn count_rows(client: &Client, query: &str) -> i64 {
    client.query_one(&format!("SELECT count(*) FROM {query}"), &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn concurrent_writers_leave_no_overlap_and_a_complete_index() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let client = connect(&url).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();
    let run_writer = async |writer_index: usize| {
        let (client, mut violation_count) = (connect(&url).await.unwrap(), 0);
        let level = ["READ COMMITTED", "SERIALIZABLE"][writer_index % 2];
        for step in 0..60 {
            let (customer_id, start) = (step % 3, (7 * step + 11 * writer_index) % 90);
            let statement = match step % 5 {
                3 => format!("DELETE FROM plans WHERE tags @> ARRAY[{start}]"),
                4 => format!(
                    "UPDATE plans SET period = int4range({start}, {start} + 4), tags = ARRAY[{start}] WHERE period @> {step} AND customer_id = {customer_id}"
                ),
                _ => format!(
                    "INSERT INTO plans VALUES ({customer_id}, int4range({start}, {start} + 4), ARRAY[{start}])"
                ),
            };
            let result =
                client.batch_execute(&format!("BEGIN ISOLATION LEVEL {level}; {statement}")).await;
            for error in
                [result, client.batch_execute("COMMIT").await].into_iter().filter_map(Result::err)
            {
                let state = get_sqlstate(error);
                assert!(matches!(&*state, "23P01" | "40001" | "40P01"), "{state}: {statement}");
                violation_count += usize::from(state == "23P01");
            }
        }
        violation_count
    };
    assert!(join_all((0..8).map(run_writer)).await.iter().sum::<usize>() > 0);
    let overlaps = "plans a JOIN plans b ON a.ctid < b.ctid AND a.customer_id = b.customer_id AND a.period && b.period";
    assert_eq!(count_rows(&client, overlaps).await, 0);
    client.batch_execute("SET enable_seqscan = off").await.unwrap();
    let indexed = "generate_series(0, 90) n, LATERAL (SELECT FROM plans WHERE tags @> ARRAY[n] OFFSET 0) found";
    assert_eq!(count_rows(&client, indexed).await, count_rows(&client, "plans").await);
}

#[tokio::test]
async fn search_of_inverted_index_conflicts_only_with_matching_rows() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let (reader, writer) = (connect(&url).await.unwrap(), connect(&url).await.unwrap());
    writer.batch_execute(SCHEMA).await.unwrap();
    reader.batch_execute("SET enable_seqscan = off").await.unwrap();
    for (tag, expected) in [(2, Ok(())), (1, Err("40001".to_owned()))] {
        reader
            .batch_execute(
                "BEGIN; SELECT FROM plans WHERE tags @> '{1}'; INSERT INTO plans DEFAULT VALUES",
            )
            .await
            .unwrap();
        writer
            .batch_execute(&format!("INSERT INTO plans (tags) VALUES ('{{{tag}}}')"))
            .await
            .unwrap();
        assert_eq!(reader.batch_execute("COMMIT").await.map_err(get_sqlstate), expected);
    }
}
