//! A name never restores an earlier database that has had it, and a move hides no database.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use celldb_config::ArchiveLocation;
use celldb_protocol::map::Role;

use super::mock_s3::{MockS3, Operation, Verdict};
use super::{
    enable_archive, get_archive_path, rebuild_region, wait_past_tolerance,
    wait_until_cell_is_current, wait_until_current,
};
use crate::harness::{TestRegion, connect, read_value, wait_until, write_value};
use crate::snapshots::{kill_nodes, remove_directories, start_nodes};

async fn restore_value(region: &TestRegion, options: &str) -> Result<i32, String> {
    let url = region.run(format!("db restore shop copy {options}").trim_end()).await?;
    let value = read_value(url.trim_end()).await;
    region.run("db delete copy").await.unwrap();
    value
}

async fn create_archived_database(region: &TestRegion, value: i32) {
    write_value(&region.create_database("--cell cell1 shop").await, value).await;
    wait_until_current(region).await;
}

async fn adopt_only_history(region: &TestRegion, cell: &str) {
    let history = region.run(&format!("archive list --cell {cell}")).await.unwrap();
    // Beside a history without data, the new cell starts its own, which is listed first until it has a head.
    let history = history.lines().find(|line| line.contains(" end=")).unwrap();
    region.run(&format!("archive adopt --cell {cell} {}", &history[..16])).await.unwrap();
}

fn deny_writes_of_cell2(operation: &Operation) -> Verdict {
    match operation.method == hyper::Method::PUT && operation.key.starts_with("cell2/") {
        true => Verdict::Deny,
        false => Verdict::Serve,
    }
}

#[tokio::test]
async fn refuses_name_whose_successor_is_not_archived() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    let first_option = wait_past_tolerance().await;
    wait_until_current(&region).await;
    region.run("db delete shop").await.unwrap();
    store.set_rule(deny_writes_of_cell2);
    write_value(&region.create_database("--cell cell2 shop").await, 2).await;
    let second_option = wait_past_tolerance().await;
    let assert_refused = async || {
        for options in [second_option.as_str(), ""] {
            assert!(restore_value(&region, options).await.is_err(), "{options}");
        }
        assert_eq!(restore_value(&region, &first_option).await, Ok(1));
    };
    assert_refused().await;
    region.run("db delete shop").await.unwrap();
    assert_refused().await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    wait_until_current(&region).await;
    assert_refused().await;
}

#[tokio::test]
async fn refuses_name_whose_successor_was_lost_with_its_heads() {
    for is_adopted in [false, true] {
        let region = TestRegion::start_with(2, |config, directory| {
            for cell in &mut config.cells {
                let path = directory.join("archive").join(&cell.name);
                cell.archive = Some(ArchiveLocation::Directory(path));
                cell.settings.archive_interval_ms = 100;
            }
        })
        .await;
        create_archived_database(&region, 1).await;
        let cell = if is_adopted { "cell1" } else { "cell2" };
        let list_histories = || {
            let entries = fs::read_dir(get_archive_path(&region).join(cell)).unwrap();
            BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path()))
        };
        let mut adopted_histories = BTreeSet::new();
        if is_adopted {
            adopted_histories = list_histories();
            rebuild_region(&region).await;
            adopt_only_history(&region, cell).await;
        } else {
            region.run("db delete shop").await.unwrap();
        }
        wait_until_cell_is_current(&region.get_config().cells[0]).await;
        write_value(&region.create_database(&format!("--cell {cell} shop")).await, 2).await;
        let config = region.get_config().get_cell(cell).unwrap();
        wait_until_cell_is_current(config).await;
        region.run("db delete shop").await.unwrap();
        wait_until_cell_is_current(config).await;
        let options = if is_adopted { "--source-cell cell1" } else { "" };
        assert_eq!(restore_value(&region, options).await, Ok(2));

        let list_names = || config.list_nodes(Role::Log).map(|node| &node.name);
        list_names().for_each(|name| region.region.kill_node(name).unwrap());
        for history in list_histories().difference(&adopted_histories) {
            fs::remove_dir_all(history.join("heads")).unwrap();
        }
        list_names().for_each(|name| region.region.start_node(name).unwrap());
        region.region.wait_until_serving().await.unwrap();
        wait_until_cell_is_current(config).await;
        let result = restore_value(&region, options).await;
        let refusals = ["a later database named", "no base of it is left"];
        let is_refused =
            result.as_ref().is_err_and(|error| refusals.iter().any(|text| error.contains(text)));
        assert!(is_refused || result == Ok(2), "is_adopted={is_adopted}: {result:?}");
    }
}

