//! The settings that bodies change: `SET` clauses, `SET` statements and `set_config`.
//!
//! A function's `search_path` is kept here, so that the most common clause copies no settings of the
//! session. Any other clause is a `SET LOCAL`, and another one at the end of the call.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use celldb_sql_catalog::{Oid, SearchPath, SessionRoles};
use celldb_sql_types::SqlResult;

use super::ProceduralState;
use crate::Host;
use crate::rows::MemoryBudget;

const SEARCH_PATH: &str = "search_path";

#[derive(Default)]
pub(crate) struct SettingState {
    /// Replaces the session's value while a function with `SET search_path` runs.
    search_path: RefCell<Option<Arc<str>>>,
    /// The id and the name of the role that replaces the current one.
    pub(super) definer: RefCell<Option<(Oid, String)>>,
    /// See [`ProceduralState::run_restricted`].
    pub(super) is_restricted: Cell<bool>,
    /// The number of running functions with `SET` clauses, and of blocks with handlers.
    scope_count: Cell<usize>,
    /// The changes of the session's settings inside those.
    changes: RefCell<(Vec<SettingChange>, MemoryBudget)>,
}

struct SettingChange {
    name: String,
    old_value: Option<String>,
    is_local: bool,
}

/// The settings at the start of a function or a block. [`SettingState::close_scope`] must follow.
pub(super) struct SettingScope {
    search_path: Option<Arc<str>>,
    change_count: usize,
}

impl SettingState {
    pub fn get_setting(&self, host: &dyn Host, name: &str) -> Option<String> {
        match &*self.search_path.borrow() {
            Some(value) if name.eq_ignore_ascii_case(SEARCH_PATH) => Some(value.to_string()),
            _ => host.get_setting(name),
        }
    }

    pub fn get_search_path(&self, host: &dyn Host) -> SearchPath {
        if let Some((id, name)) = &*self.definer.borrow() {
            let setting = self.get_setting(host, SEARCH_PATH).unwrap_or_default();
            return SearchPath::new(
                &setting,
                name,
                host.get_session_key(),
                host.get_session_roles(Some(*id)),
            );
        }
        match &*self.search_path.borrow() {
            Some(value) => host.parse_search_path(value),
            None => host.get_search_path(),
        }
    }

    fn change_session_setting(
        &self,
        host: &dyn Host,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<String> {
        if self.scope_count.get() == 0 {
            return host.set_setting(name, value, is_local);
        }
        let old_value = host.get_setting(name);
        let byte_count =
            size_of::<SettingChange>() + name.len() + old_value.as_ref().map_or(0, String::len);
        self.changes.borrow_mut().1.charge_bytes(byte_count)?;
        let new_value = host.set_setting(name, value, is_local)?;
        let name = name.to_ascii_lowercase();
        self.changes.borrow_mut().0.push(SettingChange { name, old_value, is_local });
        Ok(new_value)
    }

    pub(super) fn open_scope(&self) -> SettingScope {
        self.scope_count.update(|count| count + 1);
        let (search_path, change_count) =
            (self.search_path.borrow().clone(), self.changes.borrow().0.len());
        SettingScope { search_path, change_count }
    }

    pub(super) fn close_scope(&self) {
        self.scope_count.update(|count| count - 1);
        if self.scope_count.get() == 0 && !self.changes.borrow().0.is_empty() {
            self.changes.take();
        }
    }

    pub(super) fn roll_back_to(&self, scope: &SettingScope, host: &dyn Host) -> SqlResult<()> {
        self.search_path.replace(scope.search_path.clone());
        let changes = self.changes.borrow_mut().0.split_off(scope.change_count);
        changes.iter().rev().try_for_each(|SettingChange { name, old_value, is_local }| {
            host.set_setting(name, old_value.as_deref(), *is_local).map(drop)
        })
    }

    /// Calls `run` with the `SET` clauses `settings`, of which `search_path` is one if it is present.
    pub(super) fn run_with_clauses<T>(
        &self,
        settings: &[(String, String)],
        search_path: Option<Arc<str>>,
        host: &dyn Host,
        run: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let (scope, mut old_values) = (self.open_scope(), Vec::new());
        let has_search_path = search_path.is_some();
        if has_search_path {
            self.search_path.replace(search_path);
        }
        let mut session_settings = settings.iter().filter(|(name, _)| name != SEARCH_PATH);
        let applied = session_settings.try_for_each(|(name, value)| {
            old_values.push((name, host.get_setting(name)));
            self.change_session_setting(host, name, Some(value), true).map(drop)
        });
        let result = applied.and_then(|()| run());
        // As in PostgreSQL, a `SET` without `LOCAL` outlasts the clause.
        let is_overridden = |name: &str| {
            let changes = &self.changes.borrow().0[scope.change_count..];
            changes.iter().any(|change| !change.is_local && change.name == name)
        };
        if has_search_path && !(scope.search_path.is_some() && is_overridden(SEARCH_PATH)) {
            self.search_path.replace(scope.search_path.clone());
        }
        old_values.retain(|(name, _)| !is_overridden(name));
        let restored = old_values.iter().try_for_each(|(name, value)| {
            self.change_session_setting(host, name, value.as_deref(), true).map(drop)
        });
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
        let (settings, lowercase_name) = (&self.settings, &name.to_ascii_lowercase());
        if SessionRoles::is_checked_setting(lowercase_name) {
            let path = settings.get_search_path(host);
            let catalog = host.load_catalog()?.with_search_path(&path);
            catalog.check_role_setting(
                (lowercase_name, value),
                path.1.as_deref(),
                &host.get_database_name(),
            )?;
        }
        if SessionRoles::SETTINGS.contains(&lowercase_name.as_str()) {
            self.record_search_path_change();
        }
        if !name.eq_ignore_ascii_case(SEARCH_PATH) {
            return settings.change_session_setting(host, name, value, is_local);
        }
        self.record_search_path_change();
        if settings.search_path.borrow().is_none() {
            return settings.change_session_setting(host, name, value, is_local);
        }
        // Only the session knows the value of a reset.
        let session_value = host.get_setting(name);
        let new_value = settings.change_session_setting(host, name, value, is_local)?;
        if is_local {
            settings.change_session_setting(host, name, session_value.as_deref(), true)?;
        }
        settings.search_path.replace(Some(new_value.as_str().into()));
        Ok(new_value)
    }
}
