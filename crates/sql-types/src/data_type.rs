//! The SQL types and their `pg_type` properties.

use std::fmt;

use serde::{Deserialize, Serialize};

/// OIDs from this value on belong to objects that a user created.
pub const FIRST_USER_OID: u32 = 16384;

/// A SQL type without its modifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Float4,
    Float8,
    Text,
    Varchar,
    /// `char(n)`.
    Bpchar,
    /// The one-byte type `"char"` of the system catalogs.
    Char,
    Name,
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Json,
    Jsonb,
    Oid,
    Regclass,
    Regtype,
    Regproc,
    Regnamespace,
    Int2Vector,
    OidVector,
    /// An untyped literal or an undeclared parameter.
    Unknown,
    Void,
    /// An anonymous row.
    Record,
    /// An enum with this OID, which is even and at least [`FIRST_USER_OID`]. The OID of its
    /// array type is one higher.
    Enum(u32),
    /// A one-dimensional array. Build it with [`Type::get_array_type`].
    Array(ElementOid),
    // Pseudo-types, which occur only in the signatures of functions.
    Any,
    AnyElement,
    AnyNonArray,
    AnyArray,
    AnyEnum,
    AnyCompatible,
    AnyCompatibleArray,
    /// The type of `ctid`. Its values are rowids, which the binder keeps inside their statement.
    Tid,
    /// A transaction id.
    Xid8,
    /// The result of a trigger function.
    Trigger,
    Inet,
    Regprocedure,
    Int4Range,
    Int8Range,
    NumRange,
    TsRange,
    TstzRange,
    DateRange,
    AnyRange,
    /// The `citext` of a database with Unicode case mapping.
    Citext,
    /// The `citext` of any other database.
    AsciiCitext,
    Jsonpath,
    PgLsn,
    PgSnapshot,
}

/// The OID of an array's element type, which keeps [`Type`] `Copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ElementOid(u32);

/// `pg_type.typcategory`, which drives overload resolution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    DateTime = b'D',
    Enum = b'E',
    Network = b'I',
    Number = b'N',
    Pseudo = b'P',
    Range = b'R',
    String = b'S',
    Timespan = b'T',
    User = b'U',
    Unknown = b'X',
    Internal = b'Z',
}

struct Properties {
    oid: u32,
    array_oid: u32,
    name: &'static str,
    sql_name: &'static str,
    size: i16,
    category: Category,
}

macro_rules! define_built_in_types {
    ($($variant:ident $oid:literal $array_oid:literal $name:literal $sql_name:literal
       $size:literal $category:ident;)+) => {
        impl Type {
            /// Every built-in type that is not an array.
            pub const BUILT_IN: &[Type] = &[$(Type::$variant),+];

            const fn get_properties(self) -> Properties {
                let (oid, array_oid, name, sql_name, size, category) = match self {
                    $(Type::$variant => {
                        ($oid, $array_oid, $name, $sql_name, $size, Category::$category)
                    })+
                    Type::Enum(oid) => (oid, oid + 1, "enum", "enum", 4, Category::Enum),
                    Type::Array(element) => {
                        let element = element.get_type().get_properties();
                        (element.array_oid, 0, element.name, element.sql_name, -1, Category::Array)
                    }
                };
                Properties { oid, array_oid, name, sql_name, size, category }
            }

            /// Returns the type with `oid`, or `None` if it is not supported.
            pub const fn from_oid(oid: u32) -> Option<Type> {
                match oid {
                    0 => None,
                    $($oid => Some(Type::$variant),)+
                    FIRST_USER_OID.. if oid % 2 == 0 => Some(Type::Enum(oid)),
                    FIRST_USER_OID.. => Some(Type::Array(ElementOid(oid - 1))),
                    $(_ if oid == $array_oid => Some(Type::Array(ElementOid($oid))),)+
                    _ => None,
                }
            }
        }
    };
}

