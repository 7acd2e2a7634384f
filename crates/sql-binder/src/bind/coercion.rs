//! Casts, typing of literals and parameters, and constant folding.

use std::sync::Arc;

use celldb_sql_catalog::{Column, TypeDescriptor};
use celldb_sql_types::{
    Cast, CastContext, Category, NO_TYPMOD, ResolvedCall, SqlError, SqlResult, Type, Value,
    Volatility, cast_value, count_steps, find_cast, select_common_type, sql_error,
};

use super::object_name::has_records;
use super::{Binder, Clause, check_not_row_identifier};
use crate::environment::CompileContext;
use crate::routine::internal::{self, is_object_name};
use crate::routine::{Callee, Routine};
use crate::system_catalog;
use crate::tree::{Expr, ExprKind};

/// A larger result is computed at run time, so that a short statement has a small plan.
const MAX_FOLDED_BYTES: usize = 4096;

/// Like [`find_cast`], with the casts that need the catalog.
fn find_any_cast(source: Type, target: Type) -> Option<Cast> {
    let create =
        |context| Some(Cast { context, volatility: Volatility::Stable, is_relabel: false });
    let is_string = |data_type: Type| data_type.get_category() == Category::String;
    match (source, target) {
        _ if source == target => {
            let (context, volatility) = (CastContext::Implicit, Volatility::Immutable);
            Some(Cast { context, volatility, is_relabel: true })
        }
        (Type::Unknown, _) | (Type::Text | Type::Varchar, Type::Regclass) => {
            create(CastContext::Implicit)
        }
        _ if is_string(source) && is_object_name(target) => create(CastContext::Explicit),
        _ if is_object_name(source) && is_string(target) => create(CastContext::Assignment),
        // The stored form is the same, but values in memory differ.
        (Type::Float4, Type::Float8) => {
            find_cast(source, target).map(|cast| Cast { is_relabel: false, ..cast })
        }
        _ => find_cast(source, target),
    }
}

fn can_cast(source: Type, target: Type, context: CastContext) -> bool {
    find_any_cast(source, target).is_some_and(|cast| cast.context <= context)
}

