//! `CREATE INDEX`.

use celldb_sql_binder::deparse::get_key_name;
use celldb_sql_binder::schema_support::bind_table_expression;
use celldb_sql_binder::{Binder, Parameters};
use celldb_sql_catalog::{Index, IndexKey, IndexKeyValue, Object, Oid, Relation, Table};
use celldb_sql_parser::ast::{
    Collation, CreateIndex, Expr, ExprKind, IndexKeyDefinition, IndexMethod, IndexOptions,
    QualifiedName,
};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use celldb_transaction::TableLockMode;

use super::SchemaEditor;
use super::column::{resolve_column, resolve_column_ids};
use super::operator_class::check_operator_class;

const MAX_INDEX_COLUMN_COUNT: usize = 32;

impl SchemaEditor<'_> {
    pub(super) fn create_index(&mut self, definition: &CreateIndex) -> SqlResult<()> {
        let table = self.resolve_stored_relation(&definition.table)?;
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
            options: match definition.options.method {
                IndexMethod::UnbuiltGin => {
                    IndexOptions { method: IndexMethod::Gin, ..definition.options }
                }
                _ => definition.options,
            },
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
        self.edit_catalog().update_table(table_id, |table| {
            table.indexes.push(index.clone());
            Ok(())
        })?;
        self.create_stored_index(self.get_table(table_id)?, &index, is_concurrent)
    }

    pub(super) fn create_index_key(
        &self,
        table: &Table,
        definition: &IndexKeyDefinition,
    ) -> SqlResult<IndexKey> {
        let value = match &definition.value.kind {
            ExprKind::Column { table: None, name }
                if *name == table.name && resolve_column(table, name).is_err() =>
            {
                return Err(SqlError::unsupported("a whole row as a key"));
            }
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
        let mut key_columns = index.keys.iter().filter_map(|key| table.find_key_column(key));
        if key_columns.any(|column| self.catalog.find_stored_composite(column.get_type()).is_some())
        {
            return Err(SqlError::unsupported("an index on a column of a composite type")
                .with_hint("Index its fields."));
        }
        for expression in index.get_expressions() {
            self.check_immutable(expression, table, "an index")?;
        }
        if index.restricts_rows() && index.get_expressions().next().is_some() {
            let bound =
                Binder::new(&self.catalog, Parameters::default()).bind_index(table, index)?;
            if bound.has_untyped_comparison()
                || !bound.keys.iter().all(|key| self.catalog.has_stored_equality(key.get_type()))
            {
                return Err(SqlError::unsupported("a constraint on records with these fields")
                    .with_hint("Use the fields instead."));
            }
        }
        index.keys.iter().enumerate().try_for_each(|(key_index, key)| {
            let data_type = match &key.value {
                IndexKeyValue::Column(id) => table.get_column(*id)?.data_type,
                IndexKeyValue::Expression(stored) => {
                    bind_table_expression(stored, table, &self.catalog)?.data_type
                }
            };
            check_operator_class(index, key_index, data_type, &self.catalog)
        })
    }

    fn generate_index_name(&self, table: &Table, definition: &CreateIndex) -> String {
        let names = list_key_names(definition.keys.iter(), &definition.included_columns);
        self.generate_name(table, &names.iter().map(String::as_str).collect::<Vec<_>>(), "idx")
    }

    /// Builds the GIN indexes of the table or the index `name` that have no tree.
    pub(super) fn reindex_relation(&mut self, name: &QualifiedName) -> SqlResult<()> {
        let relation = self.resolve_relation(name)?;
        let (Relation::Table(table) | Relation::Index(table, _)) = relation else { return Ok(()) };
        let is_named = |index: &Index| [table.id, index.id].contains(&relation.get_id());
        let indexes = table.indexes.iter().filter(|index| !index.is_built() && is_named(index));
        let (table_id, index_ids) = (table.id, Vec::from_iter(indexes.map(|index| index.id)));
        for index_id in index_ids {
            self.lock_table(table_id, TableLockMode::AccessExclusive)?;
            let mut table = self.get_table(table_id)?.clone();
            let Some(mut index) = table.indexes.extract_if(.., |index| index.id == index_id).next()
            else {
                continue;
            };
            index.options.method = IndexMethod::Gin;
            self.edit_catalog().put_object(Object::Table(table));
            self.add_index(table_id, index, false)?;
        }
        Ok(())
    }
}

/// Returns distinct names for the columns of an index.
pub(super) fn list_key_names<'a>(
    keys: impl Iterator<Item = &'a IndexKeyDefinition>,
    included_columns: &'a [String],
) -> Vec<String> {
    let key_names = keys.map(|key| get_key_name(&key.value));
    let mut names: Vec<String> = Vec::new();
    for base_name in key_names.chain(included_columns.iter().map(String::as_str)) {
        let numbered_names = (1..).map(|number| format!("{base_name}{number}"));
        let mut candidates = [base_name.to_owned()].into_iter().chain(numbered_names);
        names.extend(candidates.find(|candidate| !names.contains(candidate)));
    }
    names
}
