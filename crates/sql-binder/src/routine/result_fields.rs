//! Routines whose rows have named fields.

use celldb_sql_catalog::{Catalog, TypeDescriptor};
use celldb_sql_types::{Implementation, RowIterator, SqlResult, Type, Value, build_record};

use super::{Callee, Routine, internal};
use crate::Environment;

impl Callee {
    /// Returns the names and types of the fields of the rows of the routine, if it declares any.
    pub(crate) fn get_result_fields(&self, catalog: &Catalog) -> Vec<(String, TypeDescriptor)> {
        if self.get_name() == internal::NUMBER_ELEMENTS.name {
            return ["x", "n"]
                .map(str::to_owned)
                .into_iter()
                .zip(self.result_types.iter().map(|&data_type| data_type.into()))
                .collect();
        }
        let Some(function) = self.find_user_function(catalog) else {
            return get_declared_columns(self)
                .iter()
                .map(|&(name, data_type)| (name.to_owned(), data_type.into()))
                .collect();
        };
        let columns =
            function.get_columns(catalog).into_iter().filter(|column| !column.name.is_empty());
        columns.map(|column| (column.name.clone(), column.get_type())).collect()
    }

    /// Like [`Callee::open_rows`], for a call in a select list. Each row is one value, which is a
    /// record if the routine has several columns.
    pub fn open_values(
        &self,
        arguments: Vec<Value>,
        environment: &dyn Environment,
    ) -> SqlResult<RowIterator> {
        let rows = self.open_rows(arguments, environment)?;
        let function = self.find_user_function(environment.get_catalog());
        if self.result_types.len() == 1 && !function.is_some_and(|function| function.returns_row())
        {
            return Ok(rows);
        }
        let fields = self.get_result_fields(environment.get_catalog());
        Ok(Box::new(rows.map(move |row| {
            let values = fields.iter().zip(row?);
            let fields =
                values.map(|((name, field), value)| (name.clone(), field.data_type, value));
            Ok(vec![build_record(fields)?])
        })))
    }
}

/// Returns the named result columns of a set-returning function, which may have none.
fn get_declared_columns(callee: &Callee) -> &'static [(&'static str, Type)] {
    let Routine::Function(function) = callee.routine else {
        return get_built_in_columns(callee.get_name());
    };
    if let Implementation::Set { columns, .. } = function.implementation { columns } else { &[] }
}

/// Returns the named result columns of this crate's function `name`, which may have none.
pub(crate) fn get_built_in_columns(name: &str) -> &'static [(&'static str, Type)] {
    crate::system_catalog::partitions::find_result_columns(name)
        .or((name == "aclexplode").then_some(super::access::ACL_COLUMNS))
        .unwrap_or_else(|| super::replication::get_replication_columns(name))
}
