//! The transition tables of a trigger, as `FROM` items.

use std::sync::Arc;

use celldb_sql_catalog::{Object, get_row_type_oid};
use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::Volatility;

use super::Binder;
use super::from::create_range;
use super::scope::{Range, RangeKind};
use crate::routine::{Body, Builtin, Callee};
use crate::tree::FromItem;

/// Option: whether the rows are the new versions.
static TRANSITION_ROWS: Builtin = Builtin {
    name: "transition_table",
    volatility: Volatility::Stable,
    is_strict: false,
    body: Body::Set(|callee, _, environment| {
        environment.open_transition_table(callee.options[0] != 0)
    }),
};

impl Binder<'_> {
    /// Returns `None` unless `name` is a transition table of [`Binder::trigger_id`].
    pub(super) fn bind_transition_table(
        &mut self,
        name: &QualifiedName,
    ) -> Option<(FromItem, Range)> {
        let trigger = self.catalog.get_object(self.trigger_id?).and_then(Object::as_trigger)?;
        let is_named = |table_name: &Option<String>| table_name.as_ref() == Some(&name.name);
        let is_new = is_named(&trigger.transition_tables.new_name);
        if !(is_new || is_named(&trigger.transition_tables.old_name))
            || name.schema.is_some()
            || !self.inlined_function_ids.is_empty()
        {
            return None;
        }
        let (columns, id) =
            (self.catalog.get_row_columns(trigger.table_id), self.allocate_source_id());
        let types = columns.iter().map(|column| column.data_type).collect();
        let callee = Callee::from_builtin(&TRANSITION_ROWS, Vec::new(), types);
        let callee = Arc::new(callee.with_options(vec![is_new.into()]));
        let range = Range {
            row_type_oid: Some(get_row_type_oid(trigger.table_id)),
            ..create_range(&name.name, id, RangeKind::Derived, &columns)
        };
        Some((FromItem::Function { id, callee, arguments: Vec::new() }, range))
    }
}
