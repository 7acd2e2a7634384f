//! Heartbeats, on a thread of their own so that a busy event loop does not look like a dead node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use celldb_event_loop::spawn_event_loop;
use celldb_protocol::NodeId;
use celldb_protocol::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat, LogHeartbeat, OwnerHeartbeat};
use celldb_protocol::map::Role;
use celldb_transport::{Channel, Event, Network, Sender};
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use crate::watchdog;

const MAX_QUEUED_HEARTBEAT_COUNT: usize = 1024;

/// The event loop's side of the heartbeat thread.
pub(crate) struct HeartbeatThread {
    /// Whether some gateway has recently reported that it hears this node.
    is_reachable: Arc<AtomicBool>,
    own_heartbeat: watch::Sender<OwnerHeartbeat>,
    log_heartbeats: mpsc::Receiver<(NodeId, LogHeartbeat)>,
}

impl HeartbeatThread {
    pub fn start(
        network: &Network,
        node: NodeId,
        failure_timeout: Duration,
    ) -> std::io::Result<Self> {
        let is_reachable = Arc::new(AtomicBool::new(false));
        let (own_heartbeat, own_receiver) = watch::channel(OwnerHeartbeat::default());
        let (log_sender, log_heartbeats) = mpsc::channel(MAX_QUEUED_HEARTBEAT_COUNT);
        let exchange = Exchange {
            node,
            is_reachable: is_reachable.clone(),
            own_heartbeat: own_receiver,
            log_heartbeats: log_sender,
            gateway_timeout: 2 * failure_timeout,
        };
        let network = network.clone();
        spawn_event_loop("heartbeat", async move || exchange.run(&network).await)?;
        Ok(Self { is_reachable, own_heartbeat, log_heartbeats })
    }

    /// Shows that the event loop runs. A heartbeat that differs from the last is sent at once.
    pub fn publish(&self, heartbeat: OwnerHeartbeat) {
        watchdog::record_progress();
        if *self.own_heartbeat.borrow() != heartbeat {
            self.own_heartbeat.send_replace(heartbeat);
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.is_reachable.load(Ordering::Relaxed)
    }

    /// Returns the heartbeats received since the last call, or `None` if the thread has stopped.
    pub fn take_log_heartbeats(&mut self) -> Option<Vec<(NodeId, LogHeartbeat)>> {
        (!self.log_heartbeats.is_closed())
            .then(|| std::iter::from_fn(|| self.log_heartbeats.try_recv().ok()).collect())
    }
}

struct Exchange {
    node: NodeId,
    is_reachable: Arc<AtomicBool>,
    own_heartbeat: watch::Receiver<OwnerHeartbeat>,
    log_heartbeats: mpsc::Sender<(NodeId, LogHeartbeat)>,
    gateway_timeout: Duration,
}

impl Exchange {
    async fn run(mut self, network: &Network) {
        let (sender, mut receiver) = network.open_channel::<Heartbeat>(Channel::Heartbeat);
        let recipients =
            [network.list_peers(Role::Log), network.list_peers(Role::Gateway)].concat();
        let mut ticker = tokio::time::interval(HEARTBEAT_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        // Counted in intervals, so that time spent paused does not count.
        let mut gateway_silence = self.gateway_timeout;
        loop {
            tokio::select! {
                _ = ticker.tick() => {
                    gateway_silence += HEARTBEAT_INTERVAL;
                    self.is_reachable.store(gateway_silence <= self.gateway_timeout, Ordering::Relaxed);
                }
                change = self.own_heartbeat.changed() => if change.is_err() { return },
                event = receiver.recv() => {
                    if self.receive_heartbeat(event, &sender) {
                        gateway_silence = Duration::ZERO;
                    }
                    continue;
                }
            }
            if !watchdog::has_failed() {
                let heartbeat = Heartbeat::Owner(self.own_heartbeat.borrow_and_update().clone());
                recipients.iter().for_each(|recipient| sender.send(*recipient, &heartbeat));
            }
        }
    }

    /// Returns whether `event` shows that a gateway can reach this node.
    fn receive_heartbeat(&self, event: Event<Heartbeat>, sender: &Sender<Heartbeat>) -> bool {
        match event {
            Event::Message(_, Heartbeat::Gateway(heartbeat)) => {
                heartbeat.reachable_nodes.contains(&self.node)
            }
            Event::Message(log_node, Heartbeat::Log(heartbeat)) => {
                self.log_heartbeats.try_send((log_node, heartbeat)).ok();
                false
            }
            Event::Message(log_node, Heartbeat::Probe(sent_at)) => {
                sender.send(log_node, &Heartbeat::ProbeReply(sent_at));
                false
            }
            _ => false,
        }
    }
}
