//! Run-time settings. Changes are transactional, so a [`Values`] is copied on write.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_postgres_wire::backend::{self, Severity};
use celldb_protocol::session::{IsolationLevel, SessionState, StateChange, TransactionModes};
use celldb_sql_binder::SettingDescription;
use celldb_sql_binder::settings::{
    DEFINITIONS, ISOLATION_LEVEL_NAMES, MAX_CONNECTIONS_SETTING, find_definition, normalize_value,
    parse_timeout,
};
pub use celldb_sql_binder::settings::{
    create_unknown_setting_error, format_bool, get_display_name, parse_bool,
};
use celldb_sql_catalog::{
    CASE_MAPPING_SETTING, ROLE_ID_SETTINGS, SessionRoles, find_role_id_setting,
};
use celldb_sql_executor::PlanOptions;
use celldb_sql_types::{IntervalStyle, SqlResult, TimeZone, sql_error};

/// The limit on the names and values that one session sets.
const MAX_SETTING_BYTES: usize = 1 << 20;
/// Bounds the time for which a copy or a comparison of the settings holds the event loop.
const MAX_SETTING_COUNT: usize = 32_768;

/// The memory of one entry of a [`ValueMap`], apart from its texts.
const ENTRY_BYTES: usize = 64;

/// Keys are lowercase names, and values are normalized. Versions share their texts.
type ValueMap = BTreeMap<Rc<str>, Rc<str>>;
/// The values of one name for the session and for the transaction.
type Entries = (Option<Rc<str>>, Option<Rc<str>>);

/// The entries of `search_path` and of [`SessionRoles::SETTINGS`], or `None` for a default.
pub type ScopeSettings = (Option<Rc<str>>, [Option<Rc<str>>; SessionRoles::SETTINGS.len()]);

/// One version of a session's settings.
#[derive(Clone)]
pub struct Values {
    /// What `RESET` returns to: the startup parameters, or else the database's settings at login.
    startup: Rc<ValueMap>,
    session: ValueMap,
    /// Set by `SET LOCAL`.
    local: ValueMap,
    /// The length of the names and values in `session` and `local`.
    byte_count: usize,
    // The other fields are parsed from the maps.
    pub time_zone: TimeZone,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub slow_statement_threshold: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub default_modes: TransactionModes,
    pub plan_options: PlanOptions,
    pub is_replica: bool,
    pub scope_settings: ScopeSettings,
}

pub struct Settings {
    current: Rc<Values>,
    committed: Rc<Values>,
    /// The version that the client was last told of.
    reported: Option<Rc<Values>>,
    /// The modes of the open transaction.
    pub transaction_modes: Option<TransactionModes>,
    /// The `max_database_connections` of the cell.
    pub max_connection_count: u32,
}

impl Values {
    fn new(startup: Rc<ValueMap>, session: ValueMap) -> SqlResult<Rc<Self>> {
        let mut values = Self {
            byte_count: session.iter().map(|(name, value)| name.len() + value.len()).sum(),
            startup,
            session,
            local: ValueMap::new(),
            time_zone: TimeZone::default(),
            statement_timeout: None,
            lock_timeout: None,
            slow_statement_threshold: None,
            plan_options: PlanOptions::default(),
            is_replica: false,
            scope_settings: Default::default(),
            idle_in_transaction_timeout: None,
            default_modes: TransactionModes {
                isolation_level: IsolationLevel::Serializable,
                is_read_only: false,
                is_deferrable: false,
            },
        };
        values.parse_fields()?;
        Ok(Rc::new(values))
    }

