//! The canonical text of a `jsonpath`.

use std::fmt::{Display, Formatter, Result};

use super::{LAST_LEVEL, Node, Path, Step};
use crate::Jsonb;

fn quote_string(text: &str) -> Jsonb {
    Jsonb::String(text.to_owned())
}

impl Display for Path {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let mode = if self.is_strict { "strict " } else { "" };
        write!(formatter, "{mode}{}", self.root.format_operand(SIGN_PRECEDENCE))
    }
}

const SIGN_PRECEDENCE: u8 = 5;

impl Node {
    fn get_precedence(&self) -> u8 {
        match self {
            Node::Logical("||", _) => 0,
            Node::Logical(..) => 1,
            Node::Comparison(..) | Node::StartsWith(_) | Node::LikeRegex { .. } => 2,
            Node::Arithmetic("+" | "-", _) => 3,
            Node::Arithmetic(..) => 4,
            Node::Sign(..) => SIGN_PRECEDENCE,
            _ => SIGN_PRECEDENCE + 1,
        }
    }

    fn format_operand(&self, parent_precedence: u8) -> String {
        match self.get_precedence() <= parent_precedence {
            true => format!("({self})"),
            false => self.to_string(),
        }
    }
}

impl Display for Node {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let format_operand = |operand: &Node| operand.format_operand(self.get_precedence());
        let format_infix = |symbol: &str, [left, right]: &[Node; 2]| {
            format!("{} {symbol} {}", format_operand(left), format_operand(right))
        };
        formatter.write_str(&match self {
            Node::Literal(literal) => literal.to_string(),
            Node::Root => "$".to_owned(),
            Node::Current => "@".to_owned(),
            Node::Last => "last".to_owned(),
            Node::Variable(name) => format!("${}", quote_string(name)),
            Node::Access(base, steps) => {
                let base = match &**base {
                    Node::Literal(Jsonb::Number(number)) => format!("({number})"),
                    base if base.is_predicate() => format!("({base})"),
                    base => base.format_operand(SIGN_PRECEDENCE),
                };
                steps.iter().fold(base, |text, step| text + &step.to_string())
            }
            Node::Sign(symbol, operand) => format!("{symbol}{}", format_operand(operand)),
            Node::Arithmetic(symbol, operands)
            | Node::Comparison(symbol, operands)
            | Node::Logical(symbol, operands) => format_infix(symbol, operands),
            Node::StartsWith(operands) => format_infix("starts with", operands),
            Node::Not(operand) => format!("!({operand})"),
            Node::IsUnknown(operand) => format!("({operand}) is unknown"),
            Node::Exists(operand) => format!("exists ({operand})"),
            Node::LikeRegex { operand, pattern, ignores_case } => {
                let flags = if *ignores_case { " flag \"i\"" } else { "" };
                let operand = operand.format_operand(SIGN_PRECEDENCE);
                format!("{operand} like_regex {}{flags}", quote_string(pattern))
            }
        })
    }
}

impl Display for Step {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let format_level =
            |level| if level == LAST_LEVEL { "last".to_owned() } else { format!("{level}") };
        match self {
            Step::Key(key) => write!(formatter, ".{}", quote_string(key)),
            Step::AllKeys => write!(formatter, ".*"),
            Step::AllElements => write!(formatter, "[*]"),
            Step::Descendants(0, LAST_LEVEL) => write!(formatter, ".**"),
            &Step::Descendants(first, last) if first == last => {
                write!(formatter, ".**{{{}}}", format_level(first))
            }
            &Step::Descendants(first, last) => {
                write!(formatter, ".**{{{} to {}}}", format_level(first), format_level(last))
            }
            Step::Subscripts(subscripts) => {
                let texts = Vec::from_iter(subscripts.iter().map(|subscript| match subscript {
                    (first, Some(last)) => format!("{first} to {last}"),
                    (index, None) => index.to_string(),
                }));
                write!(formatter, "[{}]", texts.join(","))
            }
            Step::Filter(condition) => write!(formatter, "?({condition})"),
            Step::Method(name) => write!(formatter, ".{name}()"),
        }
    }
}
