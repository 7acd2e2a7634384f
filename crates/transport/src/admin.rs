//! The server of the `Admin` channel, which runs on the listener thread of every node.

use std::collections::BTreeMap;

use celldb_protocol::admin::AdminMessage;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use crate::endpoint::Endpoint;
use crate::process::{ProcessMonitor, SAMPLE_INTERVAL};
use crate::{Event, Receiver, Sender};

/// Connects the `Admin` channel with the node's [`MapSubscription`](crate::MapSubscription).
#[derive(Default)]
pub(crate) struct MapVersions {
    /// The highest version that the node has.
    current: watch::Sender<u64>,
    /// The highest version that the node has been told to exist.
    pub announced: watch::Sender<u64>,
}

impl MapVersions {
    /// A node can have several subscriptions, whose maps arrive in any order.
    pub fn record_received(&self, version: u64) {
        self.current.send_modify(|current| *current = version.max(*current));
    }

    pub fn announce(&self, version: u64) {
        self.announced.send_modify(|announced| *announced = version.max(*announced));
    }
}

pub(crate) async fn serve(
    (sender, mut receiver): (Sender<AdminMessage>, Receiver<AdminMessage>),
    map_versions: &MapVersions,
    endpoint: &Endpoint,
) {
    let mut monitor = ProcessMonitor::new();
    let mut sample_timer = interval(SAMPLE_INTERVAL);
    sample_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut current_version = map_versions.current.subscribe();
    let mut awaited_versions = BTreeMap::new();
    loop {
        tokio::select! {
            event = receiver.recv() => match event {
                Event::Message(peer, AdminMessage::GetStatus) => {
                    sender.send(peer, &AdminMessage::Status(monitor.get_status(&endpoint.realm)));
                }
                Event::Message(peer, AdminMessage::GetDirectoryOrigin) => {
                    let origin = endpoint.incarnation.directory_origin.borrow().clone();
                    sender.send(peer, &AdminMessage::DirectoryOrigin(origin));
                    let members = endpoint.incarnation.map_members.borrow().clone();
                    sender.send(peer, &AdminMessage::MapMembers(members));
                }
                Event::Message(peer, AdminMessage::ChangeIncarnation(change)) => {
                    endpoint.incarnation.requested_change.send_replace(Some(change));
                    let origin = endpoint.incarnation.directory_origin.borrow().clone();
                    sender.send(peer, &AdminMessage::DirectoryOrigin(origin));
                }
                Event::Message(_, AdminMessage::Restart) => endpoint.incarnation.restart_if_changed(),
                Event::Message(peer, AdminMessage::SyncMap { version }) => {
                    map_versions.announce(version);
                    awaited_versions.insert(peer, version);
                }
                Event::Message(_, AdminMessage::Status(_) | AdminMessage::MapSynced { .. } | AdminMessage::DirectoryOrigin(_) | AdminMessage::MapMembers(_)) => {}
                Event::Disconnected(peer) => drop(awaited_versions.remove(&peer)),
            },
            _ = sample_timer.tick() => monitor.take_sample(),
            _ = current_version.changed() => {}
        }
        let version = *current_version.borrow_and_update();
        for (peer, _) in awaited_versions.extract_if(.., |_, awaited| *awaited <= version) {
            sender.send(peer, &AdminMessage::MapSynced { version });
        }
    }
}
