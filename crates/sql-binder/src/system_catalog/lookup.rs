//! Look-ups in system relations by a key.

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{SqlResult, Value};

use super::SystemRelation;
use crate::SessionHost;

impl SystemRelation {
    pub fn list_key_columns(&self) -> Vec<usize> {
        Vec::new()
    }

    pub fn read_rows(
        &self,
        _key: Option<(usize, &Value)>,
        catalog: &Catalog,
        host: &dyn SessionHost,
    ) -> SqlResult<Vec<Vec<Value>>> {
        (self.get_rows)(catalog, host)
    }
}
