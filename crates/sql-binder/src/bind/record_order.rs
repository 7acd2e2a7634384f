//! The comparison of records. Each record carries the types of its fields, which determine its order.

use std::sync::Arc;

use celldb_sql_types::{SqlResult, Type, sql_error};

use super::Binder;
use crate::tree::{Expr, ExprKind};

impl Binder<'_> {
    /// Keeps the byte order of enums and strings in the constructor `record`, if it belongs to a stored
    /// definition whose index or check was built with that order.
    pub(super) fn keep_legacy_order(&self, mut record: Expr) -> Expr {
        let has_own_order = |data_type: Type| {
            let element_type = data_type.get_element_type().unwrap_or(data_type);
            matches!(element_type, Type::Enum(_)) || element_type.has_comparison_key()
        };
        if let ExprKind::Call { callee, .. } = &mut record.kind
            && self.bindings.has_legacy_comparisons
            && callee.argument_types.iter().copied().any(has_own_order)
        {
            Arc::make_mut(callee).options = vec![1];
        }
        record
    }

    /// Fails if `left` and `right` are records, or arrays of them, with fields that are known not to
    /// be comparable. Otherwise the comparison of such values fails when it runs.
    pub(super) fn check_similar_fields(&self, left: &Expr, right: &Expr) -> SqlResult<()> {
        if !super::object_name::has_records(left.data_type) || self.is_binding_stored_text() {
            return Ok(());
        }
        let pairs = self.list_field_types(left).into_iter().zip(self.list_field_types(right));
        let is_dissimilar =
            |(_, (left, right)): &(_, (Type, Type))| !left.is_comparable_field(*right);
        (1..).zip(pairs).find(is_dissimilar).map_or(Ok(()), |(number, (left, right))| {
            let (left, right) = (self.format_type(left), self.format_type(right));
            Err(sql_error!(
                DATATYPE_MISMATCH,
                "cannot compare dissimilar column types {left} and {right} at record column {number}"
            ))
        })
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
}
