//! Messages between gateways and compute nodes (the `Session` channel).
//!
//! A gateway sends one *request* at a time per session: a run of whole PostgreSQL messages. The
//! owner answers with one or more [`Reply`] values. Each reply carries the bytes for the client and
//! the [`Progress`] that they represent, so the gateway always holds a [`SessionState`] from which
//! another owner can continue the request.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::credentials::Login;
use crate::heartbeat::HEARTBEAT_INTERVAL;
use crate::{BootId, DatabaseId, Epoch, GroupId, Lsn, NodeId};

/// A sender of bulk data waits while this many bytes are queued for its peer.
pub const LINK_BACKLOG_BYTES: usize = 1 << 20;

/// Larger requests and replies travel in paced fragments of this size. Sent whole, one would hold
/// up pings until the link counts as silent, and hold up every other tenant's requests too.
pub const FRAGMENT_BYTES: usize = 512 << 10;

/// How long a request waits for an owner, or an owner for its quorum, before the session ends.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an owner waits for migrating sessions, and a gateway keeps an idle one without an owner.
pub const MIGRATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The `application_name` with which a database's owner may use the gateways' reserved connections.
pub const OPERATOR_APPLICATION_NAME: &str = "celldb_operator";
/// The startup setting in which a gateway reports the address of its client.
pub const CLIENT_ADDRESS_SETTING: &str = "celldb.client_address";
/// The startup setting in which a gateway reports the password scope of the database.
pub const PASSWORD_SCOPE_SETTING: &str = "celldb.password_scope";

/// Converts `duration` to ticks of [`HEARTBEAT_INTERVAL`], the clock of both ends of a link.
pub fn count_ticks(duration: Duration) -> u32 {
    // A healthy link is silent for one tick between two pings.
    const MIN_TICK_COUNT: u32 = 3;
    (duration.div_duration_f64(HEARTBEAT_INTERVAL).ceil() as u32).max(MIN_TICK_COUNT)
}

/// Returns the data of a request or a reply, given its fragments and its own bytes.
pub fn join_fragments(mut prefix: Vec<u8>, rest: Bytes) -> Bytes {
    if prefix.is_empty() {
        return rest;
    }
    prefix.extend_from_slice(&rest);
    prefix.into()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionMessage {
    /// A gateway that receives this relays it to `link.compute`.
    ToCompute(Envelope<ToCompute>),
    /// A gateway other than `link.gateway` relays this to it.
    ToGateway(Envelope<ToGateway>),
    /// Tests the direct path to a compute node while its link is relayed.
    Probe,
    ProbeReply,
    /// Between gateways: the compute nodes to which the sender can relay, and whether the sender
    /// receives the offers of the recipient.
    RelayOffer {
        compute_nodes: Vec<NodeId>,
        is_mutual: bool,
        /// `compute_nodes`, and those that the sender itself reaches through a relay.
        reachable_nodes: Vec<NodeId>,
    },
    Cancel(CancelKey, CancelStep),
}

/// The exchange between the gateway that has a CancelRequest and the one that has the session.
///
/// A client may send its next statement once the CancelRequest's connection is closed. The first
/// gateway therefore learns which request is meant while that connection is open, and no delay can
/// make the cancellation hit a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CancelStep {
    Find { lookup_id: u64 },
    Found { lookup_id: u64, request_number: u64 },
    Apply { request_number: u64 },
}

/// One ordered, lossless message stream between a gateway process and a compute node.
///
/// A lost message ends the link, and the gateway opens one with a higher `generation`. A compute
/// node ignores every generation below the highest that it has seen. This fences off a delayed
/// request before its retry runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId {
    pub gateway: NodeId,
    pub gateway_boot: BootId,
    pub compute: NodeId,
    pub generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope<Body> {
    pub link: LinkId,
    /// Counts the link's messages in one direction from 0, so that the receiver detects a loss.
    pub index: u64,
    pub body: Body,
}

/// A client connection. It is unique within one gateway process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// Identifies a session in the whole region, and across gateway restarts.
pub type SessionKey = u128;

impl SessionId {
    pub fn get_key(self, gateway_boot: BootId) -> SessionKey {
        SessionKey::from(gateway_boot.0) << 64 | SessionKey::from(self.0)
    }
}

/// One statement of one request, in all its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestPoint {
    pub session: SessionKey,
    pub sequence: u64,
    /// Increases with each statement of the request.
    pub position: u64,
    /// See [`SessionState::lsn_offset`].
    pub lsn_offset: u64,
}

