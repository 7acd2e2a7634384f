//! `CREATE MATERIALIZED VIEW` and `REFRESH MATERIALIZED VIEW`.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{CreateTableAs, Definition};

impl Parser<'_> {
    pub(super) fn parse_create_materialized_view(&mut self) -> SqlResult<Definition> {
        let (if_not_exists, name) = (self.parse_if_not_exists(), self.parse_name()?);
        let column_names = self.parse_optional_list(Self::parse_identifier)?;
        self.refuse(&["using"], "a table access method")?;
        self.parse_storage_options()?;
        self.expect("as")?;
        let (query, text) = self.parse_with_text(Self::parse_query)?;
        let table = CreateTableAs {
            commit_action: None,
            name,
            if_not_exists,
            column_names,
            query,
            has_data: self.parse_data_clause(),
        };
        Ok(Definition::CreateMaterializedView { table, text: text.to_owned() })
    }

    pub(super) fn parse_refresh(&mut self) -> SqlResult<Definition> {
        self.expect_sequence(&["materialized", "view"])?;
        let (is_concurrent, name) = (self.accept("concurrently"), self.parse_name()?);
        let has_data = self.parse_data_clause();
        if is_concurrent && !has_data {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "CONCURRENTLY and WITH NO DATA options cannot be used together"
            ));
        }
        Ok(Definition::Refresh { name, is_concurrent, has_data })
    }

    /// Returns `false` for `WITH NO DATA`.
    pub(super) fn parse_data_clause(&mut self) -> bool {
        self.accept_sequence(&["with", "data"]) || !self.accept_sequence(&["with", "no", "data"])
    }
}
