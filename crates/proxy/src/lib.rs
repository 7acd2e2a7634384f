//! The endpoint on an application's host that keeps sessions through the failure of a gateway.
//!
//! Each client has a connection of its own to a gateway, and the proxy follows its session in a
//! [`SessionCopy`]. The main thread listens to the gateways' heartbeats, a login thread queues new clients,
//! and worker threads relay. The proxy knows no password, and asks only gateways. See `docs/proxy.md`.

mod authority;
mod cancellation;
mod discovery;
#[cfg(test)]
mod discovery_tests;
mod gateway_table;
mod gateways;
mod heartbeats;
mod login;
mod peer;
mod relay;
#[cfg(test)]
mod relay_tests;
mod session_copy;
mod slowness;
mod url;

use std::cell::Cell;
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::Context;
use celldb_event_loop::{Phase, adapt_to_load, spawn_event_loop, stop_spinning};
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_transport::LoginThread;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::spawn_local;

use crate::authority::Authority;
use crate::cancellation::CancellationTable;
use crate::discovery::Discovery;
use crate::gateways::GatewayPool;
pub use crate::session_copy::{GatewayEvent, SessionCopy};
pub use crate::url::CellUrl;

/// What all threads share.
pub struct Proxy {
    gateways: GatewayPool,
    cancellations: CancellationTable,
}

impl Proxy {
    /// Starts to monitor the gateways of `url` on the current `LocalSet`, and returns once they have
    /// had the time to answer. New sessions prefer the gateways of `zone`.
    ///
    /// Without TLS, a discovered gateway beyond loopback is used only if `allows_plaintext`.
    pub async fn start(
        url: &CellUrl,
        zone: Option<String>,
        allows_plaintext: bool,
    ) -> anyhow::Result<Arc<Self>> {
        let load_tls = |path: &std::path::PathBuf| {
            Authority::load(path)
                .with_context(|| format!("cannot use sslrootcert {}", path.display()))
        };
        let tls = url.root_certificate.as_ref().map(load_tls).transpose()?;
        let discovery = Discovery::new(tls.is_some() || allows_plaintext);
        let gateways = GatewayPool::new(&url.addresses, tls, zone);
        let proxy = Arc::new(Self { gateways, cancellations: CancellationTable::default() });
        heartbeats::start_monitoring(&proxy, discovery).await;
        Ok(proxy)
    }

    /// Serves the clients of `listener` for ever, on `thread_count` new threads.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        thread_count: NonZeroUsize,
    ) -> anyhow::Result<()> {
        let mut workers = Vec::new();
        for _ in 0..thread_count.get() {
            // The limit on open files bounds the queue.
            let (proxy, (sender, mut receiver)) = (Arc::clone(&self), mpsc::unbounded_channel());
            spawn_event_loop("relay", async move || {
                spawn_local(adapt_to_load_repeatedly());
                while let Some((socket, slot)) = receiver.recv().await {
                    if let Ok(socket) = TcpStream::from_std(socket) {
                        spawn_local(relay::serve_client(Arc::clone(&proxy), socket, Some(slot)));
                    }
                }
            })?;
            workers.push(sender);
        }
        let login_thread = LoginThread::start()?;
        let login_thread = self.gateways.login_thread.get_or_init(|| login_thread);
        let (next_index, failure) = (Cell::new(0), Notify::new());
        let dispatch_client = |socket: TcpStream, slot| {
            let worker = &workers[next_index.replace((next_index.get() + 1) % workers.len())];
            if socket.into_std().is_ok_and(|socket| worker.send((socket, slot)).is_err()) {
                failure.notify_one();
            }
            std::future::ready(())
        };
        let permits = Arc::new(Semaphore::new(Semaphore::MAX_PERMITS));
        tokio::select! {
            () = login_thread.serve_clients(listener, permits, dispatch_client) => {}
            () = failure.notified() => {}
        }
        anyhow::bail!("a relay thread or the login thread has stopped")
    }
}

/// Lets the messages of a busy thread share their wake-ups. The thread never spins, because the
/// host's cores are the application's.
async fn adapt_to_load_repeatedly() {
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        adapt_to_load(Phase::PROXY);
        stop_spinning();
    }
}
