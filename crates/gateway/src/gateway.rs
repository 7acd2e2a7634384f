//! The state that a gateway's tasks share, and the execution of the multiplexer's actions.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_config::CellSettings;
use celldb_event_loop::{Phase, adapt_to_load};
use celldb_protocol::credentials::{Access, Login};
use celldb_protocol::proxy::ToProxy;
use celldb_protocol::session::{
    CancelKey, LINK_BACKLOG_BYTES, SessionId, SessionMessage, SessionState,
};
use celldb_protocol::{CellMap, DatabaseId, GroupId, NodeId};
use celldb_quota::Account;
use celldb_sql_types::{SqlResult, SqlState};
use celldb_transport::{ClientTls, Event, LoginThread, Sender, set_problem};
use tokio::sync::{Notify, watch};

use crate::cancellation::PendingLookups;
use crate::clients::{Client, ClientTable, has_operator_name};
use crate::databases::{DatabaseIndex, check_session, create_deletion_error, find_entry};
use crate::forwarding::Forwarder;
use crate::handshake::AuthenticatedClient;
use crate::keepalive::Keepalive;
use crate::mailbox::Mailbox;
use crate::multiplexer::{Action, Delivery, ExportedSession, Multiplexer, MultiplexerOptions};
use crate::process_ids::ProcessIds;
use crate::proxied::ProxyService;
use crate::quotas::Quotas;
use crate::throttle::RequestThrottle;

/// A session in the tables of the gateway.
pub struct Registration {
    pub id: SessionId,
    pub database: DatabaseId,
    pub cancel_key: CancelKey,
    pub mailbox: Rc<Mailbox>,
    pub throttle: Rc<RequestThrottle>,
    pub accounts: Quotas<Account>,
    pub keepalive: Keepalive,
    pub is_proxied: bool,
    /// The frame with a proxy's ticket, until the cell that serves the database has accepted the login.
    pub unsent_ticket: Cell<Bytes>,
}

/// What the gateway itself uses of a session's state.
struct SessionOptions {
    login: Login,
    keepalive: Keepalive,
    is_operator: bool,
    is_proxied: bool,
}

impl SessionOptions {
    fn from_state(state: &SessionState) -> SqlResult<Self> {
        Ok(Self {
            login: state.login,
            keepalive: Keepalive::from_settings(&state.startup_settings)?,
            is_operator: has_operator_name(&state.startup_settings)
                && state.login.access == Access::ReadWrite,
            is_proxied: state.resumption_count.is_some(),
        })
    }
}

pub struct Gateway {
    pub forwarder: Forwarder,
    pub proxies: ProxyService,
    pub databases: DatabaseIndex,
    pub tls: Option<ClientTls>,
    pub login_thread: LoginThread,
    pub sender: Sender<SessionMessage>,
    pub peer_gateways: Vec<NodeId>,
    pub pending_lookups: PendingLookups,
    /// Whether the gateway is cut off from every group, or is shutting down.
    pub is_isolated: watch::Sender<bool>,
    /// Wakes the connections that wait for a reply, once per heartbeat interval.
    pub ticks: Notify,
    multiplexer: RefCell<Multiplexer>,
    clients: RefCell<ClientTable>,
    request_counter: metrics::Counter,
}

impl Gateway {
    pub fn new(
        options: MultiplexerOptions,
        settings: &CellSettings,
        sender: Sender<SessionMessage>,
        tls: Option<ClientTls>,
        login_thread: LoginThread,
        forwarder: Forwarder,
        proxies: ProxyService,
    ) -> Self {
        Self {
            forwarder,
            proxies,
            databases: DatabaseIndex::default(),
            tls,
            login_thread,
            peer_gateways: options.peer_gateways.keys().copied().collect(),
            pending_lookups: PendingLookups::default(),
            is_isolated: watch::Sender::new(false),
            ticks: Notify::new(),
            clients: RefCell::new(ClientTable::new(settings, ProcessIds::new(&options))),
            multiplexer: RefCell::new(Multiplexer::new(options)),
            sender,
            request_counter: metrics::counter!("celldb_gateway_requests_total"),
        }
    }

