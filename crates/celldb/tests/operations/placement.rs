//! A cell whose tenants outgrow their log nodes or their group, and that rebalances under load.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;

use celldb_placement::utilization::CellUtilization;
use celldb_protocol::map::Role;
use celldb_protocol::{CellMap, GroupId, ZONE_COUNT};

use crate::harness::{TestRegion, connect, list_files, wait_until};
use crate::move_workload::{Workload, create_tables};
use crate::restore::enable_archive;

const PAGE_DISK_MIB: u64 = 16;
const TENANT_MIB: usize = 9;

/// Returns a region with two databases per group, and their URLs in the order of their identifiers.
async fn start_region(page_disk_mib: u64) -> (TestRegion, Vec<String>) {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        let settings = &mut config.cells[0].settings;
        (settings.page_disk_mib, settings.planned_size_mib) = (page_disk_mib, 1.0);
    })
    .await;
    let urls = region.create_database("a b c d e f g h i j k l").await;
    (region, urls.lines().map(str::to_owned).collect())
}

/// Starts to write to the database at `url`, and then adds `TENANT_MIB` that do not compress.
async fn grow_tenant(url: &str) -> Workload {
    create_tables(url, 1).await;
    let workload = Workload::start(&[url.to_owned(), url.to_owned()], 1).await;
    insert_documents(url).await;
    workload
}

async fn insert_documents(url: &str) {
    let client = connect(url).await.unwrap();
    client.batch_execute("CREATE TABLE documents (body bytea)").await.unwrap();
    let sql = "INSERT INTO documents SELECT decode(string_agg(md5(random()::text), ''), 'hex')
        FROM generate_series(0, 65535) AS n GROUP BY n / 4096";
    for _ in 0..TENANT_MIB {
        client.batch_execute(sql).await.unwrap();
    }
}

fn list_groups(map: &CellMap) -> Vec<GroupId> {
    map.databases.values().map(|entry| entry.group).collect()
}

