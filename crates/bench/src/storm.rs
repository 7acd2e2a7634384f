//! A reconnect storm: idle clients that all log in at once, beside a sale.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use serde::Serialize;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::spawn_local;

use crate::faults::PROMISED_RECOVERY_TIME;
use crate::postgres::{Client, ClientOptions, DatabaseUrl, retry_until};
use crate::run_local;

const THREAD_COUNT: usize = 4;
/// More would time out on the thread's own handshakes and key derivations.
const MAX_LOGINS_PER_THREAD: usize = 500;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct StormReport {
    pub client_count: usize,
    pub connected_count: usize,
    /// Until the last client had logged in or given up.
    pub seconds: f64,
}

/// The connections stay open until it is dropped.
pub struct Storm {
    pub report: StormReport,
    _stop_signal: watch::Sender<()>,
}

impl Storm {
    /// Opens `client_count` connections to `urls`, from threads of their own, and waits for all.
    pub async fn run(urls: &[DatabaseUrl], client_count: usize) -> Self {
        let (urls, start_time) = (Arc::<[_]>::from(urls), Instant::now());
        let (stop_signal, stopped) = watch::channel(());
        let (sender, mut outcomes) = mpsc::unbounded_channel();
        for first_index in 0..THREAD_COUNT {
            let (urls, sender, mut stopped) = (Arc::clone(&urls), sender.clone(), stopped.clone());
            let run_clients = async move {
                let permits = Arc::new(Semaphore::new(MAX_LOGINS_PER_THREAD));
                for index in (first_index..client_count).step_by(THREAD_COUNT) {
                    let client =
                        Client::new(&urls[index % urls.len()], 0, ClientOptions::default());
                    spawn_local(hold_connection(
                        client,
                        Arc::clone(&permits),
                        start_time + PROMISED_RECOVERY_TIME,
                        sender.clone(),
                    ));
                }
                drop(sender);
                stopped.changed().await.ok();
                Ok(())
            };
            thread::spawn(move || run_local(run_clients));
        }
        drop(sender);
        let mut connected_count = 0;
        while outcomes.recv().await.is_some() {
            connected_count += 1;
        }
        let seconds = start_time.elapsed().as_secs_f64();
        Self {
            report: StormReport { client_count, connected_count, seconds },
            _stop_signal: stop_signal,
        }
    }
}

async fn hold_connection(
    mut client: Client,
    permits: Arc<Semaphore>,
    deadline: Instant,
    successes: mpsc::UnboundedSender<()>,
) {
    let permit = permits.acquire().await;
    let result = retry_until(deadline, async || client.connect().await.map(drop)).await;
    drop(permit);
    if result.is_ok() {
        successes.send(()).ok();
        drop(successes);
        tokio::time::sleep(Duration::MAX).await;
    }
}

impl StormReport {
    pub fn has_passed(&self) -> bool {
        self.connected_count == self.client_count
    }
}

impl fmt::Display for StormReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client_count, connected_count, seconds } = self;
        write!(
            formatter,
            "{connected_count} of {client_count} clients logged in after {seconds:.1} s"
        )
    }
}
