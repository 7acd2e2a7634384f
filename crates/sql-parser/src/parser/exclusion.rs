//! `EXCLUDE` constraints.

use celldb_sql_types::SqlResult;

use super::Parser;
use crate::ast::{
    ConstraintKind, DeclaredKey, Deferral, ExclusionDefinition, Expr, ExprKind, IndexKeyDefinition,
    IndexMethod,
};

impl Parser<'_> {
    /// Returns the deferrable form of the key or exclusion constraint `kind`.
    pub(super) fn make_deferrable(
        &self,
        kind: ConstraintKind,
        deferral: Deferral,
    ) -> SqlResult<ConstraintKind> {
        let create_element = |name| {
            let value = Expr {
                kind: ExprKind::Column { table: None, name },
                position: self.get_position(),
            };
            let key = IndexKeyDefinition {
                value,
                has_collation: false,
                operator_class: None,
                is_descending: false,
                is_nulls_first: false,
            };
            (key, "=".to_owned())
        };
        Ok(ConstraintKind::Exclusion(Box::new(match kind {
            ConstraintKind::Exclusion(definition) => {
                ExclusionDefinition { deferral, ..*definition }
            }
            ConstraintKind::Key { is_primary, columns, included_columns, options }
                if included_columns.is_empty() && !options.are_nulls_equal =>
            {
                ExclusionDefinition {
                    method: IndexMethod::Btree,
                    elements: columns.into_iter().map(create_element).collect(),
                    predicate: None,
                    deferral,
                    declared_key: Some(if is_primary {
                        DeclaredKey::Primary
                    } else {
                        DeclaredKey::Unique
                    }),
                }
            }
            _ => {
                return Err(self.create_unsupported_error(
                    "a DEFERRABLE key with INCLUDE, NULLS NOT DISTINCT or USING INDEX",
                ));
            }
        })))
    }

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
        Ok(ConstraintKind::Exclusion(Box::new(ExclusionDefinition {
            method,
            elements,
            predicate,
            deferral: Deferral::NotDeferrable,
            declared_key: None,
        })))
    }
}
