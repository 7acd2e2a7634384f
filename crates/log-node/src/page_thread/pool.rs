//! Threads for the page jobs that block, started as they are needed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Instant;

use celldb_storage::PageJob;

use super::notifier::Notifier;

/// More than the page service has jobs at once, so that a fetch never waits behind a stalled write.
const MAX_THREAD_COUNT: usize = 256;
const POISON_MESSAGE: &str = "no job runs under the lock";

pub(super) struct ThreadPool {
    shared: Arc<Shared>,
    thread_count: usize,
}

struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
    notifier: Notifier,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<(u64, PageJob)>,
    /// Of the queued and running jobs, by their ascending numbers.
    submit_times: BTreeMap<u64, Instant>,
    is_closed: bool,
}

impl ThreadPool {
    /// `notifier` is notified after each job.
    pub fn new(notifier: Notifier) -> Self {
        let shared = Shared { state: Mutex::default(), has_work: Condvar::new(), notifier };
        Self { shared: Arc::new(shared), thread_count: 0 }
    }

    pub fn submit_job(&mut self, job: PageJob) -> io::Result<()> {
        let mut state = self.shared.lock();
        let number = state.submit_times.last_key_value().map_or(0, |(number, _)| number + 1);
        state.jobs.push_back((number, job));
        state.submit_times.insert(number, Instant::now());
        let needs_thread = self.thread_count < state.submit_times.len().min(MAX_THREAD_COUNT);
        drop(state);
        self.shared.has_work.notify_one();
        if needs_thread {
            let shared = self.shared.clone();
            let builder = std::thread::Builder::new().name("page-jobs".to_owned());
            builder.spawn(move || shared.run_jobs())?;
            self.thread_count += 1;
        }
        Ok(())
    }

    pub fn find_oldest_job_time(&self) -> Option<Instant> {
        self.shared.lock().submit_times.values().next().copied()
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.has_work.notify_all();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISON_MESSAGE)
    }

    fn wait_for_job(&self) -> Option<(u64, PageJob)> {
        let is_idle = |state: &mut State| state.jobs.is_empty() && !state.is_closed;
        self.has_work.wait_while(self.lock(), is_idle).expect(POISON_MESSAGE).jobs.pop_front()
    }

    fn run_jobs(&self) {
        while let Some((number, job)) = self.wait_for_job() {
            job.run();
            self.lock().submit_times.remove(&number);
            self.notifier.notify();
        }
    }
}
