//! Rows as values, which can be compared, printed and converted to JSON.

use std::ops::Deref;

use crate::codec::text::is_space;
use crate::{MAX_VALUE_BYTES, SqlResult, TimeZone, Type, Value, check_value_size, format_text};

const JSONB_BYTES_PER_QUOTE: usize = 8;
/// The limit of a record's memory, in which each of its fields may be a copy of one large value.
const MAX_RECORD_BYTES: usize = 4 * MAX_VALUE_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FieldHeader {
    pub name: String,
    /// Determines the equality and the order of a string or an enum label. It is [`Type::Unknown`]
    /// in a stored record until [`Value::set_field_types`] is called, and [`Type::Any`] after
    /// [`Value::erase_field_types`].
    pub data_type: Type,
}

/// The fields of a record. Only [`build_record`] creates a new one, so its size and depth are limited.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Record(Vec<(FieldHeader, Value)>);

impl Record {
    /// For fields that were decoded or derived from an existing record.
    pub(crate) fn from_checked_fields(fields: Vec<(FieldHeader, Value)>) -> Self {
        Self(fields)
    }

    pub(crate) fn list_fields_mut(&mut self) -> impl Iterator<Item = (Type, &mut Value)> {
        self.0.iter_mut().map(|(header, value)| (header.data_type, value))
    }

    pub fn into_values(self) -> Vec<Value> {
        self.0.into_iter().map(|(_, value)| value).collect()
    }
}

impl Deref for Record {
    type Target = [(FieldHeader, Value)];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// The fields of a composite type, and then those of each composite type that is nested in it. A
/// field has its declared type and, if that is composite, an index into this list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldTypes(pub Vec<Vec<(Type, Option<usize>)>>);

/// Builds a record from the name, the type and the value of each field. Fails with 54000 if the
/// record or its text would be too large, which also limits its depth to about 25 levels.
pub fn build_record(fields: impl IntoIterator<Item = (String, Type, Value)>) -> SqlResult<Value> {
    let fields = fields.into_iter();
    let (mut record, mut byte_count) = (Vec::with_capacity(fields.size_hint().0), 0);
    for (name, data_type, value) in fields {
        byte_count += value.get_size();
        if byte_count > MAX_RECORD_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the fields of a record exceed the limit of {MAX_RECORD_BYTES} bytes"
            ));
        }
        record.push((FieldHeader { name, data_type }, value));
    }
    let is_nested =
        record.iter().any(|(_, value)| matches!(value, Value::Record(_) | Value::Array(_)));
    let record = Value::Record(Record(record));
    if is_nested {
        record.check_text_size()?;
    }
    Ok(record)
}

impl Value {
    /// Gives a stored record, or each record of a stored array, the declared `types` of its fields.
    pub fn set_field_types(&mut self, types: &FieldTypes) {
        self.set_nested_types(types, 0);
    }

    /// Gives the fields of a record, or of each record of an array, the `types`. All other fields,
    /// those of nested records included, lose theirs.
    pub fn replace_field_types(&mut self, types: &[Type]) {
        self.assign_field_types(types, Type::Unknown);
    }

    /// Makes a record, or each record of an array, compare as in releases without field types: strings
    /// by their bytes, and two values with different representations as equal.
    pub fn erase_field_types(&mut self) {
        self.assign_field_types(&[], Type::Any);
    }

    fn assign_field_types(&mut self, types: &[Type], other_type: Type) {
        match self {
            Value::Array(elements) => {
                elements
                    .iter_mut()
                    .for_each(|element| element.assign_field_types(types, other_type));
            }
            Value::Record(record) => {
                for (index, (header, value)) in record.0.iter_mut().enumerate() {
                    header.data_type = types.get(index).copied().unwrap_or(other_type);
                    value.assign_field_types(&[], other_type);
                }
            }
            _ => {}
        }
    }

    fn set_nested_types(&mut self, types: &FieldTypes, index: usize) {
        match self {
            Value::Array(elements) => {
                elements.iter_mut().for_each(|element| element.set_nested_types(types, index));
            }
            Value::Record(record) => {
                let fields = record.0.iter_mut().zip(&types.0[index]);
                for ((header, value), &(data_type, nested_index)) in fields {
                    header.data_type = data_type;
                    if let Some(nested_index) = nested_index {
                        value.set_nested_types(types, nested_index);
                    }
                }
            }
            _ => {}
        }
    }

    /// Fails with 54000 if the text format would exceed the size limit of a value. Each level of
    /// nesting doubles the quotes, so a small row, or an array of rows, can have a text of any size.
    pub fn check_text_size(&self) -> SqlResult<()> {
        check_value_size(count_escaped_characters(self))
    }
}

/// Estimates the number of quotes and backslashes in the text format of `value`.
fn count_escaped_characters(value: &Value) -> usize {
    let count_in_part = |part: &Value| match (part, count_escaped_characters(part)) {
        (Value::Record(_) | Value::Array(_), count) | (_, count @ 1..) => 2 * count + 2,
        _ => 0,
    };
    match value {
        Value::Text(text) | Value::Json(text) => {
            text.bytes().filter(|byte| matches!(byte, b'"' | b'\\')).count()
        }
        Value::Bytea(_) => 1,
        Value::Jsonb(json) => json.get_size() / JSONB_BYTES_PER_QUOTE,
        Value::Array(elements) => elements.iter().map(count_in_part).sum(),
        Value::Record(fields) => fields.iter().map(|(_, field)| count_in_part(field)).sum(),
        _ => 0,
    }
}

pub(crate) fn write(fields: &Record, time_zone: &TimeZone, output: &mut Vec<u8>) {
    output.push(b'(');
    for (index, (_, value)) in fields.iter().enumerate() {
        if index > 0 {
            output.push(b',');
        }
        let text = format_text(value, time_zone);
        let is_special = |character| is_space(character) || "\"\\(),".contains(character);
        if !value.is_null() && (text.is_empty() || text.contains(is_special)) {
            let escaped = text.replace('\\', "\\\\").replace('"', "\"\"");
            output.extend(format!("\"{escaped}\"").as_bytes());
        } else {
            output.extend(text.as_bytes());
        }
    }
    output.push(b')');
}

/// Returns the text of each field of the record literal `input`, or `None` if it is malformed.
pub fn split_record(input: &str) -> Option<Vec<Option<String>>> {
    let mut characters = input.trim_matches(is_space).strip_prefix('(')?.chars().peekable();
    let (mut fields, mut field, mut is_quoted) = (Vec::new(), None::<String>, false);
    loop {
        match (characters.next()?, is_quoted) {
            (',', false) => fields.push(field.take()),
            (')', false) => {
                fields.push(field);
                return characters.next().is_none().then_some(fields);
            }
            ('\\', _) => field.get_or_insert_default().push(characters.next()?),
            ('"', _) => {
                let escaped_quote = characters.next_if(|&next| is_quoted && next == '"');
                is_quoted ^= escaped_quote.is_none();
                field.get_or_insert_default().extend(escaped_quote);
            }
            (character, _) => field.get_or_insert_default().push(character),
        }
    }
}
