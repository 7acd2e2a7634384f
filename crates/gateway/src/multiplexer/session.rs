//! What the gateway knows about one session and its request in flight.

use std::time::Duration;

use bytes::Bytes;
use celldb_postgres_wire::frontend::FLUSH_MESSAGE;
use celldb_postgres_wire::{UnansweredRequest, binds_paged_query, starts_with_bare_sync};
use celldb_protocol::credentials::Login;
use celldb_protocol::session::{
    Attachment, AttachmentId, DetachedSession, ElapsedWait, FRAGMENT_BYTES, HOLD_TIMEOUT, LinkId,
    MIGRATION_TIMEOUT, Phase, Reply, Request, Retry, STREAM_COMMAND_SETTING, SavedStatement,
    ServedGroup, SessionId, SessionMigration, SessionState, StateChange, ToCompute,
    TransactionState, join_fragments,
};
use celldb_protocol::{BootId, DatabaseId, Epoch, GroupId, Lsn};
use celldb_sql_types::{SqlError, sql_error};
use serde::{Deserialize, Serialize};

use super::Multiplexer;

/// A request is quarantined once this many owner processes have failed while they had it. Without
/// a limit, retries would carry a statement that crashes its owner to every compute node.
const MAX_OWNER_FAILURE_COUNT: usize = 2;
/// The memory of a saved statement, apart from its name, text and parameter types.
const STATEMENT_OVERHEAD_BYTES: usize = 160;

const ROLE_TRANSFER_TICK_COUNT: u32 = 20;

/// PostgreSQL's limit for `application_name`.
const MAX_APPLICATION_NAME_BYTES: usize = 63;

/// Attachments up to this size are not paced. Those of 20,000 sessions fit in the transport's queue.
const SMALL_ATTACHMENT_BYTES: usize = 4 << 10;

pub(super) struct Session {
    pub id: AttachmentId,
    pub group: GroupId,
    pub database: DatabaseId,
    state: SessionState,
    /// The size of the settings and the named statements in `state`.
    named_state_bytes: usize,
    has_held_cursor: bool,
    /// Whether the client's last answered request ended with a Flush. An import assumes so.
    follows_flush: bool,
    /// The last result of [`binds_paged_query`].
    has_paged_query: bool,
    sequence: u64,
    /// Where the current attachment is. It is void once the route or the link has changed.
    pub binding: Option<Binding>,
    pub request: Option<PendingRequest>,
    /// The client's request, while `request` is a reattachment.
    deferred_request: Option<PendingRequest>,
    pub hold: Option<Hold>,
    /// The ticks since the session was asked to leave, because a gateway on its path is stopping.
    pub departure_age: Option<u32>,
}

/// Why a session's request is not sent although its group may have an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hold {
    /// The owner has suspended the database for the cutover of a move.
    UntilTick,
    Moved,
    UnconfirmedImport,
}

/// A session on its way to a gateway of another cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportedSession {
    pub state: SessionState,
    pub(super) sequence: u64,
    /// 0 if no request is in flight.
    pub request_length: usize,
    pub(super) retry: Option<Retry>,
    pub(super) is_cancelled: bool,
}

impl ExportedSession {
    pub fn has_request(&self) -> bool {
        self.request_length > 0
    }

    /// Returns whether no owner has been sent the session's first request.
    pub fn is_new(&self) -> bool {
        self.sequence == 1 && self.has_request() && self.retry.is_none()
    }

    /// Adopts the [`SessionState::lsn_offset`] of the cell that serves the database.
    pub fn set_lsn_offset(&mut self, lsn_offset: u64) {
        let is_from_this_cell =
            self.state.resumption_count.is_some() && self.state.lsn_offset == lsn_offset;
        // The source's group has gone on after the cutover, so its LSNs overlap this cell's.
        if let Some(retry) = self.retry.as_mut().filter(|_| !is_from_this_cell) {
            retry.sent_after = retry.sent_after.min(Lsn(lsn_offset));
        }
        self.state.lsn_offset = lsn_offset;
    }

    /// Returns whether an owner may have run the request.
    pub fn is_in_doubt(&self) -> bool {
        self.retry.is_some()
    }

    /// Returns how long the session may wait for a gateway of the other cell.
    pub fn get_offer_timeout(&self) -> Duration {
        if self.state.migration.is_some() && !self.has_request() {
            MIGRATION_TIMEOUT
        } else {
            HOLD_TIMEOUT
        }
    }

