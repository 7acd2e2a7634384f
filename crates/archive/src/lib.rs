//! Continuous backup of a cell to an object store, and point-in-time restore.
//!
//! The archiver is a client of the log nodes, so no commit ever waits for it. It copies each
//! group's committed records into *segments*, and each database's pages into a *base* once a day.
//! A restore replays segments over a base, and verifies every page before it loads any.
//!
//! Log nodes keep records until they are archived, within a bound on size and time, and note when
//! they were committed. The archiver thus catches up after an outage. If the records are gone, it
//! stores a *gap* in their place and takes new bases. No restore crosses a gap.

mod archiver;
mod base;
mod catalog;
mod cell_reader;
mod expiry;
mod image;
mod import;
mod restore;
mod state;
mod store;
mod timeline;

pub use archiver::start_archivers;
pub use catalog::list_archived_names;
pub use image::DatabaseImage;
pub use import::import_image;
pub use jiff::Timestamp;
pub use restore::{RestorePoint, RestoreTarget, rebuild_database};
