//! Makes the comparisons of `citext` in a printed query independent of the search path.
//!
//! `pg_dump` reads and loads definitions with an empty path. PostgreSQL then does not see the operators
//! in `public`, and silently compares the operands as `text`.

use celldb_sql_catalog::Catalog;
use celldb_sql_parser::ast::{Expr, ExprKind};
use celldb_sql_parser::{parse_expression, parse_query, quote_identifier};
use celldb_sql_types::{SqlError, SqlResult, check_interrupt};

use super::token_editor::TokenEditor;
use crate::bind::{Binder, Parameters};

pub(super) fn are_citext_operators_hidden(catalog: &Catalog) -> bool {
    catalog.find_citext_type().is_some() && !catalog.get_extension_qualifier().is_empty()
}

/// Returns `query` unchanged if the search path has the operators, or if it is not valid.
pub(super) fn qualify_citext_comparisons(
    query: String,
    parameters: Parameters,
    catalog: &Catalog,
) -> SqlResult<String> {
    if !are_citext_operators_hidden(catalog) {
        return Ok(query);
    }
    let mut binder = Binder::new(catalog, parameters);
    binder.is_printing = true;
    binder.findings.usage.citext_uses = Some(Box::default());
    if parse_query(&query).and_then(|query| binder.bind_typed_query(&query)).is_err() {
        return check_interrupt().map(|()| query);
    }
    let mut editor = TokenEditor::new(&query)?;
    let uses = binder.findings.usage.citext_uses.unwrap_or_default();
    for (&position, comparison) in &uses.comparisons {
        let index = editor.find_token(position)?;
        write_comparison(&mut editor, index, comparison)?;
    }
    Ok(editor.apply_edits())
}

/// Like [`qualify_citext_comparisons`], for an `expression` over the `FROM` list `source`.
pub(super) fn qualify_in_expression(
    expression: &str,
    source: &str,
    parameters: Parameters,
    catalog: &Catalog,
) -> SqlResult<String> {
    let (prefix, suffix) = ("SELECT ", format!("\nFROM {source}"));
    let query =
        qualify_citext_comparisons(format!("{prefix}{expression}{suffix}"), parameters, catalog)?;
    Ok(query[prefix.len()..query.len() - suffix.len()].to_owned())
}

/// Returns a `FROM` item named `alias`, from the names of its columns and those of their types.
pub(super) fn format_null_row<'a>(
    alias: &str,
    columns: impl Iterator<Item = (&'a str, String)>,
) -> String {
    let outputs =
        columns.map(|(name, type_name)| format!("NULL::{type_name} AS {}", quote_identifier(name)));
    format!("(SELECT {}) AS {}", Vec::from_iter(outputs).join(", "), quote_identifier(alias))
}

