//! The open sessions of one database.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use celldb_sql_binder::SessionActivity;
use celldb_sql_types::{SqlResult, sql_error};

use crate::session::SessionState;

/// The key is the process id and the address, because a session that a move has brought from
/// another cell may have the id of a session of this one.
#[derive(Default)]
pub(crate) struct SessionTable(RefCell<BTreeMap<(i32, usize), Weak<SessionState>>>);

fn get_key(session: &SessionState) -> (i32, usize) {
    (session.context.get_backend_pid(), std::ptr::from_ref(session).addr())
}

impl SessionState {
    /// Blocks to list the sessions of the database, including those that only their gateways know.
    pub(crate) fn list_sessions(&self) -> SqlResult<Vec<SessionActivity>> {
        let mut detached_rows = self.context.list_detached_sessions()?;
        let mut rows = Vec::new();
        for session in self.database.sessions.list_sessions() {
            let Some(mut row) = session.context.describe_activity() else { continue };
            row.awaited_lock = session.lock_owner.find_awaited_object();
            rows.push(row);
        }
        // A session may have attached since its gateway answered. Both lists are ordered.
        detached_rows.retain(|detached| {
            rows.binary_search_by_key(&detached.process_id, |row| row.process_id).is_err()
        });
        rows.append(&mut detached_rows);
        Ok(rows)
    }
}

impl SessionTable {
    pub fn add_session(&self, session: &Rc<SessionState>) {
        self.0.borrow_mut().insert(get_key(session), Rc::downgrade(session));
    }

    pub fn remove_session(&self, session: &SessionState) {
        self.0.borrow_mut().remove(&get_key(session));
    }

    /// Ignores a session that has ended, which may be the previous attachment of an open one.
    pub fn find_session(&self, process_id: i32) -> SqlResult<Option<Rc<SessionState>>> {
        let table = self.0.borrow();
        let entries = table.range((process_id, 0)..=(process_id, usize::MAX));
        let sessions = entries.filter_map(|(_, session)| session.upgrade());
        let mut sessions = sessions.filter(|session| session.context.describe_activity().is_some());
        match (sessions.next(), sessions.next()) {
            (session, None) => Ok(session),
            _ => Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "several sessions have the process id {process_id}"
            )),
        }
    }

    pub fn list_sessions(&self) -> Vec<Rc<SessionState>> {
        self.0.borrow().values().filter_map(Weak::upgrade).collect()
    }
}
