//! `CREATE FUNCTION` and `CREATE EXTENSION`, and the statements that name an existing function,
//! trigger, extension or domain.

use std::sync::Arc;

use celldb_sql_binder::bind::{Recording, check_not_row_identifier};
use celldb_sql_binder::routine::extension::find_extension;
use celldb_sql_catalog::{
    Bindings, Column, Domain, Extension, Function, FunctionResult, Item, Object, Oid, Parameter,
    Table, Trigger, ValueType,
};
use celldb_sql_parser::ast::{
    CodeObject, CreateFunction, Language, ParameterDefinition, ParameterMode, QualifiedName,
    RoutineKind, TypeName,
};
use celldb_sql_types::{
    Category, NO_TYPMOD, SqlError, SqlResult, SqlState, Type, Volatility, sql_error,
};

use super::SchemaEditor;
use super::naming::find_duplicate;
use crate::procedural::{check_sql_function, record_return_clause};

/// PostgreSQL's limit.
const MAX_PARAMETER_COUNT: usize = 100;

fn create_definition_error(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

fn create_kind_error(name: &QualifiedName, expected_kind: RoutineKind) -> SqlError {
    sql_error!(WRONG_OBJECT_TYPE, "the routine {name} is no {}", expected_kind.get_name())
}

impl SchemaEditor<'_> {
    pub(super) fn create_function(&mut self, definition: &CreateFunction) -> SqlResult<()> {
        let name = &self.qualify_new_name(&definition.name)?;
        let parameters = definition
            .parameters
            .iter()
            .map(|parameter| self.define_parameter(parameter))
            .collect::<SqlResult<Vec<_>>>()?;
        check_parameters(&parameters, definition)?;
        let mut function = Function {
            id: 0,
            name: definition.name.name.clone(),
            result: self.resolve_result(definition, &parameters)?,
            parameters,
            returns_set: definition.returns_set,
            volatility: Volatility::Volatile,
            is_strict: false,
            body: (definition.language, definition.body.clone()).try_into()?,
            settings: Vec::new(),
            is_procedure: definition.kind == RoutineKind::Procedure,
            aggregate: None,
            comment: None,
        };
        for option in &definition.options {
            self.apply_function_option(&mut function, option)?;
        }
        let mut outputs = function
            .get_outputs()
            .map(|output| output.value_type)
            .chain(function.get_result_type());
        if !outputs.all(|output| output.is_determined_by(&function.get_input_types())) {
            return Err(create_definition_error("cannot determine result data type"));
        }
        drop(outputs);
        let mut function = self.identify_function(function, name, definition.is_replacing)?;
        if definition.has_return_clause {
            if function.is_polymorphic() {
                return Err(create_definition_error(
                    "a function with a RETURN clause cannot be polymorphic",
                ));
            }
            let recording = record_return_clause(&function, &self.create_environment());
            function.body.bindings = Some(self.finish_body_recording(recording)?);
        }
        if let Some(syntax) = function.body.tree.new_syntax {
            self.host.check_upgrade_finished(syntax)?;
        }
        let (id, is_polymorphic) = (function.id, function.is_polymorphic());
        self.edit_catalog().put_object(Object::Function(function));
        self.set_security_options(id, [(celldb_sql_parser::ast::SecurityOption::Definer, false)]);
        self.set_function_security(id, &definition.options);
        if self.host.get_setting("check_function_bodies").as_deref() == Some("off") {
            return Ok(());
        }
        let function = self.catalog.get_function(id)?;
        function.body.tree.check_assignments()?;
        if definition.language == Language::Sql && !is_polymorphic {
            check_sql_function(function, &self.create_environment())?;
        }
        Ok(())
    }

    /// Gives `function` a new id, or that of the function with `name` that it replaces.
    pub(super) fn identify_function(
        &mut self,
        mut function: Function,
        name: &QualifiedName,
        is_replacing: bool,
    ) -> SqlResult<Function> {
        let is_same = |other: &&Function| other.get_input_types() == function.get_input_types();
        self.check_overloads(&function)?;
        let old_function = self.catalog.find_functions(name).into_iter().find(is_same);
        (function.id, function.comment) = match old_function {
            Some(old_function) if is_replacing => {
                self.catalog.check_ownership(old_function.id)?;
                check_replacement(old_function, &function)?;
                self.check_variadic_change(old_function, &function)?;
                (old_function.id, old_function.comment.clone())
            }
            Some(_) => {
                return Err(sql_error!(
                    DUPLICATE_FUNCTION,
                    "function \"{}\" already exists with same argument types",
                    function.name
                ));
            }
            None => (self.edit_catalog().allocate_member_id(name)?, None),
        };
        Ok(function)
    }

    /// Returns the bindings of the expression of `RETURN` or `WHEN`.
    pub(super) fn finish_body_recording(
        &self,
        recording: SqlResult<Recording>,
    ) -> SqlResult<Arc<Bindings>> {
        // A position would refer to the stored text, not to the statement.
        let recording = recording.map_err(|mut error| {
            error.position = None;
            error
        })?;
        recording.finish(&self.create_environment())
    }

    /// A stored call does not record whether its last arguments were collected in an array.
    fn check_variadic_change(&self, old: &Function, new: &Function) -> SqlResult<()> {
        let is_variadic = |function: &Function| {
            function.get_inputs().any(|input| input.mode == ParameterMode::Variadic)
        };
        if is_variadic(old) != is_variadic(new)
            && (self.catalog.list_dependencies_on(old.id).iter())
                .any(|dependency| dependency.referenced == Item::Object(old.id))
        {
            return Err(SqlError::unsupported(
                "adding or removing VARIADIC in a function that a definition uses",
            ));
        }
        Ok(())
    }

    /// Calls are resolved by base types, which must therefore tell the overloads apart.
    pub(super) fn check_overloads(&self, function: &Function) -> SqlResult<()> {
        let has_domain = |function: &Function| {
            function.get_inputs().any(|input| matches!(input.value_type, ValueType::Domain(..)))
        };
        let is_conflicting = |other: &Function| {
            other.name == function.name
                && other.get_input_types() != function.get_input_types()
                && (has_domain(function) || has_domain(other))
                && other.get_inputs().count() == function.get_inputs().count()
        };
        let named_objects = self.catalog.find_named_objects(&function.name);
        if named_objects.filter_map(Object::as_function).any(is_conflicting) {
            return Err(SqlError::unsupported(
                "overloading a function that has a parameter of a domain",
            ));
        }
        Ok(())
    }

    pub(super) fn resolve_function_type(&self, type_name: &TypeName) -> SqlResult<ValueType> {
        match self.catalog.resolve_value_type(type_name)?.0 {
            value_type if value_type.is_polymorphic() => Ok(value_type),
            ValueType::Scalar(data_type)
                if matches!(
                    data_type.get_element_type().unwrap_or(data_type).get_category(),
                    Category::Pseudo | Category::Unknown
                ) =>
            {
                Err(SqlError::unsupported(format!(
                    "a function with a parameter or result of type {data_type}"
                )))
            }
            value_type => check_not_row_identifier(value_type.get_type()).map(|()| value_type),
        }
    }

    pub(super) fn define_parameter(
        &self,
        definition: &ParameterDefinition,
    ) -> SqlResult<Parameter> {
        let ParameterDefinition { name, mode, type_name, default } = definition;
        let value_type = self.resolve_function_type(type_name)?;
        if value_type.is_polymorphic() && default.is_some() {
            return Err(SqlError::unsupported("a default for a polymorphic parameter"));
        }
        let column = Column::new(0, name, value_type.get_type(), NO_TYPMOD);
        let default = default
            .as_ref()
            .map(|default| self.store_column_value(default, &Table::default(), &column))
            .transpose()?;
        Ok(Parameter { name: name.clone(), mode: *mode, value_type, default })
    }

    fn resolve_result(
        &self,
        definition: &CreateFunction,
        parameters: &[Parameter],
    ) -> SqlResult<FunctionResult> {
        let outputs: Vec<_> =
            parameters.iter().filter(|parameter| parameter.mode.is_output()).collect();
        let Some(type_name) = &definition.result else {
            return if outputs.is_empty() && definition.kind == RoutineKind::Procedure {
                Ok(FunctionResult::Value(ValueType::Scalar(Type::Void)))
            } else if outputs.is_empty() {
                Err(create_definition_error("function result type must be specified"))
            } else {
                Ok(FunctionResult::Outputs)
            };
        };
        match (type_name.name.name.as_str(), &outputs[..]) {
            ("trigger", _) if definition.language == Language::Sql || !parameters.is_empty() => {
                Err(create_definition_error(
                    "a trigger function must be in PL/pgSQL and have no parameters",
                ))
            }
            ("trigger", _) => Ok(FunctionResult::Trigger),
            ("void", []) => Ok(FunctionResult::Value(ValueType::Scalar(Type::Void))),
            (_, []) => self.resolve_function_type(type_name).map(FunctionResult::Value),
            ("record", [_, _, ..]) => Ok(FunctionResult::Outputs),
            (_, [only]) if only.value_type == self.resolve_function_type(type_name)? => {
                Ok(FunctionResult::Outputs)
            }
            _ => Err(create_definition_error("function result type must match the OUT parameters")),
        }
    }

    pub(super) fn create_extension(&mut self, name: &str, if_not_exists: bool) -> SqlResult<()> {
        if name == Language::PlPgSql.get_name()
            || self.catalog.get_extensions().any(|extension| extension.name == name)
        {
            return self.skip_or_fail(
                if_not_exists,
                sql_error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists"),
            );
        }
        find_extension(name)
            .ok_or_else(|| SqlError::unsupported(format!("the extension \"{name}\"")))?;
        let id = self.edit_catalog().allocate_id()?;
        self.edit_catalog().put_object(Object::Extension(Extension {
            id,
            name: name.to_owned(),
            comment: None,
        }));
        Ok(())
    }

    /// Returns the only function called `name`, among those with `input_types` if they are given.
    pub(super) fn resolve_function(
        &self,
        name: &QualifiedName,
        input_types: Option<&[TypeName]>,
    ) -> SqlResult<&Function> {
        self.resolve_signature(name, input_types, true)
    }

    /// Without `has_modes`, the `input_types` of a procedure may include those of its outputs.
    fn resolve_signature(
        &self,
        name: &QualifiedName,
        input_types: Option<&[TypeName]>,
        has_modes: bool,
    ) -> SqlResult<&Function> {
        let resolve_type = |type_name| Ok(self.catalog.resolve_value_type(type_name)?.0);
        let types = input_types
            .map(|names| names.iter().map(resolve_type).collect::<SqlResult<Vec<_>>>())
            .transpose()?;
        self.catalog.check_schema_exists(name)?;
        let mut functions = self.catalog.find_functions(name).into_iter().filter(|function| {
            let call_types =
                || function.get_call_parameters().map(|parameter| &parameter.value_type);
            types.as_ref().is_none_or(|types| {
                function.get_input_types() == *types || (!has_modes && call_types().eq(types))
            })
        });
        match (functions.next(), functions.next()) {
            (Some(function), None) => Ok(function),
            (None, _) => Err(sql_error!(UNDEFINED_FUNCTION, "function {name} does not exist")),
            _ => Err(sql_error!(AMBIGUOUS_FUNCTION, "function name \"{name}\" is not unique")),
        }
    }

    pub(super) fn resolve_code_object(&self, object: &CodeObject) -> SqlResult<Oid> {
        match object {
            CodeObject::Function { kind, name, input_types, has_modes } => {
                let function = self.resolve_signature(name, input_types.as_deref(), *has_modes)?;
                match kind.filter(|&kind| kind != function.get_kind()) {
                    // As in PostgreSQL, only `DROP FUNCTION` rejects an aggregate.
                    Some(RoutineKind::Function) if function.aggregate.is_some() => Ok(function.id),
                    Some(kind) => Err(create_kind_error(name, kind)),
                    None => Ok(function.id),
                }
            }
            CodeObject::Trigger { name, table } => {
                Ok(self.resolve_trigger(self.resolve_table(table)?, name)?.id)
            }
            CodeObject::Domain(name) => {
                let domain = self.catalog.find_type(name).and_then(Object::as_domain);
                domain
                    .map(|domain| domain.id)
                    .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"))
            }
            CodeObject::Extension(name) if name == Language::PlPgSql.get_name() => {
                Err(SqlError::unsupported("changing the extension plpgsql"))
            }
            CodeObject::Extension(name) => {
                let extension =
                    self.catalog.get_extensions().find(|extension| extension.name == *name);
                extension.map(|extension| extension.id).ok_or_else(|| {
                    sql_error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist")
                })
            }
        }
    }

    pub(super) fn drop_code_objects(
        &mut self,
        objects: &[CodeObject],
        if_exists: bool,
        is_cascade: bool,
    ) -> SqlResult<()> {
        let mut items = Vec::new();
        for object in objects {
            if let CodeObject::Extension(name) = object {
                self.check_extension_unused(name, is_cascade)?;
            }
            match self.resolve_code_object(object) {
                Ok(id)
                    if let CodeObject::Function { kind: Some(kind), name, .. } = object
                        && *kind != self.catalog.get_function(id)?.get_kind() =>
                {
                    return Err(create_kind_error(name, *kind));
                }
                Ok(id) => items.push(Item::Object(id)),
                Err(error) => self
                    .skip_or_fail(if_exists && error.message.ends_with("does not exist"), error)?,
            }
        }
        self.drop_items(items, is_cascade)
    }

    pub(super) fn comment_code_object(
        &self,
        target: &CodeObject,
        new_comment: Option<String>,
    ) -> SqlResult<Object> {
        let mut object = self.catalog.get_object(self.resolve_code_object(target)?).cloned();
        if let Some(
            Object::Function(Function { comment, .. })
            | Object::Trigger(Trigger { comment, .. })
            | Object::Extension(Extension { comment, .. })
            | Object::Domain(Domain { comment, .. }),
        ) = &mut object
        {
            *comment = new_comment;
        }
        object.ok_or_else(|| SqlError::internal("a resolved object is missing"))
    }
}

