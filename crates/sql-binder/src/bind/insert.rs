//! Binding of `INSERT`.

use celldb_sql_catalog::{ColumnDefault, Index, Oid, Table};
use celldb_sql_parser::ast::{self, ConflictAction, ConflictTarget, Overriding};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::modification::{is_generated_always, resolve_target_column};
use super::query::check_row_lengths;
use super::scope::Range;
use super::{Binder, Clause, Locate};
use crate::tree::{
    Action, Arbiter, BoundIndex, ColumnRef, ConflictUpdate, Expr, Field, InsertSource,
    Modification, OnConflict, QueryBody, SourceId,
};

/// Builds full rows from the values that a statement lists.
struct RowBuilder<'a> {
    table: &'a Table,
    /// The index of the column that each listed value goes to.
    column_indexes: Vec<usize>,
    overriding: Option<Overriding>,
    /// The default of each column, once a row has needed it.
    defaults: Vec<Option<Expr>>,
}

impl Binder<'_> {
    pub(super) fn bind_insert(&mut self, insert: &ast::Insert) -> SqlResult<Modification> {
        let table = self.resolve_target(&insert.table)?;
        let source = self.bind_insert_source(table, insert)?;
        self.add_target(table, insert.alias.as_deref())?;
        let conflict_target = insert.on_conflict.as_ref().map(|clause| clause.target.as_ref());
        let inference =
            conflict_target.map(|target| self.bind_conflict_target(table, target)).transpose()?;
        let update = match insert.on_conflict.as_ref().map(|clause| &clause.action) {
            Some(ConflictAction::Update { assignments, filter }) => {
                Some(self.bind_conflict_update(table, assignments, filter.as_ref())?)
            }
            _ => None,
        };
        let returning = self.bind_returning(&insert.returning, Clause::InsertReturning)?;
        let mut modification = self.finish_modification(
            table,
            Action::Insert { source, on_conflict: None },
            returning,
        )?;
        if let (Some(inference), Action::Insert { on_conflict, .. }) =
            (inference, &mut modification.action)
        {
            *on_conflict = Some(OnConflict {
                has_target: !matches!(inference, Inference::Any),
                arbiters: match list_exclusion_arbiters(&inference, table, update.is_some())? {
                    arbiters if !arbiters.is_empty() && !matches!(inference, Inference::Any) => {
                        arbiters
                    }
                    arbiters => {
                        [self.find_arbiters(&inference, &modification.rules.unique_keys)?, arbiters]
                            .concat()
                    }
                },
                update,
            });
        }
        // PostgreSQL reads several rows from a scan, which precedes the omitted columns' defaults.
        if let Action::Insert { source: InsertSource::Values(rows), .. } = &modification.action
            && rows.len() > 1
        {
            modification.leading_columns = RowBuilder::new(table, insert)?.list_scanned_columns();
        }
        modification.copy_filter =
            self.bind_filter(insert.copy_filter.as_ref(), Clause::CopyFilter)?;
        let is_generated = |column: ColumnRef| matches!(column.field, Field::Table { index, .. } if table.columns[index].is_generated());
        if modification.copy_filter.as_ref().is_some_and(|filter| filter.references(is_generated)) {
            return Err(SqlError::unsupported("a generated column in COPY FROM WHERE conditions"));
        }
        Ok(modification)
    }

    pub(super) fn bind_insert_source(
        &mut self,
        table: &Table,
        insert: &ast::Insert,
    ) -> SqlResult<InsertSource> {
        let mut builder = RowBuilder::new(table, insert)?;
        let Some(source) = &insert.source else {
            return Ok(InsertSource::Values(vec![builder.build_row(self, Vec::new())?]));
        };
        if let ast::Query {
            with: None,
            body: ast::QueryBody::Values(rows),
            limit: None,
            has_ties: false,
            offset: None,
            order_by,
            locking,
        } = source
            && order_by.is_empty()
            && locking.is_empty()
        {
            check_row_lengths(rows)?;
            let bind_row = |row: &Vec<ast::Expr>| {
                let values = self.bind_row_values(row)?;
                builder.check_value_count(values.len(), insert)?;
                builder
                    .build_row(self, values)
                    .locate(row.first().map(|value| value.position).unwrap_or_default())
            };
            return rows.iter().map(bind_row).collect::<SqlResult<_>>().map(InsertSource::Values);
        }
        let query = self.bind_query(source, None)?;
        builder.check_value_count(query.columns.len(), insert)?;
        if let QueryBody::Select(select) = &query.body {
            for (output, &index) in select.outputs.iter().zip(&builder.column_indexes) {
                self.parameters.infer_domain(output, table.columns[index].get_type())?;
            }
        }
        let select_type = |(data_type, &index): (Type, &usize)| match data_type {
            Type::Unknown => table.columns[index].data_type,
            _ => data_type,
        };
        let types: Vec<_> = query
            .get_column_types()
            .into_iter()
            .zip(&builder.column_indexes)
            .map(select_type)
            .collect();
        let (query, id) = (self.coerce_columns(query, &types)?, self.allocate_source_id());
        let row = builder
            .build_row(self, query.get_column_references(id).into_iter().map(Some).collect())?;
        Ok(InsertSource::Query { id, query, row })
    }

    fn bind_conflict_target(
        &mut self,
        table: &Table,
        target: Option<&ConflictTarget>,
    ) -> SqlResult<Inference> {
        match target {
            None => Ok(Inference::Any),
            Some(ConflictTarget::Index { keys, predicate }) => {
                self.set_clause(Clause::IndexExpression);
                let keys = self.bind_exprs(keys)?;
                Ok(Inference::Keys {
                    keys,
                    predicate: self.bind_filter(predicate.as_ref(), Clause::Check)?,
                })
            }
            Some(ConflictTarget::Constraint(name)) => {
                let index = table
                    .indexes
                    .iter()
                    .find(|index| index.constraint.is_some() && index.name == *name);
                let mut other_names = table
                    .checks
                    .iter()
                    .map(|check| &check.name)
                    .chain(table.foreign_keys.iter().map(|key| &key.name));
                match index {
                    Some(index) => Ok(Inference::Index(index.id)),
                    None if other_names.any(|other| other == name) => Err(sql_error!(
                        WRONG_OBJECT_TYPE,
                        "constraint in ON CONFLICT clause has no associated index"
                    )),
                    None => Err(sql_error!(
                        UNDEFINED_OBJECT,
                        "constraint \"{name}\" for table \"{}\" does not exist",
                        table.name
                    )),
                }
            }
        }
    }

    fn bind_conflict_update(
        &mut self,
        table: &Table,
        assignments: &[ast::Assignment],
        filter: Option<&ast::Expr>,
    ) -> SqlResult<ConflictUpdate> {
        self.add_namespace(Range::from_table(table, Some("excluded"), SourceId::EXCLUDED).into())?;
        let set = self.bind_set_clause(table, assignments)?;
        let filter = self.bind_filter(filter, Clause::Where)?;
        self.get_scope_mut().namespaces.pop();
        Ok(ConflictUpdate { set, filter })
    }
}

