//! The part of a session that SQL functions can reach while a statement runs.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_engine::{MAX_RECEIPT_RESULT_SIZE, Receipt, SessionContext};
use celldb_postgres_wire::backend::{self, Severity};
use celldb_protocol::credentials::{Access, Login};
use celldb_protocol::sequence_values::SequenceValues;
use celldb_protocol::session::{
    CLIENT_ADDRESS_SETTING, PASSWORD_SCOPE_SETTING, RequestPoint, SavedLockKey, SessionKey,
    SessionState, StateChange,
};
use celldb_sql_binder::{SessionActivity, SessionSignal, SessionUser, SettingDescription};
use celldb_sql_catalog::{
    INVALID_ROLE_ID, OWNER_ROLE_ID, Oid, READER_ROLE_ID, SearchPath, SessionRoles,
};
use celldb_sql_executor::{RaiseLevel, SavedSettings};
use celldb_sql_types::{NoticeBudget, SqlError, SqlResult, SqlState, TimeZone};

use crate::activity::Activity;
use crate::attachment::Attachment;
use crate::detached::DetachedSessions;
use crate::link::LinkTable;
use crate::receipt;
use crate::settings::{ScopeSettings, Settings, Values};
use crate::setval::SetvalGuard;
use crate::signal_guard::SignalGuard;

/// Exceeds the engine's limit for a statement, which its commit can reach again.
const MAX_NOTICE_BYTES: usize = 10 << 20;

pub struct Context {
    pub settings: RefCell<Settings>,
    /// The value of `TimeZone` before the running statement first changed it.
    old_time_zone: RefCell<Option<String>>,
    pub login: Login,
    client_address: Option<SocketAddr>,
    password_scope: Option<u64>,
    pub activity: RefCell<Activity>,
    pub attachment: RefCell<Weak<Attachment>>,
    pub setval_guard: SetvalGuard,
    pub signal_guard: SignalGuard,
    pub detached_sessions: DetachedSessions,
    /// The sequence values that the receipt of the running commit reports.
    pub receipt_sequence_values: RefCell<SequenceValues>,
    /// The settings that the receipt of the running commit reports.
    pub receipt_settings: Cell<Option<Rc<Values>>>,
    user: String,
    database_name: String,
    process_id: i32,
    session_key: SessionKey,
    resumption_key: Option<SessionKey>,
    /// The last values of the settings, and their meaning.
    search_path: RefCell<Option<(ScopeSettings, SearchPath)>>,
    notices: RefCell<Vec<(Severity, SqlError)>>,
    notice_budget: RefCell<NoticeBudget>,
    /// The running commit is that of a procedure, whose statement continues afterwards.
    pub is_committing_inside_call: Cell<bool>,
}

impl Context {
    /// Fails if a startup setting is invalid.
    pub fn new(
        session_key: SessionKey,
        state: &SessionState,
        links: Rc<RefCell<LinkTable>>,
    ) -> SqlResult<Self> {
        let mut startup_settings = state.startup_settings.clone();
        let mut take_setting =
            |name| Some(startup_settings.extract_if(.., |(other, _)| other == name).last()?.1);
        let client_address =
            take_setting(CLIENT_ADDRESS_SETTING).and_then(|text| text.parse().ok());
        let password_scope =
            take_setting(PASSWORD_SCOPE_SETTING).and_then(|text| text.parse().ok());
        if state.login.access == Access::ReadOnly {
            startup_settings.push(("default_transaction_read_only".into(), "on".into()));
        }
        Ok(Self {
            settings: RefCell::new(Settings::new(&state.user, &startup_settings)?),
            old_time_zone: RefCell::default(),
            login: state.login,
            client_address,
            password_scope,
            activity: RefCell::new(Activity::new(state.process_id)),
            attachment: RefCell::default(),
            setval_guard: SetvalGuard::new(session_key, state.lsn_offset),
            signal_guard: SignalGuard::default(),
            detached_sessions: DetachedSessions::new(links),
            receipt_sequence_values: RefCell::default(),
            receipt_settings: Cell::default(),
            user: state.user.clone(),
            database_name: state.database_name.clone(),
            process_id: state.process_id,
            session_key,
            resumption_key: state.find_resumption_key(),
            search_path: RefCell::default(),
            notices: RefCell::default(),
            notice_budget: RefCell::default(),
            is_committing_inside_call: Cell::new(false),
        })
    }

    pub fn has_proxy(&self) -> bool {
        self.resumption_key.is_some()
    }

    fn get_attachment(&self) -> Rc<Attachment> {
        self.attachment.borrow().upgrade().expect("a running session keeps its attachment")
    }

    pub fn get_search_path(&self) -> SearchPath {
        let (settings, mut cached) = (self.settings.borrow(), self.search_path.borrow_mut());
        let values = settings.get_values();
        cached.take_if(|(entry, _)| *entry != values.scope_settings);
        let parse = || {
            let (login, role_values) = (
                (self.get_login_role_id(), &*self.user),
                SessionRoles::SETTINGS.map(|name| values.find_value(name)),
            );
            let roles = SessionRoles::new(login, &self.database_name, role_values, None);
            let path =
                SearchPath::new(values.get_search_path(), &self.user, self.session_key, roles);
            (values.scope_settings.clone(), path)
        };
        cached.get_or_insert_with(parse).1.clone()
    }

