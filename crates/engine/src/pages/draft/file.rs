//! Keeps the pages of a draft that can be neither staged nor held in memory on the node's scratch disk.
//!
//! These are the pages that a transaction changes after it has staged them, while the start of its
//! statement or a savepoint still needs the staged version.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::hash::BuildHasher;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::{PAGE_SIZE, Page};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use rustc_hash::FxBuildHasher;

/// The approximate memory of a [`SpilledPage`] and of its entry in a draft.
const SPILLED_PAGE_BYTES: usize = 128;

pub(crate) struct DraftFile {
    /// It has no name, so the operating system deletes it when it is closed. `None` during `drop`.
    file: Option<File>,
    size: Cell<u64>,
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
    pub fn create(directory: &Path, max_size: u64) -> SqlResult<Rc<Self>> {
        let file = Some(tempfile::tempfile_in(directory).map_err(convert_error)?);
        Ok(Rc::new(Self { file, size: Cell::new(0), max_size, free_offsets: RefCell::default() }))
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
        self.size.update(|size| size.max(offset + PAGE_SIZE as u64));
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
        io::ErrorKind::StorageFull => sql_error!(DISK_FULL, "no space for a temporary file"),
        _ => sql_error!(IO_ERROR, "cannot access a temporary file: {error}"),
    }
}
