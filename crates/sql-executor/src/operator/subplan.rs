//! Queries in expressions.

use std::cell::RefCell;

use celldb_sql_binder::routine::check_row_array_size;
use celldb_sql_planner::plan::{NodeKind, Subplan, SubplanKind};
use celldb_sql_types::{SqlResult, Value, are_equal, check_element_count, sql_error};

use super::key_columns::KeyColumns;
use super::read_ahead::is_repeatable;
use super::result_cache::ResultCache;
use super::stored_input::{ReadPosition, StoredInput};
use super::{BoxedNode, BoxedOperator};
use crate::compiler::Compiler;
use crate::execution::{Execution, borrow_state};
use crate::expression::Evaluation;
use crate::registers::{Register, to_registers};
use crate::rows::{KeySet, MemoryBudget};

pub(crate) struct SubplanNode {
    root: BoxedNode,
    kind: Kind,
    is_correlated: bool,
    /// The parameters, if the result depends on nothing else.
    cache_key: Option<Box<[Register]>>,
}

enum Kind {
    Summary(Summary),
    Any { test: Evaluation, columns: Box<[Register]> },
    HashedIn { operands: KeyColumns, columns: KeyColumns },
}

/// A result that depends only on the rows.
#[derive(Clone, Copy)]
enum Summary {
    Exists,
    Value(Register),
    Array(Register),
}

/// The state of a subplan, which its calls share.
pub(crate) trait SubplanCall {
    fn call(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<Value>;
}

impl<F: FnMut(&mut [Value], &Execution) -> SqlResult<Value>> SubplanCall for RefCell<F> {
    fn call(&self, registers: &mut [Value], execution: &Execution) -> SqlResult<Value> {
        borrow_state(self)?(registers, execution)
    }
}

impl Compiler<'_> {
    pub fn compile_subplan(&mut self, plan: &Subplan) -> SqlResult<SubplanNode> {
        let kind = match &plan.kind {
            SubplanKind::Exists => Kind::Summary(Summary::Exists),
            SubplanKind::Value(slot) => Kind::Summary(Summary::Value(slot.get_index())),
            SubplanKind::Array(slot) => Kind::Summary(Summary::Array(slot.get_index())),
            SubplanKind::Any { test } => Kind::Any {
                test: self.compile_value(test),
                columns: to_registers(&plan.root.output),
            },
            SubplanKind::HashedIn { operands, columns } => {
                let columns = self.compile_keys(columns);
                let operands =
                    KeyColumns { registers: to_registers(operands), types: columns.types.clone() };
                Kind::HashedIn { operands, columns }
            }
        };
        let root = self.compile_node(&plan.root)?;
        let mut is_cacheable = is_repeatable(&plan.root);
        plan.root.visit_nodes(&mut |node| {
            is_cacheable &= !matches!(node.kind, NodeKind::WorkTableScan { .. });
            node.kind.visit_scalars(&mut |scalar| is_cacheable &= !scalar.has_subplan());
        });
        let cache_key = is_cacheable.then(|| to_registers(&plan.parameters));
        Ok(SubplanNode { root, kind, cache_key, is_correlated: plan.is_correlated })
    }
}

fn share_call<'p>(
    call: impl FnMut(&mut [Value], &Execution) -> SqlResult<Value> + 'p,
) -> Box<dyn SubplanCall + 'p> {
    Box::new(RefCell::new(call))
}

