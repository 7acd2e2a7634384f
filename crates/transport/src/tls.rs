//! Mutual TLS between nodes, and server-only TLS towards PostgreSQL clients.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use celldb_config::{SecurityConfig, TlsFiles};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {path}: {error}; `celldb certs create` makes the missing files")]
    Read { path: PathBuf, error: pem::Error },
    #[error("invalid certificate or key: {0}")]
    Invalid(#[from] rustls::Error),
    #[error("invalid CA certificate: {0}")]
    InvalidAuthority(#[from] VerifierBuilderError),
}

/// A process's certificate, and the authority that it trusts.
pub struct TlsContext {
    connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
}

impl TlsContext {
    pub fn load(files: &TlsFiles) -> Result<Self, TlsError> {
        let roots = load_roots(files)?;
        let (chain, key) = load_certificate_and_key(files)?;

        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), create_provider())
                .build()?;
        let mut server = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// Starts TLS on `socket`, and verifies that the peer is the process `node_name`.
    pub async fn connect(
        &self,
        node_name: &str,
        socket: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        let name =
            ServerName::try_from(get_certificate_name(node_name)).map_err(io::Error::other)?;
        self.connector.connect(name, socket).await
    }
}

/// Returns the DNS name that the certificate of the process `node_name` must contain.
pub fn get_certificate_name(node_name: &str) -> String {
    format!("{node_name}.celldb.internal")
}

/// Returns the configuration with which the gateway or router `node_name` accepts PostgreSQL
/// clients, or `None` if TLS is off.
pub fn load_client_facing_tls(
    security: &SecurityConfig,
    node_name: &str,
) -> Result<Option<Arc<ServerConfig>>, TlsError> {
    let Some(files) = security.get_tls_files(node_name) else { return Ok(None) };
    let (chain, key) = load_certificate_and_key(&files)?;
    let mut server = ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    server.alpn_protocols = vec![b"postgresql".to_vec()];
    Ok(Some(Arc::new(server)))
}

/// Returns the configuration of a PostgreSQL client that verifies a gateway's certificate.
pub fn load_gateway_client_tls(files: &TlsFiles) -> Result<ClientConfig, TlsError> {
    Ok(ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(load_roots(files)?)
        .with_no_client_auth())
}

/// Returns the cryptography that all TLS connections use.
#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn load_roots(files: &TlsFiles) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in load_certificates(&files.ca_certificate)? {
        roots.add(certificate)?;
    }
    Ok(Arc::new(roots))
}

fn load_certificate_and_key(
    files: &TlsFiles,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), TlsError> {
    let key = PrivateKeyDer::from_pem_file(&files.key)
        .map_err(|error| TlsError::Read { path: files.key.clone(), error })?;
    Ok((load_certificates(&files.certificate)?, key))
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| TlsError::Read { path: path.to_owned(), error })
}
