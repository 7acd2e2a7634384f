//! One session: the loop over a request's messages, and recovery from errors and takeovers.
//!
//! The submodules extend [`Session`] with one part of the protocol each. Except for
//! [`Session::run_job`], its methods block and run on a coroutine.

mod bound_queries;
mod channels;
mod commit;
mod copy;
mod copy_restart;
mod delegation;
mod execution;
mod explain;
mod extended;
mod lock_release;
mod login;
mod portals;
mod prefetch;
mod procedure;
mod replication;
mod reset;
mod role_login;
mod simple;
mod statements;
mod statistics;
mod temporary;
mod termination;
mod transaction;
mod utility;

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_engine::run_coroutine;
use celldb_postgres_wire::backend::{self, Severity};
use celldb_postgres_wire::frontend::FrontendMessage;
use celldb_postgres_wire::{
    Frame, is_session_cleanup, list_frames, split_frame, starts_with_bare_sync,
};
use celldb_protocol::sequence_values::SequenceValues;
use celldb_protocol::session::{
    Phase, Retry, SessionKey, SessionMigration, SessionState, StateChange, TransactionState,
};
use celldb_protocol::{DatabaseId, Round};
use celldb_quota::{Account, Pool, WorkingMemory};
use celldb_sql_binder::ActivityState;
use celldb_sql_executor::PlanCache;
use celldb_sql_types::{SqlError, SqlResult, SqlState, Timestamp, sql_error};
use rustc_hash::{FxHashMap, FxHashSet};

use self::copy::CopyIn;
use self::portals::PortalTable;
use self::statements::StatementTable;
pub use self::transaction::create_takeover_error;
use self::transaction::{Status, TransactionBlock, create_overload_error};
use crate::attachment::{Attachment, create_unknown_outcome_error};
use crate::context::Context;
use crate::notifications::{Listener, ListenerTable};
use crate::output::{Output, OutputMark};
use crate::quotas::Quotas;
use crate::reader::{Backoff, ReaderClient};
use crate::receipt::{self, ReceiptKey};
use crate::settings::{Values, normalize_supplied_settings};
use crate::setval::create_repeated_setval_error;
use crate::signal_guard::create_repeated_signal_error;

const PLAN_CACHE_BYTES: usize = 128 << 20;
const STEPS_PER_TIME_CHECK: u32 = 32;

/// What all sessions of a node share.
pub struct SharedState {
    plans: PlanCache,
    pools: Quotas<Pool>,
    listeners: ListenerTable,
    /// One entry per database that this process has served.
    accounts: RefCell<FxHashMap<DatabaseId, Rc<Quotas<Account>>>>,
    /// The database and the key of each session that has temporary objects.
    temporary_owners: RefCell<FxHashSet<(DatabaseId, SessionKey)>>,
    pub reader: RefCell<Weak<ReaderClient>>,
    pub max_connection_count: u32,
}

impl SharedState {
    pub fn new(settings: &CellSettings) -> Self {
        Self {
            plans: PlanCache::new(PLAN_CACHE_BYTES),
            pools: Quotas::new(settings),
            listeners: ListenerTable::default(),
            accounts: RefCell::default(),
            temporary_owners: RefCell::default(),
            reader: RefCell::default(),
            max_connection_count: settings.max_database_connections,
        }
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.pools.memory.get_used_amount() + self.pools.plans.get_used_amount()
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.plans.get_byte_count()
    }

    fn get_accounts(&self, database: DatabaseId) -> Rc<Quotas<Account>> {
        let open_accounts = || Rc::new(self.pools.open_accounts());
        Rc::clone(self.accounts.borrow_mut().entry(database).or_insert_with(open_accounts))
    }
}

/// One attempt of a request.
pub struct Job {
    pub sequence: u64,
    pub data: Bytes,
    pub arrival_round: Round,
    /// Present in the first job of an attachment.
    pub restoration: Option<Box<Restoration>>,
    /// The node is overloaded, so every statement that needs the database fails with 53000.
    pub is_refused: bool,
}

pub struct Restoration {
    pub state: SessionState,
    pub retry: Option<Retry>,
}

/// What a session has outside transactions that a takeover loses.
#[derive(Default)]
pub struct RetainedState {
    /// See [`SessionState::has_session_locks`].
    pub has_session_locks: bool,
    pub has_temporary_objects: bool,
    pub has_held_cursor: bool,
    pub listener: Weak<Listener>,
}

