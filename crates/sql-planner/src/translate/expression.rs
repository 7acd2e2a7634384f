//! Expressions and their subqueries.

use celldb_sql_binder::routine::access::POLICY_FILTER;
use celldb_sql_binder::tree::{ColumnRef, Expr, ExprKind, Field, Query};
use celldb_sql_types::{SqlError, SqlResult, Value, Volatility, count_steps};

use super::{ScopedSlot, Translator};
use crate::logical::{Logical, Operator, Subquery};
use crate::plan::{Comparison, Conditions, Scalar, ScalarKind, Slot, SubplanKind};

impl<'a> Translator<'a, '_> {
    pub fn translate_expression(&mut self, expression: &'a Expr) -> SqlResult<Scalar> {
        self.node_count += 1;
        count_steps(1)?;
        let data_type = expression.data_type;
        if let Some(&value) = self.computed_values.get(&std::ptr::from_ref(expression)) {
            return Ok(Scalar::from_slot(self.capture_slot(value), data_type));
        }
        let kind = match &expression.kind {
            ExprKind::Constant(value) => ScalarKind::Constant(value.copy()),
            ExprKind::Parameter(index) => return self.translate_parameter(*index, data_type),
            ExprKind::Column(column) => ScalarKind::Slot(self.resolve_column(*column)?),
            ExprKind::Call { callee, arguments } => {
                let arguments = self.translate_list(arguments)?;
                if let Some(value) = self.inline_call(callee, &arguments)? {
                    return Ok(value.with_type(data_type));
                }
                if callee.get_name() == POLICY_FILTER.name {
                    self.planner.protected_row_ids.extend(arguments[1].as_slot());
                }
                ScalarKind::Call { callee: callee.clone(), arguments }
            }
            ExprKind::Cast { operand, callee: None } => {
                return Ok(self.translate_expression(operand)?.with_type(data_type));
            }
            ExprKind::Cast { operand, callee: Some(callee) } => ScalarKind::Call {
                callee: callee.clone(),
                arguments: vec![self.translate_expression(operand)?],
            },
            ExprKind::Compare { operator, left, right } => ScalarKind::Compare {
                operator: *operator,
                left: self.translate_operand(left)?,
                right: self.translate_operand(right)?,
            },
            ExprKind::CompareRows { operator, left, right } => ScalarKind::CompareRows {
                operator: *operator,
                left: self.translate_list(left)?,
                right: self.translate_list(right)?,
            },
            ExprKind::IsDistinct { left, right } => ScalarKind::IsDistinct {
                left: self.translate_operand(left)?,
                right: self.translate_operand(right)?,
            },
            ExprKind::And(operands) => ScalarKind::And(self.translate_list(operands)?),
            ExprKind::Or(operands) => ScalarKind::Or(self.translate_list(operands)?),
            ExprKind::Coalesce(operands) => ScalarKind::Coalesce(self.translate_list(operands)?),
            ExprKind::Not(operand) => ScalarKind::Not(self.translate_operand(operand)?),
            ExprKind::IsNull(operand) => ScalarKind::IsNull(self.translate_operand(operand)?),
            ExprKind::IsBoolean { operand, value } => {
                ScalarKind::IsBoolean { operand: self.translate_operand(operand)?, value: *value }
            }
            ExprKind::InList { operand, list } => ScalarKind::InList {
                operand: self.translate_operand(operand)?,
                list: self.translate_list(list)?,
            },
            ExprKind::InArray { operand, array } => ScalarKind::InArray {
                operand: self.translate_operand(operand)?,
                array: self.translate_operand(array)?,
            },
            ExprKind::Case { operand, branches, otherwise } => {
                self.translate_case(operand.as_deref(), branches, otherwise)?
            }
            ExprKind::InQuery { query, .. }
            | ExprKind::AnyRow { query, .. }
            | ExprKind::Exists(query)
            | ExprKind::Subquery(query)
            | ExprKind::ArrayQuery(query) => self.translate_subquery(expression, query)?,
            ExprKind::Aggregate(_) | ExprKind::Grouping(_) => {
                return Err(SqlError::internal(
                    "an aggregate call is outside the query that computes it",
                ));
            }
        };
        Ok(Scalar { kind, data_type })
    }

    fn translate_operand(&mut self, operand: &'a Expr) -> SqlResult<Box<Scalar>> {
        self.translate_expression(operand).map(Box::new)
    }

    pub(super) fn translate_list(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expr>,
    ) -> SqlResult<Vec<Scalar>> {
        expressions.into_iter().map(|expression| self.translate_expression(expression)).collect()
    }

    pub(super) fn translate_optional(
        &mut self,
        expression: &'a Option<Expr>,
    ) -> SqlResult<Option<Scalar>> {
        expression.as_ref().map(|expression| self.translate_expression(expression)).transpose()
    }

    pub(super) fn translate_conditions(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expr>,
    ) -> SqlResult<Conditions> {
        let mut conditions = Vec::new();
        for expression in expressions {
            self.translate_expression(expression)?.append_conjuncts(&mut conditions);
        }
        Ok(conditions)
    }

    fn translate_case(
        &mut self,
        operand: Option<&'a Expr>,
        branches: &'a [(Expr, Expr)],
        otherwise: &'a Expr,
    ) -> SqlResult<ScalarKind> {
        let operand = operand.map(|operand| self.translate_operand(operand)).transpose()?;
        let branches = branches.iter().map(|(test, result)| {
            Ok((self.translate_expression(test)?, self.translate_expression(result)?))
        });
        let branches = branches.collect::<SqlResult<_>>()?;
        Ok(ScalarKind::Case { operand, branches, otherwise: self.translate_operand(otherwise)? })
    }

    fn resolve_column(&mut self, column: ColumnRef) -> SqlResult<Slot> {
        let slot = *self.get_column_slot(column)?;
        Ok(self.capture_slot(ScopedSlot { slot, level: self.sources[&column.source].level }))
    }

    pub(super) fn get_column_slot(&mut self, column: ColumnRef) -> SqlResult<&mut Slot> {
        let slot = self.sources.get_mut(&column.source).and_then(|source| match column.field {
            Field::Table { index, .. } | Field::Output(index) => source.columns.get_mut(index),
            Field::Rowid => source.row_id.as_mut(),
            Field::HasConflict => source.has_conflict.as_mut(),
        });
        slot.ok_or_else(|| SqlError::internal(format!("the statement does not define {column:?}")))
    }

    fn translate_subquery(
        &mut self,
        &Expr { kind: ref usage, data_type, .. }: &'a Expr,
        query: &'a Query,
    ) -> SqlResult<ScalarKind> {
        let operands = if let ExprKind::InQuery { operands, .. } = usage {
            self.translate_list(operands)?
        } else {
            Vec::new()
        };
        if let Some(call) = self.share_subquery(query, &operands) {
            return Ok(call);
        }
        let first_nested_index = self.planner.subqueries.len();
        let operand_slots = self.create_slots(operands.iter().map(|operand| operand.data_type));
        let ((root, kind, is_correlated), closure) = self.translate_closure(|translator| {
            let (mut root, columns) = translator.translate_query(query)?;
            let is_correlated =
                translator.closures.last().is_some_and(|closure| closure.is_correlated());
            let kind = match usage {
                ExprKind::Subquery(_) => SubplanKind::Value(columns[0]),
                ExprKind::ArrayQuery(_) => SubplanKind::Array(columns[0]),
                ExprKind::AnyRow { id, test, .. } => {
                    translator.define_source(*id, columns);
                    SubplanKind::Any { test: translator.translate_expression(test)? }
                }
                ExprKind::InQuery { .. } => {
                    let read = |&slot| translator.planner.read_slot(slot);
                    let compare = |(operand, column)| {
                        Scalar::from_comparison(Comparison::Equal, read(operand), read(column))
                    };
                    SubplanKind::Any {
                        test: Scalar::from_conjuncts(
                            operand_slots.iter().zip(&columns).map(compare).collect(),
                        ),
                    }
                }
                _ => {
                    remove_irrelevant_operators(&mut root);
                    SubplanKind::Exists
                }
            };
            Ok((root, kind, is_correlated))
        })?;
        let has_volatile_test = matches!(&kind, SubplanKind::Any { test } if test.is_volatile());
        let has_volatile_rows = root.is_volatile();
        let mut nested = self.planner.subqueries[first_nested_index..].iter().flatten();
        let has_effects =
            has_volatile_test || has_volatile_rows || nested.any(|subquery| subquery.has_effects);
        let (parameters, arguments) =
            operand_slots.into_iter().zip(operands).chain(closure.bindings).unzip();
        self.planner.subqueries.push(Some(Subquery {
            parameters,
            root,
            kind,
            is_correlated,
            has_effects,
            is_shared: false,
            is_recheck: self.recheck_level.is_some(),
        }));
        // Whatever its side effects, a query that runs once gives all calls the same rows.
        let volatility = if has_volatile_test || (has_volatile_rows && is_correlated) {
            Volatility::Volatile
        } else {
            Volatility::Stable
        };
        let call =
            ScalarKind::Subplan { index: self.planner.subqueries.len() - 1, arguments, volatility };
        let call = match usage {
            ExprKind::InQuery { .. } | ExprKind::AnyRow { .. } => call,
            _ => self.store_outer_subquery(Scalar { kind: call, data_type }).kind,
        };
        self.subplan_calls.insert(query, call.clone());
        Ok(call)
    }
}

/// Removes what cannot change whether a row exists. PostgreSQL discards even volatile outputs.
fn remove_irrelevant_operators(root: &mut Logical) {
    while match &root.operator {
        Operator::Project(_) | Operator::Sort(_) | Operator::Distinct { .. } => true,
        Operator::Limit { limit: Some(limit), offset: None, .. } => {
            matches!(limit.as_constant(), Some(Value::Int(1..)))
        }
        _ => false,
    } {
        root.remove_operator();
    }
}
