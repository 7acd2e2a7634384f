//! A cell uses only its own histories, also among those of format 1.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_config::{ArchiveLocation, NodeConfig};
use celldb_protocol::map::Role;

use super::mock_s3::{MockS3, Verdict};
use super::{
    add_entries, create_source, enable_archive, get_archive_path, list_log_nodes, read_metric,
    rebuild_region, restore, wait_until_archived,
};
use crate::harness::{TestRegion, connect, list_files, read_value, wait_until, write_value};
use crate::rollbacks::{wait_for_alert, wait_for_failed_status, wait_for_refusal};
use crate::snapshots::{remove_flush_proofs, restore_snapshots, select_nodes, take_snapshots};

/// The log nodes of a cell in which `shop` has 302 entries, and a location with two histories in
/// format 1. In the cell's own, `shop` has 1 entry at `FIRST_ENTRY_TIME` and 301 at the end. In that
/// of another region, a newer `shop` has 7.
const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/archive-1.tar.gz");
const OWN_HISTORY: &str = "e002fa1a8248af8f";
const FOREIGN_HISTORY: &str = "a36521a36dfa5187";
const FIRST_ENTRY_TIME: &str = "--time 2027-01-08T03:58:05.890Z";
const FIRST_ENTRY_LSN: &str = "--lsn 5";

/// Extracts `members` of the fixture, or all of it.
async fn start_from_fixture(members: &[&str]) -> TestRegion {
    TestRegion::start_with(1, |config, directory| {
        let mut command = Command::new("tar");
        command.args(["-xzf", FIXTURE_PATH, "-C"]).arg(directory).args(members);
        assert!(command.status().unwrap().success());
        let cell = &mut config.cells[0];
        cell.archive = Some(ArchiveLocation::Directory(directory.join("archive/cell1")));
        (cell.settings.archive_interval_ms, cell.settings.restore_window_days) = (100, 36_500.0);
    })
    .await
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    list_files(directory).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

async fn assert_refused(region: &TestRegion) {
    let files = read_files(&get_archive_path(region));
    add_entries(&create_source(region).await, 2).await;
    wait_until("every log node refuses", async || read_metric(region, "usable").await == [0.0; 9])
        .await;
    for arguments in ["db restore shop copy", "db list --archived"] {
        let error = region.run(arguments).await.unwrap_err();
        assert!(
            error.starts_with("error: the archive of cell1 belongs to another cell"),
            "{error}"
        );
    }
    assert!(read_files(&get_archive_path(region)) == files, "the cell changed the archive");
}

#[tokio::test]
async fn refuses_archive_of_other_incarnation_and_recovers_when_it_is_moved_away() {
    let region = TestRegion::start_with(1, enable_archive).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    rebuild_region(&region).await;
    assert_refused(&region).await;

    let path = get_archive_path(&region);
    fs::rename(&path, path.with_extension("old")).unwrap();
    wait_until_archived(&region, 2).await;
}

#[tokio::test]
async fn continues_own_history_of_format_1_and_ignores_foreign_one() {
    let region = start_from_fixture(&[]).await;
    let path = get_archive_path(&region).join("cell1");
    let foreign_files = read_files(&path.join(FOREIGN_HISTORY));
    wait_until_archived(&region, 302).await;
    wait_until("the migration ends", async || !path.join(OWN_HISTORY).join("state").exists()).await;

    // Passwords derive from the control secret, which is new.
    let url = region.run("db rotate-password shop").await.unwrap();
    add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    wait_until_archived(&region, 303).await;
    assert_eq!(restore(&region, FIRST_ENTRY_LSN).await, Ok(1));
    assert_eq!(restore(&region, "--lsn 10").await, Ok(301));
    // This state needs a base and segments of format 1, and a batch of the current format.
    assert_eq!(restore(&region, "--lsn 11").await, Ok(302));
    region.run("db delete shop").await.unwrap();
    assert_eq!(restore(&region, "").await, Ok(303));

    for name in ["gaps_total", "damage_total"] {
        assert_eq!(read_metric(&region, name).await, [0.0; 9], "{name}");
    }
    assert!(read_files(&path.join(FOREIGN_HISTORY)) == foreign_files);
    for path in list_log_nodes(&region).map(|node| &node.data_dir).chain([&path]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700, "{path:?}");
    }
}

#[tokio::test]
async fn restores_history_of_format_1_only_after_adoption_by_name() {
    let region = start_from_fixture(&["archive"]).await;
    assert_refused(&region).await;
    region.run("db delete shop").await.unwrap();

    region.run(&format!("archive adopt --cell cell1 {OWN_HISTORY}")).await.unwrap();
    assert_eq!(restore(&region, "--allow-stale").await, Ok(301));
    assert_eq!(restore(&region, FIRST_ENTRY_TIME).await, Ok(1));
    wait_until("every log node archives", async || {
        read_metric(&region, "usable").await == [1.0; 9]
    })
    .await;
}

