//! The order of records. A record does not carry the types of its fields, so one with an enum or a
//! `char(n)` is compared through a key in which those fields sort as plain values.

use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Binder;
use super::object_name::has_records;
use crate::routine::{Callee, internal};
use crate::tree::{Comparison, Expr, ExprKind};

impl Binder<'_> {
    /// Returns an expression that sorts as `value` does in PostgreSQL.
    pub(super) fn create_sort_value(&self, value: Expr) -> SqlResult<Expr> {
        self.check_orderable(&value)?;
        Ok(self.create_order_key(value))
    }

    /// Returns an expression that is equal for the values that PostgreSQL considers equal.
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

    /// Notes a new value with an enum field, whose type another query or an outer record loses.
    pub(super) fn track_enum_fields(&mut self, record: &Expr) {
        let is_enum = |data_type: Type| {
            matches!(data_type.get_element_type().unwrap_or(data_type), Type::Enum(_))
        };
        self.has_enum_record |=
            self.find_ordering_types(record).is_some_and(|types| types.into_iter().any(is_enum));
    }

    /// Fails if `value` may contain an enum that its order key would leave as a label.
    pub(super) fn check_orderable(&self, value: &Expr) -> SqlResult<()> {
        if !self.has_enum_record
            || self.bindings.has_legacy_comparisons
            || !has_records(value.data_type)
        {
            return Ok(());
        }
        let types = self.list_field_types(value);
        if types.is_empty() || types.into_iter().any(has_records) {
            return Err(SqlError::unsupported(
                "ordering a nested record, or one with unknown fields, that may contain an enum",
            )
            .with_hint("Order by its fields."));
        }
        Ok(())
    }

    /// Returns the types of the fields of a record or of an array's records, or none if they are unknown.
    fn list_field_types(&self, value: &Expr) -> Vec<Type> {
        match (&value.kind, self.catalog.find_element_composite(value.get_type())) {
            (ExprKind::Cast { operand, callee: None }, _) => self.list_field_types(operand),
            (_, Some(composite)) => composite.fields.iter().map(|field| field.data_type).collect(),
            _ if value.data_type == Type::Record => {
                self.find_record_fields(value).iter().map(|(_, field)| field.data_type).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the types of the fields of `value`, if their order depends on them.
    pub(super) fn find_ordering_types(&self, value: &Expr) -> Option<Vec<Type>> {
        let types = self.list_field_types(value);
        let needs_type = |data_type: &Type| {
            matches!(
                data_type.get_element_type().unwrap_or(*data_type),
                Type::Enum(_) | Type::Bpchar
            )
        };
        (types.iter().any(needs_type) && !self.bindings.has_legacy_comparisons).then_some(types)
    }

    /// Converts both operands of a comparison, or neither if the fields of one are unknown.
    pub(super) fn create_order_keys(
        &self,
        operator: Comparison,
        left: Expr,
        right: Expr,
    ) -> SqlResult<(Expr, Expr)> {
        if !matches!(operator, Comparison::Equal | Comparison::NotEqual)
            && left.as_constant() != Some(&Value::Null)
            && right.as_constant() != Some(&Value::Null)
        {
            self.check_orderable(&left)?;
            self.check_orderable(&right)?;
        }
        Ok(match (self.find_ordering_types(&left), self.find_ordering_types(&right)) {
            (Some(left_types), Some(right_types)) if left_types == right_types => {
                (self.create_order_key(left), self.create_order_key(right))
            }
            _ => (left, right),
        })
    }
}
