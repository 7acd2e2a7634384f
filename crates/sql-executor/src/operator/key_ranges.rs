//! Enumerates the key ranges of a scan, in the order in which they are read.

use std::ops::{Bound, Range};
use std::sync::Arc;

use celldb_sql_planner::plan::{KeyBound, KeyValues, NullEntries, TableScan};
use celldb_sql_types::{Context, Cost, SqlResult, Type, Value, count_steps, run_with_context};
use celldb_transaction::{AccessPath, Cursor, Direction, KeyRange, ScanColumn, ScanSpec};

use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;
use crate::registers::Register;
use crate::rows::{OrderKey, compare_keys};

/// The pages of this many ranges are requested together.
const MAX_BATCH_SIZE: usize = 256;

pub(super) struct RangesNode {
    /// Computes the values of the keys and of the bounds.
    pub program: Program,
    /// Present if there is one range, whose keys equal these consecutive registers.
    pub equal_key: Option<Range<Register>>,
    pub direction: Direction,
    prefix: Vec<(PrefixKey, OrderKey)>,
    /// The positions of the keys whose values a skip scan finds, and the scan that does so.
    pub skipped_keys: Option<(Range<usize>, Arc<ScanSpec>)>,
    /// The bounds of the lowest and of the highest values.
    bounds: [Option<ValueBound>; 2],
    is_range_key_descending: bool,
    has_null_keys: bool,
    /// The ranges that are read for each prefix.
    segments: &'static [Segment],
}

enum PrefixKey {
    Equal(Register),
    NotDistinct(Register),
    List(Range<Register>),
    Array(Register),
    Each,
}

struct ValueBound {
    values: Range<Register>,
    is_inclusive: bool,
    is_optional: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Segment {
    All,
    Nulls,
    WithinBounds,
}

/// The ranges of one start of a scan.
#[derive(Default)]
pub(super) struct RangeQueue {
    /// The values of each key of the prefix, and the index of the current one.
    choices: Vec<(Vec<Value>, usize)>,
    /// The current choices have not been added to a batch.
    has_choice: bool,
    skip_cursor: Option<Cursor>,
    /// The current batch. Its bounds are ranges of `values`.
    ranges: Vec<KeyRange<Range<usize>>>,
    values: Vec<Value>,
    next_index: usize,
}

impl Compiler<'_> {
    pub(super) fn compile_ranges(&mut self, scan: &TableScan, spec: &ScanSpec) -> RangesNode {
        let ranges = &scan.ranges;
        let get_key = |index: usize| match spec.path {
            AccessPath::Index(number)
                if let Some(key) = spec.table.indexes[number].keys.get(index) =>
            {
                (key.data_type, key.is_descending)
            }
            _ => (Type::Int8, false),
        };
        let mut node = RangesNode {
            program: Program::default(),
            equal_key: None,
            direction: if scan.is_backward { Direction::Backward } else { Direction::Forward },
            prefix: Vec::new(),
            skipped_keys: None,
            bounds: [None, None],
            is_range_key_descending: get_key(ranges.prefix.len()).1,
            has_null_keys: matches!(spec.path, AccessPath::Index(number) if ranges.prefix.len() < spec.table.indexes[number].keys.len()),
            segments: match ranges.nulls {
                NullEntries::Stored if ranges.lower.is_none() && ranges.upper.is_none() => {
                    &[Segment::All]
                }
                _ if spec.path == AccessPath::Table => &[Segment::WithinBounds],
                NullEntries::Stored | NullEntries::Excluded => &[Segment::WithinBounds],
                NullEntries::First => &[Segment::Nulls, Segment::WithinBounds],
                NullEntries::Last => &[Segment::WithinBounds, Segment::Nulls],
            },
        };
        let mut builder = self.create_builder();
        let equal_values: Option<Vec<_>> = (ranges.prefix.iter())
            .map(|key| if let KeyValues::Equal(value) = key { Some(value) } else { None })
            .collect();
        if let Some(values) = equal_values.filter(|_| node.segments == [Segment::All]) {
            node.equal_key = Some(builder.add_values(values));
            return RangesNode { program: builder.finish(), ..node };
        }
        let (mut skipped_columns, mut skipped_end) = (Vec::new(), 0);
        for (index, values) in ranges.prefix.iter().enumerate() {
            let key = match values {
                KeyValues::Equal(value) => PrefixKey::Equal(builder.add_value(value)),
                KeyValues::NotDistinct(value) => PrefixKey::NotDistinct(builder.add_value(value)),
                KeyValues::List(values) => PrefixKey::List(builder.add_values(values)),
                KeyValues::Array(array) => PrefixKey::Array(builder.add_value(array)),
                &KeyValues::Each { column_index } => {
                    let output_index = skipped_columns.len();
                    skipped_columns.push(ScanColumn { column_index, output_index });
                    skipped_end = index + 1;
                    PrefixKey::Each
                }
            };
            let (data_type, is_stored_descending) = get_key(index);
            let is_descending = is_stored_descending != scan.is_backward;
            node.prefix.push((
                key,
                OrderKey { index, data_type, is_descending, is_nulls_first: !is_descending },
            ));
        }
        if !skipped_columns.is_empty() {
            let positions = skipped_end - skipped_columns.len()..skipped_end;
            skipped_columns.sort_by_key(|column| column.column_index);
            let spec = ScanSpec { columns: skipped_columns, ..spec.clone() };
            node.skipped_keys = Some((positions, Arc::new(spec)));
        }
        node.bounds = [&ranges.lower, &ranges.upper].map(|bound| {
            let KeyBound { ref values, is_inclusive, is_optional } = *bound.as_ref()?;
            Some(ValueBound { values: builder.add_values(values), is_inclusive, is_optional })
        });
        RangesNode { program: builder.finish(), ..node }
    }
}

