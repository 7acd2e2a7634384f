//! The bodies of functions in the language `sql` that can replace their calls, by PostgreSQL's rules.
//!
//! A body that does not bind is not inlined, so its error is reported only by a call.

use std::mem::{replace, take};

use celldb_sql_catalog::{
    Catalog, Function, FunctionResult, ResultColumn, TypeDescriptor, ValueType,
};
use celldb_sql_parser::ast::procedural::NamePriority;
use celldb_sql_types::{CastContext, NO_TYPMOD, Type, Volatility};

use super::{Binder, Parameters, Shape, Variable};
use crate::routine::Callee;
use crate::tree::{Expr, ExprKind, Query, Select, SourceId, Step};

/// No more bodies are added to a statement of this size.
const MAX_NODE_COUNT: usize = 20_000;
const MAX_NESTED_FUNCTION_COUNT: usize = 8;

/// Returns the expression that `function` computes. Its parameters are the arguments of a call.
pub fn bind_function_expression(function: &Function, catalog: &Catalog) -> Option<Expr> {
    let FunctionResult::Value(ValueType::Scalar(result_type)) = function.result else {
        return None;
    };
    if function.returns_set || matches!(result_type, Type::Void | Type::Record) {
        return None;
    }
    let mut binder = Binder::new(catalog, Parameters::default());
    let query = binder.bind_function_body(function)?;
    let select = query.as_select().filter(|_| query.common_tables.is_empty())?;
    let [output] = &select.outputs[..] else { return None };
    let needs_operator = |node: &Expr| {
        matches!(node.kind, ExprKind::Aggregate(_))
            || node.is_set_call()
            || node.get_query().is_some()
    };
    if *select != (Select { outputs: select.outputs.clone(), ..Select::default() })
        || output.contains(&needs_operator)
    {
        return None;
    }
    let value =
        binder.cast(output.clone(), result_type, NO_TYPMOD, CastContext::Assignment).ok()?;
    (value.get_volatility() <= function.volatility && binder.findings.denial.is_none())
        .then_some(value)
}

impl Binder<'_> {
    /// Records the query that can replace the `FROM` item `id`, which calls `function`.
    pub(super) fn record_function_query(
        &mut self,
        id: SourceId,
        function: &Function,
        callee: &Callee,
        arguments: &[Expr],
    ) {
        if self.function_queries.is_none()
            || !function.returns_set
            || function.is_strict
            || function.volatility == Volatility::Volatile
            || arguments.iter().any(|argument| argument.is_volatile() || argument.has_subquery())
            || self.get_node_count() > MAX_NODE_COUNT
            || self.inlined_function_ids.len() == MAX_NESTED_FUNCTION_COUNT
            || self.inlined_function_ids.contains(&function.id)
        {
            return;
        }
        let query = self.bind_function_body(function);
        let mut declared_types =
            Vec::from_iter(function.get_columns(self.catalog).iter().map(ResultColumn::get_type));
        if let FunctionResult::Value(domain @ ValueType::Domain(..)) = function.result {
            declared_types = vec![domain.describe(self.catalog)];
        }
        // Only a call applies the modifiers and the domains of the declared result.
        let needs_conversion = |(declared, column): (&TypeDescriptor, &ResultColumn)| {
            (declared.type_modifier != NO_TYPMOD || declared.nominal_oid.is_some())
                && *declared != column.get_type()
        };
        let is_equivalent = |query: &Query| {
            query.get_column_types() == callee.result_types
                && !declared_types.iter().zip(&query.columns).any(needs_conversion)
                && !query.is_volatile()
        };
        if let Some(query) = query.filter(is_equivalent) {
            self.function_queries.get_or_insert_default().insert(id, query);
        }
    }

    fn bind_function_body(&mut self, function: &Function) -> Option<Query> {
        let body = &function.body;
        let is_plain = body.tree.name_priority == NamePriority::SqlFunction
            && !body.tree.writes_rows
            && !self
                .catalog
                .has_security_option(function.id, celldb_sql_parser::ast::SecurityOption::Definer)
            && function.settings.is_empty();
        let statement = &body.find_query().filter(|_| is_plain)?.statement;
        let (mut variables, mut types) = (Vec::new(), Vec::new());
        let qualifier = Some(function.name.as_str().into());
        for (first_index, input) in function.get_inputs().enumerate() {
            let ValueType::Scalar(data_type) = input.value_type else { return None };
            types.push(data_type);
            variables.push(Variable {
                name: input.name.clone(),
                qualifier: Option::clone(&qualifier),
                shape: Shape::Scalar(input.value_type.describe(self.catalog)),
                first_index,
                is_constant: false,
                is_not_null: false,
            });
        }
        let outer = (
            replace(&mut self.parameters, Parameters::new(&types)),
            take(&mut self.modifying_tables),
            take(&mut self.row_parameters),
            take(&mut self.row_array_parameters),
            take(&mut self.findings.eager_calls),
            self.function_queries.take(),
        );
        self.inlined_function_ids.push(function.id);
        // Even inside a view, a body has the privileges of the current role.
        let outer_role_id = self.access.role_id.replace(self.catalog.get_role_id());
        let result = self.bind_definition(&body.bindings.clone().unwrap_or_default(), |binder| {
            let bound = binder.descend(|binder| {
                binder.bind_with_variables(statement, &variables, NamePriority::SqlFunction)
            })?;
            binder.parameters.check_declared(types.len())?;
            Ok((!binder.findings.usage.has_time_literals).then_some(bound))
        });
        self.inlined_function_ids.pop();
        self.access.role_id = outer_role_id;
        (
            self.parameters,
            self.modifying_tables,
            self.row_parameters,
            self.row_array_parameters,
            self.findings.eager_calls,
            self.function_queries,
        ) = outer;
        let bound = result.ok()??;
        let Step::Query(mut query) = bound.main else { return None };
        query.common_tables.splice(..0, bound.common_tables);
        self.function_queries.get_or_insert_default().extend(bound.function_queries);
        Some(query)
    }
}
