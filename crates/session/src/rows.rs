//! Result rows and their descriptions in wire format.

use std::rc::Rc;
use std::sync::Arc;

use celldb_postgres_wire::Format;
use celldb_postgres_wire::backend::{self, FieldDescription};
use celldb_postgres_wire::frontend::FormatCodes;
use celldb_sql_executor::{Plan, ResultColumn, RowSink};
use celldb_sql_types::{
    SqlResult, TimeZone, Type, Value, check_value_size, count_steps, write_binary, write_text,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::output::Output;
use crate::spool::{SpoolReader, SpoolWriter};

/// The columns of a statement that returns rows.
#[derive(Clone)]
pub enum Columns {
    Planned(Arc<Plan>),
    Text(Rc<[ResultColumn]>),
}

impl Columns {
    pub fn from_plan(plan: &Arc<Plan>) -> Option<Self> {
        plan.returns_rows().then(|| Self::Planned(Arc::clone(plan)))
    }

    pub fn from_text_names(names: &[&str]) -> Self {
        let create_column = |&name: &&str| ResultColumn::from_type(name, Type::Text);
        Self::Text(names.iter().map(create_column).collect())
    }

    pub fn as_slice(&self) -> &[ResultColumn] {
        match self {
            Self::Planned(plan) => plan.get_columns(),
            Self::Text(columns) => columns,
        }
    }
}

/// Hashes what a client may have cached of a RowDescription.
pub fn hash_description(columns: &[ResultColumn]) -> u64 {
    columns.iter().fold(0, |hash, column| {
        let type_bits =
            u64::from(column.get_type_oid()) << 32 | u64::from(column.type_modifier as u32);
        xxh3_64_with_seed(column.name.as_bytes(), xxh3_64_with_seed(&type_bits.to_le_bytes(), hash))
    })
}

#[derive(Clone)]
pub enum Formats {
    All(Format),
    PerColumn(Rc<[Format]>),
}

impl Formats {
    pub fn from_codes(codes: FormatCodes<'_>, column_count: usize) -> SqlResult<Self> {
        codes.check_count(column_count, "result column")?;
        Ok(match codes.find_common_format() {
            Some(format) => Self::All(format),
            None => {
                Self::PerColumn((0..column_count).map(|index| codes.get_format(index)).collect())
            }
        })
    }

    fn get_format(&self, index: usize) -> Format {
        match self {
            Self::All(format) => *format,
            Self::PerColumn(formats) => formats.get(index).copied().unwrap_or(Format::Text),
        }
    }
}

pub fn write_description(output: &mut Vec<u8>, columns: &[ResultColumn], formats: &Formats) {
    let fields = columns.iter().enumerate().map(|(index, column)| FieldDescription {
        name: &column.name,
        table_oid: column.table_oid,
        column_number: column.column_number,
        type_oid: column.get_type_oid(),
        type_size: column.data_type.get_size(),
        type_modifier: column.type_modifier,
        format: formats.get_format(index),
    });
    backend::write_row_description(output, fields);
}

/// Appends a field count and the length-prefixed fields, as in DataRow and binary `COPY`.
pub fn write_fields(
    output: &mut Vec<u8>,
    row: &[Value],
    columns: &[ResultColumn],
    formats: &Formats,
    time_zone: &TimeZone,
) -> SqlResult<()> {
    let start = output.len();
    output.extend_from_slice(&(row.len() as u16).to_be_bytes());
    for (index, (value, column)) in row.iter().zip(columns).enumerate() {
        check_value_size(output.len() - start)?;
        if matches!(value, Value::Null) {
            backend::write_null(output);
            continue;
        }
        backend::write_value(output, |output| match formats.get_format(index) {
            Format::Binary => write_binary_field(value, column, output),
            Format::Text => {
                write_text(value, time_zone, output);
                Ok(())
            }
        })?;
    }
    Ok(())
}

/// Like [`write_binary`], and also for the named row types and their arrays.
fn write_binary_field(value: &Value, column: &ResultColumn, output: &mut Vec<u8>) -> SqlResult<()> {
    let Some(fields) = &column.fields else { return write_binary(value, column.data_type, output) };
    let write_counted = |value: &Value, column, output: &mut Vec<u8>| {
        count_steps(1)?;
        if value.is_null() {
            backend::write_null(output);
            return Ok(());
        }
        backend::write_value(output, |output| write_binary_field(value, column, output))
    };
    match value {
        Value::Array(elements) => {
            // The OID of an array type follows that of its elements.
            let (element_oid, length) = (column.get_type_oid() - 1, elements.len() as u32);
            let has_null = elements.iter().any(Value::is_null);
            let header = [length.min(1), has_null.into(), element_oid, length, 1];
            let header = &header[..if elements.is_empty() { 3 } else { 5 }];
            output.extend(header.iter().flat_map(|field| field.to_be_bytes()));
            elements.iter().try_for_each(|element| write_counted(element, column, output))
        }
        Value::Record(record) if record.len() == fields.len() => {
            output.extend((fields.len() as u32).to_be_bytes());
            record.iter().zip(&**fields).try_for_each(|((_, value), field)| {
                output.extend(field.get_type().get_oid().to_be_bytes());
                write_counted(value, field, output)
            })
        }
        _ => write_binary(value, column.data_type, output),
    }
}

/// Where the rows of a statement go.
pub struct Destination {
    pub formats: Formats,
    /// The simple protocol sends a RowDescription before the rows.
    pub is_simple: bool,
    /// How many more rows the client takes now.
    pub remaining_count: u64,
    pub overflow: Overflow,
}

/// What happens to rows beyond the row limit.
pub enum Overflow {
    Spool(Box<SpoolWriter>),
    /// Nobody can fetch them, so the query ends at the limit.
    Stop,
}

impl Overflow {
    /// Returns the spooled rows.
    pub fn finish_spool(self) -> SqlResult<Option<Box<SpoolReader>>> {
        match self {
            Self::Spool(writer) => Ok(Some(Box::new(writer.finish()?))),
            Self::Stop => Ok(None),
        }
    }
}

impl Destination {
    pub fn new(formats: Formats, is_simple: bool) -> Self {
        Self { formats, is_simple, remaining_count: u64::MAX, overflow: Overflow::Stop }
    }

    /// Begins a result with `columns`.
    pub fn open_sink<'a>(
        &'a mut self,
        output: &'a mut Output,
        columns: Option<&'a [ResultColumn]>,
        time_zone: TimeZone,
    ) -> ClientSink<'a> {
        let needs_description = self.is_simple && columns.is_some();
        let columns = columns.unwrap_or_default();
        ClientSink { destination: self, output, columns, time_zone, needs_description }
    }
}

