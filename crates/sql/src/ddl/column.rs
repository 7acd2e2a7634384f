//! Column definitions, `ADD COLUMN` and `ALTER COLUMN`.

use celldb_sql_parser::ast::{
    self, ColumnChange, ColumnDefinition, Expr, Identity, SequenceOption, TypeName,
};
use celldb_sql_parser::{quote_identifier, quote_literal};
use celldb_sql_types::{Category, NO_TYPMOD, SqlError, SqlResult, SqlState, Type, sql_error};

use super::SchemaEditor;
use super::naming::{check_column_name, create_missing_column_error};
use crate::catalog::{
    Column, ColumnDefault, ColumnId, Item, Oid, Sequence, SequenceOwner, StoredExpr, Table,
};
use crate::schema_support::bind_table_expression;

/// PostgreSQL's limit, which also counts dropped columns.
const MAX_COLUMN_COUNT: ColumnId = 1600;

impl SchemaEditor<'_> {
    pub(super) fn resolve_column_type(&self, type_name: &TypeName) -> SqlResult<(Type, i32)> {
        match find_serial_type(type_name) {
            Some(_) if type_name.is_array => Err(SqlError::unsupported("an array of serial")),
            Some(data_type) => Ok((data_type, NO_TYPMOD)),
            None => self.catalog.resolve_type(type_name),
        }
    }

    pub(super) fn update_column(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        change: impl FnOnce(&mut Column),
    ) -> SqlResult<()> {
        self.catalog.update_table(table_id, |table| table.get_column_mut(column_id).map(change))
    }

    /// Sets the default of a new column, and returns whether the column must not be null.
    pub(super) fn define_column(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        definition: &ColumnDefinition,
    ) -> SqlResult<bool> {
        let is_serial = find_serial_type(&definition.type_name).is_some();
        let has_sequence =
            is_serial || matches!(definition.default, Some(ast::ColumnDefault::Identity(_)));
        let name = &definition.name;
        if is_serial && definition.default.is_some() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "multiple default values specified for column \"{name}\""
            ));
        }
        if has_sequence && definition.is_nullable == Some(true) {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "conflicting NULL/NOT NULL declarations for column \"{name}\""
            ));
        }
        let table = self.get_table(table_id)?;
        let column = table.get_column(column_id)?;
        let default = match &definition.default {
            None if is_serial => {
                let owner = SequenceOwner { table_id, column_id, is_identity: false };
                let sequence_id = self.create_owned_sequence(owner, &[])?;
                Some(ColumnDefault::Expression(create_nextval_call(
                    self.get_sequence(sequence_id)?,
                )?))
            }
            None => None,
            Some(ast::ColumnDefault::Expression(value)) => {
                self.store_default(value, table, column)?
            }
            Some(ast::ColumnDefault::Generated(value)) => {
                Some(self.store_generation(value, table, column)?)
            }
            Some(ast::ColumnDefault::Identity(identity)) => {
                Some(self.create_identity(table_id, column_id, identity)?)
            }
        };
        if default.is_some() {
            self.update_column(table_id, column_id, |column| column.default = default)?;
            check_generated_columns(self.get_table(table_id)?)?;
        }
        Ok(has_sequence || definition.is_nullable == Some(false))
    }

    fn create_identity(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        identity: &Identity,
    ) -> SqlResult<ColumnDefault> {
        let owner = SequenceOwner { table_id, column_id, is_identity: true };
        let sequence_id = self.create_owned_sequence(owner, &identity.options)?;
        Ok(ColumnDefault::Identity { sequence_id, is_always: identity.is_always })
    }

    /// Returns false if `if_not_exists` skips the column. Existing rows are read or written only
    /// if each needs its own value.
    pub(super) fn add_column(
        &mut self,
        table_id: Oid,
        definition: &ColumnDefinition,
        if_not_exists: bool,
    ) -> SqlResult<bool> {
        if let Err(error) = check_column_name(self.get_table(table_id)?, &definition.name) {
            return self.skip_or_fail(if_not_exists, error).map(|()| false);
        }
        let (data_type, type_modifier) = self.resolve_column_type(&definition.type_name)?;
        self.catalog.update_table(table_id, |table| {
            append_column(table, &definition.name, data_type, type_modifier)
        })?;
        let column_id = self.get_table(table_id)?.last_column_id;
        let is_not_null = self.define_column(table_id, column_id, definition)?;
        let table = self.get_table(table_id)?;
        let column = table.get_column(column_id)?;
        let has_constant = match self.get_default_value(column)? {
            Some(value)
                if bind_table_expression(&value, table, &self.catalog)?.is_row_dependent() =>
            {
                self.add_sqlite_column(table, column, None)?;
                self.fill_sqlite_column(table, column, &value)?;
                false
            }
            value => self.add_sqlite_column(table, column, value.as_ref())?,
        };
        if is_not_null && !has_constant {
            self.validate_not_null(table, column)?;
        }
        self.update_column(table_id, column_id, |column| column.is_not_null = is_not_null)?;
        Ok(true)
    }

    fn get_default_value(&self, column: &Column) -> SqlResult<Option<Expr>> {
        Ok(match column.default {
            Some(ColumnDefault::Identity { sequence_id, .. }) => {
                Some(create_nextval_call(self.get_sequence(sequence_id)?)?.expr)
            }
            _ => column.get_expression().map(|stored| stored.expr.clone()),
        })
    }

    pub(super) fn set_not_null(&mut self, table_id: Oid, column_id: ColumnId) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let column = table.get_column(column_id)?;
        if column.is_not_null {
            return Ok(());
        }
        self.validate_not_null(table, column)?;
        self.update_column(table_id, column_id, |column| column.is_not_null = true)
    }

    pub(super) fn alter_column(
        &mut self,
        table_id: Oid,
        name: &str,
        change: &ColumnChange,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let column = resolve_column(table, name)?;
        let column_id = column.id;
        let create_error = |state, problem: &str| {
            SqlError::new(
                state,
                format!("column \"{name}\" of relation \"{}\" {problem}", table.name),
            )
        };
        let prerequisite = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
        match (change, &column.default) {
            (ColumnChange::Rename(new_name), _) => {
                self.rename_column(table_id, column_id, new_name)
            }
            (ColumnChange::SetType { type_name, using }, _) => {
                self.set_column_type(table_id, column_id, type_name, using.as_ref())
            }
            (
                ColumnChange::SetDefault(_) | ColumnChange::SetNotNull(false),
                Some(ColumnDefault::Identity { .. }),
            ) => Err(create_error(SqlState::SYNTAX_ERROR, "is an identity column")),
            (ColumnChange::SetDefault(_), Some(ColumnDefault::Generated(_))) => {
                Err(create_error(SqlState::SYNTAX_ERROR, "is a generated column"))
            }
            (ColumnChange::SetDefault(value), _) => {
                let default = value.as_ref().map(|value| self.store_default(value, table, column));
                let default = default.transpose()?.flatten();
                self.update_column(table_id, column_id, |column| column.default = default)
            }
            (ColumnChange::SetNotNull(true), _) => self.set_not_null(table_id, column_id),
            (ColumnChange::SetNotNull(false), _) if is_in_primary_key(table, column_id) => {
                Err(create_error(SqlState::INVALID_TABLE_DEFINITION, "is in a primary key"))
            }
            (ColumnChange::SetNotNull(false), _) => {
                self.update_column(table_id, column_id, |column| column.is_not_null = false)
            }
            (ColumnChange::AddIdentity(_), _) if !column.is_not_null => Err(create_error(
                prerequisite,
                "must be declared NOT NULL before identity can be added",
            )),
            (ColumnChange::AddIdentity(_), Some(_)) => {
                Err(create_error(prerequisite, "already has a default value or an identity"))
            }
            (ColumnChange::AddIdentity(identity), None) => {
                let default = self.create_identity(table_id, column_id, identity)?;
                self.update_column(table_id, column_id, |column| column.default = Some(default))
            }
            (
                ColumnChange::SetIdentity { is_always: new_is_always, options },
                &Some(ColumnDefault::Identity { sequence_id, is_always }),
            ) => {
                let is_always = new_is_always.unwrap_or(is_always);
                self.set_identity(table_id, column_id, sequence_id, is_always, options)
            }
            (
                ColumnChange::DropIdentity { .. },
                &Some(ColumnDefault::Identity { sequence_id, .. }),
            ) => {
                self.update_column(table_id, column_id, |column| column.default = None)?;
                self.drop_items(vec![Item::Object(sequence_id)], false)
            }
            (ColumnChange::SetIdentity { .. } | ColumnChange::DropIdentity { .. }, _) => {
                let if_exists = *change == ColumnChange::DropIdentity { if_exists: true };
                self.skip_or_fail(
                    if_exists,
                    create_error(prerequisite, "is not an identity column"),
                )
            }
        }
    }

    fn set_identity(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        sequence_id: Oid,
        is_always: bool,
        options: &[SequenceOption],
    ) -> SqlResult<()> {
        self.alter_sequence(sequence_id, options)?;
        let default = ColumnDefault::Identity { sequence_id, is_always };
        self.update_column(table_id, column_id, |column| column.default = Some(default))
    }
}

