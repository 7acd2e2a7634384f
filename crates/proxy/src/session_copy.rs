//! The proxy's copy of a session, as a state machine without I/O or clocks.

use bytes::Bytes;
use celldb_postgres_wire::backend::{encode_session_error, is_fatal_error, mark_outcome_unknown};
use celldb_postgres_wire::frontend::{FLUSH_MESSAGE, SYNC_MESSAGE};
use celldb_postgres_wire::{Frame, UnansweredRequest};
use celldb_protocol::encoding::{DecodeError, decode, encode};
use celldb_protocol::proxy::{
    CONTROL_TAG, DATA_TAG, FRAME_HEADER_BYTES, FromProxy, LogPosition, MAX_SNAPSHOT_BYTES,
    ProxyReply, ProxyRetry, SessionSnapshot, StatementHeader, TICKET_TAG, ToProxy,
    write_control_frame, write_frame,
};
use celldb_protocol::session::{Phase, SessionState, StateChange, TransactionState};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

const COPY_DATA_TAG: u8 = b'd';

/// What a frame of the gateway means for the proxy.
#[derive(Debug, PartialEq, Eq)]
pub enum GatewayEvent {
    None,
    /// Bytes for the client. Call [`SessionCopy::acknowledge_replies`] once they are written.
    Output(Bytes),
    /// The gateway has accepted the resumption.
    Resumed,
    /// The session has nothing that a change of gateway would lose.
    Idle,
    /// The gateway is about to stop.
    Stopping,
    /// The owner has transferred the session from this gateway to another one.
    Transferred,
    /// The answer to [`SessionCopy::begin_probe`]. `has_session_locks` is whether it reports locks,
    /// channels or temporary objects, as that to a transfer does.
    ProbeAnswered {
        has_session_locks: bool,
    },
    /// The gateway has ended or refused the session with this ErrorResponse.
    Fatal(Bytes),
}

pub struct SessionCopy {
    /// Without the session's identity, which only the ticket has.
    state: SessionState,
    has_held_cursor: bool,
    ticket: Option<Bytes>,
    position: LogPosition,
    resumption_count: u32,
    /// The number of requests that have been sent.
    sequence: u64,
    request: Option<Request>,
    /// Whether `request` is the proxy's own.
    is_probing: bool,
    /// The client's request, while `is_probing`.
    deferred_request: Option<Request>,
    has_unacknowledged_reply: bool,
    /// Whether a cancellation has yet to be sent.
    has_cancellation: bool,
}

struct Request {
    data: Bytes,
    /// `None` until the request is sent.
    retry: Option<ProxyRetry>,
}

impl SessionCopy {
    /// Returns the copy of a session that has just authenticated. Its gateway sends a Sync for it.
    pub fn after_login() -> Self {
        let data = Bytes::from_static(SYNC_MESSAGE);
        Self {
            state: SessionState::default(),
            has_held_cursor: false,
            ticket: None,
            position: LogPosition::default(),
            resumption_count: 0,
            sequence: 1,
            request: Some(Request { data, retry: Some(ProxyRetry::default()) }),
            is_probing: false,
            deferred_request: None,
            has_unacknowledged_reply: false,
            has_cancellation: false,
        }
    }

    pub fn has_request(&self) -> bool {
        self.request.is_some()
    }

    pub fn has_session_locks(&self) -> bool {
        self.state.has_session_locks
    }

    pub fn has_transaction(&self) -> bool {
        self.state.transaction != TransactionState::Idle
    }

    /// Returns whether `data` begins a statement, which no earlier cancellation affects. The data of a
    /// `COPY` does not.
    ///
    /// # Panics
    /// Panics if the previous request has not finished.
    pub fn begin_request(&mut self, data: Bytes) -> bool {
        assert!(self.request.is_none(), "the session already has a request");
        let is_new_statement = data.first() != Some(&COPY_DATA_TAG);
        self.has_cancellation &= !is_new_statement;
        self.request = Some(Request { data, retry: None });
        is_new_statement
    }