#[tokio::test]
async fn refuses_name_of_adopted_history_whose_tombstone_was_dropped() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        let settings = &mut config.cells[0].settings;
        (settings.group_count, settings.restore_window_days) = (2, 0.0001);
    })
    .await;
    region.create_database("kept").await;
    create_archived_database(&region, 1).await;
    rebuild_region(&region).await;
    adopt_only_history(&region, "cell1").await;
    create_archived_database(&region, 2).await;
    region.run("db delete shop").await.unwrap();
    let names = Vec::from_iter((0..600).map(|index| format!("trial{index}"))).join(" ");
    region.create_database(&names).await;
    wait_until("the archive has the names", async || {
        region.run("db list --archived").await.unwrap().lines().count() > 600
    })
    .await;
    region.run(&format!("db delete {names}")).await.unwrap();
    wait_until("the tombstone is dropped", async || {
        let result = restore_value(&region, "").await;
        assert_ne!(result, Ok(1));
        result.is_err_and(|error| error.contains("one that has expired was deleted at"))
    })
    .await;
    assert_eq!(region.run("db list --archived").await.unwrap(), "kept\n");
    region.run("db restore kept kept --allow-stale").await.unwrap();
}

#[tokio::test]
async fn prefers_successor_to_moved_database_that_was_noticed_later() {
    let (region, store) =
        MockS3::start_cells(2, |settings| settings.archive_interval_ms = 2000).await;
    create_archived_database(&region, 1).await;
    // An open transaction postpones the cutover, so that a round sees the unfinished copy.
    let client = connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap();
    client.batch_execute("BEGIN; UPDATE item SET value = 1").await.unwrap();
    let end_transaction = async move {
        tokio::time::sleep(Duration::from_secs(4)).await;
        drop(client);
    };
    tokio::join!(region.run("db move --cell cell2 shop"), end_transaction).0.unwrap();
    // One round sees the cutover, and the copy counts from the next one on.
    wait_until_cell_is_current(&region.get_config().cells[1]).await;
    store.set_rule(deny_writes_of_cell2);
    region.run("db delete shop").await.unwrap();
    wait_until("the name is free", async || {
        region.run("db create --cell cell1 shop").await.is_ok()
    })
    .await;
    write_value(region.run("db url shop").await.unwrap().trim_end(), 2).await;
    wait_until("the successor is archived", async || restore_value(&region, "").await == Ok(2))
        .await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    wait_until_current(&region).await;
    assert_eq!(region.run("db list --archived").await.unwrap(), "shop\n");
    region.run("db delete shop").await.unwrap();
    assert_eq!(restore_value(&region, "").await, Ok(2));
}

/// Empties every directory of cell2, ends the store's faults, and adopts the cell's former history.
async fn replace_cell2(region: &TestRegion, store: &MockS3) {
    rebuild_cell2(region, || store.set_rule(|_| Verdict::Serve)).await;
}

