//! Routing, holding and retrying of requests, as a state machine without I/O or clocks.
//!
//! The caller passes in events, calls [`Multiplexer::handle_tick`] once per heartbeat interval, and
//! performs the [`Action`]s that [`Multiplexer::poll_action`] returns.
//!
//! A request takes effect at most once because a retry is sent only
//! 1. to a higher epoch, on a higher link generation, or after the owner detached the session. In
//!    each case the earlier attempt can no longer start; and
//! 2. with a [`Retry`](celldb_protocol::session::Retry), so that the owner first looks for the
//!    receipt of a commit by an earlier attempt.

mod calls;
mod crashes;
mod eviction;
mod link;
mod migration;
mod moves;
mod proxied;
mod reachability;
mod redirection;
mod session;
mod shutdown;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use celldb_postgres_wire::backend::{
    create_termination_error, encode_session_error, find_error_state, mark_fatal,
    mark_outcome_unknown,
};
use celldb_postgres_wire::{is_transient_state, list_frames};
use celldb_protocol::proxy::ProxyReply;
use celldb_protocol::session::{
    AttachmentId, Envelope, LinkId, Reply, ServedGroup, SessionId, SessionMessage, SessionState,
    ToCompute, ToGateway,
};
use celldb_protocol::{BootId, DatabaseId, Epoch, GroupId, Lsn, NodeId, ZoneId};
use celldb_sql_types::SqlError;
use rustc_hash::FxHashMap;

use self::link::Link;
use self::proxied::{describe_reply, get_position_key};
pub use self::reachability::Reachability;
use self::redirection::Redirection;
pub use self::session::ExportedSession;
use self::session::{Binding, Hold, PendingRequest, Session};

/// A relay offer is valid for this many ticks.
const OFFER_TICK_COUNT: u32 = 3;

/// The retry budget, in credits. A request's first retry is free, because the number of sessions
/// bounds those. Every new request earns one credit, so further retries add at most a tenth.
const RETRY_COST: u32 = 10;
const RETRY_CREDITS_PER_TICK: u32 = 50 * RETRY_COST;
const MAX_RETRY_CREDITS: u32 = 2000 * RETRY_COST;

#[derive(Clone, Debug)]
pub struct MultiplexerOptions {
    pub gateway: NodeId,
    pub boot: BootId,
    pub compute_nodes: Vec<NodeId>,
    pub zone: ZoneId,
    pub peer_gateways: BTreeMap<NodeId, ZoneId>,
    /// A link that is silent for this many ticks gets no new requests and may be relayed.
    pub silence_tick_count: u32,
    /// A session ends when its request has waited this many ticks for an owner.
    pub hold_tick_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Send(NodeId, SessionMessage),
    Deliver(SessionId, Delivery),
}

/// Bytes for a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// More follows. Call [`Multiplexer::acknowledge_replies`] once the bytes are written.
    Partial(Bytes),
    /// The request is finished, and the session may submit another.
    Last(Bytes),
    /// A message that belongs to no request.
    Notification(Bytes),
    /// The session has ended.
    Fatal(Bytes),
    /// The database is in another cell. Call [`Multiplexer::export_session`].
    Moved,
    /// The client of an exported session asks to cancel its statement.
    Cancel,
}

struct Route {
    owner: ServedGroup,
    /// Set when the owner detaches a session, until it next says that it serves the group.
    is_refused: bool,
}

struct RelayOffer {
    compute_nodes: Vec<NodeId>,
    /// Whether the peer hears this gateway, but no compute node.
    has_only_silent_links: bool,
    age_in_ticks: u32,
}