fn check_parameters(parameters: &[Parameter], definition: &CreateFunction) -> SqlResult<()> {
    let (language, is_procedure) = (definition.language, definition.kind == RoutineKind::Procedure);
    if parameters.len() > MAX_PARAMETER_COUNT {
        return Err(sql_error!(
            TOO_MANY_ARGUMENTS,
            "functions cannot have more than {MAX_PARAMETER_COUNT} parameters"
        ));
    }
    // Only in the language `sql` may an input and an output share a name.
    let has_duplicate = |is_selected: fn(ParameterMode) -> bool| {
        let selected = parameters
            .iter()
            .filter(|parameter| is_selected(parameter.mode) || language != Language::Sql);
        find_duplicate(selected.map(|parameter| &parameter.name).filter(|name| !name.is_empty()))
            .is_some()
    };
    if has_duplicate(ParameterMode::is_input) || has_duplicate(ParameterMode::is_output) {
        return Err(create_definition_error("a parameter name is used more than once"));
    }
    let mut inputs = parameters.iter().filter(|parameter| parameter.mode.is_input());
    if let Some(variadic) = inputs.find(|input| input.mode == ParameterMode::Variadic)
        && (inputs.next().is_some()
            || !matches!(
                variadic.value_type.get_type(),
                Type::Array(_) | Type::AnyArray | Type::AnyCompatibleArray
            ))
    {
        return Err(create_definition_error(
            "a VARIADIC parameter must be an array and the last input",
        ));
    }
    let mut optional_parameters =
        (parameters.iter()).skip_while(|parameter| parameter.default.is_none()).filter(
            |parameter| is_procedure || parameter.mode.is_input() || parameter.default.is_some(),
        );
    if optional_parameters
        .any(|parameter| !parameter.mode.is_input() || parameter.default.is_none())
    {
        return Err(create_definition_error("only the last input parameters can have defaults"));
    }
    Ok(())
}

/// Checks that every call of `old` is still valid, and has a result of the same type.
fn check_replacement(old: &Function, new: &Function) -> SqlResult<()> {
    if old.get_kind() != new.get_kind() {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "cannot change the kind of routine {}",
            old.name
        ));
    }
    let describe_result = |function: &Function| {
        let outputs: Vec<_> = function
            .get_outputs()
            .filter(|_| function.returns_row())
            .map(|output| (output.name.clone(), output.value_type))
            .collect();
        (function.get_result_type(), function.returns_set, outputs)
    };
    if describe_result(old) != describe_result(new) {
        return Err(create_definition_error("cannot change return type of existing function"));
    }
    let is_compatible = |(old, new): (&Parameter, &Parameter)| {
        (old.name.is_empty() || old.name == new.name)
            && (old.default.is_none() || new.default.is_some())
    };
    if !old.get_inputs().zip(new.get_inputs()).all(is_compatible) {
        return Err(create_definition_error(
            "cannot rename an input parameter or remove its default",
        ));
    }
    Ok(())
}
