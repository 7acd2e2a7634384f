//! The other sessions and the locks of the database, as a statement sees them.

use celldb_sql_binder::{
    ActivityHost, DatabaseUsage, LockStatus, SessionActivity, SessionHost, SessionSignal,
    SessionUser, StatementUsage,
};
use celldb_sql_catalog::{
    Catalog, OWNER_ROLE_ID, Oid, READ_ALL_STATS_ROLE_ID, SIGNAL_BACKEND_ROLE_ID,
};
use celldb_sql_types::{SqlResult, sql_error};

use super::TransactionContext;

impl TransactionContext {
    /// Returns a test of whether the current role acts for a user, or has the role `override_id`.
    /// As with a superuser in PostgreSQL, that does not extend to a signal to the database's owner.
    fn create_user_test(
        &self,
        catalog: &Catalog,
        override_id: Oid,
    ) -> impl Fn(&SessionUser) -> bool {
        let owner_name = self.get_database_name();
        move |user| {
            let user_id = user.find_role_id(catalog, &owner_name);
            let may_override =
                override_id != SIGNAL_BACKEND_ROLE_ID || user_id != Some(OWNER_ROLE_ID);
            user_id
                .into_iter()
                .chain(may_override.then_some(override_id))
                .any(|id| catalog.has_privileges_of(catalog.get_role_id(), id))
        }
    }
}

impl ActivityHost for TransactionContext {
    fn get_feed_host(&self) -> SqlResult<&dyn celldb_sql_binder::FeedHost> {
        Ok(self)
    }

    fn list_sessions(&self, catalog: &Catalog) -> SqlResult<Vec<SessionActivity>> {
        let is_visible = self.create_user_test(catalog, READ_ALL_STATS_ROLE_ID);
        let mut rows = self.session.list_sessions()?;
        for row in rows.iter_mut().filter(|row| !is_visible(&row.user)) {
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

    fn list_statements(&self, catalog: &Catalog) -> Vec<StatementUsage> {
        let is_visible = self.create_user_test(catalog, READ_ALL_STATS_ROLE_ID);
        let mut rows = self.session.database.usage.statements.borrow().list_entries();
        for row in rows.iter_mut().filter(|row| !is_visible(&SessionUser::Id(row.user_id))) {
            (row.text, row.query_id) = ("<insufficient privilege>".to_owned(), 0);
        }
        rows
    }

    fn reset_statements(&self, catalog: &Catalog) -> SqlResult<()> {
        if !catalog.is_database_owner() {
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

    fn signal_session(
        &self,
        process_id: i32,
        signal: SessionSignal,
        catalog: &Catalog,
    ) -> SqlResult<bool> {
        let context = &self.session.context;
        let may_signal = self.create_user_test(catalog, SIGNAL_BACKEND_ROLE_ID);
        context.prepare_signal()?;
        let sessions = &self.session.database.sessions;
        let detached_user = match sessions.find_session(process_id)? {
            Some(_) => None,
            None => context.find_detached_user(process_id)?,
        };
        // The session may have attached meanwhile.
        let user = sessions
            .find_session(process_id)?
            .map(|target| SessionUser::Id(target.context.get_login_role_id()));
        let Some(user) = user.or(detached_user) else { return Ok(false) };
        if !may_signal(&user) {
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
