//! The text and binary formats of `numeric`, and the order of its text format.

use std::cmp::Ordering;
use std::fmt;
use std::ops::{Add, Mul};

use super::Number::{Finite, Infinity, NaN, NegativeInfinity};
use super::coefficient::{Coefficient, POWERS_OF_TEN};
use super::decimal::{DIGITS_PER_GROUP, Decimal, MAX_SHORT_DIGITS, Rounding};
use super::{MAX_INTEGER_DIGITS, MAX_SCALE, Numeric, create_overflow_error};
use crate::codec::binary::{Reader, create_format_error};
use crate::codec::text::{split_sign, trim_spaces};

use crate::{SqlError, SqlResult, Type};

const SIGN_POSITIVE: u16 = 0x0000;
const SIGN_NEGATIVE: u16 = 0x4000;
const SIGN_NAN: u16 = 0xc000;
const SIGN_INFINITY: u16 = 0xd000;
const SIGN_NEGATIVE_INFINITY: u16 = 0xf000;
const GROUP_BASE: u16 = 10_000;

impl Numeric {
    #[inline]
    pub fn parse(input: &str) -> SqlResult<Self> {
        match Self::parse_scaled(input.as_bytes()) {
            Some((coefficient, scale)) => Ok(Self::from_scaled(coefficient, scale)),
            None => Self::parse_any(input),
        }
    }

    /// Parses an optional minus sign and up to 38 digits with an optional decimal point. Returns the
    /// arguments of [`Numeric::from_scaled`].
    #[inline(always)]
    pub fn parse_scaled(text: &[u8]) -> Option<(i128, u8)> {
        let (is_negative, digits) =
            text.strip_prefix(b"-").map_or((false, text), |digits| (true, digits));
        if !(1..POWERS_OF_TEN.len()).contains(&digits.len()) || digits == b"." {
            return None;
        }
        let (magnitude, scale) = if digits.len() <= MAX_SHORT_DIGITS {
            parse_digits::<u64>(digits).map(|(magnitude, scale)| (magnitude.into(), scale))?
        } else {
            parse_digits::<i128>(digits)?
        };
        Some((if is_negative { -magnitude } else { magnitude }, scale))
    }

    fn parse_any(input: &str) -> SqlResult<Self> {
        let trimmed = trim_spaces(input);
        let (is_negative, text) = split_sign(trimmed);
        let magnitude = if trimmed.eq_ignore_ascii_case("nan") {
            Self(NaN)
        } else if text.eq_ignore_ascii_case("infinity") || text.eq_ignore_ascii_case("inf") {
            Self(Infinity)
        } else {
            let create_error = || SqlError::invalid_input(Type::Numeric, input);
            DecimalLiteral::split(text).ok_or_else(create_error)?.evaluate()?
        };
        Ok(if is_negative { magnitude.negate() } else { magnitude })
    }

