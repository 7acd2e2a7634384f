//! The free space of the file system that holds a log node's data.

use std::fs::File;
use std::io;
use std::path::Path;

/// Writes are refused with less free space than this, or than an eighth of a smaller file system.
/// The reserve holds the commits in flight, takeovers, and the pages that are yet to be written.
const RESERVE_BYTES: u64 = 256 << 20;

pub(crate) struct FreeSpaceMonitor {
    directory: File,
}

impl FreeSpaceMonitor {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        Ok(Self { directory: File::open(data_dir)? })
    }

    pub fn is_space_low(&self) -> io::Result<bool> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        let reserve_bytes = RESERVE_BYTES.min(usage.f_blocks * usage.f_frsize / 8);
        Ok(usage.f_bavail * usage.f_frsize < reserve_bytes)
    }
}
