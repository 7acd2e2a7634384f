//! PostgreSQL's keyword categories, and the quoting that depends on them.

use std::borrow::Cow;

/// Where a word may be used as a name without quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Category {
    /// Anywhere. This includes every word that is not a keyword.
    Unreserved,
    /// As a column or table name, but not as a function or type name.
    ColumnName,
    /// As a function or type name, but not as a column or table name.
    FunctionName,
    /// Only as a label after `AS` or a dot.
    Reserved,
}

#[rustfmt::skip]
pub(crate) fn get_category(word: &str) -> Category {
    match word {
        "all" | "analyse" | "analyze" | "and" | "any" | "array" | "as" | "asc" | "asymmetric"
        | "both" | "case" | "cast" | "check" | "collate" | "column" | "constraint" | "create"
        | "current_catalog" | "current_date" | "current_role" | "current_time"
        | "current_timestamp" | "current_user" | "default" | "deferrable" | "desc" | "distinct"
        | "do" | "else" | "end" | "except" | "false" | "fetch" | "for" | "foreign" | "from"
        | "grant" | "group" | "having" | "in" | "initially" | "intersect" | "into" | "lateral"
        | "leading" | "limit" | "localtime" | "localtimestamp" | "not" | "null" | "offset" | "on"
        | "only" | "or" | "order" | "placing" | "primary" | "references" | "returning" | "select"
        | "session_user" | "some" | "symmetric" | "table" | "then" | "to" | "trailing" | "true"
        | "union" | "unique" | "user" | "using" | "variadic" | "when" | "where" | "window"
        | "with" => Category::Reserved,
        "authorization" | "binary" | "collation" | "concurrently" | "cross" | "current_schema"
        | "freeze" | "full" | "ilike" | "inner" | "is" | "isnull" | "join" | "left" | "like"
        | "natural" | "notnull" | "outer" | "overlaps" | "right" | "similar" | "tablesample"
        | "verbose" => Category::FunctionName,
        "between" | "bigint" | "bit" | "boolean" | "char" | "character" | "coalesce" | "dec"
        | "decimal" | "exists" | "extract" | "float" | "greatest" | "grouping" | "inout" | "int"
        | "integer" | "interval" | "least" | "national" | "nchar" | "none" | "normalize" | "nullif"
        | "numeric" | "out" | "overlay" | "position" | "precision" | "real" | "row" | "setof"
        | "smallint" | "substring" | "time" | "timestamp" | "treat" | "trim" | "values" | "varchar"
        | "xmlattributes" | "xmlconcat" | "xmlelement" | "xmlexists" | "xmlforest"
        | "xmlnamespaces" | "xmlparse" | "xmlpi" | "xmlroot" | "xmlserialize"
        | "xmltable" => Category::ColumnName,
        _ => Category::Unreserved,
    }
}

/// Returns whether `word` may name a result column without `AS`.
#[rustfmt::skip]
pub(crate) fn is_bare_label(word: &str) -> bool {
    !matches!(
        word,
        "array" | "as" | "char" | "character" | "create" | "day" | "except" | "fetch" | "filter"
        | "for" | "from" | "grant" | "group" | "having" | "hour" | "intersect" | "into" | "isnull"
        | "limit" | "minute" | "month" | "notnull" | "offset" | "on" | "order" | "over" | "overlaps"
        | "precision" | "returning" | "second" | "to" | "union" | "varying" | "where" | "window"
        | "with" | "within" | "without" | "year"
    )
}

/// Returns `name` as a SQL identifier, in double quotes only if it needs them.
pub fn quote_identifier(name: &str) -> Cow<'_, str> {
    let is_initial = |character: char| character.is_ascii_lowercase() || character == '_';
    let is_plain = name.starts_with(is_initial)
        && name.chars().all(|character| is_initial(character) || character.is_ascii_digit())
        && get_category(name) == Category::Unreserved;
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

/// Returns `text` as a standard SQL string literal.
pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