    fn parse_fields(&mut self) -> SqlResult<()> {
        let maps = [&self.local, &self.session, &*self.startup];
        let get_value = |name| find_in_maps(maps, name).unwrap_or_default();
        let get_timeout =
            |name| parse_timeout(get_value(name)).filter(|timeout| !timeout.is_zero());
        let isolation_level = parse_isolation_level(get_value("default_transaction_isolation"));
        let interval_style = match get_value("intervalstyle") {
            "iso_8601" => IntervalStyle::Iso8601,
            _ => IntervalStyle::Postgres,
        };
        self.time_zone =
            TimeZone::parse_setting(get_value("timezone"))?.with_interval_style(interval_style);
        self.statement_timeout = get_timeout("statement_timeout");
        self.plan_options =
            PlanOptions::from_settings(|name| find_in_maps(maps, name) == Some("on"));
        self.is_replica = get_value("session_replication_role") == "replica";
        let find_entry = |name| maps.iter().find_map(|map| map.get(name)).cloned();
        self.scope_settings = (find_entry("search_path"), SessionRoles::SETTINGS.map(find_entry));
        self.slow_statement_threshold = parse_timeout(get_value("log_min_duration_statement"));
        self.lock_timeout = get_timeout("lock_timeout");
        self.idle_in_transaction_timeout = get_timeout("idle_in_transaction_session_timeout");
        self.default_modes = TransactionModes {
            isolation_level: isolation_level.unwrap_or(IsolationLevel::Serializable),
            is_read_only: get_value("default_transaction_read_only") == "on",
            is_deferrable: get_value("default_transaction_deferrable") == "on",
        };
        Ok(())
    }

    /// Replaces the entries of `name` in `session` and `local`, and returns the previous ones.
    fn replace_entries(&mut self, name: &str, entries: Entries) -> Entries {
        let mut replace = |map: &mut ValueMap, entry: Option<Rc<str>>| {
            let measure = |entry: &Option<Rc<str>>| {
                entry.as_ref().map_or(0, |value| name.len() + value.len())
            };
            self.byte_count += measure(&entry);
            let previous = match entry {
                Some(value) => map.insert(name.into(), value),
                None => map.remove(name),
            };
            self.byte_count -= measure(&previous);
            previous
        };
        (replace(&mut self.session, entries.0), replace(&mut self.local, entries.1))
    }

    fn check_limits(&self) -> SqlResult<()> {
        if self.byte_count > MAX_SETTING_BYTES || self.session.len() > MAX_SETTING_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "settings exceed the limit of {MAX_SETTING_BYTES} bytes or {MAX_SETTING_COUNT} names"
            ));
        }
        Ok(())
    }

    pub fn find_value(&self, name: &str) -> Option<&str> {
        find_in_maps([&self.local, &self.session, &self.startup], name)
    }

    pub fn get_search_path(&self) -> &str {
        self.find_value("search_path").unwrap_or_default()
    }

    /// Returns the change for a gateway that has `saved`, if a commit of `self` makes one.
    pub fn find_change(&self, saved: &Self) -> Option<StateChange> {
        let copy_entry =
            |(name, value): (&Rc<str>, &Rc<str>)| (name.to_string(), value.to_string());
        (!std::ptr::eq(self, saved) && self.session != saved.session)
            .then(|| StateChange::Settings(self.session.iter().map(copy_entry).collect()))
    }

    pub fn measure_bytes(&self) -> usize {
        size_of::<Self>() + self.byte_count + (self.session.len() + self.local.len()) * ENTRY_BYTES
    }

    /// Returns the memory that this version takes in addition to `previous`.
    pub fn measure_growth(&self, previous: &Self) -> usize {
        if std::ptr::eq(self, previous) {
            return 0;
        }
        let measure_map = |map: &ValueMap, previous: &ValueMap| -> usize {
            let is_shared =
                |name, value| previous.get(name).is_some_and(|old| Rc::ptr_eq(old, value));
            let new_entries = map.iter().filter(|&(name, value)| !is_shared(name, value));
            let text_bytes: usize = new_entries.map(|(name, value)| name.len() + value.len()).sum();
            text_bytes + map.len() * ENTRY_BYTES
        };
        size_of::<Self>()
            + measure_map(&self.session, &previous.session)
            + measure_map(&self.local, &previous.local)
    }
}

/// The parameters of a printed URL that some drivers do not know, and forward to the server.
const CLIENT_PARAMETERS: [&str; 5] = [
    "channel_binding",
    "connect_timeout",
    "keepalives_idle",
    "keepalives_interval",
    "tcp_user_timeout",
];

fn find_in_maps<'a>(maps: [&'a ValueMap; 3], name: &str) -> Option<&'a str> {
    let value = maps.into_iter().find_map(|map| map.get(name)).map(|value| &**value);
    value
        .or_else(|| find_client_default(maps, name))
        .or_else(|| find_definition(name).map(|definition| definition.default))
}

