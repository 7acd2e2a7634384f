//! Passes a session's look-ups to the [reader](crate::reader).

use std::rc::Rc;

use celldb_engine::SessionContext;
use celldb_engine::follower::QuerySettings;
use celldb_protocol::session::Phase;
use tokio::sync::oneshot;

use super::statements::PreparedStatement;
use super::{Job, Session};
use crate::reader::{Backoff, Lookup, LookupMessages, Outcome, StatementSource};

impl Session {
    /// Returns whether the reader has answered `job`. Otherwise the client can see no change.
    pub(super) async fn try_delegate_job(&mut self, job: &Job) -> bool {
        let Some((statement, receiver)) = self.submit_lookup(job) else { return false };
        let Ok(outcome) = receiver.await else { return false };
        let is_answered = matches!(outcome, Outcome::Answered { .. });
        self.get_backoff(statement.as_deref()).record_attempt(is_answered);
        let Outcome::Answered { output, visible_lsn } = outcome else { return false };

        self.attachment.database.record_commit();
        self.output.buffer = output;
        self.output.begin_request(job.arrival_round, None);
        self.output.gate.record_detached_read(visible_lsn);
        if statement.is_none() {
            self.statements.remove("", &mut self.output.progress.changes);
        }
        self.write_ready_for_query();
        self.output.progress.message_offset = job.data.len() as u32;
        self.finish_request();
        true
    }

    /// Also returns the prepared statement of the look-up, if it has one.
    fn submit_lookup(
        &self,
        job: &Job,
    ) -> Option<(Option<Rc<PreparedStatement>>, oneshot::Receiver<Outcome>)> {
        let reader = self.shared.reader.borrow().upgrade()?;
        let is_ready = self.is_idle() && self.output.progress.phase == Phase::Ready;
        let is_ordinary =
            job.restoration.is_none() && !job.is_refused && !self.records_statements();
        if !(is_ready && is_ordinary && reader.accepts_lookup(&self.attachment.database)) {
            return None;
        }
        let statement = match LookupMessages::from_request(&job.data)? {
            LookupMessages::Simple(text) => {
                self.report_statement(text);
                None
            }
            LookupMessages::Prepared { bind, .. } => {
                let statement = self.statements.get_statement(bind.statement).ok();
                Some(statement.filter(|statement| statement.is_plain_query())?)
            }
        };
        statement.iter().for_each(|statement| self.report_statement(&statement.text));
        if !self.get_backoff(statement.as_deref()).try_attempt() {
            return None;
        }
        let lookup = Lookup {
            request: job.data.clone(),
            statement: statement.as_ref().map(|statement| StatementSource {
                text: statement.text.clone(),
                parameter_types: statement.parameter_types.clone(),
                description_hash: statement.description_hash,
                enum_bindings: statement.enum_values.as_ref().map(|values| values.bindings.clone()),
            }),
            settings: QuerySettings {
                time_zone: self.context.get_time_zone(),
                search_path: self.context.get_search_path(),
            },
        };
        let timeout = self.context.settings.borrow().get_values().statement_timeout;
        Some((statement, reader.submit_lookup(lookup, self.attachment.clone(), timeout)))
    }

    fn get_backoff<'a>(&'a self, statement: Option<&'a PreparedStatement>) -> &'a Backoff {
        statement.map_or(&self.simple_query_backoff, |statement| &statement.backoff)
    }
}
