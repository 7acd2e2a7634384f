//! Code that runs with the privileges of its owner: `SECURITY DEFINER` functions, referential
//! actions and the refresh of a materialized view.

use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Function, Oid, SessionRoles};
use celldb_sql_parser::ast::SecurityOption;
use celldb_sql_types::SqlResult;

use super::{Interpreter, ProceduralState};
use crate::Host;

impl ProceduralState {
    /// Calls `run` with the role `role_id`, and passes it `catalog` for that role.
    pub(crate) fn run_as_role<T>(
        &self,
        role_id: Oid,
        catalog: &Arc<Catalog>,
        host: &dyn Host,
        run: impl FnOnce(&Arc<Catalog>) -> T,
    ) -> T {
        if catalog.is_unrestricted() {
            return run(catalog);
        }
        let name = catalog.format_role_name(role_id, &host.get_database_name());
        let outer_definer = self.settings.definer.replace(Some((role_id, name)));
        let own_catalog = catalog.replace_role(host.get_session_roles(Some(role_id)).as_ref());
        let result = run(own_catalog.map(Arc::new).as_ref().unwrap_or(catalog));
        self.settings.definer.replace(outer_definer);
        result
    }
}

impl Interpreter<'_> {
    pub(super) fn is_definer(&self, function: &Function) -> bool {
        self.caller.catalog.has_security_option(function.id, SecurityOption::Definer)
    }

    /// Calls `run`, which runs the body of `function`, with the role that the function asks for.
    pub(super) fn run_with_role<T>(
        &mut self,
        function: &Function,
        run: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let is_role_setting = |(name, _): &(String, _)| SessionRoles::SETTINGS.contains(&&**name);
        let is_definer = self.is_definer(function);
        if !is_definer && !function.settings.iter().any(is_role_setting) {
            return run(self);
        }
        // Each running call derives its catalog again before its next statement.
        let (state, caller) = (self.get_state(), self.caller);
        state.record_search_path_change();
        let result = match is_definer {
            true => {
                let owner_id = caller.catalog.get_owner_id(function.id);
                state.run_as_role(owner_id, caller.catalog, caller.host, |_| run(self))
            }
            false => run(self),
        };
        state.record_search_path_change();
        result
    }
}