impl Binder<'_> {
    /// Casts `expr` to a type that operator or function resolution has chosen.
    pub(super) fn coerce(&mut self, expr: Expr, target: Type) -> SqlResult<Expr> {
        self.cast(expr, target, NO_TYPMOD, CastContext::Assignment)
    }

    /// Converts an `int2vector` or an `oidvector` to an array, whose first index is 1.
    pub(super) fn convert_vector(&mut self, expr: Expr) -> SqlResult<Expr> {
        match expr.data_type.get_vector_element_type().and_then(Type::get_array_type) {
            Some(array_type) => self.coerce(expr, array_type),
            None => Ok(expr),
        }
    }

    pub(super) fn coerce_all(
        &mut self,
        exprs: Vec<Expr>,
        targets: &[Type],
    ) -> SqlResult<Vec<Expr>> {
        exprs.into_iter().zip(targets).map(|(expr, &target)| self.coerce(expr, target)).collect()
    }

    /// Casts the arguments of a function. One of type `"any"` gives a parameter no type.
    pub(super) fn coerce_arguments(
        &mut self,
        arguments: Vec<Expr>,
        resolved: &ResolvedCall,
    ) -> SqlResult<Vec<Expr>> {
        let declared_types = resolved.function.parameter_types;
        for (index, argument) in arguments.iter().enumerate() {
            if let (ExprKind::Parameter(parameter_index), Type::Unknown) =
                (&argument.kind, argument.data_type)
                && declared_types.get(index).or(declared_types.last()) == Some(&Type::Any)
            {
                self.parameters.require_literal(*parameter_index)?;
            }
        }
        let arguments = self.apply_element_modifier(arguments, resolved)?;
        let arguments = self.coerce_all(arguments, &resolved.argument_types)?;
        self.align_padding(resolved.function.name, arguments)
    }

    /// The searches of arrays compare bytes, so their `char(n)` arguments must have equal padding.
    pub(super) fn align_padding(
        &mut self,
        name: &str,
        mut arguments: Vec<Expr>,
    ) -> SqlResult<Vec<Expr>> {
        let has_char = |value: &Expr| {
            value.data_type.get_element_type().unwrap_or(value.data_type) == Type::Bpchar
        };
        let [array, target, ..] = &mut arguments[..] else { return Ok(arguments) };
        if array.data_type.get_element_type().is_some_and(Type::is_citext)
            && matches!(
                name,
                "@>" | "<@"
                    | "&&"
                    | "array_position"
                    | "array_positions"
                    | "array_remove"
                    | "array_replace"
            )
        {
            return Err(SqlError::unsupported(format_args!("{name} on an array of citext")));
        }
        if !has_char(array) || !has_char(target) || self.bindings.has_legacy_comparisons {
            return Ok(arguments);
        }
        if matches!(name, "@>" | "<@" | "&&" | "array_position" | "array_positions") {
            for value in [array, target] {
                let text_type =
                    if value.data_type == Type::Bpchar { Type::Text } else { Type::TEXT_ARRAY };
                let (char_type, trimmed) = (value.data_type, self.coerce(value.take(), text_type)?);
                *value = self.coerce(trimmed, char_type)?;
            }
        } else if matches!(name, "array_remove" | "array_replace")
            && array.type_modifier != NO_TYPMOD
        {
            // The result keeps the padding. An explicit cast would truncate a longer value.
            let callee =
                Callee::from_builtin(&internal::PAD, vec![Type::Bpchar], vec![Type::Bpchar]);
            *target = Expr::from_call(
                callee.with_options(vec![array.type_modifier.into()]),
                vec![target.take()],
            );
        }
        Ok(arguments)
    }

    /// Gives an untyped literal or parameter the type `text`.
    pub(super) fn resolve_unknown(&mut self, expr: Expr) -> SqlResult<Expr> {
        if expr.data_type == Type::Unknown { self.coerce(expr, Type::Text) } else { Ok(expr) }
    }

    /// Casts the argument of `construct`, such as `WHERE` or `LIMIT`, to the type that it needs.
    pub(super) fn coerce_argument(
        &mut self,
        expr: Expr,
        target: Type,
        construct: &str,
    ) -> SqlResult<Expr> {
        if !can_cast(expr.data_type, target, CastContext::Assignment) {
            let source = self.format_type(expr.data_type);
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "argument of {construct} must be type {target}, not type {source}"
            ));
        }
        self.coerce(expr, target)
    }

    /// Casts `expr` for storage in `column`.
    pub fn coerce_to_column(&mut self, expr: Expr, column: &Column) -> SqlResult<Expr> {
        if let Some(composite) = self.catalog.find_stored_composite(column.get_type())
            && self.is_assignable_to_rows(&expr, column.get_type())
        {
            return self.cast_to_rows(
                expr,
                composite.id,
                column.get_type(),
                CastContext::Assignment,
            );
        }
        if has_records(column.data_type) && column.domain_id.is_some()
            || !can_cast(expr.data_type, column.data_type, CastContext::Assignment)
        {
            let (source, target) =
                (self.format_type(expr.data_type), self.format_type(column.data_type));
            let name = &column.name;
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "column \"{name}\" is of type {target} but expression is of type {source}"
            )
            .with_hint("You will need to rewrite or cast the expression."));
        }
        self.parameters.infer_domain(&expr, column.get_type())?;
        self.cast(expr, column.data_type, column.type_modifier, CastContext::Assignment)
    }

    /// Fails if a comparison would cast a constant date among `operands` to a timestamp that cannot
    /// represent it. PostgreSQL compares them without a cast.
    pub(super) fn check_compared_dates(&self, operands: &[&mut Expr]) -> SqlResult<()> {
        let is_timestamp =
            |value: &&mut Expr| matches!(value.data_type, Type::Timestamp | Type::Timestamptz);
        let is_too_late = |value: &&mut Expr| {
            let date =
                if let ExprKind::Cast { operand, .. } = &value.kind { &**operand } else { value };
            matches!(date.as_constant(), Some(date @ Value::Date(_))
                if cast_value(date.clone(), Type::Date, Type::Timestamp, &CompileContext::new(self.catalog)).is_err())
        };
        if operands.iter().any(is_timestamp)
            && operands.iter().any(is_too_late)
            && !self.is_binding_stored_text()
        {
            return Err(SqlError::unsupported(
                "comparing a timestamp with a date after the year 294276",
            ));
        }
        Ok(())
    }

    /// Casts `exprs` to their common type.
    pub(super) fn unify(
        &mut self,
        exprs: &mut [&mut Expr],
        construct: &str,
    ) -> SqlResult<TypeDescriptor> {
        let types: Vec<_> = exprs.iter().map(|expr| expr.data_type).collect();
        let common_type = select_common_type(&types, construct)?;
        if has_records(common_type) {
            self.check_row_types(&Vec::from_iter(exprs.iter().map(|expr| &**expr)), construct)?;
        }
        for expr in exprs.iter_mut() {
            **expr = self.cast(expr.take(), common_type, NO_TYPMOD, CastContext::Implicit)?;
        }
        // An untyped null takes the row type of the other operands, but not their domain.
        let is_relevant =
            |(_, data_type): &(_, Type)| (common_type, *data_type) != (Type::Record, Type::Unknown);
        let operands = exprs.iter().zip(types).filter(is_relevant).map(|(expr, _)| expr.get_type());
        Ok(TypeDescriptor::select_common(common_type, operands))
    }

    pub(super) fn cast(
        &mut self,
        expr: Expr,
        target: Type,
        type_modifier: i32,
        context: CastContext,
    ) -> SqlResult<Expr> {
        count_steps(1)?;
        let is_explicit = context == CastContext::Explicit;
        if expr.data_type != target {
            [expr.data_type, target].into_iter().try_for_each(check_not_row_identifier)?;
        }
        let expr =
            if target.get_category() == Category::String { self.name_fields(expr)? } else { expr };
        let operand = self.assign_type(expr, target)?;
        let source = operand.data_type;
        let keeps_modifier = type_modifier == NO_TYPMOD
            || (source, operand.type_modifier) == (target, type_modifier);
        if source == target
            && keeps_modifier
            && (!is_explicit || type_modifier == operand.type_modifier)
        {
            return Ok(Expr {
                nominal_oid: operand.nominal_oid.filter(|_| !is_explicit),
                ..operand
            });
        }
        let Some(cast) = find_any_cast(source, target).filter(|cast| cast.context <= context)
        else {
            let is_valid = is_explicit && is_unsupported_cast(source, target);
            let (source, target) = (self.format_type(source), self.format_type(target));
            return Err(match is_valid {
                true => SqlError::unsupported(format!("a cast from {source} to {target}")),
                false => sql_error!(CANNOT_COERCE, "cannot cast type {source} to {target}"),
            });
        };
        let callee = (!cast.is_relabel || !keeps_modifier).then(|| {
            let has_name = is_object_name(source) || is_object_name(target);
            let builtin = if has_name { &internal::CAST_OBJECT_NAME } else { &internal::CAST };
            let callee = Callee::from_builtin(builtin, vec![source], vec![target]);
            let options = vec![type_modifier.into(), (is_explicit && !keeps_modifier).into()];
            Arc::new(Callee { volatility: cast.volatility, options, ..callee })
        });
        let kind = ExprKind::Cast { operand: Box::new(operand), callee };
        Ok(self.fold(Expr::new(kind, target).with_type_modifier(type_modifier)))
    }

    /// Gives an untyped literal or parameter the type `target`. A literal whose value depends on
    /// the session is checked, and stays untyped so that each execution converts it.
    fn assign_type(&mut self, expr: Expr, target: Type) -> SqlResult<Expr> {
        if expr.data_type != Type::Unknown || target == Type::Unknown {
            return Ok(expr);
        }
        if let Some(Value::Text(text)) = expr.as_constant() {
            self.record_literal(text, target, expr.position)?;
        }
        let value = match &expr.kind {
            ExprKind::Parameter(index) => return self.parameters.infer_type(*index, target),
            ExprKind::Constant(Value::Null) => Value::Null,
            ExprKind::Constant(Value::Text(name))
                if target.is_object_id() && target != Type::Oid =>
            {
                let oid = match self.checks_qualifiers() {
                    true => system_catalog::parse_object_name(name, target, self.catalog)?,
                    false => system_catalog::parse_stored_name(name, target, self.catalog)?,
                };
                self.findings.usage.object_ids.insert(oid);
                Value::Int(oid.into())
            }
            ExprKind::Constant(_) if is_object_name(target) => return Ok(expr),
            ExprKind::Constant(text) => {
                let context = CompileContext::new(self.catalog);
                let value = cast_value(text.clone(), Type::Unknown, target, &context)?;
                if context.is_session_dependent() {
                    self.findings.usage.has_time_literals = true;
                    return Ok(expr);
                }
                value
            }
            _ => return Ok(expr),
        };
        Ok(Expr::from_constant(value, target))
    }

    /// Replaces a cast or an immutable call by its result if the operands are constants.
    pub(super) fn fold(&mut self, expr: Expr) -> Expr {
        let context = CompileContext::new(self.catalog);
        if let Some(Ok(value)) = compute_constant(&expr, &context)
            && !context.is_session_dependent()
            && value.get_size() <= MAX_FOLDED_BYTES
        {
            return Expr { kind: ExprKind::Constant(value), ..expr };
        }
        self.probe_call(&expr);
        let is_input = |operand: &&Expr| {
            matches!(operand.skip_relabeling().kind, ExprKind::Constant(_) | ExprKind::Parameter(_))
        };
        // An insert computes these values first anyway.
        let may_be_skipped = self.scopes.last().is_some_and(|scope| scope.clause != Clause::Values);
        if may_be_skipped
            && self.conditional_depth == 0
            && expr.get_callee().is_some_and(|callee| {
                callee.volatility == Volatility::Immutable && !callee.returns_set()
            })
            && expr.get_operands().iter().all(is_input)
        {
            self.findings.eager_calls.push(expr.clone());
        }
        expr
    }
}

