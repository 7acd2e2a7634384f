//! Suspends databases and lifts quarantines. Both go to the cell map directly, and must run on a
//! `LocalSet`.

use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use celldb_config::RegionConfig;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::quarantine::{Crash, CrashCause};
use celldb_protocol::{BootId, CellMap, DatabaseId};
use celldb_transport::Network;

use crate::{Membership, get_status};

/// Lets the database `name` serve again, and forgets its crashes.
pub async fn lift_quarantine(config: &RegionConfig, name: &str) -> anyhow::Result<()> {
    change_database(config, name, |map, database| {
        let is_stopped = map.find_quarantine(database).is_some();
        ensure!(is_stopped, "database {name:?} is not quarantined");
        Ok(MapChange::LiftQuarantine(database))
    })
    .await
}

/// Refuses all requests to the database `name`, until [`lift_quarantine`].
pub async fn suspend_database(config: &RegionConfig, name: &str) -> anyhow::Result<()> {
    change_database(config, name, |map, database| {
        ensure!(map.moves.find_active_move(database).is_none(), "database {name:?} is moving");
        let unix_seconds = UNIX_EPOCH.elapsed()?.as_secs();
        let crash = Crash { boot: BootId(0), cause: CrashCause::Suspension, unix_seconds };
        Ok(MapChange::RecordCrash { database, crash })
    })
    .await
}

async fn change_database(
    config: &RegionConfig,
    name: &str,
    create_change: impl FnOnce(&CellMap, DatabaseId) -> anyhow::Result<MapChange>,
) -> anyhow::Result<()> {
    let status = get_status(config).await?;
    status.duplicate_names.require_unique(name)?;
    let location = status.find_database(name);
    let cell = &location.with_context(|| format!("no reachable cell has database {name:?}"))?.cell;
    let mut editor = Membership::connect(config, config.get_cell(cell)?)?;
    let map = editor.change_map(MapChange::ReadVersion).await?;
    let database = map.databases.iter().find(|(_, entry)| entry.name == name);
    let (&database, _) = database.with_context(|| format!("database {name:?} has left {cell}"))?;
    let map = editor.change_map(create_change(&map, database)?).await?;
    Network::connect(config, cell)?.deliver_map(map.version).await;
    Ok(())
}
