//! The virtual table `call_rows(descriptor, arguments)`, which scans any set-returning callee.
//!
//! Its columns are `column1`, `column2` and so on: the callee's results, then the row number.

use std::borrow::Cow;
use std::ffi::{CStr, CString};
use std::rc::Rc;

use celldb_sql_types::{RowIterator, SqlResult, Type, Value};

use super::callback::{read_bytes, read_value};
use super::table_function::{Inputs, TableFunction};
use crate::environment::Environment;
use crate::routine::internal::into_field_values;
use crate::routine::{Callee, find_callee};

/// The most result columns of a callee. Each connection parses a declaration of this size once.
pub(crate) const MAX_COLUMN_COUNT: usize = 200;

pub(super) struct CallRows {
    callee: Rc<Callee>,
    rows: RowIterator,
    row: Vec<Value>,
    row_number: i64,
}

impl TableFunction for CallRows {
    const NAME: &CStr = c"call_rows";
    /// Low enough that SQLite probes a table's index with these rows, and high enough that it builds
    /// a temporary index on a table that has none.
    const ESTIMATED_ROW_COUNT: i64 = 1000;

    fn get_declaration() -> CString {
        let columns: String =
            (1..=MAX_COLUMN_COUNT + 1).map(|number| format!(",column{number}")).collect();
        let declaration = format!("CREATE TABLE x(descriptor HIDDEN,arguments HIDDEN{columns})");
        CString::new(declaration).unwrap_or_default()
    }

    unsafe fn start(
        [descriptor, arguments]: Inputs,
        environment: &Environment,
    ) -> SqlResult<Option<Self>> {
        // SAFETY: The caller guarantees the inputs.
        let (callee, arguments) = unsafe {
            (
                find_callee(read_bytes(descriptor))?,
                read_value(arguments, Type::Record, environment)?,
            )
        };
        let rows = callee.open_rows(into_field_values(arguments), environment)?;
        Ok(Some(Self { callee, rows, row: Vec::new(), row_number: 0 }))
    }

    fn advance(&mut self) -> SqlResult<bool> {
        let Some(row) = self.rows.next().transpose()? else { return Ok(false) };
        (self.row, self.row_number) = (row, self.row_number + 1);
        Ok(true)
    }

    fn get_rowid(&self) -> i64 {
        self.row_number
    }

    fn get_column(&self, index: usize) -> (Cow<'_, Value>, Type) {
        match self.row.get(index).zip(self.callee.result_types.get(index)) {
            Some((value, &data_type)) => (Cow::Borrowed(value), data_type),
            None => (Cow::Owned(Value::Int(self.row_number)), Type::Int8),
        }
    }
}
