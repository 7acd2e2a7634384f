//! The steps of a program, and their interpreter.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use celldb_sql_planner::plan::{Callee, Comparison};
use celldb_sql_types::{
    BYTES_PER_STEP, Context, Cost, Function, Numeric, SqlResult, Type, Value, check_value_size,
    compare_values, count_steps, test_equality,
};

use super::membership::{scan_array, search_array, sort_array};
use crate::registers::{Register, RegisterMemory, copy_register, count_list_steps};

/// The jump target at which a condition is not true.
pub(super) const REJECT: usize = usize::MAX;

/// What a program needs besides its registers.
pub(crate) trait ProgramHost {
    fn get_context(&self) -> &dyn Context;
    fn call_routine(&self, callee: &Callee, arguments: &[Value]) -> SqlResult<Value>;
    /// Follows the storing of a value of `byte_count` bytes in one of the `registers`.
    fn record_large_value(&self, byte_count: usize, registers: &[Value]) -> SqlResult<()>;
    fn call_subplan(&self, index: usize, registers: &mut [Value]) -> SqlResult<Value>;
}

/// Computes values into registers, or tests conditions.
#[derive(Debug, Default)]
pub(crate) struct Program {
    pub(super) steps: Box<[Step]>,
}

/// A program with one result.
#[derive(Debug)]
pub(crate) struct Evaluation {
    pub(super) program: Program,
    pub(super) result: Register,
}

/// A `jump` is the index of a later step.
#[derive(Debug)]
pub(super) enum Step {
    Copy {
        source: Register,
        target: Register,
    },
    Load {
        value: Box<Value>,
        target: Register,
    },
    Call {
        callee: Arc<Callee>,
        arguments: Range<Register>,
        target: Register,
    },
    /// A function of the type library, which needs no dispatch by its callee.
    CallFunction {
        function: &'static Function,
        arguments: Range<Register>,
        target: Register,
    },
    /// Computes ordinary integers and numerics itself, and leaves the rest to `callee`.
    Arithmetic {
        operation: Arithmetic,
        callee: Arc<Callee>,
        target: Register,
    },
    /// `array[subscript]`, which does not copy the array.
    Element {
        array: Register,
        subscript: Register,
        target: Register,
    },
    /// The number of elements, which does not copy the array.
    ArrayLength {
        array: Register,
        is_zero_null: bool,
        target: Register,
    },
    IntegerToNumeric {
        source: Register,
        target: Register,
    },
    Compare {
        test: Test,
        target: Register,
    },
    IsDistinct {
        left: Register,
        right: Register,
        data_type: Type,
        target: Register,
    },
    Not {
        source: Register,
        target: Register,
    },
    IsNull {
        source: Register,
        target: Register,
    },
    IsBoolean {
        source: Register,
        value: bool,
        target: Register,
    },
    /// Adds an operand to the `OR` in `target` if `decisive_value` is true, and else to the `AND`.
    Combine {
        source: Register,
        decisive_value: bool,
        target: Register,
        jump: usize,
    },
    BuildArray {
        elements: Range<Register>,
        target: Register,
    },
    SortArray {
        array: Register,
        element_type: Type,
    },
    /// `source = ANY (array)`, after `SortArray`.
    SearchArray {
        source: Register,
        array: Register,
        element_type: Type,
        target: Register,
    },
    ScanArray {
        source: Register,
        array: Register,
        element_type: Type,
        target: Register,
    },
    CallSubplan {
        index: usize,
        target: Register,
    },
    Jump {
        jump: usize,
    },
    JumpUnless {
        test: Test,
        jump: usize,
    },
    JumpUnlessBoolean {
        source: Register,
        value: bool,
        jump: usize,
    },
    /// Jumps if `source` is null, or else if it is not.
    JumpIfNull {
        source: Register,
        is_null: bool,
        jump: usize,
    },
}

/// A comparison of two registers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Test {
    left: Register,
    right: Register,
    data_type: Type,
    /// The results for less, equal and greater.
    results: [bool; 3],
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Arithmetic {
    pub operator: ArithmeticOperator,
    pub left: Register,
    pub right: Register,
    /// The number of bits of an `i64` that an integer result does not use.
    pub unused_bit_count: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum ArithmeticOperator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

impl Evaluation {
    #[inline]
    pub fn evaluate<'r>(
        &self,
        registers: &'r mut [Value],
        host: &impl ProgramHost,
    ) -> SqlResult<&'r Value> {
        self.program.run(registers, host)?;
        Ok(&registers[self.result])
    }
}

impl Program {
    #[inline]
    pub fn run(&self, registers: &mut [Value], host: &impl ProgramHost) -> SqlResult<()> {
        self.test(registers, host).map(drop)
    }

    /// Returns whether all conditions of the program are true.
    #[inline]
    pub fn test(&self, registers: &mut [Value], host: &impl ProgramHost) -> SqlResult<bool> {
        if self.steps.is_empty() { Ok(true) } else { self.run_steps(registers, host) }
    }

