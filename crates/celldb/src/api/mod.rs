//! The HTTP API of control. It calls the same functions as `celldb db`, and no serving node calls it.

mod error;
mod idempotency;
mod operations;
mod request;
mod routes;
mod store;
mod suspensions;
pub mod tokens;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use celldb_config::RegionConfig;
use celldb_event_loop::spawn_event_loop;
use celldb_transport::{ClientTls, bind_listener, serve_connections};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use self::idempotency::RunningKeys;
pub use self::store::API_DATABASE;
use self::store::Store;

const MAX_CONNECTION_COUNT: usize = 1024;
/// For the TLS handshake, for the head of a request, also after the last one, and for its body.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Each holds a thread, and a database's pages.
const MAX_CONCURRENT_CLONE_COUNT: usize = 8;

struct Api {
    config: Arc<RegionConfig>,
    store: Store,
    running_keys: RunningKeys,
    clone_permits: Semaphore,
}

/// Serves `control.api_address`, if it is set, on a thread of its own.
pub fn start_server(config: &Arc<RegionConfig>) -> anyhow::Result<()> {
    let Some(address) = &config.control.api_address else { return Ok(()) };
    let listener = bind_listener(address)?;
    let tls = ClientTls::load(&config.security, &config.control.name)?;
    let router = routes::build_router(Arc::new(Api {
        config: Arc::clone(config),
        store: Store::new(Arc::clone(config)),
        running_keys: RunningKeys::default(),
        clone_permits: Semaphore::new(MAX_CONCURRENT_CLONE_COUNT),
    }));
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let serve = move |socket| serve_socket(socket, tls.clone(), router.clone());
    spawn_event_loop("api", async move || serve_connections(listener, permits, serve).await)?;
    tracing::info!(%address, "serving the HTTP API");
    Ok(())
}

async fn serve_socket(socket: TcpStream, tls: Option<ClientTls>, router: Router) {
    let Some(tls) = tls else { return serve_http(socket, router).await };
    if let Ok(Ok(stream)) = timeout(READ_TIMEOUT, tls.get_identity().accept_https(socket)).await {
        serve_http(stream, router).await;
    }
}

async fn serve_http(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT);
    // A failed connection concerns only its client.
    drop(builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await);
}
