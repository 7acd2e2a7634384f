//! Conversions to row types, and to arrays of composite types.

use celldb_sql_catalog::{Oid, TypeDescriptor, ValueType};
use celldb_sql_parser::ast;
use celldb_sql_types::{
    CastContext, Category, NO_TYPMOD, SqlError, SqlResult, Type, Value, sql_error,
};

use super::Binder;
use super::call::{create_array, create_record};
use super::recording::RowLiteral;
use crate::environment::CompileContext;
use crate::routine::{Callee, internal};
use crate::tree::{Expr, ExprKind};

impl Binder<'_> {
    /// Casts `value` to `target`, which is the row type of the object `id` or an array of that.
    /// A constructor is converted part by part, and any other value through its text.
    pub(super) fn cast_to_rows(
        &mut self,
        value: Expr,
        id: Oid,
        target: TypeDescriptor,
        context: CastContext,
    ) -> SqlResult<Expr> {
        let source = value.data_type;
        self.parameters.record_row_cast(&value, target);
        if value.get_type() == target {
            return Ok(value);
        }
        if (source != target.data_type || value.nominal_oid.is_some())
            && !matches!(source.get_category(), Category::String | Category::Unknown)
        {
            let source = self.format_type(source);
            return Err(sql_error!(CANNOT_COERCE, "cannot cast type {source} to a row type"));
        }
        if self
            .catalog
            .get_row_columns(id)
            .iter()
            .any(|column| self.catalog.find_type_domain(column.get_type()).is_some())
        {
            return Err(SqlError::unsupported(
                "converting a value to a row type that has a domain",
            ));
        }
        let is_array_constructor =
            value.get_callee().is_some_and(|callee| callee.get_name() == internal::ARRAY.name);
        let value = if is_array_constructor { value } else { self.bind_row_shape(value, id)? };
        let result = match value.kind {
            ExprKind::Call { callee, arguments } if callee.get_name() == internal::ROW.name => {
                self.cast_fields(arguments, id, context)?
            }
            ExprKind::Call { callee, arguments } if callee.get_name() == internal::RECORD.name => {
                self.cast_fields(arguments.into_iter().skip(1).step_by(2).collect(), id, context)?
            }
            ExprKind::Call { callee, arguments } if callee.get_name() == internal::ARRAY.name => {
                let element_type = ValueType::Row(id).describe(self.catalog);
                let elements = arguments
                    .into_iter()
                    .map(|element| self.cast_to_rows(element, id, element_type, context));
                create_array(elements.collect::<SqlResult<_>>()?, source)
            }
            _ => {
                self.record_row_literal(&value, id, target.data_type);
                let callee = Callee::from_builtin(
                    &internal::PARSE_ROWS,
                    vec![Type::Text],
                    vec![target.data_type],
                );
                Expr::from_call(
                    callee.with_options(vec![id.into()]),
                    vec![self.coerce(value, Type::Text)?],
                )
            }
        };
        Ok(result.with_type(target))
    }

    /// Returns the value of `parameter`, which is the text of a value of the row type `target`.
    pub(super) fn parse_row_parameter(
        &mut self,
        parameter: Expr,
        target: TypeDescriptor,
    ) -> SqlResult<Expr> {
        let id = ValueType::from_descriptor(target).get_object_id();
        let id = id.ok_or_else(|| SqlError::internal("a row type has no owner"))?;
        self.cast_to_rows(parameter, id, target, CastContext::Explicit)
    }

    /// Returns whether a column of the type `target` accepts `value`. A parameter that is cast to a row
    /// type is described as `text`, and has that type when its statement is compiled again.
    pub(super) fn is_assignable_to_rows(&self, value: &Expr, target: TypeDescriptor) -> bool {
        value.data_type == Type::Unknown
            || (self.get_variable_priority().is_none() && self.parameters.is_text_parameter(value))
            || (value.data_type == target.data_type
                && value.nominal_oid.is_none_or(|oid| Some(oid) == target.nominal_oid))
    }

    /// Returns the OID of the array of `element`, if that is a composite type.
    pub(super) fn find_composite_array_oid(&self, element: TypeDescriptor) -> Option<Oid> {
        let composite = self.catalog.find_composite(element)?;
        ValueType::CompositeArray(composite.id).describe(self.catalog).nominal_oid
    }

    /// Fails if the `operands` of `construct` have different row types, or if one has a row type and
    /// another is a row constructor without a cast.
    pub(super) fn check_row_types(&self, operands: &[&Expr], construct: &str) -> SqlResult<()> {
        let mut oids = operands.iter().filter_map(|operand| operand.nominal_oid);
        let Some(first_oid) = oids.next().filter(|_| !self.is_binding_stored_text()) else {
            return Ok(());
        };
        if oids.any(|oid| oid != first_oid) {
            return Err(sql_error!(
                CANNOT_COERCE,
                "{construct} could not convert between row types"
            ));
        }
        let is_constructor = |operand: &&Expr| {
            operand.nominal_oid.is_none()
                && operand
                    .get_callee()
                    .is_some_and(|callee| callee.get_name() == internal::ROW.name)
        };
        if operands.iter().any(is_constructor) {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "{construct} cannot match the type record with a row type"
            ));
        }
        Ok(())
    }

    /// Gives each untyped parameter among `fields` the type of its field in the row type of `id`.
    pub(super) fn infer_field_types(&mut self, fields: &[ast::Expr], id: Oid) -> SqlResult<()> {
        let columns = self.catalog.get_row_columns(id);
        for (field, column) in fields.iter().zip(&columns).filter(|_| fields.len() == columns.len())
        {
            if matches!(field.kind, ast::ExprKind::Parameter(_))
                && let parameter = self.bind_expr(field)?
                && parameter.data_type == Type::Unknown
                && self.catalog.find_stored_composite(column.get_type()).is_none()
            {
                self.coerce(parameter, column.data_type)?;
            }
        }
        Ok(())
    }

    /// Records `value` if it is a literal for the row type of `id` that depends on the session.
    fn record_row_literal(&mut self, value: &Expr, id: Oid, target: Type) {
        let Some(text) = value
            .as_constant()
            .and_then(Value::as_str)
            .filter(|_| value.data_type == Type::Unknown)
        else {
            return;
        };
        let field_types =
            self.catalog.get_row_columns(id).iter().map(|column| column.data_type).collect();
        let literal =
            RowLiteral { text: text.to_owned(), field_types, is_array: target != Type::Record };
        let context = CompileContext::new(self.catalog);
        if literal.evaluate_times(&context).is_ok() && context.is_session_dependent() {
            self.findings.usage.has_time_literals = true;
            if let Some(recording) = self.get_recording() {
                recording.row_literals.insert(value.position.0, literal);
            }
        }
    }

    fn cast_fields(&mut self, fields: Vec<Expr>, id: Oid, context: CastContext) -> SqlResult<Expr> {
        let columns = self.catalog.get_row_columns(id);
        if fields.len() != columns.len() {
            let (actual, expected) = (fields.len(), columns.len());
            return Err(sql_error!(
                CANNOT_COERCE,
                "cannot cast a row of {actual} fields to a type of {expected}"
            ));
        }
        let mut values = Vec::new();
        for (mut field, column) in fields.into_iter().zip(&columns) {
            if let Some(composite) = self.catalog.find_stored_composite(column.get_type()) {
                let value = self.cast_to_rows(field, composite.id, column.get_type(), context)?;
                values.push((column.name.as_str(), value));
                continue;
            }
            // The constructor has given `text` to untyped literals and parameters.
            if field.data_type == Type::Text && field.position.0 != 0 {
                field.data_type = Type::Unknown;
            } else if field.data_type == Type::Text
                && matches!(field.kind, ExprKind::Constant(_) | ExprKind::Parameter(_))
            {
                field = self.cast(field, column.data_type, NO_TYPMOD, CastContext::Explicit)?;
            }
            values.push((
                column.name.as_str(),
                self.cast(field, column.data_type, column.type_modifier, context)?,
            ));
        }
        Ok(self.keep_legacy_order(create_record(values.into_iter())))
    }
}
