//! Messages from an authenticated client.

use celldb_sql_types::{SqlError, SqlResult, sql_error};

use crate::{Format, Frame, Reader};

/// An encoded Sync message.
pub const SYNC_MESSAGE: &[u8] = b"S\0\0\0\x04";
/// As a request of an idle session, it has no effect and no output.
pub const FLUSH_MESSAGE: &[u8] = b"H\0\0\0\x04";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrontendMessage<'a> {
    Query(&'a str),
    Parse(Parse<'a>),
    Bind(Bind<'a>),
    Describe(Target<'a>),
    /// A `row_limit` of `None` means all rows.
    Execute {
        portal: &'a str,
        row_limit: Option<u64>,
    },
    Close(Target<'a>),
    Sync,
    Flush,
    CopyData(&'a [u8]),
    CopyDone,
    CopyFail(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parse<'a> {
    pub name: &'a str,
    pub text: &'a str,
    parameter_oids: &'a [[u8; 4]],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: FormatCodes<'a>,
    pub parameter_count: usize,
    values: Reader<'a>,
    pub result_formats: FormatCodes<'a>,
}

/// No code (all text), one code for all values, or one code for each value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormatCodes<'a>(&'a [[u8; 2]]);

impl<'a> FrontendMessage<'a> {
    pub fn decode(frame: Frame<'a>) -> SqlResult<Self> {
        let mut reader = Reader::new(frame.body);
        let message = match frame.tag {
            b'Q' => Self::Query(reader.read_string()?),
            b'P' => Self::Parse(Parse::read(&mut reader)?),
            b'B' => Self::Bind(Bind::read(&mut reader)?),
            b'D' => Self::Describe(Target::read(&mut reader)?),
            b'E' => Self::Execute {
                portal: reader.read_string()?,
                row_limit: u64::try_from(reader.read_i32()?).ok().filter(|&limit| limit > 0),
            },
            b'C' => Self::Close(Target::read(&mut reader)?),
            b'S' => Self::Sync,
            b'H' => Self::Flush,
            b'd' => return Ok(Self::CopyData(frame.body)),
            b'c' => Self::CopyDone,
            b'f' => Self::CopyFail(reader.read_string()?),
            b'F' => return Err(SqlError::unsupported("the FunctionCall message")),
            tag => {
                return Err(sql_error!(PROTOCOL_VIOLATION, "invalid frontend message type {tag}"));
            }
        };
        reader.finish()?;
        Ok(message)
    }
}

impl<'a> Target<'a> {
    fn read(reader: &mut Reader<'a>) -> SqlResult<Self> {
        match reader.read_array()? {
            [b'S'] => reader.read_string().map(Self::Statement),
            [b'P'] => reader.read_string().map(Self::Portal),
            [kind] => Err(sql_error!(PROTOCOL_VIOLATION, "invalid message subtype {kind}")),
        }
    }
}

impl<'a> Parse<'a> {
    fn read(reader: &mut Reader<'a>) -> SqlResult<Self> {
        let (name, text) = (reader.read_string()?, reader.read_string()?);
        Ok(Self { name, text, parameter_oids: read_list(reader)? })
    }

    /// Iterates over the declared parameter types. The OID 0 asks for inference.
    pub fn list_parameter_oids(&self) -> impl Iterator<Item = u32> + use<'a> {
        self.parameter_oids.iter().copied().map(u32::from_be_bytes)
    }
}

impl<'a> Bind<'a> {
    fn read(reader: &mut Reader<'a>) -> SqlResult<Self> {
        let (portal, statement) = (reader.read_string()?, reader.read_string()?);
        let parameter_formats = FormatCodes::read(reader)?;
        let parameter_count = reader.read_u16()?.into();
        parameter_formats.check_count(parameter_count, "parameter")?;
        let values = *reader;
        for _ in 0..parameter_count {
            reader.read_value()?;
        }
        let result_formats = FormatCodes::read(reader)?;
        Ok(Self { portal, statement, parameter_formats, parameter_count, values, result_formats })
    }

    /// Iterates over the parameter values. `None` is NULL.
    pub fn list_values(&self) -> impl Iterator<Item = Option<&'a [u8]>> + use<'a> {
        let mut values = self.values;
        (0..self.parameter_count).map_while(move |_| values.read_value().ok())
    }
}

impl<'a> FormatCodes<'a> {
    fn read(reader: &mut Reader<'a>) -> SqlResult<Self> {
        let codes = read_list(reader)?;
        match codes.iter().copied().map(i16::from_be_bytes).find(|code| !matches!(code, 0 | 1)) {
            Some(code) => {
                Err(sql_error!(INVALID_PARAMETER_VALUE, "unsupported format code: {code}"))
            }
            None => Ok(Self(codes)),
        }
    }

    /// Fails unless the codes can apply to `value_count` values of the `kind` that the error names.
    pub fn check_count(&self, value_count: usize, kind: &str) -> SqlResult<()> {
        let code_count = self.0.len();
        if code_count <= 1 || code_count == value_count {
            return Ok(());
        }
        Err(sql_error!(
            PROTOCOL_VIOLATION,
            "bind message has {code_count} {kind} formats but {value_count} {kind}s"
        ))
    }

    pub fn get_format(&self, index: usize) -> Format {
        match self.0.get(index).or(self.0.first()) {
            Some([0, 1]) => Format::Binary,
            _ => Format::Text,
        }
    }

    /// Returns the format of every value if they all have the same.
    pub fn find_common_format(&self) -> Option<Format> {
        self.0.windows(2).all(|pair| pair[0] == pair[1]).then(|| self.get_format(0))
    }
}

/// Reads a 16-bit count and that many items of `SIZE` bytes.
fn read_list<'a, const SIZE: usize>(reader: &mut Reader<'a>) -> SqlResult<&'a [[u8; SIZE]]> {
    let count = usize::from(reader.read_u16()?);
    Ok(reader.read_bytes(count * SIZE)?.as_chunks().0)
}
