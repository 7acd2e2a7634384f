//! Refuses a write that relies on the outdated result of a [`BufferedCheck`].
//!
//! SQLite may call a check for many rows before the first of them is processed, and the result rows
//! do not say which call they belong to. So the calls are matched with the writes in their order. After
//! each write, the unmatched calls that have read a written row run again. If a result has changed, a
//! write to that row for a later result row gets 0A000.

use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};
use rustc_hash::FxHashMap;

use super::conflict::create_conflict_error;
use super::row_access::{ReaderIndex, RowLog};
use super::{Access, Interpreter, ProceduralState};
use crate::RowId;
use crate::bind::BufferedCheck;
use crate::catalog::{Function, Oid};
use crate::environment::Environment;
use crate::execute::Executor;
use crate::execute::evaluate::Inputs;
use crate::row_buffer::{MemoryBudget, RowBuffer};

/// The calls of one function are not recorded beyond this memory.
const MAX_RECORDED_BYTES: usize = 64 << 20;
/// An estimate for a [`CheckCall`] and its index entries, without its values and reads.
const CALL_OVERHEAD_BYTES: usize = 512;
/// After this many repeated calls, a write repeats only the next [`MIN_MATCH_COUNT`] calls.
const MAX_REPEAT_COUNT: usize = 10_000;
const MIN_MATCH_COUNT: usize = 4;
const MAX_OUTDATED_ROW_COUNT: usize = 8;

/// The calls of one function that have written no row, and that no write has been matched with.
#[derive(Default)]
pub(super) struct PendingChecks {
    /// By their sequence numbers.
    calls: FxHashMap<usize, CheckCall>,
    call_count: usize,
    /// The number of the latest call, if that is in `calls`.
    latest_number: Option<usize>,
    /// The calls that have returned false or null, which usually reject their rows.
    rejecting_readers: ReaderIndex,
    accepting_readers: ReaderIndex,
    /// The functions that have written for the current result row. A second call starts the next row.
    writer_ids: Vec<Oid>,
    row_number: usize,
    has_later_write: bool,
    repeat_count: usize,
    byte_count: usize,
    budget: MemoryBudget,
}

struct CheckCall {
    arguments: Vec<Value>,
    result: Vec<Vec<Value>>,
    log: RowLog,
    /// The index and the values of [`Environment::record_comparison`], if that consumes the result.
    comparison: Option<(usize, Vec<Value>)>,
    /// See [`BufferedCheck::is_intermediate_column`].
    is_intermediate_column: bool,
    /// An earlier result row has written a value that the call has read.
    has_earlier_write: bool,
    /// The result row whose write has changed what the call returns.
    outdated_row_number: Option<usize>,
    /// The rows which that write has updated, if `log` does not say which rows the call has read.
    outdated_rows: Vec<RowId>,
}

impl CheckCall {
    fn compares_only_sign(&self) -> bool {
        self.is_intermediate_column
            && self.comparison.is_none()
            && find_sign(&self.result).is_some()
    }

    /// Returns whether `log`, of a write for the result row `row_number`, may rely on an outdated result.
    fn conflicts_with(&self, log: &RowLog, row_number: usize) -> bool {
        self.outdated_row_number.is_some_and(|number| number < row_number)
            && (self.outdated_rows.is_empty()
                || self.outdated_rows.iter().any(|row| log.written_rows.contains(row)))
    }
}

/// Returns whether a function has raised `error` because of the values that it has read. Any other
/// error, such as a cancellation or a conflict with another transaction, must end the statement.
fn is_data_error(error: &SqlError) -> bool {
    let system_classes = ["08", "0A", "25", "40", "53", "54", "55", "57", "58", "XX"];
    !system_classes.iter().any(|class| error.state.as_str().starts_with(class))
}

/// Returns whether the only value of `rows` is negative, if it is a number.
fn find_sign(rows: &[Vec<Value>]) -> Option<bool> {
    match rows.last()?.last()? {
        Value::Int(value) => Some(*value < 0),
        Value::Numeric(value) => Some(value.to_string().starts_with('-')),
        Value::Float4(value) => Some(*value < 0.0),
        Value::Float8(value) => Some(*value < 0.0),
        _ => None,
    }
}

const ABORT_MESSAGE: &str = "a repeated check must have no side effect";

impl ProceduralState {
    /// Returns whether `error` is from [`Self::abort_repeated_check`], which no handler may catch.
    pub(super) fn is_check_aborted(&self, error: &SqlError) -> bool {
        self.is_repeating_check() && error.message == ABORT_MESSAGE
    }

