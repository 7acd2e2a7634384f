//! The registers by which an operator groups or matches rows.

use celldb_sql_planner::plan::Slot;
use celldb_sql_types::{Type, Value};

use crate::compiler::Compiler;
use crate::registers::{Register, read_registers, save_registers, to_registers};
use crate::rows::{are_keys_equal, hash_key};

pub(super) struct KeyColumns {
    pub registers: Box<[Register]>,
    pub types: Box<[Type]>,
}

impl Compiler<'_> {
    pub(super) fn compile_keys<'s>(
        &self,
        slots: impl IntoIterator<Item = &'s Slot> + Clone,
    ) -> KeyColumns {
        KeyColumns { registers: to_registers(slots.clone()), types: self.get_types(slots) }
    }
}

impl KeyColumns {
    #[inline]
    pub fn read_key<'a>(
        &'a self,
        registers: &'a [Value],
    ) -> impl Iterator<Item = &'a Value> + Clone {
        read_registers(registers, &self.registers)
    }

    #[inline]
    pub fn compute_hash(&self, registers: &[Value]) -> u64 {
        hash_key(self.read_key(registers), &self.types)
    }

    #[inline]
    pub fn has_null(&self, registers: &[Value]) -> bool {
        self.read_key(registers).any(Value::is_null)
    }

    pub fn save_key(&self, registers: &[Value], key: &mut Vec<Value>) {
        save_registers(registers, &self.registers, key);
    }

    /// Null equals null.
    #[inline]
    pub fn is_equal_to(&self, registers: &[Value], key: &[Value]) -> bool {
        let mut fields = self.read_key(registers).zip(key).zip(&self.types);
        fields.all(|((left, right), &data_type)| are_keys_equal(left, right, data_type))
    }
}
