//! Grouping sets and the `GROUPING` function, as a union with one aggregate query for each set.

use celldb_sql_parser::ast::{self, SetOperator};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, count_steps, sql_error};

use super::call::create_internal_call;
use super::limits::check_list_length;
use super::{Binder, Clause};
use crate::routine::internal;
use crate::tree::{
    CommonTable, Expr, Field, FromItem, Grouping, Query, QueryBody, Select, SourceId,
};

pub(super) fn is_grouping_call(expr: &Expr) -> bool {
    expr.get_callee().is_some_and(|callee| callee.get_name() == internal::GROUPING.name)
}

/// Here a key is identified by its value. PostgreSQL keeps equal `keys` apart if they refer to
/// different `outputs`, so that a set can have one without the other.
pub(super) fn check_distinct_set_keys(
    select: &ast::Select,
    keys: &[Expr],
    outputs: &[Expr],
) -> SqlResult<()> {
    let written_keys = || keys.iter().zip(&select.group_by);
    let is_ambiguous = |(key, syntax)| {
        outputs.iter().filter(|&output| output == key).count() > 1
            && written_keys().any(|(other, other_syntax)| other == key && other_syntax != syntax)
    };
    if select.grouping_sets.len() > 1 && written_keys().any(is_ambiguous) {
        return Err(SqlError::unsupported(
            "grouping sets over several outputs with the same value",
        ));
    }
    Ok(())
}

/// The columns of the union: the keys, aggregates and `GROUPING` calls that the query uses.
struct UnionColumns<'a> {
    id: SourceId,
    keys: &'a [Expr],
    input_ids: &'a [SourceId],
    values: Vec<Expr>,
}

impl UnionColumns<'_> {
    /// Makes `expr` refer to the union instead of the input.
    fn substitute(&mut self, expr: &mut Expr) -> SqlResult<()> {
        let is_input = |node: &Expr| {
            node.as_column().is_some_and(|column| self.input_ids.contains(&column.source))
        };
        if expr.is_aggregate()
            || is_grouping_call(expr)
            || self.keys.contains(expr)
            || is_input(expr)
        {
            count_steps(self.values.len())?;
            let index = self.values.iter().take_while(|value| *value != expr).count();
            let column = Expr::from_column(self.id, Field::Output(index), expr.data_type, true);
            let value = std::mem::replace(expr, column.with_type_modifier(expr.type_modifier));
            self.values.extend((index == self.values.len()).then_some(value));
            return check_list_length(self.values.len(), "a query with grouping sets");
        }
        let mut is_correlated = false;
        expr.get_query()
            .iter()
            .for_each(|query| query.visit(&mut |node| is_correlated |= is_input(node)));
        if is_correlated {
            return Err(SqlError::unsupported(
                "a correlated subquery in a query with grouping sets",
            ));
        }
        expr.get_operands_mut().into_iter().try_for_each(|operand| self.substitute(operand))
    }

    /// Returns what `value` is in the rows of the grouping set `set_keys`.
    fn specialize(&self, value: &Expr, set_keys: &[Expr]) -> SqlResult<Expr> {
        if is_grouping_call(value) {
            let arguments = value.get_operands();
            if !arguments.iter().all(|argument| self.keys.contains(argument)) {
                return Err(sql_error!(
                    GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level"
                ));
            }
            let mask = arguments
                .iter()
                .fold(0, |mask, argument| mask * 2 + i64::from(!set_keys.contains(argument)));
            return Ok(Expr::from_constant(Value::Int(mask), Type::Int4));
        }
        let is_absent = self.keys.contains(value) && !set_keys.contains(value);
        Ok(if is_absent {
            Expr::from_constant(Value::Null, value.data_type)
        } else {
            value.clone()
        })
    }
}

