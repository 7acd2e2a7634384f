//! Rows that wait for a later Execute or `FETCH`.
//!
//! A statement that cannot stay suspended, such as a write or a cursor `WITH HOLD` at its commit, runs
//! to its end and keeps its rows here, in a bounded amount of memory.

use std::io::{self, BufReader, Read, Seek, Write};

use celldb_engine::drop_in_background;
use celldb_postgres_wire::backend;
use celldb_quota::{Account, Charge, FileCharge, WorkingMemory};
use celldb_sql_types::{
    Cost, SqlError, SqlResult, Value, read_spilled, run_with_cost, sql_error, write_spilled,
};
use tempfile::SpooledTempFile;

use crate::quotas::Quotas;

/// A larger spool moves to a temporary file.
const MEMORY_BYTES: usize = 64 << 10;
const MAX_SPOOL_BYTES: usize = 2 << 30;

struct SpoolFile(SpooledTempFile);

impl Read for SpoolFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Drop for SpoolFile {
    fn drop(&mut self) {
        if self.0.is_rolled() {
            drop_in_background(std::mem::replace(&mut self.0, SpooledTempFile::new(0)));
        }
    }
}

pub struct SpoolWriter {
    file: SpoolFile,
    buffer: Vec<u8>,
    row_count: u64,
    byte_count: usize,
    charge: Charge,
    file_charge: FileCharge,
    memory: WorkingMemory,
}

pub struct SpoolReader {
    file: BufReader<SpoolFile>,
    row_count: u64,
    _charges: (Charge, FileCharge, WorkingMemory),
}

impl SpoolWriter {
    pub fn new(accounts: &Quotas<Account>) -> Self {
        Self {
            file: SpoolFile(SpooledTempFile::new(MEMORY_BYTES)),
            buffer: Vec::new(),
            row_count: 0,
            byte_count: 0,
            charge: accounts.spools.create_charge(),
            file_charge: FileCharge::new(&accounts.spools),
            memory: WorkingMemory::new(&accounts.memory),
        }
    }

    pub fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        backend::write_value(&mut self.buffer, |buffer| {
            run_with_cost(Cost::of_row(row), || {
                row.iter().for_each(|value| write_spilled(value, buffer))
            });
            SqlResult::Ok(())
        })?;
        self.row_count += 1;
        if self.buffer.len() >= MEMORY_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn finish(mut self) -> SqlResult<SpoolReader> {
        self.flush()?;
        self.file.0.rewind().map_err(convert_error)?;
        let file = BufReader::with_capacity(self.byte_count.min(MEMORY_BYTES), self.file);
        // A small spool is in memory besides the read buffer.
        self.memory.resize(2 * file.capacity())?;
        let _charges = (self.charge, self.file_charge, self.memory);
        Ok(SpoolReader { file, row_count: self.row_count, _charges })
    }

    fn flush(&mut self) -> SqlResult<()> {
        self.byte_count += self.buffer.len();
        if self.byte_count > MAX_SPOOL_BYTES {
            return Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "unfetched rows exceed the limit of {MAX_SPOOL_BYTES} bytes per cursor"
            ));
        }
        self.charge.resize(self.byte_count)?;
        if self.byte_count > MEMORY_BYTES {
            let (growth, directory) = (self.buffer.len() as u64, tempfile::env::temp_dir());
            self.file_charge.add_bytes(growth, &directory).map_err(convert_error)?;
        }
        self.file.0.write_all(&self.buffer).map_err(convert_error)?;
        self.buffer.clear();
        Ok(())
    }
}

impl SpoolReader {
    pub fn read_row(&mut self, column_count: usize) -> SqlResult<Option<Vec<Value>>> {
        let Some(row_count) = self.row_count.checked_sub(1) else { return Ok(None) };
        self.row_count = row_count;
        let mut length = [0; 4];
        self.file.read_exact(&mut length).map_err(convert_error)?;
        let mut row = vec![0; u32::from_be_bytes(length) as usize];
        self.file.read_exact(&mut row).map_err(convert_error)?;
        let mut input = &row[..];
        let read_values =
            || (0..column_count).map(|_| read_spilled(&mut input)).collect::<SqlResult<_>>();
        run_with_cost(Cost::of_bytes(row.len()), read_values).map(Some)
    }
}

fn convert_error(error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::StorageFull => {
            sql_error!(DISK_FULL, "no space for the temporary file of a cursor: {error}")
        }
        _ => sql_error!(IO_ERROR, "cannot access the temporary file of a cursor: {error}"),
    }
}
