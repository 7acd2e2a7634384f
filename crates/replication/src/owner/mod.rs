//! The writers of one node.
//!
//! A compute node runs an owner for the placement groups, and a log node runs one for the cell
//! map. First open, failover and handoff all end in the same [`Writer::start`].

mod claims;
mod detector;
mod fetcher;
mod gateways;
mod gray_zone;
mod health;
mod leases;
mod links;
mod reach;
mod stability;
mod succession;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::heartbeat::{Heartbeat, LogHeartbeat};
use celldb_protocol::log::{LogBody, LogMessage};
use celldb_protocol::map::Role;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{BootId, CellMap, DatabaseId, Epoch, GroupId, Lsn, NodeId, PageNumber};

pub(crate) use self::detector::{FailureDetector, count_zone_timeout_ticks};
use self::fetcher::Fetcher;
use self::gateways::GatewayContacts;
pub(crate) use self::health::HealthView;
use self::links::LinkMonitor;
use self::succession::{Succession, is_eligible};
use crate::time::{RETRY_TICKS, Tick, count_ticks};
use crate::{Message, Outbox, Writer};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OwnerEvent {
    /// The group's writer has committed its marker.
    Acquired(GroupId, Epoch),
    /// A serving writer is gone. The outcome of its uncommitted records is unknown, and its
    /// fetches never complete.
    Lost(GroupId),
    Fetched(FetchId, FetchedPages),
}

#[derive(Debug)]
pub struct Owner {
    node: NodeId,
    boot: BootId,
    failure_timeout: Tick,
    map: Arc<CellMap>,
    /// The groups whose succession order contains this node.
    eligible_groups: Vec<GroupId>,
    /// Those of them that no other node serves well, so that a tick need not visit the rest. `None`
    /// after a change of the map.
    candidate_groups: Option<Vec<GroupId>>,
    is_available: bool,
    misses_clients: bool,
    writers: BTreeMap<GroupId, Writer>,
    /// The highest epoch that this process has used or been fenced by, per group.
    highest_epochs: BTreeMap<GroupId, Epoch>,
    health: HealthView,
    gateways: GatewayContacts,
    links: LinkMonitor,
    non_voting_members: BTreeMap<GroupId, BTreeSet<NodeId>>,
    succession: Succession,
    fetcher: Fetcher,
    fetch_count: u64,
    events: Vec<OwnerEvent>,
    /// The messages with which removed writers give up their read leases.
    lease_releases: Outbox,
    now: Tick,
}

impl Owner {
    pub fn new(node: NodeId, boot: BootId, failure_timeout: Tick, map: Arc<CellMap>) -> Self {
        let mut owner = Self {
            node,
            boot,
            failure_timeout,
            map: Arc::default(),
            eligible_groups: Vec::new(),
            candidate_groups: None,
            is_available: true,
            misses_clients: false,
            writers: BTreeMap::new(),
            highest_epochs: BTreeMap::new(),
            health: HealthView::new(failure_timeout),
            gateways: GatewayContacts::default(),
            links: LinkMonitor::new(failure_timeout),
            non_voting_members: BTreeMap::new(),
            succession: Succession::new(node),
            fetcher: Fetcher::default(),
            fetch_count: 0,
            events: Vec::new(),
            lease_releases: Outbox::default(),
            now: 0,
        };
        owner.update_map(map);
        owner
    }

    /// Returns whether every group has as many current page replicas as its truncation needs.
    pub fn are_all_pages_current(&self) -> bool {
        self.map
            .groups
            .keys()
            .all(|group| self.health.count_current_copies(*group) >= celldb_protocol::ZONE_COUNT)
    }

    pub fn get_map(&self) -> &Arc<CellMap> {
        &self.map
    }

    /// Adopts `map` if it is newer, and drops the writers of earlier generations.
    pub fn update_map(&mut self, map: Arc<CellMap>) {
        if map.version <= self.map.version {
            return;
        }
        self.fetcher.zone = map.nodes.get(&self.node).map(|entry| entry.zone);
        self.links.set_log_nodes(map.list_nodes(Role::Log), self.now);
        let eligible =
            map.groups.iter().filter(|(_, placement)| placement.succession.contains(&self.node));
        self.eligible_groups = eligible.map(|(group, _)| *group).collect();
        self.candidate_groups = None;
        for (group, placement) in &map.groups {
            if self.map.groups.get(group).is_some_and(|old| old.generation < placement.generation) {
                self.succession.forget_handoff(*group);
            }
            self.drive_writer(*group, |writer| {
                writer.observe_epoch(Epoch::from_generation(placement.generation));
                writer.update_placement(placement);
            });
        }
        self.map = map;
    }

