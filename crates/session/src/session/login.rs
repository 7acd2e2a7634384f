//! What a session reads from its database at login.

use celldb_protocol::session::StateChange;
use celldb_sql_types::{CaseMapping, SqlResult, SqlState};

use super::Session;

impl Session {
    /// Returns the settings of `ALTER DATABASE`. As in PostgreSQL, a later change does not affect
    /// this session, so the gateway saves them for the next owner.
    pub(super) fn load_database_settings(&mut self) -> SqlResult<Vec<(String, String)>> {
        let catalog = self.get_catalog();
        self.block.release_unused_snapshot();
        // The epoch has ended or the database has moved, so the next owner answers.
        if catalog.as_ref().is_err_and(|error| error.state == SqlState::SERIALIZATION_FAILURE) {
            self.attachment.check_open()?;
            self.attachment.detach();
        }
        let catalog = catalog?;
        let stored_settings = catalog.get_settings();
        let mut settings = Vec::from_iter(stored_settings.values.clone());
        if stored_settings.get_case_mapping() != CaseMapping::default() {
            settings.push(("lc_ctype".into(), stored_settings.get_character_type().into()));
        }
        self.output.progress.changes.push(StateChange::DatabaseSettings(settings.clone()));
        Ok(settings)
    }
}