/// Calls `prepare_start` while all nodes of cell2 are stopped.
async fn rebuild_cell2(region: &TestRegion, prepare_start: impl FnOnce()) {
    let nodes = &region.get_config().cells[1].nodes;
    for node in nodes {
        region.region.kill_node(&node.name).unwrap();
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    prepare_start();
    nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.restart_node("control");
    region.region.wait_until_serving().await.unwrap();
    adopt_only_history(region, "cell2").await;
    wait_until_current(region).await;
}

#[tokio::test]
async fn recovers_moved_database_whose_first_base_is_unfinished() {
    // The log of a large database is uploaded apart from the heads, and may be unfinished too.
    for (denied_directory, row_count, expected) in [("/pages/", 0, 2), ("/changes/", 20_000, 1)] {
        let (region, store) = MockS3::start_cells(2, |_| {}).await;
        create_archived_database(&region, 1).await;
        let client = connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap();
        let sql = format!(
            "CREATE TABLE padding AS
             SELECT repeat(md5(n::text), 30) FROM generate_series(1, {row_count}) AS n"
        );
        client.batch_execute(&sql).await.unwrap();
        wait_until_current(&region).await;
        store.set_rule(|_| Verdict::Deny);
        let client =
            connect(region.run("db move --cell cell2 shop").await.unwrap().trim_end()).await;
        client.unwrap().batch_execute("UPDATE item SET value = 2").await.unwrap();
        store.set_rule(move |operation| {
            let is_denied = ["/pages/", denied_directory].map(|key| operation.key.contains(key));
            if is_denied.contains(&true) { deny_writes_of_cell2(operation) } else { Verdict::Serve }
        });
        wait_until_cell_is_current(&region.get_config().cells[0]).await;
        let seconds = celldb_archive::Timestamp::now().as_second() + 2;
        wait_until("the heads of cell2 have the change", async || {
            let history = region.run("archive list --cell cell2").await.unwrap();
            let end_time = history.trim_end().rsplit_once("end=").unwrap().1;
            history.contains(" databases=1 ")
                && end_time.parse::<celldb_archive::Timestamp>().unwrap().as_second() >= seconds
        })
        .await;
        replace_cell2(&region, &store).await;
        assert_eq!(restore_value(&region, "--source-cell cell2").await, Ok(expected));
    }
}

#[tokio::test]
async fn recovers_database_that_lost_cell_had_not_archived_since_its_move() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    write_value(&region.create_database("--cell cell2 other").await, 2).await;
    wait_until_current(&region).await;
    store.set_rule(deny_writes_of_cell2);
    move_and_update(&region, "cell2", 3).await;
    let time_option = format!("--time {}", celldb_archive::Timestamp::now());
    replace_cell2(&region, &store).await;

    let error = restore_value(&region, &time_option).await.unwrap_err();
    assert!(error.contains("moved to cell2"), "{error}");
    assert_eq!(region.run("db list --archived --cell cell2").await.unwrap(), "other\nshop\n");
    let error = restore_value(&region, "").await.unwrap_err();
    assert!(error.contains("moved to cell2, which has not archived it"), "{error}");
    for options in ["--allow-stale", "--source-cell cell2"] {
        assert_eq!(restore_value(&region, options).await, Ok(1), "{options}");
    }
    // The archive of cell1 alone cannot tell that the destination has no later state.
    let error = restore_value(&region, "--source-cell cell1").await.unwrap_err();
    assert!(error.contains("error: the database moved to cell2 "), "{error}");
}

#[tokio::test]
async fn refuses_time_after_move_until_destination_has_archived_it() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    store.set_rule(deny_writes_of_cell2);
    move_and_update(&region, "cell2", 2).await;
    let time_option = format!("--time {}", celldb_archive::Timestamp::now());
    wait_until_cell_is_current(&region.get_config().cells[0]).await;
    let options = [time_option.clone(), format!("{time_option} --source-cell cell1")];
    for options in &options {
        let error = restore_value(&region, options).await.unwrap_err();
        assert!(error.contains("the database moved to cell2 "), "{error}");
    }
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    for options in &options {
        assert_eq!(restore_value(&region, options).await, Ok(2));
    }
}

#[tokio::test]
async fn never_restores_namesake_that_was_deleted_just_before_time() {
    let (region, _store) =
        MockS3::start_cells(1, |settings| settings.archive_interval_ms = 3000).await;
    create_archived_database(&region, 1).await;
    region.run("db delete shop").await.unwrap();
    write_value(&region.create_database("shop").await, 2).await;
    let time_option = format!("--time {}", celldb_archive::Timestamp::now());
    wait_until_current(&region).await;
    match restore_value(&region, &time_option).await {
        Ok(value) => assert_eq!(value, 2),
        Err(error) => assert!(error.contains("a later database named"), "{error}"),
    }
}

#[tokio::test]
async fn waits_for_archive_of_database_that_has_just_moved() {
    let (region, _store) =
        MockS3::start_cells(2, |settings| settings.archive_interval_ms = 3000).await;
    create_archived_database(&region, 1).await;
    move_and_update(&region, "cell2", 2).await;
    assert_eq!(restore_value(&region, "").await, Ok(2));
}

async fn move_and_update(region: &TestRegion, cell: &str, value: i32) {
    let url = region.run(&format!("db move --cell {cell} shop")).await.unwrap();
    let client = connect(url.trim_end()).await.unwrap();
    client.batch_execute(&format!("UPDATE item SET value = {value}")).await.unwrap();
}

