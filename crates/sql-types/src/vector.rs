//! `int2vector` and `oidvector`, the arrays of the system catalogs whose first index is 0.
//!
//! A value is its text form, in which spaces separate the elements.

use crate::function::into_rows;
use crate::function::registry::Registry;
use crate::{SqlResult, Type, Value, integer};

impl Type {
    /// Returns the element type of a vector, which can be cast to an array of that type.
    pub const fn get_vector_element_type(self) -> Option<Type> {
        match self {
            Type::Int2Vector => Some(Type::Int2),
            Type::OidVector => Some(Type::Oid),
            _ => None,
        }
    }
}

/// Returns the canonical text form of `input`.
pub(crate) fn normalize(input: &str, element_type: Type) -> SqlResult<String> {
    let numbers = parse_elements(input, element_type)?;
    Ok(numbers.iter().map(i64::to_string).collect::<Vec<_>>().join(" "))
}

pub(crate) fn parse_elements(text: &str, element_type: Type) -> SqlResult<Vec<i64>> {
    text.split_whitespace().map(|element| integer::parse(element, element_type)).collect()
}

fn get_length(vector: &str, dimension: i64) -> Option<i64> {
    (dimension == 1).then(|| vector.split_whitespace().count() as i64)
}

macro_rules! define_vector_functions {
    ($registry:ident, $vector:ident, $element:ident) => {
        define_functions! { $registry;
            "array_length"(vector: $vector, dimension: Int4) -> Nullable<Int4> =
                get_length(vector, dimension);
            "array_lower"(vector: $vector, dimension: Int4) -> Nullable<Int4> =
                get_length(vector, dimension).map(|_| 0);
            "array_upper"(vector: $vector, dimension: Int4) -> Nullable<Int4> =
                get_length(vector, dimension).map(|length| length - 1);
            "array_position"(vector: $vector, target: $element) -> Nullable<Int4> =
                parse_elements(vector, Type::$element)?.iter().position(|item| *item == target);
            "array_to_string"(vector: $vector, separator: Text) -> Text =
                vector.replace(' ', separator);
        }
        define_set_functions! { $registry, context;
            "unnest"(vector: $vector) -> $element =
                into_rows(parse_elements(vector, Type::$element)?.into_iter().map(Value::Int));
            "generate_subscripts"(vector: $vector, dimension: Int4) -> Int4 =
                into_rows((0..get_length(vector, dimension).unwrap_or(0)).map(Value::Int));
        }
    };
}

pub(crate) fn register_functions(registry: &mut Registry) {
    define_vector_functions!(registry, Int2Vector, Int2);
    define_vector_functions!(registry, OidVector, Oid);
}
