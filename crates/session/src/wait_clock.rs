//! Lets `statement_timeout` and `lock_timeout` continue when a waiter runs again on the next owner.

use std::cell::Cell;
use std::time::Duration;

use celldb_protocol::session::{ElapsedWait, SavedLockKey};
use tokio::time::Instant;

/// Positions are those of [`RequestPoint`](celldb_protocol::session::RequestPoint).
#[derive(Default)]
pub struct WaitClock {
    statement: Stopwatch<u64>,
    lock: Stopwatch<(u64, SavedLockKey)>,
}

impl WaitClock {
    /// `earlier_wait` is that of an earlier attempt of the request.
    pub fn begin_request(&self, earlier_wait: Option<ElapsedWait>) {
        self.statement.reset(earlier_wait.map(|wait| (wait.position, wait.statement_duration)));
        self.lock.reset(earlier_wait.map(|wait| ((wait.position, wait.key), wait.lock_duration)));
    }

    /// Returns the part of `statement_timeout` that earlier attempts have used.
    pub fn begin_statement(&self, position: u64) -> Duration {
        self.statement.start(position)
    }

    /// Records that `statement_timeout` no longer applies to the running statement.
    pub fn finish_statement(&self) {
        self.statement.current.set(None);
    }

    /// Returns the part of `lock_timeout` that earlier attempts have used.
    pub fn begin_wait(&self, position: u64, key: SavedLockKey) -> Duration {
        self.lock.start((position, key))
    }

    /// Describes the request's last wait, which must not have ended.
    pub fn describe_wait(&self) -> Option<ElapsedWait> {
        let ((position, key), lock_duration) = self.lock.get_elapsed()?;
        let statement = self.statement.get_elapsed().filter(|(other, _)| *other == position);
        let statement_duration = statement.map_or(Duration::ZERO, |(_, duration)| duration);
        Some(ElapsedWait { position, key, statement_duration, lock_duration })
    }
}

/// Measures one interval at a time, and continues that of an earlier attempt if its key recurs.
struct Stopwatch<Key> {
    earlier: Cell<Option<(Key, Duration)>>,
    /// The key, the start in this attempt, and the duration in earlier ones.
    current: Cell<Option<(Key, Instant, Duration)>>,
}

impl<Key> Default for Stopwatch<Key> {
    fn default() -> Self {
        Self { earlier: Cell::new(None), current: Cell::new(None) }
    }
}

impl<Key: Copy + PartialEq> Stopwatch<Key> {
    fn reset(&self, earlier: Option<(Key, Duration)>) {
        self.earlier.set(earlier);
        self.current.set(None);
    }

    fn start(&self, key: Key) -> Duration {
        let earlier_duration = match self.earlier.get() {
            Some((earlier_key, duration)) if earlier_key == key => {
                self.earlier.set(None);
                duration
            }
            _ => Duration::ZERO,
        };
        self.current.set(Some((key, Instant::now(), earlier_duration)));
        earlier_duration
    }

    fn get_elapsed(&self) -> Option<(Key, Duration)> {
        let (key, start_time, earlier_duration) = self.current.get()?;
        Some((key, earlier_duration + start_time.elapsed()))
    }
}
