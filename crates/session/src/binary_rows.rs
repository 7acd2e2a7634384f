//! The binary input of row types. A statement takes such a value as a parameter of type `text`.

use celldb_sql_catalog::ResultColumn;
use celldb_sql_types::{
    SqlResult, TimeZone, Type, Value, build_record, count_steps, format_text, parse_binary,
    split_binary_array, split_binary_record,
};

/// Returns the value of a parameter for `column`, whose [`ResultColumn::fields`] must be set.
pub fn parse_binary_parameter(bytes: &[u8], column: &ResultColumn) -> SqlResult<Value> {
    let value = parse_binary_field(Some(bytes), column, column.data_type)?;
    Ok(match column.fields {
        Some(_) => Value::Text(format_text(&value, &TimeZone::default())),
        None => value,
    })
}

/// `data_type` is that of `column` or of its elements.
fn parse_binary_field(
    bytes: Option<&[u8]>,
    column: &ResultColumn,
    data_type: Type,
) -> SqlResult<Value> {
    let Some(bytes) = bytes else { return Ok(Value::Null) };
    let Some(fields) = &column.fields else { return parse_binary(bytes, data_type) };
    count_steps(fields.len())?;
    if data_type == Type::RECORD_ARRAY {
        let elements = split_binary_array(bytes, column.get_type_oid() - 1)?.into_iter();
        let elements = elements.map(|element| parse_binary_field(element, column, Type::Record));
        return elements.collect::<SqlResult<_>>().map(Value::Array);
    }
    let oids = Vec::from_iter(fields.iter().map(|field| field.get_type().get_oid()));
    let values =
        split_binary_record(bytes, &oids)?.into_iter().zip(&**fields).map(|(bytes, field)| {
            Ok((String::new(), field.data_type, parse_binary_field(bytes, field, field.data_type)?))
        });
    build_record(values.collect::<SqlResult<Vec<_>>>()?)
}