fn is_base_write(operation: &Operation) -> bool {
    operation.method == hyper::Method::PUT && operation.key.contains("/bases/")
}

#[tokio::test]
async fn recovers_database_that_returned_to_lost_cell_without_base() {
    for is_first_move_archived in [true, false] {
        let (region, store) = MockS3::start_cells(2, |_| {}).await;
        write_value(&region.create_database("--cell cell2 shop").await, 1).await;
        wait_until_current(&region).await;
        let deny_bases = |is_cell2_writable| {
            store.set_rule(move |operation| match (is_base_write(operation), is_cell2_writable) {
                (true, _) => Verdict::Deny,
                (false, true) => Verdict::Serve,
                (false, false) => deny_writes_of_cell2(operation),
            });
        };
        deny_bases(is_first_move_archived);
        move_and_update(&region, "cell1", 2).await;
        if is_first_move_archived {
            wait_until_cell_is_current(&region.get_config().cells[1]).await;
        }
        deny_bases(false);
        move_and_update(&region, "cell2", 3).await;
        wait_until_cell_is_current(&region.get_config().cells[0]).await;
        replace_cell2(&region, &store).await;

        assert_eq!(region.run("db list --archived --cell cell2").await.unwrap(), "shop\n");
        for options in ["--source-cell cell2", "--allow-stale"] {
            assert_eq!(restore_value(&region, options).await, Ok(2), "{options}");
        }
    }
}

#[tokio::test]
async fn restores_times_between_moves_during_outage() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    store.set_rule(|_| Verdict::Deny);
    let mut time_options = Vec::new();
    for (value, cell) in (2..).zip(["cell2", "cell1", "cell2"]) {
        move_and_update(&region, cell, value).await;
        time_options.push(wait_past_tolerance().await);
    }
    move_and_update(&region, "cell1", 5).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    for (value, options) in (2..).zip(&time_options) {
        assert_eq!(restore_value(&region, options).await, Ok(value));
    }
}

