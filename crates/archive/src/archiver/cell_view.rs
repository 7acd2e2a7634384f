//! Polls the log nodes for the cell map and the state of every replica, once for all writers.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::history::EpochSpan;
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::map_service::{MapMessage, ReplicaStatus};
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_transport::{Channel, Event, Network, Receiver, Sender};
use jiff::Timestamp;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout_at};

use super::NodeClock;
use super::clock::{CellClock, ClockReading};
use super::peer_client::{compute_majority, list_voters};

/// How long a poll waits for the other nodes once most have replied, as they may be dark.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// The replies of a poll that took longer, as through a pause of the process, are too old.
const MAX_POLL_DURATION: Duration = Duration::from_secs(2);
/// A read quorum.
pub(super) const MIN_REPLICA_COUNT: usize = 3;

/// The replicas of one group that have answered.
pub(super) type Replicas = [(NodeId, ReplicaStatus)];

pub(super) struct CellView {
    start_time: Instant,
    /// No earlier than `map` and `replicas`.
    pub time: Timestamp,
    clock: ClockReading,
    /// The newest map that any of the nodes had.
    pub map: Arc<CellMap>,
    replicas: ReplicasByGroup,
}

type ReplicasByGroup = BTreeMap<GroupId, Vec<(NodeId, ReplicaStatus)>>;

pub(super) struct CellObserver {
    pub clock: CellClock,
    views: watch::Sender<Option<Rc<CellView>>>,
    poll_request: Notify,
}

/// Receives the views whose polls began after the subscription.
pub(super) struct ViewSubscription {
    views: watch::Receiver<Option<Rc<CellView>>>,
    start_time: Instant,
}

struct MapChannel(Sender<MapMessage>, Receiver<MapMessage>);

impl CellView {
    /// Returns the groups that hold databases.
    pub fn list_groups(&self) -> impl Iterator<Item = (GroupId, &GroupPlacement)> {
        let groups = self.map.groups.iter().map(|(&group, placement)| (group, placement));
        groups.filter(|&(group, _)| group != GroupId::MAP)
    }

    /// Returns the replicas in the order in which to ask them for records.
    pub fn get_replicas(&self, group: GroupId) -> &Replicas {
        self.replicas.get(&group).map_or(&[], Vec::as_slice)
    }

    /// Returns a time before which `map` has every change.
    pub fn get_start_time(&self) -> Timestamp {
        self.clock.convert_instant(self.start_time)
    }

    /// Returns the end of the records that any replica knows to be committed.
    pub fn find_committed_span(&self, group: GroupId) -> Option<EpochSpan> {
        let replicas = self.get_replicas(group).iter();
        replicas.filter_map(|(_, replica)| replica.committed_span).max_by_key(|span| span.last_lsn)
    }

    fn is_complete(&self) -> bool {
        self.list_groups().all(|(group, _)| {
            let replicas = self.get_replicas(group).iter();
            replicas.filter(|(_, replica)| replica.is_owner_live).count() >= MIN_REPLICA_COUNT
                && self
                    .find_committed_span(group)
                    .is_some_and(|span| span.last_lsn > span.marker_lsn)
        })
    }
}

impl CellObserver {
    pub fn new(network: &Network, node_clock: NodeClock) -> Self {
        let (views, poll_request) = Default::default();
        Self { clock: CellClock::new(network, node_clock), views, poll_request }
    }

    pub fn get_view(&self) -> Option<Rc<CellView>> {
        self.views.borrow().clone()
    }

    /// Also starts the next poll at once.
    pub fn subscribe(&self) -> ViewSubscription {
        self.poll_request.notify_one();
        ViewSubscription { views: self.views.subscribe(), start_time: Instant::now() }
    }

    pub async fn wait_for_map(&self, version: u64) -> Arc<CellMap> {
        loop {
            match self.get_view().filter(|view| view.map.version >= version) {
                Some(view) => return Arc::clone(&view.map),
                None => drop(self.subscribe().wait_for_view().await),
            }
        }
    }

    pub async fn observe_cell(&self, network: &Network, poll_interval: Duration) -> Infallible {
        let (sender, receiver) = network.open_client_channel(Channel::Map);
        let (mut channel, mut timer) = (MapChannel(sender, receiver), interval(poll_interval));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = timer.tick() => {}
                () = self.poll_request.notified() => {}
            }
            let nodes = network.list_peers(Role::Log).into_iter().collect();
            let view = self.poll_nodes(&mut channel, nodes).await;
            // A late reply or a takeover must not cost a group a whole interval.
            if !view.as_ref().is_some_and(CellView::is_complete) {
                timer.reset_after(REPLY_TIMEOUT.min(poll_interval));
            }
            if let Some(view) = view {
                self.views.send_replace(Some(Rc::new(view)));
            }
        }
    }

    /// Returns the newest map, if `map_versions` are those of a majority of its members.
    async fn confirm_map(
        &self,
        channel: &mut MapChannel,
        map_versions: &BTreeMap<NodeId, u64>,
    ) -> Option<Arc<CellMap>> {
        let (&node, &version) = map_versions.iter().max_by_key(|(_, version)| **version)?;
        let map = match self.get_view().filter(|view| view.map.version >= version) {
            Some(view) => Arc::clone(&view.map),
            None => channel.fetch_map(node).await?,
        };
        // A minority may have an old map, whose members know nothing of the present.
        // A restarted node reports version 0 until it has read the map by quorum, whatever it had.
        let has_map = |node: &NodeId| map_versions.get(node).is_some_and(|&version| version > 0);
        let voter_count = list_voters(&map).into_iter().filter(has_map).count();
        (voter_count >= compute_majority(&map)).then_some(map)
    }

    async fn poll_nodes(
        &self,
        channel: &mut MapChannel,
        nodes: BTreeSet<NodeId>,
    ) -> Option<CellView> {
        let start_time = Instant::now();
        let (map_versions, replicas) = channel.fetch_statuses(nodes).await;
        if start_time.elapsed() > MAX_POLL_DURATION {
            return None;
        }
        let map = self.confirm_map(channel, &map_versions).await?;
        let clock = self.clock.read_time(&map).await.ok()?;
        Some(CellView { start_time, time: clock.get_current_time(), clock, map, replicas })
    }
}

