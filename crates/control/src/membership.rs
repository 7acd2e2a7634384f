//! Adds nodes to a running cell and removes them. It needs no control process, and must run on a
//! `LocalSet`.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_placement::{
    count_unbalanced_groups, create_map, plan_evacuation, plan_rebalance, validate_removal,
};
use celldb_protocol::map::{Member, Role};
use celldb_protocol::map_service::{MapChange, MapChangeError, MapMessage};
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_transport::{Channel, MapClient, MapClientError, MapSubscription, Network};
use tokio::time::{sleep, timeout};

use crate::cell::MAP_TIMEOUT;
use crate::drain::POLL_INTERVAL;
use crate::status::{CellStatus, GroupStatus, Health, ZoneStatus, get_cell_status};
use crate::{compute_database_limit, set_drained, wait_for_handoff};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// An idle group holds its requests until the next poll.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A former member drops a replica after the group's next checkpoint, which is due every 20 s.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(300);
/// A plan changes a group a few times per zone, unless repairs or another command keep undoing it.
const MAX_ROUNDS_PER_GROUP: usize = 12;

/// An administrator's connection to the map of one cell.
pub struct Membership<'a> {
    config: &'a RegionConfig,
    cell: &'a CellConfig,
    network: Network,
    client: MapClient,
    maps: MapSubscription,
}

impl<'a> Membership<'a> {
    pub fn connect(config: &'a RegionConfig, cell: &'a CellConfig) -> anyhow::Result<Self> {
        let network = Network::connect(config, &cell.name)?;
        let (client, maps) = (MapClient::new(&network), MapSubscription::start(&network)?);
        Ok(Self { config, cell, network, client, maps })
    }

    /// Checks that the configuration changes nothing permanent of the running cell, and has room
    /// for its databases.
    pub async fn validate_config(&mut self) -> anyhow::Result<()> {
        let map = self.change_map(MapChange::ReadVersion).await?;
        let nodes = self.config.build_node_entries(self.cell);
        validate_successor(&map, &create_map(nodes, self.cell.settings.group_count))?;
        validate_capacity(&map, self.config, self.cell)
    }

    /// Adds the configured nodes to the map of a healthy cell, and then spreads its replicas evenly.
    /// Before each round of moves, it passes the number of groups that are left to `report_progress`.
    pub async fn apply_config(&mut self, report_progress: impl FnMut(usize)) -> anyhow::Result<()> {
        let CellStatus { outdated_node_count, .. } = self.wait_until_healthy().await?;
        self.validate_config().await?;
        ensure!(
            outdated_node_count == 0,
            "{outdated_node_count} nodes have old addresses; restart them with this configuration first"
        );
        self.change_map(MapChange::AddNodes(self.config.build_node_entries(self.cell))).await?;
        self.change_map(MapChange::SetCapacityPlan(self.cell.settings.build_capacity_plan()))
            .await?;
        self.move_replicas(self.cell, plan_rebalance, count_unbalanced_groups, report_progress)
            .await
    }

    /// Moves all groups and replicas off `node`, and removes it from the map. `node` may be down.
    /// It passes the number of groups that are left to `report_progress`.
    pub async fn remove_node(
        &mut self,
        node: &NodeConfig,
        report_progress: impl FnMut(usize),
    ) -> anyhow::Result<()> {
        let map = self.change_map(MapChange::ReadVersion).await?;
        if !map.nodes.contains_key(&node.id) {
            return Ok(());
        }
        validate_removal(&map, node.id)?;
        let mut remaining = self.cell.clone();
        remaining.nodes.retain(|other| other.id != node.id && map.nodes.contains_key(&other.id));
        self.config.validate_cell(&remaining).context("too few nodes would remain")?;
        validate_capacity(&map, self.config, &remaining)?;

        let result = self.evacuate_and_remove(node, &remaining, report_progress).await;
        if result.is_err() && node.role != Role::Gateway && !map.nodes[&node.id].is_drained {
            set_drained(self.config, self.cell, vec![node.id], false).await.ok();
        }
        result
    }

