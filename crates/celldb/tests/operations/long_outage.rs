//! A scale model of a cell without a zone, in which each log node has a small disk of its own.
//!
//! As in a planned cell, a disk holds the log limit and the pages that remain after the loss of one
//! more node, but not a second copy of them. An hour is a number of bytes written, so the model does
//! not depend on the machine's speed. Mounting the disks needs root; otherwise the tests skip.

use std::fs;
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_control::get_status;
use celldb_control::status::{LogStatus, NodeStatus};
use celldb_protocol::map::Role;
use futures_util::future::join_all;
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::full_disk::{
    DISK_FULL, SmallDisk, enter_mount_namespace, generate_incompressible_bytes,
};
use crate::harness::{TestRegion, connect, get_sqlstate, replace_hosts, wait_until};
use crate::restore::enable_archive;

const LOG_NODE_COUNT: usize = 9;
/// 146 MiB are usable.
const DISK_MIB: u64 = 176;
const LOG_LIMIT_MIB: u64 = 48;
/// One per placement group.
const TENANT_COUNT: usize = 6;
/// Each row fills a page, so a tenant has 24 MiB.
const ROW_COUNT: i64 = 6000;
const DOCUMENT_BODY: &str = "decode(md5(id::text), 'hex') || substr($1::bytea, 1, 3824)";
const ROWS_PER_COMMIT: usize = 100;
/// Per tenant. 24 hours fill three eighths of the log limit.
const BYTES_PER_HOUR: usize = 128 << 10;

struct Tenant {
    client: Client,
    acknowledged_write_count: i32,
}

impl Tenant {
    /// Connects through the gateway of zone a, which never fails.
    async fn create(test: &TestRegion, name: &str) -> Self {
        let gateway = test.get_config().cells[0].list_nodes(Role::Gateway).next().unwrap();
        let url = test.create_database(name).await;
        let url = replace_hosts(&url, gateway.client_address.as_ref().unwrap());
        let client = connect(&url).await.unwrap();
        let sql = "CREATE TABLE documents (id bigint, body bytea);
            CREATE TABLE state (write_count integer, body text);
            INSERT INTO state VALUES (0, '')";
        client.batch_execute(sql).await.unwrap();
        Self { client, acknowledged_write_count: 0 }
    }

    async fn load_documents(&self) {
        for first_id in (1..=ROW_COUNT).step_by(ROWS_PER_COMMIT) {
            let sql = format!(
                "INSERT INTO documents SELECT id, {DOCUMENT_BODY}
                 FROM generate_series({first_id}, {first_id} + {ROWS_PER_COMMIT} - 1) AS id"
            );
            self.client.execute(&sql, &[&generate_incompressible_bytes()]).await.unwrap();
        }
    }

    /// Adds about `byte_count` bytes to the log, and none to the pages.
    async fn write_bytes(&mut self, byte_count: usize) -> Result<(), String> {
        let digit = self.acknowledged_write_count % 10;
        let sql = format!(
            "UPDATE state SET write_count = write_count + 1, body = repeat('{digit}', {byte_count})"
        );
        self.client.batch_execute(&sql).await.map_err(get_sqlstate)?;
        self.acknowledged_write_count += 1;
        Ok(())
    }

    async fn check_rows(&self) {
        let sql = format!(
            "SELECT count(DISTINCT id), (SELECT write_count FROM state)
            FROM documents WHERE body = {DOCUMENT_BODY}"
        );
        let row = self.client.query_one(&sql, &[&generate_incompressible_bytes()]).await.unwrap();
        assert_eq!((row.get(0), row.get(1)), (ROW_COUNT, self.acknowledged_write_count));
    }
}

struct ScaleModel {
    test: TestRegion,
    tenants: Vec<Tenant>,
    /// In the order of the log nodes.
    disks: Vec<SmallDisk>,
}

impl ScaleModel {
    async fn start(log_limit_mib: u64) -> Option<Self> {
        Self::start_with_plan(log_limit_mib, 0.0).await
    }

