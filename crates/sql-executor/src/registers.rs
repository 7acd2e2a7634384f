//! The register file of an execution: the plan's slots, followed by the operands of its programs.

use std::cell::RefCell;

use celldb_sql_planner::plan::Slot;
use celldb_sql_types::{
    MAX_VALUE_BYTES, SqlError, SqlResult, Value, count_infallible_steps, count_steps,
    fail_statement, sql_error,
};
use rustc_hash::FxHashMap;

use crate::rows::MemoryBudget;

/// An index into the register file.
pub(crate) type Register = usize;

/// The number of registers, and the initial values of those that no program writes.
#[derive(Debug, Default)]
pub(crate) struct RegisterLayout {
    register_count: usize,
    constants: Vec<(Register, Value)>,
    /// Each register has the parameter with this index.
    parameters: Vec<(Register, usize)>,
    /// The first register of each parameter.
    parameter_registers: FxHashMap<usize, Register>,
}

impl RegisterLayout {
    pub fn new(slot_count: usize) -> Self {
        Self { register_count: slot_count, ..Self::default() }
    }

    /// Returns the first of `count` new registers.
    pub fn allocate(&mut self, count: usize) -> Register {
        self.register_count += count;
        self.register_count - count
    }

    pub fn set_constant(&mut self, register: Register, value: Value) {
        self.constants.push((register, value));
    }

    pub fn set_parameter(&mut self, register: Register, parameter_index: usize) {
        self.parameters.push((register, parameter_index));
        self.parameter_registers.entry(parameter_index).or_insert(register);
    }

    pub fn find_parameter(&self, parameter_index: usize) -> Option<Register> {
        self.parameter_registers.get(&parameter_index).copied()
    }

    #[inline]
    pub fn swap_parameters(&self, registers: &mut [Value], parameters: &mut [Value]) {
        for &(register, index) in &self.parameters {
            std::mem::swap(&mut registers[register], &mut parameters[index]);
        }
    }

    /// Returns a file whose parameters are null.
    pub fn create_constant_file(&self) -> RegisterFile {
        let mut registers = Vec::new();
        registers.resize_with(self.register_count, || Value::Null);
        for (register, value) in &self.constants {
            registers[*register] = value.copy();
        }
        RegisterFile(registers)
    }

    pub fn create_file(&self, parameters: &[Value]) -> RegisterFile {
        let mut file = self.create_constant_file();
        for &(register, index) in &self.parameters {
            file.0[register] = parameters[index].copy();
        }
        file
    }
}

/// Charges the large values of a register file. Each argument and each result is a copy, so a short
/// statement could otherwise hold any amount.
#[derive(Default)]
pub(crate) struct RegisterMemory(RefCell<Option<Box<LargeValues>>>);

#[derive(Default)]
struct LargeValues {
    /// The size of the file when it was last measured.
    budget: MemoryBudget,
    /// The size of the large values stored since then.
    new_bytes: usize,
}

impl RegisterMemory {
    pub const MIN_LARGE_BYTES: usize = 4096;
    /// Measuring the file takes less time than computing the values since the last measurement.
    const MIN_BYTES_PER_MEASUREMENT: usize = 32 << 10;
    const BYTES_PER_MEASURED_REGISTER: usize = 256;

    pub fn has_large_values(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub fn record_large_value(&self, byte_count: usize, registers: &[Value]) -> SqlResult<()> {
        let mut state = self.0.borrow_mut();
        let LargeValues { budget, new_bytes } = &mut **state.get_or_insert_default();
        *new_bytes += byte_count;
        let min_bytes =
            Self::MIN_BYTES_PER_MEASUREMENT + Self::BYTES_PER_MEASURED_REGISTER * registers.len();
        if *new_bytes < min_bytes.max(budget.get_byte_count() / 4) {
            return Ok(());
        }
        *new_bytes = 0;
        budget.release_bytes(usize::MAX);
        budget.charge(registers)
    }
}

/// Values whose long arrays are freed on another thread.
pub(crate) struct RegisterFile(pub Vec<Value>);

impl Drop for RegisterFile {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(Value::discard_long_array);
    }
}

