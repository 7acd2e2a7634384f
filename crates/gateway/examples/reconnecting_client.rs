//! The tokio-postgres client of `tests/drivers/check_timeouts.py`.

use anyhow::Context;
use tokio_postgres::{Client, Error, NoTls};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let url = std::env::args().nth(1).context("usage: reconnecting_client URL")?;
    let (mut client, mut connection_count) = (open_connection(&url).await?, 1);
    for line in std::io::stdin().lines() {
        let sql = line?;
        while client.batch_execute(&sql).await.is_err() {
            client = open_connection(&url).await.unwrap_or(client);
            connection_count += 1;
        }
        println!("{connection_count}");
    }
    Ok(())
}

/// This driver's `connect_timeout` covers only the TCP handshake, so it can be shorter than libpq's.
async fn open_connection(url: &str) -> Result<Client, Error> {
    let (client, connection) =
        tokio_postgres::connect(&format!("{url}&connect_timeout=1"), NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}
