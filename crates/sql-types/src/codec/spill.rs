//! The form of values in temporary files. It needs no types, and no file outlives its process.

use crate::{
    Cost, Date, FieldHeader, Inet, Interval, JsonbDocument, Numeric, Range, Record, SqlError,
    SqlResult, Timestamp, Type, Value, run_with_cost,
};

const NULL: u8 = 0;
const BOOL: u8 = 1;
const INT: u8 = 2;
const SHORT_NUMERIC: u8 = 3;
const NUMERIC: u8 = 4;
const FLOAT4: u8 = 5;
const FLOAT8: u8 = 6;
const TEXT: u8 = 7;
const BYTEA: u8 = 8;
const UUID: u8 = 9;
const INET: u8 = 10;
const DATE: u8 = 11;
const TIME: u8 = 12;
const TIMESTAMP: u8 = 13;
const TIMESTAMPTZ: u8 = 14;
const INTERVAL: u8 = 15;
const JSON: u8 = 16;
const JSONB: u8 = 17;
const ARRAY: u8 = 18;
const RECORD: u8 = 19;
const RANGE: u8 = 20;
const LSN: u8 = 21;

/// Appends `value` to `output`, for [`read_spilled`].
pub fn write_spilled(value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Null => output.push(NULL),
        Value::Bool(boolean) => output.extend([BOOL, (*boolean).into()]),
        Value::Int(integer) => write_fixed(INT, integer.to_le_bytes(), output),
        Value::Numeric(number) => match number.to_short() {
            Some((coefficient, scale)) => {
                write_fixed(SHORT_NUMERIC, coefficient.to_le_bytes(), output);
                output.push(scale);
            }
            None => write_counted(NUMERIC, number.format().as_bytes(), output),
        },
        Value::Float4(float) => write_fixed(FLOAT4, float.to_le_bytes(), output),
        Value::Float8(float) => write_fixed(FLOAT8, float.to_le_bytes(), output),
        Value::Text(text) => write_counted(TEXT, text.as_bytes(), output),
        Value::Bytea(bytes) => write_counted(BYTEA, bytes, output),
        Value::Uuid(bytes) => write_fixed(UUID, *bytes, output),
        Value::Lsn(lsn) => write_fixed(LSN, lsn.0.to_le_bytes(), output),
        Value::Inet(address) => write_counted(INET, &address.encode(), output),
        Value::Date(date) => write_fixed(DATE, date.0.to_le_bytes(), output),
        Value::Time(micros) => write_fixed(TIME, micros.to_le_bytes(), output),
        Value::Timestamp(time) => write_fixed(TIMESTAMP, time.0.to_le_bytes(), output),
        Value::Timestamptz(time) => write_fixed(TIMESTAMPTZ, time.0.to_le_bytes(), output),
        Value::Interval(Interval { months, days, micros }) => {
            write_fixed(INTERVAL, months.to_le_bytes(), output);
            output.extend(days.to_le_bytes());
            output.extend(micros.to_le_bytes());
        }
        Value::Json(text) => write_counted(JSON, text.as_bytes(), output),
        Value::Jsonb(json) => write_counted(JSONB, json.to_string().as_bytes(), output),
        Value::Array(elements) => {
            write_fixed(ARRAY, (elements.len() as u32).to_le_bytes(), output);
            elements.iter().for_each(|element| write_spilled(element, output));
        }
        Value::Range(range) => {
            write_fixed(RANGE, range.data_type.get_oid().to_le_bytes(), output);
            write_spilled(&Value::Array(range.to_elements()), output);
        }
        Value::Record(fields) => {
            write_fixed(RECORD, (fields.len() as u32).to_le_bytes(), output);
            for (header, field) in fields.iter() {
                write_counted(TEXT, header.name.as_bytes(), output);
                output.extend(header.data_type.get_oid().to_le_bytes());
                write_spilled(field, output);
            }
        }
    }
}

fn write_fixed<const N: usize>(tag: u8, bytes: [u8; N], output: &mut Vec<u8>) {
    output.push(tag);
    output.extend_from_slice(&bytes);
}

fn write_counted(tag: u8, bytes: &[u8], output: &mut Vec<u8>) {
    write_fixed(tag, (bytes.len() as u32).to_le_bytes(), output);
    output.extend_from_slice(bytes);
}