    /// Runs `update`, and performs the actions that it produces.
    pub fn update_multiplexer<T>(&self, update: impl FnOnce(&mut Multiplexer) -> T) -> T {
        let mut multiplexer = self.multiplexer.borrow_mut();
        let result = update(&mut multiplexer);
        while let Some(action) = multiplexer.poll_action() {
            match action {
                Action::Send(node, message) => self.sender.send(node, &message),
                Action::Deliver(id, delivery) => self.deliver(id, delivery, &mut multiplexer),
            }
        }
        result
    }

    fn deliver(&self, id: SessionId, mut delivery: Delivery, multiplexer: &mut Multiplexer) {
        let clients = self.clients.borrow();
        match clients.charge_reply(id, &mut delivery) {
            Ok(()) => clients.deliver(id, delivery),
            Err(mut error) => {
                // The discarded reply may have reported a commit (I4).
                error.state = SqlState::TRANSACTION_RESOLUTION_UNKNOWN;
                multiplexer.abort_session(id, error);
            }
        }
    }

    pub fn is_streaming(&self, id: SessionId) -> bool {
        self.multiplexer.borrow().is_streaming(id)
    }

    pub fn is_copying(&self, id: SessionId) -> bool {
        self.multiplexer.borrow().is_copying(id)
    }

    pub fn get_state_bytes(&self, id: SessionId) -> usize {
        self.multiplexer.borrow().get_state_bytes(id)
    }

    pub fn handle_event(&self, event: Event<SessionMessage>) {
        match event {
            Event::Message(peer, SessionMessage::Cancel(key, step)) => {
                self.handle_cancel_step(peer, key, step)
            }
            Event::Message(node, message) => {
                self.update_multiplexer(|multiplexer| multiplexer.handle_message(node, message));
            }
            Event::Disconnected(node) => {
                self.update_multiplexer(|multiplexer| multiplexer.handle_disconnect(node));
            }
        }
    }

    pub fn handle_tick(&self) {
        adapt_to_load(Phase::GATEWAY);
        let held_count = self.update_multiplexer(Multiplexer::handle_tick);
        metrics::gauge!("celldb_gateway_held_requests").set(held_count as f64);
        self.clients.borrow().publish_usage();
        self.pending_lookups.borrow_mut().retain(|_, lookup| !lookup.is_closed());
        self.publish_health();
        self.ticks.notify_waiters();
    }

    /// Closes the client port, and returns once every session has ended between two transactions.
    pub async fn shut_down(&self) {
        self.update_multiplexer(Multiplexer::begin_shutdown);
        self.publish_health();
        while !self.clients.borrow().is_empty() {
            self.clients
                .borrow()
                .list_mailboxes()
                .for_each(|mailbox| mailbox.departure.notify_one());
            self.ticks.notified().await;
        }
        // The connections' tasks write their last errors meanwhile.
        self.ticks.notified().await;
    }

    /// Ends the session with `key` between two transactions, because the gateway that forwards it is
    /// stopping.
    pub fn begin_departure(self: &Rc<Self>, key: CancelKey) {
        let Some((id, _)) = self.clients.borrow().find_session(key) else { return };
        let gateway = Rc::clone(self);
        tokio::task::spawn_local(async move {
            while gateway.update_multiplexer(|multiplexer| multiplexer.advance_departure(id)) {
                gateway.ticks.notified().await;
            }
            // The database may have moved again.
            gateway
                .clients
                .borrow()
                .find_mailbox(id)
                .inspect(|mailbox| mailbox.departure.notify_one());
        });
    }