    /// Returns whether some gateway has recently reported that it hears this node.
    pub fn is_reachable(&self) -> bool {
        self.gateways.has_contact_within(2 * self.failure_timeout, self.now)
    }

    /// Iterates over the gateways that fell silent together with their zone.
    pub fn list_dark_gateways(&self) -> impl Iterator<Item = NodeId> {
        self.gateways.list_dark_nodes(&self.health.detector)
    }

    /// An unavailable node claims nothing and starts no takeover, so that its groups move.
    pub fn set_available(&mut self, is_available: bool) {
        self.is_available = is_available;
    }

    /// A node that misses its clients is not well connected, so it yields its groups to one that is.
    pub(crate) fn set_misses_clients(&mut self, misses_clients: bool) {
        self.misses_clients = misses_clients;
    }

    /// While `is_starved`, the node preempts no owner. It still takes over groups without a claim.
    pub fn set_starved(&mut self, is_starved: bool) {
        self.succession.is_starved = is_starved;
    }

    /// Returns the writer of `group` if it is serving.
    pub fn get_writer(&mut self, group: GroupId) -> Option<&mut Writer> {
        self.writers.get_mut(&group).filter(|writer| writer.is_serving())
    }

    pub fn list_writers(&self) -> impl Iterator<Item = (GroupId, &Writer)> {
        self.writers
            .iter()
            .filter(|(_, writer)| writer.is_serving())
            .map(|(group, writer)| (*group, writer))
    }

    pub fn take_events(&mut self) -> Vec<OwnerEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn handle_message(&mut self, sender: NodeId, message: Message, outbox: &mut Outbox) {
        match message {
            Message::Log(LogMessage { group, body: LogBody::Handoff { epoch } }) => {
                self.accept_handoff(sender, group, epoch, outbox)
            }
            // A caller that has transactions to finish answers this message itself.
            Message::Log(LogMessage { group, body: LogBody::AnnounceChange { epoch } }) => {
                outbox.send_log(sender, group, LogBody::ReadyForChange { epoch })
            }
            Message::Log(LogMessage { group, body: LogBody::Probe { sent_at } }) => {
                outbox.send_log(sender, group, LogBody::ProbeReply { sent_at, flush_ms: 0 })
            }
            Message::Log(LogMessage {
                body: LogBody::ProbeReply { sent_at, flush_ms }, ..
            }) => {
                let flush_ticks = count_ticks(Duration::from_millis(flush_ms.into()));
                self.links.record_reply(sender, sent_at, flush_ticks, self.now)
            }
            Message::Log(LogMessage { group, body }) => {
                self.drive_writer(group, |writer| writer.handle_reply(sender, body, outbox))
            }
            Message::Heartbeat(Heartbeat::Log(heartbeat)) => {
                self.handle_heartbeat(sender, heartbeat)
            }
            Message::Heartbeat(Heartbeat::Gateway(heartbeat))
                if heartbeat.reachable_nodes.contains(&self.node) =>
            {
                self.gateways.record_contact(sender, self.now)
            }
            Message::Transfer(TransferMessage::FetchReply { id, pages }) => {
                let pages = self.fetcher.handle_reply(sender, id, pages, &self.writers, self.now);
                self.events.extend(pages.map(|pages| OwnerEvent::Fetched(id, pages)));
            }
            _ => {}
        }
    }

    /// Sends one round for every group that has records or barrier requests.
    pub fn flush(&mut self, outbox: &mut Outbox) {
        self.writers.values_mut().for_each(|writer| writer.flush(outbox));
    }

    pub fn tick(&mut self, outbox: &mut Outbox) {
        self.now += 1;
        self.health.update(&self.map, self.now);
        for log_node in self.links.list_dark_nodes(&self.health.detector) {
            self.writers.values_mut().for_each(|writer| writer.suspect_replica(log_node));
        }
        self.gateways.update(&self.map, self.now);
        self.writers.values_mut().for_each(|writer| writer.tick(outbox));
        if self.now.is_multiple_of(RETRY_TICKS) {
            self.writers.values_mut().for_each(|writer| writer.send_keepalive(outbox));
            self.links.update_scores(self.now);
            self.links.send_probes(self.now, outbox);
            self.non_voting_members = self.health.list_non_voting_members(&self.map);
        }
        self.fetcher.tick(&self.writers, self.now, outbox);
        self.start_due_takeovers(outbox);
    }

