//! Finds the calls that run in another order than in PostgreSQL, and could notice.
//!
//! PostgreSQL processes each row of a source before it computes the next, and here a source is
//! buffered. So the accesses of its volatile calls are kept with their position in the source. A
//! later call must not conflict with those that PostgreSQL would not have made yet.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use celldb_sql_types::{RowIterator, SqlError, SqlResult, Value, Volatility};
use rustc_hash::FxHashMap;

use super::conflict::{create_conflict_error, get_query_columns};
use super::row_access::{RowIndex, RowLog};
use super::session_access::{ChangeCounts, SessionAccess, SessionIndex, SessionKey, SessionLog};
use crate::bind::{CURRENT_SETTING_ID, SharedSource, TableUse};
use crate::catalog::{Function, Oid};
use crate::environment::Environment;
use crate::execute::Executor;
use crate::row_buffer::RowBuffer;
use crate::{RowId, RowSink};

/// The accesses of any further sources share the last slot, and never count as past.
const SLOT_COUNT: usize = 12;
/// From this number of slots on, a source gets one only for its accesses to rows.
const MAX_SESSION_SLOT_COUNT: usize = 4;
const SHARED_POSITION: u32 = u32::MAX;
/// The position of a source that has been read to its end.
const END_POSITION: u32 = u32::MAX - 1;

/// For the source in each slot, a lower bound on the rows that PostgreSQL would have computed.
type Positions = [u32; SLOT_COUNT];

/// The state of one statement.
#[derive(Default)]
pub(super) struct CallOrder {
    /// The sources that are computing a row, the innermost last.
    running_sources: RefCell<Vec<RunningSource>>,
    /// The accesses of the calls that came after the first row of a source.
    slots: RefCell<Vec<Slot>>,
    /// Present once there is a slot.
    progress: OnceCell<Rc<Progress>>,
    /// The table whose rows the statement is computing or writing.
    target_id: Cell<Option<Oid>>,
}

#[derive(Default)]
struct Slot {
    rows: RowIndex,
    session: SessionIndex,
    shared_source: Option<SharedSource>,
    /// For each locked row, the indexes of the source rows that it has produced.
    locks: FxHashMap<RowId, Vec<u32>>,
    /// The source rows that PostgreSQL would skip, because a trigger has changed a row before its
    /// lock. The values are the tables of those rows.
    skipped_rows: FxHashMap<u32, Oid>,
    /// The greatest position of a call. A second scan of a `WITH` query locks no row again.
    max_position: u32,
}

impl Slot {
    fn skip_later_locks(&mut self, written_rows: &[RowId], position: u32) {
        self.max_position = self.max_position.max(position);
        for row in written_rows {
            let indexes = self.locks.remove(row).into_iter().flatten();
            let later_indexes = indexes.filter(|&index| index >= self.max_position);
            self.skipped_rows.extend(later_indexes.map(|index| (index, row.table_id)));
        }
    }
}

#[derive(Default)]
struct Progress {
    positions: [Cell<u32>; SLOT_COUNT],
    /// See [`Schedule::ignore_until_streamed`].
    is_ignored: [Cell<bool>; SLOT_COUNT],
}

#[derive(Default)]
struct RunningSource {
    row_count: u32,
    slot_index: Option<usize>,
    /// See [`Environment::track_stable_calls`].
    tracks_stable_calls: bool,
    /// The rows that have been locked for the next source row.
    locked_rows: Vec<RowId>,
    /// See [`Environment::track_late_accesses`].
    tracks_late_reads: bool,
    late_reads: SessionLog,
    /// The changes before the first row, if the source is that of [`TableUse::late_writer_targets`].
    early_changes: Option<ChangeCounts>,
}

impl CallOrder {
    /// Returns whether a running source has buffered a row that PostgreSQL would have processed.
    pub fn has_buffered_row(&self) -> bool {
        self.running_sources.borrow().iter().any(|source| source.row_count > 0)
    }

    fn is_counting_changes(&self) -> bool {
        self.running_sources.borrow().last().is_some_and(|source| source.early_changes.is_some())
    }

    fn is_tracking_stable_calls(&self) -> bool {
        self.running_sources.borrow().last().is_some_and(|source| source.tracks_stable_calls)
    }

    /// Returns the index of the slot of `source`, which it adds to `slots` if necessary.
    fn allocate_slot(&self, source: &mut RunningSource, slots: &mut Vec<Slot>) -> usize {
        self.progress.get_or_init(Rc::default);
        let index = *source.slot_index.get_or_insert(slots.len().min(SLOT_COUNT - 1));
        if index == slots.len() {
            slots.push(Slot::default());
        }
        index
    }