/// One attachment of a session to an owner. Messages for earlier attachments are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentId {
    pub session: SessionId,
    pub number: u32,
}

/// The content of BackendKeyData and CancelRequest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CancelKey {
    pub process_id: i32,
    pub secret: i32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCompute {
    Ping,
    /// The next bytes of a request. The next fragment waits for [`ToGateway::FragmentReceived`].
    Fragment(AttachmentId, Bytes),
    Request(AttachmentId, Request),
    /// The gateway has passed this many replies of the current request to the client.
    Acknowledge(AttachmentId, u32),
    Cancel(AttachmentId),
    Close(AttachmentId),
    /// Answers the oldest unanswered [`ToGateway::Call`] of the link.
    Answer(CallAnswer),
    /// The gateway has received another part of the session's next request.
    RestartIdleTimer(AttachmentId),
    /// The session's proxy has answered [`ToGateway::ChallengeProxy`].
    ConfirmProxy(AttachmentId),
}

/// A question of an owner. Its answer also shows that the gateway has every earlier message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayCall {
    ConfirmReplies,
    /// Sets [`Retry::has_signal`]. It is refused if the request has gone to a later attachment.
    RecordSignal(AttachmentId),
    ListDetachedSessions(DatabaseId),
    /// Raises [`Retry::sent_after`] to this committed LSN of the group, up to which the request has
    /// no receipt or `setval` mark that a retry needs. It also sets [`Retry::elapsed_wait`], and is
    /// refused like `RecordSignal`.
    AdvanceRetry(AttachmentId, Lsn, Option<ElapsedWait>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallAnswer {
    Done,
    Refused,
    Sessions(Vec<DetachedSession>),
}

/// A session that has sent nothing to its present owner, or over its present link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetachedSession {
    pub id: SessionId,
    /// The result of [`SessionState::find_resumption_key`].
    pub resumption_key: Option<SessionKey>,
    pub process_id: i32,
    pub user: String,
    pub application_name: String,
    #[serde(with = "crate::version::Since::<8>")]
    pub access: Option<crate::credentials::Access>,
    /// The `START_REPLICATION` of a session that is streaming.
    #[serde(with = "crate::version::Since::<8>")]
    pub stream_command: Option<String>,
}

/// The setting that has the text of a session's last `START_REPLICATION`.
pub const STREAM_COMMAND_SETTING: &str = "celldb.replication_command";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGateway {
    Pong {
        served_groups: Vec<ServedGroup>,
        /// The groups in which the node has a quorum or is taking over, and those that it knows
        /// nobody to serve. No gateway can do more for them than one that reaches this node.
        covered_groups: Vec<GroupId>,
    },
    LinkClosed,
    FragmentReceived(AttachmentId),
    /// The next bytes of a reply.
    Fragment(AttachmentId, Bytes),
    Reply(AttachmentId, Reply),
    /// The node does not serve the attachment's epoch. This says nothing about the outcome of a
    /// request.
    Detached(AttachmentId),
    /// Like `Detached`, but the node may still serve the other databases of the group.
    DatabaseClosed(AttachmentId),
    /// Ends the session with an encoded FATAL ErrorResponse.
    Terminate(AttachmentId, Bytes),
    /// Whole NotificationResponse messages for a session that is between transactions.
    Notification(AttachmentId, Bytes),
    Call(GatewayCall),
    /// Applies `pg_terminate_backend` to a [`DetachedSession`], even if it has attached since.
    TerminateDetached(SessionId),
    /// Like `DatabaseClosed`, but the session keeps its state if it attaches again in time.
    Migrate(AttachmentId, SessionMigration),
    /// The attachment runs nothing until its proxy has shown that it has not left this gateway.
    ChallengeProxy(AttachmentId),
}

/// The state that an owner passes to the next one through the gateway, when it closes a database
/// voluntarily. It is valid only while the database's header has a marker with the same `id`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionMigration {
    pub id: u64,
    pub locks: Vec<SavedLock>,
    pub channels: Vec<String>,
    pub has_temporary_objects: bool,
}

impl SessionMigration {
    pub fn get_size(&self) -> usize {
        size_of_val(&self.locks[..]) + self.channels.iter().map(String::len).sum::<usize>()
    }
}

