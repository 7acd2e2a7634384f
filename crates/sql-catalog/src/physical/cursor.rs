//! Scans a table or an index, and decodes the columns of its rows.

use std::cmp::Ordering;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_btree::{
    Cursor, Direction, Field, FieldOrder, Key as TreeKey, PageSource, Position, RecordReader,
    find_missing_page, prefetch_positions, read_last_integer,
};
use celldb_sql_types::{Context, FieldTypes, SqlResult, StoredValue, Type, Value, sql_error};
use celldb_transaction::{AccessPath, Key, KeyRange, KeySource, RowId, ScanSpec, StoredCursor};
use smallvec::SmallVec;

use super::TreeSnapshot;
use super::index_entry::{Orders, RangeEnd, list_key_orders};
use super::layout::TableLayout;
use super::row_codec::{SlotReader, decode_field};

/// When a scan of an index misses a page of its table, it fetches those of this many rows. That covers
/// the usual `LIMIT` of a list.
const MIN_PREFETCHED_ROW_COUNT: usize = 20;
/// Later it fetches this multiple of the rows that it has looked up.
const PREFETCH_GROWTH_FACTOR: usize = 3;

#[derive(Clone, Copy)]
struct ColumnSource {
    /// A slot of the row, or a field of the index entry.
    field_index: u16,
    /// Whether a null in the index entry may stand for a long value.
    may_be_long: bool,
    output_index: u32,
    data_type: Type,
}

type ColumnSources = SmallVec<[ColumnSource; 6]>;

/// The columns of a scan within the entries of its index.
struct EntryColumns {
    /// In ascending order of `field_index`.
    sources: ColumnSources,
    row_id_output_index: Option<u32>,
}

pub(super) struct TreeCursor<P> {
    snapshot: Rc<TreeSnapshot<P>>,
    layout: Arc<TableLayout>,
    table_cursor: Cursor,
    index_cursor: Option<Cursor>,
    key_orders: Orders,
    row_columns: ColumnSources,
    /// The output index of each column that has a composite type.
    composite_columns: Vec<(usize, Arc<FieldTypes>)>,
    /// Present if the index has all columns of the scan.
    entry_columns: Option<EntryColumns>,
    has_row_id_order: bool,
    direction: Direction,
    row_id: RowId,
    /// The rows that the index has looked up in the table since the seek.
    lookup_count: usize,
}

impl<P: PageSource> TreeCursor<P> {
    pub fn open(snapshot: Rc<TreeSnapshot<P>>, scan: &ScanSpec) -> SqlResult<Box<Self>> {
        let layout = Arc::clone(snapshot.directory.get_table(scan.table.id)?);
        let mut cursor = Box::new(Self {
            table_cursor: Cursor::new(snapshot.directory.get_root(layout.tree)),
            snapshot,
            layout,
            index_cursor: None,
            key_orders: list_key_orders(&scan.table, scan.path),
            row_columns: ColumnSources::new(),
            composite_columns: Vec::new(),
            entry_columns: None,
            has_row_id_order: true,
            direction: Direction::Forward,
            row_id: 0,
            lookup_count: 0,
        });
        for scan_column in &scan.columns {
            let column = scan.table.columns[scan_column.column_index];
            let mut composite_columns = scan.table.composite_columns.iter();
            if let Some((_, types)) =
                composite_columns.find(|(index, _)| *index == scan_column.column_index)
            {
                cursor.composite_columns.push((scan_column.output_index, Arc::clone(types)));
            }
            cursor.row_columns.push(ColumnSource {
                field_index: cursor.layout.get_slot_index(column.id)? as u16,
                may_be_long: false,
                output_index: scan_column.output_index as u32,
                data_type: column.data_type,
            });
        }
        if let AccessPath::Index(index_number) = scan.path {
            cursor.open_index(scan, index_number)?;
        }
        Ok(cursor)
    }