    pub(crate) fn is_repeating_check(&self) -> bool {
        self.is_repeating_check.get()
    }

    /// Precedes a side effect. Ends a repeated check with a data error, so that it counts as changed.
    pub(crate) fn abort_repeated_check(&self) -> SqlResult<()> {
        match self.is_repeating_check() {
            true => Err(sql_error!(RAISE_EXCEPTION, "{ABORT_MESSAGE}")),
            false => Ok(()),
        }
    }
}

impl PendingChecks {
    fn add_call(
        &mut self,
        check: BufferedCheck,
        arguments: &[Value],
        result: &[Vec<Value>],
        log: RowLog,
    ) -> SqlResult<()> {
        let values = arguments.iter().chain(result.iter().flatten());
        let byte_count =
            CALL_OVERHEAD_BYTES + log.get_read_size() + values.map(Value::get_size).sum::<usize>();
        if self.byte_count + byte_count > MAX_RECORDED_BYTES {
            self.latest_number = None;
            return Ok(());
        }
        self.budget.charge_bytes(byte_count)?;
        self.byte_count += byte_count;
        let readers = match result.first().map(Vec::as_slice) {
            None | Some([Value::Bool(false) | Value::Null]) => &mut self.rejecting_readers,
            _ => &mut self.accepting_readers,
        };
        readers.add_reader(&log, self.call_count);
        let (arguments, result) = (arguments.to_vec(), result.to_vec());
        let call = CheckCall {
            arguments,
            result,
            log,
            comparison: None,
            is_intermediate_column: check.is_intermediate_column,
            has_earlier_write: false,
            outdated_row_number: None,
            outdated_rows: Vec::new(),
        };
        self.calls.insert(self.call_count, call);
        self.latest_number = Some(self.call_count);
        self.call_count += 1;
        Ok(())
    }

    /// Records the `log` of a call of `writer_id`. Returns a table in which it has written a row that
    /// an outdated call has read. `is_outdated` tests a call.
    fn add_write(
        &mut self,
        writer_id: Oid,
        log: &RowLog,
        is_outdated: impl Fn(&CheckCall) -> SqlResult<bool>,
    ) -> SqlResult<Option<Oid>> {
        self.has_later_write = true;
        let limit = MAX_REPEAT_COUNT.saturating_sub(self.repeat_count).max(MIN_MATCH_COUNT);
        let mut matches = self.accepting_readers.list_readers(log, limit);
        matches.extend(self.rejecting_readers.list_readers(log, limit));
        let Some(&(first_number, first_table_id)) = matches.first() else { return Ok(None) };
        let is_next_row = self.writer_ids.is_empty() || self.writer_ids.contains(&writer_id);
        if is_next_row {
            self.writer_ids.clear();
            self.row_number += 1;
        }
        self.writer_ids.push(writer_id);
        for (number, table_id) in &matches {
            if self.calls.get(number).is_some_and(|call| call.conflicts_with(log, self.row_number))
            {
                return Ok(Some(*table_id));
            }
        }
        if is_next_row && let Some(call) = self.calls.remove(&first_number) {
            self.accepting_readers.remove_reader(&call.log, first_number);
            self.rejecting_readers.remove_reader(&call.log, first_number);
            // With an unknown threshold, only the row's own write shows that the funds were insufficient.
            if call.compares_only_sign() && call.has_earlier_write && is_outdated(&call)? {
                return Ok(Some(first_table_id));
            }
        }
        for (number, table_id) in &matches {
            let Some(call) = self.calls.get_mut(number) else { continue };
            call.has_earlier_write = true;
            if !is_outdated(call)? {
                call.outdated_row_number = None;
            } else if call.outdated_row_number.is_none() {
                call.outdated_row_number = Some(self.row_number);
                call.outdated_rows.clear();
                if call.log.reads_whole_table(*table_id) {
                    call.outdated_rows
                        .extend(log.list_updated_rows(*table_id).take(MAX_OUTDATED_ROW_COUNT));
                }
            }
            self.repeat_count += 1;
        }
        Ok(None)
    }
}

