//! Makes the comparisons of `citext` in a printed query independent of the search path.
//!
//! `pg_dump` reads and loads definitions with an empty path. PostgreSQL then does not see the operators
//! in `public`, and silently compares the operands as `text`.

use std::ops::Range;

use celldb_sql_catalog::Catalog;
use celldb_sql_parser::ast::{Expr, ExprKind};
use celldb_sql_parser::{parse_expression, parse_query, quote_identifier};
use celldb_sql_types::{SqlError, SqlResult, check_interrupt};

use super::token_editor::TokenEditor;
use crate::bind::{Binder, Parameters, UsingJoins, find_compared_query};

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
    if uses.joins.has_citext {
        replace_using_clauses(&mut editor, &uses.joins)?;
        return qualify_citext_comparisons(editor.apply_edits(), binder.parameters, catalog);
    }
    let is_nullif = |(_, expr): &(&u32, &Expr)| matches!(expr.kind, ExprKind::NullIf(..));
    if uses.comparisons.iter().any(|entry| is_nullif(&entry)) {
        let mut next_index = usize::MAX;
        // An outer call waits for the next pass, because its text must have the edits of the inner one.
        for (&position, _) in uses.comparisons.iter().rev().filter(is_nullif) {
            let index = editor.find_token(position)?;
            if editor.skip_list(index) < next_index {
                expand_nullif(&mut editor, index)?;
            }
            next_index = index;
        }
        return qualify_citext_comparisons(editor.apply_edits(), binder.parameters, catalog);
    }
    for (&position, comparison) in &uses.comparisons {
        let index = editor.find_token(position)?;
        match uses.row_fields.get(&position) {
            Some(field_indexes) => fold_row_fields(&mut editor, index, comparison, field_indexes)?,
            None => write_comparison(&mut editor, index, comparison)?,
        }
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
        ExprKind::Function(call) => {
            editor.replace_tokens(index..=index, format!("public.{}", call.name.name))
        }
        _ => {}
    }
    Ok(())
}

/// `USING` cannot name an operator. All joins get `ON`, because one may use a column that another merges.
fn replace_using_clauses(editor: &mut TokenEditor, joins: &UsingJoins) -> SqlResult<()> {
    if joins.is_incomplete {
        return Err(SqlError::unsupported(
            "printing this JOIN USING of citext without the schema public in the search path",
        )
        .with_hint("Write the join with ON, or use celldb db export."));
    }
    for (&position, comparisons) in &joins.conditions {
        let index = editor.find_token(position)?;
        let condition = Vec::from_iter(comparisons.values().map(String::as_str)).join(" AND ");
        editor.replace_tokens(index..=editor.skip_list(index), format!("ON ({condition})"));
    }
    for (&position, text) in &joins.references {
        let index = editor.find_token(position)?;
        editor.replace_tokens(index..=index, text.clone());
    }
    for (&position, alias) in &joins.aliases {
        editor.insert_alias(editor.find_token(position)?, format!(" AS {alias}"));
    }
    Ok(())
}

/// Folds the columns `field_indexes` of the subquery that follows the operator at `index`.
fn fold_query_columns(
    editor: &mut TokenEditor,
    index: usize,
    column_count: usize,
    field_indexes: &[usize],
) -> SqlResult<()> {
    let start =
        if editor.get_symbol(index) == "operator" { editor.skip_list(index) } else { index };
    let open = (start..editor.count_tokens()).find(|&open| editor.get_symbol(open) == "(");
    let open = open.ok_or_else(create_missing_operand_error)?;
    let names = Vec::from_iter((1..=column_count).map(|number| format!("column{number}")));
    let outputs =
        names.iter().enumerate().map(|(index, name)| match field_indexes.contains(&index) {
            true => format!("pg_catalog.lower({name}::pg_catalog.text)"),
            false => name.clone(),
        });
    editor.insert_after(open, &format!("SELECT {} FROM (", Vec::from_iter(outputs).join(", ")));
    editor.insert_before(
        editor.skip_list(open - 1),
        &format!(") AS compared ({})", names.join(", ")),
    );
    Ok(())
}

/// Gives the `NULLIF` at `index` a comparison that can name an operator. The call stays, because it
/// names its column.
fn expand_nullif(editor: &mut TokenEditor, index: usize) -> SqlResult<()> {
    let [left, right] = &editor.split_list(index + 1)[..] else {
        return Err(create_missing_operand_error());
    };
    let [left_text, right_text] = [left, right].map(|tokens| {
        format!("({})::public.citext", editor.get_text(tokens.start..=tokens.end - 1))
    });
    let case = format!("CASE WHEN {left_text} = {right_text} THEN NULL ELSE {left_text} END");
    editor.replace_tokens(index + 1..=right.end, format!("({case}, NULL)::public.citext"));
    Ok(())
}

/// Folds the fields `field_indexes` of each row in `comparison`, whose operator starts at `index`. One
/// operator applies to all fields, so the text cannot name that of `citext`.
fn fold_row_fields(
    editor: &mut TokenEditor,
    index: usize,
    comparison: &Expr,
    field_indexes: &[usize],
) -> SqlResult<()> {
    if let Some((fields, _)) = find_compared_query(comparison) {
        fold_query_columns(editor, index, fields.len(), field_indexes)?;
    }
    let mut comparison = comparison.clone();
    let operands = comparison.get_operands_mut();
    let preceding_tokens = (0..index).rev().map(|start| (start, index - 1));
    let mut start = find_tokens(editor, preceding_tokens, operands[0])?.0;
    for (operand_index, operand) in operands.into_iter().enumerate() {
        let ExprKind::Row(fields) = &operand.kind else { continue };
        // The operator, and the parentheses that are not the row's own, precede it.
        let candidates =
            (start..editor.count_tokens()).filter(|&open| editor.get_symbol(open) == "(");
        let has_fields = |&open: &usize| {
            let items = editor.split_list(open);
            let is_field = |(item, field): (&Range<usize>, &Expr)| {
                !item.is_empty()
                    && parse_expression(editor.get_text(item.start..=item.end - 1))
                        .is_ok_and(|expr| expr == *field)
            };
            items.len() == fields.len() && items.iter().zip(fields).all(is_field)
        };
        let open = { candidates }.find(has_fields).ok_or_else(create_missing_operand_error)?;
        let items = editor.split_list(open);
        for &field_index in field_indexes {
            fold_tokens(editor, items[field_index].start, items[field_index].end - 1);
        }
        start = if operand_index == 0 { index } else { editor.skip_list(open - 1) };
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
    Err(create_missing_operand_error())
}

fn create_missing_operand_error() -> SqlError {
    SqlError::internal("the printed query lacks an operand of citext")
}