impl<'a> RowBuilder<'a> {
    fn new(table: &'a Table, insert: &ast::Insert) -> SqlResult<Self> {
        let mut column_indexes = Vec::new();
        for column in &insert.columns {
            let index = resolve_target_column(table, column)?;
            if column_indexes.contains(&index) {
                let error = sql_error!(
                    DUPLICATE_COLUMN,
                    "column \"{}\" specified more than once",
                    column.name
                );
                return Err(error).locate(column.position);
            }
            column_indexes.push(index);
        }
        if insert.columns.is_empty() {
            column_indexes.extend(0..table.columns.len());
        }
        Ok(Self {
            table,
            column_indexes,
            overriding: insert.overriding,
            defaults: vec![None; table.columns.len()],
        })
    }

    /// Returns the listed columns, without those whose listed values PostgreSQL replaces.
    fn list_scanned_columns(mut self) -> Vec<usize> {
        self.column_indexes.retain(|&index| {
            let column = &self.table.columns[index];
            match self.overriding {
                Some(Overriding::UserValue) => {
                    !matches!(column.default, Some(ColumnDefault::Identity { .. }))
                }
                Some(_) => true,
                None => !is_generated_always(column),
            }
        });
        self.column_indexes
    }

    fn check_value_count(&self, value_count: usize, insert: &ast::Insert) -> SqlResult<()> {
        if value_count > self.column_indexes.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "INSERT has more expressions than target columns"
            ));
        }
        if value_count < insert.columns.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "INSERT has more target columns than expressions"
            ));
        }
        Ok(())
    }

    /// In `values`, `None` is `DEFAULT`.
    fn build_row(
        &mut self,
        binder: &mut Binder,
        values: Vec<Option<Expr>>,
    ) -> SqlResult<Vec<Expr>> {
        let mut row = vec![None; self.table.columns.len()];
        binder.access.inserted_columns.extend(self.column_indexes.iter().take(values.len()));
        for (value, &index) in values.into_iter().zip(&self.column_indexes) {
            let Some(value) = value else { continue };
            let column = &self.table.columns[index];
            let value = binder.coerce_to_column(value, column)?;
            let is_identity = matches!(column.default, Some(ColumnDefault::Identity { .. }));
            match self.overriding.filter(|_| is_identity) {
                Some(Overriding::UserValue) => {}
                None if is_generated_always(column) => {
                    return Err(sql_error!(
                        GENERATED_ALWAYS,
                        "cannot insert a non-DEFAULT value into column \"{}\"",
                        column.name
                    ));
                }
                _ => row[index] = Some(value),
            }
        }
        let fill = |((value, default), column): ((Option<Expr>, &mut Option<Expr>), _)| match (
            value, &default,
        ) {
            (Some(value), _) => Ok(value),
            (None, Some(default)) => binder.copy_expr(default),
            (None, None) => Ok(default.insert(binder.bind_default(column)?).clone()),
        };
        row.into_iter().zip(&mut self.defaults).zip(&self.table.columns).map(fill).collect()
    }
}

