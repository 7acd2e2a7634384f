//! Computes the unique keys of an `INSERT` in advance, so that their leaves are fetched in batches.
//! The check of such a key is the only step of an insert that waits for a page.

use std::sync::Arc;

use celldb_sql_catalog::physical::KeySearch;
use celldb_sql_planner::plan::{NodeKind, PlanNode, Scalar, Slot, WriteAction};
use celldb_sql_types::{Collation, SqlResult, Type, Value, Volatility};
use celldb_transaction::{AccessPath, Direction, KeySource, TableSchema};

use super::target::TargetCompiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::operator::{BoxedOperator, Operator, ReadAhead, RowLoader, is_repeatable};
use crate::registers::{Register, to_registers};

/// [`Plan::list_key_searches`](crate::Plan::list_key_searches) covers a list of this length.
const MAX_SHORT_LIST_LENGTH: usize = 8;
/// The prefetch limit of a cache of 6 MiB.
const MAX_SEARCHES_PER_BATCH: usize = 64;

/// Computes the unique keys of the row that an input row will become.
pub(super) struct KeyPredictor {
    table: Arc<TableSchema>,
    source: RowSource,
    program: Program,
    /// Each with the registers in which `program` leaves its fields.
    keys: Vec<(AccessPath, Vec<(Register, Type)>)>,
}

enum RowSource {
    /// For each row of `VALUES`, a program that computes only the columns which the keys read.
    Values(Box<[Program]>),
    /// The input is read in advance, and has these columns.
    Query(Box<[Register]>),
}

/// Returns whether computing `value` once more, and early, cannot be observed.
fn is_predictable(value: &Scalar) -> bool {
    value.get_volatility() == Volatility::Immutable && !value.may_read_tables()
}

impl TargetCompiler<'_, '_> {
    pub fn compile_key_predictor(&mut self, input: &PlanNode) -> Option<KeyPredictor> {
        let WriteAction::Insert { values, .. } = &self.target.action else { return None };
        let (columns, rows) = match &input.kind {
            _ if self.table.is_partitioned() => return None,
            NodeKind::Values { rows, .. } if rows.len() <= MAX_SHORT_LIST_LENGTH => return None,
            NodeKind::Values { columns, rows } => (&columns[..], &rows[..]),
            _ if self.compiler.has_fixed_environment && is_repeatable(input) => Default::default(),
            _ => return None,
        };
        let reads_slot =
            |value: &Scalar, slot: Slot| value.contains(&|it| it.as_slot() == Some(slot));
        let find_value = |column_index: usize| {
            let value = &values.iter().find(|it| it.column_index == column_index)?.value;
            let collation = value.data_type.get_collation();
            let is_cheap = !matches!(collation, Collation::Jsonb | Collation::Composite);
            let mut operands =
                (columns.iter().enumerate()).filter(|&(_, &slot)| reads_slot(value, slot));
            (is_cheap
                && is_predictable(value)
                && operands.all(|(index, _)| rows.iter().all(|row| is_predictable(&row[index]))))
            .then_some(value)
        };
        let list_values = |path| match path {
            AccessPath::Table => Some(vec![find_value(self.schema.row_id_column?)?]),
            AccessPath::Index(number) => (self.schema.indexes[number].keys.iter())
                .map(|key| match key.source {
                    KeySource::Column(column_index) => find_value(column_index),
                    KeySource::Expression(_) | KeySource::Terms(_) => None,
                })
                .collect(),
        };
        let paths = self.schema.list_unique_paths();
        let keys = Vec::from_iter(paths.filter_map(|path| Some((path, list_values(path)?))));
        if keys.is_empty() {
            return None;
        }

        let key_columns = Vec::from_iter(columns.iter().enumerate().filter(|&(_, &slot)| {
            keys.iter().flat_map(|(_, values)| values).any(|value| reads_slot(value, slot))
        }));
        let compile_row = |row: &Vec<Scalar>| {
            let mut builder = self.compiler.create_builder();
            for &(index, slot) in &key_columns {
                builder.add_assignment(&row[index], slot.get_index());
            }
            builder.finish()
        };
        let source = match rows {
            [] => RowSource::Query(to_registers(&input.output)),
            _ => RowSource::Values(rows.iter().map(compile_row).collect()),
        };
        let mut builder = self.compiler.create_builder();
        let keys = Vec::from_iter(keys.into_iter().map(|(path, values)| {
            let fields = values.iter().map(|value| (builder.add_value(value), value.data_type));
            (path, fields.collect())
        }));
        let table = Arc::clone(&self.schema);
        Some(KeyPredictor { table, source, program: builder.finish(), keys })
    }
}

