//! Adds exclusion constraints.

use celldb_sql_catalog::{Exclusion, ExclusionElement, Index, KeyConstraint, Oid, Table};
use celldb_sql_parser::ast::{DeclaredKey, ExclusionDefinition, IndexOptions};
use celldb_sql_types::SqlResult;

use super::SchemaEditor;
use super::index::list_key_names;
use crate::write::complete_violation;
use crate::write::exclusion::ExclusionRule;

impl SchemaEditor<'_> {
    pub(super) fn add_exclusion(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        definition: &ExclusionDefinition,
    ) -> SqlResult<()> {
        let ExclusionDefinition { method, elements, predicate, deferral, declared_key } =
            definition;
        let id = self.edit_catalog().allocate_id()?;
        let constraint =
            self.create_key_constraint(table_id, *declared_key == Some(DeclaredKey::Primary))?;
        let table = self.get_table(table_id)?;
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
        let key_names = Vec::from_iter(key_names.iter().map(String::as_str));
        let (name_parts, suffix) = match declared_key {
            Some(DeclaredKey::Primary) => (&[][..], "pkey"),
            Some(DeclaredKey::Unique) => (&key_names[..], "key"),
            None => (&key_names[..], "excl"),
        };
        let exclusion = Exclusion {
            elements: exclusion_elements.collect(),
            deferral: *deferral,
            is_key: declared_key.is_some(),
        };
        let index = Index {
            id,
            name: self.choose_constraint_name(name, table, name_parts, suffix)?,
            is_unique: false,
            constraint: Some(KeyConstraint { exclusion: Some(exclusion), ..constraint }),
            keys: keys.collect::<SqlResult<_>>()?,
            included_column_ids: Vec::new(),
            predicate: predicate
                .as_ref()
                .map(|condition| self.store_condition(condition, table))
                .transpose()?,
            options: IndexOptions { method: *method, are_nulls_equal: false },
            comment: None,
        };
        self.add_index(table_id, index, false)?;
        self.set_primary_key_not_null(table_id)
    }

    /// Tests all rows, if the built `index` is an exclusion constraint.
    pub(super) fn validate_exclusion(&self, table: &Table, index: &Index) -> SqlResult<()> {
        if !index.is_exclusion() {
            return Ok(());
        }
        let Some(rule) =
            ExclusionRule::new(table, index, &self.describe_table(table)?, &self.catalog)?
        else {
            return Ok(());
        };
        let mut scan =
            self.scan_table(table, |index| rule.list_used_columns().any(|used| used == index))?;
        let environment = &self.create_environment();
        while let Some((row_id, row)) = scan.fetch_row(environment)? {
            if let Some(conflict) = rule.find_stored_conflict(row_id, row, environment)? {
                let error = rule.create_violation(table, &conflict, true, environment);
                return Err(complete_violation(error, &self.catalog, table.id, Some(index)));
            }
        }
        Ok(())
    }
}
