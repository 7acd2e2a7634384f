//! Regular expression operators and functions. Matching takes linear time.
//!
//! PostgreSQL selects the longest match and the engine the first in pattern order. Whether a match
//! exists is the same for both. A function that returns matched text also computes the longest
//! match, and fails with 0A000 in the rare case that the two differ.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use regex_automata::meta::{Config, Regex};
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, MatchKind, Span};

use super::regex_alphabet::Alphabet;
use super::regex_ambiguity::create_inverse_pattern;
use super::regex_search::{STATE_BYTES, Searcher};
use super::regex_syntax::{Translation, create_syntax_error, translate};
use crate::function::into_rows;
use crate::function::registry::Registry;
use crate::value::check_value_size;
use crate::{
    BYTES_PER_STEP, Context, Cost, SqlError, SqlResult, Value, count_steps, offload, run_with_cost,
    should_offload,
};

const CACHE_CAPACITY: usize = 32;
/// With the capacity, this bounds the memory of a thread's cache.
const MAX_AUTOMATON_BYTES: usize = 256 << 10;
/// Bounds one search to a few minutes.
const MAX_SEARCH_STEP_COUNT: usize = 1 << 34;

thread_local! {
    static CACHE: RefCell<VecDeque<Arc<Pattern>>> = const { RefCell::new(VecDeque::new()) };
}

struct Pattern {
    source: String,
    ignores_case: bool,
    alphabet: Alphabet,
    first_match: Searcher,
    longest_match: Searcher,
    /// See [`create_inverse_pattern`].
    inverse_match: Option<Searcher>,
    group_count: usize,
    has_greedy_part: bool,
    has_lazy_part: bool,
}

impl Pattern {
    /// The result is valid for `text` only.
    fn get_cached(
        source: &str,
        ignores_case: bool,
        text: &str,
        context: &dyn Context,
    ) -> SqlResult<Arc<Self>> {
        let may_have_classes = source.contains(['\\', ':']);
        let alphabet = Alphabet::from_text(
            if may_have_classes { text } else { "" },
            context.get_case_mapping(),
        );
        let is_same = |entry: &&Arc<Self>| {
            entry.source == source
                && entry.ignores_case == ignores_case
                && entry.alphabet == alphabet
        };
        if let Some(pattern) = CACHE.with_borrow(|cache| cache.iter().find(is_same).cloned()) {
            return Ok(pattern);
        }
        // A counted repetition makes a large automaton from a short pattern.
        let byte_count =
            if source.contains('{') { MAX_AUTOMATON_BYTES } else { source.len() * STATE_BYTES };
        let cost = Cost::of_elements(byte_count);
        count_steps(cost.get_step_count())?;
        let pattern =
            Arc::new(run_with_cost(cost, || Self::compile(source, ignores_case, alphabet))?);
        CACHE.with_borrow_mut(|cache| {
            cache.truncate(CACHE_CAPACITY - 1);
            cache.push_front(Arc::clone(&pattern));
        });
        Ok(pattern)
    }

