//! Changes to a cell's nodes. They go to the cell map directly, and must run on a `LocalSet`.

use anyhow::Context;
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::NodeId;
use celldb_protocol::map_service::MapChange;
use celldb_transport::{MapClient, Network};

use crate::cell::MAP_TIMEOUT;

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

/// Adds the configured nodes that the cell map lacks.
pub async fn add_configured_nodes(config: &RegionConfig, cell: &CellConfig) -> anyhow::Result<()> {
    let mut client = MapClient::new(&Network::connect(config, &cell.name)?);
    let change = MapChange::AddNodes(config.build_node_entries(cell));
    client.change_map(change, MAP_TIMEOUT).await?;
    Ok(())
}
