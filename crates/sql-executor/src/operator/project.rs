//! Projections and filters.

use celldb_sql_planner::plan::{PlanNode, Scalar, Slot};
use celldb_sql_types::{SqlResult, Value};

use super::{BoxedNode, BoxedOperator, Node, Operator};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::Program;

/// Runs a program for each row, and returns the rows that pass its test.
struct ProgramNode {
    input: BoxedNode,
    program: Program,
}

struct ProgramOperator<'p> {
    input: BoxedOperator<'p>,
    program: &'p Program,
}

struct OneTimeFilterNode(ProgramNode);

struct OneTimeFilter<'p> {
    input: BoxedOperator<'p>,
    conditions: &'p Program,
    has_passed: bool,
}

impl Compiler<'_> {
    pub(super) fn compile_filter(
        &mut self,
        input: &PlanNode,
        conditions: &[Scalar],
    ) -> SqlResult<BoxedNode> {
        let input = self.compile_filter_input(input, conditions)?;
        Ok(Box::new(ProgramNode { input, program: self.compile_conditions(conditions) }))
    }

    pub(super) fn compile_project(
        &mut self,
        input: &PlanNode,
        projection: &[(Slot, Scalar)],
    ) -> SqlResult<BoxedNode> {
        let input = self.compile_node(input)?;
        Ok(Box::new(ProgramNode { input, program: self.compile_projection(projection) }))
    }

    pub(super) fn compile_one_time_filter(
        &mut self,
        input: &PlanNode,
        conditions: &[Scalar],
    ) -> SqlResult<BoxedNode> {
        let (input, program) = (self.compile_node(input)?, self.compile_conditions(conditions));
        Ok(Box::new(OneTimeFilterNode(ProgramNode { input, program })))
    }
}

impl Node for ProgramNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        Box::new(ProgramOperator { input: self.input.create_operator(), program: &self.program })
    }
}

impl Operator for ProgramOperator<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        while self.input.fetch_row(registers, execution)? {
            if self.program.test(registers, execution)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn may_block(&self) -> bool {
        self.input.may_block()
    }

    fn prefetch_starts(
        &mut self,
        starts: &mut dyn FnMut(&mut [Value]) -> bool,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        self.input.prefetch_starts(starts, registers, execution)
    }

    fn reset(&mut self) {
        self.input.reset();
    }
}

impl Node for OneTimeFilterNode {
    fn create_operator(&self) -> BoxedOperator<'_> {
        let ProgramNode { input, program: conditions } = &self.0;
        Box::new(OneTimeFilter { input: input.create_operator(), conditions, has_passed: false })
    }
}

impl Operator for OneTimeFilter<'_> {
    fn fetch_row(&mut self, registers: &mut [Value], execution: &Execution) -> SqlResult<bool> {
        self.has_passed = self.has_passed || self.conditions.test(registers, execution)?;
        Ok(self.has_passed && self.input.fetch_row(registers, execution)?)
    }

    fn reset(&mut self) {
        self.has_passed = false;
        self.input.reset();
    }
}