    fn start_due_takeovers(&mut self, outbox: &mut Outbox) {
        let is_outdated = self.health.take_change_flag();
        let groups = self.candidate_groups.take().filter(|_| !is_outdated).unwrap_or_else(|| {
            self.succession.select_candidates(&self.eligible_groups, &self.map, &self.health)
        });
        for &group in &groups {
            if self.can_start_writer(group)
                && self.succession.should_take_over(
                    group,
                    self.is_well_connected(group),
                    &self.map,
                    &self.health,
                    self.now,
                )
            {
                self.start_writer(group, outbox);
            }
        }
        self.candidate_groups = Some(groups);
    }

    /// Starts a fetch that ends in [`OwnerEvent::Fetched`], with each page as of the commit LSN or
    /// later if `min_lsn` is higher. Returns `None` if the group is not being served.
    pub fn fetch_pages(
        &mut self,
        group: GroupId,
        database: DatabaseId,
        page_numbers: Vec<PageNumber>,
        min_lsn: Lsn,
        outbox: &mut Outbox,
    ) -> Option<FetchId> {
        let writer = self.writers.get(&group).filter(|writer| writer.is_serving())?;
        self.fetch_count += 1;
        let id = FetchId { boot: self.boot, sequence: self.fetch_count };
        let min_lsn = min_lsn.clamp(writer.get_marker_lsn(), writer.get_commit_lsn());
        let request =
            Fetch { id, group, epoch: writer.get_epoch(), database, page_numbers, min_lsn };
        self.fetcher.start(request, writer, self.now, outbox);
        Some(id)
    }

    /// Stops repeating a fetch, if it has not ended yet.
    pub fn cancel_fetch(&mut self, id: FetchId) {
        self.fetcher.cancel_fetch(id);
    }

    /// Iterates over the served groups that a node earlier in their succession order should get.
    pub fn list_due_handoffs(&self) -> impl Iterator<Item = GroupId> {
        self.list_writers()
            .map(|(group, _)| group)
            .filter(|group| self.find_successor(*group).is_some())
    }

    /// Returns whether most log nodes report this node as slow, which makes all its handoffs due.
    pub fn is_slow(&self) -> bool {
        self.succession.is_slow(&self.health)
    }

    /// Gives `group` up and asks its successor to take over at once. Returns false, and does
    /// nothing, if the handoff is no longer due.
    pub fn hand_off(&mut self, group: GroupId, outbox: &mut Outbox) -> bool {
        self.find_successor(group)
            .is_some_and(|successor| self.hand_off_to(group, successor, outbox))
    }

    /// Gives `group` up and asks `successor` to take over at once. Returns false, and does nothing,
    /// if the group is not being served or `successor` could not serve it.
    pub fn hand_off_to(&mut self, group: GroupId, successor: NodeId, outbox: &mut Outbox) -> bool {
        let epoch = self.get_writer(group).map(|writer| writer.get_epoch());
        let Some(epoch) = epoch.filter(|_| {
            is_eligible(successor, &self.health, self.now)
                && self.health.can_serve(successor, &self.map.groups[&group])
        }) else {
            return false;
        };
        tracing::info!(%group, %successor, "handing off");
        self.remove_writer(group, true);
        self.send_lease_releases(outbox);
        self.succession.record_handoff(group, self.now);
        outbox.send_log(successor, group, LogBody::Handoff { epoch });
        true
    }

    /// Returns false during the pause that follows a handoff that did not last.
    pub fn is_handoff_allowed(&self) -> bool {
        self.succession.is_handoff_allowed(self.now)
    }

    /// Returns whether `node` is drained, and no other zone's outage suspends that.
    pub fn is_drained(&self, node: NodeId) -> bool {
        self.health.is_drained(node, &self.map)
    }

    /// Returns the other compute nodes that are not drained and have been healthy for some time.
    pub fn list_eligible_peers(&self) -> Vec<NodeId> {
        let peers = self.map.list_nodes(Role::Compute).filter(|node| *node != self.node);
        peers
            .filter(|node| !self.is_drained(*node) && is_eligible(*node, &self.health, self.now))
            .collect()
    }

    /// Sets, per group, the nodes that go before its succession order if it becomes vacant.
    pub fn set_preferred_owners(&mut self, preferred_owners: BTreeMap<GroupId, [NodeId; 2]>) {
        self.succession.preferred_owners = preferred_owners;
    }

    /// Returns the bytes per second that each database of `group` may write, if space is scarce.
    pub fn find_write_rate_limit(&self, group: GroupId) -> Option<u64> {
        self.health.find_write_rate_limit(self.map.groups.get(&group)?)
    }

    /// Returns the capacity of the logs of `group`, if an outage needs their remaining space.
    pub fn find_scarce_capacity(&self, group: GroupId) -> Option<u64> {
        self.health.find_scarce_capacity(self.map.groups.get(&group)?)
    }

