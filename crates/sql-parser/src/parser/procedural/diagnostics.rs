//! `RAISE`, `ASSERT` and `GET DIAGNOSTICS`.

use celldb_sql_types::{SqlResult, SqlState, sql_error};

use super::BodyParser;
use crate::ast::procedural::{Diagnostic, Instruction, Raise, RaiseLevel};

const LEVELS: &[(&[&str], RaiseLevel)] = &[
    (&["debug"], RaiseLevel::Log),
    (&["log"], RaiseLevel::Log),
    (&["info"], RaiseLevel::Info),
    (&["notice"], RaiseLevel::Notice),
    (&["warning"], RaiseLevel::Warning),
    (&["exception"], RaiseLevel::Exception),
];

const OPTIONS: &[(&[&str], Diagnostic)] = &[
    (&["errcode"], Diagnostic::State),
    (&["message"], Diagnostic::Message),
    (&["detail"], Diagnostic::Detail),
    (&["hint"], Diagnostic::Hint),
    (&["constraint"], Diagnostic::Constraint),
    (&["table"], Diagnostic::Table),
    (&["column"], Diagnostic::Column),
];

const ITEMS: &[(&[&str], Diagnostic)] = &[
    (&["row_count"], Diagnostic::RowCount),
    (&["returned_sqlstate"], Diagnostic::State),
    (&["message_text"], Diagnostic::Message),
    (&["pg_exception_detail"], Diagnostic::Detail),
    (&["pg_exception_hint"], Diagnostic::Hint),
    (&["constraint_name"], Diagnostic::Constraint),
    (&["table_name"], Diagnostic::Table),
    (&["column_name"], Diagnostic::Column),
];

impl BodyParser<'_, '_> {
    pub(super) fn parse_raise(&mut self) -> SqlResult<Raise> {
        self.sql.expect("raise")?;
        let level = self.sql.accept_choice(LEVELS).unwrap_or(RaiseLevel::Exception);
        let format = self.sql.is_at_string().then(|| self.sql.parse_string()).transpose()?;
        let has_condition = format.is_none() && !self.sql.is_at_any(&["using", ";"]);
        let condition = has_condition.then(|| self.parse_condition_name()).transpose()?;
        condition.as_deref().map(SqlState::from_condition).transpose()?;
        let (mut arguments, mut options) = (Vec::new(), Vec::new());
        while self.sql.accept(",") {
            arguments.push(self.parse_expression(&[",", "using", ";"])?);
        }
        let placeholder_count = format
            .iter()
            .flat_map(|format| format.split("%%"))
            .flat_map(|part| part.matches('%'))
            .count();
        if placeholder_count != arguments.len() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "RAISE has {placeholder_count} placeholders and {} parameters",
                arguments.len()
            ));
        }
        while self.sql.accept(if options.is_empty() { "using" } else { "," }) {
            self.sql.refuse_keywords("RAISE with", &["schema", "datatype"])?;
            let option = self.sql.expect_choice(OPTIONS)?;
            self.sql.expect_choice(&[(&[":="], ()), (&["="], ())])?;
            options.push((option, self.parse_expression(&[",", ";"])?));
        }
        Ok(Raise { level, format, arguments, condition, options })
    }

    pub(super) fn parse_assert(&mut self) -> SqlResult<Instruction> {
        self.sql.expect("assert")?;
        let condition = self.parse_expression(&[",", ";"])?;
        let message = self.sql.accept(",").then(|| self.parse_expression(&[";"])).transpose()?;
        Ok(Instruction::Assert { condition, message })
    }

    pub(super) fn parse_get_diagnostics(&mut self) -> SqlResult<Instruction> {
        self.sql.expect("get")?;
        self.sql.accept_any(&["current", "stacked"]);
        self.sql.expect("diagnostics")?;
        let mut items = Vec::new();
        while items.is_empty() || self.sql.accept(",") {
            let target = self.parse_target()?;
            self.sql.expect_choice(&[(&[":="], ()), (&["="], ())])?;
            self.sql.refuse_keywords(
                "the diagnostic",
                &["pg_context", "pg_exception_context", "pg_datatype_name", "schema_name"],
            )?;
            items.push((target, self.sql.expect_choice(ITEMS)?));
        }
        Ok(Instruction::GetDiagnostics(items))
    }
}
