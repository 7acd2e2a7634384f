//! Statements that change the schema.

use celldb_sql_catalog::Catalog;
use celldb_sql_parser::ast::{Definition, Lock};
use celldb_sql_types::{SqlError, SqlResult};
use celldb_transaction::TableLock;

use crate::CommandTag;
use crate::environment::Environment;

pub(crate) fn execute(_: &Definition, _: &Environment) -> SqlResult<CommandTag> {
    Err(SqlError::unsupported("changing the schema"))
}

pub(crate) fn get_command(_: &Definition) -> &'static str {
    "DO"
}

pub(crate) fn list_named_locks(_: &Definition, _: &Catalog) -> Vec<TableLock> {
    Vec::new()
}

pub(crate) fn list_explicit_locks(_: &Lock, _: &Catalog) -> SqlResult<Vec<TableLock>> {
    Err(SqlError::unsupported("LOCK TABLE"))
}

pub(crate) fn lock_tables_explicitly(_: &[TableLock], _: bool, _: &Environment) -> SqlResult<()> {
    Err(SqlError::unsupported("LOCK TABLE"))
}

pub(crate) fn list_reload_failures(_: &Environment) -> SqlResult<Vec<String>> {
    Err(SqlError::unsupported("checking stored definitions"))
}
