//! Log nodes that share a small file system. Mounting it needs root; otherwise the tests skip.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use celldb_control::get_status;
use celldb_protocol::map::Role;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::io::Errno;
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;
use tokio_postgres::Client;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{TestRegion, connect, get_sqlstate, wait_until};
use crate::metrics::read_metric;

const ROWS_PER_MIB: i64 = 1024;
pub const DISK_FULL: &str = "53100";

/// Makes later mounts visible only to the calling thread and its children. Returns `None` if the
/// test must be skipped, which it never is in CI.
pub fn enter_mount_namespace() -> Option<()> {
    // SAFETY: `NEWNS` does not unshare the descriptor table.
    match unsafe { unshare_unsafe(UnshareFlags::NEWNS) } {
        Err(Errno::PERM) if std::env::var_os("CI").is_none() => {
            eprintln!("skipped: this process may not mount a file system");
            return None;
        }
        result => result.unwrap(),
    }
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
    Some(())
}

/// A file system that only the calling thread and its children see, so that it cannot outlive the
/// test.
pub struct SmallDisk(TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        enter_mount_namespace().map(|()| Self::mount_with_size(512))
    }

    /// Call [`enter_mount_namespace`] first.
    pub fn mount_with_size(size_mib: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = CString::new(format!("size={size_mib}m")).unwrap();
        mount("tmpfs", directory.path(), "tmpfs", MountFlags::empty(), &*options).unwrap();
        Self(directory)
    }

    pub fn get_free_mib(&self) -> u64 {
        let usage = statvfs(self.0.path()).unwrap();
        (usage.f_bavail * usage.f_frsize) >> 20
    }

    /// Creates the file `filler`, which takes all free space but `free_mib`.
    pub fn set_free_space(&self, free_mib: u64) {
        let usage = statvfs(self.0.path()).unwrap();
        let length = usage.f_bavail * usage.f_frsize - (free_mib << 20);
        let file = File::create_new(self.get_path("filler")).unwrap();
        fallocate(file, FallocateFlags::empty(), 0, length).unwrap();
    }

    async fn start_region(&self) -> TestRegion {
        TestRegion::start_with(1, |config, _| {
            // Under the default limit, the pre-written segments alone can fill this disk.
            config.cells[0].settings.log_disk_limit_mib = Some(128);
            for node in config.cells[0].nodes.iter_mut().filter(|node| node.role == Role::Log) {
                node.data_dir = self.get_path(&node.name);
            }
        })
        .await
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    /// Appends to the file `filler` until no block is free.
    pub fn fill_space(&self) {
        let mut file =
            File::options().create(true).append(true).open(self.get_path("filler")).unwrap();
        let block = vec![1; 1 << 20];
        let error = std::iter::repeat_with(|| file.write_all(&block)).find_map(Result::err);
        assert_eq!(error.unwrap().kind(), ErrorKind::StorageFull);
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        unmount(self.0.path(), UnmountFlags::DETACH).unwrap();
    }
}

/// 960 bytes that differ from those of the other rows of a page, so that it does not compress.
const ROW_DATA: &str =
    "decode(md5(id::text), 'hex') || substr($1::bytea, 1 + (id % 8)::integer * 944, 944)";

pub fn generate_incompressible_bytes() -> Vec<u8> {
    (0..1024u64).flat_map(|index| xxh3_64(&index.to_le_bytes()).to_le_bytes()).collect()
}

/// A table whose rows are numbered from 1.
struct Table {
    client: Client,
    acknowledged_row_count: i64,
}

impl Table {
    async fn create(region: &TestRegion) -> Self {
        let client = connect(&region.create_database("shop").await).await.unwrap();
        client.batch_execute("CREATE TABLE item (id bigint, data bytea)").await.unwrap();
        Self { client, acknowledged_row_count: 0 }
    }

    /// Returns `false` if the transaction was refused for lack of disk space.
    async fn try_insert_rows(&mut self, row_count: i64) -> bool {
        let (first_id, last_id) =
            (self.acknowledged_row_count + 1, self.acknowledged_row_count + row_count);
        let sql = format!(
            "INSERT INTO item SELECT id, {ROW_DATA}
             FROM generate_series({first_id}, {last_id}) AS id"
        );
        match self
            .client
            .execute(&sql, &[&generate_incompressible_bytes()])
            .await
            .map_err(get_sqlstate)
        {
            Ok(_) => self.acknowledged_row_count = last_id,
            Err(sqlstate) => assert_eq!(sqlstate, DISK_FULL),
        }
        self.acknowledged_row_count == last_id
    }

    async fn check_rows(&self) {
        let sql = format!(
            "SELECT count(*), count(DISTINCT id), max(id),
            count(*) FILTER (WHERE data = {ROW_DATA}) FROM item"
        );
        let row = self.client.query_one(&sql, &[&generate_incompressible_bytes()]).await.unwrap();
        assert_eq!(
            [0, 1, 2, 3].map(|index| row.get::<_, i64>(index)),
            [self.acknowledged_row_count; 4]
        );
    }
}

/// Restarts all nodes but the gateways, which keep the test's connection.
fn restart_cell(test: &TestRegion) {
    assert_eq!(test.region.reap_exited_nodes(), []);
    let nodes =
        || test.get_config().cells[0].nodes.iter().filter(|node| node.role != Role::Gateway);
    nodes().for_each(|node| test.region.kill_node(&node.name).unwrap());
    nodes().for_each(|node| test.region.start_node(&node.name).unwrap());
}

async fn wait_for_owners(test: &TestRegion) {
    wait_until("every group has an owner", async || {
        let cell = get_status(test.get_config()).await.unwrap().cells.remove(0);
        cell.map_version.is_some() && cell.groups.iter().all(|group| group.owner.is_some())
    })
    .await;
}

