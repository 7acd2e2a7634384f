//! The functions that turn values of any type into text: `concat`, `format` and quoting.

use super::join_strings;
use super::quote::{quote_identifier, quote_literal};
use crate::cast::cast_to_text;
use crate::codec::text::split_while;
use crate::function::registry::Registry;
use crate::value::check_value_size;
use crate::{Context, SqlError, SqlResult, Value, format_text};

fn concatenate(values: &[Value], separator: &str, context: &dyn Context) -> SqlResult<String> {
    let time_zone = context.get_time_zone();
    let values = values.iter().filter(|value| !value.is_null());
    join_strings(values.map(|value| format_text(value, &time_zone)), separator)
}

fn quote_nullable(text: Option<&str>) -> String {
    text.map_or_else(|| "NULL".to_owned(), quote_literal)
}

/// A format specifier `%[position$][-][width]conversion`.
struct Specifier {
    position: Option<usize>,
    is_left_aligned: bool,
    width: usize,
    conversion: char,
}

/// Parses the specifier at the start of `text`, after its `%`, and returns the remainder.
fn parse_specifier(text: &str) -> SqlResult<(Specifier, &str)> {
    let create_error =
        || sql_error!(INVALID_PARAMETER_VALUE, "invalid format() specifier \"%{text}\"");
    let (digits, after_digits) = split_while(text, |c| c.is_ascii_digit());
    let (position, rest) = match after_digits.strip_prefix('$') {
        Some(rest) => (
            Some(digits.parse().ok().filter(|position| *position > 0).ok_or_else(create_error)?),
            rest,
        ),
        None => (None, text),
    };
    let (flags, rest) = split_while(rest, |c| c == '-');
    let (width, rest) = split_while(rest, |c| c.is_ascii_digit());
    let width = if width.is_empty() {
        0
    } else {
        width.parse::<u32>().map_err(|_| create_error())? as usize
    };
    match rest.chars().next() {
        Some(conversion @ ('s' | 'I' | 'L')) => Ok((
            Specifier { position, is_left_aligned: !flags.is_empty(), width, conversion },
            &rest[1..],
        )),
        Some('*') => Err(SqlError::unsupported("a width from an argument of format()")),
        _ => Err(create_error()),
    }
}

fn expand_format(mut template: &str, values: &[Value], context: &dyn Context) -> SqlResult<String> {
    let mut output = String::new();
    let mut position = 0;
    while let Some((literal, rest)) = template.split_once('%') {
        output += literal;
        if let Some(rest) = rest.strip_prefix('%') {
            output.push('%');
            template = rest;
            continue;
        }
        let specifier;
        (specifier, template) = parse_specifier(rest)?;
        position = specifier.position.unwrap_or(position + 1);
        let value = values.get(position - 1);
        let value = value
            .ok_or_else(|| sql_error!(INVALID_PARAMETER_VALUE, "too few arguments for format()"))?;
        let text = (!value.is_null()).then(|| format_text(value, &context.get_time_zone()));
        let text = match (specifier.conversion, text) {
            ('L', text) => quote_nullable(text.as_deref()),
            ('I', Some(text)) => quote_identifier(&text).into_owned(),
            ('I', None) => {
                return Err(sql_error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "null values cannot be formatted as an SQL identifier"
                ));
            }
            (_, text) => text.unwrap_or_default(),
        };
        check_value_size(output.len() + text.len() + specifier.width)?;
        let padding = " ".repeat(specifier.width.saturating_sub(text.chars().count()));
        output.extend(if specifier.is_left_aligned { [text, padding] } else { [padding, text] });
    }
    Ok(output + template)
}

pub(super) fn register_functions(registry: &mut Registry) {
    define_functions! { registry, context;
        "||"(left: Text, right: Text) -> Text = join_strings([left, right], "")?;
        #[Stable] "||"(left: Text, right: AnyNonArray) -> Text =
            join_strings([left, &cast_to_text(right, context)], "")?;
        #[Stable] "||"(left: AnyNonArray, right: Text) -> Text =
            join_strings([&cast_to_text(left, context), right], "")?;
        #[Stable] "concat"(values: Variadic<Any>) -> Text = concatenate(values, "", context)?;
        #[Stable] "concat_ws"(separator: Text, values: Variadic<Any>) -> Text =
            concatenate(values, separator, context)?;
        #[Stable] "format"(template: Text) -> Text = expand_format(template, &[], context)?;
        #[Stable] "format"(template: Text, values: Variadic<Any>) -> Text =
            expand_format(template, values, context)?;
        "quote_ident"(name: Text) -> Text = quote_identifier(name).into_owned();
        "quote_literal"(text: Text) -> Text = quote_literal(text);
        #[Stable] "quote_literal"(value: AnyElement) -> Text =
            quote_literal(&cast_to_text(value, context));
        "quote_nullable"(text: Nullable<Text>) -> Text = quote_nullable(text);
        #[Stable] "quote_nullable"(value: Nullable<AnyElement>) -> Text =
            quote_nullable(value.map(|value| cast_to_text(value, context)).as_deref());
    }
}
