//! Measures the load of each served group, and exchanges it with the other compute nodes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_event_loop::get_idle_time;
use celldb_placement::balance::{Balancer, GroupUsage};
use celldb_protocol::NodeId;
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::load::LoadReport;
use celldb_protocol::map::Role;
use celldb_transport::{Channel, Event, Network};
use tokio::time::MissedTickBehavior;

use crate::directory::Directory;
use crate::log_client::LogClient;
use crate::reader_thread::ReaderThread;

pub(crate) async fn exchange_loads(
    node: NodeId,
    network: Network,
    balancer: Rc<RefCell<Balancer>>,
    client: Rc<LogClient>,
    directory: Rc<Directory>,
    mut reader: ReaderThread,
) {
    let (sender, mut receiver) = network.open_channel::<LoadReport>(Channel::Load);
    let mut recipients = network.list_peers(Role::Compute);
    recipients.retain(|recipient| *recipient != node);
    let mut meter = ThreadMeter::start();
    let mut ticker = tokio::time::interval(HEARTBEAT_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticker.tick().await;
        let (mut balancer, mut owner) = (balancer.borrow_mut(), client.borrow_owner());
        while let Some(event) = receiver.try_recv() {
            if let Event::Message(_, report) = event {
                balancer.handle_report(report);
            }
        }
        let busy_share = meter.take_busy_share();
        reader.handle_load(busy_share);
        let usages = apportion_load(estimate_load(busy_share), &directory);
        let report = balancer.handle_tick(&usages, owner.list_eligible_peers(), owner.get_map());
        owner.set_preferred_owners(balancer.list_preferred_owners().collect());
        recipients.iter().for_each(|recipient| sender.send(*recipient, &report));
    }
}

/// Returns the part of its capacity that an event loop uses. Batches grow with the request rate, so
/// the busy time grows only like its square root. See `journal/ownership-by-load.md`.
pub(crate) fn estimate_load(busy_share: f32) -> f32 {
    busy_share.powi(2)
}

/// Divides the thread's `load`, which includes sockets and replication, in proportion to the time
/// for which each group's statements have run.
fn apportion_load(load: f32, directory: &Directory) -> Vec<GroupUsage> {
    let running_times = directory.take_running_times();
    let total_time: Duration = running_times.iter().map(|(.., time)| *time).sum();
    let total_time = total_time.max(Duration::from_nanos(1));
    let describe = |(group, epoch, time): (_, _, Duration)| GroupUsage {
        group,
        epoch,
        load: load * time.div_duration_f32(total_time),
    };
    running_times.into_iter().map(describe).collect()
}

struct ThreadMeter {
    start_time: Instant,
    start_idle_time: Duration,
}

impl ThreadMeter {
    fn start() -> Self {
        Self { start_time: Instant::now(), start_idle_time: get_idle_time() }
    }

    /// Returns the part of the time since the last call in which the event loop had work.
    fn take_busy_share(&mut self) -> f32 {
        let previous = std::mem::replace(self, Self::start());
        let elapsed = self.start_time - previous.start_time;
        let busy_time = elapsed.saturating_sub(self.start_idle_time - previous.start_idle_time);
        busy_time.div_duration_f32(elapsed.max(HEARTBEAT_INTERVAL / 2))
    }
}
