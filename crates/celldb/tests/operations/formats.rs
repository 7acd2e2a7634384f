//! Data directories that an earlier build wrote.
//!
//! If a test here fails after a change of a format, raise that format's version and record it in
//! `CHANGELOG.md`. The module `generator` writes the fixture of a release.

mod generator;

use std::fs;
use std::path::{Path, PathBuf};

use celldb_config::{ArchiveLocation, RegionConfig, Secret};
use celldb_protocol::map::Role;

use tokio_postgres::Client;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{TestRegion, connect, get_sqlstate, list_files, replace_hosts, write_value};

/// The data directories of the log nodes of a `TestRegion`, with a database `shop`.
const FIXTURE_NAME: &str = "format-1.tar.gz";

/// The file of a region fixture with the URLs that `db create` printed, one per line.
const URL_FILE_NAME: &str = "fixture-urls";

const FIXTURE_SQL: &str = r#"
    CREATE TYPE state AS ENUM ('open', 'paid');
    CREATE TABLE payment (
        id serial PRIMARY KEY, name text UNIQUE, state state, amount numeric CHECK (amount > 0),
        ratio float8, token uuid, time timestamptz, span interval, data jsonb, tags text[], raw bytea);
    CREATE INDEX ON payment (amount);
    CREATE VIEW total AS SELECT sum(amount) FROM payment WHERE state = 'paid';
    INSERT INTO payment (name, state, amount, ratio, token, time, span, data, tags, raw)
    SELECT 'Zoë ' || n, 'paid', n + 0.50, 0.25, '11111111-1111-4111-8111-111111111111',
        '2030-01-31 12:00:00.5+00', '1 mon 2 days', '{"a": [1]}', '{x,NULL}', '\x00ff'
    FROM generate_series(1, 100) AS n"#;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

pub fn unpack_fixture(name: &str, directory: &Path) {
    let mut command = std::process::Command::new("tar");
    command.arg("-xzf").arg(get_fixture_path(name)).arg("-C").arg(directory);
    assert!(command.status().unwrap().success());
}

pub async fn start_from_fixture(name: &str) -> TestRegion {
    TestRegion::start_with(1, |_, directory| unpack_fixture(name, directory)).await
}

async fn query_text(client: &Client, sql: &str) -> String {
    client.query_one(sql, &[]).await.unwrap().get(0)
}

/// Gives a region the secrets and the archives of a region fixture.
fn configure_fixture_region(config: &mut RegionConfig, directory: &Path) {
    config.control.secret = Secret::new("control secret of the fixture");
    for cell in &mut config.cells {
        cell.secret = Secret::new(format!("secret of {} in the fixture", cell.name));
        cell.archive = Some(ArchiveLocation::Directory(directory.join("archive").join(&cell.name)));
        (cell.settings.archive_interval_ms, cell.settings.restore_window_days) = (100, 36_500.0);
    }
}

async fn assert_fixture_rows(client: &Client) {
    for id in 1..=100 {
        let sql = format!(
            "SELECT concat_ws('|', id, name, state, amount, ratio, token, time, span, data, tags, raw)
             FROM payment WHERE amount = {id}.5"
        );
        let expected = format!(
            "{id}|Zoë {id}|paid|{id}.50|0.25|11111111-1111-4111-8111-111111111111|\
             2030-01-31 12:00:00.5+00|1 mon 2 days|{{\"a\": [1]}}|{{x,NULL}}|\\x00ff"
        );
        assert_eq!(query_text(client, &sql).await, expected);
    }
    assert_eq!(query_text(client, "SELECT sum::text FROM total").await, "5100.00");
}

async fn assert_padding_rows(client: &Client) {
    let sql = "SELECT count(*)::text FROM padding WHERE content = repeat(md5(id::text), 1000)";
    assert_eq!(query_text(client, sql).await, generator::PADDING_ROW_COUNT.to_string());
}

async fn change_fixture_rows(client: &Client) {
    let insert = "INSERT INTO payment (name) VALUES ('new') RETURNING (id > 100)::text";
    assert_eq!(query_text(client, insert).await, "true");
    for (values, expected) in [("'Zoë 7', 1", "23505"), ("'other', 0", "23514")] {
        let sql = format!("INSERT INTO payment (name, amount) VALUES ({values})");
        assert_eq!(
            client.batch_execute(&sql).await.map_err(get_sqlstate),
            Err(expected.to_owned())
        );
    }
}

