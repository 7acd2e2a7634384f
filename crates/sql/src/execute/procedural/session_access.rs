//! Describes the settings and the values of `currval` and `lastval` that a call reads and writes.

use rustc_hash::FxHashMap;

use crate::catalog::Oid;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum SessionKey {
    /// The name is in lower case.
    Setting(String),
    Sequence(Oid),
    LastValue,
}

/// The net effect of a call on one key.
#[derive(Clone)]
pub(crate) struct SessionAccess {
    /// Whether it read the value before it wrote one.
    is_read: bool,
    /// The values before its first write and after its last.
    change: Option<(Option<String>, Option<String>)>,
}

impl SessionAccess {
    pub const READ: Self = Self { is_read: true, change: None };

    pub fn from_change(old_value: Option<String>, new_value: Option<String>) -> Self {
        Self { is_read: false, change: Some((old_value, new_value)) }
    }

    /// Each write of a sequence counts as a change.
    pub fn from_sequence_write() -> Self {
        Self::from_change(None, Some(String::new()))
    }

    fn is_changed(&self) -> bool {
        self.change.as_ref().is_some_and(|(old_value, new_value)| old_value != new_value)
    }
}

/// The accesses of one call.
#[derive(Default)]
pub(super) struct SessionLog(FxHashMap<SessionKey, SessionAccess>);

impl SessionLog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_access(&mut self, key: SessionKey, access: SessionAccess) {
        let Some(earlier) = self.0.get_mut(&key) else { return drop(self.0.insert(key, access)) };
        match (&mut earlier.change, access.change) {
            (Some((_, value)), Some((_, new_value))) => *value = new_value,
            (None, change) => earlier.change = change,
            (Some(_), None) => {}
        }
    }

    pub fn extend(&mut self, later: &Self) {
        later.0.iter().for_each(|(key, access)| self.add_access(key.clone(), access.clone()));
    }
}

/// For each key, the number of calls that have changed it.
#[derive(Default)]
pub(super) struct ChangeCounts(FxHashMap<SessionKey, usize>);

impl ChangeCounts {
    pub fn add_log(&mut self, log: &SessionLog) {
        for (key, _) in log.0.iter().filter(|(_, access)| access.is_changed()) {
            *self.0.entry(key.clone()).or_default() += 1;
        }
    }

    /// Returns a log that changes the keys that several calls have changed.
    pub fn into_repeated_changes(self) -> SessionLog {
        let keys = self.0.into_iter().filter(|&(_, count)| count > 1);
        SessionLog(keys.map(|(key, _)| (key, SessionAccess::from_sequence_write())).collect())
    }
}

/// The last positions at which the calls of a source used one key.
#[derive(Default)]
struct KeyPositions {
    /// Of a read that no write for the same row preceded.
    read: Option<u32>,
    write: Option<u32>,
    change: Option<u32>,
    /// Of a write by the reader of the source, which hides the source's value for that row.
    overwrite: Option<u32>,
}

/// The accesses of many calls.
#[derive(Default)]
pub(super) struct SessionIndex(FxHashMap<SessionKey, KeyPositions>);

impl SessionIndex {
    /// `position` must not be less than that of an earlier call.
    pub fn add_log(&mut self, log: &SessionLog, position: u32) {
        for (key, access) in &log.0 {
            let positions = self.0.entry(key.clone()).or_default();
            if access.is_read && positions.write != Some(position) {
                positions.read = Some(position);
            }
            if access.change.is_some() {
                positions.write = Some(position);
            }
            if access.is_changed() {
                positions.change = Some(position);
            }
        }
    }

    /// Counts the reads of `log` as made at `position`, unless the source writes their keys itself.
    pub fn add_late_reads(&mut self, log: &SessionLog, position: u32) {
        for (key, _) in log.0.iter().filter(|(_, access)| access.is_read) {
            let positions = self.0.entry(key.clone()).or_default();
            if positions.write.is_none() {
                positions.read = positions.read.or(Some(position));
            }
        }
    }

    /// Records the writes of `log`, which belongs to the reader of the source. Returns a key that one
    /// of `log` and the calls from `position` on changes, and the other reads.
    pub fn check_log<'l>(&mut self, log: &'l SessionLog, position: u32) -> Option<&'l SessionKey> {
        for (key, access) in &log.0 {
            let Some(positions) = self.0.get_mut(key) else { continue };
            let is_overwritten = positions.overwrite == Some(position);
            if (access.is_read && !is_overwritten && positions.change >= Some(position))
                || (access.is_changed() && positions.read >= Some(position))
            {
                return Some(key);
            }
            if access.change.is_some() {
                positions.overwrite = Some(position);
            }
        }
        None
    }
}
