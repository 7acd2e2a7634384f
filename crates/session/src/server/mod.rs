//! The server of the `Session` channel: links, attachments and the start of requests.

mod admission;
mod base_latency;
mod hold;
mod migration;
mod overload;
mod priority;
mod quorum_watch;
mod reader;
mod resumption;
mod work_timer;

use std::cell::{Cell, RefCell};
use std::panic::Location;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_engine::{Database, Engine, count_coroutines};
use celldb_postgres_wire::backend::encode_session_error;
use celldb_protocol::credentials::{Access, Login};
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::session::{
    self as messages, AttachmentId, Envelope, Request, ServedGroup, SessionKey, SessionMessage,
    ToCompute, ToGateway, TransactionState, count_ticks,
};
use celldb_protocol::{DatabaseId, Epoch, GroupId, NodeId};
use celldb_sql_types::{SqlResult, sql_error};
use celldb_transport::{ActivityMeter, Channel, Event, Network, Receiver};
use rustc_hash::FxHashMap;

use tokio::time::{Instant, MissedTickBehavior};

pub use self::admission::HoldScope;
use self::admission::{Admission, AdmissionQueue};
use self::hold::Drain;
pub use self::hold::RequestHold;
use self::migration::ClosedAttachments;
pub use self::migration::Migration;
use self::overload::{DatabaseLoad, NodeLoad};
use self::quorum_watch::QuorumWatch;
use self::resumption::{ProxiedSlots, Resumption};
use self::work_timer::WorkTimer;
use crate::attachment::{Attachment, create_unknown_outcome_error};
use crate::context::Context;
use crate::link::{Link, LinkTable, MessageSender};
use crate::receipt::ReceiptKey;
use crate::running::run_attributed_request;
use crate::session::{Job, Restoration, Session, SharedState};

/// How often requests that wait for another resource than the thread are considered again.
const RESOURCE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A client that has waited this long for a refusal must not wait that long for the next.
const MIN_DELAYED_REFUSAL_WAIT: Duration = Duration::from_secs(1);

/// No request leaves the queue beyond this. With 8,192 open transactions, whose requests do not
/// queue, the stacks then take 49,000 of the 65,530 mappings that Linux allows by default.
const MAX_COROUTINE_COUNT: usize = 16_000;

/// The databases that a compute node serves.
pub trait DatabaseDirectory {
    fn list_served_groups(&self) -> Vec<ServedGroup>;

    /// Returns the `covered_groups` of [`ToGateway::Pong`].
    fn list_covered_groups(&self) -> Vec<GroupId>;

    /// Returns `None` unless the node serves `group` in exactly `epoch`.
    fn open_database(&self, group: GroupId, epoch: Epoch, database: DatabaseId)
    -> Option<Database>;

    /// Fails if the node's cell map forbids `login`, which a gateway with an older map has accepted.
    /// `is_new` is whether the session has yet to finish its login.
    fn check_login(&self, _database: DatabaseId, _login: Login, _is_new: bool) -> SqlResult<()> {
        Ok(())
    }
}

/// The receiving half of the `Session` channel.
pub trait EventSource {
    /// Must be cancel safe.
    fn receive(&mut self) -> impl Future<Output = Event<SessionMessage>>;
    fn try_receive(&mut self) -> Option<Event<SessionMessage>>;
}

impl EventSource for Receiver<SessionMessage> {
    fn receive(&mut self) -> impl Future<Output = Event<SessionMessage>> {
        self.recv()
    }

    fn try_receive(&mut self) -> Option<Event<SessionMessage>> {
        self.try_recv()
    }
}

/// An attached session.
struct Slot {
    login: Login,
    resumption: Cell<Option<Resumption>>,
    attachment: Rc<Attachment>,
    /// Empty while a request has the session.
    session: Cell<Option<Box<Session>>>,
    /// A request has left the queue, and has not finished.
    has_started_job: Cell<bool>,
    /// Another owner could have continued the session at the start of the latest request, given a
    /// migration of its locks, channels and temporary objects.
    was_restorable: Cell<bool>,
    /// The session was outside a transaction block at that time.
    was_idle: Cell<bool>,
    /// Until the gateway has this many messages of the link, its copy of the session may still be in
    /// a transaction or have locks that have ended here.
    required_message_count: Cell<u64>,
    work: WorkTimer,
    load: Rc<DatabaseLoad>,
    quorum_watch: QuorumWatch,
    /// When the latest request arrived.
    arrival_time: Cell<Instant>,
    /// For how long after `arrival_time` the budget of refusals may delay the queued request.
    max_refusal_delay: Cell<Duration>,
    /// The session's latest refusal was delayed, so its next transaction goes first.
    has_delayed_refusal: Cell<bool>,
    /// The session is one of an operator's command.
    is_operator: bool,
}