    /// Puts a request without effect or output before any request of the client. As the first after a
    /// resumption, it makes the owner transfer the session's attachment.
    ///
    /// # Panics
    /// Panics if a request has been sent and has not finished.
    pub fn begin_probe(&mut self) {
        assert!(!self.is_probing && self.find_sent_request().is_none(), "a request is in flight");
        let probe = Request { data: Bytes::from_static(FLUSH_MESSAGE), retry: None };
        (self.deferred_request, self.is_probing) = (self.request.replace(probe), true);
    }

    /// The request still gets its true outcome.
    pub fn cancel_request(&mut self) {
        self.has_cancellation = true;
    }

    /// Appends the request and the cancellation to `output`, unless they have been sent.
    pub fn write_unsent(&mut self, output: &mut Vec<u8>) {
        if let Some(Request { data, retry: retry @ None }) = &mut self.request {
            self.sequence += 1;
            *retry = Some(ProxyRetry { sent_after: self.position, ..ProxyRetry::default() });
            write_frame(output, DATA_TAG, |output| output.extend_from_slice(data));
        }
        if !self.is_probing && std::mem::take(&mut self.has_cancellation) {
            self.find_retry().into_iter().for_each(|retry| retry.is_cancelled = true);
            write_control_frame(output, &FromProxy::Cancel);
        }
    }

    /// Tells the owner that the client has been given every reply so far.
    pub fn acknowledge_replies(&mut self, output: &mut Vec<u8>) {
        if std::mem::take(&mut self.has_unacknowledged_reply)
            && let Some(retry) = self.find_retry()
        {
            write_control_frame(output, &FromProxy::Acknowledge(retry.reply_count));
        }
    }

    /// Handles a whole `frame` of the present gateway, and appends any answer to `output`.
    pub fn handle_frame(
        &mut self,
        frame: Bytes,
        output: &mut Vec<u8>,
    ) -> Result<GatewayEvent, DecodeError> {
        let (tag, body) = (frame[0], &frame[FRAME_HEADER_BYTES..]);
        if is_fatal_error(Frame { tag, body }) {
            return Ok(GatewayEvent::Fatal(frame));
        } else if tag != CONTROL_TAG {
            return Ok(GatewayEvent::Output(frame));
        }
        match decode(body)? {
            ToProxy::Reply(reply) if self.is_probing && reply.is_last => {
                let has_session_locks =
                    reply.progress.changes.contains(&StateChange::SessionLocks(true));
                let data = self.accept_reply(reply);
                (self.request, self.is_probing) = (self.deferred_request.take(), false);
                debug_assert!(data.is_empty(), "the answer to a probe has output");
                return Ok(GatewayEvent::ProbeAnswered { has_session_locks });
            }
            ToProxy::Reply(reply) => return Ok(GatewayEvent::Output(self.accept_reply(reply))),
            ToProxy::Resumed => return Ok(GatewayEvent::Resumed),
            ToProxy::Ticket(ticket) => self.ticket = Some(ticket),
            ToProxy::Challenge(challenge) => {
                write_control_frame(output, &FromProxy::Confirm(challenge));
            }
            ToProxy::Position(position) => {
                self.position = position;
                if self.is_movable() {
                    return Ok(GatewayEvent::Idle);
                }
            }
            ToProxy::Heartbeat { .. } => return Ok(GatewayEvent::Stopping),
            ToProxy::Transferred => return Ok(GatewayEvent::Transferred),
            ToProxy::Gateways(_) => {}
        }
        Ok(GatewayEvent::None)
    }

    fn accept_reply(&mut self, reply: ProxyReply) -> Bytes {
        if let Some(Request { data, retry: Some(retry) }) = &mut self.request {
            retry.reply_count += 1;
            retry.message_offset = reply.progress.message_offset;
            retry.is_cancelled &=
                !reply.progress.changes.contains(&StateChange::CancellationReported);
            self.state.apply_progress(reply.progress, data);
        }
        (self.state.begin_time, self.state.has_only_reads) =
            (reply.begin_time, reply.has_only_reads);
        (self.has_held_cursor, self.position) = (reply.has_held_cursor, reply.position);
        self.has_unacknowledged_reply = !reply.is_last;
        self.request.take_if(|_| reply.is_last);
        reply.data
    }

    /// Returns whether the session has nothing that a change of gateway would lose.
    pub fn is_movable(&self) -> bool {
        self.is_transferable() && !(self.has_held_cursor || self.state.has_session_locks)
    }