/// A session-level advisory lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLock {
    pub key: SavedLockKey,
    pub is_shared: bool,
    pub acquisition_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SavedLockKey {
    Single(i64),
    Pair(i32, i32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedGroup {
    pub group: GroupId,
    pub epoch: Epoch,
    pub committed_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Increases with every request of the client. A retry keeps the number.
    pub sequence: u64,
    /// The total length of the fragments that precede `data`.
    pub prefix_length: u32,
    pub data: Bytes,
    /// Present in the first request of an attachment.
    pub attachment: Option<Box<Attachment>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub group: GroupId,
    /// The request runs in this epoch or not at all.
    pub epoch: Epoch,
    pub database: DatabaseId,
    pub state: SessionState,
    /// Present if the request has been sent before.
    pub retry: Option<Retry>,
}

/// What the gateway knows about earlier attempts of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retry {
    /// An LSN that was committed before the first attempt, or that of [`GatewayCall::AdvanceRetry`],
    /// so any commit of the request follows it.
    /// It includes [`SessionState::lsn_offset`] as of that attempt.
    pub sent_after: Lsn,
    /// The number of replies that the gateway has received.
    pub reply_count: u32,
    /// [`Progress::message_offset`] of the last of them.
    pub message_offset: u32,
    /// The request may be what makes its owners fail, so it is resolved but does not run again.
    pub is_quarantined: bool,
    /// An attempt may have cancelled or terminated a session, which a retry must not repeat.
    pub has_signal: bool,
    /// The client has asked for a cancellation, and no reply has reported it yet.
    pub is_cancelled: bool,
    pub elapsed_wait: Option<ElapsedWait>,
}

/// How much of its timeouts a statement that waits for an advisory lock has used, in all attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ElapsedWait {
    /// The statement's [`RequestPoint::position`].
    pub position: u64,
    pub key: SavedLockKey,
    pub statement_duration: Duration,
    pub lock_duration: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// Whole PostgreSQL messages for the client, once joined to any fragments before them.
    pub data: Bytes,
    pub progress: Progress,
    /// The session has a cursor `WITH HOLD`, which ends with its attachment.
    pub has_held_cursor: bool,
    /// Sets [`SessionState::begin_time`]. It is not in `progress`, which receipts store.
    pub begin_time: Option<i64>,
    /// Sets [`SessionState::has_only_reads`].
    pub has_only_reads: bool,
    pub is_last: bool,
}

/// How far a request has run at the end of a reply.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Offset in the request of the first message that has not finished.
    pub message_offset: u32,
    pub phase: Phase,
    pub transaction: TransactionState,
    /// Changes since the previous reply.
    pub changes: Vec<StateChange>,
}

/// The state of the PostgreSQL message flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Ready,
    /// An extended-protocol message failed, so messages are discarded up to the next Sync.
    SkipToSync,
    /// Inside the Query at `message_offset`; the statements before `statement_index` are finished.
    Query { statement_index: u32 },
    /// In or after a `COPY FROM` that an earlier Query message began.
    CopyQuery { has_more_statements: bool },
    /// In a `COPY FROM` that an Execute message began.
    CopyExecute,
    /// After `START_REPLICATION`. The gateway polls the owner for more of the stream.
    Streaming(StreamPosition),
}

/// How much of the change feed a consumer has been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    pub lsn: u64,
    /// Whether it has the start of a transaction without its commit.
    pub is_in_transaction: bool,
}

