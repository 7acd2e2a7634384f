//! Files and directories that hold secrets or tenants' data.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Denies other users access to the directory at `path`, and so to everything in it.
pub fn make_directory_private(path: &Path) -> io::Result<()> {
    let restrict = || match fs::metadata(path)?.permissions().mode() & 0o077 {
        0 => Ok(()),
        _ => fs::set_permissions(path, Permissions::from_mode(0o700)),
    };
    restrict().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot make {} private: {error}", path.display()))
    })
}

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
