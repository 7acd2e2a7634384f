//! [`Disk`] on a directory of the local file system.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::{Disk, DiskFile};
use crate::StorageError;

/// A directory that this process holds an exclusive lock on until the value is dropped.
pub struct FileDisk {
    path: PathBuf,
    directory: File,
}

impl FileDisk {
    /// Opens and locks the directory at `path`, creating it and its parents if necessary.
    pub fn open(path: &Path) -> Result<FileDisk, StorageError> {
        let path = std::path::absolute(path)?;
        let describe = |source| StorageError::Directory { path: path.clone(), source };
        create_directory_durably(&path).map_err(describe)?;
        let directory = File::open(&path).map_err(describe)?;
        match directory.try_lock() {
            Ok(()) => Ok(FileDisk { path, directory }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path }),
            Err(TryLockError::Error(source)) => Err(describe(source)),
        }
    }
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory_durably(parent)?;
    // Unlike `create_dir`, this accepts that another node has just created a shared parent.
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

/// Callers read exactly what they need. Readahead would also cache data in large units, which a
/// later write of one block dirties as a whole.
fn disable_readahead(file: File) -> Arc<dyn DiskFile> {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    Arc::new(file)
}

impl Disk for FileDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(true);
        Ok(disable_readahead(options.open(self.path.join(name))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(disable_readahead(File::options().read(true).write(true).open(self.path.join(name))?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

impl DiskFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    /// Bypasses the page cache, where the file system allows that.
    #[cfg(target_os = "linux")]
    fn write_zeros(&self, offset: u64, length: u64) -> io::Result<()> {
        use rustix::fs::{OFlags, fcntl_setfl};

        use super::BLOCK_SIZE;

        let buffer = vec![0; length as usize + BLOCK_SIZE];
        let zeros =
            &buffer[buffer.as_ptr().addr().wrapping_neg() % BLOCK_SIZE..][..length as usize];
        let is_written =
            fcntl_setfl(self, OFlags::DIRECT).is_ok() && self.write_all_at(zeros, offset).is_ok();
        fcntl_setfl(self, OFlags::empty())?;
        if is_written { Ok(()) } else { super::write_zero_blocks(self, offset, length) }
    }

    #[cfg(target_os = "linux")]
    fn write_back_range(&self, range: std::ops::Range<u64>) -> io::Result<()> {
        use std::os::fd::AsRawFd;

        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        // SAFETY: the call takes no pointers, and `self` keeps the descriptor open.
        match unsafe { libc::sync_file_range(self.as_raw_fd(), offset, length, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[cfg(target_os = "linux")]
    fn enable_direct_io(&self) {
        if self.get_read_alignment() <= super::BLOCK_SIZE {
            let _ = rustix::fs::fcntl_setfl(self, rustix::fs::OFlags::DIRECT);
        }
    }

    #[cfg(target_os = "linux")]
    fn get_read_alignment(&self) -> usize {
        use rustix::fs::{AtFlags, StatxFlags, statx};

        // Both fields are 0 before Linux 6.1, and without direct I/O.
        let status = statx(self, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok();
        (status.map(|status| status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize))
            .filter(|alignment| alignment.is_power_of_two())
            .unwrap_or(super::BLOCK_SIZE)
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    #[cfg(target_os = "linux")]
    fn discard_range(&self, offset: u64, length: u64) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match fallocate(self, flags, offset, length) {
            Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn discard_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }
}
