//! Decides which handle may append for each database, during one epoch of a group.
//!
//! A database has at most one appender, and none after its `MovedTo` or its deletion. A record of any
//! other handle would be based on outdated pages, or would overwrite the `MovedTo` page.

use std::cell::{Cell, RefCell};

use celldb_engine::LogError;
use celldb_protocol::DatabaseId;
use rustc_hash::FxHashMap;

/// It is valid until the next one is granted for its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AppendRight {
    database: DatabaseId,
    serial_number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Appender {
    Holder { serial_number: u64 },
    Sealed,
}

#[derive(Default)]
pub(crate) struct AppendRights {
    appenders: RefCell<FxHashMap<DatabaseId, Appender>>,
    last_serial_number: Cell<u64>,
}

impl AppendRights {
    /// Revokes the earlier right. The result is invalid if `database` is sealed.
    pub fn grant_right(&self, database: DatabaseId) -> AppendRight {
        self.last_serial_number.update(|number| number + 1);
        let serial_number = self.last_serial_number.get();
        let appenders = &mut *self.appenders.borrow_mut();
        if appenders.get(&database) != Some(&Appender::Sealed) {
            appenders.insert(database, Appender::Holder { serial_number });
        }
        AppendRight { database, serial_number }
    }

    /// Revokes the right of `database`, and invalidates all later ones.
    pub fn seal_database(&self, database: DatabaseId) {
        self.appenders.borrow_mut().insert(database, Appender::Sealed);
    }

    pub fn check_right(&self, right: AppendRight) -> Result<(), LogError> {
        let expected = Appender::Holder { serial_number: right.serial_number };
        let is_valid = self.appenders.borrow().get(&right.database) == Some(&expected);
        is_valid.then_some(()).ok_or(LogError::Fenced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_newest_right_of_unsealed_database_is_valid() {
        let (rights, database) = (AppendRights::default(), DatabaseId(1));
        let [first, other, second] =
            [database, DatabaseId(2), database].map(|id| rights.grant_right(id));
        let is_valid = |right| rights.check_right(right).is_ok();
        assert_eq!([first, other, second].map(is_valid), [false, true, true]);
        rights.seal_database(database);
        let third = rights.grant_right(database);
        assert_eq!([other, second, third].map(is_valid), [true, false, false]);
    }
}
