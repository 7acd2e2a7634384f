//! The objects that use a type or an operator class of an extension. The dependency graph lacks them.

use celldb_sql_binder::{Binder, Parameters};
use celldb_sql_catalog::{Item, Object, ValueType};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::SchemaEditor;
use super::operator_class::find_providing_extension;

fn list_declared_types(object: &Object) -> Vec<Type> {
    match object {
        Object::Table(table) => table.columns.iter().map(|column| column.data_type).collect(),
        Object::View(view) => view.columns.iter().map(|column| column.data_type).collect(),
        Object::Composite(composite) => {
            composite.fields.iter().map(|field| field.data_type).collect()
        }
        Object::Domain(domain) => vec![domain.data_type],
        Object::Function(function) => {
            let types = function.parameters.iter().map(|parameter| parameter.value_type);
            let get_scalar = |value_type| {
                if let ValueType::Scalar(data_type) = value_type { Some(data_type) } else { None }
            };
            types.chain(function.get_result_type()).filter_map(get_scalar).collect()
        }
        _ => Vec::new(),
    }
}

impl SchemaEditor<'_> {
    pub(super) fn check_extension_unused(&self, name: &str, is_cascade: bool) -> SqlResult<()> {
        let Some(user) = self.find_extension_user(name)?.map(|item| self.describe_item(item))
        else {
            return Ok(());
        };
        Err(match is_cascade {
            true => {
                SqlError::unsupported(format!("dropping {user} together with the extension {name}"))
            }
            false => sql_error!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop extension {name} because {user} depends on it"
            ),
        })
    }

    fn find_extension_user(&self, name: &str) -> SqlResult<Option<Item>> {
        for (table, index) in self.catalog.get_indexes() {
            let bound =
                Binder::new(&self.catalog, Parameters::default()).bind_index(table, index)?;
            for (key_index, key) in bound.keys.iter().enumerate() {
                if find_providing_extension(index, key_index, key.data_type)? == Some(name) {
                    return Ok(Some(Item::Index(table.id, index.id)));
                }
            }
        }
        let is_provided = |data_type: Type| {
            let element_type = data_type.get_element_type().unwrap_or(data_type);
            element_type.is_citext() && element_type.get_name() == name
        };
        let mut objects = self.catalog.get_objects();
        let user = objects.find(|object| list_declared_types(object).into_iter().any(is_provided));
        Ok(user.map(|object| Item::Object(object.get_id())))
    }
}
