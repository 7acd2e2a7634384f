//! The start of a connection whose TLS ends at the router, or of a client of the proxy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use celldb_postgres_wire::startup::{StartupPacket, TLS_HANDSHAKE_BYTE};
use celldb_transport::{ClientTls, TlsIdentity, configure_client_socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::stream::{ByteStream, Stream, refuse_client};

/// Slows down clients that come back at once after a refusal.
pub(crate) const REFUSAL_DELAY: Duration = Duration::from_millis(100);
pub const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);

/// A client whose first packet the router has read.
pub struct StartedClient {
    pub stream: Stream,
    pub packet_bytes: Vec<u8>,
    /// What the router has presented to the client, if that uses TLS.
    pub identity: Option<Arc<TlsIdentity>>,
}

/// Negotiates encryption, and reads the packet that follows.
pub async fn receive_startup(
    mut socket: TcpStream,
    tls: Option<&ClientTls>,
) -> io::Result<(StartupPacket, StartedClient)> {
    configure_client_socket(&socket);
    if let Some(tls) = tls {
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        if first_byte == [TLS_HANDSHAKE_BYTE] {
            return receive_encrypted_startup(socket, tls).await;
        }
    }
    loop {
        match (read_packet(&mut socket).await?, tls) {
            ((StartupPacket::TlsRequest, _), Some(tls)) => {
                socket.write_all(b"S").await?;
                return receive_encrypted_startup(socket, tls).await;
            }
            ((StartupPacket::TlsRequest | StartupPacket::GssEncryptionRequest, _), _) => {
                socket.write_all(b"N").await?;
            }
            ((packet, packet_bytes), _) => {
                let stream = Box::new(socket);
                return Ok((packet, StartedClient { stream, packet_bytes, identity: None }));
            }
        }
    }
}

async fn receive_encrypted_startup(
    socket: TcpStream,
    tls: &ClientTls,
) -> io::Result<(StartupPacket, StartedClient)> {
    let identity = tls.get_identity();
    let mut stream = TlsStream::from(identity.accept(socket).await?.0);
    let (packet, packet_bytes) = read_packet(&mut stream).await?;
    Ok((packet, StartedClient { stream: Box::new(stream), packet_bytes, identity: Some(identity) }))
}

/// A decoded packet, and its bytes for the gateway.
type Packet = (StartupPacket, Vec<u8>);

/// Reads exactly one packet, so that no plaintext byte can become part of a TLS stream.
async fn read_packet(stream: &mut impl ByteStream) -> io::Result<Packet> {
    let mut bytes = vec![0; size_of::<u32>()];
    let mut read_length = 0;
    loop {
        read_length += stream.read_exact(&mut bytes[read_length..]).await?;
        match StartupPacket::decode(&bytes) {
            Ok(Some((packet, _))) => return Ok((packet, bytes)),
            // The decoder has checked the length.
            Ok(None) => bytes.resize(bytes.as_slice().read_u32().await? as usize, 0),
            Err(error) => {
                refuse_client(stream, &error).await?;
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
    }
}
