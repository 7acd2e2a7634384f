//! An operator's decision that a cell continues from the disks that it has, although they may lack
//! commits. It needs no control process, and must run on a `LocalSet`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::admin::AdminMessage;
use celldb_protocol::identity::{DirectoryOrigin, IncarnationChange};
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::{LogNodeStatus, MapChange, MapMessage};
use celldb_protocol::{CellIncarnation, NodeId};
use celldb_transport::{Channel, MapSubscription, Message, Network};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::drain::POLL_INTERVAL;
use crate::recoverability::check_groups;
use crate::status::RegionStatus;
use crate::{Membership, get_status};

const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a connection stays open for a message that has no reply.
const SEND_TIMEOUT: Duration = Duration::from_secs(1);
/// A log node that has just started reports its pages only once it has loaded them.
const PAGE_LOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// A cell asks for a decision about 8 s after its start.
const COLD_START_TIMEOUT: Duration = Duration::from_secs(12);
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// What stays unusable after an acceptance.
#[derive(Debug, Default)]
pub struct Acceptance {
    /// The log nodes that were absent. Their directories are refused from now on.
    pub excluded_nodes: Vec<String>,
    /// The databases that refuse clients, because another cell holds their name.
    pub duplicate_names: BTreeSet<String>,
}

/// Makes `cell` serve its present state. It deletes nothing, on a disk or in the archive.
/// Every other cell must answer, except `ignored_cells`.
pub async fn accept_state(
    config: &RegionConfig,
    cell: &CellConfig,
    ignored_cells: &[String],
) -> anyhow::Result<Acceptance> {
    if let Some(acceptance) = try_accept_state(config, cell, ignored_cells).await? {
        return Ok(acceptance);
    }
    let acceptance = try_accept_state(config, cell, ignored_cells).await?;
    acceptance.with_context(|| format!("{} has just stopped; run the command again", cell.name))
}

/// Returns `None`, and changes nothing, if `cell` has stopped since its first status. It then needs a
/// new incarnation, without which the map's owner rejects `AcceptState`.
async fn try_accept_state(
    config: &RegionConfig,
    cell: &CellConfig,
    ignored_cells: &[String],
) -> anyhow::Result<Option<Acceptance>> {
    let (nodes, mut acceptance) = (LogNodes { config, cell }, Acceptance::default());
    let (status, is_starting) = wait_for_cold_start(config, cell).await?;
    check_other_cells(&status, cell, ignored_cells)?;
    let is_stopped =
        status.cells.iter().any(|other| other.name == cell.name && other.needs_acceptance());
    let all_nodes = cell.list_nodes(Role::Log).map(|node| node.id).collect();
    let origins = nodes.query_origins(&all_nodes, &AdminMessage::GetDirectoryOrigin).await;
    let change = match nodes.find_interrupted_change(&origins).await {
        None if is_stopped => Some(nodes.plan_change_with_retries(&origins).await?),
        change => change,
    };
    if let Some(change) = &change {
        let excluded_nodes =
            cell.list_nodes(Role::Log).filter(|node| !change.nodes.contains(&node.id));
        acceptance.excluded_nodes = excluded_nodes.map(|node| node.name.clone()).collect();
        let running_nodes = &change.nodes & &origins.into_keys().collect();
        let result = timeout(STEP_TIMEOUT, nodes.store_change(&running_nodes, change)).await;
        result
            .ok()
            .context("a log node does not store the new incarnation; run the command again")?;
        let result =
            timeout(STEP_TIMEOUT, nodes.restart_and_recover(&running_nodes, change.next)).await;
        result.ok().context("a log node does not recover; see `celldb status`")?;
    }

    let mut editor = Membership::connect(config, cell)?;
    let map = editor.change_map(MapChange::ReadVersion).await?;
    if change.is_none() && map.refuses_clients() {
        return Ok(None);
    }
    let status = get_status(config).await?;
    check_other_cells(&status, cell, ignored_cells)?;
    let duplicates =
        status.duplicate_names.0.into_iter().filter(|(_, cells)| cells.contains(&cell.name));
    acceptance.duplicate_names = duplicates.map(|(name, _)| name).collect();
    ensure!(
        change.is_some()
            || map.rollback.is_some()
            || !map.duplicate_databases.is_empty()
            || !acceptance.duplicate_names.is_empty(),
        "{} has found no rollback, and waits for no decision",
        cell.name
    );
    // A rollback that the cell finds after this acceptance would stop it again.
    ensure!(
        change.is_some() || map.rollback.is_some() || !is_starting,
        "{} has not finished its start; start its compute nodes, and run the command again",
        cell.name
    );
    if status.cells.iter().any(|other| other.map_version.is_none()) {
        let known_names = map.duplicate_databases.iter().map(|id| map.databases[id].name.clone());
        acceptance.duplicate_names.extend(known_names);
    }
    let duplicate_names = acceptance.duplicate_names.clone();
    let map = editor.change_map(MapChange::AcceptState { duplicate_names }).await?;
    Network::connect(config, &cell.name)?.deliver_map(map.version).await;
    Ok(Some(acceptance))
}

