//! Replaces calls of functions in the language `sql` with their bodies.

use celldb_sql_binder::bind::bind_function_expression;
use celldb_sql_binder::tree::{Expr, Query};
use celldb_sql_types::{SqlResult, Type};

use super::{Relation, Translator};
use crate::plan::{Callee, Scalar, ScalarKind};

/// Also ends the expansion of a recursive function.
const MAX_DEPTH: usize = 6;
/// The work that binding a body counts as.
const BINDING_WORK: usize = 50;
/// An argument that the body reads several times is evaluated that often, so it must be cheap.
const MAX_REPEATED_NODE_COUNT: usize = 20;

impl<'a> Translator<'a, '_> {
    pub(super) fn translate_function_query(
        &mut self,
        query: &'a Query,
        arguments: &'a [Expr],
    ) -> SqlResult<Relation> {
        self.function_arguments.push(arguments);
        let (mut tree, mut columns) = self.translate_query(query)?;
        self.function_arguments.pop();
        // Without `WITH ORDINALITY`, the row number only tells that the row exists.
        let row_number = self.planner.create_slot(Type::Int8);
        tree.add_projection(vec![(row_number, Scalar::from_integer(1))]);
        columns.push(row_number);
        Ok((tree, columns))
    }

    pub(super) fn translate_parameter(
        &mut self,
        index: usize,
        data_type: Type,
    ) -> SqlResult<Scalar> {
        let Some(arguments) = self.function_arguments.pop() else {
            return Ok(Scalar { kind: ScalarKind::Parameter(index), data_type });
        };
        let value = self.translate_expression(&arguments[index])?;
        self.function_arguments.push(arguments);
        Ok(value.with_type(data_type))
    }

    /// Returns the value of a call without the call, if that has the same effects.
    pub(super) fn inline_call(
        &mut self,
        callee: &Callee,
        arguments: &[Scalar],
    ) -> SqlResult<Option<Scalar>> {
        let catalog = self.planner.request.catalog;
        let Some(function) = &callee.find_user_function(catalog) else { return Ok(None) };
        if self.inlining_depth == MAX_DEPTH
            || arguments.iter().any(Scalar::is_volatile)
            || !self.planner.reserve_work(BINDING_WORK)
        {
            return Ok(None);
        }
        let Some(body) = bind_function_expression(function, catalog) else { return Ok(None) };
        let mut is_recursive = false;
        body.visit(&mut |node| {
            is_recursive |=
                node.get_callee().and_then(Callee::get_user_function_id) == Some(function.id)
        });
        if is_recursive {
            return Ok(None);
        }
        let inlining_depth = self.inlining_depth + 1;
        let mut value = Translator { inlining_depth, ..Translator::new(self.planner) }
            .translate_expression(&body)?;
        for (index, argument) in arguments.iter().enumerate() {
            let is_parameter = |node: &Scalar| node.kind == ScalarKind::Parameter(index);
            let mut use_count = 0;
            value.visit_nodes(&mut |node| use_count += usize::from(is_parameter(node)));
            let is_cheap =
                !argument.may_read_tables() && argument.count_nodes() <= MAX_REPEATED_NODE_COUNT;
            // A strict function has no effect for a null argument.
            let keeps_strictness =
                !function.is_strict || (value.propagates_null(&is_parameter) && is_strict(&value));
            if !keeps_strictness || (use_count != 1 && !is_cheap) {
                return Ok(None);
            }
        }
        if !value.is_copyable() {
            return Ok(None);
        }
        replace_parameters(&mut value, arguments);
        Ok(Some(value))
    }
}

fn is_strict(value: &Scalar) -> bool {
    !value.contains(&|node| match &node.kind {
        ScalarKind::Call { callee, .. } => !callee.is_strict() || callee.is_volatile(),
        kind => !matches!(
            kind,
            ScalarKind::Constant(_)
                | ScalarKind::Parameter(_)
                | ScalarKind::Compare { .. }
                | ScalarKind::Not(_)
        ),
    })
}

fn replace_parameters(value: &mut Scalar, arguments: &[Scalar]) {
    match value.kind {
        ScalarKind::Parameter(index) => {
            *value = arguments[index].clone().with_type(value.data_type)
        }
        _ => value.visit_operands_mut(&mut |operand| replace_parameters(operand, arguments)),
    }
}
