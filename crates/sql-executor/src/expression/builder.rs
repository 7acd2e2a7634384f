//! Translates expressions to steps.

use std::ops::Range;
use std::sync::Arc;

use celldb_sql_binder::routine::{Routine, internal};
use celldb_sql_planner::plan::{Callee, Comparison, Scalar, ScalarKind, Subplan, SubplanKind};
use celldb_sql_types::{NO_TYPMOD, Type, Value, Volatility, count_infallible_steps};

use super::program::{Arithmetic, ArithmeticOperator, REJECT, Step, Test};
use super::{Evaluation, Program};
use crate::registers::{Register, RegisterLayout};

/// Builds one program. Until it is finished, each `jump` is an index into `labels`.
pub(crate) struct ProgramBuilder<'a> {
    pub(super) layout: &'a mut RegisterLayout,
    subplans: &'a [Option<Subplan>],
    /// Built-in calls up to this volatility run once per execution, if they read no slot.
    hoisted_volatility: Option<Volatility>,
    pub(super) steps: Vec<Step>,
    labels: Vec<usize>,
    /// The steps being added run once per execution.
    is_in_invariant: bool,
}

impl<'a> ProgramBuilder<'a> {
    pub(super) const REJECT_LABEL: usize = 0;

    pub fn new(
        layout: &'a mut RegisterLayout,
        subplans: &'a [Option<Subplan>],
        hoisted_volatility: Option<Volatility>,
    ) -> Self {
        let (steps, labels) = (Vec::new(), vec![REJECT]);
        Self { layout, subplans, hoisted_volatility, steps, labels, is_in_invariant: false }
    }

    pub fn finish(mut self) -> Program {
        for jump in self.steps.iter_mut().filter_map(Step::get_jump_mut) {
            *jump = self.labels[*jump];
        }
        Program { steps: self.steps.into() }
    }

    pub fn finish_with_result(mut self, scalar: &Scalar) -> Evaluation {
        let result = self.add_value(scalar);
        Evaluation { program: self.finish(), result }
    }

    pub(super) fn create_label(&mut self) -> usize {
        self.labels.push(REJECT);
        self.labels.len() - 1
    }

    pub(super) fn define_label(&mut self, label: usize) {
        self.labels[label] = self.steps.len();
    }

    /// Returns the register that has the value of `scalar`. The caller must not write it.
    pub fn add_value(&mut self, scalar: &Scalar) -> Register {
        match scalar.kind {
            ScalarKind::Slot(slot) => slot.get_index(),
            ScalarKind::Parameter(index)
                if let Some(register) = self.layout.find_parameter(index) =>
            {
                register
            }
            _ => {
                let register = self.layout.allocate(1);
                self.fill_private_register(scalar, register);
                register
            }
        }
    }

