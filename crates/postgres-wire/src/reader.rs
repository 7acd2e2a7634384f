//! A bounds-checked cursor over the body of a message.

use celldb_sql_types::{SqlError, SqlResult, decode_utf8, sql_error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn get_remaining(&self) -> &'a [u8] {
        self.0
    }

    pub fn read_bytes(&mut self, length: usize) -> SqlResult<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(create_truncation_error)
    }

    pub fn read_array<const LENGTH: usize>(&mut self) -> SqlResult<[u8; LENGTH]> {
        let (array, rest) = self.0.split_first_chunk().ok_or_else(create_truncation_error)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn read_u8(&mut self) -> SqlResult<u8> {
        self.read_array().map(u8::from_be_bytes)
    }

    pub fn read_u64(&mut self) -> SqlResult<u64> {
        self.read_array().map(u64::from_be_bytes)
    }

    pub fn read_u16(&mut self) -> SqlResult<u16> {
        self.read_array().map(u16::from_be_bytes)
    }

    pub fn read_i32(&mut self) -> SqlResult<i32> {
        self.read_array().map(i32::from_be_bytes)
    }

    /// Reads a NUL-terminated UTF-8 string.
    pub fn read_string(&mut self) -> SqlResult<&'a str> {
        let length = self.0.iter().position(|&byte| byte == 0);
        let length =
            length.ok_or_else(|| sql_error!(PROTOCOL_VIOLATION, "invalid string in message"))?;
        decode_utf8(&self.read_bytes(length + 1)?[..length])
    }

    /// Reads a length-prefixed value. The length -1 means NULL.
    pub fn read_value(&mut self) -> SqlResult<Option<&'a [u8]>> {
        match self.read_i32()? {
            -1 => Ok(None),
            length => {
                let length = usize::try_from(length).map_err(|_| create_truncation_error())?;
                self.read_bytes(length).map(Some)
            }
        }
    }

    /// Fails if any bytes remain.
    pub fn finish(self) -> SqlResult<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        Err(sql_error!(PROTOCOL_VIOLATION, "invalid message format"))
    }
}

fn create_truncation_error() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "insufficient data left in message")
}
