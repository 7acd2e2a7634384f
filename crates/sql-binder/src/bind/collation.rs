//! `COLLATE`.
//!
//! Every supported collation compares bytes, so expressions do not track theirs. But `"C"` would
//! also override a database's Unicode case mapping, so that combination is refused.

use celldb_sql_parser::ast::{self, Collation, ExprKind as Syntax};
use celldb_sql_types::{CaseMapping, Category, SqlError, SqlResult, sql_error};

use super::Binder;
use crate::tree::Expr;

impl Binder<'_> {
    pub(super) fn bind_collate(
        &mut self,
        operand: &ast::Expr,
        collation: Collation,
    ) -> SqlResult<Expr> {
        let operand = self.bind_expr(operand)?;
        self.overrides_case_mapping |= collation == Collation::Ascii
            && self.catalog.get_settings().get_case_mapping() == CaseMapping::Unicode;
        let data_type = operand.data_type;
        match data_type.get_element_type().unwrap_or(data_type).get_category() {
            Category::String | Category::Unknown => Ok(operand),
            _ => Err(sql_error!(
                DATATYPE_MISMATCH,
                "collations are not supported by type {data_type}"
            )),
        }
    }

    /// Called after `syntax` has been bound. Only an earlier `COLLATE` can apply to its operands.
    pub(super) fn check_case_mapping(&self, syntax: &Syntax) -> SqlResult<()> {
        if self.overrides_case_mapping && uses_case_mapping(syntax) {
            return Err(SqlError::unsupported(
                "COLLATE \"C\" before case conversion or pattern matching with Unicode case mapping",
            ));
        }
        Ok(())
    }
}

fn uses_case_mapping(syntax: &Syntax) -> bool {
    match syntax {
        Syntax::Binary { operator, .. }
        | Syntax::QuantifiedArray { operator, .. }
        | Syntax::QuantifiedQuery { operator, .. } => {
            matches!(operator.trim_start_matches('!'), "~" | "~*" | "~~*")
        }
        Syntax::Function(call) => {
            let name = call.name.name.as_str();
            name.starts_with("regexp_")
                || matches!(name, "lower" | "upper" | "initcap" | "substring")
        }
        _ => false,
    }
}
