//! Resolution of calls of the user's functions and of those of extensions.

use std::borrow::Cow;

use celldb_sql_catalog::{
    ArgumentCasts, BoundCall, Catalog, Function, FunctionResult, Oid, SYSTEM_SCHEMA, TypeArguments,
    TypeDescriptor, ValueType,
};
use celldb_sql_parser::ast;
use celldb_sql_types::{
    CastContext, SqlError, SqlResult, Type, Volatility, resolve_function, select_overload,
    sql_error,
};

use super::call::{
    check_plain_call, create_array, create_internal_call, create_undefined_error,
    find_built_in_signature, find_declared_signature, get_types,
};
use super::object_name::has_records;
use super::{Binder, Clause};
use crate::routine::{Callee, extension, internal};
use crate::tree::Expr;

/// A function that accepts the arguments of a call.
struct Candidate<'a> {
    function: Cow<'a, Function>,
    type_arguments: TypeArguments,
    /// For each argument, the index of its parameter among the inputs, and the type of that.
    input_indexes: Vec<usize>,
    types: Vec<Type>,
    /// The index of the `VARIADIC` input, if the arguments from there on are its elements.
    expanded_index: Option<usize>,
    /// The relation of an array of rows that has determined `type_arguments`.
    element_relation_id: Option<Oid>,
}

impl<'a> Candidate<'a> {
    fn new(function: &'a Function, call: &ast::FunctionCall) -> Option<Self> {
        let inputs: Vec<_> = function.get_call_parameters().collect();
        let find_input =
            |(name, _): &(String, _)| inputs.iter().position(|input| input.name == *name);
        let variadic_index = inputs
            .iter()
            .position(|input| input.mode == ast::ParameterMode::Variadic)
            .filter(|_| !call.is_variadic);
        if variadic_index.is_some() && !call.named_arguments.is_empty() {
            return None;
        }
        let expanded_index = variadic_index.filter(|&index| index < call.arguments.len());
        let positional_indexes =
            (0..call.arguments.len()).map(|index| Some(index.min(expanded_index.unwrap_or(index))));
        let input_indexes: Vec<_> = positional_indexes
            .chain(call.named_arguments.iter().map(find_input))
            .collect::<Option<_>>()?;
        let types = list_argument_types(function, &input_indexes, expanded_index)?;
        let is_complete = inputs.iter().enumerate().all(|(index, input)| {
            let argument_count = input_indexes.iter().filter(|&&other| other == index).count();
            argument_count == 1
                || Some(index) == expanded_index
                || (argument_count == 0 && input.default.is_some())
        });
        let (function, type_arguments) = (Cow::Borrowed(function), TypeArguments::default());
        is_complete.then_some(Self {
            function,
            type_arguments,
            input_indexes,
            types,
            expanded_index,
            element_relation_id: None,
        })
    }

    /// Replaces the polymorphic types with those that `arguments` determine.
    fn instantiate(
        &mut self,
        call: &ast::FunctionCall,
        arguments: &[Expr],
        binder: &Binder,
    ) -> SqlResult<()> {
        if !self.function.is_polymorphic() {
            return Ok(());
        }
        let catalog = binder.catalog;
        let uses_element_relations = match binder.bindings.calls.get(&call.name.position.0) {
            Some(BoundCall::User { argument_casts, .. }) => argument_casts.len() > arguments.len(),
            _ => !binder.is_binding_stored_text(),
        };
        let pairs = self.types.iter().zip(arguments).map(|(&declared, argument)| {
            let is_array = matches!(declared, Type::AnyArray | Type::AnyCompatibleArray);
            let relation_id = binder
                .find_element_relation(argument)
                .filter(|_| is_array && uses_element_relations);
            self.element_relation_id = self.element_relation_id.or(relation_id);
            match relation_id {
                // An array of a table's rows has no type, so its elements determine the family.
                Some(id) if declared == Type::AnyArray => {
                    (ValueType::Scalar(Type::AnyElement), ValueType::Row(id))
                }
                Some(id) => (ValueType::Scalar(Type::AnyCompatible), ValueType::Row(id)),
                None => {
                    (ValueType::Scalar(declared), ValueType::from_descriptor(argument.get_type()))
                }
            }
        });
        self.type_arguments = TypeArguments::infer(pairs, catalog)?;
        self.function =
            Cow::Owned(self.function.instantiate(self.type_arguments, catalog)?.into_owned());
        self.types = list_argument_types(&self.function, &self.input_indexes, self.expanded_index)
            .unwrap_or_default();
        Ok(())
    }

