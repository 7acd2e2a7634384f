//! Transactions that are larger than the memory of their database.

use celldb_control::get_status;
use tokio_postgres::Client;

use crate::harness::{TestRegion, connect, get_sqlstate};

const MEMORY_LIMIT_MIB: u64 = 12;
/// The table and its index take about 30 MB each.
const CREATE_NOTES: &str = "
    CREATE TABLE notes AS
    SELECT id, repeat(md5(id::text), 28) AS body FROM generate_series(1, 30000) id;
    CREATE UNIQUE INDEX ON notes (body)";

async fn sum_ids_by_index(client: &Client) -> Result<i64, String> {
    let query = "SELECT sum(id) FROM notes WHERE body > '' AND body = repeat(md5(id::text), 28)";
    Ok(client.query_one(query, &[]).await.map_err(get_sqlstate)?.get(0))
}

async fn restart_owner(test: &TestRegion) {
    let status = get_status(test.get_config()).await.unwrap();
    test.restart_node(status.find_database("shop").unwrap().owner.as_ref().unwrap());
    test.wait_until_healthy().await;
}

#[tokio::test]
async fn loads_and_indexes_a_table_atomically_across_takeovers() {
    let test = TestRegion::start_with(1, |config, _| {
        let settings = &mut config.cells[0].settings;
        (settings.max_database_memory_mib, settings.compute_cache_mib) = (MEMORY_LIMIT_MIB, 64);
    })
    .await;
    let client = connect(&test.create_database("shop").await).await.unwrap();
    client.batch_execute(&format!("BEGIN; {CREATE_NOTES}")).await.unwrap();
    restart_owner(&test).await;
    assert_eq!(client.batch_execute("COMMIT").await.map_err(get_sqlstate), Err("40001".into()));
    assert_eq!(sum_ids_by_index(&client).await, Err("42P01".into()));

    client.batch_execute(CREATE_NOTES).await.unwrap();
    restart_owner(&test).await;
    assert_eq!(sum_ids_by_index(&client).await, Ok(30_000 * 30_001 / 2));
}
