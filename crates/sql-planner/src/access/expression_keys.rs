//! Matches `details ->> $1` with an index on `details ->> 'order'`, under a guard on the parameter.

use std::borrow::Cow;

use celldb_sql_types::{Type, Value};

use super::IndexShape;
use crate::plan::{Comparison, Scalar, ScalarKind};
use crate::planner::Planner;
use crate::scalar_analysis::are_types_comparable;

/// Returns `conditions` with the constants of index keys in place of the parameters that equal them.
pub(super) fn substitute_keys<'a>(
    conditions: &'a [Scalar],
    shapes: &[IndexShape],
    planner: &Planner,
) -> Cow<'a, [Scalar]> {
    let mut conditions = Cow::from(conditions);
    for key in shapes.iter().flat_map(|shape| &shape.keys) {
        if key.value.contains(&|node| node.as_constant().is_some())
            && conditions.iter().any(Scalar::has_parameter)
        {
            conditions
                .to_mut()
                .iter_mut()
                .for_each(|condition| substitute_key(condition, &key.value, planner));
        }
    }
    conditions
}

fn substitute_key(scalar: &mut Scalar, key: &Scalar, planner: &Planner) {
    let mut equalities = Vec::new();
    if collect_equalities(scalar, key, &mut equalities)
        && planner.evaluate_with_guard(&Scalar::from_conjuncts(equalities))
            == Some(Value::Bool(true))
    {
        scalar.kind = key.kind.clone();
    } else {
        scalar.visit_operands_mut(&mut |operand| substitute_key(operand, key, planner));
    }
}

/// Returns whether `scalar` is `key`, provided that `equalities` hold.
fn collect_equalities(scalar: &Scalar, key: &Scalar, equalities: &mut Vec<Scalar>) -> bool {
    match (&scalar.kind, &key.kind) {
        _ if !are_types_comparable(scalar.data_type, key.data_type) => false,
        // Equal values of other types can differ, as 1.0 and 1.00 do.
        (_, ScalarKind::Constant(_))
            if key.data_type.is_integer() || key.data_type == Type::Text =>
        {
            equalities.push(Scalar::from_comparison(
                Comparison::Equal,
                scalar.clone(),
                key.clone(),
            ));
            true
        }
        (
            ScalarKind::Call { callee, arguments },
            ScalarKind::Call { callee: key_callee, arguments: key_arguments },
        ) => {
            callee == key_callee
                && arguments.len() == key_arguments.len()
                && arguments
                    .iter()
                    .zip(key_arguments)
                    .all(|(argument, key)| collect_equalities(argument, key, equalities))
        }
        (kind, key_kind) => kind == key_kind,
    }
}
