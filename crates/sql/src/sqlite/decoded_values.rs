//! The large arrays and documents that a statement has decoded last.
//!
//! SQLite passes each call the stored form, so a look-up for each row would decode it each time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

use celldb_sql_types::{SqlResult, Type, Value};

use crate::row_buffer::OwnedValues;

/// The stored sizes of the values that are worth keeping, and small enough to keep uncharged.
pub(super) const CACHED_SIZES: RangeInclusive<usize> = 512..=1 << 20;
const MAX_ENTRY_COUNT: usize = 4;

/// A type and a stored form.
type Key = (Type, Box<[u8]>);

/// Most recently used first.
#[derive(Default)]
pub(crate) struct DecodedValues(RefCell<VecDeque<(Key, OwnedValues<[Value; 1]>)>>);

impl DecodedValues {
    /// The caller returns the entry with [`DecodedValues::insert`], so that no value is copied.
    pub(super) fn take_or_decode(
        &self,
        bytes: &[u8],
        data_type: Type,
        decode: impl FnOnce() -> SqlResult<Value>,
    ) -> SqlResult<(Key, Value)> {
        let index =
            self.0.borrow().iter().position(|(key, _)| key.0 == data_type && *key.1 == *bytes);
        match index.and_then(|index| self.0.borrow_mut().remove(index)) {
            Some((key, mut value)) => Ok((key, std::mem::replace(&mut value.0[0], Value::Null))),
            None => Ok(((data_type, bytes.into()), decode()?)),
        }
    }

    pub(super) fn insert(&self, key: Key, value: Value) {
        let mut entries = self.0.borrow_mut();
        entries.truncate(MAX_ENTRY_COUNT - 1);
        entries.push_front((key, OwnedValues([value])));
    }
}