    fn run_steps(&self, registers: &mut [Value], host: &impl ProgramHost) -> SqlResult<bool> {
        count_list_steps(self.steps.len())?;
        let mut index = 0;
        while let Some(step) = self.steps.get(index) {
            index += 1;
            match *step {
                Step::Copy { source, target } => {
                    copy_register(registers, source, target);
                    account_for_value(registers, target, host)?;
                }
                Step::Load { ref value, target } => registers[target].assign(value),
                Step::Call { ref callee, ref arguments, target } => {
                    let result = host.call_routine(callee, &registers[arguments.clone()])?;
                    store_value(&mut registers[target], result);
                    account_for_value(registers, target, host)?;
                }
                Step::CallFunction { function, ref arguments, target } => {
                    let result =
                        function.call(&registers[arguments.clone()], host.get_context())?;
                    store_value(&mut registers[target], result);
                    account_for_value(registers, target, host)?;
                }
                Step::Element { array, subscript, target } => {
                    let element = find_element(&registers[array], &registers[subscript])
                        .map_or(Value::Null, Value::copy);
                    store_value(&mut registers[target], element);
                    account_for_value(registers, target, host)?;
                }
                Step::ArrayLength { array, is_zero_null, target } => {
                    let length = match &registers[array] {
                        Value::Array(elements) if !(is_zero_null && elements.is_empty()) => {
                            Value::Int(elements.len() as i64)
                        }
                        _ => Value::Null,
                    };
                    store_value(&mut registers[target], length);
                }
                Step::Arithmetic { ref operation, ref callee, target } => {
                    operation.compute(callee, registers, target, host)?;
                }
                Step::IntegerToNumeric { source, target } => {
                    let integer = registers[source].as_int();
                    registers[target].overwrite(|| {
                        Ok(integer.map_or(Value::Null, |integer| Value::Numeric(integer.into())))
                    })?;
                }
                Step::Compare { ref test, target } => {
                    let result = test.apply(registers, host)?;
                    store_boolean(&mut registers[target], result);
                }
                Step::IsDistinct { left, right, data_type, target } => {
                    let is_equal = test_equality(&registers[left], &registers[right], data_type)?;
                    store_boolean(&mut registers[target], Some(!is_equal));
                }
                Step::Not { source, target } => {
                    let result = to_boolean(&registers[source]).map(|value| !value);
                    store_boolean(&mut registers[target], result);
                }
                Step::IsNull { source, target } => {
                    let is_null = registers[source].is_null();
                    store_boolean(&mut registers[target], Some(is_null));
                }
                Step::IsBoolean { source, value, target } => {
                    let is_match = to_boolean(&registers[source]) == Some(value);
                    store_boolean(&mut registers[target], Some(is_match));
                }
                Step::Combine { source, decisive_value, target, jump } => {
                    let operand = to_boolean(&registers[source]);
                    if operand != Some(!decisive_value) {
                        store_boolean(&mut registers[target], operand);
                        index = if operand.is_some() { jump } else { index };
                    }
                }
                Step::BuildArray { ref elements, target } => {
                    registers[target] = Value::Array(registers[elements.clone()].to_vec());
                }
                Step::SortArray { array, element_type } => {
                    sort_array(&mut registers[array], element_type, host.get_context());
                }
                Step::SearchArray { source, array, element_type, target } => {
                    let (value, array) = (&registers[source], &registers[array]);
                    let result = search_array(value, array, element_type, host.get_context())?;
                    store_boolean(&mut registers[target], result);
                }
                Step::ScanArray { source, array, element_type, target } => {
                    let result = scan_array(&registers[source], &registers[array], element_type)?;
                    store_boolean(&mut registers[target], result);
                }
                Step::CallSubplan { index, target } => {
                    let result = host.call_subplan(index, registers)?;
                    store_value(&mut registers[target], result);
                    account_for_value(registers, target, host)?;
                }
                Step::Jump { jump } => index = jump,
                Step::JumpUnless { ref test, jump } => {
                    if test.apply(registers, host)? != Some(true) {
                        index = jump;
                    }
                }
                Step::JumpUnlessBoolean { source, value, jump } => {
                    if to_boolean(&registers[source]) != Some(value) {
                        index = jump;
                    }
                }
                Step::JumpIfNull { source, is_null, jump } => {
                    if registers[source].is_null() == is_null {
                        index = jump;
                    }
                }
            }
        }
        Ok(index != REJECT)
    }
}

impl Step {
    pub fn get_jump_mut(&mut self) -> Option<&mut usize> {
        match self {
            Self::Combine { jump, .. }
            | Self::Jump { jump }
            | Self::JumpUnless { jump, .. }
            | Self::JumpUnlessBoolean { jump, .. }
            | Self::JumpIfNull { jump, .. } => Some(jump),
            _ => None,
        }
    }
}

impl Test {
    pub fn new(operator: Comparison, left: Register, right: Register, data_type: Type) -> Self {
        let orderings = [Ordering::Less, Ordering::Equal, Ordering::Greater];
        let results = orderings.map(|ordering| operator.is_satisfied_by(ordering));
        Self { left, right, data_type, results }
    }

