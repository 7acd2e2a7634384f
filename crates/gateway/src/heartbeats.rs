//! The gateway's side of the `Heartbeat` channel.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_protocol::heartbeat::{GatewayHeartbeat, HEARTBEAT_INTERVAL, Heartbeat, OwnerHeartbeat};
use celldb_protocol::map::Role;
use celldb_transport::{Channel, Event, Network};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior};

/// Reports which compute nodes the gateway hears, and passes their heartbeats to `owners`. It runs
/// on its own thread, so that client load does not make a compute node look unreachable.
pub async fn exchange_heartbeats(
    network: Network,
    failure_timeout: Duration,
    owners: mpsc::Sender<OwnerHeartbeat>,
) {
    let (sender, mut receiver) = network.open_channel::<Heartbeat>(Channel::Heartbeat);
    let compute_nodes = network.list_peers(Role::Compute);
    let mut receive_times = BTreeMap::new();
    let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !owners.is_closed() {
        tokio::select! {
            event = receiver.recv() => {
                if let Event::Message(node, Heartbeat::Owner(heartbeat)) = event {
                    receive_times.insert(node, Instant::now());
                    // The next heartbeat repeats everything, so a full queue may drop this one.
                    let _ = owners.try_send(heartbeat);
                }
            }
            _ = interval.tick() => {
                receive_times.retain(|_, time| time.elapsed() < failure_timeout);
                let reachable_nodes = receive_times.keys().copied().collect();
                let heartbeat = Heartbeat::Gateway(GatewayHeartbeat { reachable_nodes });
                compute_nodes.iter().for_each(|&node| sender.send(node, &heartbeat));
            }
        }
    }
}
