//! Moves the `send` calls of a busy event loop to another thread.
//!
//! A `send` runs the kernel's TCP stack, and on one machine also wakes the recipient, which costs as
//! much as a statement. See `journal/interactive-transactions.md`.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// A write waits while this many bytes of its socket have not been taken by the thread.
const MAX_PENDING_BYTES: usize = 128 << 10;
/// Waking the thread costs as much as a `send`, so it polls for this long after its last one,
/// unless another thread needs the core.
const SPIN_TIME: Duration = Duration::from_micros(500);

type Queue = mpsc::Sender<Weak<Writer>>;

thread_local! {
    static QUEUE: RefCell<Option<Queue>> = const { RefCell::new(None) };
}

/// Sends the output of the channels of the thread that has started it, until it is dropped there.
pub struct SenderThread(());

impl SenderThread {
    pub fn start() -> io::Result<Self> {
        let (queue, writers) = mpsc::channel();
        thread::Builder::new().name("sender".to_owned()).spawn(move || {
            while let Some(writer) = receive_writer(&writers) {
                writer.upgrade().inspect(Writer::send_pending);
            }
        })?;
        QUEUE.set(Some(queue));
        Ok(Self(()))
    }
}

impl Drop for SenderThread {
    /// The thread ends once it has sent all that it has accepted.
    fn drop(&mut self) {
        drop(QUEUE.try_with(RefCell::take));
    }
}

fn receive_writer(writers: &mpsc::Receiver<Weak<Writer>>) -> Option<Weak<Writer>> {
    let deadline = Instant::now() + SPIN_TIME;
    while Instant::now() < deadline {
        if let Ok(writer) = writers.try_recv() {
            return Some(writer);
        }
        if !celldb_event_loop::yield_core().is_zero() {
            break;
        }
    }
    writers.recv().ok()
}

/// The sending half of a socket.
pub(crate) struct Writer {
    /// `None` only during the drop.
    socket: Option<OwnedWriteHalf>,
    /// Whether the user of the socket accepts that dropping it discards flushed bytes.
    pub may_defer: AtomicBool,
    state: Mutex<WriterState>,
}

#[derive(Default)]
struct WriterState {
    pending: Vec<u8>,
    /// Present while that thread has bytes of this socket, which later ones must follow.
    queue: Option<Queue>,
    is_sending: bool,
    error: Option<io::ErrorKind>,
    /// The task that waits for room in `pending`.
    waker: Option<Waker>,
}

/// Queues a writer again when its socket has room. It does not keep the socket open.
struct WriterWaker(Weak<Writer>);

impl Wake for WriterWaker {
    fn wake(self: Arc<Self>) {
        let queue = self.0.upgrade().and_then(|writer| writer.lock_state().queue.clone());
        queue.inspect(|queue| drop(queue.send(self.0.clone())));
    }
}

impl Writer {
    fn lock_state(&self) -> MutexGuard<'_, WriterState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn get_socket(&self) -> &TcpStream {
        self.socket.as_ref().expect("the writer has not been dropped").as_ref()
    }

    fn poll_send(&self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.get_socket().poll_write_ready(context))?;
            match self.get_socket().try_write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    /// Runs on the sender thread, and makes one `send` call.
    fn send_pending(self: &Arc<Self>) {
        let mut state = self.lock_state();
        // A spurious wake-up may have queued the writer twice, even for two threads.
        if state.pending.is_empty() || mem::replace(&mut state.is_sending, true) {
            return;
        }
        let mut batch = mem::take(&mut state.pending);
        drop(state);
        let waker = Waker::from(Arc::new(WriterWaker(Arc::downgrade(self))));
        let result = self.poll_send(&mut Context::from_waker(&waker), &batch);
        let (mut state, is_blocked) = (self.lock_state(), result.is_pending());
        match result {
            Poll::Ready(Ok(byte_count)) => drop(batch.drain(..byte_count)),
            Poll::Ready(Err(error)) => {
                state.error = Some(error.kind());
                (batch, state.pending) = Default::default();
            }
            Poll::Pending => {}
        }
        batch.append(&mut state.pending);
        (state.pending, state.is_sending) = (batch, false);
        if state.pending.is_empty() {
            state.queue = None;
        } else if let Some(queue) = state.queue.as_ref().filter(|_| !is_blocked) {
            drop(queue.send(Arc::downgrade(self)));
        }
        let waiting_task = state.waker.take();
        drop(state);
        waiting_task.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Writer {
    /// Closes the socket as a [`TcpStream`] does, without a `shutdown`.
    fn drop(&mut self) {
        self.socket.take().into_iter().for_each(OwnedWriteHalf::forget);
    }
}

/// A TCP socket whose writes a [`SenderThread`] may complete.
pub(crate) struct DeferringSocket {
    reader: OwnedReadHalf,
    pub writer: Arc<Writer>,
}

impl DeferringSocket {
    pub fn new(socket: TcpStream) -> Self {
        let (reader, socket) = socket.into_split();
        let writer =
            Writer { socket: Some(socket), may_defer: false.into(), state: Mutex::default() };
        Self { reader, writer: Arc::new(writer) }
    }
}

impl AsyncRead for DeferringSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(context, buffer)
    }
}

