//! The [`Host`] of a test session.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use celldb_sql_binder::settings::{DEFINITIONS, find_definition, normalize_value};
use celldb_sql_binder::{ActivityHost, AdvisoryRequest, SessionHost, SettingDescription};
use celldb_sql_catalog::{Catalog, CatalogReader, CatalogWriter, Oid, Sequence};
use celldb_sql_types::{IntervalStyle, SqlError, SqlResult, TimeZone, Timestamp, sql_error};
use celldb_transaction::RowStore;
use xxhash_rust::xxh3::xxh3_64;

use super::TestSession;
use super::transaction_block::Block;
use super::transaction_block::Changes;
use crate::{ExecutorState, Host, PlanCache, RaiseLevel, SavedSettings};

const USER_NAME: &str = "test";

pub(super) struct TestHost<'a> {
    pub session: &'a TestSession,
    pub block: &'a Block,
    pub statement_time: Timestamp,
}

pub(super) fn read_clock() -> Timestamp {
    const UNIX_MICROS_OF_2000: i64 = 946_684_800_000_000;
    Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64 - UNIX_MICROS_OF_2000)
}

impl TestSession {
    fn get_setting(&self, name: &str) -> Option<String> {
        let name = &name.to_ascii_lowercase();
        let value = match &self.block {
            Some(block) => block.changes.borrow().settings[0].get(name).cloned(),
            None => self.settings.get(name).cloned(),
        };
        value.or_else(|| Some(find_definition(name)?.default.to_owned()))
    }

    pub(super) fn get_time_zone(&self) -> TimeZone {
        let zone =
            self.get_setting("timezone").and_then(|name| TimeZone::parse_setting(&name).ok());
        let style = match self.get_setting("intervalstyle").as_deref() {
            Some("iso_8601") => IntervalStyle::Iso8601,
            _ => IntervalStyle::Postgres,
        };
        zone.unwrap_or_default().with_interval_style(style)
    }
}

impl TestHost<'_> {
    fn get_catalog_rows(&self) -> Rc<BTreeMap<Oid, Vec<u8>>> {
        let own_rows = self.block.changes.borrow().catalog_rows.clone();
        own_rows.unwrap_or_else(|| self.session.database.catalog_rows.borrow().clone())
    }

    fn change_catalog_rows<T>(
        &self,
        change: impl FnOnce(&mut BTreeMap<Oid, Vec<u8>>) -> T,
    ) -> SqlResult<()> {
        let own_rows = &mut self.block.changes.borrow_mut().catalog_rows;
        change(Rc::make_mut(
            own_rows.get_or_insert_with(|| self.session.database.catalog_rows.borrow().clone()),
        ));
        Ok(())
    }
}

impl CatalogReader for TestHost<'_> {
    fn read_catalog_row(&self, id: Oid) -> SqlResult<Option<Vec<u8>>> {
        Ok(self.get_catalog_rows().get(&id).cloned())
    }

    fn read_catalog_rows(&self) -> SqlResult<Vec<(Oid, Vec<u8>)>> {
        Ok(Rc::unwrap_or_clone(self.get_catalog_rows()).into_iter().collect())
    }
}

impl CatalogWriter for TestHost<'_> {
    fn write_catalog_row(&self, id: Oid, definition: &[u8]) -> SqlResult<()> {
        self.change_catalog_rows(|rows| rows.insert(id, definition.to_vec()))
    }

    fn delete_catalog_row(&self, id: Oid) -> SqlResult<()> {
        self.change_catalog_rows(|rows| rows.remove(&id))
    }
}

/// The changes of a transaction, and a copy of their settings.
struct SettingsCopy(Rc<RefCell<Changes>>, [BTreeMap<String, String>; 2]);

impl SavedSettings for SettingsCopy {
    fn measure_bytes(&self) -> usize {
        self.1.iter().flatten().map(|(name, value)| name.len() + value.len()).sum()
    }

