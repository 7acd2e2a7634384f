//! The work that the page service hands to its caller.

use std::io;
use std::sync::Arc;

use futures_channel::oneshot;

use crate::{AlignedBuffer, DiskFile};

/// Jobs may run on any thread, concurrently and in any order. Each delivers its own result, which
/// takes effect at the next call of [`PageService::poll`](crate::PageService::poll).
pub enum PageJob {
    Transfer(Transfer),
    /// A sync or a long computation.
    Blocking(Box<dyn FnOnce() + Send>),
}

impl PageJob {
    pub fn run(self) {
        match self {
            PageJob::Transfer(mut transfer) => {
                let Transfer { file, direction, offset, buffer, .. } = &mut transfer;
                let result = match direction {
                    Direction::Read => file.read_at(*offset, buffer),
                    Direction::Write => file.write_at(*offset, buffer),
                };
                transfer.complete(result);
            }
            PageJob::Blocking(function) => function(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

/// One read or write of all of `buffer`, which the caller may also submit asynchronously.
pub struct Transfer {
    pub file: Arc<dyn DiskFile>,
    pub direction: Direction,
    pub offset: u64,
    pub buffer: AlignedBuffer,
    pub(super) result_sender: oneshot::Sender<io::Result<AlignedBuffer>>,
}

impl Transfer {
    pub fn complete(self, result: io::Result<()>) {
        // The receiver is gone only if the page service is.
        self.result_sender.send(result.map(|()| self.buffer)).ok();
    }
}
