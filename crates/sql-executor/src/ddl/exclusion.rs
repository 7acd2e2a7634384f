//! Adds exclusion constraints.

use celldb_sql_catalog::{ExclusionElement, Index, KeyConstraint, Oid, Table};
use celldb_sql_parser::ast::{ExclusionDefinition, IndexOptions};
use celldb_sql_types::{SqlError, SqlResult};

use super::SchemaEditor;
use super::index::list_key_names;
use crate::write::exclusion::ExclusionRule;

impl SchemaEditor<'_> {
    pub(super) fn add_exclusion(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        definition: &ExclusionDefinition,
    ) -> SqlResult<()> {
        let ExclusionDefinition { method, elements, predicate } = definition;
        let (id, constraint_id) =
            (self.edit_catalog().allocate_id()?, self.edit_catalog().allocate_id()?);
        let table = self.get_table(table_id)?;
        if table.partitioning.key.is_some() {
            return Err(SqlError::unsupported("an exclusion constraint on a partitioned table"));
        }
        let mut declared_indexes = Vec::from_iter(0..elements.len());
        declared_indexes.sort_by_key(|&index| elements[index].1 != "=");
        let keys =
            declared_indexes.iter().map(|&index| self.create_index_key(table, &elements[index].0));
        let exclusion_elements =
            elements.iter().enumerate().map(|(declared_index, (_, operator))| ExclusionElement {
                key_index: declared_indexes
                    .iter()
                    .take_while(|&&index| index != declared_index)
                    .count(),
                operator: operator.clone(),
            });
        name.map(|name| self.check_relation_name(&self.catalog.qualify_name(table_id, name)))
            .transpose()?;
        let key_names = list_key_names(elements.iter().map(|(key, _)| key), &[]);
        let index = Index {
            id,
            name: self.choose_constraint_name(
                name,
                table,
                &Vec::from_iter(key_names.iter().map(String::as_str)),
                "excl",
            )?,
            is_unique: false,
            constraint: Some(KeyConstraint {
                id: constraint_id,
                is_primary: false,
                exclusion_elements: exclusion_elements.collect(),
                comment: None,
            }),
            keys: keys.collect::<SqlResult<_>>()?,
            included_column_ids: Vec::new(),
            predicate: predicate
                .as_ref()
                .map(|condition| self.store_condition(condition, table))
                .transpose()?,
            options: IndexOptions { method: *method, are_nulls_equal: false },
            comment: None,
        };
        self.add_index(table_id, index, false)
    }

    /// Tests all rows, if the built `index` is an exclusion constraint.
    pub(super) fn validate_exclusion(&self, table: &Table, index: &Index) -> SqlResult<()> {
        if !index.is_exclusion() {
            return Ok(());
        }
        let Some(rule) = ExclusionRule::new(table, index, &self.describe_table(table)?)? else {
            return Ok(());
        };
        let mut scan =
            self.scan_table(table, |index| rule.list_used_columns().any(|used| used == index))?;
        let environment = &self.create_environment();
        while let Some((row_id, row)) = scan.fetch_row(environment)? {
            if let Some(conflict) = rule.find_stored_conflict(row_id, row, environment)? {
                return Err(rule.create_violation(table, &conflict, true, environment));
            }
        }
        Ok(())
    }
}
