//! Prints constraints and indexes as `pg_get_constraintdef` and `pg_get_indexdef` do.

use celldb_sql_catalog::{
    Catalog, Check, ColumnId, Constraint, Domain, ExclusionElement, ForeignKey, Index, IndexKey,
    IndexKeyValue, Relation, Table,
};
use celldb_sql_parser::ast::{Deferral, Expr, ExprKind, ReferentialAction};
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use celldb_sql_parser::quote_identifier;
use celldb_sql_types::SqlResult;

use super::Style;
use crate::deparse::PrintStoredExpr;

pub fn format_constraint(
    constraint: Constraint<'_>,
    table: &Table,
    catalog: &Catalog,
    style: Style,
) -> SqlResult<String> {
    let text = match constraint {
        Constraint::Key(index, _) if index.is_declared_exclusion() => {
            format_exclusion(table, index, catalog, style)?
        }
        Constraint::Key(index, key) => {
            let keyword = if key.is_primary { "PRIMARY KEY" } else { "UNIQUE" };
            let columns = format_columns(table, &constraint.get_column_ids(table))?;
            format!(
                "{keyword}{} ({columns}){}",
                format_null_treatment(index),
                format_included_columns(table, index)?
            )
        }
        Constraint::Check(check) => {
            let condition = check.condition.format_in_style(catalog, style)?;
            format!("CHECK ({condition})")
        }
        Constraint::ForeignKey(key) => format_foreign_key(key, table, catalog)?,
    };
    let text = text
        + match constraint.get_deferral() {
            Deferral::NotDeferrable => "",
            Deferral::InitiallyImmediate => " DEFERRABLE",
            Deferral::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
        };
    Ok(if constraint.is_validated() { text } else { text + " NOT VALID" })
}

fn format_exclusion(
    table: &Table,
    index: &Index,
    catalog: &Catalog,
    style: Style,
) -> SqlResult<String> {
    let format_element = |ExclusionElement { key_index, operator }: &_| {
        Ok(format!(
            "{} WITH {operator}",
            format_index_key(table, &index.keys[*key_index], catalog, style)?
        ))
    };
    let elements: Vec<_> =
        index.get_exclusion_elements().iter().map(format_element).collect::<SqlResult<_>>()?;
    let text =
        format!("EXCLUDE USING {} ({})", index.options.method.get_name(), elements.join(", "));
    Ok(match &index.predicate {
        Some(predicate) => format!("{text} WHERE ({})", predicate.format_in_style(catalog, style)?),
        None => text,
    })
}

/// [`Style::Full`] has the schema even if the search path has it.
pub(super) fn format_table(table: &Table, catalog: &Catalog, style: Style) -> String {
    match style {
        Style::Full => catalog.qualify_name(table.id, &table.name).quote(),
        Style::Pretty => catalog.get_relation_name(Relation::Table(table)).quote(),
    }
}

fn format_foreign_key(key: &ForeignKey, table: &Table, catalog: &Catalog) -> SqlResult<String> {
    let referenced_table = catalog.get_table(key.referenced_table_id)?;
    let mut text = format!(
        "FOREIGN KEY ({}) REFERENCES {}({})",
        format_columns(table, &key.column_ids)?,
        format_table(referenced_table, catalog, Style::Pretty),
        format_columns(referenced_table, &key.referenced_column_ids)?,
    );
    if key.is_match_full {
        text += " MATCH FULL";
    }
    for (event, action) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
        if action != ReferentialAction::NoAction {
            text += &format!(" ON {event} {}", action.get_keywords());
        }
    }
    Ok(text)
}