    /// Runs `search`, which may visit each state of the automaton for each byte of `text`.
    fn run_search<T: Send + 'static>(
        self: Arc<Self>,
        text: &str,
        search: impl FnOnce(&Self, &str) -> SqlResult<T> + Send + 'static,
    ) -> SqlResult<T> {
        let state_count = self.first_match.state_count;
        let cost = Cost::of_bytes(text.len()).repeat(state_count);
        count_steps(cost.get_step_count())?;
        if !should_offload(cost) {
            return search(&self, text);
        }
        if text.len() * state_count > MAX_SEARCH_STEP_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the regular expression is too complex for a text of {} bytes",
                text.len()
            ));
        }
        let text = text.to_owned();
        offload(move || search(&self, &text))?
    }

    fn compile(source: &str, ignores_case: bool, alphabet: Alphabet) -> SqlResult<Self> {
        let Translation { pattern, group_count, has_greedy_part, has_lazy_part } =
            translate(source, ignores_case, &alphabet)?;
        // The nesting limit bounds the stack that compilation uses.
        let syntax = regex_automata::util::syntax::Config::new().nest_limit(50);
        let tree = regex_automata::util::syntax::parse_with(&pattern, &syntax)
            .map_err(|_| create_syntax_error(format_args!("\"{source}\"")))?;
        let build = |match_kind, tree: &regex_syntax::hir::Hir| {
            let config = Config::new()
                .match_kind(match_kind)
                .nfa_size_limit(Some(MAX_AUTOMATON_BYTES))
                .hybrid_cache_capacity(MAX_AUTOMATON_BYTES);
            let regex = Regex::builder().configure(config).build_from_hir(tree);
            regex.map(|regex| Searcher::new(regex, tree.clone())).map_err(|error| {
                match error.size_limit() {
                    Some(_) => SqlError::unsupported("a regular expression of this size"),
                    None => create_syntax_error(format_args!("\"{source}\"")),
                }
            })
        };
        let (first_match, longest_match) =
            (build(MatchKind::LeftmostFirst, &tree)?, build(MatchKind::All, &tree)?);
        let inverse_tree = create_inverse_pattern(&tree);
        let inverse_match =
            inverse_tree.as_ref().map(|tree| build(MatchKind::LeftmostFirst, tree)).transpose()?;
        let source = source.to_owned();
        Ok(Self {
            source,
            ignores_case,
            alphabet,
            first_match,
            longest_match,
            inverse_match,
            group_count,
            has_greedy_part,
            has_lazy_part,
        })
    }

    /// Returns the first match that starts at or after the byte offset `start`.
    fn find_match(
        &self,
        text: &str,
        start: usize,
        uses_groups: bool,
    ) -> SqlResult<Option<(Span, Captures)>> {
        let captures = self.first_match.find_groups(text, start, Anchored::No)?;
        let Some(span) = captures.get_group(0) else { return Ok(None) };
        let is_same_match = if self.has_lazy_part {
            !self.has_greedy_part
        } else {
            self.longest_match.find_end(text, span.start)? == Some(span.end)
        };
        if !is_same_match || (uses_groups && !self.has_unique_groups(text, span, &captures)?) {
            let feature = format_args!("extracting an ambiguous match of \"{}\"", self.source);
            return Err(SqlError::unsupported(feature));
        }
        Ok(Some((span, captures)))
    }

    fn has_unique_groups(&self, text: &str, span: Span, captures: &Captures) -> SqlResult<bool> {
        let Some(inverse_match) = &self.inverse_match else { return Ok(true) };
        let inverse = inverse_match.find_groups(&text[..span.end], span.start, Anchored::Yes)?;
        Ok(captures.iter().eq(inverse.iter()))
    }
}

/// Returns the first match, or all of them with the flag `g`. An empty match may directly follow
/// another match.
fn find_matches(
    context: &dyn Context,
    text: &str,
    pattern: &str,
    flags: Flags,
) -> SqlResult<Vec<(Span, Captures)>> {
    let pattern = Pattern::get_cached(pattern, flags.ignores_case, text, context)?;
    pattern.run_search(text, move |pattern, text| collect_matches(text, pattern, flags))
}

fn collect_matches(
    text: &str,
    pattern: &Pattern,
    flags: Flags,
) -> SqlResult<Vec<(Span, Captures)>> {
    let (mut matches, mut start) = (Vec::new(), 0);
    while let Some((span, captures)) = pattern.find_match(text, start, flags.uses_groups)? {
        matches.push((span, captures));
        check_value_size(matches.len() * size_of::<(Span, Captures)>())?;
        count_steps(1 + (text.len() - start) / BYTES_PER_STEP)?;
        if !flags.is_global || span.start == text.len() {
            break;
        }
        start = if span.is_empty() { text.ceil_char_boundary(span.end + 1) } else { span.end };
    }
    Ok(matches)
}

