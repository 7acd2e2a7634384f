//! `CREATE TYPE ... AS ENUM` and `ALTER TYPE`.

use celldb_sql_parser::ast::{AlterAction, EnumNeighbor, ExprKind, Literal, QualifiedName};
use celldb_sql_types::{EnumType, LabelPosition, SqlError, SqlResult, SqlState, Type, sql_error};

use super::naming::check_creation_schema;
use super::{SchemaEditor, create_missing_error};
use crate::catalog::{Enum, Object, Oid, Reference, Trigger, ValueType, is_in_user_schema};

impl SchemaEditor<'_> {
    pub(super) fn create_enum(&mut self, name: &QualifiedName, labels: &[String]) -> SqlResult<()> {
        check_creation_schema(name)?;
        self.check_user_type_name(&name.name)?;
        let definition = EnumType::new(name.name.clone(), labels)?;
        let id = self.catalog.allocate_id()?;
        self.catalog.put_object(Object::Enum(Enum { id, definition, comment: None }));
        Ok(())
    }

    /// Stored expressions name an enum without its schema, so a built-in type must not hide it.
    pub(super) fn check_user_type_name(&self, name: &str) -> SqlResult<()> {
        if Type::from_name(name).is_some() || Type::is_unsupported_name(name) {
            return Err(SqlError::unsupported(
                "an enum or a domain with the name of a built-in type",
            ));
        }
        self.check_type_name(name)
    }

    pub(super) fn find_enum(&self, name: &QualifiedName) -> Option<&Enum> {
        self.catalog.find_enum_by_name(&name.name).filter(|_| is_in_user_schema(name))
    }

    pub(super) fn resolve_enum(&self, name: &QualifiedName) -> SqlResult<&Enum> {
        self.find_enum(name).ok_or_else(|| create_missing_error("type", name))
    }

    pub(super) fn alter_enum(
        &mut self,
        name: &QualifiedName,
        action: &AlterAction,
    ) -> SqlResult<()> {
        let mut user_enum = self.resolve_enum(name)?.clone();
        let reference = Reference::Type(name.name.clone());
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
                let new_labels =
                    &mut self.connection.transaction_state.borrow_mut().new_enum_labels;
                new_labels.extend(labels.map(|label| (user_enum.id, label.rank)));
            }
            AlterAction::RenameEnumLabel { label, new_label } => {
                self.check_unused_by_views(user_enum.id, None, "renaming a label of an enum")?;
                self.check_unused_by_code(user_enum.id, &reference)?;
                user_enum.definition.rename_label(label, new_label)?;
                self.rename_label_constants(&reference, label, new_label)?;
            }
            AlterAction::Rename(new_name) => {
                self.check_user_type_name(new_name)?;
                self.check_unused_by_views(user_enum.id, None, "renaming an enum")?;
                self.check_unused_by_code(user_enum.id, &reference)?;
                user_enum.definition.name.clone_from(new_name);
                self.rewrite_expressions(None, &reference, |node| {
                    if let ExprKind::Cast { type_name, .. } = node {
                        type_name.name.name.clone_from(new_name);
                    }
                })?;
            }
            _ => {}
        }
        self.catalog.put_object(Object::Enum(user_enum));
        Ok(())
    }

    /// Refuses a renaming that a trigger's condition or a parameter's default would not follow.
    fn check_unused_by_code(&self, id: Oid, reference: &Reference) -> SqlResult<()> {
        let mut defaults = self
            .catalog
            .get_functions()
            .flat_map(|function| &function.parameters)
            .flat_map(|parameter| &parameter.default);
        let has_column = |trigger: &Trigger| {
            let columns = self
                .catalog
                .get_table(trigger.table_id)
                .into_iter()
                .flat_map(|table| &table.columns);
            columns
                .filter(|column| trigger.condition_column_ids.contains(&column.id))
                .any(|column| column.data_type == Type::Enum(id))
        };
        if self
            .catalog
            .get_domains()
            .any(|domain| ValueType::Scalar(domain.data_type).get_object_id() == Some(id))
            || defaults.any(|default| default.references.contains(reference))
            || self
                .catalog
                .get_triggers()
                .any(|trigger| trigger.condition_object_ids.contains(&id) || has_column(trigger))
        {
            return Err(SqlError::unsupported(
                "renaming an enum or a label that a domain, a trigger's condition or a parameter's default uses",
            ));
        }
        Ok(())
    }

    fn rename_label_constants(
        &mut self,
        reference: &Reference,
        label: &str,
        new_label: &str,
    ) -> SqlResult<()> {
        let mut is_in_array = false;
        self.rewrite_expressions(None, reference, |node| {
            if let ExprKind::Cast { operand, type_name } = node
                && let ExprKind::Literal(Literal::String(text)) = &mut operand.kind
            {
                is_in_array |= type_name.is_array && text != "{}";
                if !type_name.is_array && text == label {
                    new_label.clone_into(text);
                }
            }
        })?;
        if is_in_array {
            return Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "renaming a label of an enum that has an array constant in a table \
                 definition is not supported"
            ));
        }
        Ok(())
    }
}
