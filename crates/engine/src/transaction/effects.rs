//! What one attempt of a statement does outside the rows, and a restart must undo.
//!
//! Anything that the client or another session could act on either waits here, or forbids a restart.

use std::rc::Rc;

use celldb_quota::WorkingMemory;
use celldb_sql_executor::{RaiseLevel, SavedSettings};
use celldb_sql_types::{NoticeBudget, SqlError, SqlResult};

use crate::session::SessionState;
use crate::session_changes::SessionChanges;

const MAX_NOTICE_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Effects {
    /// Each with its level if it comes from `RAISE`.
    pub notices: Vec<(Option<RaiseLevel>, SqlError)>,
    /// The charge for `notices`, and their budget.
    notice_memory: Option<(WorkingMemory, NoticeBudget)>,
    pub session_changes: SessionChanges,
    pub has_setval: bool,
    pub saved_settings: Option<Rc<dyn SavedSettings>>,
}

impl Effects {
    pub fn keep(self, session: &SessionState) {
        let Self { notices, notice_memory, session_changes, has_setval: _, saved_settings: _ } =
            self;
        session.changes.borrow_mut().append(session_changes);
        let warning = notice_memory.and_then(|(_, budget)| budget.into_warning());
        for notice in
            notices.into_iter().chain(warning.map(|warning| (Some(RaiseLevel::Warning), warning)))
        {
            match notice {
                (Some(level), message) => session.context.send_raised(level, message),
                (None, notice) => session.context.send_notice(notice),
            }
        }
    }

    pub fn discard(self, session: &SessionState) -> SqlResult<()> {
        let Self { notices: _, notice_memory: _, session_changes, has_setval: _, saved_settings } =
            self;
        saved_settings.inspect(|settings| settings.restore());
        session_changes.undo(session)
    }

    /// Drops a notice that exceeds [`MAX_NOTICE_BYTES`] or the database's memory.
    pub fn add_notice(&mut self, level: Option<RaiseLevel>, notice: SqlError) {
        let (memory, budget) = self.notice_memory.get_or_insert_default();
        let reserve_bytes =
            |byte_count| byte_count <= MAX_NOTICE_BYTES && memory.resize(byte_count).is_ok();
        if budget.admit_notice(&notice, reserve_bytes) {
            self.notices.push((level, notice));
        }
    }
}
