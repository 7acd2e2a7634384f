//! Prints the constants of a canonical expression with the session's settings, as PostgreSQL does.

use celldb_sql_parser::quote_literal;
use celldb_sql_types::{
    SqlResult, TimeContext, TimeZone, Timestamp, Type, format_text, parse_text,
};

use super::token_editor::TokenEditor;
use crate::SessionHost;

/// The stored text has neither a time without an offset nor one that follows the clock.
struct StoredContext<'a>(&'a dyn SessionHost);

impl TimeContext for StoredContext<'_> {
    fn get_time_zone(&self) -> TimeZone {
        TimeZone::default()
    }

    fn get_transaction_time(&self) -> Timestamp {
        self.0.get_transaction_time()
    }
}

/// Applies `IntervalStyle` and `TimeZone` to each `'...'::type` of `text` that is in canonical form.
pub fn apply_output_settings(text: &str, host: &dyn SessionHost) -> SqlResult<String> {
    let Ok(mut editor) = TokenEditor::new(text) else { return Ok(text.to_owned()) };
    for index in 0..editor.count_tokens() {
        let Some(input) = editor.get_string(index) else { continue };
        let Some(data_type) = find_cast_type(&editor, index + 1) else { continue };
        if let Ok(value) = parse_text(input, data_type, &StoredContext(host))
            && format_text(&value, &TimeZone::default()) == input
        {
            let literal = quote_literal(&format_text(&value, &host.get_time_zone()));
            editor.replace_tokens(index..=index, literal);
        }
    }
    Ok(editor.apply_edits())
}

/// Returns the type of the cast at the token `index`, if its output depends on the settings.
fn find_cast_type(editor: &TokenEditor, index: usize) -> Option<Type> {
    let name_end = editor.skip_list(index + 1);
    let (data_type, end) = match [index, index + 1, name_end + 1].map(|at| editor.get_symbol(at)) {
        ["::", "interval", _] => (Type::Interval, name_end),
        ["::", "timestamp", "with"] => (Type::Timestamptz, name_end + 3),
        _ => return None,
    };
    if editor.get_symbol(end + 1) == "[" { data_type.get_array_type() } else { Some(data_type) }
}
