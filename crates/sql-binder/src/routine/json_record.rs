//! `json_to_record`, `json_to_recordset` and their `jsonb` forms, whose columns the call defines.

use celldb_quota::WorkingMemory;
use celldb_sql_types::{
    Cost, RowIterator, SqlError, SqlResult, Type, Value, apply_typmod, count_steps,
    drop_in_background, resolve_function, resolve_operator, sql_error,
};

use super::internal::convert_value;
use super::{Callee, Routine, is_null};
use crate::environment::Environment;

/// Reading a field takes three calls, each of which may parse the object.
const STEPS_PER_FIELD: usize = 8;

/// The library's functions for `json` or for `jsonb`.
struct Accessors {
    document_type: Type,
    get_kind: Callee,
    get_elements: Callee,
    get_element_texts: Callee,
    get_field: Callee,
    get_field_text: Callee,
}

impl Accessors {
    fn new(document_type: Type) -> SqlResult<Self> {
        let find_function = |suffix| {
            let resolved =
                resolve_function(&format!("{document_type}_{suffix}"), &[document_type])?;
            SqlResult::Ok(Callee::from_resolved(Routine::Function, resolved))
        };
        let find_operator = |symbol| {
            let resolved = resolve_operator(symbol, &[document_type, Type::Text])?;
            SqlResult::Ok(Callee::from_resolved(Routine::Operator, resolved))
        };
        Ok(Self {
            document_type,
            get_kind: find_function("typeof")?,
            get_elements: find_function("array_elements")?,
            get_element_texts: find_function("array_elements_text")?,
            get_field: find_operator("->")?,
            get_field_text: find_operator("->>")?,
        })
    }

    fn has_kind(
        &self,
        document: &Value,
        kind: &str,
        environment: &dyn Environment,
    ) -> SqlResult<bool> {
        let actual_kind = self.get_kind.call(std::slice::from_ref(document), environment)?;
        Ok(matches!(actual_kind, Value::Text(actual_kind) if actual_kind == kind))
    }

    /// `operands` are an object and the name of one of its fields.
    fn read_field(
        &self,
        operands: &[Value],
        target: Type,
        environment: &dyn Environment,
    ) -> SqlResult<Value> {
        let (field, text) = (
            self.get_field.call(operands, environment)?,
            self.get_field_text.call(operands, environment)?,
        );
        match target {
            _ if is_null(&text) => Ok(Value::Null),
            Type::Json | Type::Jsonb => {
                convert_value(field, self.document_type, target, environment)
            }
            Type::Array(element) if self.has_kind(&field, "array", environment)? => {
                let (accessor, source) = match element.get_type() {
                    Type::Json | Type::Jsonb => (&self.get_elements, self.document_type),
                    _ => (&self.get_element_texts, Type::Text),
                };
                let is_nested = |row: Vec<Value>| self.has_kind(&row[0], "array", environment);
                if let Some(first) =
                    self.get_elements.open_rows(vec![field.clone()], environment)?.next()
                    && is_nested(first?)?
                {
                    return Err(SqlError::unsupported("a multidimensional array"));
                }
                let convert = |row: SqlResult<Vec<_>>| {
                    let value = row?.swap_remove(0);
                    if source != Type::Text && self.has_kind(&value, "null", environment)? {
                        return Ok(Value::Null);
                    }
                    convert_value(value, source, element.get_type(), environment)
                };
                accessor
                    .open_rows(vec![field], environment)?
                    .map(convert)
                    .collect::<SqlResult<_>>()
                    .map(Value::Array)
            }
            _ => convert_value(text, Type::Text, target, environment),
        }
    }
}

/// Arguments: the document, and the name of each column. Options: whether the document is an array
/// of objects, and the type modifier of each column.
pub(super) fn read_records(
    callee: &Callee,
    arguments: Vec<Value>,
    environment: &dyn Environment,
) -> SqlResult<RowIterator> {
    let ([document, names @ ..], [is_array, modifiers @ ..]) =
        (&arguments[..], &callee.options[..])
    else {
        return Err(callee.create_misuse_error());
    };
    let accessors = Accessors::new(callee.argument_types[0])?;
    let objects = match is_array {
        0 => Box::new(std::iter::once(Ok(vec![document.clone()]))),
        _ => accessors.get_elements.open_rows(vec![document.clone()], environment)?,
    };
    let read_record = |operands: SqlResult<Vec<Value>>| {
        count_steps(names.len() * STEPS_PER_FIELD)?;
        let mut operands = operands?;
        if !is_null(&operands[0]) && !accessors.has_kind(&operands[0], "object", environment)? {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "a record must be a JSON object"));
        }
        let columns = names.iter().zip(&callee.result_types).zip(modifiers);
        let read_column = |((name, &target), &modifier): ((&Value, _), &i64)| {
            operands.splice(1.., [name.clone()]);
            apply_typmod(
                accessors.read_field(&operands, target, environment)?,
                target,
                modifier as i32,
                false,
            )
        };
        columns.map(read_column).collect::<SqlResult<_>>()
    };
    let (mut records, mut memory, mut byte_count) = (Vec::new(), WorkingMemory::default(), 0);
    for record in objects.map(read_record) {
        let record: Vec<Value> = record?;
        byte_count += size_of_val(&record) + record.iter().map(Value::get_size).sum::<usize>();
        memory.resize(byte_count)?;
        records.push(record);
    }
    Ok(Box::new(Records {
        rows: records.into_iter(),
        cost: Cost::of_bytes(byte_count),
        _memory: memory,
    }))
}

/// Rows that stay charged to the database until they are dropped.
struct Records {
    rows: std::vec::IntoIter<Vec<Value>>,
    cost: Cost,
    _memory: WorkingMemory,
}

impl Iterator for Records {
    type Item = SqlResult<Vec<Value>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.rows.next().map(Ok)
    }
}

impl Drop for Records {
    fn drop(&mut self) {
        if self.cost.is_high() {
            drop_in_background(std::mem::take(&mut self.rows));
        }
    }
}
