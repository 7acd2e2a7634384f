//! Parses the text of a `jsonpath`.

use super::{LAST_LEVEL, Node, Path, Step};
use crate::codec::text::{is_space, split_while};
use crate::{Jsonb, Numeric, SqlError, SqlResult, count_steps};

/// Bounds the recursion of parsing, printing and evaluation, which use a small stack.
const MAX_NODE_COUNT: usize = 128;

const METHODS: [&str; 6] = ["type", "size", "abs", "floor", "ceiling", "double"];

struct Parser<'a> {
    rest: &'a str,
    node_count: usize,
    is_in_filter: bool,
    is_in_subscript: bool,
}

pub(super) fn parse_path(input: &str) -> SqlResult<Path> {
    if input.trim_matches(is_space).is_empty() {
        return Err(SqlError::invalid_input(crate::Type::Jsonpath, input));
    }
    let mut parser =
        Parser { rest: input, node_count: 0, is_in_filter: false, is_in_subscript: false };
    let is_strict = !parser.accept_keyword("lax") && parser.accept_keyword("strict");
    let root = parser.parse_logical(0)?;
    parser.skip_spaces();
    if parser.rest.is_empty() { Ok(Path { is_strict, root }) } else { Err(parser.create_error()) }
}

fn is_in_word(character: char) -> bool {
    !is_space(character) && !"?%$.[]{}()|&!=<>@#,*:-+/\\\"".contains(character)
}

impl<'a> Parser<'a> {
    fn create_error(&self) -> SqlError {
        match self.rest.chars().next() {
            Some(next) => {
                sql_error!(SYNTAX_ERROR, "syntax error at or near \"{next}\" of jsonpath input")
            }
            None => sql_error!(SYNTAX_ERROR, "syntax error at end of jsonpath input"),
        }
    }

    fn count_node(&mut self) -> SqlResult<()> {
        self.node_count += 1;
        if self.node_count > MAX_NODE_COUNT {
            return Err(sql_error!(
                STATEMENT_TOO_COMPLEX,
                "a jsonpath can have at most {MAX_NODE_COUNT} operands and steps"
            ));
        }
        Ok(())
    }

    fn skip_spaces(&mut self) {
        self.rest = self.rest.trim_start_matches(is_space);
    }

    fn accept(&mut self, symbol: &str) -> bool {
        self.skip_spaces();
        self.rest.strip_prefix(symbol).map(|rest| self.rest = rest).is_some()
    }

