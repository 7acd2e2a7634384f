//! Tenants that compute for long or hold much memory, beside a neighbour on the same nodes.

mod common;
#[allow(dead_code)]
#[path = "operations/harness.rs"]
mod harness;

use std::fs;
use std::time::Duration;

use celldb_config::CellSettings;
use celldb_control::get_status;
use celldb_protocol::map::Role;
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt};
use tokio_postgres::{Client, NoTls};

use crate::harness::{TestRegion, connect, get_sqlstate, replace_hosts};

const MIB: usize = 1 << 20;

/// Three databases that share one compute node, and URLs that share one gateway.
struct Tenants {
    test: TestRegion,
    heavy_urls: [String; 2],
    neighbour: Client,
}

impl Tenants {
    async fn start(edit_settings: fn(&mut CellSettings)) -> Self {
        let test = TestRegion::start_with(1, |config, _| {
            config.cells[0].settings.group_count = 2;
            edit_settings(&mut config.cells[0].settings);
        })
        .await;
        let gateway = test.get_config().cells[0].list_nodes(Role::Gateway).next().unwrap();
        let address = gateway.client_address.as_ref().unwrap();
        let all_urls = test.create_database("shop0 shop1 shop2 shop3 shop4").await;
        let mut databases = get_status(test.get_config()).await.unwrap().databases;
        databases.sort_by_key(|database| database.group);
        let groups = databases.chunk_by(|left, right| left.group == right.group);
        let group = groups.max_by_key(|group| group.len()).unwrap();
        let [neighbour_url, heavy_urls @ ..] = [0, 1, 2].map(|index| {
            let url = all_urls.lines().find(|url| url.contains(&group[index].name));
            replace_hosts(url.unwrap(), address)
        });
        let neighbour = connect(&neighbour_url).await.unwrap();
        // A takeover would abort this transaction.
        neighbour.batch_execute("SET idle_in_transaction_session_timeout = 0").await.unwrap();
        neighbour.batch_execute("BEGIN; CREATE TABLE item (value int)").await.unwrap();
        Self { test, heavy_urls, neighbour }
    }

    async fn check_no_takeover(&self) {
        self.neighbour.batch_execute("COMMIT; TABLE item").await.unwrap();
    }

    /// Returns the highest peak of resident memory among the nodes with `role`.
    fn read_peak_bytes(&self, role: Role) -> usize {
        let nodes = self.test.region.list_nodes().into_iter().filter(|node| node.role == role);
        let peaks = nodes.map(|node| {
            let status = fs::read_to_string(format!("/proc/{}/status", node.pid.unwrap())).unwrap();
            let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
            words.nth(1).unwrap().parse::<usize>().unwrap() << 10
        });
        peaks.max().unwrap()
    }
}

async fn connect_clients(url: &str, count: usize) -> Vec<Client> {
    let connections = futures_util::stream::iter(0..count).map(|_| connect(url));
    connections.buffered(16).try_collect().await.unwrap()
}

async fn read_text(client: &Client, sql: &str) -> Result<String, String> {
    Ok(client.query_one(sql, &[]).await.map_err(get_sqlstate)?.get(0))
}

#[tokio::test]
async fn large_reports_get_their_answers() {
    let tenants = Tenants::start(|_| {}).await;
    let client = connect(&tenants.heavy_urls[0]).await.unwrap();
    client.batch_execute("SET statement_timeout = '3min'").await.unwrap();
    let percentiles = [0.5, 0.95, 0.99].map(|fraction| {
        format!("round(percentile_cont({fraction}) WITHIN GROUP (ORDER BY amount)::numeric, 2)")
    });
    let report = format!(
        "SELECT concat_ws(' ', {}) FROM (SELECT g::int8 * 7919 % 2000000 AS amount FROM generate_series(1, 2000000) g) payments",
        percentiles.join(", ")
    );
    assert_eq!(read_text(&client, &report).await.unwrap(), "999999.50 1899999.05 1979999.01");
    let search =
        "SELECT (jsonb_agg(g::text) ?& array_agg(g::text))::text FROM generate_series(1, 500000) g";
    assert_eq!(read_text(&client, search).await.unwrap(), "true");
    for frame in ["g ROWS 99999", "to_timestamp(g) RANGE '99999 s'"] {
        let moving_sum = format!(
            "SELECT max(total)::text FROM (SELECT sum(0.01) OVER (ORDER BY {frame} PRECEDING) total
             FROM generate_series(1, 300000) g) totals"
        );
        assert_eq!(read_text(&client, &moving_sum).await.unwrap(), "1000.00");
    }
    tenants.check_no_takeover().await;
}