#[derive(Clone, Copy, Default)]
struct Flags {
    ignores_case: bool,
    is_global: bool,
    /// The caller reads the groups of each match.
    uses_groups: bool,
}

impl Flags {
    fn parse(letters: &str) -> SqlResult<Self> {
        letters.chars().try_fold(Self::default(), |flags, letter| match letter {
            'g' => Ok(Self { is_global: true, ..flags }),
            'i' | 'c' => Ok(Self { ignores_case: letter == 'i', ..flags }),
            's' | 't' => Ok(flags),
            'b' | 'e' | 'm' | 'n' | 'p' | 'q' | 'w' | 'x' => {
                Err(SqlError::unsupported(format_args!("regular expression option \"{letter}\"")))
            }
            _ => Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid regular expression option: \"{letter}\""
            )),
        })
    }

    /// Parses the flags of a function that decides itself whether to find all matches.
    fn parse_with_scope(letters: &str, is_global: bool) -> SqlResult<Self> {
        match Self::parse(letters)? {
            Self { is_global: true, .. } => Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "the function does not support the \"global\" option"
            )),
            flags => Ok(Self { is_global, ..flags }),
        }
    }
}

pub(crate) fn is_match(
    context: &dyn Context,
    text: &str,
    pattern: &str,
    ignores_case: bool,
) -> SqlResult<bool> {
    Pattern::get_cached(pattern, ignores_case, text, context)?
        .run_search(text, |pattern, text| pattern.first_match.is_match(text))
}

/// Returns, for each match, its groups, or the whole match if the pattern has none.
fn extract_groups(
    context: &dyn Context,
    text: &str,
    pattern: &str,
    flags: Flags,
) -> SqlResult<Vec<Vec<Value>>> {
    let pattern = Pattern::get_cached(pattern, flags.ignores_case, text, context)?;
    let (group_count, flags) = (pattern.group_count, Flags { uses_groups: true, ..flags });
    let to_values = |(_, captures): (Span, Captures)| {
        let groups = (group_count.min(1)..=group_count).map(|index| captures.get_group(index));
        groups.map(|span| span.map_or(Value::Null, |span| text[span].into())).collect()
    };
    let matches =
        pattern.run_search(text, move |pattern, text| collect_matches(text, pattern, flags))?;
    check_value_size(matches.len() * group_count * size_of::<Value>())?;
    Ok(matches.into_iter().map(to_values).collect())
}

fn extract_first_group(
    context: &dyn Context,
    text: &str,
    pattern: &str,
) -> SqlResult<Option<String>> {
    let groups = extract_groups(context, text, pattern, Flags::default())?.concat();
    Ok(groups.first().and_then(Value::as_str).map(str::to_owned))
}

fn replace_matches(
    context: &dyn Context,
    text: &str,
    pattern: &str,
    replacement: &str,
    flags: Flags,
) -> SqlResult<String> {
    let (mut output, mut position) = (String::new(), 0);
    let uses_groups = replacement.contains('\\');
    for (span, captures) in find_matches(context, text, pattern, Flags { uses_groups, ..flags })? {
        count_steps(replacement.len())?;
        output += &text[position..span.start];
        position = span.end;
        let mut characters = replacement.chars().peekable();
        while let Some(character) = characters.next() {
            let is_escaped =
                |next: &char| character == '\\' && matches!(next, '1'..='9' | '&' | '\\');
            match characters.next_if(is_escaped) {
                None | Some('\\') => output.push(character),
                Some(reference) => {
                    let group = captures.get_group(reference.to_digit(10).unwrap_or(0) as usize);
                    output += group.map_or("", |span| &text[span]);
                }
            }
            check_value_size(output.len())?;
        }
    }
    Ok(output + &text[position..])
}

