//! Keeps the log nodes' disk clocks across a restart, for a cold start of the cell.
//!
//! Without it and without flush proofs, a cold start waits for every log node or for an operator.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use celldb_config::write_private_file;
use celldb_protocol::CellIncarnation;
use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::encoding::{decode_sealed, encode_sealed};
use celldb_transport::{MapSubscription, Network};
use tokio::sync::watch;

const FILE_NAME: &str = "disk-clocks";
const FORMAT_VERSION: u8 = 2;
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// The clocks of each incarnation of the cell. A rollback can revive an earlier incarnation.
pub(crate) type WitnessedClocks = BTreeMap<CellIncarnation, DiskClocks>;

/// Loads the clocks of `data_dir`, and stores their changes on a thread that may wait for the disk.
pub(crate) fn open_clock_file(
    data_dir: &Path,
    network: &Network,
) -> io::Result<watch::Sender<WitnessedClocks>> {
    let path = data_dir.join(FILE_NAME);
    let content = fs::read(&path).unwrap_or_default();
    let mut stored = decode_clocks(&content).unwrap_or_default();
    let (sender, receiver) = watch::channel(stored.clone());
    // A cell that starts on old snapshots raises its counters too. If it admits no client, they must not
    // outdate the current disks, on which an operator may still start it.
    let mut start_maps = Some(MapSubscription::start_verified(network)?);
    thread::Builder::new().name("clock-file".to_owned()).spawn(move || {
        while receiver.has_changed().is_ok() {
            thread::sleep(WRITE_INTERVAL);
            let current = receiver.borrow().clone();
            start_maps.take_if(|maps| maps.get_map().is_some_and(|map| !map.refuses_clients()));
            if start_maps.is_none() && current != stored {
                match write_private_file(&path, &encode_sealed(FORMAT_VERSION, &current)) {
                    Ok(()) => stored = current,
                    Err(error) => tracing::debug!(%error, "cannot store the disk clocks"),
                }
            }
        }
    })?;
    Ok(sender)
}

/// Returns `None` if `content` is damaged. Format 1 has the clocks of one incarnation.
fn decode_clocks(content: &[u8]) -> Option<WitnessedClocks> {
    decode_sealed(FORMAT_VERSION, content).ok().or_else(|| {
        let (incarnation, clocks): (Option<_>, _) = decode_sealed(1, content).ok()?;
        Some([(incarnation?, clocks)].into())
    })
}

#[cfg(test)]
mod tests {
    use celldb_protocol::NodeId;

    use super::*;

    #[test]
    fn reads_format_1() {
        let clocks = decode_clocks(include_bytes!("../tests/fixtures/disk-clocks-1")).unwrap();
        let [clocks] = &Vec::from_iter(clocks.into_values())[..] else { panic!() };
        let log_nodes = (0..100).filter(|&id| clocks.get_clock(NodeId(id)).get_value() > 0);
        assert_eq!(log_nodes.count(), 9);
    }
}
