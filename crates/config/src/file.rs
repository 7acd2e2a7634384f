//! Writes files that hold secrets.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// Atomically and durably replaces `path` with a file that only its owner can read.
pub fn write_private_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let write = || {
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(&temporary_path)?;
        file.write_all(content)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
    })
}
