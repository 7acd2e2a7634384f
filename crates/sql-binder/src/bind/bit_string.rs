//! `value::bit(n)::integer`, with which functions take bits from a number or read hexadecimal digits.
//! No value has the type `bit`, so the two casts are one call.

use celldb_sql_parser::ast;
use celldb_sql_types::{Category, Context, SqlResult, Type, Value, Volatility, sql_error};

use super::Binder;
use crate::routine::{Body, Builtin, Callee};
use crate::tree::Expr;

/// Option: the length of the bit string.
static CAST_THROUGH_BITS: Builtin = Builtin {
    name: "cast_through_bits",
    volatility: Volatility::Immutable,
    is_strict: true,
    body: Body::Pure(cast_through_bits),
};

impl Binder<'_> {
    /// Returns `None` unless `operand` casts an integer or a string to `bit`, and `type_name` is
    /// `integer` or `bigint`.
    pub(super) fn bind_cast_through_bits(
        &mut self,
        operand: &ast::Expr,
        type_name: &ast::TypeName,
    ) -> SqlResult<Option<Expr>> {
        let ast::ExprKind::Cast { operand, type_name: bit_type } = &operand.kind else {
            return Ok(None);
        };
        if !bit_type.is_bit_string() {
            return Ok(None);
        }
        let length = bit_type.modifiers.first().copied().unwrap_or(1);
        let (Ok((target @ (Type::Int4 | Type::Int8), _)), 1..) =
            (self.catalog.resolve_type(type_name), length)
        else {
            return Ok(None);
        };
        let mut value = self.bind_expr(operand)?;
        if matches!(value.data_type.get_category(), Category::String | Category::Unknown) {
            value = self.coerce(value, Type::Text)?;
        } else if !matches!(value.data_type, Type::Int4 | Type::Int8) {
            return Err(sql_error!(CANNOT_COERCE, "cannot cast type {} to bit", value.data_type));
        }
        let callee = Callee::from_builtin(&CAST_THROUGH_BITS, vec![value.data_type], vec![target]);
        Ok(Some(Expr::from_call(callee.with_options(vec![length.into()]), vec![value])))
    }
}

fn cast_through_bits(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let (length, target) = (callee.options[0] as u32, callee.get_result_type());
    let bits = match arguments {
        [Value::Int(integer)] => *integer as u64 & (u64::MAX >> 64u32.saturating_sub(length)),
        [Value::Text(text)] => {
            parse_leading_bits(text)?.unbounded_shr(64u32.saturating_sub(length))
        }
        _ => return Err(callee.create_misuse_error()),
    };
    if length > 8 * target.get_size() as u32 {
        return Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "{target} out of range"));
    }
    Ok(Value::Int(if target == Type::Int4 { (bits as i32).into() } else { bits as i64 }))
}

/// Returns the first 64 bits of a bit string, which is padded with zeros on the right.
fn parse_leading_bits(text: &str) -> SqlResult<u64> {
    let (digits, digit_bits, kind) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    digits.chars().zip(0..).try_fold(0, |bits, (digit, index): (char, u32)| {
        let value = digit.to_digit(1 << digit_bits).ok_or_else(|| {
            sql_error!(INVALID_TEXT_REPRESENTATION, "\"{digit}\" is not a valid {kind} digit")
        })?;
        Ok(bits | (u64::from(value) << (64 - digit_bits)).unbounded_shr(index * digit_bits))
    })
}