impl ViewSubscription {
    /// Returns the newest view that it has not returned yet. It is cancel safe.
    pub async fn wait_for_view(&mut self) -> Rc<CellView> {
        loop {
            self.views.changed().await.expect("the observer outlives its subscriptions");
            let view = self.views.borrow_and_update().clone();
            if let Some(view) = view.filter(|view| view.start_time >= self.start_time) {
                return view;
            }
        }
    }
}

impl MapChannel {
    /// Returns the map version of each of `nodes` that has answered, and their replicas.
    async fn fetch_statuses(
        &mut self,
        nodes: BTreeSet<NodeId>,
    ) -> (BTreeMap<NodeId, u64>, ReplicasByGroup) {
        let (mut map_versions, mut replicas) = (BTreeMap::new(), ReplicasByGroup::new());
        for (node, reply) in self.send_requests(nodes, &MapMessage::GetStatus).await {
            let MapMessage::Status(status) = reply else { continue };
            map_versions.insert(node, status.map_version);
            for replica in status.replicas {
                replicas.entry(replica.group).or_default().push((node, replica));
            }
        }
        // Tail replicas come first, because they serve no page fetches.
        for replicas in replicas.values_mut() {
            remove_doubtful_spans(replicas);
            replicas.sort_by_key(|(_, replica)| {
                (!replica.is_owner_live, replica.applied_lsn.is_some())
            });
        }
        (map_versions, replicas)
    }

    async fn fetch_map(&mut self, node: NodeId) -> Option<Arc<CellMap>> {
        let request = MapMessage::GetMap { known_version: 0 };
        match self.send_requests([node].into(), &request).await.pop()? {
            (_, MapMessage::Map(map)) => Some(map),
            _ => None,
        }
    }

    /// Returns the replies that `nodes` send in time.
    async fn send_requests(
        &mut self,
        mut nodes: BTreeSet<NodeId>,
        request: &MapMessage,
    ) -> Vec<(NodeId, MapMessage)> {
        let (Self(sender, receiver), mut replies) = (self, Vec::new());
        while receiver.try_recv().is_some() {}
        nodes.iter().for_each(|&node| sender.send(node, request));
        let mut deadline = Instant::now() + MAX_POLL_DURATION - REPLY_TIMEOUT;
        while !nodes.is_empty()
            && let Ok(event) = timeout_at(deadline, receiver.recv()).await
        {
            match event {
                Event::Message(node, reply) if nodes.remove(&node) => replies.push((node, reply)),
                Event::Message(..) => {}
                Event::Disconnected(node) => drop(nodes.remove(&node)),
            }
            if replies.len() > nodes.len() {
                deadline = deadline.min(Instant::now() + REPLY_TIMEOUT);
            }
        }
        replies
    }
}

/// A replica that does not vote may have commits that its group has lost (LOG-7). One that has found
/// such a fork is `Incomplete`. The others count only while the group has no voter to ask instead.
fn remove_doubtful_spans(replicas: &mut Replicas) {
    let has_voter = replicas.iter().any(|(_, replica)| replica.state == ReplicaState::Voting);
    for (_, replica) in replicas {
        let is_trusted = match replica.state {
            ReplicaState::Voting => true,
            ReplicaState::Recovering | ReplicaState::Retired => !has_voter,
            ReplicaState::Incomplete => false,
        };
        replica.committed_span.take_if(|_| !is_trusted);
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::log::ReplicaState::{Incomplete, Recovering, Retired, Voting};
    use celldb_protocol::{Epoch, Lsn};

    use super::*;

    fn build_status(state: ReplicaState) -> ReplicaStatus {
        let (epoch, last_lsn) = (Epoch::default(), Lsn(2));
        ReplicaStatus {
            group: GroupId(1),
            state,
            promised: epoch,
            is_owner_live: false,
            owner_progress: None,
            commit_lsn: last_lsn,
            last_lsn,
            committed_span: Some(EpochSpan { epoch, marker_lsn: Lsn(1), last_lsn }),
            truncate_lsn: Lsn::ZERO,
            missing_record_count: 0,
            applied_lsn: None,
            has_current_pages: false,
            page_bytes: 0,
            copy_progress: None,
            damaged_page_count: 0,
            has_unverified_pages: false,
            inventory: None,
        }
    }

    #[test]
    fn ignores_commits_of_replicas_that_may_be_forked() {
        for (states, expected) in [
            ([Voting, Incomplete, Recovering], [true, false, false]),
            ([Voting, Retired, Voting], [true, false, true]),
            ([Retired, Incomplete, Recovering], [true, false, true]),
        ] {
            let mut replicas = states.map(|state| (NodeId(0), build_status(state)));
            remove_doubtful_spans(&mut replicas);
            assert_eq!(replicas.map(|(_, replica)| replica.committed_span.is_some()), expected);
        }
    }
}
