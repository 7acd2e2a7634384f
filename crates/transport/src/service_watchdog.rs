//! Feeds the watchdog of the service manager, which kills a frozen process.
//!
//! The kernel of a frozen gateway or router still answers, so libpq waits until the process ends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{io, thread};

use sd_notify::NotifyState;

const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(500);

static EVENT_LOOPS: EventLoops = EventLoops(Mutex::new(Vec::new()));

/// For each watched event loop, whether it has run since the last notification.
#[derive(Default)]
struct EventLoops(Mutex<Vec<Arc<AtomicBool>>>);

impl EventLoops {
    fn lock(&self) -> MutexGuard<'_, Vec<Arc<AtomicBool>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn add_event_loop(&self) -> Arc<AtomicBool> {
        let has_run = Arc::new(AtomicBool::new(true));
        self.lock().push(Arc::clone(&has_run));
        has_run
    }

    /// Returns whether every event loop has run since this last returned `true`.
    fn take_progress(&self) -> bool {
        let flags = self.lock();
        flags.iter().all(|has_run| has_run.load(Ordering::Relaxed)) && {
            flags.iter().for_each(|has_run| has_run.store(false, Ordering::Relaxed));
            true
        }
    }
}

/// Notifies the socket `NOTIFY_SOCKET`, if that is set, while every watched event loop runs.
pub fn start_service_watchdog() -> io::Result<()> {
    let send_notifications = || {
        loop {
            if EVENT_LOOPS.take_progress()
                && let Err(error) = sd_notify::notify(&[NotifyState::Watchdog])
            {
                tracing::warn!(%error, "cannot notify the service manager at NOTIFY_SOCKET");
            }
            thread::sleep(NOTIFICATION_INTERVAL);
        }
    };
    thread::Builder::new().name("service-watchdog".to_owned()).spawn(send_notifications).map(drop)
}

/// Stops the notifications while the calling event loop, which serves clients, does not run.
///
/// The loops of other roles are not watched: their peers replace them, and a long recovery or
/// statement must not end the process.
pub fn watch_event_loop() {
    let has_run = EVENT_LOOPS.add_event_loop();
    tokio::task::spawn_local(async move {
        loop {
            has_run.store(true, Ordering::Relaxed);
            tokio::time::sleep(NOTIFICATION_INTERVAL / 2).await;
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_no_progress_while_one_event_loop_is_stalled() {
        let event_loops = EventLoops::default();
        let flags = [event_loops.add_event_loop(), event_loops.add_event_loop()];
        assert!(event_loops.take_progress());
        flags[0].store(true, Ordering::Relaxed);
        assert!(!event_loops.take_progress());
        flags[1].store(true, Ordering::Relaxed);
        assert!(event_loops.take_progress());
        assert!(!event_loops.take_progress());
    }
}
