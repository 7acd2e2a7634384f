//! The `FROM` clause.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{Alias, FromItem, Join, JoinCondition, JoinKind, Position, TypeName};

const JOIN_KINDS: &[(&[&str], JoinKind)] = &[
    (&["join"], JoinKind::Inner),
    (&["inner", "join"], JoinKind::Inner),
    (&["left", "join"], JoinKind::Left),
    (&["left", "outer", "join"], JoinKind::Left),
    (&["right", "join"], JoinKind::Right),
    (&["right", "outer", "join"], JoinKind::Right),
    (&["full", "join"], JoinKind::Full),
    (&["full", "outer", "join"], JoinKind::Full),
];

impl Parser<'_> {
    /// Parses `keyword` and a list of tables, or returns an empty list.
    pub(super) fn parse_from_clause(&mut self, keyword: &str) -> SqlResult<Vec<FromItem>> {
        self.parse_list_clause(&[keyword], Self::parse_from_item)
    }

    pub(super) fn parse_from_item(&mut self) -> SqlResult<FromItem> {
        self.parse_nested(|parser| {
            let mut item = parser.parse_from_primary()?;
            while parser.is_at_any(&["join", "inner", "left", "right", "full", "cross", "natural"])
            {
                parser.increase_height()?;
                item = FromItem::Join(parser.parse_join(item)?);
            }
            Ok(item)
        })
    }

    fn parse_join(&mut self, left: FromItem) -> SqlResult<Box<Join>> {
        let keyword = self.get_position();
        let (kind, condition) = if self.accept_sequence(&["cross", "join"]) {
            (JoinKind::Inner, Some(JoinCondition::None))
        } else {
            let condition =
                self.accept("natural").then_some(JoinCondition::Natural { keyword, end: keyword });
            (self.expect_choice(JOIN_KINDS)?, condition)
        };
        let (right, mut condition) = match condition {
            Some(condition) => (self.parse_from_primary()?, condition),
            // The right side may be a join itself: `a JOIN b JOIN c ON x ON y`.
            None => (self.parse_from_item()?, self.parse_join_condition()?),
        };
        if let JoinCondition::Natural { end, .. } = &mut condition {
            *end = Position(self.tokens[self.index - 1].position);
        }
        Ok(Box::new(Join { kind, left, right, condition }))
    }

    fn parse_join_condition(&mut self) -> SqlResult<JoinCondition> {
        if self.accept("on") {
            return self.parse_expression().map(JoinCondition::On);
        }
        let position = self.get_position();
        self.expect("using")?;
        let column_names = self.parse_parenthesized_list(Self::parse_identifier)?;
        self.refuse(&["as"], "an alias for JOIN ... USING")?;
        Ok(JoinCondition::Using(column_names, position))
    }

    fn parse_from_primary(&mut self) -> SqlResult<FromItem> {
        let is_lateral = self.accept("lateral");
        if self.is_at_subquery() {
            return self.parse_from_subquery(is_lateral);
        }
        if self.is_at("(") {
            return self.parse_parenthesized_join();
        }
        self.refuse(&["rows", "from"], "ROWS FROM")?;
        for keyword in ["coalesce", "nullif", "greatest", "least", "cast"] {
            self.refuse(&[keyword, "("], "this expression in FROM")?;
        }
        let name = match self.peek_symbol(1) == "(" && self.is_at_function_name() {
            true => self.parse_name_from(Self::parse_function_name)?,
            false => self.parse_table_name()?,
        };
        if is_lateral || self.is_at("(") {
            let call = self.parse_call(name)?;
            let has_ordinality = self.accept_sequence(&["with", "ordinality"]);
            let (alias, column_types) = self.parse_function_alias(&call.name.name)?;
            return Ok(FromItem::Function { call, alias, has_ordinality, column_types });
        }
        let alias = self.parse_alias()?;
        self.refuse(&["tablesample"], "TABLESAMPLE")?;
        Ok(FromItem::Table { name, alias })
    }

    fn parse_from_subquery(&mut self, is_lateral: bool) -> SqlResult<FromItem> {
        let position = self.get_position();
        let query = self.parse_subquery()?;
        let alias = self.parse_alias()?;
        if alias.is_none() {
            return Err(sql_error!(SYNTAX_ERROR, "subquery in FROM must have an alias")
                .with_hint("For example, FROM (SELECT ...) [AS] foo.")
                .with_position(position.0));
        }
        Ok(FromItem::Subquery { query, alias, is_lateral })
    }

    fn parse_parenthesized_join(&mut self) -> SqlResult<FromItem> {
        self.expect("(")?;
        let item @ FromItem::Join(_) = self.parse_from_item()? else {
            return Err(self.create_syntax_error());
        };
        self.expect(")")?;
        if self.is_at("as") || self.is_at_identifier() {
            return Err(self.create_unsupported_error("an alias for a join"));
        }
        Ok(item)
    }

    fn parse_alias(&mut self) -> SqlResult<Option<Alias>> {
        if !self.accept("as") && !self.is_at_identifier() {
            return Ok(None);
        }
        let name = self.parse_identifier()?;
        Ok(Some(Alias { name, column_names: self.parse_optional_list(Self::parse_identifier)? }))
    }

    /// Parses an alias in which the columns may have types, and then needs no name.
    fn parse_function_alias(
        &mut self,
        function_name: &str,
    ) -> SqlResult<(Option<Alias>, Vec<TypeName>)> {
        if !self.accept("as") && !self.is_at_identifier() {
            return Ok((None, Vec::new()));
        }
        let has_name = !self.is_at("(");
        let name = if has_name { self.parse_identifier()? } else { function_name.to_owned() };
        let has_types = !has_name || !matches!(self.peek_symbol(2), "," | ")");
        let mut column_types = Vec::new();
        let column_names = self.parse_optional_list(|parser| {
            let column_name = parser.parse_identifier()?;
            column_types.extend(has_types.then(|| parser.parse_type_name()).transpose()?);
            Ok(column_name)
        })?;
        Ok((Some(Alias { name, column_names }), column_types))
    }
}
