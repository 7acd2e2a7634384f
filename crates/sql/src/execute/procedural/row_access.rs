//! Describes the rows that a call reads and writes by the values of their columns.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;

use celldb_sql_types::{SqlResult, Type, Value, hash_value};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::Xxh3Default;

use super::ProceduralState;
use super::conflict::get_query_columns;
use super::session_access::SessionLog;
use crate::RowId;
use crate::bind::TableUse;
use crate::catalog::{Column, ColumnId, Oid, Table};
use crate::execute::evaluate::Inputs;
use crate::execute::table_access::{ScanPlan, is_repeatable};
use crate::execute::{ColumnMask, Executor, Program};
use crate::sqlite::{Cursor, StatementText};
use crate::tree::{Comparison, Expr, ExprKind, Field};

/// Beyond these sizes, an access counts for its whole table.
const MAX_LOGGED_USE_COUNT: usize = 1_000;
const MAX_INDEXED_SET_COUNT: usize = 100_000;

/// The rows of a table that have the given hashes in some columns. Without a column, all its rows.
#[derive(Clone, PartialEq, Eq, Hash)]
struct RowSet {
    table_id: Oid,
    hashes: Vec<(ColumnId, u64)>,
}

impl RowSet {
    fn from_table(table_id: Oid) -> Self {
        Self { table_id, hashes: Vec::new() }
    }

    /// Returns one superset for each column.
    fn split_columns(&self) -> impl Iterator<Item = Self> {
        self.hashes.iter().map(|&hash| Self { table_id: self.table_id, hashes: vec![hash] })
    }

    fn select_columns(&self, column_ids: &[ColumnId]) -> Self {
        let find_hash = |id: &ColumnId| self.hashes.iter().find(|(other, _)| other == id).copied();
        Self { table_id: self.table_id, hashes: column_ids.iter().filter_map(find_hash).collect() }
    }
}

/// Some rows, and the columns that are read or written in them.
type RowUse = (RowSet, ColumnMask);

/// The accesses of one call.
#[derive(Default)]
pub(super) struct RowLog {
    reads: Vec<RowUse>,
    /// Each written row before and after the write, with the hashes of all its comparable columns.
    writes: Vec<RowUse>,
    /// The first [`MAX_INDEXED_SET_COUNT`] written rows.
    pub written_rows: Vec<RowId>,
    pub session: SessionLog,
}

fn add_use(uses: &mut Vec<RowUse>, mut row_use: RowUse) {
    if uses.len() >= MAX_LOGGED_USE_COUNT {
        row_use.0.hashes.clear();
        if uses[MAX_LOGGED_USE_COUNT..].contains(&row_use) {
            return;
        }
    }
    uses.push(row_use);
}

impl RowLog {
    pub fn has_rows(&self) -> bool {
        !self.reads.is_empty() || !self.writes.is_empty()
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// Returns the bytes that the reads take here and in a [`ReaderIndex`].
    pub fn get_read_size(&self) -> usize {
        self.reads
            .iter()
            .map(|read| 2 * (size_of_val(read) + size_of_val(&read.0.hashes[..])))
            .sum()
    }

    /// Returns whether a read of `table_id` is not restricted by an equality.
    pub fn reads_whole_table(&self, table_id: Oid) -> bool {
        self.reads.iter().any(|(set, _)| set.table_id == table_id && set.hashes.is_empty())
    }

    /// Returns the rows of `table_id` that are logged both before and after a write.
    pub fn list_updated_rows(&self, table_id: Oid) -> impl Iterator<Item = RowId> {
        let pairs = self.written_rows.windows(2);
        pairs
            .filter(move |pair| pair[0] == pair[1] && pair[0].table_id == table_id)
            .map(|pair| pair[0])
    }

    fn add_written_rows(&mut self, rows: &[RowId]) {
        self.written_rows.extend(rows.iter().take(MAX_INDEXED_SET_COUNT - self.written_rows.len()));
    }
}

/// The numbers of the calls that have read each row set.
#[derive(Default)]
pub(super) struct ReaderIndex {
    readers: FxHashMap<RowSet, Vec<(ColumnMask, BTreeSet<usize>)>>,
    /// Each table with the distinct lists of hashed columns in `readers`.
    column_lists: BTreeSet<(Oid, Vec<ColumnId>)>,
}

impl ReaderIndex {
    pub fn add_reader(&mut self, log: &RowLog, number: usize) {
        for (set, columns) in &log.reads {
            self.column_lists
                .insert((set.table_id, set.hashes.iter().map(|&(id, _)| id).collect()));
            let entries = self.readers.entry(set.clone()).or_default();
            match entries.iter_mut().find(|(other, _)| other == columns) {
                Some((_, numbers)) => numbers.extend([number]),
                None => entries.push((*columns, BTreeSet::from([number]))),
            }
        }
    }

