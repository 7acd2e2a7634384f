//! A thread that runs blocking jobs in order.

use std::io;
use std::sync::mpsc;

/// The thread ends when this handle is dropped. Its callers bound the jobs in flight.
pub(crate) struct Worker<Job>(mpsc::Sender<Job>);

impl<Job: Send + 'static> Worker<Job> {
    pub fn start(thread_name: &str, run_job: impl FnMut(Job) + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new()
            .name(thread_name.to_owned())
            .spawn(move || receiver.into_iter().for_each(run_job))?;
        Ok(Self(sender))
    }

    pub fn submit_job(&self, job: Job) {
        self.0.send(job).expect("a worker thread outlives its handle");
    }
}