impl SubplanNode {
    pub fn create_state(&self) -> Box<dyn SubplanCall + '_> {
        match (&self.kind, self.is_correlated) {
            (&Kind::Summary(summary), true) => {
                let mut root = self.root.create_operator();
                let mut cache = ResultCache::default();
                share_call(move |registers, execution| {
                    let mut compute = |registers: &mut _| {
                        summarize_rows(&mut root, summary, registers, execution)
                    };
                    match &self.cache_key {
                        Some(key) => cache.find_or_compute(key, registers, compute),
                        None => compute(registers),
                    }
                })
            }
            (&Kind::Summary(summary), false) => {
                let mut result: Option<Value> = None;
                share_call(move |registers, execution| match &result {
                    Some(value) => Ok(value.copy()),
                    None => summarize_rows(
                        &mut self.root.create_operator(),
                        summary,
                        registers,
                        execution,
                    )
                    .map(|value| result.insert(value).copy()),
                })
            }
            (Kind::Any { test, .. }, true) => {
                let mut root = self.root.create_operator();
                share_call(move |registers, execution| {
                    root.reset();
                    test_rows(test, registers, execution, |registers| {
                        root.fetch_row(registers, execution)
                    })
                })
            }
            (Kind::Any { test, columns }, false) => {
                let mut rows = StoredInput::new(&*self.root, columns);
                share_call(move |registers, execution| {
                    let position = &mut ReadPosition::default();
                    test_rows(test, registers, execution, |registers| {
                        rows.fetch_row(position, registers, execution)
                    })
                })
            }
            (Kind::HashedIn { operands, columns }, _) => {
                let mut rows = None;
                share_call(move |registers, execution| {
                    let rows = match &mut rows {
                        Some(rows) => rows,
                        None => rows.insert(HashedRows::new(
                            self.root.create_operator(),
                            columns,
                            registers,
                            execution,
                        )?),
                    };
                    rows.search_key(operands, registers)
                })
            }
        }
    }
}

fn summarize_rows(
    root: &mut BoxedOperator,
    summary: Summary,
    registers: &mut [Value],
    execution: &Execution,
) -> SqlResult<Value> {
    root.reset();
    let value = match summary {
        Summary::Exists => return root.fetch_row(registers, execution).map(Value::Bool),
        Summary::Array(column) => {
            let (mut elements, mut budget) = (Vec::new(), MemoryBudget::default());
            while root.fetch_row(registers, execution)? {
                budget.charge_bytes(registers[column].get_size())?;
                elements.push(registers[column].copy());
                check_element_count(elements.len())?;
            }
            return check_row_array_size(Value::Array(elements));
        }
        Summary::Value(column) if root.fetch_row(registers, execution)? => registers[column].copy(),
        Summary::Value(_) => return Ok(Value::Null),
    };
    if root.fetch_row(registers, execution)? {
        return Err(sql_error!(
            CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression"
        ));
    }
    Ok(value)
}

/// Returns the three-valued `OR` of `test` over all rows.
fn test_rows(
    test: &Evaluation,
    registers: &mut [Value],
    execution: &Execution,
    mut fetch_row: impl FnMut(&mut [Value]) -> SqlResult<bool>,
) -> SqlResult<Value> {
    let mut result = Value::Bool(false);
    while fetch_row(registers)? {
        match test.evaluate(registers, execution)? {
            Value::Bool(true) => return Ok(Value::Bool(true)),
            Value::Null => result = Value::Null,
            _ => {}
        }
    }
    Ok(result)
}

struct HashedRows<'p> {
    complete_rows: KeySet<'p>,
    rows_with_nulls: KeySet<'p>,
}

impl<'p> HashedRows<'p> {
    fn new(
        mut root: BoxedOperator,
        columns: &'p KeyColumns,
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<Self> {
        let [mut complete_rows, mut rows_with_nulls] =
            [(); 2].map(|()| KeySet::new(&columns.types));
        while root.fetch_row(registers, execution)? {
            let rows =
                if columns.has_null(registers) { &mut rows_with_nulls } else { &mut complete_rows };
            rows.add(columns.read_key(registers), execution.get_space())?;
        }
        Ok(Self { complete_rows, rows_with_nulls })
    }

    /// The result is null if no row equals the key, but one differs from it only by nulls.
    fn search_key(&self, key: &KeyColumns, registers: &[Value]) -> SqlResult<Value> {
        let has_null = key.has_null(registers);
        let values = key.read_key(registers);
        if !has_null && self.complete_rows.contains(key.compute_hash(registers), values.clone())? {
            return Ok(Value::Bool(true));
        }
        let may_be_equal = |row: &[Value]| {
            values.clone().zip(row).zip(&key.types).all(|((left, right), &data_type)| {
                left.is_null() || right.is_null() || are_equal(left, right, data_type)
            })
        };
        let is_unknown = self.rows_with_nulls.has_match(may_be_equal)?
            || (has_null && self.complete_rows.has_match(may_be_equal)?);
        Ok(if is_unknown { Value::Null } else { Value::Bool(false) })
    }
}