    pub(crate) fn get_health(&self) -> &HealthView {
        &self.health
    }

    /// Takes `group` from its owner, however well that does. Returns false, and does nothing, if this
    /// node could not serve it.
    pub(crate) fn preempt_owner(&mut self, group: GroupId, outbox: &mut Outbox) -> bool {
        let can_serve = self.eligible_groups.contains(&group)
            && self.can_start_writer(group)
            && self.is_well_connected(group);
        if can_serve {
            self.start_writer(group, outbox);
        }
        can_serve
    }

    /// Returns the first eligible node that precedes this one in the succession order of `group`.
    pub fn find_successor(&self, group: GroupId) -> Option<NodeId> {
        self.succession.find_successor(
            self.map.groups.get(&group)?,
            &self.map,
            &self.health,
            self.now,
        )
    }

    fn accept_handoff(
        &mut self,
        sender: NodeId,
        group: GroupId,
        epoch: Epoch,
        outbox: &mut Outbox,
    ) {
        let is_current = self.eligible_groups.contains(&group) && {
            let placement = &self.map.groups[&group];
            placement.generation == epoch.generation
                && placement.target.is_none()
                && self.find_highest_epoch(group) <= epoch
        };
        if is_current && self.can_start_writer(group) {
            self.highest_epochs.insert(group, epoch);
            if self.health.get_healthy_since(sender).is_some() {
                self.succession.forget_handoff(group);
            }
            self.start_writer(group, outbox);
        }
    }

    fn handle_heartbeat(&mut self, log_node: NodeId, heartbeat: LogHeartbeat) {
        for report in &heartbeat.replicas {
            self.drive_writer(report.group, |writer| writer.observe_epoch(report.promised));
        }
        self.health.record_heartbeat(log_node, heartbeat, self.now);
    }

    /// A known epoch of a later generation means that the map is out of date.
    fn can_start_writer(&self, group: GroupId) -> bool {
        self.is_available
            && !self.map.unstarted_groups.contains(&group)
            && !self.writers.contains_key(&group)
            && self
                .highest_epochs
                .get(&group)
                .is_none_or(|epoch| epoch.generation <= self.map.groups[&group].generation)
    }

    fn start_writer(&mut self, group: GroupId, outbox: &mut Outbox) {
        let placement = &self.map.groups[&group];
        let counter = self.find_highest_epoch(group).counter + 1;
        let epoch =
            Epoch { generation: placement.generation, counter, node: self.node, boot: self.boot };
        tracing::debug!(%group, %epoch, "starting takeover");
        self.highest_epochs.insert(group, epoch);
        self.succession.record_takeover(group, self.now);
        self.writers.insert(group, Writer::start(group, epoch, placement, outbox));
    }

    fn find_highest_epoch(&self, group: GroupId) -> Epoch {
        let reported_epochs =
            self.health.list_reports(group, &self.map.groups[&group]).map(|report| report.promised);
        reported_epochs.chain(self.highest_epochs.get(&group).copied()).max().unwrap_or_default()
    }

    /// Runs `action` on the group's writer, if any, and turns its change of state into an event.
    fn drive_writer(&mut self, group: GroupId, action: impl FnOnce(&mut Writer)) {
        let Some(writer) = self.writers.get_mut(&group) else { return };
        let was_serving = writer.is_serving();
        action(writer);
        if let Some(fencing_epoch) = writer.get_fencing_epoch() {
            tracing::info!(%group, epoch = %writer.get_epoch(), %fencing_epoch, "fenced");
            // A repair has the next generation, and starts the one after it when it ends. In both
            // cases, no other node has taken over.
            let repair_generation = writer.get_epoch().generation + 1;
            if fencing_epoch.generation != repair_generation
                && fencing_epoch != Epoch::from_generation(repair_generation + 1)
            {
                self.succession.record_release(group, self.now);
            }
            if fencing_epoch.generation == writer.get_epoch().generation && !was_serving {
                self.succession.record_interruption(group, self.now);
            }
            self.highest_epochs.insert(group, fencing_epoch);
            self.remove_writer(group, was_serving);
        } else if writer.is_serving() && !was_serving {
            tracing::info!(%group, epoch = %writer.get_epoch(), marker_lsn = %writer.get_marker_lsn(), "took over");
            self.events.push(OwnerEvent::Acquired(group, writer.get_epoch()));
        }
    }

    fn remove_writer(&mut self, group: GroupId, was_serving: bool) {
        if let Some(writer) = self.writers.remove(&group) {
            writer.release_lease(&mut self.lease_releases);
        }
        self.fetcher.cancel_group(group);
        self.events.extend(was_serving.then_some(OwnerEvent::Lost(group)));
    }
}
