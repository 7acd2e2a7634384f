//! `celldb proxy`: one local address for the gateways of a cell.

use std::io::{Write, stdout};
use std::num::NonZeroUsize;

use anyhow::ensure;
use celldb_config::Address;
use celldb_proxy::{CellUrl, Proxy};
use celldb_transport::{bind_listener, flush_log};

use crate::node::{LogFormat, start_logging};

#[derive(clap::Args)]
pub struct ProxyArgs {
    /// The URL of any database of the cell, as `celldb db url` prints it; it needs no password
    #[arg(env = "CELLDB_URL", hide_env_values = true)]
    url: String,
    /// The address for clients
    #[arg(long, default_value = "127.0.0.1:6432")]
    listen: Address,
    /// Prefer the gateways of this zone [default: spread over all gateways]
    #[arg(long)]
    zone: Option<String>,
    /// The number of threads that relay sessions
    #[arg(long, default_value = "2")]
    threads: NonZeroUsize,
    /// Permit connections without TLS beyond loopback: from clients, or to gateways
    #[arg(long)]
    allow_plaintext: bool,
    /// The format of the log on standard error; CELLDB_LOG sets its level
    #[arg(long, env = "CELLDB_LOG_FORMAT", value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
}

pub async fn run(arguments: ProxyArgs) -> anyhow::Result<()> {
    let ProxyArgs { url, listen, zone, threads, allow_plaintext, log_format } = arguments;
    let url: CellUrl = url.parse()?;
    ensure!(
        listen.is_loopback() || allow_plaintext,
        "--listen {listen} needs --allow-plaintext, because clients of the proxy use no TLS"
    );
    ensure!(
        url.root_certificate.is_some()
            || url.addresses.iter().all(Address::is_loopback)
            || allow_plaintext,
        "the URL needs sslmode=verify-full and sslrootcert, or else --allow-plaintext"
    );
    start_logging(log_format);
    let listener = bind_listener(&listen)?;
    let proxy = Proxy::start(&url, zone, allow_plaintext).await?;
    flush_log();
    writeln!(stdout(), "{}", url.format_local_url(&listen))?;
    proxy.serve(listener, threads).await
}
