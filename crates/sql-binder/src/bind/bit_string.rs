//! `text::bit(n)::bigint`, with which applications turn a hash into the key of an advisory lock. The
//! type `bit` has no other use here.

use celldb_sql_parser::ast::{self, ExprKind};
use celldb_sql_types::{Category, Context, SqlResult, Type, Value, Volatility, sql_error};

use super::Binder;
use crate::routine::{Body, Builtin, Callee};
use crate::tree::Expr;

/// Options: the number of bits.
static PARSE_BITS: Builtin = Builtin {
    name: "parse_bits",
    volatility: Volatility::Immutable,
    is_strict: true,
    body: Body::Pure(parse_bits),
};

impl Binder<'_> {
    /// Returns `None` unless `operand` casts a string to bits that fit the integer type `target`.
    pub(super) fn bind_bit_string_cast(
        &mut self,
        operand: &ast::Expr,
        target: Type,
    ) -> SqlResult<Option<Expr>> {
        let ExprKind::Cast { operand, type_name } = &operand.kind else { return Ok(None) };
        let bit_count = match (target, &type_name.modifiers[..]) {
            _ if type_name.name.name != "bit" || type_name.is_array => return Ok(None),
            (Type::Int4, &[count @ 1..=32]) | (Type::Int8, &[count @ 1..=64]) => count,
            _ => return Ok(None),
        };
        let text = self.bind_expr(operand)?;
        let text = self.resolve_unknown(text)?;
        Ok((text.data_type.get_category() == Category::String).then(|| {
            let callee = Callee::from_builtin(&PARSE_BITS, vec![text.data_type], vec![target]);
            Expr::from_call(callee.with_options(vec![bit_count.into()]), vec![text])
        }))
    }
}

/// The cast to `bit(n)` truncates the string, or appends zeros.
fn parse_bits(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let text = arguments[0].as_str().unwrap_or_default();
    let (digits, digit_bits, noun) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    let mut bits = 0_u64;
    for (index, digit) in digits.chars().enumerate() {
        let value = digit.to_digit(1 << digit_bits).ok_or_else(|| {
            sql_error!(INVALID_TEXT_REPRESENTATION, "\"{digit}\" is not a valid {noun} digit")
        })?;
        if let Some(shift) = 64_usize.checked_sub((index + 1) * digit_bits) {
            bits |= u64::from(value) << shift;
        }
    }
    let integer = (bits >> (64 - callee.options[0])) as i64;
    Ok(Value::Int(if callee.get_result_type() == Type::Int4 {
        (integer as i32).into()
    } else {
        integer
    }))
}