pub struct Multiplexer {
    options: MultiplexerOptions,
    sessions: FxHashMap<SessionId, Session>,
    database_sessions: BTreeSet<(DatabaseId, SessionId)>,
    /// The sessions that have a request.
    busy_sessions: BTreeSet<SessionId>,
    /// The sessions that have session-level advisory locks.
    lock_holders: BTreeSet<SessionId>,
    /// Ordered by the tick at which they get their position.
    proxied_sessions: BTreeSet<(u64, SessionId)>,
    tick_count: u64,
    /// The last tick at which no gateway heard any compute node.
    silent_cell_tick: Option<u64>,
    reachability: Reachability,
    redirection: Option<Redirection>,
    /// The ticks since the start of a shutdown.
    shutdown_tick_count: Option<u32>,
    last_session_id: u64,
    routes: FxHashMap<GroupId, Route>,
    links: BTreeMap<NodeId, Link>,
    offers: BTreeMap<NodeId, RelayOffer>,
    retry_credits: u32,
    actions: VecDeque<Action>,
}

impl Multiplexer {
    pub fn new(options: MultiplexerOptions) -> Self {
        let create_link = |&compute| {
            let (gateway, gateway_boot) = (options.gateway, options.boot);
            let id = LinkId { gateway, gateway_boot, compute, generation: 1 };
            (compute, Link::new(id, options.silence_tick_count))
        };
        let other_zones =
            options.peer_gateways.values().copied().filter(|zone| *zone != options.zone);
        Self {
            reachability: Reachability::new(other_zones, options.silence_tick_count),
            links: options.compute_nodes.iter().map(create_link).collect(),
            options,
            sessions: FxHashMap::default(),
            database_sessions: BTreeSet::new(),
            busy_sessions: BTreeSet::new(),
            lock_holders: BTreeSet::new(),
            redirection: None,
            shutdown_tick_count: None,
            proxied_sessions: BTreeSet::new(),
            tick_count: 0,
            silent_cell_tick: None,
            last_session_id: 0,
            routes: FxHashMap::default(),
            offers: BTreeMap::new(),
            retry_credits: MAX_RETRY_CREDITS,
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Makes the groups of the cell map known.
    pub fn add_groups(&mut self, groups: impl IntoIterator<Item = GroupId>) {
        groups.into_iter().for_each(|group| self.reachability.add_group(group));
    }

    pub fn open_session(
        &mut self,
        group: GroupId,
        database: DatabaseId,
        state: SessionState,
    ) -> SessionId {
        self.last_session_id += 1;
        let id = SessionId(self.last_session_id);
        self.proxied_sessions.extend(state.resumption_count.map(|_| get_position_key(id)));
        self.sessions.insert(id, Session::new(id, group, database, state));
        self.database_sessions.insert((database, id));
        id
    }

    pub fn close_session(&mut self, id: SessionId) {
        self.send_to_owner(id, ToCompute::Close);
        self.remove_session(id);
    }

    fn remove_session(&mut self, id: SessionId) -> Option<Session> {
        self.busy_sessions.remove(&id);
        self.lock_holders.remove(&id);
        self.proxied_sessions.remove(&get_position_key(id));
        let session = self.sessions.remove(&id)?;
        self.database_sessions.remove(&(session.database, id));
        Some(session)
    }

    /// Ends a session with `error`. Its state becomes 08007 if a request may have committed (I4).
    /// Every error with which the gateway ends a session during a request passes through here.
    pub fn abort_session(&mut self, id: SessionId, error: SqlError) {
        let request = self.sessions.get(&id).and_then(|session| session.request.as_ref());
        let may_have_committed = request.is_some_and(PendingRequest::may_have_committed);
        self.terminate_session(id, encode_session_error(&error, may_have_committed).into());
    }

    /// Sends `data` to the owner, or holds it until there is one.
    ///
    /// # Panics
    /// Panics if the session's previous request has not finished.
    pub fn submit_request(&mut self, id: SessionId, data: Bytes) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.begin_request(data);
        if self.redirect_session(id) {
            return;
        }
        self.busy_sessions.insert(id);
        self.add_retry_credits(1);
        self.dispatch_request(id);
    }

    /// Tells the owner that every reply delivered so far has been written to the client.
    pub fn acknowledge_replies(&mut self, id: SessionId) {
        self.acknowledge_reply_count(id, u32::MAX);
    }

    fn acknowledge_reply_count(&mut self, id: SessionId, reply_count: u32) {
        let retry = self.sessions.get(&id).and_then(|session| session.request.as_ref()?.retry);
        if let Some(retry) = retry {
            self.send_to_owner(id, |attachment| {
                ToCompute::Acknowledge(attachment, reply_count.min(retry.reply_count))
            });
        }
    }

    /// Tells the owner that the client is sending a request, which is not complete yet.
    pub fn report_partial_request(&mut self, id: SessionId) {
        if self.sessions.get(&id).is_some_and(|session| !session.is_idle()) {
            self.send_to_owner(id, ToCompute::RestartIdleTimer);
        }
    }

    /// Asks the owner to cancel the session's statement. The request still gets its true outcome.
    /// Returns whether the session exists.
    pub fn cancel_request(&mut self, id: SessionId) -> bool {
        let Some(session) = self.sessions.get_mut(&id) else { return false };
        session.record_cancellation();
        if session.request.is_some() || session.is_copying() || self.is_streaming(id) {
            self.send_to_owner(id, ToCompute::Cancel);
        }
        true
    }

    /// Returns the node to which the session's next request would go.
    pub fn find_next_hop(&self, id: SessionId) -> Option<NodeId> {
        let route = self.routes.get(&self.sessions.get(&id)?.group)?;
        Some(self.links.get(&route.owner.epoch.node)?.next_hop)
    }

    /// Handles a heartbeat in which a node says that it serves each group in the given epoch.
    pub fn handle_claims(&mut self, claims: impl IntoIterator<Item = (GroupId, Epoch)>) {
        let groups = claims.into_iter();
        if self.update_routes(groups.map(|(group, epoch)| ServedGroup {
            group,
            epoch,
            committed_lsn: Lsn::ZERO,
        })) {
            self.end_sessions_with_lost_locks();
            self.dispatch_all_requests();
        }
    }

    /// Handles every message except [`SessionMessage::Cancel`], whose keys the caller holds.
    pub fn handle_message(&mut self, sender: NodeId, message: SessionMessage) {
        match message {
            SessionMessage::ToGateway(envelope)
                if envelope.link.gateway == self.options.gateway =>
            {
                self.handle_envelope(envelope);
            }
            SessionMessage::ToGateway(Envelope { link, .. }) => {
                self.actions.push_back(Action::Send(link.gateway, message));
            }
            SessionMessage::ToCompute(Envelope { link, .. }) => {
                self.actions.push_back(Action::Send(link.compute, message));
            }
            SessionMessage::ProbeReply => {
                self.links.entry(sender).and_modify(Link::record_probe_reply);
            }
            SessionMessage::RelayOffer { compute_nodes, is_mutual, reachable_nodes } => {
                if let Some(&zone) = self.options.peer_gateways.get(&sender).filter(|_| is_mutual) {
                    self.reachability.record_contact(zone);
                }
                let has_only_silent_links = is_mutual && reachable_nodes.is_empty();
                for node in reachable_nodes {
                    if self.links.get(&node).is_some_and(|link| !link.is_live()) {
                        self.reachability.record_better_peer(node);
                    }
                }
                self.offers.insert(
                    sender,
                    RelayOffer { compute_nodes, has_only_silent_links, age_in_ticks: 0 },
                );
            }
            SessionMessage::Probe | SessionMessage::Cancel(..) => {}
        }
    }

    /// Handles the loss of the connection to `node`. The next tick opens the links again.
    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.offers.remove(&node);
        self.links.values_mut().filter(|link| link.next_hop == node).for_each(Link::reopen);
        self.end_sessions_with_lost_locks();
    }