pub fn format_index(
    table: &Table,
    index: &Index,
    catalog: &Catalog,
    style: Style,
) -> SqlResult<String> {
    let format_key =
        |key| Ok(format_index_key(table, key, catalog, style)? + &format_key_options(key, catalog));
    let keys: Vec<_> =
        index.list_declared_keys().into_iter().map(format_key).collect::<SqlResult<_>>()?;
    let mut text = format!(
        "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}",
        if index.is_unique || index.is_deferrable_key() { "UNIQUE " } else { "" },
        quote_identifier(&index.name),
        if table.is_partitioned() { "ONLY " } else { "" },
        format_table(table, catalog, style),
        index.options.method.get_name(),
        keys.join(", "),
        format_included_columns(table, index)?,
        format_null_treatment(index),
    );
    if let Some(predicate) = &index.predicate {
        text += &format!(" WHERE {}", predicate.format_in_style(catalog, style)?);
    }
    Ok(text)
}

/// Prints the column or the expression of `key`.
pub fn format_index_key(
    table: &Table,
    key: &IndexKey,
    catalog: &Catalog,
    style: Style,
) -> SqlResult<String> {
    let stored = match &key.value {
        IndexKeyValue::Column(id) => return format_columns(table, &[*id]),
        IndexKeyValue::Expression(stored) => stored,
    };
    let text = stored.format_in_style(catalog, style)?;
    Ok(match stored.expr.kind {
        ExprKind::Function(_) | ExprKind::Coalesce(_) | ExprKind::NullIf(..) => text,
        ExprKind::Greatest(_) | ExprKind::Least(_) => text,
        _ => format!("({text})"),
    })
}

/// Returns the name of the index column whose key is `expr`.
pub fn get_key_name(expr: &Expr) -> &str {
    find_name(expr).unwrap_or("expr")
}

fn find_name(expr: &Expr) -> Option<&str> {
    match &expr.kind {
        ExprKind::Column { name, .. } => Some(name),
        ExprKind::Function(call) => Some(&call.name.name),
        ExprKind::Cast { operand, type_name } => find_name(operand).or(Some(&type_name.name.name)),
        ExprKind::Collate(operand, _) | ExprKind::Subscript { operand, .. } => find_name(operand),
        ExprKind::Case { otherwise, .. } => {
            otherwise.as_deref().and_then(find_name).or(Some("case"))
        }
        ExprKind::Coalesce(_) => Some("coalesce"),
        ExprKind::Greatest(_) => Some("greatest"),
        ExprKind::Least(_) => Some("least"),
        ExprKind::NullIf(..) => Some("nullif"),
        _ => None,
    }
}

fn format_null_treatment(index: &Index) -> &'static str {
    if index.options.are_nulls_equal { " NULLS NOT DISTINCT" } else { "" }
}

/// Prints a check of a domain, in which `VALUE` is a keyword.
pub fn format_domain_check(check: &Check, catalog: &Catalog, style: Style) -> SqlResult<String> {
    let mut text = check.condition.format_in_style(catalog, style)?;
    let keywords: Vec<_> = Lexer::new(&text)
        .flatten()
        .filter(|token| token.kind == TokenKind::Word(Domain::VALUE_NAME.into()))
        .map(|token| token.start..token.end)
        .collect();
    keywords.into_iter().for_each(|range| text[range].make_ascii_uppercase());
    Ok(format!("CHECK ({text}){}", if check.is_validated { "" } else { " NOT VALID" }))
}

fn format_key_options(key: &IndexKey, catalog: &Catalog) -> String {
    let is_extension_class =
        key.has_trigram_class() || key.operator_class.as_deref() == Some("citext_pattern_ops");
    let qualifier = if is_extension_class { catalog.get_extension_qualifier() } else { "" };
    let operator_class = key.operator_class.as_ref().map(|name| format!(" {qualifier}{name}"));
    operator_class.unwrap_or_default()
        + match (key.is_descending, key.is_nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        }
}

fn format_included_columns(table: &Table, index: &Index) -> SqlResult<String> {
    Ok(match index.included_column_ids.as_slice() {
        [] => String::new(),
        ids => format!(" INCLUDE ({})", format_columns(table, ids)?),
    })
}

pub(super) fn format_columns(table: &Table, ids: &[ColumnId]) -> SqlResult<String> {
    let names = table.get_column_names(ids)?;
    Ok(names.into_iter().map(quote_identifier).collect::<Vec<_>>().join(", "))
}
