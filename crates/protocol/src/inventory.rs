//! What a replica stores, for the decision how far a group can continue after a rollback.

use serde::{Deserialize, Serialize};

use crate::Lsn;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaInventory {
    /// The first and the last LSN of each run of stored records.
    pub record_ranges: Vec<(Lsn, Lsn)>,
    pub pages: PageInventory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PageInventory {
    #[default]
    Absent,
    Loading,
    /// All pages have the record at `applied_lsn`, and none has one after `max_lsn`.
    Loaded {
        applied_lsn: Lsn,
        max_lsn: Lsn,
    },
}

/// Returns the highest LSN to which the records of `inventories` can bring one copy of the pages.
/// Pages that are past `last_lsn`, the end of the longest log, do not count.
pub fn find_reachable_lsn(inventories: &[&ReplicaInventory], last_lsn: Lsn) -> Option<Lsn> {
    let mut ranges = Vec::from_iter(inventories.iter().flat_map(|other| &other.record_ranges));
    ranges.sort();
    let find_end_lsn = |inventory: &&ReplicaInventory| {
        let PageInventory::Loaded { applied_lsn, max_lsn } = inventory.pages else { return None };
        let end_lsn = ranges.iter().fold(applied_lsn, |lsn, &&(first_lsn, last_lsn)| {
            if first_lsn <= lsn.next() { lsn.max(last_lsn) } else { lsn }
        });
        (end_lsn > Lsn::ZERO && max_lsn <= end_lsn.min(last_lsn)).then_some(end_lsn)
    };
    inventories.iter().filter_map(find_end_lsn).max()
}
