//! Composite types. A value of one is a record with its fields.

use std::collections::BTreeMap;

use celldb_sql_types::{FieldTypes, Type};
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

impl Catalog {
    /// Returns the composite type of `descriptor`, or of its elements.
    pub fn find_stored_composite(&self, descriptor: TypeDescriptor) -> Option<&Composite> {
        self.find_composite(descriptor).or_else(|| self.find_element_composite(descriptor))
    }

    /// Returns the types of the fields of `descriptor`, if it is a composite type or an array of one.
    pub fn find_field_types(&self, descriptor: TypeDescriptor) -> Option<FieldTypes> {
        let mut composites = vec![self.find_stored_composite(descriptor)?];
        let (mut indexes, mut types) = (BTreeMap::new(), Vec::new());
        while let Some(composite) = composites.get(types.len()).copied() {
            let describe_field = |field: &Column| {
                let nested_index = self.find_stored_composite(field.get_type()).map(|nested| {
                    *indexes.entry(nested.id).or_insert_with(|| {
                        composites.push(nested);
                        composites.len() - 1
                    })
                });
                (field.data_type, nested_index)
            };
            types.push(composite.fields.iter().map(describe_field).collect());
        }
        Some(FieldTypes(types))
    }

    /// Returns whether the stored values of `descriptor` are known to have its order. A stored record
    /// has its strings and enum labels in byte order.
    pub fn has_stored_order(&self, descriptor: TypeDescriptor) -> bool {
        self.has_stored_equality(descriptor) && !self.has_enum_field(descriptor, &|_| true)
    }

    /// Returns whether the stored values of `descriptor` are known to be equal if its values are.
    pub fn has_stored_equality(&self, descriptor: TypeDescriptor) -> bool {
        let get_element_type = |data_type: Type| data_type.get_element_type().unwrap_or(data_type);
        let has_byte_equality = |&(data_type, nested_index): &(Type, Option<usize>)| {
            match get_element_type(data_type) {
                Type::Record => nested_index.is_some(),
                element_type => !element_type.has_comparison_key(),
            }
        };
        get_element_type(descriptor.data_type) != Type::Record
            || self
                .find_field_types(descriptor)
                .is_some_and(|types| types.0.iter().flatten().all(has_byte_equality))
    }

    /// Returns whether a value of `descriptor` has a field, at any depth, of an enum or of an array of
    /// one, whose id `is_selected`. Such a field is stored as its label.
    pub fn has_enum_field(
        &self,
        descriptor: TypeDescriptor,
        is_selected: &impl Fn(Oid) -> bool,
    ) -> bool {
        let mut fields =
            self.find_stored_composite(descriptor).into_iter().flat_map(|found| &found.fields);
        fields.any(|field| match field.data_type.get_element_type().unwrap_or(field.data_type) {
            Type::Enum(id) => is_selected(id),
            _ => self.has_enum_field(field.get_type(), is_selected),
        })
    }
}
