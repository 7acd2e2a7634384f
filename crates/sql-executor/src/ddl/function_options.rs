//! The options of `CREATE FUNCTION`, and `ALTER FUNCTION`.

use celldb_sql_binder::settings::{create_unknown_setting_error, normalize_value};
use celldb_sql_catalog::{Function, Object};
use celldb_sql_parser::ast::{
    CodeObject, FunctionOption, RoutineKind, SettingChange, join_setting_values,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;

/// Returns the command tags of `ALTER` and `DROP` for the routine `object`.
pub(super) fn get_commands(object: &CodeObject) -> (&'static str, &'static str) {
    match object {
        CodeObject::Function { kind: None, .. } => ("ALTER ROUTINE", "DROP ROUTINE"),
        CodeObject::Function { kind: Some(RoutineKind::Procedure), .. } => {
            ("ALTER PROCEDURE", "DROP PROCEDURE")
        }
        CodeObject::Function { kind: Some(RoutineKind::Aggregate), .. } => {
            ("ALTER AGGREGATE", "DROP AGGREGATE")
        }
        _ => ("ALTER FUNCTION", "DROP FUNCTION"),
    }
}

impl SchemaEditor<'_> {
    pub(super) fn alter_function(
        &mut self,
        object: &CodeObject,
        options: &[FunctionOption],
    ) -> SqlResult<()> {
        let mut function = self.catalog.get_function(self.resolve_code_object(object)?)?.clone();
        options.iter().try_for_each(|option| self.apply_function_option(&mut function, option))?;
        self.set_function_security(function.id, options);
        self.edit_catalog().put_object(Object::Function(function));
        Ok(())
    }

    pub(super) fn apply_function_option(
        &self,
        function: &mut Function,
        option: &FunctionOption,
    ) -> SqlResult<()> {
        match option {
            FunctionOption::Rename(new_name) => return self.rename_function(function, new_name),
            _ if function.aggregate.is_some() => {
                return Err(sql_error!(
                    WRONG_OBJECT_TYPE,
                    "\"{}\" is an aggregate function",
                    function.name
                ));
            }
            FunctionOption::Volatility(_) | FunctionOption::Strict(_) if function.is_procedure => {
                return Err(sql_error!(
                    INVALID_FUNCTION_DEFINITION,
                    "invalid attribute in procedure definition"
                ));
            }
            FunctionOption::Volatility(volatility) => function.volatility = *volatility,
            FunctionOption::Strict(is_strict) => function.is_strict = *is_strict,
            FunctionOption::Setting(change) => self.change_function_setting(function, change)?,
            FunctionOption::SecurityDefiner(_) | FunctionOption::Ignored => {}
        }
        Ok(())
    }

    fn change_function_setting(
        &self,
        function: &mut Function,
        change: &SettingChange,
    ) -> SqlResult<()> {
        let (name, value) = match change {
            SettingChange::Set { name, values } => (name, join_setting_values(name, values)?),
            SettingChange::SetFromCurrent(name) => {
                let value = self.state.procedural.settings.get_setting(self.host, name);
                (name, Some(value.ok_or_else(|| create_unknown_setting_error(name))?))
            }
            SettingChange::ResetAll => {
                function.settings.clear();
                return Ok(());
            }
        };
        self.catalog.check_setting_privilege(name)?;
        let settings = &mut function.settings;
        let index = settings.iter().position(|(other, _)| other == name);
        value.as_ref().map(|value| normalize_value(name, value)).transpose()?;
        match (index, value) {
            (Some(index), Some(value)) => settings[index].1 = value,
            (Some(index), None) => drop(settings.remove(index)),
            (None, value) => settings.extend(value.map(|value| (name.clone(), value))),
        }
        Ok(())
    }

    fn rename_function(&self, function: &mut Function, new_name: &str) -> SqlResult<()> {
        // The text of a stored definition has the name, and a `RETURN` clause can qualify a parameter with it.
        let is_in_text = |id| match self.catalog.get_object(id) {
            Some(Object::Trigger(trigger)) => trigger.function_id != function.id,
            Some(Object::Function(other)) => other.aggregate.is_none(),
            _ => true,
        };
        let dependencies = self.catalog.list_dependencies_on(function.id);
        if function.body.bindings.is_some()
            || dependencies.iter().any(|edge| is_in_text(edge.dependent.get_object_id()))
        {
            return Err(SqlError::unsupported(
                "renaming a function that has a RETURN clause or that a stored expression or a view calls",
            ));
        }
        self.check_creation(self.catalog.get_schema_name(function.id))?;
        let name = self.catalog.qualify_name(function.id, new_name);
        let is_same = |other: &Function| other.get_input_types() == function.get_input_types();
        if self.catalog.find_functions(&name).into_iter().any(is_same) {
            return Err(sql_error!(DUPLICATE_FUNCTION, "function {name} already exists"));
        }
        new_name.clone_into(&mut function.name);
        self.check_overloads(function)
    }
}