    fn roll_back(&self) {
        for (settings, saved) in self.0.borrow_mut().settings.iter_mut().zip(&self.1) {
            settings.retain(|name, _| name.contains('.'));
            settings.values_mut().for_each(String::clear);
            settings.extend(saved.clone());
        }
    }

    fn restore(&self) {
        self.0.borrow_mut().settings = self.1.clone();
    }

    fn end_clause(&self, name: &str) -> SqlResult<()> {
        let ([current, session], [saved_current, saved_session]) =
            (&mut self.0.borrow_mut().settings, &self.1);
        let coupled_name = (name == "session_authorization").then_some("role");
        for name in [name]
            .into_iter()
            .chain(coupled_name)
            .filter(|&name| session.get(name) == saved_session.get(name))
        {
            match saved_current.get(name).cloned().or_else(|| name.contains('.').then(String::new))
            {
                Some(value) => current.insert(name.to_owned(), value),
                None => current.remove(name),
            };
        }
        Ok(())
    }
}

impl Host for TestHost<'_> {
    fn save_settings(&self) -> SqlResult<Rc<dyn SavedSettings>> {
        let changes = &self.block.changes;
        Ok(Rc::new(SettingsCopy(Rc::clone(changes), changes.borrow().settings.clone())))
    }

    fn get_row_store(&self) -> &dyn RowStore {
        &self.block.transaction
    }

    fn get_executor_state(&self) -> &ExecutorState {
        &self.block.state
    }

    fn get_plan_cache(&self) -> &PlanCache {
        &self.session.database.plans
    }

    fn load_catalog(&self) -> SqlResult<Arc<Catalog>> {
        self.session.database.catalogs.load(self)
    }

    fn save_catalog(&self, edited: &Catalog, stored: &Catalog) -> SqlResult<()> {
        self.session.database.catalogs.save(edited, stored, self).map(drop)
    }

    /// No client logs in to a test session.
    fn save_role_password(&self, _: Oid, _: Option<&str>) -> SqlResult<()> {
        Ok(())
    }

    fn is_owner(&self) -> bool {
        true
    }

    fn send_raised(&self, _: RaiseLevel, message: SqlError) {
        if self.session.raise_hook.as_ref().is_some_and(|hook| !hook()) {
            self.block.transaction.forbid_restart();
        }
        self.send_notice(message);
    }

    fn measure_size(&self, _: Option<Oid>) -> SqlResult<i64> {
        Err(SqlError::unsupported("measuring a relation without a server"))
    }

    fn estimate_time(&self) -> Timestamp {
        self.statement_time
    }

    fn is_replica_session(&self) -> bool {
        self.session.get_setting("session_replication_role").is_some_and(|role| role == "replica")
    }

    fn get_plan_options(&self) -> celldb_sql_planner::PlanOptions {
        self.session.plan_options
    }
}