    pub fn remove_reader(&mut self, log: &RowLog, number: usize) {
        for (set, _) in &log.reads {
            for (_, numbers) in self.readers.get_mut(set).into_iter().flatten() {
                numbers.remove(&number);
            }
        }
    }

    /// Returns the first `limit` calls that have read a value that `log` writes, each with its table.
    pub fn list_readers(&self, log: &RowLog, limit: usize) -> Vec<(usize, Oid)> {
        let mut readers = BTreeMap::new();
        for (set, columns) in &log.writes {
            let entries: Vec<_> = if set.hashes.is_empty() {
                let sets = self.readers.iter().filter(|(other, _)| other.table_id == set.table_id);
                sets.flat_map(|(_, entries)| entries).collect()
            } else {
                let lists = self.column_lists.iter().filter(|(id, _)| *id == set.table_id);
                lists
                    .filter_map(|(_, ids)| self.readers.get(&set.select_columns(ids)))
                    .flatten()
                    .collect()
            };
            for (_, numbers) in entries.into_iter().filter(|(other, _)| other.intersects(*columns))
            {
                readers.extend(numbers.iter().take(limit).map(|&number| (number, set.table_id)));
            }
        }
        readers.into_iter().take(limit).collect()
    }
}

/// For each row set and column mask, the last position at which they were used.
#[derive(Default)]
struct PositionMap(FxHashMap<RowSet, Vec<(ColumnMask, u32)>>);

impl PositionMap {
    fn insert(&mut self, set: RowSet, columns: ColumnMask, position: u32) {
        let entries = self.0.entry(set).or_default();
        entries.retain(|&(other, _)| other != columns);
        entries.push((columns, position));
    }

    fn contains(&self, set: &RowSet, columns: ColumnMask, first_position: u32) -> bool {
        let mut entries = self.0.get(set).into_iter().flatten();
        entries.any(|&(other, position)| position >= first_position && other.intersects(columns))
    }
}

/// The accesses of many calls.
#[derive(Default)]
pub(super) struct RowIndex {
    reads: PositionMap,
    /// Each table with the distinct lists of hashed columns in its `reads`.
    column_lists: BTreeSet<(Oid, Vec<ColumnId>)>,
    /// By single hashes, which may include too much for a read that has several.
    writes: PositionMap,
    /// All accesses by their tables alone.
    table_reads: PositionMap,
    table_writes: PositionMap,
}

impl RowIndex {
    /// `position` must not be less than that of an earlier call.
    pub fn add_log(&mut self, log: &RowLog, position: u32) {
        let is_full = self.reads.0.len() + self.writes.0.len() >= MAX_INDEXED_SET_COUNT;
        for (set, columns) in &log.reads {
            let table = RowSet::from_table(set.table_id);
            let set = if is_full { table.clone() } else { set.clone() };
            self.column_lists
                .insert((set.table_id, set.hashes.iter().map(|&(id, _)| id).collect()));
            self.reads.insert(set, *columns, position);
            self.table_reads.insert(table, *columns, position);
        }
        for (set, columns) in &log.writes {
            let table = RowSet::from_table(set.table_id);
            if is_full || set.hashes.is_empty() {
                self.writes.insert(table.clone(), *columns, position);
            } else {
                set.split_columns().for_each(|set| self.writes.insert(set, *columns, position));
            }
            self.table_writes.insert(table, *columns, position);
        }
    }

