//! Lost objects are noticed and replaced, and concern only their own cell.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use celldb_config::ArchiveLocation;
use celldb_protocol::map::Role;
use hyper::Method;

use super::mock_s3::{MockS3, Verdict};
use super::{
    add_entries, create_source, enable_archive, get_archive_path, list_log_nodes, list_objects,
    read_metric, restore, sum_metric, wait_until_archived, wait_until_current,
};
use crate::harness::{TestRegion, build_command, list_files, wait_until};

fn overwrite_file(path: &Path) {
    fs::write(path, "not an object of an archive").unwrap();
}

fn remove_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

#[tokio::test]
async fn rebases_emptied_directory_and_keeps_it_private() {
    let region = TestRegion::start_with(1, enable_archive).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    let path = get_archive_path(&region);
    fs::rename(&path, path.with_extension("old")).unwrap();
    wait_until("the loss is reported", async || sum_metric(&region, "damage_total").await > 0.0)
        .await;
    wait_until_archived(&region, 5).await;
    for path in list_objects(&region, "pages").into_iter().chain([path]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[tokio::test]
async fn scheduled_check_reports_and_replaces_each_kind_of_lost_object() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        config.cells[0].settings.archive_check_interval_ms = 500;
    })
    .await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let mut entry_count = 0;
    for directory in ["changes/1", "pages/1", "bases/1"] {
        for damage_file in [overwrite_file, remove_file] {
            let old_changes = list_objects(&region, "changes/1");
            add_entries(&client, 1).await;
            entry_count += 1;
            // Otherwise the new object may have only records that precede the base.
            wait_until_current(&region).await;
            wait_until("the entry is compacted", async || {
                let changes = list_objects(&region, "changes/1");
                changes.len() > old_changes.len() && list_objects(&region, "segments/1").is_empty()
            })
            .await;
            let damage_count = sum_metric(&region, "damage_total").await;
            list_objects(&region, directory).iter().for_each(|path| damage_file(path));
            wait_until(&format!("the damage in {directory} is reported"), async || {
                sum_metric(&region, "damage_total").await > damage_count
            })
            .await;
            wait_until_archived(&region, entry_count).await;
        }
    }
}

#[tokio::test]
async fn restores_beside_unreadable_archive_of_other_cell() {
    let region = TestRegion::start_with(2, |config, directory| {
        enable_archive(config, directory);
        config.cells[1].archive = Some(ArchiveLocation::Directory(directory.join("other")));
        config.cells[1].settings.archive_interval_ms = 100;
    })
    .await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    let time_option = format!("--cell cell1 --time {}", celldb_archive::Timestamp::now());
    region.create_database("--cell cell2 other").await;
    let list_archived = async |cell| region.run(&format!("db list --archived --cell {cell}")).await;
    wait_until("cell2 is archived", async || list_archived("cell2").await == Ok("other\n".into()))
        .await;
    // Its log nodes would repair the archive.
    for node in region.get_config().cells[1].list_nodes(Role::Log) {
        region.region.kill_node(&node.name).unwrap();
    }
    list_files(&region.directory.path().join("other")).iter().for_each(|path| overwrite_file(path));

    assert_eq!(restore(&region, "--cell cell1").await, Ok(5));
    let error = list_archived("cell2").await.unwrap_err();
    assert!(error.ends_with("it is truncated or damaged\n"), "{error}");

    region.run("db delete shop").await.unwrap();
    wait_until("the deletion is archived", async || list_archived("cell1").await == Ok("".into()))
        .await;
    assert_eq!(restore(&region, &time_option).await, Ok(5));
    // The name may have been used again in cell2, so only the operator can tell which is meant.
    let error = restore(&region, "--cell cell1").await.unwrap_err();
    assert!(error.contains("--source-cell cell1 ignores the other cells"), "{error}");
    assert_eq!(restore(&region, "--cell cell1 --source-cell cell1").await, Ok(5));
}

#[tokio::test]
async fn lists_what_remains_of_lost_cell_and_fails_for_missing_group() {
    let region = TestRegion::start_with(1, enable_archive).await;
    region.create_database("first second").await;
    wait_until("every group is archived", async || {
        read_metric(&region, "time_seconds").await.iter().all(|&time| time > 0.0)
    })
    .await;
    // Each writer learns of the other groups' heads within a few rounds.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    list_log_nodes(&region).for_each(|node| region.region.kill_node(&node.name).unwrap());
    fs::remove_dir_all(list_objects(&region, "heads/1")[0].parent().unwrap()).unwrap();

    let mut command = build_command(["db", "list", "--archived", "--config"]);
    let output = command.arg(region.region.get_config_path()).output().await.unwrap();
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(1), &b"second\n"[..]));
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(error.ends_with("it has only 5 of the groups\n"), "{error}");
}

async fn wait_for_damage(region: &TestRegion) {
    wait_until("the damage is reported", async || sum_metric(region, "damage_total").await > 0.0)
        .await;
}

#[tokio::test]
async fn reports_and_replaces_object_that_store_cannot_read() {
    let (region, store) =
        MockS3::start_region(|settings| settings.archive_check_interval_ms = 500).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    wait_until("the entries are compacted", async || !store.has_objects("segments/1")).await;
    let keys = [store.list_keys("changes/1"), store.list_keys("pages/1")].concat();
    store.set_rule(move |operation| {
        match operation.method == Method::GET && keys.contains(&operation.key) {
            true => Verdict::Deny,
            false => Verdict::Serve,
        }
    });
    wait_for_damage(&region).await;
    wait_until_archived(&region, 5).await;
}

#[tokio::test]
async fn reports_bucket_that_returns_empty_after_restart_of_log_nodes() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    store.set_rule(|_| Verdict::Deny);
    list_log_nodes(&region).for_each(|node| region.region.kill_node(&node.name).unwrap());
    store.delete_all_objects();
    store.set_rule(|_| Verdict::Serve);
    list_log_nodes(&region).for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    wait_for_damage(&region).await;
    wait_until_archived(&region, 5).await;
}

#[tokio::test]
async fn restores_deleted_database_from_earlier_base_than_damaged_one() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let client = create_source(&region).await;
    add_entries(&client, 300).await;
    wait_until_archived(&region, 300).await;
    let old_chunks = list_objects(&region, "pages/1");
    // The log of the updates is far larger than the database, so a new base becomes due.
    for letter in 'a'..='z' {
        let sql = format!("UPDATE entries SET note = repeat('{letter}', 1000)");
        client.batch_execute(&sql).await.unwrap();
    }
    wait_until("a second base exists", async || list_objects(&region, "bases/1").len() > 1).await;
    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    let chunks = list_objects(&region, "pages/1");
    chunks.iter().filter(|path| !old_chunks.contains(path)).for_each(|path| overwrite_file(path));
    assert_eq!(restore(&region, "").await, Ok(300));
}
