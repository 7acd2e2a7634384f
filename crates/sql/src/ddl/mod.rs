//! Data definition statements.
#![allow(unused_variables)]

use std::rc::Rc;

use celldb_sql_parser::ast::Definition;
use celldb_sql_types::{SqlError, SqlResult};

use crate::catalog::Catalog;
use crate::{CommandTag, Host, SqlConnection};

pub(crate) fn get_command(definition: &Definition) -> &'static str {
    "DDL"
}

pub(crate) fn execute(
    definition: &Definition,
    connection: &SqlConnection,
    catalog: &Rc<Catalog>,
    host: &dyn Host,
) -> SqlResult<CommandTag> {
    Err(SqlError::unsupported("data definition"))
}