    /// Writes the text format to the end of `buffer` and returns it, unless the number is too long.
    #[inline]
    pub fn format_short<'a>(&self, buffer: &'a mut [u8; 32]) -> Option<&'a [u8]> {
        let (coefficient, scale) = self.as_decimal()?.as_short()?;
        let (mut magnitude, mut start) = (coefficient.unsigned_abs(), buffer.len());
        let mut prepend = |byte| {
            start -= 1;
            buffer[start] = byte;
        };
        for position in 0.. {
            if position == scale && scale > 0 {
                prepend(b'.');
            }
            prepend(b'0' + (magnitude % 10) as u8);
            magnitude /= 10;
            if magnitude == 0 && position >= scale {
                break;
            }
        }
        if coefficient < 0 {
            prepend(b'-');
        }
        Some(&buffer[start..])
    }

    /// Returns the text format, with one allocation.
    pub(crate) fn format(&self) -> String {
        let mut text = String::with_capacity(24);
        self.write_text(&mut text).expect("a write to a String succeeds");
        text
    }

    fn write_text(&self, output: &mut impl fmt::Write) -> fmt::Result {
        let decimal = match &self.0 {
            Finite(decimal) => decimal,
            NegativeInfinity => return output.write_str("-Infinity"),
            Infinity => return output.write_str("Infinity"),
            NaN => return output.write_str("NaN"),
        };
        if decimal.get_sign().is_lt() {
            output.write_char('-')?;
        }
        decimal.coefficient.with_digits(|digits| {
            let scale = decimal.scale as usize;
            let (integer, fraction) = digits.split_at(digits.len().saturating_sub(scale));
            output.write_str(if integer.is_empty() { "0" } else { integer })?;
            if scale > 0 {
                output.write_char('.')?;
            }
            (fraction.len()..scale).try_for_each(|_| output.write_char('0'))?;
            output.write_str(fraction)
        })
    }

    pub(crate) fn read_binary(reader: &mut Reader) -> SqlResult<Self> {
        let mut read_field = || reader.read_array().map(u16::from_be_bytes);
        let (group_count, weight) = (read_field()?, read_field()?.cast_signed());
        let (sign, scale) = (read_field()?, i32::from(read_field()?));
        let mut coefficient = Coefficient::new(0);
        for _ in 0..group_count {
            let group @ 0..GROUP_BASE = read_field()? else {
                return Err(create_format_error(Type::Numeric));
            };
            coefficient = &coefficient.shift(DIGITS_PER_GROUP) + &Coefficient::new(group.into());
        }
        let coefficient = match sign {
            SIGN_POSITIVE if scale <= MAX_SCALE => coefficient,
            SIGN_NEGATIVE if scale <= MAX_SCALE => -&coefficient,
            SIGN_NAN => return Ok(Self(NaN)),
            SIGN_INFINITY => return Ok(Self(Infinity)),
            SIGN_NEGATIVE_INFINITY => return Ok(Self(NegativeInfinity)),
            _ => return Err(create_format_error(Type::Numeric)),
        };
        let group_scale = (i32::from(group_count) - 1 - i32::from(weight)) * DIGITS_PER_GROUP;
        Self::from_decimal(
            Decimal::new(coefficient, group_scale).round(scale, Rounding::TowardZero),
        )
    }

    pub(crate) fn write_binary(&self, output: &mut Vec<u8>) {
        let mut write_field = |field: u16| output.extend(field.to_be_bytes());
        let decimal = match &self.0 {
            Finite(decimal) => decimal,
            NegativeInfinity => {
                return [0, 0, SIGN_NEGATIVE_INFINITY, 0].into_iter().for_each(write_field);
            }
            Infinity => return [0, 0, SIGN_INFINITY, 0].into_iter().for_each(write_field),
            NaN => return [0, 0, SIGN_NAN, 0].into_iter().for_each(write_field),
        };
        let sign = if decimal.get_sign().is_lt() { SIGN_NEGATIVE } else { SIGN_POSITIVE };
        decimal.coefficient.with_digits(|digits| {
            let digits = digits.trim_end_matches('0').as_bytes();
            let (exponent, weight) = (decimal.get_exponent(), decimal.get_weight());
            // The first group is padded on the left, and the last one on the right.
            let padding = (3 - exponent.rem_euclid(DIGITS_PER_GROUP)) as usize;
            let group_count =
                if digits.is_empty() { 0 } else { (padding + digits.len()).div_ceil(4) };
            let get_digit = |index: usize| {
                let digit = index.checked_sub(padding).and_then(|index| digits.get(index));
                digit.map_or(0, |digit| u16::from(digit - b'0'))
            };
            for field in [group_count as u16, weight as u16, sign, decimal.scale as u16] {
                write_field(field);
            }
            for start in (0..group_count).map(|group_index| group_index * 4) {
                write_field((start..start + 4).fold(0, |sum, index| sum * 10 + get_digit(index)));
            }
        });
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_text(formatter)
    }
}

