//! `to_char` and `to_number` for numbers, under the C locale.

use super::Numeric;
use super::decimal::Rounding;
use crate::float::Float;
use crate::text::template::{Token, split_template};
use crate::{SqlError, SqlResult};

const PATTERNS: &[&str] = &[
    "9", "0", ".", ",", "D", "G", "L", "FM", "MI", "PL", "SG", "S", "PR", "EEEE", "RN", "TH", "V",
    "B", "C",
];

/// Where the sign of the number is written.
#[derive(Clone, Copy, PartialEq)]
enum SignStyle {
    /// A minus or a space before the first digit.
    Default,
    /// `S` before or after the digits.
    Leading,
    Trailing,
    /// `PR`: angle brackets around a negative number.
    Brackets,
    /// `MI` or `SG`, at their own position.
    Fixed,
}

struct Template {
    tokens: Vec<Token>,
    /// For each digit position, whether it is `0`, which shows a leading or trailing zero.
    integer_positions: Vec<bool>,
    fraction_positions: Vec<bool>,
    has_point: bool,
    is_fill_mode: bool,
    sign_style: SignStyle,
}

impl Template {
    fn parse(text: &str) -> SqlResult<Self> {
        let mut template = Self {
            tokens: Vec::new(),
            integer_positions: Vec::new(),
            fraction_positions: Vec::new(),
            has_point: false,
            is_fill_mode: false,
            sign_style: SignStyle::Default,
        };
        for token in split_template(text, PATTERNS)? {
            if let Token::Pattern { name, .. } = token {
                template.add_pattern(name, text)?;
            }
            template.tokens.push(token);
        }
        if template.has_point && template.fraction_positions.is_empty() {
            return Err(SqlError::unsupported(format_args!("the trailing point in \"{text}\"")));
        }
        if template.sign_style == SignStyle::Leading && template.integer_positions.is_empty() {
            template.sign_style = SignStyle::Trailing;
        }
        Ok(template)
    }

    fn add_pattern(&mut self, name: &str, text: &str) -> SqlResult<()> {
        use SignStyle::*;
        let has_digits = self.has_point || !self.integer_positions.is_empty();
        match (name, self.sign_style) {
            ("9" | "0" | "." | "D", Trailing | Brackets) => {
                return Err(SqlError::unsupported(format_args!("the sign position in \"{text}\"")));
            }
            ("9" | "0", _) if self.has_point => self.fraction_positions.push(name == "0"),
            ("9" | "0", _) => self.integer_positions.push(name == "0"),
            ("." | "D", _) if self.has_point => {
                return Err(sql_error!(SYNTAX_ERROR, "multiple decimal points"));
            }
            ("." | "D", _) => self.has_point = true,
            ("FM", _) => self.is_fill_mode = true,
            ("S", Default) => self.sign_style = if has_digits { Trailing } else { Leading },
            ("PR", Default) => self.sign_style = Brackets,
            ("MI" | "SG", Default) => self.sign_style = Fixed,
            ("," | "G" | "L", _) => {}
            _ => return Err(SqlError::unsupported(format_args!("pattern {name} in \"{text}\""))),
        }
        Ok(())
    }

