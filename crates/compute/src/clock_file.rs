//! Keeps the log nodes' disk clocks across a restart, for a cold start of the cell.
//!
//! Without it and without flush proofs, a cold start waits for every log node or for an operator.

use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use celldb_config::write_private_file;
use celldb_protocol::CellIncarnation;
use celldb_protocol::disk_clock::DiskClocks;
use celldb_protocol::encoding::{decode_sealed, encode_sealed};
use tokio::sync::watch;

const FILE_NAME: &str = "disk-clocks";
const FORMAT_VERSION: u8 = 1;
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// The clocks, with the incarnation of the cell that they belong to.
pub(crate) type WitnessedClocks = (Option<CellIncarnation>, DiskClocks);

/// Loads the clocks of `data_dir`, and stores their changes on a thread that may wait for the disk.
pub(crate) fn open_clock_file(data_dir: &Path) -> io::Result<watch::Sender<WitnessedClocks>> {
    let path = data_dir.join(FILE_NAME);
    let content = fs::read(&path).unwrap_or_default();
    let mut stored: WitnessedClocks = decode_sealed(FORMAT_VERSION, &content).unwrap_or_default();
    let (sender, receiver) = watch::channel(stored.clone());
    thread::Builder::new().name("clock-file".to_owned()).spawn(move || {
        while receiver.has_changed().is_ok() {
            thread::sleep(WRITE_INTERVAL);
            let current = receiver.borrow().clone();
            if current != stored {
                match write_private_file(&path, &encode_sealed(FORMAT_VERSION, &current)) {
                    Ok(()) => stored = current,
                    Err(error) => tracing::debug!(%error, "cannot store the disk clocks"),
                }
            }
        }
    })?;
    Ok(sender)
}
