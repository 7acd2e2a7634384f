//! `CREATE TYPE ... AS ENUM` and `ALTER TYPE`.

use celldb_sql_catalog::{Enum, Object};
use celldb_sql_parser::ast::{AlterAction, EnumNeighbor, QualifiedName};
use celldb_sql_types::{EnumType, LabelPosition, SqlError, SqlResult, SqlState, Type};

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
                let mut columns = self.catalog.get_tables().flat_map(|table| &table.columns);
                if columns.any(|column| {
                    self.catalog.has_enum_field(column.get_type(), &|id| id == user_enum.id)
                }) {
                    return Err(celldb_sql_types::SqlError::unsupported(
                        "renaming a label of an enum that a column of a composite type stores",
                    ));
                }
                user_enum.definition.rename_label(label, new_label)?;
                self.store.flush_all_writes(&self.create_environment())?;
            }
            AlterAction::Rename(new_name) => {
                self.check_user_type_name(&self.catalog.qualify_name(user_enum.id, new_name))?;
                user_enum.definition.name.clone_from(new_name);
            }
            _ => {}
        }
        self.put_renamed_object(Object::Enum(user_enum))
    }
}
