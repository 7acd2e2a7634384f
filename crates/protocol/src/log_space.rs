//! A log node's account of its disk, which is the input of the retention policy.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSpace {
    pub log_bytes: u64,
    /// The configured maximum of `log_bytes`.
    pub limit_bytes: u64,
    /// The node's share of the free space that neither the reserve nor a running page copy needs.
    pub free_bytes: u64,
}

impl LogSpace {
    /// Returns the size at which the log reaches its limit or fills the disk.
    pub fn get_capacity_bytes(self) -> u64 {
        self.limit_bytes.min(self.log_bytes.saturating_add(self.free_bytes))
    }

    pub fn get_remaining_bytes(self) -> u64 {
        self.get_capacity_bytes().saturating_sub(self.log_bytes)
    }
}
