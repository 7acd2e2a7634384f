//! A [`Disk`] whose writes wait for space when the file system or a quota is full, instead of failing.
//!
//! A write that found no space can be repeated, unlike a failed sync. To the rest of the node the
//! wait is a slow disk, and it continues by itself once space is freed. See `journal/full-disk.md`.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use celldb_storage::{Disk, DiskFile, FileDisk, StorageError, is_out_of_space};

use crate::emergency_space::EmergencySpace;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct WaitingDisk {
    disk: FileDisk,
    waiter: SpaceWaiter,
}

struct WaitingFile {
    file: Arc<dyn DiskFile>,
    waiter: SpaceWaiter,
}

#[derive(Clone)]
struct SpaceWaiter {
    directory: Arc<Path>,
    emergency_space: Option<Arc<EmergencySpace>>,
}

impl SpaceWaiter {
    /// Repeats `operation`, which allocates about `byte_count` bytes, until it has found space.
    fn run_operation<T>(
        &self,
        byte_count: usize,
        operation: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let (directory, mut has_waited) = (self.directory.display(), false);
        let result = loop {
            match operation() {
                Err(error) if is_out_of_space(&error) => {}
                result => break result,
            }
            if let Some(space) = &self.emergency_space
                && space.release_bytes(byte_count as u64)?
            {
                continue;
            }
            if !std::mem::replace(&mut has_waited, true) {
                tracing::error!(%directory, byte_count, "a write waits for free disk space");
            }
            sleep(RETRY_INTERVAL);
        };
        if has_waited {
            tracing::info!(%directory, "a write no longer waits for free disk space");
        }
        result
    }
}

impl WaitingDisk {
    /// Opens and locks the directory at `path`. Its writes use up `emergency_space` before they wait.
    pub fn open(
        path: &Path,
        emergency_space: Option<Arc<EmergencySpace>>,
    ) -> Result<Arc<Self>, StorageError> {
        let waiter = SpaceWaiter { directory: path.into(), emergency_space };
        Ok(Arc::new(Self { disk: FileDisk::open(path)?, waiter }))
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(WaitingFile { file, waiter: self.waiter.clone() })
    }
}

impl Disk for WaitingDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.waiter.run_operation(0, || self.disk.create_file(name))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.disk.open_file(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.waiter.run_operation(0, || self.disk.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}

impl DiskFile for WaitingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.waiter.run_operation(data.len(), || self.file.write_at(offset, data))
    }

    fn try_write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)
    }

    fn write_zeros(&self, offset: u64, length: u64) -> io::Result<()> {
        self.file.write_zeros(offset, length)
    }

    fn write_back_range(&self, range: Range<u64>) -> io::Result<()> {
        self.file.write_back_range(range)
    }

    fn enable_direct_io(&self) {
        self.file.enable_direct_io();
    }

    fn get_read_alignment(&self) -> usize {
        self.file.get_read_alignment()
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.file.get_descriptor()
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.waiter.run_operation(0, || self.file.set_length(length))
    }

    /// Splitting an extent of the file can take a block.
    fn discard_range(&self, offset: u64, length: u64) -> io::Result<()> {
        self.waiter.run_operation(0, || self.file.discard_range(offset, length))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use rustix::io::Errno;

    use super::*;

    #[test]
    fn repeats_only_operations_that_found_no_space() {
        let waiter = SpaceWaiter { directory: Path::new("log").into(), emergency_space: None };
        let is_repeated = |error: Errno| {
            let results = RefCell::new(vec![Ok(()), Err(error.into())]);
            waiter.run_operation(0, || results.borrow_mut().pop().unwrap()).is_ok()
        };
        assert_eq!([Errno::NOSPC, Errno::DQUOT, Errno::IO].map(is_repeated), [true, true, false]);
    }
}
