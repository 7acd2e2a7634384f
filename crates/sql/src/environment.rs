//! What functions can read besides their arguments, at run time and at compile time.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use celldb_sql_types::{
    CaseMapping, Context, ContextSnapshot, EnumType, TimeContext, TimeZone, Timestamp,
};

use crate::bind::TableUse;
use crate::catalog::Catalog;
use crate::execute::{CallHistory, GroupTable, StoredRows, SubplanRuns};
use crate::hash_table::HashTable;
use crate::sqlite::decoded_values::DecodedValues;
use crate::{Host, RowId, SqlConnection};

/// The surroundings of one running statement.
pub(crate) struct Environment<'a> {
    pub catalog: &'a Catalog,
    pub host: &'a dyn Host,
    pub connection: &'a SqlConnection,
    /// Absent outside a query, `INSERT`, `UPDATE` or `DELETE`.
    pub tables: Option<&'a TableUse>,
    pub call_history: CallHistory,
    pub decoded_values: DecodedValues,
    /// The rows of each [`StoredTable`](crate::tree::StoredTable) that has run, by its index.
    pub stored_rows: RefCell<Vec<StoredRows>>,
    /// Absent if the statement has no subplans.
    pub subplans: RefCell<Option<Rc<SubplanRuns>>>,
    /// The tables of the hash joins of all open cursors. A cursor removes its own when it closes.
    pub hash_tables: RefCell<Vec<Rc<HashTable>>>,
    /// The rows that `FOR UPDATE` has locked since the last result row, if a cursor needs them.
    pub locked_rows: RefCell<Option<Vec<RowId>>>,
    /// Receives the rows of the SQLite aggregate `add_to_group`.
    pub group_table: RefCell<Option<Box<GroupTable>>>,
}

impl<'a> Environment<'a> {
    pub fn with_tables(self, tables: &'a TableUse) -> Self {
        Self { tables: Some(tables), ..self }
    }

    pub fn new(catalog: &'a Catalog, host: &'a dyn Host, connection: &'a SqlConnection) -> Self {
        Self {
            catalog,
            host,
            connection,
            tables: None,
            call_history: CallHistory::default(),
            decoded_values: DecodedValues::default(),
            stored_rows: RefCell::default(),
            subplans: RefCell::default(),
            hash_tables: RefCell::default(),
            locked_rows: RefCell::default(),
            group_table: RefCell::default(),
        }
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
        ContextSnapshot {
            case_mapping: self.get_case_mapping(),
            enums: copy_enums(self.catalog),
            time_zone: self.get_time_zone(),
            transaction_time: self.get_transaction_time(),
            statement_time: self.get_statement_time(),
            is_session_dependent: Arc::default(),
        }
    }
}

fn copy_enums(catalog: &Catalog) -> Vec<(u32, EnumType)> {
    let ids = catalog.get_enums().map(|enumeration| enumeration.id);
    ids.filter_map(|id| Some((id, catalog.find_enum(id)?.clone()))).collect()
}

/// The context for values that are computed while compiling. Sessions share plans, so it has no
/// session: it answers with placeholders, and records that the result must be discarded.
pub(crate) struct CompileContext<'a> {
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
