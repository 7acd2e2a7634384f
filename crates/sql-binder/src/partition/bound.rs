//! Prints partition keys and bounds as `pg_get_partkeydef` and `pg_get_expr` do.

use celldb_sql_catalog::{BoundValue, Catalog, IndexKey, PartitionBound, Table};
use celldb_sql_types::{SqlResult, TimeZone, Type, Value, format_text};

use super::list_key_types;
use crate::CompileContext;
use crate::deparse::{Style, format_index_key};
use crate::routine::internal::is_object_name;
use crate::system_catalog::format_object_name;

/// Returns `None` unless `table` is partitioned.
pub fn format_key(table: &Table, catalog: &Catalog) -> SqlResult<Option<String>> {
    let Some(key) = &table.partitioning.key else { return Ok(None) };
    let format_part = |part: &IndexKey| {
        let operator_class = part.operator_class.as_ref().map(|name| format!(" {name}"));
        Ok(format_index_key(table, part, catalog, Style::Full)?
            + &operator_class.unwrap_or_default())
    };
    let parts = key.keys.iter().map(format_part).collect::<SqlResult<Vec<_>>>()?;
    Ok(Some(format!("{} ({})", key.strategy.get_name().to_ascii_uppercase(), parts.join(", "))))
}

/// Returns `None` unless `table` is a partition.
pub fn format_bound(
    table: &Table,
    catalog: &Catalog,
    time_zone: &TimeZone,
) -> SqlResult<Option<String>> {
    let Some(parent) = &table.partitioning.parent else { return Ok(None) };
    let types = list_key_types(catalog.get_table(parent.table_id)?, catalog)?;
    let context = CompileContext::new(catalog);
    let format_values = |values: &[BoundValue]| {
        let pairs = values.iter().zip(types.iter().cycle());
        let texts = pairs.map(|(value, &(data_type, _))| match value {
            BoundValue::Minimum => Ok("MINVALUE".to_owned()),
            BoundValue::Maximum => Ok("MAXVALUE".to_owned()),
            _ => {
                let value = match value.decode(data_type, &context)? {
                    Value::Int(oid) if is_object_name(data_type) => {
                        Value::Text(format_object_name(oid as u32, data_type, catalog))
                    }
                    value => value,
                };
                Ok(format_constant(&value, data_type, time_zone))
            }
        });
        texts.collect::<SqlResult<Vec<_>>>().map(|texts| texts.join(", "))
    };
    Ok(Some(match &parent.bound {
        PartitionBound::Default => "DEFAULT".to_owned(),
        PartitionBound::Range { lower, upper } => {
            format!("FOR VALUES FROM ({}) TO ({})", format_values(lower)?, format_values(upper)?)
        }
        PartitionBound::List(values) => format!("FOR VALUES IN ({})", format_values(values)?),
        PartitionBound::Hash { modulus, remainder } => {
            format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
        }
    }))
}

/// Omits the quotes only where the literal then has `data_type`.
pub(super) fn format_constant(value: &Value, data_type: Type, time_zone: &TimeZone) -> String {
    match (value, data_type) {
        (Value::Null, _) => "NULL".to_owned(),
        (Value::Bool(boolean), _) => boolean.to_string(),
        (Value::Int(integer @ 0..), Type::Int4) => integer.to_string(),
        _ => {
            let text = format_text(value, time_zone);
            let is_decimal = text.contains('.') && !text.starts_with('-');
            match data_type == Type::Numeric && is_decimal {
                true => text,
                false => format!("'{}'", text.replace('\'', "''")),
            }
        }
    }
}