impl Slot {
    fn get_key(&self) -> SessionKey {
        get_session_key(&self.attachment.get_link(), self.attachment.get_id())
    }
}

struct QueuedJob {
    slot: Rc<Slot>,
    session: Box<Session>,
    job: Job,
    /// The session's previous attachment, which may still be committing the same request.
    predecessor: Option<Rc<Attachment>>,
}

impl QueuedJob {
    fn waits_for_disks(&self) -> bool {
        let database = &self.slot.attachment.database;
        database.get_log().has_fetch_backlog() || database.is_cache_overcommitted()
    }
}

pub struct SessionServer {
    directory: Rc<dyn DatabaseDirectory>,
    shared: Rc<SharedState>,
    silence_tick_count: u32,
    links: Rc<RefCell<LinkTable>>,
    /// A closed slot stays until its request has stopped, so that a retry can wait for that.
    slots: RefCell<FxHashMap<SessionKey, Rc<Slot>>>,
    /// The slots that have an admitted request, a transaction block or advisory locks.
    active_slots: RefCell<FxHashMap<SessionKey, Rc<Slot>>>,
    proxied_slots: RefCell<ProxiedSlots>,
    /// The slots of operators whose requests have skipped the queue, and may still run.
    operator_slots: RefCell<FxHashMap<DatabaseId, Weak<Slot>>>,
    queue: RefCell<AdmissionQueue<QueuedJob>>,
    load: NodeLoad,
    drains: RefCell<Vec<Rc<Drain>>>,
    closed_attachments: RefCell<Weak<ClosedAttachments>>,
    max_coroutine_count: Cell<usize>,
    request_counter: metrics::Counter,
    refusal_counter: metrics::Counter,
    activity: RefCell<ActivityMeter>,
}

impl SessionServer {
    pub fn new(directory: Rc<dyn DatabaseDirectory>, settings: &CellSettings) -> Rc<Self> {
        Rc::new(Self {
            directory,
            shared: Rc::new(SharedState::new(settings)),
            silence_tick_count: count_ticks(settings.get_failure_timeout()),
            links: Rc::default(),
            slots: RefCell::default(),
            active_slots: RefCell::default(),
            proxied_slots: RefCell::default(),
            operator_slots: RefCell::default(),
            queue: RefCell::new(AdmissionQueue::new()),
            load: NodeLoad::default(),
            drains: RefCell::default(),
            closed_attachments: RefCell::default(),
            max_coroutine_count: Cell::new(MAX_COROUTINE_COUNT),
            request_counter: metrics::counter!("celldb_compute_requests_total"),
            refusal_counter: metrics::counter!("celldb_compute_refused_requests_total"),
            activity: RefCell::default(),
        })
    }

    /// `speed` is the part of a core that the event loop gets while it has work.
    pub fn set_speed(&self, speed: f32) {
        self.queue.borrow_mut().set_speed(speed);
    }

    pub fn set_max_coroutine_count(&self, count: usize) {
        self.max_coroutine_count.set(count);
    }

    /// Returns the size of the large requests that have partly arrived.
    pub fn count_upload_bytes(&self) -> usize {
        self.links.borrow().count_upload_bytes()
    }

    fn can_start(&self, job: &QueuedJob) -> bool {
        !job.slot.attachment.database.is_run_queue_full() && !self.waits_for_resources(job)
    }

    /// The last quarter of the coroutines is for refusals, which may have to wait for a receipt.
    fn waits_for_resources(&self, job: &QueuedJob) -> bool {
        job.waits_for_disks()
            || self.load.is_at_limit(&job.slot.load)
            || count_coroutines() >= self.max_coroutine_count.get() / 4 * 3
    }

    /// Returns whether some database has more requests than its run queue holds.
    pub fn is_saturated(&self) -> bool {
        self.queue.borrow().list_first_jobs().any(|job| !self.can_start(job))
    }

