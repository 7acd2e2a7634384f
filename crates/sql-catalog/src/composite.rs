//! Composite types. A value of one is a record with its fields.

use serde::{Deserialize, Serialize};

use super::{Catalog, Column, Object, ObjectKey, Oid, TypeDescriptor, get_row_type_owner};

/// As for a table, the OID of the type follows `id`. The OID of its array type follows that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Composite {
    pub id: Oid,
    pub name: String,
    pub fields: Vec<Column>,
}

impl Composite {
    pub const ARRAY_OID_OFFSET: Oid = 2;
}

impl Catalog {
    pub fn get_composites(&self) -> impl Iterator<Item = &Composite> {
        self.find_objects(ObjectKey::Composite).filter_map(Object::as_composite)
    }

    pub fn find_composite(&self, descriptor: TypeDescriptor) -> Option<&Composite> {
        self.get_object(get_row_type_owner(descriptor.nominal_oid?))?.as_composite()
    }

    /// Returns the composite type of which `descriptor` is an array.
    pub fn find_element_composite(&self, descriptor: TypeDescriptor) -> Option<&Composite> {
        self.get_object(descriptor.get_oid().checked_sub(Composite::ARRAY_OID_OFFSET)?)?
            .as_composite()
    }
}