    #[inline(always)]
    fn apply(&self, registers: &[Value], host: &impl ProgramHost) -> SqlResult<Option<bool>> {
        let ordering = match (&registers[self.left], &registers[self.right]) {
            (Value::Int(left), Value::Int(right)) => left.cmp(right),
            (Value::Timestamptz(left), Value::Timestamptz(right)) => left.cmp(right),
            (Value::Date(left), Value::Date(right)) => left.cmp(right),
            (Value::Null, _) | (_, Value::Null) => return Ok(None),
            (left @ Value::Text(text), right) if self.results[0] == self.results[2] => {
                count_list_steps(text.len() / BYTES_PER_STEP)?;
                return Ok(Some(test_equality(left, right, self.data_type)? == self.results[1]));
            }
            (Value::Numeric(left), Value::Numeric(right)) => left.cmp(right),
            (left, right) => {
                count_list_steps(Cost::of_value(left).get_step_count())?;
                compare_values(left, right, self.data_type, host.get_context())?
            }
        };
        Ok(Some(self.results[(ordering as i8 + 1) as usize]))
    }
}

impl Arithmetic {
    #[inline(always)]
    fn compute(
        &self,
        callee: &Callee,
        registers: &mut [Value],
        target: Register,
        host: &impl ProgramHost,
    ) -> SqlResult<()> {
        let result = match (self.operator, &registers[self.left], &registers[self.right]) {
            (_, &Value::Int(left), &Value::Int(right))
                if let Some(result) = self.compute_integer(left, right) =>
            {
                store_value(&mut registers[target], Value::Int(result));
                return Ok(());
            }
            (_, Value::Numeric(left), Value::Numeric(right))
                if let Some((coefficient, scale)) = self.compute_short_numeric(left, right) =>
            {
                return registers[target]
                    .overwrite(|| Ok(Value::Numeric(Numeric::from_scaled(coefficient, scale))));
            }
            (_, left, right) => host.call_routine(callee, &[left.copy(), right.copy()])?,
        };
        store_value(&mut registers[target], result);
        Ok(())
    }

    #[inline(always)]
    fn compute_short_numeric(&self, left: &Numeric, right: &Numeric) -> Option<(i128, u8)> {
        match self.operator {
            ArithmeticOperator::Add => {
                left.align_short(right).map(|(left, right, scale)| (left + right, scale))
            }
            ArithmeticOperator::Subtract => {
                left.align_short(right).map(|(left, right, scale)| (left - right, scale))
            }
            ArithmeticOperator::Multiply => {
                let (left, right) = (left.to_short()?, right.to_short()?);
                Some((i128::from(left.0) * i128::from(right.0), left.1 + right.1))
            }
            ArithmeticOperator::Divide | ArithmeticOperator::Remainder => None,
        }
    }

    #[inline(always)]
    fn compute_integer(&self, left: i64, right: i64) -> Option<i64> {
        let result = match self.operator {
            ArithmeticOperator::Add => left.checked_add(right),
            ArithmeticOperator::Subtract => left.checked_sub(right),
            ArithmeticOperator::Multiply => left.checked_mul(right),
            ArithmeticOperator::Divide => left.checked_div(right),
            ArithmeticOperator::Remainder => left.checked_rem(right),
        };
        result.filter(|&result| result << self.unused_bit_count >> self.unused_bit_count == result)
    }
}

fn find_element<'a>(array: &'a Value, subscript: &Value) -> Option<&'a Value> {
    let Value::Array(elements) = array else { return None };
    elements.get(usize::try_from(subscript.as_int()?).ok()?.checked_sub(1)?)
}

/// Limits the size of a new value, and counts the work and the memory.
#[inline(always)]
fn account_for_value(
    registers: &[Value],
    target: Register,
    host: &impl ProgramHost,
) -> SqlResult<()> {
    let (byte_count, is_string) = match &registers[target] {
        Value::Text(text) | Value::Json(text) => (text.len(), true),
        Value::Bytea(bytes) => (bytes.len(), true),
        value @ Value::Jsonb(_) => (Cost::of_value(value).to_byte_count(), false),
        value @ (Value::Array(_) | Value::Record(_)) => (value.get_size(), false),
        _ => return Ok(()),
    };
    if byte_count < RegisterMemory::MIN_LARGE_BYTES {
        return Ok(());
    }
    check_value_size(if is_string { byte_count } else { 0 })?;
    count_steps(byte_count / BYTES_PER_STEP)?;
    host.record_large_value(byte_count, registers)
}

/// Unlike an assignment, this calls no destructor for the common values that own no memory.
#[inline(always)]
fn store_value(register: &mut Value, value: Value) {
    match register {
        Value::Null | Value::Bool(_) | Value::Int(_) => {
            std::mem::forget(std::mem::replace(register, value));
        }
        _ => {
            register.discard_long_array();
            *register = value;
        }
    }
}

#[inline(always)]
fn store_boolean(register: &mut Value, value: Option<bool>) {
    store_value(register, value.map_or(Value::Null, Value::Bool));
}

#[inline(always)]
fn to_boolean(value: &Value) -> Option<bool> {
    if let Value::Bool(value) = *value { Some(value) } else { None }
}
