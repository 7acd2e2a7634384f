//! Starts a cell for a test, and talks to it.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use celldb_bench::faults::{CellFeatures, CellOptions, LocalCell, PacketFilter};
use celldb_bench::postgres::{Client, ClientOptions, Connection, DatabaseUrl, QueryError};
use celldb_bench::run_local;
use celldb_bench::sale::{LoadReport, Observer, Sale, SaleOptions, SaleReport};
use celldb_launcher::{LocalLayout, LocalNode};
use celldb_protocol::map::Role;

use crate::common::acquire_cores;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_celldb");
pub const DATA_DIRECTORY: &str = env!("CARGO_TARGET_TMPDIR");
/// The time that passes before a fault, and again after it, in a sale.
pub const SALE_PHASE: Duration = Duration::from_secs(2);

pub type TestResult = anyhow::Result<()>;

/// Returns a layout that does not depend on the machine.
pub fn create_layout() -> LocalLayout {
    LocalLayout { compute_nodes_per_zone: 1, gateways_per_zone: 1, ..LocalLayout::default() }
}

/// Runs `test` on a new cell, whose directory is kept if the test returns an error or panics.
pub fn run_with_cell(
    layout: LocalLayout,
    database_count: usize,
    test: impl AsyncFnOnce(&LocalCell) -> TestResult,
) -> TestResult {
    run_with_packet_filter(layout, database_count, None, CellFeatures::default(), test)
}

pub fn run_with_features(
    features: CellFeatures,
    database_count: usize,
    test: impl AsyncFnOnce(&LocalCell) -> TestResult,
) -> TestResult {
    run_with_packet_filter(create_layout(), database_count, None, features, test)
}

/// Like [`run_with_cell`], in a private network namespace where the test can drop packets.
pub fn run_with_private_network(
    layout: LocalLayout,
    database_count: usize,
    test: impl AsyncFnOnce(&LocalCell) -> TestResult,
) -> TestResult {
    match PacketFilter::create_namespace() {
        Err(error) if std::env::var_os("CI").is_none() => {
            eprintln!("skipped: {error:#}");
            Ok(())
        }
        filter => run_with_packet_filter(
            layout,
            database_count,
            Some(filter?),
            CellFeatures::default(),
            test,
        ),
    }
}

fn run_with_packet_filter(
    layout: LocalLayout,
    database_count: usize,
    packet_filter: Option<PacketFilter>,
    features: CellFeatures,
    test: impl AsyncFnOnce(&LocalCell) -> TestResult,
) -> TestResult {
    let _cores = acquire_cores()?;
    run_local(async {
        let mut cell = LocalCell::start(CellOptions {
            executable: EXECUTABLE.into(),
            parent_directory: DATA_DIRECTORY.into(),
            layout,
            database_count,
            packet_filter,
            is_reused: false,
            features,
        })
        .await?;
        let directory = cell.keep_directory().to_owned();
        eprintln!("the cell's logs are in {}", directory.display());
        test(&cell).await?;
        cell.check_no_crash()?;
        drop(cell);
        Ok(std::fs::remove_dir_all(directory)?)
    })
}

/// Returns a client of the first database that uses only the gateway of `zone`.
pub fn create_client(cell: &LocalCell, zone: &str) -> Client {
    let gateways = cell.find_nodes(|node| node.role == Role::Gateway && node.zone == zone);
    let addresses = gateways.iter().map(|gateway| gateway.address.to_string()).collect();
    Client::new(&DatabaseUrl { addresses, ..cell.urls[0].clone() }, 0, ClientOptions::default())
}

/// Returns a zone other than that of `node`.
pub fn get_other_zone(node: &LocalNode) -> &'static str {
    if node.zone == "a" { "b" } else { "a" }
}

/// Runs `sql` and returns the first column of all its rows.
pub async fn query_values(connection: &mut Connection, sql: &str) -> Result<Vec<i64>, QueryError> {
    let results = connection.query(sql).await?;
    results.iter().flat_map(|result| &result.rows).map(|row| row.parse(0)).collect()
}

/// Creates the table `counter`, with one row whose `value` is 1.
pub async fn create_counter(client: &mut Client) -> TestResult {
    let sql = "CREATE TABLE counter (id int PRIMARY KEY, value bigint); INSERT INTO counter VALUES (1, 1)";
    client.connect().await?.query(sql).await?;
    Ok(())
}

pub async fn read_counter(client: &mut Client) -> Result<Vec<i64>, QueryError> {
    query_values(client.connect().await?, "SELECT value FROM counter").await
}

/// Returns options for a light sale with `duration`.
pub fn create_sale_options(duration: Duration) -> SaleOptions {
    SaleOptions {
        rate: Some(400.0),
        duration,
        warm_up: Duration::ZERO,
        history: 20,
        accounts: 20,
        probe_period: SALE_PHASE / 2,
        request_timeout: celldb_bench::faults::PROMISED_RECOVERY_TIME,
        ..SaleOptions::default()
    }
}

struct DefaultObserver;

impl Observer for DefaultObserver {}

/// Runs the sale on all databases, and `fault` from [`SALE_PHASE`] on.
pub async fn run_sale(
    cell: &LocalCell,
    options: SaleOptions,
    fault: impl Future<Output = TestResult>,
) -> anyhow::Result<(Sale, LoadReport)> {
    let mut sale = Sale::prepare(options, cell.urls.clone(), Vec::new()).await?;
    let delayed_fault = async {
        tokio::time::sleep(SALE_PHASE).await;
        fault.await.context("the fault failed")
    };
    let mut observer = DefaultObserver;
    let (load, ()) = tokio::try_join!(sale.run_load(Instant::now(), &mut observer), delayed_fault)?;
    Ok((sale, load))
}

/// Fails unless no request failed, every answer was right, and the audit finds no difference.
pub async fn check_sale(mut sale: Sale, load: LoadReport) -> TestResult {
    let report = SaleReport::new(load, sale.audit().await?);
    ensure!(report.passed, "the sale failed:\n{report}");
    Ok(())
}