fn compute_constant(expr: &Expr, context: &CompileContext) -> Option<SqlResult<Value>> {
    match &expr.kind {
        ExprKind::Cast { operand, callee: None, .. } => operand.as_constant().cloned().map(Ok),
        ExprKind::Cast { operand, callee: Some(callee) } => {
            let (value, source, target) =
                (operand.as_constant()?, operand.data_type, expr.data_type);
            if is_object_name(source) || is_object_name(target) {
                return None;
            }
            let value = cast_value(value.clone(), source, target, context);
            Some(value.and_then(|value| internal::apply_cast_modifier(callee, value)))
        }
        ExprKind::Call { callee, arguments }
            if callee.volatility == Volatility::Immutable && !callee.returns_set() =>
        {
            let arguments = arguments.iter().map(|argument| argument.as_constant().cloned());
            let arguments = arguments.collect::<Option<Vec<_>>>()?;
            match callee.routine {
                Routine::Function(function) | Routine::Operator(function) => {
                    Some(function.call(&arguments, context))
                }
                _ => None,
            }
        }
        _ => None,
    }
}

/// Checks that values of `data_type` can be sorted and grouped.
pub(super) fn check_comparable(data_type: Type) -> SqlResult<()> {
    if data_type.is_comparable() {
        return Ok(());
    }
    Err(sql_error!(
        UNDEFINED_FUNCTION,
        "could not identify a comparison operator for type {data_type}"
    ))
}

/// Returns whether only PostgreSQL converts `source` to `target`, given that celldb does not.
fn is_unsupported_cast(source: Type, target: Type) -> bool {
    matches!(
        (source, target),
        (Type::Numeric, Type::PgLsn)
            | (Type::Int2Vector | Type::OidVector, Type::Array(_))
            | (Type::Array(_), Type::Int2Vector | Type::OidVector)
    )
}