/// `index` is the first token of the operator of `comparison`.
fn write_comparison(editor: &mut TokenEditor, index: usize, comparison: &Expr) -> SqlResult<()> {
    let is_negated = editor.get_symbol(index) == "not";
    let keyword_index = index + usize::from(is_negated);
    let end = match editor.get_symbol(keyword_index) {
        "operator" => editor.skip_list(index),
        "similar" => keyword_index + 1,
        _ => keyword_index,
    };
    let membership = if is_negated { "OPERATOR(public.<>) ALL" } else { "OPERATOR(public.=) ANY" };
    match &comparison.kind {
        ExprKind::InList { .. } => {
            editor.replace_tokens(index..=end, membership.to_owned());
            editor.insert_after(end + 1, "ARRAY[");
            let list_end = editor.skip_list(end);
            editor.insert_before(list_end, "]::public.citext[]");
        }
        ExprKind::QuantifiedQuery { .. } if editor.get_symbol(end) == "in" => {
            editor.replace_tokens(index..=end, membership.to_owned());
        }
        ExprKind::Binary { operator, right, .. } if !is_comparison(operator) => {
            // A pattern can have operators that bind no tighter than `OPERATOR()`.
            let pattern_end = match &right.kind {
                ExprKind::Function(call) if right.position.0 == comparison.position.0 => {
                    let mut last_index = find_end(editor, end + 1, &call.arguments[0])?;
                    if let Some(escape) = call.arguments.get(1) {
                        editor.replace_tokens(last_index + 1..=last_index + 1, ",".to_owned());
                        last_index = find_end(editor, last_index + 2, escape)?;
                    }
                    editor.insert_after(end, &format!(" pg_catalog.{}(", call.name.name));
                    Some(last_index)
                }
                ExprKind::Binary { .. } | ExprKind::Unary { .. } => {
                    editor.insert_after(end, " (");
                    Some(find_end(editor, end + 1, right)?)
                }
                _ => None,
            };
            if let Some(pattern_end) = pattern_end {
                editor.insert_after(pattern_end, ")");
            }
            editor.replace_tokens(index..=end, format!("OPERATOR(public.{operator})"));
        }
        ExprKind::Binary { operator, .. }
        | ExprKind::QuantifiedArray { operator, .. }
        | ExprKind::QuantifiedQuery { operator, .. } => {
            editor.replace_tokens(index..=end, format!("OPERATOR(public.{operator})"));
        }
        // These cannot name an operator, so their operands are folded as the operators fold them.
        ExprKind::Between { operand, low, high, .. } => {
            let has_symmetry = ["symmetric", "asymmetric"].contains(&editor.get_symbol(end + 1));
            fold_preceding_operand(editor, index, operand)?;
            let low_end = fold_operand(editor, end + 1 + usize::from(has_symmetry), low)?;
            fold_operand(editor, low_end + 2, high)?;
        }
        ExprKind::IsDistinct { left, right, is_negated } => {
            fold_preceding_operand(editor, index, left)?;
            fold_operand(editor, index + 3 + usize::from(*is_negated), right)?;
        }
        ExprKind::Case { operand: Some(operand), branches, .. } => {
            let mut last_index = fold_operand(editor, index + 1, operand)?;
            for branch in branches {
                let value_end = fold_operand(editor, last_index + 2, &branch.condition)?;
                last_index = find_end(editor, value_end + 2, &branch.result)?;
            }
        }
        _ => {}
    }
    Ok(())
}

fn is_comparison(operator: &str) -> bool {
    ["=", "<>", "<", "<=", ">", ">="].contains(&operator)
}

/// Returns the last token of `operand`, which starts at the token `start`.
fn fold_operand(editor: &mut TokenEditor, start: usize, operand: &Expr) -> SqlResult<usize> {
    let end = find_end(editor, start, operand)?;
    fold_tokens(editor, start, end);
    Ok(end)
}

fn fold_preceding_operand(editor: &mut TokenEditor, index: usize, operand: &Expr) -> SqlResult<()> {
    let (start, end) =
        find_tokens(editor, (0..index).rev().map(|start| (start, index - 1)), operand)?;
    fold_tokens(editor, start, end);
    Ok(())
}

fn fold_tokens(editor: &mut TokenEditor, start: usize, end: usize) {
    editor.insert_before(start, "pg_catalog.lower((");
    editor.insert_after(end, ")::pg_catalog.text)");
}

fn find_end(editor: &TokenEditor, start: usize, operand: &Expr) -> SqlResult<usize> {
    let candidates = (start..editor.count_tokens()).map(|end| (start, end));
    find_tokens(editor, candidates, operand).map(|(_, end)| end)
}

/// Returns the first and last token of the first of `candidates` that parses as `operand`. A syntax
/// tree does not record where its nodes start and end.
fn find_tokens(
    editor: &TokenEditor,
    candidates: impl Iterator<Item = (usize, usize)>,
    operand: &Expr,
) -> SqlResult<(usize, usize)> {
    for (start, end) in candidates {
        check_interrupt()?;
        if parse_expression(editor.get_text(start..=end)).is_ok_and(|expr| expr == *operand) {
            return Ok((start, end));
        }
    }
    Err(SqlError::internal("the printed query lacks an operand of citext"))
}
