//! The comparison of records. Each record carries the types of its fields, which determine its order.

use std::sync::Arc;

use celldb_sql_catalog::{Column, TypeDescriptor};
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::Binder;
use super::object_name::has_records;
use crate::routine::{Callee, internal};
use crate::tree::{BoundIndex, Expr, ExprKind};

/// The functions and operators that compare the records in their arguments.
const COMPARING_ROUTINES: &str = "nullif greatest least = <> < <= > >= @> <@ && array_position \
    array_positions array_remove array_replace width_bucket";

fn has_own_order(data_type: Type) -> bool {
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    matches!(element_type, Type::Enum(_)) || element_type.has_comparison_key()
}

impl Binder<'_> {
    /// Gives the expression of an index the comparisons with which all releases have computed its
    /// entries. They use the types of fields only at the first level of a plain comparison. Where that
    /// may matter, the result differs from the same expression in a query, which so avoids the index.
    pub(super) fn keep_index_comparisons(&self, mut expr: Expr) -> Expr {
        for operand in expr.get_operands_mut() {
            *operand = self.keep_index_comparisons(operand.take());
        }
        let (pairs, operands): (Vec<_>, Vec<_>) = match &mut expr.kind {
            ExprKind::Compare { left, right, .. } | ExprKind::IsDistinct { left, right } => {
                (vec![(&mut **left, &mut **right)], Vec::new())
            }
            ExprKind::CompareRows { left, right, .. } => {
                (left.iter_mut().zip(right).collect(), Vec::new())
            }
            ExprKind::Case { operand: Some(operand), branches, .. } => {
                let values = branches.iter_mut().map(|(value, _)| value);
                (Vec::new(), values.chain([&mut **operand]).collect())
            }
            ExprKind::InList { operand, list } => {
                (Vec::new(), list.iter_mut().chain([&mut **operand]).collect())
            }
            ExprKind::InArray { operand, array } => {
                (Vec::new(), vec![&mut **operand, &mut **array])
            }
            ExprKind::Call { callee, arguments }
                if COMPARING_ROUTINES.split(' ').any(|name| name == callee.get_name()) =>
            {
                (Vec::new(), arguments.iter_mut().collect())
            }
            _ => return expr,
        };
        for (left, right) in pairs {
            let types = self.list_field_types(left);
            let is_typed = types == self.list_field_types(right);
            let kept_types = if is_typed { &types[..] } else { &[] };
            [left, right].into_iter().for_each(|value| self.replace_field_types(value, kept_types));
        }
        operands.into_iter().for_each(|value| self.replace_field_types(value, &[]));
        expr
    }

    fn replace_field_types(&self, value: &mut Expr, kept_types: &[Type]) {
        if !has_records(value.data_type) || value.as_constant().is_some_and(Value::is_null) {
            return;
        }
        let is_unaffected = |field: TypeDescriptor| {
            self.catalog.has_stored_order(field)
                && !(kept_types.is_empty() && has_own_order(field.data_type))
        };
        let fields = self.list_fields(value);
        if fields.is_empty() || !fields.into_iter().all(is_unaffected) {
            let descriptor = value.get_type();
            let callee = Callee::from_builtin(
                &internal::REPLACE_FIELD_TYPES,
                vec![value.data_type],
                vec![value.data_type],
            );
            let options = kept_types.iter().map(|data_type| data_type.get_oid().into()).collect();
            *value = Expr::from_call(callee.with_options(options), vec![value.take()])
                .with_type(descriptor);
        }
    }

    /// Keeps the byte order of enums and strings in the constructor `record`, if it belongs to a stored
    /// definition whose index or check was built with that order.
    pub(super) fn keep_legacy_order(&self, mut record: Expr) -> Expr {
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
        if !has_records(left.data_type) || self.is_binding_stored_text() {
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

    fn list_field_types(&self, value: &Expr) -> Vec<Type> {
        self.list_fields(value).iter().map(|field| field.data_type).collect()
    }

    /// Returns the fields of a record or of an array's records, or none if they are unknown.
    fn list_fields(&self, value: &Expr) -> Vec<TypeDescriptor> {
        match (&value.kind, self.catalog.find_element_composite(value.get_type())) {
            (ExprKind::Cast { operand, callee: None }, _) => self.list_fields(operand),
            (_, Some(composite)) => composite.fields.iter().map(Column::get_type).collect(),
            _ if value.data_type == Type::Record => {
                self.find_record_fields(value).into_iter().map(|(_, field)| field).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl BoundIndex {
    /// Returns whether a key or the predicate may compare records otherwise than a query does.
    pub fn has_untyped_comparison(&self) -> bool {
        let replaces_types = |node: &Expr| {
            node.get_callee()
                .is_some_and(|callee| callee.get_name() == internal::REPLACE_FIELD_TYPES.name)
        };
        self.keys.iter().chain(&self.predicate).any(|expr| expr.contains(&replaces_types))
    }
}