    pub fn get_sent_after(&self) -> Option<Lsn> {
        Some(self.retry?.sent_after)
    }

    pub fn create_timeout_error(&self) -> SqlError {
        create_timeout_error(self.is_in_doubt())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Binding {
    pub epoch: Epoch,
    pub link_generation: u64,
}

#[derive(Default)]
pub(super) struct PendingRequest {
    pub data: Bytes,
    /// The ticks since the start of a migration, if this is the gateway's own request for it.
    pub reattachment_age: Option<u32>,
    /// `None` until the first attempt.
    pub retry: Option<Retry>,
    /// What the current attempt has yet to send.
    unsent: Option<Request>,
    /// The fragments of the next reply.
    pub reply_prefix: Vec<u8>,
    pub attempt_count: u32,
    /// The numbers of the attachments whose owners were replaced, and have not detached them since.
    failed_attachments: Vec<u32>,
    /// Ticks since the last reply in which no reachable owner had the request.
    pub held_tick_count: u32,
    pub is_cancelled: bool,
}

impl Session {
    pub fn new(id: SessionId, group: GroupId, database: DatabaseId, state: SessionState) -> Self {
        let id = AttachmentId { session: id, number: 0 };
        let named_state_bytes = measure_named_state(&state);
        Self {
            id,
            group,
            database,
            state,
            named_state_bytes,
            has_held_cursor: false,
            follows_flush: true,
            has_paged_query: false,
            sequence: 0,
            binding: None,
            request: None,
            deferred_request: None,
            hold: None,
            departure_age: None,
        }
    }

    pub fn into_exported(mut self, gateway_boot: BootId) -> (ExportedSession, Bytes) {
        if self.request.as_ref().is_some_and(PendingRequest::is_reattachment) {
            self.finish_request();
        }
        self.state.original_key.get_or_insert(self.id.session.get_key(gateway_boot));
        let data = self.request.as_ref().map(|request| request.data.clone()).unwrap_or_default();
        let exported = ExportedSession {
            state: self.state,
            sequence: self.sequence,
            retry: self.request.as_ref().and_then(|request| request.retry),
            is_cancelled: self.request.as_ref().is_some_and(|request| request.is_cancelled),
            request_length: data.len(),
        };
        (exported, data)
    }

    pub fn continue_exported(&mut self, exported: ExportedSession) {
        if exported.has_request() {
            self.begin_request(Bytes::new());
        }
        if let Some(request) = &mut self.request {
            (request.retry, request.is_cancelled) = (exported.retry, exported.is_cancelled);
            request.attempt_count = exported.retry.is_some().into();
        }
        (self.sequence, self.hold) = (exported.sequence, Some(Hold::UnconfirmedImport));
    }

    pub fn begin_request(&mut self, data: Bytes) {
        let id = self.id.session;
        assert!(self.get_client_request().is_none(), "session {id:?} already has a request");
        self.deferred_request = Some(PendingRequest { data, ..PendingRequest::default() });
        if self.request.is_none() {
            self.finish_request();
        }
    }

    /// Makes the deferred request, if there is one, the current one.
    fn finish_request(&mut self) {
        self.request = self.deferred_request.take();
        self.sequence += u64::from(self.request.is_some());
    }

    fn get_client_request(&mut self) -> Option<&mut PendingRequest> {
        let request = self.request.as_mut().filter(|request| !request.is_reattachment());
        request.or(self.deferred_request.as_mut())
    }

    fn get_unanswered_request(&self) -> UnansweredRequest {
        let request = self.request.as_ref().filter(|request| !request.is_reattachment());
        let request = request.or(self.deferred_request.as_ref());
        UnansweredRequest::from_data(request.map(|request| &request.data[..]))
    }

    /// Returns whether the session has logged in at this gateway, holds nothing on its owner, and has
    /// a request that can be refused without denying an earlier commit.
    pub fn can_reconnect(&self) -> bool {
        let state = &self.state;
        let is_refusable = !self.follows_flush
            && self.get_unanswered_request() == UnansweredRequest::Other
            && !self.is_proxied();
        // A proxy sends the request to another gateway. Its probe may be about to transfer locks.
        let is_probe = self.request.as_ref().is_some_and(|request| request.data == FLUSH_MESSAGE);
        let is_resumable = self.is_proxied() && self.sequence > 1 && !is_probe;
        self.is_idle()
            && !self.has_retained_state()
            && !self.awaits_role_transfer()
            && state.migration.is_none()
            && (is_refusable || is_resumable)
    }

    /// Returns whether the session has state that ends with its attachment.
    pub fn has_retained_state(&self) -> bool {
        self.has_held_cursor || self.state.has_session_locks
    }

    /// Returns whether the session of a role has just been asked to leave. Unlike a transfer, its
    /// resumption would depend on the role's password.
    pub fn awaits_role_transfer(&self) -> bool {
        self.is_proxied()
            && self.state.login.access.is_role()
            && self.departure_age.is_some_and(|age| age < ROLE_TRANSFER_TICK_COUNT)
    }

    pub fn is_proxied(&self) -> bool {
        self.state.resumption_count.is_some()
    }

    pub fn get_lsn_offset(&self) -> u64 {
        self.state.lsn_offset
    }

    pub fn is_idle(&self) -> bool {
        self.state.transaction == TransactionState::Idle
    }

    /// Returns whether the next reply first answers a Sync that commits statements that precede a
    /// Flush. psycopg, pg-cursor and postgres.js mishandle an error there.
    pub fn has_unchecked_sync(&self) -> bool {
        let Some(PendingRequest { data, retry: Some(retry), .. }) = &self.request else {
            return false;
        };
        self.state.transaction == TransactionState::Implicit
            && self.follows_flush
            && !self.has_paged_query
            && retry.reply_count == 0
            && starts_with_bare_sync(data)
    }

    pub fn record_cancellation(&mut self) {
        if let Some(request) = self.get_client_request() {
            request.is_cancelled = true;
        }
    }

    pub fn is_migrating(&self) -> bool {
        self.state.migration.is_some()
    }

    pub fn begin_migration(&mut self, migration: SessionMigration) {
        self.state.migration = Some(Box::new(migration));
        self.reattach_if_migrating();
    }

    /// A session with a request needs no other.
    pub fn reattach_if_migrating(&mut self) {
        if self.is_migrating() && self.request.is_none() {
            self.request = Some(PendingRequest {
                data: Bytes::from_static(FLUSH_MESSAGE),
                reattachment_age: Some(0),
                ..PendingRequest::default()
            });
        }
    }

    /// Returns whether the owner at `binding` has been sent the current request.
    pub fn is_sent_to(&self, binding: Binding) -> bool {
        self.binding == Some(binding)
            && self.request.as_ref().is_some_and(|request| request.attempt_count > 0)
    }

    pub fn has_session_locks(&self) -> bool {
        self.state.has_session_locks
    }

    /// Returns whether a `COPY FROM` awaits its data. It runs between requests too.
    pub fn is_copying(&self) -> bool {
        matches!(self.state.phase, Phase::CopyQuery { .. } | Phase::CopyExecute)
    }

    pub fn has_open_transaction(&self) -> bool {
        !matches!(self.state.transaction, TransactionState::Idle | TransactionState::Begun(_))
    }

    /// Returns whether the end of `link` would abort work of the session, or end its locks or cursors.
    pub fn depends_on_link(&self, link: LinkId) -> bool {
        self.is_bound_to(link)
            && (self.binding.is_some_and(|binding| self.is_sent_to(binding))
                || self.has_open_transaction()
                || self.state.has_session_locks
                || self.has_held_cursor)
    }

    /// Returns `None` if the session is attached over `link`, or has not finished its login.
    pub fn describe_if_detached(&self, link: LinkId) -> Option<DetachedSession> {
        let state = &self.state;
        let database_settings = state.database_settings.as_ref();
        let settings = database_settings.filter(|_| !self.is_bound_to(link))?.iter();
        let name = (settings.chain(&state.startup_settings).chain(&state.settings))
            .rfind(|(name, _)| name == "application_name")
            .map_or("", |(_, value)| value);
        let command = state.settings.iter().rfind(|(name, _)| name == STREAM_COMMAND_SETTING);
        let command = command.filter(|_| matches!(state.phase, Phase::Streaming(_)));
        Some(DetachedSession {
            stream_command: command.map(|(_, text)| text.clone()),
            id: self.id.session,
            resumption_key: state.find_resumption_key(),
            process_id: state.process_id,
            user: state.user.clone(),
            access: Some(state.login.access),
            application_name: name[..name.floor_char_boundary(MAX_APPLICATION_NAME_BYTES)].into(),
        })
    }

    fn is_bound_to(&self, link: LinkId) -> bool {
        self.binding.is_some_and(|binding| {
            (binding.epoch.node, binding.link_generation) == (link.compute, link.generation)
        })
    }

    /// Returns the size of the first message of an attempt at `binding`, if that is a large attachment.
    pub fn measure_large_attachment(&self, binding: Binding) -> Option<usize> {
        let request = self.request.as_ref().filter(|_| self.binding != Some(binding))?;
        let migration_bytes = self.state.migration.as_deref().map_or(0, SessionMigration::get_size);
        let byte_count =
            self.get_state_bytes() + migration_bytes + request.data.len().min(FRAGMENT_BYTES);
        (byte_count > SMALL_ATTACHMENT_BYTES).then_some(byte_count)
    }

    fn get_state_bytes(&self) -> usize {
        let unnamed = self.state.statements.first_key_value().filter(|(name, _)| name.is_empty());
        self.named_state_bytes
            + unnamed.map_or(0, measure_statement)
            + self.state.sequence_values.len() * size_of::<(u32, i64)>()
    }

    /// Returns the present binding, if its owner's failure would quarantine an attempt at `binding`.
    pub fn find_decisive_binding(&self, binding: Binding) -> Option<Binding> {
        let failure_count = self.request.as_ref()?.failed_attachments.len() + 1;
        self.binding.filter(|previous| {
            previous.epoch.boot != binding.epoch.boot && failure_count >= MAX_OWNER_FAILURE_COUNT
        })
    }

    /// Records that the owner of the attachment `number` has outlived it.
    pub fn forget_owner_failure(&mut self, number: u32) {
        if let Some(request) = &mut self.request {
            request.failed_attachments.retain(|failed_number| *failed_number != number);
        }
    }

    /// Handles [`AdvanceRetry`](celldb_protocol::session::GatewayCall::AdvanceRetry).
    pub fn advance_retry(&mut self, lsn: Lsn, elapsed_wait: Option<ElapsedWait>) {
        if let Some(retry) = self.request.as_mut().and_then(|request| request.retry.as_mut()) {
            retry.sent_after = retry.sent_after.max(Lsn(lsn.0 + self.state.lsn_offset));
            retry.elapsed_wait = elapsed_wait;
        }
    }

    /// Prepares to send the current request to `route`, attaching if necessary.
    pub fn begin_attempt(&mut self, route: ServedGroup, binding: Binding) {
        let Some(request) = &mut self.request else { return };
        // Only the next owner can tell whether an earlier attempt has used the cancellation.
        if let Some(retry) = &mut request.retry {
            retry.is_cancelled |= std::mem::take(&mut request.is_cancelled);
        }
        // An owner that is alive detaches its sessions, which clears the binding.
        if let Some(retry) = &mut request.retry
            && self.binding.is_some_and(|previous| previous.epoch.boot != binding.epoch.boot)
        {
            request.failed_attachments.push(self.id.number);
            retry.is_quarantined |= request.failed_attachments.len() >= MAX_OWNER_FAILURE_COUNT;
        }
        let attachment = (self.binding.replace(binding) != Some(binding)).then(|| {
            self.id.number += 1;
            Box::new(Attachment {
                group: self.group,
                epoch: route.epoch,
                database: self.database,
                state: self.state.clone(),
                retry: request.retry.filter(|_| !request.is_reattachment()),
            })
        });
        request.attempt_count += 1;
        let sent_after = Lsn(route.committed_lsn.0 + self.state.lsn_offset);
        request.retry.get_or_insert(Retry { sent_after, ..Retry::default() });
        request.reply_prefix = Vec::new();
        let data = request.data.clone();
        request.unsent =
            Some(Request { sequence: self.sequence, prefix_length: 0, data, attachment });
    }

    /// Passes the next fragment of the attempt, or its end, to `send`.
    pub fn send_next_part(&mut self, mut send: impl FnMut(ToCompute)) {
        let Some(request) = &mut self.request else { return };
        let Some(mut unsent) = request.unsent.take() else { return };
        if unsent.data.len() > FRAGMENT_BYTES {
            send(ToCompute::Fragment(self.id, unsent.data.split_to(FRAGMENT_BYTES)));
            unsent.prefix_length += FRAGMENT_BYTES as u32;
            request.unsent = Some(unsent);
            return;
        }
        send(ToCompute::Request(self.id, unsent));
        if request.is_cancelled {
            send(ToCompute::Cancel(self.id));
        }
    }

    /// Records the progress of `reply`, and returns its bytes for the client.
    pub fn accept_reply(&mut self, reply: Reply) -> Option<Bytes> {
        let request = self.request.as_mut()?;
        let retry = request.retry.as_mut()?;
        retry.reply_count += 1;
        retry.message_offset = reply.progress.message_offset;
        if reply.progress.changes.contains(&StateChange::CancellationReported) {
            (request.is_cancelled, retry.is_cancelled) = (false, false);
        }
        request.held_tick_count = 0;
        (self.has_held_cursor, self.state.migration) = (reply.has_held_cursor, None);
        let has_named_change = reply.progress.changes.iter().any(changes_named_state);
        self.state.apply_progress(reply.progress, &request.data);
        self.state.begin_time = reply.begin_time;
        if self.state.login.access.is_role() && self.state.resumption_count > Some(0) {
            self.state.login.password_number = Login::ACCEPTED_ROLE_NUMBER;
        }
        self.state.has_only_reads = reply.has_only_reads;
        let data = join_fragments(std::mem::take(&mut request.reply_prefix), reply.data);
        if reply.is_last && !request.is_reattachment() {
            self.follows_flush = request.data.ends_with(FLUSH_MESSAGE);
            self.has_paged_query = self.follows_flush
                && binds_paged_query(&request.data).unwrap_or(self.has_paged_query);
        }
        if has_named_change {
            self.named_state_bytes = measure_named_state(&self.state);
        }
        if reply.is_last {
            self.finish_request();
        }
        Some(data)
    }
}

impl Multiplexer {
    /// Returns the size of the statements and settings that are saved for the session.
    pub fn get_state_bytes(&self, id: SessionId) -> usize {
        self.sessions.get(&id).map_or(0, Session::get_state_bytes)
    }

    pub fn is_streaming(&self, id: SessionId) -> bool {
        self.find_stream_lsn(id).is_some()
    }

    /// Returns how far the session's replication stream has been sent.
    pub fn find_stream_lsn(&self, id: SessionId) -> Option<u64> {
        match self.sessions.get(&id)?.state.phase {
            Phase::Streaming(position) => Some(position.lsn),
            _ => None,
        }
    }

    pub fn is_copying(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(Session::is_copying)
    }

    pub fn get_unanswered_request(&self, id: SessionId) -> UnansweredRequest {
        self.sessions.get(&id).map_or(UnansweredRequest::None, Session::get_unanswered_request)
    }
}

fn changes_named_state(change: &StateChange) -> bool {
    match change {
        StateChange::Parse { name, .. } => name.length > 0,
        StateChange::Deallocate { name } => !name.is_empty(),
        StateChange::SequenceValues { .. } | StateChange::CancellationReported => false,
        _ => true,
    }
}

pub(super) fn measure_named_state(state: &SessionState) -> usize {
    let statements = state.statements.iter().filter(|(name, _)| !name.is_empty());
    let setting_sizes = state.settings.iter().map(|(name, value)| name.len() + value.len());
    statements.map(measure_statement).chain(setting_sizes).sum()
}

fn measure_statement((name, statement): (&Bytes, &SavedStatement)) -> usize {
    STATEMENT_OVERHEAD_BYTES
        + name.len()
        + statement.text.len()
        + size_of_val(&statement.parameter_oids[..])
}

impl PendingRequest {
    pub fn is_reattachment(&self) -> bool {
        self.reattachment_age.is_some()
    }

    pub fn may_have_committed(&self) -> bool {
        self.attempt_count > 0 && !self.is_reattachment()
    }

    pub fn create_timeout_error(&self) -> SqlError {
        create_timeout_error(self.may_have_committed())
    }
}

/// Returns the error for a request that no owner answers. It is retryable only if the request never
/// left the gateway (I4).
fn create_timeout_error(was_sent: bool) -> SqlError {
    if !was_sent {
        return sql_error!(CANNOT_CONNECT_NOW, "the database has no reachable owner")
            .with_detail("The request did not run, and any open transaction is rolled back.")
            .with_hint("Reconnect and retry the transaction.");
    }
    sql_error!(TRANSACTION_RESOLUTION_UNKNOWN, "the outcome of the request is unknown")
        .with_detail("The owner of the database failed, and no other owner is reachable.")
}
