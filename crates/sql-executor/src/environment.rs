//! The surroundings of a running statement.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::routine::Callee;
use celldb_sql_binder::system_catalog::{CatalogQuery, RecordedQuery};
use celldb_sql_binder::{SessionHost, create_context_snapshot};
use celldb_sql_catalog::{Catalog, Function, Oid, Sequence};
use celldb_sql_parser::ast::{ChannelCommand, Privileges};
use celldb_sql_types::{
    CaseMapping, Context, ContextSnapshot, EnumType, RowIterator, SqlError, SqlResult, TimeContext,
    TimeZone, Timestamp, Value,
};
use celldb_transaction::{Command, RowStore};

use crate::procedural::{CatalogVersion, RunningStatement};
use crate::statement::check_newest_access;
use crate::{ExecutorState, Host, ddl, procedural};

#[derive(Clone, Copy)]
pub(crate) struct Environment<'a> {
    pub catalog: &'a Arc<Catalog>,
    pub host: &'a dyn Host,
    pub store: &'a dyn RowStore,
    pub state: &'a ExecutorState,
    /// Absent outside a query or a modification, and in one that cannot reach a table.
    pub command: Option<&'a Command>,
    /// Tells whether a function has outdated `catalog`.
    pub catalog_version: CatalogVersion,
    /// The innermost enclosing statement that may run functions.
    pub running_statement: Option<&'a RunningStatement<'a>>,
    /// Definitions are bound only to check their printed text, and are not stored.
    pub is_reload_check: bool,
}

impl<'a> Environment<'a> {
    pub fn new(catalog: &'a Arc<Catalog>, host: &'a dyn Host) -> Self {
        let (store, state) = (host.get_row_store(), host.get_executor_state());
        let catalog_version = state.procedural.catalog_version.get();
        Self {
            catalog,
            host,
            store,
            state,
            command: None,
            catalog_version,
            running_statement: None,
            is_reload_check: false,
        }
    }

    fn check_newest_execution(&self, callee: &Callee) -> SqlResult<()> {
        let function_id = callee.get_user_function_id().unwrap_or_default();
        check_newest_access(function_id, Privileges::EXECUTE, self)
    }

    pub fn get_command(&self) -> SqlResult<&'a Command> {
        self.command.ok_or_else(|| SqlError::internal("a table was accessed outside a command"))
    }
}

/// Returns the context that the row store's own methods need, outside [`execute`](crate::execute).
pub fn create_context<'a>(catalog: &'a Arc<Catalog>, host: &'a dyn Host) -> impl Context + 'a {
    Environment::new(catalog, host)
}

impl celldb_sql_binder::Environment for Environment<'_> {
    fn get_catalog(&self) -> &Catalog {
        self.catalog
    }

    fn get_host(&self) -> &dyn SessionHost {
        self.host
    }

    fn is_reload_check(&self) -> bool {
        self.is_reload_check
    }

    fn record_catalog_query(&self, create_query: &dyn Fn() -> CatalogQuery) {
        self.store.record_catalog_read(&|| Rc::new(RecordedQuery::new(create_query(), self)));
    }

    fn call_user_function(&self, callee: &Callee, arguments: &[Value]) -> SqlResult<Value> {
        self.check_newest_execution(callee)?;
        procedural::call_for_value(callee, arguments, self)
    }

    fn open_user_function(&self, callee: &Callee, arguments: Vec<Value>) -> SqlResult<RowIterator> {
        self.check_newest_execution(callee)?;
        procedural::call_for_rows(callee, arguments, self)
    }

    fn get_trigger_depth(&self) -> u32 {
        self.state.procedural.get_trigger_depth()
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        self.state.procedural.settings.get_setting(self.host, name)
    }

    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        self.state.procedural.set_setting(self.host, name, value, is_local)
    }

    fn open_transition_table(&self, is_new: bool) -> SqlResult<RowIterator> {
        self.state.procedural.open_transition_table(is_new)
    }

    fn check_sequence_use(&self, sequence: &Sequence, is_assignment: bool) -> SqlResult<()> {
        check_newest_access(sequence.id, Privileges::USAGE | Privileges::UPDATE, self)?;
        self.state.check_sequence_use(sequence, is_assignment)
    }

    fn check_function_support(&self, function: &Function) -> SqlResult<()> {
        procedural::check_function_support(function, self)
    }

    fn list_reload_failures(&self) -> SqlResult<Vec<String>> {
        ddl::list_reload_failures(self)
    }

    fn list_refused_calls(&self) -> SqlResult<Vec<String>> {
        crate::refused_calls::list_refused_calls(self)
    }

    fn send_notification(&self, channel: String, payload: String) -> SqlResult<()> {
        self.state.add_channel_command(ChannelCommand::Notify { channel, payload })
    }

    fn measure_size(&self, relation_id: Option<Oid>) -> SqlResult<i64> {
        self.host.measure_size(relation_id)
    }
}

impl TimeContext for Environment<'_> {
    fn get_time_zone(&self) -> TimeZone {
        self.host.get_time_zone()
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.host.get_transaction_time()
    }
}

impl Context for Environment<'_> {
    fn get_statement_time(&self) -> Timestamp {
        self.host.get_statement_time()
    }

    fn get_clock_time(&self) -> Timestamp {
        self.host.get_clock_time()
    }

    fn fill_random_bytes(&self, bytes: &mut [u8]) {
        self.host.fill_random(bytes);
    }

    fn get_case_mapping(&self) -> CaseMapping {
        self.catalog.get_settings().get_case_mapping()
    }

    fn find_enum(&self, oid: u32) -> Option<&EnumType> {
        self.catalog.find_enum(oid)
    }

    fn create_snapshot(&self) -> ContextSnapshot {
        create_context_snapshot(self)
    }
}