/// What an `ON CONFLICT` clause says about the unique indexes that it applies to.
enum Inference {
    Any,
    Index(Oid),
    Keys { keys: Vec<Expr>, predicate: Option<Expr> },
}

impl Binder<'_> {
    fn find_arbiters(
        &mut self,
        inference: &Inference,
        unique_keys: &[BoundIndex],
    ) -> SqlResult<Vec<Arbiter>> {
        let is_subset = |left: &[Expr], right: &[Expr]| left.iter().all(|key| right.contains(key));
        let mut arbiters = Vec::new();
        for index in unique_keys {
            let mut condition = None;
            let is_arbiter = match inference {
                Inference::Any => true,
                Inference::Index(id) => index.index_id == *id,
                Inference::Keys { keys, .. }
                    if !is_subset(keys, &index.keys) || !is_subset(&index.keys, keys) =>
                {
                    false
                }
                Inference::Keys { predicate, .. } => {
                    if let (Some(given), Some(required)) = (predicate, &index.predicate) {
                        condition = self.prove_implication(given, required)?;
                    }
                    index.predicate.is_none() || condition.is_some()
                }
            };
            arbiters.extend(is_arbiter.then_some(Arbiter { index_id: index.index_id, condition }));
        }
        if arbiters.is_empty() && !matches!(inference, Inference::Any) {
            return Err(Arbiter::create_missing_error());
        }
        Ok(arbiters)
    }
}

fn list_exclusion_arbiters(
    inference: &Inference,
    table: &Table,
    has_update: bool,
) -> SqlResult<Vec<Arbiter>> {
    let is_named = |index: &Index| match inference {
        Inference::Any => true,
        Inference::Index(id) => *id == index.id,
        Inference::Keys { .. } => false,
    };
    let mut arbiters = Vec::new();
    for index in table.indexes.iter().filter(|index| index.is_exclusion() && is_named(index)) {
        if index.get_deferral() != ast::Deferral::NotDeferrable {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "ON CONFLICT does not support deferrable constraints as arbiters"
            )
            .with_constraint(&index.name));
        }
        arbiters.push(Arbiter { index_id: index.id, condition: None });
    }
    if has_update && !arbiters.is_empty() {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "ON CONFLICT DO UPDATE not supported with exclusion constraints"
        ));
    }
    Ok(arbiters)
}
