//! [`Disk`] on a directory of the local file system.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, renameat, unlinkat};

use super::{Disk, DiskFile};
use crate::StorageError;

/// A directory that this process holds an exclusive lock on until the value is dropped. Files are
/// found through its descriptor, so they stay together if the path comes to name another mount.
pub struct FileDisk {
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
            Ok(()) => Ok(FileDisk { directory }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path }),
            Err(TryLockError::Error(source)) => Err(describe(source)),
        }
    }

    fn open_with_flags(&self, name: &str, flags: OFlags) -> io::Result<Arc<dyn DiskFile>> {
        let (flags, mode) = (flags | OFlags::RDWR | OFlags::CLOEXEC, Mode::from_raw_mode(0o666));
        Ok(disable_readahead(openat(&self.directory, name, flags, mode)?.into()))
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
        self.open_with_flags(name, OFlags::CREATE | OFlags::TRUNC)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with_flags(name, OFlags::empty())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(&self.directory)? {
            names.extend(entry?.file_name().to_str().map(str::to_owned));
        }
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        Ok(renameat(&self.directory, old_name, &self.directory, new_name)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.directory, name, AtFlags::empty())?)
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
        use rustix::fs::fcntl_setfl;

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
            let _ = rustix::fs::fcntl_setfl(self, OFlags::DIRECT);
        }
    }

    #[cfg(target_os = "linux")]
    fn get_read_alignment(&self) -> usize {
        use rustix::fs::{StatxFlags, statx};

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_its_directory_when_path_names_another() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("log");
        let disk = FileDisk::open(&path).unwrap();
        disk.create_file("first").unwrap();
        fs::rename(&path, parent.path().join("detached")).unwrap();
        fs::create_dir(&path).unwrap();
        disk.create_file("second").unwrap();
        disk.open_file("first").unwrap();
        disk.remove_file("first").unwrap();
        disk.rename_file("second", "third").unwrap();
        assert_eq!(disk.list_files().unwrap(), ["third"]);
        assert_eq!(fs::read_dir(path).unwrap().count(), 0);
    }
}
