//! The file operations that storage needs, with a real and a simulated implementation.

mod buffer;
mod file;
mod salvage;
mod simulated;

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

pub use buffer::AlignedBuffer;
pub use file::FileDisk;
pub(crate) use salvage::read_around_bad_blocks;
pub use simulated::{DiskFailure, DiskSnapshot, SimulatedDisk};

/// The unit in which the kernel caches files, and the alignment of direct I/O.
pub(crate) const BLOCK_SIZE: usize = 4096;

/// One flat directory. Creating, renaming and removing a file are durable only after
/// [`sync_directory`](Disk::sync_directory).
pub trait Disk: Send + Sync {
    /// Creates an empty file, replacing any file of that name.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Returns the names of all files, sorted.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Renames a file atomically, replacing any file named `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn sync_directory(&self) -> io::Result<()>;
}

/// An open file. A power loss keeps any subset of the sectors written since the last
/// [`sync_data`](DiskFile::sync_data).
pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof` if the file is too short.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `data`, extending the file if necessary. It may wait for free space.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Like [`write_at`](Self::write_at), but fails instead of waiting for space.
    fn try_write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_at(offset, data)
    }

    /// Writes `length` zero bytes. Both arguments are multiples of 4 KiB, and no other thread may use
    /// the file meanwhile. It never waits for free space.
    fn write_zeros(&self, offset: u64, length: u64) -> io::Result<()> {
        write_zero_blocks(self, offset, length)
    }

    /// Writes the changes in `range` to the device, so that a later sync has less to do at once. It
    /// makes nothing durable. A failure is as final as that of a sync.
    fn write_back_range(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    /// Makes earlier writes and the file's length durable. After a failure, those writes may be
    /// readable without ever becoming durable, so the call must not be retried.
    fn sync_data(&self) -> io::Result<()>;

    fn get_length(&self) -> io::Result<u64>;

    /// Changes the length. Added bytes read as zeros and occupy no space.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Returns the space of a byte range to the file system. Its content becomes unspecified.
    fn discard_range(&self, offset: u64, length: u64) -> io::Result<()>;

    /// Bypasses the kernel's cache from now on, where the file system allows that. Every later read
    /// and write must use an [`AlignedBuffer`], at an offset that is a multiple of 4 KiB.
    fn enable_direct_io(&self) {}

    /// Returns a power of two that suffices as the alignment of direct reads, instead of 4 KiB.
    fn get_read_alignment(&self) -> usize {
        BLOCK_SIZE
    }

    /// Returns the descriptor for asynchronous I/O, if this is a real file.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// The kernel caches a write in units as large as the write, and a later write of one block would
/// dirty a whole unit. Hence one block per call.
fn write_zero_blocks(file: &(impl DiskFile + ?Sized), offset: u64, length: u64) -> io::Result<()> {
    (offset..offset + length)
        .step_by(BLOCK_SIZE)
        .try_for_each(|offset| file.write_at(offset, &[0; BLOCK_SIZE]))
}