    /// Calls `update` with the slot of `source`, unless it would have to share one.
    fn update_slot(&self, source: &mut RunningSource, update: impl FnOnce(&mut Slot)) {
        let slots = &mut *self.slots.borrow_mut();
        if source.slot_index.unwrap_or(slots.len()) < SLOT_COUNT - 1 {
            let index = self.allocate_slot(source, slots);
            update(&mut slots[index]);
        }
    }

    fn get_positions(&self) -> Positions {
        let get_all = |progress: &Rc<Progress>| progress.positions.each_ref().map(Cell::get);
        self.progress.get().map(get_all).unwrap_or_default()
    }
}

/// The positions at which the rows of a source were computed.
#[derive(Default)]
pub(in crate::execute) struct Schedule {
    progress: Option<Rc<Progress>>,
    slot_index: Option<usize>,
    /// The slots of the sources that this one has read.
    is_input: [bool; SLOT_COUNT],
    /// The row of the first snapshot.
    first_row_index: usize,
    snapshots: Vec<Positions>,
}

impl Schedule {
    fn set_positions(&self, own_position: u32, input_positions: Option<&Positions>) {
        let Some(progress) = &self.progress else { return };
        for (index, position) in progress.positions.iter().enumerate() {
            if self.slot_index == Some(index) {
                position.set(own_position);
            } else if self.is_input[index] {
                position.set(input_positions.map_or(0, |positions| positions[index]));
            }
        }
    }

    /// Called before the row `row_index` is processed.
    pub fn enter_row(&self, row_index: usize) {
        let index = row_index.checked_sub(self.first_row_index);
        self.set_positions(row_index as u32 + 1, index.and_then(|index| self.snapshots.get(index)));
    }

    /// Called once it is unknown which row is being processed.
    pub fn reset_positions(&self) {
        self.set_positions(0, None);
    }

    /// Lets later calls conflict with the source's own only if a query streams its rows. In any
    /// other query, their order depends on PostgreSQL's plan.
    pub fn ignore_until_streamed(&self) {
        self.set_ignored(true);
    }

    fn set_ignored(&self, is_ignored: bool) {
        if let (Some(progress), Some(index)) = (&self.progress, self.slot_index) {
            progress.is_ignored[index].set(is_ignored && index < SLOT_COUNT - 1);
        }
    }
}

/// A query whose rows are all computed before the first is processed.
pub(in crate::execute) struct BufferedSource<'e> {
    order: &'e CallOrder,
    initial_positions: Positions,
    schedule: Schedule,
}

impl BufferedSource<'_> {
    pub fn finish_row(&mut self) {
        if let Some(source) = self.order.running_sources.borrow_mut().last_mut() {
            if !source.locked_rows.is_empty() {
                let (rows, index) = (std::mem::take(&mut source.locked_rows), source.row_count);
                self.order.update_slot(source, |slot| {
                    rows.into_iter().for_each(|row| slot.locks.entry(row).or_default().push(index));
                });
            }
            source.row_count = source.row_count.saturating_add(1);
        }
        if self.order.progress.get().is_none() {
            self.schedule.first_row_index += 1;
            return;
        }
        let snapshot = self.order.get_positions();
        for (index, is_input) in self.schedule.is_input.iter_mut().enumerate() {
            *is_input |= snapshot[index] != self.initial_positions[index];
        }
        self.schedule.snapshots.push(snapshot);
    }

    pub fn into_schedule(mut self) -> Schedule {
        // SQLite has materialized a subquery, whose later rows PostgreSQL may compute after an insert.
        if let Some(source) = self.order.running_sources.borrow_mut().last_mut()
            && let Some(index @ 1..) = source.row_count.checked_sub(1)
            && let Some(log) = source.early_changes.take().map(ChangeCounts::into_repeated_changes)
            && !log.is_empty()
        {
            self.order.update_slot(source, |slot| slot.session.add_log(&log, index));
        }
        if let Some(source) = self.order.running_sources.borrow_mut().last_mut()
            && source.row_count > 1
            && !source.late_reads.is_empty()
        {
            let (reads, index) = (std::mem::take(&mut source.late_reads), source.row_count - 1);
            self.order.update_slot(source, |slot| slot.session.add_late_reads(&reads, index));
        }
        Schedule {
            progress: self.order.progress.get().cloned(),
            slot_index: self.order.running_sources.borrow().last().and_then(|own| own.slot_index),
            ..std::mem::take(&mut self.schedule)
        }
    }
}