impl ValueBound {
    /// Returns `None` if no value is within the bound.
    fn read_values<'r>(&self, registers: &'r [Value]) -> Option<Bound<&'r [Value]>> {
        let values = &registers[self.values.clone()];
        match values.iter().position(Value::is_null) {
            Some(0) => self.is_optional.then_some(Bound::Unbounded),
            Some(length) => Some(Bound::Included(&values[..length])),
            None if self.is_inclusive => Some(Bound::Included(values)),
            None => Some(Bound::Excluded(values)),
        }
    }
}

impl RangeQueue {
    /// The node's program must have run.
    pub fn start(&mut self, node: &RangesNode, registers: &[Value], context: &dyn Context) {
        self.clear_batch();
        self.choices.resize_with(node.prefix.len(), Default::default);
        for ((key, order), (values, index)) in node.prefix.iter().zip(&mut self.choices) {
            let candidates = match *key {
                PrefixKey::Equal(register) | PrefixKey::NotDistinct(register) => {
                    &registers[register..=register]
                }
                PrefixKey::List(ref list) => &registers[list.clone()],
                PrefixKey::Array(array) if let Value::Array(elements) = &registers[array] => {
                    elements
                }
                PrefixKey::Array(_) | PrefixKey::Each => &[],
            };
            let can_match =
                |value: &&Value| !value.is_null() || matches!(key, PrefixKey::NotDistinct(_));
            let cost =
                Cost::of_sort(candidates.len(), Cost::of_row(candidates).divide(candidates.len()));
            run_with_context(cost, context, |context| {
                values.clear();
                values.extend(candidates.iter().filter(can_match).cloned());
                values.sort_unstable_by(|left, right| compare_keys(left, right, order, context));
                values.dedup_by(|left, right| compare_keys(left, right, order, context).is_eq());
            });
            *index = 0;
        }
        self.has_choice = self.choices.iter().all(|(values, _)| !values.is_empty());
    }

    fn clear_batch(&mut self) {
        self.ranges.clear();
        self.values.clear();
        self.next_index = 0;
    }

    /// Returns the remaining ranges of the current batch.
    pub fn list_ranges(&self) -> impl ExactSizeIterator<Item = KeyRange<&[Value]>> {
        self.ranges[self.next_index..].iter().map(|range| self.resolve_range(range))
    }

    pub fn take_range(&mut self) -> Option<KeyRange<&[Value]>> {
        let range = self.ranges.get(self.next_index)?;
        self.next_index += 1;
        Some(self.resolve_range(range))
    }

