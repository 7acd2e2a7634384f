//! Compiles the plans of a transaction again after a schema change.

use std::cell::RefCell;
use std::sync::Arc;

use celldb_sql_catalog::Catalog;
use celldb_sql_executor::Plan;
use celldb_sql_types::{SqlError, SqlResult};

/// The arguments and the result of a call of [`Plan::recompile`].
struct Recompilation {
    old_plan: Arc<Plan>,
    catalog: Arc<Catalog>,
    new_plan: Arc<Plan>,
}

/// Caches the last recompilation, so that consecutive statements that share a plan, such as the rows
/// of a `COPY`, also share its replacement.
#[derive(Default)]
pub(super) struct PlanUpdater {
    last_recompilation: RefCell<Option<Recompilation>>,
}

impl PlanUpdater {
    /// Compiles `plan` again if the schema has changed. The client must not notice the difference.
    pub fn update_plan(&self, plan: &mut Arc<Plan>, catalog: &Arc<Catalog>) -> SqlResult<()> {
        if plan.get_catalog().get_hash() == catalog.get_hash() {
            return Ok(());
        }
        if let Some(cached) = &*self.last_recompilation.borrow()
            && Arc::ptr_eq(&cached.old_plan, plan)
            && Arc::ptr_eq(&cached.catalog, catalog)
        {
            *plan = cached.new_plan.clone();
            return Ok(());
        }
        let new_plan = plan.recompile(catalog)?;
        if new_plan.get_columns() != plan.get_columns()
            || new_plan.get_parameter_types() != plan.get_parameter_types()
        {
            return Err(SqlError::changed_result_type());
        }
        let old_plan = std::mem::replace(plan, new_plan.clone());
        let recompilation = Recompilation { old_plan, catalog: catalog.clone(), new_plan };
        self.last_recompilation.replace(Some(recompilation));
        Ok(())
    }
}