/// An empty match at either end of `text`, or directly after another match, does not split.
fn split_text(
    context: &dyn Context,
    text: &str,
    pattern: &str,
    flags: &str,
) -> SqlResult<Vec<Value>> {
    let (mut fields, mut position) = (Vec::new(), 0);
    for (span, _) in find_matches(context, text, pattern, Flags::parse_with_scope(flags, true)?)? {
        if span.start < text.len() && span.end > position {
            fields.push(text[position..span.start].into());
            position = span.end;
        }
    }
    fields.push(text[position..].into());
    Ok(fields)
}

pub(super) fn register_functions(registry: &mut Registry) {
    macro_rules! define_operators {
        ($($type:ident),+) => {$(define_functions! { registry, context;
            "~"(text: $type, pattern: Text) -> Bool = is_match(context, text, pattern, false)?;
            "!~"(text: $type, pattern: Text) -> Bool = !is_match(context, text, pattern, false)?;
            "~*"(text: $type, pattern: Text) -> Bool = is_match(context, text, pattern, true)?;
            "!~*"(text: $type, pattern: Text) -> Bool = !is_match(context, text, pattern, true)?;
        })+};
    }
    define_operators!(Text, Bpchar, Name);
    macro_rules! define_citext_operators {
        ($($type:ident),+) => {$(define_functions! { registry, context;
            "~ ~*"(text: $type, pattern: Text) -> Bool = is_match(context, text, pattern, true)?;
            "!~ !~*"(text: $type, pattern: Text) -> Bool = !is_match(context, text, pattern, true)?;
        })+};
    }
    define_citext_operators!(Citext, AsciiCitext);
    define_functions! { registry, context;
        "regexp_like"(text: Text, pattern: Text) -> Bool =
            is_match(context, text, pattern, false)?;
        "regexp_like"(text: Text, pattern: Text, flags: Text) -> Bool =
            is_match(context, text, pattern, Flags::parse_with_scope(flags, false)?.ignores_case)?;
        "substring"(text: Text, pattern: Text) -> Nullable<Text> =
            extract_first_group(context, text, pattern)?;
        "regexp_substr"(text: Text, pattern: Text) -> Nullable<Text> =
            find_matches(context, text, pattern, Flags::default())?
                .pop()
                .map(|(span, _)| &text[span]);
        "regexp_count"(text: Text, pattern: Text) -> Int4 =
            find_matches(context, text, pattern, Flags::parse("g")?)?.len();
        "regexp_match"(text: Text, pattern: Text) -> Nullable<TextArray> =
            extract_groups(context, text, pattern, Flags::default())?.pop();
        "regexp_match"(text: Text, pattern: Text, flags: Text) -> Nullable<TextArray> =
            extract_groups(context, text, pattern, Flags::parse_with_scope(flags, false)?)?.pop();
        "regexp_replace"(text: Text, pattern: Text, replacement: Text) -> Text =
            replace_matches(context, text, pattern, replacement, Flags::default())?;
        "regexp_replace"(text: Text, pattern: Text, replacement: Text, flags: Text) -> Text =
            replace_matches(context, text, pattern, replacement, Flags::parse(flags)?)?;
        "regexp_split_to_array"(text: Text, pattern: Text) -> TextArray =
            split_text(context, text, pattern, "")?;
        "regexp_split_to_array"(text: Text, pattern: Text, flags: Text) -> TextArray =
            split_text(context, text, pattern, flags)?;
    }
    define_set_functions! { registry, context;
        "regexp_matches"(text: Text, pattern: Text) -> TextArray = into_rows(
            extract_groups(context, text, pattern, Flags::default())?.into_iter().map(Value::Array),
        );
        "regexp_matches"(text: Text, pattern: Text, flags: Text) -> TextArray = into_rows(
            extract_groups(context, text, pattern, Flags::parse(flags)?)?
                .into_iter()
                .map(Value::Array),
        );
        "regexp_split_to_table"(text: Text, pattern: Text) -> Text =
            into_rows(split_text(context, text, pattern, "")?);
        "regexp_split_to_table"(text: Text, pattern: Text, flags: Text) -> Text =
            into_rows(split_text(context, text, pattern, flags)?);
    }
}