    fn open_index(&mut self, scan: &ScanSpec, index_number: usize) -> SqlResult<()> {
        let index = &scan.table.indexes[index_number];
        let (layout, row_id_slot) = (self.layout.get_index(index.id)?, self.layout.row_id_slot);
        let find_key = |column_index| {
            (index.keys.iter())
                .position(|key| matches!(key.source, KeySource::Column(key) if key == column_index))
        };
        self.index_cursor = Some(Cursor::new(self.snapshot.directory.get_root(layout.tree)));
        self.has_row_id_order = scan.table.row_id_column.and_then(find_key).is_some()
            || layout
                .carried_slots
                .first()
                .is_none_or(|first| Some(first.slot_index) == row_id_slot);
        let mut columns = EntryColumns { sources: ColumnSources::new(), row_id_output_index: None };
        for (scan_column, &source) in scan.columns.iter().zip(&self.row_columns) {
            let slot_index = usize::from(source.field_index);
            let mut carried_fields = (index.keys.len()..).zip(&layout.carried_slots);
            let (field_index, may_be_long) = if Some(slot_index) == row_id_slot {
                columns.row_id_output_index = Some(source.output_index);
                continue;
            } else if let Some(key_index) = find_key(scan_column.column_index) {
                (key_index as u16, false)
            } else if let Some((field_index, carried)) =
                carried_fields.find(|(_, carried)| carried.slot_index == slot_index)
            {
                (field_index as u16, carried.may_be_long)
            } else {
                return Ok(());
            };
            columns.sources.push(ColumnSource { field_index, may_be_long, ..source });
        }
        columns.sources.sort_unstable_by_key(|source| source.field_index);
        self.entry_columns = Some(columns);
        Ok(())
    }

    /// Returns whether the current index entry has all values of the scan.
    #[inline]
    fn decode_entry(&self, output: &mut [Value], context: &dyn Context) -> SqlResult<bool> {
        let (Some(cursor), Some(columns)) = (&self.index_cursor, &self.entry_columns) else {
            return Ok(false);
        };
        let (mut reader, mut next_field_index) = (RecordReader::new(cursor.get_payload())?, 0);
        for source in &columns.sources {
            (next_field_index..source.field_index).try_for_each(|_| reader.skip_field())?;
            next_field_index = source.field_index + 1;
            let field = reader.read_field()?;
            if source.may_be_long && matches!(field, Field::Null) {
                return Ok(false);
            }
            decode_field(
                field,
                source.data_type,
                &mut output[source.output_index as usize],
                context,
            )?;
        }
        if let Some(output_index) = columns.row_id_output_index {
            output[output_index as usize] = Value::Int(self.row_id);
        }
        Ok(true)
    }

    #[inline]
    fn decode_columns(&mut self, output: &mut [Value], context: &dyn Context) -> SqlResult<()> {
        if self.row_columns.is_empty() {
            return Ok(());
        }
        if self.index_cursor.is_some() {
            if self.decode_entry(output, context)? {
                self.lookup_count = 0;
                return Ok(());
            }
            self.look_up_row()?;
        }
        let decode_record = |record: &[u8], output: &mut [Value]| {
            let mut reader = SlotReader::new(&self.layout, self.row_id, record)?;
            for source in &self.row_columns {
                let field = reader.read_slot(source.field_index.into())?;
                let value = &mut output[source.output_index as usize];
                decode_field(field, source.data_type, value, context)?;
            }
            Ok(())
        };
        // The columns that precede a large value need none of its overflow pages.
        if let Some(prefix) = self.table_cursor.find_payload_prefix()
            && let Some(last) = self.row_columns.last()
            && RecordReader::has_whole_fields(prefix, usize::from(last.field_index) + 1)
        {
            return decode_record(prefix, output);
        }
        decode_record(self.table_cursor.read_payload(&self.snapshot.pages)?, output)
    }

