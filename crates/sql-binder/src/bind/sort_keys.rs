//! Binding of the keys of `ORDER BY`, `GROUP BY` and `DISTINCT`, which may refer to outputs.

use celldb_sql_catalog::ResultColumn;
use celldb_sql_parser::ast::{self, Distinct, ExprKind as Syntax, Literal};
use celldb_sql_types::{SqlResult, sql_error};

use super::limits::check_list_length;
use super::scope::find_column;
use super::{Binder, Clause, Locate};
use crate::tree::{Expr, OutputKey, Select};

/// Returns the index of the first of `exprs` that equals `expr`, which is added if there is none.
pub(super) fn find_or_add_expr(exprs: &mut Vec<Expr>, expr: Expr) -> usize {
    let index = exprs.iter().take_while(|other| **other != expr).count();
    exprs.extend((index == exprs.len()).then_some(expr));
    index
}

impl Binder<'_> {
    /// Adds the keys that are not among `outputs` to them.
    pub(super) fn bind_order_by(
        &mut self,
        keys: &[ast::OrderKey],
        outputs: &mut Vec<Expr>,
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<OutputKey>> {
        check_list_length(keys.len(), "ORDER BY")?;
        let bind_key = |&ast::OrderKey { ref expr, is_descending, is_nulls_first, .. }| {
            let output_index = self.bind_output_key(expr, Clause::Projection, outputs, columns)?;
            Ok(OutputKey { output_index, is_descending, is_nulls_first })
        };
        keys.iter().map(bind_key).collect()
    }

    pub(super) fn bind_group_keys(
        &mut self,
        keys: &[ast::Expr],
        outputs: &mut Vec<Expr>,
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<Expr>> {
        let output_count = outputs.len();
        let indexes = self.bind_keys(keys, Clause::GroupBy, outputs, columns)?;
        let keys = indexes.into_iter().map(|index| self.copy_expr(&outputs[index])).collect();
        outputs.truncate(output_count);
        keys
    }

    fn bind_keys(
        &mut self,
        keys: &[ast::Expr],
        clause: Clause,
        outputs: &mut Vec<Expr>,
        columns: &[ResultColumn],
    ) -> SqlResult<Vec<usize>> {
        check_list_length(keys.len(), "a list of keys")?;
        keys.iter().map(|key| self.bind_output_key(key, clause, outputs, columns)).collect()
    }

    /// Binds a key, which may be the name or the number of an output. Returns its index in `outputs`.
    fn bind_output_key(
        &mut self,
        syntax: &ast::Expr,
        clause: Clause,
        outputs: &mut Vec<Expr>,
        columns: &[ResultColumn],
    ) -> SqlResult<usize> {
        self.set_clause(clause);
        let visible_outputs = &outputs[..columns.len()];
        let index =
            match self.find_output(syntax, visible_outputs, columns).locate(syntax.position)? {
                Some(index) => {
                    outputs[index] = self.resolve_unknown(outputs[index].take())?;
                    index
                }
                None => {
                    let key = self.bind_expr(syntax)?;
                    // Such a key must be recognized in the outputs, or it would be computed twice.
                    self.findings.needs_literals |=
                        key.is_volatile() || key.contains(&Expr::is_set_call);
                    find_or_add_expr(outputs, self.resolve_unknown(key)?)
                }
            };
        self.check_key(&outputs[index]).locate(syntax.position)?;
        Ok(index)
    }

    fn find_output(
        &mut self,
        key: &ast::Expr,
        outputs: &[Expr],
        columns: &[ResultColumn],
    ) -> SqlResult<Option<usize>> {
        let is_group_key = self.get_scope().clause == Clause::GroupBy;
        let keyword = if is_group_key { "GROUP BY" } else { "ORDER BY" };
        match &key.kind {
            Syntax::Column { table: None, name } => {
                if is_group_key {
                    self.record_column_lookup(name);
                    if find_column(self.get_scope().get_columns(), name)?.is_some() {
                        return Ok(None);
                    }
                }
                let mut indexes = (0..columns.len()).filter(|&index| columns[index].name == *name);
                let first = indexes.next();
                if first.is_some_and(|first| indexes.any(|index| outputs[index] != outputs[first]))
                {
                    return Err(sql_error!(AMBIGUOUS_COLUMN, "{keyword} \"{name}\" is ambiguous"));
                }
                Ok(first)
            }
            Syntax::Literal(Literal::Integer(number)) => match usize::try_from(*number) {
                Ok(number) if (1..=outputs.len()).contains(&number) => Ok(Some(number - 1)),
                _ => Err(sql_error!(
                    INVALID_COLUMN_REFERENCE,
                    "{keyword} position {number} is not in select list"
                )),
            },
            Syntax::Literal(_) => {
                Err(sql_error!(SYNTAX_ERROR, "non-integer constant in {keyword}"))
            }
            _ => Ok(None),
        }
    }

    /// Returns the value of [`Select::distinct`].
    pub(super) fn bind_distinct(
        &mut self,
        distinct: &Distinct,
        select: &mut Select,
        columns: &[ResultColumn],
    ) -> SqlResult<Option<Vec<usize>>> {
        let sort_keys = Vec::from_iter(select.order_by.iter().map(|key| key.output_index));
        match distinct {
            Distinct::All => Ok(None),
            Distinct::Rows => {
                for output in &mut select.outputs {
                    self.check_key(output)?;
                    *output = self.resolve_unknown(output.take())?;
                }
                if select.outputs.len() > columns.len() {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                    ));
                }
                Ok(Some((0..columns.len()).collect()))
            }
            Distinct::On(keys) => {
                let keys =
                    self.bind_keys(keys, Clause::Projection, &mut select.outputs, columns)?;
                let is_among = |index: usize, others: &[usize]| {
                    others.iter().any(|&other| select.outputs[other] == select.outputs[index])
                };
                let prefix_length =
                    sort_keys.iter().take_while(|&&key| is_among(key, &keys)).count();
                let (prefix, rest) = sort_keys.split_at(prefix_length);
                if !rest.is_empty() && !keys.iter().all(|&key| is_among(key, prefix)) {
                    return Err(sql_error!(
                        INVALID_COLUMN_REFERENCE,
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                    ));
                }
                Ok(Some(keys))
            }
        }
    }
}