    /// Returns false if one of `arguments` has another row type than its parameter.
    fn accepts_row_types(&self, arguments: &[Expr], catalog: &Catalog) -> bool {
        let inputs: Vec<_> = self.function.get_call_parameters().collect();
        arguments.iter().zip(&self.input_indexes).all(|(argument, &index)| {
            let expected = inputs[index].value_type.describe(catalog);
            !has_records(argument.data_type)
                || argument.data_type != expected.data_type
                || argument.nominal_oid.is_none()
                || argument.nominal_oid == expected.nominal_oid
        })
    }

    fn describe_call(&self, argument_types: &[Type]) -> BoundCall {
        let mut argument_casts = list_casts(argument_types, &self.types);
        argument_casts.extend(self.element_relation_id.map(|id| Some(ValueType::Row(id))));
        BoundCall::User { function_id: self.function.id, argument_casts }
    }
}

/// Returns the types of the parameters at `input_indexes`, or `None` if one does not exist.
fn list_argument_types(
    function: &Function,
    input_indexes: &[usize],
    expanded_index: Option<usize>,
) -> Option<Vec<Type>> {
    let get_type =
        |&index: &usize| match function.get_call_parameters().nth(index)?.value_type.get_type() {
            data_type if Some(index) != expanded_index => Some(data_type),
            Type::AnyArray => Some(Type::AnyElement),
            Type::AnyCompatibleArray => Some(Type::AnyCompatible),
            data_type => data_type.get_element_type(),
        };
    input_indexes.iter().map(get_type).collect()
}

fn list_casts(argument_types: &[Type], parameter_types: &[Type]) -> ArgumentCasts {
    let casts = argument_types.iter().zip(parameter_types).map(|(&source, &target)| {
        (source != target && ![Type::Record, Type::RECORD_ARRAY].contains(&target))
            .then_some(ValueType::Scalar(target))
    });
    casts.collect()
}

impl<'a> Binder<'a> {
    /// Returns `None` if neither the user nor an extension has a function with the name of `call`.
    pub(super) fn bind_user_call(&mut self, call: &ast::FunctionCall) -> SqlResult<Option<Expr>> {
        self.bind_user_routine(call, false)
    }

