//! The text of a statement for statistics and logs.

use std::fmt::Write;

use celldb_sql_parser::lexer::{Lexer, TokenKind};

/// Returns `text` with parameters in place of all literals, which may be secret, and without comments.
/// The result ends after the token that reaches `max_bytes`.
pub fn redact_literals(text: &str, max_bytes: usize) -> String {
    let list_tokens = || Lexer::new(text).map_while(Result::ok).take(max_bytes);
    let get_number =
        |kind| if let TokenKind::Parameter(number) = kind { Some(number as usize) } else { None };
    let mut number = list_tokens().filter_map(|token| get_number(token.kind)).max().unwrap_or(0);
    let (mut output, mut previous_end) = (String::new(), None);
    for token in list_tokens().take_while(|token| token.kind != TokenKind::Punctuation(";")) {
        if output.len() >= max_bytes {
            break;
        }
        if previous_end.replace(token.end).is_some_and(|end| end < token.start) {
            output.push(' ');
        }
        if matches!(token.kind, TokenKind::Number(_) | TokenKind::String(_)) {
            number += 1;
            write!(output, "${number}").expect("a write to a String succeeds");
        } else {
            output.push_str(&text[token.start..token.end]);
        }
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_literals_and_comments() {
        let text = "UPDATE cards /* 4242 */ SET number = '4242', n=$2+1.5\n WHERE a = $$x$$;";
        assert_eq!(
            redact_literals(text, 100),
            "UPDATE cards SET number = $3, n=$2+$4 WHERE a = $5"
        );
    }
}
