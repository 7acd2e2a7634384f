//! Continuous backup of a cell to an object store, and point-in-time restore.
//!
//! Each log node runs an `archiver` on a thread of its own. It is a client of the cell's log nodes,
//! so no commit ever waits for it. It splits a group's committed records into one log per database,
//! and copies a database's pages into a *base* once that log has outgrown them. A `restore` replays
//! the log over a base, and verifies every page before it loads any. `format` defines the objects,
//! and `identity` decides whose they are.
//!
//! Log nodes keep records until they are archived, within a bound on size and time, and records
//! have times. The archiver thus catches up after an outage. If the records are gone, it
//! stores a *gap* in their place and takes new bases. No restore crosses a gap.

mod archiver;
mod format;
mod identity;
mod restore;
mod sites;
mod store;

pub use archiver::verification::get_verified_map_version;
pub use archiver::{NodeClock, get_time_tolerance, start_archiver};
pub use identity::{HistoryId, LiveHistories, adopt_histories};
pub use jiff::Timestamp;
pub use restore::{
    ArchiveLag, ArchivedNames, DatabaseImage, HistorySummary, LiveDatabase, RestorePoint,
    RestoreRequest, RestoreTarget, import_image, list_archived_names, rebuild_database,
    summarize_histories,
};
