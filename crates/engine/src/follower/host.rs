//! What a follower's query can reach outside its snapshot.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql::catalog::Sequence;
use celldb_sql::{
    AdvisoryRequest, Host, IndexBuild, KeyId, LockMark, LockMode, RaiseLevel, RowId, SearchPath,
    SettingDescription, TableHost, TableLock, TableLockMode, WaitPolicy,
};
use celldb_sql_types::{Cost, SqlError, SqlResult, TimeZone, Timestamp};
use rand::RngCore;

use super::create_declined_error;
use crate::interrupt::Interrupt;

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
    pub interrupt: Rc<Interrupt>,
    /// An error is not enough: some calls cannot fail, and a function can catch one.
    pub is_declined: Cell<bool>,
}

impl FollowerHost {
    fn decline_query<T>(&self) -> SqlResult<T> {
        self.is_declined.set(true);
        Err(create_declined_error())
    }

    fn decline_with_default<T: Default>(&self) -> T {
        self.decline_query().unwrap_or_default()
    }
}

impl TableHost for FollowerHost {
    fn open_tables(&self, tables: &[TableLock], _is_self_contained: bool) -> SqlResult<()> {
        match tables.iter().all(|table| table.mode == TableLockMode::AccessShare) {
            true => Ok(()),
            false => self.decline_query(),
        }
    }

    fn lock_table_explicitly(&self, _: TableLock, _should_wait: bool) -> SqlResult<bool> {
        self.decline_query()
    }

    fn begin_definition(&self) -> SqlResult<()> {
        self.decline_query()
    }

    fn lock_table(&self, _: TableLock) -> SqlResult<()> {
        self.decline_query()
    }

    fn build_concurrently(&self, _table_id: u32, _: &mut dyn IndexBuild) -> SqlResult<()> {
        self.decline_query()
    }

    fn lock_database(&self) -> SqlResult<()> {
        self.decline_query()
    }
}

impl Host for FollowerHost {
    fn get_transaction_time(&self) -> Timestamp {
        self.start_time
    }

    fn get_statement_time(&self) -> Timestamp {
        self.start_time
    }

    fn get_clock_time(&self) -> Timestamp {
        super::read_clock()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        rand::rng().fill_bytes(buffer);
    }

    fn check_interrupt(&self) -> SqlResult<()> {
        self.interrupt.check()
    }

    fn run_compilation(&self, cost: Cost, compile: &mut (dyn FnMut() + Send)) {
        crate::preemption::run_compilation(cost, compile);
    }

    fn get_time_zone(&self) -> TimeZone {
        self.settings.time_zone.clone()
    }

    /// No commit is applied while a query runs.
    fn refresh_snapshot(&self) -> SqlResult<()> {
        Ok(())
    }

    fn get_activity_host(&self) -> SqlResult<&dyn celldb_sql::ActivityHost> {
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

    fn send_raised(&self, _: RaiseLevel, _: SqlError) {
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

    fn needs_locks(&self) -> bool {
        self.decline_with_default()
    }

    fn lock_row(&self, _: RowId, _: LockMode, _: WaitPolicy) -> SqlResult<bool> {
        self.decline_query()
    }

    fn lock_key(&self, _: KeyId) -> SqlResult<()> {
        self.decline_query()
    }

    fn create_lock_mark(&self) -> LockMark {
        self.decline_with_default()
    }

    fn release_later_locks(&self, _: LockMark) {
        self.decline_with_default()
    }

    fn handle_advisory_request(&self, _: AdvisoryRequest) -> SqlResult<bool> {
        self.decline_query()
    }
}