/// Removes one value from the start of `input`.
pub fn read_spilled(input: &mut &[u8]) -> SqlResult<Value> {
    let [tag] = read_fixed(input)?;
    Ok(match tag {
        NULL => Value::Null,
        BOOL => Value::Bool(read_fixed(input)? == [1]),
        INT => Value::Int(read_integer(input)?),
        SHORT_NUMERIC => {
            let (coefficient, [scale]) = (read_integer(input)?, read_fixed(input)?);
            Value::Numeric(Numeric::from_scaled(coefficient.into(), scale))
        }
        NUMERIC => {
            let text = read_text(input)?;
            Value::Numeric(run_with_cost(Cost::of_digits(text.len()), || Numeric::parse(text))?)
        }
        FLOAT4 => Value::Float4(f32::from_le_bytes(read_fixed(input)?)),
        FLOAT8 => Value::Float8(f64::from_le_bytes(read_fixed(input)?)),
        TEXT => read_text(input)?.into(),
        BYTEA => Value::Bytea(read_counted(input)?.to_vec()),
        UUID => Value::Uuid(read_fixed(input)?),
        LSN => Value::Lsn(crate::PgLsn(u64::from_le_bytes(read_fixed(input)?))),
        INET => Value::Inet(Inet::decode(read_counted(input)?).ok_or_else(create_error)?),
        DATE => Value::Date(Date(i32::from_le_bytes(read_fixed(input)?))),
        TIME => Value::Time(read_integer(input)?),
        TIMESTAMP => Value::Timestamp(Timestamp(read_integer(input)?)),
        TIMESTAMPTZ => Value::Timestamptz(Timestamp(read_integer(input)?)),
        INTERVAL => Value::Interval(Interval {
            months: i32::from_le_bytes(read_fixed(input)?),
            days: i32::from_le_bytes(read_fixed(input)?),
            micros: read_integer(input)?,
        }),
        JSON => Value::Json(read_text(input)?.to_owned()),
        JSONB => Value::Jsonb(JsonbDocument::from_canonical(read_text(input)?)?),
        ARRAY => {
            let elements = (0..read_length(input)?).map(|_| read_spilled(input));
            Value::Array(elements.collect::<SqlResult<_>>()?)
        }
        RANGE => {
            let data_type = Type::from_oid(u32::from_le_bytes(read_fixed(input)?));
            let (Some(data_type), Value::Array(elements)) = (data_type, read_spilled(input)?)
            else {
                return Err(create_error());
            };
            Value::Range(
                Range::from_elements(data_type, &elements).ok_or_else(create_error)?.into(),
            )
        }
        RECORD => {
            let fields = (0..read_length(input)?).map(|_| match read_spilled(input)? {
                Value::Text(name) => {
                    let oid = u32::from_le_bytes(read_fixed(input)?);
                    let data_type = Type::from_oid(oid).ok_or_else(create_error)?;
                    Ok((FieldHeader { name, data_type }, read_spilled(input)?))
                }
                _ => Err(create_error()),
            });
            Value::Record(Record::from_checked_fields(fields.collect::<SqlResult<_>>()?))
        }
        _ => return Err(create_error()),
    })
}

fn read_fixed<const N: usize>(input: &mut &[u8]) -> SqlResult<[u8; N]> {
    let bytes;
    (bytes, *input) = input.split_first_chunk().ok_or_else(create_error)?;
    Ok(*bytes)
}

fn read_integer(input: &mut &[u8]) -> SqlResult<i64> {
    read_fixed(input).map(i64::from_le_bytes)
}

fn read_length(input: &mut &[u8]) -> SqlResult<usize> {
    read_fixed(input).map(|bytes| u32::from_le_bytes(bytes) as usize)
}

fn read_counted<'a>(input: &mut &'a [u8]) -> SqlResult<&'a [u8]> {
    let length = read_length(input)?;
    input.split_off(..length).ok_or_else(create_error)
}

fn read_text<'a>(input: &mut &'a [u8]) -> SqlResult<&'a str> {
    str::from_utf8(read_counted(input)?).map_err(|_| create_error())
}

fn create_error() -> SqlError {
    sql_error!(DATA_CORRUPTED, "a temporary file contains an invalid value")
}
