//! The open sessions of one database.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use crate::session::SessionState;

/// The key is the process id and the address, because two gateways may choose the same id.
#[derive(Default)]
pub(crate) struct SessionTable(RefCell<BTreeMap<(i32, usize), Weak<SessionState>>>);

fn get_key(session: &SessionState) -> (i32, usize) {
    (session.context.get_backend_pid(), std::ptr::from_ref(session).addr())
}

impl SessionTable {
    pub fn add_session(&self, session: &Rc<SessionState>) {
        self.0.borrow_mut().insert(get_key(session), Rc::downgrade(session));
    }

    pub fn remove_session(&self, session: &SessionState) {
        self.0.borrow_mut().remove(&get_key(session));
    }

    pub fn find_session(&self, process_id: i32) -> Option<Rc<SessionState>> {
        self.0.borrow().range((process_id, 0)..=(process_id, usize::MAX)).next()?.1.upgrade()
    }

    pub fn list_sessions(&self) -> Vec<Rc<SessionState>> {
        self.0.borrow().values().filter_map(Weak::upgrade).collect()
    }
}
