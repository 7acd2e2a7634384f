//! The description of a result column.

use std::collections::HashMap;
use std::sync::Arc;

use celldb_sql_types::Type;

use super::{Catalog, Oid, TypeDescriptor, ValueType};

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
    /// The relation or the domain that defines the elements of an array without a type of its own. Only
    /// the statements of functions set it, for the `record` variables that receive their rows.
    pub element_relation_id: Option<Oid>,
    /// The fields of a named row type, or of the elements of an array of one. Only
    /// [`Catalog::describe_fields`] sets them.
    pub fields: Option<Arc<[ResultColumn]>>,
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
            element_relation_id: None,
            fields: None,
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

impl Catalog {
    /// Sets [`ResultColumn::fields`] of `columns`, at every depth.
    pub fn describe_fields(&self, columns: &mut [ResultColumn]) {
        self.describe_shared_fields(columns, &mut HashMap::new());
    }

    /// The columns of one type share their fields, which `described_types` holds.
    fn describe_shared_fields(
        &self,
        columns: &mut [ResultColumn],
        described_types: &mut HashMap<Oid, Arc<[ResultColumn]>>,
    ) {
        for column in columns {
            let (ValueType::Row(id) | ValueType::CompositeArray(id)) =
                ValueType::from_descriptor(column.get_type())
            else {
                continue;
            };
            if !described_types.contains_key(&id) {
                let mut fields = self.get_row_columns(id);
                self.describe_shared_fields(&mut fields, described_types);
                described_types.insert(id, fields.into());
            }
            column.fields = described_types.get(&id).cloned();
        }
    }
}
