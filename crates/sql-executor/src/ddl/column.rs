//! Column definitions, `ADD COLUMN` and `ALTER COLUMN`.

use std::sync::Arc;

use celldb_sql_binder::bind::check_not_row_identifier;
use celldb_sql_binder::schema_support::bind_column_value;
use celldb_sql_catalog::{
    Catalog, Column, ColumnDefault, ColumnId, Oid, SequenceOwner, StoredExpr, Table, TypeDescriptor,
};
use celldb_sql_parser::ast::{self, ColumnChange, ColumnDefinition, Expr, TypeName};
use celldb_sql_parser::parse_expression;
use celldb_sql_types::{
    Category, NO_TYPMOD, SqlError, SqlResult, SqlState, Type, Value, sql_error,
};
use celldb_transaction::SchemaChange;

use super::SchemaEditor;
use super::naming::{check_column_name, create_missing_column_error};
use super::whole_row::{check_no_whole_row_key, check_whole_row_name};
use crate::environment::Environment;

/// PostgreSQL's limit, which also counts dropped columns.
pub(super) const MAX_COLUMN_COUNT: ColumnId = 1600;

impl SchemaEditor<'_> {
    pub(super) fn describe_column_type(&self, type_name: &TypeName) -> SqlResult<TypeDescriptor> {
        if let Some(descriptor) = self.find_composite_type(type_name) {
            return Ok(descriptor);
        }
        let (data_type, type_modifier) = match find_serial_type(type_name) {
            Some(_) if type_name.is_array => Err(SqlError::unsupported("an array of serial")),
            Some(data_type) => Ok((data_type, NO_TYPMOD)),
            None => self.catalog.resolve_base_type(type_name),
        }?;
        let nominal_oid = self.catalog.find_domain(type_name).map(|domain| domain.id);
        Ok(TypeDescriptor { data_type, type_modifier, nominal_oid })
    }

    pub(super) fn update_column(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        change: impl FnOnce(&mut Column),
    ) -> SqlResult<()> {
        self.edit_catalog()
            .update_table(table_id, |table| table.get_column_mut(column_id).map(change))
    }

    /// Sets the default of a new column, and returns whether the column must not be null.
    pub(super) fn define_column(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        definition: &ColumnDefinition,
    ) -> SqlResult<bool> {
        let is_serial = find_serial_type(&definition.type_name).is_some();
        let has_sequence = has_sequence(definition);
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
                Some(ColumnDefault::Expression(self.create_nextval_call(sequence_id)?))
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

    /// Adds a column to a table and its partitions. Returns false if `if_not_exists` skips it.
    pub(super) fn add_column(
        &mut self,
        table_id: Oid,
        definition: &ColumnDefinition,
        if_not_exists: bool,
    ) -> SqlResult<bool> {
        if let Err(error) = check_column_name(self.get_table(table_id)?, &definition.name) {
            return self.skip_or_fail(if_not_exists, error).map(|()| false);
        }
        let (old_catalog, table_ids) =
            (Arc::clone(&self.catalog), self.catalog.list_subtree_ids(table_id));
        let is_not_null = self.define_last_column(table_id, definition)?;
        table_ids[1..].iter().try_for_each(|&id| self.inherit_last_column(id))?;
        let has_constant = self.fill_last_columns(&table_ids, &old_catalog)?;
        for id in table_ids {
            let table = self.get_table(id)?;
            let column = table.get_column(table.last_column_id)?;
            self.validate_domain(table, column)?;
            if is_not_null && !has_constant {
                self.validate_not_null(table, column)?;
            }
        }
        for id in self.catalog.list_subtree_ids(table_id) {
            let column_id = self.get_table(id)?.last_column_id;
            self.update_column(id, column_id, |column| column.is_not_null = is_not_null)?;
        }
        Ok(true)
    }

    /// Appends a column to the table in the catalog, and returns whether it must not be null.
    pub(super) fn define_last_column(
        &mut self,
        table_id: Oid,
        definition: &ColumnDefinition,
    ) -> SqlResult<bool> {
        let table = self.get_table(table_id)?;
        check_no_whole_row_key(table)?;
        check_whole_row_name(table, &table.name, &definition.name)?;
        let column_type = self.describe_column_type(&definition.type_name)?;
        self.edit_catalog()
            .update_table(table_id, |table| append_column(table, &definition.name, column_type))?;
        self.define_column(table_id, self.get_table(table_id)?.last_column_id, definition)
    }

    /// Stores the default of the last column of the tables `table_ids`, which `old_catalog` lacks. Rows
    /// are written only if each needs its own value. Returns whether all have one value other than null.
    fn fill_last_columns(&self, table_ids: &[Oid], old_catalog: &Arc<Catalog>) -> SqlResult<bool> {
        let tables =
            table_ids.iter().map(|&id| self.get_table(id)).collect::<SqlResult<Vec<_>>>()?;
        let bind_default = |table: &Table| {
            let column = table.get_column(table.last_column_id)?;
            let default = self.get_default_value(column)?;
            default
                .map(|default| bind_column_value(&default, table, column, &self.catalog))
                .transpose()
        };
        let mut default = bind_default(tables[0])?;
        let value = &match default.take_if(|default| !default.is_row_dependent()) {
            Some(default) => self
                .compile_expressions(&[default], tables[0])?
                .evaluate_first(&[], &Environment::new(old_catalog, self.host))?,
            None => Value::Null,
        };
        for table in &tables {
            self.change_schema(SchemaChange::AddColumn {
                table: &*self.describe_columns(table)?,
                value,
            })?;
        }
        if default.is_some() {
            let prepare_rewrite = |&table: &&Table| {
                let new_value = bind_default(table)?.map(|value| (table.last_column_id, value));
                self.prepare_rewrite(table, new_value.into_iter().collect())
            };
            let sources = tables.iter().map(prepare_rewrite).collect::<SqlResult<Vec<_>>>()?;
            for (source, table) in sources.into_iter().zip(tables) {
                self.rewrite_table(source, table)?;
            }
        }
        Ok(!value.is_null())
    }

    fn create_nextval_call(&self, sequence_id: Oid) -> SqlResult<StoredExpr> {
        let call = parse_expression(&format!("pg_catalog.nextval('{sequence_id}')"))?;
        self.store_expression(&call, &Table::default(), Type::Int8)
    }

    fn get_default_value(&self, column: &Column) -> SqlResult<Option<StoredExpr>> {
        Ok(match column.default {
            Some(ColumnDefault::Identity { sequence_id, .. }) => {
                Some(self.create_nextval_call(sequence_id)?)
            }
            _ => column.get_expression().or(self.catalog.find_domain_default(column)).cloned(),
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
        let column_id = resolve_column(self.get_table(table_id)?, name)?.id;
        match change {
            ColumnChange::Rename(new_name) => self.rename_column(table_id, column_id, new_name),
            ColumnChange::SetType { .. } => {
                Err(SqlError::internal("the changes of type must be applied together"))
            }
            ColumnChange::SetDefault(value) => {
                self.set_default(table_id, column_id, value.as_ref())
            }
            ColumnChange::SetStorageParameter => Ok(()),
            ColumnChange::SetNotNull(true) => self.set_not_null(table_id, column_id),
            ColumnChange::SetNotNull(false) => self.drop_not_null(table_id, column_id),
            ColumnChange::AddIdentity(identity) => self.add_identity(table_id, column_id, identity),
            ColumnChange::SetIdentity { is_always, options } => {
                self.set_identity(table_id, column_id, *is_always, options)
            }
            ColumnChange::DropIdentity { if_exists } => {
                self.drop_identity(table_id, column_id, *if_exists)
            }
        }
    }

    fn set_default(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        value: Option<&Expr>,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let column = table.get_column(column_id)?;
        if let Some(ColumnDefault::Identity { .. } | ColumnDefault::Generated(_)) = column.default {
            let problem = "is an identity column or a generated column";
            return Err(create_column_error(SqlState::SYNTAX_ERROR, table, column, problem));
        }
        let default =
            value.map(|value| self.store_default(value, table, column)).transpose()?.flatten();
        self.update_column(table_id, column_id, |column| column.default = default)
    }

    fn drop_not_null(&mut self, table_id: Oid, column_id: ColumnId) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let column = table.get_column(column_id)?;
        let (state, problem) = match column.default {
            Some(ColumnDefault::Identity { .. }) => {
                (SqlState::SYNTAX_ERROR, "is an identity column")
            }
            _ if is_in_primary_key(table, column_id) => {
                (SqlState::INVALID_TABLE_DEFINITION, "is in a primary key")
            }
            _ if table.find_identity_index().is_some() && table.is_identity_column(column_id) => {
                (SqlState::INVALID_TABLE_DEFINITION, "is in index used as replica identity")
            }
            _ => {
                return self
                    .update_column(table_id, column_id, |column| column.is_not_null = false);
            }
        };
        Err(create_column_error(state, table, column, problem))
    }
}

/// Adds a nullable column without a default to `table`.
pub(super) fn append_column(
    table: &mut Table,
    name: &str,
    TypeDescriptor { data_type, type_modifier, nominal_oid }: TypeDescriptor,
) -> SqlResult<()> {
    check_column_name(table, name)?;
    check_result_type(name, data_type, nominal_oid)?;
    if table.last_column_id == MAX_COLUMN_COUNT {
        return Err(sql_error!(
            TOO_MANY_COLUMNS,
            "tables can have at most {MAX_COLUMN_COUNT} columns"
        ));
    }
    table.last_column_id += 1;
    let column = Column::new(table.last_column_id, name, data_type, type_modifier);
    table.columns.push(Column { domain_id: nominal_oid, ..column });
    Ok(())
}

/// Like [`check_column_type`], for a value that may have the composite type `nominal_oid`.
pub(super) fn check_result_type(
    name: &str,
    data_type: Type,
    nominal_oid: Option<Oid>,
) -> SqlResult<()> {
    if nominal_oid.is_some() && matches!(data_type, Type::Record | Type::RECORD_ARRAY) {
        return Ok(());
    }
    check_column_type(name, data_type)
}

pub(super) fn check_column_type(name: &str, data_type: Type) -> SqlResult<()> {
    check_not_row_identifier(data_type)?;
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

pub(super) fn create_column_error(
    state: SqlState,
    table: &Table,
    column: &Column,
    problem: &str,
) -> SqlError {
    SqlError::new(
        state,
        format!("column \"{}\" of relation \"{}\" {problem}", column.name, table.name),
    )
}

fn is_in_primary_key(table: &Table, column_id: ColumnId) -> bool {
    let key_column_ids = table.find_primary_key().and_then(|index| index.get_column_ids());
    key_column_ids.is_some_and(|ids| ids.contains(&column_id))
}

fn check_generated_columns(table: &Table) -> SqlResult<()> {
    let generated_columns = table.columns.iter().filter(|column| column.is_generated());
    let expressions = generated_columns.filter_map(Column::get_expression);
    if expressions.clone().any(|expression| table.is_whole_row_used(expression)) {
        return Err(sql_error!(
            INVALID_OBJECT_DEFINITION,
            "cannot use whole-row variable in column generation expression"
        ));
    }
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

pub(super) fn has_sequence(definition: &ColumnDefinition) -> bool {
    find_serial_type(&definition.type_name).is_some()
        || matches!(definition.default, Some(ast::ColumnDefault::Identity(_)))
}

fn find_serial_type(type_name: &TypeName) -> Option<Type> {
    match (type_name.name.name.as_str(), &type_name.name.schema) {
        ("smallserial" | "serial2", None) => Some(Type::Int2),
        ("serial" | "serial4", None) => Some(Type::Int4),
        ("bigserial" | "serial8", None) => Some(Type::Int8),
        _ => None,
    }
}
