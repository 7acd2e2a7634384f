//! `ctid`, which is the rowid. It identifies a row within one statement, as in
//! `DELETE ... WHERE ctid IN (SELECT ctid ... LIMIT n)`, but is not PostgreSQL's value. So it may be
//! compared, sorted and grouped, and every use that would show it or read it from text is refused.

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::{SqlError, SqlResult, Type, Value, sql_error};

use super::scope::{NamedColumn, Range, RangeKind};
use super::{Binder, Clause};
use crate::tree::{Expr, ExprKind, SourceId};

pub(super) const COLUMN_NAME: &str = "ctid";

/// Refuses a value of `data_type` outside its statement, or its conversion.
pub fn check_not_row_identifier(data_type: Type) -> SqlResult<()> {
    if data_type == Type::Tid {
        return Err(SqlError::unsupported("a use of ctid other than comparing it with a ctid"));
    }
    Ok(())
}

impl Binder<'_> {
    pub(super) fn bind_row_identifier(
        &mut self,
        table: Option<&QualifiedName>,
    ) -> SqlResult<NamedColumn> {
        let is_table = |range: &&Range| matches!(range.kind, RangeKind::Table(_));
        let ranges: Vec<_> = match table {
            Some(table) => self.find_range(table).filter(is_table).into_iter().collect(),
            None => (self.scopes.iter().rev())
                .map(|scope| scope.get_ranges().filter(is_table).collect::<Vec<_>>())
                .find(|ranges| !ranges.is_empty())
                .unwrap_or_default(),
        };
        let range = match ranges[..] {
            [range] => range,
            [] if self
                .get_scope()
                .get_ranges()
                .any(|range| matches!(range.kind, RangeKind::Computed(_))) =>
            {
                return Err(SqlError::unsupported("the ctid of a system table or a sequence"));
            }
            [] => return Err(sql_error!(UNDEFINED_COLUMN, "column \"ctid\" does not exist")),
            _ => {
                return Err(sql_error!(AMBIGUOUS_COLUMN, "column reference \"ctid\" is ambiguous"));
            }
        };
        // Of a row that is being written, only the search knows the rowid.
        let is_outside_search = self.scopes.iter().any(|scope| {
            scope.source_ids.contains(&SourceId::TARGET)
                && (scope.clause != Clause::Where || scope.source_ids.contains(&SourceId::EXCLUDED))
        });
        if range.source < SourceId::FIRST_ALLOCATED && is_outside_search {
            return Err(SqlError::unsupported("the ctid of a written row outside WHERE"));
        }
        let expr = Expr { data_type: Type::Tid, ..range.get_rowid() };
        self.has_row_identifier = true;
        Ok(NamedColumn { name: COLUMN_NAME.to_owned(), expr, origin: None })
    }

    /// Returns `tableoid` of a system relation that is `table`, or else the only range of the query.
    pub(super) fn find_table_oid(&self, table: Option<&QualifiedName>) -> Option<Expr> {
        let mut ranges = self.get_scope().get_ranges();
        let range = match table {
            Some(table) => self.find_range(table)?,
            None => ranges.next().filter(|_| ranges.next().is_none())?,
        };
        let RangeKind::Computed(oid) = range.kind else { return None };
        // The first column is null only where an outer join has found no row.
        let is_missing =
            Expr::from_condition(ExprKind::IsNull(Box::new(range.columns.first()?.expr.clone())));
        let [null, oid] = [Value::Null, Value::Int(oid.into())]
            .map(|value| Expr::from_constant(value, Type::Oid));
        Some(Expr::new(
            ExprKind::Case {
                operand: None,
                branches: vec![(is_missing, null)],
                otherwise: Box::new(oid),
            },
            Type::Oid,
        ))
    }

    /// Refuses `expr` if it passes a `ctid` to a function.
    pub(super) fn check_row_identifier_use(&self, expr: &Expr) -> SqlResult<()> {
        let arguments = match &expr.kind {
            _ if !self.has_row_identifier => return Ok(()),
            ExprKind::Call { arguments, .. } => arguments,
            ExprKind::Aggregate(call) if call.callee.find_accumulator().is_some() => {
                &call.arguments
            }
            _ => return Ok(()),
        };
        arguments.iter().try_for_each(|argument| check_not_row_identifier(argument.data_type))
    }
}
