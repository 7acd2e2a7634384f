//! The server of the `Admin` channel, which runs on the listener thread of every node.

use std::collections::BTreeMap;
use std::fs;
use std::time::Instant;

use celldb_protocol::admin::{AdminMessage, ProcessStatus};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;

use crate::{Event, Receiver, Sender};

/// Connects the `Admin` channel with the node's [`MapSubscription`](crate::MapSubscription).
#[derive(Default)]
pub(crate) struct MapVersions {
    /// The version that the node has.
    pub current: watch::Sender<u64>,
    /// The highest version that the node has been told to exist.
    pub announced: watch::Sender<u64>,
}

impl MapVersions {
    pub fn announce(&self, version: u64) {
        self.announced.send_modify(|announced| *announced = version.max(*announced));
    }
}

pub(crate) async fn serve(
    (sender, mut receiver): (Sender<AdminMessage>, Receiver<AdminMessage>),
    map_versions: &MapVersions,
) {
    let start_time = Instant::now();
    let mut current_version = map_versions.current.subscribe();
    let mut awaited_versions = BTreeMap::new();
    loop {
        tokio::select! {
            event = receiver.recv() => match event {
                Event::Message(peer, AdminMessage::GetStatus) => {
                    sender.send(peer, &AdminMessage::Status(read_process_status(start_time)));
                }
                Event::Message(peer, AdminMessage::SyncMap { version }) => {
                    map_versions.announce(version);
                    awaited_versions.insert(peer, version);
                }
                Event::Message(_, AdminMessage::Status(_) | AdminMessage::MapSynced { .. }) => {}
                Event::Disconnected(peer) => drop(awaited_versions.remove(&peer)),
            },
            _ = current_version.changed() => {}
        }
        let version = *current_version.borrow_and_update();
        for (peer, _) in awaited_versions.extract_if(.., |_, awaited| *awaited <= version) {
            sender.send(peer, &AdminMessage::MapSynced { version });
        }
    }
}

fn read_process_status(start_time: Instant) -> ProcessStatus {
    let resident_page_count = fs::read_to_string("/proc/self/statm")
        .ok()
        .and_then(|text| text.split(' ').nth(1)?.parse::<u64>().ok());
    ProcessStatus {
        release: env!("CARGO_PKG_VERSION").to_owned(),
        uptime: start_time.elapsed(),
        cpu_time: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        resident_bytes: resident_page_count.unwrap_or(0) * rustix::param::page_size() as u64,
    }
}