/// Restarts every process, and passes the cell's nodes to `edit_directories` while all are down.
async fn restart_region(region: &TestRegion, edit_directories: impl FnOnce(&[&NodeConfig])) {
    let list_names = || region.get_config().list_processes().map(|process| process.name);
    list_names().for_each(|name| region.region.kill_node(name).unwrap());
    edit_directories(&select_nodes(region, |_| true));
    list_names().for_each(|name| region.region.start_node(name).unwrap());
    region.region.wait_until_serving().await.unwrap();
}

/// Leaves the archive as the only evidence of the rollback.
fn roll_back_machines(nodes: &[&NodeConfig]) {
    restore_snapshots(nodes);
    remove_flush_proofs(nodes);
}

#[tokio::test]
async fn treats_cell_on_old_snapshots_as_new_incarnation() {
    let region = TestRegion::start_with(1, enable_archive).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    let url = region.run("db url shop").await.unwrap();
    let early_option = format!("--time {}", Timestamp::now());
    restart_region(&region, take_snapshots).await;
    add_entries(&connect(url.trim_end()).await.unwrap(), 50).await;
    write_value(&region.create_database("lost").await, 7).await;
    wait_until_archived(&region, 55).await;
    let restore_value = async |name| {
        let url = region.run(&format!("db restore {name} copy")).await?;
        let value = read_value(url.trim_end()).await;
        region.run("db delete copy").await.and(value)
    };
    wait_until("the database is archived", async || restore_value("lost").await == Ok(7)).await;

    restart_region(&region, roll_back_machines).await;
    wait_for_refusal(url.trim_end()).await;
    region.run("accept-state --cell cell1").await.unwrap();
    region.region.wait_until_serving().await.unwrap();
    write_value(&region.create_database("later").await, 3).await;
    add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    wait_until("every log node refuses", async || read_metric(&region, "usable").await == [0.0; 9])
        .await;
    let mut error = String::new();
    wait_until("control knows the new history", async || {
        region.run("db list --archived").await.map_err(|message| error = message).is_err()
    })
    .await;
    let (_, command) = error.split_once("`celldb ").unwrap();
    let result = restore(&region, "").await;
    let is_refusal = |error: &String| {
        error.ends_with(command) || error.ends_with("database \"shop\" has no base yet\n")
    };
    assert!(result.as_ref().map_or_else(is_refusal, |count| matches!(count, 5 | 6)), "{result:?}");

    // The backups continue by themselves, but all that precedes them needs the adoption.
    wait_until_archived(&region, 6).await;
    wait_until("the database is archived", async || restore_value("later").await == Ok(3)).await;
    assert_eq!(read_metric(&region, "usable").await, [0.0; 9]);
    assert!(restore(&region, &early_option).await.unwrap_err().ends_with(command));
    assert!(restore_value("lost").await.unwrap_err().ends_with(command));
    assert!(region.run("db list --archived").await.unwrap_err().ends_with(command));

    region.run(command.trim_end_matches(['`', '\n'])).await.unwrap();
    wait_until("the alert ends", async || read_metric(&region, "usable").await == [1.0; 9]).await;
    assert_eq!(restore(&region, "").await, Ok(6));
    assert_eq!(restore(&region, &early_option).await, Ok(5));
    assert_eq!(restore_value("later").await, Ok(3));
    assert_eq!(restore_value("--allow-stale lost").await, Ok(7));
}

#[tokio::test]
async fn notices_old_snapshots_whose_log_has_passed_head_during_outage() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    let url = region.run("db url shop").await.unwrap();
    restart_region(&region, take_snapshots).await;
    add_entries(&connect(url.trim_end()).await.unwrap(), 50).await;
    wait_until_archived(&region, 55).await;

    store.set_rule(|_| Verdict::Deny);
    restart_region(&region, roll_back_machines).await;
    // These commits pass the head, and the takeovers pass its epoch.
    for _ in 0..4 {
        let client = connect(url.trim_end()).await.unwrap();
        for _ in 0..5 {
            add_entries(&client, 1).await;
        }
        let owners = || region.get_config().cells[0].list_nodes(Role::Compute);
        owners().for_each(|node| region.restart_node(&node.name));
        region.region.wait_until_serving().await.unwrap();
    }
    // A cold start ends 10 s after the first takeover.
    tokio::time::sleep(Duration::from_secs(12)).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until("the cell has left its history", async || {
        let result = region.run("db list --archived").await;
        result.is_err_and(|error| error.contains("earlier incarnation"))
    })
    .await;

    wait_for_failed_status(&region, "accept-state --cell cell1").await;
    wait_for_alert(&region, "celldb_cell_rolled_back").await;
    let client = connect(url.trim_end()).await.unwrap();
    add_entries(&client, 1).await;
    region.run("accept-state --cell cell1").await.unwrap();
    add_entries(&client, 1).await;
    region.run("status --wait 50").await.unwrap();
    wait_until_archived(&region, 27).await;
}
