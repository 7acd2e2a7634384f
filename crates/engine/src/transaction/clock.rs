//! The times that a transaction can obtain.
//!
//! At `SERIALIZABLE`, the first one freezes the snapshot, and exceeds all times of the transactions in it.
//! `now()` is therefore later than `BEGIN` if another transaction has committed a later time by then.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::SystemTime;

use celldb_sql_executor::create_context;
use celldb_sql_types::{TimeContext, TimeZone, Timestamp};
use rustix::time::{ClockId, clock_gettime};

use super::{Isolation, Transaction, TransactionContext};
use crate::preemption::fail_statement;

/// A committed time that is further ahead of the clock has come from a wrong one.
const MAX_LEAD_MICROS: i64 = 10_000_000;

/// The cell's Unix time at which `CLOCK_BOOTTIME` was zero, or 0 while that is unknown.
static BOOT_TIME_MICROS: AtomicI64 = AtomicI64::new(0);

/// Returns the cell's time, or the machine's until [`set_clock_correction`] has been called.
pub fn read_clock() -> Timestamp {
    Timestamp::from_unix_micros(match BOOT_TIME_MICROS.load(Ordering::Relaxed) {
        0 => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64,
        boot_time => {
            let uptime = clock_gettime(ClockId::Boottime);
            boot_time + uptime.tv_sec * 1_000_000 + uptime.tv_nsec / 1000
        }
    })
}

/// Sets the difference between the cell's time and `CLOCK_BOOTTIME`, which never steps, so that times
/// increase whatever the wall clocks of successive owners do.
pub fn set_clock_correction(micros: i64) {
    BOOT_TIME_MICROS.store(micros, Ordering::Relaxed);
}

pub(super) struct Times {
    begin_time: Cell<Timestamp>,
    pub statement_start_time: Cell<Timestamp>,
    /// The value of `now()`, once a time, a sequence value or the transaction id has been obtained.
    pub transaction_time: Cell<Option<Timestamp>>,
    /// The highest of the returned times.
    pub last_time: Cell<Timestamp>,
}

impl Times {
    pub fn new(begin_time: Timestamp) -> Self {
        Self {
            begin_time: Cell::new(begin_time),
            statement_start_time: Cell::new(begin_time),
            transaction_time: Cell::new(None),
            last_time: Cell::new(Timestamp(i64::MIN)),
        }
    }

    fn record_time(&self, time: Timestamp) -> Timestamp {
        self.last_time.update(|last_time| last_time.max(time));
        time
    }
}

impl TransactionContext {
    /// Precedes a value that grows with each call. Returns the transaction's time.
    pub(super) fn freeze_snapshot(&self) -> Timestamp {
        if self.rows.has_shared_increments() {
            let follow = |catalog| self.rows.follow_increments(&create_context(&catalog, self));
            self.read_catalog().and_then(follow).unwrap_or_else(fail_statement);
        }
        self.assign_transaction_time()
    }

    fn assign_transaction_time(&self) -> Timestamp {
        let times = &self.times;
        times.transaction_time.get().unwrap_or_else(|| {
            self.rows.freeze_snapshot().unwrap_or_else(fail_statement);
            let time = match self.options.get().isolation {
                Isolation::Serializable => self.follow_committed_times(times.begin_time.get()),
                Isolation::ReadCommitted => times.begin_time.get(),
            };
            times.transaction_time.set(Some(time));
            time
        })
    }

    /// Precedes a value that was determined when the transaction or the statement began.
    fn fix_transaction_time(&self) -> Timestamp {
        match self.times.transaction_time.get() {
            Some(time) => time,
            None if self.rows.prepare_transaction_time() => self.freeze_snapshot(),
            None => self.assign_transaction_time(),
        }
    }

    /// Raises `time` above the times of the committed transactions.
    fn follow_committed_times(&self, time: Timestamp) -> Timestamp {
        let last_commit_time = &self.session.database.last_commit_time;
        if last_commit_time.get() < time {
            return time;
        }
        let clock_time = read_clock();
        if last_commit_time.get().0 - clock_time.0 > MAX_LEAD_MICROS {
            last_commit_time.set(clock_time);
        }
        Timestamp(last_commit_time.get().0 + 1)
    }

    pub(super) fn obtain_transaction_time(&self) -> Timestamp {
        self.times.record_time(self.fix_transaction_time())
    }

    pub(super) fn obtain_statement_time(&self) -> Timestamp {
        self.times
            .record_time(self.fix_transaction_time().max(self.times.statement_start_time.get()))
    }

    pub(super) fn obtain_clock_time(&self) -> Timestamp {
        self.times.record_time(self.freeze_snapshot().max(read_clock()))
    }
}

struct InputContext {
    time_zone: TimeZone,
    transaction: Weak<TransactionContext>,
    begin_time: Timestamp,
}

impl TimeContext for InputContext {
    fn get_time_zone(&self) -> TimeZone {
        self.time_zone.clone()
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.transaction
            .upgrade()
            .map_or(self.begin_time, |context| context.obtain_transaction_time())
    }
}

impl Transaction {
    /// Returns the context for input that the session parses, in which `'now'` is a call of `now()`.
    pub fn create_time_context(&self, time_zone: TimeZone) -> impl TimeContext + use<> {
        InputContext {
            time_zone,
            transaction: Rc::downgrade(&self.context),
            begin_time: self.get_begin_time(),
        }
    }

    pub fn get_begin_time(&self) -> Timestamp {
        self.context.times.begin_time.get()
    }

    /// Makes an unused transaction continue a block that began at `time`, perhaps by another clock.
    pub fn set_begin_time(&mut self, time: Timestamp) {
        self.context.times.begin_time.update(|begin_time| begin_time.min(time));
    }
}