impl RetainedState {
    pub fn is_empty(&self) -> bool {
        !self.has_session_locks && !self.has_held_cursor
    }
}

/// New writers queue behind a restart that waits for the database lock. Each restart of a request
/// waits this much longer than the previous one.
const RESTART_TIMEOUT_STEP: Duration = Duration::from_millis(20);
/// Later restarts have no such timeout, so that a transaction which always conflicts still ends.
const MAX_TIMED_RESTART_COUNT: u32 = 16;

/// A point in the current request from which the open transaction can run again.
struct RestartPoint {
    output: OutputMark,
    statement_version: usize,
    settings: Rc<Values>,
    reported_settings: Option<Rc<Values>>,
    has_session_locks: bool,
    /// The output and the statement version after the Parse that follows this point.
    parse_end: Option<(OutputMark, usize)>,
}

pub struct Session {
    key: ReceiptKey,
    sequence: u64,
    /// The number of messages and statements that the current request has run.
    step_count: u32,
    attachment: Rc<Attachment>,
    context: Rc<Context>,
    shared: Rc<SharedState>,
    accounts: Rc<Quotas<Account>>,
    output: Output,
    block: TransactionBlock,
    statements: StatementTable,
    portals: PortalTable,
    copy: Option<Box<CopyIn>>,
    replication: replication::ReplicationState,
    listener: Option<Rc<Listener>>,
    restart_point: Option<RestartPoint>,
    /// Within the current request.
    restart_count: u32,
    /// Whether the running statement shares its implicit transaction with others.
    is_multi_statement: bool,
    /// The current transaction is a session reset. Pools ignore its error, and would give the
    /// remaining state to their next client, so an error ends the session.
    is_resetting: bool,
    pipeline_kind: reset::PipelineKind,
    /// Whether a Sync or the end of the query follows the running statement.
    is_last_statement: bool,
    has_temporary_objects: bool,
    /// The session had none of them before the open transaction.
    has_only_uncommitted_temporary_objects: bool,
    /// The open transaction has dropped the last of them.
    has_dropped_temporary_objects: bool,
    /// The value that the gateway has.
    has_session_locks: bool,
    simple_query_backoff: Backoff,
    /// Present if the session has a proxy.
    termination_proof: Option<Box<termination::TerminationProof>>,
}

