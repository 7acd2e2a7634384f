//! The archiver of one log node.
//!
//! The members of a group elect one of themselves, which runs a [`GroupWriter`] for it. The election
//! only spreads the work and replaces a writer that has stopped. Safety rests on the heads alone.

mod base;
mod capabilities;
mod cell_reader;
mod cell_view;
mod check;
mod clock;
mod compaction;
mod election;
mod expiry;
mod fork;
mod location;
mod node_clock;
mod peer_client;
mod round;
mod scan;
mod upload;
pub(crate) mod verification;
mod writer;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use celldb_config::{CellConfig, CellSettings};
use celldb_event_loop::spawn_event_loop;
use celldb_protocol::archive::{ArchiveMessage, ArchiverStatus};
use celldb_protocol::map::Role;
use celldb_protocol::{GroupId, NodeId};
use celldb_transport::{Channel, Event, Network};
use jiff::Timestamp;
use metrics::{counter, gauge};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::spawn_local;
use tokio::time::{Instant, MissedTickBehavior, interval};
use tracing::{debug, error, warn};

pub(crate) use self::cell_reader::CellReader;
use self::cell_view::CellObserver;
use self::election::{ANNOUNCEMENT_INTERVAL, Election};
pub use self::node_clock::NodeClock;
use self::peer_client::PeerClient;
use self::writer::GroupWriter;
use crate::format::History;
use crate::format::batch::Span;
use crate::format::head::HeadError;
use crate::store::StoreError;

/// A round may be this late, for example while it waits for a dark node.
const MAX_ROUND_DELAY: Duration = Duration::from_secs(3);
/// These bound the memory of a node's uploads, each of which has about 4 MiB.
const MAX_CHUNK_UPLOAD_COUNT: usize = 8;
const MAX_BATCH_UPLOAD_COUNT: usize = 16;

const GAP_COUNTER: &str = "celldb_archive_gaps_total";
const DAMAGE_COUNTER: &str = "celldb_archive_damage_total";

struct Archiver {
    cell: CellConfig,
    reader: CellReader,
    observer: CellObserver,
    election: RefCell<Election>,
    /// With the identifier of its store. `None` while the location is unreachable, belongs to another
    /// cell, or is not the store that the cell map names.
    history: RefCell<Option<(History, u64)>>,
    peer_client: PeerClient,
    /// What the last check found at the location, whether or not the cell uses that store.
    store_id: Cell<Option<u64>>,
    /// How many groups had a head at the last check of the location.
    archived_group_count: Cell<usize>,
    writers: RefCell<BTreeMap<GroupId, Rc<GroupWriter>>>,
    /// Whether the store has failed a writer, and has accepted no probe since.
    has_store_failed: Cell<bool>,
    /// When the node last expired each group without a writer's head.
    expiry_times: RefCell<BTreeMap<GroupId, Instant>>,
    /// Tenants take turns object by object, because tokio's semaphores and mutexes are fair.
    chunk_permits: Semaphore,
    batch_permits: Semaphore,
    /// Bounds the load on the page services, which also serve the owners' fetches.
    fetch_lock: Mutex<()>,
}

/// Starts the archiver of the log node `node` on a new thread, if `cell` has an archive. It takes the
/// `Control` channel of `network`, and retries every failure forever.
pub fn start_archiver(cell: &CellConfig, node: NodeId, network: &Network) -> io::Result<NodeClock> {
    let clock = NodeClock::new(cell.archive.is_some());
    if cell.archive.is_none() {
        return Ok(clock);
    }
    verification::begin_verification();
    for name in [GAP_COUNTER, DAMAGE_COUNTER] {
        counter!(name).increment(0);
    }
    let (cell, network) = (cell.clone(), network.clone());
    let node_clock = clock.clone();
    let run_archiver = async move || {
        let interval = cell.settings.get_archive_interval();
        let archiver = Rc::new(Archiver {
            cell,
            reader: CellReader::new(network.clone()),
            observer: CellObserver::new(&network, node_clock),
            election: Election::new(node, Instant::now()).into(),
            history: RefCell::default(),
            peer_client: PeerClient::new(&network),
            store_id: Cell::default(),
            archived_group_count: Cell::default(),
            writers: RefCell::default(),
            has_store_failed: Cell::default(),
            expiry_times: RefCell::default(),
            chunk_permits: Semaphore::new(MAX_CHUNK_UPLOAD_COUNT),
            batch_permits: Semaphore::new(MAX_BATCH_UPLOAD_COUNT),
            fetch_lock: Mutex::default(),
        });
        tokio::join!(
            archiver.observer.observe_cell(&network, interval),
            archiver.watch_location(),
            archiver.watch_capabilities(),
            archiver.serve_peers(&network),
        )
    };
    spawn_event_loop("archiver", run_archiver).map(|_| clock)
}

/// Returns how much earlier than a requested time a state may be that `--allow-stale` accepts.
pub fn get_time_tolerance(settings: &CellSettings) -> Duration {
    settings.get_archive_interval() + MAX_ROUND_DELAY
}

