//! What one attempt of a statement does outside the rows, and a restart must undo.
//!
//! Anything that the client or another session could act on either waits here, or forbids a restart.

use std::rc::Rc;

use celldb_quota::WorkingMemory;
use celldb_sql_executor::{RaiseLevel, SavedSettings};
use celldb_sql_types::{SqlError, SqlResult};

use crate::session::SessionState;
use crate::session_changes::SessionChanges;

/// The session drops any further notices of one statement too.
const MAX_NOTICE_COUNT: usize = 1000;

#[derive(Default)]
pub(super) struct Effects {
    /// Each with its level if it comes from `RAISE`.
    pub notices: Vec<(Option<RaiseLevel>, SqlError)>,
    /// The charge for `notices`, and their bytes.
    notice_memory: Option<(WorkingMemory, usize)>,
    pub session_changes: SessionChanges,
    pub saved_settings: Option<Rc<dyn SavedSettings>>,
}

impl Effects {
    pub fn keep(self, session: &SessionState) {
        let Self { notices, notice_memory: _, session_changes, saved_settings: _ } = self;
        session.changes.borrow_mut().append(session_changes);
        for notice in notices {
            match notice {
                (Some(level), message) => session.context.send_raised(level, message),
                (None, notice) => session.context.send_notice(notice),
            }
        }
    }

    pub fn discard(self, session: &SessionState) -> SqlResult<()> {
        let Self { notices: _, notice_memory: _, session_changes, saved_settings } = self;
        saved_settings.inspect(|settings| settings.restore());
        session_changes.undo(session)
    }

    /// Drops a notice that exceeds the limit on their number or the database's memory.
    pub fn add_notice(&mut self, level: Option<RaiseLevel>, notice: SqlError) {
        let fields =
            [&notice.detail, &notice.hint, &notice.constraint, &notice.table, &notice.column];
        let texts = fields.into_iter().flatten().chain([&notice.message]);
        let (memory, byte_count) = self.notice_memory.get_or_insert_default();
        let new_byte_count = *byte_count + texts.map(String::len).sum::<usize>();
        if self.notices.len() < MAX_NOTICE_COUNT && memory.resize(new_byte_count).is_ok() {
            *byte_count = new_byte_count;
            self.notices.push((level, notice));
        }
    }
}
