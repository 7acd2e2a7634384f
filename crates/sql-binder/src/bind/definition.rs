//! The tokens whose meaning a stored definition keeps in its [`Bindings`].
//!
//! For each kind of token, this file reads the binding if the text has one, and records one if the
//! text is being bound for the first time.

use std::borrow::Cow;
use std::mem::{replace, take};
use std::sync::Arc;

use celldb_sql_catalog::{
    Bindings, BoundCall, BoundFields, BoundLiteral, BoundRange, Oid, Relation,
};
use celldb_sql_parser::ast::{Alias, Position, QualifiedName, TypeName};
use celldb_sql_types::{SqlResult, Type, Value, parse_text, sql_error};

use super::Binder;
use super::from::rename_columns;
use super::scope::{NamedColumn, Range, RangeKind};
use crate::environment::CompileContext;
use crate::routine::internal::is_object_name;
use crate::system_catalog::parse_stored_name;
use crate::tree::{ColumnRef, Expr, Field};

impl<'a> Binder<'a> {
    /// Runs `bind` on a definition from the catalog, which sees no name of the statement. The
    /// positions in its errors would refer to another text, so they are removed.
    pub(super) fn bind_definition<T>(
        &mut self,
        bindings: &Arc<Bindings>,
        bind: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let outer = (
            take(&mut self.scopes),
            take(&mut self.visible_tables),
            take(&mut self.findings.usage),
            replace(&mut self.bindings, Arc::clone(bindings)),
            self.conditional_depth,
        );
        self.conditional_depth += 1;
        let result = bind(self);
        (
            self.scopes,
            self.visible_tables,
            self.findings.usage,
            self.bindings,
            self.conditional_depth,
        ) = outer;
        result.map_err(|mut error| {
            error.position = None;
            error
        })
    }

    /// Returns whether the text is a stored definition that uses an object. An earlier release may
    /// have accepted it without a check that new text must pass.
    pub(super) fn is_binding_stored_text(&self) -> bool {
        self.catalog.is_upgrading()
            || self.bindings.has_legacy_comparisons
            || !self.bindings.dependencies.is_empty()
    }