    /// Returns a table with a value that one of `log` and the calls from `position` on may write,
    /// and the other may read.
    pub fn find_conflict(&self, log: &RowLog, position: u32) -> Option<Oid> {
        let is_read = |(set, columns): &&RowUse| {
            let mut lists = self.column_lists.iter().filter(|(id, _)| *id == set.table_id);
            match set.hashes.is_empty() {
                true => self.table_reads.contains(set, *columns, position),
                false => lists.any(|(_, ids)| {
                    self.reads.contains(&set.select_columns(ids), *columns, position)
                }),
            }
        };
        let is_written = |(set, columns): &&RowUse| {
            let table = RowSet::from_table(set.table_id);
            let has_write = |set: RowSet| self.writes.contains(&set, *columns, position);
            self.table_writes.contains(&table, *columns, position)
                && (has_write(table) || set.split_columns().all(has_write))
        };
        let row_use = log.writes.iter().find(is_read).or_else(|| log.reads.iter().find(is_written));
        row_use.map(|(set, _)| set.table_id)
    }
}

impl ProceduralState {
    /// Runs `call`, and also returns its accesses.
    pub(super) fn log_rows<T>(&self, call: impl FnOnce() -> T) -> (T, RowLog) {
        let mut outer_log = self.row_log.replace(Some(RowLog::default()));
        let result = call();
        let log = self.row_log.take().unwrap_or_default();
        if let Some(outer_log) = &mut outer_log {
            log.reads.iter().for_each(|read| add_use(&mut outer_log.reads, read.clone()));
            log.writes.iter().for_each(|write| add_use(&mut outer_log.writes, write.clone()));
            outer_log.add_written_rows(&log.written_rows);
            outer_log.session.extend(&log.session);
        }
        self.row_log.replace(outer_log);
        (result, log)
    }
}

/// Returns a type that stands for all types whose values have equal hashes if they are equal.
fn find_hashed_type(data_type: Type) -> Option<Type> {
    match data_type {
        Type::Int2 | Type::Int4 | Type::Int8 => Some(Type::Int8),
        Type::Text | Type::Varchar => Some(Type::Text),
        Type::Bool | Type::Bpchar | Type::Date | Type::Enum(_) | Type::Numeric | Type::Uuid => {
            Some(data_type)
        }
        _ => None,
    }
}

fn compute_hash(value: &Value, data_type: Type) -> u64 {
    let mut hasher = Xxh3Default::new();
    hash_value(value, data_type, &mut hasher);
    hasher.finish()
}

impl Executor<'_> {
    /// Logs the rows that an execution of `program`, which uses `tables`, may read.
    pub(super) fn log_reads(self, program: &Program, tables: &TableUse, parameters: &[Value]) {
        let log = &self.connection.procedural.row_log;
        if log.borrow().is_none() {
            return;
        }
        for &table_id in tables.scanned.union(&tables.scanned_by_arguments) {
            let scans = program.get_scans().iter().filter(|plan| plan.scan.table_id == table_id);
            let mut sets = Vec::from_iter(scans.map(|plan| self.describe_scan(plan, parameters)));
            let columns = match program.writes_rows() {
                true => ColumnMask::ALL,
                false => get_query_columns(tables, table_id),
            };
            if sets.is_empty() {
                sets.push(RowSet::from_table(table_id));
            }
            if let Some(log) = &mut *log.borrow_mut() {
                sets.into_iter().for_each(|set| add_use(&mut log.reads, (set, columns)));
            }
        }
    }

    fn describe_scan(self, plan: &ScanPlan, parameters: &[Value]) -> RowSet {
        let find_hash = |operand: &Expr, value: &Expr| {
            let column = operand.skip_relabeling();
            let reference = column.as_column().filter(|column| column.source == plan.source)?;
            let Field::Table { id, .. } = reference.field else { return None };
            let data_type = find_hashed_type(column.data_type)?;
            let has_type = |expr: &Expr| find_hashed_type(expr.data_type) == Some(data_type);
            if !has_type(operand)
                || !has_type(value)
                || value.is_row_dependent()
                || !is_repeatable(value)
            {
                return None;
            }
            let value = self.evaluate(value, &Inputs { parameters, ..Inputs::default() }).ok()?;
            Some((id, compute_hash(&value, data_type)))
        };
        let conditions = plan.restriction.conditions.iter();
        let hashes = conditions.filter_map(|condition| match &condition.expr.kind {
            ExprKind::Compare { operator: Comparison::Equal, left, right } => {
                find_hash(left, right).or_else(|| find_hash(right, left))
            }
            _ => None,
        });
        RowSet { table_id: plan.scan.table_id, hashes: hashes.collect() }
    }

