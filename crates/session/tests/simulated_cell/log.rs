//! A model of one group's replicated log, as its successive owners see it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use celldb_engine::testing::MemoryLog;
use celldb_engine::{DatabaseLog, LogError, async_trait};
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{Lsn, PageNumber, Round};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::cell::{Environment, Mutation};

/// The log in one epoch.
pub struct EpochLog {
    environment: Rc<Environment>,
    /// The records that are on a write quorum.
    replicas: Rc<MemoryLog>,
    /// The records that are only on the owner.
    tail: RefCell<VecDeque<Bytes>>,
    // What the owner knows.
    committed_lsn: Cell<Lsn>,
    sent_round: Cell<Round>,
    confirmed_round: Cell<Round>,
    is_fenced: Cell<bool>,
    /// The replicas have promised a higher epoch. The owner learns that from its next round.
    is_superseded: Cell<bool>,
    /// While set, rounds wait before they reach the replicas, and so do replies.
    is_stalled: Cell<bool>,
    has_waiter: Cell<bool>,
    changed: Notify,
}

impl EpochLog {
    pub fn start(environment: Rc<Environment>, replicas: Rc<MemoryLog>) -> Rc<Self> {
        let log = Rc::new(Self {
            environment,
            committed_lsn: Cell::new(replicas.get_committed_lsn()),
            replicas,
            tail: RefCell::default(),
            sent_round: Cell::default(),
            confirmed_round: Cell::default(),
            is_fenced: Cell::new(false),
            is_superseded: Cell::new(false),
            is_stalled: Cell::new(false),
            has_waiter: Cell::new(false),
            changed: Notify::new(),
        });
        tokio::task::spawn_local(Rc::clone(&log).run_rounds());
        log
    }

    pub fn get_fetch_count(&self) -> u64 {
        self.replicas.get_statistics().fetch_count
    }

    pub fn set_fetches_paused(&self, is_paused: bool) {
        self.replicas.set_fetches_paused(is_paused);
    }

    pub fn get_tail_length(&self) -> usize {
        self.tail.borrow().len()
    }

    /// Returns the replicas as the next owner finds them, with `adopted_count` records of the tail.
    pub fn supersede(&self, adopted_count: usize) -> Rc<MemoryLog> {
        self.replicate_records(adopted_count);
        self.is_superseded.set(true);
        self.replicas.take_over()
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.set(is_stalled);
        self.changed.notify_waiters();
    }

    pub fn get_sent_round(&self) -> Round {
        self.sent_round.get()
    }

    pub async fn wait_until_fenced(&self) {
        self.wait_until(|| self.is_fenced.get()).await;
    }

    async fn run_rounds(self: Rc<Self>) {
        while !self.is_fenced.get() {
            self.wait_until(|| self.has_waiter.take()).await;
            self.sent_round.update(|round| Round(round.0 + 1));
            // A round may be a read barrier that overtakes the records.
            let record_count = self.environment.draw_number(0..=self.get_tail_length() as u64);
            self.pass_message().await;
            let is_refused = self.is_superseded.get();
            if !is_refused {
                self.replicate_records(record_count as usize);
            }
            let replicated_lsn = self.replicas.get_committed_lsn();
            self.pass_message().await;
            if is_refused {
                self.is_fenced.set(true);
            } else {
                self.committed_lsn.set(replicated_lsn);
                self.confirmed_round.set(self.sent_round.get());
            }
            self.changed.notify_waiters();
        }
    }

    async fn pass_message(&self) {
        sleep(Duration::from_millis(self.environment.draw_number(1..=3))).await;
        self.wait_until(|| !self.is_stalled.get()).await;
    }

    fn replicate_records(&self, record_count: usize) {
        for payload in self.tail.borrow_mut().drain(..record_count) {
            self.environment.replicated_records.borrow_mut().push(payload.clone());
            self.replicas.append(payload).unwrap();
        }
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.changed.notified().await;
        }
    }

    fn check_epoch(&self) -> Result<(), LogError> {
        if self.is_fenced.get() { Err(LogError::Fenced) } else { Ok(()) }
    }
}

#[async_trait(?Send)]
impl DatabaseLog for EpochLog {
    fn get_next_lsn(&self) -> Lsn {
        Lsn(self.replicas.get_committed_lsn().0 + self.get_tail_length() as u64).next()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.check_epoch()?;
        let lsn = self.get_next_lsn();
        self.tail.borrow_mut().push_back(payload);
        Ok(lsn)
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.committed_lsn.get()
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        self.check_epoch()
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        let result = self.replicas.fetch_pages(pages, min_lsn).await;
        self.is_fenced.update(|is_fenced| is_fenced || result.is_err());
        self.changed.notify_waiters();
        result
    }

    fn get_round(&self) -> Round {
        let is_mutated = self.environment.mutation == Some(Mutation::AcceptEarlierRound);
        Round(self.sent_round.get().0 + u64::from(!is_mutated))
    }

    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        let lsn = if self.environment.mutation == Some(Mutation::SkipDurabilityWait) {
            Lsn::ZERO
        } else {
            lsn
        };
        while self.committed_lsn.get() < lsn || self.confirmed_round.get() < round {
            self.check_epoch()?;
            if !self.has_waiter.replace(true) {
                self.changed.notify_waiters();
            }
            self.changed.notified().await;
        }
        Ok(())
    }
}