pub struct ClientSink<'a> {
    destination: &'a mut Destination,
    output: &'a mut Output,
    columns: &'a [ResultColumn],
    time_zone: TimeZone,
    needs_description: bool,
}

impl ClientSink<'_> {
    /// Call this after a statement has succeeded, because it may have had no rows. A statement that
    /// fails before its first row sends no description.
    pub fn write_pending_description(&mut self) {
        if std::mem::take(&mut self.needs_description) {
            write_description(&mut self.output.buffer, self.columns, &self.destination.formats);
        }
    }
}

impl RowSink for ClientSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.write_pending_description();
        let Some(remaining_count) = self.destination.remaining_count.checked_sub(1) else {
            return match &mut self.destination.overflow {
                Overflow::Spool(writer) => writer.write_row(row),
                Overflow::Stop => Ok(()),
            };
        };
        self.destination.remaining_count = remaining_count;
        let row_offset = self.output.buffer.len();
        backend::write_row_message(&mut self.output.buffer, b'D', |output| {
            write_fields(output, row, self.columns, &self.destination.formats, &self.time_zone)
        })?;
        self.output.finish_row(row_offset)
    }

    fn get_fetch_limit(&self) -> u64 {
        match self.destination.overflow {
            Overflow::Spool(_) => u64::MAX,
            Overflow::Stop => self.destination.remaining_count,
        }
    }
}

/// The sink of a statement whose rows nobody reads.
pub struct DiscardSink;

impl RowSink for DiscardSink {
    fn write_row(&mut self, _row: &[Value]) -> SqlResult<()> {
        Ok(())
    }
}