#[tokio::test]
async fn timeout_and_cancellation_end_a_call_that_has_no_yield() {
    let tenants = Tenants::start(|_| {}).await;
    let client = connect(&tenants.heavy_urls[0]).await.unwrap();
    // The search is one call of a library, which takes most of a minute.
    let search = "SELECT (repeat('ab', 1000000) ~ '([ab]{50}){50}[cd]')::text";
    client.batch_execute("SET statement_timeout = 500").await.unwrap();
    assert_eq!(read_text(&client, search).await, Err("57014".to_owned()));
    client.batch_execute("RESET statement_timeout").await.unwrap();
    let cancel_repeatedly = async {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            client.cancel_token().cancel_query(NoTls).await.unwrap();
        }
    };
    tokio::select! {
        result = read_text(&client, search) => assert_eq!(result, Err("57014".to_owned())),
        () = cancel_repeatedly => {}
    }
    tenants.check_no_takeover().await;
}

#[tokio::test]
async fn concurrent_reports_of_two_tenants_leave_memory_for_a_third() {
    const LIMIT_MIB: u64 = 800;
    let tenants =
        Tenants::start(|settings| settings.compute_memory_limit_mib = Some(LIMIT_MIB)).await;
    let create_report = |row_count| {
        format!(
            "SELECT right(max(repeat('x', 1000) || g ORDER BY g), 1) || percentile_disc(1) WITHIN GROUP (ORDER BY repeat('x', 1000) || g) FROM generate_series(1, {row_count}) g"
        )
    };
    let run_report =
        async |url: &String| read_text(&connect(url).await?, &create_report(800_000)).await;
    for result in join_all(tenants.heavy_urls.iter().cycle().take(8).map(run_report)).await {
        assert_eq!(result, Err("53200".to_owned()));
    }
    assert!(tenants.read_peak_bytes(Role::Compute) < LIMIT_MIB as usize * MIB);
    read_text(&tenants.neighbour, &create_report(10_000)).await.unwrap();
    tenants.check_no_takeover().await;
}

#[tokio::test]
async fn watchdog_cancels_a_worker_that_would_exhaust_memory() {
    let tenants = Tenants::start(|settings| settings.compute_memory_limit_mib = Some(800)).await;
    let client = connect(&tenants.heavy_urls[0]).await.unwrap();
    let sql = "SELECT jsonb_typeof(('[' || repeat('[0],', 5000000) || '0]')::jsonb)";
    let error = client.batch_execute(sql).await.unwrap_err();
    let expected = "The statements of this database have allocated most of it.";
    assert_eq!(error.as_db_error().unwrap().detail(), Some(expected));
    tenants.check_no_takeover().await;
}

