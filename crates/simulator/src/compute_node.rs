//! A compute node: the real [`Owner`], under a minimal engine with a page cache and an output gate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::heartbeat::Heartbeat;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::page::{FetchedPages, get_page_lsn};
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{BootId, DatabaseId, GroupId, Lsn, NodeId, PageNumber, Round};
use celldb_replication::{
    CLOCK_REPORT_PERIOD, Capacity, Message, Outbox, Owner, OwnerEvent, Tick, witness_disk_clock,
};
use rand::Rng;

use crate::cell::Environment;
use crate::database::{Access, DatabaseHistory, Outcome, StateId, get_group};
use crate::network::Inbox;
use crate::session_server::SessionServer;
use crate::{Ticket, Violation};

const HEARTBEAT_TICKS: Tick = 10;
const HANDOFF_TICKS: Tick = 25;
/// Like `MapSubscription`, which asks the log nodes in turn, every 50 ms.
const MAP_POLL_TICKS: Tick = HEARTBEAT_TICKS / 2;
const MAX_QUEUED_REQUEST_COUNT: usize = 8;

pub(crate) struct Request {
    pub ticket: Ticket,
    pub database: DatabaseId,
    pub access: Access,
    /// The state that was visible when the client sent the request.
    pub min_state: StateId,
}

/// A result at the output gate.
struct Response {
    request: Request,
    state: StateId,
    lsn: Lsn,
    round: Round,
}

/// Requests run one at a time, so no page changes while it is being fetched.
#[derive(Default)]
struct OpenDatabase {
    /// `None` until page 0 has been fetched.
    state: Option<StateId>,
    /// The last LSN that this epoch has appended for the database.
    last_lsn: Lsn,
    cached_pages: BTreeSet<PageNumber>,
    fetch: Option<(FetchId, Vec<PageNumber>)>,
    /// With the round that confirms the epoch at the arrival of each.
    requests: VecDeque<(Request, Round)>,
    responses: Vec<Response>,
}

pub(crate) struct ComputeProcess {
    node: NodeId,
    pub owner: Owner,
    databases: BTreeMap<DatabaseId, OpenDatabase>,
    pub new_requests: Vec<Request>,
    /// The results of the fetches that an external engine has started.
    pub external_fetches: BTreeMap<FetchId, FetchedPages>,
    pub outbox: Outbox,
    sessions: SessionServer,
    pub clocks: DiskClocks,
    now: Tick,
}

impl ComputeProcess {
    pub fn start(
        node: NodeId,
        clocks: DiskClocks,
        environment: &mut Environment,
    ) -> ComputeProcess {
        let boot = BootId(environment.random.random());
        let failure_timeout = environment.options.failure_timeout_ticks;
        ComputeProcess {
            node,
            owner: Owner::new(node, boot, failure_timeout, Arc::default()),
            databases: BTreeMap::new(),
            new_requests: Vec::new(),
            external_fetches: BTreeMap::new(),
            outbox: Outbox::default(),
            sessions: SessionServer::default(),
            clocks,
            now: 0,
        }
    }

    pub fn is_page_cached(&self, database: DatabaseId, page_number: PageNumber) -> bool {
        self.databases.get(&database).is_some_and(|state| state.cached_pages.contains(&page_number))
    }

    /// Accepts new requests before it reads old replies, as a node that was paused may.
    pub fn run_step(
        &mut self,
        inbox: &mut Inbox,
        tick_count: Tick,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        for (sender, message) in inbox.session_messages.drain(..) {
            let request =
                self.sessions.handle_message(self.node, sender, message, &self.owner, environment);
            self.new_requests.extend(request);
        }
        for request in std::mem::take(&mut self.new_requests) {
            self.accept_request(request, environment);
        }
        for (sender, message) in inbox.messages.drain(..) {
            if let Message::Heartbeat(heartbeat) = &message
                && let Some(reply) = witness_disk_clock(&mut self.clocks, sender, heartbeat)
            {
                self.outbox.messages.push((sender, Message::Heartbeat(reply)));
            }
            match message {
                Message::Map(MapMessage::Map(map)) => self.owner.update_map(map),
                Message::Heartbeat(Heartbeat::Probe(sent_at)) => {
                    let reply = Message::Heartbeat(Heartbeat::ProbeReply(sent_at));
                    self.outbox.messages.push((sender, reply));
                }
                message => self.owner.handle_message(sender, message, &mut self.outbox),
            }
            self.handle_events(environment)?;
            self.release_responses(environment)?;
        }
        for _ in 0..tick_count {
            self.tick(environment);
            self.handle_events(environment)?;
        }
        for (database, open_database) in &mut self.databases {
            while open_database.execute_request(
                *database,
                &mut self.owner,
                &mut self.outbox,
                environment,
            ) {}
        }
        self.release_responses(environment)?;
        self.sessions.send_replies(environment);
        self.owner.flush(&mut self.outbox);
        environment.send_messages(self.node, &mut self.outbox.messages)
    }