define_built_in_types! {
    Bool 16 1000 "bool" "boolean" 1 Boolean;
    Bytea 17 1001 "bytea" "bytea" -1 User;
    Char 18 1002 "char" "\"char\"" 1 Internal;
    Name 19 1003 "name" "name" 64 String;
    Int8 20 1016 "int8" "bigint" 8 Number;
    Int2 21 1005 "int2" "smallint" 2 Number;
    Int2Vector 22 0 "int2vector" "int2vector" -1 Array;
    Int4 23 1007 "int4" "integer" 4 Number;
    Regproc 24 1008 "regproc" "regproc" 4 Number;
    Text 25 1009 "text" "text" -1 String;
    Oid 26 1028 "oid" "oid" 4 Number;
    Tid 27 0 "tid" "tid" 6 User;
    OidVector 30 0 "oidvector" "oidvector" -1 Array;
    Json 114 199 "json" "json" -1 User;
    Float4 700 1021 "float4" "real" 4 Number;
    Float8 701 1022 "float8" "double precision" 8 Number;
    Unknown 705 0 "unknown" "unknown" -2 Unknown;
    Inet 869 1041 "inet" "inet" -1 Network;
    Bpchar 1042 1014 "bpchar" "character" -1 String;
    Varchar 1043 1015 "varchar" "character varying" -1 String;
    Date 1082 1182 "date" "date" 4 DateTime;
    Time 1083 1183 "time" "time without time zone" 8 DateTime;
    Timestamp 1114 1115 "timestamp" "timestamp without time zone" 8 DateTime;
    Timestamptz 1184 1185 "timestamptz" "timestamp with time zone" 8 DateTime;
    Interval 1186 1187 "interval" "interval" 16 Timespan;
    Numeric 1700 1231 "numeric" "numeric" -1 Number;
    Regprocedure 2202 2207 "regprocedure" "regprocedure" 4 Number;
    Regclass 2205 2210 "regclass" "regclass" 4 Number;
    Regtype 2206 2211 "regtype" "regtype" 4 Number;
    Record 2249 2287 "record" "record" -1 Pseudo;
    Any 2276 0 "any" "\"any\"" 4 Pseudo;
    AnyArray 2277 0 "anyarray" "anyarray" -1 Pseudo;
    Void 2278 0 "void" "void" 4 Pseudo;
    Trigger 2279 0 "trigger" "trigger" 4 Pseudo;
    AnyElement 2283 0 "anyelement" "anyelement" 4 Pseudo;
    AnyNonArray 2776 0 "anynonarray" "anynonarray" 4 Pseudo;
    Uuid 2950 2951 "uuid" "uuid" 16 User;
    PgLsn 3220 3221 "pg_lsn" "pg_lsn" 8 User;
    AnyEnum 3500 0 "anyenum" "anyenum" 4 Pseudo;
    Jsonb 3802 3807 "jsonb" "jsonb" -1 User;
    Regnamespace 4089 4090 "regnamespace" "regnamespace" 4 Number;
    PgSnapshot 5038 5039 "pg_snapshot" "pg_snapshot" -1 User;
    Xid8 5069 271 "xid8" "xid8" 8 User;
    AnyCompatible 5077 0 "anycompatible" "anycompatible" 4 Pseudo;
    AnyCompatibleArray 5078 0 "anycompatiblearray" "anycompatiblearray" -1 Pseudo;
    AnyRange 3831 0 "anyrange" "anyrange" -1 Pseudo;
    Int4Range 3904 3905 "int4range" "int4range" -1 Range;
    NumRange 3906 3907 "numrange" "numrange" -1 Range;
    TsRange 3908 3909 "tsrange" "tsrange" -1 Range;
    TstzRange 3910 3911 "tstzrange" "tstzrange" -1 Range;
    DateRange 3912 3913 "daterange" "daterange" -1 Range;
    Int8Range 3926 3927 "int8range" "int8range" -1 Range;
    Jsonpath 4072 4073 "jsonpath" "jsonpath" -1 User;
    // Drivers look up an OID of 10,000 or more in `pg_type`.
    Citext 16000 16001 "citext" "citext" -1 String;
    AsciiCitext 16002 16003 "citext" "citext" -1 String;
}