#[tokio::test]
async fn unread_rows_are_limited_per_database() {
    let tenants = Tenants::start(|settings| settings.session_memory_mib = 32).await;
    let query = "SELECT repeat('x', 1000000) FROM generate_series(1, 30)";
    let mut readers = Vec::new();
    for url in &tenants.heavy_urls {
        for client in connect_clients(url, 25).await {
            let mut rows = Box::pin(client.query_raw(query, [0; 0]).await.unwrap().peekable());
            rows.as_mut().peek().await;
            readers.push((client, rows));
        }
    }
    assert!(tenants.read_peak_bytes(Role::Gateway) < 150 * MIB);
    assert_eq!(tenants.neighbour.query(query, &[]).await.unwrap().len(), 30);
    let mut refusal_count = 0;
    for (_client, rows) in readers {
        match rows.try_fold(0, async |row_count, _| Ok(row_count + 1)).await {
            Ok(row_count) => assert_eq!(row_count, 30),
            Err(error) => {
                assert_eq!(get_sqlstate(error), "53200");
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count >= 20, "{refusal_count} refusals");
    connect(&tenants.heavy_urls[0]).await.unwrap().query(query, &[]).await.unwrap();
    tenants.check_no_takeover().await;
}

#[tokio::test]
async fn waiting_requests_are_limited_per_database() {
    let tenants = Tenants::start(|settings| settings.session_memory_mib = 32).await;
    let padding = "x".repeat(MIB);
    let sql = format!("SELECT pg_sleep(600) -- {padding}");
    let mut clients = connect_clients(&tenants.heavy_urls[0], 25).await;
    clients.extend(connect_clients(&tenants.heavy_urls[1], 25).await);
    let requests = futures_util::stream::iter(&clients).map(|client| client.batch_execute(&sql));
    let mut results = requests.buffer_unordered(clients.len());
    for _ in 0..25 {
        let result = tokio::time::timeout(Duration::from_secs(60), results.next()).await;
        let state = get_sqlstate(result.unwrap().unwrap().unwrap_err());
        assert!(state.starts_with("53"), "{state}");
    }
    tenants.neighbour.batch_execute(&format!("SELECT 1 -- {padding}")).await.unwrap();
    tenants.check_no_takeover().await;
}

#[tokio::test]
async fn prepared_statements_and_portals_are_limited_per_database() {
    let tenants = Tenants::start(|settings| settings.session_memory_mib = 32).await;
    let padding = "x".repeat(MIB / 4);
    let sql = format!("SELECT $1::text -- {padding}");
    let clients = connect_clients(&tenants.heavy_urls[0], 4).await;
    let mut statements = Vec::new();
    for client in clients.iter().cycle().take(100) {
        statements.push(client.prepare(&sql).await.map_err(get_sqlstate));
    }
    check_refusals(&statements, 55..65);

    let mut client = connect(&tenants.heavy_urls[1]).await.unwrap();
    // A portal holds its parameter, and computes no row before a fetch.
    for query in ["SELECT length($1::text)", "SELECT $1::text"] {
        let transaction = client.transaction().await.unwrap();
        let (statement, mut portals) = (transaction.prepare(query).await.unwrap(), Vec::new());
        for _ in 0..100 {
            portals.push(transaction.bind(&statement, &[&padding]).await.map_err(get_sqlstate));
            if portals.last().unwrap().is_err() {
                break;
            }
        }
        check_refusals(&portals, 25..40);

        tenants.neighbour.prepare(&sql).await.unwrap();
        assert_eq!(read_text(&clients[0], "SELECT 'small'").await.unwrap(), "small");
        transaction.rollback().await.unwrap();
    }
    clients[0].batch_execute("DEALLOCATE ALL").await.unwrap();
    clients[1].prepare(&sql).await.unwrap();
    tenants.check_no_takeover().await;
}

/// Asserts that a number of `results` in `expected_range` succeed, and that the next is 53200.
fn check_refusals<T>(results: &[Result<T, String>], expected_range: std::ops::Range<usize>) {
    let success_count = results.iter().take_while(|result| result.is_ok()).count();
    assert!(expected_range.contains(&success_count), "{success_count} succeeded");
    assert_eq!(results[success_count].as_ref().err().unwrap(), "53200");
}

#[tokio::test]
async fn idle_transactions_of_two_tenants_leave_room_for_a_third() {
    let tenants = Tenants::start(|settings| settings.compute_memory_limit_mib = Some(256)).await;
    let script = "BEGIN; INSERT INTO note VALUES (repeat('x', 128 * 1024))";
    let begin = async |client: &Client| client.batch_execute(script).await.map_err(get_sqlstate);
    let mut idle_clients = Vec::new();
    for (url, expected_range) in tenants.heavy_urls.iter().zip([480..513, 240..273]) {
        let clients = idle_clients.push_mut(connect_clients(url, expected_range.end).await);
        clients[0].batch_execute("CREATE TABLE note (body text)").await.unwrap();
        let results: Vec<_> = futures_util::stream::iter(&*clients).then(begin).collect().await;
        check_refusals(&results, expected_range);
    }
    tenants.check_no_takeover().await;
    try_join_all(idle_clients[0].iter().map(|client| client.batch_execute("ROLLBACK")))
        .await
        .unwrap();
    begin(&idle_clients[0][0]).await.unwrap();
}
