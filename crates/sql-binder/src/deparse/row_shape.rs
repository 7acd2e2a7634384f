//! A view's literals and constructors of a row type list the fields that the type had when the view
//! was created. This prints them with its current fields.

use std::collections::BTreeMap;
use std::ops::Range;

use celldb_sql_catalog::{BoundFields, BoundLiteral};
use celldb_sql_parser::quote_literal;
use celldb_sql_types::SqlResult;

use super::bound_text::BoundText;
use crate::bind::RowShape;

/// An expression in a row constructor.
struct Item {
    tokens: Range<usize>,
    /// The first token of the `*`, if the item is one.
    star_index: Option<usize>,
    /// For each field that the item stands for, whether the row type still has it.
    are_kept: Vec<bool>,
}

impl BoundText<'_> {
    fn split_constructor(&self, open_index: usize, shape: &RowShape) -> Vec<Item> {
        let (editor, mut flags) = (&self.editor, shape.are_kept.iter().copied());
        let create_item = |tokens: Range<usize>| {
            let first_index = tokens.clone().find(|&index| editor.get_symbol(index) != "(");
            let star_index = first_index.filter(|&index| {
                let mut rest = editor.find_name_end(index) + 1..tokens.end;
                self.star_widths.contains_key(&index)
                    && rest.all(|index| editor.get_symbol(index) == ")")
            });
            let width = star_index.map_or(1, |index| self.star_widths[&index]);
            Item { tokens, star_index, are_kept: flags.by_ref().take(width).collect() }
        };
        editor.split_list(open_index).into_iter().map(create_item).collect()
    }

    /// Returns [`Item::are_kept`] for each `*` whose row type has lost one of its fields, by the index
    /// of its first token.
    pub(super) fn list_narrowed_stars(&self) -> SqlResult<BTreeMap<usize, Vec<bool>>> {
        let mut stars = BTreeMap::new();
        for (&position, fields) in &self.bindings.fields {
            let start = self.editor.find_token(position)?;
            let open_index = start + usize::from(self.editor.get_symbol(start) == "row");
            if self.editor.get_symbol(open_index) == "(" {
                let items =
                    self.split_constructor(open_index, &RowShape::new(fields, self.catalog));
                let items = items.into_iter().filter(|item| item.are_kept.contains(&false));
                stars.extend(items.filter_map(|item| Some((item.star_index?, item.are_kept))));
            }
        }
        Ok(stars)
    }

    /// Returns false if the token at `position` starts neither a literal nor a constructor.
    pub(super) fn write_row_shape(
        &mut self,
        position: u32,
        fields: &BoundFields,
    ) -> SqlResult<bool> {
        let Self { editor, bindings, catalog, .. } = self;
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
        let (items, editor) = (self.split_constructor(open_index, &shape), &mut self.editor);
        let mut separator = "";
        for Item { tokens, are_kept, .. } in items.iter().filter(|item| !item.tokens.is_empty()) {
            let is_kept = are_kept.contains(&true);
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
        let close_index = items.last().map_or(open_index + 1, |item| item.tokens.end);
        for _ in 0..shape.added_count {
            editor.insert_before(close_index, &format!("{separator}NULL"));
            separator = ", ";
        }
        editor.replace_tokens(start..=open_index, "ROW(".to_owned());
        Ok(true)
    }
}
