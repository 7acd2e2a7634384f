//! SQL connections of commands to the region's databases.

use std::time::Duration;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_transport::load_gateway_client_tls;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;

pub async fn connect_to_database(config: &RegionConfig, url: &str) -> anyhow::Result<Client> {
    open_connection(config, url).await.context("cannot connect to a gateway")
}

async fn open_connection(config: &RegionConfig, url: &str) -> anyhow::Result<Client> {
    let mut options: Config = url.parse()?;
    // An import or export cannot continue on another gateway, so it gains nothing by giving up early.
    options.tcp_user_timeout(Duration::ZERO);
    let Some(files) = config.security.get_tls_files(&config.control.name) else {
        let (client, connection) = options.connect(NoTls).await?;
        tokio::spawn(connection);
        return Ok(client);
    };
    let connector = MakeRustlsConnect::new(load_gateway_client_tls(&files)?);
    let (client, connection) = options.ssl_mode(SslMode::Require).connect(connector).await?;
    tokio::spawn(connection);
    Ok(client)
}
