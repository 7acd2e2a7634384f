//! An in-memory log and a session context for tests and benchmarks.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use celldb_protocol::commit::Commit;
use celldb_protocol::page::{FetchedPages, verify_page};
use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE, Page, PageNumber, Round};
use celldb_sql_types::{SqlError, SqlResult, TimeZone};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{DatabaseLog, LogError, SessionContext};

const MAX_REPLICA_LAG: u64 = 8;

/// A [`DatabaseLog`] with one replica. Like a log node, it keeps one version of each page, which it
/// builds from the deltas alone, and it may lag: a fetch sees no more than its `min_lsn` demands.
#[derive(Default)]
pub struct MemoryLog {
    replica: RefCell<Replica>,
    /// The records after the replica's `applied_lsn`.
    unapplied: RefCell<VecDeque<Bytes>>,
    last_lsn: Cell<Lsn>,
    committed_lsn: Cell<Lsn>,
    are_commits_paused: Cell<bool>,
    are_fetches_paused: Cell<bool>,
    /// A fetch that includes this page never ends.
    pub unreadable_page: Cell<Option<PageNumber>>,
    /// The size of the largest fetch so far.
    pub max_fetch_page_count: Cell<usize>,
    /// How long each fetch takes.
    pub fetch_latency: Cell<Option<Duration>>,
    /// The calls of `wait_for_page_replicas`.
    pub page_wait_count: Cell<usize>,
    is_disk_full: Cell<bool>,
    is_fenced: Cell<bool>,
    takeover_time: Option<Instant>,
    statistics: Cell<LogStatistics>,
    state_changed: Notify,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogStatistics {
    pub append_count: u64,
    pub appended_bytes: u64,
    pub fetch_count: u64,
    pub fetched_page_count: u64,
}

#[derive(Clone, Default)]
struct Replica {
    database: DatabaseId,
    pages: Vec<Page>,
    applied_lsn: Lsn,
}

impl Replica {
    fn apply_commit(&mut self, payload: &[u8]) {
        let commit = Commit::decode(payload).expect("the engine appended a malformed commit");
        self.database = commit.database;
        self.pages.resize(commit.page_count as usize, [0; PAGE_SIZE]);
        for delta in commit {
            let result =
                delta.and_then(|delta| delta.apply(&mut self.pages[delta.page_number as usize]));
            result.expect("the engine appended a malformed delta");
        }
        self.applied_lsn = self.applied_lsn.next();
    }

    fn read_page(&self, page_number: PageNumber) -> Option<Bytes> {
        let page = self.pages.get(page_number as usize)?;
        assert!(verify_page(page, self.database, page_number), "page {page_number} is corrupt");
        Some(Bytes::copy_from_slice(page))
    }
}

impl MemoryLog {
    pub fn new() -> Rc<Self> {
        Rc::default()
    }

    /// Fences this log, and returns the log of the next epoch, which has only committed records.
    pub fn take_over(&self) -> Rc<Self> {
        self.is_fenced.set(true);
        self.state_changed.notify_waiters();
        self.apply_records(self.committed_lsn.get());
        let (last_lsn, committed_lsn) = (self.committed_lsn.clone(), self.committed_lsn.clone());
        Rc::new(Self {
            replica: self.replica.clone(),
            last_lsn,
            committed_lsn,
            takeover_time: Some(Instant::now()),
            ..Self::default()
        })
    }

    /// While commits are paused, appended records stay uncommitted.
    pub fn set_commits_paused(&self, is_paused: bool) {
        self.are_commits_paused.set(is_paused);
        self.commit_records();
    }

    /// While fetches are paused, each fetch reads its pages and then withholds the reply.
    pub fn set_fetches_paused(&self, is_paused: bool) {
        self.are_fetches_paused.set(is_paused);
        self.state_changed.notify_waiters();
    }

    pub fn set_disk_full(&self, is_full: bool) {
        self.is_disk_full.set(is_full);
    }

    pub fn get_statistics(&self) -> LogStatistics {
        self.statistics.get()
    }

    fn commit_records(&self) {
        if !self.are_commits_paused.get() {
            self.committed_lsn.set(self.last_lsn.get());
            self.apply_records(Lsn(self.last_lsn.get().0.saturating_sub(MAX_REPLICA_LAG)));
            self.state_changed.notify_waiters();
        }
    }

    fn apply_records(&self, last_lsn: Lsn) {
        let mut replica = self.replica.borrow_mut();
        let record_count = last_lsn.0.saturating_sub(replica.applied_lsn.0) as usize;
        for payload in self.unapplied.borrow_mut().drain(..record_count) {
            replica.apply_commit(&payload);
        }
    }

