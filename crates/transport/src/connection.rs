//! Framing and batching on an established connection.
//!
//! A frame is a little-endian `u32` length and that many bytes: one encoded message, and any
//! padding.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, mem};

use bytes::{Buf, BytesMut};
use celldb_protocol::{FormatVersion, NodeId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::inbox::Inbox;
use crate::{Event, Message, Stream};

/// The largest encoded message. Sending a larger one resets the connection.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// Sending to a peer that already has this many bytes queued resets the connection.
const MAX_QUEUED_BYTES: usize = 128 << 20;
const HEADER_BYTES: usize = size_of::<u32>();
const READ_BUFFER_BYTES: usize = 64 << 10;
const MIN_READ_BYTES: usize = 16 << 10;
/// A buffer that a burst has grown beyond this capacity is released after use.
pub(crate) const MAX_RETAINED_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum SendError {
    #[error("{0} bytes are queued, and the limit is {MAX_QUEUED_BYTES}")]
    QueueFull(usize),
    #[error("a message has {0} bytes, and the limit is {MAX_MESSAGE_BYTES}")]
    MessageTooLarge(usize),
}

/// The frames that wait to be written to one peer.
#[derive(Default)]
pub(crate) struct Outbox {
    frames: RefCell<Vec<u8>>,
    /// That of `frames`. It is the newest while there is no connection.
    version: Cell<FormatVersion>,
    /// The bytes that the current connection has taken from `frames`, and has not written yet.
    unwritten_bytes: RefCell<Arc<AtomicUsize>>,
    not_empty: Notify,
}

impl Outbox {
    /// Appends a frame. The first frame of a batch schedules the writer behind every task that is
    /// already runnable, so the messages of all those tasks share one system call.
    ///
    /// Zeros after the message bring the frame to `min_bytes`.
    ///
    /// After an error, the caller must [`clear`](Self::clear) the outbox.
    pub fn push(&self, message: &impl Message, min_bytes: usize) -> Result<(), SendError> {
        let queued_bytes = self.get_queued_bytes();
        if queued_bytes > MAX_QUEUED_BYTES {
            return Err(SendError::QueueFull(queued_bytes));
        }
        let mut frames = self.frames.borrow_mut();
        let offset = frames.len();
        frames.extend_from_slice(&[0; HEADER_BYTES]);
        self.get_version().encode_into(message, &mut frames);
        let length = (frames.len() - offset - HEADER_BYTES).max(min_bytes);
        frames.resize(offset + HEADER_BYTES + length, 0);
        if length > MAX_MESSAGE_BYTES {
            return Err(SendError::MessageTooLarge(length));
        }
        frames[offset..][..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        if offset == 0 {
            self.not_empty.notify_one();
        }
        Ok(())
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.frames.borrow().len() + self.unwritten_bytes.borrow().load(Relaxed)
    }

    pub fn clear(&self) {
        self.frames.take();
        self.version.take();
        self.unwritten_bytes.take();
    }

    pub fn get_version(&self) -> FormatVersion {
        self.version.get()
    }

    /// Converts the frames that were queued before the handshake had chosen `version`.
    fn set_version<M: Message>(&self, version: FormatVersion) -> io::Result<()> {
        let previous_version = self.version.replace(version);
        if previous_version == version {
            return Ok(());
        }
        let mut frames = BytesMut::from(self.frames.take().as_slice());
        let mut messages = Vec::<(M, usize)>::new();
        decode_frames(&mut frames, previous_version, |message, length| {
            messages.push((message, length))
        })?;
        let push_message = |(message, length): (M, usize)| self.push(&message, length);
        messages.into_iter().try_for_each(push_message).map_err(io::Error::other)
    }
}

/// The source of a connection's frames, and the destination of its messages.
pub(crate) trait Queues<M> {
    /// Waits for frames, and swaps them with the empty `batch`. It is cancel safe.
    async fn take_frames(&self, batch: &mut Vec<u8>);
    async fn wait_for_capacity(&self);
    fn push_message(&self, message: M, encoded_length: usize);
}

/// The queues of a link on its event loop.
pub(crate) struct LocalQueues<'a, M> {
    pub peer: NodeId,
    pub outbox: &'a Outbox,
    pub inbox: &'a Inbox<M>,
}

impl<M> Queues<M> for LocalQueues<'_, M> {
    async fn take_frames(&self, batch: &mut Vec<u8>) {
        while self.outbox.frames.borrow().is_empty() {
            self.outbox.not_empty.notified().await;
        }
        mem::swap(batch, &mut self.outbox.frames.borrow_mut());
        self.outbox.unwritten_bytes.borrow().fetch_add(batch.len(), Relaxed);
    }

    async fn wait_for_capacity(&self) {
        self.inbox.wait_for_capacity().await;
    }

    fn push_message(&self, message: M, encoded_length: usize) {
        self.inbox.push(Event::Message(self.peer, message), encoded_length);
    }
}

