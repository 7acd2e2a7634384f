//! What a session reads from its database at login.

use celldb_engine::SessionContext;
use celldb_protocol::credentials::Access;
use celldb_protocol::session::{OPERATOR_APPLICATION_NAME, StateChange};
use celldb_sql_types::{CaseMapping, SqlResult, SqlState, sql_error};

use super::Session;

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

    /// Returns the settings of `ALTER DATABASE` and `ALTER ROLE`. As in PostgreSQL, a later change
    /// does not affect this session, so the gateway saves them for the next owner.
    pub(super) fn load_database_settings(&mut self) -> SqlResult<Vec<(String, String)>> {
        let catalog =
            self.get_catalog().and_then(|catalog| self.check_login(&catalog).map(|()| catalog));
        self.block.release_unused_snapshot();
        // The epoch has ended or the database has moved, so the next owner answers.
        if catalog.as_ref().is_err_and(|error| error.state == SqlState::SERIALIZATION_FAILURE) {
            self.attachment.check_open()?;
            self.attachment.detach();
        }
        let catalog = catalog?;
        let stored_settings = catalog.get_settings();
        if let Some(limit) = stored_settings.get_connection_limit() {
            self.check_connection_limit(limit)?;
        }
        let mut values = stored_settings.values.clone();
        values.extend(
            catalog
                .find_role(self.context.get_login_role_id())
                .into_iter()
                .flat_map(|role| role.settings.clone()),
        );
        let mut settings = Vec::from_iter(values);
        if stored_settings.get_case_mapping() != CaseMapping::default() {
            settings.push(("lc_ctype".into(), stored_settings.get_character_type().into()));
        }
        self.output.progress.changes.push(StateChange::DatabaseSettings(settings.clone()));
        Ok(settings)
    }
}
