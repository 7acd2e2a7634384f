//! Activates a format version. It needs no control process, and must run on a `LocalSet`.

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::FormatVersion;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_transport::{MapClient, Network, get_newest_format_version};

use crate::cell::MAP_TIMEOUT;
use crate::status::NodeStatus;
use crate::{Membership, get_status};

/// Activates this release's newest version in `cell`, and returns it. Every node of the cell must
/// have that version, and so must control if it runs, because it reads the map. So must the running
/// compute nodes of the cells that move a database to `cell`.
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
    let mut obstacles =
        Vec::from_iter(status.nodes.iter().filter(is_required).filter_map(describe_obstacle));
    for source in config.cells.iter().filter(|source| source.name != cell.name) {
        let callers = status.nodes.iter().filter(|node| {
            node.is_up && node.role == Role::Compute && node.cell.as_ref() == Some(&source.name)
        });
        let descriptions = Vec::from_iter(callers.filter_map(describe_obstacle));
        if !descriptions.is_empty()
            && let Some(name) = find_departure(config, source, &cell.name).await?
        {
            obstacles.push(format!(
                "database {name:?} is moving here from {}, where {}",
                source.name,
                descriptions.join(", ")
            ));
        }
    }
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

/// Returns the name of a database that `source` moves to `destination`. A cell without a
/// quorum moves none, and must not hold up the upgrade of another.
async fn find_departure(
    config: &RegionConfig,
    source: &CellConfig,
    destination: &str,
) -> anyhow::Result<Option<String>> {
    let Ok(map) = Membership::connect(config, source)?.change_map(MapChange::ReadVersion).await
    else {
        return Ok(None);
    };
    let moves =
        map.moves.list_active_moves().filter(|(_, outgoing)| outgoing.destination == destination);
    let mut entries = moves.filter_map(|(database, _)| map.databases.get(&database));
    Ok(entries.next().map(|entry| entry.name.clone()))
}
