//! Checks that `data_dir` accepts the temporary files of large statements, and drains the node if not.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;
use std::{fs, thread};

use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_transport::{MapClient, MapClientError, Network, set_problem};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::log_client::LogClient;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The disk has failed after this many failed probes in a row.
const MAX_FAILURE_COUNT: u32 = 3;
const MAP_TIMEOUT: Duration = Duration::from_secs(15);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DRAIN_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Probes `data_dir` on a thread that may wait for the disk. The result tells whether it has failed.
pub(crate) fn start_probes(data_dir: PathBuf) -> io::Result<watch::Receiver<bool>> {
    let (sender, receiver) = watch::channel(false);
    let mut failure_count = 0_u32;
    thread::Builder::new().name("scratch-disk".to_owned()).spawn(move || {
        while !sender.is_closed() {
            // The next owner's disk may be just as full, and this one frees itself.
            let error = probe_directory(&data_dir).err().filter(|error| {
                !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
            });
            failure_count = if error.is_some() { failure_count.saturating_add(1) } else { 0 };
            let error = error.filter(|_| failure_count >= MAX_FAILURE_COUNT);
            sender.send_replace(error.is_some());
            let describe = |error| format!("cannot create temporary files in data_dir: {error}");
            set_problem("scratch_disk", error.map(describe));
            thread::sleep(PROBE_INTERVAL);
        }
    })?;
    Ok(receiver)
}

/// Creates a missing `data_dir` again, as a restart would.
fn probe_directory(data_dir: &Path) -> io::Result<()> {
    fs::create_dir_all(data_dir)?;
    tempfile::tempfile_in(data_dir)?.write_all(&[0])
}

/// Drains `node` while its disk `has_failed`, until an operator undrains it.
pub(crate) async fn drain_after_failure(
    node: NodeId,
    network: Network,
    client: Rc<LogClient>,
    mut has_failed: watch::Receiver<bool>,
) {
    while has_failed.wait_for(|has_failed| *has_failed).await.is_ok() {
        if let Err(error) = drain_alone(node, &network, &client).await {
            tracing::warn!(%error, "cannot drain this node, whose data_dir has failed");
        }
        sleep(MAX_DRAIN_RETRY_DELAY.mul_f64(rand::random())).await;
    }
}

/// Drains `node` only if no other is drained. A fault that all disks share must not leave the
/// cell's load to one node.
async fn drain_alone(
    node: NodeId,
    network: &Network,
    client: &LogClient,
) -> Result<(), MapClientError> {
    let count_drained_nodes = || {
        let map = client.get_map();
        map.list_nodes(Role::Compute).filter(|id| map.nodes[id].is_drained).count()
    };
    if count_drained_nodes() > 0 {
        return Ok(());
    }
    let set_drained = async |is_drained| {
        let change = MapChange::SetDrained { nodes: vec![node], is_drained };
        let version = MapClient::new(network).change_map(change, MAP_TIMEOUT).await?;
        while client.get_map().version < version {
            sleep(MAP_POLL_INTERVAL).await;
        }
        Ok::<_, MapClientError>(())
    };
    tracing::warn!("draining this node, because its data_dir has failed");
    set_drained(true).await?;
    // Another node may have done the same at the same time.
    if count_drained_nodes() > 1 { set_drained(false).await } else { Ok(()) }
}