impl Environment<'_> {
    fn find_buffered_check(&self, function_id: Oid) -> Option<BufferedCheck> {
        self.tables?.buffered_checks.get(&function_id).copied()
    }

    /// Runs `call` of `function` with `arguments`, which may be a check or a write.
    pub(super) fn track_buffered_check(
        &self,
        function: &Function,
        arguments: &[Value],
        call: impl FnOnce() -> SqlResult<(RowBuffer, Access)>,
    ) -> SqlResult<(RowBuffer, Access)> {
        let Some(check) = self.find_buffered_check(function.id) else {
            return self.validate_buffered_checks(function, call);
        };
        let (result, log) = self.connection.procedural.log_rows(call);
        let (rows, access) = result?;
        if log.has_writes() {
            self.repeat_affected_checks(function, &log)?;
        } else if log.has_rows() {
            let checks = &mut *self.call_history.pending_checks.borrow_mut();
            let pending = checks.entry(function.id).or_default();
            // The calls alternate with the writes, so the rows of the earlier ones are complete.
            if pending.has_later_write {
                *pending = PendingChecks::default();
            }
            pending.add_call(check, arguments, rows.get_rows(), log)?;
        }
        Ok((rows, access))
    }

    /// Records that the latest result of `function_id` is only an operand of the comparison `index`.
    /// `values` are the result of that comparison, and then its other inputs.
    pub(crate) fn record_comparison(
        &self,
        function_id: Oid,
        index: usize,
        values: &[Value],
    ) -> SqlResult<()> {
        if let Some(pending) = self.call_history.pending_checks.borrow_mut().get_mut(&function_id)
            && let Some(number) = pending.latest_number.take()
            && let Some(call) = pending.calls.get_mut(&number)
        {
            pending.budget.charge(values)?;
            call.comparison = Some((index, values.to_vec()));
            pending.accepting_readers.remove_reader(&call.log, number);
            pending.rejecting_readers.remove_reader(&call.log, number);
            match values.first() {
                Some(Value::Bool(true)) => pending.accepting_readers.add_reader(&call.log, number),
                _ => pending.rejecting_readers.add_reader(&call.log, number),
            }
        }
        Ok(())
    }

    /// Returns whether the statement would have seen another value, if `call` had returned `rows`.
    fn is_result_changed(&self, call: &CheckCall, rows: &[Vec<Value>]) -> SqlResult<bool> {
        if call.compares_only_sign() {
            return Ok(find_sign(rows) != find_sign(&call.result));
        }
        let (Some((index, values)), Some(tables)) = (&call.comparison, self.tables) else {
            return Ok(rows != call.result);
        };
        let mut parameters = values.clone();
        parameters[0] = rows.last().and_then(|row| row.last()).cloned().unwrap_or(Value::Null);
        let executor = Executor { connection: self.connection, environment: self };
        let inputs = &Inputs { parameters: &parameters, ..Inputs::default() };
        Ok(*executor.evaluate(&tables.check_comparisons[*index], inputs)? != values[0])
    }

    /// Runs `call` of `function`, and fails if it writes a row that an outdated check has read.
    pub(super) fn validate_buffered_checks<T>(
        &self,
        function: &Function,
        call: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        if self.call_history.pending_checks.borrow().is_empty() {
            return call();
        }
        let (result, log) = self.connection.procedural.log_rows(call);
        let result = result?;
        if log.has_writes() {
            self.repeat_affected_checks(function, &log)?;
        }
        Ok(result)
    }

    fn repeat_affected_checks(&self, writer: &Function, log: &RowLog) -> SqlResult<()> {
        let mut checks = self.call_history.pending_checks.take();
        for (&function_id, pending) in &mut checks {
            let function = self.catalog.get_function(function_id)?;
            // A function that tests and then writes, such as a conditional debit, sees its own writes.
            if function_id != writer.id
                && let Some(table_id) =
                    pending.add_write(writer.id, log, |call| self.is_outdated(function, call))?
            {
                let callee = format!("function {}", writer.name);
                return Err(create_conflict_error(&callee, table_id, self.catalog));
            }
        }
        self.call_history.pending_checks.replace(checks);
        Ok(())
    }

    /// Returns whether `call` of `function` may have another result now.
    fn is_outdated(&self, function: &Function, call: &CheckCall) -> SqlResult<bool> {
        if !self.find_buffered_check(function.id).is_some_and(|check| check.is_repeatable) {
            return Ok(true);
        }
        let run =
            || Interpreter::for_function(self, function, &call.arguments)?.run_function(function);
        let state = &self.connection.procedural;
        let was_repeating = state.is_repeating_check.replace(true);
        let result = state.enter_call(run);
        state.is_repeating_check.set(was_repeating);
        result
            .and_then(|(rows, _)| self.is_result_changed(call, rows.get_rows()))
            .or_else(|error| if is_data_error(&error) { Ok(true) } else { Err(error) })
    }
}
