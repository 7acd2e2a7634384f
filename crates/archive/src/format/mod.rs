//! The objects of one history.
//!
//! ```text
//! identity                             the cell, and the histories that it has adopted
//! sites                                where its writers run
//! fork                                 the same, for a fork that has had no adoption
//! superseded-removals-GROUP            how many of the group's removals precede an adoption or fork
//! heads/clock-NODE                     temporary; its time is that of the store's clock
//! heads/retry-NODE-GROUP               temporary; tests the store after a failure
//! heads/identity                       the random number of the store
//! heads/formats/GROUP/VERSION          empty; the pages of the group may have that format version
//! heads/GROUP/SEQUENCE                 GroupState; the highest SEQUENCE is current
//! segments/GROUP/SEQUENCE-NONCE        the small batches of one round, of all databases
//! changes/DATABASE/LAST-PREVIOUS       consecutive batches of one database
//! bases/DATABASE/LSN-TIME              Base, written after its pages
//! pages/DATABASE/LSN-TIME/FIRST_PAGE   one chunk of a base
//! tombstones/NAME/TIME                 an expired deletion that no head has any more
//! ```
//!
//! A head is written after every object that it covers. A history that began in format 1 also has
//! the objects of [`legacy`].

pub(crate) mod base;
pub(crate) mod batch;
pub(crate) mod database_log;
pub(crate) mod dating;
pub(crate) mod head;
pub(crate) mod legacy;
pub(crate) mod state;
pub(crate) mod tombstone;
mod version;

use celldb_protocol::{DatabaseId, GroupId};
use jiff::Timestamp;

use self::tombstone::TOMBSTONE_DIRECTORY;
use crate::HistoryId;
use crate::store::{Store, StoreResult};

/// What one incarnation of one cell has archived.
#[derive(Clone)]
pub(crate) struct History {
    pub id: HistoryId,
    pub store: Store,
}

impl History {
    pub fn new(store: &Store, id: HistoryId) -> Self {
        Self { id, store: store.open_directory(&id.to_string()) }
    }

    /// Returns whether the history has any page or record.
    pub async fn has_data(&self) -> StoreResult<bool> {
        let names = self.store.list_directories().await?;
        Ok(names
            .iter()
            .any(|name| !matches!(name.as_str(), "heads" | "bases" | TOMBSTONE_DIRECTORY)))
    }

    fn open_heads(&self, group: GroupId) -> Store {
        self.store.open_directory(&format!("heads/{group}"))
    }

    pub fn open_segments(&self, group: GroupId) -> Store {
        self.store.open_directory(&format!("segments/{group}"))
    }

    pub fn open_changes(&self, database: DatabaseId) -> Store {
        self.store.open_directory(&format!("changes/{database}"))
    }

    pub fn open_bases(&self, database: DatabaseId) -> Store {
        self.store.open_directory(&format!("bases/{database}"))
    }

    pub fn open_pages(&self, database: DatabaseId) -> Store {
        self.store.open_directory(&format!("pages/{database}"))
    }
}

/// Parses a key that consists of `N` decimal numbers, separated by hyphens.
fn parse_numbers<const N: usize>(key: &str) -> Option<[u64; N]> {
    key.split('-').map(|field| field.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn convert_milliseconds(milliseconds: u64) -> Option<Timestamp> {
    Timestamp::from_millisecond(milliseconds.try_into().ok()?).ok()
}
