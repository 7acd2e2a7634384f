//! The settings that `ALTER DATABASE` stores.

use std::collections::BTreeMap;

pub use celldb_sql_parser::ast::CONNECTION_LIMIT_SETTING;
use celldb_sql_types::CaseMapping;
use serde::{Deserialize, Serialize};

use super::{Catalog, Object, Oid};

/// Below the id of every object that a user creates.
pub(crate) const SETTINGS_ID: Oid = 1;

/// The initial settings of new sessions. Keys are lowercase names, and values are normalized.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    pub values: BTreeMap<String, String>,
    /// The dropped partitions whose trees have not been freed yet.
    #[serde(skip)]
    pub discarded_table_ids: Vec<Oid>,
}

/// Unlike the other settings, it applies to open sessions too, and none can override it. It is
/// covered by the catalog's hash, so databases that differ in it share no plan.
pub const CASE_MAPPING_SETTING: &str = "celldb.case_mapping";

/// The schema that `$user` stands for in the owner's search paths. That of the read-only user has the
/// suffix of its name. A copy under another name so keeps the schemas of its source.
pub const USER_SCHEMA_SETTING: &str = "celldb.user_schema";

/// Added to the result of `txid_current`, so that a copy continues after the ids of its source.
const TRANSACTION_ID_SETTING: &str = "celldb.transaction_id_offset";

/// A replication slot that retains more is lost.
pub const MAX_SLOT_LAG_SETTING: &str = "celldb.max_slot_lag_mib";
const DEFAULT_MAX_SLOT_LAG_MIB: u32 = 4096;

impl DatabaseSettings {
    /// Returns `None` unless the setting is a positive integer.
    pub fn get_max_slot_lag_bytes(&self) -> Option<u64> {
        let value = self.values.get(MAX_SLOT_LAG_SETTING);
        let size_mib = value.map_or(Some(DEFAULT_MAX_SLOT_LAG_MIB), |text| text.parse().ok());
        size_mib.filter(|&size_mib| size_mib > 0).map(|size_mib| u64::from(size_mib) << 20)
    }

    pub fn get_connection_limit(&self) -> Option<u32> {
        self.values.get(CONNECTION_LIMIT_SETTING)?.parse().ok().filter(|&limit| limit > 0)
    }

    /// Returns `None` unless the offset leaves half of the ids free.
    pub fn get_transaction_id_offset(&self) -> Option<i64> {
        let offset = self.values.get(TRANSACTION_ID_SETTING).map_or(Ok(0), |text| text.parse());
        offset.ok().filter(|offset| (0..i64::MAX / 2).contains(offset))
    }

    /// As in PostgreSQL, this leaves the locale as it is.
    pub fn reset_all(&mut self) {
        let kept_names = [
            CASE_MAPPING_SETTING,
            CONNECTION_LIMIT_SETTING,
            TRANSACTION_ID_SETTING,
            USER_SCHEMA_SETTING,
        ];
        self.values.retain(|name, _| kept_names.contains(&name.as_str()));
    }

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
        static EMPTY: DatabaseSettings =
            DatabaseSettings { values: BTreeMap::new(), discarded_table_ids: Vec::new() };
        match self.get_object(SETTINGS_ID) {
            Some(Object::Settings(settings)) => settings,
            _ => &EMPTY,
        }
    }
}
