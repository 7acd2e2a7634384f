//! The text format of the wire protocol, of literals and of COPY.

use std::fmt::Display;
use std::io::Write;

use crate::datetime::{self, LocalTime};
use crate::offload::offload_borrowing;
use crate::{
    Cost, FixedTimeContext, JsonbDocument, Numeric, Range, SqlError, SqlResult, TimeContext,
    TimeZone, Type, Value, array, boolean, bytea, float, integer, json, record, run_with_cost,
    should_offload, text, uuid,
};

/// Validates client bytes as UTF-8 without NUL.
pub fn decode_utf8(bytes: &[u8]) -> SqlResult<&str> {
    run_with_cost(Cost::of_copied_bytes(bytes.len()), move || validate_utf8(bytes))
}

fn validate_utf8(bytes: &[u8]) -> SqlResult<&str> {
    let create_error = |byte: u8| {
        sql_error!(
            CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\": {byte:#04x}"
        )
    };
    if bytes.contains(&0) {
        return Err(create_error(0));
    }
    std::str::from_utf8(bytes).map_err(|error| create_error(bytes[error.valid_up_to()]))
}

/// Parses a non-null value. An enum label is validated later, when it is cast or stored, and the
/// name in a `regclass` or a similar type stays text for the caller to look up.
pub fn parse_text(input: &str, data_type: Type, context: &dyn TimeContext) -> SqlResult<Value> {
    if should_offload(Cost::of_parsing(input.len(), data_type)) {
        let (time_zone, transaction_time) =
            (context.get_time_zone(), context.get_transaction_time());
        let context = FixedTimeContext { time_zone, transaction_time };
        return offload_borrowing(move || parse_value(input, data_type, &context));
    }
    parse_value(input, data_type, context)
}

fn parse_value(input: &str, data_type: Type, context: &dyn TimeContext) -> SqlResult<Value> {
    use Type::*;
    Ok(match data_type {
        Bool => Value::Bool(boolean::parse(input)?),
        Int2 | Int4 | Int8 | Oid => Value::Int(integer::parse(input, data_type)?),
        Xid8 => match trim_spaces(input).parse() {
            Ok(id @ 0..) => Value::Int(id),
            _ => return Err(SqlError::unsupported(format_args!("\"{input}\" as an xid8"))),
        },
        Regclass | Regtype | Regproc | Regprocedure | Regnamespace => {
            integer::parse(input, Oid).map_or_else(|_| input.into(), Value::Int)
        }
        Numeric => Value::Numeric(self::Numeric::parse(input)?),
        Float4 => Value::Float4(float::parse(input)?),
        Float8 => Value::Float8(float::parse(input)?),
        Text | Varchar | Bpchar | Citext | AsciiCitext | Unknown | Enum(_) => input.into(),
        Name => input[..input.floor_char_boundary(text::MAX_NAME_BYTES)].into(),
        Char => parse_char(input)?,
        Int2Vector => Value::Text(crate::vector::normalize(input, Int2)?),
        OidVector => Value::Text(crate::vector::normalize(input, Oid)?),
        Void => "".into(),
        Bytea => Value::Bytea(bytea::parse(input)?),
        Uuid => Value::Uuid(uuid::parse(input)?),
        PgLsn => Value::Lsn(input.parse()?),
        Inet => Value::Inet(crate::Inet::parse(input)?),
        Date => Value::Date(datetime::parse_date(input, context)?),
        Time => Value::Time(datetime::parse_time(input, context)?),
        Timestamp => Value::Timestamp(datetime::parse_timestamp(input, context)?),
        Timestamptz => Value::Timestamptz(datetime::parse_timestamptz(input, context)?),
        Interval => Value::Interval(datetime::parse_interval(input)?),
        Json => Value::Json(json::validate(input)?.to_owned()),
        Jsonb => Value::Jsonb(JsonbDocument::parse(input)?),
        Array(element) => Value::Array(array::parse(input, element.get_type(), context)?),
        Int4Range | Int8Range | NumRange | TsRange | TstzRange | DateRange => {
            Value::Range(Range::parse(input, data_type, context)?.into())
        }
        PgSnapshot => Value::Text(crate::IdSnapshot::parse(input)?.to_string()),
        Jsonpath => Value::Text(json::normalize_path(input)?),
        AnyRange | Tid | Trigger | Record | Any | AnyElement | AnyNonArray | AnyArray | AnyEnum
        | AnyCompatible | AnyCompatibleArray => {
            return Err(SqlError::unsupported(format_args!("input of type {data_type}")));
        }
    })
}