    fn accept_any(&mut self, symbols: &[&'static str]) -> Option<&'static str> {
        symbols.iter().copied().find(|symbol| self.accept(symbol))
    }

    fn expect(&mut self, symbol: &str) -> SqlResult<()> {
        if self.accept(symbol) { Ok(()) } else { Err(self.create_error()) }
    }

    fn peek_word(&mut self) -> (&'a str, &'a str) {
        self.skip_spaces();
        split_while(self.rest, is_in_word)
    }

    fn accept_keyword(&mut self, keyword: &str) -> bool {
        let (word, rest) = self.peek_word();
        word.eq_ignore_ascii_case(keyword).then(|| self.rest = rest).is_some()
    }

    fn expect_keyword(&mut self, keyword: &str) -> SqlResult<()> {
        if self.accept_keyword(keyword) { Ok(()) } else { Err(self.create_error()) }
    }

    fn require_kind(&self, node: Node, is_predicate: bool) -> SqlResult<Node> {
        if node.is_predicate() == is_predicate { Ok(node) } else { Err(self.create_error()) }
    }

    /// `level` is 0 for `||` and 1 for `&&`.
    fn parse_logical(&mut self, level: usize) -> SqlResult<Node> {
        let Some(&symbol) = ["||", "&&"].get(level) else { return self.parse_predicate() };
        let mut left = self.parse_logical(level + 1)?;
        while self.accept(symbol) {
            let right = self.parse_logical(level + 1)?;
            let operands = [self.require_kind(left, true)?, self.require_kind(right, true)?];
            left = Node::Logical(symbol, operands.into());
        }
        Ok(left)
    }

    fn parse_predicate(&mut self) -> SqlResult<Node> {
        if self.accept("!") {
            let operand = self.parse_primary()?;
            return Ok(Node::Not(self.require_kind(operand, true)?.into()));
        }
        let left = self.parse_arithmetic(0)?;
        if left.is_predicate() {
            if !self.accept_keyword("is") {
                return Ok(left);
            }
            self.expect_keyword("unknown")?;
            return Ok(Node::IsUnknown(left.into()));
        }
        if let Some(symbol) = self.accept_any(&["==", "!=", "<>", "<=", ">=", "<", ">"]) {
            let symbol = if symbol == "<>" { "!=" } else { symbol };
            return Ok(Node::Comparison(symbol, [left, self.parse_value()?].into()));
        }
        if self.accept_keyword("starts") {
            self.expect_keyword("with")?;
            return match self.parse_primary()? {
                prefix @ (Node::Literal(Jsonb::String(_)) | Node::Variable(_)) => {
                    Ok(Node::StartsWith([left, prefix].into()))
                }
                _ => Err(self.create_error()),
            };
        }
        if !self.accept_keyword("like_regex") {
            return Ok(left);
        }
        let pattern = self.parse_string()?;
        let flags = if self.accept_keyword("flag") { self.parse_string()? } else { String::new() };
        if flags.contains(|flag| flag != 'i') {
            return Err(SqlError::unsupported(format_args!(
                "like_regex with the flags \"{flags}\""
            )));
        }
        Ok(Node::LikeRegex { operand: left.into(), pattern, ignores_case: !flags.is_empty() })
    }

    fn parse_value(&mut self) -> SqlResult<Node> {
        let node = self.parse_arithmetic(0)?;
        self.require_kind(node, false)
    }

    /// `level` is 0 for sums and 1 for products.
    fn parse_arithmetic(&mut self, level: usize) -> SqlResult<Node> {
        let Some(&symbols) = [&["+", "-"][..], &["*", "/", "%"]].get(level) else {
            return self.parse_signed();
        };
        let mut left = self.parse_arithmetic(level + 1)?;
        while let Some(symbol) = self.accept_any(symbols) {
            let right = self.parse_arithmetic(level + 1)?;
            let operands = [self.require_kind(left, false)?, self.require_kind(right, false)?];
            left = Node::Arithmetic(symbol, operands.into());
        }
        Ok(left)
    }

    fn parse_signed(&mut self) -> SqlResult<Node> {
        let Some(symbol) = self.accept_any(&["+", "-"]) else { return self.parse_access() };
        self.count_node()?;
        Ok(match self.parse_signed()? {
            Node::Literal(Jsonb::Number(number)) if symbol == "-" => {
                Node::Literal(Jsonb::Number(number.negate()))
            }
            number @ Node::Literal(Jsonb::Number(_)) => number,
            operand => Node::Sign(symbol, self.require_kind(operand, false)?.into()),
        })
    }

    fn parse_access(&mut self) -> SqlResult<Node> {
        let (base, mut steps) = match self.parse_primary()? {
            Node::Access(base, steps) => (*base, steps),
            base => (base, Vec::new()),
        };
        while let Some(step) = self.parse_step()? {
            self.count_node()?;
            steps.push(step);
        }
        Ok(if steps.is_empty() { base } else { Node::Access(base.into(), steps) })
    }

    fn parse_primary(&mut self) -> SqlResult<Node> {
        self.count_node()?;
        if self.accept("(") {
            let node = self.parse_logical(0)?;
            return self.expect(")").map(|()| node);
        }
        if self.accept("@") {
            let error = || sql_error!(SYNTAX_ERROR, "@ is not allowed in root expressions");
            return self.is_in_filter.then_some(Node::Current).ok_or_else(error);
        }
        if self.accept("$") {
            let is_variable = self.rest.starts_with(|next| is_in_word(next) || next == '"');
            return Ok(if is_variable { Node::Variable(self.parse_name()?) } else { Node::Root });
        }
        if self.rest.starts_with('"') {
            return Ok(Node::Literal(Jsonb::String(self.parse_string()?)));
        }
        if self.rest.starts_with(|next: char| next.is_ascii_digit() || next == '.') {
            return self.parse_number();
        }
        if self.accept_keyword("exists") {
            self.expect("(")?;
            let operand = self.parse_value()?;
            return self.expect(")").map(|()| Node::Exists(operand.into()));
        }
        if self.accept_keyword("last") {
            let error = || sql_error!(SYNTAX_ERROR, "LAST is allowed only in array subscripts");
            return self.is_in_subscript.then_some(Node::Last).ok_or_else(error);
        }
        let (word, rest) = self.peek_word();
        let literal = match word {
            "null" => Jsonb::Null,
            "true" | "false" => Jsonb::Bool(word == "true"),
            _ => return Err(self.create_error()),
        };
        self.rest = rest;
        Ok(Node::Literal(literal))
    }

    fn parse_number(&mut self) -> SqlResult<Node> {
        let skip_digits =
            |text: &'a str| text.trim_start_matches(|next: char| next.is_ascii_digit());
        let mut rest = skip_digits(self.rest);
        let has_leading_zero = self.rest.starts_with('0') && self.rest.len() - rest.len() > 1;
        rest = rest.strip_prefix('.').map_or(rest, skip_digits);
        if let Some(exponent) = rest.strip_prefix(['e', 'E']) {
            rest = skip_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent));
        }
        let number = Numeric::parse(&self.rest[..self.rest.len() - rest.len()]).ok();
        let number = number.filter(|_| !has_leading_zero && !rest.starts_with(is_in_word));
        let number = number.ok_or_else(|| self.create_error())?;
        self.rest = rest;
        Ok(Node::Literal(Jsonb::Number(number)))
    }

