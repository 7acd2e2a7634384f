//! Mutual TLS between nodes, and the TLS of commands that connect to gateways.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use celldb_config::TlsFiles;
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{self, ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::credentials::{Credentials, Reloadable, read_certificates};

pub(crate) const INTERNAL_DOMAIN: &str = ".celldb.internal";

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {path}: {error}; `celldb certs create` makes the missing files")]
    Read { path: PathBuf, error: pem::Error },
    #[error("invalid certificate or key: {0}")]
    Invalid(#[from] rustls::Error),
    #[error("invalid CA certificate: {0}")]
    InvalidAuthority(#[from] VerifierBuilderError),
    #[error("cannot start the thread that reloads certificates: {0}")]
    Thread(#[from] io::Error),
}

/// A process's certificate, and the authority that it trusts. Both follow their files.
pub struct TlsContext(Arc<Sides>);

type Sides = Reloadable<(TlsConnector, TlsAcceptor)>;

impl TlsContext {
    /// Shares the context that this process already has for `files`, which outlasts unusable files.
    pub fn load(files: &TlsFiles) -> Result<Self, TlsError> {
        static CONTEXTS: Mutex<Vec<(TlsFiles, Weak<Sides>)>> = Mutex::new(Vec::new());
        let mut contexts = CONTEXTS.lock().unwrap_or_else(PoisonError::into_inner);
        contexts.retain(|(_, sides)| sides.strong_count() > 0);
        let previous = contexts.iter().find(|(other, _)| other == files);
        if let Some(sides) = previous.and_then(|(_, sides)| sides.upgrade()) {
            return Ok(Self(sides));
        }
        let sides = Reloadable::load(files, Self::build_sides)?;
        contexts.push((files.clone(), Arc::downgrade(&sides)));
        Ok(Self(sides))
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.0.get_current().1
    }

    fn build_sides(credentials: &Credentials) -> Result<(TlsConnector, TlsAcceptor), TlsError> {
        let Credentials { authorities, chain, key } = credentials;
        let roots = build_roots(authorities)?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), create_provider())
                .build()?;
        let mut server = ServerConfig::builder_with_provider(create_server_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        Ok((Arc::new(client).into(), Arc::new(server).into()))
    }

    /// Starts TLS on `socket`, and verifies that the peer is the process `node_name`.
    pub async fn connect(
        &self,
        node_name: &str,
        socket: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        connect_to_node(&self.0.get_current().0, node_name, socket).await
    }
}

pub(crate) async fn connect_to_node(
    connector: &TlsConnector,
    node_name: &str,
    socket: TcpStream,
) -> io::Result<TlsStream<TcpStream>> {
    let name = ServerName::try_from(get_certificate_name(node_name)).map_err(io::Error::other)?;
    connector.connect(name, socket).await
}

/// Returns the DNS name that the certificate of the process `node_name` must contain.
pub fn get_certificate_name(node_name: &str) -> String {
    format!("{node_name}{INTERNAL_DOMAIN}")
}

/// Returns the configuration of a PostgreSQL client that verifies a gateway's certificate.
pub fn load_gateway_client_tls(ca_certificate: &Path) -> Result<ClientConfig, TlsError> {
    Ok(ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(build_roots(&read_certificates(ca_certificate)?)?)
        .with_no_client_auth())
}

/// Returns the cryptography that all TLS connections use.
///
/// A client sends a key share for the first group. It lists P-384 for servers that require it.
#[expect(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
)]
pub fn create_provider() -> Arc<CryptoProvider> {
    use ring::kx_group::{SECP256R1, SECP384R1, X25519};
    let kx_groups = vec![X25519, SECP256R1, SECP384R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

/// Omits P-384, which the library's server selects whenever a client lists it. That key exchange
/// would take most of a login's CPU time. See `journal/reconnect-storms.md`.
pub(crate) fn create_server_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(create_provider());
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    Arc::new(provider)
}

pub(crate) fn build_roots(authorities: &[CertificateDer]) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in authorities {
        roots.add(certificate.clone())?;
    }
    Ok(Arc::new(roots))
}