/// Debezium relies on PostgreSQL's default isolation level, has no option for another one, and takes
/// 40001 during an incremental snapshot for the end of the table. Any explicit value overrides this.
fn find_client_default(maps: [&ValueMap; 3], name: &str) -> Option<&'static str> {
    let is_debezium =
        || find_in_maps(maps, "application_name").is_some_and(|name| name.starts_with("Debezium "));
    (name == "default_transaction_isolation" && is_debezium()).then_some("read committed")
}

/// Fails unless statements could have produced the settings that a proxy has supplied in `state`.
pub fn normalize_supplied_settings(state: &mut SessionState) -> SqlResult<()> {
    // `ALTER DATABASE` sets these, and a session only reports them.
    let is_report = |name: &str| name == CASE_MAPPING_SETTING || name == "lc_ctype";
    let database_settings = state.database_settings.iter_mut().flatten();
    for (name, value) in
        database_settings.filter(|(name, _)| !is_report(name)).chain(&mut state.settings)
    {
        // A reset leaves a custom setting with an empty value.
        if !(value.is_empty() && name.contains('.') && find_definition(name).is_none()) {
            *value = normalize_value(name, value)?;
        }
    }
    let session = state.settings.iter().map(|(name, value)| (name[..].into(), value[..].into()));
    Values::new(Rc::default(), session.collect())?.check_limits()
}

impl Settings {
    pub fn new(user: &str, startup_settings: &[(String, String)]) -> SqlResult<Self> {
        let mut startup = ValueMap::new();
        for (name, value) in
            startup_settings.iter().filter(|(name, _)| !CLIENT_PARAMETERS.contains(&name.as_str()))
        {
            startup.insert(name.as_str().into(), normalize_value(name, value)?.into());
        }
        startup.insert("session_authorization".into(), user.into());
        let values = Values::new(Rc::new(startup), ValueMap::new())?;
        Ok(Self {
            current: Rc::clone(&values),
            committed: values,
            reported: None,
            transaction_modes: None,
            max_connection_count: 0,
        })
    }

    /// Adopts the `database_values` that the session had at login, which its startup parameters
    /// override, and the `session_values` that it has committed on earlier owners.
    pub fn restore_committed(
        &mut self,
        database_values: Vec<(String, String)>,
        session_values: Vec<(String, String)>,
    ) -> SqlResult<()> {
        if database_values.is_empty() && session_values.is_empty() {
            return Ok(());
        }
        let convert_entry = |(name, value): (String, String)| (name.into(), value.into());
        let mut startup: ValueMap = database_values.into_iter().map(convert_entry).collect();
        startup.extend(ValueMap::clone(&self.current.startup));
        let session = session_values.into_iter().map(convert_entry).collect();
        self.current = Values::new(Rc::new(startup), session)?;
        self.committed = Rc::clone(&self.current);
        Ok(())
    }

    pub fn get_values(&self) -> &Rc<Values> {
        &self.current
    }

    pub fn get_committed_values(&self) -> &Rc<Values> {
        &self.committed
    }

    pub fn get_transaction_modes(&self) -> TransactionModes {
        self.transaction_modes.unwrap_or(self.current.default_modes)
    }

    /// Returns the value of the setting with the lowercase `name`.
    pub fn find_value(&self, name: &str) -> Option<String> {
        let modes = self.get_transaction_modes();
        match name {
            "transaction_isolation" => {
                Some(format_isolation_level(modes.isolation_level).to_owned())
            }
            "transaction_read_only" => Some(format_bool(modes.is_read_only)),
            "transaction_deferrable" => Some(format_bool(modes.is_deferrable)),
            MAX_CONNECTIONS_SETTING => Some(self.max_connection_count.to_string()),
            _ => self.current.find_value(name).map(str::to_owned),
        }
    }

    /// Returns the name and value of every known setting, ordered by name.
    pub fn list_values(&self) -> Vec<(&'static str, String)> {
        let get_value =
            |name: &str| self.find_value(&name.to_ascii_lowercase()).unwrap_or_default();
        let mut values: Vec<_> = DEFINITIONS
            .iter()
            .map(|definition| (definition.name, get_value(definition.name)))
            .collect();
        values.sort_by_key(|(name, _)| name.to_ascii_lowercase());
        values
    }

