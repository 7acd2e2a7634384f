//! `CREATE TABLE ... (LIKE source)`, which turns a table's catalog entry back into definitions.

use celldb_sql_binder::deparse::PrintStoredExpr;
use celldb_sql_catalog::{
    Catalog, Column, ColumnDefault, ColumnId, Index, IndexKey, IndexKeyValue, Oid, Relation,
    Sequence, Table,
};
use celldb_sql_parser::ast::{
    self, ColumnDefinition, ConstraintDefinition, ConstraintKind, CreateIndex, DeclaredKey,
    ExclusionDefinition, Identity, IndexKeyDefinition, LikeProperty, QualifiedName, SequenceOption,
};
use celldb_sql_parser::parse_type_name;
use celldb_sql_types::{SqlError, SqlResult};

use super::SchemaEditor;
use super::expression::create_column_reference;

impl SchemaEditor<'_> {
    pub(super) fn resolve_source(&self, name: &QualifiedName) -> SqlResult<&Table> {
        if self.catalog.find_type(name).is_some_and(|found| found.as_composite().is_some())
            && self.catalog.find_relation(name).is_none()
        {
            return Err(SqlError::unsupported("LIKE with a composite type"));
        }
        if let Relation::View(_) = self.resolve_relation(name)? {
            return Err(SqlError::unsupported("LIKE with a view"));
        }
        self.resolve_table(name)
    }

    pub(super) fn copy_columns(
        &self,
        source: &Table,
        properties: &[LikeProperty],
    ) -> SqlResult<Vec<ColumnDefinition>> {
        // The defaults are bound after the new table and its sequences exist, which can hide names.
        let qualifying_catalog = self.catalog.replace_search_path(&[]);
        let qualifying_catalog = qualifying_catalog.as_ref().unwrap_or(&self.catalog);
        let copy_column = |column: &Column| {
            celldb_sql_types::check_interrupt()?;
            let type_name = match self.catalog.get_column_domain(column) {
                Some(domain) => self.catalog.qualify_name(domain.id, &domain.name).quote(),
                None if let Some(composite) =
                    self.catalog.find_stored_composite(column.get_type()) =>
                {
                    let suffix = column.data_type.get_element_type().map_or("", |_| "[]");
                    self.catalog.qualify_name(composite.id, &composite.name).quote() + suffix
                }
                None => self.catalog.format_type(column.data_type, column.type_modifier),
            };
            let default = column
                .default
                .as_ref()
                .map(|default| self.copy_default(default, qualifying_catalog))
                .transpose()?;
            Ok(ColumnDefinition {
                name: column.name.clone(),
                type_name: parse_type_name(&type_name)?,
                collation: None,
                is_nullable: Some(!column.is_not_null),
                default: default.and_then(|(property, default)| {
                    properties.contains(&property).then_some(default)
                }),
            })
        };
        source.columns.iter().map(copy_column).collect()
    }

    /// Returns the definition of `default`, and the property that includes it.
    fn copy_default(
        &self,
        default: &ColumnDefault,
        catalog: &Catalog,
    ) -> SqlResult<(LikeProperty, ast::ColumnDefault)> {
        Ok(match default {
            ColumnDefault::Expression(value) => (
                LikeProperty::Defaults,
                ast::ColumnDefault::Expression(value.create_syntax(catalog)?),
            ),
            ColumnDefault::Generated(value) => (
                LikeProperty::Generated,
                ast::ColumnDefault::Generated(value.create_syntax(catalog)?),
            ),
            &ColumnDefault::Identity { sequence_id, is_always } => {
                let options = copy_sequence_options(self.get_sequence(sequence_id)?);
                (
                    LikeProperty::Identity,
                    ast::ColumnDefault::Identity(Identity { is_always, options }),
                )
            }
        })
    }

    /// Completes the table `table_id`, which has the columns of `source`.
    pub(super) fn copy_table_members(
        &mut self,
        table_id: Oid,
        source: &Table,
        properties: &[LikeProperty],
    ) -> SqlResult<()> {
        for check in
            source.checks.iter().filter(|_| properties.contains(&LikeProperty::Constraints))
        {
            let (name, kind) = (
                Some(check.name.clone()),
                ConstraintKind::Check(check.condition.create_syntax(&self.catalog)?),
            );
            self.add_constraint(
                table_id,
                &ConstraintDefinition { name, kind, is_not_valid: false },
            )?;
        }
        for index in source.indexes.iter().filter(|_| properties.contains(&LikeProperty::Indexes)) {
            self.copy_index(table_id, source, index)?;
        }
        if properties.contains(&LikeProperty::Comments) {
            self.edit_catalog().update_table(table_id, |table| {
                for column in &mut table.columns {
                    if let Some(source_column) = source.find_column(&column.name) {
                        column.comment.clone_from(&source_column.comment);
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    pub(super) fn copy_index(
        &mut self,
        table_id: Oid,
        source: &Table,
        index: &Index,
    ) -> SqlResult<()> {
        let get_names = |ids: &[ColumnId]| -> SqlResult<Vec<String>> {
            Ok(source.get_column_names(ids)?.into_iter().map(str::to_owned).collect())
        };
        let included_columns = get_names(&index.included_column_ids)?;
        if index.is_exclusion() {
            let elements = index.get_exclusion_elements().iter().map(|element| {
                Ok((
                    copy_index_key(source, &index.keys[element.key_index], &self.catalog)?,
                    element.operator.clone(),
                ))
            });
            let definition = ExclusionDefinition {
                method: index.options.method,
                deferral: index.get_deferral(),
                declared_key: index.is_deferrable_key().then(|| {
                    if index.is_primary_key() { DeclaredKey::Primary } else { DeclaredKey::Unique }
                }),
                elements: elements.collect::<SqlResult<_>>()?,
                predicate: index
                    .predicate
                    .as_ref()
                    .map(|stored| stored.create_syntax(&self.catalog))
                    .transpose()?,
            };
            return self.add_exclusion(table_id, None, &definition);
        }
        if index.constraint.is_some() {
            let columns = get_names(&index.get_column_ids().unwrap_or_default())?;
            let kind = ConstraintKind::Key {
                is_primary: index.is_primary_key(),
                columns,
                included_columns,
                options: index.options,
            };
            return self.add_constraint(
                table_id,
                &ConstraintDefinition { name: None, kind, is_not_valid: false },
            );
        }
        self.create_index(&CreateIndex {
            name: None,
            table: self.catalog.qualify_name(table_id, &self.get_table(table_id)?.name),
            is_unique: index.is_unique,
            is_concurrent: false,
            if_not_exists: false,
            options: index.options,
            keys: index
                .keys
                .iter()
                .map(|key| copy_index_key(source, key, &self.catalog))
                .collect::<SqlResult<_>>()?,
            included_columns,
            predicate: index
                .predicate
                .as_ref()
                .map(|predicate| predicate.create_syntax(&self.catalog))
                .transpose()?,
        })
    }
}

fn copy_index_key(
    source: &Table,
    key: &IndexKey,
    catalog: &Catalog,
) -> SqlResult<IndexKeyDefinition> {
    let value = match &key.value {
        IndexKeyValue::Column(id) => create_column_reference(&source.get_column(*id)?.name),
        IndexKeyValue::Expression(stored) => stored.create_syntax(catalog)?,
    };
    let IndexKey { is_descending, is_nulls_first, .. } = *key;
    Ok(IndexKeyDefinition {
        has_collation: false,
        value,
        operator_class: key.operator_class.clone(),
        is_descending,
        is_nulls_first,
    })
}

fn copy_sequence_options(sequence: &Sequence) -> Vec<SequenceOption> {
    vec![
        SequenceOption::Start(sequence.start),
        SequenceOption::Increment(sequence.increment),
        SequenceOption::Minimum(Some(sequence.minimum)),
        SequenceOption::Maximum(Some(sequence.maximum)),
        SequenceOption::Cache(sequence.cache_size),
        SequenceOption::Cycle(sequence.is_cyclic),
    ]
}
