//! Activates a format version. It needs no control process, and must run on a `LocalSet`.

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_transport::{MapClient, Network, get_newest_format_version};

use crate::cell::MAP_TIMEOUT;
use crate::get_status;
use crate::status::NodeStatus;

/// Activates this release's newest version in `cell`, and returns it. Every node of the cell must
/// have that version, and so must control if it runs, because it reads the map.
pub async fn finish_upgrade(
    config: &RegionConfig,
    cell: &CellConfig,
) -> anyhow::Result<FormatVersion> {
    let (version, status) = (get_newest_format_version(), get_status(config).await?);
    let is_required = |node: &&NodeStatus| {
        node.cell.as_ref() == Some(&cell.name) || (node.role == Role::Control && node.is_up)
    };
    let describe_obstacle = |node: &NodeStatus| match node.newest_format_version {
        None => Some(format!("{} is down", node.name)),
        Some(newest) => (newest < version).then(|| format!("{} has version {newest}", node.name)),
    };
    let obstacles =
        Vec::from_iter(status.nodes.iter().filter(is_required).filter_map(describe_obstacle));
    ensure!(
        obstacles.is_empty(),
        "cannot activate format version {version} in {}: {}",
        cell.name,
        obstacles.join(", ")
    );
    let network = Network::connect(config, &cell.name)?;
    let (mut client, change) = (MapClient::new(&network), MapChange::ActivateFormat(version));
    let map_version =
        client.change_map(change, MAP_TIMEOUT).await.with_context(|| cell.name.clone())?;
    network.deliver_map(map_version).await;
    Ok(version)
}