    /// Returns the rows of `pg_settings`.
    pub fn describe_values(&self) -> Vec<SettingDescription> {
        let describe =
            |(name, value): (_, String)| Some(find_definition(name)?.describe_value(&value));
        self.list_values().into_iter().filter_map(describe).collect()
    }

    /// Sets the setting with the lowercase `name`, or resets it if `value` is `None`.
    pub fn set_value(&mut self, name: &str, value: Option<&str>, is_local: bool) -> SqlResult<()> {
        if name == "session_authorization" {
            self.set_value("role", value.map(|_| "none"), is_local)?;
        }
        if let (Some(id_name), None) = (find_role_id_setting(name), value) {
            self.set_value(id_name, None, is_local)?;
        }
        let foreign_name = SessionRoles::FOREIGN_ROW_SECURITY_SETTING;
        if name == "row_security" && self.current.find_value(foreign_name).is_some() {
            self.set_value(foreign_name, Some("off"), is_local)?;
        }
        let Values { startup, session, .. } = &*self.current;
        let reset_value = find_in_maps([startup; 3], name).unwrap_or_default();
        let value = normalize_value(name, value.unwrap_or(reset_value))?;
        let entries = if is_local {
            // As in PostgreSQL, a custom setting exists, with an empty value, once it has been set.
            let is_new = self.current.find_value(name).is_none();
            (session.get(name).cloned().or_else(|| is_new.then(Rc::default)), Some(value.into()))
        } else {
            (Some(value.into()), None)
        };
        // Only the first change of a statement copies the maps.
        let values = Rc::make_mut(&mut self.current);
        let previous_entries = values.replace_entries(name, entries);
        values.check_limits().and_then(|()| values.parse_fields()).inspect_err(|_| {
            values.replace_entries(name, previous_entries);
        })
    }

    /// Implements [`SavedSettings::end_clause`](celldb_sql_executor::SavedSettings::end_clause).
    pub fn end_clause(&mut self, name: &str, saved: &Values) -> SqlResult<()> {
        if name == "session_authorization" {
            self.end_clause("role", saved)?;
        }
        if let Some(id_name) = find_role_id_setting(name) {
            self.end_clause(id_name, saved)?;
        }
        if name == "row_security" {
            self.end_clause(SessionRoles::FOREIGN_ROW_SECURITY_SETTING, saved)?;
        }
        // An assignment without `LOCAL` removes the local entry, and replaces the session's.
        let session_entry = self.current.session.get(name).cloned();
        let is_unchanged = match (&session_entry, saved.session.get(name)) {
            (Some(entry), None) => entry.is_empty(),
            (entry, saved_entry) => {
                entry.as_ref().zip(saved_entry).is_none_or(|(new, old)| Rc::ptr_eq(new, old))
            }
        };
        if !is_unchanged || !self.current.local.contains_key(name) {
            return Ok(());
        }
        let values = Rc::make_mut(&mut self.current);
        values.replace_entries(name, (session_entry, saved.local.get(name).cloned()));
        values.parse_fields()
    }

    /// Implements `RESET ALL`, which `keeps_roles`, and the reset of `DISCARD ALL`.
    pub fn reset_values(&mut self, keeps_roles: bool) -> SqlResult<()> {
        let Values { startup, session, local, .. } = &*self.current;
        let list_kept = |map: &ValueMap| -> ValueMap {
            let names =
                ROLE_ID_SETTINGS.into_iter().flat_map(<[_; 2]>::from).filter(|_| keeps_roles);
            names.filter_map(|name| Some((name.into(), map.get(name)?.clone()))).collect()
        };
        let custom_names = session.keys().filter(|name| find_in_maps([startup; 3], name).is_none());
        let mut reset_session: ValueMap =
            custom_names.map(|name| (name.clone(), Rc::default())).collect();
        reset_session.extend(list_kept(session));
        let kept_local = list_kept(local);
        if reset_session == *session && kept_local == *local {
            return Ok(());
        }
        self.current = Values::new(Rc::clone(startup), reset_session)?;
        let values = Rc::make_mut(&mut self.current);
        for (name, value) in kept_local {
            values.replace_entries(&name, (values.session.get(&name).cloned(), Some(value)));
        }
        values.parse_fields()
    }

