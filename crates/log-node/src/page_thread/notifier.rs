//! Wakes the page thread for a command, a finished job or a completion in its ring.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{EventfdFlags, eventfd};
use rustix::io::{read, retry_on_intr, write};

#[derive(Clone)]
pub(super) struct Notifier(Arc<OwnedFd>);

impl Notifier {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?)))
    }

    pub fn notify(&self) {
        retry_on_intr(|| write(self, &1u64.to_ne_bytes())).expect("an eventfd accepts 8 bytes");
    }

    /// Blocks unless there was a notification since the previous call.
    pub fn wait(&self) -> io::Result<()> {
        retry_on_intr(|| read(self, &mut [0; 8]))?;
        Ok(())
    }
}

impl AsFd for Notifier {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
