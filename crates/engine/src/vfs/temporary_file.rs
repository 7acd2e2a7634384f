//! Spill files for sorts, index builds, temporary B-trees and statement journals.
//!
//! SQLite's sorter calls no progress handler. With a small sort buffer it reads or writes one of
//! these files every few milliseconds, and those calls are where it yields and is cancelled.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::View;

pub(super) struct TemporaryFile {
    view: Rc<View>,
    file: File,
    size: u64,
}

impl TemporaryFile {
    /// Creates a file without a name, which the operating system deletes when it is closed.
    pub fn create(view: Rc<View>) -> SqlResult<Self> {
        let file =
            tempfile::tempfile_in(&view.options.temporary_directory).map_err(convert_error)?;
        Ok(Self { view, file, size: 0 })
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Fills `buffer`, with zeros past the end. Returns whether the file had all the bytes.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> SqlResult<bool> {
        self.view.check_interrupt()?;
        let length = self.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        let (existing, missing) = buffer.split_at_mut(length);
        self.file.read_exact_at(existing, offset).map_err(convert_error)?;
        missing.fill(0);
        Ok(missing.is_empty())
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> SqlResult<()> {
        self.view.check_interrupt()?;
        self.set_size(self.size.max(offset + bytes.len() as u64));
        let limit = self.view.options.max_temporary_bytes;
        if self.view.temporary_bytes.get() > limit {
            return Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "temporary file size exceeds the limit of {limit} bytes"
            ));
        }
        self.file.write_all_at(bytes, offset).map_err(convert_error)
    }

    pub fn truncate(&mut self, size: u64) -> SqlResult<()> {
        self.set_size(size);
        self.file.set_len(size).map_err(convert_error)
    }

    fn set_size(&mut self, size: u64) {
        self.view.temporary_bytes.update(|total| total - self.size + size);
        self.size = size;
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

fn convert_error(error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::StorageFull => {
            sql_error!(DISK_FULL, "could not write to temporary file: {error}")
        }
        _ => sql_error!(IO_ERROR, "could not access temporary file: {error}"),
    }
}