impl Binder<'_> {
    pub(super) fn bind_grouping_call(&mut self, keys: &[ast::Expr]) -> SqlResult<Expr> {
        const MAX_KEY_COUNT: usize = 31;
        let clause = self.get_scope().clause;
        if !matches!(clause, Clause::Projection | Clause::Having) {
            return Err(sql_error!(
                GROUPING_ERROR,
                "grouping operations are not allowed in {}",
                clause.get_name()
            ));
        }
        if keys.len() > MAX_KEY_COUNT {
            return Err(sql_error!(
                TOO_MANY_ARGUMENTS,
                "GROUPING can have at most {MAX_KEY_COUNT} arguments"
            ));
        }
        let call = create_internal_call(&internal::GROUPING, self.bind_exprs(keys)?, Type::Int4);
        let own_ids = &self.get_scope().source_ids;
        if call.references(|_| true) && !call.references(|column| own_ids.contains(&column.source))
        {
            return Err(SqlError::unsupported("GROUPING over only the columns of an outer query"));
        }
        Ok(call)
    }

    /// Groups `select` by each of `sets`, which hold indexes into `grouping.keys`.
    pub(super) fn apply_grouping_sets(
        &mut self,
        select: &mut Select,
        distinct_keys: &mut [Expr],
        grouping: Grouping,
        sets: &[Vec<usize>],
    ) -> SqlResult<()> {
        self.findings.needs_literals = true;
        let Grouping { keys, mut having } = grouping;
        let input = Select {
            from: std::mem::take(&mut select.from),
            filter: select.filter.take(),
            ..Select::default()
        };
        let input_ids: Vec<_> =
            input.from.iter().flat_map(FromItem::get_leaves).filter_map(FromItem::get_id).collect();
        let mut columns = UnionColumns {
            id: self.allocate_source_id(),
            keys: &keys,
            input_ids: &input_ids,
            values: Vec::new(),
        };
        for expr in select.get_projection_mut().chain(distinct_keys).chain(&mut having) {
            columns.substitute(expr)?;
        }
        let mut operands = Vec::new();
        let input_query = Query::from_select(input.clone());
        let shared_input = (input_query.is_volatile() || self.has_limit(&input_query))
            .then(|| (self.allocate_source_id(), self.allocate_source_id()));
        // SQLite would compute a correlated input again for each set.
        if sets.len() > 1
            && input_query.is_volatile()
            && self.has_effects(&input_query)
            && !input_query.find_outer_references().columns.is_empty()
        {
            return Err(SqlError::unsupported(
                "a function with side effects below correlated grouping sets",
            ));
        }
        let mut input_columns = Vec::new();
        for set in sets {
            let keys: Vec<_> = set.iter().map(|&index| keys[index].clone()).collect();
            let outputs = columns
                .values
                .iter()
                .map(|value| columns.specialize(value, &keys))
                .collect::<SqlResult<_>>()?;
            let grouping = Some(Grouping { keys, having: None });
            let mut operand = Select { outputs, grouping, ..Select::default() };
            if let Some((id, common_table_id)) = shared_input {
                operand.replace_columns(&mut |expr| {
                    if expr.as_column().is_some_and(|column| input_ids.contains(&column.source)) {
                        let index =
                            input_columns.iter().take_while(|column| *column != expr).count();
                        let column =
                            Expr::from_column(id, Field::Output(index), expr.data_type, true);
                        let input_column =
                            std::mem::replace(expr, column.with_type(expr.get_type()));
                        input_columns
                            .extend((index == input_columns.len()).then_some(input_column));
                    }
                });
                operand.from = vec![FromItem::CommonTable { id, common_table_id }];
            } else {
                (operand.from, operand.filter) = (input.from.clone(), input.filter.clone());
            }
            let operand = Query::from_select(operand);
            if operand.is_volatile() {
                return Err(SqlError::unsupported(
                    "a volatile function in an aggregate over grouping sets",
                ));
            }
            self.count_copy(&operand)?;
            operands.push(operand);
        }
        let result_columns = operands[0].columns.clone();
        let body = QueryBody::SetOperation { operator: SetOperator::Union, is_all: true, operands };
        // All sets read one evaluation of the input.
        let common_table = shared_input.map(|(_, id)| {
            let query = self.share_volatile_query(Query::from_select(Select {
                outputs: input_columns,
                ..input
            }));
            CommonTable { id, query, is_materialized: Some(true) }
        });
        let query = Box::new(Query {
            common_tables: Vec::from_iter(common_table),
            body,
            columns: result_columns,
        });
        select.from = vec![FromItem::Subquery { id: columns.id, query }];
        select.filter = having;
        Ok(())
    }
}
