//! Records: a header with the *serial type* of each field, followed by the fields.

use std::cmp::Ordering;

use celldb_sql_types::{Collation, SqlError, SqlResult, StoredValue, sql_error};

use crate::varint::{get_varint_size, put_varint, take_varint};

const REAL_TYPE: u64 = 7;
const ZERO_TYPE: u64 = 8;
const ONE_TYPE: u64 = 9;
const FIRST_BLOB_TYPE: u64 = 12;
const FIRST_TEXT_TYPE: u64 = 13;
const FIXED_SIZES: [u8; FIRST_BLOB_TYPE as usize] = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0];

/// A borrowed [`StoredValue`] whose text has not been validated.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Field<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

/// How an index sorts one field of its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FieldOrder {
    pub collation: Collation,
    pub is_descending: bool,
}

impl FieldOrder {
    pub const BINARY: Self = Self { collation: Collation::Binary, is_descending: false };

    /// In ascending order, nulls precede numbers, texts and blobs.
    #[inline(always)]
    pub fn compare_fields(self, left: Field, right: Field) -> Ordering {
        let ordering = match (left, right) {
            (Field::Integer(left), Field::Integer(right)) => left.cmp(&right),
            (Field::Text(left), Field::Text(right)) if self.collation == Collation::Binary => {
                left.cmp(right)
            }
            _ => compare_other_fields(left, right, self.collation),
        };
        if self.is_descending { ordering.reverse() } else { ordering }
    }
}

fn compare_other_fields(left: Field, right: Field, collation: Collation) -> Ordering {
    use Field::*;
    let compare_reals = |left: f64, right: f64| left.partial_cmp(&right).unwrap_or(Ordering::Equal);
    let compare_numbers = |integer: i64, real: f64| {
        compare_reals(integer as f64, real).then(i128::from(integer).cmp(&(real as i128)))
    };
    let get_rank = |field| match field {
        Null => 0,
        Integer(_) | Real(_) => 1,
        Text(_) => 2,
        Blob(_) => 3,
    };
    match (left, right) {
        (Text(left), Text(right)) => collation.compare(left, right),
        (Blob(left), Blob(right)) => left.cmp(right),
        (Real(left), Real(right)) => compare_reals(left, right),
        (Integer(left), Real(right)) => compare_numbers(left, right),
        (Real(left), Integer(right)) => compare_numbers(right, left).reverse(),
        _ => get_rank(left).cmp(&get_rank(right)),
    }
}

impl<'a> From<&'a StoredValue<'_>> for Field<'a> {
    #[inline]
    fn from(value: &'a StoredValue) -> Self {
        match value {
            StoredValue::Null => Self::Null,
            StoredValue::Integer(integer) => Self::Integer(*integer),
            StoredValue::Real(real) => Self::Real(*real),
            StoredValue::Text(text) => Self::Text(text.as_bytes()),
            StoredValue::Blob(bytes) => Self::Blob(bytes),
        }
    }
}

impl<'a> Field<'a> {
    #[inline]
    pub fn to_stored_value(self) -> SqlResult<StoredValue<'a>> {
        Ok(match self {
            Self::Null => StoredValue::Null,
            Self::Integer(integer) => StoredValue::Integer(integer),
            Self::Real(real) => StoredValue::Real(real),
            Self::Text(bytes) => {
                StoredValue::Text(str::from_utf8(bytes).map_err(|_| create_record_error())?.into())
            }
            Self::Blob(bytes) => StoredValue::Blob(bytes.into()),
        })
    }

    pub fn to_owned_value(self) -> SqlResult<StoredValue<'static>> {
        Ok(match self.to_stored_value()? {
            StoredValue::Null => StoredValue::Null,
            StoredValue::Integer(integer) => StoredValue::Integer(integer),
            StoredValue::Real(real) => StoredValue::Real(real),
            StoredValue::Text(text) => StoredValue::Text(text.into_owned().into()),
            StoredValue::Blob(bytes) => StoredValue::Blob(bytes.into_owned().into()),
        })
    }

    #[inline]
    fn get_serial_type(self) -> u64 {
        match self {
            Self::Null => 0,
            Self::Integer(0) => ZERO_TYPE,
            Self::Integer(1) => ONE_TYPE,
            Self::Integer(integer) => {
                const TYPES_BY_SIZE: [u64; 8] = [1, 2, 3, 4, 5, 5, 6, 6];
                let magnitude_bits = i64::BITS - (integer ^ (integer >> 63)).leading_zeros();
                TYPES_BY_SIZE[magnitude_bits as usize / 8]
            }
            Self::Real(_) => REAL_TYPE,
            Self::Text(bytes) => FIRST_TEXT_TYPE + 2 * bytes.len() as u64,
            Self::Blob(bytes) => FIRST_BLOB_TYPE + 2 * bytes.len() as u64,
        }
    }
}

#[inline(always)]
fn get_field_size(serial_type: u64) -> usize {
    match FIXED_SIZES.get(serial_type as usize) {
        Some(&size) => size.into(),
        None => ((serial_type - FIRST_BLOB_TYPE) / 2) as usize,
    }
}

