//! The handle through which the server and a running request signal each other.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use celldb_engine::{Database, block_on};
use celldb_event_loop::ThinkTimer;
use celldb_postgres_wire::backend::{create_termination_error, encode_session_error};
use celldb_protocol::GroupId;
use celldb_protocol::proxy::ToProxy;
use celldb_protocol::session::{
    AttachmentId, CallAnswer, FRAGMENT_BYTES, HOLD_TIMEOUT, LINK_BACKLOG_BYTES, Reply, SessionKey,
    SessionMigration, ToGateway, count_ticks,
};
use celldb_sql_types::{SqlError, SqlResult, SqlState, sql_error};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinHandle;

use crate::gate::GateCondition;
use crate::link::Link;
use crate::session::RetainedState;
use crate::wait_clock::WaitClock;

/// A larger reply waits for room on the link.
const SMALL_REPLY_BYTES: usize = 4 << 10;

/// A session's stay on this node, in one epoch. Only a [transfer](Self::transfer) changes its link.
pub struct Attachment {
    id: Cell<AttachmentId>,
    link: RefCell<Rc<Link>>,
    pub group: GroupId,
    pub database: Database,
    pub engine: celldb_engine::Session,
    /// Whether a retry has given up the database lock to wait for its client.
    pub has_stopped_excluding: Cell<bool>,
    /// As of the end of the last request, or as a migration has restored it.
    pub retained_state: RefCell<RetainedState>,
    pub wait_clock: WaitClock,
    signals: Signals,
    think_timer: ThinkTimer,
}

#[derive(Default)]
struct Signals {
    is_closed: Cell<bool>,
    is_running: Cell<bool>,
    is_cancelled: Cell<bool>,
    /// A `COPY FROM` runs between its requests too.
    is_copying: Cell<bool>,
    /// Whether any attempt of the running request may have committed a transaction.
    may_have_committed: Cell<bool>,
    /// Whether the running request has sent a reply, or done something that a retry does not repeat.
    has_irreversible_effect: Cell<bool>,
    /// Ends the session once the running request has been answered.
    deferred_error: RefCell<Option<SqlError>>,
    /// Whether the timer of the running statement must no longer cancel it.
    is_timer_stopped: Cell<bool>,
    acknowledged_count: Cell<u32>,
    /// Whether the session's proxy has yet to answer the attachment's challenge.
    is_challenge_pending: Cell<bool>,
    /// The reason for which the session ends after this many more ticks.
    deadline: Cell<Option<(Expiry, u32)>>,
    /// The initial count of the last [`Expiry::IdleInTransaction`].
    idle_tick_count: Cell<u32>,
    changed: Notify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Expiry {
    IdleInTransaction,
    NoQuorum,
}

impl Attachment {
    pub fn new(
        id: AttachmentId,
        link: Rc<Link>,
        group: GroupId,
        database: Database,
        engine: celldb_engine::Session,
    ) -> Self {
        Self {
            id: Cell::new(id),
            link: RefCell::new(link),
            group,
            database,
            engine,
            has_stopped_excluding: Cell::new(false),
            retained_state: RefCell::default(),
            wait_clock: WaitClock::default(),
            signals: Signals::default(),
            think_timer: ThinkTimer::default(),
        }
    }

    pub fn get_id(&self) -> AttachmentId {
        self.id.get()
    }

    pub fn get_link(&self) -> Rc<Link> {
        Rc::clone(&self.link.borrow())
    }

    /// Ends the session at its present gateway, and continues it as `id` on `link`.
    pub fn transfer(&self, id: AttachmentId, link: Rc<Link>) {
        assert!(!self.is_running(), "a request of attachment {:?} is running", self.get_id());
        self.send(ToGateway::Notification(self.get_id(), ToProxy::Transferred.encode_frame()));
        self.send(ToGateway::Terminate(self.get_id(), Bytes::new()));
        self.id.set(id);
        self.link.replace(link);
    }

    pub fn is_closed(&self) -> bool {
        self.signals.is_closed.get()
    }

    pub fn is_running(&self) -> bool {
        self.signals.is_running.get()
    }

