//! A thread that reads, writes, encrypts and decodes for the connections of a busy event loop.
//!
//! Waking another thread costs about as much as a write to a socket. So the event loop only queues
//! its notifications, and the thread takes them at its next poll. See `journal/link-thread.md`.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, mem};

use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, watch};
use tokio::task::{AbortHandle, spawn_local, yield_now};

/// The runtime runs this many tasks before it collects events, so one pass serves all connections.
const MAX_TASKS_PER_PASS: u32 = 1024;

thread_local! {
    static ACTIVE_THREAD: watch::Sender<Option<ThreadHandle>> = watch::Sender::new(None);
}

/// Returns the link thread that should serve the current thread's connections, and its changes.
pub(crate) fn watch_active_thread() -> watch::Receiver<Option<ThreadHandle>> {
    ACTIVE_THREAD.with(watch::Sender::subscribe)
}

/// Serves all connections of the `LocalSet` that has started it, while it has a poll period.
/// Dropping it resets the connections that it still has.
pub struct LinkThread {
    handle: ThreadHandle,
    poll_period: watch::Sender<Option<Duration>>,
    forwarding_task: AbortHandle,
}

#[derive(Clone)]
pub(crate) struct ThreadHandle {
    pub runtime: Handle,
    pub thread: Thread,
    pub notifications: Arc<Notifications>,
}

#[derive(Default)]
pub(crate) struct Notifications {
    pub for_link_thread: NotificationQueue,
    pub for_event_loop: NotificationQueue,
    /// Wakes the task that delivers `for_event_loop`. A `LocalSet` with runnable tasks takes only one
    /// wake-up from another thread per 31 polls, so the connections share one.
    has_input: Notify,
}

/// Notifications that the thread of their waiters delivers.
#[derive(Default)]
pub(crate) struct NotificationQueue(Mutex<Vec<Arc<Notify>>>);

impl NotificationQueue {
    pub fn push(&self, notify: &Arc<Notify>) {
        lock(&self.0).push(Arc::clone(notify));
    }

    fn is_empty(&self) -> bool {
        lock(&self.0).is_empty()
    }

    fn deliver_all(&self) {
        let notifications = mem::take(&mut *lock(&self.0));
        notifications.iter().for_each(|notify| notify.notify_one());
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl LinkThread {
    /// Starts the thread without a poll period.
    pub fn start() -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().enable_io().event_interval(MAX_TASKS_PER_PASS).build()?;
        let (poll_period, period_receiver) = watch::channel(None);
        let (runtime_handle, notifications) = (runtime.handle().clone(), Arc::default());
        let polls = run_polls(period_receiver, Arc::clone(&notifications), thread::current());
        let builder = thread::Builder::new().name("links".to_owned());
        let thread = builder.spawn(move || runtime.block_on(polls))?.thread().clone();
        let forwarding_task = spawn_local(forward_input(Arc::clone(&notifications))).abort_handle();
        let handle = ThreadHandle { runtime: runtime_handle, thread, notifications };
        Ok(Self { handle, poll_period, forwarding_task })
    }

    /// Makes the thread serve the sockets once per `period`. With `None`, the connections return to
    /// the event loop, and the thread sleeps.
    pub fn set_poll_period(&self, period: Option<Duration>) {
        if *self.poll_period.borrow() == period {
            return;
        }
        if self.poll_period.send_replace(period).is_some() != period.is_some() {
            let handle = period.map(|_| self.handle.clone());
            ACTIVE_THREAD.with(|active_thread| active_thread.send_replace(handle));
            self.handle.thread.unpark();
        }
    }
}

impl Drop for LinkThread {
    fn drop(&mut self) {
        self.set_poll_period(None);
        self.forwarding_task.abort();
    }
}

async fn forward_input(notifications: Arc<Notifications>) {
    loop {
        notifications.has_input.notified().await;
        notifications.for_event_loop.deliver_all();
    }
}

async fn run_polls(
    mut poll_period: watch::Receiver<Option<Duration>>,
    notifications: Arc<Notifications>,
    event_loop: Thread,
) {
    while let Ok(Some(period)) = poll_period.wait_for(Option::is_some).await.map(|it| *it) {
        let deadline = Instant::now() + period;
        notifications.for_link_thread.deliver_all();
        // The first pass writes and then collects events. The second one reads.
        yield_now().await;
        yield_now().await;
        if !notifications.for_event_loop.is_empty() {
            notifications.has_input.notify_one();
            // An event loop that polls would otherwise add its own period to the delay.
            event_loop.unpark();
        }
        thread::park_timeout(deadline.saturating_duration_since(Instant::now()));
    }
}
