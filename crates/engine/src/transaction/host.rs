//! The transaction and the session, as a statement sees them.

use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::{FormatVersion, PAGE_SIZE};
use celldb_sql_binder::{ActivityHost, AdvisoryRequest, SessionHost, SettingDescription};
use celldb_sql_catalog::physical::KeySearch;
use celldb_sql_catalog::{Catalog, CatalogWriter, Oid, SearchPath, Sequence};
use celldb_sql_executor::{ExecutorState, Host, PageReads, PlanCache, RaiseLevel, create_context};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp};
use celldb_transaction::locks::Lock;
use celldb_transaction::{CommandKind, RowStore, TableLock, TableLockMode};
use rand::RngCore;

use super::{TransactionContext, check_writable};
use crate::advisory_locks::{LockScope, create_advisory_lock};
use crate::header::{Position, SequenceMove};
use crate::preemption::run_in_host;
use crate::storage::write_catalog_row;

impl TransactionContext {
    /// Precedes `command`, which moves `sequence`.
    fn lock_sequence(&self, sequence: &Sequence, command: &str) -> SqlResult<()> {
        // A read-only transaction of the owner may change a temporary sequence.
        if let Err(error) = self.check_writable(command)
            && !(self.session.context.is_owner() && self.read_catalog()?.is_temporary(sequence.id))
        {
            return Err(error);
        }
        let lock = TableLock { table_id: sequence.id, mode: TableLockMode::RowExclusive };
        self.rows.lock_table(lock, true)?;
        if !self.session.database.header.borrow().has_sequence_definition(sequence) {
            // This restarts the statement if another transaction has changed the definition.
            let catalog = self.read_catalog()?;
            self.rows.begin_command(
                CommandKind::Plain,
                &[lock],
                &create_context(&catalog, self),
            )?;
        }
        Ok(())
    }

    fn acquire_advisory_lock(
        &self,
        lock: Lock,
        scope: LockScope,
        should_wait: bool,
    ) -> SqlResult<bool> {
        if scope == LockScope::Transaction
            && self.session.advisory_locks.borrow().get_count(lock, scope) > 0
        {
            return Ok(true);
        }
        if !self.session.acquire_advisory_lock(lock, scope, should_wait)? {
            return Ok(false);
        }
        match scope {
            LockScope::Transaction => self.rows.add_advisory_lock(lock),
            LockScope::Session => {
                self.effects.borrow_mut().session_changes.add_acquisition(lock);
                self.rows.allow_snapshot_advance();
            }
        }
        if self.may_run_functions.get() {
            self.rows.refresh_catalog()?;
        }
        Ok(true)
    }

    fn add_notice(&self, level: Option<RaiseLevel>, notice: SqlError) {
        if self.session.context.is_notice_reported(level, &notice) {
            self.effects.borrow_mut().add_notice(level, notice);
        }
    }

    /// Releases one acquisition of a session-level lock. Returns whether there was one.
    fn release_advisory_lock(&self, lock: Lock) -> bool {
        let is_held = self.session.advisory_locks.borrow().get_count(lock, LockScope::Session) > 0;
        if is_held {
            let changes = &mut self.effects.borrow_mut().session_changes;
            if !changes.has_acquisition(lock) {
                self.rows.forbid_restart();
            }
            changes.release_lock(&self.session, lock);
        }
        is_held
    }
}

impl CatalogWriter for TransactionContext {
    fn write_catalog_row(&self, id: Oid, definition: &[u8]) -> SqlResult<()> {
        self.rows.change_draft(|draft| write_catalog_row(draft, id, Some(definition)))
    }

    fn delete_catalog_row(&self, id: Oid) -> SqlResult<()> {
        self.rows.change_draft(|draft| write_catalog_row(draft, id, None))
    }
}

impl Host for TransactionContext {
    fn get_row_store(&self) -> &dyn RowStore {
        &self.rows
    }

    fn is_replica_session(&self) -> bool {
        self.session.context.is_replica()
    }

    fn get_plan_options(&self) -> celldb_sql_planner::PlanOptions {
        self.session.context.get_plan_options()
    }

    fn get_executor_state(&self) -> &ExecutorState {
        &self.session.executor_state
    }

    fn get_plan_cache(&self) -> &PlanCache {
        &self.session.database.engine.function_plans
    }

    fn load_catalog(&self) -> SqlResult<Arc<Catalog>> {
        self.read_catalog()
    }

