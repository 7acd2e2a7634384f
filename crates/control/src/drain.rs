//! Moves databases off compute nodes. It needs no control process, and must run on a `LocalSet`.

use std::mem;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_protocol::NodeId;
use celldb_protocol::map_service::MapChange;
use celldb_transport::{MapClient, Network};
use tokio::time::sleep;

use crate::cell::MAP_TIMEOUT;
use crate::status::get_cell_status;

const HANDOFF_TIMEOUT: Duration = Duration::from_secs(120);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
            "{} has not moved {remaining_count} groups after {HANDOFF_TIMEOUT:?}; a drain is suspended while \
             another zone has no healthy compute node",
            cell.name
        );
        if mem::replace(&mut reported_count, remaining_count) != remaining_count {
            report_progress(remaining_count);
        }
        sleep(POLL_INTERVAL).await;
    }
}
