//! Binding of the expressions in a table's definition.

use celldb_sql_catalog::{
    Column, ColumnDefault, Index, IndexKey, IndexKeyValue, StoredExpr, Table,
};
use celldb_sql_parser::ast;
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::scope::Range;
use super::{Binder, Clause};
use crate::tree::{Assignment, BoundIndex, ColumnRef, Expr, Field, SourceId, TableRules};

impl Binder<'_> {
    /// Binds an expression that sees only the columns of `table`, as [`SourceId::TARGET`]. A check
    /// or an index predicate is cast to `boolean`; any other result may be untyped.
    pub fn bind_table_expression(
        &mut self,
        expr: &ast::Expr,
        table: Option<&Table>,
        clause: Clause,
    ) -> SqlResult<Expr> {
        let was_table_expression = std::mem::replace(&mut self.access.is_table_expression, true);
        let result = self.enter_scope(clause, |binder| {
            if let Some(table) = table {
                binder.add_namespace(Range::from_table(table, None, SourceId::TARGET).into())?;
            }
            match clause {
                Clause::Check => binder.bind_condition(expr, "CHECK"),
                Clause::IndexExpression => {
                    let key = binder.bind_expr(expr)?;
                    binder.resolve_unknown(key)
                }
                _ => binder.bind_expr(expr),
            }
        });
        self.access.is_table_expression = was_table_expression;
        result
    }

    /// Checks the `WHEN` condition of a trigger. `rows` says whether `old` and `new` exist.
    pub fn check_trigger_condition(
        &mut self,
        condition: &ast::Expr,
        table: &Table,
        rows: [(&str, bool); 2],
        is_before: bool,
    ) -> SqlResult<()> {
        let sources = [SourceId::TARGET, SourceId::EXCLUDED];
        let bound = self.enter_scope(Clause::Check, |binder| {
            for ((name, _), source) in rows.into_iter().zip(sources) {
                binder.add_namespace(Range::from_table(table, Some(name), source).into())?;
            }
            binder.bind_condition(condition, "WHEN")
        })?;
        let is_new_generated = |column: ColumnRef| {
            column.source == SourceId::EXCLUDED
                && matches!(column.field, Field::Table { index, .. }
                    if matches!(table.columns[index].default, Some(ColumnDefault::Generated(_))))
        };
        if is_before && !self.is_binding_stored_text() && bound.references(is_new_generated) {
            return Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
            ));
        }
        match rows.into_iter().zip(sources).find(|&((_, exists), source)| {
            !exists && bound.references(|column| column.source == source)
        }) {
            Some(((name, _), _)) => Err(sql_error!(
                INVALID_OBJECT_DEFINITION,
                "the WHEN condition of this trigger cannot reference {name} values"
            )),
            None => Ok(()),
        }
    }

    pub(super) fn bind_stored(
        &mut self,
        stored: &StoredExpr,
        table: Option<&Table>,
        clause: Clause,
    ) -> SqlResult<Expr> {
        self.bind_definition(&stored.bindings, |binder| {
            binder.bind_table_expression(&stored.expr, table, clause)
        })
    }

    /// Returns the value of `column` in a row that does not set it. That of a generated column is
    /// a placeholder.
    pub fn bind_default(&mut self, column: &Column) -> SqlResult<Expr> {
        let value = match &column.default {
            None if let Some(default) = self.catalog.find_domain_default(column) => {
                self.bind_stored(default, None, Clause::Definition)?
            }
            None | Some(ColumnDefault::Generated(_)) => {
                return Ok(Expr::from_constant(Value::Null, column.data_type));
            }
            Some(ColumnDefault::Expression(default)) => {
                self.bind_stored(default, None, Clause::Definition)?
            }
            Some(ColumnDefault::Identity { sequence_id, .. }) => {
                let sequence =
                    Expr::from_constant(Value::Int((*sequence_id).into()), Type::Regclass);
                let mut call = self.apply_function("nextval", vec![sequence])?;
                if let crate::tree::ExprKind::Call { callee, .. } = &mut call.kind {
                    std::sync::Arc::make_mut(callee).options =
                        vec![crate::routine::access::IDENTITY_OPTION];
                }
                call
            }
        };
        self.coerce_to_column(value, column)
    }

    pub fn bind_table_rules(&mut self, table: &Table) -> SqlResult<TableRules> {
        let mut rules = TableRules::default();
        for (column_index, column) in table.columns.iter().enumerate() {
            // The query that fills a table returns values of its domains.
            if let Some(domain) =
                self.catalog.get_column_domain(column).filter(|_| table.fill.is_none())
            {
                let value = Expr::from_table_column(SourceId::TARGET, table, column_index);
                rules.domain_checks.push((column_index, self.check_domain_value(value, domain)?));
            }
            if let Some(ColumnDefault::Generated(value)) = &column.default {
                let value = self.bind_stored(value, Some(table), Clause::Definition)?;
                rules.generated_columns.push(Assignment {
                    column_index,
                    value: self.coerce_to_column(value, column)?,
                });
            }
        }
        for check in &table.checks {
            rules.checks.push(self.bind_stored(&check.condition, Some(table), Clause::Check)?);
        }
        for index in
            table.indexes.iter().filter(|index| index.is_unique && table.is_valid_index(index))
        {
            rules.unique_keys.push(self.bind_index(table, index)?);
        }
        Ok(rules)
    }

    pub fn bind_index(&mut self, table: &Table, index: &Index) -> SqlResult<BoundIndex> {
        let bind_key = |key: &IndexKey| match &key.value {
            IndexKeyValue::Column(id) => {
                Ok(Expr::from_table_column(SourceId::TARGET, table, table.get_column_index(*id)?))
            }
            IndexKeyValue::Expression(key) => {
                self.bind_index_expression(key, table, Clause::IndexExpression)
            }
        };
        let keys = index.keys.iter().map(bind_key).collect::<SqlResult<_>>()?;
        let bind_predicate =
            |predicate| self.bind_index_expression(predicate, table, Clause::Check);
        Ok(BoundIndex {
            index_id: index.id,
            are_nulls_equal: index.options.are_nulls_equal,
            keys,
            predicate: index.predicate.as_ref().map(bind_predicate).transpose()?,
        })
    }

    fn bind_index_expression(
        &mut self,
        stored: &StoredExpr,
        table: &Table,
        clause: Clause,
    ) -> SqlResult<Expr> {
        let expr = self.bind_stored(stored, Some(table), clause)?;
        Ok(if stored.bindings.has_legacy_comparisons {
            expr
        } else {
            self.keep_index_comparisons(expr)
        })
    }
}

/// Checks that `COPY` can read or write the column `name`, if `table` has one.
pub fn check_copied_column(table: &Table, name: &str) -> SqlResult<()> {
    if table.find_column(name).is_some_and(Column::is_generated) {
        return Err(sql_error!(
            INVALID_COLUMN_REFERENCE,
            "column \"{name}\" is a generated column"
        ));
    }
    Ok(())
}