    pub fn is_cancelled(&self) -> bool {
        self.signals.is_cancelled.get()
    }

    /// Stops the running request at its next check, and discards all further output.
    pub fn close(&self) {
        self.signals.is_closed.set(true);
        self.cancel_statement(create_closed_error());
    }

    /// Closes the attachment and lets the gateway attach the session again.
    pub fn detach(&self) {
        self.send(ToGateway::Detached(self.get_id()));
        self.close();
    }

    /// Like [`detach`](Self::detach), but the session keeps `state`.
    pub fn migrate(&self, state: SessionMigration) {
        self.send(ToGateway::Migrate(self.get_id(), state));
        self.close();
    }

    /// Closes the attachment and the client's connection. The state of `error` becomes 08007 if the
    /// running request may have committed (I4).
    pub fn terminate(&self, error: &SqlError) {
        let message = encode_session_error(error, self.signals.may_have_committed.get());
        self.send(ToGateway::Terminate(self.get_id(), message.into()));
        self.close();
    }

    /// Like [`terminate`](Self::terminate), but first answers a request that may have committed.
    pub fn terminate_after_commit(&self, error: SqlError) {
        match self.signals.may_have_committed.get() {
            true => _ = self.signals.deferred_error.replace(Some(error)),
            false => self.terminate(&error),
        }
    }

    pub fn cancel_statement(&self, error: SqlError) {
        self.engine.cancel(error);
        self.signals.is_cancelled.set(true);
        self.signals.changed.notify_waiters();
    }

    /// Handles a cancel request of the client, or `pg_cancel_backend`.
    pub fn cancel_on_request(&self) {
        if self.is_running() || self.signals.is_copying.get() {
            self.cancel_statement(sql_error!(
                QUERY_CANCELED,
                "canceling statement due to user request"
            ));
        }
    }

    /// Fails if `pg_terminate_backend` has ended the proxy's session `key`, on any owner. It may block.
    pub fn check_termination(&self, key: SessionKey) -> SqlResult<()> {
        match self.database.is_session_terminated(key) {
            Ok(false) => Ok(()),
            Ok(true) => Err(create_termination_error()),
            // The epoch has ended or the database has moved, so the next owner answers.
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {
                self.check_open()?;
                self.detach();
                Err(error)
            }
            Err(error) => Err(error),
        }
    }

    pub fn terminate_without_quorum(&self) {
        self.terminate(&Expiry::NoQuorum.create_error(self.signals.may_have_committed.get()));
    }

    pub fn set_copying(&self, is_copying: bool) {
        self.signals.is_copying.set(is_copying);
    }

    pub fn record_possible_commit(&self) {
        self.signals.may_have_committed.set(true);
    }

    pub fn record_irreversible_effect(&self) {
        self.signals.has_irreversible_effect.set(true);
    }

    /// A retry of the request could not start from the channels that the session had before it.
    pub fn record_channel_change(&self) {
        if self.retained_state.borrow().has_session_locks {
            self.record_irreversible_effect();
        }
    }

    pub fn is_request_repeatable(&self) -> bool {
        !self.signals.has_irreversible_effect.get() && !self.engine.has_released_earlier_lock()
    }

    /// Ends the effect of [`cancel_statement`](Self::cancel_statement).
    pub fn clear_cancellation(&self) {
        if !self.is_closed() {
            self.engine.clear_cancellation();
            self.signals.is_cancelled.set(false);
        }
    }

    /// Cancels the statement after `timeout`, unless the timer is dropped first.
    pub fn start_statement_timer(self: &Rc<Self>, timeout: Duration) -> StatementTimer {
        self.signals.is_timer_stopped.set(false);
        let (attachment, sleep) = (Rc::clone(self), tokio::time::sleep(timeout));
        let task = tokio::task::spawn_local(async move {
            sleep.await;
            if attachment.signals.is_timer_stopped.get() {
                return std::future::pending().await;
            }
            attachment.cancel_statement(sql_error!(
                QUERY_CANCELED,
                "canceling statement due to statement timeout"
            ));
        });
        StatementTimer { attachment: Rc::clone(self), task }
    }

