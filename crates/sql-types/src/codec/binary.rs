//! The binary format of the wire protocol and of COPY.

use super::text::write_display;
use crate::datetime::MICROS_PER_DAY;
use crate::{
    Cost, Date, FixedTimeContext, Interval, Numeric, Range, SqlError, SqlResult, TimeZone,
    Timestamp, Type, Value, decode_utf8, parse_text, run_with_cost,
};

const JSONB_VERSION: u8 = 1;

/// A cursor over the bytes of one value.
pub(crate) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_slice(&mut self, length: usize) -> SqlResult<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(create_truncation_error)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> SqlResult<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or_else(create_truncation_error)?;
        self.0 = rest;
        Ok(*bytes)
    }

    pub(crate) fn read_i32(&mut self) -> SqlResult<i32> {
        self.read_array().map(i32::from_be_bytes)
    }

    pub(crate) fn read_i64(&mut self) -> SqlResult<i64> {
        self.read_array().map(i64::from_be_bytes)
    }

    fn read_counted_slice(&mut self) -> SqlResult<Option<&'a [u8]>> {
        match self.read_i32()? {
            -1 => Ok(None),
            size => self.read_slice(size.cast_unsigned() as usize).map(Some),
        }
    }

    fn read_remainder(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }
}

fn create_truncation_error() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "insufficient data left in message")
}

