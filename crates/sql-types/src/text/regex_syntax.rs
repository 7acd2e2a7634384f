//! Translation of PostgreSQL's advanced regular expressions into the syntax of `regex-automata`.
//! Back references and look-around, which a finite automaton cannot match, are refused.

use super::regex_alphabet::Alphabet;
use super::unicode::{Case, get_case_pairs};
use crate::codec::text::split_while;
use crate::{CaseMapping, SqlError, SqlResult};

const MAX_REPETITION_COUNT: u32 = 255;
/// Bounds the time and the memory of parsing, which precedes the limit on the automaton.
const MAX_PATTERN_BYTES: usize = 64 << 10;
const MAX_TRANSLATION_BYTES: usize = 64 * MAX_PATTERN_BYTES;

pub(super) struct Translation {
    pub pattern: String,
    /// Includes the capturing groups that the engine removes, such as `(a){0}`.
    pub group_count: usize,
    pub has_greedy_part: bool,
    pub has_lazy_part: bool,
}

struct Translator<'a> {
    input: &'a str,
    ignores_case: bool,
    alphabet: &'a Alphabet,
    output: Translation,
}

/// One member of a bracket expression, or the meaning of an escape.
enum Atom {
    Character(char),
    /// A class in the target syntax that is valid inside brackets.
    Class(String),
}

pub(super) fn create_syntax_error(reason: impl std::fmt::Display) -> SqlError {
    sql_error!(INVALID_REGULAR_EXPRESSION, "invalid regular expression: {reason}")
}

fn create_refusal(construct: &str) -> SqlError {
    SqlError::unsupported(format_args!("{construct} in a regular expression"))
}

pub(super) fn translate(
    pattern: &str,
    ignores_case: bool,
    alphabet: &Alphabet,
) -> SqlResult<Translation> {
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(SqlError::unsupported("a regular expression of this size"));
    }
    let output = Translation {
        pattern: "(?s)".to_owned(),
        group_count: 0,
        has_greedy_part: false,
        has_lazy_part: false,
    };
    let mut translator = Translator { input: pattern, ignores_case, alphabet, output };
    translator.ignores_case |= translator.consume("(?i)");
    if translator.consume("***") {
        return Err(create_refusal("a director prefix"));
    }
    let mut is_repeatable = false;
    while let Some(character) = translator.read_character() {
        is_repeatable = translator.translate_item(character, is_repeatable)?;
    }
    Ok(translator.output)
}

