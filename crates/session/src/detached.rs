//! The sessions of a database that only their gateways know.
//!
//! After a takeover, a session attaches with its next request. Until then `pg_stat_activity` and
//! `pg_terminate_backend` find it by asking the gateways.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use celldb_engine::Database;
use celldb_protocol::session::{CallAnswer, DetachedSession, GatewayCall, ToGateway};
use celldb_sql_binder::{SessionActivity, SessionUser};
use celldb_sql_types::SqlResult;

use crate::activity::Activity;
use crate::attachment::Attachment;
use crate::context::get_role_id;
use crate::link::{Link, LinkTable};
use crate::replication_command::ReplicationCommand;

/// By process id.
type Answers = BTreeMap<i32, (Rc<Link>, DetachedSession)>;

pub struct DetachedSessions {
    links: Rc<RefCell<LinkTable>>,
    /// Kept until the end of the statement, which may signal each of them.
    answers: RefCell<Option<Answers>>,
}

fn get_user(session: &DetachedSession) -> SessionUser {
    let id = session.access.map(get_role_id);
    id.map_or_else(|| SessionUser::Name(session.user.clone()), SessionUser::Id)
}

impl DetachedSessions {
    pub fn new(links: Rc<RefCell<LinkTable>>) -> Self {
        Self { links, answers: RefCell::default() }
    }

    pub fn clear_answers(&self) {
        self.answers.take();
    }

    /// Blocks until every gateway with an open link has answered.
    pub fn list_sessions(&self, attachment: &Attachment) -> SqlResult<Vec<SessionActivity>> {
        let call = GatewayCall::ListDetachedSessions(attachment.database.get_id());
        let links = self.links.borrow().list_open_links();
        let calls: Vec<_> = links.into_iter().map(|link| (link.call_gateway(call), link)).collect();
        let mut answers = Answers::new();
        for (answer, link) in calls {
            if let Some(CallAnswer::Sessions(sessions)) = attachment.wait_for_answer(answer)? {
                for session in sessions {
                    answers.insert(session.process_id, (Rc::clone(&link), session));
                }
            }
        }
        let describe = |(_, session): &(_, DetachedSession)| {
            let activity = Activity::new(session.process_id)
                .describe(get_user(session), session.application_name.clone());
            let slot_name = match session.stream_command.as_deref().map(ReplicationCommand::parse) {
                Some(Ok(ReplicationCommand::Start { slot_name, .. })) => Some(slot_name),
                _ => None,
            };
            SessionActivity { slot_name, ..activity }
        };
        let rows = answers.values().map(describe).collect();
        self.answers.replace(Some(answers));
        Ok(rows)
    }

    /// Returns the user of the session `process_id`. It may block.
    pub fn find_user(
        &self,
        attachment: &Attachment,
        process_id: i32,
    ) -> SqlResult<Option<SessionUser>> {
        if self.answers.borrow().is_none() {
            self.list_sessions(attachment)?;
        }
        let answers = self.answers.borrow();
        let answer = answers.as_ref().and_then(|answers| answers.get(&process_id));
        Ok(answer.map(|(_, session)| get_user(session)))
    }

    /// Returns whether the last answers have the session `process_id`.
    pub fn terminate_session(&self, database: &Database, process_id: i32) -> bool {
        let mut answers = self.answers.borrow_mut();
        let answer = answers.as_mut().and_then(|answers| answers.remove(&process_id));
        let Some((link, session)) = answer else { return false };
        session.resumption_key.inspect(|key| database.record_termination(*key));
        link.send(ToGateway::TerminateDetached(session.id));
        true
    }
}
