//! The stored text of a layout, which is a `CREATE` statement in SQLite's dialect.
//!
//! ```text
//! CREATE TABLE t9 (c1 INTEGER PRIMARY KEY, c2 COLLATE pg_numeric, c4 COLLATE BINARY DEFAULT ('a'))
//! CREATE INDEX i10 ON t9 (c2 COLLATE pg_numeric DESC, c1, (CASE WHEN octet_length(c4) <= 48 THEN c4 END))
//! ```
//!
//! The keys of an index have a direction, and the carried columns that follow them have none. The
//! catalog defines the keys and the predicate, so their text is never read.

use celldb_sql_types::{Collation, StoredValue};
use celldb_transaction::{IndexSchema, KeySource, TableId, TableSchema};

use super::layout::{CarriedSlot, MAX_CARRIED_BYTES, Slot, TableLayout, Tree};

const ROW_ID_SUFFIX: &str = " INTEGER PRIMARY KEY";
const SHORT_VALUE_PREFIX: &str = "(CASE WHEN octet_length(";
/// Stands for an expression or a predicate.
const EXPRESSION_PLACEHOLDER: &str = "catalog_expression()";

pub(super) fn format_table(
    table_id: TableId,
    slots: &[Slot],
    row_id_slot: Option<usize>,
) -> String {
    let format_slot = |(index, Slot { column_id, collation, default }): (usize, &Slot)| {
        if row_id_slot == Some(index) {
            return format!("c{column_id}{ROW_ID_SUFFIX}");
        }
        let default = format_literal(default).map(|literal| format!(" DEFAULT ({literal})"));
        format!("c{column_id} COLLATE {}{}", collation.get_name(), default.unwrap_or_default())
    };
    let columns = Vec::from_iter(slots.iter().enumerate().map(format_slot));
    format!("CREATE TABLE t{table_id} ({})", columns.join(", "))
}

pub(super) fn parse_table(tree: Tree, declaration: &str) -> Option<TableLayout> {
    let (mut slots, mut row_id_slot) = (Vec::new(), None);
    for column in split_list(declaration)? {
        let (column, default) = match column.split_once(" DEFAULT (") {
            Some((column, literal)) => (column, parse_literal(literal.strip_suffix(')')?)?),
            None => (column, StoredValue::Null),
        };
        let collation = match column.split_once(" COLLATE ") {
            Some((_, name)) => ([Collation::Binary, Collation::Rtrim].into_iter())
                .chain(Collation::CUSTOM)
                .find(|collation| collation.get_name() == name)?,
            None => Collation::Binary,
        };
        if column.ends_with(ROW_ID_SUFFIX) {
            row_id_slot = Some(slots.len());
        }
        slots.push(Slot { column_id: parse_column_id(column)?, collation, default });
    }
    slots.shrink_to_fit();
    let is_valid = slots.is_sorted_by(|left, right| left.column_id < right.column_id);
    is_valid.then_some(TableLayout { tree, slots, row_id_slot, indexes: Vec::new() })
}

pub(super) fn format_index(
    table: &TableSchema,
    index: &IndexSchema,
    layout: &TableLayout,
    carried_slots: &[CarriedSlot],
) -> String {
    let keys = index.keys.iter().map(|key| {
        let value = match key.source {
            KeySource::Column(column_index) => format!("c{}", table.columns[column_index].id),
            KeySource::Expression(_) | KeySource::Terms(_) => EXPRESSION_PLACEHOLDER.to_owned(),
        };
        let direction = if key.is_descending { "DESC" } else { "ASC" };
        format!("{value} COLLATE {} {direction}", key.data_type.get_collation().get_name())
    });
    let carried_values = carried_slots.iter().map(|carried| {
        let id = layout.slots[carried.slot_index].column_id;
        match carried.may_be_long {
            true => format!("{SHORT_VALUE_PREFIX}c{id}) <= {MAX_CARRIED_BYTES} THEN c{id} END)"),
            false => format!("c{id}"),
        }
    });
    let terms = Vec::from_iter(keys.chain(carried_values)).join(", ");
    let predicate = index.predicate.as_ref().map(|_| format!(" WHERE {EXPRESSION_PLACEHOLDER}"));
    format!(
        "CREATE INDEX i{} ON t{} ({terms}){}",
        index.id,
        table.id,
        predicate.unwrap_or_default()
    )
}

pub(super) fn parse_carried_slots(
    table: &TableLayout,
    declaration: &str,
) -> Option<Vec<CarriedSlot>> {
    let is_key = |term: &&str| term.ends_with(" ASC") || term.ends_with(" DESC");
    let parse_term = |term: &str| {
        let short_value = term.strip_prefix(SHORT_VALUE_PREFIX);
        let slot_index =
            table.get_slot_index(parse_column_id(short_value.unwrap_or(term))?).ok()?;
        Some(CarriedSlot { slot_index, may_be_long: short_value.is_some() })
    };
    split_list(declaration)?.into_iter().skip_while(is_key).map(parse_term).collect()
}

/// Parses the name `c<id>` at the start of `text`.
fn parse_column_id(text: &str) -> Option<u32> {
    text.strip_prefix('c')?.split([' ', ')']).next()?.parse().ok()
}

/// Returns the items of the first parenthesized list.
fn split_list(declaration: &str) -> Option<Vec<&str>> {
    let (_, list) = declaration.split_once('(')?;
    let (mut items, mut start, mut depth, mut is_quoted) = (Vec::new(), 0, 0_usize, false);
    for (offset, byte) in list.bytes().enumerate() {
        match byte {
            b'\'' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            b'(' => depth += 1,
            b')' if depth > 0 => depth -= 1,
            b',' | b')' if depth == 0 => {
                items.push(list[start..offset].trim_start());
                if byte == b')' {
                    return Some(items);
                }
                start = offset + 1;
            }
            _ => {}
        }
    }
    None
}

fn format_literal(value: &StoredValue) -> Option<String> {
    Some(match value {
        StoredValue::Null => return None,
        StoredValue::Integer(integer) => integer.to_string(),
        StoredValue::Real(real) => format!("CAST('{real:?}' AS REAL)").replace("inf", "9e999"),
        StoredValue::Text(text) => format!("'{}'", text.replace('\'', "''")),
        StoredValue::Blob(bytes) => format!("X'{}'", hex::encode(bytes)),
    })
}

fn parse_literal(literal: &str) -> Option<StoredValue<'static>> {
    let strip_ends = |prefix, suffix| literal.strip_prefix(prefix)?.strip_suffix(suffix);
    Some(if let Some(text) = strip_ends("'", "'") {
        StoredValue::Text(text.replace("''", "'").into())
    } else if let Some(digits) = strip_ends("X'", "'") {
        StoredValue::Blob(hex::decode(digits).ok()?.into())
    } else if let Some(number) = strip_ends("CAST(", " AS REAL)") {
        StoredValue::Real(number.trim_matches('\'').parse().ok()?)
    } else {
        StoredValue::Integer(literal.parse().ok()?)
    })
}
