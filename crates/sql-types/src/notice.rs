//! The limit on the notices that wait for the end of their statement.

use crate::{ErrorFields, SqlError};

/// Counts the bytes of the admitted notices, and the number of the others.
#[derive(Default)]
pub struct NoticeBudget {
    byte_count: usize,
    dropped_count: u64,
}

impl NoticeBudget {
    /// Returns whether `notice` is kept. `reserve_bytes` gets the total with it, and can refuse.
    pub fn admit_notice(
        &mut self,
        notice: &SqlError,
        reserve_bytes: impl FnOnce(usize) -> bool,
    ) -> bool {
        let fields =
            [&notice.detail, &notice.hint, &notice.constraint, &notice.table, &notice.column];
        let texts = fields.into_iter().flatten().chain([&notice.message]);
        let byte_count =
            self.byte_count + size_of::<ErrorFields>() + texts.map(String::len).sum::<usize>();
        let is_admitted = reserve_bytes(byte_count);
        match is_admitted {
            true => self.byte_count = byte_count,
            false => self.dropped_count += 1,
        }
        is_admitted
    }

    /// Returns the warning that must follow the admitted notices, if any other was dropped.
    pub fn into_warning(self) -> Option<SqlError> {
        let count = self.dropped_count;
        (count > 0).then(|| {
            sql_error!(
                WARNING,
                "dropped notices that exceed the statement's memory for them: {count}"
            )
        })
    }
}
