//! Signatures of the crate's interface. The implementations replace this file.

use std::borrow::Cow;
use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlResult, Type};

fn pending<T>() -> SqlResult<T> {
    Err(SqlError::unsupported("this type operation"))
}

/// A SQL value. It carries enough of its type for the text format.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Null,
    Bool(bool),
    /// `int2`, `int4`, `int8`, `oid` and the `reg*` types.
    Int(i64),
    Numeric(Numeric),
    Float4(f32),
    Float8(f64),
    /// The string types, `unknown`, `void` (empty) and the label of an enum.
    Text(String),
    Bytea(Vec<u8>),
    Uuid([u8; 16]),
    Date(Date),
    /// Microseconds since midnight.
    Time(i64),
    Timestamp(Timestamp),
    Timestamptz(Timestamp),
    Interval(Interval),
    Json(String),
    Jsonb(Jsonb),
    Array(Vec<Value>),
    /// Field names and values.
    Record(Vec<(String, Value)>),
}
#[derive(Clone, Debug, PartialEq)]
pub struct Numeric(());
#[derive(Clone, Debug, PartialEq)]
pub struct Jsonb(());
/// Days since 2000-01-01.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date(pub i32);
/// Microseconds since 2000-01-01 00:00:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp(pub i64);
impl Timestamp {
    pub const fn from_unix_micros(micros: i64) -> Self {
        Self(micros - 946_684_800_000_000)
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

/// A time zone. Cloning is cheap, and the default is UTC.
#[derive(Clone, Debug, Default)]
pub struct TimeZone(());
impl TimeZone {
    /// Parses a value of the `TimeZone` setting (22023 if invalid).
    pub fn parse_setting(text: &str) -> SqlResult<Self> {
        pending()
    }
    /// Returns the name that `SHOW TimeZone` reports.
    pub fn get_name(&self) -> &str {
        "UTC"
    }
}

/// What text input depends on: the session's time zone, and the meaning of `'now'`.
pub trait TimeContext {
    fn get_time_zone(&self) -> TimeZone;
    fn get_transaction_time(&self) -> Timestamp;
}
#[derive(Clone, Debug)]
pub struct FixedTimeContext {
    pub time_zone: TimeZone,
    pub transaction_time: Timestamp,
}
impl TimeContext for FixedTimeContext {
    fn get_time_zone(&self) -> TimeZone {
        self.time_zone.clone()
    }
    fn get_transaction_time(&self) -> Timestamp {
        self.transaction_time
    }
}
/// Everything outside its arguments that a function or a cast may read.
pub trait Context: TimeContext {
    fn get_statement_time(&self) -> Timestamp;
    fn get_clock_time(&self) -> Timestamp;
    fn fill_random_bytes(&self, bytes: &mut [u8]);
    fn find_enum(&self, oid: u32) -> Option<&EnumType>;
}

/// An enum's labels in order. A label is stored as its rank, which never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub name: String,
    labels: Vec<EnumLabel>,
}
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumLabel {
    pub text: String,
    pub rank: i64,
}
#[derive(Clone, Copy, Debug)]
pub enum LabelPosition<'a> {
    Last,
    Before(&'a str),
    After(&'a str),
}
impl EnumType {
    pub fn new(name: String, labels: &[String]) -> SqlResult<Self> {
        pending()
    }
    pub fn get_labels(&self) -> &[EnumLabel] {
        &self.labels
    }
    pub fn add_label(&mut self, text: &str, position: LabelPosition<'_>) -> SqlResult<()> {
        pending()
    }
    pub fn rename_label(&mut self, old_text: &str, new_text: &str) -> SqlResult<()> {
        pending()
    }
}

// Wire codecs. They handle non-null values, and treat an enum as its unvalidated label.
pub fn parse_text(text: &str, data_type: Type, context: &dyn TimeContext) -> SqlResult<Value> {
    pending()
}
pub fn parse_binary(bytes: &[u8], data_type: Type) -> SqlResult<Value> {
    pending()
}
/// Validates client bytes as UTF-8 without NUL (22021).
pub fn decode_utf8(bytes: &[u8]) -> SqlResult<&str> {
    pending()
}
pub fn write_text(value: &Value, time_zone: &TimeZone, output: &mut Vec<u8>) {}
pub fn format_text(value: &Value, time_zone: &TimeZone) -> String {
    String::new()
}
pub fn write_binary(value: &Value, data_type: Type, output: &mut Vec<u8>) -> SqlResult<()> {
    pending()
}

// Storage. Columns must have no affinity (declare them BLOB or without a type).
#[derive(Clone, Debug, PartialEq)]
pub enum StoredValue<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Cow<'a, [u8]>),
}
pub fn encode_storage<'a>(
    value: &'a Value,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<StoredValue<'a>> {
    pending()
}
pub fn decode_storage(
    stored: StoredValue<'_>,
    data_type: Type,
    context: &dyn Context,
) -> SqlResult<Value> {
    pending()
}
/// The SQLite collation under which stored values compare as they do in PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collation {
    Binary,
    /// SQLite's own RTRIM, for `char(n)`.
    Rtrim,
    Numeric,
    Interval,
    Jsonb,
    /// Arrays and records.
    Composite,
}
impl Collation {
    /// The collations that a connection must register.
    pub const CUSTOM: [Collation; 4] =
        [Self::Numeric, Self::Interval, Self::Jsonb, Self::Composite];
    pub fn get_name(self) -> &'static str {
        "BINARY"
    }
    pub fn compare(self, left: &str, right: &str) -> Ordering {
        left.cmp(right)
    }
}