#[tokio::test]
async fn reads_and_changes_rows_of_fixture() {
    let region = start_from_fixture(FIXTURE_NAME).await;
    // Passwords derive from the control secret, which is new.
    let url = region.run("db rotate-password shop").await.unwrap();
    let client = connect(url.trim_end()).await.unwrap();
    assert_fixture_rows(&client).await;
    change_fixture_rows(&client).await;
    create_database_in_every_group(&region).await;
}

#[tokio::test]
async fn serves_and_restores_region_of_4ea0cca() {
    check_region_fixture("region-4ea0cca.tar.gz").await;
}

#[tokio::test]
async fn serves_and_restores_region_of_e20f9aff() {
    check_region_fixture("region-e20f9aff.tar.gz").await;
}

#[tokio::test]
async fn serves_and_restores_region_of_84ff84c6() {
    check_region_fixture("region-84ff84c6.tar.gz").await;
}

/// The fixture has all data directories and archives of two cells, as `generator` describes.
async fn check_region_fixture(fixture_name: &str) {
    let region = TestRegion::start_with(2, |config, directory| {
        unpack_fixture(fixture_name, directory);
        configure_fixture_region(config, directory);
    })
    .await;
    // `moved` is reached through its forward in the first cell.
    let gateway = region.get_config().cells[0].list_nodes(Role::Gateway).next().unwrap();
    let urls = fs::read_to_string(region.directory.path().join(URL_FILE_NAME)).unwrap();
    let urls = urls.lines().map(|url| replace_hosts(url, gateway.client_address.as_ref().unwrap()));
    let urls: Vec<_> = urls.collect();
    assert_eq!(urls.len(), generator::DATABASES.len());
    for (name, url) in generator::DATABASES.into_iter().zip(&urls) {
        let copy_url = region.run(&format!("db restore {name} copy")).await.unwrap();
        for url in [copy_url.trim_end(), url] {
            let client = connect(url).await.unwrap();
            assert_fixture_rows(&client).await;
            if name == "shop" {
                assert_padding_rows(&client).await;
            }
            change_fixture_rows(&client).await;
        }
        region.run("db delete copy").await.unwrap();
    }
    create_database_in_every_group(&region).await;

    // The maps are stored in the current format by now.
    let list_names = || region.get_config().list_processes().map(|process| process.name);
    list_names().for_each(|name| region.region.kill_node(name).unwrap());
    list_names().for_each(|name| region.region.start_node(name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    for url in &urls {
        assert_fixture_rows(&connect(url).await.unwrap()).await;
    }
}

/// The map of a fixture does not say which of its groups have started.
async fn create_database_in_every_group(region: &TestRegion) {
    for index in 0..region.get_config().cells[0].settings.group_count {
        write_value(&region.create_database(&format!("--cell cell1 new{index}")).await, 1).await;
    }
}

#[tokio::test]
async fn refuses_unknown_format_version_and_keeps_files() {
    let region = start_from_fixture(FIXTURE_NAME).await;
    let node = region.get_config().cells[0].list_nodes(Role::Log).next().unwrap();
    region.region.kill_node(&node.name).unwrap();
    let paths = list_files(&node.data_dir);
    paths.iter().for_each(|path| set_format_version(path, 99));
    let read_files = || paths.iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let contents = read_files();

    let error = region.run(&format!("node --name {}", node.name)).await.unwrap_err();
    assert!(error.contains("has format version 99; this build supports version 2"), "{error}");
    assert!(read_files() == contents, "the node changed its files");
}

/// Rewrites the header of a storage file, whose envelope is the same in every version.
fn set_format_version(path: &Path, version: u32) {
    let mut bytes = fs::read(path).unwrap();
    if bytes.starts_with(b"celldb") {
        bytes[8..12].copy_from_slice(&version.to_le_bytes());
        let end = 16 + u32::from_le_bytes(bytes[12..16].try_into().unwrap()) as usize;
        let checksum = xxh3_64(&bytes[..end]);
        bytes[end..end + 8].copy_from_slice(&checksum.to_le_bytes());
        fs::write(path, bytes).unwrap();
    }
}