    fn save_catalog(&self, edited: &Catalog, stored: &Catalog) -> SqlResult<()> {
        self.storage.save_catalog(edited, stored, self)
    }

    fn record_read_ids(&self, ids: &[Oid]) {
        if self.rows.records_reads() {
            self.lookups.borrow_mut().add_ids(ids);
        }
    }

    fn save_role_password(&self, role_id: Oid, password: Option<&str>) -> SqlResult<()> {
        self.write_role_password(role_id, password)
    }

    fn log_definition(&self, role: &str, command: &str, objects: &str) {
        self.session.context.log_definition(role, command, objects);
    }

    fn should_prefetch(&self) -> bool {
        self.session.database.store.is_cold()
    }

    fn prefetch_searches(&self, searches: &[KeySearch]) -> SqlResult<()> {
        self.storage.prefetch_searches(searches, false)
    }

    fn save_settings(&self) -> SqlResult<std::rc::Rc<dyn celldb_sql_executor::SavedSettings>> {
        self.session.context.clone().save_settings()
    }

    fn is_owner(&self) -> bool {
        self.session.context.is_owner()
    }

    fn send_raised(&self, level: RaiseLevel, message: SqlError) {
        self.add_notice(Some(level), message);
    }

    fn measure_size(&self, relation_id: Option<Oid>) -> SqlResult<i64> {
        let buffered_bytes = relation_id.map_or(0, |id| self.rows.measure_buffered_inserts(id));
        let stored_bytes = run_in_host(|| {
            self.storage.measure_size(&*self.rows.get_catalog_snapshot()?, relation_id)
        })?;
        Ok(stored_bytes + (buffered_bytes / PAGE_SIZE * PAGE_SIZE) as i64)
    }

    fn estimate_time(&self) -> Timestamp {
        self.times.statement_start_time.get()
    }

    fn count_page_reads(&self) -> PageReads {
        self.storage.count_page_reads()
    }
}

impl SessionHost for TransactionContext {
    fn get_transaction_time(&self) -> Timestamp {
        self.obtain_transaction_time()
    }

    fn get_statement_time(&self) -> Timestamp {
        self.obtain_statement_time()
    }

    fn get_clock_time(&self) -> Timestamp {
        self.obtain_clock_time()
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        rand::rng().fill_bytes(buffer);
    }

    fn sleep(&self, duration: Duration) -> SqlResult<()> {
        // A block may be polling a table.
        self.rows.allow_snapshot_advance();
        let interrupt = &self.session.interrupt;
        interrupt.wait_deliberately(|| interrupt.wait(tokio::time::sleep(duration)))
    }

    fn get_time_zone(&self) -> TimeZone {
        self.session.context.get_time_zone()
    }

    fn get_database_name(&self) -> String {
        self.session.context.get_database_name()
    }

    fn get_user_name(&self) -> String {
        self.session.context.get_user_name()
    }

    fn is_upgrade_finished(&self) -> bool {
        self.session.database.engine.format_version.get() >= FormatVersion(8)
    }

    fn get_login_role_id(&self) -> Oid {
        self.session.context.get_login_role_id()
    }

    fn get_client_address(&self) -> Option<std::net::SocketAddr> {
        self.session.context.get_client_address()
    }

    fn get_current_query(&self) -> Option<String> {
        self.session.context.get_current_query()
    }

    fn get_backend_pid(&self) -> i32 {
        self.session.context.get_backend_pid()
    }

    fn get_session_key(&self) -> u128 {
        self.session.context.get_session_key()
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        self.session.context.get_setting(name)
    }

    fn record_search_path(&self, path: &SearchPath) {
        if self.rows.records_reads() {
            self.lookups.borrow_mut().add_search_path(path);
        }
    }

