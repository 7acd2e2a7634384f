//! The part of the multiplexer that serves the sessions of `celldb proxy`.
//!
//! The proxy gets each reply with its progress, and so keeps a copy of the session from which
//! another gateway can continue. Acknowledgements and an owner's challenge go all the way to it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use celldb_postgres_wire::MAX_MESSAGE_BYTES;
use celldb_protocol::Lsn;
use celldb_protocol::proxy::{
    Challenge, FromProxy, LogPosition, ProxyReply, SessionSnapshot, StatementHeader, ToProxy,
};
use celldb_protocol::session::{
    AttachmentId, Reply, Retry, SavedStatement, SessionId, SessionState, ToCompute,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::session::{ExportedSession, measure_named_state};
use super::{Action, Delivery, Multiplexer};

/// A session gets its position once in this many ticks. Receipts are kept ten times as long, so a
/// request that follows a long pause still has a known outcome.
const POSITION_TICK_COUNT: u64 = 600;

// These exceed what an owner lets a session accumulate.
const MAX_NAMED_STATE_BYTES: usize = 17 << 20;
const MAX_DATABASE_SETTING_BYTES: usize = 32 << 10;
const MAX_SEQUENCE_COUNT: usize = 1 << 16;
const MAX_PARAMETER_COUNT: usize = u16::MAX as usize;
/// Microseconds from 2000 to about 3000.
const BEGIN_TIMES: Range<i64> = 0..1 << 55;
/// No session reaches this, and counting on from it cannot overflow.
const MAX_SEQUENCE: u64 = 1 << 62;
const MAX_REPLY_COUNT: u32 = 1 << 31;

impl ExportedSession {
    /// Combines `identity`, which comes from a ticket, with what a proxy has supplied.
    /// `statement_data` has the names and texts of the snapshot's statements.
    pub fn from_snapshot(
        identity: SessionState,
        snapshot: SessionSnapshot,
        statement_data: &[u8],
        request_length: usize,
    ) -> SqlResult<Self> {
        let state = SessionState {
            resumption_count: Some(snapshot.resumption_count),
            database_settings: snapshot.database_settings,
            settings: snapshot.settings,
            statements: read_statements(snapshot.statements, statement_data)?,
            sequence_values: snapshot.sequence_values.into_iter().collect(),
            last_sequence_id: snapshot.last_sequence_id,
            phase: snapshot.phase,
            transaction: snapshot.transaction,
            begin_time: snapshot.begin_time,
            has_only_reads: snapshot.has_only_reads,
            lsn_offset: snapshot.retry.map_or(0, |retry| retry.sent_after.lsn_offset),
            ..identity
        };
        let database_settings = state.database_settings.iter().flatten();
        let database_setting_bytes: usize =
            database_settings.map(|(name, value)| name.len() + value.len() + 1).sum();
        let is_valid = snapshot.resumption_count > 0
            && snapshot.begin_time.is_none_or(|time| BEGIN_TIMES.contains(&time))
            && snapshot.sequence < MAX_SEQUENCE
            && snapshot.retry.is_some() == (request_length > 0)
            && snapshot.retry.is_none_or(|retry| retry.reply_count < MAX_REPLY_COUNT)
            && measure_named_state(&state) <= MAX_NAMED_STATE_BYTES
            && database_setting_bytes <= MAX_DATABASE_SETTING_BYTES
            && state.sequence_values.len() <= MAX_SEQUENCE_COUNT;
        if !is_valid {
            return Err(create_snapshot_error());
        }
        let retry = snapshot.retry.map(|retry| Retry {
            sent_after: retry.sent_after.lsn,
            reply_count: retry.reply_count,
            message_offset: retry.message_offset,
            // Only the lost gateway would know.
            has_signal: true,
            ..Retry::default()
        });
        let is_cancelled = snapshot.retry.is_some_and(|retry| retry.is_cancelled);
        Ok(Self { state, sequence: snapshot.sequence, request_length, retry, is_cancelled })
    }
}

fn read_statements(
    headers: Vec<StatementHeader>,
    mut data: &[u8],
) -> SqlResult<BTreeMap<Bytes, SavedStatement>> {
    let mut read_bytes = |length: u32| {
        let bytes = data.split_off(..length as usize);
        bytes.filter(|bytes| bytes.len() <= MAX_MESSAGE_BYTES).map(Bytes::copy_from_slice)
    };
    let read_statement = |header: StatementHeader| {
        let StatementHeader { name_length, text_length, parameter_oids, description_hash } = header;
        let (name, text) = (read_bytes(name_length)?, read_bytes(text_length)?);
        (parameter_oids.len() <= MAX_PARAMETER_COUNT)
            .then_some((name, SavedStatement { text, parameter_oids, description_hash }))
    };
    headers.into_iter().map(read_statement).collect::<Option<_>>().ok_or_else(create_snapshot_error)
}

fn create_snapshot_error() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "the proxy has sent an invalid snapshot of the session")
}

