//! The arguments of read filters, which the transaction keeps for each start of a scan.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::rc::Rc;

use celldb_quota::{Charge, charge_running_database, get_available_bytes};
use celldb_sql_types::Value;

use crate::registers::{Register, read_registers};

/// Smaller arguments take about as much memory as the record of their read.
const MAX_UNCHARGED_BYTES: usize = 512;
/// The limit of the charged arguments of one execution.
const MAX_TOTAL_BYTES: usize = 32 << 20;
/// A filter only avoids conflicts, so it leaves this much of its database's memory to other uses.
const MIN_AVAILABLE_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub(super) enum FilterArguments {
    Small(Vec<Value>),
    Large(Rc<(Vec<Value>, Option<Charge>)>),
}

impl Deref for FilterArguments {
    type Target = [Value];

    fn deref(&self) -> &[Value] {
        match self {
            Self::Small(values) => values,
            Self::Large(content) => &content.0,
        }
    }
}

/// The large arguments that one execution has copied.
#[derive(Default)]
pub(crate) struct ArgumentCopies {
    constants: RefCell<Vec<(Vec<Register>, Option<FilterArguments>)>>,
    byte_count: Cell<usize>,
}

impl ArgumentCopies {
    /// Returns `None` if the values of `sources` are too large to keep.
    pub(super) fn copy_values(
        &self,
        registers: &[Value],
        sources: &[Register],
    ) -> Option<FilterArguments> {
        let byte_count: usize = read_registers(registers, sources).map(Value::get_size).sum();
        let copy_values = || read_registers(registers, sources).map(Value::copy).collect();
        if byte_count <= MAX_UNCHARGED_BYTES {
            return Some(FilterArguments::Small(copy_values()));
        }
        let total_bytes = self.byte_count.get() + byte_count;
        if total_bytes > MAX_TOTAL_BYTES || get_available_bytes() < byte_count + MIN_AVAILABLE_BYTES
        {
            return None;
        }
        let charge = charge_running_database(byte_count).ok()?;
        self.byte_count.set(total_bytes);
        Some(FilterArguments::Large(Rc::new((copy_values(), charge))))
    }

    /// Like [`Self::copy_values`], for `sources` that have the same values throughout the execution.
    pub(super) fn share_constants(
        &self,
        registers: &[Value],
        sources: &[Register],
    ) -> Option<FilterArguments> {
        if let Some((_, arguments)) = self.constants.borrow().iter().find(|(key, _)| key == sources)
        {
            return arguments.clone();
        }
        let arguments = self.copy_values(registers, sources);
        if !matches!(arguments, Some(FilterArguments::Small(_))) {
            self.constants.borrow_mut().push((sources.to_vec(), arguments.clone()));
        }
        arguments
    }
}
