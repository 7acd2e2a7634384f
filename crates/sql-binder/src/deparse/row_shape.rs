//! A view's literals and constructors of a row type list the fields that the type had when the view
//! was created. This prints them with its current fields.

use celldb_sql_catalog::{BoundFields, BoundLiteral};
use celldb_sql_parser::quote_literal;
use celldb_sql_types::SqlResult;

use super::bound_text::BoundText;
use crate::bind::RowShape;

impl BoundText<'_> {
    /// Returns false if the token at `position` starts neither a literal nor a constructor.
    pub(super) fn write_row_shape(
        &mut self,
        position: u32,
        fields: &BoundFields,
    ) -> SqlResult<bool> {
        let Self { editor, bindings, catalog } = self;
        let (start, shape) = (editor.find_token(position)?, RowShape::new(fields, catalog));
        if let Some(text) = editor.get_string(start) {
            let text = match bindings.literals.get(&position) {
                Some(BoundLiteral::Time(bound_text)) => bound_text,
                _ => text,
            };
            let text = quote_literal(&shape.adapt_literal(text)?);
            editor.replace_tokens(start..=start, text);
            return Ok(true);
        }
        let open_index = start + usize::from(editor.get_symbol(start) == "row");
        if editor.get_symbol(open_index) != "(" {
            return Ok(false);
        }
        if shape.is_current() {
            return Ok(true);
        }
        let items = editor.split_list(open_index);
        let mut separator = "";
        for (tokens, &is_kept) in items.iter().zip(&shape.are_kept) {
            let has_comma = tokens.start > open_index + 1;
            if has_comma && (!is_kept || separator.is_empty()) {
                editor.remove_tokens(tokens.start - 1..tokens.start);
            }
            if is_kept {
                separator = ", ";
            } else {
                editor.remove_tokens(tokens.clone());
            }
        }
        let close_index = items.last().map_or(open_index + 1, |tokens| tokens.end);
        for _ in 0..shape.added_count {
            editor.insert_before(close_index, &format!("{separator}NULL"));
            separator = ", ";
        }
        editor.replace_tokens(start..=open_index, "ROW(".to_owned());
        Ok(true)
    }
}
