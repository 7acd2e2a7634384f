//! The constructors, operators and functions of ranges.

use super::{Bound, Range};
use crate::function::registry::Registry;
use crate::{SqlResult, Type, Value};

fn construct_range(
    data_type: Type,
    [lower, upper]: [Option<Value>; 2],
    brackets: Option<&str>,
) -> SqlResult<Range> {
    let brackets = brackets.ok_or_else(|| {
        sql_error!(DATA_EXCEPTION, "range constructor flags argument must not be null")
    })?;
    let &[opening @ (b'[' | b'('), closing @ (b']' | b')')] = brackets.as_bytes() else {
        return Err(sql_error!(SYNTAX_ERROR, "invalid range bound flags")
            .with_hint("Valid values are \"[]\", \"[)\", \"(]\", and \"()\"."));
    };
    let [lower, upper] = [lower, upper].map(|value| value.unwrap_or(Value::Null));
    Range::new(data_type, (lower, opening == b'['), (upper, closing == b']'))
}

/// Returns `false` if a range is empty.
fn test_bounds(left: &Range, right: &Range, test: fn(&[Bound; 2], &[Bound; 2]) -> bool) -> bool {
    left.bounds.as_ref().zip(right.bounds.as_ref()).is_some_and(|(left, right)| test(left, right))
}

fn have_overlap(left: &Range, right: &Range) -> bool {
    test_bounds(left, right, |left, right| {
        left[0].precedes(&right[1]) && right[0].precedes(&left[1])
    })
}

fn are_adjacent(left: &Range, right: &Range) -> bool {
    test_bounds(left, right, |left, right| {
        left[1].compare(&right[0]).is_eq() || right[1].compare(&left[0]).is_eq()
    })
}

fn is_left_of(left: &Range, right: &Range) -> bool {
    test_bounds(left, right, |left, right| !right[0].precedes(&left[1]))
}

fn contains_range(outer: &Range, inner: &Range) -> bool {
    inner.is_empty()
        || test_bounds(outer, inner, |outer, inner| {
            !inner[0].precedes(&outer[0]) && !outer[1].precedes(&inner[1])
        })
}

fn contains_value(range: &Range, value: &Value) -> bool {
    let start = Bound { value: value.clone(), is_after: false };
    let contains_start =
        |[lower, upper]: &[Bound; 2]| !start.precedes(lower) && start.precedes(upper);
    range.bounds.as_ref().is_some_and(contains_start)
}

fn get_bound_value(range: &Range, side: usize) -> Value {
    range.list_values().nth(side).cloned().unwrap_or(Value::Null)
}

fn is_unbounded(range: &Range, side: usize) -> bool {
    range.list_values().nth(side).is_some_and(Value::is_null)
}

fn merge_ranges(left: &Range, right: &Range) -> Range {
    let (Some(first), Some(second)) = (&left.bounds, &right.bounds) else {
        return if left.is_empty() { right.clone() } else { left.clone() };
    };
    let lower = if first[0].precedes(&second[0]) { &first[0] } else { &second[0] };
    let upper = if second[1].precedes(&first[1]) { &first[1] } else { &second[1] };
    Range::from_bounds(left.data_type, lower, upper)
}

fn unite_ranges(left: &Range, right: &Range) -> SqlResult<Range> {
    if left.is_empty() || right.is_empty() || have_overlap(left, right) || are_adjacent(left, right)
    {
        return Ok(merge_ranges(left, right));
    }
    Err(sql_error!(DATA_EXCEPTION, "result of range union would not be contiguous"))
}

fn intersect_ranges(left: &Range, right: &Range) -> Range {
    let (Some(first), Some(second)) = (&left.bounds, &right.bounds) else {
        return Range { data_type: left.data_type, bounds: None };
    };
    let lower = if first[0].precedes(&second[0]) { &second[0] } else { &first[0] };
    let upper = if second[1].precedes(&first[1]) { &second[1] } else { &first[1] };
    Range::from_bounds(left.data_type, lower, upper)
}

