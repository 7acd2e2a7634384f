//! Code that runs with the privileges of its owner: `SECURITY DEFINER` functions, referential
//! actions and the refresh of a materialized view.

use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Definer, Function, FunctionResult, Oid, SessionRoles};
use celldb_sql_parser::ast::{Privileges, SecurityOption};
use celldb_sql_types::{SqlResult, sql_error};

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
        let outer_definer = self.settings.definer.get();
        let same_definer = outer_definer.filter(|definer| definer.id == role_id);
        let definer = same_definer.or(Some(Definer { id: role_id, has_set_row_security: false }));
        self.settings.definer.set(definer);
        let own_catalog = catalog.replace_role(host.get_session_roles(definer).as_ref());
        let result = run(own_catalog.map(Arc::new).as_ref().unwrap_or(catalog));
        self.settings.definer.set(outer_definer);
        result
    }

    /// Like [`Self::run_as_role`]. Another role's code must leave nothing behind, such as a deferred
    /// trigger or a setting, that would later act with the privileges of the current one.
    pub(crate) fn run_restricted<T>(
        &self,
        role_id: Oid,
        catalog: &Arc<Catalog>,
        host: &dyn Host,
        run: impl FnOnce(&Arc<Catalog>) -> T,
    ) -> T {
        let was_restricted = self.settings.is_restricted.get();
        self.settings.is_restricted.set(was_restricted || role_id != catalog.get_role_id());
        let result = self.run_as_role(role_id, catalog, host, run);
        self.settings.is_restricted.set(was_restricted);
        result
    }

    /// Fails inside [`Self::run_restricted`]. `action` is for the message.
    pub(super) fn check_unrestricted(&self, action: &str) -> SqlResult<()> {
        match self.settings.is_restricted.get() {
            true => Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "cannot {action} within security-restricted operation"
            )),
            false => Ok(()),
        }
    }
}

impl Interpreter<'_> {
    pub(super) fn is_definer(&self, function: &Function) -> bool {
        self.caller.catalog.has_security_option(function.id, SecurityOption::Definer)
    }

    /// Covers the calls that no statement has bound: those of DDL, and the steps of an aggregate.
    fn check_execution(&self, function: &Function) -> SqlResult<()> {
        let catalog = self.caller.catalog;
        let is_exempt = catalog.is_unrestricted()
            || function.result == FunctionResult::Trigger
            || catalog.find_security(function.id).is_none_or(|security| security.acl.is_none());
        if is_exempt { Ok(()) } else { catalog.check_privilege(function.id, Privileges::EXECUTE) }
    }

    /// Calls `run`, which runs the body of `function`, with the role that the function asks for.
    pub(super) fn run_with_role<T>(
        &mut self,
        function: &Function,
        run: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.check_execution(function)?;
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
