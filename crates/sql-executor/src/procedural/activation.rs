//! The state of a call. It is kept for the next call, which then declares and looks up nothing again.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use celldb_sql_binder::bind::Shape;
use celldb_sql_catalog::{
    Bindings, Catalog, Oid, ResultColumn, SearchPath, TypeArguments, TypeDescriptor, ValueType,
};
use celldb_sql_parser::ast::procedural::{NamePriority, TransactionEnd};
use celldb_sql_types::{SqlError, SqlResult, Value};
use rustc_hash::FxHashMap;

use super::call::ResumePoint;
use super::compilation::Prepared;
use super::frame::Frame;
use super::{BodyKey, CatalogVersion, Interpreter, ResultKind};
use crate::environment::Environment;
use crate::registers::RegisterMemory;
use crate::rows::RowBuffer;

const MAX_IDLE_COUNT: usize = 16;

pub(super) struct Activation {
    /// Replaces the caller's catalog in a function with `SET search_path`, and once a body has
    /// changed the schema or the search path.
    pub new_catalog: Option<Arc<Catalog>>,
    pub catalog_version: CatalogVersion,
    /// The value of `SET search_path`.
    pub search_path: Option<Arc<str>>,
    pub parsed_search_path: Option<SearchPath>,
    /// The [reads](Catalog::list_read_ids) behind `declared_shapes` and the expressions of `prepared`,
    /// in ascending order.
    pub read_ids: Vec<Oid>,
    /// The trigger, if it has transition tables.
    pub trigger_id: Option<Oid>,
    /// The call cannot end the transaction.
    pub is_atomic: bool,
    /// A block with handlers is running its instructions.
    pub is_in_subtransaction: bool,
    /// Present while a suspension unwinds the call.
    pub transaction_end: Option<TransactionEnd>,
    /// Grows during a suspension, and shrinks while the call resumes. Innermost first.
    pub resume_points: Vec<ResumePoint>,
    /// Identifies the body in the node's statement cache. Absent for `DO` and for a replaced body.
    pub cache_key: Option<BodyKey>,
    /// By the id of the statement, modulo the maximum length.
    pub prepared: Vec<Option<Prepared>>,
    /// The types of the catalog that declarations name, by the address of the declaration.
    pub declared_shapes: FxHashMap<usize, Shape>,
    pub name_priority: NamePriority,
    /// See [`StoredBody::bindings`](celldb_sql_catalog::StoredBody::bindings).
    pub bindings: Option<Arc<Bindings>>,
    pub is_volatile: bool,
    pub frame: Frame,
    pub variable_memory: RegisterMemory,
    pub result_kind: ResultKind,
    pub result_columns: Arc<[ResultColumn]>,
    /// The indexes in `frame` of the input parameters.
    pub input_indexes: Vec<usize>,
    /// For each parameter that is a row: its index, that of the variable with its fields, and its relation.
    pub row_parameters: Vec<(usize, usize, Oid)>,
    /// The indexes in `frame` of the output parameters.
    pub output_indexes: Vec<usize>,
    pub returns_set: bool,
    /// See [`Function::returns_row`](celldb_sql_catalog::Function::returns_row).
    pub returns_row: bool,
    /// See [`Function::get_result_type`](celldb_sql_catalog::Function::get_result_type).
    pub result_type: Option<ValueType>,
    pub is_sql: bool,
    pub result_rows: RowBuffer,
    /// The value of `RETURN`, which is converted outside the body's handlers.
    pub returned_value: Option<(Value, TypeDescriptor)>,
    pub row_count: u64,
    /// The error that the innermost running handler has caught.
    pub caught_error: Option<SqlError>,
}

/// The activations of finished calls, most recent last.
#[derive(Default)]
pub(super) struct IdleActivations(RefCell<Vec<IdleActivation>>);

/// The catalog is that of the caller.
type IdleActivation = (CallKey, Arc<Catalog>, Box<Activation>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallKey {
    Function(Oid, TypeArguments),
    Trigger(Oid),
    TriggerCondition(Oid),
}

impl Deref for Interpreter<'_> {
    type Target = Activation;

    fn deref(&self) -> &Activation {
        &self.activation
    }
}

impl DerefMut for Interpreter<'_> {
    fn deref_mut(&mut self) -> &mut Activation {
        &mut self.activation
    }
}

impl Interpreter<'_> {
    /// Records `ids` for this transaction, and for each that reuses the activation.
    pub(super) fn record_read_ids(&mut self, ids: &[Oid]) {
        self.caller.host.record_read_ids(ids);
        for &id in ids {
            if let Err(index) = self.read_ids.binary_search(&id) {
                self.read_ids.insert(index, id);
            }
        }
    }
}

/// Calls `run` with an interpreter from `create`, or from an earlier call with `key`. The variables that
/// `create` declares are null.
pub(super) fn run_call<'a, T>(
    key: CallKey,
    caller: &'a Environment<'a>,
    create: impl FnOnce() -> Interpreter<'a>,
    run: impl FnOnce(&mut Interpreter<'a>) -> SqlResult<T>,
) -> SqlResult<T> {
    let state = &caller.state.procedural;
    let idle = &state.idle_activations.0;
    let index = idle
        .borrow()
        .iter()
        .rposition(|entry| entry.0 == key && Arc::ptr_eq(&entry.1, caller.catalog));
    let (_, catalog, activation) = match index {
        Some(index) => idle.borrow_mut().remove(index),
        None => (key, Arc::clone(caller.catalog), create().activation),
    };
    caller.host.record_read_ids(&activation.read_ids);
    activation.parsed_search_path.iter().for_each(|path| caller.host.record_search_path(path));
    let mut interpreter = Interpreter { caller, activation };
    interpreter.catalog_version = caller.catalog_version;
    let result = state.enter_call(|| run(&mut interpreter))?;
    if interpreter.catalog_version != caller.catalog_version {
        return Ok(result);
    }
    interpreter.frame.clear_values();
    interpreter.variable_memory = RegisterMemory::default();
    interpreter.row_count = 0;
    let mut idle = idle.borrow_mut();
    if idle.len() == MAX_IDLE_COUNT {
        idle.remove(0);
    }
    idle.push((key, catalog, interpreter.activation));
    Ok(result)
}
