//! Binding of `CALL`.

use celldb_sql_parser::ast;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::{Binder, Clause, Locate};
use crate::tree::{Expr, ExprKind, Query, Select};

impl Binder<'_> {
    /// Returns the query that computes the inputs of the procedure, and records the procedure.
    pub(super) fn bind_procedure_call(&mut self, call: &ast::FunctionCall) -> SqlResult<Query> {
        let bind = |binder: &mut Self| match binder.bind_user_routine(call, true)? {
            Some(expr) => Ok(expr),
            None => binder.bind_call(call),
        };
        let expr = self.enter_scope(Clause::Values, bind).locate(call.name.position)?;
        let function = expr.get_callee().and_then(|callee| callee.get_user_function_id());
        let function = function.map(|id| self.catalog.get_function(id)).transpose()?;
        let (Some(procedure), ExprKind::Call { arguments, .. }) =
            (function.filter(|function| function.is_procedure), expr.kind)
        else {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "{} is not a procedure", call.name)
                .with_hint("To call a function, use SELECT."));
        };
        if arguments.iter().any(Expr::has_subquery) {
            return Err(SqlError::unsupported("a subquery in an argument of CALL"));
        }
        if procedure.is_polymorphic() {
            return Err(SqlError::unsupported("calling a polymorphic procedure"));
        }
        self.findings.procedure_id = Some(procedure.id);
        let inputs = (arguments.into_iter().zip(&procedure.parameters))
            .filter_map(|(argument, parameter)| parameter.mode.is_input().then_some(argument));
        Ok(Query::from_select(Select { outputs: inputs.collect(), ..Select::default() }))
    }
}
