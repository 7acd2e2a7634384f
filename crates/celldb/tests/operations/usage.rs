//! Usage counters, statement statistics, connection limits and suspension.

use futures_util::SinkExt;
use tokio_postgres::Client;

use crate::harness::{TestRegion, connect, get_sqlstate, read_value, wait_until, write_value};

async fn read_text(client: &Client, query: &str) -> String {
    client.query_one(&format!("SELECT ({query})::text"), &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn counts_rows_and_statements_without_their_literals() {
    let region = TestRegion::start(1).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    for statement in [
        "CREATE EXTENSION pg_stat_statements",
        "CREATE TABLE cards (id integer PRIMARY KEY, number text)",
        "INSERT INTO cards VALUES (1, '4242')",
        "INSERT INTO cards VALUES (2, '5555')",
        "BEGIN; DELETE FROM cards WHERE id = 1; ROLLBACK",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let inserts = "SELECT (query, calls, rows) FROM pg_stat_statements WHERE query LIKE 'INSERT%'";
    assert_eq!(read_text(&client, inserts).await, r#"("INSERT INTO cards VALUES ($1, $2)",2,2)"#);
    let tables = "SELECT (n_tup_ins, n_tup_upd, n_tup_del) FROM pg_stat_user_tables";
    assert_eq!(read_text(&client, tables).await, "(2,0,1)");
    assert_eq!(read_text(&client, "SELECT xact_rollback FROM pg_stat_database").await, "1");

    let reader =
        connect(region.run("db url --read-only shop").await.unwrap().trim()).await.unwrap();
    let visible = "SELECT count(*) FROM pg_stat_statements WHERE query LIKE '%cards%'";
    assert_eq!(read_text(&reader, visible).await, "0");

    let output = region.run("db usage shop").await.unwrap();
    let fields = Vec::from_iter(output.lines().nth(1).unwrap().split_whitespace());
    let [commit_count, log_bytes, stored_bytes] =
        [3, 5, 6].map(|index| fields[index].parse::<u64>().unwrap());
    assert!(commit_count >= 7 && log_bytes > 0 && stored_bytes > 0, "{output}");
}

#[tokio::test]
async fn limits_connections_except_those_of_operators() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let first = connect(&url).await.unwrap();
    first.batch_execute("ALTER DATABASE shop CONNECTION LIMIT 2").await.unwrap();
    let second = connect(&url).await.unwrap();
    assert_eq!(connect(&url).await.err().as_deref(), Some("53300"));
    assert_eq!(region.run("db connections shop").await.unwrap().lines().count(), 3);
    drop(second);
    wait_until("a closed connection no longer counts", async || connect(&url).await.is_ok()).await;
}

#[tokio::test]
async fn suspends_one_database_without_control_and_keeps_its_rows() {
    let region = TestRegion::start(1).await;
    let (url, other_url) =
        (region.create_database("shop").await, region.create_database("other").await);
    write_value(&url, 7).await;
    let client = connect(&url).await.unwrap();
    region.region.kill_node("control").unwrap();
    region.run("db suspend shop").await.unwrap();
    let error = client.batch_execute("UPDATE item SET value = 8").await.unwrap_err();
    assert!(error.is_closed() || get_sqlstate(error) == "55000");
    assert_eq!(read_value(&url).await, Err("55000".to_owned()));
    write_value(&other_url, 1).await;
    region.run("db resume shop").await.unwrap();
    assert_eq!(read_value(&url).await, Ok(7));
}

#[tokio::test]
async fn copies_rows_in_windows_encoding() {
    let region = TestRegion::start(1).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    client.batch_execute("CREATE TABLE payouts (payee text)").await.unwrap();
    let sink = client.copy_in("COPY payouts FROM STDIN (FORMAT csv, ENCODING 'WIN1252')").await;
    let mut sink = std::pin::pin!(sink.unwrap());
    sink.send(&b"Caf\xe9 \x80\n"[..]).await.unwrap();
    sink.finish().await.unwrap();
    assert_eq!(read_text(&client, "TABLE payouts").await, "Café €");
}
