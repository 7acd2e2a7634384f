//! Converts between values and the fields of stored rows.

use celldb_btree::{Field, RecordReader, encode_record};
use celldb_sql_types::{
    Context, Numeric, SqlError, SqlResult, StoredValue, Timestamp, Type, Value, decode_storage,
    encode_storage,
};
use celldb_transaction::{Row, RowId, TableSchema};
use smallvec::SmallVec;

use super::layout::TableLayout;

pub(super) type Fields<'a> = SmallVec<[Field<'a>; 12]>;
pub(super) type StoredValues<'a> = SmallVec<[StoredValue<'a>; 12]>;

/// Reads some slots of a row, in ascending order.
pub(super) struct SlotReader<'a> {
    layout: &'a TableLayout,
    row_id: RowId,
    record: RecordReader<'a>,
    next_slot_index: usize,
}

impl<'a> SlotReader<'a> {
    #[inline(always)]
    pub fn new(layout: &'a TableLayout, row_id: RowId, record: &'a [u8]) -> SqlResult<Self> {
        Ok(Self { layout, row_id, record: RecordReader::new(record)?, next_slot_index: 0 })
    }

    #[inline(always)]
    pub fn read_slot(&mut self, slot_index: usize) -> SqlResult<Field<'a>> {
        if self.layout.row_id_slot == Some(slot_index) {
            return Ok(Field::Integer(self.row_id));
        }
        if slot_index < self.next_slot_index {
            return Err(create_order_error(slot_index));
        }
        while self.record.has_field() {
            self.next_slot_index += 1;
            if self.next_slot_index > slot_index {
                return self.record.read_field();
            }
            self.record.skip_field()?;
        }
        Ok((&self.layout.slots[slot_index].default).into())
    }
}

#[cold]
fn create_order_error(slot_index: usize) -> SqlError {
    SqlError::internal(format_args!("slot {slot_index} of a row was read after a later slot"))
}

/// Returns the value of each slot of a stored row.
pub(super) fn read_slots<'a>(
    layout: &'a TableLayout,
    row_id: RowId,
    record: &'a [u8],
) -> SqlResult<Fields<'a>> {
    let (mut reader, mut fields) = (SlotReader::new(layout, row_id, record)?, Fields::new());
    for slot_index in 0..layout.slots.len() {
        fields.push(reader.read_slot(slot_index)?);
    }
    Ok(fields)
}

pub(super) fn decode_row(
    table: &TableSchema,
    mut reader: SlotReader,
    context: &dyn Context,
) -> SqlResult<Row> {
    let mut row = Row::from_iter(table.columns.iter().map(|_| Value::Null));
    for (column, value) in table.columns.iter().zip(Row::make_mut(&mut row)) {
        let field = reader.read_slot(reader.layout.get_slot_index(column.id)?)?;
        decode_field(field, column.data_type, value, context)?;
    }
    for (column_index, types) in &table.composite_columns {
        Row::make_mut(&mut row)[*column_index].set_field_types(types);
    }
    Ok(row)
}

/// Like [`decode_storage`], with shortcuts for the common types. It reuses the buffer of a text.
#[inline(always)]
pub(super) fn decode_field(
    field: Field,
    data_type: Type,
    output: &mut Value,
    context: &dyn Context,
) -> SqlResult<()> {
    match (field, data_type) {
        (Field::Integer(integer), Type::Int2 | Type::Int4 | Type::Int8) => {
            output.overwrite(|| Ok(Value::Int(integer)))
        }
        (Field::Integer(micros), Type::Timestamptz) => {
            output.overwrite(|| Ok(Value::Timestamptz(Timestamp(micros))))
        }
        (Field::Integer(integer), Type::Bool) => output.overwrite(|| Ok(Value::Bool(integer != 0))),
        (Field::Text(text), Type::Numeric)
            if let Some((coefficient, scale)) = Numeric::parse_scaled(text) =>
        {
            output.overwrite(|| Ok(Value::Numeric(Numeric::from_scaled(coefficient, scale))))
        }
        _ => decode_other_field(field, data_type, output, context),
    }
}

fn decode_other_field(
    field: Field,
    data_type: Type,
    output: &mut Value,
    context: &dyn Context,
) -> SqlResult<()> {
    /// A larger buffer is not kept for a value that may be short.
    const MAX_REUSED_BYTES: usize = 1024;
    match (field.to_stored_value()?, data_type, &mut *output) {
        (
            StoredValue::Text(text),
            Type::Text | Type::Varchar | Type::Bpchar,
            Value::Text(buffer),
        ) if buffer.capacity() <= MAX_REUSED_BYTES => {
            buffer.clear();
            buffer.push_str(&text);
            Ok(())
        }
        (stored, ..) => output.overwrite(|| decode_storage(stored, data_type, context)),
    }
}

/// Returns the value of each slot for `row`. Those of dropped columns are null.
pub(super) fn encode_slots<'a>(
    table: &TableSchema,
    layout: &TableLayout,
    row: &'a [Value],
    context: &dyn Context,
) -> SqlResult<StoredValues<'a>> {
    let mut values = StoredValues::new();
    values.resize_with(layout.slots.len(), || StoredValue::Null);
    for (column, value) in table.columns.iter().zip(row) {
        values[layout.get_slot_index(column.id)?] =
            encode_storage(value, column.data_type, context)?;
    }
    Ok(values)
}

#[inline]
pub(super) fn borrow_fields<'a>(values: &'a [StoredValue]) -> Fields<'a> {
    values.iter().map(Field::from).collect()
}

/// Replaces `record` with the stored row that has `slots`.
pub(super) fn encode_row(layout: &TableLayout, slots: &[Field], record: &mut Vec<u8>) {
    let mut fields = Fields::from_slice(slots);
    if let Some(slot_index) = layout.row_id_slot {
        fields[slot_index] = Field::Null;
    }
    record.clear();
    encode_record(&fields, record);
}
