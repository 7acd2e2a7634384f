//! Temporary files, and the limits on the memory and disk space of operators.

use std::cell::{Cell, OnceCell, RefCell};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::Rc;

use celldb_quota::{FileCharge, find_account, get_available_bytes};
use celldb_sql_types::{SqlError, SqlResult, check_interrupt, drop_in_background, sql_error};

const BYTES_PER_MEMORY_CHECK: usize = 256 << 10;
/// Closing a larger file takes too long for the event loop.
const MAX_INLINE_CLOSE_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct WorkLimits {
    /// The size of the rows that one operator keeps in memory before it spills.
    pub operator_memory_bytes: usize,
    /// The total size of a session's temporary files.
    pub max_temporary_bytes: u64,
    /// `None` is the operating system's directory.
    pub temporary_directory: Option<PathBuf>,
}

impl Default for WorkLimits {
    fn default() -> Self {
        Self {
            operator_memory_bytes: 32 << 20,
            max_temporary_bytes: 16 << 30,
            temporary_directory: None,
        }
    }
}

/// The limits of one session, and its use of temporary files.
#[derive(Debug, Default)]
pub struct WorkSpace {
    limits: WorkLimits,
    file_bytes: Cell<u64>,
    spilled_bytes: Cell<u64>,
    /// The size that the database last had room for, in units of [`BYTES_PER_MEMORY_CHECK`].
    checked_step_count: Cell<usize>,
}

impl WorkSpace {
    pub fn new(limits: WorkLimits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Returns whether an operator that holds `byte_count` bytes must spill. Besides its own limit, it
    /// takes at most a third of the memory that its database has left.
    #[inline]
    pub(crate) fn should_spill(&self, byte_count: usize) -> bool {
        let step_count = byte_count / BYTES_PER_MEMORY_CHECK;
        if step_count > 0 && step_count != self.checked_step_count.get() {
            if byte_count > get_available_bytes() / 2 {
                return true;
            }
            self.checked_step_count.set(step_count);
        }
        byte_count > self.get_memory_limit()
    }

    pub(super) fn get_memory_limit(&self) -> usize {
        self.limits.operator_memory_bytes
    }

    /// Returns the number of bytes ever written to temporary files.
    pub fn get_spilled_bytes(&self) -> u64 {
        self.spilled_bytes.get()
    }
}

/// An append-only file without a name, which is created by the first write.
pub(super) struct SpillFile {
    space: Rc<WorkSpace>,
    file: OnceCell<File>,
    size: Cell<u64>,
    /// Absent until a statement of a database writes to the file.
    charge: RefCell<Option<FileCharge>>,
}

impl SpillFile {
    pub fn new(space: &Rc<WorkSpace>) -> Rc<Self> {
        let (file, size, charge) = Default::default();
        Rc::new(Self { space: Rc::clone(space), file, size, charge })
    }

    pub fn get_space(&self) -> &Rc<WorkSpace> {
        &self.space
    }

    /// Returns the offset of `bytes` in the file.
    pub fn append(&self, bytes: &[u8]) -> SqlResult<u64> {
        check_interrupt()?;
        let (length, limit) = (bytes.len() as u64, self.space.limits.max_temporary_bytes);
        if self.space.file_bytes.get() + length > limit {
            return Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "temporary file size exceeds the limit of {limit} bytes"
            ));
        }
        self.charge_bytes(length).map_err(convert_error)?;
        let offset = self.size.get();
        self.open()?.write_all_at(bytes, offset).map_err(convert_error)?;
        for counter in [&self.size, &self.space.file_bytes, &self.space.spilled_bytes] {
            counter.update(|byte_count| byte_count + length);
        }
        Ok(offset)
    }

    fn charge_bytes(&self, byte_count: u64) -> io::Result<()> {
        let charge = &mut *self.charge.borrow_mut();
        if charge.is_none() {
            *charge = find_account().as_ref().map(FileCharge::new);
        }
        match (charge, &self.space.limits.temporary_directory) {
            (Some(charge), Some(directory)) => charge.add_bytes(byte_count, directory),
            _ => Ok(()),
        }
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) -> SqlResult<()> {
        check_interrupt()?;
        self.open()?.read_exact_at(buffer, offset).map_err(convert_error)
    }

    fn open(&self) -> SqlResult<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let directory = self.space.limits.temporary_directory.as_ref();
        let file = directory.map_or_else(tempfile::tempfile, tempfile::tempfile_in);
        file.map(|file| self.file.get_or_init(|| file)).map_err(convert_error)
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.space.file_bytes.update(|byte_count| byte_count - self.size.get());
        if self.size.get() > MAX_INLINE_CLOSE_BYTES {
            drop_in_background(self.file.take());
        }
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
