//! The parts of a function in the language `sql` that PostgreSQL leaves unevaluated.

use celldb_sql_parser::ast::procedural::{Command, Instruction};
use celldb_sql_parser::ast::{self, ExprKind, Language, QueryBody, Select, SelectItem, Statement};

use super::{Checker, Mismatch};
use crate::catalog::Function;
use crate::routine::{Callee, has_side_effect};
use crate::tree::Expr;

impl Checker<'_, '_> {
    /// Returns the mismatch of `argument`, which has the position `index` in a call of `callee`.
    pub(super) fn find_argument_mismatch(
        &self,
        callee: &Callee,
        index: usize,
        argument: &Expr,
    ) -> Option<Mismatch> {
        let function = self.binder.find_user_function(callee)?;
        Mismatch::in_every_plan("in an argument that a function in SQL may not use").filter(|_| {
            self.binder.has_effectful_call(argument) && may_skip_argument(function, index)
        })
    }

    /// Returns whether the set-returning `callee` may have side effects for each of its rows, which
    /// PostgreSQL computes one at a time in a select list.
    pub(super) fn has_lazy_effects(&self, callee: &Callee) -> bool {
        let Some(function) = self.binder.find_user_function(callee) else { return false };
        let body = &function.body;
        let ends_with_query = matches!(body.tree.block.instructions.last(),
            Some(Instruction::ReturnQuery(Command::Static(last))) if matches!(last.statement, Statement::Query(_)));
        let mut called_functions = self.binder.catalog.list_called_functions(function);
        body.language == Language::Sql
            && ends_with_query
            && (self.binder.catalog.may_reach_word(function, has_side_effect)
                || called_functions.any(|called| self.binder.may_have_side_effects(called)))
    }
}

/// Returns whether PostgreSQL inlines `function`, so that its argument `index` may not be evaluated.
fn may_skip_argument(function: &Function, index: usize) -> bool {
    let (Some(mut expr), Some(input)) =
        (find_inlined_expression(function).cloned(), function.get_inputs().nth(index))
    else {
        return false;
    };
    let is_use = |node: &ast::Expr| match &node.kind {
        ExprKind::Parameter(number) => usize::from(*number) == index + 1,
        ExprKind::Column { table, name } => {
            *name == input.name || table.as_ref().is_some_and(|table| table.name == input.name)
        }
        _ => false,
    };
    let (mut use_count, mut has_subquery) = (0, false);
    expr.visit_mut(&mut |node| {
        use_count += usize::from(is_use(node));
        has_subquery |= matches!(
            node.kind,
            ExprKind::Exists(_)
                | ExprKind::Subquery(_)
                | ExprKind::ArrayQuery(_)
                | ExprKind::QuantifiedQuery { .. }
        );
    });
    // A subquery, or a volatile argument that is used twice, prevents inlining.
    !has_subquery && use_count <= 1 && !is_always_evaluated(&mut expr, &is_use)
}

/// Returns the body of `function` if it is `SELECT expression`. PostgreSQL inlines a strict function
/// only if that evaluates all arguments.
fn find_inlined_expression(function: &Function) -> Option<&ast::Expr> {
    let Statement::Query(query) = &function.body.find_query()?.statement else { return None };
    let QueryBody::Select(select) = &query.body else { return None };
    let [SelectItem::Expr { expr, .. }] = &select.items[..] else { return None };
    let bare_select = Select { items: select.items.clone(), ..Select::default() };
    let is_inlined = function.body.language == Language::Sql
        && !(function.returns_set || function.is_strict || function.search_path.is_some())
        && **query == QueryBody::Select(Box::new(bare_select)).into();
    is_inlined.then_some(expr)
}

/// Returns whether each evaluation of `expr` evaluates a node for which `is_match` holds.
fn is_always_evaluated(expr: &mut ast::Expr, is_match: &dyn Fn(&ast::Expr) -> bool) -> bool {
    let operand_count = match expr.kind {
        ExprKind::Case { .. }
        | ExprKind::Coalesce(_)
        | ExprKind::And(_)
        | ExprKind::Or(_)
        | ExprKind::InList { .. } => 1,
        ExprKind::Between { .. } => 2,
        _ => usize::MAX,
    };
    is_match(expr)
        || (expr.get_operands_mut().into_iter().take(operand_count))
            .any(|operand| is_always_evaluated(operand, is_match))
}
