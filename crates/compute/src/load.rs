//! Measures the load of each served group, and exchanges it with the other compute nodes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_event_loop::get_idle_time;
use celldb_placement::balance::{Balancer, GroupSample, LoadEstimator, NodeSample};
use celldb_protocol::NodeId;
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::load::LoadReport;
use celldb_protocol::map::Role;
use celldb_session::SessionServer;
use celldb_transport::{Channel, Event, Network};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::MissedTickBehavior;

use crate::directory::Directory;
use crate::log_client::LogClient;
use crate::reader_thread::ReaderThread;
use crate::steal_time::StealMeter;

pub(crate) async fn exchange_loads(
    node: NodeId,
    network: Network,
    balancer: Rc<RefCell<Balancer>>,
    client: Rc<LogClient>,
    directory: Rc<Directory>,
    sessions: Rc<SessionServer>,
    mut reader: ReaderThread,
) {
    let (sender, mut receiver) = network.open_channel::<LoadReport>(Channel::Load);
    let mut recipients = network.list_peers(Role::Compute);
    recipients.retain(|recipient| *recipient != node);
    let (mut meter, mut estimator) = (ThreadMeter::start(), LoadEstimator::default());
    let mut steal_meter = StealMeter::open();
    let mut ticker = tokio::time::interval(HEARTBEAT_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticker.tick().await;
        let (mut balancer, mut owner) = (balancer.borrow_mut(), client.borrow_owner());
        while let Some(event) = receiver.try_recv() {
            if let Event::Message(sender, report) = event {
                balancer.handle_report(sender, &report);
            }
        }
        let sample = meter.take_sample(steal_meter.measure_stolen_share(), &directory, &sessions);
        reader.handle_load(sample.busy_share);
        let usage = estimator.estimate_usage(&sample);
        sessions.set_speed(usage.speed);
        tracing::debug!(
            sample.busy_share,
            active_session_count = sample.count_active_sessions(),
            usage.speed,
            "measured load"
        );
        let report = balancer.handle_tick(&usage, owner.list_eligible_peers(), owner.get_map());
        owner.set_preferred_owners(balancer.list_preferred_owners().collect());
        recipients.iter().for_each(|recipient| sender.send(*recipient, &report));
    }
}

struct ThreadMeter {
    start_time: Instant,
    start_idle_time: Duration,
    start_cpu_time: Duration,
}

impl ThreadMeter {
    fn start() -> Self {
        Self {
            start_time: Instant::now(),
            start_idle_time: get_idle_time(),
            start_cpu_time: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        }
    }

    /// Returns the measurements since the last call.
    fn take_sample(
        &mut self,
        stolen_share: f32,
        directory: &Directory,
        sessions: &SessionServer,
    ) -> NodeSample {
        let previous = std::mem::replace(self, Self::start());
        let elapsed = self.start_time - previous.start_time;
        let busy_time = elapsed.saturating_sub(self.start_idle_time - previous.start_idle_time);
        let get_share = |time: Duration| time.div_duration_f32(elapsed.max(HEARTBEAT_INTERVAL / 2));
        let session_counts = sessions.count_active_sessions();
        let describe = |(group, epoch, time)| GroupSample {
            group,
            epoch,
            running_time: get_share(time),
            active_session_count: session_counts.get(&group).copied().unwrap_or(0),
        };
        NodeSample {
            busy_share: get_share(busy_time),
            cpu_share: get_share(self.start_cpu_time.saturating_sub(previous.start_cpu_time)),
            stolen_share,
            groups: directory.take_running_times().into_iter().map(describe).collect(),
        }
    }
}
