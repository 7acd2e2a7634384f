//! Follows the cell map by polling the log nodes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use celldb_event_loop::spawn_event_loop;
use celldb_protocol::CellMap;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapMessage;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::admin::MapVersions;
use crate::{Channel, Event, Network};

/// Each poll goes to the next log node, so a dark zone delays a new map by a few intervals.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Applies while the subscription knows that a newer map exists.
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The newest cell map that the log nodes have served. Versions only increase.
///
/// A thread of its own polls and decodes the map. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct MapSubscription {
    maps: watch::Receiver<Option<Arc<CellMap>>>,
    versions: Arc<MapVersions>,
}

impl MapSubscription {
    pub fn start(network: &Network) -> io::Result<Self> {
        Self::start_polling(network, |known_version| MapMessage::GetMap { known_version })
    }

    /// Like [`Self::start`], but gets no map while a cold start checks the cell for a rollback.
    pub fn start_verified(network: &Network) -> io::Result<Self> {
        Self::start_polling(network, |known_version| MapMessage::GetVerifiedMap { known_version })
    }

    fn start_polling(network: &Network, build_request: fn(u64) -> MapMessage) -> io::Result<Self> {
        let (publisher, maps) = watch::channel(None);
        let versions = Arc::clone(&network.map_versions);
        let network = network.clone();
        spawn_event_loop("map-subscription", async move || {
            tokio::select! {
                () = follow_map(&network, build_request, &publisher) => {}
                () = publisher.closed() => {}
            }
        })?;
        Ok(Self { maps, versions })
    }

    /// Returns the newest map, or `None` until the first one has arrived.
    pub fn get_map(&self) -> Option<Arc<CellMap>> {
        self.maps.borrow().clone()
    }

    /// Returns the newest map once it differs from the one that this clone returned last. It is
    /// cancel safe.
    pub async fn wait_for_new_map(&mut self) -> Arc<CellMap> {
        self.maps.changed().await.expect("the polling thread outlives every subscription");
        self.maps.borrow_and_update().clone().expect("only maps are published")
    }

    /// Polls faster until the map has at least `version`, which the caller knows to be committed.
    pub async fn wait_for_version(&self, version: u64) {
        self.versions.announce(version);
        // `versions` is shared by all subscriptions of a network, so it may be ahead of this one.
        let mut maps = self.maps.clone();
        drop(maps.wait_for(|map| map.as_ref().map_or(0, |map| map.version) >= version).await);
    }
}

async fn follow_map(
    network: &Network,
    build_request: fn(u64) -> MapMessage,
    publisher: &watch::Sender<Option<Arc<CellMap>>>,
) {
    let (sender, mut receiver) = network.open_client_channel(Channel::Map);
    let mut announced_version = network.map_versions.announced.subscribe();
    let mut log_nodes = network.list_peers(Role::Log);
    log_nodes.shuffle(&mut rand::rng());
    let mut known_version = 0;
    for log_node in log_nodes.into_iter().cycle() {
        sender.send(log_node, &build_request(known_version));
        let is_behind = known_version < *announced_version.borrow_and_update();
        let deadline = Instant::now() + if is_behind { FAST_POLL_INTERVAL } else { POLL_INTERVAL };
        loop {
            let event = tokio::select! {
                event = receiver.recv() => event,
                _ = announced_version.changed() => break,
                () = sleep_until(deadline) => break,
            };
            if let Event::Message(_, MapMessage::Map(map)) = event
                && map.version > known_version
            {
                known_version = map.version;
                network.require_format_version(map.format_version);
                publisher.send_replace(Some(map));
                network.map_versions.record_received(known_version);
            }
        }
    }
}
