//! Keeps the enum values of a running call valid when a label is renamed.

use std::sync::Arc;

use celldb_sql_binder::bind::Shape;
use celldb_sql_catalog::{Catalog, Object};
use celldb_sql_types::{LabelRenames, SqlResult, Type, Value, sql_error};

use super::Interpreter;
use super::frame::Frame;
use crate::ResultColumn;

pub(super) fn list_label_renames(old: &Arc<Catalog>, new: &Arc<Catalog>) -> LabelRenames {
    let mut renames = LabelRenames::default();
    if Arc::ptr_eq(old, new) {
        return renames;
    }
    for id in new.list_changed_ids(old) {
        if let [Some(Object::Enum(old)), Some(Object::Enum(new))] =
            [old, new].map(|catalog| catalog.get_object(id))
        {
            renames.add_enum(id, &old.definition, &new.definition);
        }
    }
    renames
}

pub(super) fn update_row_labels(
    row: &mut [Value],
    columns: &[ResultColumn],
    renames: &LabelRenames,
) {
    if !renames.is_empty() {
        for (value, column) in row.iter_mut().zip(columns) {
            renames.update_value(value, column.data_type);
        }
    }
}

impl Frame {
    pub(super) fn update_labels(&mut self, renames: &LabelRenames) {
        for variable in &self.variables {
            let values = &mut self.values[variable.first_index..];
            match &variable.shape {
                Shape::Scalar(descriptor) => {
                    renames.update_value(&mut values[0], descriptor.data_type)
                }
                Shape::Row { columns, .. } => update_row_labels(&mut values[1..], columns, renames),
            }
        }
    }
}

impl Interpreter<'_> {
    /// Precedes the replacement of the call's catalog. The caller keeps the old labels, so this fails
    /// if the call could return a new one.
    pub(super) fn follow_label_renames(&mut self, new_catalog: &Arc<Catalog>) -> SqlResult<()> {
        let renames = list_label_renames(self.get_catalog(), new_catalog);
        if renames.is_empty() {
            return Ok(());
        }
        let may_have_label = |column: &ResultColumn| match column
            .data_type
            .get_element_type()
            .unwrap_or(column.data_type)
        {
            Type::Enum(id) => renames.has_enum(id),
            Type::Record if new_catalog.find_stored_composite(column.get_type()).is_none() => true,
            _ => new_catalog.has_enum_field(column.get_type(), &|id| renames.has_enum(id)),
        };
        if self.result_columns.iter().any(may_have_label) {
            return Err(sql_error!(
                OBJECT_IN_USE,
                "a label of an enum was renamed during a call that returns that enum"
            ));
        }
        self.frame.update_labels(&renames);
        Ok(())
    }
}
