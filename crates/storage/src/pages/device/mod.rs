//! The page service's access to its disk: each operation becomes a [`PageJob`] that a task awaits.

mod job;
mod queue;

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use celldb_protocol::DatabaseId;
use futures_channel::oneshot;
use futures_util::future::join_all;
use metrics::{Counter, Gauge};

pub use self::job::{Direction, PageJob, Transfer};
use self::queue::{FairQueue, Permit};
use crate::disk::BLOCK_SIZE;
use crate::{AlignedBuffer, DiskFile};

/// A fetch or a flush of the log waits behind a transfer of this size only briefly.
const MAX_TRANSFER_BYTES: u64 = 256 << 10;
/// Reading this many unneeded bytes is cheaper than another operation.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// A transfer takes one slot, and another for each multiple of this size.
const BYTES_PER_SLOT: usize = 32 << 10;
/// A request takes a slot for each page up to this number, so several large ones share the disk, and
/// a small one waits only until the first of them ends.
const MAX_SLOTS_PER_REQUEST: usize = 8;

/// Why the disk is accessed. Each cause has its own queue, so a fetch never waits for a slot behind
/// background work, and little of that work is ever in the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Fetch,
    Flush,
    Compaction,
    Scrub,
    Copy,
}

/// The metric label and the slot count of each [`Cause`].
const CAUSES: [(&str, usize); 5] =
    [("fetch", 64), ("flush", 16), ("compaction", 16), ("scrub", 8), ("copy", 16)];

/// On whose behalf a transfer runs.
#[derive(Clone, Copy, Debug)]
pub struct Requester {
    pub cause: Cause,
    pub database: DatabaseId,
    /// See [`Device::admit_request`].
    pub deadline_tick: u64,
}

impl From<Cause> for Requester {
    fn from(cause: Cause) -> Requester {
        Requester { cause, database: DatabaseId::default(), deadline_tick: u64::MAX }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot read from a page file: {0}")]
pub struct ReadError(Arc<io::Error>);

impl From<ReadError> for io::Error {
    fn from(error: ReadError) -> io::Error {
        io::Error::other(error)
    }
}

struct CauseState {
    requests: FairQueue,
    transfers: FairQueue,
    queue_length: Gauge,
    /// Operations and bytes, for each [`Direction`].
    counters: [(Counter, Counter); 2],
}

pub struct Device {
    causes: [CauseState; CAUSES.len()],
    /// That of all files, which are in one directory.
    pub read_alignment: Cell<usize>,
    jobs: RefCell<Vec<PageJob>>,
}

impl Device {
    pub fn new() -> Device {
        let causes = CAUSES.map(|(cause, slot_count)| CauseState {
            requests: FairQueue::new(slot_count),
            transfers: FairQueue::new(slot_count),
            queue_length: metrics::gauge!("celldb_log_page_queue_length", "cause" => cause),
            counters: ["read", "write"].map(|direction| {
                let labels = [("cause", cause), ("direction", direction)];
                (
                    metrics::counter!("celldb_log_page_operations_total", &labels),
                    metrics::counter!("celldb_log_page_bytes_total", &labels),
                )
            }),
        });
        Device { causes, read_alignment: BLOCK_SIZE.into(), jobs: RefCell::default() }
    }

    pub fn take_jobs(&self) -> Vec<PageJob> {
        self.jobs.take()
    }

    pub fn remove_expired_requests(&self, tick: u64) {
        for CauseState { requests, transfers, queue_length, .. } in &self.causes {
            let lengths = [requests, transfers].map(|queue| queue.remove_expired_waiters(tick));
            queue_length.set(lengths.iter().sum::<usize>() as f64);
        }
    }

    /// Waits until a request for `page_count` pages may begin to read, or returns `None` at its
    /// deadline. Its transfers have none: a request that expired halfway would waste its reads, and
    /// under enough load every request would.
    pub async fn admit_request(
        &self,
        requester: Requester,
        page_count: usize,
    ) -> Option<Permit<'_>> {
        let Requester { cause, database, deadline_tick } = requester;
        let slot_count = page_count.min(MAX_SLOTS_PER_REQUEST);
        self.causes[cause as usize]
            .requests
            .acquire_permit(database, slot_count, deadline_tick)
            .await
    }

    /// Runs `function` as a job.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, result) = oneshot::channel();
        let job = PageJob::Blocking(Box::new(move || drop(sender.send(function()))));
        self.run_job(job, result).await
    }

