//! Connection setup.
//!
//! ```text
//! dialer                                          acceptor
//!   Preamble{magic, versions, channel, tls} -->   listener thread picks the channel's thread
//!                                         <--     the acceptor's own Preamble
//!   (TLS handshake, if enabled)
//!   Hello{version, realm, incarnation, from, to, nonce} -->
//!                                         <--     Challenge{incarnation, nonce, proof} or a refusal
//!   proof                                  -->
//!                                         <--     ready byte, once no other connection competes
//!   ready byte                             -->
//! ```
//!
//! A proof is an HMAC of the `Hello` and the acceptor's incarnation and nonce under the realm's
//! secret. Each side compares the incarnations once it has verified the other's proof.

use std::io;
use std::time::Duration;

use celldb_protocol::encoding::{DecodeError, decode, encode};
use celldb_protocol::map::Role;
use celldb_protocol::{CellIncarnation, FormatVersion, NodeId};
use ring::hmac;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::endpoint::{Endpoint, Peer};
use crate::round_trip::RoundTrip;
use crate::versions::{VersionMismatch, VersionRange};
use crate::{Channel, Stream, socket};

/// Bounds each side's handshake. A paused peer's kernel accepts connections that never answer.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

const MAGIC: [u8; 4] = *b"CELL";
const READY: u8 = 1;

type Nonce = [u8; 16];

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the handshake timed out")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the peer is not a celldb node")]
    Magic,
    #[error(transparent)]
    Version(#[from] VersionMismatch),
    #[error("TLS is enabled on only one side")]
    TlsMismatch,
    #[error("{0}")]
    WrongPeer(String),
    #[error("the peer has a different secret")]
    Secret,
    #[error("the peer belongs to incarnation {actual} of the cell, not to incarnation {expected}")]
    Incarnation { expected: CellIncarnation, actual: CellIncarnation },
}

impl HandshakeError {
    /// Returns whether the peer answered but is misconfigured, as opposed to being unreachable.
    pub fn is_misconfiguration(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::InvalidData,
            Self::Timeout(_) => false,
            _ => true,
        }
    }
}

/// The first bytes in each direction. Their layout is the same in every version.
pub(crate) struct Preamble {
    channel_index: u8,
    has_tls: bool,
    versions: VersionRange,
}

impl Preamble {
    fn new(endpoint: &Endpoint, channel_index: u8) -> Self {
        let versions = endpoint.active_version.get_accepted_range(channel_index);
        Self { channel_index, has_tls: endpoint.tls.is_some(), versions }
    }

    /// The acceptor's side. Its versions depend on the dialer's channel, whose index it returns.
    pub async fn answer_dialer(
        endpoint: &Endpoint,
        stream: &mut TcpStream,
    ) -> Result<u8, HandshakeError> {
        let peer = Self::read_from(stream).await?;
        let own = Self::new(endpoint, peer.channel_index);
        own.write_to(stream).await?;
        own.negotiate_version(&peer)?;
        Ok(peer.channel_index)
    }

    async fn write_to(&self, stream: &mut TcpStream) -> io::Result<()> {
        let VersionRange { oldest, newest } = self.versions;
        let fields = [newest.0, oldest.0, self.channel_index, self.has_tls.into()];
        stream.write_all(&[MAGIC, fields].concat()).await
    }

    async fn read_from(stream: &mut TcpStream) -> Result<Self, HandshakeError> {
        let mut bytes = [0; 8];
        stream.read_exact(&mut bytes).await?;
        let [magic @ .., newest, oldest, channel_index, has_tls] = bytes;
        if magic != MAGIC {
            return Err(HandshakeError::Magic);
        }
        let [oldest, newest] = [oldest, newest].map(FormatVersion);
        Ok(Self { channel_index, has_tls: has_tls != 0, versions: VersionRange { oldest, newest } })
    }

