//! Computes the bound of a new partition, and checks the existing rows against bounds.

use std::collections::BTreeSet;

use celldb_sql_binder::partition::{PartitionMap, get_key, list_key_types};
use celldb_sql_binder::schema_support::bind_column_value;
use celldb_sql_catalog::{BoundValue, Column, Oid, PartitionBound, Table};
use celldb_sql_parser::ast::{Expr, ExprKind, PartitionBoundDefinition, PartitionStrategy};
use celldb_sql_types::{SqlError, SqlResult, Type, count_steps, sql_error};

use crate::ddl::SchemaEditor;
use crate::partition_router::PartitionRouter;

/// Returns a key that is the same for equal values of one list.
fn encode_listed_value(value: &BoundValue) -> Option<Vec<u8>> {
    match value {
        BoundValue::Minimum | BoundValue::Maximum | BoundValue::Null => None,
        BoundValue::Integer(integer) => Some([&[0][..], &integer.to_le_bytes()].concat()),
        // Adding zero turns -0.0 into 0.0.
        BoundValue::Real(float) => Some([&[1][..], &(float + 0.0).to_le_bytes()].concat()),
        BoundValue::Text(text) => Some([&[2], text.as_bytes()].concat()),
        BoundValue::Blob(bytes) => Some([&[3], &bytes[..]].concat()),
    }
}

impl SchemaEditor<'_> {
    /// Returns the bound of the partition `name`, unless it overlaps another partition of `parent`.
    pub(super) fn create_bound(
        &self,
        definition: &PartitionBoundDefinition,
        parent: &Table,
        name: &str,
    ) -> SqlResult<PartitionBound> {
        let (bound, context) =
            (self.evaluate_bound(definition, parent)?, &self.create_environment());
        let map = PartitionMap::new(parent, &self.catalog)?;
        let problem = match &bound {
            PartitionBound::Range { lower, upper }
                if map.is_empty_range([lower, upper], context)? =>
            {
                format!("empty range bound specified for partition \"{name}\"")
            }
            PartitionBound::Hash { modulus, .. } if !map.accepts_modulus(*modulus) => {
                "every hash partition modulus must be a factor of the next larger modulus"
                    .to_owned()
            }
            _ => {
                let Some(other_id) = map.find_overlap(&bound, context)? else { return Ok(bound) };
                let relation = match bound {
                    PartitionBound::Default => "conflicts with existing default",
                    _ => "would overlap",
                };
                format!(
                    "partition \"{name}\" {relation} partition \"{}\"",
                    self.get_table(other_id)?.name
                )
            }
        };
        Err(sql_error!(INVALID_OBJECT_DEFINITION, "{problem}"))
    }

    fn evaluate_bound(
        &self,
        definition: &PartitionBoundDefinition,
        parent: &Table,
    ) -> SqlResult<PartitionBound> {
        use PartitionStrategy::{Hash, List, Range};
        let (strategy, types) = (get_key(parent)?.strategy, list_key_types(parent, &self.catalog)?);
        let problem = match (definition, strategy) {
            (PartitionBoundDefinition::Default, Range | List) => {
                return Ok(PartitionBound::Default);
            }
            (PartitionBoundDefinition::Default, Hash) => {
                "a hash-partitioned table may not have a default partition".to_owned()
            }
            (PartitionBoundDefinition::List(expressions), List) => {
                let (mut values, mut keys) = (Vec::new(), BTreeSet::new());
                for expression in expressions {
                    count_steps(16)?;
                    let value = self.evaluate_bound_value(expression, types[0])?;
                    values.extend(keys.insert(encode_listed_value(&value)).then_some(value));
                }
                return Ok(PartitionBound::List(values));
            }
            (PartitionBoundDefinition::Range { lower, upper }, Range) => {
                let lower = self.evaluate_limits(lower, &types, "FROM")?;
                return Ok(PartitionBound::Range {
                    lower,
                    upper: self.evaluate_limits(upper, &types, "TO")?,
                });
            }
            (&PartitionBoundDefinition::Hash { modulus, remainder }, Hash)
                if remainder < modulus =>
            {
                return Ok(PartitionBound::Hash { modulus, remainder });
            }
            (PartitionBoundDefinition::Hash { .. }, Hash) => {
                "remainder for hash partition must be less than modulus".to_owned()
            }
            _ => format!("invalid bound specification for a {} partition", strategy.get_name()),
        };
        Err(sql_error!(INVALID_TABLE_DEFINITION, "{problem}"))
    }

    fn evaluate_limits(
        &self,
        expressions: &[Expr],
        types: &[(Type, i32)],
        keyword: &str,
    ) -> SqlResult<Vec<BoundValue>> {
        if expressions.len() != types.len() {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "{keyword} must specify exactly one value per partitioning column"
            ));
        }
        let mut limits: Vec<BoundValue> = Vec::new();
        for (expression, &key_type) in expressions.iter().zip(types) {
            let limit = match &expression.kind {
                ExprKind::Column { table: None, name } if name == "minvalue" => BoundValue::Minimum,
                ExprKind::Column { table: None, name } if name == "maxvalue" => BoundValue::Maximum,
                _ => self.evaluate_bound_value(expression, key_type)?,
            };
            match limits.last() {
                _ if limit == BoundValue::Null => {
                    return Err(sql_error!(
                        INVALID_OBJECT_DEFINITION,
                        "cannot specify NULL in range bound"
                    ));
                }
                Some(last @ (BoundValue::Minimum | BoundValue::Maximum)) if *last != limit => {
                    let name = if *last == BoundValue::Minimum { "MINVALUE" } else { "MAXVALUE" };
                    return Err(sql_error!(
                        DATATYPE_MISMATCH,
                        "every bound following {name} must also be {name}"
                    ));
                }
                _ => limits.push(limit),
            }
        }
        Ok(limits)
    }

    fn evaluate_bound_value(
        &self,
        expression: &Expr,
        (data_type, type_modifier): (Type, i32),
    ) -> SqlResult<BoundValue> {
        let mut has_column = false;
        expression
            .clone()
            .visit_mut(&mut |node| has_column |= matches!(node.kind, ExprKind::Column { .. }));
        if has_column {
            return Err(SqlError::unsupported("a column reference in a partition bound"));
        }
        let (scope, column) =
            (Table::default(), Column::new(1, "partition key", data_type, type_modifier));
        let bound = bind_column_value(expression, &scope, &column, &self.catalog)?;
        let environment = &self.create_environment();
        let value = self.compile_expressions(&[bound], &scope)?.evaluate_first(&[], environment)?;
        BoundValue::encode(&value, data_type, environment)
    }

    pub(super) fn find_default_partition(&self, parent_id: Oid) -> Option<&Table> {
        self.catalog.list_partitions(parent_id).find(|table| {
            table
                .partitioning
                .parent
                .as_ref()
                .is_some_and(|link| link.bound == PartitionBound::Default)
        })
    }

    /// Returns whether all rows of the partition `table_id` are within its bounds.
    pub(super) fn has_only_valid_rows(&self, table_id: Oid) -> SqlResult<bool> {
        let (table, environment) = (self.get_table(table_id)?, &self.create_environment());
        let router = PartitionRouter::new(table, &self.catalog)?;
        for leaf in [table].into_iter().chain(self.catalog.list_leaves(table_id)) {
            let mut scan = self.scan_table(leaf, |index| router.key_columns.contains(&index))?;
            while let Some((_, row)) = scan.fetch_row(environment)? {
                if !router.contains_row(table_id, row, environment)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
