//! CopyData messages to rows. A message may end anywhere in a row.

use std::ops::Range;

use super::fields::{read_csv_field, read_text_field};
use super::options::{CopyFormat, CopyOptions, Header};
use super::{BINARY_SIGNATURE, BINARY_TRAILER, END_MARKER};
use celldb_postgres_wire::{MAX_MESSAGE_BYTES, Reader};
use celldb_sql_executor::ResultColumn;
use celldb_sql_types::{SqlError, SqlResult, TimeContext, Type, Value, parse_text, sql_error};
use memchr::{memchr2, memchr3};

use crate::binary_rows::parse_binary_parameter;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Section {
    Header,
    Rows,
    /// After the end marker or the trailer.
    End,
}

/// How far the search for the end of a line has got, so that no byte is scanned twice.
#[derive(Default)]
struct LineScan {
    length: usize,
    is_in_quotes: bool,
    is_escaped: bool,
}

/// The line of a row, for error messages.
#[derive(Clone, Copy)]
pub struct RowLocation {
    line_number: u64,
    has_byte_order_mark: bool,
}

impl RowLocation {
    /// Adds the number of the line to `error`.
    pub fn locate_error(self, mut error: SqlError) -> SqlError {
        error.hint.get_or_insert_with(|| {
            let cause = if self.has_byte_order_mark {
                " Remove the byte order mark at its start."
            } else {
                ""
            };
            format!("The error is in line {} of the COPY data.{cause}", self.line_number)
        });
        error
    }
}

pub struct CopyDecoder {
    options: CopyOptions,
    columns: Vec<ResultColumn>,
    time_context: Box<dyn TimeContext>,
    input: Vec<u8>,
    /// The start of the first row in `input` that has not been read.
    offset: usize,
    has_all_input: bool,
    section: Section,
    scan: LineScan,
    /// The terminator of the first line, which all lines must have.
    terminator: Option<&'static str>,
    line_number: u64,
    /// The current line starts with U+FEFF, which is data, as in PostgreSQL.
    has_byte_order_mark: bool,
    content: Vec<u8>,
}

impl CopyDecoder {
    pub fn new(
        options: CopyOptions,
        columns: Vec<ResultColumn>,
        time_context: impl TimeContext + 'static,
    ) -> Self {
        let has_header = options.format == CopyFormat::Binary || options.header != Header::Absent;
        Self {
            options,
            columns,
            time_context: Box::new(time_context),
            input: Vec::new(),
            offset: 0,
            has_all_input: false,
            section: if has_header { Section::Header } else { Section::Rows },
            scan: LineScan::default(),
            terminator: None,
            line_number: 0,
            has_byte_order_mark: false,
            content: Vec::new(),
        }
    }