    /// Returns the version that both sides will use.
    fn negotiate_version(&self, peer: &Self) -> Result<FormatVersion, HandshakeError> {
        let version = self.versions.negotiate(peer.versions)?;
        if self.has_tls == peer.has_tls { Ok(version) } else { Err(HandshakeError::TlsMismatch) }
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    /// The result of the preambles, which the proofs authenticate.
    version: FormatVersion,
    realm: String,
    incarnation: Option<CellIncarnation>,
    /// `None` for a client, to which the acceptor assigns a temporary identifier.
    from: Option<NodeId>,
    to: NodeId,
    nonce: Nonce,
}

#[derive(Serialize, Deserialize)]
struct Challenge {
    incarnation: Option<CellIncarnation>,
    nonce: Nonce,
    proof: Vec<u8>,
}

#[derive(Clone, Copy, Serialize)]
enum Side {
    Dialer,
    Acceptor,
}

/// Connects to `peer` and completes the whole handshake.
pub(crate) async fn dial(
    endpoint: &Endpoint,
    channel: Channel,
    from: Option<NodeId>,
    (to, peer): (NodeId, &Peer),
    round_trip: RoundTrip,
) -> Result<Stream, HandshakeError> {
    if from.is_some() {
        wait_for_incarnation(endpoint, channel, peer.role).await;
    }
    let connect_timeout = round_trip.extend_timeout(socket::CONNECT_TIMEOUT);
    let mut socket = socket::connect(&peer.address, endpoint.source_ip, connect_timeout).await?;
    if channel == Channel::Forward {
        socket::configure_relayed_socket(&socket)?;
    } else if channel == Channel::Session {
        socket::shorten_retransmission_timeout(&socket);
    }
    let preamble = Preamble::new(endpoint, channel as u8);
    preamble.write_to(&mut socket).await?;
    let version = preamble.negotiate_version(&Preamble::read_from(&mut socket).await?)?;
    let mut stream = match &endpoint.tls {
        Some(tls) => Stream::new(tls.connect(&peer.name, socket).await?, version),
        None => Stream::new(socket, version),
    };

    let hello = Hello {
        version,
        realm: endpoint.realm.name.clone(),
        incarnation: endpoint.incarnation.get_incarnation(),
        from,
        to,
        nonce: rand::random(),
    };
    write_step(&mut stream, &hello).await?;
    let reply: Result<Challenge, String> = read_step(&mut stream).await?;
    let Challenge { incarnation, nonce, proof } = reply.map_err(HandshakeError::WrongPeer)?;
    verify_proof(endpoint, (Side::Acceptor, &hello, incarnation, nonce), &proof)?;
    // A starting log node surveys its peers on the `Admin` channel, and must not take theirs.
    if let (Role::Log, Some(incarnation)) = (peer.role, incarnation)
        && channel != Channel::Admin
    {
        endpoint.incarnation.record_log_node(to, &peer.zone, incarnation);
    }
    check_incarnation(endpoint, incarnation)?;
    write_step(&mut stream, &compute_proof(endpoint, (Side::Dialer, &hello, incarnation, nonce)))
        .await?;

    stream.read_u8().await?;
    write_bytes(&mut stream, &[READY]).await?;
    Ok(stream)
}

/// Authenticates a dialer whose preamble has been read. Returns the identifier that it claims.
pub(crate) async fn authenticate(
    endpoint: &Endpoint,
    channel: Channel,
    local_id: NodeId,
    socket: TcpStream,
) -> Result<(Stream, Option<NodeId>), HandshakeError> {
    if channel == Channel::Session {
        socket::shorten_retransmission_timeout(&socket);
    }
    let versions = endpoint.active_version.get_accepted_range(channel as u8);
    let mut stream = match &endpoint.tls {
        Some(tls) => Stream::new(tls.get_acceptor().accept(socket).await?, versions.oldest),
        None => Stream::new(socket, versions.oldest),
    };
    let hello: Hello = read_step(&mut stream).await?;
    stream.version =
        versions.negotiate(VersionRange { oldest: hello.version, newest: hello.version })?;
    let realm = &endpoint.realm.name;
    if (&hello.realm, hello.to) != (realm, local_id) {
        let refusal = format!(
            "the address belongs to node {local_id} of {realm}, not to node {} of {}",
            hello.to,
            hello.realm.escape_debug()
        );
        write_step(&mut stream, &Err::<Challenge, _>(&refusal)).await?;
        return Err(HandshakeError::WrongPeer(refusal));
    }

    wait_for_incarnation(endpoint, channel, endpoint.realm.peers[&local_id].role).await;
    let (incarnation, nonce) = (endpoint.incarnation.get_incarnation(), rand::random());
    let proof = compute_proof(endpoint, (Side::Acceptor, &hello, incarnation, nonce));
    write_step(&mut stream, &Ok::<_, String>(Challenge { incarnation, nonce, proof })).await?;
    let proof: Vec<u8> = read_step(&mut stream).await?;
    verify_proof(endpoint, (Side::Dialer, &hello, incarnation, nonce), &proof)?;
    check_incarnation(endpoint, hello.incarnation)?;
    Ok((stream, hello.from))
}

/// Delays a connection between a cell's nodes until this one has an incarnation to compare.
async fn wait_for_incarnation(endpoint: &Endpoint, channel: Channel, acceptor_role: Role) {
    if channel != Channel::Admin && !matches!(acceptor_role, Role::Router | Role::Control) {
        endpoint.incarnation.wait_for_incarnation().await;
    }
}

fn check_incarnation(
    endpoint: &Endpoint,
    peer_incarnation: Option<CellIncarnation>,
) -> Result<(), HandshakeError> {
    match endpoint.incarnation.get_incarnation().zip(peer_incarnation) {
        Some((expected, actual)) if expected != actual => {
            Err(HandshakeError::Incarnation { expected, actual })
        }
        _ => Ok(()),
    }
}

/// The acceptor's last step. It fails if the dialer has abandoned the connection meanwhile.
pub(crate) async fn confirm(stream: &mut Stream, timeout: Duration) -> Result<(), HandshakeError> {
    write_bytes(stream, &[READY]).await?;
    tokio::time::timeout(timeout, stream.read_u8()).await??;
    Ok(())
}

type Transcript<'a> = (Side, &'a Hello, Option<CellIncarnation>, Nonce);

fn compute_proof(endpoint: &Endpoint, transcript: Transcript) -> Vec<u8> {
    hmac::sign(&endpoint.realm.key, &encode(&transcript)).as_ref().to_vec()
}

fn verify_proof(
    endpoint: &Endpoint,
    transcript: Transcript,
    proof: &[u8],
) -> Result<(), HandshakeError> {
    hmac::verify(&endpoint.realm.key, &encode(&transcript), proof)
        .map_err(|_| HandshakeError::Secret)
}

async fn write_step(stream: &mut Stream, value: &impl Serialize) -> io::Result<()> {
    let body = encode(value);
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    write_bytes(stream, &[&length.to_le_bytes(), body.as_slice()].concat()).await
}

async fn write_bytes(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn read_step<T: DeserializeOwned>(stream: &mut Stream) -> Result<T, HandshakeError> {
    let mut body = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut body).await?;
    Ok(decode(&body)?)
}