    /// Returns whether the last statement has left another `TimeZone` than it began with.
    pub fn take_time_zone_change(&self) -> bool {
        self.old_time_zone.take().is_some_and(|zone| Some(zone) != self.get_setting("timezone"))
    }

    pub fn add_notice(&self, severity: Severity, notice: SqlError) {
        if self.settings.borrow().is_reported(severity) {
            self.queue_notice(severity, notice);
        }
    }

    fn queue_notice(&self, severity: Severity, notice: SqlError) {
        let has_space = |byte_count| byte_count <= MAX_NOTICE_BYTES;
        if self.notice_budget.borrow_mut().admit_notice(&notice, has_space) {
            self.notices.borrow_mut().push((severity, notice));
        }
    }

    /// Moves the pending notices to `output`.
    pub fn write_notices(&self, output: &mut Vec<u8>) {
        for (severity, notice) in self.notices.take() {
            backend::write_error(output, severity, &notice);
        }
        if let Some(warning) = self.notice_budget.take().into_warning() {
            backend::write_error(output, Severity::Warning, &warning);
        }
    }

    /// Returns the messages of the pending notices and of `unsent_notices`, up to the first one that
    /// exceeds the size of a receipt.
    fn encode_notices(&self, unsent_notices: &[(Option<RaiseLevel>, SqlError)]) -> Vec<u8> {
        let (pending_notices, mut messages) = (self.notices.borrow(), Vec::new());
        let unsent_notices = (unsent_notices.iter())
            .filter_map(|(level, notice)| Some((find_severity(*level, notice)?, notice)));
        let notices = pending_notices.iter().map(|(severity, notice)| (*severity, notice));
        for (severity, notice) in notices.chain(unsent_notices) {
            if messages.len() <= MAX_RECEIPT_RESULT_SIZE {
                backend::write_error(&mut messages, severity, notice);
            }
        }
        messages
    }

    pub fn discard_notices(&self) {
        self.notices.take();
        self.notice_budget.take();
    }
}

struct SettingsCopy {
    context: Rc<Context>,
    values: Rc<Values>,
}

impl SavedSettings for SettingsCopy {
    fn measure_bytes(&self) -> usize {
        self.values.measure_bytes()
    }

    fn roll_back(&self) {
        self.context.settings.borrow_mut().roll_back_to(Rc::clone(&self.values));
    }

    fn restore(&self) {
        self.context.settings.borrow_mut().restore_values(Rc::clone(&self.values));
    }

    fn end_clause(&self, name: &str) -> SqlResult<()> {
        self.context.settings.borrow_mut().end_clause(name, &self.values)
    }
}

/// Returns the role that has authenticated with `access`.
pub fn get_role_id(access: Access) -> Oid {
    match access {
        Access::ReadWrite => OWNER_ROLE_ID,
        Access::ReadOnly => READER_ROLE_ID,
        Access::Role(id) => id,
        Access::RoleLookup => INVALID_ROLE_ID,
    }
}

impl SessionContext for Context {
    fn get_time_zone(&self) -> TimeZone {
        self.settings.borrow().get_values().time_zone.clone()
    }

    fn get_database_name(&self) -> String {
        self.database_name.clone()
    }

    fn get_user_name(&self) -> String {
        self.user.clone()
    }

    fn get_login_role_id(&self) -> Oid {
        get_role_id(self.login.access)
    }

    fn get_client_address(&self) -> Option<SocketAddr> {
        self.client_address
    }

    fn get_current_query(&self) -> Option<String> {
        Some(self.activity.borrow().get_query().to_owned())
    }

    fn get_password_scope(&self) -> Option<u64> {
        self.password_scope
    }

    fn log_definition(&self, role: &str, command: &str, objects: &str) {
        let (database, user) = (&self.database_name, &self.user);
        let client = self.client_address.map(tracing::field::display);
        tracing::info!(target: "celldb::audit", database, user, role, client, command, objects, "ran DDL");
    }

    fn get_session_key(&self) -> SessionKey {
        self.session_key
    }