/// Adds a nullable column without a default to `table`.
pub(super) fn append_column(
    table: &mut Table,
    name: &str,
    data_type: Type,
    type_modifier: i32,
) -> SqlResult<()> {
    check_column_name(table, name)?;
    check_column_type(name, data_type)?;
    if table.last_column_id == MAX_COLUMN_COUNT {
        return Err(sql_error!(
            TOO_MANY_COLUMNS,
            "tables can have at most {MAX_COLUMN_COUNT} columns"
        ));
    }
    table.last_column_id += 1;
    table.columns.push(Column::new(table.last_column_id, name, data_type, type_modifier));
    Ok(())
}

pub(super) fn check_column_type(name: &str, data_type: Type) -> SqlResult<()> {
    let category = data_type.get_element_type().unwrap_or(data_type).get_category();
    if matches!(category, Category::Pseudo | Category::Unknown) {
        return Err(sql_error!(
            INVALID_TABLE_DEFINITION,
            "column \"{name}\" has pseudo-type {data_type}"
        ));
    }
    Ok(())
}

pub(super) fn resolve_column<'a>(table: &'a Table, name: &str) -> SqlResult<&'a Column> {
    table.find_column(name).ok_or_else(|| create_missing_column_error(&table.name, name))
}

pub(super) fn resolve_column_ids(table: &Table, names: &[String]) -> SqlResult<Vec<ColumnId>> {
    names.iter().map(|name| Ok(resolve_column(table, name)?.id)).collect()
}

