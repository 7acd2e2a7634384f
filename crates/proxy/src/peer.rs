//! A socket with its buffers, which reads and writes at once.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use celldb_protocol::proxy::read_frame_header;
use celldb_router::stream::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const READ_BUFFER_BYTES: usize = 256 << 10;
/// A larger buffer is freed once it is empty.
const MAX_IDLE_BUFFER_BYTES: usize = 8 << 10;

thread_local! {
    /// Connections share one read buffer, so that an idle one has none.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

pub struct Peer {
    pub stream: Stream,
    pub input: BytesMut,
    /// Callers only append to it.
    pub output: Vec<u8>,
    written_length: usize,
    has_large_input: bool,
}

impl Peer {
    pub fn new(stream: Stream) -> Self {
        let (input, output) = (BytesMut::new(), Vec::new());
        Self { stream, input, output, written_length: 0, has_large_input: false }
    }

    pub fn take_input(&mut self, length: usize) -> Bytes {
        self.has_large_input |= self.input.len() > MAX_IDLE_BUFFER_BYTES;
        let bytes = self.input.split_to(length).freeze();
        if self.input.is_empty() && std::mem::take(&mut self.has_large_input) {
            self.input = BytesMut::new();
        }
        bytes
    }

    /// Removes the first frame of the input, if it is whole.
    pub fn take_frame(&mut self) -> Option<Bytes> {
        let (_, length) = read_frame_header(&self.input)?;
        (length <= self.input.len()).then(|| self.take_input(length))
    }

    /// Writes the output, and returns the next frame. It is cancel safe.
    pub async fn receive_frame(&mut self) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = self.take_frame() {
                return Ok(frame);
            }
            self.transfer(true).await?;
        }
    }

    /// Returns once the output has become empty, or, if `should_read`, the input has grown. It is
    /// cancel safe.
    pub fn transfer(&mut self, should_read: bool) -> impl Future<Output = io::Result<()>> {
        poll_fn(move |context| {
            if !self.output.is_empty() && self.poll_write(context)?.is_ready() {
                return Poll::Ready(Ok(()));
            }
            if should_read { self.poll_read(context) } else { Poll::Pending }
        })
    }

    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while let rest @ [_, ..] = &self.output[self.written_length..] {
            match ready!(Pin::new(&mut self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.written_length += length,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.output.capacity() > MAX_IDLE_BUFFER_BYTES {
            self.output = Vec::new();
        }
        self.output.clear();
        self.written_length = 0;
        Poll::Ready(Ok(()))
    }

    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.input.extend_from_slice(buffer.filled());
            Poll::Ready(Ok(()))
        })
    }
}
