//! A stream whose reads count against a cell's rate of transfers.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::pacer::Pacer;

/// A read beyond the pacer's rate delays the next one, so no data waits inside the stream.
pub(crate) struct PacedStream<'a, S> {
    stream: S,
    pacer: &'a Pacer,
    delay: Option<Pin<Box<Sleep>>>,
}

impl<'a, S> PacedStream<'a, S> {
    pub fn new(stream: S, pacer: &'a Pacer) -> Self {
        Self { stream, pacer, delay: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for PacedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(delay) = &mut self.delay {
            ready!(delay.as_mut().poll(context));
        }
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.delay = self.pacer.reserve_turn(Instant::now(), 1).map(sleep_until).map(Box::pin);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PacedStream<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