fn is_in_primary_key(table: &Table, column_id: ColumnId) -> bool {
    let key_column_ids = table.find_primary_key().and_then(|index| index.get_column_ids());
    key_column_ids.is_some_and(|ids| ids.contains(&column_id))
}

fn check_generated_columns(table: &Table) -> SqlResult<()> {
    let generated_columns = table.columns.iter().filter(|column| column.is_generated());
    let expressions = generated_columns.filter_map(Column::get_expression);
    for id in expressions.flat_map(|expression| table.get_used_column_ids(expression)) {
        let operand = table.get_column(id)?;
        if operand.is_generated() {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "cannot use generated column \"{}\" in column generation expression",
                operand.name
            ));
        }
    }
    Ok(())
}

fn find_serial_type(type_name: &TypeName) -> Option<Type> {
    match (type_name.name.name.as_str(), &type_name.name.schema) {
        ("smallserial" | "serial2", None) => Some(Type::Int2),
        ("serial" | "serial4", None) => Some(Type::Int4),
        ("bigserial" | "serial8", None) => Some(Type::Int8),
        _ => None,
    }
}

fn create_nextval_call(sequence: &Sequence) -> SqlResult<StoredExpr> {
    format!("nextval({}::regclass)", quote_literal(&quote_identifier(&sequence.name))).try_into()
}