    /// Opens the `Session` channel and serves it for ever. It must run on a `LocalSet`.
    pub async fn run(self: &Rc<Self>, network: &Network) {
        let (sender, receiver) = network.open_channel(Channel::Session);
        self.serve(Rc::new(sender), receiver).await;
    }

    /// Serves any implementation of the channel for ever. It must run on a `LocalSet`.
    pub async fn serve(
        self: &Rc<Self>,
        sender: Rc<dyn MessageSender>,
        mut events: impl EventSource,
    ) {
        tokio::task::spawn_local(Rc::clone(self).run_ticks());
        loop {
            self.queue.borrow_mut().reset_budget();
            if self.queue.borrow().is_empty() {
                self.handle_event(&sender, events.receive().await);
            } else if self.queue.borrow().list_first_jobs().all(|job| self.waits_for_resources(job))
            {
                if let Ok(event) =
                    tokio::time::timeout(RESOURCE_POLL_INTERVAL, events.receive()).await
                {
                    self.handle_event(&sender, event);
                }
            } else {
                tokio::task::yield_now().await;
            }
            self.queue.borrow_mut().set_waiting_database_count(Engine::count_waiting_databases());
            while let Some(event) = events.try_receive() {
                self.handle_event(&sender, event);
            }
            while count_coroutines() < self.max_coroutine_count.get() {
                let is_shedding = |job: &QueuedJob| self.load.is_shedding(&job.slot.load);
                let next = self.queue.borrow_mut().pop(|job| self.can_start(job), is_shedding);
                let Some(admission) = next else { break };
                self.start_job(admission);
            }
        }
    }

