//! What functions can read besides their arguments, at run time and at compile time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use celldb_sql_catalog::{Catalog, Function, Oid, Sequence};
use celldb_sql_types::{
    CaseMapping, Context, ContextSnapshot, EnumType, RowIterator, SqlResult, TimeContext, TimeZone,
    Timestamp, Value,
};

use crate::SessionHost;
use crate::routine::Callee;
use crate::system_catalog::CatalogQuery;

/// The surroundings of a running statement, which the executor provides to routines.
pub trait Environment: Context {
    fn get_catalog(&self) -> &Catalog;
    fn get_host(&self) -> &dyn SessionHost;
    /// Returns whether a definition is bound only to check its printed text, and is not stored.
    fn is_reload_check(&self) -> bool;
    /// Precedes a query of the catalog, so that later DDL which changes its result is a conflict.
    fn record_catalog_query(&self, create_query: &dyn Fn() -> CatalogQuery);

    /// Runs the function [`Callee::get_user_function_id`], which may be strict.
    fn call_user_function(&self, callee: &Callee, arguments: &[Value]) -> SqlResult<Value>;
    /// Like [`Environment::call_user_function`], for a function that is used as a table.
    fn open_user_function(&self, callee: &Callee, arguments: Vec<Value>) -> SqlResult<RowIterator>;
    fn get_trigger_depth(&self) -> u32;
    /// Returns the new or the old rows of the innermost running trigger that has transition tables.
    fn open_transition_table(&self, is_new: bool) -> SqlResult<RowIterator>;

    /// Implements `current_setting`. A running function may have its own `search_path`.
    fn get_setting(&self, name: &str) -> Option<String> {
        self.get_host().get_setting(name)
    }
    /// Implements `set_config`, which an exception handler may have to undo.
    fn set_setting(&self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<String> {
        self.get_host().set_setting(name, value, is_local)
    }

    /// Precedes `nextval`, or `setval` if `is_assignment`.
    fn check_sequence_use(&self, sequence: &Sequence, is_assignment: bool) -> SqlResult<()>;
    /// Returns the first error in compiling the statements of `function`.
    fn check_function_support(&self, function: &Function) -> SqlResult<()>;
    /// Returns a message for each stored definition that a dump cannot reproduce.
    fn list_reload_failures(&self) -> SqlResult<Vec<String>>;
    /// Returns a message for each definition, other than a function's body, that has a call whose
    /// constant arguments are not supported.
    fn list_refused_calls(&self) -> SqlResult<Vec<String>>;
    /// Implements `pg_notify`.
    fn send_notification(&self, channel: String, payload: String) -> SqlResult<()>;
    /// Returns the bytes of the table or index `relation_id`, or of the database if that is `None`.
    fn measure_size(&self, relation_id: Option<Oid>) -> SqlResult<i64>;
}

/// Implements [`Context::create_snapshot`] for `environment`.
pub fn create_context_snapshot(environment: &dyn Environment) -> ContextSnapshot {
    ContextSnapshot {
        case_mapping: environment.get_case_mapping(),
        enums: copy_enums(environment.get_catalog()),
        time_zone: environment.get_time_zone(),
        transaction_time: environment.get_transaction_time(),
        statement_time: environment.get_statement_time(),
        is_session_dependent: Arc::default(),
    }
}

fn copy_enums(catalog: &Catalog) -> Vec<(u32, EnumType)> {
    let ids = catalog.get_enums().map(|enumeration| enumeration.id);
    ids.filter_map(|id| Some((id, catalog.find_enum(id)?.clone()))).collect()
}

/// The context for values that are computed while compiling. Sessions share plans, so it has no
/// session: it answers with placeholders, and records that the result must be discarded.
pub struct CompileContext<'a> {
    catalog: &'a Catalog,
    is_session_dependent: Arc<AtomicBool>,
}

impl<'a> CompileContext<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        Self { catalog, is_session_dependent: Arc::default() }
    }

    /// Returns whether a computation has read the time, the time zone or random bytes.
    pub fn is_session_dependent(&self) -> bool {
        self.is_session_dependent.load(Ordering::Relaxed)
    }
}

impl TimeContext for CompileContext<'_> {
    fn get_time_zone(&self) -> TimeZone {
        self.is_session_dependent.store(true, Ordering::Relaxed);
        TimeZone::default()
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.is_session_dependent.store(true, Ordering::Relaxed);
        Timestamp(0)
    }
}

impl Context for CompileContext<'_> {
    fn get_statement_time(&self) -> Timestamp {
        self.get_transaction_time()
    }

    fn get_clock_time(&self) -> Timestamp {
        self.get_transaction_time()
    }

    fn fill_random_bytes(&self, _bytes: &mut [u8]) {
        self.is_session_dependent.store(true, Ordering::Relaxed);
    }

    fn get_case_mapping(&self) -> CaseMapping {
        self.catalog.get_settings().get_case_mapping()
    }

    fn find_enum(&self, oid: u32) -> Option<&EnumType> {
        self.catalog.find_enum(oid)
    }

    fn create_snapshot(&self) -> ContextSnapshot {
        ContextSnapshot {
            case_mapping: self.get_case_mapping(),
            enums: copy_enums(self.catalog),
            time_zone: TimeZone::default(),
            transaction_time: Timestamp(0),
            statement_time: Timestamp(0),
            is_session_dependent: Arc::clone(&self.is_session_dependent),
        }
    }
}