    /// Returns whether the session has logged in, and is between two transactions.
    pub fn is_transferable(&self) -> bool {
        !(self.has_request() || self.has_transaction())
            && self.state.phase == Phase::Ready
            && self.ticket.is_some()
    }

    /// Fails if no other gateway can continue the session.
    pub fn check_resumable(&self) -> SqlResult<&Bytes> {
        if self.state.has_session_locks {
            return Err(sql_error!(
                CONNECTION_FAILURE,
                "the session has lost its advisory locks, channels or temporary objects with its gateway"
            ));
        }
        self.ticket.as_ref().ok_or_else(create_login_error)
    }

    /// Appends the frames that resume the session through a new connection. The previous connection
    /// must be closed, so that none of its challenges is answered any more.
    pub fn write_resumption(&mut self, output: &mut Vec<u8>) -> SqlResult<()> {
        self.check_resumable()?;
        self.write_offer(output)
    }

    /// Like [`write_resumption`](Self::write_resumption), for a session without a request in flight
    /// whose present connection is open. Its locks survive only a transfer.
    pub fn write_offer(&mut self, output: &mut Vec<u8>) -> SqlResult<()> {
        self.resumption_count += 1;
        self.has_unacknowledged_reply = false;
        let (state, request) = (&self.state, self.find_sent_request());
        let statements = state.statements.iter().map(|(name, statement)| StatementHeader {
            name_length: name.len() as u32,
            text_length: statement.text.len() as u32,
            parameter_oids: statement.parameter_oids.clone(),
            description_hash: statement.description_hash,
        });
        let snapshot = encode(&SessionSnapshot {
            resumption_count: self.resumption_count,
            sequence: self.sequence,
            retry: request.and_then(|request| request.retry),
            database_settings: state.database_settings.clone(),
            settings: state.settings.clone(),
            statements: statements.collect(),
            sequence_values: state.sequence_values.clone().into_iter().collect(),
            last_sequence_id: state.last_sequence_id,
            phase: state.phase,
            transaction: state.transaction,
            begin_time: state.begin_time,
            has_only_reads: state.has_only_reads,
        });
        if snapshot.len() + FRAME_HEADER_BYTES > MAX_SNAPSHOT_BYTES {
            return Err(sql_error!(
                CONNECTION_FAILURE,
                "the session has lost its gateway, and its state exceeds {MAX_SNAPSHOT_BYTES} bytes"
            ));
        }
        let ticket = self.ticket.as_ref().ok_or_else(create_login_error)?;
        write_frame(output, TICKET_TAG, |output| output.extend_from_slice(ticket));
        write_frame(output, CONTROL_TAG, |output| output.extend_from_slice(&snapshot));
        write_frame(output, DATA_TAG, |output| {
            for (name, statement) in &state.statements {
                output.extend_from_slice(name);
                output.extend_from_slice(&statement.text);
            }
        });
        let data = request.map_or(&[][..], |request| &request.data);
        write_frame(output, DATA_TAG, |output| output.extend_from_slice(data));
        Ok(())
    }

    /// Returns the FATAL ErrorResponse with which the proxy itself ends the session.
    pub fn encode_error(&self, error: &SqlError) -> Bytes {
        self.adjust_error(encode_session_error(error, false).into())
    }

    /// Returns `error`, which comes from no gateway that has the session, with the state 08007 if it
    /// could deny a commit (I4).
    pub fn adjust_error(&self, error: Bytes) -> Bytes {
        // The first request of a session commits nothing.
        if self.find_sent_request().is_some() && self.sequence > 1 && !self.is_probing {
            return mark_outcome_unknown(&error).into();
        }
        let request = if self.is_probing { &self.deferred_request } else { &self.request };
        let data = request.as_ref().map(|request| &request.data[..]);
        UnansweredRequest::from_data(data).adjust_fatal_error(error)
    }

    fn find_sent_request(&self) -> Option<&Request> {
        self.request.as_ref().filter(|request| request.retry.is_some())
    }

    fn find_retry(&mut self) -> Option<&mut ProxyRetry> {
        self.request.as_mut()?.retry.as_mut()
    }
}

pub fn create_login_error() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "the gateway has failed during the login")
        .with_hint("Connect again.")
}
