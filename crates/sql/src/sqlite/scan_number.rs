//! The virtual table `scan_number('', '')`. Each scan returns one row, whose `column1` counts the
//! scans of its cursor. As the innermost loop of a query, it numbers that query's rows.

use std::borrow::Cow;
use std::ffi::{CStr, CString};

use celldb_sql_types::{SqlResult, Type, Value};

use super::table_function::{Inputs, TableFunction};
use crate::environment::Environment;

#[derive(Default)]
pub(super) struct ScanNumber {
    number: i64,
    has_returned_row: bool,
}

impl TableFunction for ScanNumber {
    const NAME: &CStr = c"scan_number";
    const ESTIMATED_ROW_COUNT: i64 = 1;

    fn get_declaration() -> CString {
        c"CREATE TABLE x(input1 HIDDEN,input2 HIDDEN,column1)".into()
    }

    unsafe fn start(_: Inputs, _: &Environment) -> SqlResult<Option<Self>> {
        Ok(Some(Self::default()))
    }

    fn set_scan_number(&mut self, number: i64) {
        self.number = number;
    }

    fn advance(&mut self) -> SqlResult<bool> {
        Ok(!std::mem::replace(&mut self.has_returned_row, true))
    }

    fn get_rowid(&self) -> i64 {
        self.number
    }

    fn get_column(&self, _index: usize) -> (Cow<'_, Value>, Type) {
        (Cow::Owned(Value::Int(self.number)), Type::Int8)
    }
}
