//! Writes the fixture of a release, with the binary of that release:
//!
//! ```text
//! CELLDB_RELEASE=/path/to/celldb CELLDB_FIXTURE=region-NAME.tar.gz \
//!     cargo test -p celldb --test operations create_fixture -- --ignored
//! ```
//!
//! `shop` is in `cell1`, and `moved` has moved from there to `cell2`. When the processes are killed,
//! `cell1` has repaired the loss of zone a and one more log node, and its logs have index files.

use std::{env, fs};

use celldb_launcher::LocalRegion;
use celldb_protocol::map::Role;
use tokio::process::Command;

use super::{
    FIXTURE_SQL, URL_FILE_NAME, assert_fixture_rows, assert_padding_rows, configure_fixture_region,
    get_fixture_path,
};
use crate::harness::{
    CommandResult, build_launch_options, connect, list_files, run_command, wait_until,
};

pub const DATABASES: [&str; 2] = ["shop", "moved"];
/// Rows of 32 kB, which fill enough segments for the oldest to get index files.
pub const PADDING_ROW_COUNT: u32 = 500;

/// Only its own command line can talk to a region with another wire version.
async fn run_release(region: &LocalRegion, arguments: &str) -> CommandResult {
    let mut command = Command::new(env::var_os("CELLDB_RELEASE").unwrap());
    run_command(command.args(arguments.split(' ')).arg("--config").arg(region.get_config_path()))
        .await
}

/// Waits until a restore of `name` has a table `end_marker`, and checks its rows.
async fn verify_archive(region: &LocalRegion, name: &str) {
    wait_until("the archive has every row", async || {
        let restore = format!("db restore {name} probe");
        let Ok(url) = run_release(region, &restore).await else { return false };
        let client = connect(url.trim_end()).await.unwrap();
        let is_complete = client.batch_execute("TABLE end_marker").await.is_ok();
        if is_complete {
            assert_fixture_rows(&client).await;
        }
        run_release(region, "db delete probe").await.unwrap();
        is_complete
    })
    .await;
}

#[tokio::test]
#[ignore = "writes a new fixture"]
async fn create_fixture() {
    let fixture_path = get_fixture_path(&env::var("CELLDB_FIXTURE").unwrap());
    assert!(!fixture_path.exists(), "{} exists", fixture_path.display());
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let mut options = build_launch_options(directory, 2);
    options.executable = env::var_os("CELLDB_RELEASE").unwrap().into();
    options.layout.settings.log_disk_limit_mib = Some(64);
    let region = LocalRegion::spawn(options, |config| {
        configure_fixture_region(config, directory);
        Ok(())
    })
    .unwrap();
    region.publish_files().unwrap();
    run_release(&region, "status --wait 50").await.unwrap();
    let urls = run_release(&region, "db create --cell cell1 shop moved").await.unwrap();
    fs::write(directory.join(URL_FILE_NAME), &urls).unwrap();
    for url in urls.lines() {
        connect(url).await.unwrap().batch_execute(FIXTURE_SQL).await.unwrap();
    }
    run_release(&region, "db move --cell cell2 moved").await.unwrap();

    // The fixture must cover the page files too, not only the log.
    let log_nodes: Vec<_> = region.get_config().cells[0].list_nodes(Role::Log).collect();
    let count_files = |suffix: &str| {
        let paths = log_nodes.iter().flat_map(|node| list_files(&node.data_dir));
        paths.filter(|path| path.to_str().unwrap().ends_with(suffix)).count()
    };
    wait_until("every zone has checkpointed the rows of shop", async || {
        count_files("00001.tables") == 3
    })
    .await;
    log_nodes[..4].iter().for_each(|node| region.kill_node(&node.name).unwrap());
    let shop = connect(urls.lines().next().unwrap()).await.unwrap();
    shop.batch_execute("CREATE TABLE padding (id integer PRIMARY KEY, content text)")
        .await
        .unwrap();
    for id in 0..PADDING_ROW_COUNT {
        let sql = format!("INSERT INTO padding VALUES ({id}, repeat(md5('{id}'), 1000))");
        shop.batch_execute(&sql).await.unwrap();
    }
    assert_padding_rows(&shop).await;
    // This fails if the second page copies let the log be truncated first.
    wait_until("a segment has an index file", async || count_files(".index") > 0).await;
    for (name, url) in DATABASES.into_iter().zip(urls.lines()) {
        let client = connect(url).await.unwrap();
        client.batch_execute("CREATE TABLE end_marker (id integer)").await.unwrap();
        assert_fixture_rows(&client).await;
        verify_archive(&region, name).await;
    }

    let names = region.get_config().list_processes().map(|process| process.name.to_owned());
    let names: Vec<_> = names.collect();
    drop(region);
    let mut command = Command::new("tar");
    command.args(["--owner=0", "--group=0", "-czf"]).arg(fixture_path).arg("-C").arg(directory);
    command.args(names).args(["archive", URL_FILE_NAME]);
    assert!(command.status().await.unwrap().success());
}
