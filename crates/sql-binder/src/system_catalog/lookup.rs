//! Look-ups in system relations by a key, which compute only the rows of the objects that have it.

use celldb_sql_catalog::{Catalog, Composite, Object, Oid};
use celldb_sql_types::{SqlResult, Value};

use super::SystemRelation;
use super::relations::Class;
use crate::SessionHost;

/// The part of a catalog whose rows a system relation must return.
#[derive(Clone, Copy)]
pub(super) struct Selection<'a> {
    /// Serves only to list objects. Their references must be resolved in the whole catalog.
    pub objects: &'a Catalog,
    key: Option<&'a Value>,
}

impl<'a> Selection<'a> {
    /// Returns the selected rows of `pg_class`. The key must be the OID or the name of one.
    pub fn list_classes(self) -> impl Iterator<Item = Class<'a>> {
        Class::get_all(self.objects).filter(move |class| match self.key {
            Some(&Value::Int(oid)) => oid == i64::from(class.get_oid()),
            Some(Value::Text(name)) => name == class.get_name(),
            _ => true,
        })
    }
}

impl SystemRelation {
    /// Returns the columns by which [`SystemRelation::read_rows`] can look rows up.
    pub fn list_key_columns(&self) -> Vec<usize> {
        let find_column = |key: &&str| self.columns.iter().position(|(name, _)| name == key);
        self.keys.iter().filter_map(find_column).collect()
    }

    /// Returns all rows, or at least those that have `key` in a key column.
    pub fn read_rows(
        &self,
        key: Option<&Value>,
        catalog: &Catalog,
        host: &dyn SessionHost,
    ) -> SqlResult<Vec<Vec<Value>>> {
        let objects = match key {
            // 0 stands for no object, as in the `conrelid` of a domain's check.
            None | Some(Value::Int(0)) => catalog,
            Some(Value::Text(name)) => {
                &catalog.extract_objects(catalog.find_named_objects(name).map(Object::get_id))
            }
            Some(&Value::Int(oid)) if let Ok(oid) = Oid::try_from(oid) => {
                // The OID of a row type or an array type follows the id of its object.
                let ids = oid.saturating_sub(Composite::ARRAY_OID_OFFSET)..oid;
                &catalog.extract_objects(ids.chain(catalog.find_owner(oid).map(Object::get_id)))
            }
            Some(_) => return Ok(Vec::new()),
        };
        (self.get_rows)(catalog, host, Selection { objects, key })
    }
}
