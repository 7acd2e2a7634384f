//! Rows that wait for a later Execute or `FETCH`.
//!
//! A cursor runs its query to completion at once and keeps the rows here. An idle cursor therefore
//! holds no coroutine, and a bounded amount of memory.

use std::io::{self, BufReader, Read, Seek, Write};

use celldb_engine::drop_in_background;
use celldb_postgres_wire::{Reader, backend};
use celldb_quota::{Account, Charge, WorkingMemory};
use celldb_sql_executor::ResultColumn;
use celldb_sql_types::{SqlError, SqlResult, Type, Value, parse_binary, sql_error, write_binary};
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
    memory: WorkingMemory,
}

pub struct SpoolReader {
    file: BufReader<SpoolFile>,
    row_count: u64,
    _charges: (Charge, WorkingMemory),
}

impl SpoolWriter {
    pub fn new(accounts: &Quotas<Account>) -> Self {
        Self {
            file: SpoolFile(SpooledTempFile::new(MEMORY_BYTES)),
            buffer: Vec::new(),
            row_count: 0,
            byte_count: 0,
            charge: accounts.spools.create_charge(),
            memory: WorkingMemory::new(&accounts.memory),
        }
    }

    pub fn write_row(&mut self, row: &[Value], columns: &[ResultColumn]) -> SqlResult<()> {
        backend::write_value(&mut self.buffer, |buffer| {
            row.iter()
                .zip(columns)
                .try_for_each(|(value, column)| write_field(buffer, value, column.data_type))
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
        Ok(SpoolReader { file, row_count: self.row_count, _charges: (self.charge, self.memory) })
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
        self.file.0.write_all(&self.buffer).map_err(convert_error)?;
        self.buffer.clear();
        Ok(())
    }
}

impl SpoolReader {
    pub fn read_row(&mut self, columns: &[ResultColumn]) -> SqlResult<Option<Vec<Value>>> {
        let Some(row_count) = self.row_count.checked_sub(1) else { return Ok(None) };
        self.row_count = row_count;
        let mut length = [0; 4];
        self.file.read_exact(&mut length).map_err(convert_error)?;
        let mut row = vec![0; u32::from_be_bytes(length) as usize];
        self.file.read_exact(&mut row).map_err(convert_error)?;
        let mut reader = Reader::new(&row);
        columns
            .iter()
            .map(|column| read_field(&mut reader, column.data_type))
            .collect::<SqlResult<_>>()
            .map(Some)
    }
}

/// How a field is stored. A value's representation does not follow from its type alone: a
/// `regclass`, for example, may be its name.
const NULL_TAG: u8 = 0;
const TEXT_TAG: u8 = 1;
const BINARY_TAG: u8 = 2;

fn write_field(buffer: &mut Vec<u8>, value: &Value, data_type: Type) -> SqlResult<()> {
    let (tag, data_type) = match value {
        Value::Null => {
            buffer.push(NULL_TAG);
            return Ok(());
        }
        Value::Text(_) => (TEXT_TAG, Type::Text),
        _ => (BINARY_TAG, data_type),
    };
    buffer.push(tag);
    backend::write_value(buffer, |buffer| write_binary(value, data_type, buffer))
}

fn read_field(reader: &mut Reader<'_>, data_type: Type) -> SqlResult<Value> {
    let data_type = match reader.read_array()? {
        [NULL_TAG] => return Ok(Value::Null),
        [TEXT_TAG] => Type::Text,
        _ => data_type,
    };
    parse_binary(reader.read_value()?.unwrap_or_default(), data_type)
}

fn convert_error(error: io::Error) -> SqlError {
    sql_error!(IO_ERROR, "cannot access the temporary file of a cursor: {error}")
}
