//! Resolution of function calls.

use celldb_sql_catalog::{BoundCall, PUBLIC_SCHEMA, SYSTEM_SCHEMA, get_row_type_owner};
use celldb_sql_parser::ast::{self, Literal};
use celldb_sql_types::{
    CastContext, Implementation, NO_TYPMOD, ResolvedCall, SqlError, SqlResult, Type, Value,
    Volatility, resolve_function, select_overload, sql_error,
};

use super::citext_use::CITEXT_AGGREGATES;
use super::record::select_field;
use super::{Binder, Clause};
use crate::routine::enumeration::resolve_enum_function;
use crate::routine::{Builtin, Callee, Routine, internal, list_session_functions};
use crate::system_catalog;
use crate::tree::Expr;

/// The functions that accept named arguments. An omitted argument is zero.
const NAMED_PARAMETERS: &[(&str, &[&str])] =
    &[("make_interval", &["years", "months", "weeks", "days", "hours", "mins", "secs"])];

const HYPOTHETICAL_SET_AGGREGATES: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

pub(super) fn get_types(exprs: &[Expr]) -> Vec<Type> {
    exprs.iter().map(|expr| expr.data_type).collect()
}

pub(super) fn create_internal_call(
    builtin: &'static Builtin,
    arguments: Vec<Expr>,
    result_type: Type,
) -> Expr {
    Expr::from_call(
        Callee::from_builtin(builtin, get_types(&arguments), vec![result_type]),
        arguments,
    )
}

pub(super) fn create_array(elements: Vec<Expr>, array_type: Type) -> Expr {
    create_internal_call(&internal::ARRAY, elements, array_type)
}

pub(super) fn create_record<'a>(fields: impl Iterator<Item = (&'a str, Expr)>) -> Expr {
    let create_name = |name: &str| Expr::from_constant(Value::Text(name.to_owned()), Type::Text);
    let arguments = fields.flat_map(|(name, value)| [create_name(name), value]).collect();
    create_internal_call(&internal::RECORD, arguments, Type::Record)
}

enum Resolution {
    /// A function of this crate.
    Local(Callee),
    Library(ResolvedCall),
    /// A type name used as a function, as in `date(created_at)`.
    Cast(Type),
}

fn resolve(name: &str, types: &[Type]) -> SqlResult<Resolution> {
    if let Some(callee) = resolve_enum_function(name, types) {
        return Ok(Resolution::Local(callee));
    }
    let session_functions =
        list_session_functions().filter(|function| function.builtin.name == name);
    let session_callees = session_functions.flat_map(|function| {
        function.signatures.iter().map(|signature| {
            let result_types = match crate::routine::get_built_in_columns(name) {
                [] => vec![function.result_type],
                columns => columns.iter().map(|&(_, data_type)| data_type).collect(),
            };
            Callee::from_builtin(&function.builtin, signature.to_vec(), result_types)
        })
    });
    let catalog_callees = system_catalog::find_functions(name).map(|function| Callee {
        routine: Routine::Catalog(function),
        argument_types: function.parameter_types.to_vec(),
        result_types: vec![function.result_type],
        options: Vec::new(),
        volatility: Volatility::Stable,
    });
    let mut callees: Vec<_> = session_callees.chain(catalog_callees).collect();
    if !callees.is_empty() {
        let signatures: Vec<_> = callees.iter().map(|callee| &callee.argument_types[..]).collect();
        let index = select_overload(&signatures, types)
            .ok_or_else(|| create_undefined_error(name, types))?;
        return Ok(Resolution::Local(callees.swap_remove(index)));
    }
    resolve_function(name, types).map(Resolution::Library).or_else(|error| {
        Type::from_name(name).filter(|_| types.len() == 1).map(Resolution::Cast).ok_or(error)
    })
}

/// Returns the parameter types of the built-in function that accepts arguments of `types`.
pub fn find_built_in_signature(name: &str, types: &[Type]) -> Option<Vec<Type>> {
    match resolve(name, types).ok()? {
        Resolution::Local(callee) => Some(callee.argument_types),
        Resolution::Library(resolved) => Some(resolved.argument_types),
        Resolution::Cast(_) => None,
    }
}

/// Like [`find_built_in_signature`], but a polymorphic parameter keeps its pseudo-type.
pub fn find_declared_signature(name: &str, types: &[Type]) -> Option<Vec<Type>> {
    let Resolution::Library(ResolvedCall { function, .. }) = resolve(name, types).ok()? else {
        return find_built_in_signature(name, types);
    };
    let repeated_type = function.parameter_types.last().into_iter().cycle();
    Some(function.parameter_types.iter().chain(repeated_type).take(types.len()).copied().collect())
}

pub(super) fn create_undefined_error(name: &str, types: &[Type]) -> SqlError {
    let types: Vec<_> = types.iter().map(Type::to_string).collect();
    sql_error!(UNDEFINED_FUNCTION, "function {name}({}) does not exist", types.join(", "))
}