    fn tick(&mut self, environment: &mut Environment) {
        self.now += 1;
        self.owner.set_available(self.owner.is_reachable() || !environment.options.has_gateways);
        self.owner.tick(&mut self.outbox);
        if environment.options.lease_nodes.contains(&self.node) {
            self.owner.renew_leases(environment.read_clock(), &mut self.outbox);
        }
        if self.now.is_multiple_of(HEARTBEAT_TICKS) {
            let heartbeat = Message::Heartbeat(Heartbeat::Owner(self.owner.build_heartbeat()));
            let recipients = [Role::Log, Role::Gateway]
                .into_iter()
                .flat_map(|role| environment.initial_map.list_nodes(role));
            self.outbox.messages.extend(recipients.map(|node| (node, heartbeat.clone())));
        }
        if self.now.is_multiple_of(CLOCK_REPORT_PERIOD * HEARTBEAT_TICKS) {
            let report = Message::Heartbeat(Heartbeat::DiskClocks(self.clocks.clone()));
            let log_nodes = environment.initial_map.list_nodes(Role::Log);
            self.outbox.messages.extend(log_nodes.map(|node| (node, report.clone())));
        }
        if self.now.is_multiple_of(MAP_POLL_TICKS) {
            let log_nodes = Vec::from_iter(environment.initial_map.list_nodes(Role::Log));
            let log_node = log_nodes[(self.now / MAP_POLL_TICKS) as usize % log_nodes.len()];
            let request = MapMessage::GetMap { known_version: self.owner.get_map().version };
            self.outbox.messages.push((log_node, Message::Map(request)));
        }
        if self.now.is_multiple_of(HANDOFF_TICKS)
            && let Some(group) = { self.owner.list_due_handoffs().next() }
        {
            self.owner.hand_off(group, &mut self.outbox);
            environment.checker.count_event("handoffs");
        }
    }

    fn accept_request(&mut self, request: Request, environment: &mut Environment) {
        if let Some(writer) = self.owner.get_writer(get_group(request.database))
            && let database = self.databases.entry(request.database).or_default()
            && database.requests.len() + database.responses.len() < MAX_QUEUED_REQUEST_COUNT
        {
            if request.access == Access::Scan {
                let history = &environment.checker.databases[&request.database];
                database.evict_pages(history, writer.get_commit_lsn());
            }
            let round = writer.get_leased_round(environment.read_clock());
            if round == Round(0) {
                environment.checker.count_event("requests under a lease");
            }
            database.requests.push_back((request, round));
        } else {
            environment.checker.outcomes[request.ticket.0] = Some(Outcome::Fenced);
        }
    }

    fn handle_events(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        for event in self.owner.take_events() {
            match event {
                OwnerEvent::Acquired(..) => environment.checker.count_event("takeovers"),
                OwnerEvent::Lost(group) => self.close_databases(group, environment),
                OwnerEvent::Fetched(id, pages) => self.finish_fetch(id, &pages, environment)?,
            }
        }
        Ok(())
    }

    fn close_databases(&mut self, group: GroupId, environment: &mut Environment) {
        for (_, database) in self.databases.extract_if(.., |id, _| get_group(*id) == group) {
            let requests = database.requests.into_iter().map(|(request, _)| request);
            for request in
                requests.chain(database.responses.into_iter().map(|response| response.request))
            {
                environment.checker.outcomes[request.ticket.0] = Some(Outcome::Fenced);
            }
        }
    }

    /// Compares the fetched pages with those of the database's state, byte for byte.
    fn finish_fetch(
        &mut self,
        id: FetchId,
        fetched: &FetchedPages,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        for (&database, open_database) in &mut self.databases {
            let Some((_, page_numbers)) = open_database.fetch.take_if(|fetch| fetch.0 == id) else {
                continue;
            };
            environment.checker.count_event("fetches");
            let history = &environment.checker.databases[&database];
            open_database.state =
                open_database.state.or_else(|| history.find_state(fetched.pages[0].as_ref()));
            let expected_pages = open_database.state.map(|state| history.get_pages(state));
            for (page_number, page) in page_numbers.into_iter().zip(&fetched.pages) {
                if expected_pages
                    .is_none_or(|pages| pages.get(page_number as usize) != page.as_ref())
                {
                    return Err(Violation::WrongPage { node: self.node, database, page_number });
                }
                open_database.cached_pages.insert(page_number);
            }
            return Ok(());
        }
        self.external_fetches.insert(id, fetched.clone());
        Ok(())
    }

