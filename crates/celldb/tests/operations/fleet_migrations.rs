//! `celldb db migrate`.

use std::fs;
use std::process::Command;

use futures_util::future::join_all;

use crate::harness::{TestRegion, build_command, connect, read_value, wait_until, write_value};
use crate::move_workload::{Workload, create_tables};

const CREATE_ITEM: &str = "CREATE TABLE item (value integer); INSERT INTO item VALUES (0);";
const INCREMENT: &str = "UPDATE item SET value = value + 1";

fn write_migrations(region: &TestRegion, files: &[(&str, &str)]) {
    let directory = region.directory.path().join("migrations");
    fs::create_dir_all(&directory).unwrap();
    files.iter().for_each(|(name, text)| fs::write(directory.join(name), text).unwrap());
}

/// Returns the standard output, followed by the standard error.
async fn migrate(region: &TestRegion, arguments: &str) -> String {
    let mut command = build_command(["db", "migrate"]);
    command.arg(region.directory.path().join("migrations")).args(arguments.split(' '));
    let output =
        command.arg("--config").arg(region.region.get_config_path()).output().await.unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.success(), !text.contains("error: "), "{text}");
    text
}

async fn create_databases(region: &TestRegion, names: &str) -> Vec<String> {
    region.create_database(names).await.lines().map(str::to_owned).collect()
}

async fn execute(url: &str, sql: &str) {
    connect(url).await.unwrap().batch_execute(sql).await.unwrap();
}

#[tokio::test]
async fn stops_at_a_canary_lists_failures_and_resumes() {
    let region = TestRegion::start(2).await;
    let urls = create_databases(&region, "a b c d").await;
    write_value(&urls[2], 9).await;
    let index = "CREATE INDEX CONCURRENTLY IF NOT EXISTS by_value ON item (value)";
    let enclosed = format!("BEGIN; {INCREMENT}; SET search_path = ''; COMMIT; -- end");
    write_migrations(
        &region,
        &[("1_item.sql", CREATE_ITEM), ("2.sql", &enclosed), ("3.sql", index)],
    );
    let failure = "c\t1_item.sql: 42P07 relation \"item\" already exists\nerror:";
    assert_eq!(
        migrate(&region, "--all --canary c").await,
        format!("{failure} 0 migrated, 0 already current, 1 failed, 3 not started\n")
    );
    assert_eq!(
        migrate(&region, "a d --dry-run").await,
        "a\nd\n2 pending, 0 already current, 0 failed, 0 not started\n"
    );
    assert_eq!(read_value(&urls[0]).await, Err("42P01".to_owned()));
    assert_eq!(
        migrate(&region, "--all").await,
        format!("{failure} 3 migrated, 0 already current, 1 failed, 0 not started\n")
    );
    execute(&urls[2], "DROP TABLE item").await;
    assert_eq!(
        migrate(&region, "--all").await,
        "1 migrated, 3 already current, 0 failed, 0 not started\n"
    );
    for url in &urls {
        assert_eq!(read_value(url).await, Ok(1));
        execute(url, "DROP INDEX by_value").await;
    }

    write_migrations(&region, &[("4.sql", &format!("{INCREMENT}; SELECT 1 / 0"))]);
    assert!(migrate(&region, "a").await.starts_with("a\t4.sql: 22012 "));
    write_migrations(&region, &[("2.sql", INCREMENT)]);
    assert!(migrate(&region, "a").await.starts_with("a\t2.sql has changed since it was applied"));
    write_migrations(&region, &[("0.sql", INCREMENT)]);
    assert!(migrate(&region, "a").await.starts_with("a\t0.sql was never applied"));
    assert_eq!(migrate(&region, "a e").await, "error: database \"e\" does not exist\n");
    assert_eq!(read_value(&urls[0]).await, Ok(1));
}

#[tokio::test]
async fn concurrent_runs_apply_each_file_once_while_a_zone_freezes() {
    let region = TestRegion::start(1).await;
    let names = Vec::from_iter((0..12).map(|index| format!("shop{index}")));
    let urls = create_databases(&region, &names.join(" ")).await;
    let increment = format!("{INCREMENT}; SELECT pg_sleep(0.05)");
    write_migrations(&region, &[("0.sql", CREATE_ITEM)]);
    (1..=10)
        .for_each(|version| write_migrations(&region, &[(&format!("{version}.sql"), &increment)]));
    let zone = ["gateway-a1", "compute-a1", "log-a1", "log-a2", "log-a3"];
    let freeze_zone = async {
        wait_until("the run is past the canary", async || read_value(&urls[1]).await.is_ok()).await;
        zone.iter().for_each(|node| region.region.freeze_node(&format!("cell1-{node}")).unwrap());
    };
    let (outputs, ()) =
        tokio::join!(join_all([(); 2].map(|()| migrate(&region, "--all"))), freeze_zone);
    assert!(outputs.iter().all(|text| text.ends_with(" 0 failed, 0 not started\n")), "{outputs:?}");
    zone.iter().for_each(|node| region.region.resume_node(&format!("cell1-{node}")).unwrap());
    region.wait_until_healthy().await;
    for url in &urls {
        assert_eq!(read_value(url).await, Ok(10));
    }
}

