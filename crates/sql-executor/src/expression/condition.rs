//! Translates comparisons and three-valued logic.

use celldb_sql_planner::plan::{Comparison, Scalar, ScalarKind};
use celldb_sql_types::Value;

use super::ProgramBuilder;
use super::program::{Step, Test};
use crate::registers::Register;

impl ProgramBuilder<'_> {
    /// Makes the program's test fail here unless `condition` is true.
    pub fn add_condition(&mut self, condition: &Scalar) {
        self.add_branch(condition, Self::REJECT_LABEL);
    }

    /// The steps that `add_steps` adds run only if the register `condition` is absent or true.
    pub fn add_guarded<T>(
        &mut self,
        condition: Option<Register>,
        add_steps: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let jump = self.create_label();
        self.steps.extend(condition.map(|source| Step::JumpUnlessBoolean {
            source,
            value: true,
            jump,
        }));
        let result = add_steps(self);
        self.define_label(jump);
        result
    }

    /// Goes to the label `jump` unless `condition` is true.
    pub(super) fn add_branch(&mut self, condition: &Scalar, jump: usize) {
        let step = match &condition.kind {
            ScalarKind::Compare { operator, left, right } => {
                Step::JumpUnless { test: self.add_test(*operator, left, right), jump }
            }
            // `AND` goes on after a null, which matters only if a later operand calls something.
            ScalarKind::And(operands) if !operands.iter().skip(1).any(has_call) => {
                return operands.iter().for_each(|operand| self.add_branch(operand, jump));
            }
            ScalarKind::Or(operands) if let Some((last, others)) = operands.split_last() => {
                let end = self.create_label();
                for operand in others {
                    let next = self.create_label();
                    self.add_branch(operand, next);
                    self.steps.push(Step::Jump { jump: end });
                    self.define_label(next);
                }
                self.add_branch(last, jump);
                return self.define_label(end);
            }
            ScalarKind::IsNull(operand) => {
                Step::JumpIfNull { source: self.add_value(operand), is_null: false, jump }
            }
            ScalarKind::Not(negated) if let ScalarKind::IsNull(operand) = &negated.kind => {
                Step::JumpIfNull { source: self.add_value(operand), is_null: true, jump }
            }
            ScalarKind::Not(operand) => {
                Step::JumpUnlessBoolean { source: self.add_value(operand), value: false, jump }
            }
            _ => Step::JumpUnlessBoolean { source: self.add_value(condition), value: true, jump },
        };
        self.steps.push(step);
    }

    pub(super) fn add_test(&mut self, operator: Comparison, left: &Scalar, right: &Scalar) -> Test {
        Test::new(operator, self.add_value(left), self.add_value(right), left.data_type)
    }

    /// Computes the `OR` of the operands if `decisive_value` is true, and otherwise their `AND`.
    pub(super) fn add_combination(
        &mut self,
        decisive_value: bool,
        operands: &[Scalar],
        target: Register,
        mut add_operand: impl FnMut(&mut Self, &Scalar) -> Register,
    ) {
        let jump = self.create_label();
        self.add_load(Value::Bool(!decisive_value), target);
        for operand in operands {
            let source = add_operand(self, operand);
            self.steps.push(Step::Combine { source, decisive_value, target, jump });
        }
        self.define_label(jump);
    }

    /// The first pair that is not equal decides.
    pub(super) fn add_row_comparison(
        &mut self,
        operator: Comparison,
        left: &[Scalar],
        right: &[Scalar],
        target: Register,
    ) {
        let jump = self.create_label();
        for (left, right) in left.iter().zip(right) {
            let data_type = left.data_type;
            let (left, right) = (self.add_value(left), self.add_value(right));
            let create_test = |operator| Test::new(operator, left, right, data_type);
            self.steps.push(Step::Compare { test: create_test(operator), target });
            self.steps.push(Step::JumpUnless { test: create_test(Comparison::Equal), jump });
        }
        self.define_label(jump);
    }
}

fn has_call(scalar: &Scalar) -> bool {
    scalar
        .contains(&|part| matches!(part.kind, ScalarKind::Call { .. } | ScalarKind::Subplan { .. }))
}
