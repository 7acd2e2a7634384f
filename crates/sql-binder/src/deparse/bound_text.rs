//! Writes the [`Bindings`] of a text into it, so that it has the same meaning without them.

use std::collections::BTreeMap;

use celldb_sql_catalog::{Bindings, BoundCall, BoundLiteral, Catalog, PUBLIC_SCHEMA, ValueType};
use celldb_sql_parser::{quote_identifier, quote_literal};
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type};

use super::token_editor::TokenEditor;
use crate::bind::{find_built_in_signature, find_declared_signature};
use crate::system_catalog::format_object_name;

pub(super) struct BoundText<'a> {
    pub editor: TokenEditor<'a>,
    pub bindings: &'a Bindings,
    pub catalog: &'a Catalog,
    /// The number of columns that each `*` stands for, by the index of its first token.
    pub star_widths: BTreeMap<usize, usize>,
}

/// The implicit casts of arguments that are written out.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CastScope {
    All,
    /// Those that keep the argument's value, whatever becomes of the columns and of the function. A
    /// prepared statement, unlike a definition, does not keep them from changing.
    Stable,
}

/// Returns `text` with the values of its time literals, and with explicit casts for the arguments
/// of the user's functions.
pub fn add_conversions(text: &str, bindings: &Bindings, catalog: &Catalog) -> SqlResult<String> {
    let mut text = BoundText::new(text, bindings, catalog)?;
    text.write_conversions(CastScope::All)?;
    Ok(text.editor.apply_edits())
}

/// Like [`add_conversions`] with [`CastScope::Stable`], and also qualifies the calls of built-in
/// functions.
pub fn make_explicit(text: &str, bindings: &Bindings, catalog: &Catalog) -> SqlResult<String> {
    let mut text = BoundText::new(text, bindings, catalog)?;
    text.write_conversions(CastScope::Stable)?;
    for (&position, _) in bindings.calls.iter().filter(|(_, call)| **call == BoundCall::BuiltIn) {
        text.editor.insert_before(text.editor.find_token(position)?, "pg_catalog.");
    }
    Ok(text.editor.apply_edits())
}

impl<'a> BoundText<'a> {
    pub fn new(text: &'a str, bindings: &'a Bindings, catalog: &'a Catalog) -> SqlResult<Self> {
        Ok(Self {
            editor: TokenEditor::new(text)?,
            bindings,
            catalog,
            star_widths: BTreeMap::new(),
        })
    }

    /// Returns the text with all bindings but its ranges written into it.
    pub fn format(mut self) -> SqlResult<String> {
        self.write_names()?;
        self.write_overloaded_calls()?;
        Ok(self.editor.apply_edits())
    }

    /// Returns the text of a canonical expression, which already has the casts of its arguments.
    pub fn format_expression(mut self) -> SqlResult<String> {
        self.write_names()?;
        self.qualify_polymorphic_calls()?;
        Ok(self.editor.apply_edits())
    }

    /// Qualifies the calls of polymorphic built-in functions that one of the user's could capture.
    fn qualify_polymorphic_calls(&mut self) -> SqlResult<()> {
        let calls = self.bindings.calls.iter().filter(|(_, call)| **call == BoundCall::BuiltIn);
        for (&position, _) in calls {
            let start = self.editor.find_token(position)?;
            let name = self.editor.get_identifier(start);
            let mut namesakes =
                self.catalog.get_functions().filter(|other| Some(other.name.as_str()) == name);
            if namesakes.any(|other| {
                let types: Vec<_> =
                    other.get_input_types().into_iter().map(ValueType::get_type).collect();
                find_declared_signature(&other.name, &types)
                    != find_built_in_signature(&other.name, &types)
            }) {
                self.editor.qualify_name(start, Some("pg_catalog".to_owned()));
            }
        }
        Ok(())
    }