    /// Moves the table's cursor to the row of the current index entry.
    fn look_up_row(&mut self) -> SqlResult<()> {
        self.lookup_count += 1;
        if self.table_cursor.find_row(&self.snapshot.pages, self.row_id)? {
            return Ok(());
        }
        let (row_id, root) = (self.row_id, self.snapshot.directory.get_root(self.layout.tree));
        Err(sql_error!(DATA_CORRUPTED, "the table at page {root} lacks the indexed row {row_id}"))
    }

    /// Fetches the next rows of `range` together, if the current one is not in memory.
    #[inline(never)]
    fn prefetch_next_rows(&mut self, range: &KeyRange<Key>) -> SqlResult<()> {
        let Self { snapshot, table_cursor, index_cursor: Some(cursor), row_id, .. } = self else {
            return Ok(());
        };
        if find_missing_page(&snapshot.pages, |pages| table_cursor.find_row(pages, *row_id))
            .is_none()
        {
            return Ok(());
        }
        let row_count = (self.lookup_count * PREFETCH_GROWTH_FACTOR)
            .max(MIN_PREFETCHED_ROW_COUNT.saturating_sub(self.lookup_count));
        let mut row_ids = vec![*row_id];
        for entry in cursor.peek_payloads().take(row_count - 1) {
            let compare = |prefix: &Key| compare_entry(entry, prefix, &self.key_orders);
            if is_past_range(range, self.direction, compare)? {
                break;
            }
            row_ids.push(read_last_integer(entry)?);
        }
        self.prefetch_rows(&row_ids)
    }

    fn prefetch_rows(&self, row_ids: &[RowId]) -> SqlResult<()> {
        let locate_row = |&row_id| {
            (
                self.snapshot.directory.get_root(self.layout.tree),
                Position::Before(TreeKey::Rowid(row_id)),
            )
        };
        prefetch_positions(&self.snapshot.pages, &Vec::from_iter(row_ids.iter().map(locate_row)))
    }
}

impl<P: PageSource> StoredCursor for TreeCursor<P> {
    fn seek(&mut self, range: &KeyRange<Key>, direction: Direction) -> SqlResult<Option<RowId>> {
        (self.direction, self.lookup_count) = (direction, 0);
        let pages = &self.snapshot.pages;
        if self.index_cursor.is_none()
            && let Some(row_id) = find_only_row_id(range)
        {
            self.row_id = row_id;
            return Ok(self.table_cursor.find_row(pages, row_id)?.then_some(row_id));
        }
        let cursor = self.index_cursor.as_mut().unwrap_or(&mut self.table_cursor);
        let origin = RangeEnd::from_origin(range, direction);
        cursor.seek(pages, origin.get_position(&self.key_orders)?, direction)?;
        self.advance(range)
    }

    fn advance(&mut self, range: &KeyRange<Key>) -> SqlResult<Option<RowId>> {
        let pages = &self.snapshot.pages;
        let Some(cursor) = &mut self.index_cursor else {
            if find_only_row_id(range).is_some() || !self.table_cursor.advance(pages)? {
                return Ok(None);
            }
            self.row_id = self.table_cursor.get_rowid();
            let compare_row_id = |bound: &StoredValue| {
                FieldOrder::BINARY.compare_fields(Field::Integer(self.row_id), bound.into())
            };
            let compare = |prefix: &Key| Ok(prefix.first().map_or(Ordering::Equal, compare_row_id));
            return Ok((!is_past_range(range, self.direction, compare)?).then_some(self.row_id));
        };
        if !cursor.advance(pages)? {
            return Ok(None);
        }
        let entry = cursor.read_payload(pages)?;
        let compare = |prefix: &Key| compare_entry(entry, prefix, &self.key_orders);
        if is_past_range(range, self.direction, compare)? {
            return Ok(None);
        }
        self.row_id = read_last_integer(entry)?;
        // A covering index needs the table only for long values, which a single one does not predict.
        if self.lookup_count > usize::from(self.entry_columns.is_some())
            && pages.get_prefetch_limit() > 0
        {
            self.prefetch_next_rows(range)?;
        }
        Ok(Some(self.row_id))
    }

