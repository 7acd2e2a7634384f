//! Keeps the pages of a draft that can be neither staged nor held in memory on the node's scratch disk.
//!
//! These are the pages that a transaction changes after it has staged them, while the start of its
//! statement or a savepoint still needs the staged version.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::hash::BuildHasher;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::{PAGE_SIZE, Page};
use celldb_quota::{Account, FileCharge};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use rustc_hash::FxBuildHasher;

/// The approximate memory of a [`SpilledPage`] and of its entry in a draft.
const SPILLED_PAGE_BYTES: usize = 128;

pub(crate) struct DraftFile {
    /// It has no name, so the operating system deletes it when it is closed. `None` during `drop`.
    file: Option<File>,
    directory: PathBuf,
    size: Cell<u64>,
    /// Equals `size`.
    charge: RefCell<FileCharge>,
    max_size: u64,
    free_offsets: RefCell<Vec<u64>>,
}

/// One version of a page. Dropping it frees its space in the file.
pub(crate) struct SpilledPage {
    file: Rc<DraftFile>,
    offset: u64,
    hash: u64,
}

impl DraftFile {
    pub fn create(directory: &Path, account: &Account, max_size: u64) -> SqlResult<Rc<Self>> {
        let file = Some(tempfile::tempfile_in(directory).map_err(convert_error)?);
        Ok(Rc::new(Self {
            file,
            directory: directory.to_owned(),
            size: Cell::new(0),
            charge: RefCell::new(FileCharge::new(account)),
            max_size,
            free_offsets: RefCell::default(),
        }))
    }

    pub fn write_page(self: &Rc<Self>, page: &Page) -> SqlResult<Rc<SpilledPage>> {
        let offset = self.free_offsets.borrow_mut().pop().unwrap_or(self.size.get());
        if offset >= self.max_size {
            return Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "temporary file size exceeds the limit of {} bytes",
                self.max_size
            ));
        }
        if offset == self.size.get() {
            let growth = PAGE_SIZE as u64;
            self.charge.borrow_mut().add_bytes(growth, &self.directory).map_err(convert_error)?;
            self.size.set(offset + growth);
        }
        let spilled =
            SpilledPage { file: self.clone(), offset, hash: FxBuildHasher.hash_one(&page[..]) };
        self.get_file().write_all_at(page, offset).map_err(convert_error)?;
        Ok(Rc::new(spilled))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.size.get() as usize / PAGE_SIZE * SPILLED_PAGE_BYTES
    }

    fn get_file(&self) -> &File {
        self.file.as_ref().expect("the file is open")
    }
}

impl Drop for DraftFile {
    fn drop(&mut self) {
        crate::drop_in_background(self.file.take());
    }
}

impl SpilledPage {
    pub fn read_page(&self) -> SqlResult<Arc<Page>> {
        let mut page = [0; PAGE_SIZE];
        self.file.get_file().read_exact_at(&mut page, self.offset).map_err(convert_error)?;
        match FxBuildHasher.hash_one(&page[..]) == self.hash {
            true => Ok(Arc::new(page)),
            false => Err(sql_error!(IO_ERROR, "a page in a temporary file is damaged")),
        }
    }
}

impl Drop for SpilledPage {
    fn drop(&mut self) {
        self.file.free_offsets.borrow_mut().push(self.offset);
    }
}

fn convert_error(error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::StorageFull => {
            sql_error!(DISK_FULL, "no space for a temporary file: {error}")
        }
        _ => sql_error!(IO_ERROR, "cannot access a temporary file: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use celldb_quota::{Pool, Refusal};
    use celldb_sql_types::SqlState;

    use super::*;

    #[test]
    fn grows_only_within_the_disk_share_of_its_account() {
        let pool = Pool::new(0, Refusal { state: SqlState::DISK_FULL, message: "", unit: "" });
        let (account, directory) = (pool.open_account(), tempfile::tempdir().unwrap());
        let file = DraftFile::create(directory.path(), &account, u64::MAX).unwrap();
        let first_page = file.write_page(&[1; PAGE_SIZE]).unwrap();
        // `/proc` has no size, so it admits a charge that exceeds any disk.
        let mut other_files = FileCharge::new(&account);
        other_files.add_bytes(1 << 60, Path::new("/proc")).unwrap();

        let results = (0..1024).map(|_| file.write_page(&[2; PAGE_SIZE]));
        let (pages, errors): (Vec<_>, Vec<_>) = results.partition(Result::is_ok);
        assert!(pages.len() * PAGE_SIZE < 1 << 20, "{} pages were written", pages.len());
        assert!(
            errors
                .into_iter()
                .flat_map(Result::err)
                .all(|error| error.state == SqlState::DISK_FULL)
        );
        drop(first_page);
        assert_eq!(file.write_page(&[3; PAGE_SIZE]).unwrap().read_page().unwrap()[0], 3);
    }
}
