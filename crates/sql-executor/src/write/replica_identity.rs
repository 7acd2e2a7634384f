//! Refuses the updates and deletes whose rows a consumer of the change feed could not find.

use celldb_sql_catalog::Table;
use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::TableSchema;

pub(super) fn check_replica_identity(
    table: &Table,
    schema: &TableSchema,
    operation: TriggerOperation,
) -> SqlResult<()> {
    let Some(published) = schema.published.as_ref().filter(|_| !table.is_partitioned()) else {
        return Ok(());
    };
    let list_keys = || published.columns.iter().filter(|column| column.is_key);
    let has_generated_key = || {
        let key_ids = table.find_identity_index().and_then(|index| index.get_column_ids());
        key_ids.is_some_and(|ids| ids.len() > list_keys().count())
    };
    for publication in &published.publications {
        let (verb, noun) = match operation {
            TriggerOperation::Update if publication.operations.has_update => ("update", "updates"),
            TriggerOperation::Delete if publication.operations.has_delete => {
                ("delete from", "deletes")
            }
            _ => continue,
        };
        let name = &table.name;
        if has_generated_key() || !list_keys().all(|column| publication.has_column(column)) {
            return Err(sql_error!(INVALID_COLUMN_REFERENCE, "cannot {verb} table \"{name}\"")
                .with_detail("The published columns do not cover the replica identity."));
        } else if list_keys().next().is_none() {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot {verb} table \"{name}\" because it does not have a replica identity and publishes {noun}"
            )
            .with_hint("Set REPLICA IDENTITY with ALTER TABLE, or add a primary key."));
        }
    }
    Ok(())
}