    pub fn stop_statement_timer(&self) {
        self.signals.is_timer_stopped.set(true);
        self.wait_clock.finish_statement();
    }

    /// `reply_count` replies to earlier attempts of the request have reached the gateway.
    pub fn begin_request(&self, reply_count: u32) {
        self.think_timer.record_request();
        self.signals.is_running.set(true);
        self.signals.has_irreversible_effect.set(false);
        self.signals.deadline.set(None);
        self.signals.acknowledged_count.set(reply_count);
    }

    /// The session ends unless its next request arrives within `idle_timeout`.
    pub fn finish_request(&self, idle_timeout: Option<Duration>) {
        self.think_timer.record_reply();
        self.engine.finish_request();
        self.signals.is_running.set(false);
        self.signals.may_have_committed.set(false);
        self.signals.deferred_error.take().inspect(|error| self.terminate(error));
        let tick_count = idle_timeout.map(|timeout| count_ticks(timeout).saturating_add(1));
        self.signals.deadline.set(tick_count.map(|count| (Expiry::IdleInTransaction, count)));
        self.signals.idle_tick_count.set(tick_count.unwrap_or_default());
        self.signals.changed.notify_waiters();
    }

    pub fn restart_idle_timer(&self) {
        if let Some((expiry @ Expiry::IdleInTransaction, _)) = self.signals.deadline.get() {
            // The gateway does not report the input of the next tick.
            let tick_count = self.signals.idle_tick_count.get().saturating_add(1);
            self.signals.deadline.set(Some((expiry, tick_count)));
        }
    }

    pub fn handle_acknowledgement(&self, reply_count: u32) {
        self.signals.acknowledged_count.set(reply_count);
        self.signals.changed.notify_waiters();
    }

    /// Closes the attachment of a session that has continued through another gateway.
    pub fn supersede(&self) {
        self.send(ToGateway::Terminate(self.get_id(), Bytes::new()));
        self.close();
    }

    pub fn challenge_proxy(&self) {
        self.signals.is_challenge_pending.set(true);
        self.send(ToGateway::ChallengeProxy(self.get_id()));
    }

    pub fn confirm_proxy(&self) {
        self.signals.is_challenge_pending.set(false);
        self.signals.changed.notify_waiters();
    }

    /// Blocks until the session's proxy, if it has one, has answered the challenge.
    pub fn wait_for_proxy(&self) -> SqlResult<()> {
        if self.signals.is_challenge_pending.get() {
            block_on(
                self.wait_until(|| self.is_closed() || !self.signals.is_challenge_pending.get()),
            );
        }
        self.check_open()
    }

    pub fn handle_tick(&self) {
        match self.signals.deadline.get() {
            Some((expiry, ..=1)) => {
                self.terminate(&expiry.create_error(self.signals.may_have_committed.get()))
            }
            Some((expiry, count)) => self.signals.deadline.set(Some((expiry, count - 1))),
            None => {}
        }
    }

    pub async fn wait_until_idle(&self) {
        self.wait_until(|| !self.is_running()).await;
    }

    /// Waits for the output gate's `condition`. A cancellation does not end the wait, because the
    /// client must get the true outcome of a commit.
    pub async fn wait_for_quorum(&self, condition: GateCondition) -> SqlResult<()> {
        self.signals.deadline.set(Some((Expiry::NoQuorum, count_ticks(HOLD_TIMEOUT))));
        if self.engine.holds_contended_lock() {
            self.database.get_log().expedite_round();
        }
        tokio::select! {
            biased;
            result = self.database.get_log().wait_for_quorum(condition.lsn, condition.round) => {
                if result.is_err() {
                    self.detach();
                }
            }
            () = self.wait_until(|| self.is_closed()) => {}
        }
        self.signals.deadline.set(None);
        self.check_open()
    }

