//! The rule by which databases share the disk of their temporary files.
//!
//! The files of an account may be as large as the free space, which is half of what the others leave.
//! The file system reports that space, because other processes may use the disk too.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use crate::Account;

/// The free space is read once for each growth of an account's files by this size.
const BYTES_PER_CHECK: u64 = 1 << 20;

/// The size of one temporary file, which is released when this is dropped, on any thread.
pub struct FileCharge {
    account: Account,
    byte_count: u64,
}

impl FileCharge {
    pub fn new(account: &Account) -> Self {
        Self { account: account.clone(), byte_count: 0 }
    }

    /// Precedes a write of `growth` bytes in `directory`. Beyond the account's share, it fails with
    /// [`io::ErrorKind::StorageFull`] and changes nothing.
    pub fn add_bytes(&mut self, growth: u64, directory: &Path) -> io::Result<()> {
        self.add_bytes_with(growth, || {
            let status = rustix::fs::statvfs(directory).ok()?;
            // A file system without a size reports no free block.
            (status.f_blocks > 0).then(|| status.f_bavail.saturating_mul(status.f_frsize))
        })
    }

    fn add_bytes_with(
        &mut self,
        growth: u64,
        read_free_bytes: impl FnOnce() -> Option<u64>,
    ) -> io::Result<()> {
        let file_bytes = self.account.get_file_bytes();
        let old_bytes = file_bytes.load(Relaxed);
        if (old_bytes + growth) / BYTES_PER_CHECK != old_bytes / BYTES_PER_CHECK
            && let Some(free_bytes) = read_free_bytes()
            && old_bytes + growth > free_bytes.saturating_sub(growth)
        {
            let message = format!(
                "the database has {old_bytes} bytes of temporary files, and the disk has \
                 {free_bytes} free bytes for all databases"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        file_bytes.fetch_add(growth, Relaxed);
        self.byte_count += growth;
        Ok(())
    }
}

impl Drop for FileCharge {
    fn drop(&mut self) {
        self.account.get_file_bytes().fetch_sub(self.byte_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;

    use super::*;
    use crate::{Pool, Refusal};

    #[test]
    fn files_of_one_account_take_half_of_the_free_space() {
        let pool = Pool::new(0, Refusal { state: SqlState::DISK_FULL, message: "", unit: "" });
        let write_files = |account: &Account, free_mib: u64| {
            let write_file = |index: u64| {
                let mut charge = FileCharge::new(account);
                let result = charge.add_bytes_with(1 << 20, || Some((free_mib - index) << 20));
                result.ok().map(|()| charge)
            };
            Vec::from_iter((0..free_mib).map_while(write_file))
        };
        let [first, second] = [(); 2].map(|()| pool.open_account());
        let files = write_files(&first, 512);
        assert_eq!((files.len(), write_files(&second, 256).len()), (256, 128));
        assert_eq!(write_files(&first, 256).len(), 0);
        drop(files);
        assert_eq!(write_files(&first, 512).len(), 256);
    }
}
