//! Signatures of the crate's interface. The implementations replace this file.
#![allow(unused_variables)]

use std::fmt;
use std::rc::Rc;

use celldb_sql_parser::ast::{ColumnName, QualifiedName, Statement};
use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use crate::catalog::Catalog;
use crate::{Host, RowSink};

fn pending<T>() -> SqlResult<T> {
    Err(SqlError::unsupported("this statement"))
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub data_type: Type,
    pub type_modifier: i32,
    pub table_oid: u32,
    pub column_number: i16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandTag {
    pub command: &'static str,
    pub row_count: Option<u64>,
}

impl fmt::Display for CommandTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.command, self.row_count) {
            ("INSERT", Some(row_count)) => write!(formatter, "INSERT 0 {row_count}"),
            (command, Some(row_count)) => write!(formatter, "{command} {row_count}"),
            (command, None) => formatter.write_str(command),
        }
    }
}

pub struct Plan(Rc<Catalog>);

impl Plan {
    pub fn get_parameter_types(&self) -> &[Type] {
        &[]
    }
    pub fn get_columns(&self) -> &[ResultColumn] {
        &[]
    }
    pub fn returns_rows(&self) -> bool {
        false
    }
    /// No table is written and no row is locked. Sequences may still advance.
    pub fn is_read_only(&self) -> bool {
        false
    }
    /// The statement has `FOR UPDATE` or one of its weaker forms.
    pub fn locks_rows(&self) -> bool {
        false
    }
    /// The statement may write a table or the catalog.
    pub fn writes_rows(&self) -> bool {
        false
    }
    pub fn is_ddl(&self) -> bool {
        false
    }
    pub fn get_command(&self) -> &'static str {
        "SELECT"
    }
    pub fn get_catalog(&self) -> &Rc<Catalog> {
        &self.0
    }
    pub fn recompile(&self, catalog: &Rc<Catalog>) -> SqlResult<Rc<Plan>> {
        pending()
    }
}

/// A declared type of `Type::Unknown` is inferred.
pub fn compile(
    statement: &Statement,
    declared_types: &[Type],
    catalog: &Rc<Catalog>,
) -> SqlResult<Rc<Plan>> {
    pending()
}

/// For `COPY FROM`: inserts one row, with one parameter per column (all if `columns` is empty).
pub fn compile_row_insert(
    table: &QualifiedName,
    columns: &[ColumnName],
    catalog: &Rc<Catalog>,
) -> SqlResult<Rc<Plan>> {
    pending()
}

pub fn execute(
    plan: &Plan,
    connection: &SqlConnection,
    parameters: &[Value],
    host: &dyn Host,
    sink: &mut dyn RowSink,
) -> SqlResult<CommandTag> {
    pending()
}

pub struct SqlConnection(rusqlite::Connection);

impl SqlConnection {
    pub fn new(sqlite: rusqlite::Connection) -> SqlResult<Self> {
        Ok(Self(sqlite))
    }
    pub fn get_sqlite(&self) -> &rusqlite::Connection {
        &self.0
    }
    pub fn check_deferred_constraints(
        &self,
        catalog: &Rc<Catalog>,
        host: &dyn Host,
    ) -> SqlResult<()> {
        Ok(())
    }
    pub fn reset_transaction_state(&self) {}
    pub fn convert_error(&self, error: rusqlite::Error) -> SqlError {
        SqlError::internal(error)
    }
    pub fn with_context<T>(
        &self,
        catalog: &Catalog,
        host: &dyn Host,
        function: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        function()
    }
}

pub struct PlanCache(());

impl PlanCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(())
    }
    pub fn prepare(
        &self,
        text: &str,
        declared_types: &[Type],
        catalog: &Rc<Catalog>,
    ) -> SqlResult<Rc<Plan>> {
        pending()
    }
    pub fn prepare_with_literals(
        &self,
        text: &str,
        catalog: &Rc<Catalog>,
        context: &dyn celldb_sql_types::TimeContext,
    ) -> Option<(Rc<Plan>, Vec<Value>)> {
        None
    }
}

/// Returns whether `text` is exactly one query, `INSERT`, `UPDATE` or `DELETE`, without parsing it.
pub fn is_data_statement(text: &str) -> bool {
    false
}