    /// Call this only once [`read_row`](Self::read_row) has returned `false`.
    pub fn add_input(&mut self, data: &[u8]) -> SqlResult<()> {
        self.input.drain(..std::mem::take(&mut self.offset));
        if self.input.len() > MAX_MESSAGE_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a COPY row exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
            ));
        }
        self.input.extend_from_slice(data);
        Ok(())
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.input.capacity() + self.content.capacity()
    }

    pub fn end_input(&mut self) {
        self.has_all_input = true;
    }

    /// Replaces `row` with the next row. Returns `false` if the input holds no further whole row.
    pub fn read_row(&mut self, row: &mut Vec<Value>) -> SqlResult<bool> {
        let result = match self.options.format {
            CopyFormat::Binary => self.read_binary_row(row),
            CopyFormat::Text | CopyFormat::Csv => self.read_line_row(row),
        };
        result.map_err(|error| self.get_location().locate_error(error))
    }

    /// Returns the location of the last row that was read.
    pub fn get_location(&self) -> RowLocation {
        RowLocation { line_number: self.line_number, has_byte_order_mark: self.has_byte_order_mark }
    }

    fn read_line_row(&mut self, row: &mut Vec<Value>) -> SqlResult<bool> {
        while self.section != Section::End {
            let Some((line, terminator)) = self.take_line() else {
                if self.has_all_input {
                    self.end_rows(row)?;
                }
                return Ok(false);
            };
            self.line_number += 1;
            self.has_byte_order_mark = self.input[line.clone()].starts_with("\u{feff}".as_bytes());
            self.check_terminator(terminator)?;
            let is_csv_value = self.options.format == CopyFormat::Csv && terminator.is_empty();
            if self.input[line.clone()] == *END_MARKER && !is_csv_value {
                self.end_rows(row)?;
            } else if self.section == Section::Rows {
                return self.parse_line(line, row).map(|()| true);
            } else {
                self.check_header(line, row)?;
                self.section = Section::Rows;
            }
        }
        self.offset = self.input.len();
        Ok(false)
    }

    /// As in PostgreSQL, a missing header counts as an empty line.
    fn end_rows(&mut self, row: &mut Vec<Value>) -> SqlResult<()> {
        if self.section == Section::Header {
            self.check_header(0..0, row)?;
        }
        self.section = Section::End;
        Ok(())
    }

    /// Returns the range of the next line in `input`, and its terminator, which is empty at the end
    /// of the input.
    fn take_line(&mut self) -> Option<(Range<usize>, &'static str)> {
        let CopyOptions { format, quote, escape, .. } = self.options;
        let (start, scan) = (self.offset, &mut self.scan);
        loop {
            if !scan.is_escaped {
                let rest = &self.input[start + scan.length..];
                scan.length += match (format, scan.is_in_quotes) {
                    (CopyFormat::Text, _) => memchr3(b'\n', b'\r', b'\\', rest),
                    (_, false) => memchr3(b'\n', b'\r', quote, rest),
                    (_, true) => memchr2(quote, escape, rest),
                }
                .unwrap_or(rest.len());
            }
            let Some(&byte) = self.input.get(start + scan.length) else { break };
            if std::mem::take(&mut scan.is_escaped) {
                // The byte has no special meaning.
            } else if matches!(byte, b'\n' | b'\r') && !scan.is_in_quotes {
                break;
            } else if format == CopyFormat::Text {
                scan.is_escaped = byte == b'\\';
            } else if byte == quote {
                scan.is_in_quotes = !scan.is_in_quotes;
            } else {
                scan.is_escaped = scan.is_in_quotes && byte == escape;
            }
            scan.length += 1;
        }
        let terminator = match &self.input[start + scan.length..] {
            [] | [b'\r'] if !self.has_all_input => return None,
            [] if scan.length == 0 => return None,
            [] => "",
            [b'\r', b'\n', ..] => "\r\n",
            [b'\r', ..] => "\r",
            _ => "\n",
        };
        let length = std::mem::take(scan).length;
        self.offset += length + terminator.len();
        Some((start..start + length, terminator))
    }

    fn check_terminator(&mut self, terminator: &'static str) -> SqlResult<()> {
        let expected = *self.terminator.get_or_insert(terminator);
        if terminator.is_empty() || terminator == expected {
            return Ok(());
        }
        Err(sql_error!(
            BAD_COPY_FILE_FORMAT,
            "the line ends with {terminator:?}, but the first line ends with {expected:?}"
        ))
    }

    fn check_header(&mut self, line: Range<usize>, names: &mut Vec<Value>) -> SqlResult<()> {
        if self.options.header != Header::Match {
            return Ok(());
        }
        self.parse_line(line, names)?;
        match self
            .columns
            .iter()
            .zip(names)
            .find(|(column, name)| !matches!(name, Value::Text(name) if *name == column.name))
        {
            Some((column, _)) => Err(sql_error!(
                BAD_COPY_FILE_FORMAT,
                "column name mismatch in header line: expected \"{}\"",
                column.name
            )),
            None => Ok(()),
        }
    }

    fn parse_line(&mut self, line: Range<usize>, row: &mut Vec<Value>) -> SqlResult<()> {
        let mut line = &self.input[line];
        let mut is_finished = self.columns.is_empty() && line.is_empty();
        row.clear();
        for (index, column) in self.columns.iter().enumerate() {
            if is_finished {
                return Err(sql_error!(
                    BAD_COPY_FILE_FORMAT,
                    "missing data for column \"{}\"",
                    column.name
                ));
            }
            self.content.clear();
            let field = match self.options.format {
                CopyFormat::Csv => {
                    read_csv_field(&mut line, &self.options, index, &mut self.content)?
                }
                _ => read_text_field(&mut line, &self.options, &mut self.content)?,
            };
            is_finished = field.is_last;
            if !is_finished && index + 1 == self.columns.len() {
                break;
            }
            let is_text = self.section == Section::Header || column.fields.is_some();
            let data_type = if is_text { Type::Text } else { column.data_type };
            row.push(match field.is_null {
                true => Value::Null,
                false => parse_text(
                    &self.options.encoding.decode_field(&self.content)?,
                    data_type,
                    &*self.time_context,
                )?,
            });
        }
        if is_finished {
            Ok(())
        } else {
            Err(sql_error!(BAD_COPY_FILE_FORMAT, "extra data after last expected column"))
        }
    }

    fn read_binary_row(&mut self, row: &mut Vec<Value>) -> SqlResult<bool> {
        loop {
            let input = &self.input[self.offset..];
            if input.is_empty() && self.section != Section::Header {
                return Ok(false);
            }
            let length = match self.section {
                Section::Header => measure_binary_header(input)?,
                Section::Rows => measure_binary_row(input, self.columns.len())?,
                Section::End => {
                    return Err(sql_error!(
                        BAD_COPY_FILE_FORMAT,
                        "received copy data after EOF marker"
                    ));
                }
            };
            let Some(length) = length else {
                return if self.has_all_input {
                    Err(sql_error!(BAD_COPY_FILE_FORMAT, "unexpected EOF in COPY data"))
                } else {
                    Ok(false)
                };
            };
            self.offset += length;
            let mut reader = Reader::new(input);
            if self.section == Section::Header {
                self.section = Section::Rows;
            } else if reader.read_u16()? == BINARY_TRAILER {
                self.section = Section::End;
            } else {
                self.line_number += 1;
                row.clear();
                for column in &self.columns {
                    row.push(
                        reader.read_value()?.map_or(Ok(Value::Null), |bytes| {
                            parse_binary_parameter(bytes, column)
                        })?,
                    );
                }
                return Ok(true);
            }
        }
    }
}

