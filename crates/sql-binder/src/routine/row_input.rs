//! The text input of row types, which needs the catalog.

use celldb_sql_catalog::Oid;
use celldb_sql_catalog::ResultColumn;
use celldb_sql_types::{
    Cost, SqlResult, Type, Value, apply_typmod, build_record, count_steps, parse_text,
    run_with_cost, split_record, sql_error,
};

use super::internal::convert_value;
use crate::environment::Environment;

/// Parses a value of the row type of the object `id`, or an array of them if `target` is one.
pub fn parse_rows(
    text: &str,
    id: Oid,
    target: Type,
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let columns = environment.get_catalog().get_row_columns(id);
    if target == Type::Record {
        return parse_row(text, &columns, environment);
    }
    let mut array = parse_text(text, Type::TEXT_ARRAY, environment)?;
    if let Value::Array(elements) = &mut array {
        for element in elements {
            if let Value::Text(text) = element {
                *element = parse_row(text, &columns, environment)?;
            }
        }
    }
    Ok(array)
}

fn parse_row(
    text: &str,
    columns: &[ResultColumn],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    count_steps(columns.len())?;
    let fields =
        run_with_cost(Cost::of_parsing(text.len(), Type::TEXT_ARRAY), || split_record(text));
    let fields = fields
        .filter(|fields| fields.len() == columns.len() || (columns.is_empty() && fields == &[None]))
        .ok_or_else(|| {
            sql_error!(INVALID_TEXT_REPRESENTATION, "malformed record literal: \"{text}\"")
        })?;
    let parse_field = |(field, column): (Option<String>, &ResultColumn)| {
        let composite = environment.get_catalog().find_stored_composite(column.get_type());
        if let (Some(composite), Some(text)) = (composite, &field) {
            return Ok((
                column.name.clone(),
                column.data_type,
                parse_rows(text, composite.id, column.data_type, environment)?,
            ));
        }
        let text = field.map_or(Value::Null, Value::Text);
        let value = convert_value(text, Type::Text, column.data_type, environment)?;
        Ok((
            column.name.clone(),
            column.data_type,
            apply_typmod(value, column.data_type, column.type_modifier, false)?,
        ))
    };
    build_record(fields.into_iter().zip(columns).map(parse_field).collect::<SqlResult<Vec<_>>>()?)
}