    /// Like [`Binder::bind_user_call`]. A procedure is valid only if `is_call_statement`.
    pub(super) fn bind_user_routine(
        &mut self,
        call: &ast::FunctionCall,
        is_call_statement: bool,
    ) -> SqlResult<Option<Expr>> {
        let name = &call.name.name;
        if name == "count" && call.is_star {
            return Ok(None);
        }
        // JDBC passes a parameter of type `void` for each output.
        let is_void = |argument: &ast::Expr| matches!(argument.kind, ast::ExprKind::Parameter(number) if self.parameters.is_void(number));
        if !is_call_statement && call.arguments.iter().any(is_void) {
            let arguments =
                call.arguments.iter().filter(|argument| !is_void(argument)).cloned().collect();
            return self.bind_user_call(&ast::FunctionCall { arguments, ..call.clone() });
        }
        let (functions, is_bound): (Vec<_>, _) =
            match self.bindings.calls.get(&call.name.position.0) {
                Some(BoundCall::BuiltIn) => return Ok(None),
                Some(BoundCall::Extension { .. }) => (Vec::new(), true),
                Some(BoundCall::User { function_id, .. }) => {
                    (vec![self.catalog.get_function(*function_id)?], true)
                }
                None => (self.catalog.find_functions(&call.name), false),
            };
        if let Some(function) = functions.first().filter(|_| !is_bound) {
            self.check_name_use(function.id)?;
        }
        if functions.is_empty() {
            let Some(extension) = self.find_extension_with(call) else { return Ok(None) };
            let arguments = self.bind_arguments(call)?;
            return self.bind_extension_call(call, extension, arguments).map(Some);
        }
        let mut arguments = self.bind_exprs(&call.arguments)?;
        for (_, argument) in &call.named_arguments {
            arguments.push(self.bind_expr(argument)?);
        }
        let mut types = get_types(&arguments);
        let mut candidates: Vec<_> =
            functions.into_iter().filter_map(|function| Candidate::new(function, call)).collect();
        if candidates.iter().any(|candidate| candidate.accepts_row_types(&arguments, self.catalog))
        {
            candidates.retain(|candidate| candidate.accepts_row_types(&arguments, self.catalog));
        }
        // An untyped argument can be the text of a row. Such a parameter is described as `text`, and
        // is declared with that type when its statement is compiled again.
        for (index, data_type) in types.iter_mut().enumerate() {
            if let [first, others @ ..] = &candidates[..]
                && (*data_type == Type::Unknown
                    || (self.get_variable_priority().is_none()
                        && self.parameters.is_text_parameter(&arguments[index])))
                && has_records(first.types[index])
                && others.iter().all(|other| other.types[index] == first.types[index])
                && find_declared_signature(name, &get_types(&arguments)).is_none()
            {
                *data_type = first.types[index];
            }
        }
        // A function hides those of later schemas that take the same arguments in this call.
        let get_path_index = |candidate: &Candidate| {
            self.catalog.find_search_index(candidate.function.id, &call.name)
        };
        let visible: Vec<_> = candidates
            .iter()
            .map(|candidate| (get_path_index(candidate), candidate.types.clone()))
            .collect();
        candidates.retain(|candidate| {
            // The types of rows are not told apart here.
            candidate
                .types
                .iter()
                .any(|data_type| [Type::Record, Type::RECORD_ARRAY].contains(data_type))
                || !visible.iter().any(|(index, types)| {
                    *index < get_path_index(candidate) && *types == candidate.types
                })
        });
        // A function without `VARIADIC` hides one that has the same types after the expansion.
        let fixed_signatures: Vec<_> = candidates
            .iter()
            .filter(|other| other.expanded_index.is_none())
            .map(|other| other.types.clone())
            .collect();
        candidates.retain(|other| {
            other.expanded_index.is_none() || !fixed_signatures.contains(&other.types)
        });
        let signatures: Vec<_> = candidates.iter().map(|candidate| &candidate.types[..]).collect();
        let index = select_overload(&signatures, &types);
        let may_be_built_in =
            !is_bound && call.name.schema.is_none() && call.named_arguments.is_empty();
        // In a catalog of version 2, no function of the user's is closer than a polymorphic one.
        let find_signature = match self.catalog.is_upgrading() {
            true => find_built_in_signature,
            false => find_declared_signature,
        };
        let built_in = find_signature(name, &types).filter(|_| may_be_built_in);
        if let Some(hidden) =
            candidates.iter().find(|candidate| built_in.as_ref() == Some(&candidate.types))
        {
            let system_index =
                self.catalog.get_search_path().iter().position(|name| name == SYSTEM_SCHEMA);
            if self.catalog.find_search_index(hidden.function.id, &call.name) < system_index {
                return Err(SqlError::unsupported(
                    "overriding a built-in function with a schema before pg_catalog in search_path",
                ));
            }
        }
        let extension_signature = self
            .find_extension_with(call)
            .filter(|_| !is_bound && call.named_arguments.is_empty())
            .and_then(|(_, extension)| {
                let signatures = extension
                    .functions
                    .iter()
                    .find(|function| function.builtin.name == name)?
                    .signatures;
                Some(signatures[select_overload(signatures, &types)?])
            });
        // A built-in function comes first in the search path, so only a closer match beats it.
        let is_closer = |index: &usize| {
            built_in.as_deref().into_iter().chain(extension_signature).all(|other| {
                select_overload(&[other, signatures[*index]], &types) == Some(1)
                    && other != signatures[*index]
            })
        };
        match index.filter(is_closer) {
            Some(index)
                if signatures.iter().filter(|types| **types == signatures[index]).count() == 1 =>
            {
                if candidates[index].function.is_procedure && !is_call_statement {
                    return Err(sql_error!(WRONG_OBJECT_TYPE, "{name} is a procedure")
                        .with_hint("To call a procedure, use CALL."));
                }
                let mut candidate = candidates.swap_remove(index);
                candidate.instantiate(call, &arguments, self)?;
                for array in arguments.iter().filter(|value| value.data_type == Type::RECORD_ARRAY)
                {
                    self.record_element_relation(array, candidate.element_relation_id);
                }
                self.findings.usage.has_converted_arguments |= candidate.types != types;
                self.record_call(call.name.position, candidate.describe_call(&types));
                self.create_user_call(call, candidate, arguments).map(Some)
            }
            None if built_in.is_some() => self.bind_built_in_call(call, arguments).map(Some),
            _ if extension_signature.is_none()
                && signatures
                    .iter()
                    .any(|signature| select_overload(&[signature], &types).is_some()) =>
            {
                Err(sql_error!(AMBIGUOUS_FUNCTION, "function {name} is not unique"))
            }
            _ if !call.named_arguments.is_empty() => Err(create_undefined_error(name, &types)),
            _ if let Some(extension) = self.find_extension_with(call) => {
                self.bind_extension_call(call, extension, arguments).map(Some)
            }
            _ => self.bind_built_in_call(call, arguments).map(Some),
        }
    }

