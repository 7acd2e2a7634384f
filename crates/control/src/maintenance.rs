//! Changes to a cell's nodes. They go to the cell map directly, and must run on a `LocalSet`.

use std::mem;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_placement::plan_rebalance;
use celldb_protocol::NodeId;
use celldb_protocol::map_service::MapChange;
use celldb_transport::{MapClient, MapSubscription, Network};
use tokio::time::{sleep, timeout};

use crate::cell::MAP_TIMEOUT;
use crate::compute_database_limit;
use crate::status::{CellStatus, Health, get_cell_status};

const HANDOFF_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Marks compute nodes as drained or not. It needs no answer from those nodes.
pub async fn set_drained(
    config: &RegionConfig,
    cell: &CellConfig,
    nodes: Vec<NodeId>,
    is_drained: bool,
) -> anyhow::Result<()> {
    let mut client = MapClient::new(&Network::connect(config, &cell.name)?);
    let change = MapChange::SetDrained { nodes, is_drained };
    client.change_map(change, MAP_TIMEOUT).await.with_context(|| cell.name.clone())?;
    Ok(())
}

/// Waits until every group of the cell has an owner other than `nodes`. It passes each new count of
/// remaining groups to `report_progress`.
pub async fn wait_for_handoff(
    config: &RegionConfig,
    cell: &CellConfig,
    nodes: &[&NodeConfig],
    mut report_progress: impl FnMut(usize),
) -> anyhow::Result<()> {
    let deadline = Instant::now() + HANDOFF_TIMEOUT;
    let mut reported_count = 0;
    loop {
        let groups = get_cell_status(config, cell).await?.groups;
        let has_moved = |owner: &String| nodes.iter().all(|node| node.name != *owner);
        let remaining_count =
            groups.iter().filter(|group| !group.owner.as_ref().is_some_and(has_moved)).count();
        if remaining_count == 0 && !groups.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{} has not moved {remaining_count} groups after {HANDOFF_TIMEOUT:?}",
            cell.name
        );
        if mem::replace(&mut reported_count, remaining_count) != remaining_count {
            report_progress(remaining_count);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Adds the configured nodes to the map of a healthy cell, and then spreads its replicas evenly.
/// Before each move, it passes the number of groups that are left to `report_progress`.
pub async fn apply_config(
    config: &RegionConfig,
    cell: &CellConfig,
    mut report_progress: impl FnMut(usize),
) -> anyhow::Result<()> {
    let CellStatus { health, database_count, .. } = get_cell_status(config, cell).await?;
    ensure!(health == Health::Healthy, "the cell is {health}; see `celldb status`");
    let limit = compute_database_limit(config, cell);
    ensure!(
        database_count <= limit.database_count,
        "the cell has {database_count} databases, but this configuration has {limit}"
    );

    let network = Network::connect(config, &cell.name)?;
    let (mut client, maps) = (MapClient::new(&network), MapSubscription::start(&network)?);
    let mut change = MapChange::AddNodes(config.build_node_entries(cell));
    loop {
        let version = client.change_map(change, MAP_TIMEOUT).await?;
        let version = wait_until_healthy(config, cell, version).await?;
        timeout(MAP_TIMEOUT, maps.wait_for_version(version))
            .await
            .context("cannot read the cell map")?;
        let mut steps = plan_rebalance(&*maps.get_map().context("cannot read the cell map")?);
        let group_count = steps.len();
        let Some(step) = steps.pop() else { return Ok(()) };
        report_progress(group_count);
        change = step;
    }
}

/// Waits until the cell is healthy with a map of at least `min_version`, and returns that version.
/// A copy may take hours, so only a failed node ends the wait early.
async fn wait_until_healthy(
    config: &RegionConfig,
    cell: &CellConfig,
    min_version: u64,
) -> anyhow::Result<u64> {
    let mut last_complete_time = Instant::now();
    loop {
        let status = get_cell_status(config, cell).await?;
        if let (Health::Healthy, Some(version)) = (status.health, status.map_version)
            && version >= min_version
        {
            return Ok(version);
        }
        if status.zones.iter().all(|zone| zone.up_node_count == zone.node_count) {
            last_complete_time = Instant::now();
        }
        ensure!(last_complete_time.elapsed() < MAP_TIMEOUT, "a node is down; see `celldb status`");
        sleep(POLL_INTERVAL).await;
    }
}
