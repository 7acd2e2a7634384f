//! Threads that run blocking jobs.

use std::io;
use std::sync::{Arc, Mutex, mpsc};

/// The threads end when this handle is dropped. Its callers bound the jobs in flight.
pub(crate) struct Worker<Job>(mpsc::Sender<Job>);

impl<Job: Send + 'static> Worker<Job> {
    /// Starts one thread, which runs the jobs in order.
    pub fn start(thread_name: &str, run_job: impl FnMut(Job) + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new()
            .name(thread_name.to_owned())
            .spawn(move || receiver.into_iter().for_each(run_job))?;
        Ok(Self(sender))
    }

    pub fn start_pool(
        thread_name: &str,
        thread_count: usize,
        run_job: impl Fn(Job) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..thread_count {
            let (receiver, run_job) = (receiver.clone(), run_job.clone());
            let jobs = std::iter::from_fn(move || receiver.lock().ok()?.recv().ok());
            std::thread::Builder::new()
                .name(thread_name.to_owned())
                .spawn(move || jobs.for_each(run_job))?;
        }
        Ok(Self(sender))
    }

    pub fn submit_job(&self, job: Job) {
        self.0.send(job).expect("a worker thread outlives its handle");
    }
}