    /// Blocks until the client has been given `reply_count` replies.
    pub fn wait_for_acknowledgement(
        &self,
        reply_count: u32,
        is_cancellable: bool,
    ) -> SqlResult<()> {
        loop {
            if is_cancellable {
                self.engine.check_interrupt()?;
            }
            self.check_open()?;
            if self.signals.acknowledged_count.get() >= reply_count {
                return Ok(());
            }
            if self.engine.stop_excluding_writers() {
                self.has_stopped_excluding.set(true);
            }
            block_on(self.signals.changed.notified());
        }
    }

    /// Blocks until a gateway has answered a call. Returns `None` if its link has ended.
    pub fn wait_for_answer(
        &self,
        mut answer: oneshot::Receiver<CallAnswer>,
    ) -> SqlResult<Option<CallAnswer>> {
        loop {
            self.engine.check_interrupt()?;
            self.check_open()?;
            let result = block_on(async {
                tokio::select! {
                    biased;
                    result = &mut answer => Some(result),
                    () = self.signals.changed.notified() => None,
                }
            });
            if let Some(result) = result {
                return Ok(result.ok());
            }
        }
    }

    /// Waits until bulk data cannot delay other sessions much or overflow the transport's queue.
    async fn wait_for_link_capacity(&self) {
        while !self.is_closed() && self.get_link().get_queued_bytes() > LINK_BACKLOG_BYTES {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub async fn send_notification(&self, message: Bytes) {
        self.wait_for_link_capacity().await;
        self.send(ToGateway::Notification(self.get_id(), message));
    }

    pub async fn send_reply(&self, mut reply: Reply) -> SqlResult<()> {
        self.record_irreversible_effect();
        if !reply.is_last {
            // A hold may have resumed the listener while the statement waited for a lock.
            let listener = self.retained_state.borrow().listener.upgrade();
            listener.inspect(|listener| listener.set_paused(true));
        }
        while reply.data.len() > SMALL_REPLY_BYTES {
            self.wait_for_link_capacity().await;
            if reply.data.len() <= FRAGMENT_BYTES {
                break;
            }
            self.send(ToGateway::Fragment(self.get_id(), reply.data.split_to(FRAGMENT_BYTES)));
        }
        self.check_open()?;
        self.send(ToGateway::Reply(self.get_id(), reply));
        Ok(())
    }

    /// A closed database fails every statement. The client must not see those errors, because the
    /// next owner can run the statements.
    pub fn check_open(&self) -> SqlResult<()> {
        if self.database.is_closed() {
            self.send(ToGateway::DatabaseClosed(self.get_id()));
            self.close();
        }
        if self.is_closed() { Err(create_closed_error()) } else { Ok(()) }
    }

    fn send(&self, body: ToGateway) {
        if !self.is_closed() {
            self.get_link().send(body);
        }
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.signals.changed.notified().await;
        }
    }
}

impl Expiry {
    fn create_error(self, may_have_committed: bool) -> SqlError {
        match self {
            Self::IdleInTransaction => sql_error!(
                IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "terminating connection due to idle-in-transaction timeout"
            ),
            Self::NoQuorum if may_have_committed => create_unknown_outcome_error(
                "The owner of the database cannot reach a quorum of log replicas.",
            ),
            Self::NoQuorum => {
                sql_error!(CANNOT_CONNECT_NOW, "the database cannot reach a quorum of log replicas")
                    .with_hint("Reconnect and retry the transaction.")
            }
        }
    }
}

pub struct StatementTimer {
    attachment: Rc<Attachment>,
    task: JoinHandle<()>,
}

impl Drop for StatementTimer {
    fn drop(&mut self) {
        // A timer that fired after the statement's last check must not cancel the next statement.
        if self.task.is_finished() {
            self.attachment.clear_cancellation();
        }
        self.task.abort();
    }
}

pub fn create_unknown_outcome_error(detail: &str) -> SqlError {
    sql_error!(TRANSACTION_RESOLUTION_UNKNOWN, "the outcome of the request is unknown")
        .with_detail(detail)
}

/// Unwinds a request whose attachment has closed. No client receives it.
fn create_closed_error() -> SqlError {
    sql_error!(CONNECTION_FAILURE, "the session is closed")
}
