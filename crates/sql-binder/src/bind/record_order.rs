//! The order of records. A record does not carry the types of its fields, so one with an enum or a
//! `char(n)` is compared through a key in which those fields sort as plain values.

use celldb_sql_catalog::{TypeDescriptor, get_row_type_owner};
use celldb_sql_types::{NO_TYPMOD, SqlError, SqlResult, Type, Value, sql_error};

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
            || self.is_printing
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

    /// Fails if two of `values`, or two rows of one, may have `char(n)` fields that differ only in
    /// their padding. Without an order key, those would count as different.
    pub(super) fn check_equal_padding<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expr>,
    ) -> SqlResult<()> {
        let mut lengths: Vec<_> = values
            .into_iter()
            .filter(|value| has_records(value.data_type) && !self.bindings.has_legacy_comparisons)
            .map(|value| self.list_char_lengths(value))
            .filter(|lengths| !lengths.is_empty())
            .collect();
        lengths.dedup();
        if self.is_printing || (lengths.len() <= 1 && !lengths.concat().contains(&NO_TYPMOD)) {
            return Ok(());
        }
        Err(SqlError::unsupported("this comparison of records with a char field of varying length")
            .with_hint("Cast the field to text, or compare the fields."))
    }

    /// Returns the type modifiers of the `char(n)` fields of `value`, nested ones included.
    fn list_char_lengths(&self, value: &Expr) -> Vec<i32> {
        let list_operand_lengths = || {
            value
                .get_operands()
                .into_iter()
                .flat_map(|field| self.list_char_lengths(field))
                .collect()
        };
        match value.get_callee().map(Callee::get_name) {
            // The key trims the fields of its operand, and not those of a nested record.
            Some(name) if name == internal::ORDER_KEY.name => {
                let record = value.get_operands()[0];
                match record
                    .get_callee()
                    .is_some_and(|callee| callee.get_name() == internal::ROW.name)
                {
                    true => (record.get_operands().into_iter())
                        .filter(|field| has_records(field.data_type))
                        .flat_map(|field| self.list_char_lengths(field))
                        .collect(),
                    false => Vec::new(),
                }
            }
            Some(name) if name == internal::ROW.name || name == internal::RECORD.name => {
                list_operand_lengths()
            }
            _ if value.data_type == Type::Record => (self.find_record_fields(value).into_iter())
                .flat_map(|(_, field)| self.list_type_lengths(field))
                .collect(),
            _ => self.list_type_lengths(value.get_type()),
        }
    }

    fn list_type_lengths(&self, descriptor: TypeDescriptor) -> Vec<i32> {
        let TypeDescriptor { data_type, type_modifier, nominal_oid } = descriptor;
        let owner_id = match self.catalog.find_element_composite(descriptor) {
            Some(composite) => Some(composite.id),
            None => nominal_oid.filter(|_| data_type == Type::Record).map(get_row_type_owner),
        };
        let is_char = data_type.get_element_type().unwrap_or(data_type) == Type::Bpchar;
        let columns = owner_id.into_iter().flat_map(|id| self.catalog.get_row_columns(id));
        let nested = columns.flat_map(|column| self.list_type_lengths(column.get_type()));
        nested.chain(is_char.then_some(type_modifier)).collect()
    }

    /// Fails if `left` and `right` are records with fields whose values cannot be compared.
    pub(super) fn check_similar_fields(&self, left: &Expr, right: &Expr) -> SqlResult<()> {
        if left.data_type != Type::Record || self.is_binding_stored_text() {
            return Ok(());
        }
        let pairs = self.list_field_types(left).into_iter().zip(self.list_field_types(right));
        let is_dissimilar =
            |(_, (left, right)): &(_, (Type, Type))| left.get_category() != right.get_category();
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

    /// Returns the types of the fields of `value`, if their order depends on them.
    pub(super) fn find_ordering_types(&self, value: &Expr) -> Option<Vec<Type>> {
        let types = self.list_field_types(value);
        let needs_type = |data_type: &Type| {
            matches!(
                data_type.get_element_type().unwrap_or(*data_type),
                Type::Enum(_) | Type::Bpchar | Type::Citext | Type::AsciiCitext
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
        self.check_similar_fields(&left, &right)?;
        let (left, right) =
            match (self.find_ordering_types(&left), self.find_ordering_types(&right)) {
                (Some(left_types), Some(right_types)) if left_types == right_types => {
                    (self.create_order_key(left), self.create_order_key(right))
                }
                _ => (left, right),
            };
        self.check_equal_padding([&left, &right])?;
        Ok((left, right))
    }
}
