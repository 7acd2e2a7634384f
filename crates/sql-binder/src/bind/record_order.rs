//! The comparison of records. Each record carries the types of its fields, which determine its order.

use std::borrow::Cow;
use std::sync::Arc;

use celldb_sql_catalog::{Column, TypeDescriptor};
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type, Value, sql_error};

use super::Binder;
use super::coercion::check_comparable;
use super::object_name::has_records;
use crate::routine::{Builtin, Callee, internal};
use crate::tree::{BoundIndex, Expr, ExprKind};

/// The functions and operators that compare the records in their arguments.
const COMPARING_ROUTINES: &str = "nullif greatest least = <> < <= > >= @> <@ && array_position \
    array_positions array_remove array_replace width_bucket";

fn has_own_order(data_type: Type) -> bool {
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    matches!(element_type, Type::Enum(_)) || element_type.has_comparison_key()
}

fn is_comparing_routine(callee: &Callee) -> bool {
    callee.get_user_function_id().is_none()
        && COMPARING_ROUTINES.split(' ').any(|name| name == callee.get_unquantified_name())
}

/// Returns the arguments of `value` if that is a call of `builtin`.
fn find_arguments<'e>(value: &'e Expr, builtin: &Builtin) -> Option<&'e [Expr]> {
    match &value.kind {
        ExprKind::Call { callee, arguments }
            if callee.get_name() == builtin.name && callee.get_user_function_id().is_none() =>
        {
            Some(arguments)
        }
        _ => None,
    }
}

