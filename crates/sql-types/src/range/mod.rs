//! The six built-in range types.

mod functions;
mod literal;

use std::cmp::Ordering;

pub(crate) use functions::register_functions;

use crate::compare::compare_untyped;
use crate::{Date, SqlResult, Type, Value, integer};

/// Each range type with the type of its bounds.
const RANGE_TYPES: [(Type, Type); 6] = [
    (Type::Int4Range, Type::Int4),
    (Type::Int8Range, Type::Int8),
    (Type::NumRange, Type::Numeric),
    (Type::TsRange, Type::Timestamp),
    (Type::TstzRange, Type::Timestamptz),
    (Type::DateRange, Type::Date),
];

impl Type {
    /// Returns the type of the bounds, if `self` is a range type.
    pub fn get_subtype(self) -> Option<Type> {
        RANGE_TYPES.iter().find(|(range, _)| *range == self).map(|&(_, subtype)| subtype)
    }

    pub(crate) fn get_range_type(self) -> Option<Type> {
        RANGE_TYPES.iter().find(|(_, subtype)| *subtype == self).map(|&(range, _)| range)
    }
}

/// A position immediately before or after `value`. Null stands for all values, so that the two
/// positions are then the infinities. Inclusive and exclusive bounds need no further cases.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Bound {
    pub value: Value,
    pub is_after: bool,
}

impl Bound {
    fn get_infinity_sign(&self) -> i64 {
        match (self.value.is_null(), self.is_after) {
            (false, _) => 0,
            (true, false) => -1,
            (true, true) => 1,
        }
    }

    fn compare(&self, other: &Self) -> Ordering {
        (self.get_infinity_sign().cmp(&other.get_infinity_sign()))
            .then_with(|| compare_untyped(&self.value, &other.value))
            .then(self.is_after.cmp(&other.is_after))
    }

    fn precedes(&self, other: &Self) -> bool {
        self.compare(other).is_lt()
    }

    /// In a discrete type, the position after a value is that before the next one.
    fn canonicalize(self, range_type: Type) -> SqlResult<Self> {
        let value = match self.value {
            Value::Int(number) if self.is_after => {
                let subtype = range_type.get_subtype().unwrap_or(Type::Int8);
                Value::Int(integer::check_range(i128::from(number) + 1, subtype)?)
            }
            Value::Date(date) if self.is_after && date.is_finite() => {
                Value::Date(Date::new(i64::from(date.0) + 1)?)
            }
            _ => return Ok(self),
        };
        Ok(Self { value, is_after: false })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Range {
    pub(crate) data_type: Type,
    /// The lower bound precedes the upper one. An empty range has none.
    pub(crate) bounds: Option<[Bound; 2]>,
}

impl Range {
    /// A null value is unbounded. Each comes with whether it is inclusive.
    pub(crate) fn new(
        data_type: Type,
        (lower, includes_lower): (Value, bool),
        (upper, includes_upper): (Value, bool),
    ) -> SqlResult<Self> {
        if !lower.is_null() && !upper.is_null() && compare_untyped(&lower, &upper).is_gt() {
            return Err(sql_error!(
                DATA_EXCEPTION,
                "range lower bound must be less than or equal to range upper bound"
            ));
        }
        let lower = Bound { is_after: !includes_lower && !lower.is_null(), value: lower };
        let upper = Bound { is_after: includes_upper || upper.is_null(), value: upper };
        if !lower.precedes(&upper) {
            return Ok(Self { data_type, bounds: None });
        }
        let (lower, upper) = (lower.canonicalize(data_type)?, upper.canonicalize(data_type)?);
        Ok(Self::from_bounds(data_type, &lower, &upper))
    }

    fn from_bounds(data_type: Type, lower: &Bound, upper: &Bound) -> Self {
        Self { data_type, bounds: lower.precedes(upper).then(|| [lower.clone(), upper.clone()]) }
    }

    pub fn is_empty(&self) -> bool {
        self.bounds.is_none()
    }

    pub(crate) fn list_values(&self) -> impl Iterator<Item = &Value> {
        self.bounds.iter().flatten().map(|bound| &bound.value)
    }

    /// Returns whether the bound at `side`, 0 for the lower one, belongs to the range.
    pub(crate) fn includes_bound(&self, side: usize) -> bool {
        let is_inclusive = |bound: &Bound| !bound.value.is_null() && bound.is_after == (side == 1);
        self.bounds.as_ref().is_some_and(|bounds| is_inclusive(&bounds[side]))
    }

    /// An empty range comes first. The others are in the order of their lower, then upper bounds.
    pub(crate) fn compare(&self, other: &Self) -> Ordering {
        match (&self.bounds, &other.bounds) {
            (Some(left), Some(right)) => {
                left[0].compare(&right[0]).then_with(|| left[1].compare(&right[1]))
            }
            (left, right) => left.is_some().cmp(&right.is_some()),
        }
    }

    /// Returns the elements of an array that sorts as the range does. It is the stored form.
    pub(crate) fn to_elements(&self) -> Vec<Value> {
        let to_elements = |bound: &Bound| {
            let sign = Value::Int(bound.get_infinity_sign());
            [sign, bound.value.clone(), Value::Bool(bound.is_after)]
        };
        self.bounds.iter().flatten().flat_map(to_elements).collect()
    }

    pub(crate) fn from_elements(data_type: Type, elements: &[Value]) -> Option<Self> {
        let bounds = match elements {
            [] => None,
            [_, lower, Value::Bool(is_lower_after), _, upper, Value::Bool(is_upper_after)] => {
                Some([
                    Bound { value: lower.clone(), is_after: *is_lower_after },
                    Bound { value: upper.clone(), is_after: *is_upper_after },
                ])
            }
            _ => return None,
        };
        Some(Self { data_type, bounds })
    }
}