impl Drop for BufferedSource<'_> {
    fn drop(&mut self) {
        self.order.running_sources.borrow_mut().pop();
        let positions = self.order.progress.get().into_iter().flat_map(|all| &all.positions);
        positions.zip(self.initial_positions).for_each(|(position, value)| position.set(value));
    }
}

struct SourceSink<'e>(BufferedSource<'e>, RowBuffer);

impl RowSink for SourceSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.0.finish_row();
        self.1.write_row(row)
    }
}

/// Some rows of a source that other parts of the statement read.
#[derive(Clone, Default)]
pub(crate) struct StoredRows {
    source: Rc<(Vec<Vec<Value>>, Schedule)>,
    range: Range<usize>,
}

impl StoredRows {
    pub(in crate::execute) fn new(rows: Vec<Vec<Value>>, schedule: Schedule) -> Self {
        Self { range: 0..rows.len(), source: Rc::new((rows, schedule)) }
    }

    pub fn get_rows(&self) -> &[Vec<Value>] {
        &self.source.0[self.range.clone()]
    }

    /// Removes the first `row_count` rows, and returns them.
    pub fn take_prefix(&mut self, row_count: usize) -> Self {
        let range = self.range.start..self.range.start + row_count;
        self.range.start = range.end;
        Self { source: Rc::clone(&self.source), range }
    }

    /// `is_streamed` says that PostgreSQL would read the rows when the reader does. Any other reader
    /// may buffer them.
    pub fn into_row_iterator(mut self, is_streamed: bool) -> RowIterator {
        if is_streamed {
            self.source.1.set_ignored(false);
        }
        Box::new(std::iter::from_fn(move || {
            let (rows, schedule) = &*self.source;
            let index = self.range.next();
            match index {
                Some(index) => schedule.enter_row(index),
                None if is_streamed && self.range.end == rows.len() => {
                    schedule.set_positions(END_POSITION, schedule.snapshots.last())
                }
                None => schedule.reset_positions(),
            }
            index.map(|index| Ok(rows[index].clone()))
        }))
    }
}

