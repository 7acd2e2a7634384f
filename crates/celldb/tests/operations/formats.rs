//! Data directories that an earlier build wrote.
//!
//! If a test here fails after a change of a format, raise that format's version and record it in
//! `CHANGELOG.md`. `create_fixture` writes the fixture of the new format.

use std::fs;
use std::path::{Path, PathBuf};

use celldb_protocol::map::Role;
use tokio::process::Command;
use tokio_postgres::Client;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{TestRegion, connect, get_sqlstate, list_files, wait_until};

/// The data directories of the log nodes of a `TestRegion`, with a database `shop`.
const FIXTURE_NAME: &str = "format-1.tar.gz";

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

#[tokio::test]
async fn reads_and_changes_rows_of_fixture() {
    let region = start_from_fixture(FIXTURE_NAME).await;
    // Passwords derive from the control secret, which is new.
    let url = region.run("db rotate-password shop").await.unwrap();
    let client = connect(url.trim_end()).await.unwrap();
    for id in 1..=100 {
        let sql = format!(
            "SELECT concat_ws('|', id, name, state, amount, ratio, token, time, span, data, tags, raw)
             FROM payment WHERE amount = {id}.5"
        );
        let expected = format!(
            "{id}|Zoë {id}|paid|{id}.50|0.25|11111111-1111-4111-8111-111111111111|\
             2030-01-31 12:00:00.5+00|1 mon 2 days|{{\"a\": [1]}}|{{x,NULL}}|\\x00ff"
        );
        assert_eq!(query_text(&client, &sql).await, expected);
    }
    assert_eq!(query_text(&client, "SELECT sum::text FROM total").await, "5100.00");
    let insert = "INSERT INTO payment (name) VALUES ('new') RETURNING (id > 100)::text";
    assert_eq!(query_text(&client, insert).await, "true");
    for (values, expected) in [("'Zoë 7', 1", "23505"), ("'other', 0", "23514")] {
        let sql = format!("INSERT INTO payment (name, amount) VALUES ({values})");
        assert_eq!(
            client.batch_execute(&sql).await.map_err(get_sqlstate),
            Err(expected.to_owned())
        );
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
    assert!(error.contains("has format version 99; this build supports version 1"), "{error}");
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

#[tokio::test]
#[ignore = "overwrites the fixture"]
async fn create_fixture() {
    let region = TestRegion::start(1).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    client.batch_execute(FIXTURE_SQL).await.unwrap();
    let nodes: Vec<_> = region.get_config().cells[0].list_nodes(Role::Log).collect();
    // The fixture must cover the page files too, not only the log.
    wait_until("a page file has the rows", async || {
        nodes.iter().flat_map(|node| list_files(&node.data_dir)).any(|path| {
            let is_cell_map = path.ends_with("00000.tables");
            let bytes = fs::read(path).unwrap_or_default();
            bytes.starts_with(b"celldbPT") && !is_cell_map
        })
    })
    .await;
    nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    let directory = region.directory.path();
    let mut command = Command::new("tar");
    command.args(["--owner=0", "--group=0", "-czf"]).arg(get_fixture_path(FIXTURE_NAME));
    command.arg("-C").arg(directory);
    command.args(nodes.iter().map(|node| node.data_dir.strip_prefix(directory).unwrap()));
    assert!(command.status().await.unwrap().success());
}
