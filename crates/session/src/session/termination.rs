//! Proves that `pg_terminate_backend` has not ended the session of a proxy.
//!
//! A database remembers only its last terminations. So such a session keeps the number of
//! terminations that it has outlived, and resumes only if the database remembers all later ones.
//! The number is an entry of the stored settings, which gateways and proxies of all versions save.

use celldb_protocol::session::{SessionState, StateChange};
use celldb_sql_types::{SqlResult, sql_error};

use super::Session;

pub(super) const TERMINATION_COUNT_SETTING: &str = "celldb.termination_count";

pub(super) struct TerminationProof {
    /// None of this many first terminations has ended the session.
    termination_count: u64,
    /// [`SessionState::database_settings`], without the count.
    database_settings: Vec<(String, String)>,
}

fn get_termination_count(state: &SessionState) -> u64 {
    let mut settings = state.database_settings.iter().flatten();
    let entry = settings.find(|(name, _)| name == TERMINATION_COUNT_SETTING);
    entry.and_then(|(_, value)| value.parse().ok()).unwrap_or(0)
}

impl Session {
    /// Fails if the resumed session with `state` may have been terminated. It may block.
    pub(super) fn check_resumption(&self, state: &SessionState) -> SqlResult<()> {
        self.attachment.check_termination(self.key.session)?;
        let known_range = self.attachment.database.get_known_terminations();
        let has_logged_in = state.database_settings.is_some();
        // A count past the range shows that an earlier release has dropped the database's count.
        let count = get_termination_count(state);
        if has_logged_in
            && known_range.is_none_or(|range| !(range.start..=range.end).contains(&count))
        {
            return Err(sql_error!(CONNECTION_FAILURE, "the session may have been terminated")
                .with_detail("Too many sessions have been terminated since its last request."));
        }
        Ok(())
    }

    /// Removes the count from `state`, so that it does not become a setting.
    pub(super) fn restore_termination_proof(&mut self, state: &mut SessionState) {
        let termination_count = get_termination_count(state);
        let settings = state.database_settings.get_or_insert_default();
        settings.retain(|(name, _)| name != TERMINATION_COUNT_SETTING);
        self.termination_proof = self.context.has_proxy().then(|| {
            Box::new(TerminationProof { termination_count, database_settings: settings.clone() })
        });
    }

    /// Adds the database's present count to the pending reply, if it has changed.
    pub(super) fn renew_termination_proof(&mut self) {
        let database = &self.attachment.database;
        if let Some(proof) = &mut self.termination_proof
            && let Some(known_range) = database.get_known_terminations()
            && known_range.end != proof.termination_count
            && !database.has_termination(self.key.session)
        {
            proof.termination_count = known_range.end;
            let mut settings = proof.database_settings.clone();
            settings.push((TERMINATION_COUNT_SETTING.into(), known_range.end.to_string()));
            self.output.progress.changes.push(StateChange::DatabaseSettings(settings));
            // After a takeover that lost a counted termination, another one would get its index.
            self.output.gate.record_detached_read(database.get_last_lsn());
        }
    }
}