    /// Like [`add_value`](Self::add_value), for consecutive registers.
    pub fn add_values<'s>(
        &mut self,
        scalars: impl IntoIterator<Item = &'s Scalar, IntoIter: ExactSizeIterator>,
    ) -> Range<Register> {
        let mut scalars = scalars.into_iter();
        let count = scalars.len();
        if count == 1
            && let Some(scalar) = scalars.next()
        {
            let register = self.add_value(scalar);
            return register..register + 1;
        }
        let first = self.layout.allocate(count);
        scalars
            .zip(first..)
            .for_each(|(scalar, target)| self.fill_private_register(scalar, target));
        first..first + count
    }

    /// Nothing else writes `target`, so a value that never changes is stored only once.
    fn fill_private_register(&mut self, scalar: &Scalar, target: Register) {
        match &scalar.kind {
            ScalarKind::Constant(value) => self.layout.set_constant(target, value.copy()),
            ScalarKind::Parameter(index) if self.layout.find_parameter(*index).is_none() => {
                self.layout.set_parameter(target, *index);
            }
            _ if !self.is_in_invariant && self.is_invariant(scalar) => {
                self.add_once(target, |builder| builder.add_assignment(scalar, target));
            }
            _ => self.add_assignment(scalar, target),
        }
    }

    /// The steps that `add_steps` adds are skipped once they have stored a non-null value in `target`.
    pub(super) fn add_once(&mut self, target: Register, add_steps: impl FnOnce(&mut Self)) {
        let jump = self.create_label();
        self.steps.push(Step::JumpIfNull { source: target, is_null: false, jump });
        let was_in_invariant = std::mem::replace(&mut self.is_in_invariant, true);
        add_steps(self);
        self.is_in_invariant = was_in_invariant;
        self.define_label(jump);
    }

    /// Returns whether `scalar` has no side effect, and the same value throughout an execution.
    pub(super) fn is_invariant(&self, scalar: &Scalar) -> bool {
        match &scalar.kind {
            ScalarKind::Constant(_) => true,
            ScalarKind::Parameter(_) => self.hoisted_volatility.is_some(),
            ScalarKind::Call { callee, arguments } => {
                Some(callee.volatility) <= self.hoisted_volatility
                    && callee.get_user_function_id().is_none()
                    && arguments.iter().rev().all(|argument| self.is_invariant(argument))
            }
            _ => false,
        }
    }

    /// Returns whether `scalar` is a subquery that runs once in an execution.
    pub(super) fn is_invariant_subquery(&self, scalar: &Scalar) -> bool {
        let ScalarKind::Subplan { index, arguments, .. } = &scalar.kind else { return false };
        self.hoisted_volatility == Some(Volatility::Stable)
            && arguments.is_empty()
            && !scalar.is_volatile()
            && self.subplans[*index].as_ref().is_some_and(|subplan| !subplan.is_correlated)
    }

    pub(super) fn add_load(&mut self, value: Value, target: Register) {
        self.steps.push(Step::Load { value: Box::new(value), target });
    }

    /// Computes `scalar`, which must not read `target`, into `target`.
    pub fn add_assignment(&mut self, scalar: &Scalar, target: Register) {
        count_infallible_steps(1);
        let step = match &scalar.kind {
            ScalarKind::Constant(value) => return self.add_load(value.copy(), target),
            ScalarKind::Slot(slot) if slot.get_index() == target => return,
            ScalarKind::Slot(_) | ScalarKind::Parameter(_) => {
                Step::Copy { source: self.add_value(scalar), target }
            }
            ScalarKind::Call { callee, arguments } => {
                return self.add_call(callee, arguments, target);
            }
            ScalarKind::Compare { operator, left, right } => {
                Step::Compare { test: self.add_test(*operator, left, right), target }
            }
            ScalarKind::CompareRows { operator, left, right } => {
                return self.add_row_comparison(*operator, left, right, target);
            }
            ScalarKind::IsDistinct { left, right } => {
                let data_type = left.data_type;
                let (left, right) = (self.add_value(left), self.add_value(right));
                Step::IsDistinct { left, right, data_type, target }
            }
            ScalarKind::And(operands) => {
                return self.add_combination(false, operands, target, Self::add_value);
            }
            ScalarKind::Or(operands) => {
                return self.add_combination(true, operands, target, Self::add_value);
            }
            ScalarKind::Not(operand) => Step::Not { source: self.add_value(operand), target },
            ScalarKind::IsNull(operand) => Step::IsNull { source: self.add_value(operand), target },
            ScalarKind::IsBoolean { operand, value } => {
                Step::IsBoolean { source: self.add_value(operand), value: *value, target }
            }
            ScalarKind::InList { operand, list } => return self.add_in_list(operand, list, target),
            ScalarKind::InArray { operand, array } => {
                return self.add_in_array(operand, array, target);
            }
            ScalarKind::Case { operand, branches, otherwise } => {
                return self.add_case(operand.as_deref(), branches, otherwise, target);
            }
            ScalarKind::Coalesce(operands) => {
                let jump = self.create_label();
                for operand in operands {
                    self.add_assignment(operand, target);
                    self.steps.push(Step::JumpIfNull { source: target, is_null: false, jump });
                }
                return self.define_label(jump);
            }
            ScalarKind::Subplan { index, arguments, .. } => {
                let jump = self.create_label();
                if let Some(null_arguments) = self.create_emptiness_probe(*index, arguments) {
                    self.add_subplan_call(*index, &null_arguments, target);
                    self.steps.push(Step::JumpIfNull { source: target, is_null: false, jump });
                }
                self.add_subplan_call(*index, arguments, target);
                return self.define_label(jump);
            }
        };
        self.steps.push(step);
    }

    /// As in PostgreSQL, `IN` does not evaluate its operands if its query has no rows. If they may
    /// have side effects, returns `arguments` with null operands, for which the result is false in that case and else null.
    fn create_emptiness_probe(&self, index: usize, arguments: &[Scalar]) -> Option<Vec<Scalar>> {
        let SubplanKind::HashedIn { operands, .. } = &self.subplans[index].as_ref()?.kind else {
            return None;
        };
        let (operands, outer_values) = arguments.split_at_checked(operands.len())?;
        let nulls =
            operands.iter().map(|value| Scalar::from_constant(Value::Null, value.data_type));
        (operands.iter().any(|value| value.is_volatile() || value.has_subplan()))
            .then(|| nulls.chain(outer_values.iter().cloned()).collect())
    }

    fn add_subplan_call(&mut self, index: usize, arguments: &[Scalar], target: Register) {
        // An argument may call the same subplan, so none is stored before all are known.
        let sources: Vec<_> = arguments.iter().map(|value| self.add_value(value)).collect();
        let parameters = self.subplans[index].iter().flat_map(|plan| &plan.parameters);
        for (source, parameter) in sources.into_iter().zip(parameters) {
            self.steps.push(Step::Copy { source, target: parameter.get_index() });
        }
        self.steps.push(Step::CallSubplan { index, target });
    }

    fn add_call(&mut self, callee: &Arc<Callee>, arguments: &[Scalar], target: Register) {
        if self.try_add_array_search(callee, arguments, target) {
            return;
        }
        let callee = Arc::clone(callee);
        let step = match arguments {
            [left, right] if let Some((operator, unused_bit_count)) = find_arithmetic(&callee) => {
                let (left, right) = (self.add_value(left), self.add_value(right));
                let operation = Arithmetic { operator, left, right, unused_bit_count };
                Step::Arithmetic { operation, callee, target }
            }
            [array, subscript]
                if callee.get_name() == internal::SUBSCRIPT.name
                    && matches!(array.data_type, Type::Array(_))
                    && callee.options.is_empty() =>
            {
                Step::Element {
                    array: self.add_value(array),
                    subscript: self.add_value(subscript),
                    target,
                }
            }
            [array, Scalar { kind: ScalarKind::Constant(Value::Int(1)), .. }]
                if is_array_function(&callee, &["array_length", "array_upper"], array) =>
            {
                Step::ArrayLength { array: self.add_value(array), is_zero_null: true, target }
            }
            [array] if is_array_function(&callee, &["cardinality"], array) => {
                Step::ArrayLength { array: self.add_value(array), is_zero_null: false, target }
            }
            [operand] if is_cast_of_integer_to_numeric(&callee) => {
                Step::IntegerToNumeric { source: self.add_value(operand), target }
            }
            _ if let Routine::Function(function) | Routine::Operator(function) = callee.routine
                && callee.get_result_type() != Type::RECORD_ARRAY =>
            {
                Step::CallFunction { function, arguments: self.add_values(arguments), target }
            }
            _ => Step::Call { callee, arguments: self.add_values(arguments), target },
        };
        self.steps.push(step);
    }

    fn add_case(
        &mut self,
        operand: Option<&Scalar>,
        branches: &[(Scalar, Scalar)],
        otherwise: &Scalar,
        target: Register,
    ) {
        let operand = operand.map(|operand| (self.add_value(operand), operand.data_type));
        let end = self.create_label();
        for (condition, result) in branches {
            let jump = self.create_label();
            match operand {
                Some((left, data_type)) => {
                    let right = self.add_value(condition);
                    let test = Test::new(Comparison::Equal, left, right, data_type);
                    self.steps.push(Step::JumpUnless { test, jump });
                }
                None => self.add_branch(condition, jump),
            }
            self.add_assignment(result, target);
            self.steps.push(Step::Jump { jump: end });
            self.define_label(jump);
        }
        self.add_assignment(otherwise, target);
        self.define_label(end);
    }
}

