//! The types that extensions add to the schema `public`.

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::Type;

use super::{Catalog, Oid, PUBLIC_SCHEMA};

const CITEXT: &str = "citext";

impl Catalog {
    pub fn find_extension_id(&self, name: &str) -> Option<Oid> {
        self.get_extensions().find(|extension| extension.name == name).map(|extension| extension.id)
    }

    /// Returns `None` unless the extension is installed.
    pub fn find_citext_type(&self) -> Option<Type> {
        let data_type = self.get_settings().get_case_mapping().get_citext_type();
        self.find_extension_id(CITEXT).map(|_| data_type)
    }

    fn is_public_schema_searched(&self) -> bool {
        self.search_path.iter().any(|schema| schema == PUBLIC_SCHEMA)
    }

    pub(crate) fn find_extension_type(&self, name: &QualifiedName) -> Option<Type> {
        let is_visible = match &name.schema {
            Some(schema) => schema == PUBLIC_SCHEMA,
            None => self.is_public_schema_searched(),
        };
        self.find_citext_type().filter(|_| name.name == CITEXT && is_visible)
    }

    /// Returns the shortest name of the type `oid`, if an installed extension provides it.
    pub(crate) fn find_extension_type_name(&self, oid: Oid) -> Option<QualifiedName> {
        self.find_citext_type().filter(|data_type| data_type.get_oid() == oid)?;
        let mut name = QualifiedName::new(CITEXT);
        if !self.is_public_schema_searched() || self.find_type(&name).is_some() {
            name.schema = Some(PUBLIC_SCHEMA.to_owned());
        }
        Some(name)
    }

    /// Returns what must precede the name of the built-in or extension type `data_type`.
    pub fn get_type_qualifier(&self, data_type: Type) -> &'static str {
        let is_extension_type = data_type.get_element_type().unwrap_or(data_type).is_citext();
        if is_extension_type { self.get_extension_qualifier() } else { "" }
    }

    /// Returns what must precede the name of an object of an extension.
    pub fn get_extension_qualifier(&self) -> &'static str {
        if self.is_public_schema_searched() { "" } else { "public." }
    }
}
