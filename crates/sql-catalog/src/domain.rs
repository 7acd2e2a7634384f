//! Domains. A value of a domain is represented by the base type.

use celldb_sql_parser::ast::TypeName;
use celldb_sql_types::{SqlResult, Type};
use serde::{Deserialize, Serialize};

use super::{Catalog, Check, Column, Object, ObjectKey, Oid, StoredExpr, Table, TypeDescriptor};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    pub id: Oid,
    pub name: String,
    #[serde(with = "super::storage::type_as_oid")]
    pub data_type: Type,
    pub type_modifier: i32,
    pub is_not_null: bool,
    pub default: Option<StoredExpr>,
    /// In order of name, which is the order in which violations are reported.
    pub checks: Vec<Check>,
    pub comment: Option<String>,
}

impl Domain {
    pub const VALUE_NAME: &str = "value";

    /// Returns the table that the checks see. Its only column is the value.
    pub fn create_scope(&self) -> Table {
        Table {
            columns: vec![Column::new(1, Self::VALUE_NAME, self.data_type, self.type_modifier)],
            ..Table::default()
        }
    }

    pub fn get_type(&self) -> TypeDescriptor {
        let Self { id, data_type, type_modifier, .. } = *self;
        TypeDescriptor { data_type, type_modifier, nominal_oid: Some(id) }
    }

    pub fn has_constraints(&self) -> bool {
        self.is_not_null || !self.checks.is_empty()
    }

    pub fn get_default_text(&self) -> Option<&str> {
        Some(&self.default.as_ref()?.text)
    }
}

impl Catalog {
    pub fn get_domains(&self) -> impl Iterator<Item = &Domain> {
        self.find_objects(ObjectKey::Domain).filter_map(Object::as_domain)
    }

    pub fn find_domain(&self, type_name: &TypeName) -> Option<&Domain> {
        let is_plain = !type_name.is_array && type_name.modifiers.is_empty();
        self.find_type(&type_name.name)?.as_domain().filter(|_| is_plain)
    }

    /// Like [`Catalog::resolve_type`], but a domain stands for its base type.
    pub fn resolve_base_type(&self, type_name: &TypeName) -> SqlResult<(Type, i32)> {
        self.resolve_type(type_name).or_else(|error| {
            self.find_domain(type_name)
                .map(|domain| (domain.data_type, domain.type_modifier))
                .ok_or(error)
        })
    }

    pub fn get_column_domain(&self, column: &Column) -> Option<&Domain> {
        self.find_type_domain(column.get_type())
    }

    pub fn find_type_domain(&self, descriptor: TypeDescriptor) -> Option<&Domain> {
        self.get_object(descriptor.nominal_oid?)?.as_domain()
    }

    pub fn find_domain_default(&self, column: &Column) -> Option<&StoredExpr> {
        self.get_column_domain(column)?.default.as_ref()
    }
}
