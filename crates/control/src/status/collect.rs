//! Asks every node of a region for its state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_event_loop::run_on_event_loop;
use celldb_protocol::admin::{AdminMessage, ProcessStatus};
use celldb_protocol::map::Role;
use celldb_protocol::map_service::{LogNodeStatus, MapMessage};
use celldb_protocol::{CellMap, NodeId};
use celldb_transport::{Channel, Message, Network, RequestError, SOLE_NODE_ID};
use futures_util::future::{join_all, try_join_all};

use tokio::time::sleep;

use super::summarize::{add_cell, summarize_process};
use super::{CellStatus, Health, RegionStatus};
use crate::DuplicateNames;

/// A node that takes longer to answer is reported as down.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// Timeouts are counted in these steps. A step in which this process got no CPU counts only once, so
/// a busy machine, which is slow at the many TLS handshakes, does not report healthy nodes as down.
const TIMEOUT_STEP: Duration = Duration::from_millis(20);
/// Bounds the total delay of the steps.
const MAX_REPLY_TIME: Duration = Duration::from_secs(15);

/// The timeout of a second attempt if no log node has answered. It is then more likely that this
/// process or its network was delayed than that the whole cell is down.
const SILENT_CELL_TIMEOUT: Duration = Duration::from_secs(4);

/// A process's status, or why it did not answer.
pub(super) type ProcessReport = Result<ProcessStatus, String>;

/// What the nodes of one cell answered.
pub(super) struct CellReport {
    pub map: Option<Arc<CellMap>>,
    pub processes: BTreeMap<NodeId, ProcessReport>,
    pub log_nodes: BTreeMap<NodeId, LogNodeStatus>,
}

/// Returns the state of the region. Unreachable nodes are part of the result, not an error. It can
/// be awaited on any runtime.
pub async fn get_status(config: &RegionConfig) -> anyhow::Result<RegionStatus> {
    let config = config.clone();
    let collect = async move || match collect_region(&config).await? {
        // A whole move may have happened between the reads of two maps.
        status if !status.duplicate_names.0.is_empty() => {
            let mut next_status = collect_region(&config).await?;
            next_status
                .duplicate_names
                .0
                .retain(|name, _| status.duplicate_names.0.contains_key(name));
            Ok(next_status)
        }
        status => Ok(status),
    };
    run_on_event_loop(collect).await?
}

/// Returns the state of one cell. It must run on a `LocalSet`.
pub(crate) async fn get_cell_status(
    config: &RegionConfig,
    cell: &CellConfig,
) -> anyhow::Result<CellStatus> {
    Ok(observe_cell(config, cell, &config.control.name).await?.cells.remove(0))
}

/// Returns the state of `cell` and its nodes alone, asked with the certificate of `observer_name`.
pub(crate) async fn observe_cell(
    config: &RegionConfig,
    cell: &CellConfig,
    observer_name: &str,
) -> anyhow::Result<RegionStatus> {
    let mut status = RegionStatus::default();
    add_cell(&mut status, config, cell, &collect_cell(config, cell, observer_name).await?);
    Ok(status)
}

async fn collect_region(config: &RegionConfig) -> anyhow::Result<RegionStatus> {
    let regional_processes = config.list_processes().filter(|process| process.cell.is_none());
    let regional_statuses = regional_processes.map(async |process| {
        let network = Network::connect_to_process(config, process.name)?;
        network.resolve_peers().await;
        let report = query_process(&network, SOLE_NODE_ID, REPLY_TIMEOUT).await;
        Ok(summarize_process(process.name, process.role, process.zone, &report))
    });
    let (cell_reports, regional_statuses) = tokio::try_join!(
        try_join_all(config.cells.iter().map(|cell| collect_cell(
            config,
            cell,
            &config.control.name
        ))),
        try_join_all(regional_statuses),
    )?;
    let mut status = RegionStatus::default();
    for (cell, report) in config.cells.iter().zip(&cell_reports) {
        add_cell(&mut status, config, cell, report);
    }
    let maps = (config.cells.iter().zip(&cell_reports))
        .filter_map(|(cell, report)| Some((cell.name.as_str(), report.map.as_deref()?)));
    status.duplicate_names = DuplicateNames::find(maps, |_| true);
    for cell in status.cells.iter_mut().filter(|cell| cell.health == Health::Healthy) {
        let has_duplicate =
            status.duplicate_names.0.values().any(|cells| cells.contains(&cell.name));
        if has_duplicate || !cell.duplicate_databases.is_empty() {
            cell.health = Health::Degraded;
        }
    }
    status.nodes.extend(regional_statuses);
    Ok(status)
}