    fn describe_settings(&self) -> Vec<SettingDescription> {
        self.session.context.describe_settings()
    }

    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        let saved_settings = &mut self.effects.borrow_mut().saved_settings;
        if saved_settings.is_none() {
            *saved_settings = Some(self.save_settings()?);
        }
        self.session.context.set_setting(name, value, is_local)
    }

    fn send_notice(&self, notice: SqlError) {
        self.add_notice(None, notice);
    }

    fn get_transaction_id(&self) -> SqlResult<i64> {
        if let Some(id) = self.id.get() {
            return Ok(id);
        }
        self.freeze_snapshot();
        let result = run_in_host(|| self.session.database.allocate_transaction_id());
        self.session.observe_header();
        result.inspect(|&id| self.set_id(Some(id)))
    }

    fn advance_sequence(&self, sequence: &Sequence) -> SqlResult<i64> {
        self.lock_sequence(sequence, "nextval()")?;
        self.freeze_snapshot();
        let result = run_in_host(|| self.session.database.advance_sequence(sequence));
        self.session.observe_header();
        let (sequence_move, changes) = (result?, &mut self.effects.borrow_mut().session_changes);
        changes.add_sequence_move(sequence_move);
        changes.update_values(&self.session, |values| {
            values.set_value(sequence.id, sequence_move.to.value);
            values.last_sequence_id = Some(sequence.id);
        });
        Ok(sequence_move.to.value)
    }

    fn set_sequence(&self, sequence: &Sequence, value: i64, is_called: bool) -> SqlResult<()> {
        self.lock_sequence(sequence, "setval()")?;
        let (session, to) = (&self.session, Position { value, is_called });
        // A restart or a retry may repeat a call that only its own transaction has seen.
        let mut caller = None;
        if session.database.header.borrow().is_sequence_committed(sequence) {
            self.rows.avoid_restart();
            self.effects.borrow_mut().has_setval = true;
            caller = session.context.prepare_setval()?;
        }
        let previous_position = session.database.get_sequence_position(sequence).ok();
        run_in_host(|| session.database.set_sequence_position(sequence, to, caller))?;
        session.observe_database();
        let changes = &mut self.effects.borrow_mut().session_changes;
        let observers = &session.database.setval_observers;
        changes
            .setval_flags
            .extend(observers.record_setval(sequence.state_id, self.get_session_key()));
        if let Some(from) = previous_position {
            changes.add_sequence_move(SequenceMove {
                state_id: sequence.state_id,
                from,
                to,
                has_setval: true,
            });
        }
        if is_called {
            changes.update_values(session, |values| values.set_value(sequence.id, value));
        }
        Ok(())
    }

    fn get_session_sequence_value(&self, sequence: &Sequence) -> Option<i64> {
        self.session.sequence_values.borrow().get_value(sequence.id)
    }

    fn get_last_sequence_id(&self) -> Option<u32> {
        self.session.sequence_values.borrow().last_sequence_id
    }

    /// A rollback frees ids, so any session may have a value from an earlier sequence with this one.
    fn clear_session_sequence_value(&self, sequence_id: u32) {
        self.effects.borrow_mut().session_changes.update_values(&self.session, |values| {
            values.remove_value(sequence_id);
            values.created_ids.push(sequence_id);
        });
        for other in self.session.database.sessions.list_sessions() {
            other.sequence_values.borrow_mut().remove_value(sequence_id);
        }
    }

    fn get_sequence_state(&self, sequence: &Sequence) -> SqlResult<(i64, bool)> {
        self.freeze_snapshot();
        self.session.observe_header();
        self.session
            .database
            .setval_observers
            .record_read(sequence.state_id, self.get_session_key());
        let position = self.session.database.header.borrow().get_last_position(sequence)?;
        Ok((position.value, position.is_called))
    }

    fn get_activity_host(&self) -> SqlResult<&dyn ActivityHost> {
        Ok(self)
    }

    fn check_writable(&self, command: &str) -> SqlResult<()> {
        check_writable(self.options.get().is_read_only, command)
    }

    fn check_temporary_write(&self, command: &str) -> SqlResult<()> {
        if self.session.context.is_owner() { Ok(()) } else { self.check_writable(command) }
    }

    fn handle_advisory_request(&self, request: AdvisoryRequest) -> SqlResult<bool> {
        run_in_host(|| match request {
            AdvisoryRequest::Lock { key, is_shared, is_transaction_scoped, should_wait } => {
                let scope =
                    if is_transaction_scoped { LockScope::Transaction } else { LockScope::Session };
                self.acquire_advisory_lock(create_advisory_lock(key, is_shared), scope, should_wait)
            }
            AdvisoryRequest::Unlock { key, is_shared } => {
                Ok(self.release_advisory_lock(create_advisory_lock(key, is_shared)))
            }
            AdvisoryRequest::UnlockAll => {
                let locks =
                    Vec::from_iter(self.session.advisory_locks.borrow().list_session_locks());
                locks.into_iter().for_each(|lock| while self.release_advisory_lock(lock) {});
                Ok(true)
            }
        })
    }
}
