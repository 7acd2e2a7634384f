//! Establishes that a data directory belongs to this node, before its data is used (invariant I9).
//!
//! The cell and the node are compared with the configuration. The incarnation is in no
//! configuration, so it is compared with those of the other log nodes. See `docs/identity.md`.

mod admission;
mod directory;
mod legacy;
mod page_sample;
mod pending_acceptance;
mod unverified_pages;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_protocol::admin::AdminMessage;
use celldb_protocol::identity::IncarnationChange;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellIncarnation, CellMap, GroupId, NodeId};
use celldb_transport::{Channel, Event, MapClient, Network, set_problem};
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use self::admission::{Decision, Survey};
use self::directory::DataDirectory;
pub(crate) use self::pending_acceptance::PendingAcceptance;
use self::unverified_pages::UnconfirmedPages;

const PROBLEM_KIND: &str = "identity";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this time, a log node that has not answered counts as absent.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(4);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// The timeout of a quorum read of the cell map, and the delay before the first one.
const MAP_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the network of the log node `node_name` once its data directory is known to be its own.
/// `initial_map` names the founders of the cell: the log nodes that hold its first map.
pub(crate) async fn join_cell(
    config: &RegionConfig,
    node_name: &str,
    initial_map: &CellMap,
) -> anyhow::Result<(Network, Option<PendingAcceptance>)> {
    let (cell, node) = config.get_node(node_name)?;
    let describe = || format!("cannot use data_dir {}", node.data_dir.display());
    let mut directory = DataDirectory::open(&cell.name, node).with_context(describe)?;
    let network = Network::bind(config, node_name)?;
    let founders = initial_map.groups[&GroupId::MAP].members.iter().map(|member| member.node);
    let admission =
        wait_for_admission(config, node_name, &network, founders.collect(), &mut directory);
    network.set_cell_incarnation(admission.await.with_context(describe)?);
    set_problem(PROBLEM_KIND, None);
    let acceptance = directory.find_pending_acceptance();
    spawn_local(follow_incarnation_changes(network.clone(), directory));
    Ok((network, acceptance))
}

async fn follow_incarnation_changes(network: Network, mut directory: DataDirectory) {
    let mut changes = network.subscribe_to_incarnation_changes();
    loop {
        store_next_change(&mut changes, &network, &mut directory).await;
    }
}

/// It is cancel safe. The operator's command repeats a request that has failed.
async fn store_next_change(
    changes: &mut watch::Receiver<Option<IncarnationChange>>,
    network: &Network,
    directory: &mut DataDirectory,
) {
    changes.changed().await.expect("`network` holds the sender");
    let Some(change) = changes.borrow_and_update().clone() else { return };
    match directory.change_incarnation(&change) {
        Ok(()) => network.publish_directory_origin(directory.get_origin().clone()),
        Err(error) => tracing::warn!("cannot store incarnation {}: {error:#}", change.next),
    }
}

/// Polls the other log nodes until their answers admit or refuse `directory`.
async fn wait_for_admission(
    config: &RegionConfig,
    node_name: &str,
    network: &Network,
    founders: BTreeSet<NodeId>,
    directory: &mut DataDirectory,
) -> anyhow::Result<CellIncarnation> {
    let (cell, node) = config.get_node(node_name)?;
    let mut survey = Survey {
        names: cell.list_nodes(Role::Log).map(|node| (node.id, node.name.clone())).collect(),
        zones: cell.list_nodes(Role::Log).map(|node| (node.id, node.zone.clone())).collect(),
        founders,
        origins: BTreeMap::from([(node.id, directory.get_origin().clone())]),
        map_members: BTreeMap::new(),
        serving_incarnation: None,
        has_timed_out: false,
    };
    network.publish_directory_origin(directory.get_origin().clone());
    let (sender, mut receiver) = network.open_client_channel(Channel::Admin);
    let mut map_read = pin!(find_serving_incarnation(config, &cell.name, node_name));
    let mut poll_timer = interval(POLL_INTERVAL);
    poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut changes = network.subscribe_to_incarnation_changes();
    // Each attempt to confirm the pages reads the log, so the next one waits for another answer.
    let mut insufficient_origins = None;
    let survey_deadline = Instant::now() + SURVEY_TIMEOUT;
    let mut next_warning_time = Instant::now() + WARNING_INTERVAL;
    loop {
        tokio::select! {
            biased;
            event = receiver.recv() => match event {
                Event::Message(peer, AdminMessage::DirectoryOrigin(Some(origin))) => {
                    survey.origins.insert(peer, origin);
                }
                Event::Message(peer, AdminMessage::MapMembers(members)) => {
                    survey.map_members.insert(peer, members);
                }
                Event::Message(peer, _) | Event::Disconnected(peer) => {
                    survey.map_members.remove(&peer);
                    survey.origins.remove(&peer);
                }
            },
            () = store_next_change(&mut changes, network, directory) => {
                survey.origins.insert(node.id, directory.get_origin().clone());
            }
            result = &mut map_read, if survey.serving_incarnation.is_none() => {
                survey.serving_incarnation = Some(result?);
            }
            now = poll_timer.tick() => {
                survey.has_timed_out = now >= survey_deadline;
                match survey.decide_admission(node.id)? {
                    Decision::Admit(incarnation) => return directory.store_identity().map(|()| incarnation),
                    Decision::Assign(_) if insufficient_origins.as_ref() == Some(&survey.origins) => {}
                    Decision::Assign(incarnation) => {
                        if let Err(error) = directory.assign_incarnation(incarnation, &survey) {
                            let problem = error.downcast::<UnconfirmedPages>()?.to_string();
                            tracing::warn!("{problem}");
                            set_problem(PROBLEM_KIND, Some(problem));
                            insufficient_origins = Some(survey.origins.clone());
                        }
                        survey.origins.insert(node.id, directory.get_origin().clone());
                        network.publish_directory_origin(directory.get_origin().clone());
                    }
                    Decision::Wait if now >= next_warning_time => {
                        next_warning_time = now + WARNING_INTERVAL;
                        let problem = format!("too few log nodes agree on the cell's incarnation: {survey}");
                        tracing::warn!("{problem}");
                        set_problem(PROBLEM_KIND, Some(problem));
                    }
                    Decision::Wait => {}
                }
                for &peer in survey.names.keys().filter(|peer| **peer != node.id) {
                    sender.send(peer, &AdminMessage::GetDirectoryOrigin);
                }
            }
        }
    }
}

/// Returns the incarnation that answers a quorum read of the cell map.
async fn find_serving_incarnation(
    config: &RegionConfig,
    cell_name: &str,
    node_name: &str,
) -> anyhow::Result<CellIncarnation> {
    sleep(MAP_READ_TIMEOUT).await;
    loop {
        // A network keeps the first incarnation that it meets, so each attempt needs its own.
        let network = Network::connect_as(config, cell_name, node_name)?;
        let mut client = MapClient::new(&network);
        if client.change_map(MapChange::ReadVersion, MAP_READ_TIMEOUT).await.is_ok()
            && let Some(incarnation) = network.get_cell_incarnation()
        {
            return Ok(incarnation);
        }
    }
}
