//! Expressions over slots.

use std::sync::Arc;

pub use celldb_sql_binder::routine::Callee;
pub use celldb_sql_binder::tree::Comparison;
use celldb_sql_types::{Type, Value, Volatility, count_infallible_steps};

use super::Slot;

/// A cast is a call. One that does not change the value only changes `data_type`.
#[derive(Debug, PartialEq)]
pub struct Scalar {
    pub kind: ScalarKind,
    pub data_type: Type,
}

impl Clone for Scalar {
    /// It may yield.
    fn clone(&self) -> Self {
        count_infallible_steps(1);
        let kind = match &self.kind {
            ScalarKind::Constant(value) => ScalarKind::Constant(value.copy()),
            kind => kind.clone(),
        };
        Self { kind, data_type: self.data_type }
    }
}

/// Operands are evaluated from left to right. Values are compared in the type of the left one.
#[derive(Clone, Debug, PartialEq)]
pub enum ScalarKind {
    Constant(Value),
    /// Numbered from 0.
    Parameter(usize),
    Slot(Slot),
    Call {
        callee: Arc<Callee>,
        arguments: Vec<Scalar>,
    },
    Compare {
        operator: Comparison,
        left: Box<Scalar>,
        right: Box<Scalar>,
    },
    /// Orders two rows lexicographically.
    CompareRows {
        operator: Comparison,
        left: Vec<Scalar>,
        right: Vec<Scalar>,
    },
    IsDistinct {
        left: Box<Scalar>,
        right: Box<Scalar>,
    },
    And(Vec<Scalar>),
    Or(Vec<Scalar>),
    Not(Box<Scalar>),
    IsNull(Box<Scalar>),
    /// `IS TRUE` or `IS FALSE`.
    IsBoolean {
        operand: Box<Scalar>,
        value: bool,
    },
    InList {
        operand: Box<Scalar>,
        list: Vec<Scalar>,
    },
    /// `operand = ANY (array)`.
    InArray {
        operand: Box<Scalar>,
        array: Box<Scalar>,
    },
    /// With an `operand`, each branch holds a value to compare it with instead of a condition.
    Case {
        operand: Option<Box<Scalar>>,
        branches: Vec<(Scalar, Scalar)>,
        otherwise: Box<Scalar>,
    },
    Coalesce(Vec<Scalar>),
    /// Calls the element `index` of [`Definitions::subplans`](super::Definitions::subplans).
    Subplan {
        index: usize,
        arguments: Vec<Scalar>,
        volatility: Volatility,
    },
}

/// Conditions that are tested in order, until one is not true.
pub type Conditions = Vec<Scalar>;

/// Expressions that are evaluated in order, each into its slot. One may read an earlier one.
pub type Projection = Vec<(Slot, Scalar)>;