impl Session {
    pub fn new(
        key: ReceiptKey,
        attachment: Rc<Attachment>,
        context: Rc<Context>,
        shared: Rc<SharedState>,
    ) -> Self {
        context.attachment.replace(Rc::downgrade(&attachment));
        let accounts = shared.get_accounts(attachment.database.get_id());
        let settings = Rc::clone(context.settings.borrow().get_values());
        Self {
            key,
            sequence: 0,
            step_count: 0,
            output: Output::new(Rc::clone(&attachment), &accounts.memory, settings),
            block: TransactionBlock::new(
                attachment.engine.clone(),
                Rc::clone(&context),
                &accounts.memory,
            ),
            attachment,
            context,
            shared,
            statements: StatementTable::new(&accounts),
            portals: PortalTable::new(&accounts.memory),
            accounts,
            copy: None,
            replication: Default::default(),
            listener: None,
            restart_point: None,
            restart_count: 0,
            is_multi_statement: false,
            is_resetting: false,
            pipeline_kind: reset::PipelineKind::Other,
            is_last_statement: false,
            has_temporary_objects: false,
            has_only_uncommitted_temporary_objects: false,
            has_dropped_temporary_objects: false,
            has_session_locks: false,
            simple_query_backoff: Backoff::default(),
            termination_proof: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.block.status == Status::Idle
    }

    pub fn is_ready_for_transaction(&self) -> bool {
        let progress = &self.output.progress;
        (progress.phase, progress.transaction) == (Phase::Ready, TransactionState::Idle)
    }

    pub fn get_statement_timeout(&self) -> Option<Duration> {
        self.context.settings.borrow().get_values().statement_timeout
    }

    /// Returns whether a transaction may hold a snapshot or locks.
    pub fn has_open_transaction(&self) -> bool {
        self.block.has_open_transaction()
    }

    /// Returns whether another owner could continue the session's transaction block, if it has one.
    pub fn is_transaction_restorable(&self) -> bool {
        !self.has_open_transaction() && !self.output.progress.transaction.has_statements()
    }

    /// Returns whether the last request has been answered in several replies.
    pub fn has_partial_replies(&self) -> bool {
        self.output.reply_count > 1
    }

    pub fn describe_retained_state(&self) -> RetainedState {
        RetainedState {
            has_session_locks: self.has_session_locks,
            has_temporary_objects: self.has_temporary_objects,
            has_held_cursor: self.portals.has_held_cursor(),
            listener: self.listener.as_ref().map(Rc::downgrade).unwrap_or_default(),
        }
    }

    pub fn get_idle_timeout(&self) -> Option<Duration> {
        let timeout = self.context.settings.borrow().get_values().idle_in_transaction_timeout;
        timeout.filter(|_| !self.is_idle() && self.copy.is_none())
    }

    /// Runs `job` and sends its replies. The last reply waits at the gate without a coroutine.
    pub async fn run_job(mut self: Box<Self>, job: Job) -> Box<Self> {
        if !self.try_delegate_job(&job).await {
            self = run_coroutine(move || {
                if let Err(error) = self.run_request(job)
                    && self.attachment.check_open().is_ok()
                {
                    self.attachment.terminate(&error);
                }
                self
            })
            .await;
        }
        if !self.attachment.is_closed() {
            // An error means that the attachment has closed, which the gateway learns separately.
            let _ = self.output.send_reply(true).await;
        }
        // Notifications follow the reply that has ended the transaction.
        self.listener.iter().for_each(|listener| listener.set_paused(!self.is_idle()));
        let is_copying =
            self.copy.is_some() || matches!(self.output.progress.phase, Phase::Streaming(_));
        self.attachment.set_copying(is_copying);
        if !is_copying {
            self.attachment.clear_cancellation();
        }
        self
    }

    /// An error ends the session.
    fn run_request(&mut self, job: Job) -> SqlResult<()> {
        self.attachment.check_open()?;
        (self.sequence, self.step_count, self.restart_count) = (job.sequence, 0, 0);
        let retry = job.restoration.as_ref().and_then(|restoration| restoration.retry);
        // An overloaded node still accepts logins.
        self.block.refusal = find_refusal(false, retry);
        self.output.begin_request(job.arrival_round, retry);
        self.context.setval_guard.begin_request(job.sequence);
        self.context.signal_guard.begin_request(retry);
        self.attachment.wait_clock.begin_request(retry.and_then(|retry| retry.elapsed_wait));
        if let Some(restoration) = job.restoration
            && self.restore_state(*restoration, &job.data)?.is_break()
        {
            return Ok(());
        }
        let mut request_memory = WorkingMemory::new(&self.accounts.memory);
        // Drivers raise the error of a cleanup from the call that has committed before it (I4).
        let was_idle = self.is_idle();
        let is_cleanup = || was_idle && is_session_cleanup(&job.data);
        self.block.refusal = find_refusal(job.is_refused && !is_cleanup(), retry)
            .or_else(|| request_memory.resize(job.data.len()).err().filter(|_| !is_cleanup()));
        let (mut follows_parse, mut prefetched_offset) = (false, 0);
        loop {
            let offset = self.output.progress.message_offset as usize;
            let rest = job.data.get(offset..).unwrap_or_default();
            let Some(frame) = split_frame(rest)? else { break };
            let next_offset = (offset + frame.get_encoded_length()) as u32;
            let is_before_sync = job.data.get(next_offset as usize) == Some(&b'S');
            // A restart repeats the Parse too, because the schema may have changed by then.
            follows_parse &= matches!(frame.tag, b'B' | b'D');
            if !follows_parse {
                self.set_restart_point();
            } else if self.block.is_unused()
                && !self.portals.has_bound_portal()
                && self.output.progress.phase == Phase::Ready
                && let Some(point) = &mut self.restart_point
            {
                point.parse_end = Some((self.output.create_mark(), self.statements.get_version()));
            }
            follows_parse |= frame.tag == b'P';
            let mut result = self.handle_frame(frame, MessageSpan { next_offset, is_before_sync });
            if frame.tag == b'B'
                && result.is_ok()
                && offset >= prefetched_offset
                && self.should_prefetch()
            {
                result =
                    self.prefetch_pipeline(rest).map(|length| prefetched_offset = offset + length);
            }
            match result {
                Ok(()) => self.output.progress.message_offset = next_offset,
                Err(error) => self.handle_error(&error, frame.tag, next_offset, is_cleanup())?,
            }
            self.finish_step()?;
        }
        self.finish_request();
        Ok(())
    }

    fn report_statement(&self, text: &str) {
        self.context.activity.borrow_mut().begin_statement(text, self.is_idle());
        self.context.detached_sessions.clear_answers();
    }

    fn finish_request(&mut self) {
        self.context.activity.borrow_mut().set_state(match self.block.status {
            _ if self.copy.is_some() => ActivityState::Active,
            _ if matches!(self.output.progress.phase, Phase::Streaming(_)) => ActivityState::Active,
            Status::Idle => ActivityState::Idle,
            Status::Implicit => ActivityState::Active,
            Status::Explicit => ActivityState::IdleInTransaction,
            Status::Failed => ActivityState::IdleInFailedTransaction,
        });
        self.restart_point = None;
        self.attachment.engine.begin_client_wait();
        (self.block.is_exclusive, self.block.database_lock_timeout) = (false, None);
        self.statements.finish_request();
        self.context.detached_sessions.clear_answers();
        self.block.release_unused_snapshot();
        self.record_progress();
        self.renew_termination_proof();
        self.output.has_only_reads = self.block.has_only_reads()
            && Rc::ptr_eq(self.context.settings.borrow().get_values(), &self.output.settings);
    }

    fn handle_frame(&mut self, frame: Frame<'_>, span: MessageSpan) -> SqlResult<()> {
        if self.output.progress.phase == Phase::SkipToSync && frame.tag != b'S' {
            return Ok(());
        }
        self.block.is_releasing_locks = false;
        // A reset lasts until its Sync, unless another statement joins its transaction.
        self.is_resetting &= matches!(frame.tag, b'C' | b'H' | b'S');
        let message = FrontendMessage::decode(frame).inspect_err(|_| self.is_resetting = false)?;
        if let Phase::Streaming(position) = self.output.progress.phase {
            return self.handle_stream_message(message, position);
        }
        if let Some(copy) = self.copy.take() {
            return self.handle_copy_message(copy, message, span);
        }
        match message {
            FrontendMessage::Query(text) => self.handle_query(text),
            FrontendMessage::Parse(parse) => self.handle_parse(parse),
            FrontendMessage::Bind(bind) => self.handle_bind(bind),
            FrontendMessage::Describe(target) => self.handle_describe(target),
            FrontendMessage::Execute { portal, row_limit } => {
                self.handle_execute(portal, row_limit, span)
            }
            FrontendMessage::Close(target) => {
                self.handle_close(target);
                Ok(())
            }
            FrontendMessage::Sync => self.handle_sync(),
            FrontendMessage::Flush => self.suspend_bound_queries(),
            // The client may still be sending the data of a COPY that has failed.
            FrontendMessage::CopyData(_)
            | FrontendMessage::CopyDone
            | FrontendMessage::CopyFail(_) => Ok(()),
        }
    }

    /// Recovers from an error in the message with `tag`, which ends at `next_offset`.
    fn handle_error(
        &mut self,
        error: &SqlError,
        tag: u8,
        next_offset: u32,
        is_cleanup: bool,
    ) -> SqlResult<()> {
        self.attachment.check_open()?;
        self.copy = None;
        if !self.is_conflict(error) || !self.restart_transaction()? {
            self.check_failed_reset(error, tag, is_cleanup)?;
            let phase = self.output.progress.phase;
            let is_simple = matches!(
                phase,
                Phase::Query { .. } | Phase::CopyQuery { .. } | Phase::Streaming(_)
            );
            self.report_error(error, is_simple || matches!(tag, b'Q' | b'S' | b'F'));
            self.output.progress.message_offset = next_offset;
        }
        Ok(())
    }

    /// A query locks no table, so DDL can also change its result type between its compilation and its
    /// execution in one request.
    fn is_conflict(&self, error: &SqlError) -> bool {
        let has_parsed = |point: &RestartPoint| {
            matches!(self.output.progress.phase, Phase::Query { .. })
                || point.statement_version != self.statements.get_version()
        };
        (error.state == SqlState::SERIALIZATION_FAILURE
            && ![create_repeated_setval_error(), create_repeated_signal_error()].contains(error))
            || (*error == SqlError::changed_result_type()
                && self.restart_point.as_ref().is_some_and(has_parsed))
    }

    fn report_error(&mut self, error: &SqlError, is_ready: bool) {
        self.is_resetting = false;
        self.output.gate.record_untracked_read();
        self.attachment.clear_cancellation();
        if error.state == SqlState::QUERY_CANCELED {
            self.output.progress.changes.push(StateChange::CancellationReported);
        }
        self.context.write_notices(&mut self.output.buffer);
        backend::write_error(&mut self.output.buffer, Severity::Error, error);
        self.portals.fail_running();
        self.fail_transaction(error);
        if is_ready {
            self.write_ready_for_query();
        } else {
            self.output.progress.phase = Phase::SkipToSync;
        }
    }

    fn write_ready_for_query(&mut self) {
        self.is_resetting = false;
        self.context.settings.borrow_mut().write_changes(&mut self.output.buffer);
        backend::write_ready_for_query(&mut self.output.buffer, self.block.get_wire_status());
        self.output.progress.phase = Phase::Ready;
        self.block.release_unused_snapshot();
    }

    /// Brings the pending progress up to date. It must precede anything that may send a reply.
    fn record_progress(&mut self) {
        if let Some(listener) = self.listener.as_ref().filter(|_| !self.is_idle()) {
            listener.set_paused(true);
        }
        self.output.progress.transaction = self.block.get_state(self.portals.has_bound_portal());
        self.output.settings = Rc::clone(self.context.settings.borrow().get_committed_values());
        self.output.begin_time = self.block.begin_time;
        self.output.has_held_cursor = self.portals.has_held_cursor();
        self.context.setval_guard.record_progress(&self.output.progress);
        if !self.output.progress.transaction.has_statements() {
            self.output.record_sequence_values(false);
        }
        let has_locks = self.has_locks_or_listener()
            || (self.has_temporary_objects && !self.has_only_uncommitted_temporary_objects);
        if std::mem::replace(&mut self.has_session_locks, has_locks) != has_locks {
            self.output.progress.changes.push(StateChange::SessionLocks(has_locks));
        }
    }

    fn has_locks_or_listener(&self) -> bool {
        self.attachment.engine.has_session_locks() || self.listener.is_some()
    }

    /// Yields and sends a partial reply, if either is due, between two messages or statements.
    fn finish_step(&mut self) -> SqlResult<()> {
        self.step_count += 1;
        if self.step_count.is_multiple_of(STEPS_PER_TIME_CHECK) {
            // A cancellation is for the next statement to report.
            let _ = self.attachment.engine.check_interrupt();
        }
        // The reply to a poll is bounded, and its size tells the gateway when to poll again.
        if matches!(self.output.progress.phase, Phase::Streaming(_)) {
            return Ok(());
        }
        if !self.output.is_full() || (self.flush_earlier_output(false)? && !self.output.is_full()) {
            return Ok(());
        }
        self.record_progress();
        self.output.flush(false)
    }

    /// Sends the output of earlier transactions, so that this one can still be restarted. Returns
    /// whether there was any.
    fn flush_earlier_output(&mut self, is_cancellable: bool) -> SqlResult<bool> {
        let Some(point) = &mut self.restart_point else { return Ok(false) };
        let parse_end = point.parse_end.as_mut().map(|(mark, _)| mark);
        self.output.flush_before(&mut point.output, parse_end, is_cancellable)
    }

    /// Makes the Parse at the restart point count as earlier output, which a restart does not repeat.
    fn exclude_parse_from_restart(&mut self) {
        if let Some(point) = &mut self.restart_point
            && let Some(parse_end) = point.parse_end.take()
        {
            (point.output, point.statement_version) = parse_end;
        }
    }

    /// Marks the current position if no transaction has done anything yet.
    fn set_restart_point(&mut self) {
        if self.block.is_unused() && self.copy.is_none() && !self.portals.has_bound_portal() {
            self.record_progress();
            let is_possible =
                matches!(self.output.progress.phase, Phase::Ready | Phase::Query { .. });
            self.restart_point = is_possible.then(|| RestartPoint {
                output: self.output.create_mark(),
                statement_version: self.statements.get_version(),
                settings: Rc::clone(self.context.settings.borrow().get_values()),
                reported_settings: self.context.settings.borrow().get_reported(),
                has_session_locks: self.has_session_locks,
                parse_end: None,
            });
            self.output.earlier_bytes = self.output.buffer.len();
            self.attachment.engine.set_restart_point();
        }
    }

    /// After a conflict, prepares to run the transaction again, preferably under the database lock,
    /// where it cannot conflict. That is possible only if the client has seen nothing of it.
    fn restart_transaction(&mut self) -> SqlResult<bool> {
        let Some(point) = self.restart_point.take() else { return Ok(false) };
        if !self.should_restart() || !self.output.roll_back(point.output) {
            return Ok(false);
        }
        self.has_session_locks = point.has_session_locks;
        self.context.settings.borrow_mut().restore_values(point.settings);
        self.context.settings.borrow_mut().restore_reported(point.reported_settings);
        self.statements.roll_back(point.statement_version);
        let begin_time = self.block.begin_time;
        self.roll_back_for_restart()?;
        self.block.restore_state(
            self.output.progress.transaction,
            begin_time,
            &mut self.output.gate,
        );
        Ok(true)
    }

    fn should_restart(&self) -> bool {
        let has_stopped_excluding = self.attachment.has_stopped_excluding.take()
            | self.attachment.engine.take_lost_exclusion();
        let is_futile =
            (self.block.is_exclusive && !has_stopped_excluding) || self.block.refusal.is_some();
        !is_futile && self.attachment.engine.can_restore_restart_point()
    }

    fn roll_back_for_restart(&mut self) -> SqlResult<()> {
        self.attachment.engine.restore_restart_point()?;
        metrics::counter!("celldb_compute_transaction_restarts_total").increment(1);
        self.context.discard_notices();
        self.roll_back_transaction();
        self.restart_count += 1;
        let has_timeout = self.restart_count <= MAX_TIMED_RESTART_COUNT;
        self.block.is_exclusive = !has_timeout;
        self.block.database_lock_timeout =
            has_timeout.then(|| RESTART_TIMEOUT_STEP * self.restart_count);
        Ok(())
    }

    /// Adopts the state that an earlier attachment left, including a commit of this very request.
    /// Breaks if the output is the whole answer, after which the session ends.
    fn restore_state(
        &mut self,
        Restoration { mut state, retry }: Restoration,
        request: &[u8],
    ) -> SqlResult<ControlFlow<()>> {
        // The search for a receipt waits until all migrating sessions have done this.
        if let Some(migration) = state.migration.take() {
            self.restore_migration(*migration)?;
        }
        self.attachment.wait_for_proxy()?;
        if state.resumption_count.is_some_and(|count| count > 0) {
            self.check_resumption(&state)?;
        }
        if let Some(retry) = retry {
            let reply =
                receipt::find_missing_reply(&self.attachment, self.key, self.sequence, retry)?;
            self.context.setval_guard.begin_retry(&self.attachment.database, retry.sent_after);
            if reply.is_some() || self.context.setval_guard.has_earlier_call() {
                self.attachment.record_irreversible_effect();
            }
            self.output.gate.record_detached_read(self.attachment.database.get_last_lsn());
            let outcome = if reply.is_some() { "committed" } else { "not_committed" };
            metrics::counter!("celldb_compute_resolved_requests_total", "outcome" => outcome)
                .increment(1);
            if let Some((data, progress)) = reply {
                // A request must not seem to have taken a lock that the takeover has released.
                let has_new_lock = progress.changes.contains(&StateChange::SessionLocks(true));
                state.apply_progress(progress.clone(), request);
                (self.output.buffer, self.output.progress) = (data, progress);
                // lib/pq repeats a statement that gets any FATAL error, also 08007.
                if !has_new_lock
                    && self.has_lost_locks(&state)
                    && self.try_complete_receipt(request)
                {
                    self.attachment.terminate_after_commit(create_lost_locks_error());
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        // The gate has confirmed all that the client has read, so such a commit needs no owner.
        if state.has_only_reads && starts_with_bare_sync(request) {
            state.transaction = TransactionState::Idle;
        }
        if state.database_settings.is_none() {
            state.database_settings = Some(self.load_database_settings()?);
        }
        self.restore_termination_proof(&mut state);
        self.restore_session_objects(&mut state).map_err(|error| match retry {
            Some(_) => create_unknown_outcome_error(&format!(
                "The session cannot continue: {}.",
                error.message
            )),
            None => error,
        })?;
        let begin_time = state.begin_time.map(Timestamp);
        self.block.restore_state(state.transaction, begin_time, &mut self.output.gate);
        self.output.progress.phase = state.phase;
        match state.phase {
            Phase::CopyExecute => self.report_error(&create_takeover_error(), false),
            Phase::CopyQuery { has_more_statements: false }
                if matches!(
                    state.transaction,
                    TransactionState::Idle | TransactionState::Begun(_)
                ) =>
            {
                self.write_ready_for_query();
            }
            Phase::CopyQuery { .. } => self.report_error(&create_takeover_error(), true),
            Phase::Ready | Phase::SkipToSync | Phase::Query { .. } | Phase::Streaming(_) => {}
        }
        if retry.is_some_and(|retry| retry.is_cancelled)
            && !self.output.progress.changes.contains(&StateChange::CancellationReported)
        {
            self.attachment.cancel_on_request();
        }
        Ok(ControlFlow::Continue(()))
    }

    fn has_lost_locks(&self, state: &SessionState) -> bool {
        state.has_session_locks && !self.has_session_locks
    }

    /// Completes the receipt in the output, if the rest of `request` only asks for ReadyForQuery.
    fn try_complete_receipt(&mut self, request: &[u8]) -> bool {
        let Output { buffer, progress, .. } = &mut self.output;
        let rest = request.get(progress.message_offset as usize..).unwrap_or_default();
        let tags = list_frames(rest).map(|frame| frame.tag).filter(|tag| *tag != b'H');
        match (progress.transaction, progress.phase, &Vec::from_iter(tags.take(2))[..]) {
            (TransactionState::Idle, Phase::Ready, []) => {}
            (TransactionState::Idle, Phase::Ready | Phase::SkipToSync, b"S")
            | (TransactionState::Idle, Phase::QUERY_END, b"Q") => {
                backend::write_ready_for_query(buffer, self.block.get_wire_status());
            }
            _ => return false,
        }
        (progress.message_offset, progress.phase) = (request.len() as u32, Phase::Ready);
        true
    }

    /// Sets `has_session_locks` if the migration is still valid.
    fn restore_migration(&mut self, migration: SessionMigration) -> SqlResult<()> {
        let SessionMigration { id, locks, channels, has_temporary_objects } = migration;
        if !self.attachment.engine.restore_session_locks(id, &locks)? {
            return Ok(());
        }
        self.has_session_locks = true;
        self.set_temporary_objects(has_temporary_objects);
        if !channels.is_empty() {
            let listener =
                self.shared.listeners.add_listener(&self.attachment, &self.accounts.memory);
            listener.channels.borrow_mut().extend(channels);
            self.listener = Some(listener);
        }
        self.attachment.retained_state.replace(self.describe_retained_state());
        Ok(())
    }

    fn restore_session_objects(&mut self, state: &mut SessionState) -> SqlResult<()> {
        if self.has_lost_locks(state) {
            return Err(create_lost_locks_error());
        }
        if state.resumption_count.is_some_and(|count| count > 0) {
            normalize_supplied_settings(state)?;
            if state.login.access.is_role() {
                self.check_role_resumption(state)?;
            }
        }
        self.context.settings.borrow_mut().restore_committed(
            state.database_settings.take().unwrap_or_default(),
            std::mem::take(&mut state.settings),
        )?;
        self.output.sequence_values = SequenceValues::from_state(state);
        // The client may have seen later values in the transaction that is lost.
        if !state.transaction.has_statements() {
            self.attachment.engine.restore_sequence_values(self.output.sequence_values.clone());
        }
        self.output.restore_settings(self.context.settings.borrow().get_values());
        self.statements.restore(std::mem::take(&mut state.statements), &self.attachment.engine)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.set_temporary_objects(false);
    }
}

fn create_lost_locks_error() -> SqlError {
    sql_error!(
        CONNECTION_FAILURE,
        "the session has lost its advisory locks, channels or temporary objects in a takeover"
    )
}

/// Returns the error of every statement that needs the database, if the request is refused.
fn find_refusal(is_overloaded: bool, retry: Option<Retry>) -> Option<SqlError> {
    if retry.is_some_and(|retry| retry.is_quarantined) {
        return Some(create_takeover_error().with_detail(
            "This request may have made a compute node fail, so it was not repeated.",
        ));
    }
    is_overloaded.then(create_overload_error)
}

/// Where a message lies in its request.
#[derive(Clone, Copy)]
struct MessageSpan {
    next_offset: u32,
    is_before_sync: bool,
}
