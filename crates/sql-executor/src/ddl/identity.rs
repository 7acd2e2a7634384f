//! Identity columns.

use celldb_sql_catalog::{Column, ColumnDefault, ColumnId, Item, Oid, SequenceOwner, Table};
use celldb_sql_parser::ast::{Identity, SequenceOption};
use celldb_sql_types::{SqlResult, SqlState};

use super::SchemaEditor;
use super::column::create_column_error;

const WRONG_STATE: SqlState = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;

impl SchemaEditor<'_> {
    pub(super) fn create_identity(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        identity: &Identity,
    ) -> SqlResult<ColumnDefault> {
        let owner = SequenceOwner { table_id, column_id, is_identity: true };
        let sequence_id = self.create_owned_sequence(owner, &identity.options)?;
        Ok(ColumnDefault::Identity { sequence_id, is_always: identity.is_always })
    }

    pub(super) fn add_identity(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        identity: &Identity,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let column = table.get_column(column_id)?;
        if !matches!(column, Column { is_not_null: true, default: None, .. }) {
            let problem = "must be NOT NULL and have no default before identity can be added";
            return Err(create_column_error(WRONG_STATE, table, column, problem));
        }
        let default = self.create_identity(table_id, column_id, identity)?;
        self.update_column(table_id, column_id, |column| column.default = Some(default))
    }

    pub(super) fn set_identity(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        is_always: Option<bool>,
        options: &[SequenceOption],
    ) -> SqlResult<()> {
        let (sequence_id, was_always) = get_identity(self.get_table(table_id)?, column_id)?;
        self.alter_sequence(sequence_id, options)?;
        let default =
            ColumnDefault::Identity { sequence_id, is_always: is_always.unwrap_or(was_always) };
        self.update_column(table_id, column_id, |column| column.default = Some(default))
    }

    pub(super) fn drop_identity(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        if_exists: bool,
    ) -> SqlResult<()> {
        match get_identity(self.get_table(table_id)?, column_id) {
            Ok((sequence_id, _)) => {
                self.update_column(table_id, column_id, |column| column.default = None)?;
                self.drop_items(vec![Item::Object(sequence_id)], false)
            }
            Err(error) => self.skip_or_fail(if_exists, error),
        }
    }
}

/// Returns the sequence of an identity column, and whether it is `GENERATED ALWAYS`.
fn get_identity(table: &Table, column_id: ColumnId) -> SqlResult<(Oid, bool)> {
    let column = table.get_column(column_id)?;
    match column.default {
        Some(ColumnDefault::Identity { sequence_id, is_always }) => Ok((sequence_id, is_always)),
        _ => Err(create_column_error(WRONG_STATE, table, column, "is not an identity column")),
    }
}
