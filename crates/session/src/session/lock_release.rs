//! Exempts the release of advisory locks from a refusal by overload.
//!
//! Clients do not repeat a failed release, so the session would keep its lock. The exemption covers
//! statements of bounded cost, and other statements that may release a lock for as long as they do.
//! One for all requests of a holder would let it avoid admission.

use std::collections::BTreeSet;

use celldb_sql_catalog::{Catalog, Object, Oid, StoredQuery};
use celldb_sql_parser::ast::ReferentialAction;
use celldb_sql_parser::lexer::{Lexer, TokenKind};
use rustc_hash::FxHashSet;

use super::Session;

const MAX_TEXT_BYTES: usize = 1 << 10;
/// Bounds an [`UnlockSearch`].
const MAX_SEARCHED_BYTES: usize = 64 << 10;
/// What each object that the search reaches counts toward that.
const BYTES_PER_OBJECT: usize = 16;
/// A `DO` block is one string literal deep, and the text of its `EXECUTE` two.
const MAX_LITERAL_DEPTH: usize = 2;
const WRITE_KEYWORDS: [&str; 6] = ["copy", "delete", "insert", "merge", "truncate", "update"];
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

    /// Returns whether `text`, or code that it can reach, has a call of an unlock function.
    fn may_release_lock(&self, text: &str) -> bool {
        let catalog = self.attachment.engine.find_loaded_catalog().unwrap_or_default();
        let mut search = UnlockSearch {
            catalog: &catalog,
            pending_texts: vec![text],
            pending_objects: Vec::new(),
            visited_objects: FxHashSet::default(),
            remaining_bytes: MAX_SEARCHED_BYTES,
        };
        search.find_unlock_call().is_some()
    }
}

/// A search through a statement, and through the functions, views, policies and triggers that it can
/// reach. Its methods return `None` once it has exceeded [`MAX_SEARCHED_BYTES`].
struct UnlockSearch<'a> {
    catalog: &'a Catalog,
    pending_texts: Vec<&'a str>,
    /// Each with whether the text that reaches it may write.
    pending_objects: Vec<(Oid, bool)>,
    visited_objects: FxHashSet<(Oid, bool)>,
    remaining_bytes: usize,
}

impl<'a> UnlockSearch<'a> {
    fn find_unlock_call(&mut self) -> Option<()> {
        loop {
            // A call in a function is found before the tables around it exhaust the budget.
            let Some(text) = self.pending_texts.pop() else {
                let (id, may_write) = self.pending_objects.pop()?;
                self.visit_object(self.catalog.get_object(id)?, may_write)?;
                continue;
            };
            self.charge_bytes(text.len())?;
            let lowercase_text = text.to_ascii_lowercase();
            let identifiers = list_identifiers(text, MAX_LITERAL_DEPTH);
            let mut words =
                BTreeSet::from_iter([text, &lowercase_text].into_iter().flat_map(|text| {
                    text.split(|character: char| !character.is_alphanumeric() && character != '_')
                }));
            words.extend(identifiers.iter().map(String::as_str));
            if UNLOCK_FUNCTIONS.iter().any(|name| words.contains(name)) {
                return Some(());
            }
            let may_write = WRITE_KEYWORDS.iter().any(|keyword| words.contains(keyword));
            let catalog = self.catalog;
            for object in words.iter().flat_map(|word| catalog.find_named_objects(word)) {
                self.add_object(object.get_id(), may_write)?;
            }
        }
    }

    fn add_object(&mut self, id: Oid, may_write: bool) -> Option<()> {
        let Some(object) = self.catalog.get_object(id) else { return Some(()) };
        if !self.visited_objects.insert((id, may_write && object.as_table().is_some())) {
            return self.charge_bytes(1);
        }
        match object {
            Object::Function(function) => self.pending_texts.push(&function.body.text),
            _ => self.pending_objects.push((id, may_write)),
        }
        self.charge_bytes(BYTES_PER_OBJECT)
    }

    fn visit_object(&mut self, object: &'a Object, may_write: bool) -> Option<()> {
        match object {
            Object::View(view) => self.add_query(&view.query),
            Object::Table(table) => {
                for policy in self.catalog.list_table_policies(table.id) {
                    let mut queries = policy.filter.iter().chain(&policy.check);
                    queries.try_for_each(|query| self.add_query(query))?;
                }
                if may_write { self.add_triggers(table.id) } else { Some(()) }
            }
            _ => Some(()),
        }
    }

    /// The names in the text of a stored query may no longer be current.
    fn add_query(&mut self, query: &'a StoredQuery) -> Option<()> {
        self.pending_texts.push(&query.text);
        let mut items = query.bindings.dependencies.iter();
        items.try_for_each(|item| self.add_object(item.get_object_id(), false))
    }

    /// Adds the triggers that a write of `table_id` can fire, also through partitions and foreign keys.
    fn add_triggers(&mut self, table_id: Oid) -> Option<()> {
        let catalog = self.catalog;
        for (table, key) in catalog.get_referencing_keys(table_id) {
            let is_passive = |action| {
                matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict)
            };
            if !(is_passive(key.on_delete) && is_passive(key.on_update)) {
                self.add_object(table.id, true)?;
            }
        }
        for trigger in catalog.list_table_triggers(table_id) {
            self.pending_texts.extend(trigger.condition.as_ref().map(|body| body.text.as_str()));
            self.add_object(trigger.function_id, false)?;
        }
        catalog.list_partitions(table_id).try_for_each(|table| self.add_object(table.id, true))
    }

    fn charge_bytes(&mut self, byte_count: usize) -> Option<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(byte_count)?;
        Some(())
    }
}

/// Returns the identifiers before the first invalid token of `text`, and those in its string literals
/// up to `literal_depth`. Unlike words, they can have any character.
fn list_identifiers(text: &str, literal_depth: usize) -> Vec<String> {
    let mut identifiers = Vec::new();
    for token in Lexer::new(text).map_while(Result::ok) {
        match token.kind {
            TokenKind::Word(name) | TokenKind::QuotedIdentifier(name) => {
                identifiers.push(name.to_string());
            }
            TokenKind::String(literal) if literal_depth > 0 => {
                identifiers.extend(list_identifiers(&literal, literal_depth - 1));
            }
            _ => {}
        }
    }
    identifiers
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
