//! The extension `unaccent`. `scripts/generate_unaccent_table.sql` prints its table.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{Context, SqlError, SqlResult, Value, check_value_size, count_steps};

use super::Callee;

static REPLACEMENTS: LazyLock<BTreeMap<char, &str>> = LazyLock::new(|| {
    let parse_line = |line: &'static str| {
        let (code, replacement) = line.strip_suffix(';')?.split_once(':')?;
        Some((char::from_u32(u32::from_str_radix(code, 16).ok()?)?, replacement))
    };
    include_str!("unaccent_table.txt").lines().filter_map(parse_line).collect()
});

/// The optional first argument names the dictionary.
pub(super) fn remove_accents(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    _: &dyn Context,
) -> SqlResult<Value> {
    let text = match arguments {
        [Value::Text(text)] => text,
        [Value::Text(name), Value::Text(text)]
            if matches!(&**name, "unaccent" | "public.unaccent") =>
        {
            text
        }
        [_, _] => return Err(SqlError::unsupported("a dictionary other than unaccent")),
        _ => return Err(callee.create_misuse_error()),
    };
    let mut output = String::new();
    for character in text.chars() {
        count_steps(1)?;
        match REPLACEMENTS.get(&character) {
            Some(replacement) => output.push_str(replacement),
            None => output.push(character),
        }
    }
    check_value_size(output.len()).map(|()| Value::Text(output))
}
