//! `SELECT`, `VALUES`, `WITH` and set operations.

use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Parser;
use crate::ast::{
    CommonTable, Distinct, Expr, ExprKind, FromItem, Literal, LockStrength, Locking, OrderKey,
    Position, QualifiedName, Query, QueryBody, Select, SelectItem, SetOperator, WaitPolicy, Window,
    With,
};
use crate::keyword::is_bare_label;
use crate::lexer::TokenKind;

/// The symbols that can follow a parenthesized query inside a larger query.
const QUERY_CONTINUATIONS: [&str; 9] =
    [")", "union", "intersect", "except", "order", "limit", "offset", "fetch", "for"];

/// The set operators in ascending order of precedence.
const SET_OPERATOR_LEVELS: [&[(&[&str], SetOperator)]; 2] = [
    &[(&["union"], SetOperator::Union), (&["except"], SetOperator::Except)],
    &[(&["intersect"], SetOperator::Intersect)],
];

impl Parser<'_> {
    pub(crate) fn parse_query(&mut self) -> SqlResult<Query> {
        self.parse_nested(|parser| {
            let with = parser.parse_with()?;
            parser.parse_query_after(with).map(|query| *query)
        })
    }

    pub(super) fn parse_subquery(&mut self) -> SqlResult<Box<Query>> {
        self.parse_parenthesized(|parser| parser.parse_query().map(Box::new))
    }

    /// Returns whether the next token opens parentheses around a query, as in
    /// `((SELECT 1) UNION SELECT 2)`, and not around an expression or a join that only starts with
    /// one, as in `((SELECT 1) + 2)`.
    pub(super) fn is_at_subquery(&self) -> bool {
        let mut open_count =
            (0..).take_while(|&distance| self.peek_symbol(distance) == "(").count();
        let mut distance = open_count;
        let first_symbols = (self.peek_symbol(distance), self.peek_symbol(distance + 1));
        if !matches!(first_symbols, ("select" | "with" | "table", _) | ("values", "(")) {
            return false;
        }
        let mut depth = open_count;
        while open_count > 1 && self.peek(distance).is_some() {
            match self.peek_symbol(distance) {
                "(" => depth += 1,
                ")" => depth -= 1,
                _ => {}
            }
            distance += 1;
            if depth < open_count {
                if !QUERY_CONTINUATIONS.contains(&self.peek_symbol(distance)) {
                    return false;
                }
                open_count = depth;
            }
        }
        open_count > 0
    }

    pub(super) fn parse_with(&mut self) -> SqlResult<Option<With>> {
        self.parse_clause(&["with"], |parser| {
            let is_recursive = parser.accept("recursive");
            Ok(With { is_recursive, tables: parser.parse_list(Self::parse_common_table)? })
        })
    }

    fn parse_common_table(&mut self) -> SqlResult<CommonTable> {
        let position = self.get_position();
        let name = self.parse_identifier()?;
        let column_names = self.parse_optional_list(Self::parse_identifier)?;
        self.expect("as")?;
        let is_materialized =
            self.accept_choice(&[(&["materialized"], true), (&["not", "materialized"], false)]);
        let statement = self.parse_parenthesized(Self::parse_data_statement)?;
        self.refuse_keywords("WITH ...", &["search", "cycle"])?;
        Ok(CommonTable { name, column_names, is_materialized, statement, position })
    }

    /// Parses the rest of a query that starts with the clause `with`. Clauses after parentheses
    /// belong to the query inside them: `(SELECT 1 LIMIT 1) ORDER BY 1` is one query.
    pub(super) fn parse_query_after(&mut self, with: Option<With>) -> SqlResult<Box<Query>> {
        let mut query = self.parse_set_operations(&SET_OPERATOR_LEVELS)?;
        if let Some(with) = with {
            self.set_clause(&mut query.with, with, "WITH")?;
        }
        let order_by = self.parse_order_by()?;
        if !order_by.is_empty() && !std::mem::replace(&mut query.order_by, order_by).is_empty() {
            return Err(self.create_repeated_clause_error("ORDER BY"));
        }
        while self.parse_trailing_clause(&mut query)? {}
        Ok(query)
    }

    fn set_clause<T>(&self, clause: &mut Option<T>, value: T, name: &str) -> SqlResult<()> {
        match clause.replace(value) {
            Some(_) => Err(self.create_repeated_clause_error(name)),
            None => Ok(()),
        }
    }

    fn create_repeated_clause_error(&self, name: &str) -> SqlError {
        self.locate_error(sql_error!(SYNTAX_ERROR, "multiple {name} clauses not allowed"))
    }

    fn parse_set_operations(
        &mut self,
        levels: &[&[(&[&str], SetOperator)]],
    ) -> SqlResult<Box<Query>> {
        let Some((operators, tighter_levels)) = levels.split_first() else {
            return self.parse_simple_query();
        };
        let mut left = self.parse_set_operations(tighter_levels)?;
        while let Some(operator) = self.accept_choice(operators) {
            let is_all = !self.accept("distinct") && self.accept("all");
            let right = self.parse_set_operations(tighter_levels)?;
            self.increase_height()?;
            left = Box::new(QueryBody::SetOperation { operator, is_all, left, right }.into());
        }
        Ok(left)
    }

    fn parse_simple_query(&mut self) -> SqlResult<Box<Query>> {
        if self.is_at("(") {
            return self.parse_subquery();
        }
        let body = if self.accept("values") {
            let parse_row = |parser: &mut Self| parser.parse_parenthesized(Self::parse_expressions);
            QueryBody::Values(self.parse_list(parse_row)?)
        } else if self.accept("table") {
            QueryBody::Select(create_table_scan(self.parse_table_name()?, Vec::new()))
        } else {
            QueryBody::Select(self.parse_select()?)
        };
        Ok(Box::new(body.into()))
    }

    fn parse_select(&mut self) -> SqlResult<Box<Select>> {
        self.expect("select")?;
        let mut select = Box::<Select>::default();
        if !self.accept("all") && self.accept("distinct") {
            let parse_keys =
                |parser: &mut Self| parser.parse_parenthesized(Self::parse_expressions);
            let keys = self.parse_clause(&["on"], parse_keys)?;
            select.distinct = keys.map_or(Distinct::Rows, Distinct::On);
        }
        let has_no_items = self.is_at_statement_end()
            || self.is_at_any(&["from", "where"])
            || self.is_at_any(&QUERY_CONTINUATIONS);
        if !has_no_items || select.distinct != Distinct::All {
            select.items = self.parse_list(Self::parse_select_item)?;
        }
        self.refuse(&["into"], "SELECT INTO")?;
        select.from = self.parse_from_clause("from")?;
        select.filter = self.parse_where()?;
        self.parse_group_by(&mut select)?;
        select.having = self.parse_clause(&["having"], Self::parse_expression)?;
        select.windows = self.parse_list_clause(&["window"], Self::parse_named_window)?;
        Ok(select)
    }

    pub(super) fn parse_where(&mut self) -> SqlResult<Option<Expr>> {
        self.refuse(&["where", "current", "of"], "WHERE CURRENT OF")?;
        self.parse_clause(&["where"], Self::parse_expression)
    }

    pub(super) fn parse_select_item(&mut self) -> SqlResult<SelectItem> {
        let position = self.get_position();
        if self.accept("*") {
            return Ok(SelectItem::Star { table: None, position });
        }
        let expr = self.parse_expression()?;
        let end = Position(self.tokens[self.index - 1].position);
        let has_alias = match self.peek(0) {
            Some(TokenKind::Word(word)) => is_bare_label(word) || self.accept("as"),
            token => matches!(token, Some(TokenKind::QuotedIdentifier(_))),
        };
        let alias = has_alias.then(|| self.parse_label()).transpose()?;
        Ok(match expr.kind {
            ExprKind::WholeRow(table) => SelectItem::Star { table: Some(table), position },
            _ => SelectItem::Expr { expr, alias, end },
        })
    }

    fn parse_named_window(&mut self) -> SqlResult<(String, Window)> {
        let name = self.parse_identifier()?;
        self.expect("as")?;
        Ok((name, self.parse_window()?))
    }

    pub(super) fn parse_order_by(&mut self) -> SqlResult<Vec<OrderKey>> {
        self.parse_list_clause(&["order", "by"], Self::parse_order_key)
    }

    pub(super) fn parse_order_key(&mut self) -> SqlResult<OrderKey> {
        let expr = self.parse_expression()?;
        self.refuse(&["using"], "ORDER BY ... USING")?;
        let (is_descending, is_nulls_first) = self.parse_sort_direction();
        Ok(OrderKey { expr, is_descending, is_nulls_first })
    }

    /// Returns whether the order is descending, and whether nulls come first.
    pub(super) fn parse_sort_direction(&mut self) -> (bool, bool) {
        let is_descending = !self.accept("asc") && self.accept("desc");
        let is_nulls_first =
            self.accept_choice(&[(&["nulls", "first"], true), (&["nulls", "last"], false)]);
        (is_descending, is_nulls_first.unwrap_or(is_descending))
    }

    /// Adds a `LIMIT`, `OFFSET`, `FETCH` or `FOR` clause to `query`. Returns false at the end.
    fn parse_trailing_clause(&mut self, query: &mut Query) -> SqlResult<bool> {
        let position = self.get_position();
        if self.accept("limit") {
            let limit = match self.accept("all") {
                true => Expr { kind: ExprKind::Literal(Literal::Null), position },
                false => self.parse_expression()?,
            };
            self.set_clause(&mut query.limit, limit, "LIMIT")?;
        } else if self.accept("offset") {
            let offset = self.parse_expression()?;
            self.accept_any(&["row", "rows"]);
            self.set_clause(&mut query.offset, offset, "OFFSET")?;
        } else if self.accept("fetch") {
            let limit = self.parse_fetch_first()?;
            query.has_ties =
                self.expect_choice(&[(&["only"], false), (&["with", "ties"], true)])?;
            self.set_clause(&mut query.limit, limit, "LIMIT")?;
        } else if !self.accept_sequence(&["for", "read", "only"]) {
            let Some(locking) = self.parse_clause(&["for"], Self::parse_locking)? else {
                return Ok(false);
            };
            query.locking.push(locking);
        }
        Ok(true)
    }

    fn parse_fetch_first(&mut self) -> SqlResult<Expr> {
        let position = self.get_position();
        self.expect_choice(&[(&["first"], ()), (&["next"], ())])?;
        let limit = match self.is_at_any(&["row", "rows"]) {
            true => Expr { kind: ExprKind::Literal(Literal::Integer(1)), position },
            false => self.parse_restricted_expression()?,
        };
        self.expect_choice(&[(&["row"], ()), (&["rows"], ())])?;
        Ok(limit)
    }

    fn parse_locking(&mut self) -> SqlResult<Locking> {
        self.writes_rows = true;
        let strength = self.expect_choice(&[
            (&["update"], LockStrength::Update),
            (&["no", "key", "update"], LockStrength::NoKeyUpdate),
            (&["share"], LockStrength::Share),
            (&["key", "share"], LockStrength::KeyShare),
        ])?;
        let tables = self.parse_list_clause(&["of"], Self::parse_name)?;
        let wait_policy = self.accept_choice(&[
            (&["nowait"], WaitPolicy::NoWait),
            (&["skip", "locked"], WaitPolicy::SkipLocked),
        ]);
        Ok(Locking { strength, tables, wait_policy: wait_policy.unwrap_or(WaitPolicy::Wait) })
    }
}

/// Returns `SELECT items FROM table`, or `SELECT * FROM table` if `items` is empty.
pub(super) fn create_table_scan(table: QualifiedName, mut items: Vec<SelectItem>) -> Box<Select> {
    if items.is_empty() {
        items.push(SelectItem::Star { table: None, position: table.position });
    }
    let from = vec![FromItem::Table { name: table, alias: None }];
    Box::new(Select { items, from, ..Select::default() })
}
