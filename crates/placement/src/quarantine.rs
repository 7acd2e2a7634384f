//! When a database is quarantined.

use celldb_protocol::quarantine::{Crash, CrashCause, CrashRecord};
use celldb_protocol::{CellMap, DatabaseId};

/// Crashes that are further apart are taken for coincidence.
const CRASH_WINDOW_SECONDS: u64 = 3600;

/// Quarantines `database` at the second process that it makes fail. One failure proves little, since
/// any bug strikes while some database runs, and the smallest cell has only three compute nodes.
pub(crate) fn record_crash(map: &mut CellMap, database: DatabaseId, crash: Crash) {
    let is_quarantined = crash.cause == CrashCause::Suspension
        || map.crashes.get(&database).is_some_and(|record| {
            let previous = record.last_crash;
            record.is_quarantined
                || (previous.boot != crash.boot
                    && previous.unix_seconds.abs_diff(crash.unix_seconds) <= CRASH_WINDOW_SECONDS)
        });
    map.crashes.insert(database, CrashRecord { last_crash: crash, is_quarantined });
}

#[cfg(test)]
mod tests {
    use celldb_protocol::BootId;

    use super::*;

    #[test]
    fn needs_two_processes_within_the_window() {
        let mut map = CellMap::default();
        let mut report_crash = |database, boot, unix_seconds| {
            let crash = Crash { boot: BootId(boot), cause: CrashCause::Abort, unix_seconds };
            record_crash(&mut map, DatabaseId(database), crash);
            map.find_quarantine(DatabaseId(database)).is_some()
        };
        assert!(!report_crash(1, 1, 0));
        assert!(!report_crash(1, 1, 0));
        assert!(!report_crash(2, 2, 0));
        assert!(!report_crash(1, 2, CRASH_WINDOW_SECONDS + 1));
        assert!(report_crash(1, 3, CRASH_WINDOW_SECONDS + 2));
        assert!(report_crash(1, 4, 9 * CRASH_WINDOW_SECONDS));
    }
}