    /// Returns what each digit position and the decimal point show. `None` is blank.
    fn fill_positions(&self, magnitude: &str) -> Vec<Option<char>> {
        let (integer, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let fits = integer.len() <= self.integer_positions.len() && magnitude != "Infinity";
        let Some(padding) = fits.then(|| self.integer_positions.len() - integer.len()) else {
            let overflow = |positions: &[bool]| vec![Some('#'); positions.len()];
            let point = if self.has_point { vec![Some('.')] } else { vec![] };
            return [overflow(&self.integer_positions), point, overflow(&self.fraction_positions)]
                .concat();
        };
        let zero_start = self.integer_positions.iter().position(|is_zero| *is_zero);
        let mut positions: Vec<_> = (0..padding)
            .map(|index| zero_start.is_some_and(|start| start <= index).then_some('0'))
            .chain(integer.chars().map(Some))
            .collect();
        let required_length = self.fraction_positions.iter().rposition(|is_zero| *is_zero);
        let fraction_length = if self.is_fill_mode {
            let required_length = required_length.map_or(0, |index| index + 1);
            fraction.trim_end_matches('0').len().max(required_length).min(fraction.len())
        } else {
            fraction.len()
        };
        if integer == "0" && zero_start.is_none() && fraction_length > 0 {
            positions[padding] = None;
        }
        positions.extend(self.has_point.then_some(Some('.')));
        positions.extend(fraction[..fraction_length].chars().map(Some));
        positions
    }

    fn format(&self, number: &str) -> String {
        let (is_negative, magnitude) = (number.starts_with('-'), number.trim_start_matches('-'));
        let blank = if self.is_fill_mode { "" } else { " " };
        let (sign, minus) = if is_negative { ("-", "-") } else { ("+", blank) };
        let (prefix, suffix) = match self.sign_style {
            SignStyle::Default => (minus, ""),
            SignStyle::Leading => (sign, ""),
            SignStyle::Trailing => ("", sign),
            SignStyle::Brackets if is_negative => ("<", ">"),
            SignStyle::Brackets => (blank, blank),
            SignStyle::Fixed => ("", ""),
        };
        let mut positions = self.fill_positions(magnitude).into_iter().peekable();
        let mut output = String::new();
        let (mut prefix, mut is_after_digit) = (Some(prefix), false);
        for token in &self.tokens {
            match *token {
                Token::Literal(character) => output.push(character),
                Token::Pattern { name: "9" | "0" | "." | "D", .. } => {
                    let position = positions.next();
                    is_after_digit = matches!(position, Some(Some(character)) if character != '.');
                    match position {
                        Some(Some(character)) => {
                            output.extend(prefix.take());
                            output.push(character);
                            output += if positions.peek().is_none() { suffix } else { "" };
                        }
                        Some(None) => output += blank,
                        None => {}
                    }
                }
                Token::Pattern { name: "," | "G", .. } => {
                    output += if is_after_digit { "," } else { blank }
                }
                Token::Pattern { name: "L", .. } => output.push(' '),
                Token::Pattern { name: "MI", .. } => output += minus,
                Token::Pattern { name: "SG", .. } => output += sign,
                Token::Pattern { .. } => {}
            }
        }
        output
    }
}

pub(super) fn format_number(value: &Numeric, template: &str) -> SqlResult<String> {
    let template = Template::parse(template)?;
    let scale = template.fraction_positions.len() as i64;
    let rounded = require_finite(value)?.round(scale, Rounding::HalfAwayFromZero)?;
    Ok(template.format(&rounded.format()))
}

/// Shows no more significant digits than the type of `value` guarantees.
pub(super) fn format_float<F: Float>(value: F, template: &str) -> SqlResult<String> {
    require_finite(&Numeric::from_float(value)?)?;
    let template = Template::parse(template)?;
    let value: f64 = value.into();
    let integer_length = format!("{:.0}", value.abs()).len();
    let available_digits = (F::DIGITS as usize).saturating_sub(integer_length);
    let precision = template.fraction_positions.len().min(available_digits);
    if precision < template.fraction_positions.len() {
        return Err(SqlError::unsupported("to_char with more digits than the float type has"));
    }
    Ok(template.format(&format!("{value:.precision$}")))
}

fn require_finite(value: &Numeric) -> SqlResult<&Numeric> {
    if value.is_finite() {
        Ok(value)
    } else {
        Err(SqlError::unsupported(format_args!("to_char of {value}")))
    }
}

/// Reads a number whose digits, group separators and literals follow `template`. PostgreSQL drops
/// characters of other input in ways that change the value, so such input is refused.
pub(super) fn parse_number(input: &str, template_text: &str) -> SqlResult<Option<Numeric>> {
    if template_text.is_empty() {
        return Ok(None);
    }
    let template = Template::parse(template_text)?;
    let create_refusal =
        || SqlError::unsupported(format_args!("to_number of \"{input}\" with \"{template_text}\""));
    let mut characters = input.chars().peekable();
    let mut number = String::new();
    for token in &template.tokens {
        let Some(&next) = characters.peek() else { break };
        match *token {
            Token::Pattern { name: "9" | "0" | "." | "D", .. } => {
                if number.is_empty() {
                    number.extend(characters.next_if(|sign| matches!(sign, '-' | '+')));
                }
                let digit = characters.next_if(|digit| matches!(digit, '0'..='9' | '.'));
                number.push(digit.ok_or_else(create_refusal)?);
            }
            Token::Pattern { name: "," | "G", .. } => {
                _ = characters.next_if(|c| *c == ',' && !template.is_fill_mode)
            }
            Token::Pattern { name: "L", .. } => {
                _ = characters.next_if(|c| !"0123456789.,+-".contains(*c));
            }
            Token::Pattern { name: "FM", .. } => {}
            Token::Pattern { name: "S", .. } if template.sign_style == SignStyle::Leading => {}
            Token::Pattern { name: "S" | "MI", .. } if next == '-' => {
                number.insert(0, characters.next().unwrap_or(next))
            }
            Token::Literal(character) if character == next => _ = characters.next(),
            _ => return Err(create_refusal()),
        }
    }
    let (integer, fraction) = number.split_once('.').unwrap_or((&number, ""));
    let is_exact = characters.peek().is_none()
        && (template.has_point || !number.contains('.'))
        && integer.trim_start_matches(['-', '+']).len() <= template.integer_positions.len()
        && fraction.len() <= template.fraction_positions.len();
    Numeric::parse(&number).ok().filter(|_| is_exact).map(Some).ok_or_else(create_refusal)
}
