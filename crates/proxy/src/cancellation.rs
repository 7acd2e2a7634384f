//! Carries a CancelRequest to its session, which passes it on in order with its requests.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_protocol::session::CancelKey;
use tokio::sync::Notify;

#[derive(Default)]
pub struct CancellationTable(Mutex<HashMap<CancelKey, Arc<Signal>>>);

#[derive(Default)]
struct Signal {
    request_number: AtomicU64,
    cancelled_number: AtomicU64,
    notification: Notify,
}

/// A session's entry in the table.
pub struct Cancellations<'a> {
    table: &'a CancellationTable,
    key: CancelKey,
    signal: Arc<Signal>,
}

impl CancellationTable {
    pub fn register_session(&self, key: CancelKey) -> Cancellations<'_> {
        let signal = Arc::<Signal>::default();
        self.lock().insert(key, Arc::clone(&signal));
        Cancellations { table: self, key, signal }
    }

    /// No request that the client sends after this has returned is affected.
    pub fn cancel_request(&self, key: CancelKey) {
        if let Some(signal) = self.lock().get(&key) {
            let request_number = signal.request_number.load(Ordering::SeqCst);
            signal.cancelled_number.store(request_number, Ordering::SeqCst);
            signal.notification.notify_one();
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<CancelKey, Arc<Signal>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Cancellations<'_> {
    pub fn record_request(&self) {
        self.signal.request_number.fetch_add(1, Ordering::SeqCst);
    }

    /// Returns when the latest request is cancelled. It is cancel safe.
    pub async fn wait_for_cancellation(&self) {
        let Signal { request_number, cancelled_number, notification } = &*self.signal;
        loop {
            notification.notified().await;
            if cancelled_number.load(Ordering::SeqCst) == request_number.load(Ordering::SeqCst) {
                return;
            }
        }
    }
}

impl Drop for Cancellations<'_> {
    fn drop(&mut self) {
        self.table.lock().remove(&self.key);
    }
}
