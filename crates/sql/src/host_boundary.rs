//! Tracks whether a statement is inside a method of its [`Host`].
//!
//! A panic in SQL code may end only its session, but the host changes state that other sessions
//! share. If the panic's location is in a library, only this tells which of the two has called it.

use std::cell::Cell;
use std::time::Duration;

use celldb_sql_types::{Cost, SqlError, SqlResult, TimeZone, Timestamp};

use crate::catalog::{Oid, Sequence};
use crate::{
    ActivityHost, AdvisoryRequest, Host, IndexBuild, KeyId, LockMark, LockMode, RaiseLevel, RowId,
    RowProbe, SettingDescription, TableHost, TableLock, TableScan, TableWrite, WaitPolicy,
};

thread_local! {
    static IS_IN_HOST: Cell<bool> = const { Cell::new(false) };
}

pub fn is_in_host() -> bool {
    IS_IN_HOST.get()
}

/// Runs `function`, during which [`is_in_host`] returns `is_in_host`.
#[inline]
pub fn run_with_host_flag<T>(is_in_host: bool, function: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_IN_HOST.set(self.0);
        }
    }
    let _restore = Restore(IS_IN_HOST.replace(is_in_host));
    function()
}

pub(crate) struct TrackedHost<'a>(pub &'a dyn Host);

macro_rules! delegate_methods {
    ($(fn $name:ident($($parameter:ident: $parameter_type:ty),*) $(-> $result:ty)?;)+) => {
        $(fn $name(&self, $($parameter: $parameter_type),*) $(-> $result)? {
            run_with_host_flag(true, || self.0.$name($($parameter),*))
        })+
    };
}

#[deny(clippy::missing_trait_methods)]
impl TableHost for TrackedHost<'_> {
    delegate_methods! {
        fn open_tables(tables: &[TableLock], is_self_contained: bool) -> SqlResult<()>;
        fn record_write(write: &TableWrite);
        fn record_scan(scan: &TableScan, probe: &mut RowProbe) -> SqlResult<()>;
        fn begin_claim(row_limit: Option<u64>);
        fn end_claim();
        fn lock_table_explicitly(lock: TableLock, should_wait: bool) -> SqlResult<bool>;
        fn begin_definition() -> SqlResult<()>;
        fn lock_table(lock: TableLock) -> SqlResult<()>;
        fn lock_database() -> SqlResult<()>;
        fn build_concurrently(table_id: Oid, build: &mut dyn IndexBuild) -> SqlResult<()>;
    }
}

#[deny(clippy::missing_trait_methods)]
impl Host for TrackedHost<'_> {
    delegate_methods! {
        fn get_transaction_time() -> Timestamp;
        fn get_statement_time() -> Timestamp;
        fn get_clock_time() -> Timestamp;
        fn fill_random(buffer: &mut [u8]);
        fn sleep(duration: Duration) -> SqlResult<()>;
        fn check_interrupt() -> SqlResult<()>;
        fn run_compilation(cost: Cost, compile: &mut (dyn FnMut() + Send));
        fn get_time_zone() -> TimeZone;
        fn get_database_name() -> String;
        fn get_user_name() -> String;
        fn get_backend_pid() -> i32;
        fn get_session_key() -> u128;
        fn get_setting(name: &str) -> Option<String>;
        fn describe_settings() -> Vec<SettingDescription>;
        fn set_setting(name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String>;
        fn send_notice(notice: SqlError);
        fn send_raised(level: RaiseLevel, message: SqlError);
        fn get_transaction_id() -> SqlResult<i64>;
        fn advance_sequence(sequence: &Sequence) -> SqlResult<i64>;
        fn set_sequence(sequence: &Sequence, value: i64, is_called: bool) -> SqlResult<()>;
        fn get_session_sequence_value(sequence: &Sequence) -> Option<i64>;
        fn get_last_sequence_id() -> Option<u32>;
        fn clear_session_sequence_value(sequence_id: u32);
        fn get_sequence_state(sequence: &Sequence) -> SqlResult<(i64, bool)>;
        fn get_activity_host() -> SqlResult<&dyn ActivityHost>;
        fn check_writable(command: &str) -> SqlResult<()>;
        fn check_temporary_write(command: &str) -> SqlResult<()>;
        fn needs_locks() -> bool;
        fn lock_row(row: RowId, mode: LockMode, policy: WaitPolicy) -> SqlResult<bool>;
        fn lock_key(key: KeyId) -> SqlResult<()>;
        fn create_lock_mark() -> LockMark;
        fn release_later_locks(mark: LockMark);
        fn refresh_snapshot() -> SqlResult<()>;
        fn handle_advisory_request(request: AdvisoryRequest) -> SqlResult<bool>;
    }
}
