//! The part of the multiplexer that answers an owner's calls.

use celldb_protocol::DatabaseId;
use celldb_protocol::session::{
    CallAnswer, DetachedSession, GatewayCall, LinkId, SessionId, ToCompute,
};

use super::Multiplexer;

impl Multiplexer {
    pub(super) fn answer_call(&mut self, link: LinkId, call: GatewayCall) {
        let answer = match call {
            GatewayCall::ConfirmReplies => CallAnswer::Done,
            GatewayCall::RecordSignal(id) => {
                let request = self.find_attached(id).and_then(|session| session.request.as_mut());
                let retry = request.and_then(|request| request.retry.as_mut());
                retry.map_or(CallAnswer::Refused, |retry| {
                    retry.has_signal = true;
                    CallAnswer::Done
                })
            }
            GatewayCall::AdvanceRetry(id, lsn, elapsed_wait) => {
                self.find_attached(id).map_or(CallAnswer::Refused, |session| {
                    session.advance_retry(lsn, elapsed_wait);
                    CallAnswer::Done
                })
            }
            GatewayCall::ListDetachedSessions(database) => {
                CallAnswer::Sessions(self.list_detached_sessions(link, database))
            }
        };
        let link = self.links.get_mut(&link.compute);
        self.actions.extend(link.map(|link| link.send(ToCompute::Answer(answer))));
    }

    fn list_detached_sessions(&self, link: LinkId, database: DatabaseId) -> Vec<DetachedSession> {
        let range = (database, SessionId(0))..=(database, SessionId(u64::MAX));
        let sessions = self.database_sessions.range(range).map(|(_, id)| &self.sessions[id]);
        sessions.filter_map(|session| session.describe_if_detached(link)).collect()
    }
}
