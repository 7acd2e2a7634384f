//! The order of records. A record does not carry the types of its fields, so one with an enum or a
//! `char(n)` is compared through a key in which those fields sort as plain values.

use celldb_sql_types::Type;

use super::Binder;
use crate::routine::{Callee, internal};
use crate::tree::{Expr, ExprKind};

impl Binder<'_> {
    /// Returns an expression that sorts as `value` does in PostgreSQL.
    pub(super) fn create_order_key(&self, value: Expr) -> Expr {
        let Some(types) = self.find_ordering_types(&value) else { return value };
        let callee = Callee::from_builtin(
            &internal::ORDER_KEY,
            vec![value.data_type],
            vec![value.data_type],
        );
        Expr::from_call(
            callee.with_options(types.iter().map(|data_type| data_type.get_oid().into()).collect()),
            vec![value],
        )
    }

    /// Returns the types of the fields of `value`, if their order depends on them.
    pub(super) fn find_ordering_types(&self, value: &Expr) -> Option<Vec<Type>> {
        let types: Vec<_> =
            match (&value.kind, self.catalog.find_element_composite(value.get_type())) {
                (ExprKind::Cast { operand, callee: None }, _) => {
                    return self.find_ordering_types(operand);
                }
                (_, Some(composite)) => {
                    composite.fields.iter().map(|field| field.data_type).collect()
                }
                _ if value.data_type == Type::Record => self
                    .find_record_fields(value)
                    .iter()
                    .map(|(_, field)| field.data_type)
                    .collect(),
                _ => return None,
            };
        let needs_type = |data_type: &Type| {
            matches!(
                data_type.get_element_type().unwrap_or(*data_type),
                Type::Enum(_) | Type::Bpchar
            )
        };
        (types.iter().any(needs_type) && !self.bindings.has_legacy_comparisons).then_some(types)
    }

    /// Converts both operands of a comparison, or neither if the fields of one are unknown.
    pub(super) fn create_order_keys(&self, left: Expr, right: Expr) -> (Expr, Expr) {
        match (self.find_ordering_types(&left), self.find_ordering_types(&right)) {
            (Some(left_types), Some(right_types)) if left_types == right_types => {
                (self.create_order_key(left), self.create_order_key(right))
            }
            _ => (left, right),
        }
    }
}