/// A stream with its partly transferred frames. It can move between threads.
pub(crate) struct Connection {
    pub stream: Stream,
    read_buffer: BytesMut,
    batch: Batch,
}

/// The frames that are being written.
struct Batch {
    frames: Vec<u8>,
    written_bytes: usize,
    /// Shared with the [`Outbox`].
    unwritten_bytes: Arc<AtomicUsize>,
}

impl Connection {
    pub fn new<M: Message>(stream: Stream, outbox: &Outbox) -> io::Result<Self> {
        outbox.set_version::<M>(stream.version)?;
        let unwritten_bytes = Arc::clone(&outbox.unwritten_bytes.borrow());
        let batch = Batch { frames: Vec::new(), written_bytes: 0, unwritten_bytes };
        Ok(Self { stream, read_buffer: BytesMut::with_capacity(READ_BUFFER_BYTES), batch })
    }

    /// Queues `frames` that have left the outbox, before those that are still in it.
    pub fn append_frames(&mut self, frames: &[u8]) {
        self.batch.frames.extend_from_slice(frames);
    }

    /// Moves frames in both directions until the connection fails, and returns the cause. It is
    /// cancel safe.
    pub async fn transfer_frames<M: Message>(&mut self, queues: &impl Queues<M>) -> io::Error {
        let version = self.stream.version;
        let (reader, writer) = tokio::io::split(&mut self.stream);
        let Err(error) = tokio::select! {
            biased;
            result = write_frames(writer, &mut self.batch, queues) => result,
            result = read_frames(reader, &mut self.read_buffer, version, queues) => result,
        };
        error
    }
}

async fn write_frames<M>(
    mut writer: impl AsyncWrite + Unpin,
    batch: &mut Batch,
    queues: &impl Queues<M>,
) -> io::Result<Infallible> {
    let sent_bytes = metrics::counter!("celldb_transport_sent_bytes_total");
    loop {
        while batch.written_bytes < batch.frames.len() {
            let byte_count = writer.write(&batch.frames[batch.written_bytes..]).await?;
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            batch.written_bytes += byte_count;
            batch.unwritten_bytes.fetch_sub(byte_count, Relaxed);
        }
        writer.flush().await?;
        sent_bytes.increment(mem::take(&mut batch.written_bytes) as u64);
        batch.frames.clear();
        batch.frames.shrink_to(MAX_RETAINED_BYTES);
        queues.take_frames(&mut batch.frames).await;
    }
}

async fn read_frames<M: Message>(
    mut reader: impl AsyncRead + Unpin,
    buffer: &mut BytesMut,
    version: FormatVersion,
    queues: &impl Queues<M>,
) -> io::Result<Infallible> {
    loop {
        queues.wait_for_capacity().await;
        if reader.read_buf(buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let missing_bytes =
            decode_frames(buffer, version, |message, length| queues.push_message(message, length))?;
        if buffer.is_empty() && buffer.try_reclaim(MAX_RETAINED_BYTES) {
            *buffer = BytesMut::with_capacity(READ_BUFFER_BYTES);
        }
        buffer.reserve(missing_bytes.max(MIN_READ_BYTES));
    }
}

/// Passes the complete frames of `buffer` to `deliver`, with their lengths. Returns how many bytes the
/// next frame lacks.
fn decode_frames<M: Message>(
    buffer: &mut BytesMut,
    version: FormatVersion,
    mut deliver: impl FnMut(M, usize),
) -> io::Result<usize> {
    while let Some((header, rest)) = buffer.split_first_chunk() {
        let length = u32::from_le_bytes(*header) as usize;
        if length > MAX_MESSAGE_BYTES {
            let error = SendError::MessageTooLarge(length);
            return Err(io::Error::new(io::ErrorKind::InvalidData, error));
        }
        let Some(body) = rest.get(..length) else {
            return Ok(length - rest.len());
        };
        let message = version
            .decode(body)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        deliver(message, length);
        buffer.advance(HEADER_BYTES + length);
    }
    Ok(0)
}

#[cfg(test)]
mod tests {
    use celldb_protocol::Since;
    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct NewMessage(#[serde(with = "Since::<6>")] u8, u8);

    #[test]
    fn older_peer_reads_messages_from_before_and_after_the_handshake() {
        let (outbox, version) = (Outbox::default(), FormatVersion(5));
        outbox.push(&NewMessage(9, 1), 100).unwrap();
        outbox.set_version::<NewMessage>(version).unwrap();
        outbox.push(&NewMessage(9, 2), 0).unwrap();
        let (mut frames, mut messages) =
            (BytesMut::from(outbox.frames.take().as_slice()), Vec::new());
        decode_frames(&mut frames, version, |message: u8, length| messages.push((message, length)))
            .unwrap();
        assert_eq!(messages, [(1, 100), (2, 1)]);
        outbox.clear();
        assert_eq!(outbox.get_version(), FormatVersion::NEWEST);
    }
}