    fn release_responses(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let checker = &mut environment.checker;
        for (&database, open_database) in &mut self.databases {
            if open_database.responses.is_empty() {
                continue;
            }
            let group = get_group(database);
            let writer = self.owner.get_writer(group).expect("an open database has a writer");
            let is_confirmed =
                |response: &mut Response| writer.has_confirmed(response.lsn, response.round);
            for Response { request, state, .. } in
                open_database.responses.extract_if(.., is_confirmed)
            {
                checker.observe_commit(group, writer.get_epoch(), writer.get_commit_lsn())?;
                let history = checker.databases.get_mut(&database).expect("the database exists");
                checker.outcomes[request.ticket.0] =
                    Some(history.observe_result(request.min_state, state)?);
                checker.count_event("completed requests");
            }
        }
        Ok(())
    }
}

impl OpenDatabase {
    /// Executes the first request, or starts the fetch that it needs. Returns whether it executed.
    fn execute_request(
        &mut self,
        database: DatabaseId,
        owner: &mut Owner,
        outbox: &mut Outbox,
        environment: &mut Environment,
    ) -> bool {
        let Some(access) = self.requests.front().map(|(request, _)| request.access) else {
            return false;
        };
        if self.fetch.is_some() {
            return false;
        }
        let group = get_group(database);
        let history =
            environment.checker.databases.get_mut(&database).expect("the database exists");
        let page_count = self.state.map(|state| history.get_pages(state).len() as u32);
        let page_numbers = list_accessed_pages(access, page_count);
        let is_missing = |number: &PageNumber| {
            page_count.is_none_or(|count| *number < count) && !self.cached_pages.contains(number)
        };
        let missing_pages: Vec<_> = page_numbers.iter().copied().filter(is_missing).collect();
        let Some(mut state) = self.state.filter(|_| missing_pages.is_empty()) else {
            let min_lsn =
                missing_pages.iter().map(|number| self.get_page_lsn(history, *number)).max();
            let id = owner.fetch_pages(
                group,
                database,
                missing_pages.clone(),
                min_lsn.unwrap_or_default(),
                outbox,
            );
            self.fetch = id.map(|id| (id, missing_pages));
            return false;
        };

        let writer = owner.get_writer(group).expect("an open database has a writer");
        if let Access::Write(_) | Access::LargeWrite(_) = access {
            if writer.get_capacity() != Capacity::Available {
                return false;
            }
            let is_large = matches!(access, Access::LargeWrite(_));
            let (lsn, random) = (writer.get_next_lsn(), &mut environment.random);
            let payload;
            (state, payload) = history.add_write(state, &page_numbers, lsn, is_large, random);
            (self.state, self.last_lsn) = (Some(state), writer.append(payload));
            self.cached_pages.extend(page_numbers);
        }
        let Some((request, round)) = self.requests.pop_front() else { return false };
        writer.request_round(round);
        self.responses.push(Response { request, state, lsn: self.last_lsn, round });
        if environment.random.random_bool(0.3) {
            self.evict_pages(history, writer.get_commit_lsn());
        }
        true
    }

    /// A page stays pinned until its last change is committed.
    fn evict_pages(&mut self, history: &DatabaseHistory, commit_lsn: Lsn) {
        let mut cached_pages = std::mem::take(&mut self.cached_pages);
        cached_pages.retain(|number| self.get_page_lsn(history, *number) > commit_lsn);
        self.cached_pages = cached_pages;
    }

    fn get_page_lsn(&self, history: &DatabaseHistory, page_number: PageNumber) -> Lsn {
        let page = self.state.and_then(|state| history.get_pages(state).get(page_number as usize));
        page.and_then(|page| page.as_array()).map_or(Lsn::ZERO, get_page_lsn)
    }
}

fn list_accessed_pages(access: Access, page_count: Option<u32>) -> Vec<PageNumber> {
    match (access, page_count) {
        (_, None) => vec![0],
        (Access::Scan, Some(count)) => (0..count).collect(),
        (Access::Read(page) | Access::Write(page) | Access::LargeWrite(page), Some(count)) => {
            let mut page_numbers = vec![0, page.min(count)];
            page_numbers.dedup();
            page_numbers
        }
    }
}