    fn create_user_call(
        &mut self,
        call: &ast::FunctionCall,
        candidate: Candidate<'a>,
        mut arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        let Candidate { function, type_arguments, input_indexes, types, expanded_index, .. } =
            candidate;
        if function.result == FunctionResult::Trigger {
            return Err(SqlError::unsupported(
                "calling a trigger function other than as a trigger",
            ));
        }
        if let Some((index, input)) = expanded_index.zip(function.get_inputs().last()) {
            let (elements, array_type) = (arguments.split_off(index), input.value_type.get_type());
            arguments.push(match input.value_type {
                // The conversion to the input's type converts each element.
                ValueType::CompositeArray(_) => {
                    create_internal_call(&internal::ARRAY, elements, array_type)
                }
                _ => create_array(self.coerce_all(elements, &types[index..])?, array_type),
            });
        }
        let mut values = vec![None; function.get_call_parameters().count()];
        for (index, argument) in input_indexes.into_iter().zip(arguments) {
            values[index] = Some(argument);
        }
        let mut arguments = Vec::new();
        for (value, input) in values.into_iter().zip(function.get_call_parameters()) {
            let bind_default = |binder: &mut Self, default| {
                binder.descend(|binder| binder.bind_stored(default, None, Clause::Definition))
            };
            let value = match value {
                Some(value) => Some(value),
                None => {
                    input.default.as_ref().map(|default| bind_default(self, default)).transpose()?
                }
            };
            arguments.extend(
                value.map(|value| self.coerce_to_input(value, input.value_type)).transpose()?,
            );
        }
        self.findings.usage.object_ids.insert(function.id);
        self.require_execution(function.id);
        self.findings.calls_user_function = true;
        self.findings.calls_writing_function |= function.volatility == Volatility::Volatile;
        let callee = Callee::from_user_function(
            &function,
            type_arguments,
            function.returns_set,
            self.catalog,
        );
        let call = if function.aggregate.is_some() {
            self.bind_user_aggregate(call, callee, arguments)?
        } else {
            check_plain_call(call)?;
            self.check_set_call_position(&callee)?;
            Expr::from_call(callee, arguments)
        };
        let call = match function.get_result_type().map(|result| result.describe(self.catalog)) {
            Some(result_type @ TypeDescriptor { nominal_oid: Some(_), .. }) => {
                call.with_type(result_type)
            }
            _ => call,
        };
        Ok(call)
    }

    fn coerce_to_input(&mut self, value: Expr, input_type: ValueType) -> SqlResult<Expr> {
        let (catalog, target) = (self.catalog, input_type.describe(self.catalog));
        if let Some(domain) = catalog.find_type_domain(target) {
            return self.cast_to_domain(value, domain, CastContext::Assignment);
        }
        if let ValueType::Row(id) | ValueType::CompositeArray(id) = input_type {
            return self.cast_to_rows(value, id, target, CastContext::Assignment);
        }
        self.coerce(value, target.data_type)
    }

    /// Returns the id and the content of the installed extension that has the function of `call`.
    fn find_extension_with(
        &self,
        call: &ast::FunctionCall,
    ) -> Option<(Oid, &'static extension::ExtensionDefinition)> {
        let name = &call.name.name;
        let mut extensions = self.catalog.get_extensions().filter_map(|installed| {
            Some((installed.id, extension::find_extension(&installed.name)?))
        });
        extensions
            .find(|&(id, extension)| {
                extension.has_function(name)
                    && (self.bindings.calls.contains_key(&call.name.position.0)
                        || self.catalog.find_search_index(id, &call.name).is_some())
            })
            .filter(|_| call.name.schema.is_some() || resolve_function(name, &[]).is_err())
    }

    fn bind_extension_call(
        &mut self,
        call: &ast::FunctionCall,
        (id, extension): (Oid, &'static extension::ExtensionDefinition),
        arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        let name = &call.name.name;
        check_plain_call(call)?;
        let function = extension.functions.iter().find(|function| function.builtin.name == name);
        let function = function.ok_or_else(|| {
            SqlError::unsupported(format!("the function {name} of {}", extension.name))
        })?;
        let types = get_types(&arguments);
        let index = select_overload(function.signatures, &types)
            .ok_or_else(|| create_undefined_error(name, &types))?;
        let argument_casts = list_casts(&types, function.signatures[index]);
        self.record_call(call.name.position, BoundCall::Extension { argument_casts });
        self.findings.usage.has_converted_arguments |= function.signatures[index] != types;
        self.findings.usage.object_ids.insert(id);
        let arguments = self.coerce_all(arguments, function.signatures[index])?;
        let callee = Callee::from_builtin(
            &function.builtin,
            get_types(&arguments),
            vec![function.result_type],
        );
        Ok(Expr::from_call(callee, arguments))
    }
}
