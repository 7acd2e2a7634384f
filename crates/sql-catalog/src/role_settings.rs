//! The two levels of a role's settings, in the one map that every release stores.
//!
//! [`Role::settings`] has the value that applies under each name. A value that was set without
//! `IN DATABASE` is also stored under a prefixed name, so that it outlasts `IN DATABASE ... RESET`.

use std::collections::BTreeMap;

use crate::Role;

/// A role can have no setting of its own with `celldb.`.
const GENERAL_PREFIX: &str = "celldb.general.";

impl Role {
    /// Returns the values that apply.
    pub fn list_settings(&self) -> impl Iterator<Item = (&String, &String)> {
        self.settings.iter().filter(|(name, _)| !name.starts_with(GENERAL_PREFIX))
    }

    /// Removes the copies of the values that were set without `IN DATABASE`, and returns them.
    pub fn take_general_settings(&mut self) -> BTreeMap<String, String> {
        let entries = self.settings.extract_if(.., |name, _| name.starts_with(GENERAL_PREFIX));
        entries.map(|(name, value)| (name[GENERAL_PREFIX.len()..].to_owned(), value)).collect()
    }

    /// Stores `values`, each of which applies unless its name has another value.
    pub fn put_general_settings(&mut self, values: BTreeMap<String, String>) {
        for (name, value) in values {
            self.settings.insert(format!("{GENERAL_PREFIX}{name}"), value.clone());
            self.settings.entry(name).or_insert(value);
        }
    }
}
