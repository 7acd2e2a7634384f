//! The interfaces through which a statement reaches anything outside its snapshot.

pub use celldb_sql_parser::ast::WaitPolicy;
pub use celldb_sql_parser::ast::procedural::RaiseLevel;
use celldb_sql_types::{Cost, SqlError, SqlResult, TimeZone, Timestamp, Value};

use crate::TableHost;
use crate::catalog::Sequence;

/// The strength of a row lock. The modes that PostgreSQL has conflict as they do there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LockMode {
    KeyShare,
    Share,
    /// A `NoKeyUpdate` by a statement whose result does not depend on the columns that it changes:
    /// neither `WHERE` nor `RETURNING` reads them. Two such updates may commit in either order.
    BlindUpdate,
    /// `FOR NO KEY UPDATE`: a `NoKeyUpdate` that has not changed the row.
    NoKeyLock,
    /// By an update of no key that a foreign key can refer to. It may change the keys of partial and
    /// expression indexes.
    NoKeyUpdate,
    Update,
    /// An `Update` by a statement that deletes the row or changes any other unique key.
    Delete,
    /// Waits for a `NoKeyUpdate` or a `Delete` of a row whose key a statement has found taken. It is
    /// not held afterwards.
    KeyProbe,
}

impl LockMode {
    /// In the order of declaration, so that `mode as usize` is an index into it.
    pub const ALL: [Self; 8] = [
        Self::KeyShare,
        Self::Share,
        Self::BlindUpdate,
        Self::NoKeyLock,
        Self::NoKeyUpdate,
        Self::Update,
        Self::Delete,
        Self::KeyProbe,
    ];
}

/// Identifies a row by the catalog id of its table and its SQLite rowid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowId {
    pub table_id: u32,
    pub rowid: i64,
}

/// Identifies an entry of a unique index, whether or not it exists. Equal keys have equal hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyId {
    pub index_id: u32,
    pub key_hash: u64,
}

/// The numbers of locks and of row writes at the start of a block that has an exception handler.
#[derive(Clone, Copy, Debug, Default)]
pub struct LockMark {
    pub lock_count: usize,
    pub write_count: usize,
    /// The locks that a replay has not waited for, because it expects a handler to release them.
    pub omitted_lock_count: usize,
}

/// A call of one of the `pg_advisory_*` functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvisoryRequest {
    Lock { key: AdvisoryKey, is_shared: bool, is_transaction_scoped: bool, should_wait: bool },
    Unlock { key: AdvisoryKey, is_shared: bool },
    UnlockAll,
}

/// The two key spaces of advisory locks, which do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AdvisoryKey {
    Single(i64),
    Pair(i32, i32),
}

/// A run-time setting, as `pg_settings` shows it.
#[derive(Clone, Debug)]
pub struct SettingDescription {
    pub name: &'static str,
    /// The current value, as a number of `unit` if there is one.
    pub value: String,
    pub default_value: String,
    pub unit: Option<&'static str>,
    /// `bool`, `enum`, `integer` or `string`.
    pub type_name: &'static str,
    pub is_read_only: bool,
}

/// The transaction and session in which a statement runs.
///
/// Any method may block. An error that a method returns ends the statement and reaches the caller
/// of [`execute`](crate::execute) unchanged.
pub trait Host: TableHost {
    fn get_transaction_time(&self) -> Timestamp;
    fn get_statement_time(&self) -> Timestamp;
    fn get_clock_time(&self) -> Timestamp;
    fn fill_random(&self, buffer: &mut [u8]);
    fn sleep(&self, duration: std::time::Duration) -> SqlResult<()>;

    /// Called between rows of work that SQLite's progress handler does not see. The host may
    /// yield here, or cancel the statement with an error.
    fn check_interrupt(&self) -> SqlResult<()>;

    /// Calls `compile`, in which SQLite compiles a statement. The host may yield in SQLite's
    /// allocator during the call, or fail an allocation. It may use a worker thread only if
    /// [`should_offload`](celldb_sql_types::should_offload) holds for `cost`.
    fn run_compilation(&self, _cost: Cost, compile: &mut (dyn FnMut() + Send)) {
        compile();
    }