    /// The map checks each step, since another command may be removing another node.
    async fn evacuate_and_remove(
        &mut self,
        node: &NodeConfig,
        remaining: &CellConfig,
        mut report_progress: impl FnMut(usize),
    ) -> anyhow::Result<()> {
        if node.role != Role::Gateway {
            set_drained(self.config, self.cell, vec![node.id], true).await?;
        }
        if node.role == Role::Compute {
            wait_for_handoff(self.config, self.cell, &[node], report_progress).await?;
        } else if node.role == Role::Log {
            let plan = |map: &CellMap| plan_evacuation(map, node.id);
            let count_groups = |map: &CellMap| {
                let members = map.groups.values().flat_map(|placement| &placement.members);
                members.filter(|member| member.node == node.id).count()
            };
            self.move_replicas(remaining, plan, count_groups, &mut report_progress).await?;
            self.wait_until_empty(node.id, report_progress).await?;
        }
        self.change_map(MapChange::RemoveNode(node.id)).await.map(drop)
    }

    /// Commits `change`, and returns a map that contains it and every earlier change.
    pub(crate) async fn change_map(&mut self, change: MapChange) -> anyhow::Result<Arc<CellMap>> {
        let version = self.client.change_map(change, MAP_TIMEOUT).await?;
        let result = timeout(MAP_TIMEOUT, self.maps.wait_for_version(version)).await;
        result.ok().and(self.maps.get_map()).context("cannot read the cell map")
    }

