//! A set of keys that continues in temporary files.

use std::rc::Rc;

use celldb_sql_types::{SqlResult, Type, Value, are_equal, count_steps};

use super::{KeyTable, SpilledCursor, SpilledTable, WorkSpace, hash_key};

/// Null equals null.
pub(crate) struct KeySet<'p> {
    types: &'p [Type],
    resident_keys: KeyTable<'p>,
    spilled_keys: Option<Box<SpilledTable>>,
}

impl<'p> KeySet<'p> {
    pub fn new(types: &'p [Type]) -> Self {
        Self { types, resident_keys: KeyTable::new(types), spilled_keys: None }
    }

    /// Returns whether the set has `key`, whose [`hash_key`] is `hash`.
    #[inline]
    pub fn contains<'a>(
        &self,
        hash: u64,
        key: impl Iterator<Item = &'a Value> + Clone,
    ) -> SqlResult<bool> {
        let is_resident = self.resident_keys.find(hash, key.clone()).is_some();
        if is_resident || self.spilled_keys.is_none() {
            return Ok(is_resident);
        }
        self.has_spilled_match(SpilledCursor::for_hash(hash), |other| {
            let mut fields = key.clone().zip(other).zip(self.types);
            fields.all(|((left, right), &data_type)| are_equal(left, right, data_type))
        })
    }

    /// Adds `key` unless it is present. Returns whether it was added.
    #[inline]
    pub fn add<'a>(
        &mut self,
        key: impl Iterator<Item = &'a Value> + Clone,
        space: &Rc<WorkSpace>,
    ) -> SqlResult<bool> {
        let hash = hash_key(key.clone(), self.types);
        if self.contains(hash, key.clone())? {
            return Ok(false);
        }
        if self.spilled_keys.is_none() && space.should_spill(self.resident_keys.get_byte_count()) {
            self.spilled_keys = Some(Box::new(SpilledTable::new(self.types.len(), space)));
        }
        match &mut self.spilled_keys {
            Some(keys) => keys.push(hash, key).map(|()| true),
            None => self.resident_keys.insert(hash, key).map(|_| true),
        }
    }

    /// Returns whether `is_match` holds for any key.
    pub fn has_match(&self, is_match: impl Fn(&[Value]) -> bool) -> SqlResult<bool> {
        for index in 0..self.resident_keys.len() {
            count_steps(1)?;
            if is_match(self.resident_keys.get_key(index)) {
                return Ok(true);
            }
        }
        self.has_spilled_match(SpilledCursor::for_all_rows(), is_match)
    }

    fn has_spilled_match(
        &self,
        mut cursor: SpilledCursor,
        is_match: impl Fn(&[Value]) -> bool,
    ) -> SqlResult<bool> {
        let Some(keys) = &self.spilled_keys else { return Ok(false) };
        while let Some(key) = keys.fetch_row(&mut cursor)? {
            if is_match(key) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn clear(&mut self) {
        self.resident_keys.clear();
        self.spilled_keys = None;
    }
}
