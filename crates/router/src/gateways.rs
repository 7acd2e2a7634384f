//! Connections to the gateways of one cell.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use celldb_config::Address;
use celldb_postgres_wire::startup::TLS_REQUEST;
use celldb_transport::{
    GatewayMonitor, MonitoredGateway, TlsContext, TlsIdentity, limit_unsent_bytes, resolve_address,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::stream::Stream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Gateways {
    pub monitor: Rc<GatewayMonitor>,
    pub tls: Option<TlsContext>,
}

pub async fn connect_to_gateway(address: &Address) -> io::Result<TcpStream> {
    let connection = async { TcpStream::connect(resolve_address(address).await?).await };
    let socket = timeout(CONNECT_TIMEOUT, connection).await??;
    socket.set_nodelay(true).and(limit_unsent_bytes(&socket))?;
    Ok(socket)
}

/// Asks for TLS as a PostgreSQL client does. The handshake follows.
pub async fn request_tls(socket: &mut TcpStream) -> io::Result<()> {
    socket.write_all(&TLS_REQUEST).await?;
    match socket.read_u8().await? {
        b'S' => Ok(()),
        _ => Err(io::Error::other("the gateway refused TLS")),
    }
}

impl Gateways {
    pub async fn connect(&self) -> Option<(&MonitoredGateway, TcpStream)> {
        for gateway in self.monitor.list_candidates() {
            let address = gateway.config.client_address.as_ref()?;
            if let Ok(socket) = connect_to_gateway(address).await {
                return Some((gateway, socket));
            }
        }
        None
    }

    /// Negotiates TLS as a PostgreSQL client does, if the region uses TLS. `identity` is what the
    /// relayed client has seen.
    pub async fn start_encryption(
        &self,
        mut socket: TcpStream,
        gateway_name: &str,
        identity: Option<&TlsIdentity>,
    ) -> io::Result<Stream> {
        let Some(tls) = &self.tls else { return Ok(Box::new(socket)) };
        request_tls(&mut socket).await?;
        let stream = match identity {
            Some(identity) => identity.connect(gateway_name, socket).await?,
            None => tls.connect(gateway_name, socket).await?,
        };
        Ok(Box::new(TlsStream::from(stream)))
    }
}
