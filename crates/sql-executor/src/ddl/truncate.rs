//! `TRUNCATE`.

use std::collections::BTreeSet;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::{Privileges, QualifiedName};
use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::{SchemaChange, TableLockMode};

use super::SchemaEditor;
use crate::write::fire_truncate_triggers;

/// The tables that one statement empties, each once.
pub(super) struct TruncatedTables {
    /// The named tables and their partitions, and then the tables that a cascade reaches.
    table_ids: Vec<Oid>,
    /// The index in `table_ids` of the first table that a cascade reaches.
    cascade_index: usize,
}

impl SchemaEditor<'_> {
    pub(super) fn truncate_tables(
        &mut self,
        names: &[QualifiedName],
        restarts_identity: bool,
        is_cascade: bool,
    ) -> SqlResult<()> {
        let TruncatedTables { table_ids, cascade_index } =
            self.find_truncated_tables(names, restarts_identity, is_cascade)?;
        for &table_id in &table_ids {
            self.open_dependent_table(table_id, TableLockMode::AccessExclusive)?;
            self.open_for_row_change(table_id)?;
        }
        for &table_id in &table_ids[cascade_index..] {
            let name = &self.get_table(table_id)?.name;
            self.send_notice(format!("truncate cascades to table \"{name}\""));
        }
        fire_truncate_triggers(&table_ids, true, &self.create_environment())?;
        table_ids.iter().try_for_each(|&id| self.change_schema(SchemaChange::TruncateTable(id)))?;
        self.capture_truncation(&table_ids, is_cascade, restarts_identity)?;
        if restarts_identity {
            let owned_sequences =
                table_ids.iter().flat_map(|&id| self.catalog.get_owned_sequences(id));
            for sequence in owned_sequences.cloned().collect::<Vec<_>>() {
                let start = sequence.start;
                self.restart_sequence(sequence, start)?;
            }
        }
        fire_truncate_triggers(&table_ids, false, &self.create_environment())
    }

    /// Fails unless the current role may truncate all tables that the statement reaches.
    pub(super) fn find_truncated_tables(
        &self,
        names: &[QualifiedName],
        restarts_identity: bool,
        is_cascade: bool,
    ) -> SqlResult<TruncatedTables> {
        let (catalog, mut table_ids, mut listed_ids) = (&self.catalog, Vec::new(), BTreeSet::new());
        for name in names {
            let id = self.resolve_table(name)?.id;
            catalog.check_schema_usage(id)?;
            catalog.check_privilege(id, Privileges::TRUNCATE)?;
            table_ids.extend(
                catalog.list_subtree_ids(id).into_iter().filter(|&id| listed_ids.insert(id)),
            );
        }
        let (cascade_index, mut index) = (table_ids.len(), 0);
        while let Some(&table_id) = table_ids.get(index) {
            let table = self.get_table(table_id)?;
            for (child, _) in catalog.get_referencing_keys(table_id) {
                if !listed_ids.insert(child.id) {
                    continue;
                }
                if !is_cascade {
                    let error = sql_error!(
                        FEATURE_NOT_SUPPORTED,
                        "cannot truncate a table referenced in a foreign key constraint"
                    );
                    let detail = format!("Table \"{}\" references \"{}\".", child.name, table.name);
                    return Err(error.with_detail(detail));
                }
                table_ids.push(child.id);
            }
            index += 1;
        }
        // A partition has the privileges of the table through which the statement reaches it.
        for &id in &table_ids[cascade_index..] {
            if self.get_table(id)?.get_parent_id().is_none_or(|id| !listed_ids.contains(&id)) {
                catalog.check_privilege(id, Privileges::TRUNCATE)?;
            }
        }
        for &id in table_ids.iter().filter(|_| restarts_identity) {
            catalog
                .get_owned_sequences(id)
                .try_for_each(|owned| catalog.check_ownership(owned.id))?;
        }
        Ok(TruncatedTables { table_ids, cascade_index })
    }
}