    fn publish_health(&self) {
        let group_count = self.databases.get_map().map(|map| list_tenant_groups(&map).count());
        let cut_off_count = self.multiplexer.borrow().list_cut_off_groups().len();
        set_problem("no_map", group_count.is_none().then(|| "has no cell map".to_owned()));
        set_problem(
            "cut_off",
            (cut_off_count > 0).then(|| {
                format!("refuses the clients of {cut_off_count} groups that it cannot reach")
            }),
        );
        let is_gray = self.multiplexer.borrow().is_in_gray_zone();
        set_problem("gray_zone", is_gray.then(|| "is in a lossy or slow zone".to_owned()));
        let is_shutting_down = self.multiplexer.borrow().is_shutting_down();
        set_problem("shutdown", is_shutting_down.then(|| "is shutting down".to_owned()));
        let is_isolated = is_shutting_down || group_count == Some(cut_off_count);
        self.is_isolated
            .send_if_modified(|value| std::mem::replace(value, is_isolated) != is_isolated);
    }

    /// Adopts `map`. The sessions of databases that are no longer in it follow them, or end.
    pub fn handle_map(&self, map: Arc<CellMap>) {
        let sessions = self.clients.borrow().list_sessions(|id| !map.databases.contains_key(&id));
        let previous_map = self.databases.get_map();
        for (&database, record) in &map.crashes {
            if previous_map.as_ref().and_then(|map| map.crashes.get(&database)) != Some(record) {
                self.multiplexer.borrow_mut().quarantine_requests(database, record.last_crash.boot);
            }
        }
        self.databases.set_map(Arc::clone(&map));
        self.multiplexer.borrow_mut().add_groups(list_tenant_groups(&map));
        for (id, database) in sessions {
            if map.moves.forwards.contains_key(&database) {
                self.update_multiplexer(|multiplexer| multiplexer.suspend_session(id));
            } else {
                let error = create_deletion_error();
                self.update_multiplexer(|multiplexer| multiplexer.abort_session(id, error));
            }
        }
        let refusals = self
            .clients
            .borrow()
            .list_refusals(|client| check_session(&map, client.database, client.login));
        for (id, error) in refusals {
            self.update_multiplexer(|multiplexer| multiplexer.abort_session(id, error));
        }
    }

    /// Fails unless this gateway can serve another connection to `database`.
    pub fn check_admission(&self, database: DatabaseId, is_operator: bool) -> SqlResult<()> {
        if let Some(entry) =
            self.databases.get_map().as_ref().and_then(|map| map.databases.get(&database))
        {
            self.multiplexer.borrow().check_reachability(entry.group)?;
        }
        self.clients.borrow().check_limits(database, is_operator)
    }

    pub fn register_client(
        &self,
        AuthenticatedClient { startup, database, login, is_proxied, .. }: AuthenticatedClient,
    ) -> SqlResult<Registration> {
        let mut state = SessionState {
            user: startup.user,
            login,
            database_name: startup.database,
            startup_settings: startup.settings,
            original_key: is_proxied.then(rand::random),
            resumption_count: is_proxied.then_some(0),
            ..SessionState::default()
        };
        let registration = self.register_state(database, state.clone())?;
        if is_proxied {
            state.process_id = registration.cancel_key.process_id;
            let ticket = self.proxies.tickets.issue_ticket(database, &state);
            let ticket = ticket.inspect_err(|_| self.unregister_client(registration.id))?;
            registration.unsent_ticket.set(ToProxy::Ticket(ticket).encode_frame());
        }
        Ok(registration)
    }

    /// Registers a session that has sent no request.
    pub fn register_state(
        &self,
        database: DatabaseId,
        state: SessionState,
    ) -> SqlResult<Registration> {
        let options = SessionOptions::from_state(&state)?;
        self.register_session(database, options, |multiplexer, map, group, cancel_key| {
            let (process_id, lsn_offset) =
                (cancel_key.process_id, map.moves.get_lsn_offset(database));
            multiplexer.open_session(
                group,
                database,
                SessionState { process_id, lsn_offset, ..state },
            )
        })
    }