    /// Advances time by one heartbeat interval. Returns the number of held requests.
    pub fn handle_tick(&mut self) -> usize {
        self.tick_links();
        self.reachability.handle_tick();
        self.expire_redirection();
        self.reachability.set_gray_zone(self.is_in_gray_zone());
        self.end_idle_sessions_in_shutdown();
        self.end_cut_off_sessions();
        self.end_expired_migrations();
        self.end_sessions_with_lost_locks();
        self.add_retry_credits(RETRY_CREDITS_PER_TICK);
        self.release_tick_holds();
        self.send_positions();
        let held_sessions = self.dispatch_all_requests();
        for &id in &held_sessions {
            let Some(session) = self.sessions.get_mut(&id) else { continue };

            let Some(request) =
                session.request.as_mut().filter(|_| session.hold != Some(Hold::Moved))
            else {
                continue;
            };
            request.held_tick_count += 1;
            if request.held_tick_count >= self.options.hold_tick_count {
                let error = request.create_timeout_error();
                self.abort_session(id, error);
            }
        }
        held_sessions.len()
    }

    fn tick_links(&mut self) {
        self.offers.retain(|_, offer| {
            offer.age_in_ticks += 1;
            offer.age_in_ticks <= OFFER_TICK_COUNT
        });
        for (&compute, link) in &mut self.links {
            let offers =
                self.offers.iter().filter(|(_, offer)| offer.compute_nodes.contains(&compute));
            let is_drained = link.is_draining()
                && !self.sessions.values().any(|session| session.depends_on_link(link.id));
            // A silent relay is the last choice.
            link.handle_tick(
                offers.map(|(&peer, _)| peer).min_by_key(|&peer| peer == link.next_hop),
                is_drained,
            );
            self.actions.push_back(link.send(ToCompute::Ping));
            if link.is_relayed() {
                self.actions.push_back(Action::Send(compute, SessionMessage::Probe));
            }
        }
        let list_nodes = |predicate: fn(&Link) -> bool| -> Vec<_> {
            self.links.values().filter(|link| predicate(link)).map(|link| link.id.compute).collect()
        };
        let compute_nodes = list_nodes(Link::can_relay);
        let reachable_nodes = list_nodes(Link::has_recent_reply);
        self.actions.extend(self.options.peer_gateways.keys().map(|&peer| {
            let offer = SessionMessage::RelayOffer {
                compute_nodes: compute_nodes.clone(),
                is_mutual: self.offers.contains_key(&peer),
                reachable_nodes: reachable_nodes.clone(),
            };
            Action::Send(peer, offer)
        }));
    }

