//! Exempts the release of advisory locks from a refusal by overload.
//!
//! Clients do not repeat a failed release, so the session would keep its lock. The exemption covers
//! one statement of bounded cost. One for all requests of a holder would let it avoid admission.

use celldb_sql_parser::lexer::{Lexer, TokenKind};

use super::Session;

const MAX_TEXT_BYTES: usize = 1 << 10;
const UNLOCK_FUNCTIONS: [&str; 3] =
    ["pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all"];
/// The other words that may precede a parenthesis: those with which libraries derive a key.
const KEY_FUNCTIONS: [&str; 9] = [
    "abs",
    "cast",
    "concat",
    "current_database",
    "hashtext",
    "hashtextextended",
    "md5",
    "substr",
    "substring",
];
const QUERY_KEYWORDS: [&str; 4] = ["select", "table", "values", "with"];

impl Session {
    /// Records whether the statement with `text`, which the current message uses, is exempt.
    pub(super) fn detect_lock_release(&mut self, text: &str) {
        self.block.is_releasing_locks = self.block.is_overloaded()
            && self.attachment.engine.has_session_locks()
            && is_lock_release(text);
    }
}

/// Returns whether `text` is a query that calls an unlock function, and reads no table.
fn is_lock_release(text: &str) -> bool {
    if text.len() > MAX_TEXT_BYTES {
        return false;
    }
    let tokens = Lexer::new(text).map(|token| token.map(|token| token.kind));
    let Ok(tokens) = tokens.collect::<Result<Vec<_>, _>>() else { return false };
    if !matches!(tokens.first(), Some(TokenKind::Word(word)) if word == "select") {
        return false;
    }
    let (mut has_unlock_call, mut depth) = (false, 0);
    for (index, token) in tokens.iter().enumerate().skip(1) {
        let is_call = tokens.get(index + 1) == Some(&TokenKind::Punctuation("("));
        match token {
            TokenKind::Punctuation("(") => depth += 1,
            TokenKind::Punctuation(")") => depth -= 1,
            TokenKind::Word(word) if QUERY_KEYWORDS.contains(&&**word) => return false,
            // Within parentheses, it belongs to `substring`.
            TokenKind::Word(word) if word == "from" && depth == 0 => return false,
            TokenKind::Word(name) | TokenKind::QuotedIdentifier(name) if is_call => {
                if UNLOCK_FUNCTIONS.contains(&&**name) {
                    has_unlock_call = true;
                } else if !KEY_FUNCTIONS.contains(&&**name) {
                    return false;
                }
            }
            _ => {}
        }
    }
    has_unlock_call
}
