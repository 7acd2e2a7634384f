//! The description of a result column.

use celldb_sql_types::Type;

use super::TypeDescriptor;

/// One column of a statement's result, as a `RowDescription` message reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub data_type: Type,
    pub type_modifier: i32,
    /// The OID of the column's domain, or of the relation's row type that its records have.
    pub nominal_oid: Option<u32>,
    /// The table or view that the column comes from, or 0.
    pub table_oid: u32,
    pub column_number: i16,
}

impl ResultColumn {
    pub fn from_type(name: &str, descriptor: impl Into<TypeDescriptor>) -> Self {
        let TypeDescriptor { data_type, type_modifier, nominal_oid } = descriptor.into();
        Self {
            name: name.to_owned(),
            data_type,
            type_modifier,
            nominal_oid,
            table_oid: 0,
            column_number: 0,
        }
    }

    pub fn get_type(&self) -> TypeDescriptor {
        let Self { data_type, type_modifier, nominal_oid, .. } = *self;
        TypeDescriptor { data_type, type_modifier, nominal_oid }
    }

    /// Returns the OID that a `RowDescription` has. For a domain it is that of the base type.
    pub fn get_type_oid(&self) -> u32 {
        self.nominal_oid
            .filter(|_| matches!(self.data_type, Type::Record | Type::RECORD_ARRAY))
            .unwrap_or(self.data_type.get_oid())
    }
}