    pub fn commit(&mut self) {
        if !self.current.local.is_empty() {
            let values =
                Values::new(Rc::clone(&self.current.startup), self.current.session.clone());
            // Every value in the maps has been parsed before, so this cannot fail.
            self.current = values.unwrap_or_else(|_| Rc::clone(&self.committed));
        }
        self.committed = Rc::clone(&self.current);
        self.transaction_modes = None;
    }

    pub fn roll_back(&mut self) {
        self.roll_back_to(Rc::clone(&self.committed));
        self.committed = Rc::clone(&self.current);
        self.transaction_modes = None;
    }

    /// Undoes the changes of discarded work. Unlike a rollback, it leaves no custom setting behind.
    pub fn restore_values(&mut self, values: Rc<Values>) {
        self.current = values;
    }

    /// As in PostgreSQL, a custom setting that was created since remains, with an empty value.
    pub fn roll_back_to(&mut self, mut values: Rc<Values>) {
        for name in self.current.session.keys() {
            if values.find_value(name).is_none() {
                Rc::make_mut(&mut values).replace_entries(name, (Some(Rc::default()), None));
            }
        }
        self.current = values;
    }

    /// Returns the values that the output so far has reported, for [`Settings::restore_reported`].
    pub fn get_reported(&self) -> Option<Rc<Values>> {
        self.reported.clone()
    }

    /// Call it when output is discarded, so that its ParameterStatus messages are written again.
    pub fn restore_reported(&mut self, values: Option<Rc<Values>>) {
        self.reported = values;
    }

    /// Appends a ParameterStatus for each reported setting that has changed since the last call.
    pub fn write_changes(&mut self, output: &mut Vec<u8>) {
        if self.reported.as_ref().is_some_and(|reported| Rc::ptr_eq(reported, &self.current)) {
            return;
        }
        let previous = self.reported.replace(Rc::clone(&self.current));
        for definition in DEFINITIONS.iter().filter(|definition| definition.is_reported) {
            let name = definition.name.to_ascii_lowercase();
            let value = self.current.find_value(&name);
            if previous.as_ref().and_then(|previous| previous.find_value(&name)) != value {
                backend::write_parameter_status(output, definition.name, value.unwrap_or_default());
            }
        }
    }

    /// Returns whether `client_min_messages` lets a message of `severity` through.
    pub fn is_reported(&self, severity: Severity) -> bool {
        let level = self.current.find_value("client_min_messages");
        !matches!(
            (severity, level),
            (Severity::Notice, Some("warning" | "error")) | (Severity::Warning, Some("error"))
        )
    }
}

pub fn parse_isolation_level(text: &str) -> Option<IsolationLevel> {
    use IsolationLevel::*;
    let mut levels = [ReadUncommitted, ReadCommitted, RepeatableRead, Serializable].into_iter();
    levels.find(|&level| format_isolation_level(level).eq_ignore_ascii_case(text))
}

pub fn format_isolation_level(level: IsolationLevel) -> &'static str {
    ISOLATION_LEVEL_NAMES[level as usize]
}

#[cfg(test)]
mod tests {
    use celldb_sql_types::SqlState;

    use super::*;

    #[test]
    fn only_the_first_change_copies_the_values() {
        let mut settings = Settings::new("tenant", &[]).unwrap();
        settings.set_value("app.first", Some("1"), false).unwrap();
        let address = Rc::as_ptr(settings.get_values());
        settings.set_value("app.second", Some("2"), true).unwrap();
        assert_eq!(Rc::as_ptr(settings.get_values()), address);
        assert_eq!(settings.get_committed_values().find_value("app.first"), None);
    }

    #[test]
    fn a_change_beyond_a_limit_has_no_effect() {
        let mut settings = Settings::new("tenant", &[]).unwrap();
        for index in 0..MAX_SETTING_COUNT {
            settings.set_value(&format!("app.n{index}"), Some("x"), false).unwrap();
        }
        let half = "y".repeat(MAX_SETTING_BYTES / 2);
        settings.set_value("app.n0", Some(&half), true).unwrap();
        for (name, value, expected) in [("app.new", "y", None), ("app.n1", &half, Some("x"))] {
            let error = settings.set_value(name, Some(value), false).unwrap_err();
            assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
            assert_eq!(settings.find_value(name).as_deref(), expected);
        }
        settings.set_value("app.n0", None, false).unwrap();
        settings.set_value("app.n1", Some(&half), false).unwrap();
    }
}