#[tokio::test]
async fn writers_continue_while_a_migration_waits_for_a_lock() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    create_tables(&url, 1).await;
    let workload = Workload::start(std::slice::from_ref(&url), 1).await;
    let holder = connect(&url).await.unwrap();
    holder.batch_execute("BEGIN; LOCK TABLE entries IN ROW EXCLUSIVE MODE").await.unwrap();
    write_migrations(&region, &[("1.sql", "ALTER TABLE entries ADD COLUMN note text")]);
    assert!(migrate(&region, "shop --retry-seconds 0").await.starts_with("shop\t1.sql: 55P03 "));
    let release_lock = async {
        for _ in 0..20 {
            workload.wait_for_commits().await;
        }
        holder.batch_execute("COMMIT").await.unwrap();
    };
    assert!(tokio::join!(migrate(&region, "shop"), release_lock).0.starts_with("1 migrated"));
    workload.verify(&url).await;
    execute(&url, "SELECT note FROM entries").await;
}

#[tokio::test]
async fn delayed_run_does_not_repeat_non_transactional_file() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    execute(&url, "CREATE TABLE item (value integer); CREATE INDEX by_value ON item (value)").await;
    let gate = connect(&url).await.unwrap();
    gate.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    write_migrations(
        &region,
        &[
            ("1.sql", "SELECT pg_advisory_xact_lock(1)"),
            ("2.sql", "DROP INDEX CONCURRENTLY IF EXISTS by_value"),
            ("3.sql", "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_value ON item (value)"),
        ],
    );
    let mut command = build_command(["db", "migrate", "--lock-timeout-ms", "60000", "--config"]);
    command.arg(region.region.get_config_path()).arg(region.directory.path().join("migrations"));
    let mut delayed_run = command.arg("shop").spawn().unwrap();
    let process_id = delayed_run.id().unwrap().to_string();
    let send_signal = |signal: &str| {
        assert!(Command::new("kill").args([signal, &process_id]).status().unwrap().success())
    };
    wait_until("the delayed run is in its first file", async || {
        let query = "SELECT FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0";
        !gate.query(query, &[]).await.unwrap().is_empty()
    })
    .await;
    send_signal("-STOP");
    gate.batch_execute("SELECT pg_advisory_unlock(1)").await.unwrap();
    let output = migrate(&region, "shop").await;
    send_signal("-CONT");
    assert!(delayed_run.wait().await.unwrap().success() && !output.contains("error"), "{output}");
    execute(&url, "DROP INDEX by_value").await;
}

#[tokio::test]
async fn ignores_role_and_limits_of_tenant() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let client = connect(&url).await.unwrap();
    let settings = "CREATE ROLE application; ALTER DATABASE shop SET role = application;
        ALTER DATABASE shop SET idle_in_transaction_session_timeout = 1;
        ALTER DATABASE shop SET default_transaction_read_only = on;
        ALTER DATABASE shop CONNECTION LIMIT 1";
    client.batch_execute(settings).await.unwrap();
    write_migrations(&region, &[("1.sql", CREATE_ITEM), ("2.sql", INCREMENT)]);
    assert!(migrate(&region, "shop --retry-seconds 0").await.starts_with("1 migrated"));
    assert!(region.run("db export shop").await.unwrap().contains("FROM stdin;\n1\n"));
    assert!(!region.run("db disconnect shop").await.unwrap().is_empty());
}

#[tokio::test]
async fn file_gets_defaults_that_earlier_file_has_stored() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let default = "CREATE SCHEMA app; ALTER DATABASE shop SET search_path = app";
    write_migrations(&region, &[("1.sql", default), ("2.sql", CREATE_ITEM)]);
    assert!(migrate(&region, "shop").await.starts_with("1 migrated"));
    execute(&url, "TABLE app.item").await;
}

#[tokio::test]
async fn undo_section_fails_only_databases_that_lack_its_file() {
    let region = TestRegion::start(1).await;
    let urls = create_databases(&region, "a b").await;
    let revert = "CREATE TABLE old ();\n-- Revert: it is obsolete\nDROP TABLE old";
    write_migrations(&region, &[("1.sql", CREATE_ITEM), ("2.sql", revert)]);
    assert!(migrate(&region, "a --ignore-comments 2.sql").await.starts_with("1 migrated"));
    write_migrations(&region, &[("3.sql", INCREMENT)]);
    assert!(migrate(&region, "a b").await.starts_with("b\t2.sql: the line"));
    assert_eq!(read_value(&urls[0]).await, Ok(1));
    assert_eq!(read_value(&urls[1]).await, Err("42P01".to_owned()));
}