/// Returns the length of the header at the start of `input`, or `None` if it is incomplete.
fn measure_binary_header(input: &[u8]) -> SqlResult<Option<usize>> {
    let mut reader = Reader::new(input);
    let Ok(signature) = reader.read_bytes(BINARY_SIGNATURE.len()) else { return Ok(None) };
    let Ok(flags) = reader.read_i32() else { return Ok(None) };
    // The upper 16 flags mark changes that a reader must understand.
    if signature != BINARY_SIGNATURE || flags >> 16 != 0 {
        return Err(sql_error!(
            BAD_COPY_FILE_FORMAT,
            "COPY file signature or flags not recognized"
        ));
    }
    Ok(skip_binary_field(&mut reader)?.then(|| input.len() - reader.get_remaining().len()))
}

/// Like [`measure_binary_header`], for a row or the trailer.
fn measure_binary_row(input: &[u8], column_count: usize) -> SqlResult<Option<usize>> {
    let mut reader = Reader::new(input);
    let field_count = match reader.read_u16() {
        Err(_) => return Ok(None),
        Ok(BINARY_TRAILER) => 0,
        Ok(count) if usize::from(count) == column_count => count,
        Ok(count) => {
            return Err(sql_error!(
                BAD_COPY_FILE_FORMAT,
                "row field count is {count}, expected {column_count}"
            ));
        }
    };
    for _ in 0..field_count {
        if !skip_binary_field(&mut reader)? {
            return Ok(None);
        }
    }
    Ok(Some(input.len() - reader.get_remaining().len()))
}

/// Returns `false` if the field is incomplete.
fn skip_binary_field(reader: &mut Reader<'_>) -> SqlResult<bool> {
    match reader.read_i32() {
        Ok(length @ ..-1) => Err(sql_error!(BAD_COPY_FILE_FORMAT, "invalid field size {length}")),
        Ok(length) => Ok(reader.read_bytes(length.max(0) as usize).is_ok()),
        Err(_) => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use celldb_postgres_wire::backend::CopyResponse;
    use celldb_sql_types::{FixedTimeContext, TimeZone, Timestamp};

    use super::*;

    #[test]
    fn names_a_byte_order_mark_in_the_hint() {
        for (data, expected) in [("\u{feff}1\n", true), ("1\n", false)] {
            let options = CopyOptions::parse(&[], &[], CopyResponse::In).unwrap();
            let context =
                FixedTimeContext { time_zone: TimeZone::default(), transaction_time: Timestamp(0) };
            let mut decoder = CopyDecoder::new(options, Vec::new(), context);
            decoder.add_input(data.as_bytes()).unwrap();
            let hint = decoder.read_row(&mut Vec::new()).unwrap_err().hint.clone().unwrap();
            assert_eq!(hint.contains("byte order mark"), expected, "{hint}");
        }
    }
}