async fn wait_until_separated(region: &TestRegion, groups: [GroupId; 2]) {
    wait_until("no node has the pages of both groups", async || {
        let map = region.read_map("cell1").await;
        let [first, second] = groups.map(|group| &map.groups[&group].members);
        let page_replicas = || first.iter().chain(second).filter(|member| member.keeps_pages);
        page_replicas().count() == 2 * ZONE_COUNT
            && page_replicas().all(|member| !(first.contains(member) && second.contains(member)))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn separates_groups_that_outgrow_their_nodes_without_control() {
    let (region, urls) = start_region(PAGE_DISK_MIB).await;
    region.region.kill_node("control").unwrap();
    let map = region.read_map("cell1").await;
    let groups = list_groups(&map);
    let shares_nodes =
        |index: &usize| map.groups[&groups[*index]].members == map.groups[&groups[0]].members;
    let index = (1..urls.len()).find(shares_nodes).unwrap();
    assert_ne!(groups[0], groups[index]);
    let workloads = [grow_tenant(&urls[0]).await, grow_tenant(&urls[index]).await];

    wait_until_separated(&region, [groups[0], groups[index]]).await;
    for (workload, url) in workloads.into_iter().zip([&urls[0], &urls[index]]) {
        workload.wait_for_commits().await;
        workload.verify(url).await;
    }
    let map = region.read_map("cell1").await;
    assert!(CellUtilization::new(&map).nodes.values().all(|node| node.page_space < 1.0));
    region.wait_until_healthy().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebalance_keeps_transactions_and_session_locks() {
    let region = TestRegion::start_with(1, |config, _| {
        let settings = &mut config.cells[0].settings;
        (settings.page_disk_mib, settings.planned_size_mib) = (PAGE_DISK_MIB, 1.0);
        // A pause of the machine must not count as a failure, which does end these sessions.
        settings.failure_timeout_ms = 3000;
    })
    .await;
    let urls = region.create_database("a b c d").await;
    let urls = [0, 3].map(|index| urls.lines().nth(index).unwrap());
    let groups = list_groups(&region.read_map("cell1").await);
    let is_done = Cell::new(false);
    let run_transactions = async |url| {
        let client = connect(url).await.unwrap();
        client
            .batch_execute("SELECT pg_advisory_lock(1); CREATE TABLE items (id int)")
            .await
            .unwrap();
        while !is_done.get() {
            client.batch_execute("BEGIN; INSERT INTO items VALUES (1)").await.unwrap();
            client.batch_execute("SELECT pg_sleep(0.3); COMMIT").await.unwrap();
        }
        let row = client.query_one("SELECT pg_advisory_unlock(1)", &[]).await.unwrap();
        assert!(row.get::<_, bool>(0));
    };
    let cause_rebalance = async {
        for url in urls {
            insert_documents(url).await;
        }
        wait_until_separated(&region, [groups[0], groups[3]]).await;
        is_done.set(true);
    };
    tokio::join!(run_transactions(urls[0]), run_transactions(urls[1]), cause_rebalance);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn separates_tenants_that_outgrow_their_group() {
    let (region, urls) = start_region(PAGE_DISK_MIB).await;
    let groups = list_groups(&region.read_map("cell1").await);
    assert_eq!(groups[0], groups[6]);
    let workloads = [grow_tenant(&urls[0]).await, grow_tenant(&urls[6]).await];

    wait_until("the tenants are in different groups", async || {
        let map = region.read_map("cell1").await;
        let tenants = map.databases.values().filter(|entry| ["a", "g"].contains(&&*entry.name));
        matches!(tenants.collect::<Vec<_>>()[..], [first, second] if first.group != second.group)
    })
    .await;
    assert_eq!(region.run("db list").await.unwrap().lines().count(), urls.len());
    for (workload, (name, url)) in workloads.into_iter().zip([("a", &urls[0]), ("g", &urls[6])]) {
        workload.wait_for_commits().await;
        let entry_count = workload.verify(url).await.entries.len() as i64;
        wait_until("a restore has every row", async || {
            let Ok(url) = region.run(&format!("db restore {name} copy")).await else {
                return false;
            };
            let client = connect(url.trim_end()).await.unwrap();
            let row = client.query_one("SELECT count(*) FROM entries", &[]).await.unwrap();
            region.run("db delete copy").await.unwrap();
            row.get::<_, i64>(0) == entry_count
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_aborted_move_out_of_oversized_group() {
    // The group exceeds a quarter of a disk, but not the 75% at which a rebalance would change its
    // members, which ends its transactions.
    let (region, urls) = start_region(3 * PAGE_DISK_MIB).await;
    let mut lock_holders = Vec::new();
    for url in [&urls[0], &urls[6]] {
        let client = connect(url).await.unwrap();
        client.batch_execute("BEGIN; SELECT pg_advisory_lock(1)").await.unwrap();
        lock_holders.push(client);
    }
    for url in [&urls[0], &urls[6]] {
        let workload = grow_tenant(url).await;
        workload.wait_for_commits().await;
        workload.verify(url).await;
    }
    let find_moving_name = async || {
        let map = region.read_map("cell1").await;
        let database = map.moves.outgoing.keys().next();
        database.map(|database| map.databases[database].name.clone())
    };
    wait_until("the move has begun", async || find_moving_name().await.is_some()).await;
    // The transaction aborts the move too, but only after a minute. Then there is nothing to cancel.
    let name = find_moving_name().await.unwrap();
    region.run(&format!("db move --cancel {name}")).await.ok();
    wait_until("the status shows the aborted move", async || {
        let status = region.run("status").await.unwrap_or_else(|output| output);
        status.contains(&format!("CANNOT MOVE {name} out of its oversized group: "))
    })
    .await;
    for client in lock_holders {
        let row = client.query_one("SELECT pg_advisory_unlock(1)", &[]).await.unwrap();
        assert!(row.get::<_, bool>(0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn returns_disk_space_of_dropped_table() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let workload = grow_tenant(&url).await;
    let client = connect(&url).await.unwrap();
    for _ in 0..2 {
        client.batch_execute("INSERT INTO documents SELECT body FROM documents").await.unwrap();
    }
    let count_mib_per_zone = || {
        let nodes = region.get_config().cells[0].list_nodes(Role::Log);
        let paths = nodes.flat_map(|node| list_files(&node.data_dir.join("pages")));
        let block_count: u64 =
            paths.flat_map(|path| path.metadata()).map(|file| file.blocks()).sum();
        (block_count as usize * 512 / ZONE_COUNT) >> 20
    };
    wait_until("the pages are stored", async || count_mib_per_zone() >= 3 * TENANT_MIB).await;
    client.batch_execute("DROP TABLE documents").await.unwrap();
    wait_until("the space is returned", async || count_mib_per_zone() < TENANT_MIB).await;
    workload.verify(&url).await;
}