    fn handle_envelope(&mut self, Envelope { link: link_id, index, body }: Envelope<ToGateway>) {
        let Some(link) = self.links.get_mut(&link_id.compute).filter(|link| link.id == link_id)
        else {
            return;
        };
        let was_live = link.is_live();
        if body == ToGateway::LinkClosed || !link.accept_index(index) {
            link.reopen();
            self.actions.push_back(link.send(ToCompute::Ping));
            return;
        }
        if let ToGateway::Detached(id) | ToGateway::DatabaseClosed(id) = body
            && let Some(session) = self.sessions.get_mut(&id.session)
        {
            session.forget_owner_failure(id.number);
        }
        let mut is_route_opened = !was_live;
        match body {
            ToGateway::Pong { served_groups, covered_groups } => {
                is_route_opened |= link.record_pong();
                if !link.is_path_unconfirmed() {
                    self.reachability.record_coverage(covered_groups);
                }
                is_route_opened |= self.update_routes(served_groups);
            }
            ToGateway::FragmentReceived(id) => {
                if let Some(session) =
                    self.sessions.get_mut(&id.session).filter(|session| session.id == id)
                {
                    session.send_next_part(|body| self.actions.push_back(link.send(body)));
                }
            }
            ToGateway::Fragment(id, data) => {
                if let Some(request) =
                    self.find_attached(id).and_then(|session| session.request.as_mut())
                {
                    request.reply_prefix.extend_from_slice(&data);
                }
            }
            ToGateway::Reply(id, reply) => self.handle_reply(id, reply),
            ToGateway::DatabaseClosed(id) => self.hold_until_tick(id),
            ToGateway::Detached(id) => self.handle_detached(id),
            ToGateway::Migrate(id, migration) => self.begin_migration(id, migration),
            ToGateway::Notification(id, data) => {
                if self.find_attached(id).is_some() {
                    self.actions
                        .push_back(Action::Deliver(id.session, Delivery::Notification(data)));
                }
            }
            ToGateway::Terminate(id, error) => {
                if self.find_attached(id).is_some() {
                    self.terminate_session(id.session, error);
                }
            }
            ToGateway::ChallengeProxy(id) => self.relay_challenge(id),
            ToGateway::Call(call) => self.answer_call(link_id, call),
            ToGateway::TerminateDetached(id) => {
                if self.sessions.contains_key(&id) {
                    self.abort_session(id, create_termination_error());
                }
            }
            ToGateway::LinkClosed => {}
        }
        if is_route_opened {
            self.end_sessions_with_lost_locks();
            self.dispatch_all_requests();
        }
    }

