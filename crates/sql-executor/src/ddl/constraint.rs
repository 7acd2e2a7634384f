//! Adds, changes and drops the constraints of a table.

use celldb_sql_catalog::{
    Check, Constraint, Index, IndexKey, IndexKeyValue, Item, KeyConstraint, Oid, Table,
};
use celldb_sql_parser::ast::{ConstraintDefinition, ConstraintKind, Deferral, Expr, IndexOptions};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;
use super::column::resolve_column_ids;
use super::naming::{check_constraint_name, find_duplicate};

impl SchemaEditor<'_> {
    pub(super) fn add_constraint(
        &mut self,
        table_id: Oid,
        definition: &ConstraintDefinition,
    ) -> SqlResult<()> {
        let (name, is_validated) = (definition.name.as_deref(), !definition.is_not_valid);
        match &definition.kind {
            ConstraintKind::Check(condition) => {
                self.add_check(table_id, name, condition, is_validated)
            }
            ConstraintKind::ForeignKey(key) => {
                self.add_foreign_key(table_id, name, key, is_validated)
            }
            ConstraintKind::Key { is_primary, columns, included_columns, options } => {
                self.add_key(table_id, name, *is_primary, columns, included_columns, *options)
            }
            ConstraintKind::Exclusion(exclusion) => self.add_exclusion(table_id, name, exclusion),
            ConstraintKind::KeyUsingIndex { is_primary, index_name } => self.add_key_using_index(
                table_id,
                name.unwrap_or(index_name),
                *is_primary,
                index_name,
            ),
        }
    }

    fn add_check(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        condition: &Expr,
        is_validated: bool,
    ) -> SqlResult<()> {
        let id = self.edit_catalog().allocate_id()?;
        let table = self.get_table(table_id)?;
        let condition = self.store_condition(condition, table)?;
        let mut column_names = table.get_column_names(&table.get_used_column_ids(&condition))?;
        if column_names.len() > 1 {
            column_names.clear();
        }
        let name = self.choose_constraint_name(name, table, &column_names, "check")?;
        let check = Check { id, name, condition, is_validated, comment: None };
        if is_validated {
            self.validate_check(table, &check)?;
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.checks.push(check);
            Ok(())
        })
    }

    fn add_key(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        is_primary: bool,
        columns: &[String],
        included_columns: &[String],
        options: IndexOptions,
    ) -> SqlResult<()> {
        if let Some(column) = find_duplicate(columns) {
            return Err(sql_error!(DUPLICATE_COLUMN, "column \"{column}\" appears twice in a key"));
        }
        let column_ids = resolve_column_ids(self.get_table(table_id)?, columns)?;
        let id = self.edit_catalog().allocate_id()?;
        let constraint = self.create_key_constraint(table_id, is_primary)?;
        let table = self.get_table(table_id)?;
        let create_key = |column_id| IndexKey {
            value: IndexKeyValue::Column(column_id),
            is_descending: false,
            is_nulls_first: false,
            operator_class: None,
        };
        let keys = column_ids.into_iter().map(create_key).collect();
        let column_names: Vec<_> =
            columns.iter().chain(included_columns).map(String::as_str).collect();
        name.map(|name| self.check_relation_name(&self.catalog.qualify_name(table_id, name)))
            .transpose()?;
        let index = Index {
            id,
            name: match is_primary {
                true => self.choose_constraint_name(name, table, &[], "pkey")?,
                false => self.choose_constraint_name(name, table, &column_names, "key")?,
            },
            is_unique: true,
            constraint: Some(constraint),
            keys,
            included_column_ids: resolve_column_ids(table, included_columns)?,
            predicate: None,
            options,
            comment: None,
        };
        self.add_index(table_id, index, false)?;
        self.set_primary_key_not_null(table_id)
    }

    pub(super) fn create_key_constraint(
        &mut self,
        table_id: Oid,
        is_primary: bool,
    ) -> SqlResult<KeyConstraint> {
        let table = self.get_table(table_id)?;
        if is_primary && table.find_primary_key().is_some() {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            ));
        }
        Ok(KeyConstraint {
            id: self.edit_catalog().allocate_id()?,
            is_primary,
            exclusion: None,
            comment: None,
        })
    }

    pub(super) fn set_primary_key_not_null(&mut self, table_id: Oid) -> SqlResult<()> {
        let column_ids =
            self.get_table(table_id)?.find_primary_key().and_then(Index::get_column_ids);
        column_ids.into_iter().flatten().try_for_each(|id| self.set_not_null(table_id, id))
    }

    fn add_key_using_index(
        &mut self,
        table_id: Oid,
        name: &str,
        is_primary: bool,
        index_name: &str,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        let Some(position) = table.indexes.iter().position(|index| index.name == index_name) else {
            return Err(sql_error!(UNDEFINED_OBJECT, "index \"{index_name}\" does not exist"));
        };
        check_index_can_be_key(&table.indexes[position])?;
        if name != index_name {
            self.rename_relation(table.indexes[position].id, name)?;
        }
        check_constraint_name(self.get_table(table_id)?, name)?;
        let constraint = self.create_key_constraint(table_id, is_primary)?;
        self.edit_catalog().update_table(table_id, |table| {
            table.indexes[position].constraint = Some(constraint);
            Ok(())
        })?;
        self.set_primary_key_not_null(table_id)
    }

    pub(super) fn drop_constraint(
        &mut self,
        table_id: Oid,
        name: &str,
        if_exists: bool,
        is_cascade: bool,
    ) -> SqlResult<()> {
        let item = match resolve_constraint(self.get_table(table_id)?, name) {
            Ok(Constraint::Key(index, _)) => Item::Index(table_id, index.id),
            Ok(Constraint::Check(check)) => Item::Check(table_id, check.id),
            Ok(Constraint::ForeignKey(key)) => {
                self.check_not_pending(key.id, key.referenced_table_id)?;
                Item::ForeignKey(table_id, key.id)
            }
            Err(error) => return self.skip_or_fail(if_exists, error),
        };
        self.drop_items(vec![item], is_cascade)
    }

    pub(super) fn validate_constraint(&mut self, table_id: Oid, name: &str) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        match resolve_constraint(table, name)? {
            Constraint::Check(check) => self.validate_check(table, check)?,
            Constraint::ForeignKey(key) => self.validate_foreign_key(table, key)?,
            Constraint::Key(..) => {
                return Err(create_wrong_kind_error(name, "foreign key or check"));
            }
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.checks.iter_mut().for_each(|check| check.is_validated |= check.name == name);
            table.foreign_keys.iter_mut().for_each(|key| key.is_validated |= key.name == name);
            Ok(())
        })
    }

    pub(super) fn set_constraint_deferral(
        &mut self,
        table_id: Oid,
        name: &str,
        deferral: Deferral,
    ) -> SqlResult<()> {
        self.edit_catalog().update_table(table_id, |table| {
            resolve_constraint(table, name)?;
            let key = table.foreign_keys.iter_mut().find(|key| key.name == name);
            key.ok_or_else(|| create_wrong_kind_error(name, "foreign key"))?.deferral = deferral;
            Ok(())
        })
    }
}

pub(super) fn resolve_constraint<'a>(table: &'a Table, name: &str) -> SqlResult<Constraint<'a>> {
    table.find_constraint(name).ok_or_else(|| {
        let table = &table.name;
        sql_error!(UNDEFINED_OBJECT, "constraint \"{name}\" of relation \"{table}\" does not exist")
    })
}

fn create_wrong_kind_error(name: &str, expected_kind: &str) -> SqlError {
    sql_error!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a {expected_kind} constraint")
}

fn check_index_can_be_key(index: &Index) -> SqlResult<()> {
    let name = &index.name;
    if index.constraint.is_some() {
        return Err(sql_error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "index \"{name}\" is already associated with a constraint"
        ));
    }
    let has_options =
        |key: &IndexKey| key.is_descending || key.is_nulls_first || key.operator_class.is_some();
    if !index.is_unique
        || index.get_expressions().next().is_some()
        || index.keys.iter().any(has_options)
    {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "\"{name}\" is not a unique index on columns in their default order \
             without a predicate"
        ));
    }
    Ok(())
}
