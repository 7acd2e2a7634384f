//! The parameter values of a statement: those of a Bind, or the literals of a Query.

use std::sync::Arc;

use celldb_postgres_wire::Format;
use celldb_postgres_wire::frontend::Bind;
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::{Plan, PlanCache};
use celldb_sql_types::{
    SqlResult, TimeContext, Type, Value, decode_utf8, parse_binary, parse_text,
};

use crate::binary_rows::parse_binary_parameter;

/// `find_object` returns the OID for the text of a `regclass` or a similar type.
pub fn decode_parameters(
    bind: Bind<'_>,
    types: &[Type],
    plan: Option<&Plan>,
    time_context: &dyn TimeContext,
    mut find_object: impl FnMut(&str, Type) -> SqlResult<u32>,
) -> SqlResult<Vec<Value>> {
    let mut parameters = Vec::with_capacity(types.len());
    for (index, (value, &data_type)) in bind.list_values().zip(types).enumerate() {
        parameters.push(match (value, bind.parameter_formats.get_format(index)) {
            (None, _) => Value::Null,
            (Some(bytes), Format::Text) if data_type.is_object_id() && data_type != Type::Oid => {
                Value::Int(find_object(decode_utf8(bytes)?, data_type)?.into())
            }
            (Some(bytes), Format::Text) => {
                parse_text(decode_utf8(bytes)?, data_type, time_context)?
            }
            (Some(bytes), Format::Binary) => {
                match plan.and_then(|plan| plan.find_row_parameter(index)) {
                    Some(column) => parse_binary_parameter(bytes, column)?,
                    None => parse_binary(bytes, data_type)?,
                }
            }
        });
    }
    Ok(parameters)
}

/// Statements that differ only in their literals share a plan, whose parameters are returned.
pub fn prepare_simple_statement(
    plans: &PlanCache,
    text: &str,
    catalog: &Arc<Catalog>,
    time_context: &dyn TimeContext,
) -> SqlResult<(Arc<Plan>, Vec<Value>)> {
    match plans.prepare_with_literals(text, catalog, time_context) {
        Some(query) => Ok(query),
        None => Ok((plans.prepare(text, &[], catalog)?, Vec::new())),
    }
}
