//! The results of a correlated subplan, by its arguments.

use celldb_sql_types::{SqlResult, Value};
use foldhash::HashMap;

use crate::registers::{Register, read_registers, save_registers};
use crate::rows::MemoryBudget;

const MAX_TOTAL_BYTES: usize = 1 << 20;
const MAX_ENTRY_BYTES: usize = 4096;

#[derive(Default)]
pub(super) struct ResultCache {
    results: HashMap<Vec<Value>, Value>,
    budget: MemoryBudget,
    hit_count: usize,
    /// The cache has filled up with too few hits to pay for itself.
    is_disabled: bool,
    key: Vec<Value>,
}

impl ResultCache {
    pub fn find_or_compute(
        &mut self,
        arguments: &[Register],
        registers: &mut [Value],
        compute: impl FnOnce(&mut [Value]) -> SqlResult<Value>,
    ) -> SqlResult<Value> {
        if self.is_disabled {
            return compute(registers);
        }
        let key_bytes: usize = read_registers(registers, arguments).map(Value::get_size).sum();
        if key_bytes > MAX_ENTRY_BYTES {
            return compute(registers);
        }
        save_registers(registers, arguments, &mut self.key);
        if let Some(result) = self.results.get(&self.key) {
            self.hit_count += 1;
            return Ok(result.clone());
        }
        let result = compute(registers)?;
        if self.budget.get_byte_count() > MAX_TOTAL_BYTES {
            *self =
                Self { is_disabled: self.hit_count < self.results.len() / 4, ..Self::default() };
        } else if result.get_size() <= MAX_ENTRY_BYTES {
            self.budget.charge_bytes(size_of::<Vec<Value>>() + key_bytes + result.get_size())?;
            self.results.insert(self.key.clone(), result.clone());
        }
        Ok(result)
    }
}