pub(crate) fn create_format_error(data_type: Type) -> SqlError {
    sql_error!(INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type {data_type}")
}

/// Parses a non-null value. An enum label is validated later, when it is cast or stored.
pub fn parse_binary(bytes: &[u8], data_type: Type) -> SqlResult<Value> {
    let mut reader = Reader(bytes);
    let cost = Cost::of_parsing(bytes.len(), data_type);
    let value = run_with_cost(cost, || read_value(&mut reader, data_type))?;
    if reader.0.is_empty() { Ok(value) } else { Err(create_format_error(data_type)) }
}

fn read_value(reader: &mut Reader, data_type: Type) -> SqlResult<Value> {
    Ok(match data_type {
        Type::Bool => Value::Bool(reader.read_array()? != [0]),
        Type::Int2 => Value::Int(i16::from_be_bytes(reader.read_array()?).into()),
        Type::Int4 => Value::Int(reader.read_i32()?.into()),
        Type::Int8 => Value::Int(reader.read_i64()?),
        Type::Xid8 => match reader.read_i64()? {
            ..0 => return Err(SqlError::unsupported("an xid8 of 2^63 or more")),
            id => Value::Int(id),
        },
        _ if data_type.is_object_id() => Value::Int(reader.read_i32()?.cast_unsigned().into()),
        Type::Numeric => Value::Numeric(Numeric::read_binary(reader)?),
        Type::Float4 => Value::Float4(f32::from_be_bytes(reader.read_array()?)),
        Type::Float8 => Value::Float8(f64::from_be_bytes(reader.read_array()?)),
        Type::Char if reader.0 == [0] => reader.read_slice(1).map(|_| "".into())?,
        Type::Bytea => Value::Bytea(reader.read_remainder().to_vec()),
        Type::Uuid => Value::Uuid(reader.read_array()?),
        Type::PgLsn => Value::Lsn(crate::PgLsn(u64::from_be_bytes(reader.read_array()?))),
        Type::PgSnapshot => {
            let snapshot = crate::IdSnapshot::read_binary(reader)?;
            Value::Text(snapshot.ok_or_else(|| create_format_error(data_type))?.to_string())
        }
        Type::Inet => Value::Inet(
            crate::Inet::parse_binary(reader.read_remainder())
                .ok_or_else(|| create_format_error(data_type))?,
        ),
        Type::Date => match Date(reader.read_i32()?) {
            date if date.is_finite() => Value::Date(Date::new(date.0.into())?),
            infinity => Value::Date(infinity),
        },
        Type::Time => match reader.read_i64()? {
            micros @ 0..=MICROS_PER_DAY => Value::Time(micros),
            _ => return Err(sql_error!(DATETIME_FIELD_OVERFLOW, "time out of range")),
        },
        Type::Timestamp => Value::Timestamp(read_timestamp(reader)?),
        Type::Timestamptz => Value::Timestamptz(read_timestamp(reader)?),
        Type::Interval => {
            let (micros, days) = (reader.read_i64()?, reader.read_i32()?);
            Value::Interval(Interval::new(reader.read_i32()?.into(), days.into(), micros.into())?)
        }
        Type::Array(element) => Value::Array(read_elements(reader, element.get_type())?),
        _ if data_type.get_subtype().is_some() => {
            Value::Range(Range::read_binary(reader, data_type)?.into())
        }
        _ => {
            if matches!(data_type, Type::Jsonb | Type::Jsonpath)
                && reader.read_array()? != [JSONB_VERSION]
            {
                return Err(create_format_error(data_type));
            }
            // The remaining types are sent as text, and none of them reads the context.
            let context =
                FixedTimeContext { time_zone: TimeZone::default(), transaction_time: Timestamp(0) };
            parse_text(decode_utf8(reader.read_remainder())?, data_type, &context)?
        }
    })
}

fn read_timestamp(reader: &mut Reader) -> SqlResult<Timestamp> {
    let timestamp = Timestamp(reader.read_i64()?);
    if timestamp.is_finite() { Timestamp::new(timestamp.0.into()) } else { Ok(timestamp) }
}

fn read_elements(reader: &mut Reader, element_type: Type) -> SqlResult<Vec<Value>> {
    let length = read_array_header(reader, element_type.get_oid())?;
    (0..length).map(|_| read_counted_value(reader, element_type)).collect()
}

/// Fails if the type OID in binary data contradicts `expected_oid`. As in PostgreSQL, the OID of a
/// user's type may come from another database.
fn check_type_oid(reader: &mut Reader, expected_oid: u32, subject: &str) -> SqlResult<()> {
    const FIRST_VARIABLE_OID: u32 = 10_000;
    let oid = reader.read_i32()?.cast_unsigned();
    if oid == expected_oid || oid.max(expected_oid) >= FIRST_VARIABLE_OID {
        return Ok(());
    }
    Err(sql_error!(
        DATATYPE_MISMATCH,
        "binary data has {subject} type {oid} instead of expected {expected_oid}"
    ))
}

/// Returns the bytes of each element of an array of the type `element_oid`, or `None` for a null.
pub fn split_binary_array(bytes: &[u8], element_oid: u32) -> SqlResult<Vec<Option<&[u8]>>> {
    let mut reader = Reader(bytes);
    let length = read_array_header(&mut reader, element_oid)?;
    let elements = (0..length).map(|_| reader.read_counted_slice()).collect::<SqlResult<_>>()?;
    if reader.0.is_empty() { Ok(elements) } else { Err(create_format_error(Type::RECORD_ARRAY)) }
}

/// Like [`split_binary_array`], for a record whose fields have the types `field_oids`.
pub fn split_binary_record<'a>(
    bytes: &'a [u8],
    field_oids: &[u32],
) -> SqlResult<Vec<Option<&'a [u8]>>> {
    let mut reader = Reader(bytes);
    let (count, expected_count) = (reader.read_i32()?, field_oids.len());
    if usize::try_from(count) != Ok(expected_count) {
        return Err(sql_error!(
            DATATYPE_MISMATCH,
            "wrong number of columns: {count}, expected {expected_count}"
        ));
    }
    let read_field = |&oid| {
        check_type_oid(&mut reader, oid, "field")?;
        reader.read_counted_slice()
    };
    let fields = field_oids.iter().map(read_field).collect::<SqlResult<_>>()?;
    if reader.0.is_empty() { Ok(fields) } else { Err(create_format_error(Type::Record)) }
}

/// Returns the number of elements.
fn read_array_header(reader: &mut Reader, element_oid: u32) -> SqlResult<i32> {
    let (dimension_count, _has_null) = (reader.read_i32()?, reader.read_i32()?);
    check_type_oid(reader, element_oid, "array element")?;
    let (length, lower_bound) = match dimension_count {
        0 => return Ok(0),
        1 => (reader.read_i32()?, reader.read_i32()?),
        2.. => return Err(SqlError::unsupported("a multidimensional array")),
        _ => return Err(create_format_error(Type::AnyArray)),
    };
    if lower_bound != 1 && length > 0 {
        return Err(SqlError::unsupported(format_args!("array lower bound {lower_bound}")));
    }
    Ok(length)
}