/// PostgreSQL's other built-in types, which are refused with 0A000 instead of 42704.
const UNSUPPORTED_TYPE_NAMES: &str = "aclitem bit box cid cidr circle datemultirange \
    int4multirange int8multirange line lseg macaddr \
    macaddr8 money nummultirange path pg_node_tree point \
    polygon refcursor regcollation regconfig regdictionary regoper regoperator \
    regrole timetz tsmultirange tsquery tstzmultirange tsvector \
    txid_snapshot varbit xid xml";

impl ElementOid {
    pub const fn get_type(self) -> Type {
        match Type::from_oid(self.0) {
            Some(element_type) => element_type,
            None => Type::Unknown,
        }
    }
}

impl Type {
    pub const TEXT_ARRAY: Type = Type::Array(ElementOid(25));
    pub const RECORD_ARRAY: Type = Type::Array(ElementOid(2249));

    /// Returns the built-in type whose `pg_type.typname` is `name`, such as `int4` or `_text`.
    pub fn from_name(name: &str) -> Option<Type> {
        let find_type =
            |name| Self::BUILT_IN.iter().copied().find(|t| t.get_name() == name && !t.is_citext());
        match name.strip_prefix('_') {
            Some(element_name) => find_type(element_name)?.get_array_type(),
            None => find_type(name),
        }
    }

    /// Returns whether `name` is a built-in type of PostgreSQL that has no [`Type`].
    pub fn is_unsupported_name(name: &str) -> bool {
        UNSUPPORTED_TYPE_NAMES.split(' ').any(|candidate| candidate == name)
    }

    pub const fn get_oid(self) -> u32 {
        self.get_properties().oid
    }

    /// Returns `pg_type.typname`. For an array this is the name of the element type.
    pub const fn get_name(self) -> &'static str {
        self.get_properties().name
    }

    /// Returns `pg_type.typlen`.
    pub const fn get_size(self) -> i16 {
        self.get_properties().size
    }

    pub const fn get_category(self) -> Category {
        self.get_properties().category
    }

    /// Returns `pg_type.typispreferred`.
    pub const fn is_preferred(self) -> bool {
        use Type::*;
        matches!(self, Bool | Float8 | Oid | Text | Timestamptz | Interval | Inet)
    }

    /// Returns the type of an array of `self`, or `None` for an array or a pseudo-type.
    pub const fn get_array_type(self) -> Option<Type> {
        let properties = self.get_properties();
        if properties.array_oid == 0 { None } else { Some(Type::Array(ElementOid(properties.oid))) }
    }

    pub const fn get_element_type(self) -> Option<Type> {
        match self {
            Type::Array(element) => Some(element.get_type()),
            _ => None,
        }
    }

    pub const fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    /// Returns whether `self` is `oid` or one of its `reg*` aliases.
    pub const fn is_object_id(self) -> bool {
        use Type::*;
        matches!(self, Oid | Regclass | Regtype | Regproc | Regprocedure | Regnamespace)
    }

    /// Returns whether values can be compared, and therefore sorted, grouped and indexed.
    pub const fn is_comparable(self) -> bool {
        match self {
            Type::Json | Type::Jsonpath | Type::PgSnapshot | Type::Void => false,
            Type::Array(element) => element.get_type().is_comparable(),
            _ => true,
        }
    }
}

/// Writes the name that PostgreSQL uses in error messages, such as `character varying`.
impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if matches!(self, Type::Array(_)) { "[]" } else { "" };
        write!(formatter, "{}{suffix}", self.get_properties().sql_name)
    }
}
