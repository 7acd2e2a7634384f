//! Stores `regclass` and similar values as names, because their OIDs mean nothing to a consumer.

use std::cell::OnceCell;
use std::sync::Arc;

use celldb_sql_binder::routine::internal::is_object_name;
use celldb_sql_binder::system_catalog::format_object_name;
use celldb_sql_catalog::{Catalog, SearchPath};
use celldb_sql_types::{SqlResult, Type, Value, count_steps};
use celldb_transaction::{CapturedChange, PublishedColumn, PublishedTable};

use super::format::find_binary_type;

const STEPS_PER_NAME: usize = 16;
/// The `base_type_oid` of a column that is stored as text, although its type has a binary format.
const NO_TYPE_OID: u32 = 0;

pub(super) struct ObjectNames<'a> {
    catalog: &'a Arc<Catalog>,
    /// Its search path is empty, so it qualifies every name.
    qualifying_catalog: OnceCell<Arc<Catalog>>,
}

impl<'a> ObjectNames<'a> {
    pub fn new(catalog: &'a Arc<Catalog>) -> Self {
        Self { catalog, qualifying_catalog: OnceCell::new() }
    }

    /// Replaces each OID in `value` by the name of its object.
    pub fn convert_value(&self, value: &Value, data_type: Type) -> SqlResult<Value> {
        match (value, data_type.get_element_type()) {
            (Value::Array(elements), Some(element_type)) => {
                let names = elements.iter().map(|other| self.convert_value(other, element_type));
                names.collect::<SqlResult<_>>().map(Value::Array)
            }
            (&Value::Int(oid), None) => {
                count_steps(STEPS_PER_NAME)?;
                let catalog = self.qualifying_catalog.get_or_init(|| {
                    self.catalog.clone().with_search_path(&SearchPath::new("", "", 0, None))
                });
                Ok(Value::Text(format_object_name(oid as u32, data_type, catalog)))
            }
            _ => Ok(value.clone()),
        }
    }
}

fn has_names(column: &PublishedColumn) -> bool {
    find_binary_type(column).is_some_and(is_object_name)
}

/// Returns whether the encoding of `changes` reads its catalog.
pub(crate) fn has_object_names(changes: &[CapturedChange]) -> bool {
    changes.iter().any(|change| {
        matches!(change, CapturedChange::Row { table, .. } if table.columns.iter().any(has_names))
    })
}

/// Tells the decoder which columns of `table` have been converted to text.
pub(super) fn mark_name_columns(table: &mut Arc<PublishedTable>) {
    if table.columns.iter().any(has_names) {
        let columns = Arc::make_mut(table).columns.iter_mut();
        columns.filter(|column| has_names(column)).for_each(|it| it.base_type_oid = NO_TYPE_OID);
    }
}