    fn resolve_range(&self, range: &KeyRange<Range<usize>>) -> KeyRange<&[Value]> {
        let resolve = |bound: &Bound<Range<usize>>| bound.clone().map(|key| &self.values[key]);
        KeyRange { start: resolve(&range.start), end: resolve(&range.end) }
    }

    /// Replaces the batch with the next one. Returns `false` if there is none.
    pub fn fill_batch(
        &mut self,
        node: &RangesNode,
        registers: &[Value],
        execution: &Execution,
    ) -> SqlResult<bool> {
        self.clear_batch();
        if !self.has_choice && !self.skip_to_next_value(node, execution)? {
            return Ok(false);
        }
        while self.has_choice && self.ranges.len() < MAX_BATCH_SIZE {
            count_steps(1)?;
            for &segment in node.segments {
                self.add_range(segment, node, registers);
            }
            self.has_choice = self.choices.iter_mut().rev().any(|(values, index)| {
                *index = (*index + 1) % values.len();
                *index > 0
            });
        }
        Ok(true)
    }

    /// Returns whether this is a skip scan whose keys have another combination of values.
    fn skip_to_next_value(&mut self, node: &RangesNode, execution: &Execution) -> SqlResult<bool> {
        let Some((positions, spec)) = &node.skipped_keys else { return Ok(false) };
        if self
            .choices
            .iter()
            .enumerate()
            .any(|(index, (values, _))| !positions.contains(&index) && values.is_empty())
        {
            return Ok(false);
        }
        let position = positions.start;
        let key: Vec<_> = self.choices[..positions.end]
            .iter()
            .flat_map(|(values, _)| values.first().cloned())
            .collect();
        let whole_prefix =
            if position == 0 { Bound::Unbounded } else { Bound::Included(&key[..position]) };
        let previous = if key.len() > position { Bound::Excluded(&key[..]) } else { whole_prefix };
        let range = match node.direction {
            Direction::Forward => KeyRange { start: previous, end: whole_prefix },
            Direction::Backward => KeyRange { start: whole_prefix, end: previous },
        };
        let cursor = match &mut self.skip_cursor {
            Some(cursor) => cursor,
            None => self.skip_cursor.insert(execution.store.open_cursor(
                execution.get_command()?,
                spec,
                None,
            )?),
        };
        let (mut row, context) = (vec![Value::Null; positions.len()], &execution.environment);
        cursor.seek(range, node.direction, context)?;
        self.has_choice = cursor.fetch_row(&mut row, context)?.is_some();
        if self.has_choice {
            for ((values, _), value) in self.choices[positions.clone()].iter_mut().zip(row) {
                values.clear();
                values.push(value);
            }
        }
        Ok(self.has_choice)
    }

    fn add_range(&mut self, segment: Segment, node: &RangesNode, registers: &[Value]) {
        const NULL: &[Value] = &[Value::Null];
        let read_bound = |bound: &Option<ValueBound>| {
            bound.as_ref().map_or(Some(Bound::Unbounded), |bound| bound.read_values(registers))
        };
        let bounds = match (segment, node.bounds.each_ref().map(read_bound)) {
            (Segment::All, _) => [Bound::Unbounded; 2],
            (Segment::Nulls, _) => [Bound::Included(NULL); 2],
            (_, [Some(Bound::Unbounded), Some(upper)]) if node.has_null_keys => {
                [Bound::Excluded(NULL), upper]
            }
            (_, [Some(lower), Some(upper)]) => [lower, upper],
            _ => return,
        };
        let [lower, upper] = bounds.map(|bound| match bound {
            Bound::Unbounded if !self.choices.is_empty() => Bound::Included(self.add_key(&[])),
            _ => bound.map(|suffix| self.add_key(suffix)),
        });
        let (start, end) =
            if node.is_range_key_descending { (upper, lower) } else { (lower, upper) };
        self.ranges.push(KeyRange { start, end });
    }

    fn add_key(&mut self, suffix: &[Value]) -> Range<usize> {
        let first_index = self.values.len();
        let prefix = self.choices.iter().map(|(values, index)| &values[*index]);
        self.values.extend(prefix.chain(suffix).map(Value::copy));
        first_index..self.values.len()
    }
}
