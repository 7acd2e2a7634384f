//! TLS towards the server. The certificate and the host name are always verified.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::QueryError;

/// Returns a connector that trusts the certificates in the PEM file at `root_path`.
pub fn create_connector(root_path: &Path) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    let text = celldb_transport::read_pem_file(root_path)?;
    for certificate in CertificateDer::pem_slice_iter(text.as_bytes()) {
        roots.add(certificate?)?;
    }
    anyhow::ensure!(!roots.is_empty(), "the file contains no certificate");
    let config = ClientConfig::builder_with_provider(celldb_transport::create_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// Negotiates TLS on `stream`, which is connected to `address` (`host:port`).
pub async fn start_tls(
    mut stream: TcpStream,
    address: &str,
    connector: &TlsConnector,
) -> Result<TlsStream<TcpStream>, QueryError> {
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    stream.write_all(&request).await?;
    if stream.read_u8().await? != b'S' {
        return Err(QueryError::Setup(format!("{address} does not offer TLS")));
    }
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let name = ServerName::try_from(host.to_owned())
        .map_err(|error| QueryError::Setup(format!("host {host:?}: {error}")))?;
    connector.connect(name, stream).await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => QueryError::Setup(format!("TLS with {address}: {error}")),
        _ => error.into(),
    })
}
