//! `INSERT`, `UPDATE` and `DELETE`.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{
    Assignment, ColumnName, ConflictAction, ConflictTarget, Delete, ExprKind, Insert, OnConflict,
    Overriding, SelectItem, Statement, Update, With,
};

impl Parser<'_> {
    /// Parses a query, `INSERT`, `UPDATE` or `DELETE`.
    pub(super) fn parse_data_statement(&mut self) -> SqlResult<Statement> {
        self.parse_nested(|parser| {
            let with = parser.parse_with()?;
            parser.writes_rows |= parser.is_at_any(&["insert", "update", "merge", "delete"]);
            match parser.peek_symbol(0) {
                "insert" => parser.parse_insert(with).map(Statement::Insert),
                "update" => parser.parse_update(with).map(Statement::Update),
                "merge" => parser.parse_merge(with).map(Statement::Merge),
                "delete" => parser.parse_delete(with).map(Statement::Delete),
                _ => parser.parse_query_after(with).map(Statement::Query),
            }
        })
    }

    fn parse_insert(&mut self, with: Option<With>) -> SqlResult<Box<Insert>> {
        self.expect_sequence(&["insert", "into"])?;
        let table = self.parse_name()?;
        let alias = self.parse_clause(&["as"], Self::parse_identifier)?;
        let columns = match self.is_at_subquery() {
            true => Vec::new(),
            false => self.parse_optional_list(Self::parse_target_column)?,
        };
        let overriding = self.parse_overriding();
        let is_default_row = columns.is_empty() && self.accept_sequence(&["default", "values"]);
        let source = (!is_default_row).then(|| self.parse_query()).transpose()?;
        let on_conflict = self.parse_clause(&["on", "conflict"], Self::parse_on_conflict)?;
        let returning = self.parse_returning()?;
        Ok(Box::new(Insert {
            with,
            table,
            alias,
            columns,
            overriding,
            source,
            copy_filter: None,
            on_conflict,
            returning,
        }))
    }

    pub(super) fn parse_overriding(&mut self) -> Option<Overriding> {
        self.accept_choice(&[
            (&["overriding", "system", "value"], Overriding::SystemValue),
            (&["overriding", "user", "value"], Overriding::UserValue),
        ])
    }

    fn parse_on_conflict(&mut self) -> SqlResult<OnConflict> {
        let target = if self.is_at("(") {
            let keys = self.parse_parenthesized_list(Self::parse_index_key)?;
            let keys = keys.into_iter().map(|key| key.value).collect();
            Some(ConflictTarget::Index { keys, predicate: self.parse_where()? })
        } else {
            let name = self.parse_clause(&["on", "constraint"], Self::parse_identifier)?;
            name.map(ConflictTarget::Constraint)
        };
        self.expect("do")?;
        if self.accept("nothing") {
            return Ok(OnConflict { target, action: ConflictAction::Nothing });
        }
        self.expect("update")?;
        if target.is_none() {
            return Err(self.locate_error(sql_error!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            )));
        }
        let assignments = self.parse_assignments()?;
        let action = ConflictAction::Update { assignments, filter: self.parse_where()? };
        Ok(OnConflict { target, action })
    }

    fn parse_update(&mut self, with: Option<With>) -> SqlResult<Box<Update>> {
        self.expect("update")?;
        let table = self.parse_table_name()?;
        let alias = self.parse_target_alias()?;
        let assignments = self.parse_assignments()?;
        let from = self.parse_from_clause("from")?;
        let filter = self.parse_where()?;
        let returning = self.parse_returning()?;
        Ok(Box::new(Update { with, table, alias, assignments, from, filter, returning }))
    }

    fn parse_delete(&mut self, with: Option<With>) -> SqlResult<Box<Delete>> {
        self.expect_sequence(&["delete", "from"])?;
        let table = self.parse_table_name()?;
        let alias = self.parse_target_alias()?;
        let using = self.parse_from_clause("using")?;
        let filter = self.parse_where()?;
        let returning = self.parse_returning()?;
        Ok(Box::new(Delete { with, table, alias, using, filter, returning }))
    }

    pub(super) fn parse_target_alias(&mut self) -> SqlResult<Option<String>> {
        match self.peek_symbol(0) {
            "as" => self.parse_clause(&["as"], Self::parse_identifier),
            "set" => Ok(None),
            _ => self.parse_optional_identifier(),
        }
    }

    pub(super) fn parse_assignments(&mut self) -> SqlResult<Vec<Assignment>> {
        self.expect("set")?;
        Ok(self.parse_list(Self::parse_assignment)?.into_iter().flatten().collect())
    }

    fn parse_assignment(&mut self) -> SqlResult<Vec<Assignment>> {
        if self.peek_symbol(1) == "[" {
            return Ok(vec![self.parse_element_assignment()?]);
        }
        if self.peek_symbol(1) == "." && self.peek_symbol(3) == "=" {
            let column =
                ColumnName { position: self.get_position(), name: self.parse_identifier()? };
            self.expect(".")?;
            let field = self.parse_label()?;
            self.expect("=")?;
            return Ok(vec![Assignment::Field { column, field, value: self.parse_expression()? }]);
        }
        if !self.is_at("(") {
            let column = self.parse_target_column()?;
            self.expect("=")?;
            return Ok(vec![Assignment::Column { column, value: self.parse_expression()? }]);
        }
        let columns = self.parse_parenthesized_list(Self::parse_target_column)?;
        self.expect("=")?;
        let source = self.parse_expression()?;
        let error = match source.kind {
            ExprKind::Subquery(query) => return Ok(vec![Assignment::Subquery { columns, query }]),
            ExprKind::Row(values)
                if values.iter().any(|value| {
                    matches!(value.kind, ExprKind::WholeRow(_) | ExprKind::AllFields(_))
                }) =>
            {
                return Ok(vec![Assignment::Row { columns, values }]);
            }
            ExprKind::Row(values) if values.len() == columns.len() => {
                let pairs = columns.into_iter().zip(values);
                return Ok(pairs
                    .map(|(column, value)| Assignment::Column { column, value })
                    .collect());
            }
            ExprKind::Row(_) => {
                sql_error!(SYNTAX_ERROR, "number of columns does not match number of values")
            }
            _ => sql_error!(
                FEATURE_NOT_SUPPORTED,
                "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"
            ),
        };
        Err(error.with_position(source.position.0))
    }

    fn parse_element_assignment(&mut self) -> SqlResult<Assignment> {
        let column = ColumnName { position: self.get_position(), name: self.parse_identifier()? };
        let mut subscripts = Vec::new();
        while self.accept("[") {
            self.refuse(&[":"], "assignment to an array slice")?;
            subscripts.push(self.parse_expression()?);
            self.refuse(&[":"], "assignment to an array slice")?;
            self.expect("]")?;
        }
        self.expect("=")?;
        Ok(Assignment::Element { column, subscripts, value: self.parse_expression()? })
    }

    fn parse_returning(&mut self) -> SqlResult<Vec<SelectItem>> {
        self.parse_list_clause(&["returning"], Self::parse_select_item)
    }
}