    pub(super) fn find_bound_relation(&self, position: Position) -> Option<Relation<'a>> {
        self.catalog.find_relation_by_id(self.bindings.ranges.get(&position.0)?.relation_id)
    }

    /// Gives `range`, the `FROM` item at `position`, the columns and names that the text can see.
    pub(super) fn name_range(
        &mut self,
        range: &mut Range,
        alias: Option<&Alias>,
        position: Position,
    ) -> SqlResult<()> {
        if let Some(alias) = alias {
            range.name.clone_from(&alias.name);
            range.qualifier = None;
            if matches!(range.kind, RangeKind::Table(_)) {
                self.aliases.insert(range.source, alias.name.as_str().into());
            }
        }
        let column_aliases = alias.map_or(&[][..], |alias| &alias.column_names);
        // The fields of a composite type never change, so their names need no binding.
        let catalog = self.catalog;
        let relation_id = range.relation_id.filter(|&id| catalog.find_relation_by_id(id).is_some());
        let is_function = matches!(range.kind, RangeKind::Derived | RangeKind::ScalarFunction);
        self.row_type_sources
            .extend(relation_id.filter(|_| is_function).map(|id| (range.source, id)));
        let list_column_ids = || -> Vec<_> {
            let columns = relation_id.into_iter().flat_map(|id| catalog.list_columns(id));
            columns.map(|(id, _)| id).chain([BoundRange::ORDINALITY_ID]).collect()
        };
        if let Some(bound) = relation_id.and(self.bindings.ranges.get(&position.0)) {
            let column_ids = list_column_ids();
            let columns = bound.columns.iter().filter_map(|(id, name)| {
                let column =
                    column_ids.binary_search(id).ok().and_then(|index| range.columns.get(index));
                let dropped = NamedColumn::from_dropped((bound.relation_id, *id));
                Some(NamedColumn {
                    name: name.clone(),
                    ..column.cloned().or(is_function.then_some(dropped))?
                })
            });
            range.replace_columns(columns.collect());
        } else if !column_aliases.is_empty() {
            let mut columns = range.columns.clone();
            let names = columns.iter_mut().map(|column| &mut column.name);
            rename_columns(names, column_aliases, &range.name)?;
            range.replace_columns(columns);
        }
        if let (Some(recording), Some(relation_id)) = (self.get_recording(), relation_id) {
            let names = range.columns.iter().map(|column| column.name.clone());
            let columns = list_column_ids().into_iter().zip(names).collect();
            let bound = BoundRange { relation_id, columns, has_alias: alias.is_some() };
            recording.bindings.ranges.insert(position.0, bound);
        }
        Ok(())
    }

    /// Makes a stored definition depend on `column`.
    pub(super) fn record_column_use(&mut self, column: &NamedColumn) -> SqlResult<()> {
        if column.is_dropped() {
            let error = sql_error!(
                UNDEFINED_COLUMN,
                "a view reads the column \"{}\", which has been dropped",
                column.name
            );
            return Err(error.with_hint("Create the view again."));
        }
        let (catalog, used_columns) = (self.catalog, &mut self.findings.usage.table_columns);
        used_columns.extend(column.origin);
        if !self.row_type_sources.is_empty() {
            column.expr.visit(&mut |node| {
                if let Some(ColumnRef { source, field: Field::Output(index), .. }) =
                    node.as_column()
                    && let Some(&(_, relation_id)) =
                        self.row_type_sources.iter().find(|(id, _)| *id == source)
                {
                    used_columns.extend(
                        catalog
                            .list_columns(relation_id)
                            .get(index)
                            .map(|&(id, _)| (relation_id, id)),
                    );
                }
            });
        }
        Ok(())
    }

    /// Returns the current names of the fields at `position` in a row of `relation_id`. The text
    /// has `name` there, or `*` if that is `None`. Returns `None` if the text is not stored.
    pub(super) fn bind_field_names(
        &mut self,
        relation_id: Oid,
        name: Option<&str>,
        position: Position,
    ) -> Option<Vec<&'a str>> {
        let catalog = self.catalog;
        if let Some(fields) = self.bindings.fields.get(&position.0) {
            return Some(catalog.get_field_names(fields));
        }
        let usage = &mut self.findings.usage;
        let recording = usage.recording.as_mut()?;
        let mut columns = catalog.list_columns(relation_id);
        columns.retain(|&(_, column_name)| name.is_none_or(|name| name == column_name));
        if !columns.is_empty() {
            let column_ids: Vec<_> = columns.into_iter().map(|(id, _)| id).collect();
            usage.table_columns.extend(column_ids.iter().map(|&id| (relation_id, id)));
            recording.bindings.fields.insert(position.0, BoundFields { relation_id, column_ids });
        }
        None
    }

    /// Like [`Binder::bind_field_names`], for one field of a row that may have no relation.
    pub(super) fn bind_field_name<'n>(
        &mut self,
        relation_id: Option<Oid>,
        name: &'n str,
        position: Position,
    ) -> &'n str
    where
        'a: 'n,
    {
        let names = relation_id.and_then(|id| self.bind_field_names(id, Some(name), position));
        names.and_then(|mut names| names.pop()).unwrap_or(name)
    }

    /// Returns the current name of the type that the text calls `type_name`.
    pub(super) fn bind_type_name<'n>(&mut self, type_name: &'n TypeName) -> Cow<'n, TypeName> {
        let (catalog, position) = (self.catalog, type_name.name.position);
        let bound_id = self.bindings.types.get(&position.0);
        if let Some(name) = bound_id.and_then(|&id| catalog.find_type_name(id)) {
            let name = QualifiedName { position, ..name };
            return Cow::Owned(TypeName { name, ..type_name.clone() });
        }
        let usage = &mut self.findings.usage;
        if let Some(recording) = &mut usage.recording
            && let Ok((value_type, _)) = catalog.resolve_value_type(type_name)
        {
            let data_type = value_type.get_type();
            let element_type = data_type.get_element_type().unwrap_or(data_type);
            if let Some(id) = value_type.get_object_id() {
                recording.bindings.types.insert(position.0, id);
                usage.object_ids.insert(id);
            } else if element_type.is_citext() {
                recording.bindings.types.insert(position.0, element_type.get_oid());
            }
        }
        Cow::Borrowed(type_name)
    }

    pub(super) fn record_call(&mut self, position: Position, call: BoundCall) {
        if let Some(recording) = self.get_recording() {
            recording.bindings.calls.insert(position.0, call);
        }
    }

    pub(super) fn bind_string(&self, text: &str, position: Position) -> Expr {
        let text = match self.bindings.literals.get(&position.0) {
            Some(literal) => literal.format(self.catalog, |oid, _| oid.to_string()),
            None => text.to_owned(),
        };
        Expr { position, ..Expr::from_constant(Value::Text(text), Type::Unknown) }
    }

    /// Records that the string literal `text` at `position` has `data_type`.
    pub(super) fn record_literal(
        &mut self,
        text: &str,
        data_type: Type,
        position: Position,
    ) -> SqlResult<()> {
        let (catalog, usage) = (self.catalog, &mut self.findings.usage);
        let element_type = data_type.get_element_type().unwrap_or(data_type);
        usage.has_enum_literals |= matches!(element_type, Type::Enum(_));
        let Some(recording) = &mut usage.recording else { return Ok(()) };
        let types = recording.literal_types.entry(position.0).or_default();
        types.extend((!types.contains(&data_type)).then_some(data_type));

        let context = CompileContext::new(catalog);
        if !is_object_name(element_type) && !matches!(element_type, Type::Enum(_)) {
            if parse_text(text, data_type, &context).is_ok() && context.is_session_dependent() {
                recording.time_literals.insert(position.0, text.to_owned());
            }
            return Ok(());
        }
        let names = match data_type {
            Type::Array(_)
                if let Value::Array(names) = parse_text(text, Type::TEXT_ARRAY, &context)? =>
            {
                names
            }
            _ => vec![text.into()],
        };
        let find_id = |name: &Value| match (name.as_str(), element_type) {
            (None, _) => Ok(None),
            (Some(name), Type::Enum(id)) => {
                usage.object_ids.insert(id);
                let mut labels = catalog.find_enum(id).into_iter().flat_map(|e| e.get_labels());
                Ok(labels.find(|label| label.text == name).map(|label| label.rank))
            }
            (Some(name), _) => {
                let oid = parse_stored_name(name, element_type, catalog)?;
                usage.object_ids.insert(oid);
                Ok(Some(oid.into()))
            }
        };
        let ids = names.iter().map(find_id).collect::<SqlResult<_>>()?;
        recording.bindings.literals.insert(position.0, BoundLiteral::Names { data_type, ids });
        Ok(())
    }
}
