//! The tokio-postgres client of `tests/drivers/run.py`.

use std::time::{Duration, SystemTime};

use anyhow::Context;
use celldb_config::extract_tls_parameters;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, NoTls, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let url = std::env::args().nth(1).context("usage: tokio_postgres_client URL")?;
    let mut client = open_connection(&url).await?;
    check_features(&mut client).await?;

    let insert = client.prepare("INSERT INTO payments VALUES ('tokio-postgres', $1, 9.99)").await?;
    let mut number = 1;
    while client.query_opt("SELECT * FROM control", &[]).await?.is_some() {
        match make_payment(&mut client, &insert, number).await {
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => continue,
            result => result?,
        }
        println!("{number}");
        number += 1;
    }
    Ok(())
}

/// The driver parses neither `sslmode=verify-full` nor `sslrootcert`. Its connector does that check.
async fn open_connection(url: &str) -> anyhow::Result<Client> {
    let (url, root_path) = extract_tls_parameters(url);
    let Some(root_path) = root_path else {
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await?;
        tokio::spawn(connection);
        return Ok(client);
    };
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(root_path)? {
        roots.add(certificate?)?;
    }
    let config = ClientConfig::builder_with_provider(celldb_transport::create_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let (client, connection) =
        tokio_postgres::connect(&url, MakeRustlsConnect::new(config)).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn check_features(client: &mut Client) -> Result<(), Error> {
    let (ids, time) = (vec![1_i64, 2], SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30));
    let row = client
        .query_one("SELECT $1::int8[], $2::timestamptz, 'busy'::mood", &[&ids, &time])
        .await?;
    assert_eq!((row.get(0), row.get(1)), (ids, time));
    assert_eq!(row.columns()[2].type_().name(), "mood");

    let transaction = client.transaction().await?;
    let portal = transaction.bind("SELECT generate_series(1, 5)", &[]).await?;
    for expected_count in [3, 2] {
        assert_eq!(transaction.query_portal(&portal, 3).await?.len(), expected_count);
    }
    transaction.commit().await
}

async fn make_payment(client: &mut Client, insert: &Statement, number: i64) -> Result<(), Error> {
    if number % 2 == 0 {
        return client.execute(insert, &[&number]).await.map(drop);
    }
    let transaction = client.transaction().await?;
    transaction.execute(insert, &[&number]).await?;
    transaction.commit().await
}