impl Phase {
    /// After the last statement of the Query at `message_offset`. Only ReadyForQuery remains.
    pub const QUERY_END: Self = Self::Query { statement_index: u32::MAX };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionState {
    #[default]
    Idle,
    /// A transaction block that has run nothing but `BEGIN`. Another owner can continue it.
    Begun(TransactionModes),
    Implicit,
    /// The modes are those with which `ROLLBACK AND CHAIN` continues.
    Explicit(TransactionModes),
    Failed(TransactionModes),
}

impl TransactionState {
    /// Returns whether a change of owner fails the transaction.
    pub fn has_statements(self) -> bool {
        matches!(self, Self::Implicit | Self::Explicit(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionModes {
    pub isolation_level: IsolationLevel,
    pub is_read_only: bool,
    /// It is only reported.
    pub is_deferrable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IsolationLevel {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateChange {
    /// A Parse message succeeded. Its name and text are not sent back, but cut from the request.
    Parse {
        name: ByteRange,
        text: ByteRange,
        parameter_oids: Vec<u32>,
        description_hash: u64,
    },
    /// SQL `PREPARE`.
    Prepare {
        name: Bytes,
        statement: SavedStatement,
    },
    Deallocate {
        name: Bytes,
    },
    /// Removes every named statement.
    DeallocateAll,
    /// Replaces [`SessionState::settings`].
    Settings(Vec<(String, String)>),
    SessionLocks(bool),
    /// Sets [`SessionState::database_settings`].
    DatabaseSettings(Vec<(String, String)>),
    SequenceValues {
        /// The changed entries of [`SessionState::sequence_values`]. `None` removes one.
        values: Vec<(u32, Option<i64>)>,
        last_sequence_id: Option<u32>,
    },
    /// The reply has the error of a cancelled statement. Clears [`Retry::is_cancelled`].
    CancellationReported,
}

/// A part of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteRange {
    pub offset: u32,
    pub length: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedStatement {
    pub text: Bytes,
    pub parameter_oids: Vec<u32>,
    /// Hash of the result types that the client may have cached.
    pub description_hash: u64,
}

/// Everything about a session that outlives a change of owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionState {
    pub user: String,
    pub login: Login,
    pub database_name: String,
    pub process_id: i32,
    pub startup_settings: Vec<(String, String)>,
    /// The results of `ALTER DATABASE` as of the login. `None` until an owner has read them.
    pub database_settings: Option<Vec<(String, String)>>,
    /// The results of committed `SET` statements.
    pub settings: Vec<(String, String)>,
    pub statements: BTreeMap<Bytes, SavedStatement>,
    /// By sequence id, the results of `currval` as of the last point outside a transaction.
    pub sequence_values: BTreeMap<u32, i64>,
    /// The sequence of `lastval` at that point.
    pub last_sequence_id: Option<u32>,
    /// Session-level advisory locks, the channels of `LISTEN` and temporary objects are restored only
    /// from a `migration`. Without one, a session that has any ends instead.
    pub has_session_locks: bool,
    /// Present from [`ToGateway::Migrate`] until the next reply.
    pub migration: Option<Box<SessionMigration>>,
    pub phase: Phase,
    pub transaction: TransactionState,
    /// The `timestamptz` of the `BEGIN` of a block that is [`Begun`](TransactionState::Begun).
    pub begin_time: Option<i64>,
    /// The open transaction is implicit, and its commit would have no effect and confirm no lock.
    pub has_only_reads: bool,
    /// The key of the session's receipts, if it has a proxy or comes from another cell.
    pub original_key: Option<SessionKey>,
    /// The database's [`MovedTo::lsn_offset`](crate::moves::MovedTo::lsn_offset), or 0.
    pub lsn_offset: u64,
    /// Present if the session has a proxy: how often that has left a gateway.
    pub resumption_count: Option<u32>,
}

impl SessionState {
    /// Returns the random key of a session that has a proxy.
    pub fn find_resumption_key(&self) -> Option<SessionKey> {
        self.resumption_count.and(self.original_key)
    }

    /// Applies the `progress` of a reply to `request`.
    pub fn apply_progress(&mut self, progress: Progress, request: &[u8]) {
        self.phase = progress.phase;
        (self.transaction, self.begin_time) = (progress.transaction, None);
        self.has_only_reads = false;
        for change in progress.changes {
            match change {
                StateChange::Parse { name, text, parameter_oids, description_hash } => {
                    let text = text.copy_from(request);
                    let statement = SavedStatement { text, parameter_oids, description_hash };
                    self.statements.insert(name.copy_from(request), statement);
                }
                StateChange::Prepare { name, statement } => {
                    self.statements.insert(name, statement);
                }
                StateChange::Deallocate { name } => {
                    self.statements.remove(&name);
                }
                StateChange::DeallocateAll => self.statements.retain(|name, _| name.is_empty()),
                StateChange::Settings(settings) => self.settings = settings,
                StateChange::DatabaseSettings(settings) => self.database_settings = Some(settings),
                StateChange::SessionLocks(has_locks) => self.has_session_locks = has_locks,
                StateChange::CancellationReported => {}
                StateChange::SequenceValues { values, last_sequence_id } => {
                    self.last_sequence_id = last_sequence_id;
                    for (id, value) in values {
                        match value {
                            Some(value) => self.sequence_values.insert(id, value),
                            None => self.sequence_values.remove(&id),
                        };
                    }
                }
            }
        }
    }
}

impl ByteRange {
    /// Copies the bytes, so that a saved statement does not keep its whole request allocated.
    fn copy_from(self, request: &[u8]) -> Bytes {
        let start = self.offset as usize;
        Bytes::copy_from_slice(request.get(start..start + self.length as usize).unwrap_or_default())
    }
}
