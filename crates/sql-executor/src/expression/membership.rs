//! `IN` lists and `= ANY (array)`. Values that are the same for all rows are sorted once.

use std::cmp::Ordering;

use celldb_sql_binder::routine::Routine;
use celldb_sql_planner::plan::{Callee, Comparison, Scalar};
use celldb_sql_types::{
    Context, Cost, Implementation, SqlResult, Type, Value, compare_for_sort, compare_values,
    count_steps, run_with_context, test_equality,
};

use super::ProgramBuilder;
use super::program::{Step, Test};
use crate::registers::Register;

/// A shorter list is compared element by element.
const MIN_SORTED_LIST_LENGTH: usize = 9;

impl ProgramBuilder<'_> {
    pub(super) fn add_in_list(&mut self, operand: &Scalar, list: &[Scalar], target: Register) {
        let (source, element_type) = (self.add_value(operand), operand.data_type);
        if list.len() >= MIN_SORTED_LIST_LENGTH && list.iter().all(|item| self.is_invariant(item)) {
            return self.add_search(source, element_type, target, |builder, target| {
                let elements = builder.add_values(list);
                builder.steps.push(Step::BuildArray { elements, target });
            });
        }
        let is_equal = self.layout.allocate(1);
        self.add_combination(true, list, target, |builder, element| {
            let test =
                Test::new(Comparison::Equal, source, builder.add_value(element), element_type);
            builder.steps.push(Step::Compare { test, target: is_equal });
            is_equal
        });
    }

    pub(super) fn add_in_array(&mut self, operand: &Scalar, array: &Scalar, target: Register) {
        let (source, element_type) = (self.add_value(operand), operand.data_type);
        if (self.is_invariant(array) || self.is_invariant_subquery(array))
            && !self.is_invariant(operand)
        {
            self.add_search(source, element_type, target, |builder, target| {
                builder.add_assignment(array, target)
            });
        } else {
            let array = self.add_value(array);
            self.steps.push(Step::ScanArray { source, array, element_type, target });
        }
    }

    /// Returns whether the call is `= ANY` or `<> ALL` , and has been added.
    pub(super) fn try_add_array_search(
        &mut self,
        callee: &Callee,
        arguments: &[Scalar],
        target: Register,
    ) -> bool {
        let (function, is_negated) = match callee.routine {
            Routine::Any(function) if function.name == "=" => (function, false),
            Routine::All(function) if function.name == "<>" => (function, true),
            _ => return false,
        };
        let [operand, array] = arguments else { return false };
        if !matches!(function.implementation, Implementation::Native) {
            return false;
        }
        self.add_in_array(operand, array, target);
        self.steps.extend(is_negated.then_some(Step::Not { source: target, target }));
        true
    }

    fn add_search(
        &mut self,
        source: Register,
        element_type: Type,
        target: Register,
        add_array: impl FnOnce(&mut Self, Register),
    ) {
        let array = self.layout.allocate(1);
        self.add_once(array, |builder| {
            add_array(builder, array);
            builder.steps.push(Step::SortArray { array, element_type });
        });
        self.steps.push(Step::SearchArray { source, array, element_type, target });
    }
}

/// Nulls come last.
pub(super) fn sort_array(array: &mut Value, element_type: Type, context: &dyn Context) {
    let Value::Array(elements) = array else { return };
    let cost = Cost::of_sort(elements.len(), Cost::of_row(elements).divide(elements.len()));
    run_with_context(cost, context, |context| {
        elements
            .sort_unstable_by(|left, right| compare_for_sort(left, right, element_type, context));
    });
}

pub(super) fn search_array(
    value: &Value,
    sorted_array: &Value,
    element_type: Type,
    context: &dyn Context,
) -> SqlResult<Option<bool>> {
    let Value::Array(elements) = sorted_array else { return Ok(None) };
    let Some(last) = elements.last() else { return Ok(Some(false)) };
    if value.is_null() {
        return Ok(None);
    }
    let mut candidates = &elements[..];
    while !candidates.is_empty() {
        let middle = candidates.len() / 2;
        candidates = match compare_values(&candidates[middle], value, element_type, context)? {
            Ordering::Equal => return Ok(Some(true)),
            Ordering::Less => &candidates[middle + 1..],
            Ordering::Greater => &candidates[..middle],
        };
    }
    Ok((!last.is_null()).then_some(false))
}

pub(super) fn scan_array(
    value: &Value,
    array: &Value,
    element_type: Type,
) -> SqlResult<Option<bool>> {
    let Value::Array(elements) = array else { return Ok(None) };
    let mut result = Some(false);
    for element in elements {
        count_steps(1)?;
        if value.is_null() || element.is_null() {
            result = None;
        } else if test_equality(value, element, element_type)? {
            return Ok(Some(true));
        }
    }
    Ok(result)
}