async fn collect_cell(
    config: &RegionConfig,
    cell: &CellConfig,
    observer_name: &str,
) -> anyhow::Result<CellReport> {
    let network = &Network::connect_as(config, &cell.name, observer_name)?;
    network.resolve_peers().await;
    let report = query_cell(network, cell, REPLY_TIMEOUT).await;
    Ok(match report.map {
        Some(_) => report,
        None => query_cell(network, cell, SILENT_CELL_TIMEOUT).await,
    })
}

async fn query_cell(network: &Network, cell: &CellConfig, timeout: Duration) -> CellReport {
    let processes = cell
        .nodes
        .iter()
        .map(async |node| (node.id, query_process(network, node.id, timeout).await));
    let log_nodes = cell.list_nodes(Role::Log).map(async |node| {
        match query_node(network, node.id, Channel::Map, &MapMessage::GetStatus, timeout).await {
            Ok(MapMessage::Status(status)) => Some((node.id, status)),
            _ => None,
        }
    });
    let (processes, log_nodes) = tokio::join!(join_all(processes), join_all(log_nodes));
    let log_nodes = log_nodes.into_iter().flatten().collect();
    let map = fetch_newest_map(network, &log_nodes, timeout).await;
    CellReport { map, processes: processes.into_iter().collect(), log_nodes }
}

async fn query_node<M: Message>(
    network: &Network,
    node: NodeId,
    channel: Channel,
    request: &M,
    timeout: Duration,
) -> Result<M, RequestError> {
    let count_steps = async {
        for _ in 0..timeout.div_duration_f64(TIMEOUT_STEP).round() as u32 {
            sleep(TIMEOUT_STEP).await;
        }
    };
    tokio::select! {
        biased;
        result = network.send_request(node, channel, request, MAX_REPLY_TIME) => result,
        () = count_steps => Err(RequestError::Timeout(timeout)),
    }
}

/// Returns the status of each node of `cell` that has `role`, or `None` for one that does not answer.
pub(crate) async fn query_role<'a>(
    network: &Network,
    cell: &'a CellConfig,
    role: Role,
) -> Vec<(&'a NodeConfig, Option<ProcessStatus>)> {
    let query = async |node: &'a NodeConfig| {
        (node, query_process(network, node.id, REPLY_TIMEOUT).await.ok())
    };
    join_all(cell.list_nodes(role).map(query)).await
}

async fn query_process(network: &Network, node: NodeId, timeout: Duration) -> ProcessReport {
    match query_node(network, node, Channel::Admin, &AdminMessage::GetStatus, timeout).await {
        Ok(AdminMessage::Status(status)) => Ok(status),
        Ok(_) => Err("unexpected reply".to_owned()),
        Err(error) => Err(error.to_string()),
    }
}

/// Needs no quorum, so that the status of a broken cell still names its databases.
async fn fetch_newest_map(
    network: &Network,
    log_nodes: &BTreeMap<NodeId, LogNodeStatus>,
    timeout: Duration,
) -> Option<Arc<CellMap>> {
    let mut sources: Vec<_> =
        log_nodes.iter().map(|(&node, status)| (status.map_version, node)).collect();
    sources.sort_unstable();
    let request = MapMessage::GetMap { known_version: 0 };
    for (_, node) in sources.into_iter().rev().take_while(|&(version, _)| version > 0) {
        if let Ok(MapMessage::Map(map)) =
            query_node(network, node, Channel::Map, &request, timeout).await
        {
            return Some(map);
        }
    }
    None
}