    fn handle_reply(&mut self, id: AttachmentId, reply: Reply) {
        let is_last = reply.is_last;
        let Some(session) = self.find_attached(id) else { return };
        let is_reattachment = session.request.as_ref().is_some_and(PendingRequest::is_reattachment);
        let has_unchecked_sync = session.has_unchecked_sync();
        // Statements that follow the Sync in its request may have committed.
        let has_statements = has_unchecked_sync
            && session.request.as_ref().is_some_and(|request| {
                list_frames(&request.data).any(|frame| !matches!(frame.tag, b'C' | b'H' | b'S'))
            });
        let proxy_reply =
            (session.is_proxied() && !is_reattachment).then(|| describe_reply(&reply));
        let Some(data) = session.accept_reply(reply) else { return };
        // After an error at a Sync, psycopg attributes each later result to the wrong call, and
        // pg-cursor reports success.
        if has_unchecked_sync
            && let Some(frame) = list_frames(&data).find(|frame| matches!(frame.tag, b'E' | b'Z'))
            && find_error_state(frame).is_some_and(is_transient_state)
        {
            let error = mark_fatal(frame);
            let error = if has_statements { mark_outcome_unknown(&error) } else { error };
            return self.deliver_fatal_error(id.session, error.into());
        }
        if is_last {
            if self.sessions[&id.session].request.is_some() {
                self.dispatch_request(id.session);
            } else {
                self.busy_sessions.remove(&id.session);
            }
            if self.sessions[&id.session].has_session_locks() {
                self.lock_holders.insert(id.session);
            } else {
                self.lock_holders.remove(&id.session);
            }
        }
        let data = match proxy_reply {
            Some(reply) => self.encode_reply(id.session, ProxyReply { data, ..reply }),
            None => data,
        };
        let delivery = match (is_reattachment, is_last) {
            (true, _) if data.is_empty() => return,
            // The error of an interrupted `COPY`.
            (true, _) => Delivery::Notification(data),
            (false, true) => Delivery::Last(data),
            (false, false) => Delivery::Partial(data),
        };
        self.actions.push_back(Action::Deliver(id.session, delivery));
    }

    fn handle_detached(&mut self, id: AttachmentId) {
        let Some(session) = self.find_attached(id) else { return };
        let (group, binding) = (session.group, session.binding.take());
        if let Some(route) = self.routes.get_mut(&group) {
            route.is_refused |= binding.is_some_and(|binding| binding.epoch == route.owner.epoch);
        }
        if self.lock_holders.contains(&id.session) {
            self.end_sessions_with_lost_locks();
        }
        self.dispatch_request(id.session);
    }