fn subtract_range(left: &Range, right: &Range) -> SqlResult<Range> {
    let (Some(first), Some(second), true) =
        (&left.bounds, &right.bounds, have_overlap(left, right))
    else {
        return Ok(left.clone());
    };
    match (first[0].precedes(&second[0]), second[1].precedes(&first[1])) {
        (true, true) => {
            Err(sql_error!(DATA_EXCEPTION, "result of range difference would not be contiguous"))
        }
        (true, false) => Ok(Range::from_bounds(left.data_type, &first[0], &second[0])),
        (false, _) => Ok(Range::from_bounds(left.data_type, &second[1], &first[1])),
    }
}

pub(crate) fn register_functions(registry: &mut Registry) {
    macro_rules! define_constructors {
        ($($name:literal $subtype:ident $range:ident $convert:expr;)+) => {$(
            define_functions! { registry;
                $name(lower: Nullable<$subtype>, upper: Nullable<$subtype>) -> $range =
                    construct_range(Type::$range, [lower, upper].map(|bound| bound.map($convert)), Some("[)"))?;
                $name(lower: Nullable<$subtype>, upper: Nullable<$subtype>, brackets: Nullable<Text>)
                    -> $range =
                    construct_range(Type::$range, [lower, upper].map(|bound| bound.map($convert)), brackets)?;
            }
        )+};
    }
    define_constructors! {
        "int4range" Int4 Int4Range Value::Int;
        "int8range" Int8 Int8Range Value::Int;
        "numrange" Numeric NumRange |number| Value::Numeric(number.clone());
        "tsrange" Timestamp TsRange Value::Timestamp;
        "tstzrange" Timestamptz TstzRange Value::Timestamptz;
        "daterange" Date DateRange Value::Date;
    }
    define_functions! { registry;
        "@>"(outer: AnyRange, inner: AnyRange) -> Bool = contains_range(outer, inner);
        "<@"(inner: AnyRange, outer: AnyRange) -> Bool = contains_range(outer, inner);
        "@>"(range: AnyRange, value: AnyElement) -> Bool = contains_value(range, value);
        "<@"(value: AnyElement, range: AnyRange) -> Bool = contains_value(range, value);
        "&&"(left: AnyRange, right: AnyRange) -> Bool = have_overlap(left, right);
        "-|-"(left: AnyRange, right: AnyRange) -> Bool = are_adjacent(left, right);
        "<<"(left: AnyRange, right: AnyRange) -> Bool = is_left_of(left, right);
        ">>"(left: AnyRange, right: AnyRange) -> Bool = is_left_of(right, left);
        "&<"(left: AnyRange, right: AnyRange) -> Bool =
            test_bounds(left, right, |left, right| !right[1].precedes(&left[1]));
        "&>"(left: AnyRange, right: AnyRange) -> Bool =
            test_bounds(left, right, |left, right| !left[0].precedes(&right[0]));
        "+"(left: AnyRange, right: AnyRange) -> AnyRange = unite_ranges(left, right)?;
        "*"(left: AnyRange, right: AnyRange) -> AnyRange = intersect_ranges(left, right);
        "-"(left: AnyRange, right: AnyRange) -> AnyRange = subtract_range(left, right)?;
        "range_merge"(left: AnyRange, right: AnyRange) -> AnyRange = merge_ranges(left, right);
        "isempty"(range: AnyRange) -> Bool = range.is_empty();
        "lower"(range: AnyRange) -> AnyElement = get_bound_value(range, 0);
        "upper"(range: AnyRange) -> AnyElement = get_bound_value(range, 1);
        "lower_inc"(range: AnyRange) -> Bool = range.includes_bound(0);
        "upper_inc"(range: AnyRange) -> Bool = range.includes_bound(1);
        "lower_inf"(range: AnyRange) -> Bool = is_unbounded(range, 0);
        "upper_inf"(range: AnyRange) -> Bool = is_unbounded(range, 1);
    }
}
