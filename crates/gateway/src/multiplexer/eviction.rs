//! The part of the multiplexer that ends sessions without waiting for their next request.

use bytes::Bytes;
use celldb_protocol::heartbeat::{HEARTBEAT_INTERVAL, get_zone_timeout};
use celldb_protocol::session::{HOLD_TIMEOUT, SessionId, count_ticks};
use celldb_protocol::{GroupId, NodeId};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Multiplexer;
use super::link::Link;
use super::session::{Binding, Hold, Session};

/// Compute nodes that were paused together may resume this many ticks apart.
const RESUMPTION_TICK_COUNT: u64 = 2;

impl Multiplexer {
    /// Returns the groups whose clients must use another gateway.
    pub fn list_cut_off_groups(&self) -> Vec<GroupId> {
        self.reachability.list_cut_off_groups()
    }

    /// Fails with 57P03, on which drivers try their next host, if `group` is cut off.
    pub fn check_reachability(&self, group: GroupId) -> SqlResult<()> {
        if self.reachability.is_cut_off(group) { Err(create_cut_off_error()) } else { Ok(()) }
    }

    pub(super) fn end_cut_off_sessions(&mut self) {
        let groups = self.list_cut_off_groups();
        if groups.is_empty() {
            return;
        }
        let is_cut_off = |session: &&Session| {
            session.hold != Some(Hold::Moved) && groups.binary_search(&session.group).is_ok()
        };
        let mut ids: Vec<_> =
            self.sessions.values().filter(is_cut_off).map(|session| session.id.session).collect();
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.evict_session(id, create_cut_off_error()));
    }

    /// Ends a session that another gateway can serve. A proxy gets no `error`, and so resumes it there.
    pub(super) fn evict_session(&mut self, id: SessionId, error: SqlError) {
        match self.sessions.get(&id).is_some_and(Session::is_proxied) {
            true => self.deliver_fatal_error(id, Bytes::new()),
            false => self.abort_session(id, error),
        }
    }

    /// An idle holder of advisory locks acts on them without sending anything, so it must learn at
    /// once that they are gone. A session with a request learns it from the next owner.
    pub(super) fn end_sessions_with_lost_locks(&mut self) {
        if !self.lock_holders.is_empty() && self.is_cell_silent() {
            self.silent_cell_tick = Some(self.tick_count);
        }
        let has_lost_locks = |id: &SessionId| {
            let session = &self.sessions[id];
            session.request.is_none()
                && !session.binding.is_some_and(|binding| self.is_current(session.group, binding))
        };
        let ids: Vec<_> = self.lock_holders.iter().copied().filter(has_lost_locks).collect();
        ids.into_iter().for_each(|id| self.abort_session(id, create_lost_locks_error()));
    }

    /// Returns whether no gateway of the cell hears any compute node, so that no client gets a lock.
    fn is_cell_silent(&self) -> bool {
        let peers = &self.options.peer_gateways;
        !peers.is_empty()
            && !self.links.values().any(Link::has_recent_reply)
            && (peers.keys())
                .all(|peer| self.offers.get(peer).is_some_and(|offer| offer.has_only_silent_links))
    }

    /// Returns whether `owner` fell silent with all compute nodes, so that its next message tells
    /// whether it still has the locks.
    fn may_be_paused(&self, owner: NodeId) -> bool {
        self.silent_cell_tick.is_some_and(|tick| self.tick_count - tick <= RESUMPTION_TICK_COUNT)
            && self.offers.values().all(|offer| !offer.compute_nodes.contains(&owner))
    }

    /// A silent link does not count, because the owner releases its locks after the same timeout.
    /// That is the zone timeout, if the other zones may take this one for dark.
    fn is_current(&self, group: GroupId, binding: Binding) -> bool {
        let zone_tick_count =
            count_ticks(get_zone_timeout(HEARTBEAT_INTERVAL * self.options.silence_tick_count));
        let is_isolated = self.reachability.is_isolated_for(zone_tick_count);
        let is_open = |link: &Link| match self.may_be_paused(binding.epoch.node) {
            true => !link.is_silent_for(count_ticks(HOLD_TIMEOUT)),
            false => link.is_live() && !(is_isolated && link.is_silent_for(zone_tick_count)),
        };
        self.routes.get(&group).is_some_and(|route| route.owner.epoch == binding.epoch)
            && (self.links.get(&binding.epoch.node))
                .is_some_and(|link| is_open(link) && link.id.generation == binding.link_generation)
    }
}

pub(super) fn create_lost_locks_error() -> SqlError {
    sql_error!(
        CONNECTION_FAILURE,
        "the session has lost its advisory locks, channels or temporary objects in a takeover"
    )
}

fn create_cut_off_error() -> SqlError {
    sql_error!(CANNOT_CONNECT_NOW, "this gateway is cut off from the owner of the database")
        .with_hint("Connect to a gateway in another zone.")
}