    fn find_attached(&mut self, id: AttachmentId) -> Option<&mut Session> {
        self.sessions.get_mut(&id.session).filter(|session| session.id == id)
    }

    fn terminate_session(&mut self, id: SessionId, error: Bytes) {
        let error = self.get_unanswered_request(id).adjust_fatal_error(error);
        self.deliver_fatal_error(id, error);
    }

    fn deliver_fatal_error(&mut self, id: SessionId, error: Bytes) {
        self.close_session(id);
        self.actions.push_back(Action::Deliver(id, Delivery::Fatal(error)));
    }

    /// Routes never return to a lower epoch. Returns whether a route changed or reopened.
    fn update_routes(&mut self, groups: impl IntoIterator<Item = ServedGroup>) -> bool {
        let mut is_changed = false;
        for owner in groups {
            let route = self.routes.entry(owner.group).or_insert(Route { owner, is_refused: true });
            route.owner.committed_lsn = route.owner.committed_lsn.max(owner.committed_lsn);
            if owner.epoch >= route.owner.epoch {
                is_changed |= route.is_refused || owner.epoch > route.owner.epoch;
                (route.owner.epoch, route.is_refused) = (owner.epoch, false);
            }
        }
        is_changed
    }

    /// Returns the sessions whose requests remain held.
    fn dispatch_all_requests(&mut self) -> Vec<SessionId> {
        let mut sessions: Vec<_> = self.busy_sessions.iter().copied().collect();
        sessions.retain(|&id| self.dispatch_request(id).is_none());
        sessions
    }

    /// Sends the session's request unless the owner has it already. Returns `None` if it is held.
    fn dispatch_request(&mut self, id: SessionId) -> Option<()> {
        let session = self.sessions.get_mut(&id).filter(|session| session.hold.is_none())?;
        let route = self.routes.get(&session.group)?;
        let link = self.links.get(&route.owner.epoch.node).filter(|link| link.is_live())?;
        let binding = Binding { epoch: route.owner.epoch, link_generation: link.id.generation };
        if session.is_sent_to(binding) {
            return Some(());
        }
        // After a handoff, the next owner's claim can overtake the previous one's `Detached`.
        let may_be_handoff = session.find_decisive_binding(binding).is_some_and(|previous| {
            let link = self.links.get(&previous.epoch.node);
            link.is_some_and(|link| {
                link.is_live() && link.id.generation == previous.link_generation
            })
        });
        if may_be_handoff
            && session.request.as_ref()?.held_tick_count < self.options.silence_tick_count
        {
            return None;
        }
        let link = self.links.get_mut(&route.owner.epoch.node)?;
        let attachment_bytes = session.measure_large_attachment(binding);
        let is_held = route.is_refused
            || (link.is_draining() && !session.has_open_transaction())
            || (link.is_window_full() && attachment_bytes.is_some());
        let request = session.request.as_ref().filter(|_| !is_held)?;

        if request.attempt_count > 1 {
            self.retry_credits = self.retry_credits.checked_sub(RETRY_COST)?;
        }
        session.begin_attempt(route.owner, binding);
        session.send_next_part(|body| self.actions.push_back(link.send(body)));
        self.actions.extend(attachment_bytes.and_then(|count| link.record_attachment(count)));
        Some(())
    }

    /// Sends a message about the session's attachment, if the link that holds it is still open.
    fn send_to_owner(
        &mut self,
        id: SessionId,
        create_body: impl FnOnce(AttachmentId) -> ToCompute,
    ) {
        if let Some(session) = self.sessions.get(&id)
            && let Some(binding) = session.binding
            && let Some(link) = self.links.get_mut(&binding.epoch.node)
            && link.id.generation == binding.link_generation
        {
            self.actions.push_back(link.send(create_body(session.id)));
        }
    }

    fn add_retry_credits(&mut self, credits: u32) {
        self.retry_credits = (self.retry_credits + credits).min(MAX_RETRY_CREDITS);
    }
}
