//! The interface through which routines reach their session.

use celldb_sql_catalog::{Definer, OWNER_ROLE_ID, Oid, SearchPath, Sequence, SessionRoles};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp};

use crate::AdvisoryKey;

/// A call of one of the `pg_advisory_*` functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvisoryRequest {
    Lock { key: AdvisoryKey, is_shared: bool, is_transaction_scoped: bool, should_wait: bool },
    Unlock { key: AdvisoryKey, is_shared: bool },
    UnlockAll,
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
/// Any method may block. An error that a method returns ends the statement.
pub trait SessionHost {
    fn get_transaction_time(&self) -> Timestamp;
    fn get_statement_time(&self) -> Timestamp;
    fn get_clock_time(&self) -> Timestamp;
    fn fill_random(&self, buffer: &mut [u8]);
    fn sleep(&self, duration: std::time::Duration) -> SqlResult<()>;

    fn get_time_zone(&self) -> TimeZone;
    fn get_database_name(&self) -> String;
    /// Returns the name with which the client has logged in.
    fn get_user_name(&self) -> String;

    fn get_login_role_id(&self) -> Oid {
        OWNER_ROLE_ID
    }

    /// Returns false while the cell can return to commit 84ff84c6, whose format version is 7.
    fn is_upgrade_finished(&self) -> bool {
        true
    }

    /// Precedes the storing of a definition with `feature`, which commit 84ff84c6 reads differently.
    fn check_upgrade_finished(&self, feature: &str) -> SqlResult<()> {
        if self.is_upgrade_finished() {
            return Ok(());
        }
        Err(SqlError::unsupported(format!("storing {feature} during an upgrade of the cell"))
            .with_hint("Repeat the statement after celldb finish-upgrade."))
    }

    /// `definer` replaces the current role.
    fn get_session_roles(&self, definer: Option<Definer>) -> Option<SessionRoles> {
        let values = SessionRoles::SETTINGS.map(|name| self.get_setting(name));
        let login = (self.get_login_role_id(), &*self.get_user_name());
        SessionRoles::new(
            login,
            &self.get_database_name(),
            values.each_ref().map(Option::as_deref),
            definer,
        )
    }

    fn get_client_address(&self) -> Option<std::net::SocketAddr>;

    /// Implements `current_query`.
    fn get_current_query(&self) -> Option<String>;
    fn get_backend_pid(&self) -> i32;
    /// Returns a number that, unlike the process id, no other session has or has had.
    fn get_session_key(&self) -> u128;
    /// Implements `current_setting`; `None` means that no setting is called `name`.
    fn get_setting(&self, name: &str) -> Option<String>;
    /// Returns the schemas that `setting`, a value of `search_path`, names in this session, inside the
    /// function of `definer`.
    fn parse_search_path(&self, setting: &str, definer: Option<Definer>) -> SearchPath {
        let roles = self.get_session_roles(definer);
        let path = SearchPath::new(setting, &self.get_user_name(), self.get_session_key(), roles);
        self.record_search_path(&path);
        path
    }
    fn get_search_path(&self) -> SearchPath {
        self.get_setting("search_path")
            .map_or_else(SearchPath::default, |setting| self.parse_search_path(&setting, None))
    }
    /// Records that the transaction looks names up through `path`.
    fn record_search_path(&self, _path: &SearchPath) {}
    /// Returns the rows of `pg_settings`.
    fn describe_settings(&self) -> Vec<SettingDescription>;
    /// Implements `set_config`, and returns the new value. A `value` of `None` resets the setting.
    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String>;
    /// Sends `notice` to the client with severity NOTICE.
    fn send_notice(&self, notice: SqlError);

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
    /// Like [`SessionHost::check_writable`], for a `command` that changes only temporary objects.
    fn check_temporary_write(&self, command: &str) -> SqlResult<()> {
        self.check_writable(command)
    }

    /// Returns whether the lock was acquired or released.
    fn handle_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool>;
}