impl AsyncWrite for DeferringSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.writer.lock_state();
        if let Some(error) = state.error {
            return Poll::Ready(Err(error.into()));
        }
        let is_queued = state.queue.is_some();
        if !is_queued && self.writer.may_defer.load(Ordering::Relaxed) {
            state.queue = QUEUE.with_borrow(Clone::clone);
        }
        let WriterState { pending, queue: Some(queue), waker, .. } = &mut *state else {
            drop(state);
            return self.writer.poll_send(context, bytes);
        };
        if pending.len() >= MAX_PENDING_BYTES {
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let byte_count = bytes.len().min(MAX_PENDING_BYTES);
        pending.extend_from_slice(&bytes[..byte_count]);
        let new_queue = (!is_queued).then(|| queue.clone());
        drop(state);
        new_queue.inspect(|queue| drop(queue.send(Arc::downgrade(&self.writer))));
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _context: &mut Context) -> Poll<io::Result<()>> {
        let result =
            socket2::SockRef::from(self.writer.get_socket()).shutdown(std::net::Shutdown::Write);
        Poll::Ready(result.or_else(|error| match error.kind() {
            io::ErrorKind::NotConnected => Ok(()),
            _ => Err(error),
        }))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    async fn connect_sockets() -> (DeferringSocket, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = DeferringSocket::new(socket);
        socket.writer.may_defer.store(true, Ordering::Relaxed);
        (socket, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn keeps_the_order_while_threads_start_and_stop_and_the_peer_lags() {
        let (mut socket, mut peer) = connect_sockets().await;
        let expected = Vec::from_iter((0..8_000_000_u32).flat_map(u32::to_le_bytes));
        let write_all = async {
            for (index, part) in expected.chunks(300_001).enumerate() {
                let _thread = (index % 3 > 0).then(|| SenderThread::start().unwrap());
                for chunk in part.chunks(1000 + index * 2000) {
                    socket.write_all(chunk).await.unwrap();
                }
            }
        };
        let mut actual = vec![0; expected.len()];
        let read_all = async {
            for part in actual.chunks_mut(6_000_000) {
                tokio::time::sleep(Duration::from_millis(30)).await;
                peer.read_exact(part).await.unwrap();
            }
        };
        tokio::join!(write_all, read_all);
        assert!(actual == expected);
    }

    #[tokio::test]
    async fn full_socket_delays_no_other_and_reports_a_reset() {
        let _thread = SenderThread::start().unwrap();
        let ((mut full_socket, full_peer), (mut socket, mut peer)) =
            (connect_sockets().await, connect_sockets().await);
        let bytes = vec![0; 64 << 20];
        let write = tokio::time::timeout(Duration::from_millis(200), full_socket.write_all(&bytes));
        assert!(write.await.is_err(), "the socket has buffered 64 MiB");
        socket.write_u8(7).await.unwrap();
        assert_eq!(peer.read_u8().await.unwrap(), 7);
        drop(full_peer);
        assert!(full_socket.write_all(&bytes).await.is_err());
    }

    #[tokio::test]
    async fn drop_closes_a_socket_that_has_pending_bytes() {
        let _thread = SenderThread::start().unwrap();
        let (mut socket, mut peer) = connect_sockets().await;
        let bytes = vec![0; 64 << 20];
        drop(tokio::time::timeout(Duration::from_millis(100), socket.write_all(&bytes)).await);
        drop(socket);
        assert!(peer.read_to_end(&mut Vec::new()).await.unwrap() < bytes.len());
    }
}