#[tokio::test]
async fn restores_time_between_cutover_and_next_round_of_destination() {
    let region = TestRegion::start_with(2, |config, directory| {
        enable_archive(config, directory);
        config.cells[1].archive = Some(ArchiveLocation::Directory(directory.join("archive2")));
        config.cells[1].settings.archive_interval_ms = 6000;
    })
    .await;
    create_archived_database(&region, 1).await;
    let url = region.run("db move --cell cell2 shop").await.unwrap();
    let time_option = wait_past_tolerance().await;
    let client = connect(url.trim_end()).await.unwrap();
    client.batch_execute("UPDATE item SET value = 2").await.unwrap();
    wait_until_current(&region).await;
    assert_eq!(restore_value(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn keeps_schema_of_user_alias_under_another_name() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    let sql = r#"CREATE TABLE item AS SELECT 0 AS value;
        CREATE SCHEMA copy; CREATE TABLE copy.item AS SELECT 2 AS value;
        CREATE SCHEMA shop; CREATE TABLE shop.item AS SELECT 1 AS value;
        CREATE TYPE amount AS ENUM ('low'); CREATE ROLE app; GRANT USAGE ON SCHEMA shop TO app;
        CREATE FUNCTION public.read_item(a amount DEFAULT 'low') RETURNS integer LANGUAGE plpgsql
            SET search_path = "$user", public AS 'BEGIN RETURN (SELECT value FROM item); END';
        CREATE FUNCTION pg_temp.get_one() RETURNS integer SET search_path = "$user" RETURN 1;
        ALTER DATABASE shop SET default_transaction_read_only = on"#;
    client.batch_execute(sql).await.unwrap();
    wait_until_current(&region).await;
    for command in ["db restore shop copy", "db restore copy second_copy"] {
        let client = connect(region.run(command).await.unwrap().trim_end()).await.unwrap();
        let row = client.query_one("SELECT value, read_item() FROM item", &[]).await.unwrap();
        assert_eq!((row.get(0), row.get(1)), (1, 1), "{command}");
        // `pg_dump` copies this path without the settings of the database.
        let query = "SELECT proconfig[1] FROM pg_proc WHERE proname = 'read_item'";
        let setting: String = client.query_one(query, &[]).await.unwrap().get(0);
        assert!(setting.ends_with("shop, public"), "{command}: {setting}");
        for (statement, expected) in
            [("SET ROLE app", "public"), (r#"RESET ROLE; SET search_path = "$user""#, "shop")]
        {
            client.batch_execute(statement).await.unwrap();
            let row = client.query_one("SELECT current_schema()::text", &[]).await.unwrap();
            assert_eq!(row.get::<_, &str>(0), expected, "{command}: {statement}");
        }
        wait_until_current(&region).await;
    }
}

#[tokio::test]
async fn restores_times_after_move_during_outage() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    store.set_rule(|_| Verdict::Deny);
    let url = region.run("db move --cell cell2 shop").await.unwrap();
    let first_option = wait_past_tolerance().await;
    let client = connect(url.trim_end()).await.unwrap();
    client.batch_execute("UPDATE item SET value = 2").await.unwrap();
    let second_option = wait_past_tolerance().await;
    client.batch_execute("UPDATE item SET value = 3").await.unwrap();
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    for (value, options) in (1..).zip([&first_option, &second_option, ""]) {
        assert_eq!(restore_value(&region, options).await, Ok(value));
    }
}

/// The destination first commits the removal of the migration's marker, which is a whole page.
#[tokio::test]
async fn restores_time_after_move_with_migrated_session() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    let client = connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap();
    client.batch_execute("LISTEN payments").await.unwrap();
    store.set_rule(|_| Verdict::Deny);
    region.run("db move --cell cell2 shop").await.unwrap();
    client.batch_execute("SELECT * FROM item").await.unwrap();
    let time_option = format!("--time {}", celldb_archive::Timestamp::now());
    client.batch_execute("UPDATE item SET value = 2").await.unwrap();
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    assert_eq!(restore_value(&region, &time_option).await, Ok(1));
}

/// An owner may commit for a moment after a deletion, so only its record of that proves the last state.
#[tokio::test]
async fn needs_flag_for_deleted_database_of_lost_cell_unless_owner_has_logged_deletion() {
    let region = TestRegion::start_with(1, enable_archive).await;
    write_value(&region.create_database("unlogged").await, 2).await;
    create_archived_database(&region, 1).await;
    region.run("db delete shop").await.unwrap();
    wait_until("the owner has logged the deletion", async || {
        region.read_map("cell1").await.deleted_databases.is_empty()
    })
    .await;
    wait_until_current(&region).await;
    // Without an owner the log has no later time, so the archive never passes the tolerance.
    let owners = region.get_config().cells[0].list_nodes(Role::Compute);
    owners.for_each(|node| region.region.freeze_node(&node.name).unwrap());
    region.run("db delete unlogged").await.unwrap();
    wait_until("both deletions are archived", async || {
        region.run("db list --archived").await.unwrap().is_empty()
    })
    .await;

    rebuild_region(&region).await;
    adopt_only_history(&region, "cell1").await;
    assert_eq!(restore_value(&region, "").await, Ok(1));
    let error = region.run("db restore unlogged copy").await.unwrap_err();
    assert!(error.ends_with("; --allow-stale restores that state\n"), "{error}");
    let url = region.run("db restore unlogged copy --allow-stale").await.unwrap();
    assert_eq!(read_value(url.trim_end()).await, Ok(2));
}

#[tokio::test]
async fn restores_time_of_cutover_after_second_move() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 1).await;
    // The archive of cell2 dates the arrival after the requested time.
    store.set_rule(deny_writes_of_cell2);
    region.run("db move --cell cell2 shop").await.unwrap();
    wait_until_cell_is_current(&region.get_config().cells[0]).await;
    let time_option = format!("--time {}", celldb_archive::Timestamp::now());
    wait_past_tolerance().await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    let client = connect(region.run("db move --cell cell1 shop").await.unwrap().trim_end()).await;
    client.unwrap().batch_execute("UPDATE item SET value = 2").await.unwrap();
    wait_until_current(&region).await;
    assert_eq!(restore_value(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn refuses_name_whose_successor_is_in_cell_without_archive() {
    let region = TestRegion::start_with(2, enable_archive).await;
    write_value(&region.create_database("--cell cell1 shop").await, 1).await;
    wait_until("it is archived", async || restore_value(&region, "").await == Ok(1)).await;
    region.run("db delete shop").await.unwrap();
    region.create_database("--cell cell2 shop").await;
    let error = restore_value(&region, "").await.unwrap_err();
    assert!(error.contains("cell2 has one that it has not archived"), "{error}");
    assert_eq!(restore_value(&region, "--source-cell cell1").await, Ok(1));
}

#[tokio::test]
async fn refuses_name_that_cell_without_archive_has_dropped_from_its_map() {
    let region = TestRegion::start_with(2, |config, directory| {
        enable_archive(config, directory);
        config.cells[1].settings.group_count = 2;
    })
    .await;
    write_value(&region.create_database("--cell cell1 shop").await, 1).await;
    wait_until_cell_is_current(&region.get_config().cells[0]).await;
    region.run("db delete shop").await.unwrap();
    let other_names = Vec::from_iter((0..100).map(|index| format!("trial{index}"))).join(" ");
    for names in ["shop", &other_names] {
        region.create_database(&format!("--cell cell2 {names}")).await;
        region.run(&format!("db delete {names}")).await.unwrap();
    }
    let error = restore_value(&region, "").await.unwrap_err();
    assert!(error.contains("cell2 has deleted some whose names it has not archived"), "{error}");
    assert_eq!(restore_value(&region, "--source-cell cell1").await, Ok(1));
}

#[tokio::test]
async fn refuses_name_whose_successor_was_in_deleted_history() {
    let region = TestRegion::start_with(2, |config, directory| {
        enable_archive(config, directory);
        config.cells[1].archive = Some(ArchiveLocation::Directory(directory.join("archive2")));
        config.cells[1].settings.archive_interval_ms = 100;
    })
    .await;
    create_archived_database(&region, 1).await;
    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    write_value(&region.create_database("--cell cell2 shop").await, 2).await;
    wait_until_current(&region).await;
    let time_option = wait_past_tolerance().await;
    wait_until_current(&region).await;
    let history = region.run("archive list --cell cell2").await.unwrap();
    rebuild_cell2(&region, || {}).await;
    assert_eq!(restore_value(&region, &time_option).await, Ok(2));

    fs::remove_dir_all(region.directory.path().join("archive2").join(&history[..16])).unwrap();
    for options in [time_option.as_str(), ""] {
        let error = restore_value(&region, options).await.unwrap_err();
        assert!(error.contains("the archive of cell2 lacks the names of some"), "{error}");
    }
    assert_eq!(restore_value(&region, "--source-cell cell1").await, Ok(1));

    // The deleted history precedes every database that outlives the rebuild.
    region.create_database("--cell cell2 other").await;
    wait_until_current(&region).await;
    create_archived_database(&region, 3).await;
    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    assert_eq!(restore_value(&region, "").await, Ok(3));
}

async fn start_cells_with_directory_archives() -> TestRegion {
    TestRegion::start_with(2, |config, directory| {
        enable_archive(config, directory);
        config.cells[1].archive = Some(ArchiveLocation::Directory(directory.join("archive2")));
        config.cells[1].settings.archive_interval_ms = 100;
    })
    .await
}

#[tokio::test]
async fn restores_name_that_ended_after_deleted_history_of_cell_without_databases() {
    let region = start_cells_with_directory_archives().await;
    write_value(&region.create_database("--cell cell2 other").await, 2).await;
    wait_until_current(&region).await;
    let history = region.run("archive list --cell cell2").await.unwrap();
    rebuild_cell2(&region, || {}).await;
    fs::remove_dir_all(region.directory.path().join("archive2").join(&history[..16])).unwrap();

    create_archived_database(&region, 1).await;
    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    wait_until_current(&region).await;
    assert_eq!(restore_value(&region, "").await, Ok(1));
}

async fn rebuild_cell2_without_archive(region: &TestRegion) {
    let nodes = &region.get_config().cells[1].nodes;
    for node in nodes {
        region.region.kill_node(&node.name).unwrap();
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    fs::remove_dir_all(region.directory.path().join("archive2")).unwrap();
    nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.restart_node("control");
    region.region.wait_until_serving().await.unwrap();
    wait_until_current(region).await;
}

#[tokio::test]
async fn recommends_destination_of_database_that_moved_to_lost_history() {
    let region = start_cells_with_directory_archives().await;
    create_archived_database(&region, 1).await;
    region.run("db move --cell cell2 shop").await.unwrap();
    wait_until_current(&region).await;
    wait_past_tolerance().await;
    rebuild_cell2_without_archive(&region).await;

    let error = restore_value(&region, "").await.unwrap_err();
    assert!(error.contains("--source-cell cell2 ignores it"), "{error}");
    assert_eq!(restore_value(&region, "--source-cell cell2").await, Ok(1));
}

#[tokio::test]
async fn refuses_name_whose_successor_was_in_lost_history() {
    let region = start_cells_with_directory_archives().await;
    create_archived_database(&region, 1).await;
    let first_option = wait_past_tolerance().await;
    wait_until_current(&region).await;
    region.run("db delete shop").await.unwrap();
    write_value(&region.create_database("--cell cell2 shop").await, 2).await;
    let second_option = wait_past_tolerance().await;
    rebuild_cell2_without_archive(&region).await;

    for options in [second_option.as_str(), ""] {
        let error = restore_value(&region, options).await.unwrap_err();
        assert!(error.contains("the archive of cell2 starts after this one ended"), "{error}");
    }
    for options in [first_option.as_str(), "--source-cell cell1"] {
        assert_eq!(restore_value(&region, options).await, Ok(1), "{options}");
    }
    create_archived_database(&region, 3).await;
    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    assert_eq!(restore_value(&region, "").await, Ok(3));
}

#[tokio::test]
async fn refuses_name_that_was_reused_before_deletion_reached_log() {
    let (region, store) = MockS3::start_cells(2, |_| {}).await;
    create_archived_database(&region, 0).await;
    store.set_rule(|_| Verdict::Deny);
    let client = connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap();
    client.batch_execute("UPDATE item SET value = 1").await.unwrap();
    let owners = || region.get_config().cells[0].list_nodes(Role::Compute);
    owners().for_each(|node| region.region.kill_node(&node.name).unwrap());
    region.run("db delete shop").await.unwrap();
    write_value(&region.create_database("--cell cell2 shop").await, 2).await;
    let time_option = wait_past_tolerance().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    owners().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;

    let error = restore_value(&region, &time_option).await.unwrap_err();
    let (_, hint) = error.split_once("; ").unwrap();
    let hint = hint.strip_suffix(" selects the earlier one\n").unwrap();
    assert_eq!(restore_value(&region, hint).await, Ok(1));
}

#[tokio::test]
async fn refuses_name_whose_successor_may_be_in_unadopted_history() {
    let region = TestRegion::start_with(1, enable_archive).await;
    create_archived_database(&region, 1).await;
    let history = region.run("archive list --cell cell1").await.unwrap();
    let rebuild_with_first_history = async || {
        rebuild_region(&region).await;
        region.run(&format!("archive adopt --cell cell1 {}", &history[..16])).await.unwrap();
        wait_until_current(&region).await;
    };
    rebuild_with_first_history().await;
    create_archived_database(&region, 2).await;
    rebuild_with_first_history().await;

    assert!(region.run("db list --archived").await.unwrap_err().ends_with(": shop\n"));
    let error = restore_value(&region, "").await.unwrap_err();
    assert_eq!(restore_value(&region, "--source-cell cell1").await, Err(error.clone()));
    let (_, hint) = error.split_once("; ").unwrap();
    let time_option = hint.strip_suffix(" selects the earlier one\n").unwrap();
    assert_eq!(restore_value(&region, time_option).await, Ok(1));
    let command = error.split('`').nth(1).unwrap();
    region.run(command.strip_prefix("celldb ").unwrap()).await.unwrap();
    assert_eq!(restore_value(&region, "--allow-stale").await, Ok(2));
}

#[tokio::test]
async fn refuses_name_whose_successor_was_in_rebuilt_cell_without_archive() {
    let region = TestRegion::start_with(2, enable_archive).await;
    write_value(&region.create_database("--cell cell1 shop").await, 1).await;
    wait_until_cell_is_current(&region.get_config().cells[0]).await;
    region.run("db delete shop").await.unwrap();
    write_value(&region.create_database("--cell cell2 shop").await, 2).await;
    let nodes = Vec::from_iter(&region.get_config().cells[1].nodes);
    kill_nodes(&region, &nodes);
    remove_directories(&nodes);
    start_nodes(&region, &nodes);
    region.restart_node("control");
    region.region.wait_until_serving().await.unwrap();

    let error = restore_value(&region, "").await.unwrap_err();
    assert!(error.contains("cell2 has no archive"), "{error}");
    assert_eq!(restore_value(&region, "--source-cell cell1").await, Ok(1));
}
