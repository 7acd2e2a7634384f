//! `EXPLAIN`.

use celldb_sql_types::{SqlError, SqlResult};

use super::Parser;
use crate::ast::{Explain, ExplainOptions, ExplainTarget, SessionStatement};

/// These options select details that no plan has.
const IGNORED_OPTIONS: &[&str] = &["settings", "wal", "summary"];

impl Parser<'_> {
    pub(super) fn parse_explain(&mut self) -> SqlResult<SessionStatement> {
        self.expect("explain")?;
        let (mut is_analyzed, mut is_json) = (false, false);
        let mut options =
            ExplainOptions { shows_costs: true, shows_timing: true, ..ExplainOptions::default() };
        let starts_query =
            ["select", "with", "values", "table", "("].contains(&self.peek_symbol(1));
        if self.is_at("(") && !starts_query {
            self.parse_parenthesized_list(|parser| {
                if parser.accept("format") {
                    if parser.accept_any(&["xml", "yaml"]) {
                        return Err(SqlError::unsupported("EXPLAIN as XML or YAML"));
                    }
                    is_json = parser.expect_choice(&[(&["json"], true), (&["text"], false)])?;
                } else if parser.accept_any(&["analyze", "analyse"]) {
                    is_analyzed = parser.parse_explain_switch()?;
                } else if parser.accept("costs") {
                    options.shows_costs = parser.parse_explain_switch()?;
                } else if parser.accept("timing") {
                    options.shows_timing = parser.parse_explain_switch()?;
                } else if parser.accept("buffers") {
                    options.shows_buffers = parser.parse_explain_switch()?;
                } else if parser.accept("verbose") {
                    options.is_verbose = parser.parse_explain_switch()?;
                } else if parser.accept_any(IGNORED_OPTIONS) {
                    parser.parse_explain_switch()?;
                } else {
                    return Err(parser.create_syntax_error());
                }
                Ok(())
            })?;
        } else {
            is_analyzed = self.accept_any(&["analyze", "analyse"]);
            options.is_verbose = self.accept("verbose");
        }
        self.refuse_keywords("EXPLAIN", &["declare", "create"])?;
        let target = match self.accept("execute") {
            true => ExplainTarget::Execute {
                name: self.parse_identifier()?,
                arguments: self.parse_optional_list(Self::parse_expression)?,
            },
            false => {
                ExplainTarget::Text(self.parse_with_text(Self::parse_data_statement)?.1.to_owned())
            }
        };
        Ok(SessionStatement::Explain(Explain { target, is_analyzed, is_json, options }))
    }

    fn parse_explain_switch(&mut self) -> SqlResult<bool> {
        match self.is_at_signed_number() {
            true => Ok(self.parse_integer::<i64>()? != 0),
            false => Ok(self.accept_any(&["true", "on"]) || !self.accept_any(&["false", "off"])),
        }
    }
}
