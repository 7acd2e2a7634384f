//! Rows that wait for a later Execute or `FETCH`.
//!
//! A cursor runs its query to completion at once and keeps the rows here. An idle cursor therefore
//! holds no coroutine and no SQLite connection, and a bounded amount of memory.

use std::cell::Cell;
use std::io::{self, BufReader, Read, Seek, Write};
use std::rc::Rc;

use celldb_postgres_wire::{Reader, backend};
use celldb_sql::ResultColumn;
use celldb_sql_types::{SqlError, SqlResult, Type, Value, parse_binary, sql_error, write_binary};
use tempfile::SpooledTempFile;

/// A larger spool moves to a temporary file.
const MEMORY_BYTES: usize = 64 << 10;
const MAX_SPOOL_BYTES: u64 = 2 << 30;
const MAX_NODE_BYTES: u64 = 8 << 30;

/// The size of all spools of a node.
#[derive(Clone, Default)]
pub struct SpoolBudget(Rc<Cell<u64>>);

struct Reservation {
    budget: SpoolBudget,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.0.update(|total| total - self.bytes);
    }
}

pub struct SpoolWriter {
    file: SpooledTempFile,
    buffer: Vec<u8>,
    row_count: u64,
    reservation: Reservation,
}

pub struct SpoolReader {
    file: BufReader<SpooledTempFile>,
    row_count: u64,
    _reservation: Reservation,
}

impl SpoolWriter {
    pub fn new(budget: &SpoolBudget) -> Self {
        let reservation = Reservation { budget: budget.clone(), bytes: 0 };
        Self {
            file: SpooledTempFile::new(MEMORY_BYTES),
            buffer: Vec::new(),
            row_count: 0,
            reservation,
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
        self.file.rewind().map_err(convert_error)?;
        let file = BufReader::with_capacity(
            (self.reservation.bytes as usize).min(MEMORY_BYTES),
            self.file,
        );
        Ok(SpoolReader { file, row_count: self.row_count, _reservation: self.reservation })
    }

    fn flush(&mut self) -> SqlResult<()> {
        let Reservation { budget, bytes } = &mut self.reservation;
        *bytes += self.buffer.len() as u64;
        budget.0.update(|total| total + self.buffer.len() as u64);
        if *bytes > MAX_SPOOL_BYTES || budget.0.get() > MAX_NODE_BYTES {
            return Err(sql_error!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "unfetched rows exceed the limit of {MAX_SPOOL_BYTES} bytes per cursor or {MAX_NODE_BYTES} bytes per node"
            ));
        }
        self.file.write_all(&self.buffer).map_err(convert_error)?;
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
