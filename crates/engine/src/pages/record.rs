//! The entries of SQLite's indexes, and their order.

use std::cmp::Ordering;

use celldb_sql_types::{Collation, StoredValue};

/// An iterator over the fields of an entry. The last is the rowid.
#[derive(Clone)]
pub(crate) struct Record<'a> {
    serial_types: &'a [u8],
    values: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Field<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

impl<'a> Record<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let header_size = usize::try_from(take_varint(&mut &*bytes)?).ok()?;
        let (mut serial_types, values) = bytes.split_at_checked(header_size)?;
        take_varint(&mut serial_types)?;
        Some(Self { serial_types, values })
    }

    pub fn get_rowid(self) -> Option<i64> {
        if let Field::Integer(rowid) = self.last()? { Some(rowid) } else { None }
    }
}

impl<'a> Iterator for Record<'a> {
    type Item = Field<'a>;

    fn next(&mut self) -> Option<Field<'a>> {
        const INTEGER_SIZES: [usize; 6] = [1, 2, 3, 4, 6, 8];
        let serial_type = usize::try_from(take_varint(&mut self.serial_types)?).ok()?;
        let mut take_bytes = |size: usize| self.values.split_off(..size);
        Some(match serial_type {
            0 => Field::Null,
            1..=6 => {
                let (&first, rest) = take_bytes(INTEGER_SIZES[serial_type - 1])?.split_first()?;
                let append_byte = |value: i64, &byte: &u8| value << 8 | i64::from(byte);
                Field::Integer(rest.iter().fold(first.cast_signed().into(), append_byte))
            }
            7 => Field::Real(f64::from_be_bytes(take_bytes(8)?.try_into().ok()?)),
            8 => Field::Integer(0),
            9 => Field::Integer(1),
            10 | 11 => return None,
            _ if serial_type.is_multiple_of(2) => Field::Blob(take_bytes((serial_type - 12) / 2)?),
            _ => Field::Text(take_bytes((serial_type - 13) / 2)?),
        })
    }
}

impl Field<'_> {
    /// The values of one column have one type, except for null and a float's NaN, which is a blob.
    pub fn compare(self, value: &StoredValue, collation: Collation) -> Option<Ordering> {
        match (self, value) {
            (Self::Null, StoredValue::Null) => Some(Ordering::Equal),
            (Self::Null, _) => Some(Ordering::Less),
            (_, StoredValue::Null) => Some(Ordering::Greater),
            (Self::Integer(left), StoredValue::Integer(right)) => Some(left.cmp(right)),
            (Self::Real(left), StoredValue::Real(right)) => left.partial_cmp(right),
            (Self::Text(left), StoredValue::Text(right)) => {
                Some(collation.compare(left, right.as_bytes()))
            }
            (Self::Blob(left), StoredValue::Blob(right)) => Some(left.cmp(right)),
            _ => None,
        }
    }
}

/// Removes an integer from `bytes`: up to eight bytes of 7 bits, and then one of 8 bits.
pub(super) fn take_varint(bytes: &mut &[u8]) -> Option<i64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | i64::from(byte & 0x7F);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | i64::from(*bytes.split_off_first()?))
}