    /// Logs the current values of the row `rowid`, whose `columns` are about to be written or have just been.
    pub(in crate::execute) fn log_write(
        self,
        table: &Table,
        rowid: i64,
        columns: ColumnMask,
    ) -> SqlResult<()> {
        if let Some(log) = &mut *self.connection.procedural.row_log.borrow_mut() {
            log.add_written_rows(&[RowId { table_id: table.id, rowid }]);
        }
        self.log_row(table, rowid, columns, |log| &mut log.writes)
    }

    /// Like [`Executor::log_write`], after an update whose old row is the last logged write. A column
    /// that has kept its value does not count as written.
    pub(in crate::execute) fn log_updated_row(
        self,
        table: &Table,
        rowid: i64,
        columns: ColumnMask,
    ) -> SqlResult<()> {
        self.log_write(table, rowid, columns)?;
        if let Some(log) = &mut *self.connection.procedural.row_log.borrow_mut()
            && log.writes.len() < MAX_LOGGED_USE_COUNT
            && let [.., (old_row, old_columns), (new_row, new_columns)] = &mut log.writes[..]
        {
            // Null and an empty text have one hash. Equal values may differ in their scale or padding.
            let null_hash = compute_hash(&Value::Null, Type::Text);
            let is_unchanged = |column: &Column| {
                !matches!(column.data_type, Type::Numeric | Type::Bpchar)
                    && (old_row.hashes.iter().zip(&new_row.hashes))
                        .any(|(old, new)| old.0 == column.id && old == new && old.1 != null_hash)
            };
            let ids = table.columns.iter().filter(|column| !is_unchanged(column));
            let ids = ids.map(|column| column.id).chain([0]);
            *new_columns =
                ids.filter(|&id| columns.contains(ColumnMask::from_iter([id]))).collect();
            *old_columns = *new_columns;
        }
        Ok(())
    }

    /// Logs a read of the row `rowid`, which a unique check has found, and of its `column_indexes`.
    pub(in crate::execute) fn log_key_read<'c>(
        self,
        table: &Table,
        rowid: i64,
        column_indexes: impl IntoIterator<Item = &'c usize>,
    ) -> SqlResult<()> {
        // An insert or a delete also writes the id 0, which no column has.
        let column_ids =
            column_indexes.into_iter().map(|&index| table.columns[index].id).chain([0]);
        self.log_row(table, rowid, column_ids.collect(), |log| &mut log.reads)
    }

    /// Returns a log that reads `columns` of the row `rowid`.
    pub(super) fn create_read_log(
        self,
        table: &Table,
        rowid: i64,
        columns: ColumnMask,
    ) -> SqlResult<RowLog> {
        let read_row = || self.log_row(table, rowid, columns, |log| &mut log.reads);
        let (result, log) = self.connection.procedural.log_rows(read_row);
        result.map(|()| log)
    }

    fn log_row(
        self,
        table: &Table,
        rowid: i64,
        columns: ColumnMask,
        get_uses: fn(&mut RowLog) -> &mut Vec<RowUse>,
    ) -> SqlResult<()> {
        let log = &self.connection.procedural.row_log;
        if log.borrow().is_none() {
            return Ok(());
        }
        let hashed_columns = Vec::from_iter(
            table.columns.iter().filter(|column| find_hashed_type(column.data_type).is_some()),
        );
        let names =
            String::from_iter(hashed_columns.iter().map(|column| format!(", c{}", column.id)));
        let text =
            StatementText::new(format!("SELECT 1{names} FROM t{} WHERE rowid = ?", table.id));
        let mut cursor = Cursor::open(&text, self.connection, self.environment)?;
        cursor.bind(&Value::Int(rowid), Type::Int8)?;
        let mut set = RowSet::from_table(table.id);
        if cursor.advance()? {
            for (index, column) in (1..).zip(hashed_columns) {
                let value = cursor.read(index, column.data_type)?;
                set.hashes.push((column.id, compute_hash(&value, column.data_type)));
            }
        }
        if let Some(log) = &mut *log.borrow_mut() {
            add_use(get_uses(log), (set, columns));
        }
        Ok(())
    }
}
