//! Settings, prepared statements and cursors.

use celldb_sql_types::{KeywordCategory, SqlResult};

use super::Parser;
use crate::ast::{
    CONNECTION_LIMIT_SETTING, Definition, DiscardTarget, SessionStatement, SettingChange,
    Statement, TransactionStatement,
};

/// The settings that `SHOW` and `RESET` name with keywords.
const KEYWORD_SETTINGS: &[(&[&str], &str)] = &[
    (&["time", "zone"], "timezone"),
    (&["transaction", "isolation", "level"], "transaction_isolation"),
    (&["session", "authorization"], "session_authorization"),
];

/// The settings that `SET` names with keywords, and without `TO`.
const KEYWORD_ASSIGNMENTS: &[(&[&str], &str)] = &[
    (&["time", "zone"], "timezone"),
    (&["session", "authorization"], "session_authorization"),
    (&["names"], "client_encoding"),
    (&["schema"], "search_path"),
    (&["role"], "role"),
];

impl Parser<'_> {
    pub(super) fn parse_set(&mut self) -> SqlResult<Statement> {
        self.expect("set")?;
        if self.accept("constraints") {
            let names =
                if self.accept("all") { Vec::new() } else { self.parse_list(Self::parse_name)? };
            let is_deferred =
                self.expect_choice(&[(&["deferred"], true), (&["immediate"], false)])?;
            return Ok(Statement::SetConstraints { names, is_deferred });
        }
        let is_scope = |parser: &Self| {
            !matches!(parser.peek_symbol(1), "." | "=" | "to" | "authorization" | "characteristics")
        };
        let is_local = is_scope(self) && !self.accept("session") && self.accept("local");
        if self.accept_sequence(&["session", "characteristics", "as", "transaction"]) {
            let modes = self.parse_transaction_modes()?;
            return Ok(Statement::Session(SessionStatement::SetDefaultModes(modes)));
        }
        self.refuse(&["xml", "option"], "SET XML OPTION")?;
        if is_scope(self) && self.accept("transaction") {
            if let Some(name) = self.parse_clause(&["snapshot"], Self::parse_string)? {
                return Ok(Statement::Transaction(TransactionStatement::SetSnapshot(name)));
            }
            let modes = self.parse_transaction_modes()?;
            return Ok(Statement::Transaction(TransactionStatement::SetModes(modes)));
        }
        let SettingChange::Set { name, values } = self.parse_setting_assignment()? else {
            return Err(self.create_unsupported_error("SET ... FROM CURRENT"));
        };
        Ok(Statement::Session(SessionStatement::Set { name, values, is_local }))
    }

    pub(super) fn parse_alter_database(&mut self) -> SqlResult<Definition> {
        let name = self.parse_identifier()?;
        if self.accept_sequence(&["connection", "limit"])
            || self.accept_sequence(&["with", "connection", "limit"])
        {
            self.accept("=");
            let change = SettingChange::Set {
                name: CONNECTION_LIMIT_SETTING.into(),
                values: vec![self.parse_integer::<i64>()?.to_string()],
            };
            return Ok(Definition::AlterDatabase { name, change });
        }
        let actions = ["allow_connections", "is_template", "owner", "refresh", "rename", "with"];
        self.refuse_keywords("ALTER DATABASE ...", &actions)?;
        self.refuse(&["set", "tablespace"], "a tablespace")?;
        Ok(Definition::AlterDatabase { name, change: self.parse_setting_change()? })
    }

    pub(super) fn parse_setting_change(&mut self) -> SqlResult<SettingChange> {
        if self.accept("reset") {
            let create_reset = |name| SettingChange::Set { name, values: Vec::new() };
            return Ok(self.parse_setting_or_all()?.map_or(SettingChange::ResetAll, create_reset));
        }
        self.expect("set")?;
        self.parse_setting_assignment()
    }

    fn parse_setting_assignment(&mut self) -> SqlResult<SettingChange> {
        if !matches!(self.peek_symbol(1), "." | "=" | "to")
            && let Some(name) = self.accept_choice(KEYWORD_ASSIGNMENTS)
        {
            if self.accept("interval") {
                let offset = crate::quote_literal(&self.parse_string()?);
                self.accept_sequence(&["hour", "to", "minute"]);
                let values = vec![format!("interval {offset}")];
                return Ok(SettingChange::Set { name: name.into(), values });
            }
            let is_default = self.accept_any(&["default", "local"]);
            let values =
                if is_default { Vec::new() } else { vec![self.parse_setting_value(name)?] };
            return Ok(SettingChange::Set { name: name.into(), values });
        }
        let name = self.parse_setting_name()?;
        if self.accept_sequence(&["from", "current"]) {
            return Ok(SettingChange::SetFromCurrent(name));
        }
        self.expect_choice(&[(&["="], ()), (&["to"], ())])?;
        let is_default = self.accept("default");
        let parse_value = |parser: &mut Self| parser.parse_setting_value(&name);
        let values = if is_default { Vec::new() } else { self.parse_list(parse_value)? };
        Ok(SettingChange::Set { name, values })
    }

    fn parse_setting_value(&mut self, setting_name: &str) -> SqlResult<String> {
        match setting_name {
            "role" | "session_authorization" if self.is_at_identifier() => self.parse_role_label(),
            _ => self.parse_option_value(),
        }
    }

    fn parse_setting_name(&mut self) -> SqlResult<String> {
        Ok(self.parse_name_parts(Self::parse_identifier)?.join(".").to_ascii_lowercase())
    }

    /// Parses a word, a string or a number.
    pub(super) fn parse_option_value(&mut self) -> SqlResult<String> {
        match self.peek_category(0) {
            Some(KeywordCategory::Reserved) if !self.is_at_any(&["true", "false", "on"]) => {
                Err(self.create_syntax_error())
            }
            Some(_) => self.parse_label(),
            None if self.is_at_string() => self.parse_string(),
            None => self.parse_signed_number(),
        }
    }

    pub(super) fn parse_session_statement(&mut self) -> SqlResult<SessionStatement> {
        Ok(match self.parse_label()?.as_str() {
            "show" => SessionStatement::Show(self.parse_setting_or_all()?),
            "reset" => SessionStatement::Reset(self.parse_setting_or_all()?),
            "discard" => SessionStatement::Discard(self.expect_choice(&[
                (&["all"], DiscardTarget::All),
                (&["plans"], DiscardTarget::Plans),
                (&["sequences"], DiscardTarget::Sequences),
                (&["temp"], DiscardTarget::Temporary),
                (&["temporary"], DiscardTarget::Temporary),
            ])?),
            "prepare" => self.parse_prepare()?,
            "execute" => SessionStatement::Execute {
                name: self.parse_identifier()?,
                arguments: self.parse_optional_list(Self::parse_expression)?,
            },
            "deallocate" => {
                self.accept("prepare");
                SessionStatement::Deallocate(self.parse_identifier_or_all()?)
            }
            "declare" => self.parse_declare()?,
            command @ ("fetch" | "move") => self.parse_fetch(command == "move")?,
            _ => SessionStatement::Close(self.parse_identifier_or_all()?),
        })
    }

    fn parse_setting_or_all(&mut self) -> SqlResult<Option<String>> {
        if let Some(name) = self.accept_choice(KEYWORD_SETTINGS) {
            return Ok(Some(name.to_owned()));
        }
        (!self.accept("all")).then(|| self.parse_setting_name()).transpose()
    }

    fn parse_identifier_or_all(&mut self) -> SqlResult<Option<String>> {
        (!self.accept("all")).then(|| self.parse_identifier()).transpose()
    }

    fn parse_prepare(&mut self) -> SqlResult<SessionStatement> {
        let name = self.parse_identifier()?;
        let parameter_types = self.parse_optional_list(Self::parse_type_name)?;
        self.expect("as")?;
        let (statement, text) = self.parse_with_text(Self::parse_data_statement)?;
        let (statement, text) = (Box::new(statement), text.to_owned());
        Ok(SessionStatement::Prepare { name, parameter_types, statement, text })
    }

    fn parse_declare(&mut self) -> SqlResult<SessionStatement> {
        let name = self.parse_identifier()?;
        let mut is_binary = false;
        while !self.accept("cursor") {
            self.refuse(&["scroll"], "a scrollable cursor")?;
            is_binary |= self.expect_choice(&[
                (&["binary"], true),
                (&["no", "scroll"], false),
                (&["insensitive"], false),
                (&["asensitive"], false),
            ])?;
        }
        let is_holdable =
            !self.accept_sequence(&["without", "hold"]) && self.accept_sequence(&["with", "hold"]);
        self.expect("for")?;
        let (query, text) = self.parse_with_text(Self::parse_query)?;
        let (query, text) = (Box::new(query), text.to_owned());
        Ok(SessionStatement::Declare { name, is_binary, is_holdable, query, text })
    }

    fn parse_fetch(&mut self, is_move: bool) -> SqlResult<SessionStatement> {
        let has_direction = self.peek(1).is_some() && self.peek_symbol(1) != ";";
        let mut row_count = Some(1);
        if has_direction && !self.accept("next") {
            let directions = ["prior", "first", "last", "absolute", "relative", "backward"];
            self.refuse_keywords("the cursor direction", &directions)?;
            self.accept("forward");
            if self.accept("all") {
                row_count = None;
            } else if self.is_at_signed_number() {
                let count @ 1.. = self.parse_integer::<i64>()? else {
                    return Err(self.create_unsupported_error("a cursor row count below 1"));
                };
                row_count = Some(count.unsigned_abs());
            }
        }
        self.accept_any(&["from", "in"]);
        Ok(SessionStatement::Fetch { name: self.parse_identifier()?, row_count, is_move })
    }
}
