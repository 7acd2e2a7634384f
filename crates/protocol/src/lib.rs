//! Identifiers, log records, messages and their encoding.
//!
//! This crate holds data only. It performs no I/O and depends on no other crate of the workspace.

pub mod admin;
pub mod archive;
pub mod clock;
pub mod commit;
pub mod credentials;
pub mod disk_clock;
pub mod encoding;
pub mod heartbeat;
pub mod history;
pub mod identity;
mod ids;
pub mod import;
pub mod inventory;
pub mod legacy_map;
pub mod load;
pub mod log;
mod log_space;
pub mod map;
pub mod map_service;
pub mod moves;
pub mod page;
pub mod proxy;
pub mod quarantine;
mod record;
pub mod routing;
pub mod sequence_values;
pub mod session;
pub mod transfer;
mod version;

pub use identity::CellIncarnation;
pub use ids::{BootId, DatabaseId, Epoch, GroupId, Lsn, NodeId, Round, ZONE_COUNT, ZoneId};
pub use log_space::LogSpace;
pub use map::CellMap;
pub use page::{PAGE_SIZE, Page, PageNumber};
pub use record::{Record, RecordKind};
pub use version::{FormatVersion, Since};