impl Binder<'_> {
    pub(super) fn bind_call(&mut self, call: &ast::FunctionCall) -> SqlResult<Expr> {
        if let Some(expr) = self.bind_user_call(call)? {
            return Ok(expr);
        }
        let arguments = self.bind_arguments(call)?;
        self.bind_built_in_call(call, arguments)
    }

    /// Returns the enum that `call` names, if it has one plain argument and is no built-in function.
    fn find_cast_target(&self, call: &ast::FunctionCall, arguments: &[Expr]) -> Option<Type> {
        let types = get_types(arguments);
        let is_cast =
            matches!(types[..], [Type::Unknown | Type::Text | Type::Varchar | Type::Enum(_)])
                && check_plain_call(call).is_ok()
                && find_built_in_signature(&call.name.name, &types).is_none();
        Some(Type::Enum(is_cast.then(|| self.catalog.find_type(&call.name))??.as_enum()?.id))
    }

    pub(super) fn bind_built_in_call(
        &mut self,
        call: &ast::FunctionCall,
        mut arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        let name = call.name.name.as_str();
        if call.is_variadic {
            return Err(SqlError::unsupported(format!("VARIADIC in this call of {name}")));
        }
        self.catalog.check_schema_exists(&call.name)?;
        if let Some(target) = self.find_cast_target(call, &arguments) {
            self.check_type_name(&call.name)?;
            if self.get_recording().is_some() {
                return Err(SqlError::unsupported(
                    "a cast that is written as a call in a stored definition",
                ));
            }
            return self.apply_resolution(Resolution::Cast(target), arguments);
        }
        let is_citext_aggregate = call.name.schema.as_deref() == Some(PUBLIC_SCHEMA)
            && CITEXT_AGGREGATES.contains(&name)
            && matches!(&arguments[..], [argument] if argument.data_type.is_citext());
        if !is_citext_aggregate
            && !matches!(
                call.name.schema.as_deref(),
                None | Some(SYSTEM_SCHEMA | "information_schema")
            )
        {
            return Err(create_undefined_error(&call.name.to_string(), &get_types(&arguments)));
        }
        if let Some(field) = self.bind_field_call(call, &mut arguments) {
            return Ok(field);
        }
        if call.name.schema.is_none() {
            self.record_call(call.name.position, BoundCall::BuiltIn);
            let types = get_types(&arguments);
            self.findings.usage.has_converted_arguments |=
                !call.is_star && find_built_in_signature(name, &types) != Some(types);
        }
        if name == "pg_typeof" && arguments.len() == 1 {
            return self.bind_type_of(arguments);
        }
        if (name, arguments.len()) == ("_pg_expandarray", 1) {
            return self.bind_array_expansion(arguments.swap_remove(0));
        }
        if HYPOTHETICAL_SET_AGGREGATES.contains(&name) && !call.within_group.is_empty() {
            return Err(SqlError::unsupported(format!("{name} with WITHIN GROUP")));
        }
        for key in &call.within_group {
            arguments.push(self.bind_expr(&key.expr)?);
        }
        if (name, call.is_star) == ("count", true) {
            return self.bind_row_count(call);
        }
        let mut resolution = resolve(name, &get_types(&arguments))?;
        if let Resolution::Library(resolved) = &resolution
            && self.name_printed_arguments(&mut arguments, resolved)?
        {
            resolution = resolve(name, &get_types(&arguments))?;
        }
        match resolution {
            Resolution::Library(resolved)
                if !matches!(
                    resolved.function.implementation,
                    Implementation::Scalar(_) | Implementation::Set { .. }
                ) =>
            {
                self.bind_aggregate(call, resolved, arguments)
            }
            resolution => {
                check_plain_call(call)?;
                self.apply_resolution(resolution, arguments)
            }
        }
    }

    /// Binds `name(row)` as `(row).name`, unless a function of that name accepts the row.
    fn bind_field_call(
        &mut self,
        call: &ast::FunctionCall,
        arguments: &mut Vec<Expr>,
    ) -> Option<Expr> {
        let ast::QualifiedName { schema: None, name, position, .. } = &call.name else {
            return None;
        };
        let [record @ Expr { data_type: Type::Record, .. }] = &arguments[..] else { return None };
        if check_plain_call(call).is_err()
            || self.bindings.calls.contains_key(&position.0)
            || find_built_in_signature(name, &[Type::Record]).is_some()
        {
            return None;
        }
        let name =
            self.bind_field_name(record.nominal_oid.map(get_row_type_owner), name, *position);
        let fields = self.find_record_fields(record);
        let index = fields.iter().position(|(field_name, _)| field_name == name)?;
        Some(select_field(arguments.pop()?, index, fields[index].1))
    }

    fn bind_type_of(&self, arguments: Vec<Expr>) -> SqlResult<Expr> {
        let descriptor = arguments[0].get_type();
        if self.may_be_nominal_array(descriptor) {
            return Err(SqlError::unsupported(
                "pg_typeof in a statement that builds an array of a domain or a row type",
            ));
        }
        let callee =
            Callee::from_builtin(&internal::TYPE_OF, get_types(&arguments), vec![Type::Regtype]);
        Ok(Expr::from_call(
            callee.with_options(Vec::from_iter(descriptor.nominal_oid.map(i64::from))),
            arguments,
        ))
    }

    /// Binds `information_schema._pg_expandarray`, with which JDBC lists the columns of keys.
    fn bind_array_expansion(&mut self, array: Expr) -> SqlResult<Expr> {
        let array = self.convert_vector(array)?;
        let element_type = resolve_function("unnest", &[array.data_type])?.result_type;
        let callee = Callee::from_builtin(
            &internal::NUMBER_ELEMENTS,
            vec![array.data_type],
            vec![element_type, Type::Int4],
        );
        self.check_set_call_position(&callee)?;
        Ok(Expr::from_call(callee, vec![array]))
    }

    /// Binds the arguments, and moves the named ones to their positions.
    pub(super) fn bind_arguments(&mut self, call: &ast::FunctionCall) -> SqlResult<Vec<Expr>> {
        let mut arguments = self.bind_exprs(&call.arguments)?;
        let function_name = &call.name.name;
        let Some((_, names)) = NAMED_PARAMETERS.iter().find(|(name, _)| name == function_name)
        else {
            if !call.named_arguments.is_empty() {
                return Err(SqlError::unsupported(format!("a named argument of {function_name}")));
            }
            return Ok(arguments);
        };
        let zero = ast::Expr {
            kind: ast::ExprKind::Literal(Literal::Integer(0)),
            position: call.name.position,
        };
        let mut used_count = 0;
        for parameter_name in names.iter().skip(arguments.len()) {
            let argument = call.named_arguments.iter().find(|(name, _)| name == parameter_name);
            used_count += usize::from(argument.is_some());
            arguments.push(self.bind_expr(argument.map_or(&zero, |(_, value)| value))?);
        }
        if used_count != call.named_arguments.len() {
            return Err(sql_error!(
                UNDEFINED_FUNCTION,
                "function {function_name} has no such named parameters"
            ));
        }
        Ok(arguments)
    }

    /// Calls the scalar or set-returning function `name`.
    pub(super) fn apply_function(&mut self, name: &str, arguments: Vec<Expr>) -> SqlResult<Expr> {
        let resolution = resolve(name, &get_types(&arguments))?;
        self.apply_resolution(resolution, arguments)
    }

    fn apply_resolution(
        &mut self,
        resolution: Resolution,
        mut arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        let (callee, arguments) = match resolution {
            Resolution::Local(callee) => {
                let arguments = self.coerce_all(arguments, &callee.argument_types)?;
                (callee, arguments)
            }
            Resolution::Library(mut resolved) => {
                let arguments = self.coerce_arguments(arguments, &resolved)?;
                if resolved.result_type.get_element_type() == Some(Type::Bpchar)
                    && !self.bindings.has_legacy_comparisons
                {
                    resolved.function = celldb_sql_types::select_char_variant(resolved.function);
                }
                (Callee::from_resolved(Routine::Function, resolved), arguments)
            }
            Resolution::Cast(target) => {
                return self.cast(
                    arguments.swap_remove(0),
                    target,
                    NO_TYPMOD,
                    CastContext::Explicit,
                );
            }
        };
        self.check_set_call_position(&callee)?;
        Ok(self.fold(self.prepare_comparing_call(Expr::from_call(callee, arguments))?))
    }

    pub(super) fn check_set_call_position(&self, callee: &Callee) -> SqlResult<()> {
        let clause = self.get_scope().clause;
        if callee.returns_set()
            && !matches!(clause, Clause::Projection | Clause::GroupBy | Clause::FromFunction)
        {
            return Err(SqlError::unsupported(format!(
                "a set-returning function in {}",
                clause.get_name()
            )));
        }
        Ok(())
    }
}

/// Checks that `call` has none of the clauses that only aggregates and window functions take.
pub(crate) fn check_plain_call(call: &ast::FunctionCall) -> SqlResult<()> {
    let clauses = [
        ("*", call.is_star),
        ("DISTINCT", call.is_distinct),
        ("WITHIN GROUP", !call.within_group.is_empty()),
        ("ORDER BY", !call.order_by.is_empty()),
        ("FILTER", call.filter.is_some()),
        ("OVER", call.over.is_some()),
    ];
    match clauses.into_iter().find(|&(_, is_present)| is_present) {
        Some((clause, _)) => Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "{clause} specified, but {} is not an aggregate function",
            call.name
        )),
        None => Ok(()),
    }
}