impl SessionHost for TestHost<'_> {
    fn is_upgrade_finished(&self) -> bool {
        self.session.is_upgrade_finished
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.block.start_time
    }

    fn get_statement_time(&self) -> Timestamp {
        self.statement_time
    }

    fn get_clock_time(&self) -> Timestamp {
        read_clock()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        buffer.fill_with(|| xxh3_64(&self.session.database.advance_counter().to_le_bytes()) as u8);
    }

    fn sleep(&self, duration: Duration) -> SqlResult<()> {
        std::thread::sleep(duration);
        Ok(())
    }

    fn get_time_zone(&self) -> TimeZone {
        self.session.get_time_zone()
    }

    fn get_database_name(&self) -> String {
        USER_NAME.to_owned()
    }

    fn get_user_name(&self) -> String {
        USER_NAME.to_owned()
    }

    fn get_client_address(&self) -> Option<std::net::SocketAddr> {
        None
    }

    fn get_current_query(&self) -> Option<String> {
        None
    }

    fn get_backend_pid(&self) -> i32 {
        self.session.id as i32
    }

    fn get_session_key(&self) -> u128 {
        self.session.id.into()
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        self.session.get_setting(name)
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        let definitions = DEFINITIONS.iter();
        definitions
            .filter_map(|setting| Some(setting.describe_value(&self.get_setting(setting.name)?)))
            .collect()
    }

    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        let value = match (find_definition(name), value) {
            (Some(definition), Some(value)) => normalize_value(definition.name, value)?,
            (Some(definition), None) => definition.default.to_owned(),
            (None, value) if name.contains('.') => value.unwrap_or_default().to_owned(),
            (None, _) => {
                return Err(celldb_sql_binder::settings::create_unknown_setting_error(name));
            }
        };
        for settings in
            &mut self.block.changes.borrow_mut().settings[..if is_local { 1 } else { 2 }]
        {
            settings.insert(name.to_ascii_lowercase(), value.clone());
            if name == "session_authorization" {
                settings.remove("role");
            }
        }
        Ok(value)
    }

    fn send_notice(&self, notice: SqlError) {
        self.session.notices.borrow_mut().push(notice.message.clone());
    }

    fn get_transaction_id(&self) -> SqlResult<i64> {
        self.block.transaction.freeze_snapshot()?;
        Ok(*self.block.id.get_or_init(|| self.session.database.advance_counter() as i64))
    }

    fn advance_sequence(&self, sequence: &Sequence) -> SqlResult<i64> {
        self.block.transaction.freeze_snapshot()?;
        let Sequence { minimum, maximum, increment, is_cyclic, ref name, .. } = *sequence;
        let (last_value, is_called) = self.get_sequence_state(sequence)?;
        let value = last_value
            .checked_add(if is_called { increment } else { 0 })
            .filter(|value| (minimum..=maximum).contains(value))
            .or(is_cyclic.then_some(if increment > 0 { minimum } else { maximum }))
            .ok_or_else(|| {
                sql_error!(SEQUENCE_GENERATOR_LIMIT_EXCEEDED, "sequence \"{name}\" is exhausted")
            })?;
        self.session.last_sequence_id.set(Some(sequence.id));
        self.set_sequence(sequence, value, true).map(|()| value)
    }

    fn set_sequence(&self, sequence: &Sequence, value: i64, is_called: bool) -> SqlResult<()> {
        self.session.database.sequences.borrow_mut().insert(sequence.state_id, (value, is_called));
        self.session.sequence_values.borrow_mut().extend(is_called.then_some((sequence.id, value)));
        Ok(())
    }

    fn get_session_sequence_value(&self, sequence: &Sequence) -> Option<i64> {
        self.session.sequence_values.borrow().get(&sequence.id).copied()
    }

    fn get_last_sequence_id(&self) -> Option<u32> {
        self.session.last_sequence_id.get()
    }

    fn clear_session_sequence_value(&self, sequence_id: u32) {
        self.session.sequence_values.borrow_mut().remove(&sequence_id);
    }

    fn get_sequence_state(&self, sequence: &Sequence) -> SqlResult<(i64, bool)> {
        let state = self.session.database.sequences.borrow().get(&sequence.state_id).copied();
        Ok(state.unwrap_or((sequence.start, false)))
    }

    fn get_activity_host(&self) -> SqlResult<&dyn ActivityHost> {
        Err(SqlError::unsupported("listing activity without a server"))
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        if self.get_setting("transaction_read_only").as_deref() == Some("on") {
            return Err(sql_error!(
                READ_ONLY_SQL_TRANSACTION,
                "cannot execute {command} in a read-only transaction"
            ));
        }
        Ok(())
    }

    fn check_temporary_write(&self, _: &str) -> SqlResult<()> {
        Ok(())
    }

    fn handle_advisory_request(&self, _: AdvisoryRequest) -> SqlResult<bool> {
        Err(SqlError::unsupported("an advisory lock without a server"))
    }
}