/// Raises the alert for objects that the archive has lost.
fn report_damage(description: impl std::fmt::Display) {
    error!("the archive is damaged: {description}");
    counter!(DAMAGE_COUNTER).increment(1);
}

/// Raises the alert for records that the log nodes dropped before they were archived.
fn report_gap(group: GroupId, Span { previous_lsn, last_lsn }: Span) {
    warn!(%group, %previous_lsn, %last_lsn, "the archive has a gap");
    counter!(GAP_COUNTER).increment(1);
}

impl Archiver {
    async fn serve_peers(self: &Rc<Self>, network: &Network) -> Infallible {
        let (sender, mut receiver) = network.open_channel(Channel::Control);
        let mut timer = interval(ANNOUNCEMENT_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                event = receiver.recv() => match event {
                    Event::Message(_, ArchiveMessage::Progress(times)) => {
                        self.election.borrow_mut().record_progress(&times, Instant::now());
                    }
                    Event::Message(peer, ArchiveMessage::GetStatus(request_id)) => {
                        let clock = self.observer.clock.node_clock.read_report();
                        let status = ArchiverStatus { clock, store_id: self.store_id.get() };
                        sender.send(peer, &ArchiveMessage::Status(request_id, status));
                    }
                    _ => {}
                },
                _ = timer.tick() => {
                    let times = self.list_progress();
                    if !times.is_empty() {
                        let mut election = self.election.borrow_mut();
                        election.record_progress(&times, Instant::now());
                        let message = ArchiveMessage::Progress(times);
                        let peers = network.list_peers(Role::Log).into_iter();
                        let peers = peers.filter(|&peer| peer != election.node);
                        peers.for_each(|peer| sender.send(peer, &message));
                    }
                    self.start_writers();
                    self.export_metrics();
                }
            }
        }
    }

    /// Returns whether a writer has announced a head of `group` in the current store.
    fn was_archived(&self, group: GroupId) -> bool {
        self.election.borrow().get_complete_time(group).is_some()
    }

    fn list_progress(&self) -> Vec<(GroupId, i64)> {
        let writers = self.writers.borrow();
        let times = writers.iter().map(|(&group, writer)| (group, writer.get_recent_progress()));
        times.filter_map(|(group, time)| Some((group, time?.as_millisecond()))).collect()
    }

    fn start_writers(self: &Rc<Self>) {
        let Some((view, history)) = self.observer.get_view().zip(self.history.borrow().clone())
        else {
            return self.election.borrow_mut().restart_timers(Instant::now());
        };
        for (group, placement) in view.list_groups() {
            if !self.writers.borrow().contains_key(&group)
                && self.election.borrow().is_elected(group, &placement.members, Instant::now())
            {
                let writer =
                    Rc::new(GroupWriter::new(Rc::clone(self), history.clone(), group, view.time));
                self.writers.borrow_mut().insert(group, Rc::clone(&writer));
                spawn_local(Rc::clone(self).supervise_writer(group, writer));
            }
        }
    }

    async fn supervise_writer(self: Rc<Self>, group: GroupId, writer: Rc<GroupWriter>) {
        let Err(error) = writer.archive_group().await;
        match error.downcast_ref() {
            Some(HeadError::Fenced) => debug!(%group, "{error}"),
            Some(HeadError::Emptied) => report_damage(format_args!("group {group}: {error}")),
            _ => warn!(%group, "cannot archive the log: {error:#}"),
        }
        self.writers.borrow_mut().remove(&group);
        self.election.borrow_mut().record_exit(group, Instant::now());
        let has_write_failed =
            error.is::<StoreError>() || matches!(error.downcast_ref(), Some(HeadError::Store(_)));
        self.has_store_failed.update(|has_failed| has_failed || has_write_failed);
        if has_write_failed && let Err(error) = writer.free_space().await {
            debug!(%group, "cannot expire the archive: {error:#}");
        }
    }

    fn export_metrics(&self) {
        let to_seconds = |time: Timestamp| time.as_millisecond() as f64 / 1e3;
        let (election, writers) = (self.election.borrow(), self.writers.borrow());
        let complete_time = self.observer.get_view().and_then(|view| {
            view.list_groups().map(|(group, _)| election.get_complete_time(group)).min()?
        });
        gauge!("celldb_archive_time_seconds").set(complete_time.map_or(0.0, to_seconds));
        gauge!("celldb_archive_groups").set(writers.len() as f64);
        let doubtful_writers =
            writers.values().filter(|writer| writer.state.borrow().find_doubt_start().is_some());
        gauge!("celldb_archive_doubtful_groups").set(doubtful_writers.count() as f64);
        let due_count: usize = writers.values().map(|writer| writer.count_missing_bases()).sum();
        gauge!("celldb_archive_due_bases").set(due_count as f64);
        let check_time = writers.values().map(|writer| writer.check_time.get()).min();
        let now = self.observer.get_view().map_or_else(Timestamp::now, |view| view.time);
        gauge!("celldb_archive_expiry_time_seconds").set(to_seconds(check_time.unwrap_or(now)));
    }
}
