//! Writes a node's log to standard error on a thread of its own.
//!
//! A reader that stalls therefore blocks no other thread. Lines that exceed the queue are dropped.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{mem, thread};

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};

const MAX_QUEUED_LINE_COUNT: usize = 8192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static QUEUE: LazyLock<Mutex<Queue>> = LazyLock::new(|| {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT);
    let (writer, guard) = builder.thread_name("log-writer").finish(CountingStderr);
    // Dropping the guard of a full queue prints to standard output, which may be stalled too.
    mem::forget(guard);
    Mutex::new(Queue { writer, submitted_count: 0, is_closed: false })
});
static WRITTEN_COUNT: AtomicUsize = AtomicUsize::new(0);

struct Queue {
    writer: NonBlocking,
    /// Includes the dropped lines.
    submitted_count: usize,
    is_closed: bool,
}

impl Queue {
    fn push(&mut self, line: &[u8]) {
        if !self.is_closed {
            self.submitted_count += 1;
            drop(self.writer.write(line));
        }
    }

    fn count_dropped_lines(&self) -> usize {
        self.writer.error_counter().dropped_lines()
    }
}

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

struct CountingStderr;

impl Write for CountingStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let result = io::stderr().write_all(line);
        WRITTEN_COUNT.fetch_add(1, Ordering::Release);
        result.map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Queues each write as one line, and never blocks.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        lock_queue().push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn count_dropped_lines() -> usize {
    lock_queue().count_dropped_lines()
}

/// Waits for at most [`FLUSH_TIMEOUT`] until the queued lines are written. Call it before the
/// process ends.
pub fn flush_log() {
    let queued_count = {
        let queue = lock_queue();
        queue.submitted_count - queue.count_dropped_lines()
    };
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while WRITTEN_COUNT.load(Ordering::Acquire) < queued_count && Instant::now() < deadline {
        thread::sleep(FLUSH_POLL_INTERVAL);
    }
}

/// Makes `line` the last line of the log, although other threads may log until the process ends.
pub fn close_log(line: &str) {
    // A full queue would drop the line.
    flush_log();
    let mut queue = lock_queue();
    queue.push(line.as_bytes());
    queue.is_closed = true;
    drop(queue);
    flush_log();
}
