//! Searches that a cancellation can stop.
//!
//! The library cannot interrupt a search, which may visit every state of the automaton for every
//! byte. If that could take long, this module steps through the library's automaton itself.

use std::rc::Rc;
use std::sync::OnceLock;

use regex_automata::meta::Regex;
use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::captures::Captures;
use regex_automata::util::primitives::{NonMaxUsize, StateID};
use regex_automata::{Anchored, Input, MatchKind, PatternID};
use regex_syntax::hir::Hir;

use crate::{SqlError, SqlResult, count_steps};

/// The approximate memory of one state, in the automata for both directions.
pub(super) const STATE_BYTES: usize = 64;
/// The highest product of bytes and states that the library searches, which takes about a second.
const MAX_LIBRARY_STEP_COUNT: usize = 1 << 27;

/// The start and the end of each group.
type Slots = Rc<[Option<NonMaxUsize>]>;

pub(super) struct Searcher {
    regex: Regex,
    tree: Hir,
    automaton: OnceLock<Option<NFA>>,
    pub state_count: usize,
}

impl Searcher {
    /// `regex` is compiled from `tree`.
    pub fn new(regex: Regex, tree: Hir) -> Self {
        let state_count = regex.memory_usage().div_ceil(STATE_BYTES);
        Self { regex, tree, automaton: OnceLock::new(), state_count }
    }

    pub fn is_match(&self, text: &str) -> SqlResult<bool> {
        match self.is_short(text, 0) {
            true => Ok(self.regex.is_match(text)),
            false => Ok(self.simulate(&Input::new(text).earliest(true), false)?.is_some()),
        }
    }

    /// Returns the end of the match that starts at the byte offset `start`.
    pub fn find_end(&self, text: &str, start: usize) -> SqlResult<Option<usize>> {
        let input = Input::new(text).range(start..).anchored(Anchored::Yes);
        Ok(match self.is_short(text, start) {
            true => self.regex.search_half(&input).map(|end| end.offset()),
            false => self.simulate(&input, false)?.map(|(end, _)| end),
        })
    }

    /// Returns the groups of the first match at or after the byte offset `start`.
    pub fn find_groups(&self, text: &str, start: usize, anchored: Anchored) -> SqlResult<Captures> {
        let input = Input::new(text).range(start..).anchored(anchored);
        let mut captures = self.regex.create_captures();
        if self.is_short(text, start) {
            self.regex.search_captures(&input, &mut captures);
        } else if let Some((_, slots)) = self.simulate(&input, true)? {
            captures.set_pattern(Some(PatternID::ZERO));
            captures.slots_mut().copy_from_slice(&slots);
        }
        Ok(captures)
    }

    fn is_short(&self, text: &str, start: usize) -> bool {
        (text.len() - start) * self.state_count <= MAX_LIBRARY_STEP_COUNT
    }

    /// Runs Pike's algorithm up to the end of the text. Returns the end of the match, and its slots
    /// if `has_groups`.
    fn simulate(&self, input: &Input, has_groups: bool) -> SqlResult<Option<(usize, Slots)>> {
        let compile = || NFA::compiler().build_from_hir(&self.tree).ok();
        let automaton = self.automaton.get_or_init(compile).as_ref();
        let automaton =
            automaton.ok_or_else(|| SqlError::internal("a pattern has no automaton"))?;
        let is_longest = self.regex.get_config().get_match_kind() == MatchKind::All;
        let (text, is_anchored) = (input.haystack(), input.get_anchored().is_anchored());
        let slot_count = if has_groups { automaton.group_info().slot_len() } else { 0 };
        let empty_slots: Slots = vec![None; slot_count].into();
        let mut visit_offsets = vec![usize::MAX; automaton.states().len()];
        // `threads` has the preferred thread first, and `stack` last.
        let (mut threads, mut stack) = (Vec::<(StateID, Slots)>::new(), Vec::new());
        let mut result = None;
        for offset in input.start()..=text.len() {
            let may_start = result.is_none() && (offset == input.start() || !is_anchored);
            if may_start && input.is_char_boundary(offset) {
                threads.push((automaton.start_anchored(), Rc::clone(&empty_slots)));
            } else if !may_start && threads.is_empty() {
                break;
            }
            stack.extend(threads.drain(..).rev());
            count_steps(1 + stack.len())?;
            while let Some((id, mut slots)) = stack.pop() {
                if std::mem::replace(&mut visit_offsets[id], offset) == offset {
                    continue;
                }
                let mut advance = |next: Option<StateID>| {
                    threads.extend(next.map(|next| (next, Rc::clone(&slots))));
                };
                match automaton.state(id) {
                    State::ByteRange { trans } => {
                        advance(trans.matches(text, offset).then_some(trans.next));
                    }
                    State::Sparse(transitions) => advance(transitions.matches(text, offset)),
                    State::Dense(transitions) => advance(transitions.matches(text, offset)),
                    &State::Look { look, next } => {
                        let is_true = automaton.look_matcher().matches(look, text, offset);
                        stack.extend(is_true.then_some((next, slots)));
                    }
                    State::Union { alternates } => {
                        stack
                            .extend(alternates.iter().rev().map(|&next| (next, Rc::clone(&slots))));
                    }
                    &State::BinaryUnion { alt1, alt2 } => {
                        stack.extend([(alt2, Rc::clone(&slots)), (alt1, slots)]);
                    }
                    &State::Capture { next, slot, .. } => {
                        if has_groups {
                            Rc::make_mut(&mut slots)[slot.as_usize()] = NonMaxUsize::new(offset);
                        }
                        stack.push((next, slots));
                    }
                    State::Fail => {}
                    State::Match { .. } if input.get_earliest() => {
                        return Ok(Some((offset, slots)));
                    }
                    State::Match { .. } => {
                        result = Some((offset, slots));
                        if !is_longest {
                            stack.clear();
                        }
                    }
                }
            }
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_searchers(pattern: &str, kind: MatchKind) -> [Searcher; 2] {
        let tree = regex_syntax::parse(pattern).unwrap();
        let config = Regex::config().match_kind(kind);
        let regex = Regex::builder().configure(config).build_from_hir(&tree).unwrap();
        [0, MAX_LIBRARY_STEP_COUNT + 1].map(|state_count| Searcher {
            state_count,
            ..Searcher::new(regex.clone(), tree.clone())
        })
    }

    #[test]
    fn the_simulation_agrees_with_the_library() {
        let parts =
            ["", "a", "(a|ab)", "(b*)", "(.+?)", "[^a]?", "(é|)*", "^", "$", r"\b", "((a)|b){1,2}"];
        let pairs = parts.iter().flat_map(|first| parts.map(|second| format!("{first}{second}")));
        for pattern in pairs.flat_map(|pair| parts.map(|third| format!("{pair}{third}"))) {
            let first = create_searchers(&pattern, MatchKind::LeftmostFirst);
            let longest = create_searchers(&pattern, MatchKind::All);
            for text in ["a", "abb", "éab ba", "béé"] {
                for (start, _) in text.char_indices() {
                    let [expected, actual] = [0, 1].map(|index| {
                        let groups = [Anchored::No, Anchored::Yes].map(|anchored| {
                            let captures = first[index].find_groups(text, start, anchored);
                            captures.unwrap().iter().collect::<Vec<_>>()
                        });
                        (groups, first[index].is_match(text), longest[index].find_end(text, start))
                    });
                    assert_eq!(actual, expected, "{pattern} in {text} from {start}");
                }
            }
        }
    }
}
