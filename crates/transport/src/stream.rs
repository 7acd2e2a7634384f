//! Authenticated byte streams between nodes, for traffic that is relayed and not framed.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};

use celldb_protocol::{FormatVersion, NodeId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::endpoint::Endpoint;
use crate::handshake::{self, HANDSHAKE_TIMEOUT, HandshakeError};
use crate::round_trip::RoundTrip;
use crate::{Channel, MAX_MESSAGE_BYTES, Message, Network, socket};

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn get_tcp_stream(&mut self) -> &mut TcpStream;
}

impl ByteStream for TcpStream {
    fn get_tcp_stream(&mut self) -> &mut TcpStream {
        self
    }
}

impl ByteStream for tokio_rustls::client::TlsStream<TcpStream> {
    fn get_tcp_stream(&mut self) -> &mut TcpStream {
        self.get_mut().0
    }
}

impl ByteStream for tokio_rustls::server::TlsStream<TcpStream> {
    fn get_tcp_stream(&mut self) -> &mut TcpStream {
        self.get_mut().0
    }
}

/// A connection to a peer, and the version of its messages.
pub struct Stream {
    socket: Box<dyn ByteStream>,
    pub(crate) version: FormatVersion,
}

impl Stream {
    pub(crate) fn new(socket: impl ByteStream, version: FormatVersion) -> Self {
        Self { socket: Box::new(socket), version }
    }

    pub fn get_version(&self) -> FormatVersion {
        self.version
    }

    /// Makes the current thread's runtime collect the events of the socket. If the process is out of
    /// descriptors, the previous runtime continues to do so, which only adds latency.
    pub(crate) fn register_with_current_runtime(&mut self) {
        let socket = self.socket.get_tcp_stream();
        match socket.as_fd().try_clone_to_owned().and_then(|it| TcpStream::from_std(it.into())) {
            Ok(duplicate) => *socket = duplicate,
            Err(error) => tracing::debug!("cannot register a socket with this thread: {error}"),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

impl Network {
    /// Opens a stream of its own to `peer`, on [`Channel::Forward`].
    pub async fn open_stream(&self, peer: NodeId) -> io::Result<Stream> {
        let target = self.endpoint.realm.peers.get(&peer).ok_or(io::ErrorKind::NotFound)?;
        let dial = handshake::dial(
            &self.endpoint,
            Channel::Forward,
            None,
            (peer, target),
            RoundTrip::default(),
        );
        timeout(HANDSHAKE_TIMEOUT, dial).await?.map_err(io::Error::other)
    }

    /// Runs `serve` as a local task for each stream that a peer opens, at most `limit` at a time.
    ///
    /// # Panics
    /// Panics if the network has no port, or on a second call.
    pub async fn serve_streams<F: Future<Output = ()> + 'static>(
        self,
        limit: usize,
        serve: impl Fn(Stream) -> F + 'static,
    ) {
        let (local_id, mut sockets) = self.take_sockets(Channel::Forward);
        let (permits, serve) = (Arc::new(Semaphore::new(limit)), Rc::new(serve));
        while let Ok(permit) = Arc::clone(&permits).acquire_owned().await
            && let Some(socket) = sockets.recv().await
        {
            let (endpoint, serve) = (Arc::clone(&self.endpoint), Rc::clone(&serve));
            spawn_local(async move {
                match Box::pin(accept_stream(&endpoint, local_id, socket)).await {
                    Ok(stream) => serve(stream).await,
                    Err(error) => tracing::debug!("refused a stream: {error}"),
                }
                drop(permit);
            });
        }
    }
}

async fn accept_stream(
    endpoint: &Endpoint,
    local_id: NodeId,
    socket: std::net::TcpStream,
) -> Result<Stream, HandshakeError> {
    let socket = TcpStream::from_std(socket)?;
    socket::configure_relayed_socket(&socket)?;
    let authentication = handshake::authenticate(endpoint, Channel::Forward, local_id, socket);
    let (mut stream, _) = timeout(HANDSHAKE_TIMEOUT, authentication).await??;
    handshake::confirm(&mut stream, HANDSHAKE_TIMEOUT).await?;
    Ok(stream)
}

pub async fn write_message(stream: &mut Stream, message: &impl Message) -> io::Result<()> {
    let mut body = Vec::new();
    stream.version.encode_into(message, &mut body);
    stream.write_u32_le(body.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(&body).await?;
    stream.flush().await
}

/// Reads one message of [`write_message`], and no byte after it.
pub async fn read_message<M: Message>(stream: &mut Stream) -> io::Result<M> {
    let length = stream.read_u32_le().await?;
    if length as usize > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a message of {length} bytes is too long")));
    }
    // Memory is allocated only for bytes that have arrived.
    let mut body = Vec::new();
    stream.take(length.into()).read_to_end(&mut body).await?;
    stream.version.decode(&body).map_err(io::Error::other)
}
