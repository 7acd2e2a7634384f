//! Rows to CopyData messages.

use celldb_postgres_wire::Format;
use celldb_postgres_wire::backend::{self, CopyResponse};
use celldb_sql_executor::{ResultColumn, RowSink};
use celldb_sql_types::{
    Cost, SqlResult, TimeZone, Value, check_value_size, run_with_cost, write_text,
};

use super::fields::{write_csv_field, write_text_field};
use super::options::{CopyFormat, CopyOptions, Header};
use super::{BINARY_SIGNATURE, BINARY_TRAILER};
use crate::output::Output;
use crate::rows::{Formats, write_fields};

/// Sends one message per row, as PostgreSQL does. Some drivers rely on that.
pub struct CopyEncoder<'a> {
    output: &'a mut Output,
    options: CopyOptions,
    columns: &'a [ResultColumn],
    time_zone: TimeZone,
    /// Bytes that belong in front of the next message's content.
    prefix: Vec<u8>,
    content: Vec<u8>,
}

impl<'a> CopyEncoder<'a> {
    /// Sends CopyOutResponse and any header.
    pub fn begin(
        output: &'a mut Output,
        options: CopyOptions,
        columns: &'a [ResultColumn],
        time_zone: TimeZone,
    ) -> SqlResult<Self> {
        backend::write_copy_response(
            &mut output.buffer,
            CopyResponse::Out,
            options.get_wire_format(),
            columns.len(),
        );
        let prefix = if options.format == CopyFormat::Binary {
            [BINARY_SIGNATURE, &[0; 8]].concat()
        } else {
            Vec::new()
        };
        let mut encoder = Self { output, options, columns, time_zone, prefix, content: Vec::new() };
        if encoder.options.header == Header::Present {
            let names: Vec<_> =
                columns.iter().map(|column| Value::Text(column.name.clone())).collect();
            encoder.write_line(&names, true)?;
        }
        Ok(encoder)
    }

    pub fn finish(self) {
        if self.options.format == CopyFormat::Binary {
            backend::write_message(&mut self.output.buffer, b'd', |output| {
                output.extend(self.prefix.into_iter().chain(BINARY_TRAILER.to_be_bytes()));
            });
        }
    }

    fn write_line(&mut self, row: &[Value], is_header: bool) -> SqlResult<()> {
        let Self { options, content, time_zone, .. } = self;
        backend::write_row_message(&mut self.output.buffer, b'd', |output| {
            let start = output.len();
            for (index, value) in row.iter().enumerate() {
                check_value_size(output.len() - start)?;
                if index > 0 {
                    output.push(options.delimiter);
                }
                if matches!(value, Value::Null) {
                    output.extend_from_slice(options.null_text.as_bytes());
                    continue;
                }
                content.clear();
                write_text(value, time_zone, content);
                run_with_cost(Cost::of_bytes(content.len()), || match options.format {
                    CopyFormat::Csv => write_csv_field(
                        output,
                        content,
                        options,
                        !is_header && options.force_quote[index],
                    ),
                    _ => write_text_field(output, content, options),
                });
            }
            output.push(b'\n');
            Ok(())
        })
    }
}

impl RowSink for CopyEncoder<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        let row_offset = self.output.buffer.len();
        if self.options.format == CopyFormat::Binary {
            backend::write_row_message(&mut self.output.buffer, b'd', |output| {
                output.append(&mut self.prefix);
                write_fields(
                    output,
                    row,
                    self.columns,
                    &Formats::All(Format::Binary),
                    &self.time_zone,
                )
            })?;
        } else {
            self.write_line(row, false)?;
        }
        self.output.finish_row(row_offset)
    }
}