    fn get_time_zone(&self) -> TimeZone;
    fn get_database_name(&self) -> String;
    fn get_user_name(&self) -> String;
    fn get_backend_pid(&self) -> i32;
    /// Returns a number that, unlike the process id, no other session has or has had.
    fn get_session_key(&self) -> u128;
    /// Implements `current_setting`; `None` means that no setting is called `name`.
    fn get_setting(&self, name: &str) -> Option<String>;
    /// Returns the rows of `pg_settings`.
    fn describe_settings(&self) -> Vec<SettingDescription>;
    /// Implements `set_config`, and returns the new value. A `value` of `None` resets the setting.
    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String>;
    /// Sends `notice` to the client with severity NOTICE.
    fn send_notice(&self, notice: SqlError);
    /// Sends the `message` of `RAISE` to the client with the severity `level`.
    fn send_raised(&self, level: RaiseLevel, message: SqlError);

    /// Implements `txid_current`. An id is higher than every id that the database has returned
    /// before.
    fn get_transaction_id(&self) -> SqlResult<i64>;

    /// Implements `nextval`.
    fn advance_sequence(&self, sequence: &Sequence) -> SqlResult<i64>;
    /// Implements `setval`.
    fn set_sequence(&self, sequence: &Sequence, value: i64, is_called: bool) -> SqlResult<()>;
    /// Implements `currval`. Returns `None` if the session has not obtained a value yet.
    fn get_session_sequence_value(&self, sequence: &Sequence) -> Option<i64>;
    /// Returns the sequence of the session's last `nextval`, which may have been dropped since.
    fn get_last_sequence_id(&self) -> Option<u32>;
    /// Called for a new sequence, which may have the id of one whose creation was rolled back.
    fn clear_session_sequence_value(&self, _sequence_id: u32) {}
    /// Returns the last value of `sequence` in any session, and whether that value has been used.
    fn get_sequence_state(&self, sequence: &Sequence) -> SqlResult<(i64, bool)>;

    fn get_activity_host(&self) -> SqlResult<&dyn crate::ActivityHost>;

    /// Fails with 25006 if the transaction is read-only.
    fn check_writable(&self, command: &str) -> SqlResult<()>;
    /// Like [`Host::check_writable`], for a `command` that changes only temporary objects.
    fn check_temporary_write(&self, command: &str) -> SqlResult<()> {
        self.check_writable(command)
    }

    /// Returns whether the statement must call [`Host::lock_row`] and [`Host::lock_key`].
    fn needs_locks(&self) -> bool;
    /// Locks an existing row before the statement changes or returns it. Returns `false` if the
    /// row is to be skipped under [`WaitPolicy::SkipLocked`].
    fn lock_row(&self, row: RowId, mode: LockMode, policy: WaitPolicy) -> SqlResult<bool>;
    /// Exclusively locks a key before the statement adds it to a unique index.
    fn lock_key(&self, key: KeyId) -> SqlResult<()>;
    fn create_lock_mark(&self) -> LockMark;
    /// Releases the locks taken since `mark`. The caller has undone all writes since then.
    fn release_later_locks(&self, mark: LockMark);
    /// Called before a volatile function reads a table, for which PostgreSQL takes a new snapshot.
    /// The host runs the statement again or refuses it, if it has waited since its own snapshot.
    fn refresh_snapshot(&self) -> SqlResult<()>;
    /// Returns whether the lock was acquired or released.
    fn handle_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool>;
}

#[derive(Clone, Copy, Debug)]
pub struct CursorPosition {
    /// Unique within the transaction.
    pub cursor_id: u64,
    pub fetched_count: u64,
}

/// Receives the result rows of a statement. It may block, and an error ends the statement.
pub trait RowSink {
    /// `row` has one value for each of [`Plan::get_columns`](crate::Plan::get_columns).
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()>;

    /// Returns the number of rows after which a query stops. A modification runs to its end.
    fn get_fetch_limit(&self) -> u64 {
        u64::MAX
    }

    /// Returns where the cursor will be after the statement, if the sink keeps rows for later fetches.
    fn get_cursor_position(&self) -> Option<CursorPosition> {
        None
    }
}

impl RowSink for Vec<Vec<Value>> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.push(row.to_vec());
        Ok(())
    }
}
