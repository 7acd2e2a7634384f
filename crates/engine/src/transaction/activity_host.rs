//! The other sessions and the locks of the database, as a statement sees them.

use celldb_sql_binder::{
    ActivityHost, DatabaseUsage, LockStatus, SessionActivity, SessionSignal, StatementUsage,
};
use celldb_sql_types::{SqlResult, sql_error};

use super::TransactionContext;

impl TransactionContext {
    fn has_privileges_of(&self, user_name: &str) -> bool {
        let context = &self.session.context;
        context.is_owner() || context.get_user_name() == user_name
    }
}

impl ActivityHost for TransactionContext {
    fn get_feed_host(&self) -> SqlResult<&dyn celldb_sql_binder::FeedHost> {
        Ok(self)
    }

    fn list_sessions(&self) -> SqlResult<Vec<SessionActivity>> {
        let mut rows = self.session.list_sessions()?;
        for row in rows.iter_mut().filter(|row| !self.has_privileges_of(&row.user_name)) {
            row.query = "<insufficient privilege>".to_owned();
        }
        Ok(rows)
    }

    fn describe_usage(&self) -> DatabaseUsage {
        self.session.database.describe_usage()
    }

    fn get_row_counts(&self, table_id: u32) -> [u64; 3] {
        let counts = self.session.database.transactions.row_counter.get_table_counts(table_id);
        [counts.inserted_count, counts.updated_count, counts.deleted_count]
    }

    fn list_statements(&self) -> Vec<StatementUsage> {
        let mut rows = self.session.database.usage.statements.borrow().list_entries();
        for row in rows.iter_mut().filter(|row| !self.has_privileges_of(&row.user_name)) {
            (row.text, row.query_id) = ("<insufficient privilege>".to_owned(), 0);
        }
        rows
    }

    fn reset_statements(&self) -> SqlResult<()> {
        if !self.session.context.is_owner() {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for function pg_stat_statements_reset"
            ));
        }
        self.session.database.usage.statements.take();
        Ok(())
    }

    fn list_locks(&self) -> SqlResult<Vec<LockStatus>> {
        Ok(self.session.get_locks().list_locks())
    }

    fn list_blocking_sessions(&self, process_id: i32) -> SqlResult<Vec<i32>> {
        let session = self.session.database.sessions.find_session(process_id)?;
        Ok(session.map_or_else(Vec::new, |session| {
            session.get_locks().list_blockers(&session.lock_owner)
        }))
    }

    fn signal_session(&self, process_id: i32, signal: SessionSignal) -> SqlResult<bool> {
        let context = &self.session.context;
        context.prepare_signal()?;
        let sessions = &self.session.database.sessions;
        let detached_user = match sessions.find_session(process_id)? {
            Some(_) => None,
            None => context.find_detached_user(process_id)?,
        };
        // The session may have attached meanwhile.
        let user = sessions.find_session(process_id)?.map(|target| target.context.get_user_name());
        let Some(user) = user.or(detached_user) else { return Ok(false) };
        if !self.has_privileges_of(&user) {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to signal session {process_id}, which has another user"
            ));
        }
        self.rows.forbid_restart();
        let is_delivered = match sessions.find_session(process_id)? {
            Some(target) => {
                target.context.handle_signal(signal);
                true
            }
            None => {
                signal == SessionSignal::Terminate && context.terminate_detached_session(process_id)
            }
        };
        if is_delivered {
            // A termination may have been logged.
            self.session.observe_header();
            self.effects.borrow_mut().session_changes.add_signal();
        }
        self.session.interrupt.check_cancellation().map(|()| true)
    }
}