    /// Runs `function` as a job if it `is_long`, so that it delays no fetch, and otherwise at once.
    pub async fn run_computation<T: Send + 'static>(
        &self,
        is_long: bool,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        if is_long { self.run_blocking(|| Ok(function())).await } else { Ok(function()) }
    }

    /// Writes `bytes` at the aligned `offset`, and pads the last block with zeros.
    pub async fn write_bytes(
        &self,
        file: &Arc<dyn DiskFile>,
        offset: u64,
        bytes: &[u8],
        cause: Cause,
    ) -> io::Result<()> {
        let offsets = (offset..).step_by(MAX_TRANSFER_BYTES as usize);
        for (offset, part) in offsets.zip(bytes.chunks(MAX_TRANSFER_BYTES as usize)) {
            let _permit = self.acquire_permit(cause.into(), part.len()).await;
            let buffer = AlignedBuffer::from_slice(part);
            self.run_transfer(file, Direction::Write, offset, buffer, cause).await?;
        }
        Ok(())
    }

    /// Returns the bytes of `range`.
    pub async fn read_range(
        &self,
        file: &Arc<dyn DiskFile>,
        range: Range<u64>,
        requester: Requester,
    ) -> Result<Bytes, ReadError> {
        let alignment = self.read_alignment.get();
        let offset = range.start - range.start % alignment as u64;
        let length = (range.end - offset) as usize;
        let _permit = self.acquire_permit(requester, length).await;
        let buffer = AlignedBuffer::with_alignment(length, alignment);
        match self.run_transfer(file, Direction::Read, offset, buffer, requester.cause).await {
            Ok(buffer) => Ok(buffer.into_bytes().slice((range.start - offset) as usize..length)),
            Err(error) => Err(ReadError(error.into())),
        }
    }

    /// Returns the bytes of each of `ranges`. It reads concurrently, and nearby ranges together.
    pub async fn read_ranges(
        &self,
        file: &Arc<dyn DiskFile>,
        ranges: &[Range<u64>],
        requester: Requester,
    ) -> Vec<Result<Bytes, ReadError>> {
        if let [range] = ranges {
            return vec![self.read_range(file, range.clone(), requester).await];
        }
        let spans = coalesce_ranges(ranges);
        let reads = spans.iter().map(|span| self.read_range(file, span.clone(), requester));
        let results = join_all(reads).await;
        let extract_range = |range: &Range<u64>| {
            let index = spans.partition_point(|span| span.start <= range.start) - 1;
            let [start, end] = [range.start, range.end].map(|offset| offset - spans[index].start);
            Ok(results[index].clone()?.slice(start as usize..end as usize))
        };
        ranges.iter().map(extract_range).collect()
    }

    async fn acquire_permit(&self, requester: Requester, byte_count: usize) -> Permit<'_> {
        let (queue, slot_count) =
            (&self.causes[requester.cause as usize].transfers, 1 + byte_count / BYTES_PER_SLOT);
        let permit = queue.acquire_permit(requester.database, slot_count, u64::MAX).await;
        permit.expect("a transfer has no deadline")
    }

    async fn run_transfer(
        &self,
        file: &Arc<dyn DiskFile>,
        direction: Direction,
        offset: u64,
        buffer: AlignedBuffer,
        cause: Cause,
    ) -> io::Result<AlignedBuffer> {
        let (operations, bytes) = &self.causes[cause as usize].counters[direction as usize];
        operations.increment(1);
        bytes.increment(buffer.len() as u64);
        let (result_sender, result) = oneshot::channel();
        let transfer = Transfer { file: file.clone(), direction, offset, buffer, result_sender };
        self.run_job(PageJob::Transfer(transfer), result).await
    }

    async fn run_job<T>(
        &self,
        job: PageJob,
        result: oneshot::Receiver<io::Result<T>>,
    ) -> io::Result<T> {
        self.jobs.borrow_mut().push(job);
        result.await.map_err(|_| io::Error::other("a page job ended without a result"))?
    }
}

/// Returns ascending ranges, such that each of `ranges` lies in one. No two of `ranges` may overlap
/// unless they are equal.
fn coalesce_ranges(ranges: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut spans = ranges.to_vec();
    spans.sort_unstable_by_key(|range| range.start);
    spans.dedup_by(|range, span| {
        let is_joined =
            range.start <= span.end + MAX_GAP_BYTES && range.end - span.start <= MAX_TRANSFER_BYTES;
        if is_joined {
            span.end = range.end;
        }
        is_joined
    });
    spans
}
