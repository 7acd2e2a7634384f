//! The grammar of the commands that only a replication connection accepts.

use std::collections::VecDeque;

use celldb_sql_binder::settings::parse_bool;
use celldb_sql_types::{PgLsn, SqlError, SqlResult, sql_error};

const PHYSICAL_COMMANDS: [&str; 3] = ["base_backup", "read_replication_slot", "timeline_history"];
const LOGICAL_COMMANDS: [&str; 4] =
    ["identify_system", "create_replication_slot", "drop_replication_slot", "start_replication"];
/// Bounds the time for which a command is parsed without yielding.
const MAX_COMMAND_BYTES: usize = 16 << 10;

pub type Options = Vec<(String, Option<String>)>;

#[derive(Clone, Debug, PartialEq)]
pub enum ReplicationCommand {
    IdentifySystem,
    CreateSlot { name: String, is_temporary: bool, plugin: String, snapshot: SnapshotAction },
    DropSlot { name: String, should_wait: bool },
    Start { slot_name: String, lsn: PgLsn, options: Options },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotAction {
    Export,
    Use,
    Nothing,
}

#[derive(Debug, PartialEq)]
enum Token {
    /// In lower case. It may also be an LSN or a punctuation mark.
    Word(String),
    Identifier(String),
    Text(String),
}

struct Parser(VecDeque<Token>);

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '_' | '$' | '/')
}

fn create_syntax_error() -> SqlError {
    sql_error!(SYNTAX_ERROR, "syntax error in replication command")
}

impl ReplicationCommand {
    /// Returns whether `text` starts with the keyword of a command.
    pub fn is_command(text: &str) -> bool {
        let text = text.trim_start().as_bytes();
        let is_prefix = |keyword: &&str| {
            text.get(..keyword.len())
                .is_some_and(|start| start.eq_ignore_ascii_case(keyword.as_bytes()))
        };
        LOGICAL_COMMANDS.iter().chain(&PHYSICAL_COMMANDS).any(is_prefix)
    }

    pub fn parse(text: &str) -> SqlResult<Self> {
        if text.len() > MAX_COMMAND_BYTES {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the replication command exceeds {MAX_COMMAND_BYTES} bytes"
            ));
        }
        let mut parser = Parser(split_tokens(text)?);
        let command = match parser.parse_name()?.as_str() {
            "identify_system" => Self::IdentifySystem,
            "create_replication_slot" => {
                let (name, is_temporary) = (parser.parse_name()?, parser.accept("temporary"));
                parser.expect_logical()?;
                let (plugin, snapshot) = (parser.parse_name()?, parser.parse_snapshot_action()?);
                Self::CreateSlot { name, is_temporary, plugin, snapshot }
            }
            "drop_replication_slot" => {
                Self::DropSlot { name: parser.parse_name()?, should_wait: parser.accept("wait") }
            }
            "start_replication" => {
                let slot_name = parser.accept("slot").then(|| parser.parse_name()).transpose()?;
                parser.expect_logical()?;
                let slot_name = slot_name.ok_or_else(create_syntax_error)?;
                let lsn = parser.parse_name()?.parse().map_err(|_| create_syntax_error())?;
                Self::Start { slot_name, lsn, options: parser.parse_options()? }
            }
            name if PHYSICAL_COMMANDS.contains(&name) => {
                return Err(SqlError::unsupported("physical replication"));
            }
            _ => return Err(create_syntax_error()),
        };
        parser.accept(";");
        if parser.0.is_empty() { Ok(command) } else { Err(create_syntax_error()) }
    }
}

fn split_tokens(text: &str) -> SqlResult<VecDeque<Token>> {
    let (mut tokens, mut characters) = (VecDeque::new(), text.chars().peekable());
    while let Some(first) = characters.next() {
        let mut content = String::new();
        if matches!(first, '"' | '\'') {
            loop {
                match characters.next().ok_or_else(create_syntax_error)? {
                    quote if quote == first && characters.next_if_eq(&first).is_none() => break,
                    character => content.push(character),
                }
            }
            tokens.push_back(if first == '"' {
                Token::Identifier(content)
            } else {
                Token::Text(content)
            });
        } else if !first.is_whitespace() {
            content.push(first);
            let continues_word = |next: &char| is_word_character(first) && is_word_character(*next);
            content.extend(std::iter::from_fn(|| characters.next_if(continues_word)));
            tokens.push_back(Token::Word(content.to_ascii_lowercase()));
        }
    }
    Ok(tokens)
}

impl Parser {
    fn accept(&mut self, keyword: &str) -> bool {
        self.0.pop_front_if(|token| matches!(token, Token::Word(word) if word == keyword)).is_some()
    }

    fn expect_logical(&mut self) -> SqlResult<()> {
        match self.accept("logical") {
            true => Ok(()),
            false if self.0.is_empty() => Err(create_syntax_error()),
            false => Err(SqlError::unsupported("physical replication")),
        }
    }

    fn parse_name(&mut self) -> SqlResult<String> {
        match self.0.pop_front() {
            Some(Token::Word(word)) if word.starts_with(is_word_character) => Ok(word),
            Some(Token::Identifier(name)) => Ok(name),
            _ => Err(create_syntax_error()),
        }
    }

    fn parse_options(&mut self) -> SqlResult<Options> {
        let mut options = Options::new();
        while self.accept(if options.is_empty() { "(" } else { "," }) {
            let name = self.parse_name()?;
            let is_value = |token: &mut Token| !matches!(token, Token::Word(word) if !word.starts_with(is_word_character));
            let get_text = |(Token::Word(text) | Token::Identifier(text) | Token::Text(text))| text;
            options.push((name, self.0.pop_front_if(is_value).map(get_text)));
        }
        if options.is_empty() || self.accept(")") {
            Ok(options)
        } else {
            Err(create_syntax_error())
        }
    }

    /// Accepts both a list of options and the earlier keywords. There is no prepared transaction to decode.
    fn parse_snapshot_action(&mut self) -> SqlResult<SnapshotAction> {
        const ACTIONS: [(&str, &str, SnapshotAction); 3] = [
            ("export_snapshot", "export", SnapshotAction::Export),
            ("use_snapshot", "use", SnapshotAction::Use),
            ("noexport_snapshot", "nothing", SnapshotAction::Nothing),
        ];
        self.accept("two_phase");
        let mut action = ACTIONS.iter().find(|(keyword, ..)| self.accept(keyword));
        self.accept("two_phase");
        for (name, value) in self.parse_options()? {
            let named_action = ACTIONS.iter().find(|(_, text, _)| value.as_deref() == Some(text));
            match name.as_str() {
                "snapshot" if action.is_none() && named_action.is_some() => action = named_action,
                "two_phase" if value.as_deref().is_none_or(|value| parse_bool(value).is_some()) => {
                }
                _ => {
                    return Err(sql_error!(
                        INVALID_PARAMETER_VALUE,
                        "invalid option or value for \"{name}\" in CREATE_REPLICATION_SLOT"
                    ));
                }
            }
        }
        Ok(action.map_or(SnapshotAction::Export, |&(.., action)| action))
    }
}
