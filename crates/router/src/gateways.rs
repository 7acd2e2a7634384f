//! The gateways of one cell: their health, and connections to them.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use celldb_config::{Address, CellConfig, RegionConfig, RouterConfig};
use celldb_postgres_wire::startup::TLS_REQUEST;
use celldb_protocol::map::Role;
use celldb_transport::{TlsContext, check_health};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsStream;

use crate::stream::Stream;

/// Also the timeout of a probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// After this many consecutive failed probes, a gateway's connections are closed. A dark gateway
/// sends no reset, so its clients would otherwise wait for their own timeouts.
const EVICTION_FAILURE_COUNT: u32 = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Gateways {
    gateways: Vec<Gateway>,
    tls: Option<TlsContext>,
    next_index: Cell<usize>,
}

pub(crate) struct Gateway {
    name: String,
    address: Address,
    client_address: Address,
    is_in_other_zone: bool,
    /// Consecutive failed probes.
    failure_count: Cell<u32>,
    eviction: Notify,
}

impl Gateways {
    pub fn new(
        config: &RegionConfig,
        router: &RouterConfig,
        cell: &CellConfig,
    ) -> anyhow::Result<Self> {
        let gateways = cell.list_nodes(Role::Gateway).map(|node| {
            Ok(Gateway {
                name: node.name.clone(),
                address: node.address.clone(),
                client_address: node
                    .client_address
                    .clone()
                    .context("a gateway has no client_address")?,
                is_in_other_zone: node.zone != router.zone,
                failure_count: Cell::new(0),
                eviction: Notify::new(),
            })
        });
        let tls = config
            .security
            .get_tls_files(&router.name)
            .as_ref()
            .map(TlsContext::load)
            .transpose()?;
        Ok(Self {
            gateways: gateways.collect::<anyhow::Result<_>>()?,
            tls,
            next_index: Cell::new(0),
        })
    }

    pub fn start_probes(self) -> Rc<Self> {
        let gateways = Rc::new(self);
        for index in 0..gateways.gateways.len() {
            spawn_local(Rc::clone(&gateways).probe_gateway(index));
        }
        gateways
    }

    /// Tries healthy gateways first, among them those of the router's zone, and equals in rotation.
    pub async fn connect(&self) -> Option<(&Gateway, TcpStream)> {
        let get_rank =
            |gateway: &&Gateway| (gateway.failure_count.get() > 0, gateway.is_in_other_zone);
        let mut candidates: Vec<_> =
            self.gateways.iter().filter(|gateway| !gateway.is_dark()).collect();
        candidates.sort_by_key(get_rank);
        let best_count = candidates.chunk_by(|a, b| get_rank(a) == get_rank(b)).next()?.len();
        self.next_index.update(|index| index.wrapping_add(1));
        candidates[..best_count].rotate_left(self.next_index.get() % best_count);
        for gateway in candidates {
            let connection = TcpStream::connect(gateway.client_address.as_tuple());
            if let Ok(Ok(socket)) = timeout(CONNECT_TIMEOUT, connection).await
                && socket.set_nodelay(true).is_ok()
            {
                return Some((gateway, socket));
            }
        }
        None
    }

    /// Negotiates TLS as a PostgreSQL client does, if the region uses TLS.
    pub async fn start_encryption(
        &self,
        mut socket: TcpStream,
        gateway_name: &str,
    ) -> io::Result<Stream> {
        let Some(tls) = &self.tls else { return Ok(Box::new(socket)) };
        socket.write_all(&TLS_REQUEST).await?;
        if socket.read_u8().await? != b'S' {
            return Err(io::Error::other(format!("{gateway_name} refused TLS")));
        }
        Ok(Box::new(TlsStream::from(tls.connect(gateway_name, socket).await?)))
    }

    async fn probe_gateway(self: Rc<Self>, index: usize) {
        let gateway = &self.gateways[index];
        loop {
            let next_probe_time = Instant::now() + PROBE_INTERVAL;
            let was_dark = gateway.is_dark();
            let is_healthy =
                matches!(timeout(PROBE_INTERVAL, check_health(&gateway.address)).await, Ok(Ok(())));
            gateway
                .failure_count
                .update(|count| if is_healthy { 0 } else { count.saturating_add(1) });
            if gateway.is_dark() != was_dark {
                tracing::warn!(
                    gateway = gateway.name,
                    is_healthy,
                    "the health of a gateway changed"
                );
            }
            // If no gateway answers, closing connections would gain their clients nothing.
            if gateway.is_dark() && self.gateways.iter().any(|other| other.failure_count.get() == 0)
            {
                gateway.eviction.notify_waiters();
            }
            sleep_until(next_probe_time).await;
        }
    }
}

impl Gateway {
    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }

    fn is_dark(&self) -> bool {
        self.failure_count.get() >= EVICTION_FAILURE_COUNT
    }
}
