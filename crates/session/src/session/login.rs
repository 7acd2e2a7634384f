//! What a session reads from its database at login.

use celldb_engine::SessionContext;
use celldb_protocol::credentials::Access;
use celldb_protocol::session::{OPERATOR_APPLICATION_NAME, StateChange};
use celldb_sql_types::{CaseMapping, SqlResult, SqlState, sql_error};

use super::Session;
use super::termination::TERMINATION_COUNT_SETTING;

impl Session {
    /// Operators' commands are exempt, so that they can end other sessions.
    fn check_connection_limit(&self, limit: u32) -> SqlResult<()> {
        let application_name = self.context.get_setting("application_name");
        if self.context.login.access == Access::ReadWrite
            && application_name.as_deref() == Some(OPERATOR_APPLICATION_NAME)
        {
            return Ok(());
        }
        if self.attachment.engine.list_sessions()?.len() > limit as usize {
            let name = self.context.get_database_name();
            return Err(sql_error!(
                TOO_MANY_CONNECTIONS,
                "too many connections for database \"{name}\""
            ));
        }
        Ok(())
    }

    /// Calls `read`, which reads the catalog before the session's first statement on this owner.
    pub(super) fn read_at_login<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let result = read(self);
        self.block.release_unused_snapshot();
        // The epoch has ended or the database has moved, so the next owner answers.
        if result.as_ref().is_err_and(|error| error.state == SqlState::SERIALIZATION_FAILURE) {
            self.attachment.check_open()?;
            self.attachment.detach();
        }
        result
    }

    /// Returns the settings of `ALTER DATABASE` and `ALTER ROLE`. As in PostgreSQL, a later change
    /// does not affect this session, so the gateway saves them for the next owner.
    pub(super) fn load_database_settings(&mut self) -> SqlResult<Vec<(String, String)>> {
        let (catalog, values) = self.read_at_login(|session| {
            let catalog = session.get_catalog()?;
            session.check_login(&catalog)?;
            let mut values = catalog.get_settings().values.clone();
            let role = catalog.find_role(session.context.get_login_role_id());
            let role_values = role.into_iter().flat_map(|role| role.list_settings());
            values.extend(role_values.map(|(name, value)| (name.clone(), value.clone())));
            values.remove(TERMINATION_COUNT_SETTING);
            session.bind_initial_role(&mut values)?;
            Ok((catalog, values))
        })?;
        let stored_settings = catalog.get_settings();
        if let Some(limit) = stored_settings.get_connection_limit() {
            self.check_connection_limit(limit)?;
        }
        let mut settings = Vec::from_iter(values);
        if stored_settings.get_case_mapping() != CaseMapping::default() {
            settings.push(("lc_ctype".into(), stored_settings.get_character_type().into()));
        }
        self.output.progress.changes.push(StateChange::DatabaseSettings(settings.clone()));
        Ok(settings)
    }
}