    fn parse_string(&mut self) -> SqlResult<String> {
        self.expect("\"")?;
        let (mut text, mut characters) = (String::new(), self.rest.chars());
        loop {
            count_steps(1)?;
            match characters.next().ok_or_else(|| self.create_error())? {
                '"' => break,
                '\\' => text.push(match characters.next().ok_or_else(|| self.create_error())? {
                    'b' => '\u{8}',
                    'f' => '\u{c}',
                    'n' => '\n',
                    'r' => '\r',
                    't' => '\t',
                    'v' => '\u{b}',
                    letter @ ('u' | 'x') => {
                        let digit_count = if letter == 'u' { 4 } else { 2 };
                        let digits: String = characters.by_ref().take(digit_count).collect();
                        let code = u32::from_str_radix(&digits, 16).ok().filter(|&code| code > 0);
                        code.and_then(char::from_u32).ok_or_else(|| {
                            SqlError::unsupported(format_args!("\\{letter}{digits} in a jsonpath"))
                        })?
                    }
                    other => other,
                }),
                character => text.push(character),
            }
        }
        self.rest = characters.as_str();
        Ok(text)
    }

    fn parse_name(&mut self) -> SqlResult<String> {
        match self.peek_word() {
            ("", _) => self.parse_string(),
            (word, rest) => {
                self.rest = rest;
                Ok(word.to_owned())
            }
        }
    }

    fn parse_step(&mut self) -> SqlResult<Option<Step>> {
        Ok(Some(match self.accept_any(&[".", "[", "?"]) {
            None => return Ok(None),
            Some(".") => self.parse_member()?,
            Some("[") => self.parse_subscripts()?,
            Some(_) => {
                self.expect("(")?;
                let was_in_filter = std::mem::replace(&mut self.is_in_filter, true);
                let condition = self.parse_logical(0)?;
                self.is_in_filter = was_in_filter;
                self.expect(")")?;
                Step::Filter(self.require_kind(condition, true)?)
            }
        }))
    }

    fn parse_member(&mut self) -> SqlResult<Step> {
        if self.accept("**") {
            if !self.accept("{") {
                return Ok(Step::Descendants(0, LAST_LEVEL));
            }
            let first = self.parse_level()?;
            let last = if self.accept_keyword("to") { self.parse_level()? } else { first };
            return self.expect("}").map(|()| Step::Descendants(first, last));
        }
        if self.accept("*") {
            return Ok(Step::AllKeys);
        }
        let (word, _) = self.peek_word();
        if word.starts_with(|first: char| first.is_ascii_digit()) {
            return Err(self.create_error());
        }
        let name = self.parse_name()?;
        if word.is_empty() || !self.accept("(") {
            return Ok(Step::Key(name));
        }
        let name = name.to_ascii_lowercase();
        if matches!(&*name, "datetime" | "keyvalue") {
            return Err(SqlError::unsupported(format_args!("the jsonpath method {name}()")));
        }
        let method = METHODS.into_iter().find(|method| *method == name);
        let method = method.ok_or_else(|| self.create_error())?;
        self.expect(")").map(|()| Step::Method(method))
    }

    fn parse_level(&mut self) -> SqlResult<u32> {
        if self.accept_keyword("last") {
            return Ok(LAST_LEVEL);
        }
        let (word, rest) = self.peek_word();
        let level = word.parse().map_err(|_| self.create_error())?;
        self.rest = rest;
        Ok(level)
    }

    fn parse_subscripts(&mut self) -> SqlResult<Step> {
        if self.accept("*") {
            return self.expect("]").map(|()| Step::AllElements);
        }
        let was_in_subscript = std::mem::replace(&mut self.is_in_subscript, true);
        let mut subscripts = Vec::new();
        while subscripts.is_empty() || self.accept(",") {
            let first = self.parse_value()?;
            subscripts
                .push((first, self.accept_keyword("to").then(|| self.parse_value()).transpose()?));
        }
        self.is_in_subscript = was_in_subscript;
        self.expect("]").map(|()| Step::Subscripts(subscripts))
    }
}