/// Wraps `value` in a call of `builtin`, whose options are the OIDs of `field_types`.
fn convert_records(value: &mut Expr, builtin: &'static Builtin, field_types: &[Type]) {
    let descriptor = value.get_type();
    let callee = Callee::from_builtin(builtin, vec![value.data_type], vec![value.data_type]);
    let options = field_types.iter().map(|data_type| data_type.get_oid().into()).collect();
    *value =
        Expr::from_call(callee.with_options(options), vec![value.take()]).with_type(descriptor);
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
            ExprKind::Call { callee, arguments } if is_comparing_routine(callee) => {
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

    /// Returns whether `node` compares a field, other than in the first level of a plain comparison,
    /// whose order depends on its type.
    pub(super) fn has_typed_comparison(&self, node: &Expr) -> bool {
        let has_own_field = |value: &&Expr| self.may_have_field(value, Self::lacks_byte_order);
        node.get_operands().iter().any(has_own_field)
            && (self.keep_index_comparisons(node.clone()).get_operands().into_iter())
                .any(|operand| find_arguments(operand, &internal::REPLACE_FIELD_TYPES).is_some())
    }

    /// Checks that rows can be sorted or grouped by `key`. Commit 84ff84c6 uses the types only of the
    /// first level of its fields, and refuses a `char` field without a length.
    pub(super) fn check_key(&mut self, key: &Expr) -> SqlResult<()> {
        self.record_compared_fields(key, |binder, field| {
            let element_type = field.data_type.get_element_type().unwrap_or(field.data_type);
            !binder.catalog.has_stored_order(field)
                || (element_type == Type::Bpchar && field.type_modifier == NO_TYPMOD)
        });
        check_comparable(key.data_type)
    }

    /// Precedes the use of `value` in a set operation or with `IN (query)`, for which commit 84ff84c6
    /// compares the bytes of all fields.
    pub(super) fn record_set_member(&mut self, value: &Expr) {
        self.record_compared_fields(value, |binder, field| {
            !binder.catalog.has_stored_equality(field)
                || field
                    .data_type
                    .get_element_type()
                    .unwrap_or(field.data_type)
                    .has_comparison_key()
        });
    }

    /// Follows [`Self::check_key`] for a key of `GROUP BY`, or of an aggregate that returns distinct
    /// values. Commit 84ff84c6 compares the bytes of its `citext` fields.
    pub(super) fn record_group_key(&mut self, key: &Expr) {
        self.record_compared_fields(key, |_, field| {
            field.data_type.get_element_type().unwrap_or(field.data_type).is_citext()
        });
    }

    /// Precedes the use of `value` in `min`, `max` or `WITHIN GROUP`, for which commit 84ff84c6 orders
    /// all fields by their bytes.
    pub(super) fn record_ordered_argument(&mut self, value: &Expr) {
        self.record_compared_fields(value, Self::lacks_byte_order);
    }

    fn lacks_byte_order(&self, field: TypeDescriptor) -> bool {
        has_own_order(field.data_type) || !self.catalog.has_stored_order(field)
    }

    fn record_compared_fields(&mut self, value: &Expr, is_new: fn(&Self, TypeDescriptor) -> bool) {
        if self.get_recording().is_some() && self.may_have_field(value, is_new) {
            self.record_new_comparison();
        }
    }

    /// Returns whether `value` has records whose fields are unknown, or include one that `is_selected`.
    fn may_have_field(&self, value: &Expr, is_selected: fn(&Self, TypeDescriptor) -> bool) -> bool {
        if !has_records(value.data_type) || value.as_constant().is_some_and(Value::is_null) {
            return false;
        }
        let fields = self.list_fields(value);
        if !fields.is_empty() {
            return fields.into_iter().any(|field| is_selected(self, field));
        }
        let value = value.skip_relabeling();
        let may_have_field = |source: &Expr| self.may_have_field(source, is_selected);
        match &value.kind {
            ExprKind::Case { branches, otherwise, .. } => {
                branches.iter().map(|(_, result)| result).chain([&**otherwise]).any(may_have_field)
            }
            ExprKind::Coalesce(sources) => sources.iter().any(may_have_field),
            _ => find_arguments(value, &internal::ARRAY)
                .is_none_or(|elements| elements.iter().any(may_have_field)),
        }
    }

    fn replace_field_types(&self, value: &mut Expr, kept_types: &[Type]) {
        if !has_records(value.data_type)
            || value.as_constant().is_some_and(Value::is_null)
            || find_arguments(value, &internal::ERASE_FIELD_TYPES).is_some()
        {
            return;
        }
        let is_unaffected = |field: TypeDescriptor| {
            self.catalog.has_stored_order(field)
                && !(kept_types.is_empty() && has_own_order(field.data_type))
        };
        let fields = self.list_fields(value);
        if fields.is_empty() || !fields.into_iter().all(is_unaffected) {
            convert_records(value, &internal::REPLACE_FIELD_TYPES, kept_types);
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
        match self.find_dissimilar_fields(left, right) {
            Some((number, types)) if !self.is_binding_stored_text() => {
                let [left, right] = types.map(|data_type| self.format_type(data_type));
                Err(sql_error!(
                    DATATYPE_MISMATCH,
                    "cannot compare dissimilar column types {left} and {right} at record column {number}"
                ))
            }
            _ => Ok(()),
        }
    }

    /// Precedes the comparison of the first of `operands` with the others. New text must pass
    /// [`Self::check_similar_fields`], so stored text that would not is from an earlier release, and
    /// keeps the comparison of that release. Returns whether it does.
    pub(super) fn prepare_comparison<'e>(
        &self,
        operands: impl IntoIterator<Item = &'e mut Expr>,
    ) -> SqlResult<bool> {
        let mut operands = Vec::from_iter(operands);
        self.check_compared_dates(&operands)?;
        operands.retain(|value| has_records(value.data_type));
        let Some((first, others)) = operands.split_first() else { return Ok(false) };
        let Some(other) =
            others.iter().find(|other| self.find_dissimilar_fields(first, other).is_some())
        else {
            return Ok(false);
        };
        self.check_similar_fields(first, other)?;
        for value in &mut operands {
            convert_records(value, &internal::ERASE_FIELD_TYPES, &[]);
        }
        Ok(true)
    }

    /// Applies [`Self::prepare_comparison`] to the arguments of `call`, if it compares them.
    pub(super) fn prepare_comparing_call(&self, mut call: Expr) -> SqlResult<Expr> {
        self.select_json_path_rule(&mut call);
        if let ExprKind::Call { callee, arguments } = &mut call.kind
            && arguments.iter().any(|argument| has_records(argument.data_type))
            && is_comparing_routine(callee)
            && self.prepare_comparison(arguments)?
            && has_records(call.data_type)
        {
            // A sort of the results needs a total order.
            convert_records(&mut call, &internal::REPLACE_FIELD_TYPES, &[]);
        }
        Ok(call)
    }

    /// Returns the number and the types of the first fields that cannot be compared.
    fn find_dissimilar_fields(&self, left: &Expr, right: &Expr) -> Option<(usize, [Type; 2])> {
        if !has_records(left.data_type) || !has_records(right.data_type) {
            return None;
        }
        let [left, right] = [left, right].map(Expr::skip_relabeling);
        if let Some(elements) = find_arguments(left, &internal::ARRAY) {
            return elements.iter().find_map(|left| self.find_dissimilar_fields(left, right));
        }
        if let Some(elements) = find_arguments(right, &internal::ARRAY) {
            return elements.iter().find_map(|right| self.find_dissimilar_fields(left, right));
        }
        let [left_fields, right_fields] = [left, right].map(|record| self.list_fields(record));
        let mut pairs = left_fields.into_iter().zip(right_fields).enumerate();
        pairs.find_map(|(index, (left_type, right_type))| {
            let types = [left_type.data_type, right_type.data_type];
            if !types[0].is_comparable_field(types[1]) {
                return Some((index + 1, types));
            }
            let [left, right] =
                [(left, left_type), (right, right_type)].map(
                    |(record, field)| match find_arguments(record, &internal::ROW) {
                        Some(fields) => Cow::Borrowed(&fields[index]),
                        None => Cow::Owned(
                            Expr::from_constant(Value::Null, field.data_type).with_type(field),
                        ),
                    },
                );
            self.find_dissimilar_fields(&left, &right)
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