/// Also returns [`Arithmetic::unused_bit_count`].
fn find_arithmetic(callee: &Callee) -> Option<(ArithmeticOperator, u32)> {
    let Routine::Operator(function) = callee.routine else { return None };
    let unused_bit_count = match function.parameter_types {
        [Type::Int2, Type::Int2] => 48,
        [Type::Int4, Type::Int4] => 32,
        [Type::Int8, Type::Int8] | [Type::Numeric, Type::Numeric] => 0,
        _ => return None,
    };
    let operator = match function.name {
        "+" => ArithmeticOperator::Add,
        "-" => ArithmeticOperator::Subtract,
        "*" => ArithmeticOperator::Multiply,
        "/" => ArithmeticOperator::Divide,
        "%" => ArithmeticOperator::Remainder,
        _ => return None,
    };
    Some((operator, unused_bit_count))
}

fn is_array_function(callee: &Callee, names: &[&str], array: &Scalar) -> bool {
    matches!(array.data_type, Type::Array(_))
        && matches!(callee.routine, Routine::Function(function) if names.contains(&function.name))
}

fn is_cast_of_integer_to_numeric(callee: &Callee) -> bool {
    callee.get_name() == internal::CAST.name
        && callee.options.first() == Some(&NO_TYPMOD.into())
        && callee.result_types == [Type::Numeric]
        && matches!(callee.argument_types[..], [source] if source.is_integer())
}
