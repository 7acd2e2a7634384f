//! SQL connections of commands to the region's databases.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, ensure};
use celldb_config::{RegionConfig, extract_tls_parameters};
use celldb_protocol::session::OPERATOR_APPLICATION_NAME;
use celldb_transport::{get_certificate_name, load_gateway_client_tls};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::lookup_host;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;

const NEXT_HOST_DELAY: Duration = Duration::from_secs(2);
/// Longer than a gateway holds a login that waits for an owner.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(45);
/// Four heartbeats.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Override the tenant's settings from the login on, and also after `DISCARD ALL`.
const OPERATOR_SETTINGS: &[&str] = &[
    "role=none",
    "statement_timeout=0",
    "lock_timeout=0",
    "idle_in_transaction_session_timeout=5min",
    "default_transaction_read_only=off",
    "session_replication_role=origin",
];

pub async fn connect_to_database(config: &RegionConfig, url: &str) -> anyhow::Result<Client> {
    open_first_connection(config, &format_operator_url(url, &[]), None)
        .await
        .context("cannot connect to a gateway")
}

/// For callers that can start over. The connection closes once its gateway has gone silent.
pub async fn connect_with_heartbeats(config: &RegionConfig, url: &str) -> anyhow::Result<Client> {
    let url = format_operator_url(url, &["celldb.keepalive_when_idle=on"]);
    let client = open_first_connection(config, &url, Some(SILENCE_TIMEOUT)).await;
    client.context("cannot connect to a gateway")
}

/// The application name exempts the session from the tenant's connection limit.
fn format_operator_url(url: &str, settings: &[&str]) -> String {
    let settings = OPERATOR_SETTINGS.iter().chain(settings);
    let options = Vec::from_iter(settings.map(|text| format!("-c{}", text.replace('=', "%3D"))));
    format!("{url}&application_name={OPERATOR_APPLICATION_NAME}&options={}", options.join("%20"))
}

/// Starts an attempt on the next host whenever one fails or takes long. The driver's own timeout
/// covers only TCP, which the kernel of a frozen gateway still answers.
async fn open_first_connection(
    config: &RegionConfig,
    url: &str,
    silence_timeout: Option<Duration>,
) -> anyhow::Result<Client> {
    let (credentials, rest) = url.split_once('@').context("the URL has no user")?;
    let (hosts, path) = rest.split_once('/').context("the URL has no database")?;
    let urls = Vec::from_iter(hosts.split(',').map(|host| format!("{credentials}@{host}/{path}")));
    let (mut urls, mut attempts) = (urls.iter(), FuturesUnordered::new());
    let deadline = Instant::now() + LOGIN_TIMEOUT;
    loop {
        attempts.extend(urls.next().map(|url| open_connection(config, url, silence_timeout)));
        match timeout(NEXT_HOST_DELAY, attempts.next()).await {
            Ok(Some(Ok(client))) => return Ok(client),
            Ok(Some(Err(error))) if attempts.is_empty() && urls.len() == 0 => return Err(error),
            _ => ensure!(Instant::now() < deadline, "no login succeeded in {LOGIN_TIMEOUT:?}"),
        }
    }
}

async fn open_connection(
    config: &RegionConfig,
    url: &str,
    silence_timeout: Option<Duration>,
) -> anyhow::Result<Client> {
    let tls_files = config.security.get_tls_files(&config.control.name);
    let mut options: Config = match tls_files {
        Some(_) => use_certificate_names(config, &extract_tls_parameters(url).0).await?.parse()?,
        None => url.parse()?,
    };
    // An import or export cannot continue on another gateway, so it gains nothing by giving up early.
    options.tcp_user_timeout(Duration::ZERO);
    let Some(files) = tls_files else {
        let (client, connection) = options.connect(NoTls).await?;
        tokio::spawn(run_connection(connection, silence_timeout));
        return Ok(client);
    };
    let connector = MakeRustlsConnect::new(load_gateway_client_tls(&files.ca_certificate)?);
    let (client, connection) = options.ssl_mode(SslMode::Require).connect(connector).await?;
    tokio::spawn(run_connection(connection, silence_timeout));
    Ok(client)
}

/// The driver reports no heartbeat, but each one wakes `connection`.
async fn run_connection(connection: impl Future, silence_timeout: Option<Duration>) {
    let Some(silence_timeout) = silence_timeout else { return drop(connection.await) };
    let (mut connection, mut timer) = (pin!(connection), pin!(sleep(silence_timeout)));
    poll_fn(|context| {
        if !timer.is_elapsed() {
            timer.as_mut().reset(Instant::now() + silence_timeout);
        }
        match timer.as_mut().poll(context) {
            Poll::Pending => connection.as_mut().poll(context).map(drop),
            Poll::Ready(()) => Poll::Ready(()),
        }
    })
    .await;
}

/// Makes `url` verify the internal name of each gateway. Another authority's certificates need not
/// have the hosts that clients dial.
async fn use_certificate_names(config: &RegionConfig, url: &str) -> anyhow::Result<String> {
    let (credentials, rest) = url.split_once('@').context("the URL has no user")?;
    let (hosts, path) = rest.split_once('/').context("the URL has no database")?;
    let (mut names, mut ip_addresses) = (Vec::new(), Vec::new());
    for host in hosts.split(',') {
        let find_gateway = || {
            config.list_processes().find_map(|process| {
                let address =
                    process.client_address.filter(|address| address.to_string() == host)?;
                Some((process.name, address))
            })
        };
        let (name, address) = find_gateway()
            .with_context(|| format!("the configuration has no gateway with the address {host}"))?;
        // The other gateways may do without one whose host name is unknown.
        for address in lookup_host(address.as_tuple()).await.into_iter().flatten() {
            names.push(format!("{}:{}", get_certificate_name(name), address.port()));
            ip_addresses.push(address.ip().to_string());
        }
    }
    ensure!(!names.is_empty(), "cannot resolve any of {hosts}");
    Ok(format!("{credentials}@{}/{path}&hostaddr={}", names.join(","), ip_addresses.join(",")))
}
