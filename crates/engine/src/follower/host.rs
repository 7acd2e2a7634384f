//! What a follower's query can reach outside its snapshot.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_sql_binder::{ActivityHost, AdvisoryRequest, SessionHost, SettingDescription};
use celldb_sql_catalog::{Catalog, Oid, SearchPath, Sequence};
use celldb_sql_executor::{ExecutorState, Host, PlanCache, RaiseLevel};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp};
use celldb_transaction::locks::{LockOwner, LockTarget, LockWaiter};
use celldb_transaction::{RowStore, Transaction, TransactionHost, TransactionOptions};
use rand::RngCore;

use super::{Follower, FollowerStorage, create_declined_error};
use crate::read_clock;

/// All that a follower knows of the session whose query it runs.
#[derive(Clone)]
pub struct QuerySettings {
    pub time_zone: TimeZone,
    pub search_path: SearchPath,
}

/// Enforces FOLLOW-2.
pub(super) struct FollowerHost {
    pub settings: QuerySettings,
    pub start_time: Timestamp,
    pub rows: Transaction,
    pub catalog: Arc<Catalog>,
    follower: Rc<Follower>,
    executor_state: Rc<ExecutorState>,
    /// An error is not enough: some calls cannot fail, and a function can catch one.
    is_declined: Cell<bool>,
}

/// A query that takes a lock is declined, so none has to wait for one.
struct UncontendedLocks;

impl LockWaiter for UncontendedLocks {
    fn get_monotonic_time(&self) -> Duration {
        Duration::ZERO
    }

    fn suspend_session(&self, _: &LockOwner, _: Duration) -> SqlResult<()> {
        Err(create_declined_error())
    }
}

impl TransactionHost for UncontendedLocks {
    fn get_lock_owner(&self) -> Rc<LockOwner> {
        Rc::new(LockOwner::new(0))
    }

    fn begin_lock_wait(&self, _: LockTarget) -> Option<Duration> {
        None
    }
}

impl FollowerHost {
    pub fn new(
        follower: Rc<Follower>,
        storage: FollowerStorage,
        catalog: Arc<Catalog>,
        settings: QuerySettings,
    ) -> Self {
        let options = TransactionOptions { is_read_only: true, ..TransactionOptions::default() };
        let rows = Transaction::new(
            follower.transactions.clone(),
            Rc::new(storage),
            Rc::new(UncontendedLocks),
            options,
        );
        let executor_state = follower.idle_executor_states.borrow_mut().pop();
        let executor_state =
            executor_state.unwrap_or_else(|| Rc::new(follower.engine.create_executor_state()));
        Self {
            settings,
            start_time: read_clock(),
            rows,
            catalog,
            follower,
            executor_state,
            is_declined: Cell::new(false),
        }
    }

    /// Returns whether the query has done anything that only the database itself can do.
    pub fn has_effects(&self) -> bool {
        self.is_declined.get()
            || !self.follower.transactions.locks.list_locks().is_empty()
            || self.follower.transactions.locks.is_locked(LockTarget::Database)
            || self.executor_state.get_transaction_state().count_channel_commands() > 0
    }

    fn decline_query<T>(&self) -> SqlResult<T> {
        self.is_declined.set(true);
        Err(create_declined_error())
    }

    fn decline_with_default<T: Default>(&self) -> T {
        self.decline_query().unwrap_or_default()
    }
}

impl Drop for FollowerHost {
    fn drop(&mut self) {
        self.executor_state.reset_transaction_state();
        self.follower.idle_executor_states.borrow_mut().push(self.executor_state.clone());
    }
}

impl Host for FollowerHost {
    fn get_row_store(&self) -> &dyn RowStore {
        &self.rows
    }

    fn get_executor_state(&self) -> &ExecutorState {
        &self.executor_state
    }

    fn get_plan_cache(&self) -> &PlanCache {
        &self.follower.engine.function_plans
    }

    fn load_catalog(&self) -> SqlResult<Arc<Catalog>> {
        Ok(self.catalog.clone())
    }

    fn save_catalog(&self, _: &Catalog, _: &Catalog) -> SqlResult<()> {
        self.decline_query()
    }

    fn save_role_password(&self, _: Oid, _: Option<&str>) -> SqlResult<()> {
        self.decline_query()
    }

    fn save_settings(&self) -> SqlResult<std::rc::Rc<dyn celldb_sql_executor::SavedSettings>> {
        self.decline_query()
    }

    fn is_owner(&self) -> bool {
        false
    }

    fn send_raised(&self, _: RaiseLevel, _: SqlError) {
        self.decline_with_default()
    }

    fn measure_size(&self, _: Option<Oid>) -> SqlResult<i64> {
        self.decline_query()
    }

    fn estimate_time(&self) -> Timestamp {
        self.start_time
    }
}

impl SessionHost for FollowerHost {
    fn get_transaction_time(&self) -> Timestamp {
        self.start_time
    }

    fn get_statement_time(&self) -> Timestamp {
        self.start_time
    }

    fn get_clock_time(&self) -> Timestamp {
        read_clock()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        rand::rng().fill_bytes(buffer);
    }

    fn get_time_zone(&self) -> TimeZone {
        self.settings.time_zone.clone()
    }

    fn get_activity_host(&self) -> SqlResult<&dyn ActivityHost> {
        self.decline_query()
    }

    fn sleep(&self, _: Duration) -> SqlResult<()> {
        self.decline_query()
    }

    fn get_database_name(&self) -> String {
        self.decline_with_default()
    }

    fn get_user_name(&self) -> String {
        self.decline_with_default()
    }

    fn get_session_key(&self) -> u128 {
        self.decline_with_default()
    }

    fn get_client_address(&self) -> Option<std::net::SocketAddr> {
        self.decline_with_default()
    }

    fn get_current_query(&self) -> Option<String> {
        self.decline_with_default()
    }

    fn get_backend_pid(&self) -> i32 {
        self.decline_with_default()
    }

    fn get_setting(&self, _: &str) -> Option<String> {
        self.decline_with_default()
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        self.decline_with_default()
    }

    fn set_setting(&self, _: &str, _: Option<&str>, _: bool) -> SqlResult<String> {
        self.decline_query()
    }

    fn send_notice(&self, _: SqlError) {
        self.decline_with_default()
    }

    fn get_transaction_id(&self) -> SqlResult<i64> {
        self.decline_query()
    }

    fn advance_sequence(&self, _: &Sequence) -> SqlResult<i64> {
        self.decline_query()
    }

    fn set_sequence(&self, _: &Sequence, _: i64, _: bool) -> SqlResult<()> {
        self.decline_query()
    }

    fn get_last_sequence_id(&self) -> Option<u32> {
        self.decline_with_default()
    }

    fn get_session_sequence_value(&self, _: &Sequence) -> Option<i64> {
        self.decline_with_default()
    }

    fn get_sequence_state(&self, _: &Sequence) -> SqlResult<(i64, bool)> {
        self.decline_query()
    }

    fn check_writable(&self, _: &str) -> SqlResult<()> {
        self.decline_query()
    }

    fn handle_advisory_request(&self, _: AdvisoryRequest) -> SqlResult<bool> {
        self.decline_query()
    }
}
