//! `CREATE TYPE ... AS ENUM` and `ALTER TYPE`.

use std::sync::Arc;

use celldb_sql_binder::schema_support::bind_table_expression;
use celldb_sql_catalog::{Bindings, BoundCall, ColumnId, Enum, IndexKeyValue, Object, Oid};
use celldb_sql_parser::ast::{AlterAction, EnumNeighbor, QualifiedName};
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_types::{EnumType, LabelPosition, SqlError, SqlResult, SqlState, Type, count_steps};

use super::SchemaEditor;

impl SchemaEditor<'_> {
    pub(super) fn create_enum(&mut self, name: &QualifiedName, labels: &[String]) -> SqlResult<()> {
        let name = &self.qualify_new_name(name)?;
        self.check_user_type_name(name)?;
        let definition = EnumType::new(name.name.clone(), labels)?;
        let id = self.edit_catalog().allocate_member_id(name)?;
        self.edit_catalog().put_object(Object::Enum(Enum { id, definition, comment: None }));
        Ok(())
    }

    /// Stored expressions name an enum without its schema, so a built-in type must not hide it.
    pub(super) fn check_user_type_name(&self, name: &QualifiedName) -> SqlResult<()> {
        if Type::from_name(&name.name).is_some() || Type::is_unsupported_name(&name.name) {
            return Err(SqlError::unsupported("a user's type with the name of a built-in type"));
        }
        self.check_type_name(name)
    }

    pub(super) fn resolve_enum(&self, name: &QualifiedName) -> SqlResult<&Enum> {
        let object =
            self.catalog.find_type(name).ok_or_else(|| self.create_missing_error("type", name))?;
        object.as_enum().ok_or_else(|| SqlError::unsupported("changing a type other than an enum"))
    }

    pub(super) fn alter_enum(
        &mut self,
        name: &QualifiedName,
        action: &AlterAction,
    ) -> SqlResult<()> {
        if matches!(action, AlterAction::Security(_)) && self.catalog.find_type(name).is_some() {
            return Ok(());
        }
        let mut user_enum = self.resolve_enum(name)?.clone();
        match action {
            AlterAction::AddEnumLabel { label, if_not_exists, neighbor } => {
                let position = match neighbor {
                    None => LabelPosition::Last,
                    Some(EnumNeighbor::Before(neighbor)) => LabelPosition::Before(neighbor),
                    Some(EnumNeighbor::After(neighbor)) => LabelPosition::After(neighbor),
                };
                if let Err(error) = user_enum.definition.add_label(label, position) {
                    return self.skip_or_fail(
                        *if_not_exists && error.state == SqlState::DUPLICATE_OBJECT,
                        error,
                    );
                }
                let labels =
                    user_enum.definition.get_labels().iter().filter(|other| other.text == *label);
                let new_labels = &mut self.state.transaction_state.borrow_mut().new_enum_labels;
                new_labels.extend(labels.map(|label| (user_enum.id, label.rank)));
            }
            AlterAction::RenameEnumLabel { label, new_label } => {
                self.check_label_is_not_stored(user_enum.id, label)?;
                self.check_labels_are_not_in_use(user_enum.id)?;
                user_enum.definition.rename_label(label, new_label)?;
                self.store.flush_all_writes(&self.create_environment())?;
            }
            AlterAction::Rename(new_name) => {
                self.check_user_type_name(&self.catalog.qualify_name(user_enum.id, new_name))?;
                user_enum.definition.name.clone_from(new_name);
            }
            _ => return Err(SqlError::unsupported("this change of an enum")),
        }
        self.put_renamed_object(Object::Enum(user_enum))
    }

    /// A record stores an enum as its label, both in a row and in a literal of a definition.
    fn check_label_is_not_stored(&self, enum_id: Oid, label: &str) -> SqlResult<()> {
        let has_enum_field =
            |descriptor| self.catalog.has_enum_field(descriptor, &|id| id == enum_id);
        let mut columns = self.catalog.get_tables().flat_map(|table| &table.columns);
        if columns.any(|column| has_enum_field(column.get_type())) {
            return Err(SqlError::unsupported(
                "renaming a label of an enum that a column of a composite type stores",
            ));
        }
        for table in self.catalog.get_tables() {
            for key in table.indexes.iter().flat_map(|index| &index.keys) {
                if let IndexKeyValue::Expression(stored) = &key.value
                    && has_enum_field(
                        bind_table_expression(stored, table, &self.catalog)?.get_type(),
                    )
                {
                    return Err(SqlError::unsupported(
                        "renaming a label of an enum that an index on a composite type stores",
                    ));
                }
            }
        }
        let has_enum_column = |id| {
            self.catalog.get_row_columns(id).iter().any(|column| {
                is_enum_or_array(column.data_type, enum_id) || has_enum_field(column.get_type())
            })
        };
        for object in self.catalog.get_objects() {
            count_steps(1)?;
            let converts_to_row = |bindings: &mut Arc<Bindings>| {
                let casts = bindings.calls.values().flat_map(|call| match call {
                    BoundCall::User { argument_casts, .. } => &argument_casts[..],
                    BoundCall::BuiltIn | BoundCall::Extension { .. } => &[],
                });
                let cast_ids = casts.flatten().filter_map(|target| target.get_object_id());
                let mut ids = bindings.types.values().copied().chain(cast_ids);
                ids.any(has_enum_column)
            };
            if object.clone().get_bindings_mut().into_iter().any(converts_to_row)
                && object.list_bound_texts().iter().any(|text| has_row_literal(text, label))
            {
                return Err(SqlError::unsupported(format!(
                    "renaming a label that a row literal of {} may contain",
                    self.catalog.describe_object(object.get_id())
                )));
            }
        }
        Ok(())
    }

    /// Running statements and pending events hold the labels of the rows that they have read.
    fn check_labels_are_not_in_use(&self, enum_id: Oid) -> SqlResult<()> {
        for table in self.catalog.get_tables() {
            let columns =
                table.columns.iter().filter(|column| is_enum_or_array(column.data_type, enum_id));
            let column_ids = Vec::from_iter(columns.map(|column| column.id));
            if column_ids.is_empty() {
                continue;
            }
            self.running_statement.map_or(Ok(()), |outer| outer.check_not_in_use(table.id))?;
            let has_enum = |ids: &[ColumnId]| ids.iter().any(|id| column_ids.contains(id));
            if self.catalog.list_table_triggers(table.id).next().is_some()
                || table.foreign_keys.iter().any(|key| has_enum(&key.column_ids))
                || table.indexes.iter().any(|index| {
                    index.restricts_rows() && has_enum(&table.get_index_column_ids(index))
                })
            {
                self.check_no_deferred_checks(table.id)?;
            }
        }
        Ok(())
    }
}

fn is_enum_or_array(data_type: Type, enum_id: Oid) -> bool {
    data_type.get_element_type().unwrap_or(data_type) == Type::Enum(enum_id)
}

/// Returns whether the SQL `text` has a string that may be a row, or an array of rows, with `label`.
fn has_row_literal(text: &str, label: &str) -> bool {
    let unescaped_prefix = label.split(['"', '\\']).next().unwrap_or_default();
    Lexer::new(text).flatten().any(|token| {
        matches!(token.kind, TokenKind::String(value)
            if value.contains('(') && value.contains(unescaped_prefix))
    })
}
