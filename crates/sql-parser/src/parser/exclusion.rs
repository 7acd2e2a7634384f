//! `EXCLUDE` constraints.

use celldb_sql_types::SqlResult;

use super::Parser;
use crate::ast::{ConstraintKind, ExclusionDefinition};

impl Parser<'_> {
    /// Parses what follows the keyword `EXCLUDE`.
    pub(super) fn parse_exclusion(&mut self) -> SqlResult<ConstraintKind> {
        let method = self.parse_clause(&["using"], Self::parse_index_method)?.unwrap_or_default();
        let elements = self.parse_parenthesized_list(|parser| {
            let key = parser.parse_index_key()?;
            parser.expect("with")?;
            let operators = ExclusionDefinition::OPERATORS;
            match operators.into_iter().find(|operator| parser.accept(operator)) {
                Some(operator) => Ok((key, operator.to_owned())),
                None => Err(parser.create_unsupported_error(format!(
                    "an exclusion operator other than {}",
                    operators.join(", ")
                ))),
            }
        })?;
        self.refuse(&["include"], "an exclusion constraint with INCLUDE")?;
        self.parse_storage_options()?;
        let predicate = self.parse_clause(&["where"], |parser| {
            parser.parse_parenthesized(Self::parse_expression)
        })?;
        Ok(ConstraintKind::Exclusion(Box::new(ExclusionDefinition { method, elements, predicate })))
    }
}
