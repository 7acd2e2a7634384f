//! Admission by the delay of requests: one controller for each database, and one for the node. See
//! `journal/overload.md`.

mod controller;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::WaitTimes;
use celldb_protocol::DatabaseId;
use rustc_hash::FxHashMap;

use self::controller::{FinishedRequest, OverloadController};
use super::base_latency::BaseLatency;

/// This many concurrent requests of a database are not limited, so an ordinary pool gets no refusal.
const UNLIMITED_DATABASE_REQUEST_COUNT: u32 = 128;
const UNLIMITED_NODE_REQUEST_COUNT: u32 = 4 * UNLIMITED_DATABASE_REQUEST_COUNT;
/// Applications expect to wait for locks, so that time is divided by this. It is no load of the node.
const LOCK_WAIT_DIVISOR: u32 = 5;

#[derive(Default)]
pub struct NodeLoad {
    controller: RefCell<OverloadController>,
    /// Those that have a session.
    databases: RefCell<FxHashMap<DatabaseId, Rc<DatabaseLoad>>>,
    /// The databases that have a running request.
    running_database_count: Cell<u32>,
    base_latency: RefCell<BaseLatency>,
}

#[derive(Default)]
pub struct DatabaseLoad(RefCell<OverloadController>);

impl NodeLoad {
    pub fn open_database(&self, database: DatabaseId) -> Rc<DatabaseLoad> {
        Rc::clone(self.databases.borrow_mut().entry(database).or_default())
    }

    pub fn begin_request(&self, database: &DatabaseLoad) {
        let mut database = database.0.borrow_mut();
        self.running_database_count
            .update(|count| count + u32::from(database.get_running_count() == 0));
        database.begin_request();
        self.controller.borrow_mut().begin_request();
    }

    pub fn end_request(&self, database: &DatabaseLoad) {
        let mut database = database.0.borrow_mut();
        database.end_request();
        self.controller.borrow_mut().end_request();
        self.running_database_count
            .update(|count| count - u32::from(database.get_running_count() == 0));
    }

    /// `latency` includes the wait for admission.
    pub fn record_request(
        &self,
        database: &DatabaseLoad,
        latency: Duration,
        wait_times: WaitTimes,
        has_ended_transaction: bool,
    ) {
        let latency = latency.saturating_sub(wait_times.deliberate);
        let node_delay = latency.saturating_sub(wait_times.lock);
        self.base_latency.borrow_mut().record_request(node_delay);
        let delay = node_delay + wait_times.lock / LOCK_WAIT_DIVISOR;
        database.0.borrow_mut().record_request(&FinishedRequest {
            latency,
            delay,
            has_ended_transaction,
        });
        self.controller.borrow_mut().record_request(&FinishedRequest {
            latency,
            delay: node_delay,
            has_ended_transaction,
        });
    }

    /// Returns whether `database` should begin no transaction. At the node's limit that depends on its
    /// equal share, so a few databases do not keep the others out.
    pub fn is_at_limit(&self, database: &DatabaseLoad) -> bool {
        let (node, database) = (self.controller.borrow(), database.0.borrow());
        let has_share =
            |limit| database.get_running_count() * self.running_database_count.get() >= limit;
        database.find_reached_limit().is_some() || node.find_reached_limit().is_some_and(has_share)
    }

    /// Returns whether the newest request of `database` should go first.
    pub fn is_shedding(&self, database: &DatabaseLoad) -> bool {
        database.0.borrow().is_shedding() || self.controller.borrow().is_shedding()
    }

    /// See [`BaseLatency::get_admission_limit`].
    pub fn get_admission_limit(&self) -> usize {
        self.base_latency.borrow().get_admission_limit()
    }

    pub fn handle_tick(&self, count_queued_requests: impl Fn(DatabaseId) -> u32) {
        let (mut total_count, mut max_count) = (0, 0);
        self.databases.borrow_mut().retain(|id, database| {
            let queued_count = count_queued_requests(*id);
            total_count += queued_count;
            max_count = max_count.max(queued_count + database.0.borrow().get_running_count());
            database.0.borrow_mut().handle_tick(queued_count, UNLIMITED_DATABASE_REQUEST_COUNT);
            Rc::strong_count(database) > 1
        });
        self.controller.borrow_mut().handle_tick(total_count, UNLIMITED_NODE_REQUEST_COUNT);
        self.base_latency.borrow_mut().handle_tick(max_count);
    }
}
