//! A client's socket and its unprocessed input.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_quota::{Account, Charge};
use celldb_sql_types::{SqlError, SqlResult};
use celldb_transport::{ClientTls, LoginThread};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::Notify;

use crate::read_ahead::{READ_AHEAD_BYTES_PER_TICK, ReadAheadQueue};

const READ_BUFFER_BYTES: usize = 256 << 10;

/// This much input per connection is always accepted.
pub const SMALL_INPUT_BYTES: usize = 16 << 10;

/// How long a closing connection discards input. Closing a socket with unread input sends a reset,
/// which can destroy the error message before the client reads it.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that sends nothing for this long has finished writing.
const QUIET_INTERVAL: Duration = Duration::from_millis(500);

thread_local! {
    /// Connections share one read buffer, so that an idle one has none.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

/// Why a connection ends.
#[derive(Debug)]
pub enum ConnectionEnd {
    /// The client is gone, or needs no answer.
    Closed,
    /// The client gets this error with severity FATAL.
    Error(SqlError),
}

impl From<io::Error> for ConnectionEnd {
    fn from(_: io::Error) -> Self {
        Self::Closed
    }
}

impl From<SqlError> for ConnectionEnd {
    fn from(error: SqlError) -> Self {
        Self::Error(error)
    }
}

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Socket for S {}

pub struct ClientStream {
    /// Absent unless the socket is that of a client.
    pub peer_address: Option<std::net::SocketAddr>,
    socket: Box<dyn Socket>,
    input: Vec<u8>,
    /// For `input` and the request in flight, once the client's database is known.
    charge: Option<Charge>,
    /// Follows `input`. Present once the client's database is known.
    read_ahead: Option<ReadAheadQueue>,
    /// The bytes that have left the socket since the last call of `read_ahead`.
    recent_byte_count: usize,
    /// The rest of an interrupted write, and all later output.
    unwritten_output: Option<Vec<u8>>,
    /// Grows whenever the client sends something, or makes room for a write that has had to wait.
    activity_count: u64,
    /// A write fails once it has waited this long without such activity.
    pub write_timeout: Option<Duration>,
}

impl ClientStream {
    pub fn new(socket: impl Socket + 'static) -> Self {
        Self {
            peer_address: None,
            socket: Box::new(socket),
            input: Vec::new(),
            charge: None,
            read_ahead: None,
            recent_byte_count: 0,
            unwritten_output: None,
            activity_count: 0,
            write_timeout: None,
        }
    }

    pub fn set_account(&mut self, account: &Account) {
        self.charge = Some(account.create_charge());
        self.read_ahead = Some(ReadAheadQueue::new(account));
    }

    pub fn get_socket(&mut self) -> &mut impl Socket {
        &mut self.socket
    }

    pub fn get_activity_count(&self) -> u64 {
        self.activity_count
    }

    pub fn get_input(&self) -> &[u8] {
        &self.input
    }

    /// Removes the first `length` bytes of the input. They stay charged until
    /// [`release_taken_input`](Self::release_taken_input).
    pub fn take_input(&mut self, length: usize) -> Bytes {
        let rest = self.input.split_off(length);
        std::mem::replace(&mut self.input, rest).into()
    }

    /// Waits for the next `length` bytes of the input, and takes them.
    pub async fn receive_bytes(&mut self, length: usize) -> Result<Bytes, ConnectionEnd> {
        while self.input.len() < length {
            self.charge_input()?;
            self.read_input().await?;
        }
        Ok(self.take_input(length))
    }

    /// Removes all that has been read from the socket.
    pub fn take_all_input(&mut self) -> Bytes {
        while self.pop_read_ahead() {}
        self.take_input(self.input.len())
    }

    pub fn release_taken_input(&mut self) {
        if let Some(charge) = &mut self.charge {
            charge.shrink_to(self.input.len().saturating_sub(SMALL_INPUT_BYTES));
        }
    }

    /// Appends at least one byte to the input. It is cancel safe.
    pub async fn read_input(&mut self) -> Result<(), ConnectionEnd> {
        if self.pop_read_ahead() {
            return Ok(());
        }
        let length = poll_fn(|context| {
            poll_append(&mut self.socket, &mut self.input, READ_BUFFER_BYTES, context)
        })
        .await?;
        self.recent_byte_count += length;
        self.activity_count += 1;
        if length == 0 { Err(ConnectionEnd::Closed) } else { Ok(()) }
    }

    /// Reads what the socket has, up to the minimum rate. Call it once per tick while the input is full.
    pub fn read_ahead(&mut self) -> io::Result<()> {
        let max_length =
            READ_AHEAD_BYTES_PER_TICK.saturating_sub(std::mem::take(&mut self.recent_byte_count));
        if let Some(queue) = &mut self.read_ahead
            && queue.reserve_chunk()
        {
            let (mut chunk, context) = (Vec::new(), &mut Context::from_waker(Waker::noop()));
            while let remaining_length @ 1.. = max_length - chunk.len()
                && let Poll::Ready(1..) =
                    poll_append(&mut self.socket, &mut chunk, remaining_length, context)?
            {
            }
            self.activity_count += u64::from(!chunk.is_empty());
            queue.push(chunk);
        }
        Ok(())
    }

    fn pop_read_ahead(&mut self) -> bool {
        let chunk = self.read_ahead.as_mut().and_then(ReadAheadQueue::pop);
        chunk.inspect(|chunk| self.input.extend_from_slice(chunk)).is_some()
    }

    /// Charges the input to the database. Call this before reading more than [`SMALL_INPUT_BYTES`].
    pub fn charge_input(&mut self) -> SqlResult<()> {
        let byte_count = self.input.len().saturating_sub(SMALL_INPUT_BYTES);
        self.charge.as_mut().map_or(Ok(()), |charge| charge.resize(byte_count))
    }

    pub fn take_unwritten_output(&mut self) -> Bytes {
        self.unwritten_output.take().unwrap_or_default().into()
    }

    pub async fn write_output(&mut self, data: &[u8]) -> io::Result<()> {
        let unwritten_output = self.take_unwritten_output();
        self.socket.write_all(&unwritten_output).await?;
        self.socket.write_all(data).await?;
        self.socket.flush().await
    }

    /// Like [`write_output`](Self::write_output). While the client reads nothing, this reads ahead at
    /// each of `ticks`, because the client may still be sending its pipeline. Once `should_stop`
    /// holds at a tick, the output is only queued for [`take_unwritten_output`](Self::take_unwritten_output).
    pub async fn write_with_read_ahead(
        &mut self,
        mut data: &[u8],
        ticks: &Notify,
        should_stop: impl Fn() -> bool,
    ) -> io::Result<()> {
        let (mut remaining_length, mut silent_tick_count) = (usize::MAX, 0);
        loop {
            let activity_count = self.activity_count;
            if let Some(output) = &mut self.unwritten_output {
                output.extend_from_slice(data);
                return Ok(());
            }
            let write = async {
                self.socket.write_all_buf(&mut data).await?;
                self.socket.flush().await
            };
            tokio::select! {
                biased;
                result = write => return result,
                () = ticks.notified() => self.read_ahead()?,
            }
            let has_written = std::mem::replace(&mut remaining_length, data.len()) > data.len();
            self.activity_count += u64::from(has_written);
            silent_tick_count =
                if self.activity_count == activity_count { silent_tick_count + 1 } else { 0 };
            if self
                .write_timeout
                .is_some_and(|timeout| HEARTBEAT_INTERVAL * silent_tick_count > timeout)
            {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.unwritten_output = should_stop().then(Vec::new);
        }
    }

    /// Returns the data for channel binding, if the connection has any.
    pub async fn start_tls(
        &mut self,
        tls: &ClientTls,
        thread: &LoginThread,
    ) -> io::Result<Option<Vec<u8>>> {
        let mut socket = std::mem::replace(&mut self.socket, Box::new(tokio::io::empty()));
        // In a direct negotiation, the input has the start of the handshake.
        if !self.input.is_empty() {
            let (reader, writer) = tokio::io::split(socket);
            let reader = tokio::io::AsyncReadExt::chain(
                io::Cursor::new(std::mem::take(&mut self.input)),
                reader,
            );
            socket = Box::new(tokio::io::join(reader, writer));
        }
        let identity = tls.get_identity();
        let handshake = Box::pin(async move { identity.accept(socket).await });
        let (socket, channel_binding) = thread.run_handshake(handshake).await?;
        self.socket = Box::new(socket);
        Ok(channel_binding)
    }

    /// Writes `data` and closes the connection.
    pub async fn close(mut self, data: &[u8]) {
        let linger = async {
            // A driver that is still writing a message misses an error that arrives with the EOF.
            while !std::mem::take(&mut self.input).is_empty() {
                let _ = tokio::time::timeout(QUIET_INTERVAL, self.read_input()).await;
                self.release_taken_input();
            }
            self.write_output(data).await?;
            self.socket.shutdown().await?;
            tokio::io::copy(&mut self.socket, &mut tokio::io::sink()).await
        };
        let _ = tokio::time::timeout(LINGER_TIMEOUT, linger).await;
    }
}

/// Appends at most `max_length` bytes of `socket` to `target`, and returns their number.
fn poll_append(
    socket: &mut impl Socket,
    target: &mut Vec<u8>,
    max_length: usize,
    context: &mut Context,
) -> Poll<io::Result<usize>> {
    READ_BUFFER.with_borrow_mut(|buffer| {
        let mut buffer = ReadBuf::new(&mut buffer[..max_length]);
        ready!(Pin::new(socket).poll_read(context, &mut buffer))?;
        target.extend_from_slice(buffer.filled());
        Poll::Ready(Ok(buffer.filled().len()))
    })
}

#[cfg(test)]
mod tests {
    use celldb_quota::{Pool, Refusal};
    use celldb_sql_types::SqlState;
    use tokio::io::duplex;

    use super::*;

    #[tokio::test]
    async fn reads_ahead_while_client_reads_nothing() {
        const BUFFER_BYTES: usize = 1024;
        let refusal = Refusal { state: SqlState::OUT_OF_MEMORY, message: "full", unit: "bytes" };
        let (socket, mut client) = duplex(BUFFER_BYTES);
        let (mut stream, ticks) = (ClientStream::new(socket), Notify::new());
        stream.set_account(&Pool::new(1 << 30, refusal).open_account());
        let send_ticks = async {
            for _ in 0..100 {
                tokio::task::yield_now().await;
                ticks.notify_waiters();
            }
        };
        tokio::select! {
            _ = stream.write_with_read_ahead(&[0; 2 * BUFFER_BYTES], &ticks, || false) => unreachable!(),
            result = client.write_all(&[1; 8 * BUFFER_BYTES]) => result.unwrap(),
            () = send_ticks => panic!("the client's upload is blocked"),
        }
    }
}
