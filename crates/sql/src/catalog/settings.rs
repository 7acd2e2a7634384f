//! The settings that `ALTER DATABASE` stores.

use std::collections::BTreeMap;

use celldb_sql_types::CaseMapping;
use serde::{Deserialize, Serialize};

use super::{Catalog, Object, Oid};

/// Below the id of every object that a user creates.
pub(super) const SETTINGS_ID: Oid = 1;

/// The initial settings of new sessions. Keys are lowercase names, and values are normalized.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    pub values: BTreeMap<String, String>,
}

/// Unlike the other settings, it applies to open sessions too, and none can override it. It is
/// covered by the catalog's hash, so databases that differ in it share no plan.
pub const CASE_MAPPING_SETTING: &str = "celldb.case_mapping";

impl DatabaseSettings {
    pub fn get_case_mapping(&self) -> CaseMapping {
        match self.values.get(CASE_MAPPING_SETTING).map(String::as_str) {
            Some("unicode") => CaseMapping::Unicode,
            _ => CaseMapping::Ascii,
        }
    }

    /// Returns the value of `lc_ctype` that has the same case mapping in PostgreSQL.
    pub fn get_character_type(&self) -> &'static str {
        match self.get_case_mapping() {
            CaseMapping::Ascii => "C",
            CaseMapping::Unicode => "C.UTF-8",
        }
    }
}

impl Catalog {
    pub fn get_settings(&self) -> &DatabaseSettings {
        static EMPTY: DatabaseSettings = DatabaseSettings { values: BTreeMap::new() };
        match self.get_object(SETTINGS_ID) {
            Some(Object::Settings(settings)) => settings,
            _ => &EMPTY,
        }
    }
}
