//! The complete type of a column, an expression or a variable.

use celldb_sql_types::{NO_TYPMOD, Type};

use super::{Column, Oid, ViewColumn};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TypeDescriptor {
    pub data_type: Type,
    pub type_modifier: i32,
    /// The OID of a domain or of a relation's row type. `data_type` then represents its values.
    pub nominal_oid: Option<Oid>,
}

impl TypeDescriptor {
    pub fn from_relation(relation_id: Oid) -> Self {
        Self { nominal_oid: Some(get_row_type_oid(relation_id)), ..Type::Record.into() }
    }

    /// Returns the type of a value that may come from any of `operands`, which have `data_type`.
    pub fn select_common(data_type: Type, mut operands: impl Iterator<Item = Self>) -> Self {
        let first = operands.next().unwrap_or(data_type.into());
        operands.fold(Self { data_type, ..first }, |common, operand| Self {
            data_type,
            type_modifier: match common.type_modifier == operand.type_modifier {
                true => common.type_modifier,
                false => NO_TYPMOD,
            },
            nominal_oid: common.nominal_oid.filter(|&oid| Some(oid) == operand.nominal_oid),
        })
    }

    pub fn get_oid(self) -> Oid {
        self.nominal_oid.unwrap_or(self.data_type.get_oid())
    }
}

impl From<Type> for TypeDescriptor {
    fn from(data_type: Type) -> Self {
        Self { data_type, type_modifier: NO_TYPMOD, nominal_oid: None }
    }
}

impl Column {
    pub fn get_type(&self) -> TypeDescriptor {
        let Self { data_type, type_modifier, domain_id: nominal_oid, .. } = *self;
        TypeDescriptor { data_type, type_modifier, nominal_oid }
    }
}

impl ViewColumn {
    pub fn get_type(&self) -> TypeDescriptor {
        let Self { data_type, type_modifier, domain_id: nominal_oid, .. } = *self;
        TypeDescriptor { data_type, type_modifier, nominal_oid }
    }
}

/// The row type of a table or a view has the odd id after that of the relation.
pub fn get_row_type_oid(relation_id: Oid) -> Oid {
    relation_id + 1
}

/// The inverse of [`get_row_type_oid`].
pub fn get_row_type_owner(type_oid: Oid) -> Oid {
    type_oid - 1
}
