//! `COPY`.

use celldb_sql_types::SqlResult;

use super::Parser;
use super::query::create_table_scan;
use crate::ast::{
    ColumnName, CopyDirection, CopyOption, CopyOptionValue, CopyStatement, CopyTarget, Expr,
    ExprKind, QueryBody, SelectItem, Statement,
};

impl Parser<'_> {
    pub(super) fn parse_copy(&mut self) -> SqlResult<CopyStatement> {
        self.expect("copy")?;
        let mut direction = self.parse_copy_direction()?;
        if self.is_at_string() || self.is_at("program") {
            return Err(self.create_unsupported_error("COPY with a server-side file or program"));
        }
        self.expect_choice(&[(&["stdin"], ()), (&["stdout"], ())])?;
        self.accept("with");
        let mut options = self.parse_optional_list(Self::parse_copy_option)?;
        if options.is_empty() {
            while !self.is_at_statement_end() && !self.is_at("where") {
                options.push(self.parse_old_copy_option()?);
            }
        }
        if let CopyDirection::In(target) = &mut direction {
            target.filter = self.parse_where()?;
        }
        Ok(CopyStatement { direction, options })
    }

    fn parse_copy_direction(&mut self) -> SqlResult<CopyDirection> {
        if self.is_at("(") {
            let statement = self.parse_parenthesized(Self::parse_data_statement)?;
            self.expect("to")?;
            return Ok(CopyDirection::Out(statement));
        }
        let table = self.parse_name()?;
        let columns = self.parse_optional_list(Self::parse_target_column)?;
        if self.accept("from") {
            return Ok(CopyDirection::In(CopyTarget { table, columns, filter: None }));
        }
        self.expect("to")?;
        let create_item = |ColumnName { name, position }| SelectItem::Expr {
            expr: Expr { kind: ExprKind::Column { table: None, name }, position },
            alias: None,
            end: position,
        };
        let mut select = create_table_scan(table, columns.into_iter().map(create_item).collect());
        select.is_table_copy = true;
        let body = QueryBody::Select(select);
        Ok(CopyDirection::Out(Statement::Query(Box::new(body.into()))))
    }

    fn parse_copy_option(&mut self) -> SqlResult<CopyOption> {
        let name = self.parse_label()?;
        let value = match self.peek_symbol(0) {
            "," | ")" => CopyOptionValue::None,
            "(" => self.parse_parenthesized(Self::parse_copy_columns)?,
            "*" => self.parse_copy_columns()?,
            _ => CopyOptionValue::Text(self.parse_option_value()?),
        };
        Ok(CopyOption { name, value })
    }

    fn parse_copy_columns(&mut self) -> SqlResult<CopyOptionValue> {
        if self.accept("*") {
            return Ok(CopyOptionValue::Star);
        }
        self.parse_list(Self::parse_option_value).map(CopyOptionValue::Columns)
    }

    /// Parses an option in the syntax without parentheses, such as `DELIMITER AS ','`.
    fn parse_old_copy_option(&mut self) -> SqlResult<CopyOption> {
        if let Some(name) = self.accept_choice(&[
            (&["force", "quote"], "force_quote"),
            (&["force", "not", "null"], "force_not_null"),
            (&["force", "null"], "force_null"),
        ]) {
            return Ok(CopyOption { name: name.to_owned(), value: self.parse_copy_columns()? });
        }
        let (name, value) = match self.peek_symbol(0) {
            "binary" | "csv" => ("format".to_owned(), CopyOptionValue::Text(self.parse_label()?)),
            "header" | "freeze" => (self.parse_label()?, CopyOptionValue::None),
            "delimiter" | "null" | "quote" | "escape" | "encoding" => {
                let name = self.parse_label()?;
                self.accept("as");
                (name, CopyOptionValue::Text(self.parse_string()?))
            }
            _ => return Err(self.create_syntax_error()),
        };
        Ok(CopyOption { name, value })
    }
}
