//! `CREATE INDEX`.

use celldb_sql_binder::deparse::get_key_name;
use celldb_sql_binder::schema_support::bind_table_expression;
use celldb_sql_catalog::{Index, IndexKey, IndexKeyValue, Oid, Table};
use celldb_sql_parser::ast::{
    Collation, CreateIndex, Expr, ExprKind, IndexKeyDefinition, IndexMethod,
};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::SchemaEditor;
use super::column::{resolve_column, resolve_column_ids};

const MAX_INDEX_COLUMN_COUNT: usize = 32;

impl SchemaEditor<'_> {
    pub(super) fn create_index(&mut self, definition: &CreateIndex) -> SqlResult<()> {
        let table = self.resolve_table(&definition.table)?;
        self.check_no_deferred_checks(table.id)?;
        let keys = definition.keys.iter().map(|key| self.create_index_key(table, key));
        let keys = keys.collect::<SqlResult<_>>()?;
        let included_column_ids = resolve_column_ids(table, &definition.included_columns)?;
        let predicate = definition.predicate.as_ref().map(|expr| self.store_condition(expr, table));
        let predicate = predicate.transpose()?;
        let name = match &definition.name {
            Some(name) => name.clone(),
            None => self.generate_index_name(table, definition),
        };
        if !self.should_create_relation(
            &self.catalog.qualify_name(table.id, &name),
            definition.if_not_exists,
        )? {
            return Ok(());
        }
        let table_id = table.id;
        let index = Index {
            id: self.edit_catalog().allocate_id()?,
            name,
            is_unique: definition.is_unique,
            constraint: None,
            keys,
            included_column_ids,
            predicate,
            options: definition.options,
            comment: None,
        };
        self.add_index(table_id, index, definition.is_concurrent)
    }

    pub(super) fn add_index(
        &mut self,
        table_id: Oid,
        index: Index,
        is_concurrent: bool,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        self.check_index(table, &index)?;
        if !index.is_built() {
            let warning =
                sql_error!(WARNING, "the GIN index \"{}\" is recorded but not built", index.name);
            self.host.send_notice(warning.with_hint("Its queries scan the table. Index an expression such as details ->> 'key' instead."));
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.indexes.push(index.clone());
            Ok(())
        })?;
        self.create_stored_index(self.get_table(table_id)?, &index, is_concurrent)
    }

    fn create_index_key(
        &self,
        table: &Table,
        definition: &IndexKeyDefinition,
    ) -> SqlResult<IndexKey> {
        let value = match &definition.value.kind {
            ExprKind::Column { table: None, name } => {
                IndexKeyValue::Column(resolve_column(table, name)?.id)
            }
            _ => IndexKeyValue::Expression(self.store_expression(
                &definition.value,
                table,
                Type::Text,
            )?),
        };
        if definition.has_collation {
            let collated = Expr {
                kind: ExprKind::Collate(Box::new(definition.value.clone()), Collation::Default),
                position: definition.value.position,
            };
            bind_table_expression(&collated, table, &self.catalog)?;
        }
        let IndexKeyDefinition { is_descending, is_nulls_first, .. } = *definition;
        Ok(IndexKey {
            value,
            is_descending,
            is_nulls_first,
            operator_class: definition.operator_class.clone(),
        })
    }

    pub(super) fn check_index(&self, table: &Table, index: &Index) -> SqlResult<()> {
        if index.keys.len() + index.included_column_ids.len() > MAX_INDEX_COLUMN_COUNT {
            return Err(sql_error!(
                TOO_MANY_COLUMNS,
                "cannot use more than {MAX_INDEX_COLUMN_COUNT} columns in an index"
            ));
        }
        let method = index.options.method;
        let is_ordered = index.keys.iter().any(|key| key.is_descending || key.is_nulls_first);
        if method != IndexMethod::Btree
            && (index.is_unique
                || is_ordered
                || !index.included_column_ids.is_empty()
                || (method == IndexMethod::Hash && index.keys.len() > 1))
        {
            return Err(SqlError::unsupported(format!(
                "this kind of index with the method \"{}\"",
                method.get_name()
            )));
        }
        for expression in index.get_expressions() {
            self.check_immutable(expression, table, "an index")?;
        }
        index.keys.iter().try_for_each(|key| {
            let data_type = match &key.value {
                IndexKeyValue::Column(id) => table.get_column(*id)?.data_type,
                IndexKeyValue::Expression(stored) => {
                    bind_table_expression(stored, table, &self.catalog)?.data_type
                }
            };
            match (method, key.operator_class.as_deref(), data_type) {
                (IndexMethod::Gin, None | Some("array_ops"), Type::Array(_))
                | (IndexMethod::Gin, None | Some("jsonb_ops" | "jsonb_path_ops"), Type::Jsonb) => {
                    Ok(())
                }
                (IndexMethod::Gin, ..) => Err(sql_error!(
                    UNDEFINED_OBJECT,
                    "data type {data_type} has no such operator class for access method \"gin\""
                )),
                (_, name, _) => check_operator_class(name, data_type),
            }
        })
    }

    fn generate_index_name(&self, table: &Table, definition: &CreateIndex) -> String {
        let key_names = definition.keys.iter().map(|key| get_key_name(&key.value));
        let mut names: Vec<String> = Vec::new();
        for base_name in key_names.chain(definition.included_columns.iter().map(String::as_str)) {
            let numbered_names = (1..).map(|number| format!("{base_name}{number}"));
            let mut candidates = [base_name.to_owned()].into_iter().chain(numbered_names);
            names.extend(candidates.find(|candidate| !names.contains(candidate)));
        }
        self.generate_name(table, &names.iter().map(String::as_str).collect::<Vec<_>>(), "idx")
    }
}

/// The pattern classes compare bytes, as the default classes do under the C collation.
fn check_operator_class(name: Option<&str>, data_type: Type) -> SqlResult<()> {
    match (name, data_type) {
        (None, _) if data_type.is_comparable() => Ok(()),
        (None, _) => Err(sql_error!(
            UNDEFINED_OBJECT,
            "data type {data_type} has no default operator class for access method \"btree\""
        )),
        (Some("text_pattern_ops" | "varchar_pattern_ops"), Type::Text | Type::Varchar) => Ok(()),
        (Some("bpchar_pattern_ops"), Type::Bpchar) => Ok(()),
        (Some(name), _) if !name.ends_with("_pattern_ops") => {
            Err(SqlError::unsupported(format!("operator class \"{name}\"")))
        }
        (Some(name), _) => Err(sql_error!(
            DATATYPE_MISMATCH,
            "operator class \"{name}\" does not accept data type {data_type}"
        )),
    }
}
