//! The free space of the file system that holds a log node's data.

use std::fs::File;
use std::io;
use std::path::Path;

use celldb_replication::LogServer;

/// Writes are refused with less free space than this, or than an eighth of a smaller file system.
/// The reserve holds the commits in flight, takeovers, and the pages that are yet to be written.
const RESERVE_BYTES: u64 = 256 << 20;
/// With less free space than this many reserves, records are not kept for the archiver, so that an
/// archive outage never leads to refused writes.
const SCARCE_RESERVE_COUNT: u64 = 4;

pub(crate) struct FreeSpaceMonitor {
    directory: File,
}

impl FreeSpaceMonitor {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        Ok(Self { directory: File::open(data_dir)? })
    }

    pub fn update_server(&self, server: &mut LogServer) -> io::Result<()> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        let reserve_bytes = RESERVE_BYTES.min(usage.f_blocks * usage.f_frsize / 8);
        let free_bytes = usage.f_bavail * usage.f_frsize;
        celldb_transport::record_usage(
            usage.f_blocks.saturating_sub(usage.f_bavail),
            usage.f_blocks,
        );
        server.set_space_low(free_bytes < reserve_bytes);
        server.set_space_scarce(free_bytes < SCARCE_RESERVE_COUNT * reserve_bytes);
        Ok(())
    }
}