    async fn start_with_plan(log_limit_mib: u64, planned_outage_hours: f64) -> Option<Self> {
        enter_mount_namespace()?;
        let disks: Vec<_> =
            (0..LOG_NODE_COUNT).map(|_| SmallDisk::mount_with_size(DISK_MIB)).collect();
        let test = TestRegion::start_with(1, |config, directory| {
            enable_archive(config, directory);
            let cell = &mut config.cells[0];
            cell.settings.log_disk_limit_mib = Some(log_limit_mib);
            cell.settings.planned_outage_hours = planned_outage_hours;
            cell.settings.compute_cache_mib = 8;
            cell.settings.log_cache_mib = Some(2);
            let log_nodes = cell.nodes.iter_mut().filter(|node| node.role == Role::Log);
            log_nodes.zip(&disks).for_each(|(node, disk)| node.data_dir = disk.get_path("node"));
        })
        .await;
        let mut tenants = Vec::new();
        for index in 0..TENANT_COUNT {
            let tenant = Tenant::create(&test, &format!("tenant{index}")).await;
            tenant.load_documents().await;
            tenants.push(tenant);
        }
        test.wait_until_healthy().await;
        let model = Self { test, tenants, disks };
        model.wait_for_short_logs(log_limit_mib / 4).await;
        Some(model)
    }

    fn list_failing_nodes(&self) -> impl Iterator<Item = &str> {
        let nodes = self.test.get_config().cells[0].nodes.iter();
        nodes.filter(|node| node.zone == "c").map(|node| node.name.as_str())
    }

    fn stop_zone(&self) {
        self.list_failing_nodes().for_each(|name| self.test.region.kill_node(name).unwrap());
    }

    fn start_zone(&self) {
        self.list_failing_nodes().for_each(|name| self.test.region.start_node(name).unwrap());
    }

    fn destroy_node(&self, name: &str) {
        self.test.region.kill_node(name).unwrap();
        fs::remove_dir_all(self.test.get_config().get_process(name).unwrap().data_dir).unwrap();
    }

    async fn write_for_hours(&mut self, hour_count: usize) {
        for _ in 0..hour_count {
            for tenant in &mut self.tenants {
                assert_eq!(tenant.write_bytes(BYTES_PER_HOUR).await, Ok(()));
            }
            // Copying a node's pages then takes several hours of the model, as it does at full size.
            sleep(Duration::from_millis(250)).await;
        }
    }

    async fn check_rows(&self) {
        join_all(self.tenants.iter().map(Tenant::check_rows)).await;
    }

    async fn list_nodes(&self) -> impl Iterator<Item = NodeStatus> {
        get_status(self.test.get_config()).await.unwrap().nodes.into_iter()
    }

    async fn list_logs(&self) -> impl Iterator<Item = LogStatus> {
        self.list_nodes().await.filter_map(|node| node.log)
    }

    async fn wait_for_short_logs(&self, max_mib: u64) {
        wait_until(&format!("no log exceeds {max_mib} MiB"), async || {
            self.list_logs().await.all(|log| log.log_bytes <= max_mib << 20)
        })
        .await;
    }
}

#[tokio::test]
async fn refuses_no_write_during_planned_outage_and_disk_replacement() {
    let Some(mut model) = ScaleModel::start(LOG_LIMIT_MIB).await else { return };
    model.stop_zone();
    model.write_for_hours(12).await;
    sleep(Duration::from_secs(2)).await;
    let restore_time = Timestamp::now();
    model.destroy_node("cell1-log-b1");
    model.write_for_hours(12).await;
    model.check_rows().await;

    model.start_zone();
    model.test.region.start_node("cell1-log-b1").unwrap();
    model.write_for_hours(8).await;
    model.test.wait_until_healthy().await;
    model.wait_for_short_logs(LOG_LIMIT_MIB / 4).await;

    model.destroy_node("cell1-log-a1");
    model.test.region.start_node("cell1-log-a1").unwrap();
    model.write_for_hours(8).await;
    model.test.wait_until_healthy().await;
    model.check_rows().await;

    let command = format!("db restore tenant0 restored --time {restore_time}");
    let client = connect(model.test.run(&command).await.unwrap().trim_end()).await.unwrap();
    Tenant { client, acknowledged_write_count: 12 }.check_rows().await;
}

