//! Disk space that a log node holds back for its log, in case something fills the file system.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Mutex;

use rustix::fs::{FallocateFlags, fallocate};

pub(crate) const FILE_NAME: &str = "emergency-space";
/// A log without commits cycles through three segments of 1 MiB, and a restart needs another.
const CAPACITY_BYTES: u64 = 8 << 20;
const BLOCK_BYTES: u64 = 4096;

/// A file without content whose blocks are allocated.
pub(crate) struct EmergencySpace(Mutex<File>);

impl EmergencySpace {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.write(true).create(true).truncate(false);
        Ok(Self(options.open(directory.join(FILE_NAME))?.into()))
    }

    /// Returns `byte_count` bytes to the file system, or `false` if fewer are left. It releases no
    /// more than that, because any other process may take the surplus.
    pub fn release_bytes(&self, byte_count: u64) -> io::Result<bool> {
        let file = self.0.lock().expect("a panic aborts the process");
        let released_bytes = byte_count.max(1).next_multiple_of(BLOCK_BYTES);
        let Some(length) = file.metadata()?.len().checked_sub(released_bytes) else {
            return Ok(false);
        };
        file.set_len(length)?;
        // A journaling file system reuses blocks only once their release is durable.
        file.sync_all().map(|()| true)
    }

    /// Takes back what was released, but at most `free_bytes`. It never waits for a release.
    pub fn refill_space(&self, free_bytes: u64) -> io::Result<()> {
        let Ok(file) = self.0.try_lock() else { return Ok(()) };
        let length = file.metadata()?.len();
        let missing_bytes = CAPACITY_BYTES.saturating_sub(length).min(free_bytes);
        // A failure only leaves less space for an emergency, and the next call tries again.
        if missing_bytes > 0 {
            fallocate(&*file, FallocateFlags::empty(), length, missing_bytes).ok();
        }
        Ok(())
    }
}