    async fn run_ticks(self: Rc<Self>) {
        let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
        // A pause of this process counts as one tick, and so is not mistaken for a peer's silence.
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            self.handle_tick();
        }
    }

    /// Fails the running statements of `database` with 53200.
    pub fn cancel_for_memory_shortage(&self, database: DatabaseId) {
        let error = sql_error!(OUT_OF_MEMORY, "the compute node is nearly out of memory")
            .with_detail("The statements of this database have allocated most of it.");
        for Slot { attachment, .. } in self.active_slots.borrow().values().map(Rc::as_ref) {
            if attachment.database.get_id() == database && attachment.is_running() {
                attachment.cancel_statement(error.clone());
            }
        }
    }

    /// Returns the memory that all sessions have charged outside the engine.
    pub fn get_charged_bytes(&self) -> usize {
        self.shared.get_charged_bytes()
    }

    /// Returns the size of the cache of the plans of clients' statements.
    pub fn get_cached_plan_bytes(&self) -> usize {
        self.shared.get_cached_bytes()
    }

    /// Returns whether a session of `group` has state outside transactions that a handoff loses.
    pub fn has_session_state(&self, group: GroupId) -> bool {
        let slots = self.slots.borrow();
        let has_state = |slot: &Slot| !slot.attachment.retained_state.borrow().is_empty();
        slots.values().any(|slot| slot.attachment.group == group && has_state(slot))
    }

    /// Returns whether a session of `group` has a cursor `WITH HOLD`, which does not migrate.
    pub fn has_held_cursor(&self, group: GroupId) -> bool {
        let slots = self.slots.borrow();
        let has_cursor = |slot: &Slot| slot.attachment.retained_state.borrow().has_held_cursor;
        slots.values().any(|slot| slot.attachment.group == group && has_cursor(slot))
    }

    /// Ends the sessions whose passwords are revoked, without waiting for their gateways' maps.
    pub fn end_revoked_sessions(&self) {
        let slots: Vec<_> = self.slots.borrow().values().cloned().collect();
        for slot in slots {
            let database = slot.attachment.database.get_id();
            if let Err(error) = self.directory.check_login(database, slot.login, false) {
                slot.attachment.terminate(&error);
                self.remove_if_finished(&slot);
            }
        }
    }

    /// Closes the links to and through `gateway`, which releases the locks of their sessions.
    pub fn disconnect_gateway(&self, gateway: NodeId) {
        self.links.borrow_mut().handle_disconnect(gateway);
        self.detach_closed_links();
    }

    /// Detaches every session of `group`, which the node no longer serves, and ends any hold.
    pub fn drop_group(&self, group: GroupId) {
        self.detach_sessions(|attachment| attachment.group == group);
        self.queue.borrow_mut().release_requests(HoldScope::Group(group));
    }

    fn handle_tick(&self) {
        self.queue.borrow_mut().handle_tick();
        let now = Instant::now();
        // A retry waits for the request of a closed attachment.
        let is_urgent = |QueuedJob { slot, .. }: &QueuedJob| {
            now - slot.arrival_time.get() >= slot.max_refusal_delay.get()
                || slot.attachment.is_closed()
        };
        self.queue.borrow_mut().prioritize_expired_requests(is_urgent);
        self.load.handle_tick(|database| self.queue.borrow().count_requests(database));
        self.queue.borrow_mut().set_database_limit(self.load.get_admission_limit());
        self.links.borrow_mut().handle_tick(self.silence_tick_count);
        self.detach_closed_links();
        let active_slots: Vec<_> = self.active_slots.borrow().values().cloned().collect();
        for slot in active_slots {
            slot.attachment.handle_tick();
            if !slot.attachment.is_running() {
                // This tells the gateway if a closed database has taken the session's locks with it.
                slot.attachment.check_open().ok();
            } else if slot.quorum_watch.handle_tick(&**slot.attachment.database.get_log()) {
                slot.attachment.terminate_without_quorum();
            }
            self.remove_if_finished(&slot);
        }
        self.activity.borrow_mut().handle_tick();
        metrics::gauge!("celldb_compute_sessions").set(self.slots.borrow().len() as f64);
    }

    fn handle_event(self: &Rc<Self>, sender: &Rc<dyn MessageSender>, event: Event<SessionMessage>) {
        match event {
            Event::Message(peer, SessionMessage::ToCompute(envelope)) => {
                self.handle_envelope(sender, peer, envelope)
            }
            Event::Message(peer, SessionMessage::Probe) => {
                sender.send(peer, &SessionMessage::ProbeReply)
            }
            Event::Message(..) => {}
            Event::Disconnected(peer) => self.disconnect_gateway(peer),
        }
    }

    fn handle_envelope(
        self: &Rc<Self>,
        sender: &Rc<dyn MessageSender>,
        peer: NodeId,
        envelope: Envelope<ToCompute>,
    ) {
        let link =
            self.links.borrow_mut().accept_message(envelope.link, envelope.index, peer, sender);
        self.detach_closed_links();
        let Some(link) = link else { return };
        match envelope.body {
            ToCompute::Ping => link.send(ToGateway::Pong {
                served_groups: self.directory.list_served_groups(),
                covered_groups: self.directory.list_covered_groups(),
            }),
            ToCompute::Fragment(id, fragment) => link.add_fragment(id, &fragment),
            ToCompute::Request(id, request) => self.handle_request(&link, id, request),
            ToCompute::Acknowledge(id, reply_count) => {
                if let Some(slot) = self.find_slot(&link, id) {
                    slot.attachment.handle_acknowledgement(reply_count);
                }
            }
            ToCompute::Cancel(id) => {
                if let Some(slot) = self.find_slot(&link, id) {
                    slot.attachment.cancel_on_request();
                    slot.max_refusal_delay.set(Duration::ZERO);
                }
            }
            ToCompute::RestartIdleTimer(id) => {
                if let Some(slot) = self.find_slot(&link, id) {
                    slot.attachment.restart_idle_timer();
                }
            }
            ToCompute::ConfirmProxy(id) => {
                if let Some(slot) = self.find_slot(&link, id) {
                    slot.attachment.confirm_proxy();
                }
            }
            ToCompute::Answer(answer) => link.handle_answer(answer),
            ToCompute::Close(id) => {
                if let Some(closed_attachments) = self.closed_attachments.borrow().upgrade() {
                    closed_attachments.borrow_mut().insert((get_session_key(&link, id), id.number));
                }
                drop(link.take_upload(id));
                if let Some(slot) = self.find_slot(&link, id) {
                    slot.attachment.close();
                    self.remove_if_finished(&slot);
                }
            }
        }
    }

    fn handle_request(self: &Rc<Self>, link: &Rc<Link>, id: AttachmentId, mut request: Request) {
        let Some(data) = link.assemble_request(id, &mut request) else {
            return link.send(ToGateway::Detached(id));
        };
        if self.try_transfer_session(link, id, request.attachment.as_deref(), &data).is_some() {
            return;
        }
        let target =
            request.attachment.as_ref().map(|attachment| (attachment.group, attachment.epoch));
        let mut predecessor = None;
        let restoration = request.attachment.and_then(|attachment| {
            let slot = self.create_slot(link, id, &attachment)?;
            self.active_slots.borrow_mut().remove(&slot.get_key());
            predecessor = self
                .slots
                .borrow_mut()
                .insert(slot.get_key(), Rc::clone(&slot))
                .map(|slot| Rc::clone(&slot.attachment));
            predecessor.iter().for_each(|attachment| attachment.close());
            predecessor = self.fence_other_gateways(&slot).or(predecessor.take());
            Some(Box::new(Restoration { state: attachment.state, retry: attachment.retry }))
        });
        let slot = self.find_slot(link, id);
        let Some((session, slot)) = slot.and_then(|slot| Some((slot.session.take()?, slot))) else {
            let mut groups = self.directory.list_served_groups().into_iter();
            let is_served = groups.any(|served| Some((served.group, served.epoch)) == target);
            return link.send(if is_served {
                ToGateway::DatabaseClosed(id)
            } else {
                ToGateway::Detached(id)
            });
        };
        slot.arrival_time.set(Instant::now());
        let attachment = &slot.attachment;
        let retry = restoration.as_ref().and_then(|restoration| restoration.retry);
        attachment.begin_request(retry.map_or(0, |retry| retry.reply_count));
        retry.inspect(|_| attachment.record_possible_commit());
        let (group, database) = (attachment.group, attachment.database.get_id());
        let arrival_round = attachment.database.get_log().get_round();
        // The database's other requests wait for it.
        let is_migrating =
            restoration.as_ref().is_some_and(|restoration| restoration.state.migration.is_some());
        let job =
            Job { sequence: request.sequence, data, arrival_round, restoration, is_refused: false };
        // A block without a snapshot still waits for admission, but a hold must let it finish.
        let is_restorable = session.is_transaction_restorable();
        let is_continuation = session.has_open_transaction()
            || (!is_restorable && self.queue.borrow().is_held(group, database));
        let job = QueuedJob { slot, session, job, predecessor };
        if is_continuation || is_migrating {
            return self.start_job(Admission { job, is_refused: false });
        }
        let job = if is_restorable { self.defer_long_job(job) } else { Some(job) };
        let Some(job) = job else { return };
        if (self.can_start(&job) && self.queue.borrow_mut().try_bypass(group, database))
            || self.try_admit_operator(&job.slot)
        {
            self.start_job(Admission { job, is_refused: false });
        } else {
            self.queue_job(job);
        }
    }

    fn queue_job(&self, job: QueuedJob) {
        let (group, database) = (job.slot.attachment.group, job.slot.attachment.database.get_id());
        let has_priority = job.has_priority() || job.slot.has_delayed_refusal.take();
        let delay = if has_priority { Duration::ZERO } else { job.get_max_refusal_delay() };
        job.slot.max_refusal_delay.set(delay);
        match has_priority {
            true => self.queue.borrow_mut().push_with_priority(group, database, job),
            false => self.queue.borrow_mut().push(group, database, job),
        }
    }

    /// Returns whether the request of `slot` may skip the queue, so that an operator can find and end
    /// the cause of an overload. A tenant can claim to be one, so a database has one such request.
    fn try_admit_operator(&self, slot: &Rc<Slot>) -> bool {
        if !slot.is_operator {
            return false;
        }
        let (group, database) = (slot.attachment.group, slot.attachment.database.get_id());
        let mut operator_slots = self.operator_slots.borrow_mut();
        operator_slots
            .retain(|_, slot| slot.upgrade().is_some_and(|slot| slot.has_started_job.get()));
        let is_admitted = !operator_slots.contains_key(&database)
            && !self.queue.borrow().is_held(group, database)
            && count_coroutines() < self.max_coroutine_count.get();
        if is_admitted {
            operator_slots.insert(database, Rc::downgrade(slot));
        }
        is_admitted
    }

    fn create_slot(
        &self,
        link: &Rc<Link>,
        id: AttachmentId,
        request: &messages::Attachment,
    ) -> Option<Rc<Slot>> {
        let resumption = Resumption::from_attachment(request);
        if resumption.is_some_and(|resumption| self.is_superseded(resumption)) {
            link.send(ToGateway::Terminate(id, Bytes::new()));
            return None;
        }
        let database =
            self.directory.open_database(request.group, request.epoch, request.database)?;
        let key = get_session_key(link, id);
        let receipt_key = ReceiptKey {
            session: request.state.original_key.unwrap_or(key),
            lsn_offset: request.state.lsn_offset,
        };
        let (login, is_new) = (request.state.login, request.state.database_settings.is_none());
        let context = (self.directory.check_login(request.database, login, is_new))
            .and_then(|()| {
                Context::new(receipt_key.session, &request.state, Rc::clone(&self.links))
            })
            .inspect(|context| {
                context.settings.borrow_mut().max_connection_count =
                    self.shared.max_connection_count
            })
            .map(Rc::new)
            .inspect_err(|error| {
                // The first request of a session commits nothing.
                let is_in_doubt = request.retry.is_some() && !is_new;
                link.send(ToGateway::Terminate(
                    id,
                    encode_session_error(error, is_in_doubt).into(),
                ));
            });
        let context = context.ok()?;
        let engine = database.open_session(Rc::clone(&context) as _);
        let attachment =
            Rc::new(Attachment::new(id, Rc::clone(link), request.group, database, engine));
        let session =
            Session::new(receipt_key, Rc::clone(&attachment), context, Rc::clone(&self.shared));
        let session = Cell::new(Some(Box::new(session)));
        Some(Rc::new(Slot {
            login,
            resumption: Cell::new(resumption),
            attachment,
            session,
            has_started_job: Cell::new(false),
            was_restorable: Cell::new(false),
            was_idle: Cell::new(false),
            required_message_count: Cell::new(0),
            work: WorkTimer::default(),
            load: self.load.open_database(request.database),
            quorum_watch: QuorumWatch::default(),
            arrival_time: Cell::new(Instant::now()),
            max_refusal_delay: Cell::new(Duration::ZERO),
            has_delayed_refusal: Cell::new(false),
            is_operator: is_operator(&request.state),
        }))
    }

    fn start_job(self: &Rc<Self>, admission: Admission<QueuedJob>) {
        let QueuedJob { slot, session, mut job, predecessor } = admission.job;
        job.is_refused = admission.is_refused;
        self.request_counter.increment(1);
        self.refusal_counter.increment(job.is_refused.into());
        if job.is_refused && slot.arrival_time.get().elapsed() > MIN_DELAYED_REFUSAL_WAIT {
            slot.has_delayed_refusal.set(true);
        }
        // Such a job may have locks, or a transaction, of which the slot knows nothing yet.
        let state = job.restoration.as_ref().map(|restoration| &restoration.state);
        let has_session_locks = slot.attachment.retained_state.borrow().has_session_locks
            || state.is_some_and(|state| state.has_session_locks);
        slot.was_restorable.set(
            !slot.work.is_open()
                && !slot.attachment.retained_state.borrow().has_held_cursor
                && !state.is_some_and(|state| state.transaction.has_statements()),
        );
        slot.was_idle.set(
            session.is_idle()
                && state.is_none_or(|state| state.transaction == TransactionState::Idle),
        );
        slot.has_started_job.set(true);
        slot.work.begin_work();
        self.load.begin_request(&slot.load);
        let is_refused = job.is_refused;
        slot.quorum_watch.restart();
        if !slot.attachment.is_closed() {
            self.active_slots.borrow_mut().insert(slot.get_key(), Rc::clone(&slot));
        }
        let server = Rc::clone(self);
        tokio::task::spawn_local(async move {
            let guard = PanicGuard(&server, &slot);
            if let Some(predecessor) = predecessor {
                predecessor.wait_until_idle().await;
            }
            let session =
                run_attributed_request(slot.attachment.database.get_id(), session.run_job(job))
                    .await;
            std::mem::forget(guard);
            if !slot.was_restorable.get() || has_session_locks || session.has_partial_replies() {
                slot.required_message_count.set(slot.attachment.get_link().get_sent_count());
            }
            server.finish_job(&slot, session, is_refused);
        });
    }

    fn finish_job(&self, slot: &Rc<Slot>, session: Box<Session>, is_refused: bool) {
        let latency = slot.arrival_time.get().elapsed();
        let wait_times = slot.attachment.engine.take_wait_times();
        self.load.end_request(&slot.load);
        // A result of several replies may have waited for the client.
        if !is_refused && !session.has_partial_replies() {
            self.load.record_request(&slot.load, latency, wait_times, session.is_idle());
        }
        self.activity.borrow_mut().record_request(slot.attachment.database.get_id(), latency);
        slot.attachment.finish_request(session.get_idle_timeout());
        slot.attachment.retained_state.replace(session.describe_retained_state());
        slot.has_started_job.set(false);
        if session.is_transaction_restorable() {
            slot.work.end_work();
        }
        if session.is_idle() && !slot.attachment.engine.has_session_locks() {
            remove_slot(&self.active_slots, slot);
        }
        slot.session.set(Some(session));
        self.remove_if_finished(slot);
    }

    fn find_slot(&self, link: &Link, id: AttachmentId) -> Option<Rc<Slot>> {
        let slots = self.slots.borrow();
        slots.get(&get_session_key(link, id)).filter(|slot| slot.attachment.get_id() == id).cloned()
    }

    fn detach_closed_links(&self) {
        if self.links.borrow_mut().take_closure() {
            self.detach_sessions(|attachment| attachment.get_link().is_closed());
        }
    }

    fn detach_sessions(&self, is_selected: impl Fn(&Attachment) -> bool) {
        let slots: Vec<_> = self
            .slots
            .borrow()
            .values()
            .filter(|slot| is_selected(&slot.attachment))
            .cloned()
            .collect();
        for slot in slots {
            slot.attachment.detach();
            self.remove_if_finished(&slot);
        }
    }

    /// Dropping a slot rolls its transaction back and releases its locks.
    fn remove_if_finished(&self, slot: &Rc<Slot>) {
        if slot.attachment.is_closed() && !slot.attachment.is_running() {
            remove_slot(&self.active_slots, slot);
            remove_slot(&self.slots, slot);
            self.remove_proxied_slot(slot);
        }
    }
}