    fn check_epoch(&self) -> Result<(), LogError> {
        if self.is_fenced.get() { Err(LogError::Fenced) } else { Ok(()) }
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) -> Result<(), LogError> {
        while !self.is_fenced.get() && !condition() {
            self.state_changed.notified().await;
        }
        self.check_epoch()
    }
}

#[async_trait(?Send)]
impl DatabaseLog for MemoryLog {
    fn get_next_lsn(&self) -> Lsn {
        self.last_lsn.get().next()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.check_epoch()?;
        let lsn = self.get_next_lsn();
        self.statistics.update(|statistics| LogStatistics {
            append_count: statistics.append_count + 1,
            appended_bytes: statistics.appended_bytes + payload.len() as u64,
            ..statistics
        });
        self.last_lsn.set(lsn);
        self.unapplied.borrow_mut().push_back(payload);
        self.commit_records();
        Ok(lsn)
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.committed_lsn.get()
    }

    async fn wait_for_page_replicas(&self) {
        self.page_wait_count.update(|count| count + 1);
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        if self.is_disk_full.get() { Err(LogError::DiskFull) } else { self.check_epoch() }
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        assert!(min_lsn <= self.get_committed_lsn(), "min_lsn {min_lsn} is not committed");
        self.max_fetch_page_count.update(|count| count.max(pages.len()));
        if self.unreadable_page.get().is_some_and(|number| pages.contains(&number)) {
            self.wait_until(|| false).await?;
        }
        self.statistics.update(|statistics| LogStatistics {
            fetch_count: statistics.fetch_count + 1,
            fetched_page_count: statistics.fetched_page_count + pages.len() as u64,
            ..statistics
        });
        self.apply_records(min_lsn);
        let reply = {
            let replica = self.replica.borrow();
            FetchedPages {
                page_count: replica.pages.len() as u32,
                pages: pages
                    .into_iter()
                    .map(|page_number| replica.read_page(page_number))
                    .collect(),
            }
        };
        match self.fetch_latency.get() {
            Some(latency) => tokio::time::sleep(latency).await,
            None => tokio::task::yield_now().await,
        }
        self.wait_until(|| !self.are_fetches_paused.get()).await.map(|()| reply)
    }

    fn get_epoch_age(&self) -> Duration {
        self.takeover_time.map_or(Duration::MAX, |time| time.elapsed())
    }

    fn get_round(&self) -> Round {
        Round(1)
    }

    async fn wait_for_quorum(&self, lsn: Lsn, _round: Round) -> Result<(), LogError> {
        self.wait_until(|| self.get_committed_lsn() >= lsn).await
    }
}

/// A session in UTC that has no settings.
#[derive(Default)]
pub struct TestContext {
    pub lock_timeout: Cell<Option<Duration>>,
    /// Called before each wait for a lock.
    pub lock_wait_observer: OnceCell<Box<dyn Fn()>>,
    pub notices: RefCell<Vec<String>>,
}

impl SessionContext for TestContext {
    fn describe_settings(&self) -> Vec<celldb_sql_binder::SettingDescription> {
        Vec::new()
    }

    fn get_time_zone(&self) -> TimeZone {
        TimeZone::default()
    }

    fn get_database_name(&self) -> String {
        "test".into()
    }

    fn get_user_name(&self) -> String {
        "test".into()
    }

    fn describe_activity(&self) -> Option<celldb_sql_binder::SessionActivity> {
        None
    }

    fn is_owner(&self) -> bool {
        true
    }

    fn handle_signal(&self, _: celldb_sql_binder::SessionSignal) {}

    fn get_session_key(&self) -> u128 {
        1
    }

    fn get_backend_pid(&self) -> i32 {
        1
    }

    fn get_lock_timeout(&self) -> Option<Duration> {
        self.lock_wait_observer.get().inspect(|observe| observe());
        self.lock_timeout.get()
    }

    fn get_setting(&self, _name: &str) -> Option<String> {
        None
    }

    fn set_setting(&self, name: &str, _value: Option<&str>, _is_local: bool) -> SqlResult<String> {
        Err(SqlError::unsupported(name))
    }

    fn send_notice(&self, _notice: SqlError) {}

    fn send_raised(&self, _level: celldb_sql_executor::RaiseLevel, message: SqlError) {
        self.notices.borrow_mut().push(message.message.clone());
    }
}
