//! The settings that bodies change: `SET` clauses, `SET` statements and `set_config`.
//!
//! A function's `search_path` is kept here, so that the most common clause copies no settings of the
//! session. Any other clause is a `SET LOCAL`. Changes are undone only from a saved copy.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_catalog::{Definer, OWNER_ROLE_ID, SearchPath, SessionRoles};
use celldb_sql_types::SqlResult;

use super::ProceduralState;
use crate::rows::MemoryBudget;
use crate::{Host, SavedSettings};

const SEARCH_PATH: &str = "search_path";

type ChargedCopy = Rc<(Rc<dyn SavedSettings>, MemoryBudget)>;

#[derive(Default)]
pub(crate) struct SettingState {
    /// Replaces the session's value while a function with `SET search_path` runs.
    search_path: RefCell<Option<Arc<str>>>,
    /// The number of assignments of `search_path` without `LOCAL`.
    search_path_change_count: Cell<u64>,
    /// Replaces the current role.
    pub(super) definer: Cell<Option<Definer>>,
    /// See [`ProceduralState::run_restricted`].
    pub(super) is_restricted: Cell<bool>,
    /// For each running function with `SET` clauses and each block with handlers, the session's
    /// settings at its start. They are copied at the first change.
    copies: RefCell<Vec<Option<ChargedCopy>>>,
}

/// The settings at the start of a function or a block. [`SettingState::close_scope`] must follow.
pub(super) struct SettingScope {
    search_path: Option<Arc<str>>,
    search_path_change_count: u64,
    definer: Option<Definer>,
    copy_index: usize,
}

impl SettingState {
    pub fn get_setting(&self, host: &dyn Host, name: &str) -> Option<String> {
        match &*self.search_path.borrow() {
            Some(value) if name.eq_ignore_ascii_case(SEARCH_PATH) => Some(value.to_string()),
            _ => host.get_setting(name),
        }
    }

    pub fn get_search_path(&self, host: &dyn Host) -> SearchPath {
        match self.get_setting(host, SEARCH_PATH) {
            Some(setting) => host.parse_search_path(&setting, self.definer.get()),
            None if self.definer.get().is_some() => host.parse_search_path("", self.definer.get()),
            None => SearchPath::default(),
        }
    }

    /// Gives each open scope that has none a copy of the session's settings.
    fn save_copy(&self, host: &dyn Host) -> SqlResult<()> {
        if self.copies.borrow().last().is_none_or(Option::is_some) {
            return Ok(());
        }
        let (settings, mut memory) = (host.save_settings()?, MemoryBudget::default());
        memory.charge_bytes(settings.measure_bytes())?;
        let (copy, mut copies) = (Rc::new((settings, memory)), self.copies.borrow_mut());
        for entry in copies.iter_mut().rev().take_while(|entry| entry.is_none()) {
            *entry = Some(Rc::clone(&copy));
        }
        Ok(())
    }

    /// Checks the privilege to assign the lowercase setting `name`, and returns its new value.
    fn change_session_setting(
        &self,
        host: &dyn Host,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<String> {
        let mut id_setting = None;
        if SessionRoles::is_checked_setting(name) {
            let (path, owner_name) = (self.get_search_path(host), host.get_database_name());
            let catalog = host.load_catalog()?.with_search_path(&path);
            id_setting =
                catalog.check_role_setting((name, value), path.1.as_deref(), &owner_name)?;
        }
        self.save_copy(host)?;
        let new_value = host.set_setting(name, value, is_local)?;
        if let Some((id_name, id)) = id_setting {
            host.set_setting(id_name, Some(&id), is_local)?;
        }
        if name == "row_security" {
            if self.definer.get().is_some_and(|definer| definer.id != OWNER_ROLE_ID) {
                host.set_setting(SessionRoles::FOREIGN_ROW_SECURITY_SETTING, Some("on"), is_local)?;
            }
            // A reset returns to the value with which the caller has logged in.
            let has_set_row_security = value.is_some();
            self.definer.update(|definer| Some(Definer { has_set_row_security, ..definer? }));
        }
        Ok(new_value)
    }

    pub(super) fn open_scope(&self) -> SettingScope {
        let mut copies = self.copies.borrow_mut();
        copies.push(None);
        SettingScope {
            search_path: self.search_path.borrow().clone(),
            search_path_change_count: self.search_path_change_count.get(),
            definer: self.definer.get(),
            copy_index: copies.len() - 1,
        }
    }

    pub(super) fn close_scope(&self) {
        self.copies.borrow_mut().pop();
    }

    fn find_copy(&self, scope: &SettingScope) -> Option<Rc<dyn SavedSettings>> {
        self.copies.borrow()[scope.copy_index].as_ref().map(|copy| Rc::clone(&copy.0))
    }

    pub(super) fn roll_back_to(&self, scope: &SettingScope) {
        self.search_path.replace(scope.search_path.clone());
        self.search_path_change_count.set(scope.search_path_change_count);
        self.definer.set(scope.definer);
        self.find_copy(scope).inspect(|copy| copy.roll_back());
    }

    /// Calls `run` with the `SET` clauses `settings`, of which `search_path` is one if it is present.
    pub(super) fn run_with_clauses<T>(
        &self,
        settings: &[(String, String)],
        search_path: Option<Arc<str>>,
        host: &dyn Host,
        run: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let scope = self.open_scope();
        let has_search_path = search_path.is_some();
        if has_search_path {
            self.search_path.replace(search_path);
        }
        let clauses = || settings.iter().filter(|(name, _)| name != SEARCH_PATH);
        let applied = clauses().try_for_each(|(name, value)| {
            self.change_session_setting(host, name, Some(value), true).map(drop)
        });
        let result = applied.and_then(|()| run());
        // As in PostgreSQL, a `SET` without `LOCAL` outlasts the clause.
        let is_overridden = self.search_path_change_count.get() != scope.search_path_change_count;
        if has_search_path && !(scope.search_path.is_some() && is_overridden) {
            self.search_path.replace(scope.search_path.clone());
        }
        if clauses().any(|(name, _)| name == "row_security") {
            self.definer.set(scope.definer);
        }
        let restored = (self.find_copy(&scope))
            .map_or(Ok(()), |copy| clauses().try_for_each(|(name, _)| copy.end_clause(name)));
        self.close_scope();
        result.and_then(|output| restored.map(|()| output))
    }
}

impl ProceduralState {
    /// Implements `SET` and `set_config`, and returns the new value.
    pub(crate) fn set_setting(
        &self,
        host: &dyn Host,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<String> {
        self.check_unrestricted("change a setting")?;
        let (settings, name) = (&self.settings, &*name.to_ascii_lowercase());
        if name == SEARCH_PATH || SessionRoles::SETTINGS.contains(&name) {
            self.record_search_path_change();
        }
        if name != SEARCH_PATH || settings.search_path.borrow().is_none() {
            return settings.change_session_setting(host, name, value, is_local);
        }
        // Only the session can normalize the value, and knows that of a reset.
        let saved = host.save_settings()?;
        let new_value = settings.change_session_setting(host, name, value, is_local)?;
        match is_local {
            true => saved.restore(),
            false => settings.search_path_change_count.update(|count| count + 1),
        }
        settings.search_path.replace(Some(new_value.as_str().into()));
        Ok(new_value)
    }
}
