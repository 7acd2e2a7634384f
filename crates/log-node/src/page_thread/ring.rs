//! Runs the page service's reads and writes through io_uring.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Instant;

use celldb_storage::{Direction, Transfer};
use io_uring::{IoUring, opcode, types};
use rustix::io::Errno;
use slab::Slab;

use super::notifier::Notifier;

/// More than the page service has transfers in flight.
const ENTRY_COUNT: u32 = 256;
/// A blocking call handles these: it waits for space, and it exists in every kernel.
const RETRIED_ERRORS: [Errno; 4] = [Errno::AGAIN, Errno::INTR, Errno::NOSPC, Errno::INVAL];

pub(super) struct Ring {
    ring: IoUring,
    /// Owns the buffers and the files that the kernel is using, each with its start time.
    transfers: Slab<(Transfer, Instant)>,
}

impl Ring {
    /// `notifier` is notified after each completion.
    pub fn open(notifier: &Notifier) -> io::Result<Self> {
        let ring = IoUring::new(ENTRY_COUNT)?;
        ring.submitter().register_eventfd(notifier.as_fd().as_raw_fd())?;
        Ok(Self { ring, transfers: Slab::new() })
    }

    /// Queues `transfer` for [`Self::submit_transfers`], or returns it if the ring cannot run it.
    pub fn push_transfer(&mut self, mut transfer: Transfer) -> Option<Transfer> {
        let descriptor = transfer.file.get_descriptor().map(|file| types::Fd(file.as_raw_fd()));
        let Some(descriptor) = descriptor.filter(|_| self.transfers.len() < ENTRY_COUNT as usize)
        else {
            return Some(transfer);
        };
        let (address, length) = (transfer.buffer.as_mut_ptr(), transfer.buffer.len() as u32);
        let entry = match transfer.direction {
            Direction::Read => {
                opcode::Read::new(descriptor, address, length).offset(transfer.offset).build()
            }
            Direction::Write => {
                opcode::Write::new(descriptor, address, length).offset(transfer.offset).build()
            }
        };
        let index = self.transfers.insert((transfer, Instant::now()));
        // SAFETY: `transfers` keeps the descriptor open and the buffer, which is on the heap and
        // does not move, allocated and unused until the completion. `drop` leaks what is in flight.
        let result = unsafe { self.ring.submission().push(&entry.user_data(index as u64)) };
        result.is_err().then(|| self.transfers.remove(index).0)
    }

    pub fn find_oldest_job_time(&self) -> Option<Instant> {
        self.transfers.iter().map(|(_, (_, start_time))| *start_time).min()
    }

    /// Transfers that the kernel does not accept now stay queued for the next call.
    pub fn submit_transfers(&mut self) -> io::Result<()> {
        if !self.ring.submission().is_empty()
            && let Err(error) = self.ring.submit()
            && !matches!(
                Errno::from_io_error(&error),
                Some(Errno::AGAIN | Errno::BUSY | Errno::INTR)
            )
        {
            return Err(error);
        }
        Ok(())
    }

    /// Completes the transfers that have ended. Returns those that a blocking call must repeat.
    pub fn complete_transfers(&mut self) -> Vec<Transfer> {
        let mut incomplete_transfers = Vec::new();
        for completion in self.ring.completion() {
            let (transfer, _) = self.transfers.remove(completion.user_data() as usize);
            let result = usize::try_from(completion.result())
                .map_err(|_| Errno::from_raw_os_error(-completion.result()));
            match result {
                Ok(length) if length == transfer.buffer.len() => transfer.complete(Ok(())),
                Err(error) if !RETRIED_ERRORS.contains(&error) => {
                    transfer.complete(Err(error.into()));
                }
                _ => incomplete_transfers.push(transfer),
            }
        }
        incomplete_transfers
    }
}

impl Drop for Ring {
    /// The kernel may use the buffers even after the ring is closed.
    fn drop(&mut self) {
        self.transfers.drain().for_each(std::mem::forget);
    }
}