/// Returns the key of a session in [`Multiplexer::proxied_sessions`].
pub(super) fn get_position_key(id: SessionId) -> (u64, SessionId) {
    (id.0 % POSITION_TICK_COUNT, id)
}

/// Returns what a proxy needs of `reply`, without the data and the position.
pub(super) fn describe_reply(reply: &Reply) -> ProxyReply {
    ProxyReply {
        data: Bytes::new(),
        progress: reply.progress.clone(),
        has_held_cursor: reply.has_held_cursor,
        begin_time: reply.begin_time,
        has_only_reads: reply.has_only_reads,
        is_last: reply.is_last,
        position: LogPosition::default(),
    }
}

impl Multiplexer {
    pub fn handle_proxy_message(&mut self, id: SessionId, message: FromProxy) {
        match message {
            FromProxy::Acknowledge(reply_count) => self.acknowledge_reply_count(id, reply_count),
            FromProxy::Cancel => _ = self.cancel_request(id),
            FromProxy::ReportPartialRequest => self.report_partial_request(id),
            FromProxy::Confirm(Challenge { gateway_boot, attachment }) => {
                if (gateway_boot, attachment.session) == (self.options.boot, id)
                    && self.find_attached(attachment).is_some()
                {
                    self.send_to_owner(id, ToCompute::ConfirmProxy);
                }
            }
        }
    }

    pub(super) fn relay_challenge(&mut self, attachment: AttachmentId) {
        if self.find_attached(attachment).is_some() {
            let challenge = Challenge { gateway_boot: self.options.boot, attachment };
            self.notify_proxy(attachment.session, &ToProxy::Challenge(challenge));
        }
    }

    pub(super) fn encode_reply(&self, id: SessionId, reply: ProxyReply) -> Bytes {
        ToProxy::Reply(ProxyReply { position: self.get_position(id), ..reply }).encode_frame()
    }

    pub(super) fn send_positions(&mut self) {
        self.tick_count += 1;
        let index = self.tick_count % POSITION_TICK_COUNT;
        let keys = self.proxied_sessions.range((index, SessionId(0))..(index + 1, SessionId(0)));
        let ids = keys.map(|&(_, id)| id).filter(|id| self.sessions[id].hold.is_none());
        for id in ids.collect::<Vec<_>>() {
            self.notify_proxy(id, &ToProxy::Position(self.get_position(id)));
        }
    }

    fn get_position(&self, id: SessionId) -> LogPosition {
        let session = &self.sessions[&id];
        let committed_lsn =
            self.routes.get(&session.group).map_or(0, |route| route.owner.committed_lsn.0);
        let lsn_offset = session.get_lsn_offset();
        LogPosition { lsn: Lsn(committed_lsn + lsn_offset), lsn_offset }
    }

    pub(super) fn notify_proxy(&mut self, id: SessionId, message: &ToProxy) {
        self.actions.push_back(Action::Deliver(id, Delivery::Notification(message.encode_frame())));
    }
}