impl Environment<'_> {
    /// See [`CallOrder::has_buffered_row`].
    pub(in crate::execute) fn has_buffered_row(&self) -> bool {
        self.call_history.order.has_buffered_row()
    }

    pub(in crate::execute) fn begin_source(&self) -> BufferedSource<'_> {
        let order = &self.call_history.order;
        order.running_sources.borrow_mut().push(RunningSource::default());
        BufferedSource {
            order,
            initial_positions: order.get_positions(),
            schedule: Schedule::default(),
        }
    }

    /// Returns the rows of the [`BufferedSource`] that `stream_rows` computes.
    pub(in crate::execute) fn buffer_source(
        &self,
        stream_rows: impl FnOnce(&mut dyn RowSink) -> SqlResult<u64>,
    ) -> SqlResult<(Vec<Vec<Value>>, Schedule)> {
        let mut sink = SourceSink(self.begin_source(), RowBuffer::default());
        stream_rows(&mut sink)?;
        Ok((sink.1.into_rows(), sink.0.into_schedule()))
    }

    /// Makes the innermost running source record the session accesses of every non-volatile call.
    pub(in crate::execute) fn track_stable_calls(&self) {
        if let Some(source) = self.call_history.order.running_sources.borrow_mut().last_mut() {
            source.tracks_stable_calls = true;
        }
    }

    /// Lets later calls change the settings that the source of `schedule` has read, because
    /// PostgreSQL also computes all its rows first.
    pub(in crate::execute) fn discard_session_accesses(&self, schedule: &Schedule) {
        if let Some(index) = schedule.slot_index {
            self.call_history.order.slots.borrow_mut()[index].session = SessionIndex::default();
        }
    }

    /// Runs `write_rows`, which computes and writes the rows of the table `target_id`.
    pub(in crate::execute) fn track_write<T>(
        &self,
        target_id: Oid,
        write_rows: impl FnOnce() -> T,
    ) -> T {
        let outer_id = self.call_history.order.target_id.replace(Some(target_id));
        let result = write_rows();
        self.call_history.order.target_id.set(outer_id);
        result
    }

    /// Records that `schedule` belongs to `source`. See [`TableUse::pipelined_sources`].
    pub(in crate::execute) fn register_source(&self, schedule: &Schedule, source: SharedSource) {
        if let Some(index) = schedule.slot_index {
            self.call_history.order.slots.borrow_mut()[index].shared_source = Some(source);
        }
    }

    fn is_pipelined(&self, source: SharedSource) -> bool {
        (self.tables.zip(self.call_history.order.target_id.get()))
            .is_some_and(|(tables, id)| tables.pipelined_sources.contains(&(id, source)))
    }

    /// Makes the innermost running source record the accesses of [`TableUse::late_readers`], and
    /// those for [`TableUse::late_writer_targets`]. It is the source of an `INSERT` into `target_id`.
    pub(in crate::execute) fn track_late_accesses(&self, target_id: Oid) {
        if let Some(source) = self.call_history.order.running_sources.borrow_mut().last_mut() {
            source.tracks_late_reads = true;
            source.early_changes = (self.tables)
                .filter(|tables| tables.late_writer_targets.contains(&target_id))
                .map(|_| ChangeCounts::default());
        }
    }

    fn is_late_reader(&self, function_id: Oid) -> bool {
        let order = &self.call_history.order;
        (self.tables.zip(order.target_id.get()))
            .is_some_and(|(tables, id)| tables.late_readers.contains(&(id, function_id)))
            && order.running_sources.borrow().last().is_some_and(|source| source.tracks_late_reads)
    }

    fn record_late_reads(&self, log: &SessionLog) {
        if let Some(source) = self.call_history.order.running_sources.borrow_mut().last_mut() {
            source.late_reads.extend(log);
        }
    }

    /// Fails if PostgreSQL would skip the source row that is about to be written. See [`Slot::skipped_rows`].
    pub(in crate::execute) fn check_skipped_row(&self) -> SqlResult<()> {
        let order = &self.call_history.order;
        let Some(progress) = order.progress.get() else { return Ok(()) };
        for (slot, position) in order.slots.borrow().iter().zip(&progress.positions) {
            let row_index = position.get().checked_sub(1);
            if let Some(&table_id) = row_index.and_then(|index| slot.skipped_rows.get(&index)) {
                return Err(create_conflict_error("a trigger", table_id, self.catalog));
            }
        }
        Ok(())
    }

    /// Runs `call` of `function`. Fails if it shares a row, a setting or a sequence with an earlier
    /// call that PostgreSQL would make later, and one of them writes what the other reads.
    pub(super) fn check_call_order<T>(
        &self,
        function: &Function,
        call: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let order = &self.call_history.order;
        let call = || {
            if !self.is_late_reader(function.id) {
                return call();
            }
            let (result, log) = self.connection.procedural.log_rows(call);
            self.record_late_reads(&log.session);
            result
        };
        let is_ahead = function.volatility == Volatility::Volatile && order.has_buffered_row();
        // A function that is not volatile sees no later change of a row, but does see that of a setting.
        if !is_ahead
            && order.has_buffered_row()
            && (order.is_tracking_stable_calls() || function.body.has_word("current_setting"))
        {
            let (result, mut log) = self.connection.procedural.log_rows(call);
            let (result, mut session_log) = (result?, RowLog::default());
            session_log.session = std::mem::take(&mut log.session);
            self.check_log(&log, false, &function.name)?;
            return self.check_log(&session_log, true, &function.name).map(|()| result);
        }
        if !is_ahead && order.progress.get().is_none() && !order.is_counting_changes() {
            return call();
        }
        let (result, log) = self.connection.procedural.log_rows(call);
        let result = result?;
        self.check_log(&log, is_ahead, &function.name).map(|()| result)
    }

    /// Records the lock of `row` by the source of a write, or by a `WITH` query that the main query reads
    /// after one. PostgreSQL locks a row when a reader needs it, and skips it if a trigger has changed
    /// it by then.
    pub(crate) fn record_locked_row(&self, row: RowId) -> SqlResult<()> {
        if self.tables.is_some_and(|tables| tables.has_late_locks) {
            let mut sources = self.call_history.order.running_sources.borrow_mut();
            // A condition above the lock has rejected the earlier row of that table.
            if let Some(source) = sources.last_mut() {
                source.locked_rows.retain(|other| other.table_id != row.table_id);
            }
            for source in sources.iter_mut().filter(|source| source.row_count > 0) {
                source.locked_rows.push(row);
            }
        }
        let is_ahead = |tables: &&TableUse| self.has_buffered_row() && !tables.written.is_empty();
        if let Some(tables) = self.tables.filter(is_ahead)
            && tables.scanned_after_write.iter().any(|path| path.table_id == row.table_id)
        {
            let executor = Executor { connection: self.connection, environment: self };
            let (table, columns) =
                (self.catalog.get_table(row.table_id)?, get_query_columns(tables, row.table_id));
            let log = executor.create_read_log(table, row.rowid, columns)?;
            self.check_log(&log, true, "lock_row")?;
        }
        Ok(())
    }

    /// Returns whether [`Environment::record_session_access`] can have an effect.
    pub(crate) fn needs_session_accesses(&self) -> bool {
        let order = &self.call_history.order;
        order.has_buffered_row()
            || order.progress.get().is_some()
            || order.is_counting_changes()
            || self.is_late_reader(CURRENT_SETTING_ID)
            || self.connection.procedural.row_log.borrow().is_some()
    }

    /// Like [`Environment::check_call_order`], after a call of the built-in `function_name`.
    pub(crate) fn record_session_access(
        &self,
        function_name: &str,
        key: SessionKey,
        access: SessionAccess,
    ) -> SqlResult<()> {
        let mut log = RowLog::default();
        log.session.add_access(key, access);
        if function_name == "current_setting" && self.is_late_reader(CURRENT_SETTING_ID) {
            self.record_late_reads(&log.session);
        }
        if let Some(outer_log) = &mut *self.connection.procedural.row_log.borrow_mut() {
            outer_log.session.extend(&log.session);
        }
        self.check_log(&log, true, function_name)
    }

    /// Checks the `log` of a call of `function_name`. If the call `may_be_ahead`, adds the log to the
    /// running sources that have a buffered row.
    fn check_log(&self, log: &RowLog, may_be_ahead: bool, function_name: &str) -> SqlResult<()> {
        if !log.has_rows() && log.session.is_empty() {
            return Ok(());
        }
        let order = &self.call_history.order;
        let (mut sources, mut slots) =
            (order.running_sources.borrow_mut(), order.slots.borrow_mut());
        for (index, slot) in slots.iter_mut().enumerate() {
            let Some(progress) = order.progress.get() else { break };
            if sources.iter().any(|source| source.slot_index == Some(index)) {
                continue;
            }
            let position = progress.positions[index].get();
            // SQLite has materialized the source, of which PostgreSQL may have read only one row.
            if position == 0
                && slot.shared_source.is_some_and(|source| self.is_pipelined(source))
                && let Some(key) = slot.session.check_log(&log.session, 1)
            {
                return Err(self.create_session_error(function_name, key));
            }
            if progress.is_ignored[index].get() {
                continue;
            }
            if position > 0 {
                slot.skip_later_locks(&log.written_rows, position);
            }
            if let Some(table_id) = slot.rows.find_conflict(log, position) {
                let callee = format!("function {function_name}");
                return Err(create_conflict_error(&callee, table_id, self.catalog));
            }
            // At position 0, the reader may as well have read all rows.
            if position > 0
                && let Some(key) = slot.session.check_log(&log.session, position)
            {
                return Err(self.create_session_error(function_name, key));
            }
        }
        if let Some(RunningSource { row_count: 0, early_changes: Some(counts), .. }) =
            sources.last_mut()
        {
            counts.add_log(&log.session);
        }
        for source in sources.iter_mut().filter(|source| may_be_ahead && source.row_count > 0) {
            if source.slot_index.is_none()
                && !log.has_rows()
                && slots.len() >= MAX_SESSION_SLOT_COUNT
            {
                continue;
            }
            let index = order.allocate_slot(source, &mut slots);
            if index == SLOT_COUNT - 1 {
                slots[index].rows.add_log(log, SHARED_POSITION);
            } else {
                slots[index].rows.add_log(log, source.row_count);
                slots[index].session.add_log(&log.session, source.row_count);
            }
        }
        Ok(())
    }

    fn create_session_error(&self, function_name: &str, key: &SessionKey) -> SqlError {
        let subject = match key {
            SessionKey::Setting(name) => format!("setting \"{name}\""),
            SessionKey::LastValue => "the value of lastval".to_owned(),
            SessionKey::Sequence(id) => {
                let name = self.catalog.find_sequence(*id).map_or("", |sequence| &sequence.name);
                format!("the current value of sequence \"{name}\"")
            }
        };
        SqlError::unsupported(format!(
            "using {subject} both for a later row of this statement's source and in function {function_name}, where one of them changes it,"
        ))
        .with_hint("Pass the value in a column, or use one statement for each row.")
    }
}
