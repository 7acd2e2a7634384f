//! Bounds for a text key from the literal prefix of a pattern.

use std::sync::Arc;

use celldb_sql_binder::routine::{Body, Builtin, internal};
use celldb_sql_types::{Type, Value, Volatility};

use crate::plan::{Callee, KeyBound, Scalar, ScalarKind};

/// These return a `LIKE` pattern that starts with the same literal characters.
static FROM_LITERAL: Builtin = define_conversion(
    "like_of_prefix",
    Body::Catalog(|_, arguments, _, _| {
        Ok(escape_wildcards(arguments[0].as_str().unwrap_or_default()))
    }),
);
static FROM_REGEX: Builtin = define_conversion(
    "like_of_regex",
    Body::Catalog(|_, arguments, _, _| {
        Ok(escape_wildcards(find_regex_prefix(arguments[0].as_str().unwrap_or_default())))
    }),
);

const fn define_conversion(name: &'static str, body: Body) -> Builtin {
    Builtin { name, volatility: Volatility::Immutable, is_strict: true, body }
}

/// Returns the lower and the upper bound of the texts that `callee` can match with `pattern`.
pub(super) fn create_prefix_bounds(callee: &Callee, pattern: &Scalar) -> Option<[KeyBound; 2]> {
    let constant = pattern.as_constant();
    let pattern = match callee.get_name() {
        _ if callee.argument_types.iter().any(|data_type| data_type.is_citext()) => return None,
        "~~" if constant.is_none_or(|pattern| !internal::get_like_prefix(pattern).is_empty()) => {
            pattern.clone()
        }
        "~" if constant.is_none_or(|pattern| {
            pattern.as_str().is_some_and(|text| !find_regex_prefix(text).is_empty())
        }) =>
        {
            create_call(&FROM_REGEX, pattern.clone())
        }
        "starts_with" | "^@" => create_call(&FROM_LITERAL, pattern.clone()),
        _ => return None,
    };
    Some([(&internal::LIKE_START, true), (&internal::LIKE_END, false)].map(
        |(builtin, is_lower)| KeyBound {
            values: vec![create_call(builtin, pattern.clone())],
            is_inclusive: is_lower,
            is_optional: !is_lower,
        },
    ))
}

fn create_call(builtin: &'static Builtin, argument: Scalar) -> Scalar {
    let callee = Arc::new(Callee::from_builtin(builtin, vec![Type::Text], vec![Type::Text]));
    Scalar { kind: ScalarKind::Call { callee, arguments: vec![argument] }, data_type: Type::Text }
}

/// A shorter prefix only widens the range.
fn escape_wildcards(prefix: &str) -> Value {
    const MAX_LENGTH: usize = 1000;
    Value::Text(prefix.chars().take(MAX_LENGTH).flat_map(|character| ['\\', character]).collect())
}

/// Returns characters with which every match of `pattern` starts.
fn find_regex_prefix(pattern: &str) -> &str {
    let Some(body) = pattern.strip_prefix('^').filter(|body| !body.contains('|')) else {
        return "";
    };
    // `SIMILAR TO` puts its pattern in one group.
    let grouped = body.strip_prefix("(?:").and_then(|body| body.strip_suffix(")$"));
    let body = grouped.filter(|body| !body.contains(['(', ')'])).unwrap_or(body);
    let length = body.find(|character| r"\^$.[](){}*+?".contains(character)).unwrap_or(body.len());
    let (prefix, rest) = body.split_at(length);
    // A quantifier, which may follow a comment in parentheses, can make the last character optional.
    match prefix.char_indices().next_back() {
        Some((index, _)) if rest.starts_with(['*', '?', '{', '+', '(']) => &prefix[..index],
        _ => prefix,
    }
}