impl KeyPredictor {
    fn get_batch_size(&self) -> usize {
        MAX_SEARCHES_PER_BATCH.div_ceil(self.keys.len())
    }

    fn prefetch_keys(
        &self,
        load_row: RowLoader,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let mut searches = Vec::new();
        // The insert itself reports an error of `program`.
        while execution.host.should_prefetch()
            && load_row(registers)
            && self.program.run(registers, execution).is_ok()
        {
            let encode_field = |&(register, data_type): &(Register, Type)| {
                let value = Some(&registers[register]).filter(|value| !value.is_null())?;
                KeySearch::encode_field(value, data_type, &execution.environment)
            };
            searches.extend(self.keys.iter().filter_map(|(path, fields)| {
                Some(KeySearch {
                    table: Arc::clone(&self.table),
                    path: *path,
                    prefix: fields.iter().map(encode_field).collect::<Option<_>>()?,
                    direction: Direction::Forward,
                    needs_row: false,
                })
            }));
        }
        if searches.len() > 1 { execution.host.prefetch_searches(&searches) } else { Ok(()) }
    }
}

/// The input of an `INSERT` that has a [`KeyPredictor`]. It begins to prefetch once the insert of a row
/// has waited for a page.
pub(super) struct PrefetchingInput<'p> {
    predictor: &'p KeyPredictor,
    input: BoxedOperator<'p>,
    row_count: usize,
    /// The transaction's count of fetched pages when the last row was returned.
    fetched_page_count: u64,
    /// The number of rows of [`RowSource::Values`] that are inserted or prefetched.
    prefetched_row_count: usize,
    read_ahead: Option<Box<ReadAhead<'p>>>,
}

impl<'p> PrefetchingInput<'p> {
    pub fn new(predictor: &'p KeyPredictor, input: BoxedOperator<'p>) -> Self {
        Self {
            predictor,
            input,
            row_count: 0,
            fetched_page_count: u64::MAX,
            prefetched_row_count: 0,
            read_ahead: None,
        }
    }
}

impl Operator for PrefetchingInput<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        let (predictor, batch_size) = (self.predictor, self.predictor.get_batch_size());
        if execution.host.count_page_reads().fetched_count > self.fetched_page_count {
            match &predictor.source {
                RowSource::Values(rows) if self.row_count >= self.prefetched_row_count => {
                    self.prefetched_row_count = self.row_count + batch_size;
                    let mut rows = rows[self.row_count..].iter().take(batch_size);
                    let mut load_row = |registers: &mut [Value]| {
                        rows.next().is_some_and(|row| row.run(registers, execution).is_ok())
                    };
                    predictor.prefetch_keys(&mut load_row, registers, execution)?;
                }
                RowSource::Query(columns) if self.read_ahead.is_none() => {
                    self.read_ahead = Some(Box::new(ReadAhead::new(columns, batch_size)));
                }
                _ => {}
            }
        }
        let has_row = match &mut self.read_ahead {
            Some(rows) => {
                rows.fetch_row(&mut *self.input, registers, execution, |rows, registers| {
                    predictor.prefetch_keys(rows, registers, execution)
                })
            }
            None => self.input.fetch_row(registers, execution),
        };
        self.row_count += 1;
        self.fetched_page_count = execution.host.count_page_reads().fetched_count;
        has_row
    }

    /// A modification runs once in each execution.
    fn reset(&mut self) {}
}
