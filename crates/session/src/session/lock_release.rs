//! Exempts the release of advisory locks from a refusal by overload.
//!
//! Clients do not repeat a failed release, so the session would keep its lock. The exemption covers
//! statements of bounded cost, and other statements that may release a lock for as long as they do.
//! One for all requests of a holder would let it avoid admission.

use celldb_sql_parser::lexer::{Lexer, TokenKind};
use rustc_hash::FxHashSet;

use super::Session;

const MAX_TEXT_BYTES: usize = 1 << 10;
/// Bounds the search through a statement and the bodies of its functions.
const MAX_SEARCHED_BYTES: usize = 64 << 10;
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
        let (engine, is_overloaded) = (&self.attachment.engine, self.block.is_overloaded());
        if !is_overloaded {
            engine.reset_unlock_attempts();
        }
        self.block.is_releasing_locks = is_overloaded
            && engine.has_session_locks()
            && (is_lock_release(text)
                || (self.may_release_lock(text) && engine.add_unlock_attempt(self.sequence)));
    }

    /// Returns whether `text`, or a function that it names, has a call of an unlock function.
    fn may_release_lock(&self, text: &str) -> bool {
        let catalog = self.attachment.engine.find_loaded_catalog();
        let functions = Vec::from_iter(catalog.iter().flat_map(|catalog| catalog.get_functions()));
        let (mut texts, mut is_visited) = (vec![text], vec![false; functions.len()]);
        let mut remaining_bytes = MAX_SEARCHED_BYTES;
        while let Some(text) = texts.pop() {
            let Some(byte_count) = remaining_bytes.checked_sub(text.len() + functions.len()) else {
                return false;
            };
            remaining_bytes = byte_count;
            let text = text.to_ascii_lowercase();
            let words =
                text.split(|character: char| !character.is_alphanumeric() && character != '_');
            let words = FxHashSet::from_iter(words);
            if UNLOCK_FUNCTIONS.iter().any(|name| words.contains(name)) {
                return true;
            }
            for (function, is_visited) in functions.iter().zip(&mut is_visited) {
                if !*is_visited && words.contains(&*function.name.to_ascii_lowercase()) {
                    *is_visited = true;
                    texts.push(&function.body.text);
                }
            }
        }
        false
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
