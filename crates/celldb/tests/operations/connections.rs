//! Listing and ending the connections of one database.

use crate::harness::{TestRegion, connect, get_sqlstate, wait_until};

#[tokio::test]
async fn only_the_owner_and_the_operator_see_and_end_connections() {
    let region = TestRegion::start(1).await;
    let (url, other_url) =
        (region.create_database("shop").await, region.create_database("other").await);
    let (holder, idle) = (connect(&url).await.unwrap(), connect(&url).await.unwrap());
    let pid: i32 = holder.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    holder.batch_execute("BEGIN;\nSELECT 'secret', pg_advisory_lock(1)").await.unwrap();
    let terminate = format!("SELECT pg_terminate_backend({pid})");
    let is_visible = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'BEGIN%')";

    let other_tenant = connect(&other_url).await.unwrap();
    for query in [&terminate, is_visible, "SELECT EXISTS (TABLE pg_locks)"] {
        assert!(!other_tenant.query_one(query, &[]).await.unwrap().get::<_, bool>(0), "{query}");
    }
    let reader_url = region.run("db url --read-only shop").await.unwrap();
    wait_until("the URL works", async || connect(reader_url.trim_end()).await.is_ok()).await;
    let reader = connect(reader_url.trim_end()).await.unwrap();
    assert!(!reader.query_one(is_visible, &[]).await.unwrap().get::<_, bool>(0));
    assert_eq!(
        reader.batch_execute(&terminate).await.map_err(get_sqlstate),
        Err("42501".to_owned())
    );

    let listing = region.run("db connections shop").await.unwrap();
    let oldest = listing.lines().nth(1).unwrap();
    assert!(
        oldest.starts_with(&pid.to_string()) && oldest.contains("idle in transaction"),
        "{listing}"
    );
    assert!(oldest.contains("BEGIN; SELECT 'secret'"), "{listing}");
    let disconnect_holder = format!("db disconnect --pid {pid} shop");
    assert_eq!(region.run(&disconnect_holder).await.unwrap(), format!("{pid}\n"));
    wait_until("the holder is disconnected", async || holder.is_closed()).await;
    assert!(
        region.run(&disconnect_holder).await.unwrap_err().contains("no connection with the PID")
    );
    idle.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();

    region.run("db disconnect shop").await.unwrap();
    wait_until("all are disconnected", async || idle.is_closed() && reader.is_closed()).await;
    other_tenant.batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn lists_and_ends_connections_at_their_limit() {
    let region = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.max_database_connections = 1;
    })
    .await;
    let url = region.create_database("shop").await;
    let mut clients = Vec::new();
    while let Ok(client) = connect(&url).await {
        let sql = "SELECT length(set_config('application_name', repeat('x', 70000), false))";
        assert_eq!(client.query_one(sql, &[]).await.unwrap().get::<_, i32>(0), 63);
        clients.push(client);
    }
    assert_eq!(region.run("db connections shop").await.unwrap().lines().count(), 1 + 3);
    region.run("db disconnect shop").await.unwrap();
    wait_until("all are disconnected", async || clients.iter().all(|client| client.is_closed()))
        .await;
}

#[tokio::test]
async fn a_deletion_does_not_deny_the_commit_of_a_request_in_flight() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let (writer, observer) = (connect(&url).await.unwrap(), connect(&url).await.unwrap());
    let request = writer.batch_execute("CREATE TABLE payments (); COMMIT; SELECT pg_sleep(600)");
    let delete_database = async {
        let has_committed = async || observer.batch_execute("TABLE payments").await.is_ok();
        wait_until("the table exists", has_committed).await;
        region.run("db delete shop").await.unwrap();
    };
    let (result, ()) = tokio::join!(request, delete_database);
    assert_eq!(result.map_err(get_sqlstate), Err("08007".to_owned()));
}
