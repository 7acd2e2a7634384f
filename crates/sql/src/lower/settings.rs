//! Outputs that read a setting in a query that changes one.
//!
//! SQLite computes a `STABLE` call without columns once, and PostgreSQL for each row.

use std::rc::Rc;

use celldb_sql_types::Volatility;

use super::Writer;
use crate::catalog::{Catalog, Function, Table};
use crate::routine::Callee;
use crate::tree::{Expr, ExprKind, Query, QueryBody, Select};

fn find_function<'c>(callee: &Callee, catalog: &'c Catalog) -> Option<&'c Function> {
    catalog.get_function(callee.get_user_function_id()?).ok()
}

pub(super) fn may_change_setting(callee: &Callee, catalog: &Catalog) -> bool {
    callee.get_name() == "set_config"
        || find_function(callee, catalog)
            .is_some_and(|function| catalog.may_reach_word(function, |word| word == "set_config"))
}

fn reads_setting(callee: &Callee, catalog: &Catalog) -> bool {
    callee.get_name() == "current_setting"
        || find_function(callee, catalog).is_some_and(|function| catalog.has_setting_read(function))
}

fn mark_setting_reads(expr: &mut Expr, catalog: &Catalog) {
    if let ExprKind::Call { callee, .. } = &mut expr.kind
        && callee.volatility == Volatility::Stable
        && reads_setting(callee, catalog)
    {
        Rc::make_mut(callee).volatility = Volatility::Volatile;
    }
    expr.get_operands_mut().into_iter().for_each(|operand| mark_setting_reads(operand, catalog));
}

/// Marks the reads of settings in the outputs of `source` volatile, if a `BEFORE` row trigger of its
/// target `table` may change one. The check of call order then sees a read for each row.
pub(crate) fn repeat_reads_for_triggers(source: &mut Query, table: &Table, catalog: &Catalog) {
    let may_change_setting = (catalog.get_triggers())
        .filter(|trigger| trigger.table_id == table.id && trigger.is_before && trigger.is_per_row)
        .filter_map(|trigger| catalog.get_function(trigger.function_id).ok())
        .any(|function| catalog.may_reach_word(function, |word| word == "set_config"));
    if let QueryBody::Select(select) = &mut source.body
        && may_change_setting
        && select.grouping.is_none()
        && !select.is_distinct
        && select.order_by.is_empty()
    {
        select.outputs.iter_mut().for_each(|output| mark_setting_reads(output, catalog));
    }
}

impl Writer<'_> {
    /// Returns `select` with the reads of settings in its outputs marked volatile, if that is needed.
    pub(super) fn repeat_setting_reads(&self, select: &Select) -> Option<Select> {
        let mut marked = self.changes_setting.then(|| select.clone())?;
        marked.outputs.iter_mut().for_each(|output| mark_setting_reads(output, self.catalog));
        Some(marked)
    }
}
