//! Conversions between types, and the contexts in which PostgreSQL allows them.

use crate::context::get_enum;
use crate::datetime::MICROS_PER_DAY;
use crate::{
    Category, Context, Cost, Interval, Jsonb, Numeric, SqlError, SqlResult, Type, Value,
    Volatility, check_value_size, float, format_text, integer, parse_text, run_with_context,
    vector,
};

/// Ordered from the context that allows the fewest casts to the one that allows all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CastContext {
    Implicit,
    Assignment,
    Explicit,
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

/// A number converts implicitly to the types after its own.
const NUMBER_TYPES: [Type; 6] =
    [Type::Int2, Type::Int4, Type::Int8, Type::Numeric, Type::Float4, Type::Float8];

pub fn find_cast(source: Type, target: Type) -> Option<Cast> {
    let context = find_cast_context(source, target)?;
    let is_relabel = is_relabel(source, target);
    let is_stable = !is_relabel && is_stable(source, target);
    let volatility = if is_stable { Volatility::Stable } else { Volatility::Immutable };
    Some(Cast { context, volatility, is_relabel })
}

pub(crate) fn is_implicit_cast(source: Type, target: Type) -> bool {
    find_cast_context(source, target) == Some(CastContext::Implicit)
}

fn find_cast_context(source: Type, target: Type) -> Option<CastContext> {
    use CastContext::*;
    use Type::*;
    let find_number_rank = |data_type| NUMBER_TYPES.iter().position(|t| *t == data_type);
    if let (Some(from), Some(to)) = (find_number_rank(source), find_number_rank(target)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    Some(match (source, target) {
        _ if source == target => Implicit,
        (Unknown, _) => Implicit,
        (Array(from), Array(to)) => return find_cast_context(from.get_type(), to.get_type()),
        (_, Array(to)) if source.get_vector_element_type() == Some(to.get_type()) => Implicit,
        (Int2 | Int4 | Int8 | Oid, _) if target.is_object_id() => Implicit,
        (_, Oid) if source.is_object_id() => Implicit,
        (_, Int4 | Int8) if source.is_object_id() => Assignment,
        (Text | Varchar | Bpchar, Text | Varchar | Bpchar | Name) => Implicit,
        (Citext | AsciiCitext, Text | Varchar) => Implicit,
        (Text | Varchar | Bpchar, Citext | AsciiCitext) => Assignment,
        (Name | Char, Text) | (Text | Varchar, Regclass) => Implicit,
        (Text | Varchar | Bpchar, Char) => Assignment,
        (Date, Timestamp | Timestamptz) | (Timestamp, Timestamptz) | (Time, Interval) => Implicit,
        (Timestamp | Timestamptz, Date | Time | Timestamp) | (Interval, Time) => Assignment,
        (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Int4, Bool) | (Bool, Int4) => Explicit,

        (Jsonb, Bool | Int2 | Int4 | Int8 | Numeric | Float4 | Float8) => Explicit,
        _ if is_string(target) => Assignment,
        _ if is_string(source) => Explicit,
        _ => return None,
    })
}

fn is_string(data_type: Type) -> bool {
    matches!(data_type.get_category(), Category::String | Category::Unknown)
}

fn is_relabel(source: Type, target: Type) -> bool {
    use Type::*;
    match (source, target) {
        (Int2, Int4 | Int8) | (Int4, Int8) | (Float4, Float8) => true,
        (Unknown | Text | Varchar, Text | Varchar | Bpchar) | (Name | Char, Text | Varchar) => true,
        _ => source == target || source.is_object_id() && (target.is_object_id() || target == Int8),
    }
}

fn is_stable(source: Type, target: Type) -> bool {
    use Type::*;
    let has_stable_text_form = |data_type: Type| {
        use Category::*;
        matches!(data_type.get_category(), DateTime | Timespan | Enum | Array | Range | Pseudo)
            || data_type.is_object_id() && data_type != Oid
    };
    match (source, target) {
        (Array(source), Array(target)) => is_stable(source.get_type(), target.get_type()),
        (Timestamptz, _) | (_, Timestamptz) => true,
        _ if is_string(source) => has_stable_text_form(target),
        _ => is_string(target) && has_stable_text_form(source),
    }
}

/// Converts `value`. [`find_cast`] must allow the pair of types.
pub fn cast_value(
    value: Value,
    source: Type,
    target: Type,
    context: &dyn Context,
) -> SqlResult<Value> {
    let cost = match &value {
        Value::Text(text) | Value::Json(text) => Cost::of_parsing(text.len(), target),
        _ => Cost::of_value(&value),
    };
    run_with_context(cost, context, move |context| apply_cast(value, source, target, context))
}

fn apply_cast(value: Value, source: Type, target: Type, context: &dyn Context) -> SqlResult<Value> {
    match (value, source, target) {
        (Value::Null, ..) => Ok(Value::Null),
        (value, ..) if source == target => Ok(value),
        (Value::Array(elements), Type::Array(source), Type::Array(target)) => {
            let cast_element =
                |value| apply_cast(value, source.get_type(), target.get_type(), context);
            elements.into_iter().map(cast_element).collect::<SqlResult<_>>().map(Value::Array)
        }
        (Value::Text(text), Type::Int2Vector | Type::OidVector, Type::Array(element)) => {
            let numbers = vector::parse_elements(&text, element.get_type())?;
            Ok(Value::Array(numbers.into_iter().map(Value::Int).collect()))
        }
        (Value::Text(text), Type::Bpchar, _) if is_string(target) => {
            parse_text(text.trim_end_matches(' '), target, context)
        }
        (Value::Text(text), ..) => {
            let value = parse_text(&text, target, context)?;
            check_enum_labels(&value, target, context)?;
            Ok(value)
        }
        (value, _, Type::Name) => {
            parse_text(&format_text(&value, &context.get_time_zone()), target, context)
        }
        (value, ..) if is_string(target) => {
            let text = cast_to_text(&value, context);
            check_value_size(text.len())?;
            parse_text(&text, target, context)
        }
        (value, ..) => convert_value(value, target, context),
    }
}

/// Returns `value::text`, which differs from the text format only for `boolean` and `inet`.
pub(crate) fn cast_to_text(value: &Value, context: &dyn Context) -> String {
    match value {
        Value::Bool(boolean) => boolean.to_string(),
        Value::Inet(address) => address.format_with_prefix(),
        _ => format_text(value, &context.get_time_zone()),
    }
}

fn check_enum_labels(value: &Value, data_type: Type, context: &dyn Context) -> SqlResult<()> {
    match (value, data_type) {
        (Value::Text(label), Type::Enum(oid)) => get_enum(context, oid)?.get_rank(label).map(drop),
        (Value::Array(elements), Type::Array(element)) => elements
            .iter()
            .try_for_each(|value| check_enum_labels(value, element.get_type(), context)),
        _ => Ok(()),
    }
}

/// Performs the casts that do not pass through text.
fn convert_value(value: Value, target: Type, context: &dyn Context) -> SqlResult<Value> {
    use Value as V;
    Ok(match (value, target) {
        (V::Bool(boolean), Type::Int4) => V::Int(boolean.into()),
        (V::Int(integer), Type::Bool) => V::Bool(integer != 0),
        (V::Int(integer), Type::Numeric) => V::Numeric(integer.into()),
        (V::Int(integer), Type::Float4) => V::Float4(integer as f32),
        (V::Int(integer), Type::Float8) => V::Float8(integer as f64),
        (V::Int(integer), _) => V::Int(integer::check_range(integer, target)?),
        (V::Numeric(number), Type::Numeric) => V::Numeric(number),
        (V::Numeric(number), Type::Float4) => V::Float4(float::parse(&number.to_string())?),
        (V::Numeric(number), Type::Float8) => V::Float8(number.to_float8()?),
        (V::Numeric(number), _) => V::Int(number.to_integer(target)?),
        (V::Float4(float), Type::Numeric) => V::Numeric(Numeric::from_float(float)?),
        (V::Float4(float), Type::Float8) => V::Float8(float.into()),
        (V::Float4(float), _) => V::Int(float::to_integer(float.into(), target)?),
        (V::Float8(float), Type::Numeric) => V::Numeric(Numeric::from_float(float)?),
        (V::Float8(float), Type::Float4) => V::Float4(float::to_float4(float)?),
        (V::Float8(float), _) => V::Int(float::to_integer(float, target)?),
        (V::Date(date), Type::Timestamp) => V::Timestamp(date.to_timestamp()?),
        (V::Date(date), _) => {
            return convert_value(V::Timestamp(date.to_timestamp()?), target, context);
        }
        (V::Timestamp(local), Type::Timestamp) => V::Timestamp(local),
        (V::Timestamp(local), Type::Date) => V::Date(local.get_date()),
        (V::Timestamp(local), Type::Time) if local.is_finite() => V::Time(local.get_time()),
        (V::Timestamp(_), Type::Time) => V::Null,
        (V::Timestamp(local), _) => V::Timestamptz(context.get_time_zone().convert_to_utc(local)?),
        (V::Timestamptz(instant), _) => {
            let local = context.get_time_zone().convert_to_local(instant)?;
            return convert_value(V::Timestamp(local), target, context);
        }
        (V::Time(micros), _) => V::Interval(Interval::from_micros(micros)),
        (V::Interval(interval), _) => V::Time(interval.micros.rem_euclid(MICROS_PER_DAY)),
        (V::Json(text), _) => V::Jsonb(crate::JsonbDocument::parse(&text)?),
        (V::Jsonb(json), _) => return convert_jsonb(json.get_root()?, target, context),
        (value, _) => return Err(value.create_mismatch_error()),
    })
}

fn convert_jsonb(json: &Jsonb, target: Type, context: &dyn Context) -> SqlResult<Value> {
    match (json, target) {
        (json, Type::Json) => Ok(Value::Json(json.to_string())),

        (Jsonb::Bool(boolean), Type::Bool) => Ok(Value::Bool(*boolean)),
        (Jsonb::Number(number), _) if target != Type::Bool => {
            convert_value(Value::Numeric(number.clone()), target, context)
        }
        (json, _) => Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "cannot cast jsonb {} to type {target}",
            json.get_type_name()
        )),
    }
}

/// Selects the type of a `construct` such as CASE or UNION. All unknown gives text.
pub fn select_common_type(types: &[Type], construct: &str) -> SqlResult<Type> {
    let known_types = || types.iter().copied().filter(|data_type| *data_type != Type::Unknown);
    let mut common_type = known_types().next().unwrap_or(Type::Text);
    for candidate in known_types() {
        if candidate.get_category() != common_type.get_category() {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "{construct} types {common_type} and {candidate} cannot be matched"
            ));
        }
        if !common_type.is_preferred()
            && is_implicit_cast(common_type, candidate)
            && !is_implicit_cast(candidate, common_type)
        {
            common_type = candidate;
        }
    }
    let create_error = |source| -> SqlError {
        sql_error!(CANNOT_COERCE, "{construct} could not convert type {source} to {common_type}")
    };
    match known_types().find(|source| !is_implicit_cast(*source, common_type)) {
        Some(source) => Err(create_error(source)),
        None => Ok(common_type),
    }
}