/// Appends the record with `fields` to `output`.
pub fn encode_record(fields: &[Field], output: &mut Vec<u8>) {
    let (mut types_size, mut body_size) = (0, 0);
    for serial_type in fields.iter().map(|field| field.get_serial_type()) {
        types_size += get_varint_size(serial_type);
        body_size += get_field_size(serial_type);
    }
    // The size of the header includes its own encoding.
    let add_size_prefix = |size: usize| types_size + get_varint_size(size as u64);
    let header_size = add_size_prefix(add_size_prefix(types_size));
    output.reserve(header_size + body_size);
    put_varint(output, header_size as u64);
    fields.iter().for_each(|field| put_varint(output, field.get_serial_type()));
    for field in fields {
        match field {
            Field::Null => {}
            Field::Integer(integer) => {
                let size = get_field_size(field.get_serial_type());
                output.extend_from_slice(&integer.to_be_bytes()[size_of::<i64>() - size..]);
            }
            Field::Real(real) => output.extend_from_slice(&real.to_be_bytes()),
            Field::Text(bytes) | Field::Blob(bytes) => output.extend_from_slice(bytes),
        }
    }
}

/// Reads the fields of a record from first to last.
#[derive(Clone)]
pub struct RecordReader<'a> {
    serial_types: &'a [u8],
    body: &'a [u8],
}

impl<'a> RecordReader<'a> {
    #[inline(always)]
    pub fn new(record: &'a [u8]) -> SqlResult<Self> {
        Self::parse_header(record).ok_or_else(create_record_error)
    }

    #[inline(always)]
    fn parse_header(record: &'a [u8]) -> Option<Self> {
        let mut rest = record;
        let (header, body) = record.split_at_checked(take_varint(&mut rest)? as usize)?;
        Some(Self { serial_types: header.get(record.len() - rest.len()..)?, body })
    }

    /// Returns whether `prefix`, the start of a record, contains its first `field_count` fields.
    pub fn has_whole_fields(prefix: &'a [u8], field_count: usize) -> bool {
        Self::parse_header(prefix)
            .is_some_and(|mut reader| (0..field_count).all(|_| reader.take_field().is_some()))
    }

    #[inline(always)]
    pub fn has_field(&self) -> bool {
        !self.serial_types.is_empty()
    }

    /// Fails if the record has no further field.
    #[inline(always)]
    pub fn read_field(&mut self) -> SqlResult<Field<'a>> {
        let body = self.body;
        let (serial_type, bytes) = self.take_field().ok_or_else(create_record_error)?;
        let read_integer = || match body.first_chunk() {
            Some(&word) => i64::from_be_bytes(word) >> (64 - 8 * bytes.len()),
            None => (bytes[1..].iter())
                .fold(i64::from(bytes[0] as i8), |value, &byte| value << 8 | i64::from(byte)),
        };
        Ok(match serial_type {
            0 => Field::Null,
            1..REAL_TYPE => Field::Integer(read_integer()),
            REAL_TYPE => Field::Real(f64::from_bits(read_integer() as u64)),
            ZERO_TYPE => Field::Integer(0),
            ONE_TYPE => Field::Integer(1),
            10 | 11 => return Err(create_record_error()),
            _ if serial_type % 2 == FIRST_TEXT_TYPE % 2 => Field::Text(bytes),
            _ => Field::Blob(bytes),
        })
    }

    #[inline(always)]
    pub fn skip_field(&mut self) -> SqlResult<()> {
        self.take_field().map(drop).ok_or_else(create_record_error)
    }

    #[inline(always)]
    fn take_field(&mut self) -> Option<(u64, &'a [u8])> {
        let serial_type = take_varint(&mut self.serial_types)?;
        let bytes;
        (bytes, self.body) = self.body.split_at_checked(get_field_size(serial_type))?;
        Some((serial_type, bytes))
    }

    /// Returns the remaining fields.
    pub fn read_fields<C: FromIterator<Field<'a>>>(mut self) -> SqlResult<C> {
        std::iter::from_fn(|| self.has_field().then(|| self.read_field())).collect()
    }
}

/// Compares the leading fields of `record` with `prefix`. Fields past `orders` are binary ascending.
#[inline]
pub fn compare_record<'a>(
    record: &[u8],
    prefix: impl IntoIterator<Item = Field<'a>>,
    orders: &[FieldOrder],
) -> SqlResult<Ordering> {
    let mut reader = RecordReader::new(record)?;
    for (index, field) in prefix.into_iter().enumerate() {
        let order = orders.get(index).unwrap_or(&FieldOrder::BINARY);
        let ordering = order.compare_fields(reader.read_field()?, field);
        if ordering.is_ne() {
            return Ok(ordering);
        }
    }
    Ok(Ordering::Equal)
}

/// Returns the last field of `record`, which in an index of a table is the rowid.
#[inline]
pub fn read_last_integer(record: &[u8]) -> SqlResult<i64> {
    let RecordReader { serial_types, body } = RecordReader::new(record)?;
    if let Some(serial_types @ [serial_type]) = serial_types.last_chunk()
        && let Some(offset) = body.len().checked_sub(get_field_size((*serial_type).into()))
        && let Field::Integer(integer) =
            (RecordReader { serial_types, body: &body[offset..] }).read_field()?
    {
        return Ok(integer);
    }
    Err(create_record_error())
}

#[cold]
fn create_record_error() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a stored record is malformed")
}
