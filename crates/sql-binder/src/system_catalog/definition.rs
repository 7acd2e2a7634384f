//! The notation in which system relations are defined.

use celldb_sql_types::{SqlResult, Type, Value};

use super::Namespace;
use super::lookup::Selection;
use crate::SessionHost;
use celldb_sql_catalog::{Catalog, Oid};

type RowSource = fn(&Catalog, &dyn SessionHost, Selection) -> SqlResult<Vec<Vec<Value>>>;

#[derive(Debug)]
pub struct SystemRelation {
    pub oid: Oid,
    pub(super) schema: Namespace<'static>,
    pub name: &'static str,
    pub columns: &'static [(&'static str, Type)],
    /// The columns whose value is the name or an id of the object that a row comes from.
    pub(super) keys: &'static [&'static str],
    pub(super) get_rows: RowSource,
}

/// Defines a [`SystemRelation`]. It has one row for each item of the iterator after `in`, and a
/// column without `= value` is null. Without a `for` clause it has no rows. A relation with key
/// columns takes its items from a [`Selection`], which `|catalog, host| @selection by (keys)` names.
///
/// ```text
/// define_relation!(System "pg_namespace" 2615 |catalog, host| for schema in schemas => {
///     oid: Oid = schema.oid,
///     nspacl: [Text],
/// })
/// ```
macro_rules! define_relation {
    ($schema:ident $name:literal $oid:literal { $($column:ident: $type:tt),+ $(,)? }) => {
        define_relation!($schema $name $oid |_, _| for () in [] => { $($column: $type),+ })
    };
    ($schema:ident $name:literal $oid:literal |$catalog:pat_param, $host:pat_param|
        $(@$selection:ident by ($($key:ident),+))?
     for $item:pat in $items:expr => { $($column:ident: $type:tt $(= $value:expr)?),+ $(,)? }) => {
        $crate::system_catalog::SystemRelation {
            oid: $oid,
            schema: define_relation!(@schema $schema),
            name: $name,
            columns: &[$((stringify!($column), define_relation!(@type $type))),+],
            keys: &[$($(stringify!($key)),+)?],
            get_rows: |$catalog, $host, _selection| {
                $(let $selection = _selection;)?
                let items = IntoIterator::into_iter($items);
                items.map(|$item| {
                    let row = vec![$(define_relation!(@value $($value)?)),+];
                    celldb_sql_types::count_steps(row.len()).map(|()| row)
                }).collect()
            },
        }
    };
    (@schema System) => { $crate::system_catalog::Namespace::SYSTEM };
    (@schema Information) => { $crate::system_catalog::Namespace::INFORMATION };
    (@type [$element:ident]) => { celldb_sql_types::Type::$element.get_array_type().unwrap() };
    (@type $type:ident) => { celldb_sql_types::Type::$type };
    (@value) => { celldb_sql_types::Value::Null };
    (@value $value:expr) => { $crate::system_catalog::definition::IntoValue::into_value($value) };
}
pub(super) use define_relation;

/// Converts the Rust value of a column or of a function's result.
pub(super) trait IntoValue {
    fn into_value(self) -> Value;
}

macro_rules! implement_into_value {
    ($($type:ty),+ => |$value:ident| $conversion:expr) => {
        $(impl IntoValue for $type {
            fn into_value(self) -> Value {
                let $value = self;
                $conversion
            }
        })+
    };
}

implement_into_value!(Value => |value| value);
implement_into_value!(bool => |value| Value::Bool(value));
implement_into_value!(i16, i32, u32, i64, usize => |value| Value::Int(value as i64));
implement_into_value!(f32 => |value| Value::Float4(value));
implement_into_value!(&str, &String => |value| Value::Text(value.to_owned()));
implement_into_value!(String => |value| Value::Text(value));

impl<T: IntoValue> IntoValue for Option<T> {
    fn into_value(self) -> Value {
        self.map_or(Value::Null, T::into_value)
    }
}

impl<T: IntoValue> IntoValue for Vec<T> {
    fn into_value(self) -> Value {
        Value::Array(self.into_iter().map(T::into_value).collect())
    }
}

/// Returns the text form of an `int2vector` or an `oidvector`.
pub(super) fn format_vector<T: ToString>(elements: impl IntoIterator<Item = T>) -> String {
    elements.into_iter().map(|element| element.to_string()).collect::<Vec<_>>().join(" ")
}

/// Returns an OID for the row number `index` of a relation whose rows have no id in the catalog.
pub(super) fn get_row_oid(index: usize) -> usize {
    (1 << 31) + index
}
