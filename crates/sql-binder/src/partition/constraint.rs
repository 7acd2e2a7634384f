//! Prints the condition that the bounds of a partition impose on its rows.

use celldb_sql_catalog::{BoundValue, Catalog, IndexKey, PartitionBound, Table};
use celldb_sql_types::{NO_TYPMOD, SqlResult, TimeZone, Type};

use super::bound::format_constant;
use super::{get_key, list_key_types};
use crate::CompileContext;
use crate::deparse::{Style, format_index_key};

/// Prints the conditions on the key of one partitioned table.
struct BoundPrinter<'a> {
    parent: &'a Table,
    keys: Vec<(String, Type)>,
    catalog: &'a Catalog,
    time_zone: &'a TimeZone,
}

/// Returns the result of `pg_get_partition_constraintdef`, which includes the bounds of the ancestors.
pub fn format_constraint(
    table: &Table,
    catalog: &Catalog,
    time_zone: &TimeZone,
) -> SqlResult<Option<String>> {
    let mut terms = Vec::new();
    for link in catalog.list_ancestors(table).filter_map(|table| table.partitioning.parent.as_ref())
    {
        let parent = catalog.get_table(link.table_id)?;
        let describe = |(key, (data_type, _)): (&IndexKey, _)| {
            Ok((format_index_key(parent, key, catalog, Style::Full)?, data_type))
        };
        let keys = get_key(parent)?.keys.iter().zip(list_key_types(parent, catalog)?).map(describe);
        let printer =
            BoundPrinter { parent, keys: keys.collect::<SqlResult<_>>()?, catalog, time_zone };
        terms.splice(0..0, printer.list_terms(&link.bound)?);
    }
    Ok(join_terms(terms, "AND"))
}

fn join_terms(mut terms: Vec<String>, operator: &str) -> Option<String> {
    if terms.len() > 1 {
        Some(format!("({})", terms.join(&format!(" {operator} "))))
    } else {
        terms.pop()
    }
}

impl BoundPrinter<'_> {
    fn list_terms(&self, bound: &PartitionBound) -> SqlResult<Vec<String>> {
        let mut terms =
            Vec::from_iter(self.keys.iter().map(|(key, _)| format!("({key} IS NOT NULL)")));
        match bound {
            PartitionBound::Range { lower, upper } => {
                terms.extend(self.format_limit(lower, 0, true)?);
                terms.extend(self.format_limit(upper, 0, false)?);
            }
            PartitionBound::List(values) => {
                let (key, others) =
                    (&self.keys[0].0, values.iter().filter(|value| **value != BoundValue::Null));
                let texts = others
                    .map(|value| self.format_value(value, 0))
                    .collect::<SqlResult<Vec<_>>>()?;
                let test = match &texts[..] {
                    [] => None,
                    [text] => Some(format!("({key} = {text})")),
                    _ => Some(format!("({key} = ANY (ARRAY[{}]))", texts.join(", "))),
                };
                if texts.len() < values.len() {
                    let alternatives = [format!("({key} IS NULL)")].into_iter().chain(test);
                    return Ok(Vec::from_iter(join_terms(alternatives.collect(), "OR")));
                }
                terms.extend(test);
            }
            PartitionBound::Hash { modulus, remainder } => {
                let keys = Vec::from_iter(self.keys.iter().map(|(key, _)| key.as_str())).join(", ");
                let oid = self.parent.id;
                terms = vec![format!(
                    "satisfies_hash_partition('{oid}'::oid, {modulus}, {remainder}, {keys})"
                )];
            }
            PartitionBound::Default => {
                let links = self
                    .catalog
                    .list_partitions(self.parent.id)
                    .flat_map(|table| &table.partitioning.parent);
                let mut alternatives = Vec::new();
                for link in links.filter(|link| link.bound != *bound) {
                    alternatives.extend(join_terms(self.list_terms(&link.bound)?, "AND"));
                }
                terms = Vec::from_iter(
                    join_terms(alternatives, "OR").map(|text| format!("(NOT {text})")),
                );
            }
        }
        Ok(terms)
    }

    /// Compares the keys from `index` on with their `limits`. Returns `None` if all keys pass.
    fn format_limit(
        &self,
        limits: &[BoundValue],
        index: usize,
        is_lower: bool,
    ) -> SqlResult<Option<String>> {
        let (strict, open_end) =
            if is_lower { (">", BoundValue::Minimum) } else { ("<", BoundValue::Maximum) };
        if limits[index] == open_end {
            return Ok(None);
        }
        let (key, value) = (&self.keys[index].0, self.format_value(&limits[index], index)?);
        let is_inclusive = match limits.get(index + 1) {
            None => is_lower,
            Some(next @ (BoundValue::Minimum | BoundValue::Maximum)) => *next == open_end,
            Some(_) => {
                let rest = self.format_limit(limits, index + 1, is_lower)?.unwrap_or_default();
                return Ok(Some(format!(
                    "(({key} {strict} {value}) OR (({key} = {value}) AND {rest}))"
                )));
            }
        };
        Ok(Some(format!("({key} {strict}{} {value})", if is_inclusive { "=" } else { "" })))
    }

    fn format_value(&self, value: &BoundValue, key_index: usize) -> SqlResult<String> {
        let data_type = self.keys[key_index].1;
        let value = value.decode(data_type, &CompileContext::new(self.catalog))?;
        let text = format_constant(&value, data_type, self.time_zone);
        Ok(match text.starts_with('\'') {
            true => format!("{text}::{}", self.catalog.format_type(data_type, NO_TYPMOD)),
            false => text,
        })
    }
}