/// Appends the text format of `value`, which is nothing for null.
pub fn write_text(value: &Value, time_zone: &TimeZone, output: &mut Vec<u8>) {
    run_with_cost(Cost::of_value(value), move || write_value(value, time_zone, output));
}

fn write_value(value: &Value, time_zone: &TimeZone, output: &mut Vec<u8>) {
    match value {
        Value::Null => {}
        Value::Bool(boolean) => output.push(if *boolean { b't' } else { b'f' }),
        Value::Int(integer) => output.extend(itoa::Buffer::new().format(*integer).as_bytes()),
        Value::Numeric(number) => write_display(number, output),
        Value::Float4(float) => output.extend(float::format(*float).as_bytes()),
        Value::Float8(float) => output.extend(float::format(*float).as_bytes()),
        Value::Text(text) | Value::Json(text) => output.extend(text.as_bytes()),
        Value::Bytea(bytes) => {
            output.extend(b"\\x");
            bytea::write_hex(bytes, output);
        }
        Value::Uuid(bytes) => uuid::write(bytes, output),
        Value::Date(date) => datetime::write_date(*date, output),
        Value::Time(micros) => datetime::write_time(*micros, output),
        Value::Timestamp(local) => LocalTime::from_timestamp(*local).write_iso(output),
        Value::Timestamptz(instant) => time_zone.localize(*instant).write_iso(output),
        Value::Interval(interval) => interval.write(time_zone.interval_style, output),
        Value::Lsn(lsn) => write_display(lsn, output),
        Value::Inet(address) => write_display(address, output),
        Value::Jsonb(json) => write_display(json, output),
        Value::Array(elements) => array::write(elements, time_zone, output),
        Value::Range(range) => output.extend(range.format(time_zone).as_bytes()),
        Value::Record(fields) => record::write(fields, time_zone, output),
    }
}

pub fn format_text(value: &Value, time_zone: &TimeZone) -> String {
    match value {
        Value::Text(text) | Value::Json(text) => text.clone(),
        _ => collect_text(|output| write_text(value, time_zone, output)),
    }
}

/// Returns as a string what `write` appends to a buffer.
pub(crate) fn collect_text(write: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut output = Vec::new();
    write(&mut output);
    String::from_utf8(output).expect("the text format is UTF-8")
}

pub(crate) fn write_display(value: impl Display, output: &mut Vec<u8>) {
    write!(output, "{value}").expect("a write to a Vec succeeds");
}

/// Returns whether C's `isspace` accepts `character`.
pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub(crate) fn trim_spaces(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Removes a leading sign, and returns whether it was a minus.
pub(crate) fn split_sign(text: &str) -> (bool, &str) {
    match text.strip_prefix('-') {
        Some(rest) => (true, rest),
        None => (false, text.strip_prefix('+').unwrap_or(text)),
    }
}

/// Splits `text` before the first character that does not satisfy `predicate`.
pub(crate) fn split_while(text: &str, predicate: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|character| !predicate(character)).unwrap_or(text.len()))
}

/// Parses a `"char"`: one byte, which may be written as an octal escape.
fn parse_char(input: &str) -> SqlResult<Value> {
    let byte = match *input.as_bytes() {
        [b'\\', high @ b'0'..=b'7', middle @ b'0'..=b'7', low @ b'0'..=b'7'] => {
            (high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0')
        }
        [first, ..] => first,
        [] => 0,
    };
    match byte {
        0 => Ok("".into()),
        1..=127 => Ok(Value::Text(char::from(byte).into())),
        _ => Err(SqlError::unsupported("a \"char\" outside ASCII")),
    }
}