    fn get_backend_pid(&self) -> i32 {
        self.process_id
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        self.settings.borrow().find_value(&name.to_ascii_lowercase())
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        self.settings.borrow().describe_values()
    }

    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        let name = name.to_ascii_lowercase();
        let mut settings = self.settings.borrow_mut();
        if name == "timezone" && self.old_time_zone.borrow().is_none() {
            self.old_time_zone.replace(settings.find_value(&name));
        }
        settings.set_value(&name, value, is_local)?;
        Ok(settings.find_value(&name).unwrap_or_default())
    }

    fn save_settings(self: Rc<Self>) -> SqlResult<Rc<dyn SavedSettings>> {
        let values = Rc::clone(self.settings.borrow().get_values());
        Ok(Rc::new(SettingsCopy { context: self, values }))
    }

    fn is_notice_reported(&self, level: Option<RaiseLevel>, notice: &SqlError) -> bool {
        find_severity(level, notice)
            .is_some_and(|severity| self.settings.borrow().is_reported(severity))
    }

    fn send_raised(&self, level: RaiseLevel, message: SqlError) {
        if let Some(severity) = find_severity(Some(level), &message) {
            self.queue_notice(severity, message);
        }
    }

    fn send_notice(&self, notice: SqlError) {
        if let Some(severity) = find_severity(None, &notice) {
            self.queue_notice(severity, notice);
        }
    }

    fn describe_activity(&self) -> Option<SessionActivity> {
        if self.login.access == Access::RoleLookup {
            return None;
        }
        self.attachment.borrow().upgrade().filter(|attachment| !attachment.is_closed())?;
        let application_name = self.get_setting("application_name").unwrap_or_default();
        Some(
            self.activity
                .borrow()
                .describe(SessionUser::Id(self.get_login_role_id()), application_name),
        )
    }

    fn is_owner(&self) -> bool {
        self.login.access != Access::ReadOnly
    }

    fn handle_signal(&self, signal: SessionSignal) {
        let Some(attachment) = self.attachment.borrow().upgrade() else { return };
        match signal {
            SessionSignal::Cancel => attachment.cancel_on_request(),
            SessionSignal::Terminate => {
                self.resumption_key.inspect(|key| attachment.database.record_termination(*key));
                attachment.terminate(&backend::create_termination_error());
            }
        }
    }

    fn prepare_signal(&self) -> SqlResult<()> {
        self.get_attachment().record_irreversible_effect();
        self.signal_guard.admit_signal(&self.get_attachment())
    }

    fn list_detached_sessions(&self) -> SqlResult<Vec<SessionActivity>> {
        self.detached_sessions.list_sessions(&self.get_attachment())
    }

    fn find_detached_user(&self, process_id: i32) -> SqlResult<Option<SessionUser>> {
        self.detached_sessions.find_user(&self.get_attachment(), process_id)
    }

    fn terminate_detached_session(&self, process_id: i32) -> bool {
        self.detached_sessions.terminate_session(&self.get_attachment().database, process_id)
    }

    fn prepare_setval(&self) -> SqlResult<Option<RequestPoint>> {
        self.get_attachment().record_irreversible_effect();
        self.setval_guard.admit_call().map(Some)
    }

    fn complete_receipt(
        &self,
        mut receipt: Receipt,
        has_listen_command: bool,
        notices: &[(Option<RaiseLevel>, SqlError)],
    ) -> Receipt {
        let reported = self.receipt_settings.take();
        let settings = self.settings.borrow();
        let engine = &self.get_attachment().engine;
        let changes = [
            reported.as_ref().and_then(|old| settings.get_values().find_change(old)),
            engine.get_sequence_values(true).find_change(&self.receipt_sequence_values.borrow()),
            // This also tells a retry that the reply may report a lock, even if the session had one.
            (has_listen_command || engine.has_new_session_lock())
                .then_some(StateChange::SessionLocks(true)),
        ];
        for change in changes.into_iter().flatten() {
            receipt.result = receipt::append_change(&receipt.result, change).unwrap_or_default();
        }
        self.receipt_settings.set(reported);

        // The outcome matters more than the notices, which are omitted if they do not fit.
        let messages = self.encode_notices(notices);
        if !messages.is_empty()
            && let Some(result) = receipt::append_messages(&receipt.result, &messages)
        {
            receipt.result = result;
        }
        receipt
    }

    fn stop_statement_timer(&self) {
        if !self.is_committing_inside_call.get() {
            self.get_attachment().stop_statement_timer();
        }
    }

    fn begin_advisory_wait(&self, key: SavedLockKey) -> Duration {
        self.get_attachment().wait_clock.begin_wait(self.setval_guard.get_position(), key)
    }

    fn is_replica(&self) -> bool {
        self.settings.borrow().get_values().is_replica
    }

    fn get_plan_options(&self) -> celldb_sql_executor::PlanOptions {
        self.settings.borrow().get_values().plan_options
    }

    fn get_lock_timeout(&self) -> Option<Duration> {
        self.settings.borrow().get_values().lock_timeout
    }
}

/// `level` is that of `RAISE`. Returns `None` for a message that clients do not receive.
fn find_severity(level: Option<RaiseLevel>, notice: &SqlError) -> Option<Severity> {
    match level {
        Some(RaiseLevel::Log) => None,
        Some(RaiseLevel::Info) => Some(Severity::Info),
        Some(RaiseLevel::Warning | RaiseLevel::Exception) => Some(Severity::Warning),
        None if notice.state == SqlState::WARNING => Some(Severity::Warning),
        Some(RaiseLevel::Notice) | None => Some(Severity::Notice),
    }
}
