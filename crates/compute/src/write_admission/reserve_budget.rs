//! What one group may append in one epoch while its replicas' disks are full.

use std::cell::Cell;

use celldb_protocol::Lsn;
use celldb_replication::Writer;

/// Background work stops once the commits that free pages and have not been truncated have this size.
/// It zeroes about 1 GiB.
pub(super) const MAX_CLEANUP_BYTES: usize = 8 << 20;
/// A client's statement may continue up to this size.
pub(super) const MAX_FREEING_BYTES: usize = MAX_CLEANUP_BYTES + (2 << 20);
/// All groups of a log node share 8 MiB of emergency space. A marker has a few hundred bytes.
const MAX_MARKER_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct ReserveBudget {
    freeing_bytes: Cell<usize>,
    /// The first record of the last commit in `freeing_bytes`.
    last_freeing_lsn: Cell<Lsn>,
    marker_bytes: Cell<usize>,
}

impl ReserveBudget {
    /// Returns whether `writer` may append a commit of `byte_count` bytes that frees pages.
    pub fn try_charge_freeing(&self, byte_count: usize, max_bytes: usize, writer: &Writer) -> bool {
        let has_space = writer.has_disk_space(0);
        if has_space || writer.get_truncate_lsn() >= self.last_freeing_lsn.get() {
            self.freeing_bytes.set(0);
        }
        let is_admitted = has_space || try_add_bytes(&self.freeing_bytes, byte_count, max_bytes);
        if is_admitted {
            self.last_freeing_lsn.set(writer.get_next_lsn());
        }
        is_admitted
    }

    /// Returns whether `writer` may append a migration marker of `byte_count` bytes.
    pub fn try_charge_marker(&self, byte_count: usize, writer: &Writer) -> bool {
        writer.has_reserve_space(1)
            || try_add_bytes(&self.marker_bytes, byte_count, MAX_MARKER_BYTES)
    }
}

fn try_add_bytes(total_bytes: &Cell<usize>, byte_count: usize, max_bytes: usize) -> bool {
    let is_within_limit = total_bytes.get() + byte_count <= max_bytes;
    if is_within_limit {
        total_bytes.update(|bytes| bytes + byte_count);
    }
    is_within_limit
}
