//! The other sessions, the locks and the sizes of the database, as one run sees them.

use celldb_protocol::PAGE_SIZE;
use celldb_sql::{ActivityHost, LockStatus, SessionActivity, SessionSignal};
use celldb_sql_types::{SqlResult, sql_error};

use super::inputs::{Call, Reply};
use super::run::Run;
use crate::pages::HEADER_PAGE_COUNT;

impl Reply for Vec<SessionActivity> {
    fn get_heap_size(&self) -> usize {
        self.iter().map(|session| size_of_val(session) + session.query.len()).sum()
    }
}

impl Reply for Vec<LockStatus> {
    fn get_heap_size(&self) -> usize {
        size_of_val(self.as_slice())
    }
}

impl Reply for Vec<i32> {
    fn get_heap_size(&self) -> usize {
        size_of_val(self.as_slice())
    }
}

impl Run<'_> {
    fn has_privileges_of(&self, user_name: &str) -> bool {
        let context = &self.transaction.session.context;
        context.is_owner() || context.get_user_name() == user_name
    }
}

impl ActivityHost for Run<'_> {
    fn list_sessions(&self) -> SqlResult<Vec<SessionActivity>> {
        self.make_call(Call::ListSessions, || {
            let mut detached_rows = self.transaction.session.context.list_detached_sessions()?;
            let mut rows = Vec::new();
            for session in self.transaction.session.database.sessions.list_sessions() {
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
        })
    }

    fn list_locks(&self) -> SqlResult<Vec<LockStatus>> {
        self.make_call(Call::ListLocks, || Ok(self.transaction.session.database.locks.list_locks()))
    }

    fn list_blocking_sessions(&self, process_id: i32) -> SqlResult<Vec<i32>> {
        let database = &self.transaction.session.database;
        self.make_call(Call::ListBlockingSessions { process_id }, || {
            let session = database.sessions.find_session(process_id)?;
            Ok(session
                .map_or_else(Vec::new, |session| database.locks.list_blockers(&session.lock_owner)))
        })
    }

    fn signal_session(&self, process_id: i32, signal: SessionSignal) -> SqlResult<bool> {
        self.make_call(Call::SignalSession { process_id, signal }, || {
            let context = &self.transaction.session.context;
            context.prepare_signal()?;
            let sessions = &self.transaction.session.database.sessions;
            let detached_user = match sessions.find_session(process_id)? {
                Some(_) => None,
                None => context.find_detached_user(process_id)?,
            };
            // The session may have attached meanwhile.
            let user =
                sessions.find_session(process_id)?.map(|target| target.context.get_user_name());
            let Some(user) = user.or(detached_user) else { return Ok(false) };
            if !self.has_privileges_of(&user) {
                return Err(sql_error!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied to signal session {process_id}, which has another user"
                ));
            }
            self.effects.borrow_mut().signals.push((process_id, signal));
            self.publish_if_final()?;
            self.transaction.session.interrupt.check_cancellation().map(|()| true)
        })
    }

    fn measure_size(&self, root_page: Option<u32>) -> SqlResult<i64> {
        let connection = &self.workspace.connection;
        self.make_call(Call::MeasureSize { root_page }, || {
            let page_count = match root_page {
                None => self.transaction.session.database.store.get_head().page_count.into(),
                Some(root_page) => {
                    connection.use_sqlite(rusqlite::Connection::cache_flush)?;
                    // SQLite numbers its pages from 1.
                    connection.get_view().count_tree_pages(root_page - 1 + HEADER_PAGE_COUNT)?
                }
            };
            Ok((page_count * PAGE_SIZE as u64) as i64)
        })
    }
}
