//! A thread that reports to the cell map which database has made this process fail.
//!
//! Only the failing process knows the cause, so a kill, a pause or a lost zone reports nothing.
//! See `journal/quarantine.md`.

mod deadlock;
mod memory;
mod signals;
mod stall;
mod starvation;
mod thread_clock;
mod thread_state;

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use celldb_config::CellSettings;
use celldb_engine::Engine;
use celldb_event_loop::spawn_event_loop;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::quarantine::{Crash, CrashCause};
use celldb_protocol::{BootId, DatabaseId};
use celldb_session::{SessionServer, find_running_request};
use celldb_transport::{MapClient, Network};
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, sleep};

use self::deadlock::DeadlockMonitor;
pub(crate) use self::memory::get_working_capacity;
use self::memory::{MemoryAction, MemoryMonitor};
pub use self::signals::start_crash_report;
use self::stall::StallMonitor;
use self::starvation::StarvationMonitor;
use self::thread_clock::ThreadClock;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const CACHE_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

static HAS_PROGRESSED: AtomicBool = AtomicBool::new(false);
static HAS_FAILED: AtomicBool = AtomicBool::new(false);
static IS_REPORT_PENDING: AtomicBool = AtomicBool::new(false);
static IS_STARVED: AtomicBool = AtomicBool::new(false);

/// Shows that the event loop runs.
pub(crate) fn record_progress() {
    HAS_PROGRESSED.store(true, Ordering::Relaxed);
}

/// Returns whether the event loop is stalled or has crashed, so that the node must fall silent. It
/// holds only after the cause has been reported, or the next owner might not know of a quarantine.
pub(crate) fn has_failed() -> bool {
    HAS_FAILED.load(Ordering::Relaxed)
}

/// Returns whether a request is being reported, or will be unless it yields.
pub(crate) fn is_report_pending() -> bool {
    IS_REPORT_PENDING.load(Ordering::Relaxed)
}

/// Returns whether the event loop gets too little CPU to serve its groups. It is false during a report.
pub(crate) fn is_starved() -> bool {
    IS_STARVED.load(Ordering::Relaxed)
}

/// Watches the calling thread, which must run the event loop.
pub(crate) fn start_watchdog(
    network: Network,
    boot: BootId,
    engine: Engine,
    sessions: Rc<SessionServer>,
    settings: &CellSettings,
) -> io::Result<()> {
    let cache_bytes = Arc::new(AtomicU64::new(0));
    let mut memory = MemoryMonitor::new(settings, cache_bytes.clone());
    let mut stalls = StallMonitor::new(ThreadClock::open_for_current_thread()?);
    let mut starvation = StarvationMonitor::open_for_current_thread()?;
    let mut deadlocks = DeadlockMonitor::open_for_current_thread()?;
    let (cancellations, cancelled_databases) = mpsc::channel(1);
    let memory_pool = engine.get_memory_pool().clone();
    spawn_event_loop("watchdog", async move || {
        let mut ticker = tokio::time::interval(SAMPLE_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticker.tick().await;
            if let Some(database) = signals::find_crashed_database() {
                report_crash(&network, boot, database, CrashCause::Abort).await;
                HAS_FAILED.store(true, Ordering::Relaxed);
                celldb_transport::flush_log();
                return signals::release_crashed_thread();
            }
            let request = find_running_request();
            let has_progressed = HAS_PROGRESSED.swap(false, Ordering::Relaxed);
            deadlocks.take_sample(has_progressed);
            stalls.set_deadlocked(deadlocks.is_deadlocked());
            if let Some(database) = stalls.take_sample(has_progressed, request) {
                report_crash(&network, boot, database, CrashCause::Stall).await;
            }
            if deadlocks.should_exit() {
                tracing::error!("exiting because the event loop is deadlocked");
                celldb_transport::flush_log();
                std::process::exit(1);
            }
            HAS_FAILED.store(stalls.is_stalled(), Ordering::Relaxed);
            IS_REPORT_PENDING.store(stalls.may_report_request(), Ordering::Relaxed);
            let is_starved = starvation.take_sample(has_progressed);
            if !IS_STARVED.swap(is_starved, Ordering::Relaxed) && is_starved {
                tracing::warn!("the event loop is starved of CPU; other nodes may take its groups");
            }
            match memory.take_sample(request.map(|request| request.database)) {
                // If the queue is full, the next sample with growth repeats the cancellation.
                Some(MemoryAction::CancelStatements(database)) => {
                    // The event loop may be in a long step, which then fails at its next charge.
                    memory_pool.set_blocked_owner(Some(database.0));
                    _ = cancellations.try_send(database);
                }
                Some(MemoryAction::ReportCrash(database)) => {
                    report_crash(&network, boot, database, CrashCause::MemoryExhaustion).await;
                    stalls.ignore_request();
                }
                None => {}
            }
        }
    })?;
    tokio::task::spawn_local(cancel_statements(cancelled_databases, sessions, engine.clone()));
    tokio::task::spawn_local(publish_cache_size(engine, cache_bytes));
    signals::install_handlers()
}

async fn cancel_statements(
    mut databases: mpsc::Receiver<DatabaseId>,
    sessions: Rc<SessionServer>,
    engine: Engine,
) {
    while let Some(database) = databases.recv().await {
        tracing::warn!(%database, "cancelling statements because the node is nearly out of memory");
        sessions.cancel_for_memory_shortage(database);
        engine.get_memory_pool().set_blocked_owner(None);
    }
}

async fn publish_cache_size(engine: Engine, cache_bytes: Arc<AtomicU64>) {
    loop {
        cache_bytes.store(engine.get_statistics().page_cache_bytes as u64, Ordering::Relaxed);
        sleep(CACHE_SAMPLE_INTERVAL).await;
    }
}

/// Commits the crash, and delivers the map so that the next owner knows of a quarantine in time.
async fn report_crash(network: &Network, boot: BootId, database: DatabaseId, cause: CrashCause) {
    IS_REPORT_PENDING.store(true, Ordering::Relaxed);
    IS_STARVED.store(false, Ordering::Relaxed);
    tracing::error!(%database, "a request has caused {cause}");
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let change = MapChange::RecordCrash { database, crash: Crash { boot, cause, unix_seconds } };
    match MapClient::new(network).change_map(change, MAP_CHANGE_TIMEOUT).await {
        Ok(version) => {
            network.deliver_map(version).await;
            tracing::info!(%database, "recorded the crash in the cell map as {cause}");
        }
        Err(error) => tracing::warn!(%database, %error, "cannot record the crash in the cell map"),
    }
}