    fn read_key(&mut self) -> SqlResult<Key> {
        let Some(cursor) = &self.index_cursor else {
            return Ok(Key::from_iter([StoredValue::Integer(self.row_id)]));
        };
        let mut reader = RecordReader::new(cursor.get_payload())?;
        self.key_orders.iter().map(|_| reader.read_field()?.to_owned_value()).collect()
    }

    fn read_columns(&mut self, output: &mut [Value], context: &dyn Context) -> SqlResult<()> {
        self.decode_columns(output, context)?;
        for (output_index, types) in &self.composite_columns {
            output[*output_index].set_field_types(types);
        }
        Ok(())
    }

    fn has_row_id_order(&self) -> bool {
        self.has_row_id_order
    }

    fn may_block(&self) -> bool {
        self.snapshot.pages.get_prefetch_limit() > 0
    }

    fn prefetch_ranges(&mut self, ranges: &[KeyRange<Key>]) -> SqlResult<()> {
        let pages = &self.snapshot.pages;
        let ranges = &ranges[..ranges.len().min(pages.get_prefetch_limit())];
        let root = self.index_cursor.as_ref().unwrap_or(&self.table_cursor).get_root();
        let origins = Vec::from_iter(
            ranges.iter().map(|range| RangeEnd::from_origin(range, Direction::Forward)),
        );
        let targets = (origins.iter())
            .map(|origin| Ok((root, origin.get_position(&self.key_orders)?)))
            .collect::<SqlResult<Vec<_>>>()?;
        prefetch_positions(pages, &targets)?;
        if self.index_cursor.is_none() || self.entry_columns.is_some() {
            return Ok(());
        }
        let (mut cursor, mut row_ids) = (Cursor::new(root), Vec::new());
        for (range, (_, position)) in ranges.iter().zip(targets) {
            cursor.seek(pages, position, Direction::Forward)?;
            if cursor.advance(pages)? {
                let entry = cursor.read_payload(pages)?;
                let compare = |prefix: &Key| compare_entry(entry, prefix, &self.key_orders);
                if !is_past_range(range, Direction::Forward, compare)? {
                    row_ids.push(read_last_integer(entry)?);
                }
            }
        }
        self.prefetch_rows(&row_ids)
    }
}

#[inline(always)]
fn find_only_row_id(range: &KeyRange<Key>) -> Option<RowId> {
    let (Bound::Included(start), Bound::Included(end)) = (&range.start, &range.end) else {
        return None;
    };
    match (&start[..], &end[..]) {
        ([StoredValue::Integer(start)], [StoredValue::Integer(end)]) if start == end => {
            Some(*start)
        }
        _ => None,
    }
}

/// Returns whether a scan in `direction` has left `range`. `compare` compares its entry with a bound.
#[inline(always)]
fn is_past_range(
    range: &KeyRange<Key>,
    direction: Direction,
    compare: impl FnOnce(&Key) -> SqlResult<Ordering>,
) -> SqlResult<bool> {
    let (bound, outside) = match direction {
        Direction::Forward => (&range.end, Ordering::Greater),
        Direction::Backward => (&range.start, Ordering::Less),
    };
    let (Bound::Included(prefix) | Bound::Excluded(prefix)) = bound else { return Ok(false) };
    let ordering = compare(prefix)?;
    Ok(ordering == outside || (ordering.is_eq() && matches!(bound, Bound::Excluded(_))))
}

#[inline]
fn compare_entry(entry: &[u8], prefix: &Key, orders: &[FieldOrder]) -> SqlResult<Ordering> {
    celldb_btree::compare_record(entry, prefix.iter().map(Field::from), orders)
}
