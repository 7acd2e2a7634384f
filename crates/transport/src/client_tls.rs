//! TLS towards PostgreSQL clients, and the data for their channel binding (RFC 5929).
//!
//! A client of a router's shared port binds its login to the router's certificate. The router
//! therefore presents that same certificate to the gateway.

use std::io;
use std::sync::Arc;

use celldb_config::SecurityConfig;
use ring::digest;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{Acceptor, NoServerSessionStorage, WebPkiClientVerifier};
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector, client, server};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5912;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use crate::credentials::{Credentials, Reloadable};
use crate::tls::{
    INTERNAL_DOMAIN, TlsError, build_roots, connect_to_node, create_provider,
    create_server_provider,
};

const POSTGRES_PROTOCOL: &[u8] = b"postgresql";
/// The ALPN protocol of a router that has ended its client's TLS.
const RELAY_PROTOCOL: &[u8] = b"celldb-relay";

/// The certificate of a gateway, a router or control. It follows its files.
#[derive(Clone)]
pub struct ClientTls(Arc<Reloadable<Arc<TlsIdentity>>>);

/// One version of that certificate.
pub struct TlsIdentity {
    client_config: Arc<ServerConfig>,
    /// For peers that dial an internal name. Only they are asked for a certificate.
    internal_config: Arc<ServerConfig>,
    https_acceptor: TlsAcceptor,
    relay_connector: TlsConnector,
    channel_binding: Option<Vec<u8>>,
}

impl ClientTls {
    /// Loads the certificate of the process `node_name`, or returns `None` if TLS is off.
    pub fn load(security: &SecurityConfig, node_name: &str) -> Result<Option<Self>, TlsError> {
        let files = security.get_tls_files(node_name);
        files.map(|files| Reloadable::load(&files, TlsIdentity::build).map(Self)).transpose()
    }

    pub fn get_identity(&self) -> Arc<TlsIdentity> {
        self.0.get_current()
    }
}

impl TlsIdentity {
    fn build(Credentials { authorities, chain, key }: &Credentials) -> Result<Arc<Self>, TlsError> {
        let roots = build_roots(authorities)?;
        let build_server = |verifier: Arc<dyn ClientCertVerifier>, protocols: &[&[u8]]| {
            let mut server = ServerConfig::builder_with_provider(create_server_provider())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            // libpq never resumes a session, and a gateway's successor could not either.
            server.session_storage = Arc::new(NoServerSessionStorage {});
            server.send_tls13_tickets = 0;
            server.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
            Ok::<_, TlsError>(Arc::new(server))
        };
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), create_provider())
                .allow_unauthenticated()
                .build()?;
        let mut relay = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        relay.alpn_protocols = vec![RELAY_PROTOCOL.to_vec()];
        Ok(Arc::new(Self {
            client_config: build_server(
                WebPkiClientVerifier::no_client_auth(),
                &[POSTGRES_PROTOCOL],
            )?,
            internal_config: build_server(verifier, &[RELAY_PROTOCOL, POSTGRES_PROTOCOL])?,
            https_acceptor: build_server(WebPkiClientVerifier::no_client_auth(), &[b"http/1.1"])?
                .into(),
            relay_connector: Arc::new(relay).into(),
            channel_binding: chain.first().and_then(|certificate| hash_certificate(certificate)),
        }))
    }

    /// Also returns the `tls-server-end-point` data of the certificate that the client has seen.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(server::TlsStream<S>, Option<Vec<u8>>)> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let is_internal = start.client_hello().server_name().is_some_and(is_internal_name);
        let config = if is_internal { &self.internal_config } else { &self.client_config };
        let stream = start.into_stream(Arc::clone(config)).await?;
        let connection = stream.get_ref().1;
        let channel_binding = match connection.peer_certificates().and_then(<[_]>::first) {
            None => self.channel_binding.clone(),
            Some(router) if connection.alpn_protocol() == Some(RELAY_PROTOCOL) => {
                // Another authority may also certify strangers.
                hash_certificate(router).filter(|_| has_internal_name(router))
            }
            // The router's client uses no TLS.
            Some(_) => None,
        };
        Ok((stream, channel_binding))
    }

    /// Starts TLS with a client of control's HTTP API.
    pub async fn accept_https(
        &self,
        socket: TcpStream,
    ) -> io::Result<server::TlsStream<TcpStream>> {
        self.https_acceptor.accept(socket).await
    }

    /// Starts TLS to the gateway `node_name`, for a client that this identity has accepted.
    pub async fn connect(
        &self,
        node_name: &str,
        socket: TcpStream,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        connect_to_node(&self.relay_connector, node_name, socket).await
    }
}

fn is_internal_name(name: &str) -> bool {
    name.ends_with(INTERNAL_DOMAIN)
}

fn has_internal_name(certificate: &[u8]) -> bool {
    let Ok(certificate) = Certificate::from_der(certificate) else { return false };
    let Ok(Some((_, SubjectAltName(names)))) = certificate.tbs_certificate.get() else {
        return false;
    };
    names
        .iter()
        .any(|name| matches!(name, GeneralName::DnsName(name) if is_internal_name(name.as_str())))
}

/// Returns `None` unless the signature algorithm of `certificate` names a SHA-2 function.
fn hash_certificate(certificate: &[u8]) -> Option<Vec<u8>> {
    let algorithm = match Certificate::from_der(certificate).ok()?.signature_algorithm.oid {
        rfc5912::ECDSA_WITH_SHA_256 | rfc5912::SHA_256_WITH_RSA_ENCRYPTION => &digest::SHA256,
        rfc5912::ECDSA_WITH_SHA_384 | rfc5912::SHA_384_WITH_RSA_ENCRYPTION => &digest::SHA384,
        rfc5912::ECDSA_WITH_SHA_512 | rfc5912::SHA_512_WITH_RSA_ENCRYPTION => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(algorithm, certificate).as_ref().to_vec())
}

#[cfg(test)]
mod tests {
    use tokio_rustls::rustls::crypto::CryptoProvider;
    use tokio_rustls::rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
    use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
    use tokio_rustls::rustls::{HandshakeKind, NamedGroup};

    use super::*;

    #[tokio::test]
    async fn accepts_the_first_key_share_of_a_client_that_also_lists_p384() {
        let certified = rcgen::generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let chain = vec![certified.cert.der().clone()];
        let key = PrivatePkcs8KeyDer::from(certified.signing_key.serialize_der()).into();
        let credentials = Credentials { authorities: chain.clone(), chain, key };
        let identity = TlsIdentity::build(&credentials).unwrap();
        for (kx_groups, expected) in [
            (create_provider().kx_groups.clone(), NamedGroup::X25519),
            (vec![SECP256R1, SECP384R1, X25519], NamedGroup::secp256r1),
        ] {
            let provider = CryptoProvider { kx_groups, ..Arc::unwrap_or_clone(create_provider()) };
            let config = ClientConfig::builder_with_provider(provider.into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(build_roots(&credentials.authorities).unwrap())
                .with_no_client_auth();
            let (client_socket, server_socket) = tokio::io::duplex(1 << 16);
            let connector = TlsConnector::from(Arc::new(config));
            let connection = connector.connect("gateway".try_into().unwrap(), client_socket);
            let (client, _server) =
                tokio::try_join!(connection, identity.accept(server_socket)).unwrap();
            let session = client.get_ref().1;
            assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), expected);
            assert_eq!(session.handshake_kind(), Some(HandshakeKind::Full));
        }
    }
}