/// The type modifier of a type that has none. Modifiers are PostgreSQL's `atttypmod` values.
pub const NO_TYPMOD: i32 = -1;
impl Type {
    pub fn get_collation(self) -> Collation {
        Collation::Binary
    }
    /// Converts the arguments of `numeric(12, 2)` or `varchar(5)` to a type modifier.
    pub fn encode_typmod(self, arguments: &[i32]) -> SqlResult<i32> {
        pending()
    }
    /// Returns the result of `format_type`, such as `numeric(12,2)`.
    pub fn format_with_typmod(self, typmod: i32) -> String {
        self.to_string()
    }
}
/// Rounds, pads or checks `value`. Only an explicit cast truncates a string.
pub fn apply_typmod(
    value: Value,
    data_type: Type,
    typmod: i32,
    is_explicit: bool,
) -> SqlResult<Value> {
    pending()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CastContext {
    Implicit,
    Assignment,
    Explicit,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cast {
    /// The most restrictive context that allows the cast.
    pub context: CastContext,
    /// Stable casts read the time zone, the time or the catalog; this includes literal input.
    pub volatility: Volatility,
    /// The stored form does not change (int4 to int8, varchar to text), so no call is needed.
    pub is_relabel: bool,
}
pub fn find_cast(source: Type, target: Type) -> Option<Cast> {
    None
}
pub fn cast_value(
    value: Value,
    source: Type,
    target: Type,
    context: &dyn Context,
) -> SqlResult<Value> {
    pending()
}
/// Selects the type of a `construct` such as CASE or UNION (42804). All unknown gives text.
pub fn select_common_type(types: &[Type], construct: &str) -> SqlResult<Type> {
    pending()
}

pub type ScalarFunction = fn(&[Value], &dyn Context) -> SqlResult<Value>;
pub type RowIterator = Box<dyn Iterator<Item = SqlResult<Vec<Value>>>>;
pub type SetFunction = fn(&[Value], &dyn Context) -> SqlResult<RowIterator>;
pub type AccumulatorFactory = fn() -> Box<dyn Accumulator>;
/// The state of one aggregate call. It receives every row, null arguments included.
pub trait Accumulator {
    fn add_row(&mut self, arguments: &[Value], context: &dyn Context) -> SqlResult<()>;
    /// May be called repeatedly, between rows.
    fn get_result(&self, context: &dyn Context) -> SqlResult<Value>;
}
/// Adapts any aggregate to a window frame from which rows are also removed.
pub struct SlidingAccumulator(());
impl SlidingAccumulator {
    pub fn new(create_accumulator: AccumulatorFactory) -> Self {
        Self(())
    }
    pub fn add_row(&mut self, arguments: Vec<Value>, context: &dyn Context) -> SqlResult<()> {
        pending()
    }
    pub fn remove_oldest_row(&mut self) {}
    pub fn get_result(&mut self, context: &dyn Context) -> SqlResult<Value> {
        pending()
    }
}
#[derive(Clone, Copy, Debug)]
pub enum Implementation {
    Scalar(ScalarFunction),
    Aggregate(AccumulatorFactory),
    /// Returns rows. `columns` is empty if a row is one value of the result type.
    Set {
        function: SetFunction,
        columns: &'static [(&'static str, Type)],
    },
    /// The SQLite operator or aggregate of the same name gives the right result under the
    /// collation of the first argument: `= <> < <= > >=`, `count`, `min` and `max`.
    Native,
    /// The SQLite window function of the same name: `row_number`, `rank`, `lag` and so on.
    Window,
}
/// One overload of a function or an operator. An operator's name is its symbol.
#[derive(Debug)]
pub struct Function {
    pub name: &'static str,
    pub parameter_types: &'static [Type],
    /// The last parameter repeats.
    pub is_variadic: bool,
    pub result_type: Type,
    pub volatility: Volatility,
    /// A null argument gives null (or no rows) without a call.
    pub is_strict: bool,
    pub implementation: Implementation,
}
impl Function {
    /// Calls a scalar function, observing `is_strict`.
    pub fn call(&self, arguments: &[Value], context: &dyn Context) -> SqlResult<Value> {
        pending()
    }
}
/// An overload with its pseudo-types resolved. Each argument must be cast to its
/// `argument_types` entry; resolving those types again gives the same overload.
#[derive(Clone, Debug)]
pub struct ResolvedCall {
    pub function: &'static Function,
    pub argument_types: Vec<Type>,
    pub result_type: Type,
}
/// Fails with 42883, 42725, or 0A000 for a PostgreSQL function that is not implemented.
pub fn resolve_function(name: &str, argument_types: &[Type]) -> SqlResult<ResolvedCall> {
    pending()
}
/// Resolves a prefix operator (one operand) or an infix operator (two operands).
pub fn resolve_operator(symbol: &str, operand_types: &[Type]) -> SqlResult<ResolvedCall> {
    pending()
}
/// Returns the overloads of the function or operator `name`.
pub fn find_overloads(name: &str) -> &'static [&'static Function] {
    &[]
}
/// PostgreSQL's overload resolution over any signatures: returns the index of the best one.
pub fn select_overload(signatures: &[&[Type]], argument_types: &[Type]) -> Option<usize> {
    None
}
