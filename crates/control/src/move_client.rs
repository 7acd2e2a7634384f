//! Asks control to begin a move, and follows it in the source cell, so control may stop meanwhile.

use std::time::Duration;

use anyhow::{Context, bail};
use celldb_config::RegionConfig;
use celldb_protocol::DatabaseId;
use celldb_protocol::map::Role;
use celldb_protocol::moves::{DatabaseAddress, Forward, MoveMessage, MoveProgress, MoveState};
use celldb_transport::{Channel, MapSubscription, Network};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout, timeout_at};

use crate::api::{Reply, Request};
use crate::cell::MAP_TIMEOUT;
use crate::client::send_request;
use crate::credentials::{build_url, compute_verifiers, require_derivable};
use crate::{Operation, apply_operation};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

/// Moves the database `name` to `cell`, and returns its new URL. Once per second it passes the
/// state of the copy to `report_progress`, or `None` while no owner reports one. It must run on a
/// `LocalSet`. Dropping it does not stop the move. If `is_forced`, the cutover may end transactions
/// for as long as this function runs.
pub async fn move_database(
    config: &RegionConfig,
    name: &str,
    cell: &str,
    is_forced: bool,
    report_progress: impl FnMut(Option<MoveProgress>),
) -> anyhow::Result<String> {
    let request = Request::BeginMove { name: name.to_owned(), cell: cell.to_owned() };
    let Reply::MoveBegun { source, map_version } = send_request(config, request).await? else {
        bail!("control sent an unexpected reply");
    };
    if source.cell == cell {
        return Ok(apply_operation(config, &Operation::GetUrl, &[name.to_owned()]).await?.concat());
    }
    let forward = wait_for_forward(config, &source, map_version, is_forced, report_progress)
        .await
        .with_context(|| format!("cannot move database {name:?} to {cell}"))?;
    // A running control process then lists the new cell as soon as this function has returned.
    let cells = vec![source.cell, cell.to_owned()];
    timeout(REFRESH_TIMEOUT, send_request(config, Request::Refresh { cells })).await.ok();
    let Forward { entry, target } = forward;
    let password = &entry.credentials.read_write.current;
    let derived = compute_verifiers(&config.control.secret, &[password.into()]).remove(0);
    require_derivable(name, password, &derived).with_context(|| {
        format!("database {name:?} has moved to {cell}, but its URL is unknown")
    })?;
    Ok(build_url(config, config.get_cell(&target.cell)?, target.database, &entry))
}

async fn wait_for_forward(
    config: &RegionConfig,
    source: &DatabaseAddress,
    map_version: u64,
    is_forced: bool,
    mut report_progress: impl FnMut(Option<MoveProgress>),
) -> anyhow::Result<Forward> {
    let network = Network::connect(config, &source.cell)?;
    let mut maps = MapSubscription::start(&network)?;
    timeout(MAP_TIMEOUT, maps.wait_for_version(map_version))
        .await
        .with_context(|| format!("{} does not answer; the move may still finish", source.cell))?;
    let mut report_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let result = tokio::select! {
            result = timeout_at(report_time, maps.wait_for_new_map()) => result,
            () = network.wait_for_rebuild() => bail!("{} was rebuilt from empty disks", source.cell),
        };
        let Ok(map) = result else {
            report_progress(find_progress(&network, source.database, is_forced).await);
            report_time = Instant::now() + PROGRESS_INTERVAL;
            continue;
        };
        if let Some(forward) = map.moves.forwards.get(&source.database) {
            return Ok(forward.clone());
        }
        let outgoing = map.moves.outgoing.get(&source.database).with_context(|| {
            format!("database {} of {} was deleted", source.database, source.cell)
        })?;
        if let MoveState::Aborted { reason } = &outgoing.state {
            bail!("{reason}; the database remains in {}", source.cell);
        }
    }
}

async fn find_progress(
    network: &Network,
    database: DatabaseId,
    is_forced: bool,
) -> Option<MoveProgress> {
    let request = if is_forced {
        MoveMessage::ForceCutover(database)
    } else {
        MoveMessage::GetProgress(database)
    };
    let requests = network
        .list_peers(Role::Compute)
        .into_iter()
        .map(|node| network.send_request(node, Channel::Move, &request, PROGRESS_INTERVAL));
    join_all(requests).await.into_iter().find_map(|reply| match reply {
        Ok(MoveMessage::Progress(progress)) => progress,
        _ => None,
    })
}