/// Returns the digits as an integer, which must fit in `T`, and how many follow the decimal point.
#[inline(always)]
fn parse_digits<'a, T>(text: &'a [u8]) -> Option<(T, u8)>
where
    T: Copy + From<u8> + Add<Output = T> + Mul<Output = T>,
{
    let mut magnitude = T::from(0);
    let mut read_digits = |mut text: &'a [u8]| {
        while let [digit @ b'0'..=b'9', rest @ ..] = text {
            (magnitude, text) = (magnitude * T::from(10) + T::from(digit - b'0'), rest);
        }
        text
    };
    let scale = match read_digits(text) {
        [] => 0,
        [b'.', fraction @ ..] if read_digits(fraction).is_empty() => fraction.len() as u8,
        _ => return None,
    };
    Some((magnitude, scale))
}

/// The parts of an unsigned number in scientific notation.
struct DecimalLiteral<'a> {
    integer: &'a str,
    fraction: &'a str,
    exponent: i64,
}

impl<'a> DecimalLiteral<'a> {
    fn split(text: &'a str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let (is_negative, exponent) = split_sign(exponent);
        let is_valid = [integer, fraction, exponent]
            .iter()
            .all(|part| part.bytes().all(|byte| byte.is_ascii_digit()))
            && integer.len() + fraction.len() > 0
            && !exponent.is_empty();
        let magnitude = i64::from(exponent.parse().unwrap_or(i32::MAX));
        let exponent = if is_negative { -magnitude } else { magnitude };
        is_valid.then_some(Self { integer, fraction, exponent })
    }

    fn evaluate(&self) -> SqlResult<Numeric> {
        let scale = self.fraction.len() as i64 - self.exponent;
        let digits = [self.integer, self.fraction].concat();
        let digits = digits.trim_start_matches('0');
        // Checked before the conversion, whose cost is quadratic in the number of digits.
        let is_too_large =
            !digits.is_empty() && digits.len() as i64 - scale > MAX_INTEGER_DIGITS.into();
        if is_too_large || scale > MAX_SCALE.into() || self.exponent > i64::from(i32::MAX / 2) {
            return Err(create_overflow_error());
        }
        let scale = if digits.is_empty() { scale.max(0) } else { scale };
        Numeric::from_decimal(Decimal::new(Coefficient::from_digits(digits), scale as i32))
    }
}

/// Compares two numbers in the text format without parsing them.
#[inline]
pub(crate) fn compare_formatted(left: &[u8], right: &[u8]) -> Ordering {
    const NEGATIVE: u8 = 1;
    if let ([b'0'..=b'9', ..], [b'0'..=b'9', ..]) = (left, right) {
        return compare_magnitudes(left, right);
    }
    let get_rank = |text: &[u8]| match text {
        [b'-', b'I', ..] => 0,
        [b'-', ..] => NEGATIVE,
        [b'I', ..] => 3,
        [b'N', ..] => 4,
        _ => 2,
    };
    get_rank(left).cmp(&get_rank(right)).then_with(|| {
        let ordering = compare_magnitudes(left, right);
        if get_rank(left) == NEGATIVE { ordering.reverse() } else { ordering }
    })
}

/// The integer part has no leading zeros, so a longer one is larger. With equal lengths the digits
/// are aligned, and the remaining fractional digits of one side matter unless they are all zero.
#[inline]
fn compare_magnitudes(left: &[u8], right: &[u8]) -> Ordering {
    let get_integer_length = |text: &[u8]| text.iter().take_while(|byte| **byte != b'.').count();
    let length = left.len().min(right.len());
    let has_nonzero_tail = |text: &[u8]| text[length..].iter().any(|byte| *byte > b'0');
    get_integer_length(left)
        .cmp(&get_integer_length(right))
        // These are a few bytes, for which a loop is faster than a call of `memcmp`.
        .then_with(|| left[..length].iter().cmp(&right[..length]))
        .then_with(|| has_nonzero_tail(left).cmp(&has_nonzero_tail(right)))
}
