//! A connection with or without TLS that can move between threads.

use std::io;
use std::os::fd::AsFd;
use std::pin::pin;
use std::time::Duration;

use celldb_postgres_wire::backend::encode_fatal_error;
use celldb_sql_types::SqlError;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, copy, split};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

pub const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

pub trait ByteStream: AsyncRead + AsyncWrite + Unpin + Send {
    fn get_socket(&mut self) -> &mut TcpStream;
}

impl ByteStream for TcpStream {
    fn get_socket(&mut self) -> &mut TcpStream {
        self
    }
}

impl ByteStream for TlsStream<TcpStream> {
    fn get_socket(&mut self) -> &mut TcpStream {
        self.get_mut().0
    }
}

pub type Stream = Box<dyn ByteStream>;

/// Registers the socket with the current thread's event loop, so that the thread that accepted it
/// does no further work for it.
pub(crate) fn adopt_stream(stream: &mut Stream) -> io::Result<()> {
    let socket = stream.get_socket();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

pub async fn write_bytes(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// Copies in both directions until both have ended. A client that keeps its socket open after the
/// server's end gets [`LINGER_TIMEOUT`] to read the last message.
pub(crate) async fn relay_bytes(
    client: &mut Stream,
    server: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    async fn copy_to_end(
        mut source: impl AsyncRead + Unpin,
        mut target: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        copy(&mut source, &mut target).await?;
        target.shutdown().await
    }
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (split(client), split(server));
    let mut upload = pin!(copy_to_end(client_reader, server_writer));
    let mut download = pin!(copy_to_end(server_reader, client_writer));
    tokio::select! {
        result = &mut upload => result?,
        result = &mut download => {
            result?;
            return timeout(LINGER_TIMEOUT, upload).await?;
        }
    }
    download.await
}

/// Sends `error` with severity FATAL and closes the connection.
pub(crate) async fn refuse_client(client: &mut dyn ByteStream, error: &SqlError) -> io::Result<()> {
    metrics::counter!("celldb_router_refused_connections_total").increment(1);
    client.write_all(&encode_fatal_error(error)).await?;
    client.shutdown().await
}
