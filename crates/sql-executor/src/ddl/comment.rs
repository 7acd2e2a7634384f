//! `COMMENT ON`.

use celldb_sql_catalog::{Enum, Object, PUBLIC_SCHEMA, Relation, Schema, Sequence, Table, View};
use celldb_sql_parser::ast::{CodeObject, CommentTarget, ObjectKind, QualifiedName};
use celldb_sql_types::SqlResult;

use super::column::resolve_column;
use super::constraint::resolve_constraint;
use super::naming::create_missing_column_error;
use super::{SchemaEditor, create_wrong_kind_error};

impl SchemaEditor<'_> {
    pub(super) fn set_comment(
        &mut self,
        target: &CommentTarget,
        comment: Option<String>,
    ) -> SqlResult<()> {
        let object = match target {
            // pg_dump writes an empty comment on the schema, which changes nothing.
            CommentTarget::Object(ObjectKind::Schema, name)
                if name.name == PUBLIC_SCHEMA
                    && comment.as_deref().is_none_or(|text| text == "standard public schema") =>
            {
                return Ok(());
            }
            CommentTarget::Object(ObjectKind::Schema, name) => {
                let schema = self
                    .find_schema(name)?
                    .ok_or_else(|| self.create_missing_error("schema", name))?;
                Object::Schema(Schema { comment, ..schema.clone() })
            }
            CommentTarget::Object(ObjectKind::Type, name)
                if let Some(Object::Domain(_)) = self.catalog.find_type(name) =>
            {
                self.comment_code_object(&CodeObject::Domain(name.clone()), comment)?
            }
            CommentTarget::Object(ObjectKind::Type, name) => {
                Object::Enum(Enum { comment, ..self.resolve_enum(name)?.clone() })
            }
            CommentTarget::Object(kind, name) => self.comment_relation(*kind, name, comment)?,
            CommentTarget::Code(target) => self.comment_code_object(target, comment)?,
            CommentTarget::Column { relation, name } => {
                self.comment_column(relation, name, comment)?
            }
            CommentTarget::Constraint { table, name } => Object::Table(comment_constraint(
                self.resolve_table(table)?.clone(),
                name,
                comment,
            )?),
        };
        self.edit_catalog().put_object(object);
        Ok(())
    }

    fn comment_relation(
        &self,
        kind: ObjectKind,
        name: &QualifiedName,
        comment: Option<String>,
    ) -> SqlResult<Object> {
        Ok(match self.resolve_relation(name)? {
            relation if relation.get_kind() != kind => {
                return Err(create_wrong_kind_error(relation, kind));
            }
            Relation::Table(table) => Object::Table(Table { comment, ..table.clone() }),
            Relation::View(view) => Object::View(View { comment, ..view.clone() }),
            Relation::Sequence(sequence) => {
                Object::Sequence(Sequence { comment, ..sequence.clone() })
            }
            Relation::Index(table, _) => {
                let mut table = table.clone();
                if let Some(index) = table.indexes.iter_mut().find(|index| index.name == name.name)
                {
                    index.comment = comment;
                }
                Object::Table(table)
            }
        })
    }

    fn comment_column(
        &self,
        relation: &QualifiedName,
        name: &str,
        comment: Option<String>,
    ) -> SqlResult<Object> {
        if let Relation::View(view) = self.resolve_relation(relation)? {
            let mut view = view.clone();
            let column = view.columns.iter_mut().find(|column| column.name == name);
            column.ok_or_else(|| create_missing_column_error(&relation.name, name))?.comment =
                comment;
            return Ok(Object::View(view));
        }
        let mut table = self.resolve_stored_relation(relation)?.clone();
        table.get_column_mut(resolve_column(&table, name)?.id)?.comment = comment;
        Ok(Object::Table(table))
    }
}

fn comment_constraint(mut table: Table, name: &str, comment: Option<String>) -> SqlResult<Table> {
    let id = resolve_constraint(&table, name)?.get_id();
    let keys = table.indexes.iter_mut().filter_map(|index| index.constraint.as_mut());
    let mut comments = keys
        .map(|key| (key.id, &mut key.comment))
        .chain(table.checks.iter_mut().map(|check| (check.id, &mut check.comment)))
        .chain(table.foreign_keys.iter_mut().map(|key| (key.id, &mut key.comment)));
    if let Some((_, stored_comment)) = comments.find(|(constraint_id, _)| *constraint_id == id) {
        *stored_comment = comment;
    }
    Ok(table)
}
