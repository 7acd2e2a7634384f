//! Lifting a quarantine. It goes to the cell map directly, and must run on a `LocalSet`.

use anyhow::{Context, ensure};
use celldb_config::RegionConfig;
use celldb_protocol::map_service::MapChange;
use celldb_transport::Network;

use crate::{Membership, get_status};

/// Lets the database `name` serve again, and forgets its crashes.
pub async fn lift_quarantine(config: &RegionConfig, name: &str) -> anyhow::Result<()> {
    let status = get_status(config).await?;
    status.duplicate_names.require_unique(name)?;
    let location = status.find_database(name);
    let cell = &location.with_context(|| format!("no reachable cell has database {name:?}"))?.cell;
    let mut editor = Membership::connect(config, config.get_cell(cell)?)?;
    let map = editor.change_map(MapChange::ReadVersion).await?;
    let database = map.databases.iter().find(|(_, entry)| entry.name == name);
    let (&database, _) = database.with_context(|| format!("database {name:?} has left {cell}"))?;
    ensure!(map.find_quarantine(database).is_some(), "database {name:?} is not quarantined");
    let map = editor.change_map(MapChange::LiftQuarantine(database)).await?;
    Network::connect(config, cell)?.deliver_map(map.version).await;
    Ok(())
}