#[tokio::test]
async fn load_leaves_space_of_planned_outage() {
    let Some(mut model) = ScaleModel::start_with_plan(LOG_LIMIT_MIB, 24.0).await else { return };
    model.stop_zone();
    wait_until("the load is refused", async || {
        model.tenants[0].write_bytes(300 << 10).await == Err(DISK_FULL.to_owned())
    })
    .await;
    let max_log_mib = model.list_logs().await.map(|log| log.log_bytes >> 20).max().unwrap();
    assert!(max_log_mib < LOG_LIMIT_MIB * 5 / 8, "the load has filled {max_log_mib} MiB");
    model.write_for_hours(8).await;

    model.start_zone();
    model.test.wait_until_healthy().await;
    assert_eq!(model.tenants[0].write_bytes(300 << 10).await, Ok(()));
    model.check_rows().await;
}

#[tokio::test]
async fn slows_heaviest_writers_past_plan_and_recovers_when_zone_returns() {
    // The disks fill before the logs reach this limit.
    let Some(mut model) = ScaleModel::start(128).await else { return };
    let mut light_tenant = Tenant::create(&model.test, "light").await;
    model.stop_zone();
    let write_until_refused = async |tenant: &mut Tenant| loop {
        match tenant.write_bytes(256 << 10).await {
            Ok(()) => sleep(Duration::from_millis(100)).await,
            Err(sqlstate) => break assert_eq!(sqlstate, DISK_FULL),
        }
    };
    join_all(model.tenants.iter_mut().map(write_until_refused)).await;
    for _ in 0..20 {
        assert_eq!(light_tenant.write_bytes(1000).await, Ok(()));
    }
    assert!(model.list_logs().await.all(|log| !log.is_disk_full));
    assert!(model.list_logs().await.any(|log| log.seconds_until_disk_full > Some(0)));

    // Another program leaves only a part of the reserve on the disks of zones a and b.
    model.disks[..6].iter().for_each(|disk| disk.set_free_space(16));
    wait_until("all writes are refused", async || {
        light_tenant.write_bytes(1).await == Err(DISK_FULL.to_owned())
    })
    .await;
    model.test.region.kill_node("cell1-compute-b1").unwrap();
    model.check_rows().await;

    model.test.region.start_node("cell1-compute-b1").unwrap();
    model.start_zone();
    model.test.wait_until_healthy().await;
    model.wait_for_short_logs(32).await;
    model.write_for_hours(8).await;
    model.check_rows().await;
}

#[tokio::test]
async fn defers_page_copy_until_it_fits() {
    let Some(mut model) = ScaleModel::start(LOG_LIMIT_MIB).await else { return };
    model.destroy_node("cell1-log-a1");
    // Beyond the reserve, this holds the pages of one of the node's two groups.
    model.disks[0].set_free_space(68);
    model.test.region.start_node("cell1-log-a1").unwrap();
    wait_until("the node reports the deferred copy", async || {
        let mut problems = model.list_nodes().await.flat_map(|node| node.problems);
        problems.any(|problem| problem.starts_with("has no space to copy"))
    })
    .await;
    model.write_for_hours(2).await;
    model.check_rows().await;

    fs::remove_file(model.disks[0].get_path("filler")).unwrap();
    model.test.wait_until_healthy().await;
    let log = fs::read_to_string(model.test.region.get_log_path("cell1-log-a1")).unwrap();
    assert!(!log.contains("waits for free disk space"), "{log}");
}
