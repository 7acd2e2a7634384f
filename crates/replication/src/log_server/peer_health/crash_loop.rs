//! Whether this log node keeps crashing soon after its start.
//!
//! Such a node is heard and votes, but may never live long enough to complete a takeover. It calls
//! itself unhealthy, so that a repair replaces it where a quorum needs it.

use celldb_protocol::GroupId;
use celldb_protocol::encoding::DecodeError;
use celldb_storage::LogStore;

use crate::replica::{decode_metadata, encode_metadata};
use crate::time::{TICKS_PER_SECOND, Tick};

/// This group has no log. Its metadata is the number of consecutive short runs.
pub const SHORT_RUNS_KEY: GroupId = GroupId(u16::MAX - 4);
/// A run of this length has time for a recovery, the lease that it assumes, and a takeover.
const MIN_RUN_TICKS: Tick = 2 * TICKS_PER_SECOND;
const MAX_SHORT_RUN_COUNT: u32 = 3;

#[derive(Debug)]
pub struct CrashLoopDetector {
    /// It includes the current run while that is short.
    short_run_count: u32,
}

impl CrashLoopDetector {
    pub fn record_start(store: &mut LogStore) -> Result<Self, DecodeError> {
        let stored = store.get_metadata(SHORT_RUNS_KEY).map(|bytes| decode_metadata::<u32>(&bytes));
        let short_run_count = stored.transpose()?.unwrap_or(0).saturating_add(1);
        store.put_metadata(SHORT_RUNS_KEY, encode_metadata(&short_run_count));
        Ok(Self { short_run_count })
    }

    pub fn tick(&mut self, store: &mut LogStore, now: Tick) {
        if now == MIN_RUN_TICKS {
            self.short_run_count = 0;
            store.remove_group(SHORT_RUNS_KEY);
        }
    }

    pub fn is_looping(&self) -> bool {
        self.short_run_count > MAX_SHORT_RUN_COUNT
    }
}
