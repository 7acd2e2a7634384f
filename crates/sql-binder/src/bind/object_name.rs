//! A `regclass` or a similar value is an OID, which only a cast can turn into its name. So one is
//! added wherever such a value would be printed.

use celldb_sql_types::{Category, ResolvedCall, SqlError, SqlResult, Type};

use super::Binder;
use super::call::{create_internal_call, get_types};
use crate::routine::internal::{self, is_object_name};
use crate::tree::{Expr, ExprKind};

pub fn create_object_field_error() -> SqlError {
    SqlError::unsupported("printing a record with a field of type regclass or a similar type")
}

pub(super) fn has_records(data_type: Type) -> bool {
    data_type.get_element_type().unwrap_or(data_type) == Type::Record
}

impl Binder<'_> {
    fn has_object_field(&self, value: &Expr) -> bool {
        value.data_type == Type::Record
            && self
                .find_record_fields(value)
                .iter()
                .any(|(_, field)| is_object_name(field.data_type))
    }

    /// Counts `record`, which the statement constructs, until [`Binder::name_fields`] converts it.
    pub(super) fn track_record(&mut self, record: Expr) -> Expr {
        self.object_record_count += usize::from(self.has_object_field(&record));
        self.keep_legacy_order(record)
    }

    /// Fails if a value of `data_type` may hold a record whose fields have not been converted.
    pub(super) fn check_printable(&self, data_type: Type) -> SqlResult<()> {
        if self.object_record_count > 0 && has_records(data_type) {
            return Err(create_object_field_error());
        }
        Ok(())
    }

    /// Converts the arguments that `resolved` prints as text or as JSON. Returns whether a type has
    /// changed, so that the call must be resolved again.
    pub(super) fn name_printed_arguments(
        &mut self,
        arguments: &mut [Expr],
        resolved: &ResolvedCall,
    ) -> SqlResult<bool> {
        let is_json = matches!(resolved.result_type, Type::Json | Type::Jsonb);
        let is_oid = |argument: &Expr| {
            let element_type = argument.data_type.get_element_type().unwrap_or(argument.data_type);
            is_json && matches!(element_type, Type::Oid | Type::Xid8)
        };
        let is_vector =
            |argument: &Expr| is_json && argument.data_type.get_vector_element_type().is_some();
        let is_printable = |argument: &Expr| {
            is_oid(argument)
                || is_vector(argument)
                || has_records(argument.data_type)
                || is_object_name(argument.data_type)
        };
        if !matches!(resolved.result_type, Type::Text | Type::Json | Type::Jsonb)
            || !arguments.iter().any(is_printable)
        {
            return Ok(false);
        }
        let (old_types, declared_types) = (get_types(arguments), resolved.function.parameter_types);
        for (index, argument) in arguments.iter_mut().enumerate() {
            let declared_type = declared_types.get(index).or(declared_types.last());
            if declared_type.is_some_and(|declared| declared.get_category() == Category::Pseudo) {
                if is_vector(argument) {
                    *argument = self.convert_vector(argument.take())?;
                }
                // In JSON an OID or a transaction id is a string.
                *argument = match is_oid(argument) {
                    true => self.print_identifiers(argument.take())?,
                    false => self.name_objects(argument.take())?,
                };
            }
        }
        Ok(get_types(arguments) != old_types)
    }

    fn name_objects(&mut self, value: Expr) -> SqlResult<Expr> {
        if is_object_name(value.data_type) {
            self.print_identifiers(value)
        } else {
            self.name_fields(value)
        }
    }

    fn print_identifiers(&mut self, value: Expr) -> SqlResult<Expr> {
        match value.data_type {
            Type::Array(_) => self.coerce(value, Type::TEXT_ARRAY),
            _ => self.coerce(value, Type::Text),
        }
    }

    /// Converts the fields of `value` if that is a record.
    pub(super) fn name_fields(&mut self, value: Expr) -> SqlResult<Expr> {
        if !self.has_object_field(&value) {
            return self.check_printable(value.data_type).map(|()| value);
        }
        let whole_row_source = self.find_whole_row_source(&value);
        let builtin = [&internal::RECORD, &internal::ROW].into_iter().find(|builtin| {
            value.get_callee().is_some_and(|callee| callee.get_name() == builtin.name)
        });
        let (Some(builtin), ExprKind::Call { arguments, .. }) = (builtin, value.kind) else {
            return Err(create_object_field_error());
        };
        self.object_record_count = self.object_record_count.saturating_sub(1);
        let fields = arguments
            .into_iter()
            .map(|field| self.name_objects(field))
            .collect::<SqlResult<_>>()?;
        let record = Expr {
            nominal_oid: value.nominal_oid,
            ..create_internal_call(builtin, fields, Type::Record)
        };
        if let Some(source) = whole_row_source {
            self.record_whole_row(source, &record);
        }
        Ok(record)
    }
}