    /// Takes the steps of `plan` in rounds, each once the nodes of `required` have caught up.
    async fn move_replicas(
        &mut self,
        required: &CellConfig,
        plan: impl Fn(&CellMap) -> Vec<MapChange>,
        count_groups: impl Fn(&CellMap) -> usize,
        mut report_progress: impl FnMut(usize),
    ) -> anyhow::Result<()> {
        let max_round_count = usize::from(self.cell.settings.group_count) * MAX_ROUNDS_PER_GROUP;
        for _ in 0..=max_round_count {
            let map = self.wait_until_settled(required).await?;
            let steps = plan(&map);
            if steps.is_empty() {
                return Ok(());
            }
            report_progress(count_groups(&map));
            for step in steps {
                if let MapChange::BeginRepair { group, generation, .. } = step {
                    self.wait_for_idle_group(group, generation).await?;
                }
                match self.client.change_map(step, MAP_TIMEOUT).await {
                    // The cell has changed the group by itself, and the next round plans anew.
                    Ok(_)
                    | Err(MapClientError::Rejected(MapChangeError::GenerationMismatch {
                        ..
                    })) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        bail!(
            "replicas still move after {max_round_count} rounds; see `celldb status`, and run the command again"
        )
    }

    /// Waits until a change of the members of `group` aborts nothing, or its grace period has ended.
    /// It also returns once `generation` has ended, so that the group holds for no rejected change.
    async fn wait_for_idle_group(
        &mut self,
        group: GroupId,
        generation: u32,
    ) -> Result<(), MapClientError> {
        while self.maps.get_map().is_none_or(|map| map.groups[&group].generation <= generation) {
            match self.client.change_map(MapChange::PrepareRepair(group), MAP_TIMEOUT).await {
                Err(MapClientError::Rejected(MapChangeError::GroupBusy(_))) => {
                    sleep(IDLE_POLL_INTERVAL).await
                }
                result => return result.map(drop),
            }
        }
        Ok(())
    }

    /// A healthy cell looks degraded for a moment during each handoff.
    async fn wait_until_healthy(&self) -> anyhow::Result<CellStatus> {
        let start_time = Instant::now();
        loop {
            let status = get_cell_status(self.config, self.cell).await?;
            if status.health == Health::Healthy {
                return Ok(status);
            }
            ensure!(
                start_time.elapsed() < STATUS_TIMEOUT,
                "the cell is {}; see `celldb status`",
                status.health
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until every group has an owner, and the nodes of `required` are up and caught up.
    /// Returns the map. A copy may take hours, so only a failed node ends the wait early.
    async fn wait_until_settled(&mut self, required: &CellConfig) -> anyhow::Result<Arc<CellMap>> {
        let is_required = |name: &&String| required.nodes.iter().any(|node| node.name == **name);
        let is_settled = |group: &GroupStatus| {
            let mut replicas = group.replicas.iter().filter(is_required);
            group.owner.is_some()
                && !group.is_repairing
                && replicas.all(|name| group.caught_up_replicas.contains(name))
        };
        let mut last_complete_time = Instant::now();
        loop {
            let map = self.change_map(MapChange::ReadVersion).await?;
            let status = get_cell_status(self.config, required).await?;
            let failed_zone = status.zones.iter().find(|zone| zone.up_node_count < zone.node_count);
            if let Some(ZoneStatus { name, up_node_count, node_count, .. }) = failed_zone {
                ensure!(
                    last_complete_time.elapsed() < MAP_TIMEOUT,
                    "only {up_node_count} of {node_count} nodes of zone {name} are up; see `celldb status`"
                );
            } else {
                if status.map_version == Some(map.version)
                    && status.groups.iter().all(is_settled)
                    && !has_second_page_replica(&map, required)
                {
                    return Ok(map);
                }
                last_complete_time = Instant::now();
            }

            sleep(POLL_INTERVAL).await;
        }
    }

    /// A former member drops a replica once the new members protect everything that it held. A node
    /// that has not answered for [`MAP_TIMEOUT`] is down, and has no copy to wait for.
    async fn wait_until_empty(
        &self,
        node: NodeId,
        mut report_progress: impl FnMut(usize),
    ) -> anyhow::Result<()> {
        let (mut reply_time, mut progress_time, mut replica_count) =
            (Instant::now(), Instant::now(), 0);
        while reply_time.elapsed() < MAP_TIMEOUT {
            let reply = self.network.send_request(
                node,
                Channel::Map,
                &MapMessage::GetStatus,
                STATUS_TIMEOUT,
            );
            if let Ok(MapMessage::Status(status)) = reply.await {
                if status.replicas.is_empty() {
                    break;
                }
                reply_time = Instant::now();
                if mem::replace(&mut replica_count, status.replicas.len()) != replica_count {
                    progress_time = reply_time;
                    report_progress(replica_count);
                }
                ensure!(
                    progress_time.elapsed() < RELEASE_TIMEOUT,
                    "it still holds {replica_count} replicas after {RELEASE_TIMEOUT:?} without progress; see `celldb status`, and run the command again"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// Returns whether the cell has yet to demote a page replica that a node of `required` has replaced.
fn has_second_page_replica(map: &CellMap, required: &CellConfig) -> bool {
    let mut zones = (map.groups.range(GroupId(1)..)).flat_map(|(_, placement)| {
        placement.members.chunk_by(|left, right| left.zone == right.zone)
    });
    let is_page_replica =
        |member: &Member| member.keeps_pages && required.find_node(member.node).is_some();
    zones.any(|members| members.iter().filter(|member| is_page_replica(member)).count() > 1)
}

fn validate_capacity(
    map: &CellMap,
    config: &RegionConfig,
    cell: &CellConfig,
) -> anyhow::Result<()> {
    let (database_count, limit) = (map.databases.len(), compute_database_limit(config, cell));
    ensure!(
        database_count <= limit.database_count,
        "the cell has {database_count} databases, but would have {limit}"
    );
    Ok(())
}

/// Compares the running `map` with the first map that a new configuration describes.
fn validate_successor(map: &CellMap, configured: &CellMap) -> anyhow::Result<()> {
    for (id, entry) in &map.nodes {
        let name = &entry.name;
        let Some(new_entry) = configured.nodes.get(id) else {
            bail!(
                "the cell has {name} with id {id}, but the configuration does not; \
                 run `celldb remove {name}` before deleting it from the file"
            );
        };
        ensure!(
            (new_entry.role, new_entry.zone) == (entry.role, entry.zone),
            "id {id} belongs to {name}, whose role and zone are permanent, as is the order of zones"
        );
    }
    let group_count = map.groups.len() - 1;
    ensure!(
        configured.groups.len() == map.groups.len(),
        "group_count was {group_count} when the cell first started, and is permanent"
    );
    ensure!(
        configured.groups[&GroupId::MAP].members == celldb_placement::place_map_group(map).members,
        "a new log node must have a higher id than the log nodes that hold the cell map"
    );
    Ok(())
}