pub(crate) fn to_registers<'a>(slots: impl IntoIterator<Item = &'a Slot>) -> Box<[Register]> {
    slots.into_iter().map(|slot| slot.get_index()).collect()
}

#[inline]
pub(crate) fn read_registers<'a>(
    registers: &'a [Value],
    sources: &'a [Register],
) -> impl Iterator<Item = &'a Value> + Clone {
    sources.iter().map(|&source| &registers[source])
}

#[inline]
pub(crate) fn write_registers(registers: &mut [Value], targets: &[Register], row: &[Value]) {
    if targets.len() > MAX_UNCOUNTED_LIST_LENGTH {
        count_infallible_steps(targets.len() / 4);
    }
    for (&target, value) in targets.iter().zip(row) {
        registers[target].assign(value);
    }
}

/// The size of a row that is being copied. One large value may be the source of every column, so the
/// limit is checked before each copy.
#[derive(Default)]
pub(crate) struct RowSize(pub usize);

impl RowSize {
    const MAX_BYTES: usize = 4 * MAX_VALUE_BYTES;

    #[inline]
    pub fn add_value(&mut self, value: &Value) -> SqlResult<()> {
        self.0 += if let Value::Int(_) = value { size_of::<Value>() } else { value.get_size() };
        if self.0 > Self::MAX_BYTES { Err(Self::create_error()) } else { Ok(()) }
    }

    #[cold]
    fn create_error() -> SqlError {
        sql_error!(PROGRAM_LIMIT_EXCEEDED, "a row exceeds the limit of {} bytes", Self::MAX_BYTES)
    }
}

/// Makes `row` a copy of the `sources`. If that is too large, the statement fails at its next check.
#[inline]
pub(crate) fn save_registers(registers: &[Value], sources: &[Register], row: &mut Vec<Value>) {
    row.resize_with(sources.len(), || Value::Null);
    let mut size = RowSize::default();
    for (value, &source) in row.iter_mut().zip(sources) {
        match size.add_value(&registers[source]).inspect_err(fail_statement) {
            Ok(()) => value.assign(&registers[source]),
            Err(_) => *value = Value::Null,
        }
    }
}

/// Copies the first register of each pair to the second.
#[inline]
pub(crate) fn copy_registers(
    registers: &mut [Value],
    pairs: impl IntoIterator<Item = (Register, Register)>,
) -> SqlResult<()> {
    let mut size = RowSize::default();
    for (source, target) in pairs {
        size.add_value(&registers[source])?;
        copy_register(registers, source, target);
    }
    Ok(())
}

pub(crate) fn clear_registers(registers: &mut [Value], targets: &[Register]) {
    targets.iter().for_each(|&target| registers[target] = Value::Null);
}

#[inline]
pub(crate) fn copy_register(registers: &mut [Value], source: Register, target: Register) {
    if let Ok([source, target]) = registers.get_disjoint_mut([source, target]) {
        target.assign(source);
    }
}

/// Returns the position of `register` in `columns`, to which it is added unless it is there.
pub(crate) fn add_column(columns: &mut Vec<Register>, register: Register) -> usize {
    columns.iter().position(|&column| column == register).unwrap_or_else(|| {
        columns.push(register);
        columns.len() - 1
    })
}

/// The row's own step covers a list of this length.
const MAX_UNCOUNTED_LIST_LENGTH: usize = 16;

/// Counts the work for `length` values or steps of one row.
#[inline(always)]
pub(crate) fn count_list_steps(length: usize) -> SqlResult<()> {
    if length > MAX_UNCOUNTED_LIST_LENGTH { count_steps(length / 4) } else { Ok(()) }
}