/// Returns a status in which `cell` has compared its map with the archive, as gateways require, or asks
/// for a decision. Otherwise it returns the last status, and true because `cell` is still starting.
async fn wait_for_cold_start(
    config: &RegionConfig,
    cell: &CellConfig,
) -> anyhow::Result<(RegionStatus, bool)> {
    let deadline = Instant::now() + COLD_START_TIMEOUT;
    let verified_maps = MapSubscription::start_verified(&Network::connect(config, &cell.name)?)?;
    loop {
        let verified_version = verified_maps.get_map().map(|map| map.version);
        let status = get_status(config).await?;
        let is_starting = status.cells.iter().any(|other| {
            let is_verified = verified_version.is_some() && other.map_version >= verified_version;
            other.name == cell.name && !is_verified && !other.needs_acceptance()
        });
        if !is_starting || Instant::now() >= deadline {
            return Ok((status, is_starting));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A cell that does not answer may hold the current copy of a database of `cell`.
fn check_other_cells(
    status: &RegionStatus,
    cell: &CellConfig,
    ignored_cells: &[String],
) -> anyhow::Result<()> {
    let other_cells = status.cells.iter().filter(|other| other.name != cell.name);
    for other in other_cells.filter(|other| !ignored_cells.contains(&other.name)) {
        ensure!(
            other.map_version.is_some(),
            "{0} does not answer, and may hold a database that has moved from {1}; start {0}, or add \
             `--ignore-cell {0}` to let {1} serve its own copies",
            other.name,
            cell.name
        );
    }
    Ok(())
}

struct LogNodes<'a> {
    config: &'a RegionConfig,
    cell: &'a CellConfig,
}

impl LogNodes<'_> {
    /// Returns a change that one of its nodes has not stored, or has not restarted with.
    async fn find_interrupted_change(
        &self,
        origins: &BTreeMap<NodeId, DirectoryOrigin>,
    ) -> Option<IncarnationChange> {
        let mut changes =
            Vec::from_iter(origins.values().filter_map(|origin| origin.last_change.as_ref()));
        changes.dedup();
        for change in changes {
            let running_nodes = &change.nodes & &origins.keys().copied().collect();
            if running_nodes.iter().any(|node| origins[node].incarnation == Some(change.previous))
                || !self.query_statuses(&running_nodes, change.previous).await.is_empty()
            {
                return Some(change.clone());
            }
        }
        None
    }

    async fn plan_change_with_retries(
        &self,
        origins: &BTreeMap<NodeId, DirectoryOrigin>,
    ) -> anyhow::Result<IncarnationChange> {
        let deadline = Instant::now() + PAGE_LOAD_TIMEOUT;
        loop {
            match self.plan_change(origins).await {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Fails unless the nodes of `origins` can recover every group, since the others cannot help later.
    async fn plan_change(
        &self,
        origins: &BTreeMap<NodeId, DirectoryOrigin>,
    ) -> anyhow::Result<IncarnationChange> {
        let name = &self.cell.name;
        let incarnations =
            BTreeSet::from_iter(origins.values().filter_map(|origin| origin.incarnation));
        let [previous] = Vec::from_iter(incarnations)[..] else {
            bail!("the log nodes of {name} do not agree on its incarnation");
        };
        let statuses = self.query_statuses(&origins.keys().copied().collect(), previous).await;
        let absent_nodes =
            || self.cell.list_nodes(Role::Log).filter(|node| !statuses.contains_key(&node.id));
        ensure!(
            self.config
                .zones
                .iter()
                .any(|zone| absent_nodes().filter(|node| node.zone != *zone).count() <= 1),
            "more log nodes of {name} are down than one zone plus one; start some of them first"
        );
        let (group_count, has_absent_nodes) =
            (self.cell.settings.group_count, absent_nodes().next().is_some());
        check_groups(statuses.values(), group_count, has_absent_nodes)
            .with_context(|| format!("{name} cannot continue from its present state"))?;
        let nodes = statuses.into_keys().collect();
        Ok(IncarnationChange { previous, next: CellIncarnation(rand::random()), nodes })
    }

    async fn store_change(&self, nodes: &BTreeSet<NodeId>, change: &IncarnationChange) {
        let (mut remaining_nodes, request) =
            (nodes.clone(), AdminMessage::ChangeIncarnation(change.clone()));
        while !remaining_nodes.is_empty() {
            let mut origins = self.query_origins(&remaining_nodes, &request).await;
            origins.retain(|_, origin| origin.incarnation == Some(change.next));
            remaining_nodes.retain(|node| !origins.contains_key(node));
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A node restarts only once, however often it is asked.
    async fn restart_and_recover(&self, nodes: &BTreeSet<NodeId>, incarnation: CellIncarnation) {
        let has_recovered = |status: &&LogNodeStatus| {
            let mut states = status.replicas.iter().map(|replica| replica.state);
            status.map_version > 0
                && states.all(|state| matches!(state, ReplicaState::Voting | ReplicaState::Retired))
        };
        loop {
            self.query_nodes(nodes, Channel::Admin, &AdminMessage::Restart, SEND_TIMEOUT).await;
            sleep(POLL_INTERVAL).await;
            let statuses = self.query_statuses(nodes, incarnation).await;
            let restarted_nodes = statuses.keys().copied().collect();
            self.query_nodes(
                &restarted_nodes,
                Channel::Map,
                &MapMessage::AcceptDisks,
                SEND_TIMEOUT,
            )
            .await;
            if statuses.values().filter(has_recovered).count() == nodes.len() {
                return;
            }
        }
    }

    async fn query_origins(
        &self,
        nodes: &BTreeSet<NodeId>,
        request: &AdminMessage,
    ) -> BTreeMap<NodeId, DirectoryOrigin> {
        let replies = self.query_nodes(nodes, Channel::Admin, request, REPLY_TIMEOUT).await;
        let origins = replies.into_iter().filter_map(|(node, _, reply)| match reply {
            AdminMessage::DirectoryOrigin(origin) => Some((node, origin?)),
            _ => None,
        });
        origins.collect()
    }

    async fn query_statuses(
        &self,
        nodes: &BTreeSet<NodeId>,
        incarnation: CellIncarnation,
    ) -> BTreeMap<NodeId, LogNodeStatus> {
        let replies =
            self.query_nodes(nodes, Channel::Map, &MapMessage::GetStatus, REPLY_TIMEOUT).await;
        let statuses = replies.into_iter().filter_map(|(node, actual, reply)| match reply {
            MapMessage::Status(status) if actual == Some(incarnation) => Some((node, status)),
            _ => None,
        });
        statuses.collect()
    }

    /// Returns each reply with the incarnation of the process that has sent it.
    async fn query_nodes<M: Message>(
        &self,
        nodes: &BTreeSet<NodeId>,
        channel: Channel,
        request: &M,
        time_limit: Duration,
    ) -> Vec<(NodeId, Option<CellIncarnation>, M)> {
        let requests = nodes.iter().map(async |&node| {
            // A network keeps the first incarnation that it meets.
            let network = Network::connect(self.config, &self.cell.name).ok()?;
            let reply = network.send_request(node, channel, request, time_limit).await.ok()?;
            Some((node, network.get_cell_incarnation(), reply))
        });
        join_all(requests).await.into_iter().flatten().collect()
    }
}