impl Translator<'_> {
    fn consume(&mut self, prefix: &str) -> bool {
        self.input.strip_prefix(prefix).inspect(|rest| self.input = rest).is_some()
    }

    fn read_character(&mut self) -> Option<char> {
        let character = self.input.chars().next()?;
        self.input = &self.input[character.len_utf8()..];
        Some(character)
    }

    fn write(&mut self, text: &str) {
        self.output.pattern += text;
    }

    /// Translates the item that starts with `character`. Returns whether a quantifier may follow.
    fn translate_item(&mut self, character: char, is_repeatable: bool) -> SqlResult<bool> {
        let is_bound = character == '{' && self.input.starts_with(|c: char| c.is_ascii_digit());
        match character {
            _ if is_bound || matches!(character, '*' | '+' | '?') => {
                if !is_repeatable {
                    return Err(create_syntax_error("quantifier operand invalid"));
                }
                self.translate_quantifier(character)?;
            }
            '(' if self.consume("?:") => self.write("(?:"),
            '(' if self.input.starts_with('?') => {
                return Err(create_refusal("look-around or an option"));
            }
            '(' | '^' | '$' | '|' => {
                self.output.group_count += usize::from(character == '(');
                self.output.has_greedy_part |= character == '|';
                self.output.pattern.push(character);
            }
            ')' | '.' => {
                self.output.pattern.push(character);
                return Ok(true);
            }
            '[' => return self.translate_brackets().map(|()| true),
            '\\' if self.translate_constraint()? => {}
            _ => {
                let atom = if character == '\\' {
                    self.read_escape()?
                } else {
                    Atom::Character(character)
                };
                self.write("[");
                self.write_atom(atom)?;
                self.write("]");
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn translate_quantifier(&mut self, character: char) -> SqlResult<()> {
        let mut is_variable = true;
        self.output.pattern.push(character);
        if character == '{' {
            let bounds;
            (bounds, self.input) = split_while(self.input, |c| c.is_ascii_digit() || c == ',');
            let is_valid = |count: &str| {
                count.is_empty()
                    || count.parse().is_ok_and(|count: u32| count <= MAX_REPETITION_COUNT)
            };
            if !self.consume("}") || !bounds.split(',').all(is_valid) {
                return Err(create_syntax_error("invalid repetition count(s)"));
            }
            self.write(&format!("{bounds}}}"));
            is_variable = bounds.contains(',');
        }
        if self.consume("?") {
            self.write("?");
            self.output.has_lazy_part |= is_variable;
        } else {
            self.output.has_greedy_part |= is_variable;
        }
        Ok(())
    }

    /// Translates an escape that matches a position. Returns whether there was one.
    fn translate_constraint(&mut self) -> SqlResult<bool> {
        let constraints = [
            ("A", r"\A"),
            ("Z", r"\z"),
            ("y", r"\b"),
            ("Y", r"\B"),
            ("m", r"\b{start}"),
            ("M", r"\b{end}"),
        ];
        match constraints.into_iter().find(|(letter, _)| self.consume(letter)) {
            None => return Ok(false),
            Some(("A" | "Z", anchor)) => self.write(anchor),
            Some((_, boundary)) => {
                let flag = self.alphabet.find_word_boundary_flag().ok_or_else(|| {
                    create_refusal("finding a word boundary near a combining mark or a connector")
                })?;
                self.write(&format!("(?{flag}:{boundary})"));
            }
        }
        Ok(true)
    }

    fn read_escape(&mut self) -> SqlResult<Atom> {
        let create_error = || create_syntax_error("invalid escape \\ sequence");
        let letter = self.read_character().ok_or_else(create_error)?;
        let create_class = |name| self.create_class(name, letter.is_ascii_uppercase());
        Ok(Atom::Character(match letter {
            'd' | 'D' => return Ok(create_class("digit")),
            's' | 'S' => return Ok(create_class("space")),
            'w' | 'W' => return Ok(create_class("word")),
            'a' => '\x07',
            'b' => '\x08',
            'B' => '\\',
            'e' => '\x1b',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            'u' | 'x' => {
                let hex_length = split_while(self.input, |c| c.is_ascii_hexdigit()).0.len();
                let length = if letter == 'u' { 4 } else { hex_length };
                let (digits, rest) =
                    self.input.split_at_checked(length).ok_or_else(create_error)?;
                self.input = rest;
                u32::from_str_radix(digits, 16)
                    .ok()
                    .and_then(char::from_u32)
                    .ok_or_else(create_error)?
            }
            '0'..='9' | 'c' | 'U' => return Err(create_refusal(&format!("\\{letter}"))),
            _ if letter.is_ascii_alphabetic() => return Err(create_error()),
            _ => letter,
        }))
    }

    fn translate_brackets(&mut self) -> SqlResult<()> {
        let opening = if self.consume("^") { "[^" } else { "[" };
        self.write(opening);
        loop {
            let atom = self.read_bracket_member()?;
            if !self.input.starts_with("-]") && self.consume("-") {
                match (atom, self.read_bracket_member()?) {
                    (Atom::Character(first), Atom::Character(last)) if first <= last => {
                        self.write_range(first, last)?
                    }
                    _ => return Err(create_syntax_error("invalid character range")),
                }
            } else {
                self.write_atom(atom)?;
            }
            if self.consume("]") {
                self.write("]");
                return Ok(());
            }
        }
    }

    fn read_bracket_member(&mut self) -> SqlResult<Atom> {
        let create_error = || create_syntax_error("brackets [] not balanced");
        match self.read_character().ok_or_else(create_error)? {
            '\\' => self.read_escape(),
            '[' if self.input.starts_with(['.', '=']) => Err(create_refusal("a collating element")),
            '[' if self.consume(":") => {
                let name;
                (name, self.input) = self.input.split_once(":]").ok_or_else(create_error)?;
                match name {
                    "upper" | "lower" if self.ignores_case => Ok(self.create_class("alpha", false)),
                    "alnum" | "alpha" | "ascii" | "blank" | "cntrl" | "digit" | "graph"
                    | "lower" | "print" | "punct" | "space" | "upper" | "word" | "xdigit" => {
                        Ok(self.create_class(name, false))
                    }
                    "<" | ">" => Err(create_refusal("a word boundary in brackets")),
                    _ => Err(create_syntax_error("invalid character class")),
                }
            }
            character => Ok(Atom::Character(character)),
        }
    }

    fn create_class(&self, name: &str, is_negated: bool) -> Atom {
        let negation = if is_negated { "^" } else { "" };
        let ranges: String = self.alphabet.get_class_ranges(name).map(format_range).collect();
        Atom::Class(format!("[{negation}[:{name}:]{ranges}]"))
    }

    fn write_atom(&mut self, atom: Atom) -> SqlResult<()> {
        match atom {
            // As in PostgreSQL, a titlecase letter then does not match itself.
            Atom::Character(character) if self.ignores_case => {
                for case in [Case::Lower, Case::Upper] {
                    self.write_character(
                        self.alphabet.case_mapping.convert_character(character, case),
                    );
                }
            }
            Atom::Character(character) => self.write_character(character),
            Atom::Class(class) => self.write(&class),
        }
        self.check_size()
    }

    /// Folds case here, because the engine's rules differ from PostgreSQL's.
    fn write_range(&mut self, first: char, last: char) -> SqlResult<()> {
        self.write(&format_range((first, last)));
        if self.ignores_case {
            for letter in (first..=last.min('z')).filter(char::is_ascii_alphabetic) {
                self.write_character(char::from(letter as u8 ^ 0x20));
            }
            if self.alphabet.case_mapping == CaseMapping::Unicode {
                let pairs =
                    [Case::Lower, Case::Upper].map(|case| get_case_pairs(case, first, last));
                pairs.into_iter().flatten().for_each(|&(_, letter)| self.write_character(letter));
            }
        }
        self.check_size()
    }

    fn write_character(&mut self, character: char) {
        self.write(&format_range((character, character)));
    }

    fn check_size(&self) -> SqlResult<()> {
        if self.output.pattern.len() > MAX_TRANSLATION_BYTES {
            return Err(SqlError::unsupported("a regular expression of this size"));
        }
        Ok(())
    }
}

fn format_range((first, last): (char, char)) -> String {
    format!(r"\x{{{:x}}}-\x{{{:x}}}", first as u32, last as u32)
}
