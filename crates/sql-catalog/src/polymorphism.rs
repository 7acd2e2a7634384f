//! Functions with parameters of polymorphic types, and their instances for the types of one call.

use std::borrow::Cow;

use celldb_sql_types::{FIRST_USER_OID, SqlError, SqlResult, Type, select_common_type, sql_error};

use super::{
    Catalog, Composite, Function, FunctionResult, Object, Oid, ValueType, get_row_type_owner,
};

/// The types that a call gives to `anyelement` and to `anycompatible`, as OIDs, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TypeArguments(pub [Oid; 2]);

/// Returns the index of the family of `declared` in [`TypeArguments`], and whether it is an array.
fn find_family(declared: ValueType) -> Option<(usize, bool)> {
    match declared.get_type() {
        Type::AnyElement | Type::AnyNonArray | Type::AnyEnum => Some((0, false)),
        Type::AnyArray => Some((0, true)),
        Type::AnyCompatible => Some((1, false)),
        Type::AnyCompatibleArray => Some((1, true)),
        _ => None,
    }
}

impl ValueType {
    pub fn is_polymorphic(self) -> bool {
        find_family(self).is_some()
    }

    /// Returns whether the type is not polymorphic, or `inputs` determine it.
    pub fn is_determined_by(self, inputs: &[ValueType]) -> bool {
        let get_family = |value_type| find_family(value_type).map(|(family, _)| family);
        !self.is_polymorphic() || inputs.iter().any(|&input| get_family(input) == get_family(self))
    }

    fn find_element_type(self) -> Option<Self> {
        match self {
            Self::CompositeArray(id) => Some(Self::Row(id)),
            _ => self.get_type().get_element_type().map(Self::Scalar),
        }
    }

    fn get_array_type(self, catalog: &Catalog) -> SqlResult<Self> {
        match self {
            Self::Row(id) if let Some(Object::Composite(_)) = catalog.get_object(id) => {
                Ok(Self::CompositeArray(id))
            }
            _ => (self.get_type().get_array_type().map(Self::Scalar))
                .ok_or_else(|| SqlError::unsupported(format!("an array of {}", self.get_type()))),
        }
    }

    fn from_oid(oid: Oid, catalog: &Catalog) -> Option<Self> {
        if oid < FIRST_USER_OID {
            return Type::from_oid(oid).map(Self::Scalar);
        }
        Some(match catalog.get_object(oid - oid % 2) {
            Some(Object::Domain(domain)) => Self::Domain(domain.id, domain.data_type),
            Some(Object::Enum(_)) => Self::Scalar(Type::from_oid(oid)?),
            Some(_) => Self::Row(get_row_type_owner(oid)),
            None => Self::CompositeArray(oid - Composite::ARRAY_OID_OFFSET),
        })
    }
}

impl TypeArguments {
    /// `pairs` has the declared and the actual type of each argument of a call that overload
    /// resolution has accepted.
    pub fn infer(
        pairs: impl Iterator<Item = (ValueType, ValueType)>,
        catalog: &Catalog,
    ) -> SqlResult<Self> {
        let mut families: [Option<Vec<ValueType>>; 2] = [None, None];
        for (declared, actual) in pairs {
            let Some((family, is_array)) = find_family(declared) else { continue };
            let element = if is_array { actual.find_element_type() } else { Some(actual) };
            let element = element.filter(|element| element.get_type() != Type::Unknown);
            families[family].get_or_insert_default().extend(element);
        }
        let mut oids = [0; 2];
        for (family, types) in families.iter().enumerate() {
            let common_type = match types.as_deref() {
                None => continue,
                Some([]) if family == 0 => {
                    return Err(sql_error!(
                        DATATYPE_MISMATCH,
                        "could not determine polymorphic type because input has type unknown"
                    ));
                }
                Some([]) => ValueType::Scalar(Type::Text),
                Some([first, others @ ..]) if others.iter().all(|other| other == first) => *first,
                Some(types) => {
                    let types =
                        Vec::from_iter(types.iter().map(|value_type| value_type.get_type()));
                    ValueType::Scalar(select_common_type(&types, "argument")?)
                }
            };
            oids[family] = common_type.describe(catalog).get_oid();
        }
        Ok(Self(oids))
    }

    /// Returns the relation whose rows, or arrays of them, the polymorphic type `declared` stands for.
    pub fn find_row_relation(self, declared: ValueType, catalog: &Catalog) -> Option<Oid> {
        match ValueType::from_oid(self.0[find_family(declared)?.0], catalog)? {
            ValueType::Row(id) => Some(id),
            _ => None,
        }
    }

    /// Returns the type that `declared` has in the call.
    pub fn resolve_type(self, declared: ValueType, catalog: &Catalog) -> SqlResult<ValueType> {
        let Some((family, is_array)) = find_family(declared) else { return Ok(declared) };
        let element = ValueType::from_oid(self.0[family], catalog)
            .ok_or_else(|| SqlError::internal("a call does not determine a polymorphic type"))?;
        if is_array { element.get_array_type(catalog) } else { Ok(element) }
    }
}

impl Function {
    pub fn is_polymorphic(&self) -> bool {
        self.get_inputs().any(|input| input.value_type.is_polymorphic())
    }

    /// Returns the function with the types that it has in a call with `arguments`.
    pub fn instantiate(
        &self,
        arguments: TypeArguments,
        catalog: &Catalog,
    ) -> SqlResult<Cow<'_, Self>> {
        if arguments == TypeArguments::default() {
            return Ok(Cow::Borrowed(self));
        }
        let mut instance = self.clone();
        let parameter_types =
            instance.parameters.iter_mut().map(|parameter| &mut parameter.value_type);
        let result_type = match &mut instance.result {
            FunctionResult::Value(value_type) => Some(value_type),
            _ => None,
        };
        let state_type = instance.aggregate.as_mut().map(|aggregate| &mut aggregate.state_type);
        for value_type in parameter_types.chain(result_type).chain(state_type) {
            *value_type = arguments.resolve_type(*value_type, catalog)?;
        }
        Ok(Cow::Owned(instance))
    }
}