#[tokio::test]
async fn refuses_bulk_load_before_shared_disk_is_full() {
    let Some(disk) = SmallDisk::mount() else { return };
    let test = disk.start_region().await;
    let mut table = Table::create(&test).await;
    assert!(table.try_insert_rows(2 * ROWS_PER_MIB).await);
    // Three page files of this transaction would take more than the space above the reserve.
    assert!(!table.try_insert_rows(128 * ROWS_PER_MIB).await);
    while table.try_insert_rows(2 * ROWS_PER_MIB).await {}
    table.check_rows().await;
    assert_eq!(test.region.reap_exited_nodes(), []);
    for node in test.get_config().cells[0].list_nodes(Role::Log) {
        let log = fs::read_to_string(test.region.get_log_path(&node.name)).unwrap();
        assert!(!log.contains("waits for free disk space"), "{log}");
    }
}

#[tokio::test]
async fn refuses_commit_that_does_not_fit_and_accepts_smaller_one() {
    let Some(disk) = SmallDisk::mount() else { return };
    let test = disk.start_region().await;
    let mut table = Table::create(&test).await;
    for _ in 0..8 {
        assert!(table.try_insert_rows(2 * ROWS_PER_MIB).await);
    }
    disk.fill_space();
    while table.try_insert_rows(1).await {}
    // The reserve is 128 MiB. Even after the logs' truncation, a commit can have at most 13 MiB.
    let filler = File::options().write(true).open(disk.get_path("filler")).unwrap();
    filler.set_len(filler.metadata().unwrap().len().saturating_sub(152 << 20)).unwrap();
    wait_until("writes are accepted", async || table.try_insert_rows(1).await).await;
    let result =
        table.client.batch_execute("UPDATE item SET data = decode(repeat('7a', 960), 'hex')").await;
    assert_eq!(result.map_err(get_sqlstate), Err(DISK_FULL.to_owned()));
    table.check_rows().await;
}

#[tokio::test]
async fn serves_reads_and_restarts_on_disk_that_another_program_has_filled() {
    let Some(disk) = SmallDisk::mount() else { return };
    let test = disk.start_region().await;
    let mut table = Table::create(&test).await;
    assert!(table.try_insert_rows(2 * ROWS_PER_MIB).await);
    disk.fill_space();
    while table.try_insert_rows(1).await {}
    table.check_rows().await;

    for _ in 0..2 {
        disk.fill_space();
        restart_cell(&test);
        wait_for_owners(&test).await;
        table.check_rows().await;
    }

    fs::remove_file(disk.get_path("filler")).unwrap();
    wait_until("writes are accepted", async || table.try_insert_rows(1).await).await;
    test.wait_until_healthy().await;
    table.check_rows().await;
}

#[tokio::test]
async fn waits_for_space_after_emergency_space_is_used_up() {
    let Some(disk) = SmallDisk::mount() else { return };
    let test = disk.start_region().await;
    let mut table = Table::create(&test).await;
    assert!(table.try_insert_rows(2 * ROWS_PER_MIB).await);
    let log_nodes = || test.get_config().cells[0].list_nodes(Role::Log);
    for node in log_nodes() {
        test.region.kill_node(&node.name).unwrap();
        fs::remove_file(node.data_dir.join("emergency-space")).unwrap();
    }
    disk.fill_space();
    log_nodes().for_each(|node| test.region.start_node(&node.name).unwrap());
    let is_waiting = |name| {
        let log = fs::read_to_string(test.region.get_log_path(name)).unwrap();
        log.contains("a write waits for free disk space")
    };
    wait_until("a write waits", async || log_nodes().any(|node| is_waiting(&node.name))).await;

    restart_cell(&test);
    fs::remove_file(disk.get_path("filler")).unwrap();
    test.wait_until_healthy().await;
    wait_until("writes are accepted", async || table.try_insert_rows(1).await).await;
    table.check_rows().await;
}

#[tokio::test]
async fn serves_on_disk_that_is_smaller_than_planned_and_reports_it() {
    let Some(disk) = SmallDisk::mount() else { return };
    let test = TestRegion::start_with(1, |config, _| {
        let cell = &mut config.cells[0];
        cell.settings.planned_outage_hours = 24.0;
        (cell.settings.page_disk_mib, cell.settings.log_disk_limit_mib) = (500, Some(128));
        let node = cell.nodes.iter_mut().find(|node| node.name == "cell1-log-a1").unwrap();
        node.data_dir = disk.get_path(&node.name);
    })
    .await;
    let missing_bytes =
        read_metric(&test, "cell1-log-a1", "celldb_log_node_missing_disk_bytes", "").await;
    assert_eq!(missing_bytes, Some(f64::from((500 + 128 - 512) << 20)));
    assert!(Table::create(&test).await.try_insert_rows(1).await);
}

#[tokio::test]
async fn disk_usage_metric_reaches_one_before_disk_is_full() {
    let Some(disk) = SmallDisk::mount() else { return };
    let test = disk.start_region().await;
    let read_usage = async || {
        read_metric(&test, "cell1-log-a1", "celldb_log_node_disk_usage_ratio", "").await.unwrap()
    };
    assert!(read_usage().await < 0.8);
    disk.fill_space();
    let filler = File::options().write(true).open(disk.get_path("filler")).unwrap();
    filler.set_len(filler.metadata().unwrap().len() - (64 << 20)).unwrap();
    wait_until("the metric counts the reserve", async || (1.0..1.3).contains(&read_usage().await))
        .await;
}