/// Returns whether a panic at `location` may unwind and end only its session. That holds for the
/// SQL compiler, the types and the workers, which change nothing that outlives the transaction. A
/// panic in or under the engine's storage or the log must end the process. One in a library counts as
/// its caller's.
pub fn is_panic_confined(location: &Location<'_>) -> bool {
    // Cargo gives the compiler relative paths only for the members of the workspace.
    let crate_name =
        location.file().strip_prefix("crates/").and_then(|path| path.split('/').next());
    let is_sql_code = match crate_name {
        Some(name) if name.starts_with("sql-") => celldb_engine::is_on_coroutine(),
        Some(_) => false,
        None => celldb_engine::is_running_sql_code(),
    };
    (is_sql_code && !celldb_engine::is_in_host()) || celldb_engine::find_job_database().is_some()
}

/// Ends the session of a request that has panicked. An earlier part of it may have committed.
struct PanicGuard<'a>(&'a SessionServer, &'a Rc<Slot>);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        let Self(server, slot) = self;
        slot.attachment
            .terminate(&create_unknown_outcome_error("An internal error ended the session."));
        slot.attachment.finish_request(None);
        server.load.end_request(&slot.load);
        server.remove_if_finished(slot);
    }
}

fn is_operator(state: &messages::SessionState) -> bool {
    let is_operator_name = |(name, value): &(String, String)| {
        name == "application_name" && value == messages::OPERATOR_APPLICATION_NAME
    };
    state.login.access == Access::ReadWrite && state.startup_settings.iter().any(is_operator_name)
}

fn get_session_key(link: &Link, id: AttachmentId) -> SessionKey {
    id.session.get_key(link.id.gateway_boot)
}

/// Removes `slot` from `slots`, unless a later attachment has replaced it.
fn remove_slot(slots: &RefCell<FxHashMap<SessionKey, Rc<Slot>>>, slot: &Rc<Slot>) {
    let mut slots = slots.borrow_mut();
    if slots.get(&slot.get_key()).is_some_and(|current| Rc::ptr_eq(current, slot)) {
        slots.remove(&slot.get_key());
    }
}
