//! Ownership by load.

use std::cell::Cell;

use celldb_control::get_status;
use celldb_control::status::RegionStatus;
use futures_util::future::join_all;

use crate::harness::{TestRegion, connect, wait_until, write_value};

/// Counts rows and increments a value until `is_done`. Any error fails the test.
async fn run_transactions(url: &str, row_count: i32, is_done: &Cell<bool>) {
    write_value(url, 0).await;
    let mut client = connect(url).await.unwrap();
    let mut expected = 0;
    while !is_done.get() {
        expected += 1;
        let transaction = client.transaction().await.unwrap();
        let count = "SELECT count(*) FROM generate_series(1, $1::integer)";
        let row = transaction.query_one(count, &[&row_count]).await.unwrap();
        assert_eq!(row.get::<_, i64>(0), i64::from(row_count));
        let row = transaction.query_one("UPDATE item SET value = value + 1 RETURNING value", &[]);
        assert_eq!(row.await.unwrap().get::<_, i32>(0), expected);
        transaction.commit().await.unwrap();
    }
}

fn find_owner(status: &RegionStatus, name: &str) -> Option<String> {
    status.find_database(name).unwrap().owner.clone()
}

#[tokio::test]
async fn busy_node_sheds_other_groups_without_control_or_errors() {
    let test = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.group_count = 12;
        config.cells[0].settings.busy_cpu_percent = 5;
    })
    .await;
    let names: Vec<_> = (0..12).map(|index| format!("tenant{index}")).collect();
    let urls = test.create_database(&names.join(" ")).await;
    test.region.kill_node(&test.get_config().control.name).unwrap();
    let read_status = async || get_status(test.get_config()).await.unwrap();
    wait_until("each node has four groups", async || {
        let mut nodes = read_status().await.nodes.into_iter();
        nodes.all(|node| !node.name.contains("compute") || node.owned_group_count == 4)
    })
    .await;

    let status = read_status().await;
    let busy_node = find_owner(&status, &names[0]);
    let neighbours: Vec<_> = (names.iter().zip(urls.lines()))
        .filter(|(name, _)| find_owner(&status, name) == busy_node)
        .collect();
    let [hot, locked, first, second] = neighbours[..] else { panic!("{neighbours:?}") };
    let lock_holder = connect(locked.1).await.unwrap();
    lock_holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();

    let is_done = Cell::new(false);
    let loads = [(hot, 3_000_000), (locked, 40_000), (first, 20_000), (second, 20_000)];
    let clients = loads.map(|((_, url), row_count)| run_transactions(url, row_count, &is_done));
    let observer = async {
        wait_until("a neighbour has moved", async || {
            let status = read_status().await;
            let mut owners = [first, second].into_iter().map(|(name, _)| find_owner(&status, name));
            owners.any(|owner| owner.is_some() && owner != busy_node)
        })
        .await;
        is_done.set(true);
    };
    tokio::join!(join_all(clients), observer);

    let status = read_status().await;
    assert_eq!(find_owner(&status, hot.0), busy_node);
    assert_eq!(find_owner(&status, locked.0), busy_node);
    let row = lock_holder.query_one("SELECT pg_advisory_unlock(1)", &[]).await.unwrap();
    assert!(row.get::<_, bool>(0));
}
