//! The other sessions and the locks of the database, as a statement sees them.

use celldb_sql_binder::{ActivityHost, LockStatus, SessionActivity, SessionSignal};
use celldb_sql_types::{SqlResult, sql_error};

use super::TransactionContext;

impl TransactionContext {
    fn has_privileges_of(&self, user_name: &str) -> bool {
        let context = &self.session.context;
        context.is_owner() || context.get_user_name() == user_name
    }
}

impl ActivityHost for TransactionContext {
    fn list_sessions(&self) -> SqlResult<Vec<SessionActivity>> {
        let mut detached_rows = self.session.context.list_detached_sessions()?;
        let mut rows = Vec::new();
        for session in self.session.database.sessions.list_sessions() {
            let Some(mut row) = session.context.describe_activity() else { continue };
            row.awaited_lock = session.lock_owner.find_awaited_object();
            rows.push(row);
        }
        // A session may have attached since its gateway answered. Both lists are ordered.
        detached_rows.retain(|detached| {
            rows.binary_search_by_key(&detached.process_id, |row| row.process_id).is_err()
        });
        rows.append(&mut detached_rows);
        for row in rows.iter_mut().filter(|row| !self.has_privileges_of(&row.user_name)) {
            row.query = "<insufficient privilege>".to_owned();
        }
        Ok(rows)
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