/// Reads a length and a value of that length. The length of null is -1.
pub(crate) fn read_counted_value(reader: &mut Reader, data_type: Type) -> SqlResult<Value> {
    reader.read_counted_slice()?.map_or(Ok(Value::Null), |bytes| parse_binary(bytes, data_type))
}

/// Appends the binary format of a non-null `value`.
pub fn write_binary(value: &Value, data_type: Type, output: &mut Vec<u8>) -> SqlResult<()> {
    run_with_cost(Cost::of_value(value), move || write_value(value, data_type, output))
}

fn write_value(value: &Value, data_type: Type, output: &mut Vec<u8>) -> SqlResult<()> {
    match (value, data_type) {
        (Value::Bool(boolean), _) => output.push(u8::from(*boolean)),
        (Value::Int(integer), _) => {
            let size = data_type.get_size().clamp(2, 8) as usize;
            output.extend(&integer.to_be_bytes()[8 - size..]);
        }
        (Value::Numeric(number), _) => number.write_binary(output),
        (Value::Float4(float), _) => output.extend(float.to_be_bytes()),
        (Value::Float8(float), _) => output.extend(float.to_be_bytes()),
        (Value::Range(range), _) => range.write_binary(output)?,
        (Value::Text(text), Type::PgSnapshot) => {
            crate::IdSnapshot::parse(text)?.write_binary(output)
        }
        (Value::Text(text), Type::Jsonpath) => {
            output.push(JSONB_VERSION);
            output.extend(text.as_bytes());
        }
        (Value::Text(text), Type::Char) => output.push(text.bytes().next().unwrap_or(0)),
        (Value::Text(text) | Value::Json(text), _)
            if !data_type.is_object_id() && data_type.get_vector_element_type().is_none() =>
        {
            output.extend(text.as_bytes());
        }
        (Value::Bytea(bytes), _) => output.extend(bytes),
        (Value::Uuid(bytes), _) => output.extend(bytes),
        (Value::Lsn(lsn), _) => output.extend(lsn.0.to_be_bytes()),
        (Value::Inet(address), _) => address.write_binary(output),
        (Value::Date(date), _) => output.extend(date.0.to_be_bytes()),
        (Value::Time(micros), _) => output.extend(micros.to_be_bytes()),
        (Value::Timestamp(time) | Value::Timestamptz(time), _) => {
            output.extend(time.0.to_be_bytes());
        }
        (Value::Interval(interval), _) => {
            output.extend(interval.micros.to_be_bytes());
            output.extend(interval.days.to_be_bytes());
            output.extend(interval.months.to_be_bytes());
        }
        (Value::Jsonb(json), _) => {
            output.push(JSONB_VERSION);
            write_display(json, output);
        }
        (Value::Array(elements), Type::Array(element)) => {
            write_elements(elements, element.get_type(), output)?;
        }
        _ => return Err(SqlError::unsupported(format_args!("binary output of type {data_type}"))),
    }
    Ok(())
}

fn write_elements(elements: &[Value], element_type: Type, output: &mut Vec<u8>) -> SqlResult<()> {
    let has_null = elements.iter().any(Value::is_null);
    let dimension_count = u32::from(!elements.is_empty());
    let header =
        [dimension_count, has_null.into(), element_type.get_oid(), elements.len() as u32, 1];
    let header_length = if elements.is_empty() { 3 } else { 5 };
    output.extend(header[..header_length].iter().flat_map(|field| field.to_be_bytes()));
    elements.iter().try_for_each(|element| write_counted_value(element, element_type, output))
}

pub(crate) fn write_counted_value(
    value: &Value,
    data_type: Type,
    output: &mut Vec<u8>,
) -> SqlResult<()> {
    output.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        let start = output.len();
        write_value(value, data_type, output)?;
        let size = (output.len() - start) as u32;
        output[start - 4..start].copy_from_slice(&size.to_be_bytes());
    }
    Ok(())
}
