//! Materialized views, which are tables with a stored query.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{Catalog, Column, Object, StoredQuery, Table, View, ViewColumn};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialization {
    pub query: StoredQuery,
    /// False after `WITH NO DATA`.
    pub is_populated: bool,
}

impl Table {
    /// Returns the view whose rows the table stores, if it is a materialized view.
    pub fn to_view(&self) -> Option<View> {
        let convert_column = |column: &Column| ViewColumn {
            name: column.name.clone(),
            data_type: column.data_type,
            type_modifier: column.type_modifier,
            domain_id: column.domain_id,
            comment: None,
        };
        Some(View {
            query: self.materialization.as_ref()?.query.clone(),
            id: self.id,
            name: self.name.clone(),
            columns: self.columns.iter().map(convert_column).collect(),
            legacy_usage: Default::default(),
            comment: None,
        })
    }

    pub fn is_populated(&self) -> bool {
        self.materialization.as_ref().is_none_or(|materialization| materialization.is_populated)
    }
}

impl Object {
    /// Returns the definition of a view or of a materialized view.
    pub fn find_view_definition(&self) -> Option<Cow<'_, View>> {
        self.as_view().map(Cow::Borrowed).or_else(|| self.as_table()?.to_view().map(Cow::Owned))
    }
}

impl Catalog {
    /// Returns the definitions of the views and of the materialized views.
    pub fn list_view_definitions(&self) -> impl Iterator<Item = Cow<'_, View>> {
        self.get_objects().filter_map(Object::find_view_definition)
    }
}