    pub fn register_imported_session(
        &self,
        database: DatabaseId,
        mut session: ExportedSession,
    ) -> SqlResult<Registration> {
        let options = SessionOptions::from_state(&session.state)?;
        self.register_session(database, options, |multiplexer, map, group, _| {
            // Otherwise the session is forwarded.
            if map.databases.contains_key(&database) {
                session.set_lsn_offset(map.moves.get_lsn_offset(database));
            }
            multiplexer.import_session(group, database, session)
        })
    }

    fn register_session(
        &self,
        database: DatabaseId,
        SessionOptions { login, keepalive, is_operator, is_proxied }: SessionOptions,
        open_session: impl FnOnce(&mut Multiplexer, &CellMap, GroupId, CancelKey) -> SessionId,
    ) -> SqlResult<Registration> {
        self.check_admission(database, is_operator)?;
        let map = self.databases.get_map().ok_or_else(create_deletion_error)?;
        let group = find_entry(&map, database).ok_or_else(create_deletion_error)?.group;
        check_session(&map, database, login)?;
        let process_id = self.clients.borrow_mut().process_ids.allocate_id();
        let cancel_key = CancelKey { process_id, secret: rand::random() };
        let id = open_session(&mut self.multiplexer.borrow_mut(), &map, group, cancel_key);
        let mailbox = Rc::<Mailbox>::default();
        let client = Client { database, login, cancel_key, mailbox: Rc::clone(&mailbox) };
        let (throttle, accounts) = {
            let mut clients = self.clients.borrow_mut();
            let shared = clients.insert(id, client);
            (Rc::clone(&shared.throttle), shared.accounts.clone())
        };
        if !map.databases.contains_key(&database) {
            self.update_multiplexer(|multiplexer| multiplexer.suspend_session(id));
        }
        Ok(Registration {
            id,
            database,
            cancel_key,
            mailbox,
            throttle,
            accounts,
            keepalive,
            is_proxied,
            unsent_ticket: Cell::default(),
        })
    }

    pub fn unregister_client(&self, id: SessionId) {
        self.clients.borrow_mut().remove(id);
        self.update_multiplexer(|multiplexer| multiplexer.close_session(id));
    }

    pub fn is_migrating(&self, id: SessionId) -> bool {
        self.multiplexer.borrow().is_migrating(id)
    }

    pub fn submit_request(&self, id: SessionId, data: Bytes) {
        self.request_counter.increment(1);
        self.update_multiplexer(|multiplexer| multiplexer.submit_request(id, data));
    }

    /// Waits until a large request of the session cannot overflow the transport's queue.
    pub async fn wait_for_link_capacity(&self, id: SessionId) {
        let find_next_hop = || self.multiplexer.borrow().find_next_hop(id);
        while find_next_hop()
            .is_some_and(|node| self.sender.get_queued_bytes(node) > LINK_BACKLOG_BYTES)
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Returns the number of the latest request of the session with `key`, if it is on this gateway.
    pub fn find_request_number(&self, key: CancelKey) -> Option<u64> {
        Some(self.clients.borrow().find_session(key)?.1)
    }

    /// Does nothing if the session has begun another request since `request_number`.
    pub fn cancel_request(&self, key: CancelKey, request_number: u64) {
        let session = self.clients.borrow().find_session(key);
        if let Some((id, _)) = session.filter(|(_, number)| *number == request_number)
            && !self.update_multiplexer(|multiplexer| multiplexer.cancel_request(id))
        {
            self.clients.borrow().deliver(id, Delivery::Cancel);
        }
    }
}

fn list_tenant_groups(map: &CellMap) -> impl Iterator<Item = GroupId> {
    map.groups.keys().copied().filter(|group| *group != GroupId::MAP)
}