    pub(super) fn write_names(&mut self) -> SqlResult<()> {
        let Self { editor, bindings, catalog, .. } = self;
        for (&position, &id) in &bindings.types {
            let start = editor.find_token(position)?;
            if let Some(name) = catalog.find_type_name(id) {
                editor.replace_tokens(start..=editor.find_name_end(start), name.quote());
            }
        }
        for (&position, call) in &bindings.calls {
            let schema = match call {
                BoundCall::BuiltIn => None,
                BoundCall::Extension { .. } => Some(PUBLIC_SCHEMA.to_owned())
                    .filter(|schema| !catalog.get_search_path().contains(schema)),
                BoundCall::User { function_id, .. } => {
                    catalog.get_function_name(catalog.get_function(*function_id)?).schema
                }
            };
            editor.qualify_name(editor.find_token(position)?, schema);
        }
        self.write_literals(|_| true)?;
        for (&position, fields) in &self.bindings.fields {
            if self.write_row_shape(position, fields)? {
                continue;
            }
            let Self { editor, catalog, .. } = self;
            let start = editor.find_token(position)?;
            let end = editor.find_name_end(start);
            let qualifiers = (start..end).filter_map(|index| editor.get_identifier(index));
            let separator = qualifiers
                .fold(", ".to_owned(), |text, name| format!("{text}{}.", quote_identifier(name)));
            let names = catalog.get_field_names(fields).into_iter().map(quote_identifier);
            editor.replace_tokens(end..=end, names.collect::<Vec<_>>().join(&separator));
        }
        Ok(())
    }

    fn write_conversions(&mut self, scope: CastScope) -> SqlResult<()> {
        self.write_literals(|literal| matches!(literal, BoundLiteral::Time(_)))?;
        for (&position, call) in &self.bindings.calls {
            self.write_argument_casts(self.editor.find_token(position)?, call, scope);
        }
        Ok(())
    }

    fn write_literals(&mut self, is_selected: fn(&BoundLiteral) -> bool) -> SqlResult<()> {
        let Self { editor, bindings, catalog, .. } = self;
        for (&position, literal) in bindings.literals.iter().filter(|entry| is_selected(entry.1)) {
            let index = editor.find_token(position)?;
            let text = literal.format(catalog, |oid, kind| format_object_name(oid, kind, catalog));
            editor.replace_tokens(index..=index, quote_literal(&text));
        }
        Ok(())
    }

    /// Makes explicit the calls that another function of the user's could capture.
    fn write_overloaded_calls(&mut self) -> SqlResult<()> {
        for (&position, call) in &self.bindings.calls {
            let start = self.editor.find_token(position)?;
            let name = self.editor.get_identifier(self.editor.find_name_end(start));
            let is_overloaded = self.catalog.get_functions().any(|other| {
                Some(other.name.as_str()) == name
                    && !matches!(call, BoundCall::User { function_id, .. } if *function_id == other.id)
            });
            match call {
                _ if !is_overloaded => {}
                BoundCall::BuiltIn => self.editor.insert_before(start, "pg_catalog."),
                _ => self.write_argument_casts(start, call, CastScope::All),
            }
        }
        Ok(())
    }

    /// `start` is the first token of `call`.
    fn write_argument_casts(&mut self, start: usize, call: &BoundCall, scope: CastScope) {
        let (BoundCall::User { argument_casts, .. } | BoundCall::Extension { argument_casts }) =
            call
        else {
            return;
        };
        let Self { editor, catalog, .. } = self;
        let arguments = editor.split_list(editor.find_name_end(start) + 1);
        for (tokens, cast) in arguments.into_iter().zip(argument_casts) {
            let Some(target) = *cast else { continue };
            let start = tokens.start + usize::from(editor.get_symbol(tokens.start) == "variadic");
            let is_named = matches!(editor.get_symbol(start + 1), "=>" | ":=");
            let start = start + if is_named { 2 } else { 0 };
            let is_constant =
                (start..tokens.end).all(|index| editor.get_identifier(index).is_none());
            let may_round = matches!(target.get_type(), Type::Float4 | Type::Float8);
            // The text is compiled again as the role's own, which cannot name every type.
            let is_usable = (ValueType::Scalar(target.get_type()).get_object_id())
                .is_none_or(|id| catalog.check_schema_usage(id).is_ok());
            if scope == CastScope::Stable && (may_round || !is_constant || !is_usable) {
                continue;
            }
            editor.insert_before(start, "(");
            editor.insert_after(tokens.end - 1, &format!(")::{}", format_target(target, catalog)));
        }
    }
}

/// Returns a name that is valid under every search path.
fn format_target(target: ValueType, catalog: &Catalog) -> String {
    let unsearched_catalog = catalog.replace_search_path(&[]);
    unsearched_catalog.as_ref().unwrap_or(catalog).format_type(target.get_type(), NO_TYPMOD)
}
