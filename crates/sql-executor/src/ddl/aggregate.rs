//! `CREATE AGGREGATE`.

use celldb_sql_binder::routine::{Callee, UserAggregate};
use celldb_sql_catalog::{
    Aggregate, AggregateStep, Function, FunctionResult, TypeArguments, ValueType,
};
use celldb_sql_parser::ast::{
    CreateAggregate, Language, ParameterMode, Privileges, QualifiedName, RoutineKind,
};
use celldb_sql_types::{SqlError, SqlResult, Type, select_overload, sql_error};

use super::SchemaEditor;

/// The types with which the functions of a polymorphic aggregate are checked. They are rare, so that a
/// result of one of them stands for the polymorphic type.
const SAMPLE_TYPES: TypeArguments = TypeArguments([Type::Inet.get_oid(), Type::Time.get_oid()]);

impl SchemaEditor<'_> {
    pub(super) fn create_aggregate(&mut self, definition: &CreateAggregate) -> SqlResult<()> {
        let name = &self.qualify_new_name(&definition.name)?;
        let parameters =
            definition.parameters.iter().map(|parameter| self.define_parameter(parameter));
        let parameters = parameters.collect::<SqlResult<Vec<_>>>()?;
        if parameters.iter().any(|input| input.mode != ParameterMode::In || input.default.is_some())
        {
            return Err(SqlError::unsupported("an aggregate with a default or a parameter mode"));
        }
        let state_type = self.resolve_function_type(&definition.state_type)?;
        let declared_types = Vec::from_iter(
            [state_type].into_iter().chain(parameters.iter().map(|input| input.value_type)),
        );
        if !state_type.is_determined_by(&declared_types[1..]) {
            return Err(sql_error!(
                INVALID_FUNCTION_DEFINITION,
                "cannot determine transition data type"
            ));
        }
        let resolve_type = |&declared| SAMPLE_TYPES.resolve_type(declared, &self.catalog);
        let types = declared_types.iter().map(resolve_type).collect::<SqlResult<Vec<_>>>()?;
        let transition_function = self.resolve_step(&definition.transition_function, &types)?;
        let (transition, result_type, is_strict) =
            Callee::from_aggregate_step(&transition_function, &types, &self.catalog)?;
        if result_type.get_type() != types[0].get_type() {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "return type of transition function {} is not the state type",
                definition.transition_function
            ));
        }
        if is_strict
            && definition.initial_state.is_none()
            && types[0].get_type() != types[1].get_type()
        {
            return Err(sql_error!(
                INVALID_FUNCTION_DEFINITION,
                "must not omit initial value when transition function is strict and transition type is not compatible with input type"
            ));
        }
        let (mut result_type, mut volatility, mut final_function) =
            (state_type, transition.volatility, None);
        if let Some(name) = &definition.final_function {
            let step = final_function.insert(self.resolve_step(name, &types[..1])?);
            let (finish, sample_type, _) =
                Callee::from_aggregate_step(step, &types[..1], &self.catalog)?;
            result_type = self.generalize_type(sample_type, state_type);
            volatility = volatility.max(finish.volatility);
        }
        let initial_state = definition.initial_state.clone();
        let function = Function {
            id: 0,
            name: name.name.clone(),
            parameters,
            result: FunctionResult::Value(result_type),
            returns_set: false,
            volatility,
            is_strict: false,
            body: (Language::Sql, String::new()).try_into()?,
            settings: Vec::new(),
            is_procedure: false,
            aggregate: Some(Aggregate {
                transition_function,
                final_function,
                state_type,
                initial_state,
            }),
            comment: None,
        };
        for id in function.aggregate.iter().flat_map(Aggregate::list_function_ids) {
            self.catalog.check_privilege(id, Privileges::EXECUTE)?;
        }
        if !function.is_polymorphic() {
            UserAggregate::new(&function, &self.create_environment())?;
        }
        let function = self.identify_function(function, name, definition.is_replacing)?;
        self.edit_catalog().put_object(celldb_sql_catalog::Object::Function(function));
        Ok(())
    }

    fn resolve_step(&self, name: &QualifiedName, types: &[ValueType]) -> SqlResult<AggregateStep> {
        let mut functions = self.catalog.find_functions(name);
        functions.retain(|function| function.get_kind() == RoutineKind::Function);
        if let Some(exact) = functions.iter().find(|function| function.get_input_types() == types) {
            return Ok(AggregateStep::User(exact.id));
        }
        let list_data_types = |types: &[ValueType]| {
            Vec::from_iter(types.iter().map(|value_type| value_type.get_type()))
        };
        let signatures = Vec::from_iter(
            functions.iter().map(|function| list_data_types(&function.get_input_types())),
        );
        let signatures = Vec::from_iter(signatures.iter().map(Vec::as_slice));
        match select_overload(&signatures, &list_data_types(types)) {
            Some(index) => Ok(AggregateStep::User(functions[index].id)),
            None if name.schema.as_deref().is_none_or(|schema| schema == "pg_catalog") => {
                Ok(AggregateStep::BuiltIn(name.name.clone()))
            }
            None => Err(sql_error!(UNDEFINED_FUNCTION, "function {name} does not exist")),
        }
    }

    /// Undoes the substitution of [`SAMPLE_TYPES`] in the result of a final function.
    fn generalize_type(&self, sample_type: ValueType, state_type: ValueType) -> ValueType {
        let candidates =
            [Type::AnyElement, Type::AnyArray, Type::AnyCompatible, Type::AnyCompatibleArray];
        let is_source = |declared: &ValueType| {
            declared.is_determined_by(&[state_type])
                && SAMPLE_TYPES.resolve_type(*declared, &self.catalog) == Ok(sample_type)
        };
        candidates.into_iter().map(ValueType::Scalar).find(is_source).unwrap_or(sample_type)
    }
}
