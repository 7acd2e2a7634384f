//! Heartbeats, on a thread of their own so that a busy event loop does not look like a dead node.

use celldb_event_loop::spawn_event_loop;
use celldb_protocol::NodeId;
use celldb_protocol::heartbeat::{HEARTBEAT_INTERVAL, Heartbeat, OwnerHeartbeat, Progress};
use celldb_protocol::map::Role;
use celldb_replication::{CLOCK_REPORT_PERIOD, witness_disk_clock};
use celldb_transport::{Channel, Event, Network, Sender};
use tokio::sync::{mpsc, watch};
use tokio::time::MissedTickBehavior;

use crate::clock_file::WitnessedClocks;
use crate::watchdog;

const MAX_QUEUED_HEARTBEAT_COUNT: usize = 1024;

/// The event loop's side of the heartbeat thread.
pub(crate) struct HeartbeatThread {
    own_heartbeat: watch::Sender<OwnerHeartbeat>,
    received_heartbeats: mpsc::Receiver<(NodeId, Heartbeat)>,
}

impl HeartbeatThread {
    pub fn start(
        network: &Network,
        clocks: watch::Sender<WitnessedClocks>,
    ) -> std::io::Result<Self> {
        let (own_heartbeat, own_receiver) = watch::channel(OwnerHeartbeat::default());
        let (sender, received_heartbeats) = mpsc::channel(MAX_QUEUED_HEARTBEAT_COUNT);
        let exchange =
            Exchange { own_heartbeat: own_receiver, received_heartbeats: sender, clocks };
        let network = network.clone();
        spawn_event_loop("heartbeat", async move || exchange.run(&network).await)?;
        Ok(Self { own_heartbeat, received_heartbeats })
    }

    /// Shows that the event loop runs. A heartbeat that differs from the last is sent at once.
    pub fn publish(&self, heartbeat: OwnerHeartbeat) {
        watchdog::record_progress();
        if *self.own_heartbeat.borrow() != heartbeat {
            self.own_heartbeat.send_replace(heartbeat);
        }
    }

    /// Returns the heartbeats received since the last call, or `None` if the thread has stopped.
    pub fn take_heartbeats(&mut self) -> Option<Vec<(NodeId, Heartbeat)>> {
        (!self.received_heartbeats.is_closed())
            .then(|| std::iter::from_fn(|| self.received_heartbeats.try_recv().ok()).collect())
    }
}

struct Exchange {
    own_heartbeat: watch::Receiver<OwnerHeartbeat>,
    received_heartbeats: mpsc::Sender<(NodeId, Heartbeat)>,
    clocks: watch::Sender<WitnessedClocks>,
}

impl Exchange {
    async fn run(mut self, network: &Network) {
        let (sender, mut receiver) = network.open_channel::<Heartbeat>(Channel::Heartbeat);
        let recipients =
            [network.list_peers(Role::Log), network.list_peers(Role::Gateway)].concat();
        let mut ticker = tokio::time::interval(HEARTBEAT_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut tick_count: u64 = 0;
        loop {
            tokio::select! {
                _ = ticker.tick() => {
                    tick_count += 1;
                    if tick_count.is_multiple_of(CLOCK_REPORT_PERIOD) {
                        self.report_clocks(network, &sender);
                    }
                }
                change = self.own_heartbeat.changed() => if change.is_err() { return },
                event = receiver.recv() => {
                    self.receive_heartbeat(event, network, &sender);
                    continue;
                }
            }
            if !watchdog::has_failed() {
                let published = self.own_heartbeat.borrow_and_update().clone();
                let mut heartbeat = adjust_claims(published, watchdog::is_report_pending());
                if watchdog::is_starved() {
                    allow_preemption(&mut heartbeat);
                }
                let heartbeat = Heartbeat::Owner(heartbeat);
                recipients.iter().for_each(|recipient| sender.send(*recipient, &heartbeat));
            }
        }
    }

    fn report_clocks(&self, network: &Network, sender: &Sender<Heartbeat>) {
        if let Some(incarnation) = network.get_cell_incarnation()
            && let Some(clocks) = self.clocks.borrow().get(&incarnation)
        {
            let report = Heartbeat::DiskClocks(clocks.clone());
            network.list_peers(Role::Log).into_iter().for_each(|node| sender.send(node, &report));
        }
    }

    fn receive_heartbeat(
        &self,
        event: Event<Heartbeat>,
        network: &Network,
        sender: &Sender<Heartbeat>,
    ) {
        match event {
            Event::Message(log_node, Heartbeat::Probe(sent_at)) => {
                sender.send(log_node, &Heartbeat::ProbeReply(sent_at))
            }
            Event::Message(peer, heartbeat) => {
                if let Some(incarnation) = network.get_cell_incarnation() {
                    self.clocks.send_modify(|witnessed| {
                        let clocks = witnessed.entry(incarnation).or_default();
                        if let Some(reply) = witness_disk_clock(clocks, peer, &heartbeat) {
                            sender.send(peer, &reply);
                        }
                    });
                }
                drop(self.received_heartbeats.try_send((peer, heartbeat)))
            }
            Event::Disconnected(_) => {}
        }
    }
}

/// A claim below [`Progress::Timely`] lets another node take the group, and a stalled event loop
/// cannot update it. While `is_report_pending`, that node would run the request before a quarantine.
fn adjust_claims(mut heartbeat: OwnerHeartbeat, is_report_pending: bool) -> OwnerHeartbeat {
    for claim in heartbeat.claims.iter_mut().filter(|claim| is_report_pending && claim.is_serving) {
        claim.progress = Progress::Timely;
    }
    heartbeat
}

/// Lets other nodes take the groups of `heartbeat`, and keeps them from handing any back. Unlike a
/// silent node, this one continues to serve if no other can do better.
fn allow_preemption(heartbeat: &mut OwnerHeartbeat) {
    heartbeat.is_healthy = false;
    for claim in &mut heartbeat.claims {
        claim.progress = claim.progress.min(Progress::Slow);
    }
}

#[cfg(test)]
mod tests {
    use celldb_protocol::heartbeat::GroupClaim;
    use celldb_protocol::{Epoch, GroupId};

    use super::*;

    #[test]
    fn starved_node_makes_no_timely_claim() {
        let (group, epoch) = (GroupId(1), Epoch::default());
        let claims = [Progress::Timely, Progress::Stalled].map(|progress| GroupClaim {
            group,
            epoch,
            is_serving: true,
            progress,
        });
        let mut heartbeat =
            OwnerHeartbeat { is_healthy: true, claims: claims.into(), ..OwnerHeartbeat::default() };
        allow_preemption(&mut heartbeat);
        let progress = Vec::from_iter(heartbeat.claims.iter().map(|claim| claim.progress));
        assert_eq!(progress, [Progress::Slow, Progress::Stalled]);
        assert!(!heartbeat.is_healthy);
    }

    #[test]
    fn served_group_cannot_be_preempted_while_a_report_is_pending() {
        let get_progress = |is_serving, is_report_pending| {
            let (group, epoch) = (GroupId(1), Epoch::default());
            let claims = vec![GroupClaim { group, epoch, is_serving, progress: Progress::Slow }];
            let heartbeat = OwnerHeartbeat { claims, ..OwnerHeartbeat::default() };
            adjust_claims(heartbeat, is_report_pending).claims[0].progress
        };
        assert_eq!(get_progress(true, true), Progress::Timely);
        assert_eq!(get_progress(true, false), Progress::Slow);
        assert_eq!(get_progress(false, true), Progress::Slow);
    }
}
